//! Lets small writes of high priority skip every wait that is there to save work.
//!
//! An *express* write does not [queue](super::queue), waits for no [round](super::rounds), reaches the other servers on
//! connections that carry no large part, and has the catalog's leader make an epoch almost at once. It shares calls,
//! syncs and epochs with those that come within three milliseconds. Only so many are express at a time, and the
//! rest go first among the ordinary writes. Those that wait for a [slow partition](super::laggards) may keep half of the places.

use shoal_protocol::Priority;
use shoal_protocol::proto::WriteRequest;
use tokio::sync::{Semaphore, SemaphorePermit};

pub(super) const PLACES: usize = 1024;
/// The most edges and rows of an express write, and the most bytes.
const MOST_RECORDS: usize = 256;
const MOST_BYTES: usize = 32 << 10;

tokio::task_local! {
    static IS_EXPRESS: bool;
}

pub(super) struct Places(Semaphore);

impl Default for Places {
    fn default() -> Self {
        Self(Semaphore::new(PLACES))
    }
}

impl Places {
    /// A place for the write, if it can be express.
    pub fn enter(&self, write: &WriteRequest, priority: Priority) -> Option<SemaphorePermit<'_>> {
        let (edges, rows) = write.counts();
        let fits = priority == Priority::High
            && edges + rows + write.removals() <= MOST_RECORDS
            && write.checked_size().is_ok_and(|bytes| bytes <= MOST_BYTES);
        fits.then(|| self.0.try_acquire().ok())?
    }
}

/// Runs all the steps of a write.
pub(super) fn scope<F: Future>(is_express: bool, write: F) -> impl Future<Output = F::Output> {
    IS_EXPRESS.scope(is_express, write)
}

/// Whether the write whose step is running is express.
pub(super) fn is_on() -> bool {
    IS_EXPRESS.try_with(|&is_express| is_express).unwrap_or(false)
}
