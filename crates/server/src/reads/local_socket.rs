//! The Unix socket for clients on this host, through which rows go straight into their arrays.
//!
//! A client sends the file descriptor of its batch's array with each request for rows, and the server
//! copies the rows into it. That is one copy in all, as if the graph were in the client's own memory.
//! The client maps nothing of the server's, so it cannot see what it has no right to, and a frozen
//! client cannot keep the server from freeing memory.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_memory::Destination;
use shoal_protocol::limits::MAX_BATCH_ROW_BYTES;
use shoal_protocol::reads::LocalSocket;

/// A mapping keeps its client's memory alive, so one that has not been used for this long is dropped.
pub const KEPT_FOR: Duration = Duration::from_secs(10);
const MAX_KEPT: usize = 1024;

/// Listens on a new name. Needs a tokio runtime.
pub fn open() -> io::Result<(LocalSocket, tokio::net::UnixListener)> {
    let local_socket =
        LocalSocket { number: rand::random(), user: rustix::process::geteuid().as_raw() };
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(local_socket.name())?)?;
    listener.set_nonblocking(true)?;
    Ok((local_socket, listener.try_into()?))
}

/// Clients' arrays, by device and inode. Clients use the same few again and again, and mapping one
/// afresh can cost more than filling it.
#[derive(Default)]
pub struct Destinations(Mutex<HashMap<(u64, u64), Kept>>);

struct Kept {
    array: Arc<Destination>,
    used: Instant,
}

impl Destinations {
    pub fn get(&self, file: &OwnedFd) -> io::Result<Arc<Destination>> {
        let facts = rustix::fs::fstat(file)?;
        let (key, used) = ((facts.st_dev, facts.st_ino), Instant::now());
        if let Some(kept) = self.0.lock().get_mut(&key) {
            kept.used = used;
            return Ok(Arc::clone(&kept.array));
        }
        let array = Arc::new(Destination::open(file.as_fd(), 2 * MAX_BATCH_ROW_BYTES)?);
        let mut kept = self.0.lock();
        if kept.len() < MAX_KEPT {
            kept.insert(key, Kept { array: Arc::clone(&array), used });
        }
        Ok(array)
    }

    /// Unmaps the arrays that have not been used recently.
    pub fn expire(&self) {
        let _unmapped_after_unlocking: Vec<_> =
            self.0.lock().extract_if(|_, kept| kept.used.elapsed() > KEPT_FOR).collect();
    }
}
