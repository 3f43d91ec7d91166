//! Estimates how often each node's features will be read, which decides what the cache keeps.
//!
//! A row that only just deserves a place in the cache is in one batch of twenty or thirty, so counting
//! its reads would take hundreds of batches. But the importer numbers each partition's rows by
//! descending degree, so rows with close numbers are read about equally often. Reads are therefore
//! counted for each *class*, a range of row numbers in one partition, and a single batch measures a
//! class well. A row starts with its class's rate. After that its own hits and misses adjust the
//! estimate, which is its [`Score`].
//!
//! The row number of a node that was written after the import says only when it was created, so its
//! class gives just the mean rate of such nodes. The popular ones among them get in by being missed
//! several times in a row, and stay by their hits.
//!
//! When the trainers' seed nodes move to another part of the graph, the partitions' shares of recent
//! reads stop matching the long-term counts. The counts are then replaced at once, so the rows of the
//! old part lose their scores and are evicted.
//!
//! A read of a partition whose replicas are all busy is weighted by its [`Price`]. So when every
//! trainer wants the same partition, their caches absorb load that its three servers could not serve.
//!
//! Time is counted in look-ups, and a *period* is a fixed number of them for each row of capacity. So
//! nothing here depends on the size of the cache or of a batch, or on how many share the cache.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use shoal_types::PartitionId;

/// Look-ups in a period, for each row of capacity.
const PERIOD: u64 = 16;
/// The number of classes in a partition. There are four for each doubling of the row number.
const CLASSES: usize = 128;
/// Added to a row's number, so that even the first classes have a few rows.
const FIRST_ROW: u64 = 16;
/// Recent reads are compared with the long-term counts when their number reaches the cache's
/// capacity divided by this.
const ROWS_PER_RECENT_READ: u64 = 8;
/// The seeds are taken to have moved when recent reads differ from the long-term counts by this
/// many times the usual amount.
const MOVED: f32 = 2.5;

/// How many times more than usual it costs to fetch a row of some partition.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Price(f32);

impl Price {
    /// The price of a partition whose replicas are no busier than others.
    pub const USUAL: Self = Self(1.0);
    const MOST: f32 = 4.0;
    /// The weight of one request in the average.
    const GAIN: f32 = 0.125;

    /// The price of a partition whose least busy replica has a queue `crowding` times the usual
    /// length.
    pub fn of_crowding(crowding: f32) -> Self {
        Self(crowding.clamp(1.0, Self::MOST))
    }

    /// Reads a price from shared memory. A word that is still zero gives the usual price.
    fn load(word: &AtomicU64) -> Self {
        Self::of_crowding(f32::from_bits(word.load(Relaxed) as u32))
    }
}

/// The starting score and the price of a row that has no hits or misses of its own yet.
#[derive(Clone, Copy)]
pub struct Prospect {
    pub score: Score,
    pub price: Price,
}

/// A row's expected reads in a period, multiplied by their price, in units of 1/32. It fits in ten
/// bits.
#[derive(Clone, Copy, Default)]
pub struct Score(pub u16);

impl Score {
    const ONE_READ: u16 = 32;
    const MAX: u16 = (1 << 10) - 1;

    #[inline]
    fn of(score: f32) -> Self {
        Self((score as u16).min(Self::MAX))
    }

    /// Whether this score is higher than `other` by a margin. Without the margin, equally good rows
    /// would keep evicting each other.
    #[inline]
    pub fn beats(self, other: Self) -> bool {
        self.0 > other.0 + other.0 / 4 + 1
    }

    /// It [beats](Self::beats) no score that is at least this.
    #[inline]
    pub fn safe_from(self) -> u16 {
        4 * self.0 / 5
    }

    /// Takes this score, which comes from a row's class, and raises it for a row that has been missed
    /// `sightings` times recently. Two misses are mostly chance, and add nothing. Each further one adds
    /// as much as one read in every period.
    #[inline]
    pub fn given_sightings(self, sightings: u16) -> Self {
        Self((self.0 + sightings.saturating_sub(2) * Self::ONE_READ).min(Self::MAX))
    }

