//! Picks the *hot* rows of a batch as of a time: those worth looking for in the cache and elsewhere in the batch.
//!
//! A search that fails costs about half as much as fetching the row, and most rows are wanted once. A node is hot if its
//! handle is *low* enough for the cache, since the importer gives the lowest to the nodes with the most edges. The more of a
//! batch a partition has, the more of its handles are low. So a trainer whose seeds are of one partition gives that nearly all the room.
//!
//! A node is also hot if the batch has it several times, which finds popular nodes that were written after the import too.
//! Those are counted only for as long as that pays. journal/hot-rows.md, journal/mirror.md and journal/room-for-past-rows.md have the measurements.

use shoal_cache::{Shelf, Version, VersionCache};
use shoal_memory::fetch_ahead;
use shoal_protocol::Error;
use shoal_types::{Handle, NodeId, PartitionId, Schema, Time, mix};

use super::pieces::Pieces;
use crate::options::Deadline;
use crate::thrift::Thrift;

/// In a request with no more rows than this, all are hot.
const FEW_ROWS: usize = 8192;
/// About this many times are sampled to count a request's steps.
const SAMPLES: usize = 256;
/// About this many rows are sampled to tell what a cache would save.
const DEMAND_SAMPLES: usize = 512;
/// A request with no more steps than this is taken to be of a reader that moves forward through time.
const FEW_STEPS: usize = 2;
/// With more, but at most this many, its steps *recur* in later requests. The cache then has a place for each low node in each step.
const RECURRING_STEPS: usize = SAMPLES / 2;
/// Otherwise this many times as many rows are low as the cache has room for. Their scores decide which of them stay.
const OVERBOOKING: f64 = 1.5;
/// A partition gets more of the cache than others only if it has this many times the rows of a usual one.
const HOME_FACTOR: usize = 2;
/// If steps recur, and the cache lacks at most one row in the first of these, only one request in the second asks about those.
const FEW_MISSES: (usize, u64) = (64, 8);
/// What some work costs client and server together, in nanoseconds, of which a byte of a row costs about one.
const COUNTING_NS: usize = 8;
const ASKING_NS: usize = 300;
const FETCHING_NS: usize = 120;

/// How the times of a request are spread over the steps of `--row-step`.
#[derive(Default)]
pub struct Spread {
    /// Each time if it is before the clock, and otherwise the greatest.
    settled: Vec<Time>,
    /// The start of each time's step.
    floors: Vec<Time>,
    /// How many steps a sample has.
    steps: usize,
    /// The length of a step.
    length: u64,
    /// A random number for this request.
    draw: u64,
}

impl Spread {
    pub fn measure(&mut self, schema: &Schema, times: &[Time], clock: Time) {
        let step = schema.row_steps();
        self.settled.clear();
        self.settled.extend(times.iter().map(|&it| if it < clock { it } else { Time::MAX }));
        self.floors.clear();
        self.floors.extend(times.iter().map(|&time| step.floor(time)));
        self.steps = count_steps(schema, times);
        self.length = step.length().unsigned_abs();
        self.draw = mix(times.iter().take(SAMPLES).fold(0, |all, &it| mix(all) ^ it as u64));
    }

    /// The times, as the cache wants them.
    pub fn settled(&self) -> &[Time] {
        &self.settled
    }

    /// The searches of the cache that can succeed, the likelier first. A popular node has a new version at the start of nearly every step.
    pub fn guesses(&self) -> impl Iterator<Item = Option<&[Time]>> {
        let by_start = Some(&self.floors[..]);
        let both = if self.steps <= FEW_STEPS { [None, by_start] } else { [by_start, None] };
        both.into_iter().filter(|_| self.settled.iter().any(|&time| time < Time::MAX))
    }

    pub fn recurs(&self) -> bool {
        (FEW_STEPS + 1..=RECURRING_STEPS).contains(&self.steps)
    }

    /// Where those searches will find a version that was wanted at the time with this number. One that lasts for many steps is kept
    /// by its node, unless it `was_hidden` from them although the cache had it.
    pub fn shelf(&self, version: Version, number: u32, was_hidden: bool) -> Shelf {
        let (follows, floor) = (self.steps <= FEW_STEPS, self.floors[number as usize]);
        let is_by_step = match self.recurs() {
            true => was_hidden || version.end.abs_diff(version.start) / 2 < self.length,
            false => !follows && version.start == floor,
        };
        if is_by_step { Shelf::ByStep(floor) } else { Shelf::ByNode { follows } }
    }

