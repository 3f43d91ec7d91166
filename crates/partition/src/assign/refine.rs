//! Moving single nodes between partitions, for fewer cut edges and more even loads.

use super::balance::{self, Balance, Load};
use super::sweep::{self, Labels, Mover};
use super::{Label, Weights};
use crate::adjacency::{Adjacency, Node};
use crate::numbers::Rank;
use crate::{Progress, Result};

const MAX_PASSES: usize = 24;
/// Refinement stops after a pass whose gain, in cut and balance, is less than this fraction of the
/// edge endpoints.
const SETTLED: f64 = 1e-4;
/// The least gain, in cut edges, for which a node is moved. It keeps nodes from moving only to correct
/// a tiny imbalance.
const MIN_GAIN: f64 = 1e-3;

pub(super) fn improve(
    graph: &Adjacency,
    labels: Vec<Label>,
    weights: &Weights<'_>,
    partitions: u32,
    progress: &dyn Progress,
) -> Result<Vec<Label>> {
    let mut loads = vec![Load::default(); partitions as usize];
    for (rank, &label) in (0..).zip(&labels) {
        balance::add(&mut loads[usize::from(label)], &weights.of(rank), 1.0);
    }
    let balance = Balance::new(graph, loads);
    let mut refiner =
        Refiner { labels, weights, balance, partitions: partitions as usize, moves: 0 };
    for _ in 0..MAX_PASSES {
        let gain = sweep::pass(graph, &mut refiner, progress)?;
        if gain <= SETTLED * graph.work() as f64 {
            break;
        }
    }
    Ok(refiner.labels)
}

struct Refiner<'a> {
    labels: Vec<Label>,
    weights: &'a Weights<'a>,
    balance: Balance,
    partitions: usize,
    moves: usize,
}

/// Counts one node's edges to each partition. The counts are reset to zero before the next node.
struct Tally {
    edges: Vec<u32>,
    /// The partitions that the node might move to: those to which it has edges, and the least loaded
    /// ones.
    touched: Vec<Label>,
}

#[derive(Clone, Copy)]
struct Choice {
    partition: Label,
    edges: u32,
}

struct Proposal {
    rank: Rank,
    edges_at_home: u32,
    /// The two best partitions for the node. There are two because the first may have filled up by the
    /// time that the move is decided.
    choices: [Choice; 2],
}

impl Refiner<'_> {
    #[inline]
    fn worth(&self, choice: Choice, weight: &Load, holds: bool) -> f64 {
        f64::from(choice.edges) - self.balance.cost(choice.partition.into(), weight, holds)
    }
}

impl Mover for Refiner<'_> {
    type Label = Label;
    type Tally = Tally;
    type Proposal = Proposal;

    fn labels(&self) -> &[Label] {
        &self.labels
    }

    fn tally(&self) -> Tally {
        Tally { edges: vec![0; self.partitions], touched: Vec::new() }
    }

    fn propose(
        &self,
        node: &Node<'_>,
        labels: &Labels<'_, Label>,
        Tally { edges, touched }: &mut Tally,
    ) -> Option<(Label, Proposal)> {
        // All the neighbors' partitions are loaded in one loop and counted in another, so that the
        // processor can overlap the cache misses.
        touched.clear();
        let others = node.neighbors.iter().filter(|&&other| other != node.rank);
        touched.extend(others.map(|&other| labels.of(other)));
        let mut distinct = 0;
        for at in 0..touched.len() {
            let partition = touched[at];
            touched[distinct] = partition;
            distinct += usize::from(edges[usize::from(partition)] == 0);
            edges[usize::from(partition)] += 1;
        }
        touched.truncate(distinct);
        let lightest = self.balance.lightest().into_iter().filter(|&light| edges[light] == 0);
        touched.extend(lightest.map(|light| light as Label));

        let (home, weight) = (labels.of(node.rank), self.weights.of(node.rank));
        let choice = |partition| Choice { partition, edges: edges[usize::from(partition)] };
        let staying = choice(home);
        let mut best = [(self.worth(staying, &weight, true) + MIN_GAIN, staying); 2];
        for &partition in touched.iter().filter(|&&partition| partition != home) {
            let scored = (self.worth(choice(partition), &weight, false), choice(partition));
            if scored.0 > best[0].0 {
                best = [scored, best[0]];
            } else if scored.0 > best[1].0 && partition != best[0].1.partition {
                best[1] = scored;
            }
        }
        touched.iter().for_each(|&partition| edges[usize::from(partition)] = 0);
        let choices = best.map(|(_, choice)| choice);
        let proposal = Proposal { rank: node.rank, edges_at_home: staying.edges, choices };
        (choices[0].partition != home).then_some((choices[0].partition, proposal))
    }

    fn decide(&mut self, Proposal { rank, edges_at_home, choices }: Proposal) -> Option<f64> {
        let (home, weight) = (self.labels[rank], self.weights.of(rank));
        let staying = self.worth(Choice { partition: home, edges: edges_at_home }, &weight, true);
        // Both choices may have filled up meanwhile. If the node's own partition is overloaded, it may
        // still be worth moving to the partition that now has the fewest nodes, so that one is tried
        // last.
        let roomiest = Choice { partition: self.balance.lightest()[0] as Label, edges: 0 };
        let elsewhere = choices.into_iter().chain([roomiest]).filter(|to| to.partition != home);
        let mut gains = elsewhere.map(|to| (to, self.worth(to, &weight, false) - staying));
        let (choice, gain) = gains.find(|&(_, gain)| gain > MIN_GAIN)?;
        self.labels[rank] = choice.partition;
        self.balance.shift(&weight, home.into(), choice.partition.into());
        self.moves += 1;
        if self.moves.is_multiple_of(self.partitions.div_ceil(8)) {
            self.balance.find_lightest();
        }
        Some(gain)
    }
}
