//! A cache for rows that are read as of a time.
//!
//! A node's row as of a time before the graph's clock never changes. So this cache needs no
//! invalidation: a node and the start time of a version identify the same bytes for ever. Like the
//! [`Cache`](crate::Cache) of current rows, it is shared without locks. Each version maps to one *set*
//! of three places for rows. After copying a row, a reader checks that its set has not been written to
//! meanwhile, and a writer that finds a set locked skips it.
//!
//! Each row has a score. It begins as the number of times that its batch used it, rises with every hit,
//! and falls whenever a new row tries to take its place and fails. So versions that are no longer read
//! are eventually evicted.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, fence};

use prefetch_index::prefetch_index;
use shoal_memory::Segment;
use shoal_types::{Handle, Time, mix};

use crate::{DeviceSlots, Output};

const WAYS: usize = 3;
/// The words of a set: a counter of writes that is odd while a writer has locked it, and then the
/// score, node, start time and id of each of its places (*ways*).
const SET_WORDS: usize = 16;
const SCORES: usize = 1;
const NODES: usize = SCORES + WAYS;
const STARTS: usize = NODES + WAYS;
const IDS: usize = STARTS + WAYS;

/// What one use adds to a row's score. The score falls by one each time a new row fails to evict it.
const USE: u64 = 8;
const MAX_SCORE: u64 = 64 * USE;
/// Part of a shared cache's name, so that it is never taken for one of another layout.
const LAYOUT: u64 = u64::from_le_bytes(*b"version1");

/// One version of one node's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Version {
    /// The node.
    pub node: Handle,
    /// The first time for which this is its row.
    pub start: Time,
}

/// A cache of past rows.
pub struct VersionCache {
    segment: Segment,
    sets: usize,
    /// It is 0 if the rows are on a device.
    row_bytes: usize,
    device_slots: Option<Arc<DeviceSlots>>,
}

impl VersionCache {
    /// A cache of about `bytes`, or `None` if no row fits in that. It is shared with this user's other
    /// processes that give the same `name`, which must stand for one history of one graph.
    pub fn open(name: Option<u64>, bytes: usize, row_bytes: usize) -> io::Result<Option<Self>> {
        let sets = Self::sets_in(bytes, row_bytes);
        let (words, rows) = (sets * SET_WORDS + 1, sets * WAYS * row_bytes);
        let segment = match name {
            _ if rows == 0 => return Ok(None),
            Some(name) => Segment::named(mix(mix(name ^ LAYOUT) ^ rows as u64) | 1, words, rows)?,
            None => Segment::private(words, rows)?,
        };
        Ok(Some(Self { segment, sets, row_bytes, device_slots: None }))
    }

    /// The same for one process, with the rows on a device. Its [`Output`] is a [`Borrower`](crate::Borrower).
    pub fn on_device(bytes: usize, row_bytes: usize) -> io::Result<Option<Self>> {
        let sets @ 1.. = Self::sets_in(bytes, row_bytes).min(u32::MAX as usize / WAYS) else {
            return Ok(None);
        };
        let segment = Segment::private(sets * SET_WORDS + 1, 0)?;
        let device_slots = Some(DeviceSlots::new(sets * WAYS));
        Ok(Some(Self { segment, sets, row_bytes: 0, device_slots }))
    }

    /// The state of its slots, if its rows are on a device.
    pub fn device_slots(&self) -> Option<Arc<DeviceSlots>> {
        self.device_slots.clone()
    }

    fn sets_in(bytes: usize, row_bytes: usize) -> usize {
        bytes / (SET_WORDS * size_of::<u64>() + WAYS * row_bytes)
    }

    /// How many rows it has room for.
    pub fn rows(&self) -> usize {
        self.sets * WAYS
    }

