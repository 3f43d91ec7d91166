//! Runs numbered tasks in order on a fixed number of threads, each with its own state.
//!
//! A work-stealing pool would not do: these tasks hold large buffers and wait for disks and
//! servers, so the number in progress must be bounded.

use std::sync::atomic::{AtomicUsize, Ordering};

/// Runs tasks `0..count`, and returns the threads' states.
///
/// No task starts after one has failed. All earlier tasks have already started, so the error
/// returned is always that of the lowest-numbered failing task. Bad input is therefore reported at
/// the same row in every run.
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