    /// Whether it is worth a round of calls to learn the versions of so many hot rows that the cache lacks. The few that a warm
    /// cache lacks would mostly find no place in it. All groups of a request make the same draw.
    pub fn is_worth_asking(&self, misses: usize, rule: &Rule) -> bool {
        !self.recurs()
            || misses > rule.rows / FEW_MISSES.0
            || rule.rows <= FEW_ROWS
            || self.draw.is_multiple_of(FEW_MISSES.1)
    }

    /// The rule for the rows of these `partitions`, if the cache has room for `cached` rows.
    pub fn rule(
        &self,
        (pieces, partitions): (&Pieces, &[PartitionId]),
        cached: usize,
        thrift: &Thrift,
    ) -> Rule {
        let (rows, count) = (pieces.count(partitions), pieces.nodes.len());
        if rows <= FEW_ROWS {
            return Rule { low_below: vec![u64::MAX; count], repeats: None, rows };
        }
        let nodes =
            if self.recurs() { 1.0 } else { OVERBOOKING } * cached as f64 / self.steps as f64;
        Rule {
            low_below: parts((pieces, partitions)).map(|part| (nodes * part) as u64).collect(),
            // A popular node has another version in nearly every step.
            repeats: thrift.is_due().then(|| (2 + self.steps / 3).min(u8::MAX.into()) as u8),
            rows,
        }
    }
}

/// How many steps a sample of these times has.
fn count_steps(schema: &Schema, times: &[Time]) -> usize {
    let (step, stride) = (schema.row_steps(), times.len().div_ceil(SAMPLES).max(1));
    let sample = times.iter().skip(stride / 2).step_by(stride);
    let mut steps = Vec::from_iter(sample.map(|&time| step.floor(time)));
    steps.sort_unstable();
    steps.dedup();
    steps.len().max(1)
}

/// For each partition, how many of its handles become low for each node that the cache has room for.
fn parts((pieces, partitions): (&Pieces, &[PartitionId])) -> impl Iterator<Item = f64> {
    // Among shuffled seeds the pieces differ by chance, which must not make other nodes low in each request.
    let mut sizes = Vec::from_iter(partitions.iter().map(|it| pieces.nodes[it.index()].len()));
    sizes.sort_unstable();
    let usual = sizes.get(sizes.len().saturating_sub(1) / 2).copied().unwrap_or(0);
    let weight = move |at: usize| {
        let own = pieces.nodes[at].len();
        (if own > HOME_FACTOR * usual { own } else { usual } as f64).powi(2)
    };
    let (count, total) =
        (pieces.nodes.len(), partitions.iter().map(|it| weight(it.index())).sum::<f64>());
    // A partition's handles are as far apart as there are partitions.
    (0..count).map(move |at| count as f64 * weight(at) / total)
}

/// What a cache could save of the rows that a request wants of one group.
pub struct Demand {
    row_bytes: usize,
    /// For a sample of the rows, how many a cache must have room for to keep that one.
    ranks: Vec<f64>,
    /// How many rows each of those stands for.
    stride: usize,
}

impl Demand {
    /// That of the rows in these `partitions`.
    pub fn of(
        (pieces, partitions): (&Pieces, &[PartitionId]),
        schema: &Schema,
        times: &[Time],
    ) -> Self {
        let (parts, steps) =
            (Vec::from_iter(parts((pieces, partitions))), count_steps(schema, times));
        let (stride, mut ranks, mut at) =
            (pieces.count(partitions) / DEMAND_SAMPLES + 1, Vec::new(), 0);
        for partition in partitions.iter().map(|it| it.index()) {
            let nodes = &pieces.nodes[partition];
            while let Some(node) = nodes.get(at) {
                ranks.push(node.0 as f64 * steps as f64 / parts[partition]);
                at += stride;
            }
            at -= nodes.len();
        }
        Self { row_bytes: schema.row_bytes(), ranks, stride }
    }

    /// About how many bytes a cache of this size would save, once it was warm.
    pub fn saved_by(&self, cache_bytes: usize) -> u64 {
        let room = VersionCache::rows_in(cache_bytes, self.row_bytes) as f64;
        let hits = self.stride * self.ranks.iter().filter(|&&rank| rank < room).count();
        (hits * (size_of::<NodeId>() + self.row_bytes)) as u64
    }
}

