//! A cache for rows that are read as of a time.
//!
//! A node's row as of a time before the graph's clock never changes. So this cache needs no invalidation. Each row is kept
//! with the span of such times for which it is the answer, and a read at any of them finds it without asking a server.
//! A reader that moves on by a day therefore fetches only the rows that changed on that day.
//!
//! A version may be in either of two *sets* of three places for rows, as its [`Shelf`] says. Which one only affects the
//! hits, so readers that share the cache need not agree on it. Like the [`Cache`](crate::Cache) of current rows, it is
//! shared without locks. After copying a row, a reader checks that its set has not been written to
//! meanwhile, and a writer that finds a set locked skips it.
//!
//! Each row has a score. It begins as the number of times that its batch used it, rises with every hit,
//! and is halved whenever a new row tries to take its place and fails. So versions that are no longer read
//! are soon evicted.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, fence};

use prefetch_index::prefetch_index;
use shoal_memory::{Matrix, Segment, prefetch_all};
use shoal_types::{Handle, Time, mix};
use strength_reduce::StrengthReducedU64;

use crate::{DeviceSlots, Output};

const WAYS: usize = 3;
/// The words of a set: a counter of writes that is odd while a writer has locked it, and then the
/// score, node, first time, last time and id of each of its places (*ways*).
const SET_WORDS: usize = 16;
const SCORES: usize = 1;
const NODES: usize = SCORES + WAYS;
const STARTS: usize = NODES + WAYS;
const ENDS: usize = STARTS + WAYS;
const IDS: usize = ENDS + WAYS;

/// What one use adds to a row's score.
const USE: u64 = 8;
const MAX_SCORE: u64 = 8 * USE;
/// Part of a shared cache's name, so that it is never taken for one of another layout.
const LAYOUT: u64 = u64::from_le_bytes(*b"version2");
/// The golden ratio as a fraction of 2^64. Any run of its multiples is spread evenly.
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
/// This many rows are looked up together. Their memory is prefetched in loops that do nothing else, since a core
/// can then wait for more lines at once.
const BLOCK: usize = 128;

/// One version of one node's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version {
    /// The node.
    pub node: Handle,
    /// It is the node's row at these times and all between them. None of them may be before the node was created, when
    /// it has zeros, and all must be before the graph's clock.
    pub start: Time,
    /// The last of those times.
    pub end: Time,
}

/// Where a version is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shelf {
    /// In the set that its node's handle names. The nodes of a partition fill those sets evenly, so a cache that is as large as
    /// the partition can be a *mirror* of it. A node with several versions there overflows onto the other shelf,
    /// by its start.
    ByNode {
        /// Whether it takes the place of the version before it, which a reader that moves forward has done with.
        follows: bool,
    },
    /// In a set that this time names too, which is the start of a step that the version holds in. Those of one step are in the order
    /// of their nodes, and the steps begin at even distances. So the first nodes' rows in each of a few steps fill the sets evenly.
    ByStep(Time),
}

/// The rows that a request wants of one partition.
pub struct PastPiece<'a> {
    /// The nodes.
    pub nodes: &'a mut Vec<Handle>,
    /// Where each one's id and row go.
    pub places: &'a mut Vec<u32>,
    /// Which of the request's times each has.
    pub numbers: &'a mut Vec<u32>,
}

/// A cache of past rows.
pub struct VersionCache {
    segment: Segment,
    sets: usize,
    /// A prime number of the sets, so that the handles of one partition reach them all.
    sets_by_node: StrengthReducedU64,
    /// How far round the sets the shelf by step turns for each unit of time, as a fraction of 2^64.
    turn: u64,
    /// It is 0 if the rows are on a device.
    row_bytes: usize,
    device_slots: Option<Arc<DeviceSlots>>,
}

#[derive(Clone, Copy)]
struct Set<'a>(usize, &'a [AtomicU64; SET_WORDS]);

