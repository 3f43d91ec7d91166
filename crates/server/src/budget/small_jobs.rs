//! Limits how many small jobs on the disk run at once.

use tokio::sync::{Semaphore, SemaphorePermit};

/// So many small checkpoints of a graph are written at once, and so many earlier ones are kept at once.
pub(crate) const SMALL_JOBS: usize = 16;
/// The same for all graphs together. It is more, so that a graph whose files hang leaves places for others.
const ALL_SMALL_JOBS: usize = SMALL_JOBS + 4;

/// The places for one kind of small job. All graphs share them, since each job takes a thread, buffers and
/// file descriptors.
pub(crate) struct SmallJobs(Semaphore);

impl Default for SmallJobs {
    fn default() -> Self {
        Self(Semaphore::new(ALL_SMALL_JOBS))
    }
}

impl SmallJobs {
    pub async fn place(&self) -> SemaphorePermit<'_> {
        self.0.acquire().await.expect("the semaphore is never closed")
    }
}
