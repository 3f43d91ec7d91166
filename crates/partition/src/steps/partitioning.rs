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
/// Clustering stops after a pass that moves less than this fraction of the nodes.
const CLUSTERED: f64 = 0.02;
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
/// Shards only estimate each other's moves, and so keep finding small gains around a partition that cannot be balanced.
/// In a large graph, refinement also stops once a gain that is below this has ceased to fall.
const NOISE: f64 = 2.5e-3;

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
        if latest.iter().map(|it| it.moves).sum::<u64>() as f64 <= CLUSTERED * weights.nodes as f64
        {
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
    for _ in 0..MAX_REFINING_PASSES {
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
        let (gain, is_large) =
            (gain / (weights.neighbors + weights.nodes) as f64, weights.neighbors > LARGE);
        let is_level = is_large && gain <= NOISE && gain > 0.95 * last_gain;
        if is_level || gain <= REFINED[usize::from(is_large)] {
            break;
        }
        last_gain = gain;
    }
    Ok(Homes::Found { pass, moves: decided })
}
