//! Counts how often each node's row is read, which decides what stays in memory when not all rows fit.
//!
//! Sampling draws the same hubs again and again, and the rest almost at random, so frequency predicts
//! better than recency. A node's count is its *heat*. Reads are counted only while memory is short, for these rows
//! or for any history on the same server. The counts then also say how many of the rows deserve memory before that history.

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64};

use crate::machine::{Words, prefetch_all};

/// All counts are halved when even the least read rows in memory have this count, so that old reads are
/// forgotten.
const FORGET_HEAT: u8 = 16;
/// While history competes for the memory, they are also halved after this many ticks, which is half a minute.
const AGING_TICKS: u32 = 60;
/// A node with this count is read often. One pass over all nodes does not make any so.
const OFTEN: u8 = 3;
/// At most this many words of counts are looked at to estimate how many nodes are read.
const SAMPLED_WORDS: u64 = 1 << 14;

#[derive(Default)]
pub(super) struct Heat {
    /// Whether the frames are nearly all in use, so that reads must be counted.
    is_crowded: AtomicBool,
    /// Whether history competes for the memory, so that reads must be counted too, and for how many ticks it has.
    is_contested: AtomicBool,
    ticks: AtomicU32,
    /// If it does, about how many nodes have lately been read often, and how many at all.
    read: [AtomicU64; 2],
    /// Each [place](super::index::Index::place) has one byte here that counts its recent reads.
    counts: Words,
    /// A row that is read from disk stays in memory if its heat is at least this.
    to_stay: AtomicU8,
}

impl Heat {
    #[inline]
    pub fn is_crowded(&self) -> bool {
        self.is_crowded.load(Relaxed)
    }

    #[inline]
    pub fn is_counting(&self) -> bool {
        self.is_crowded() | self.is_contested()
    }

    #[inline]
    pub fn is_contested(&self) -> bool {
        self.is_contested.load(Relaxed)
    }

    /// While memory is contested, about how many nodes have lately been read often, and how many at all.
    pub fn nodes_read(&self) -> Option<[u64; 2]> {
        self.is_contested().then(|| self.read.each_ref().map(|it| it.load(Relaxed)))
    }

    /// Call it twice a second, with the number of places.
    pub fn tick(&self, places: u64, is_contested: bool) {
        if is_contested {
            let words = places.div_ceil(8);
            self.counts.reserve(words + 1);
            if self.ticks.fetch_add(1, Relaxed) % AGING_TICKS == AGING_TICKS - 1 {
                self.halve(places);
            }
            let stride = words.div_ceil(SAMPLED_WORDS).max(1);
            let sample = (0..words)
                .step_by(stride as usize)
                .flat_map(|it| self.counts.get(it).to_le_bytes());
            let counts = sample.fold([0; 2], |[often, all], it| {
                [often + u64::from(it >= OFTEN), all + u64::from(it > 0)]
            });
            self.read
                .iter()
                .zip(counts)
                .for_each(|(read, count)| read.store(count * stride, Relaxed));
        }
        self.is_contested.store(is_contested, Relaxed);
    }

    /// Begins or goes on counting the reads of this many places.
    pub fn start_counting(&self, places: u64) {
        self.counts.reserve(places.div_ceil(8) + 1);
        self.is_crowded.store(true, Relaxed);
    }

    /// Stops counting, and lets every row that is read from disk stay in memory.
    pub fn stop_counting(&self) {
        self.is_crowded.store(false, Relaxed);
        self.to_stay.store(0, Relaxed);
    }

    pub fn of(&self, place: u64) -> u8 {
        (self.counts.get(place / 8) >> (place % 8 * 8)) as u8
    }

    /// Counts a read of the nodes at these places, if memory is short. Counts that race with each other may be lost.
    pub fn count_reads(&self, places: impl Iterator<Item = u64> + Clone) {
        if !self.is_counting() {
            return;
        }
        prefetch_all(places.clone(), |place, fetch| fetch.add(self.counts.word(place / 8)));
        for place in places {
            let Some([word]) = self.counts.group(place / 8) else { continue };
            let (counts, shift) = (word.load(Relaxed), place % 8 * 8);
            if (counts >> shift) as u8 != u8::MAX {
                word.store(counts + (1 << shift), Relaxed);
            }
        }
    }

    /// Halves the counts of all `places` if even the least read rows in memory, whose heat is `cutoff`,
    /// have been read often. Returns the heat that those rows have afterwards.
    pub fn age(&self, places: u64, cutoff: u8) -> u8 {
        if cutoff < FORGET_HEAT {
            return cutoff;
        }
        self.halve(places);
        cutoff / 2
    }

    fn halve(&self, places: u64) {
        for word in (0..places.div_ceil(8)).filter_map(|word| self.counts.group::<1>(word)) {
            word[0].store(word[0].load(Relaxed) >> 1 & 0x7f7f_7f7f_7f7f_7f7f, Relaxed);
        }
    }

    /// Sets the heat that a row from disk needs to stay, after rows with a heat of up to `cutoff` have
    /// been evicted. `ran_out` says whether every frame had been taken before that eviction.
    pub fn adjust_admission(&self, cutoff: u8, ran_out: bool) {
        // If memory filled up before this eviction, it went to the rows that came first and not to the
        // hottest, so raise the threshold.
        let last = self.to_stay.load(Relaxed);
        let change = last / 4 + 1;
        let adjusted =
            if ran_out { last.saturating_add(change) } else { last.saturating_sub(change) };
        // Without this margin, rows that are read equally often would keep replacing each other.
        self.to_stay.store(adjusted.max(cutoff.saturating_add(cutoff / 2 + 1)), Relaxed);
    }

    /// Keeps those of the rows from disk that are hot enough to stay in memory, the hottest first.
    pub fn admit<T>(&self, rows: &mut Vec<T>, place_of: impl Fn(&T) -> u64) {
        if let least @ 1.. = self.to_stay.load(Relaxed) {
            rows.retain(|row| self.of(place_of(row)) >= least);
            rows.sort_by_cached_key(|row| Reverse(self.of(place_of(row))));
        }
    }
}
