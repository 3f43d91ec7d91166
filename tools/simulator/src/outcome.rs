//! The figures of a run.

/// The results of a run. Rates and waits leave out the warm-up; counts of reads do not.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// Reads that ended, in any way.
    pub reads: u64,
    /// Reads that ended with an error, other than an expected unknown node or expired snapshot.
    pub failed: u64,
    /// Faults that were inflicted.
    pub faults: u64,
    /// A description of each read that was wrong, ended after its deadline, or failed although every
    /// partition had a majority.
    pub violations: Vec<String>,
    /// Batches delivered to all trainers.
    pub batches_per_s: f64,
    /// With a barrier, the same from the first meeting to the last. It does not depend on where in a step the run ends.
    pub stepped_per_s: f64,
    /// The batches that the slowest trainer got in a second.
    pub slowest_per_s: f64,
    /// The median time from when a batch was due until it was delivered.
    pub p50_ms: f64,
    /// The 99th percentile of the same.
    pub p99_ms: f64,
    /// The longest.
    pub worst_ms: f64,
    /// The mean time from when a batch was due until it began, as in the queue for turns.
    pub queued_ms: f64,
    /// The longest.
    pub worst_queued_ms: f64,
    /// The share of the seeds that trainers left to others.
    pub moved: f64,
    /// The bytes that the first very slow host's server sent, over the mean of all.
    pub slow_over_mean: f64,
    /// The bytes that the busiest server sent, over the mean of all.
    pub busiest_over_mean: f64,
    /// The bytes that trainers made use of, over what the servers' links could have carried.
    pub link_use: f64,
    /// The bytes that servers sent, over those that trainers made use of.
    pub sent_over_used: f64,
    /// Calls for each batch.
    pub calls: f64,
    /// Calls for each batch that repeated another call's work.
    pub hedges: f64,
}

/// What trainers count as a run goes on.
#[derive(Default)]
pub struct Tally {
    pub outcome: Outcome,
    /// How long each batch took. This and the following fields are reset when the warm-up ends.
    pub waits: Vec<u64>,
    /// How long each waited to begin.
    pub queued: Vec<u64>,
    /// The batches that each trainer got, counted by their seeds.
    pub batches: foldhash::HashMap<usize, f64>,
    /// When all trainers met at the barrier, and how many steps they had then finished.
    pub meetings: Vec<(u64, usize)>,
    /// The seeds that trainers left to others, in batches.
    pub moved: f64,
    pub used_bytes: u64,
    pub calls: u64,
    pub hedges: u64,
}
