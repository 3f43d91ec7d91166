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

const DEFAULT_BYTES: usize = 256 << 20;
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
            let bytes = options.cache_bytes.unwrap_or(DEFAULT_BYTES);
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
            let bytes = options.cache_bytes.unwrap_or(DEFAULT_BYTES);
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