    /// The new score after a period in which the row had `hits` hits.
    pub fn aged(self, hits: u16, Prospect { score, price }: Prospect) -> Self {
        let earned = ((f32::from(hits * Self::ONE_READ) * price.0) as u16).min(2 * Self::MAX);
        let average = (12 * self.0 + 3 * earned + score.0 + 8) / 16;
        // A row with far fewer hits than its score predicted is no longer popular, so cap its
        // score.
        let plausible = 2 * (earned + score.0) + 3 * Self::ONE_READ;
        Self(average.min(plausible).min(Self::MAX))
    }
}

/// The degree class of the row with this number.
#[inline]
pub fn class(row: u32) -> usize {
    let rank = u64::from(row) + FIRST_ROW;
    4 * (rank.ilog2() - FIRST_ROW.ilog2()) as usize + (rank >> (rank.ilog2() - 2) & 3) as usize
}

fn rows_in(class: usize) -> u64 {
    (FIRST_ROW / 4) << (class / 4)
}

/// The scores that the rows of one partition start with.
pub struct Forecast([Score; CLASSES]);

impl Forecast {
    #[inline]
    pub fn of(&self, row: u32) -> Score {
        self.0[class(row)]
    }

    #[inline]
    pub fn of_class(&self, class: u8) -> Score {
        self.0[usize::from(class) % CLASSES]
    }
}

/// For each partition, the factor by which its share of the reads changed when the seeds moved to
/// another part of the graph.
pub struct Move(Vec<f32>);

impl Move {
    pub fn rescore(&self, partition: PartitionId, score: Score) -> Score {
        Score::of(f32::from(score.0) * self.0[partition.index()])
    }
}

/// The counters of one partition.
struct Counters<'a> {
    /// A moving average of the partition's [`Price`].
    price: &'a AtomicU64,
    /// The reads since they were last compared with the long-term counts.
    recent: &'a AtomicU64,
    /// The long-term count of the reads of each class.
    by_class: &'a [AtomicU64; CLASSES],
}

const HEAD_WORDS: usize = 4;
const PARTITION_WORDS: usize = 2 + CLASSES;

impl<'a> Counters<'a> {
    fn new([price, recent, by_class @ ..]: &'a [AtomicU64; PARTITION_WORDS]) -> Self {
        Self { price, recent, by_class }
    }

    fn scale(&self, factor: f32) {
        for reads in self.by_class {
            reads.store((reads.load(Relaxed) as f32 * factor) as u64, Relaxed);
        }
    }
}

/// The read counts of the whole graph. They are only hints, so races in updating them do no harm.
pub struct Heat<'a> {
    /// Look-ups since the cache was made.
    clock: &'a AtomicU64,
    /// The number of look-ups that the counts cover. It and the counts are halved now and then, so
    /// that they follow changes in the workload.
    window: &'a AtomicU64,
    /// The reads of all partitions since they were last compared with the long-term counts.
    recent: &'a AtomicU64,
    /// A moving average of how much the recent reads differed from the long-term counts, as the bits of
    /// an `f32`.
    usual_distance: &'a AtomicU64,
    partitions: &'a [[AtomicU64; PARTITION_WORDS]],
    capacity: u64,
}

impl<'a> Heat<'a> {
    pub fn words(partitions: usize) -> usize {
        HEAD_WORDS + partitions * PARTITION_WORDS
    }

    pub fn new(words: &'a [AtomicU64], capacity: usize) -> Self {
        let ([clock, window, recent, usual_distance], rest) =
            words.split_first_chunk::<HEAD_WORDS>().expect("the cache allocated `words`");
        let (partitions, capacity) = (rest.as_chunks().0, capacity as u64);
        Self { clock, window, recent, usual_distance, partitions, capacity }
    }

    /// Counts a request's look-ups. Every cached row's score is updated once a period, in groups of
    /// `rows_a_turn` rows. Returns the numbers of the groups that are now due, which count on across
    /// periods.
    pub fn advance(&self, lookups: usize, rows_a_turn: usize) -> std::ops::Range<u64> {
        let lookups = lookups as u64;
        let halve = |window| (window > 2 * PERIOD * self.capacity).then_some(window / 2);
        if self.window.fetch_update(Relaxed, Relaxed, halve).is_ok() {
            self.all().for_each(|counters| counters.scale(0.5));
        }
        self.window.fetch_add(lookups, Relaxed);
        let before = self.clock.fetch_add(lookups, Relaxed);
        let turn = |clock| clock / (PERIOD * rows_a_turn as u64);
        turn(before)..turn(before + lookups.min(PERIOD * self.capacity))
    }

