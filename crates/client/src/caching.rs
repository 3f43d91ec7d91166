//! When the cache is used: it is opened by the first request that could gain from it, and mostly
//! passed by while it is not gaining anything.
//!
//! A cache holds the rows of one lineage. When a new leader of the catalog begins a branch, the client
//! moves to a new cache, since the old one could hold epochs that a restore has lost.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use shoal_cache::{Cache, VersionCache};
use shoal_protocol::ClusterMap;
use shoal_types::Schema;

use crate::options::Options;
use crate::process::lock;

/// By default each trainer has room for one row in this many.
const ROWS_PER_CACHED_ROW: u64 = 50;
/// The least room for each trainer by default, so that a small graph is cached whole.
const MIN_TRAINER_BYTES: u64 = 256 << 20;
/// By default a host's trainers together take at most one part in this many of its memory.
const HOST_BYTES_PER_CACHE_BYTE: u64 = 4;
/// A request of this many rows says something about the cache's worth, and justifies its memory.
const LARGE_REQUEST: usize = 20_000;
/// Below this share of hits, in thousandths, looking costs more than finding saves.
const USELESS: u32 = 40;
/// A useless cache still sees one large request in this many, in case things change.
const TRIED_ONCE_IN: u32 = 16;

/// The cache of one lineage.
struct Opened {
    /// The lineage's fingerprint.
    lineage: u64,
    /// Where the system gives no shared memory, reads go on without a cache.
    cache: Option<Arc<Cache>>,
    /// Whether its memory has been committed.
    committed: bool,
}

/// The size of a cache that the user did not choose. Every trainer on a host arrives at the same
/// size, which they must in order to share one cache.
fn default_bytes(schema: &Schema, options: &Options) -> usize {
    // `torchrun` and Slurm say how many trainers they started on this host.
    let number = |name| std::env::var(name).ok()?.parse().ok().filter(|&count: &u64| count > 0);
    let trainers = number("LOCAL_WORLD_SIZE").or(number("SLURM_NTASKS_PER_NODE")).unwrap_or(1);
    let graph_bytes = schema.imported_nodes * schema.row_bytes() as u64;
    let each = trainer_bytes(graph_bytes, trainers, shoal_memory::memory_bytes());
    (if options.share_cache { each * trainers } else { each }) as usize
}

fn trainer_bytes(graph_bytes: u64, trainers: u64, host_bytes: u64) -> u64 {
    let wanted = (graph_bytes / ROWS_PER_CACHED_ROW).max(MIN_TRAINER_BYTES);
    // Twice the graph's rows leave room for the bookkeeping, and for nodes that are written later.
    let useful = (2 * graph_bytes).max(MIN_TRAINER_BYTES);
    wanted.min(useful.min(host_bytes / HOST_BYTES_PER_CACHE_BYTE) / trainers)
}

/// One process's way to the cache.
pub struct Caching {
    opened: Mutex<Option<Opened>>,
    /// A lineage's fingerprint, and its cache of rows as of a time.
    past_rows: Mutex<Option<(u64, Option<Arc<VersionCache>>)>>,
    /// A moving average of large requests' share of hits, in thousandths. It starts hopeful.
    hit_share: AtomicU32,
}

impl Default for Caching {
    fn default() -> Self {
        Self { opened: Mutex::default(), past_rows: Mutex::default(), hit_share: 1000.into() }
    }
}

impl Caching {
    /// The cache, if a request for so many rows should look in it.
    pub fn for_request(
        &self,
        schema: &Schema,
        options: &Options,
        map: &ClusterMap,
        lookups: usize,
    ) -> Option<Arc<Cache>> {
        let large = lookups >= LARGE_REQUEST;
        let useless = large && self.hit_share.load(Relaxed) < USELESS;
        if lookups == 0 || (useless && fastrand::u32(..TRIED_ONCE_IN) > 0) {
            return None;
        }
        let lineage = map.lineage.fingerprint();
        let mut opened = lock(&self.opened);
        opened.take_if(|opened| opened.lineage != lineage);
        let opened = opened.get_or_insert_with(|| {
            let bytes = options.cache_bytes.unwrap_or_else(|| default_bytes(schema, options));
            let shared_as = options.share_cache.then_some(lineage);
            let cache = Cache::open(schema, bytes, shared_as).ok().flatten();
            Opened { lineage, cache: cache.map(Arc::new), committed: false }
        });
        let cache = opened.cache.clone()?;
        if large && !std::mem::replace(&mut opened.committed, true) {
            let cache = Arc::clone(&cache);
            std::thread::Builder::new().spawn(move || cache.use_huge_pages()).ok();
        }
        Some(cache)
    }

    /// The cache for rows that are read as of a time, if there can be one.
    pub fn for_past_rows(
        &self,
        schema: &Schema,
        options: &Options,
        map: &ClusterMap,
    ) -> Option<Arc<VersionCache>> {
        // Within one step, a dropped node's handle could then pass to a new node.
        if schema.timed.is_some_and(|it| it.drop_idle && it.window < Some(it.row_step)) {
            return None;
        }
        let (mut opened, lineage) = (lock(&self.past_rows), map.lineage.fingerprint());
        opened.take_if(|opened| opened.0 != lineage);
        let open = || {
            let bytes = options.cache_bytes.unwrap_or_else(|| default_bytes(schema, options));
            let name =
                options.share_cache.then_some(lineage ^ shoal_types::mix(schema.dtype as u64));
            (
                lineage,
                VersionCache::open(name, bytes, schema.row_bytes()).ok().flatten().map(Arc::new),
            )
        };
        opened.get_or_insert_with(open).1.clone()
    }

    /// The cache, if it is open and the next request is likely to look in it.
    pub fn in_use(&self, map: &ClusterMap) -> Option<Arc<Cache>> {
        let (opened, lineage) = (lock(&self.opened), map.lineage.fingerprint());
        let cache = opened.as_ref().filter(|opened| opened.lineage == lineage)?.cache.clone();
        cache.filter(|_| self.hit_share.load(Relaxed) >= USELESS)
    }

    pub fn observe(&self, lookups: usize, hits: usize) {
        if lookups >= LARGE_REQUEST {
            let share = (1000 * hits / lookups) as u32;
            self.hit_share.store((7 * self.hit_share.load(Relaxed) + share) / 8, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_size_follows_the_graph_until_the_host_has_no_more_room() {
        const GB: u64 = 1 << 30;
        assert_eq!(trainer_bytes(100 * GB, 4, 512 * GB), 2 * GB);
        assert_eq!(trainer_bytes(3000 * GB, 8, 512 * GB), 16 * GB);
        assert_eq!(trainer_bytes(GB, 4, 512 * GB), MIN_TRAINER_BYTES);
        assert_eq!(trainer_bytes(1000, 8, 512 * GB), MIN_TRAINER_BYTES / 8);
    }
}
