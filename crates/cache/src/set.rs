//! The metadata of one set of a set-associative cache. A set has four places for rows (*ways*), and its
//! metadata fills one CPU cache line. A node's *tag* tells it apart from the other nodes that map to
//! the same set.
//!
//! Words 0 to 3 hold an [`Entry`] for each way. Word 4 is the set's *version*, a counter of writes that
//! is odd while a writer has locked the set. Word 5 is the newest epoch of any *invalidation*, a
//! server's report that a row has changed, for a node that maps to this set, cached or not. Word 6
//! holds each way's [`Score`], which says how much its row is worth keeping, and its hits since that
//! was last updated. Word 7 holds four nodes that were missed recently, which the set *watches* for
//! further misses.
//!
//! The last two words only steer eviction, so races in updating them do no harm.

use std::hint::select_unpredictable;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU64, fence};

use shoal_types::Epoch;

use crate::heat::{Prospect, Score};

pub const WAYS: usize = 4;
pub const SET_WORDS: usize = 8;

const VERSION: usize = 4;
const INVALIDATED: usize = 5;
const TALLIES: usize = 6;
const MISSED: usize = 7;

/// Each way's counter holds its hits in this many low bits, and its score above them.
const HIT_BITS: u32 = 6;
const MAX_HITS: u16 = (1 << HIT_BITS) - 1;

/// Each watched node has a 16-bit field. This many low bits count its misses, and the rest hold part of
/// its tag.
const SIGHTING_BITS: u32 = 3;
const MAX_SIGHTINGS: u16 = (1 << SIGHTING_BITS) - 1;
/// Of this many misses, one makes the set begin to watch that node.
const WATCHED_ONE_IN: u32 = 3;

/// What a way holds: 24 bits of tag, 39 bits of epoch, and whether it is *open*, meaning not
/// invalidated. Zero means empty.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Entry(u64);

impl Entry {
    const OPEN: u64 = 1;
    const TAG_SHIFT: u32 = 40;

    /// An open entry, or `None` if the tag or the epoch does not fit in its bits.
    pub fn new(tag: u32, epoch: Epoch) -> Option<Self> {
        let key = u64::from(tag) + 1;
        (key >> (u64::BITS - Self::TAG_SHIFT) == 0 && epoch.0 >> (Self::TAG_SHIFT - 1) == 0)
            .then_some(Self(key << Self::TAG_SHIFT | epoch.0 << 1 | Self::OPEN))
    }

    fn tag(self) -> Option<u32> {
        ((self.0 >> Self::TAG_SHIFT) as u32).checked_sub(1)
    }

    /// The epoch at which the row was fetched.
    pub fn epoch(self) -> Epoch {
        Epoch((self.0 & ((1 << Self::TAG_SHIFT) - 1)) >> 1)
    }

    /// Whether the row has not been invalidated since it was fetched.
    pub fn is_open(self) -> bool {
        self.0 & Self::OPEN != 0
    }
}

#[derive(Clone, Copy)]
pub struct Set<'a>(pub &'a [AtomicU64; SET_WORDS]);

