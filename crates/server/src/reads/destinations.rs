//! The arrays of clients on this host, which the server keeps mapped between calls.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_memory::Destination;
use shoal_protocol::limits::MAX_BATCH_ROW_BYTES;
use tokio::time::sleep;

use super::closer::Closer;
use crate::rooms::max_descriptors;

/// A mapping of a client's array is dropped once it has not been used for this long.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// How often the server looks for arrays that their clients have freed.
const SWEEP_EVERY: Duration = Duration::from_millis(200);
/// The most arrays that stay mapped. Each keeps a descriptor open, so they are also limited to the
/// process's descriptors divided by the second number.
const MAX_KEPT: u64 = 1024;
const DESCRIPTORS_SHARE: u64 = 32;

/// Unmaps, for ever, the arrays that clients have freed or stopped using.
pub async fn sweep(destinations: &Destinations) {
    // A stranger can keep all threads of the shared closer waiting, and the arrays would pile up behind them.
    let closer = Closer::default();
    loop {
        sleep(SWEEP_EVERY).await;
        // Freeing gigabytes takes a while, and this thread keeps the time for all calls.
        let gone = destinations.take_unwanted();
        if !gone.is_empty() {
            closer.close(gone);
        }
    }
}

/// Clients' arrays, by device and inode. Clients use the same few again and again, and mapping one
/// afresh can cost more than filling it.
///
/// A mapping keeps the array's memory alive. So it stays only while its client has the array too, and
/// thus costs no memory of its own.
#[derive(Default)]
pub struct Destinations(Mutex<HashMap<(u64, u64), Kept>>);

struct Kept {
    array: Arc<Destination>,
    file: OwnedFd,
    used: Instant,
}

impl Destinations {
    pub fn get(&self, file: OwnedFd) -> io::Result<Arc<Destination>> {
        let facts = rustix::fs::fstat(&file)?;
        let (key, used) = ((facts.st_dev, facts.st_ino), Instant::now());
        if let Some(kept) = self.0.lock().get_mut(&key) {
            kept.used = used;
            return Ok(Arc::clone(&kept.array));
        }
        // The arrays that have been freed go first, so that they cannot pile up between two sweeps.
        drop(self.take_unwanted());
        let array = Arc::new(Destination::open(file.as_fd(), 2 * MAX_BATCH_ROW_BYTES)?);
        let (most, mut kept) = (MAX_KEPT.min(max_descriptors() / DESCRIPTORS_SHARE), self.0.lock());
        if (kept.len() as u64) < most {
            kept.entry(key).or_insert(Kept { array: Arc::clone(&array), file, used });
        }
        Ok(array)
    }

    /// Removes the arrays that are no longer worth keeping. Dropping the result unmaps them.
    fn take_unwanted(&self) -> Vec<Kept> {
        let is_unwanted = |kept: &Kept| {
            kept.used.elapsed() > KEPT_FOR || !Destination::is_owned(kept.file.as_fd())
        };
        self.0.lock().extract_if(|_, kept| is_unwanted(kept)).map(|(_, kept)| kept).collect()
    }
}