/// A version that was in a set after so many writes.
#[derive(Clone, Copy)]
struct Found<'a> {
    set: Set<'a>,
    way: usize,
    writes: u64,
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
        let sets_by_node = prime_up_to(sets);
        Ok(Some(Self { segment, sets, sets_by_node, turn: GOLDEN, row_bytes, device_slots: None }))
    }

    /// The same for one process, with the rows on a device. Its [`Output`] is a [`Borrower`](crate::Borrower).
    pub fn on_device(bytes: usize, row_bytes: usize) -> io::Result<Option<Self>> {
        let sets @ 1.. = Self::sets_in(bytes, row_bytes).min(u32::MAX as usize / WAYS) else {
            return Ok(None);
        };
        let segment = Segment::private(sets * SET_WORDS + 1, 0)?;
        let (sets_by_node, device_slots) = (prime_up_to(sets), Some(DeviceSlots::new(sets * WAYS)));
        Ok(Some(Self { segment, sets, sets_by_node, turn: GOLDEN, row_bytes: 0, device_slots }))
    }

    /// Sets the length of a step, which is otherwise 1.
    #[must_use]
    pub fn with_step(self, length: i64) -> Self {
        Self { turn: GOLDEN / length.unsigned_abs().max(1), ..self }
    }

    /// The state of its slots, if its rows are on a device.
    pub fn device_slots(&self) -> Option<Arc<DeviceSlots>> {
        self.device_slots.clone()
    }

    fn sets_in(bytes: usize, row_bytes: usize) -> usize {
        bytes / (SET_WORDS * size_of::<u64>() + WAYS * row_bytes)
    }

    /// How many rows one of this size would have room for.
    pub fn rows_in(bytes: usize, row_bytes: usize) -> usize {
        Self::sets_in(bytes, row_bytes) * WAYS
    }

    /// How many rows it has room for.
    pub fn rows(&self) -> usize {
        self.sets * WAYS
    }

    /// The newest epoch that has been read through this cache.
    pub fn newest(&self) -> crate::Newest<'_> {
        crate::Newest(&self.segment.words()[self.sets * SET_WORDS])
    }

    /// Commits all of the memory, on huge pages if the system will. It takes a while.
    pub fn use_huge_pages(&self) {
        self.segment.use_huge_pages();
    }

    /// Copies into `ids` and `x` the rows that it has for these `times`, and leaves only the others in the piece. Their
    /// places may then hold anything. A time that is not before the clock must be given as [`Time::MAX`].
    ///
    /// It looks on the shelf by node or, given the `starts` of the times' steps, on the other. The caller must be [taking](Output::taking).
    pub fn serve(
        &self,
        PastPiece { nodes, places, numbers }: PastPiece,
        (times, starts): (&[Time], Option<&[Time]>),
        (ids, x): (&mut [i64], &impl Output),
    ) {
        let (rows, count, mut kept) = (self.segment.matrix(self.row_bytes), nodes.len(), 0);
        let (mut sets, mut hits) = (Vec::new(), Vec::with_capacity(count.min(BLOCK)));
        for first in (0..count).step_by(BLOCK) {
            let block = first..count.min(first + BLOCK);
            sets.clear();
            sets.extend(block.clone().map(|at| match starts {
                Some(starts) => self.by_start(nodes[at], starts[numbers[at] as usize]),
                None => self.by_node(nodes[at]),
            }));
            prefetch_all(&sets, |set, lines| lines.add_ends(set.1));
            hits.clear();
            for (at, set) in block.zip(&sets) {
                let row @ (node, _, number) = (nodes[at], places[at], numbers[at]);
                let time = times[number as usize];
                match set.find(Version { node, start: time, end: time }) {
                    Some(found) => hits.push((found, row)),
                    None => ((nodes[kept], places[kept], numbers[kept]), kept) = (row, kept + 1),
                }
            }
            hits.iter().for_each(|it| x.prefetch_slot(&rows, it.0.slot()));
            hits.iter().for_each(|&(_, (_, place, _))| prefetch_index(&*ids, place as usize));
            for &(found, row @ (_, place, _)) in &hits {
                match found.take(1, (&rows, x), place as usize) {
                    Some(id) => ids[place as usize] = id,
                    None => ((nodes[kept], places[kept], numbers[kept]), kept) = (row, kept + 1),
                }
            }
        }
        nodes.truncate(kept);
        places.truncate(kept);
        numbers.truncate(kept);
    }

    /// Starts to bring in what a look-up or an offer of this version will read.
    pub fn prefetch(&self, version: Version) {
        self.sets_of(version).into_iter().for_each(Set::prefetch);
    }

    /// Starts to bring in a version's row, once its sets have been [prefetched](Self::prefetch).
    pub fn prefetch_row(&self, version: Version, x: &impl Output) {
        if let Some(found) = self.find(version) {
            x.prefetch_slot(&self.segment.matrix(self.row_bytes), found.slot());
        }
    }

    /// Copies a cached row to `place` in `x`, and returns its node's id. The row is from then on known to hold for all of
    /// the version's times. `uses` is how many times the batch needs it. After `None`, that place may hold anything. The
    /// caller must be [taking](Output::taking).
    pub fn get(&self, version: Version, uses: u32, x: &impl Output, place: usize) -> Option<i64> {
        let found @ Found { set, way, writes } = self.find(version)?;
        let (start, end) = (set.time(STARTS + way), set.time(ENDS + way));
        let id = found.take(uses, (&self.segment.matrix(self.row_bytes), x), place)?;
        if end < version.end {
            set.write(writes, || {
                set.1[STARTS + way].store(start.min(version.start) as u64, Relaxed);
                set.1[ENDS + way].store(version.end as u64, Relaxed);
            });
        }
        Some(id)
    }

    /// Caches the row at `place` in `x`, which a batch needed `uses` times, if its score is at least
    /// twice the lowest in its set. The caller must be [giving](Output::giving).
    pub fn offer(
        &self,
        (version, shelf): (Version, Shelf),
        uses: u32,
        id: i64,
        x: &impl Output,
        place: usize,
    ) {
        let (sets @ [by_node, by_step], is_by_step) = self.sets_on(version, shelf);
        let writes = sets.map(|set| set.1[0].load(Acquire));
        if by_step.find(version).is_some() || (!is_by_step && by_node.find(version).is_some()) {
            return;
        }
        let own = (0..WAYS).filter(|way| by_node.has(*way, version.node));
        let is_before =
            |way: &usize| by_node.time(ENDS + way).checked_add(1) == Some(version.start);
        let before =
            own.clone().find(is_before).filter(|_| shelf == Shelf::ByNode { follows: true });
        let is_by_node = !is_by_step && (before.is_some() || own.count() < WAYS - 1);
        let (set, writes) = if is_by_node { (by_node, writes[0]) } else { (by_step, writes[1]) };
        let score = (USE * u64::from(uses)).min(MAX_SCORE);
        let Some(way) = before.or_else(|| set.victim(score)) else { return };
        set.write(writes, || {
            if x.give(&self.segment.matrix(self.row_bytes), set.0 * WAYS + way, place) {
                set.1[NODES + way].store(!version.node.0, Relaxed);
                set.1[STARTS + way].store(version.start as u64, Relaxed);
                set.1[ENDS + way].store(version.end as u64, Relaxed);
                set.1[IDS + way].store(id as u64, Relaxed);
                set.1[SCORES + way].store(score, Relaxed);
            }
        });
    }

    fn find(&self, version: Version) -> Option<Found<'_>> {
        self.sets_of(version).into_iter().find_map(|set| set.find(version))
    }

    fn sets_of(&self, version: Version) -> [Set<'_>; 2] {
        [self.by_node(version.node), self.by_start(version.node, version.start)]
    }

    /// The sets that an offer may put a version in, and whether only the second will do.
    fn sets_on(&self, version: Version, shelf: Shelf) -> ([Set<'_>; 2], bool) {
        match shelf {
            Shelf::ByNode { .. } => (self.sets_of(version), false),
            Shelf::ByStep(start) => (self.sets_of(Version { start, ..version }), true),
        }
    }

    #[inline(always)]
    fn by_node(&self, node: Handle) -> Set<'_> {
        self.set((node.0 % self.sets_by_node) as usize)
    }

    #[inline(always)]
    fn by_start(&self, node: Handle, start: Time) -> Set<'_> {
        let first = (u128::from((start as u64).wrapping_mul(self.turn)) * self.sets as u128) >> 64;
        self.by_node(Handle(node.0.wrapping_add(first as u64)))
    }

    #[inline(always)]
    fn set(&self, number: usize) -> Set<'_> {
        Set(number, &self.segment.words().as_chunks().0[number])
    }
}

