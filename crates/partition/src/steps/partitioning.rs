//! Has every node given a partition.

use super::needs::Needs;
use crate::assign::balance::{Balance, Load};
use crate::assign::cluster::{self, Gathered};
use crate::assign::coarse::{Cut, Verdict};
use crate::assign::refine::{self, Move};
use crate::assign::sweep::rounds;
use crate::assign::{Weights, coarse, given};
use crate::budget::Need;
use crate::layout::enlist::Homes;
use crate::runner::Runner;
use crate::task::Set;
use crate::worker::Stage;
use crate::{Partitioner, Result, Step};

/// The typical number of stages over all shards until the handles are known, with and without the partitioner's.
/// They are used only to estimate the time left.
const USUAL_STAGES: [usize; 2] = [16, 4];
const MAX_CLUSTERING_PASSES: u32 = 8;
/// Clustering stops after a pass that moves less than this fraction of the nodes. The second is for a graph that
/// [is gathered](cluster::Round::is_gathered). Further passes would only move nodes among the clusters of one community.
const CLUSTERED: [f64; 2] = [0.02, 0.12];
/// Clusters are merged only if at most this fraction of the edges joins two. With more, the graph has no shape to find.
const MERGEABLE: f64 = 0.6;
/// Merging stops after a pass that removes less than this fraction of those edges.
const MERGING_GAIN: f64 = 0.15;
const MAX_REFINING_PASSES: u32 = 24;
/// Refinement stops after a pass whose gain, in cut and balance, is less than this fraction of the
/// edge endpoints. The second is for a graph with more than [`LARGE`] of those, where a pass takes long. It saves half
/// of the passes, and cuts a further 0.1% of the edges.
const REFINED: [f64; 2] = [1e-4, 5e-4];
const LARGE: u64 = 1 << 22;
/// Shards only estimate each other's moves, and so keep claiming gains wherever the balance is tight. With hundreds of
/// partitions those stay near 0.4%. In a large graph, refinement also stops once a gain that is below this has ceased to fall.
const NOISE: f64 = 0.01;
/// In a graph with more edge endpoints than this, a pass takes half a minute of all machines. So it gets only so many, or
/// twice as many while a partition has over 5% too many nodes. See journal/import-at-full-size.md.
const HUGE: u64 = 1 << 31;
const HUGE_PASSES: u32 = 4;

pub(crate) fn find_homes(runner: &mut Runner<'_>, weights: Weights, need: Need) -> Result<Homes> {
    let job = runner.job;
    let is_by_locality = job.options.partitioner == Partitioner::Locality && weights.nodes > 0;
    runner.begin(Step::Partition, USUAL_STAGES[usize::from(!is_by_locality)] * job.shards.count());
    if job.assignment.is_some() {
        runner.stage::<()>(Stage::ReadAssignment, given::slices(job).all(), Needs::reading(0))?;
        return Ok(Homes::Given);
    }
    if !is_by_locality {
        return Ok(Homes::Hashed);
    }
    let reads = runner.shards::<f64>(Stage::Seed(weights), need)?.iter().sum();
    let weights = weights.scaled(reads, job.partitions());
    let (passes, cut) = cut(runner, weights, need)?;
    let mut balance = Balance::new(&weights, vec![Load::default(); job.partitions()]);
    let loads = runner.shards::<Vec<Load>>(Stage::Place { passes, weights, cut }, need)?;
    loads.iter().for_each(|loads| balance.add(loads));
    runner.spent.push(Set::Labels(passes));
    refine(runner, passes + 1, (weights, balance), need)
}

/// Gathers the nodes into clusters, and gives each of those a partition. Returns how many passes it made too.
fn cut(runner: &mut Runner<'_>, weights: Weights, need: Need) -> Result<(u32, Cut)> {
    let ((mut passes, mut latest), mut mergeable) = (cluster(runner, weights, need)?, MERGEABLE);
    loop {
        let verdict = runner.once(|runner| {
            let samples =
                runner.afresh(Stage::Sample { passes, weights }, runner.job.shards.all(), need)?;
            Ok(coarse::cut(samples, &weights, runner.job.partitions() as u32, mergeable))
        })?;
        mergeable = match verdict {
            Verdict::Cut(cut) => return Ok((passes, cut)),
            Verdict::Merge(between) => between * (1.0 - MERGING_GAIN),
        };
        passes += 1;
        let round = cluster::Round::new(passes, weights, &latest);
        runner.shards::<()>(Stage::Bid(round.clone()), need)?;
        runner.shards::<()>(Stage::Judge { pass: passes }, need)?;
        latest = runner.shards(Stage::Follow(round), need)?;
        runner.spent.extend([Set::Labels(passes - 1), Set::Bids(passes), Set::Choices(passes)]);
    }
}