/// Which rows of one request are hot.
#[derive(Default)]
pub struct Rule {
    /// For each partition, the first handle that is not low.
    low_below: Vec<u64>,
    /// If nodes are counted, one that is wanted this many times is hot too.
    repeats: Option<u8>,
    rows: usize,
}

impl Rule {
    pub fn is_low(&self, partition: usize, node: Handle) -> bool {
        node.0 < self.low_below[partition]
    }

    /// Whether to offer the cache a version that the request wanted this many times.
    pub fn is_worth_caching(&self, partition: usize, node: Handle, uses: u32) -> bool {
        uses > 1 || self.is_low(partition, node)
    }

    /// Notes that so many rows were hot only by their counts, of which so many did not have to be fetched.
    pub fn learn(&self, thrift: &Thrift, (sifted, saved): (usize, usize), row_bytes: usize) {
        if self.repeats.is_some() {
            let cost = self.rows * COUNTING_NS + sifted * ASKING_NS;
            thrift.observe(saved * (FETCHING_NS + row_bytes) > cost);
        }
    }
}

/// For each partition, its hot rows' nodes, places and numbers of times.
#[derive(Default)]
pub struct Hot {
    pub nodes: Vec<Vec<Handle>>,
    pub places: Vec<Vec<u32>>,
    pub numbers: Vec<Vec<u32>>,
    /// How many of them are not low.
    pub sifted: usize,
}

impl Hot {
    pub fn reset(&mut self, partitions: usize) {
        fn reset<T>(columns: &mut Vec<Vec<T>>, partitions: usize) {
            columns.resize_with(partitions, Vec::new);
            columns.iter_mut().for_each(Vec::clear);
        }
        reset(&mut self.nodes, partitions);
        reset(&mut self.places, partitions);
        reset(&mut self.numbers, partitions);
        self.sifted = 0;
    }

    fn take(
        &mut self,
        partition: usize,
        (nodes, places, numbers): (&mut Vec<Handle>, &mut Vec<u32>, &mut Vec<u32>),
        is_hot: impl Fn(Handle) -> bool,
        deadline: &Deadline,
    ) -> Result<(), Error> {
        // Which rows are hot is unpredictable, so each is written to both sides, and only one side advances.
        const BLOCK: usize = 256;
        let (mut block, mut kept, len) =
            (([Handle(0); BLOCK], [0; BLOCK], [0; BLOCK]), 0, nodes.len());
        let all = (&mut nodes[..], &mut places[..len], &mut numbers[..len]);
        for first in (0..len).step_by(BLOCK) {
            deadline.check_at(first)?;
            let mut taken = 0;
            for at in first..len.min(first + BLOCK) {
                fetch_ahead(all.0, at);
                let (row, to) = ((all.0[at], all.1[at], all.2[at]), taken % BLOCK);
                (block.0[to], block.1[to], block.2[to]) = row;
                (all.0[kept], all.1[kept], all.2[kept]) = row;
                let is_hot = is_hot(row.0);
                (taken, kept) = (taken + usize::from(is_hot), kept + usize::from(!is_hot));
            }
            self.nodes[partition].extend_from_slice(&block.0[..taken]);
            self.places[partition].extend_from_slice(&block.1[..taken]);
            self.numbers[partition].extend_from_slice(&block.2[..taken]);
        }
        nodes.truncate(kept);
        places.truncate(kept);
        numbers.truncate(kept);
        Ok(())
    }
}

/// Counts the nodes of one partition by a hash. Nodes that share a counter may be taken for hot, which is harmless.
#[derive(Default)]
pub struct Sieve {
    counts: Vec<u8>,
}

