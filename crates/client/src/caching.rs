//! When the cache is used: it is opened by the first request that could gain from it, and mostly
//! passed by while it is not gaining anything.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use shoal_cache::Cache;
use shoal_types::Schema;

use crate::options::Options;

const DEFAULT_BYTES: usize = 256 << 20;
/// A request of this many rows says something about the cache's worth, and justifies its memory.
const LARGE_REQUEST: usize = 20_000;
/// Below this share of hits, in thousandths, looking costs more than finding saves.
const USELESS: u32 = 40;
/// A useless cache still sees one large request in this many, in case things change.
const TRIED_ONCE_IN: u32 = 16;

/// One process's way to the cache.
pub struct Caching {
    cache: OnceLock<Option<Arc<Cache>>>,
    committed: AtomicBool,
    /// A moving average of large requests' share of hits, in thousandths. It starts hopeful.
    hit_share: AtomicU32,
}

impl Default for Caching {
    fn default() -> Self {
        Self { cache: OnceLock::new(), committed: false.into(), hit_share: 1000.into() }
    }
}

impl Caching {
    /// The cache, if a request for so many rows should look in it.
    pub fn for_request(
        &self,
        schema: &Schema,
        options: &Options,
        lookups: usize,
    ) -> Option<&Cache> {
        let large = lookups >= LARGE_REQUEST;
        let useless = large && self.hit_share.load(Relaxed) < USELESS;
        if lookups == 0 || (useless && fastrand::u32(..TRIED_ONCE_IN) > 0) {
            return None;
        }
        // Where the system gives no shared memory, reads go on without a cache.
        let cache = self.cache.get_or_init(|| {
            let bytes = options.cache_bytes.unwrap_or(DEFAULT_BYTES);
            Some(Arc::new(Cache::open(schema, bytes, options.share_cache).ok()??))
        });
        let cache = cache.as_ref()?;
        if large && !self.committed.swap(true, Relaxed) {
            let cache = Arc::clone(cache);
            std::thread::Builder::new().spawn(move || cache.use_huge_pages()).ok();
        }
        Some(cache)
    }

    /// The cache, if it is open and the next request is likely to look in it.
    pub fn in_use(&self) -> Option<&Cache> {
        self.cache.get()?.as_deref().filter(|_| self.hit_share.load(Relaxed) >= USELESS)
    }

    pub fn observe(&self, lookups: usize, hits: usize) {
        if lookups >= LARGE_REQUEST {
            let share = (1000 * hits / lookups) as u32;
            self.hit_share.store((7 * self.hit_share.load(Relaxed) + share) / 8, Relaxed);
        }
    }
}