    /// Counts a read of each of these classes of a partition's rows.
    pub fn observe(&self, partition: PartitionId, price: Price, classes: impl Iterator<Item = u8>) {
        let counters = self.counters(partition);
        let before = Price::load(counters.price).0;
        let average = before + Price::GAIN * (price.0 - before);
        counters.price.store(average.to_bits().into(), Relaxed);

        let mut by_class = [0; CLASSES];
        classes.for_each(|class| by_class[usize::from(class) % CLASSES] += 1);
        for (counter, reads) in counters.by_class.iter().zip(by_class).filter(|it| it.1 > 0) {
            counter.fetch_add(reads, Relaxed);
        }
    }

    pub fn price(&self, partition: PartitionId) -> Price {
        Price::load(self.counters(partition).price)
    }

    pub fn forecast(&self, partition: PartitionId) -> Forecast {
        let Counters { price, by_class, .. } = self.counters(partition);
        let periods = self.window.load(Relaxed).max(1) as f32 / (PERIOD * self.capacity) as f32;
        let one_read = f32::from(Score::ONE_READ) * Price::load(price).0 / periods;
        Forecast(std::array::from_fn(|class| {
            Score::of(by_class[class].load(Relaxed) as f32 / rows_in(class) as f32 * one_read)
        }))
    }

    /// Records a whole request's reads. Returns a [`Move`] if they show that the seeds have moved.
    pub fn finish(&self, reads: &[(PartitionId, usize)]) -> Option<Move> {
        for &(partition, reads) in reads {
            self.counters(partition).recent.fetch_add(reads as u64, Relaxed);
            self.recent.fetch_add(reads as u64, Relaxed);
        }
        let enough = |reads| (reads > self.capacity / ROWS_PER_RECENT_READ).then_some(0);
        let reads = self.recent.fetch_update(Relaxed, Relaxed, enough).ok()?;

        let recent = shares(self.all().map(|counters| counters.recent.swap(0, Relaxed)));
        let in_window = |it: Counters| it.by_class.iter().map(|reads| reads.load(Relaxed)).sum();
        let history = shares(self.all().map(in_window));
        let distance = recent.iter().zip(&history).map(|(new, old)| (new - old).abs()).sum();
        if !self.is_unusual(distance) {
            return None;
        }

        // Forget all but the recent reads. Each partition's counts are scaled to its share of those.
        let shrink = reads as f32 / self.window.swap(reads, Relaxed).max(reads) as f32;
        let change = |(new, old): (&f32, &f32)| {
            // A small change is mostly the noise of one batch.
            Some(new / old).filter(|it| it.is_finite() && !(0.5..2.0).contains(it)).unwrap_or(1.0)
        };
        let changes: Vec<_> = recent.iter().zip(&history).map(change).collect();
        self.all().zip(&changes).for_each(|(counters, change)| counters.scale(shrink * change));
        Some(Move(changes))
    }

    /// Whether this distance is far above the usual one. Trainers that share a cache but read
    /// different partitions always differ from the long-term counts, and that must not count as a
    /// move.
    fn is_unusual(&self, distance: f32) -> bool {
        let usual = f32::from_bits(self.usual_distance.load(Relaxed) as u32);
        let average = if usual == 0.0 { distance } else { usual + (distance - usual) / 8.0 };
        self.usual_distance.store(average.to_bits().into(), Relaxed);
        usual > 0.0 && distance > MOVED * usual
    }

    fn counters(&self, partition: PartitionId) -> Counters<'a> {
        Counters::new(&self.partitions[partition.index()])
    }

    fn all(&self) -> impl Iterator<Item = Counters<'a>> {
        self.partitions.iter().map(Counters::new)
    }
}

/// Each count as a fraction of their sum.
fn shares(counts: impl Iterator<Item = u64>) -> Vec<f32> {
    let counts: Vec<_> = counts.collect();
    let sum = counts.iter().sum::<u64>().max(1) as f32;
    counts.into_iter().map(|count| count as f32 / sum).collect()
}
