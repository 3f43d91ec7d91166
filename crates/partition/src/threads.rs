//! Runs numbered tasks in order on a fixed number of threads, each with its own state.
//!
//! A work-stealing pool would not do: these tasks hold large buffers and wait for disks and
//! servers, so the number in progress must be bounded.

use std::collections::VecDeque;
use std::panic::resume_unwind;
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
        joined.map(|end| end.unwrap_or_else(|panic| resume_unwind(panic))).collect()
    });
    outcomes.sort_by_key(|outcome| outcome.as_ref().err().map(|(number, _)| *number));
    outcomes.into_iter().map(|outcome| outcome.map_err(|(_, error)| error)).collect()
}

/// Hands each of the `items` to `each` in turn, with one of the `buffers` that `fill` has filled for it. Each buffer
/// has a thread that fills it again as soon as it has been used, unless there is only one.
pub(crate) fn in_turn<I: Sync, B: Send, E: Send>(
    items: &[I],
    mut buffers: Vec<B>,
    fill: impl Fn(&mut B, &I) -> Result<(), E> + Sync,
    mut each: impl FnMut(&mut B, &I) -> Result<(), E>,
) -> Result<(), E> {
    if let [only] = &mut buffers[..] {
        return items.iter().try_for_each(|it| fill(only, it).and_then(|()| each(only, it)));
    }
    std::thread::scope(|scope| {
        let (fill, mut waiting) = (&fill, items.iter());
        let mut start = |mut buffer| {
            let item = waiting.next()?;
            Some(scope.spawn(move || fill(&mut buffer, item).map(|()| (buffer, item))))
        };
        let mut filling = VecDeque::from_iter(buffers.into_iter().filter_map(&mut start));
        while let Some(thread) = filling.pop_front() {
            let (mut buffer, item) = thread.join().unwrap_or_else(|it| resume_unwind(it))?;
            each(&mut buffer, item)?;
            filling.extend(start(buffer));
        }
        Ok(())
    })
}
