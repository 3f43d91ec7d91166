//! How often a row can be expected to be read.
//!
//! A row at the margin of a cache is in one batch of twenty or thirty, so counting its reads would take
//! hundreds of batches to tell it from one half as hot. But the importer numbers each partition's rows
//! by descending degree, so rows that are close in one partition are alike, and a *class* of
//! thousands of them is measured well by a single batch. A row starts with its class's rate. Its own
//! record then takes over: hits while it is cached, and repeated misses while it is not.
//!
//! A read of a partition whose replicas are all crowded counts for several, by its [`Price`]. So when
//! every trainer wants the same partition, their caches take the load that three servers could not.
//!
//! Time is counted in look-ups, and a *period* is a fixed number of them for each row of capacity.
//! So nothing here depends on the size of the cache or of a batch, or on how many share it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use shoal_types::PartitionId;

use crate::set::WAYS;

/// Look-ups in a period, for each row of capacity.
const PERIOD: u64 = 16;
/// Four classes to each doubling of the row's number.
const CLASSES: usize = 128;
/// Added to a row's number, so that even the first classes have a few rows.
const FIRST_ROW: u64 = 16;

/// How many times more than usual it costs to fetch a row of some partition.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Price(f32);

impl Price {
    /// That of a partition which is no more crowded than others.
    pub const USUAL: Self = Self(1.0);
    const MOST: f32 = 4.0;
    /// The weight of one request in the average.
    const GAIN: f32 = 0.125;

    /// For a partition whose least crowded replica has so many times the usual queue.
    pub fn of_crowding(crowding: f32) -> Self {
        Self(crowding.clamp(1.0, Self::MOST))
    }

    /// A word that was never stored gives the usual price.
    fn load(word: &AtomicU64) -> Self {
        Self::of_crowding(f32::from_bits(word.load(Relaxed) as u32))
    }
}

/// What is expected of a row that has no record of its own.
#[derive(Clone, Copy)]
pub struct Prospect {
    pub score: Score,
    pub price: Price,
}

/// Reads to be expected in a period, times their price, in 32nds. It fits in ten bits.
#[derive(Clone, Copy, Default)]
pub struct Score(pub u16);

impl Score {
    const ONE_READ: u16 = 32;
    const MAX: u16 = (1 << 10) - 1;

    /// Only by a margin, or rows that are as good as each other would take turns.
    #[inline]
    pub fn beats(self, other: Self) -> bool {
        self.0 > other.0 + other.0 / 4 + 1
    }

    /// For a row of this class that has been missed so often lately. Twice is mostly chance.
    #[inline]
    pub fn given_sightings(self, sightings: u16) -> Self {
        match sightings {
            0 | 1 => self,
            2 => Self((self.0 + self.0 / 2).min(Self::MAX)),
            _ => Self((2 * self.0).clamp(3 * Self::ONE_READ, Self::MAX)),
        }
    }

    /// The same for a node that a write created, of which nothing else is known.
    #[inline]
    pub fn of_written(sightings: u16) -> Self {
        Self(sightings.saturating_sub(1) * 3 * Self::ONE_READ / 2)
    }

    /// After a period with so many hits.
    pub fn aged(self, hits: u16, Prospect { score, price }: Prospect) -> Self {
        let earned = ((f32::from(hits * Self::ONE_READ) * price.0) as u16).min(2 * Self::MAX);
        Self(((12 * self.0 + 3 * earned + score.0 + 8) / 16).min(Self::MAX))
    }
}

/// The class of the row with this number.
#[inline]
pub fn class(row: u32) -> usize {
    let rank = u64::from(row) + FIRST_ROW;
    4 * (rank.ilog2() - FIRST_ROW.ilog2()) as usize + (rank >> (rank.ilog2() - 2) & 3) as usize
}

fn rows_in(class: usize) -> u64 {
    (FIRST_ROW / 4) << (class / 4)
}

/// The recent reads of every class. They are only hints, so races in updating them do no harm.
pub struct Heat<'a> {
    /// Look-ups since the cache was made.
    clock: &'a AtomicU64,
    /// The look-ups that `reads` are out of. Both are halved now and then, to follow change.
    window: &'a AtomicU64,
    /// For each partition, a moving average.
    prices: &'a [AtomicU64],
    reads: &'a [[AtomicU64; CLASSES]],
    capacity: u64,
}

impl<'a> Heat<'a> {
    pub fn words(partitions: usize) -> usize {
        2 + partitions * (1 + CLASSES)
    }

    pub fn new(words: &'a [AtomicU64], capacity: usize) -> Self {
        let (prices, reads) = words[2..].split_at((words.len() - 2) / (1 + CLASSES));
        let reads = reads.as_chunks().0;
        Self { clock: &words[0], window: &words[1], prices, reads, capacity: capacity as u64 }
    }

    /// Counts a request's look-ups, and returns the turns of the sets whose period they end.
    pub fn advance(&self, lookups: usize) -> std::ops::Range<u64> {
        let lookups = lookups as u64;
        let halve = |window| (window > PERIOD / 2 * self.capacity).then_some(window / 2);
        if self.window.fetch_update(Relaxed, Relaxed, halve).is_ok() {
            for reads in self.reads.as_flattened() {
                reads.store(reads.load(Relaxed) / 2, Relaxed);
            }
        }
        self.window.fetch_add(lookups, Relaxed);
        let before = self.clock.fetch_add(lookups, Relaxed);
        let turn = |clock| clock / (PERIOD * WAYS as u64);
        turn(before)..turn(before + lookups.min(PERIOD * self.capacity))
    }

    /// Counts reads of these rows of a partition, and returns what is now expected of each class.
    pub fn observe(
        &self,
        partition: PartitionId,
        price: Price,
        rows: impl Iterator<Item = u32>,
    ) -> [Score; CLASSES] {
        let before = self.price(partition).0;
        let average = before + Price::GAIN * (price.0 - before);
        self.prices[partition.index()].store(average.to_bits().into(), Relaxed);

        let mut seen = [0; CLASSES];
        rows.for_each(|row| seen[class(row)] += 1);
        std::array::from_fn(|class| {
            if seen[class] == 0 {
                return Score::default();
            }
            self.reads[partition.index()][class].fetch_add(seen[class], Relaxed);
            self.expected(partition, class)
        })
    }

    pub fn price(&self, partition: PartitionId) -> Price {
        Price::load(&self.prices[partition.index()])
    }

    /// What is expected of one row of a class.
    pub fn expected(&self, partition: PartitionId, class: usize) -> Score {
        let reads = self.reads[partition.index()][class].load(Relaxed) as f32;
        let periods = self.window.load(Relaxed).max(1) as f32 / (PERIOD * self.capacity) as f32;
        let score = reads / rows_in(class) as f32 / periods * f32::from(Score::ONE_READ);
        Score(((score * self.price(partition).0) as u16).min(Score::MAX))
    }
}
