//! Decides how many seeds each rank gets, so that all of them need equally long for a step.
//!
//! The signal is how long a batch took from being asked for until it arrived. How long the trainer
//! waited would not do: with prefetching it is zero for all but the slowest rank, and so does not say
//! which of the others could take more.
//!
//! There is no model of what a batch costs, since the cost grows less than in proportion to the seeds,
//! and depends on the other ranks of the same host. Instead, each report gives a *suggestion*: the size
//! that would have taken as long as the typical rank, if the cost were proportional. Later reports
//! correct the error, so the sizes settle where the times are equal. A suggestion is worked out from
//! the size that was measured, and not from the latest size, so the delay before a change takes effect
//! causes no overshoot. journal/balance.md compares this with other policies.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// How far a rank's weight rises towards what its reports suggest, in one step and as a logarithm. It falls all the way at
/// once. Too many seeds on one rank hold up all, whereas too few only add a little to each of the others.
const RISE: f64 = 0.3;
/// In a job's first step, ranks differ by chance: in when they began, and in what their caches and connections lacked.
/// So a rank's time then counts only as far as it is beyond this many times the typical rank's distance from the median.
const FIRST_SPREAD: f64 = 3.0;
/// A rank whose weight is within this distance of the typical one, as a logarithm, gets the typical size.
/// Times vary that much by chance, and a seed costs more on another rank than on its own. From twice
/// this distance on, the weight counts in full.
const TOLERANCE: f64 = 0.15;
/// A rank's fetching is ignored only if training takes at least this many times as long.
const MARGIN: f64 = 1.5;
/// A rank that has not reported is behind. It counts as this many times slower than the others.
const SILENT: f64 = 2.0;
/// Shorter times are rounded up to this, to avoid a division by zero.
const INSTANT_S: f64 = 1e-6;

/// What one rank measured of one step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The seeds in its batch.
    pub seeds: u32,
    /// The seconds from asking for the batch until it had arrived.
    pub fetch_s: f64,
    /// The seconds that the trainer spent on its latest batch, for each seed. This may include
    /// waiting for the other ranks.
    pub train_s_per_seed: f64,
}

/// Decides the batch sizes of a fixed set of ranks, from their reports.
#[derive(Clone, Debug)]
pub struct Balancer {
    batch_size: u32,
    in_flight: u32,
    ranks: Vec<Rank>,
}

#[derive(Clone, Debug)]
struct Rank {
    /// The rank's batch size, as a multiple of `batch_size`, before it is kept within the bounds.
    weight: f64,
    /// The weights that its latest reports suggest, the oldest first.
    suggestions: VecDeque<f64>,
}

impl Balancer {
    /// Starts with equal batches for `ranks` that each fetch `in_flight` batches ahead.
    pub fn new(ranks: usize, batch_size: u32, in_flight: u32) -> Self {
        let rank = Rank { weight: 1.0, suggestions: VecDeque::new() };
        Self { batch_size, in_flight, ranks: vec![rank; ranks] }
    }

    /// Learns from one step. `reports` is by rank, with `None` for a rank that has not reported.
    pub fn observe(&mut self, reports: &[Option<Report>]) {
        assert_eq!(reports.len(), self.ranks.len(), "there is a place for each rank's report");
        let known = || reports.iter().flatten();
        // The reported training times include waiting for other ranks. The slowest rank did not wait,
        // so the least time is the true one.
        let Some(train_s) = known().map(|report| report.train_s_per_seed).reduce(f64::min) else {
            return;
        };
        // Fetching overlaps with training, so the longer of the two sets a rank's pace. If that is
        // training on every rank, the sizes become even, since a larger batch would slow the step.
        let pace = |report: &Report| {
            let fetching = MARGIN * report.fetch_s / f64::from(self.in_flight);
            fetching.max(train_s * f64::from(report.seeds)).max(INSTANT_S)
        };
        let usual = median(known().map(pace));
        let log_slowness = |report: &Report| (pace(report) / usual).ln();
        let chance = match self.ranks.iter().all(|rank| rank.suggestions.is_empty()) {
            true => FIRST_SPREAD * median(known().map(|report| log_slowness(report).abs())),
            false => 0.0,
        };
        // One pause delays all of a rank's batches in flight. They must be a minority of the
        // suggestions, so that the median ignores them.
        let remembered = 2 * self.in_flight as usize + 1;
        let (batch_size, sizes) = (f64::from(self.batch_size), self.sizes());
        for ((rank, report), size) in self.ranks.iter_mut().zip(reports).zip(sizes) {
            let (seeds, slowness) =
                report.map_or((size, SILENT.ln()), |report| (report.seeds, log_slowness(&report)));
            let slowness = (slowness - slowness.clamp(-chance, chance)).exp();
            rank.follow(f64::from(seeds.max(1)) / batch_size / slowness, remembered);
        }
    }

    /// The number of seeds for each rank in the next step to be dealt.
    pub fn sizes(&self) -> Vec<u32> {
        let typical = median(self.ranks.iter().map(|rank| rank.weight));
        let tolerant = |rank: &Rank| {
            let gap = (rank.weight / typical).ln();
            (2.0 * (gap.abs() - TOLERANCE)).clamp(0.0, gap.abs()).copysign(gap).exp()
        };
        crate::sizes(&Vec::from_iter(self.ranks.iter().map(tolerant)), self.batch_size)
    }
}

impl Rank {
    fn follow(&mut self, suggestion: f64, remembered: usize) {
        if self.suggestions.len() == remembered {
            self.suggestions.pop_front();
        }
        self.suggestions.push_back(suggestion);
        let ratio = median(self.suggestions.iter().copied()) / self.weight;
        self.weight *= ratio.min(ratio.powf(RISE));
    }
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    (values[(values.len() - 1) / 2] + values[values.len() / 2]) / 2.0
}