impl Sieve {
    /// Moves a partition's hot rows to `hot`. The others keep their order.
    pub fn take_hot(
        &mut self,
        rule: &Rule,
        (pieces, numbers): (&mut Pieces, &mut [Vec<u32>]),
        hot: &mut Hot,
        partition: usize,
        deadline: &Deadline,
    ) -> Result<(), Error> {
        let (nodes, places) = (&mut pieces.nodes[partition], &mut pieces.places[partition]);
        let (low_below, all) =
            (rule.low_below[partition], (nodes, places, &mut numbers[partition]));
        let Some(repeats) = rule.repeats else {
            return hot.take(partition, all, |node| node.0 < low_below, deadline);
        };
        // The counters stay within the core's own cache.
        let bits = (4 * all.0.len()).next_power_of_two().ilog2().clamp(1, 19);
        let counter =
            |node: Handle| (node.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits)) as usize;
        let counts = &mut self.counts;
        counts.clear();
        counts.resize(1 << bits, 0);
        for (at, &node) in all.0.iter().enumerate() {
            deadline.check_at(at)?;
            fetch_ahead(all.0, at);
            counts[counter(node)] = counts[counter(node)].saturating_add(1);
        }
        let is_hot = |node: Handle| (node.0 < low_below) | (counts[counter(node)] >= repeats);
        hot.take(partition, all, is_hot, deadline)?;
        hot.sifted += hot.nodes[partition].iter().filter(|node| node.0 >= low_below).count();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_demand_tells_how_many_rows_a_cache_would_have() -> Result<(), Error> {
        let deadline = &Deadline::new(&crate::Call::default(), &crate::Options::default());
        let (mut random, mut pieces) = (fastrand::Rng::with_seed(1), Pieces::default());
        let nodes = Vec::from_iter(
            (0..50_000).map(|_| Handle(1e6_f64.powf(random.f64()) as u64 * 4 + random.u64(..4))),
        );
        pieces.deal(4, (0..).zip(nodes.iter().copied()), deadline)?;
        let schema = Schema::plain(shoal_types::GraphId(1), 4, 32, shoal_types::Dtype::Float32);
        let demand = Demand::of((&pieces, &[0, 1, 2, 3].map(PartitionId)), &schema, &[5]);
        for bytes in [1 << 16, 1 << 20, 1 << 24, 1 << 30] {
            let room = VersionCache::rows_in(bytes, schema.row_bytes()) as u64;
            let hits = nodes.iter().filter(|it| it.0 < room).count() as u64;
            assert!((demand.saved_by(bytes) / 136).abs_diff(hits) < 4000);
        }
        Ok(())
    }

    #[test]
    fn low_handles_and_repeated_nodes_are_hot_and_no_row_is_lost() {
        check_hot_rows(15, 12_000);
    }

    #[test]
    fn the_cache_is_overbooked_if_steps_do_not_recur() {
        check_hot_rows(150, 80_000);
    }

    /// With so many steps and such a cache, the handles below 800 are low.
    fn check_hot_rows(steps: usize, cached: usize) {
        const WRITTEN_HUB: Handle = Handle(1 << 35);
        let node = |at: u32| if at % 100 == 7 { WRITTEN_HUB } else { Handle(8 * u64::from(at)) };
        let all = || (0..20_000).map(|at| (node(at), at, !at));
        let (nodes, places) = all().map(|row| (row.0, row.1)).unzip();
        let mut pieces = Pieces { nodes: vec![nodes], places: vec![places], ..Pieces::default() };
        let (mut numbers, mut hot) = (vec![all().map(|row| row.2).collect()], Hot::default());
        hot.reset(1);
        let spread = Spread { steps, ..Spread::default() };
        let rule = &spread.rule((&pieces, &[PartitionId(0)]), cached, &Thrift::default());
        let call = crate::Call { timeout: Some(std::time::Duration::MAX), interrupted: None };
        let deadline = &Deadline::new(&call, &crate::Options::default());
        let taken =
            Sieve::default().take_hot(rule, (&mut pieces, &mut numbers), &mut hot, 0, deadline);
        assert!(taken.is_ok());

        let rows = |nodes: &[Handle], places: &[u32], numbers: &[u32]| {
            Vec::from_iter((0..nodes.len()).map(|at| (nodes[at], places[at], numbers[at])))
        };
        let cold = rows(&pieces.nodes[0], &pieces.places[0], &numbers[0]);
        assert!(
            cold.len() > 19_000 && cold.iter().all(|row| row.0 != WRITTEN_HUB && row.0.0 >= 800)
        );
        let mut both = [cold, rows(&hot.nodes[0], &hot.places[0], &hot.numbers[0])].concat();
        both.sort_by_key(|row| row.1);
        assert!(both.into_iter().eq(all()));
    }
}
