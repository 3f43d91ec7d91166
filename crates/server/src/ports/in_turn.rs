//! Runs short jobs that come together one after another, on one thread.
//!
//! An epoch gives each of a server's replicas a fraction of a millisecond of work. On a thread of its own, each would
//! pay for a wake-up, and for caches and an allocator that have not seen that code lately. Yet any job may turn out to be
//! long, so one whose turn has not come in a moment takes another thread after all. See journal/cheap-epochs.md.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// No job waits for longer than this, or behind so many others.
const PATIENCE: Duration = Duration::from_millis(3);
const MOST_WAITING: usize = 8;
/// The thread goes back to the runtime's pool once it has had no job for this long.
const IDLE: Duration = Duration::from_millis(250);

type Work = Box<dyn FnOnce() + Send>;

pub(super) struct InTurn {
    queue: Mutex<Queue>,
    arrived: Condvar,
}

struct Queue {
    /// Each has a number.
    waiting: VecDeque<(u64, Work)>,
    last: u64,
    has_thread: bool,
    /// When the job that is running began.
    began: Option<std::time::Instant>,
}

impl InTurn {
    pub const fn new() -> Self {
        let queue = Queue { waiting: VecDeque::new(), last: 0, has_thread: false, began: None };
        Self { queue: Mutex::new(queue), arrived: Condvar::new() }
    }

    /// Has `work` run, which must not panic. It returns once that has ended, or has got a thread of its own.
    pub async fn run(&'static self, work: impl FnOnce() + Send + 'static) {
        let (end, ended) = oneshot::channel::<()>();
        let work = move || (work(), drop(end)).0;
        if let Some(number) = self.add(Box::new(work))
            && timeout(PATIENCE, ended).await.is_err()
        {
            let mut queue = self.queue.lock();
            let place = queue.waiting.iter().position(|it| it.0 == number);
            place.and_then(|at| queue.waiting.remove(at)).map(|it| spawn_blocking(it.1));
        }
    }

    /// Returns the job's number if it has to wait.
    fn add(&'static self, work: Work) -> Option<u64> {
        let mut queue = self.queue.lock();
        if queue.waiting.len() >= MOST_WAITING
            || queue.began.is_some_and(|it| it.elapsed() > PATIENCE)
        {
            spawn_blocking(work);
            return None;
        }
        queue.last += 1;
        let number = queue.last;
        queue.waiting.push_back((number, work));
        let had_thread = std::mem::replace(&mut queue.has_thread, true);
        drop(queue);
        if had_thread {
            self.arrived.notify_one();
        } else {
            let thread = Thread(self);
            spawn_blocking(move || thread.work());
        }
        Some(number)
    }
}

/// The right to take jobs. A runtime that is stopping drops it unused.
struct Thread(&'static InTurn);

impl Thread {
    fn work(self) {
        let mut queue = self.0.queue.lock();
        loop {
            self.0.arrived.wait_while_for(&mut queue, |it| it.waiting.is_empty(), IDLE);
            let Some((_, work)) = queue.waiting.pop_front() else { break };
            queue.began = Some(std::time::Instant::now());
            MutexGuard::unlocked(&mut queue, work);
            queue.began = None;
        }
        // No job may be added between the last look and this.
        queue.has_thread = false;
        std::mem::forget(self);
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.0.queue.lock().has_thread = false;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn every_job_runs_once_while_the_first_is_stuck() {
        static JOBS: InTurn = InTurn::new();
        let ((release, released), (done, all_done)) = (channel::<()>(), channel());
        let stuck = JOBS.run(move || released.recv().unwrap_or_default());
        let others = (0..3 * MOST_WAITING).map(|number| {
            let done = done.clone();
            JOBS.run(move || done.send(number).unwrap())
        });
        tokio::join!(biased; stuck, join_all(others));
        drop(done);
        let mut numbers = Vec::from_iter(all_done);
        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter(0..3 * MOST_WAITING));
        drop(release);
    }
}
