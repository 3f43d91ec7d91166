//! What this process may still be doing with a partition's folder and memory.
//!
//! A job on the disk cannot be stopped. So a replica that has been replaced or has moved away may go on
//! writing a checkpoint, and the task that kept it may go on deleting folders, while the partition is
//! already being opened again. A [`Tenancy`] lasts as long as the process, and tells the successor of both.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use shoal_graph::Replica;
use tokio::sync::{OwnedMutexGuard, Semaphore};

#[derive(Default)]
pub(in crate::replicas) struct Tenancy {
    turn: Arc<tokio::sync::Mutex<()>>,
    /// The last replica that was opened, and the earlier ones that were still in use then.
    opened: Mutex<Vec<Weak<Replica>>>,
}

/// The sole right to make, rename and delete a partition's folders.
pub(in crate::replicas) struct Turn {
    guard: Arc<OwnedMutexGuard<()>>,
    jobs: Arc<Semaphore>,
}

impl Tenancy {
    /// Waits until the last turn, and every job that was begun in it, has ended. Each job of the new
    /// turn will need a permit of `jobs`.
    pub async fn turn(&self, jobs: Arc<Semaphore>) -> Turn {
        Turn { guard: Arc::new(self.turn.clone().lock_owned().await), jobs }
    }

    pub fn note_opened(&self, replica: &Arc<Replica>) {
        let mut opened = self.opened.lock();
        opened.retain(|earlier| earlier.strong_count() > 0);
        opened.push(Arc::downgrade(replica));
    }

    pub fn was_ever_opened(&self) -> bool {
        !self.opened.lock().is_empty()
    }

    /// Whether any replica of the partition still holds its memory, and may write to its folder.
    pub fn is_in_use(&self) -> bool {
        self.opened.lock().iter().any(|replica| replica.strong_count() > 0)
    }
}

impl Turn {
    /// Waits until a job may run. The turn then lasts until the job has ended, even if nobody waits for
    /// the job any more.
    pub async fn admit<T, J: FnOnce() -> T>(&self, job: J) -> impl FnOnce() -> T + use<T, J> {
        let held = (self.guard.clone(), self.jobs.clone().acquire_owned().await);
        move || {
            let result = job();
            drop(held);
            result
        }
    }
}