    /// The newest epoch that has been read through this cache.
    pub fn newest(&self) -> crate::Newest<'_> {
        crate::Newest(&self.segment.words()[self.sets * SET_WORDS])
    }

    /// Starts to bring in what a look-up of this version will read.
    pub fn prefetch(&self, version: Version) {
        let first = self.set_number(version) * SET_WORDS;
        prefetch_index(self.segment.words(), first);
        prefetch_index(self.segment.words(), first + SET_WORDS / 2);
    }

    /// Starts to bring in a version's row, once its set has been [prefetched](Self::prefetch).
    pub fn prefetch_row(&self, version: Version, x: &impl Output) {
        let (number, set) = self.set(version);
        if let Some(way) = Self::find(set, version) {
            x.prefetch_slot(&self.segment.matrix(self.row_bytes), number * WAYS + way);
        }
    }

    /// Commits all of the memory, on huge pages if the system will. It takes a while.
    pub fn use_huge_pages(&self) {
        self.segment.use_huge_pages();
    }

    /// Copies a cached row to `place` in `x`, and returns its node's id. `uses` is how many times
    /// the batch needs the row. After `None`, that place may hold anything. The caller must be [taking](Output::taking).
    pub fn get(&self, version: Version, uses: u32, x: &impl Output, place: usize) -> Option<i64> {
        let (number, set) = self.set(version);
        let before = set[0].load(Acquire);
        let way = Self::find(set, version).filter(|_| before.is_multiple_of(2))?;
        let id = set[IDS + way].load(Relaxed);
        let is_taken = x.take(&self.segment.matrix(self.row_bytes), number * WAYS + way, place);
        fence(Acquire);
        if !is_taken || set[0].load(Relaxed) != before {
            return None;
        }
        let score = set[SCORES + way].load(Relaxed) + USE * u64::from(uses);
        set[SCORES + way].store(score.min(MAX_SCORE), Relaxed);
        Some(id as i64)
    }

    /// Caches the row at `place` in `x`, which a batch needed `uses` times, if its score is at least
    /// twice the lowest in its set. The caller must be [giving](Output::giving).
    pub fn offer(&self, version: Version, uses: u32, id: i64, x: &impl Output, place: usize) {
        let (number, set) = self.set(version);
        let (before, score) = (set[0].load(Acquire), (USE * u64::from(uses)).min(MAX_SCORE));
        let scores = (0..WAYS).map(|way| (set[SCORES + way].load(Relaxed), way));
        let (least, way) = scores.min().expect("a set has ways");
        if 2 * least > score {
            return set[SCORES + way].store(least - 1, Relaxed);
        }
        let is_taken = || set[0].compare_exchange(before, before + 1, Acquire, Relaxed).is_err();
        if !before.is_multiple_of(2) || Self::find(set, version).is_some() || is_taken() {
            return;
        }
        fence(Release);
        if !x.give(&self.segment.matrix(self.row_bytes), number * WAYS + way, place) {
            return set[0].store(before, Release);
        }
        set[NODES + way].store(!version.node.0, Relaxed);
        set[STARTS + way].store(version.start as u64, Relaxed);
        set[IDS + way].store(id as u64, Relaxed);
        set[SCORES + way].store(score, Relaxed);
        set[0].store(before + 2, Release);
    }

    /// The way that holds a version. Handles are stored with their bits inverted, so that an empty way,
    /// which is zero, matches none.
    fn find(set: &[AtomicU64], Version { node, start }: Version) -> Option<usize> {
        (0..WAYS).find(|way| {
            let stored = set[NODES + way].load(Relaxed);
            stored != 0 && stored == !node.0 && set[STARTS + way].load(Relaxed) == start as u64
        })
    }

    fn set(&self, version: Version) -> (usize, &[AtomicU64]) {
        let number = self.set_number(version);
        (number, &self.segment.words()[number * SET_WORDS..][..SET_WORDS])
    }

    fn set_number(&self, Version { node, start }: Version) -> usize {
        ((u128::from(mix(mix(node.0) ^ start as u64)) * self.sets as u128) >> 64) as usize
    }
}