impl Set<'_> {
    /// The set's version, which a reader loads before the entries. It is `None` while a writer has
    /// locked the set.
    #[inline]
    pub fn version(self) -> Option<u64> {
        Some(self.0[VERSION].load(SeqCst)).filter(|version| version.is_multiple_of(2))
    }

    /// Whether no writer has touched the set since [`Set::version`] returned `version`.
    #[inline]
    pub fn is_still(self, version: u64) -> bool {
        fence(Acquire);
        self.0[VERSION].load(Relaxed) == version
    }

    #[inline]
    pub fn find(self, tag: u32) -> Option<(usize, Entry)> {
        let way = self.ways_with(tag).trailing_zeros() as usize % WAYS;
        Some((way, self.entry(way))).filter(|(_, entry)| entry.tag() == Some(tag))
    }

    /// A bit for each way that has this tag.
    #[inline]
    fn ways_with(self, tag: u32) -> u32 {
        let has = |way| self.entry(way).0 >> Entry::TAG_SHIFT == u64::from(tag) + 1;
        (0..WAYS).fold(0, |ways, way| ways | u32::from(has(way)) << way)
    }

    /// If a node is neither cached nor watched, and its `score` would win no way, this counts its miss and returns true.
    /// It takes no branch, and compares the four lanes of a word at once.
    #[inline]
    pub fn pass_over(self, tag: u32, score: Score, chance: u32) -> bool {
        let all = |lane: u16| u64::from(lane) * 0x0001_0001_0001_0001;
        // The top bit of each lane says whether it is at least `bound`.
        let reach = |lanes: u64, bound| (lanes | all(0x8000)) - all(bound);
        let (missed, mark) = (self.0[MISSED].load(Relaxed), mark(tag));
        let differences = (missed ^ all(mark)) >> SIGHTING_BITS & all(u16::MAX >> SIGHTING_BITS);
        let scores = self.0[TALLIES].load(Relaxed) >> HIT_BITS & all(u16::MAX >> HIT_BITS);
        let is_plain = (reach(differences, 1) & reach(scores, score.safe_from()) & all(0x8000)
            == all(0x8000))
            & (self.ways_with(tag) == 0)
            & (self.entry(WAYS - 1).0 != 0);
        let watched = missed << u16::BITS | u64::from(mark | 1);
        let next = select_unpredictable(is_plain & is_chosen(chance, missed), watched, missed);
        self.0[MISSED].store(next, Relaxed);
        is_plain
    }

    /// Invalidates a node's row, which changed at or before `epoch`.
    pub fn close(self, tag: u32, epoch: Epoch) {
        // This store comes before the entries are read, and a writer does the opposite. So if a writer
        // is inserting this node just now, either this thread sees its entry, or it sees this epoch.
        self.0[INVALIDATED].fetch_max(epoch.0, SeqCst);
        if let Some((way, entry)) = self.find(tag).filter(|(_, entry)| entry.epoch() < epoch) {
            // If the way has changed meanwhile, its writer has seen the epoch stored above.
            self.0[way].compare_exchange(entry.0, entry.0 & !Entry::OPEN, SeqCst, SeqCst).ok();
        }
    }

    /// Inserts an entry, and calls `write` to fill that way's row. It replaces the same node's entry of
    /// another epoch, or else takes an empty way or one with a clearly lower score. Does nothing if
    /// there is no such way, if another writer has locked the set, or if `write` declines.
    pub fn put(self, entry: Entry, score: Score, write: impl FnOnce(usize) -> bool) {
        let Some(version) = self.version() else { return };
        let held = entry.tag().and_then(|tag| self.find(tag));
        let way = match held {
            Some((_, held)) if held.epoch() == entry.epoch() => return,
            Some((way, _)) => way,
            None => match self.victim(score) {
                Some(way) => way,
                None => return,
            },
        };
        if self.0[VERSION].compare_exchange(version, version + 1, SeqCst, Relaxed).is_err() {
            return;
        }
        fence(Release);
        if !write(way) {
            return self.0[VERSION].store(version, Release);
        }
        self.0[way].store(entry.0, SeqCst);
        // An invalidation of this row may have come while the row was being fetched. The entry must
        // then not stay open.
        if self.0[INVALIDATED].load(SeqCst) > entry.epoch().0 {
            self.0[way].store(entry.0 & !Entry::OPEN, SeqCst);
        }
        if held.is_none() {
            let mut tallies = self.lanes(TALLIES);
            tallies[way] = score.0 << HIT_BITS | 1;
            self.set_lanes(TALLIES, tallies);
        }
        self.0[VERSION].store(version + 2, Release);
    }

    /// The way that a row with this score would take.
    #[inline]
    pub fn victim(self, score: Score) -> Option<usize> {
        // Ways fill in order and are never emptied.
        if self.entry(WAYS - 1).0 == 0 {
            return (0..WAYS).find(|&way| self.entry(way).0 == 0);
        }
        let tallies = self.lanes(TALLIES);
        let least = tallies.into_iter().min()?;
        score.beats(Score(least >> HIT_BITS)).then(|| tallies.iter().position(|&t| t == least))?
    }

    #[inline]
    pub fn count_hit(self, way: usize) {
        let (tallies, shift) = (self.0[TALLIES].load(Relaxed), u16::BITS * way as u32);
        if (tallies >> shift) as u16 & MAX_HITS < MAX_HITS {
            self.0[TALLIES].store(tallies + (1 << shift), Relaxed);
        }
    }

    /// Notes a miss, and says how often this node has been missed since the set began to watch it.
    ///
    /// Most misses are of rows that will not be read again soon. If each began a watch, one batch could
    /// push every earlier node out of the list. So only some do, chosen by a hash of `chance`, which
    /// may be any number that varies from miss to miss.
    #[inline]
    pub fn count_miss(self, tag: u32, chance: u32) -> u16 {
        let (missed, mark) = (self.0[MISSED].load(Relaxed), mark(tag));
        let earlier = self.lanes(MISSED).into_iter().find(|&lane| lane & !MAX_SIGHTINGS == mark);
        let sightings = earlier.map_or(1, |lane| ((lane & MAX_SIGHTINGS) + 1).min(MAX_SIGHTINGS));
        let is_chosen = is_chosen(chance, missed);
        let watched = missed << u16::BITS | u64::from(mark | sightings);
        let next = select_unpredictable(is_chosen | earlier.is_some(), watched, missed);
        self.0[MISSED].store(next, Relaxed);
        sightings
    }

    /// Updates each way's score from its hits and from the `expected` score of its tag, and starts
    /// counting hits afresh.
    pub fn age(self, mut expected: impl FnMut(u32) -> Prospect) {
        self.update_tallies(|tag, score, hits| score.aged(hits, expected(tag)).0 << HIT_BITS);
    }

    /// Replaces each way's score, given its tag and its present score.
    pub fn rescore(self, new: impl Fn(u32, Score) -> Score) {
        self.update_tallies(|tag, score, hits| new(tag, score).0 << HIT_BITS | hits);
    }

    fn update_tallies(self, mut update: impl FnMut(u32, Score, u16) -> u16) {
        let mut tallies = self.lanes(TALLIES);
        for (way, tally) in tallies.iter_mut().enumerate() {
            if let Some(tag) = self.entry(way).tag() {
                *tally = update(tag, Score(*tally >> HIT_BITS), *tally & MAX_HITS);
            }
        }
        self.set_lanes(TALLIES, tallies);
    }

    #[inline]
    fn entry(self, way: usize) -> Entry {
        Entry(self.0[way].load(SeqCst))
    }

    #[inline]
    fn lanes(self, word: usize) -> [u16; WAYS] {
        let word = self.0[word].load(Relaxed);
        std::array::from_fn(|lane| (word >> (u16::BITS * lane as u32)) as u16)
    }

    fn set_lanes(self, word: usize, lanes: [u16; WAYS]) {
        let packed =
            lanes.into_iter().rfold(0, |packed, lane| packed << u16::BITS | u64::from(lane));
        self.0[word].store(packed, Relaxed);
    }
}

/// What a watched node's field holds of its tag.
#[inline]
fn mark(tag: u32) -> u16 {
    (tag as u16).wrapping_add(1) << SIGHTING_BITS
}

/// Whether a miss begins a watch.
#[inline]
fn is_chosen(chance: u32, missed: u64) -> bool {
    (chance ^ missed as u32).wrapping_mul(0x9e37_79b9) < u32::MAX / WATCHED_ONE_IN
}
