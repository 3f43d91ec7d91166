//! Limits how many small jobs on the disk run at once.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::sleep;

/// So many small checkpoints of a graph are written at once, and so many earlier ones are kept at once.
pub(crate) const SMALL_JOBS: usize = 16;
/// The same for all graphs together. It is more, so that a busy graph leaves places for others.
const ALL_SMALL_JOBS: usize = SMALL_JOBS + 4;
/// A job may have its graph's [`OwnPlace`] once it has waited this long for a shared one.
const PATIENCE: Duration = Duration::from_secs(1);

/// The places for one kind of small job. All graphs share them, since each job takes a thread, buffers and
/// file descriptors.
pub(crate) struct SmallJobs(Semaphore);

/// One more place, which only one graph can have. Graphs whose files hang may hold all the others for ever.
pub(crate) struct OwnPlace(Semaphore);

impl Default for SmallJobs {
    fn default() -> Self {
        Self(Semaphore::new(ALL_SMALL_JOBS))
    }
}

impl Default for OwnPlace {
    fn default() -> Self {
        Self(Semaphore::new(1))
    }
}

impl SmallJobs {
    pub async fn place<'a>(&'a self, own: &'a OwnPlace) -> SemaphorePermit<'a> {
        let own = async {
            sleep(PATIENCE).await;
            own.0.acquire().await
        };
        let place = tokio::select! {
            biased;
            place = self.0.acquire() => place,
            place = own => place,
        };
        place.expect("the semaphores are never closed")
    }
}
