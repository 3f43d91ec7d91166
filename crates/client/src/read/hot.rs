//! Picks the *hot* rows of a batch as of a time: those worth looking for in the cache and elsewhere in the batch.
//!
//! That search costs about half as much as fetching a row, and most rows are wanted once. A node is hot if the batch
//! has it several times, which finds popular nodes that were written after the import too. It is also hot if its
//! handle is low enough for the cache, since the importer gives the lowest to the nodes with the most edges.
//! journal/hot-rows.md has the measurements.

use shoal_memory::fetch_ahead;
use shoal_protocol::Error;
use shoal_types::{Handle, RowSteps, Schema, Time};

use super::pieces::Pieces;
use crate::options::Deadline;

/// In a request with no more rows than this, all are hot.
const FEW_ROWS: usize = 8192;
/// About this many times are sampled to count a request's steps.
const SAMPLES: usize = 64;
/// A step names a version if a request has no more steps than this.
const FEW_STEPS: usize = 2;

/// How the times of a request are spread over the steps of `--row-step`.
pub struct Spread {
    /// The graph's steps, unless their length is one, or a handle may name two nodes within a step.
    step: Option<RowSteps>,
    /// How many steps a sample has.
    steps: usize,
}

impl Spread {
    pub fn of<'a>(schema: &Schema, pieces: impl Iterator<Item = &'a [Time]> + Clone) -> Self {
        let step = schema.row_steps();
        let stride = pieces.clone().map(<[_]>::len).sum::<usize>().div_ceil(SAMPLES).max(1);
        let sample = pieces.flat_map(|times| times.iter().skip(stride / 2).step_by(stride));
        let mut steps = Vec::from_iter(sample.map(|&time| step.floor(time)));
        steps.sort_unstable();
        steps.dedup();
        let can_name = (step.length() > 1 || !step.is_uniform()) && !schema.drops_idle();
        Self { step: can_name.then_some(step), steps: steps.len().max(1) }
    }

    /// The graph's steps, if a step's start can stand for the start of each version.
    pub fn naming_step(&self) -> Option<&RowSteps> {
        self.step.as_ref().filter(|_| self.steps <= FEW_STEPS)
    }

    /// The rule for a request of this many `rows`, whose cache has room for `cached` rows.
    pub fn rule(&self, rows: usize, cached: usize) -> Rule {
        // A popular node has another version in nearly every step.
        let repeats = (2 + self.steps / 3).min(u8::MAX.into()) as u8;
        let cached_below = (cached / self.steps) as u64;
        let hot_below = (2 * cached_below).min(cached as u64);
        match rows {
            ..=FEW_ROWS => Rule { repeats, hot_below: u64::MAX, cached_below: u64::MAX },
            _ => Rule { repeats, hot_below, cached_below },
        }
    }
}

/// Which rows of one request are hot.
#[derive(Clone, Copy, Default)]
pub struct Rule {
    /// A node is hot if it is wanted this many times, or if its handle is below `hot_below`.
    repeats: u8,
    hot_below: u64,
    /// The cache has room for a version in each of the request's steps, for the handles below this.
    cached_below: u64,
}

impl Rule {
    /// Whether to offer the cache a version that the request wanted this many times.
    pub fn is_worth_caching(self, node: Handle, uses: u32) -> bool {
        uses > 1 || node.0 < self.cached_below
    }
}

/// For each partition, its hot rows' nodes, places and times.
#[derive(Default)]
pub struct Hot {
    pub nodes: Vec<Vec<Handle>>,
    pub places: Vec<Vec<u32>>,
    pub times: Vec<Vec<Time>>,
}

impl Hot {
    pub fn reset(&mut self, partitions: usize) {
        fn reset<T>(columns: &mut Vec<Vec<T>>, partitions: usize) {
            columns.resize_with(partitions, Vec::new);
            columns.iter_mut().for_each(Vec::clear);
        }
        reset(&mut self.nodes, partitions);
        reset(&mut self.places, partitions);
        reset(&mut self.times, partitions);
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
        rule: Rule,
        (pieces, times): (&mut Pieces, &mut [Vec<Time>]),
        hot: &mut Hot,
        partition: usize,
        deadline: &Deadline,
    ) -> Result<(), Error> {
        let (nodes, places) = (&mut pieces.nodes[partition], &mut pieces.places[partition]);
        let (times, len) = (&mut times[partition], nodes.len());
        // The counters stay within the core's own cache.
        let bits = (4 * len).next_power_of_two().ilog2().clamp(1, 19);
        let counter =
            |node: Handle| (node.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - bits)) as usize;
        let counts = &mut self.counts;
        counts.clear();
        counts.resize(1 << bits, 0);
        for (at, &node) in nodes.iter().enumerate() {
            deadline.check_at(at)?;
            fetch_ahead(nodes, at);
            counts[counter(node)] = counts[counter(node)].saturating_add(1);
        }
        // Which rows are hot is unpredictable, so each is written to both sides, and only one side advances.
        let mut block = [(Handle(0), 0, 0); 256];
        let mut kept = 0;
        for first in (0..len).step_by(block.len()) {
            deadline.check_at(first)?;
            let mut taken = 0;
            for at in first..len.min(first + block.len()) {
                let row = (nodes[at], places[at], times[at]);
                let is_hot = (row.0.0 < rule.hot_below) | (counts[counter(row.0)] >= rule.repeats);
                (block[taken], (nodes[kept], places[kept], times[kept])) = (row, row);
                (taken, kept) = (taken + usize::from(is_hot), kept + usize::from(!is_hot));
            }
            hot.nodes[partition].extend(block[..taken].iter().map(|row| row.0));
            hot.places[partition].extend(block[..taken].iter().map(|row| row.1));
            hot.times[partition].extend(block[..taken].iter().map(|row| row.2));
        }
        nodes.truncate(kept);
        places.truncate(kept);
        times.truncate(kept);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn low_handles_and_repeated_nodes_are_hot_and_no_row_is_lost() {
        const WRITTEN_HUB: Handle = Handle(1 << 35);
        let node = |at: u32| if at % 100 == 7 { WRITTEN_HUB } else { Handle(8 * u64::from(at)) };
        let all = || (0..20_000).map(|at| (node(at), at, -Time::from(at)));
        let (nodes, places) = all().map(|row| (row.0, row.1)).unzip();
        let mut pieces = Pieces { nodes: vec![nodes], places: vec![places], ..Pieces::default() };
        let (mut times, mut hot) = (vec![all().map(|row| row.2).collect()], Hot::default());
        hot.reset(1);
        let rule = Spread { step: None, steps: 15 }.rule(20_000, 6000);
        let call = crate::Call { timeout: Some(std::time::Duration::MAX), interrupted: None };
        let deadline = &Deadline::new(&call, &crate::Options::default());
        let taken =
            Sieve::default().take_hot(rule, (&mut pieces, &mut times), &mut hot, 0, deadline);
        assert!(taken.is_ok());

        let rows = |nodes: &[Handle], places: &[u32], times: &[Time]| {
            Vec::from_iter((0..nodes.len()).map(|at| (nodes[at], places[at], times[at])))
        };
        let cold = rows(&pieces.nodes[0], &pieces.places[0], &times[0]);
        assert!(
            cold.len() > 19_000 && cold.iter().all(|row| row.0 != WRITTEN_HUB && row.0.0 >= 800)
        );
        let mut both = [cold, rows(&hot.nodes[0], &hot.places[0], &hot.times[0])].concat();
        both.sort_by_key(|row| row.1);
        assert!(both.into_iter().eq(all()));
    }
}
