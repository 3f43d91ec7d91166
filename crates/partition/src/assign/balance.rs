//! Balancing the load between partitions.
//!
//! Three loads count: nodes (a server's memory for features), list entries (its memory for neighbor
//! lists) and expected reads (its CPU time). Hard limits on all three would block most moves. So
//! each load has a *price* instead, measured in cut edges. The price is almost zero near the mean
//! and climbs steeply towards the tolerance, so an overloaded partition first loses the nodes that
//! gain least from being there.

use serde::{Deserialize, Serialize};

use crate::sort::lists::Degree;
use crate::{Balanced, Options};

/// Three loads: nodes, list entries and expected reads. Each is scaled so that the mean over the
/// partitions is 1.
pub(crate) type Load = [f64; 3];

/// For each load, how far above the mean a partition must be before moving an average node out of it is
/// worth cutting all of that node's edges.
const TOLERANCES: Load = [0.035, 0.07, 0.05];
/// List entries and reads cannot always be balanced (think of a star graph), so their prices are
/// capped. They then never outweigh the number of nodes, which can always be balanced. Reads have the higher cap,
/// or a hub's partition would give up its share of them to shed entries.
const MAX_PRICES: Load = [f64::INFINITY, 1.5, 2.0];
/// The fifth roots of those. They are written out because `powf` may differ between machines.
const CAPPED_FROM: Load = [f64::INFINITY, 1.084_471_771_197_698_6, 1.148_698_354_997_035];

/// The graph's size, and what each node adds to its partition's loads.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Weights {
    pub nodes: u64,
    /// The sums of [`Degree::all`] and [`Degree::entries`].
    pub neighbors: u64,
    entries: u64,
    /// The chance that one batch samples a given entry of a neighbor list.
    draw_chance: f64,
    /// For each load, the reciprocal of its mean over the partitions. Multiplying by it gives a
    /// [`Load`].
    scale: Load,
    counts_only_nodes: bool,
}

impl Weights {
    pub fn new([nodes, neighbors, entries]: [u64; 3], options: &Options) -> Self {
        // `batch_edges` describes a batch of a large graph. On a small graph, that many draws would
        // reach every node and make all seem equally popular, so assume at most one draw for each node.
        let draw_chance = options.batch_edges.min(nodes) as f64 / entries.max(1) as f64;
        let counts_only_nodes = options.balanced == Balanced::Nodes;
        Self { nodes, neighbors, entries, draw_chance, scale: [1.0; 3], counts_only_nodes }
    }

    /// Completes the weights, given the sum of all nodes' [reads](Self::reads).
    pub fn scaled(self, reads: f64, partitions: usize) -> Self {
        let totals = [self.nodes as f64, self.entries as f64, reads];
        let scale = totals.map(|sum| if sum > 0.0 { partitions as f64 / sum } else { 0.0 });
        Self { scale, ..self }
    }

    /// Roughly the chance that a batch holds this node. It grows with the number of list entries that
    /// point to the node, and levels off, because a batch reads a node once however often it was drawn.
    #[inline]
    pub fn reads(&self, degree: Degree) -> f64 {
        let draws = degree.mentions as f64 * self.draw_chance;
        draws / (1.0 + draws)
    }

    #[inline]
    pub fn of(&self, degree: Degree) -> Load {
        if self.counts_only_nodes {
            return [self.scale[0]; 3];
        }
        [self.scale[0], self.scale[1] * degree.entries as f64, self.scale[2] * self.reads(degree)]
    }

    /// What a node adds to the size of its cluster: its degree, and about the mean degree.
    #[inline]
    pub fn size(&self, degree: Degree) -> u64 {
        degree.all + self.neighbors / self.nodes + 1
    }

    /// The sum of all nodes' [sizes](Self::size).
    pub fn total_size(&self) -> u64 {
        self.neighbors + self.nodes * self.size(Degree::default())
    }
}

pub(crate) fn add(load: &mut Load, weight: &Load, times: f64) {
    load.iter_mut().zip(weight).for_each(|(load, weight)| *load += times * weight);
}

/// The price of a load that is `excess` tolerances above the mean.
#[inline]
fn price(excess: f64, kind: usize) -> f64 {
    let square = excess * excess;
    (square * square * excess).clamp(-MAX_PRICES[kind], MAX_PRICES[kind])
}

/// The integral of [`price`] from zero.
#[cold]
fn integral(excess: f64, kind: usize) -> f64 {
    let rising = excess.abs().min(CAPPED_FROM[kind]);
    (rising / 6.0 + excess.abs() - rising) * price(rising, kind)
}

/// The partitions' loads.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Balance {
    loads: Vec<Load>,
    /// The edge endpoints plus the nodes of an average partition. It converts a price into a number of
    /// cut edges.
    edges: f64,
    /// For each load, the partition that had the least of it when `find_lightest` last ran.
    lightest: [usize; 3],
    moves: usize,
}

impl Balance {
    pub fn new(weights: &Weights, loads: Vec<Load>) -> Self {
        let edges = (weights.neighbors + weights.nodes) as f64 / loads.len() as f64;
        let mut balance = Self { loads, edges, lightest: [0; 3], moves: 0 };
        balance.find_lightest();
        balance
    }

    pub fn lightest(&self) -> [usize; 3] {
        self.lightest
    }

    /// The nodes of the fullest partition, over the mean.
    pub fn most_nodes(&self) -> f64 {
        self.loads.iter().map(|it| it[0]).fold(0.0, f64::max)
    }

    fn find_lightest(&mut self) {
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
        let cost = |kind: usize| {
            let (weight, tolerance) = (weight[kind], TOLERANCES[kind]);
            let without = self.loads[partition][kind] - if holds { weight } else { 0.0 } - 1.0;
            // The price rises while the node is added, and the cost is its integral. So undoing a move also undoes its
            // cost, and moves cannot go round in a circle. For a small node, the price halfway is near enough.
            if weight < tolerance / 4.0 {
                return weight * price((without + weight / 2.0) / tolerance, kind);
            }
            tolerance
                * (integral((without + weight) / tolerance, kind)
                    - integral(without / tolerance, kind))
        };
        self.edges * (cost(0) + cost(1) + cost(2))
    }

    pub fn shift(&mut self, weight: &Load, from: usize, to: usize) {
        add(&mut self.loads[from], weight, -1.0);
        add(&mut self.loads[to], weight, 1.0);
        self.moves += 1;
        if self.moves.is_multiple_of(self.loads.len().div_ceil(8)) {
            self.find_lightest();
        }
    }

    /// Adds to each partition's load.
    pub fn add(&mut self, more: &[Load]) {
        self.loads.iter_mut().zip(more).for_each(|(load, more)| add(load, more, 1.0));
        self.find_lightest();
    }
}
