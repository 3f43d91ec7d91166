//! Moving single nodes between partitions, for fewer cut edges and more even loads.
//!
//! The shards of a round cannot see each other's moves. But every shard is a random sample of the graph, so each
//! reckons that all the others move as it does, and counts each of its own moves that many times. This fails for a
//! *heavy* node, which has too few equals. Its shard only proposes a move, and the importer decides on all such
//! proposals in turn, knowing the true loads.

use serde::{Deserialize, Serialize};

use super::Weights;
use super::balance::{self, Balance, Load};
use super::sweep::{Sweep, partition_width};
use crate::Result;
use crate::sort::lists::{Degree, Lists};
use crate::task::{Set, Task};

/// The least gain, in cut edges, for which a node is moved. It keeps nodes from moving only to correct
/// a tiny imbalance.
const MIN_GAIN: f64 = 1e-3;
/// A node is heavy if one like it in every shard of a round would make this fraction of a partition's load.
const HEAVY: f64 = 0.004;
/// For a node with more neighbors than this, only an evenly spaced sample of them is counted.
const MAX_NEIGHBORS: usize = 1 << 16;

/// A move that the importer has decided on, and that the node's shard has yet to make.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Move {
    pub shard: u32,
    place: u32,
    to: u32,
}

impl Move {
    pub fn apply(moves: &[Self], task: &Task<'_>, labels: &mut [u32]) {
        let own = moves.iter().filter(|it| it.shard == task.number);
        own.for_each(|it| labels[it.place as usize] = it.to);
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Choice {
    partition: u32,
    edges: u64,
}

#[derive(Serialize, Deserialize)]
struct Proposal {
    place: u32,
    degree: Degree,
    home: Choice,
    /// The two best partitions for the node. There are two because the first may have filled up by the
    /// time that the move is decided.
    choices: [Choice; 2],
}

/// What the shards of one round are told.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Round {
    pub pass: u32,
    pub weights: Weights,
    pub balance: Balance,
    pub moves: Vec<Move>,
}

/// What a shard says after a pass.
#[derive(Serialize, Deserialize)]
pub(crate) struct Refined {
    gain: f64,
    /// What its moves have added to each partition's load.
    shifts: Vec<Load>,
    proposals: Vec<Proposal>,
}

#[inline]
fn worth(balance: &Balance, choice: Choice, weight: &Load, holds: bool) -> f64 {
    choice.edges as f64 - balance.cost(choice.partition as usize, weight, holds)
}

impl Round {
    /// Offers each of a shard's nodes one move.
    pub fn run(&self, task: &Task<'_>) -> Result<Refined> {
        let (lists, width, partitions) =
            (Lists::load(task)?, partition_width(task.job), task.job.partitions());
        let mut sweep = Sweep::begin(task, &lists, self.pass, width)?;
        Move::apply(&self.moves, task, &mut sweep.labels);
        let (mut balance, times) = (self.balance.clone(), sweep.round.len() as f64);
        let mut tally = Tally { edges: vec![0; partitions], touched: Vec::new() };
        let mut refined =
            Refined { gain: 0.0, shifts: vec![Load::default(); partitions], proposals: Vec::new() };
        for (place, (degree, shards)) in lists.nodes().enumerate() {
            let step = sweep.look(place, shards, MAX_NEIGHBORS) as u64;
            let (from, weight) = (sweep.labels[place], self.weights.of(degree));
            let (home, choices, gain) = tally.choose(&balance, (&sweep.seen, step), from, &weight);
            let to = choices[0].partition;
            if to == from || sweep.must_wait(shards, from, to) {
                continue;
            }
            if times > 1.0 && weight.iter().any(|it| it * times > HEAVY) {
                refined.proposals.push(Proposal { place: place as u32, degree, home, choices });
                continue;
            }
            (sweep.labels[place], refined.gain) = (to, refined.gain + gain);
            balance.shift(&weight.map(|it| it * times), from as usize, to as usize);
            balance::add(&mut refined.shifts[from as usize], &weight, -1.0);
            balance::add(&mut refined.shifts[to as usize], &weight, 1.0);
        }
        lists.send(task, Set::Labels(self.pass), width, &sweep.labels).map(|()| refined)
    }
}

/// Takes in what the shards of a round have done, decides on their proposals, and returns the round's gain.
pub(crate) fn decide(
    (weights, balance): (&Weights, &mut Balance),
    (first_shard, refined): (u32, &[Refined]),
    moves: &mut Vec<Move>,
) -> f64 {
    refined.iter().for_each(|it| balance.add(&it.shifts));
    let mut gained = refined.iter().map(|it| it.gain).sum();
    for (shard, refined) in (first_shard..).zip(refined) {
        for &Proposal { place, degree, home, choices } in &refined.proposals {
            let weight = weights.of(degree);
            let staying = worth(balance, home, &weight, true);
            // Both choices may have filled up meanwhile. If the node's own partition is overloaded, it may
            // still be worth moving to the partition that now has the fewest nodes, so that one is tried
            // last.
            let roomiest = Choice { partition: balance.lightest()[0] as u32, edges: 0 };
            let elsewhere =
                choices.into_iter().chain([roomiest]).filter(|to| to.partition != home.partition);
            let mut gains =
                elsewhere.map(|to| (to.partition, worth(balance, to, &weight, false) - staying));
            if let Some((to, gain)) = gains.find(|&(_, gain)| gain > MIN_GAIN) {
                balance.shift(&weight, home.partition as usize, to as usize);
                moves.push(Move { shard, place, to });
                gained += gain;
            }
        }
    }
    gained
}

/// Counts one node's edges to each partition. The counts are reset to zero before the next node.
struct Tally {
    edges: Vec<u32>,
    /// The partitions that the node might move to: those to which it has edges, and the least loaded
    /// ones.
    touched: Vec<u32>,
}

impl Tally {
    /// Weighs the partitions for a node whose neighbors are in those `seen`, each of which stands for `step` edges.
    /// Returns its home, the two best places for it, and the gain of moving to the first.
    #[inline]
    fn choose(
        &mut self,
        balance: &Balance,
        (seen, step): (&[u32], u64),
        home: u32,
        weight: &Load,
    ) -> (Choice, [Choice; 2], f64) {
        let Self { edges, touched } = self;
        touched.resize(seen.len(), 0);
        let mut distinct = 0;
        for &partition in seen {
            if let Some(edges) = edges.get_mut(partition as usize) {
                touched[distinct] = partition;
                distinct += usize::from(*edges == 0);
                *edges += 1;
            }
        }
        touched.truncate(distinct);
        let lightest = balance.lightest().into_iter().filter(|&light| edges[light] == 0);
        touched.extend(lightest.map(|light| light as u32));

        let choice =
            |partition| Choice { partition, edges: step * u64::from(edges[partition as usize]) };
        let home = choice(home);
        let staying = worth(balance, home, weight, true);
        let mut best = [(staying + MIN_GAIN, home); 2];
        for &partition in touched.iter().filter(|&&partition| partition != home.partition) {
            let scored = (worth(balance, choice(partition), weight, false), choice(partition));
            if scored.0 > best[0].0 {
                best = [scored, best[0]];
            } else if scored.0 > best[1].0 && partition != best[0].1.partition {
                best[1] = scored;
            }
        }
        touched.iter().for_each(|&partition| edges[partition as usize] = 0);
        (home, best.map(|(_, choice)| choice), best[0].0 - staying)
    }
}
