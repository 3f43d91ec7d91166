//! Threads that take numbered tasks in order, each with a state of its own.
//!
//! Not a work-stealing pool: these tasks hold large buffers and wait for disks and servers, so how
//! many are under way must be known.

use std::sync::atomic::{AtomicUsize, Ordering};

/// Runs tasks `0..count`, and gives back the threads' states.
///
/// After a failure no task is begun. Those before it have all been begun, so the error is always
/// that of the first task that can fail: bad input is reported at the same row in every run.
pub(crate) fn run<S: Send, E: Send>(
    threads: usize,
    count: usize,
    state: impl Fn() -> S + Sync,
    task: impl Fn(&mut S, usize) -> Result<(), E> + Sync,
) -> Result<Vec<S>, E> {
    let next = AtomicUsize::new(0);
    let work = || {
        let mut state = state();
        loop {
            let number = next.fetch_add(1, Ordering::Relaxed);
            if number >= count {
                return Ok(state);
            }
            if let Err(error) = task(&mut state, number) {
                next.store(count, Ordering::Relaxed);
                return Err((number, error));
            }
        }
    };
    let mut outcomes: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads.min(count)).map(|_| scope.spawn(work)).collect();
        let joined = threads.into_iter().map(|thread| thread.join());
        joined.map(|end| end.unwrap_or_else(|panic| std::panic::resume_unwind(panic))).collect()
    });
    outcomes.sort_by_key(|outcome| outcome.as_ref().err().map(|(number, _)| *number));
    outcomes.into_iter().map(|outcome| outcome.map_err(|(_, error)| error)).collect()
}