impl<'a> Set<'a> {
    #[inline(always)]
    fn prefetch(self) {
        prefetch_index(self.1, 0);
        prefetch_index(self.1, SET_WORDS / 2);
    }

    #[inline(always)]
    fn time(self, word: usize) -> Time {
        self.1[word].load(Relaxed) as Time
    }

    /// Handles are stored with their bits inverted, so that an empty way, which is zero, has none.
    #[inline(always)]
    fn has(self, way: usize, node: Handle) -> bool {
        let stored = self.1[NODES + way].load(Relaxed);
        (stored != 0) & (stored == !node.0)
    }

    /// The way that has the node's row for any of the version's times, and so has that version.
    #[inline(always)]
    fn find(self, Version { node, start, end }: Version) -> Option<Found<'a>> {
        let writes = self.1[0].load(Acquire);
        // Which way it is cannot be predicted, so all are compared.
        let ways = (0..WAYS).fold(0_u32, |ways, way| {
            let meets = (self.time(STARTS + way) <= end) & (start <= self.time(ENDS + way));
            ways | u32::from(self.has(way, node) & meets) << way
        });
        let way = ways.trailing_zeros() as usize;
        (way < WAYS && writes.is_multiple_of(2)).then_some(Found { set: self, way, writes })
    }

    /// The way that a row with this score may take.
    fn victim(self, score: u64) -> Option<usize> {
        let (least, way) = (0..WAYS).map(|way| (self.1[SCORES + way].load(Relaxed), way)).min()?;
        if 2 * least > score {
            self.1[SCORES + way].store(least / 2, Relaxed);
        }
        (2 * least <= score).then_some(way)
    }

    /// Makes a change, unless the set is locked or has had more than these `writes`.
    fn write(self, writes: u64, change: impl FnOnce()) {
        let lock = || self.1[0].compare_exchange(writes, writes + 1, Acquire, Relaxed);
        if writes.is_multiple_of(2) && lock().is_ok() {
            fence(Release);
            change();
            self.1[0].store(writes + 2, Release);
        }
    }
}

impl Found<'_> {
    #[inline(always)]
    fn slot(self) -> usize {
        self.set.0 * WAYS + self.way
    }

    /// Copies its row to a place and returns its id, unless the set has been written to since it was found.
    #[inline(always)]
    fn take(self, uses: u32, (rows, x): (&Matrix, &impl Output), place: usize) -> Option<i64> {
        let Self { set: Set(_, words), way, writes } = self;
        let id = words[IDS + way].load(Relaxed);
        let is_taken = x.take(rows, self.slot(), place);
        fence(Acquire);
        if !is_taken || words[0].load(Relaxed) != writes {
            return None;
        }
        // A set that is only read stays in the cache of every core that reads it.
        if let score @ ..MAX_SCORE = words[SCORES + way].load(Relaxed) {
            words[SCORES + way].store((score + USE * u64::from(uses)).min(MAX_SCORE), Relaxed);
        }
        Some(id as i64)
    }
}

/// The largest prime that is at most `count`, or else 1.
fn prime_up_to(count: usize) -> StrengthReducedU64 {
    let is_prime = |&number: &u64| (2..=number.isqrt()).all(|it| !number.is_multiple_of(it));
    StrengthReducedU64::new((1..=count as u64).rev().find(is_prime).unwrap_or(1))
}
