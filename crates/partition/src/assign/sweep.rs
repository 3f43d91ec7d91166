//! Makes one pass over all nodes, in which each may move to another cluster or partition (its *label*).
//! The pass runs in parallel, and gives the same result on any number of threads.
//!
//! Nodes are stored in *blocks* of consecutive ranks. A pass is many *rounds*, each of a few dozen
//! blocks from all over the graph. Within a round, every block proposes moves from the state at the
//! round's start. Then one thread accepts or rejects them in order, knowing the true loads. A round
//! holds at most a 64th of the blocks, so two neighbors seldom move at once. Nodes of the same block
//! see each other's proposals in [`Labels`].

use std::ops::Range;

use rayon::prelude::*;

use crate::adjacency::{Adjacency, Node};
use crate::numbers::Rank;
use crate::{Progress, Result};

const ROUND_BLOCKS: usize = 64;
const MIN_ROUNDS: usize = 64;

/// A rule for moving nodes between labels.
pub(super) trait Mover: Sync {
    type Label: Copy + Send + Sync;
    /// The scratch space in which a thread counts one node's neighbors.
    type Tally;
    type Proposal: Send;

    /// Each node's label, by rank.
    fn labels(&self) -> &[Self::Label];
    fn tally(&self) -> Self::Tally;
    /// Proposes a better label for a node, if there is one. Returns that label, and what `decide` needs
    /// to judge the move.
    fn propose(
        &self,
        node: &Node<'_>,
        labels: &Labels<'_, Self::Label>,
        tally: &mut Self::Tally,
    ) -> Option<(Self::Label, Self::Proposal)>;
    /// Makes the move if it is still a good one, and returns its gain.
    fn decide(&mut self, proposal: Self::Proposal) -> Option<f64>;
}

/// Every node's label, as seen while one block's moves are proposed. The block's own nodes have the
/// labels proposed for them so far, and all other nodes have those from the start of the round.
pub(super) struct Labels<'a, L> {
    all: &'a [L],
    first: Rank,
    own: Vec<L>,
}

impl<'a, L: Copy> Labels<'a, L> {
    fn new(all: &'a [L], own: Range<Rank>) -> Self {
        Self { all, first: own.start, own: all[own].to_vec() }
    }

    #[inline]
    pub fn of(&self, rank: Rank) -> L {
        match self.own.get(rank.wrapping_sub(self.first)) {
            Some(&label) => label,
            None => self.all[rank],
        }
    }
}

/// Offers every node one move, and returns the total gain.
pub(super) fn pass<M: Mover>(
    graph: &Adjacency,
    mover: &mut M,
    progress: &dyn Progress,
) -> Result<f64> {
    let blocks = graph.blocks();
    let rounds = blocks.len().div_ceil(ROUND_BLOCKS).max(MIN_ROUNDS).min(blocks.len());
    let mut worth = 0.0;
    for round in 0..rounds {
        let frozen = &*mover;
        let propose = |(buffer, tally): &mut (Vec<Rank>, M::Tally), block| {
            let nodes = graph.read(block, buffer)?;
            let mut labels = Labels::new(frozen.labels(), block.ranks());
            let proposals = nodes.filter_map(|node| {
                let (label, proposal) = frozen.propose(&node, &labels, tally)?;
                labels.own[node.rank - labels.first] = label;
                Some(proposal)
            });
            Ok(proposals.collect())
        };
        let chosen = || blocks[round..].par_iter().step_by(rounds);
        let proposals: Vec<Vec<_>> =
            chosen().map_init(|| (Vec::new(), frozen.tally()), propose).collect::<Result<_>>()?;
        for proposal in proposals.into_iter().flatten() {
            worth += mover.decide(proposal).unwrap_or(0.0);
        }
        progress.advance(blocks[round..].iter().step_by(rounds).map(|block| block.work()).sum());
    }
    Ok(worth)
}
