//! Keeps the writes to a slow partition from taking every place at a gateway.
//!
//! Some of the writes that wait long for such a *laggard* keep their places, so that it still gets as much as it can
//! take. The others give up theirs as soon as any write needs one, and their clients send them again.
//!
//! Only small writes do so. A few large ones fill a small gateway, and would give way to each other for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_protocol::Error;
use shoal_types::PartitionId;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::hopeless::{CHECK_EVERY, CROWDED};
use super::queue::Queue;
use super::{express, no_majority};

/// A partition is slow if a write has waited this long for it to store a part.
const SLOW_AFTER: Duration = Duration::from_secs(8);
/// Such writes may keep half of the fewest places that a gateway has.
const PLACES: usize = 32;
/// The same for [express](super::express) writes, which may keep half of their places.
const EXPRESS_SLOW_AFTER: Duration = Duration::from_millis(100);
/// A larger write never gives way.
const MOST_BYTES: usize = 64 << 10;

pub(super) struct Laggards {
    places: Semaphore,
    express_places: Semaphore,
    /// When a write last gave up waiting for each partition.
    given_up: Mutex<BTreeMap<PartitionId, Instant>>,
}

impl Default for Laggards {
    fn default() -> Self {
        Self {
            places: Semaphore::new(PLACES),
            express_places: Semaphore::new(express::PLACES / 2),
            given_up: Mutex::default(),
        }
    }
}

fn refusal(partitions: Vec<PartitionId>) -> Error {
    no_majority(partitions, None, &format!("they are slow{CROWDED}"))
}

impl Laggards {
    /// Fails if a write of this many `bytes` to these `partitions` would only come to be in the way.
    pub fn check(
        &self,
        queue: &Queue,
        bytes: usize,
        partitions: &BTreeSet<PartitionId>,
    ) -> Result<(), Error> {
        if bytes > MOST_BYTES
            || express::is_on()
            || self.places.available_permits() > 0
            || !queue.has_waiters()
        {
            return Ok(());
        }
        let given_up = &mut *self.given_up.lock();
        given_up.retain(|_, when| when.elapsed() < SLOW_AFTER);
        let slow = Vec::from_iter(given_up.keys().copied().filter(|it| partitions.contains(it)));
        if slow.is_empty() { Ok(()) } else { Err(refusal(slow)) }
    }

    /// Ends once a write of this many `bytes`, which is being stored, has taken long and others need its place.
    pub async fn until_in_the_way(&self, queue: &Queue, bytes: usize) {
        if bytes > MOST_BYTES {
            return std::future::pending().await;
        } else if express::is_on() {
            sleep(EXPRESS_SLOW_AFTER).await;
            let Ok(_place) = self.express_places.try_acquire() else { return };
            return std::future::pending().await;
        }
        sleep(SLOW_AFTER).await;
        loop {
            if let Ok(_places) = self.places.try_acquire() {
                return std::future::pending().await;
            }
            if queue.has_waiters() {
                return;
            }
            sleep(CHECK_EVERY).await;
        }
    }

    /// Notes that a write has stopped waiting for these `partitions`, and returns its error.
    pub fn give_up(&self, partitions: BTreeSet<PartitionId>) -> Error {
        self.given_up.lock().extend(partitions.iter().map(|&it| (it, Instant::now())));
        refusal(partitions.into_iter().collect())
    }
}
