//! Limits how many small jobs on the disk run at once.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// So many small checkpoints of a graph are written at once, and so many earlier ones are kept at once.
pub(crate) const SMALL_JOBS: usize = 16;
/// The same for all graphs together. It is more, so that a graph whose files hang leaves places for others.
const ALL_SMALL_JOBS: usize = SMALL_JOBS + 4;
const HANGS_AFTER: Duration = Duration::from_secs(15);

/// The places for one kind of small job. All graphs share them, since each job takes a thread, buffers and
/// file descriptors.
pub(crate) struct SmallJobs(Semaphore);

impl Default for SmallJobs {
    fn default() -> Self {
        Self(Semaphore::new(ALL_SMALL_JOBS))
    }
}

impl SmallJobs {
    pub async fn place(&self) -> Place<'_> {
        Place(Some(self.0.acquire().await.expect("the semaphore is never closed")))
    }
}

/// The place of one job. The default is for a job that needs none.
#[derive(Default)]
pub(crate) struct Place<'a>(Option<SemaphorePermit<'a>>);

impl Place<'_> {
    /// Keeps the place until the job ends, or seems to hang. Graphs whose files hang would otherwise have all places.
    pub async fn run<T>(self, job: impl Future<Output = T>) -> T {
        let mut job = pin!(job);
        if let Ok(outcome) = timeout(HANGS_AFTER, &mut job).await {
            return outcome;
        }
        drop(self.0);
        job.await
    }
}
