//! Runs a random test once for each seed of `SHOAL_SEEDS`, on several threads.

use std::ops::Range;
use std::panic::{RefUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};

/// Fails with the list of the seeds for which `run` panicked.
pub fn for_each_seed(run: impl Fn(u64) + Sync + RefUnwindSafe) {
    let seeds = std::env::var("SHOAL_SEEDS").unwrap_or("0..100".to_owned());
    let (first, end) = seeds.split_once("..").expect("SHOAL_SEEDS is like 0..100");
    let seeds: Range<u64> = first.parse().unwrap()..end.parse().unwrap();
    let next = AtomicU64::new(seeds.start);
    let work = || {
        let mut failed = Vec::new();
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < seeds.end
        {
            failed.extend(catch_unwind(|| run(seed)).err().map(|_| seed));
        }
        failed
    };
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let failed: Vec<u64> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    assert!(failed.is_empty(), "{} of the seeds {seeds:?} failed: {failed:?}", failed.len());
}
