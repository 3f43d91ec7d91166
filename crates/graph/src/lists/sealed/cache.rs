//! Reads single pages of the segments that are not in memory, and keeps those that are used again.
//!
//! A caller names all the pages that it needs, and the missing ones are read together. A hand goes round the kept
//! pages to make room, and spares those that have been used since it last came by. It also spares, for a reader of
//! the past, those that readers of the newest graph have lately used.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use foldhash::HashMap;
use parking_lot::Mutex;

use super::format::is_intact;
use super::segment::{Reader, Segment};
use crate::disk::{precedence, scattered};
use crate::{Damage, mix};

const SHARDS: usize = 16;
/// A caller holds at most this many pages that it has just read.
const READ_TOGETHER: usize = 256;
/// The hand passes at most this many pages to find room for one.
const MOST_PASSED: usize = 16;
/// A page belongs to the newest graph for this many calls of [`PageCache::trim`], which is about a minute.
const NEWEST_TICKS: u32 = 128;
/// What a page takes besides its bytes.
const OVERHEAD_BYTES: u64 = 128;

/// A segment's id, and a page's number.
type Key = (u64, u32);

/// A page that a caller needs, and what for.
#[derive(Clone, Copy)]
pub(crate) struct Wanted<'a, T> {
    pub segment: &'a Segment,
    pub page: u32,
    pub purpose: T,
}

impl<T> Wanted<'_, T> {
    fn key(&self) -> Key {
        (self.segment.stored.id, self.page)
    }
}

/// The pages of one replica.
#[derive(Default)]
pub(crate) struct PageCache {
    shards: [Mutex<Shard>; SHARDS],
    shard_limit: AtomicU64,
    tick: AtomicU32,
    /// Whether not all segments fit in memory, and whether any history on this server does not.
    pub is_short: AtomicBool,
    pub is_contested: AtomicBool,
}

#[derive(Default)]
struct Shard {
    places: HashMap<Key, usize>,
    pages: Vec<Page>,
    hand: usize,
    bytes: u64,
}

struct Page {
    key: Key,
    salt: u32,
    bytes: Box<[u8]>,
    is_used: bool,
    /// The tick at which it stops belonging to the newest graph.
    newest_until: u32,
}

impl PageCache {
    /// Calls `each` with everything that is `wanted` and the bytes of its page, in any order, and empties the list.
    pub fn read<'a, T>(
        &self,
        wanted: &mut Vec<Wanted<'a, T>>,
        reader: Reader,
        mut each: impl FnMut(&Wanted<'a, T>, &[u8]),
    ) -> Result<(), Damage> {
        let (tick, limit) = (self.tick.load(Relaxed), self.shard_limit.load(Relaxed));
        let (newest_until, spared_after) = match reader {
            Reader::Newest => (tick + NEWEST_TICKS, u32::MAX),
            Reader::Past => (0, tick),
        };
        let place = |it: &Wanted<T>| (std::ptr::from_ref(it.segment), it.page);
        wanted.sort_unstable_by_key(place);
        let mut missing = Vec::new();
        for group in wanted.chunk_by(|a, b| place(a) == place(b)) {
            let key = group[0].key();
            let shard = &mut *self.shard(key).lock();
            let Some(page) = shard.places.get(&key).map(|&at| &mut shard.pages[at]) else {
                missing.push(group);
                continue;
            };
            (page.is_used, page.newest_until) = (true, page.newest_until.max(newest_until));
            group.iter().for_each(|it| each(it, &page.bytes));
        }
        // The pages that are evicted or not kept take the next reads, so that a full cache allocates little.
        let mut spare: Vec<Box<[u8]>> = Vec::new();
        for groups in missing.chunks(READ_TOGETHER) {
            let turn = (reader == Reader::Past).then(precedence::give_way);
            let blank = |group: &&[Wanted<T>]| {
                let bytes = group[0].segment.format.page_bytes();
                spare.pop().filter(|it| it.len() == bytes).unwrap_or_else(|| vec![0; bytes].into())
            };
            let mut pages = Vec::from_iter(groups.iter().map(blank));
            let reads = groups.iter().zip(&mut pages).map(|(group, bytes)| {
                let Wanted { segment, page, .. } = group[0];
                (&segment.stored.file, u64::from(page) * bytes.len() as u64, &mut bytes[..])
            });
            scattered::read(reads.collect(), true, missing.len())?;
            drop(turn);
            for (group, bytes) in groups.iter().zip(pages) {
                let (stored, key) = (&group[0].segment.stored, group[0].key());
                stored.check(&bytes, key.1)?;
                group.iter().for_each(|it| each(it, &bytes));
                let page =
                    Page { key, salt: stored.entry.salt, bytes, is_used: false, newest_until };
                spare.extend(self.shard(key).lock().keep(page, limit, spared_after));
            }
        }
        wanted.clear();
        Ok(())
    }

