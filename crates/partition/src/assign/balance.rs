//! Balancing the load between partitions.
//!
//! Three loads count: nodes (a server's memory for features), list entries (its memory for neighbor
//! lists) and expected reads (its CPU time). Hard limits on all three would block most moves. So
//! each load has a *price* instead, measured in cut edges. The price is almost zero near the mean
//! and climbs steeply towards the tolerance, so an overloaded partition first loses the nodes that
//! gain least from being there.

use crate::adjacency::Adjacency;
use crate::numbers::Rank;
use crate::{Balanced, Options};

/// Three loads: nodes, list entries and expected reads. Each is scaled so that the mean over the
/// partitions is 1.
pub(super) type Load = [f64; 3];

/// For each load, how far above the mean a partition must be before moving an average node out of it is
/// worth cutting all of that node's edges.
const TOLERANCES: Load = [0.035, 0.07, 0.05];
/// List entries and reads cannot always be balanced (think of a star graph), so their prices are
/// capped. They then never outweigh the number of nodes, which can always be balanced.
const MAX_PRICES: Load = [f64::INFINITY, 1.5, 1.5];

/// What each node adds to its partition's loads.
pub(crate) struct Weights<'a> {
    graph: &'a Adjacency,
    /// The chance that one batch samples a given entry of a neighbor list.
    draw_chance: f64,
    /// For each load, the reciprocal of its mean over the partitions. Multiplying by it gives a
    /// [`Load`].
    scale: Load,
    balanced: Balanced,
}

impl<'a> Weights<'a> {
    pub fn new(graph: &'a Adjacency, options: &Options, partitions: u32) -> Self {
        let ranks = || 0..graph.nodes();
        let entries: u64 = ranks().map(|rank| u64::from(graph.entries(rank))).sum();
        // `batch_edges` describes a batch of a large graph. On a small graph, that many draws would
        // reach every node and make all seem equally popular, so assume at most one draw for each node.
        let draws = options.batch_edges.min(graph.nodes() as u64) as f64;
        let mut weights = Self {
            graph,
            draw_chance: draws / entries.max(1) as f64,
            scale: [1.0; 3],
            balanced: options.balanced,
        };
        let reads: f64 = ranks().map(|rank| weights.reads(rank)).sum();
        let totals = [graph.nodes() as f64, entries as f64, reads];
        weights.scale = totals.map(|sum| if sum > 0.0 { f64::from(partitions) / sum } else { 0.0 });
        weights
    }

    /// Roughly the chance that a batch holds this node. It grows with the number of list entries that
    /// point to the node, and levels off, because a batch reads a node once however often it was drawn.
    #[inline]
    pub fn reads(&self, rank: Rank) -> f64 {
        let draws = f64::from(self.graph.mentions(rank)) * self.draw_chance;
        draws / (1.0 + draws)
    }

    #[inline]
    pub(super) fn of(&self, rank: Rank) -> Load {
        if self.balanced == Balanced::Nodes {
            return [self.scale[0]; 3];
        }
        let entries = f64::from(self.graph.entries(rank));
        [self.scale[0], self.scale[1] * entries, self.scale[2] * self.reads(rank)]
    }
}

pub(super) fn add(load: &mut Load, weight: &Load, times: f64) {
    load.iter_mut().zip(weight).for_each(|(load, weight)| *load += times * weight);
}

/// The partitions' loads.
pub(super) struct Balance {
    loads: Vec<Load>,
    /// The edge endpoints plus the nodes of an average partition. It converts a price into a number of
    /// cut edges.
    edges: f64,
    /// For each load, the partition that had the least of it when `find_lightest` last ran.
    lightest: [usize; 3],
}

impl Balance {
    pub fn new(graph: &Adjacency, loads: Vec<Load>) -> Self {
        let edges = graph.work() as f64 / loads.len() as f64;
        let mut balance = Self { loads, edges, lightest: [0; 3] };
        balance.find_lightest();
        balance
    }

    pub fn lightest(&self) -> [usize; 3] {
        self.lightest
    }

    pub fn find_lightest(&mut self) {
        self.lightest = std::array::from_fn(|kind| {
            let order =
                |&a: &usize, &b: &usize| self.loads[a][kind].total_cmp(&self.loads[b][kind]);
            (0..self.loads.len()).min_by(order).unwrap_or(0)
        });
    }

    /// The cost, in cut edges, of having a node in a partition. `holds` says whether the node is
    /// there now.
    #[inline]
    pub fn cost(&self, partition: usize, weight: &Load, holds: bool) -> f64 {
        // Use the load halfway between with and without the node, so that undoing a move also
        // undoes its cost.
        let half = if holds { -0.5 } else { 0.5 };
        let cost = |kind: usize| {
            let excess =
                (self.loads[partition][kind] + half * weight[kind] - 1.0) / TOLERANCES[kind];
            let (square, limit) = (excess * excess, MAX_PRICES[kind]);
            weight[kind] * (square * square * excess).clamp(-limit, limit)
        };
        self.edges * (cost(0) + cost(1) + cost(2))
    }

    pub fn shift(&mut self, weight: &Load, from: usize, to: usize) {
        add(&mut self.loads[from], weight, -1.0);
        add(&mut self.loads[to], weight, 1.0);
    }
}
