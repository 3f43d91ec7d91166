//! Loads a large replica on several threads. A single thread would spend most of its time on page
//! faults.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{Builder, scope};

/// A further thread is worth starting for every this many bytes, up to `MAX_THREADS` in all.
const THREAD_BYTES: u64 = 128 << 20;
const MAX_THREADS: u64 = 8;

/// How many threads are worth having for so many bytes.
pub(crate) fn threads_for(bytes: u64) -> usize {
    (bytes / THREAD_BYTES).clamp(1, MAX_THREADS) as usize
}

/// Maps `items`, which take about `bytes` in all. The calling thread takes part, so this works even if no
/// other thread can be started.
pub(crate) fn map<T: Sync, U: Send>(
    items: &[T],
    bytes: u64,
    work: impl Fn(&T) -> U + Sync,
) -> Vec<U> {
    let next = AtomicUsize::new(0);
    let take_turns = || {
        let turns = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        Vec::from_iter(turns.map_while(|at| Some((at, work(items.get(at)?)))))
    };
    let mut results = scope(|scope| {
        let start = |_| Builder::new().spawn_scoped(scope, take_turns).ok();
        let helpers: Vec<_> = (1..threads_for(bytes).min(items.len())).filter_map(start).collect();
        let mut results = take_turns();
        for helper in helpers {
            results.extend(helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        results
    });
    results.sort_unstable_by_key(|(at, _)| *at);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Runs both, at once if there are enough `bytes` for that to pay and a thread can be started.
pub(crate) fn join<A, B: Send>(
    bytes: u64,
    first: impl FnOnce() -> A,
    second: impl Fn() -> B + Sync,
) -> (A, B) {
    scope(|scope| {
        let start = || Builder::new().spawn_scoped(scope, &second).ok();
        let helper = (bytes >= THREAD_BYTES).then(start).flatten();
        let first = first();
        match helper.map(|helper| helper.join()) {
            Some(joined) => {
                (first, joined.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            }
            None => (first, second()),
        }
    })
}