/// Returns how many passes it made, and what each shard said last.
fn cluster(runner: &mut Runner<'_>, weights: Weights, need: Need) -> Result<(u32, Vec<Gathered>)> {
    let mut latest = vec![Gathered::default(); runner.job.shards.count()];
    for pass in 1..=MAX_CLUSTERING_PASSES {
        for shards in rounds(runner.job) {
            let stage = Stage::Cluster(cluster::Round::new(pass, weights, &latest));
            let gathered = runner.stage(stage, shards.clone(), need)?;
            latest.splice(shards.start as usize..shards.end as usize, gathered);
        }
        runner.spent.push(Set::Labels(pass - 1));
        let is_gathered = cluster::Round::new(pass, weights, &latest).is_gathered();
        let moves = latest.iter().map(|it| it.moves).sum::<u64>() as f64;
        if moves <= CLUSTERED[usize::from(is_gathered)] * weights.nodes as f64 {
            return Ok((pass, latest));
        }
    }
    Ok((MAX_CLUSTERING_PASSES, latest))
}

/// Improves on the labels that `pass` has left.
fn refine(
    runner: &mut Runner<'_>,
    mut pass: u32,
    (weights, mut balance): (Weights, Balance),
    need: Need,
) -> Result<Homes> {
    let (mut decided, mut last_gain) = (Vec::<Move>::new(), f64::INFINITY);
    for passes in 1..=MAX_REFINING_PASSES {
        let mut gain = 0.0;
        pass += 1;
        for shards in rounds(runner.job) {
            let moves = decided.extract_if(.., |it| shards.contains(&it.shard)).collect();
            let round = refine::Round { pass, weights, balance: balance.clone(), moves };
            let refined = runner.stage(Stage::Refine(round), shards.clone(), need)?;
            gain +=
                refine::decide((&weights, &mut balance), (shards.start, &refined), &mut decided);
        }
        runner.spent.push(Set::Labels(pass - 1));
        let gain = gain / (weights.neighbors + weights.nodes) as f64;
        if is_refined(weights.neighbors, passes, [last_gain, gain], balance.most_nodes()) {
            break;
        }
        last_gain = gain;
    }
    Ok(Homes::Found { pass, moves: decided })
}

/// Whether so many `passes` are enough, given the gains of the last two and the fullest partition's nodes over the mean.
fn is_refined(neighbors: u64, passes: u32, [last_gain, gain]: [f64; 2], most_nodes: f64) -> bool {
    let is_large = neighbors > LARGE;
    let is_level = is_large && gain <= NOISE && gain > 0.95 * last_gain;
    let is_over =
        neighbors > HUGE && passes >= HUGE_PASSES * if most_nodes <= 1.05 { 1 } else { 2 };
    is_level || is_over || gain <= REFINED[usize::from(is_large)]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Those of 27 million payments in 255 partitions.
    const GAINS: [f64; 11] = [
        f64::INFINITY,
        37658.0,
        0.023,
        0.00881,
        0.00642,
        0.00528,
        0.0047,
        0.0043,
        0.00404,
        0.00404,
        0.00395,
    ];

    #[test]
    fn refinement_ends_although_the_shards_keep_claiming_gains() {
        let passes = |neighbors, most_nodes| {
            let mut gains = (1..).zip(GAINS.windows(2));
            gains
                .find(|&(at, it)| is_refined(neighbors, at, [it[0], it[1]], most_nodes))
                .map(|it| it.0)
        };
        assert_eq!(passes(54_000_000, 1.03), Some(9));
        assert_eq!(passes(80_000_000_000, 1.03), Some(4));
        assert_eq!(passes(80_000_000_000, 1.2), Some(8));
    }
}