    /// Whether reads add to the heat of their segments.
    #[inline]
    pub fn is_counting(&self) -> bool {
        self.is_short.load(Relaxed) | self.is_contested.load(Relaxed)
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.lock().bytes).sum()
    }

    /// Sets how much memory it may take, and frees any more. Call it about twice a second.
    pub fn trim(&self, bytes: u64) {
        let (limit, tick) = (bytes / SHARDS as u64, self.tick.fetch_add(1, Relaxed));
        self.shard_limit.store(limit, Relaxed);
        for mut shard in self.shards.iter().map(Mutex::lock) {
            while shard.bytes > limit {
                shard.evict(tick).or_else(|| shard.evict(u32::MAX));
            }
            let room = 2 * shard.pages.len();
            if shard.pages.capacity() > 2 * room {
                shard.pages.shrink_to(room);
                shard.places.shrink_to(room);
            }
        }
    }

    /// Forgets the pages that have changed in memory. `pace` is told each amount checked, and may sleep.
    pub fn scrub(&self, pace: &mut dyn FnMut(u64)) {
        const TOGETHER: usize = 256;
        for shard in &self.shards {
            let count = shard.lock().pages.len();
            for first in (0..count).step_by(TOGETHER) {
                let (mut shard, mut bytes) = (shard.lock(), 0);
                for at in (first..shard.pages.len().min(first + TOGETHER)).rev() {
                    let page = &shard.pages[at];
                    bytes += page.bytes.len() as u64;
                    if !is_intact(&page.bytes, page.salt, page.key.1) {
                        shard.remove(at);
                    }
                }
                drop(shard);
                pace(bytes);
            }
        }
    }

    fn shard(&self, (segment, page): Key) -> &Mutex<Shard> {
        &self.shards[mix(segment << 32 ^ u64::from(page)) as usize % SHARDS]
    }
}

impl Shard {
    /// Returns the memory of a page that it has evicted, or of this one if it has not kept it.
    fn keep(&mut self, page: Page, limit: u64, spared_after: u32) -> Option<Box<[u8]>> {
        let (bytes, mut freed) = (page.bytes.len() as u64 + OVERHEAD_BYTES, None);
        if self.places.contains_key(&page.key) {
            return Some(page.bytes);
        }
        while self.bytes + bytes > limit {
            freed = self.evict(spared_after);
            if freed.is_none() {
                return Some(page.bytes);
            }
        }
        self.places.insert(page.key, self.pages.len());
        self.pages.push(page);
        self.bytes += bytes;
        freed
    }

    /// Takes out a page that does not belong to the newest graph after this tick, if it finds one.
    fn evict(&mut self, spared_after: u32) -> Option<Box<[u8]>> {
        for _ in 0..MOST_PASSED.min(2 * self.pages.len()) {
            self.hand = (self.hand + 1) % self.pages.len();
            let page = &mut self.pages[self.hand];
            if page.newest_until <= spared_after && !std::mem::take(&mut page.is_used) {
                return Some(self.remove(self.hand));
            }
        }
        None
    }

    fn remove(&mut self, at: usize) -> Box<[u8]> {
        let page = self.pages.swap_remove(at);
        self.places.remove(&page.key);
        self.places.extend(self.pages.get(at).map(|moved| (moved.key, at)));
        self.bytes -= page.bytes.len() as u64 + OVERHEAD_BYTES;
        page.bytes
    }
}
