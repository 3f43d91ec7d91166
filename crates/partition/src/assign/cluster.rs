//! Gathers nodes into clusters by label propagation.
//!
//! Every node starts alone. In each pass, it joins the cluster to which it has the most edges *beyond
//! those that chance would give* (the gain in modularity). If edges alone were counted, the clusters of
//! the most popular nodes would attract all other nodes. No cluster may outgrow a fraction of a
//! partition, so that whole clusters can be spread evenly over the partitions.

use shoal_types::mix;

use super::sweep::{self, Labels, Mover};
use crate::adjacency::{Adjacency, Node};
use crate::numbers::Rank;
use crate::{Progress, Result};

const MAX_PASSES: usize = 6;
/// Clustering stops after a pass that moves less than this fraction of the nodes.
const SETTLED: f64 = 0.01;
/// A cluster may grow to the size of a partition divided by this.
const CLUSTERS_PER_PARTITION: u64 = 3;
/// The resolution parameter of modularity. A value above one gives smaller clusters, which mix fewer
/// communities. Small clusters do no harm, because METIS puts related ones together afterwards.
const RESOLUTION: f64 = 4.0;
/// For a node with more neighbors than this, only an evenly spaced sample of them is counted.
const MAX_NEIGHBORS: usize = 1024;

/// The clustering. Each cluster is identified by the rank of some node. In a graph whose ranks do not fit in
/// 32 bits, those that differ only in their last bits begin in one cluster.
pub(super) struct Clusters {
    /// Each node's cluster.
    pub of: Vec<u32>,
    /// Each cluster's size, which combines its nodes and its list entries. Zero means empty.
    pub sizes: Vec<u32>,
}

pub(super) fn find(
    graph: &Adjacency,
    partitions: u32,
    progress: &dyn Progress,
) -> Result<Clusters> {
    let node_size = graph.work() / graph.nodes() as u64;
    let total = graph.work() + (node_size - 1) * graph.nodes() as u64;
    let max_size = total / (u64::from(partitions) * CLUSTERS_PER_PARTITION);
    let shift = graph.nodes().ilog2().saturating_sub(u32::BITS - 1);
    let of = (0..graph.nodes()).map(|rank| (rank >> shift) as u32).collect();
    let mut gatherer = Gatherer {
        graph,
        clusters: Clusters { of, sizes: vec![0; graph.nodes().div_ceil(1 << shift)] },
        node_size,
        max_size,
        max_node_size: u32::MAX >> shift,
        chance: RESOLUTION / total as f64,
    };
    for rank in 0..graph.nodes() {
        gatherer.clusters.sizes[rank >> shift] += gatherer.size(rank);
    }
    for _ in 0..MAX_PASSES {
        let moved = sweep::pass(graph, &mut gatherer, progress)?;
        if moved <= SETTLED * graph.nodes() as f64 {
            break;
        }
    }
    Ok(gatherer.clusters)
}

struct Gatherer<'a> {
    graph: &'a Adjacency,
    clusters: Clusters,
    /// Each node adds its degree plus this to its cluster's size. It is about the mean degree.
    node_size: u64,
    max_size: u64,
    /// No node counts for more, so that the size of its first cluster fits in 32 bits.
    max_node_size: u32,
    /// The probability that a random edge ends in a cluster, per unit of the cluster's size.
    chance: f64,
}

impl Gatherer<'_> {
    fn size(&self, rank: Rank) -> u32 {
        (u64::from(self.graph.degree(rank)) + self.node_size).min(self.max_node_size.into()) as u32
    }

    fn has_room(&self, cluster_size: u32, size: u32) -> bool {
        cluster_size.checked_add(size).is_some_and(|sum| u64::from(sum) <= self.max_size)
    }
}

impl Mover for Gatherer<'_> {
    type Label = u32;
    /// Scratch space for one node: the cluster of each of its neighbors, and the size of each such
    /// cluster.
    type Tally = (Vec<u32>, Vec<u32>);
    /// A node, and the cluster that it would join.
    type Proposal = (Rank, u32);

    fn labels(&self) -> &[u32] {
        &self.clusters.of
    }

    fn tally(&self) -> Self::Tally {
        Self::Tally::default()
    }

    fn propose(
        &self,
        node: &Node<'_>,
        labels: &Labels<'_, u32>,
        (seen, sizes): &mut Self::Tally,
    ) -> Option<(u32, (Rank, u32))> {
        let sample = node.neighbors.iter().step_by(node.neighbors.len() / MAX_NEIGHBORS + 1);
        seen.clear();
        seen.extend(sample.filter(|&&other| other != node.rank).map(|&other| labels.of(other)));
        seen.sort_unstable();
        sizes.clear();
        sizes.extend(seen.iter().map(|&cluster| self.clusters.sizes[cluster as usize]));

        let (home, size) = (labels.of(node.rank), self.size(node.rank));
        let by_chance =
            |cluster_size: u32| seen.len() as f64 * self.chance * f64::from(cluster_size);
        let at_home = seen.iter().filter(|&&cluster| cluster == home).count();
        let staying = at_home as f64 - by_chance(self.clusters.sizes[home as usize] - size);
        let (mut best, mut at) = ((staying, u64::MAX, home), 0);
        for same in seen.chunk_by(u32::eq) {
            let (cluster, cluster_size) = (same[0], sizes[at]);
            at += same.len();
            let worth = same.len() as f64 - by_chance(cluster_size);
            if worth >= best.0 && cluster != home && self.has_room(cluster_size, size) {
                let lot = mix(u64::from(cluster) << 32 ^ node.rank as u64);
                if (worth, lot) > (best.0, best.1) {
                    best = (worth, lot, cluster);
                }
            }
        }
        (best.2 != home).then_some((best.2, (node.rank, best.2)))
    }

    fn decide(&mut self, (rank, cluster): (Rank, u32)) -> Option<f64> {
        let (size, cluster_size) = (self.size(rank), self.clusters.sizes[cluster as usize]);
        // The cluster may have changed since the move was proposed. If it is empty, its last node has
        // just left, perhaps to join this node's cluster, and moving would only swap the two.
        if cluster_size == 0 || !self.has_room(cluster_size, size) {
            return None;
        }
        let home = std::mem::replace(&mut self.clusters.of[rank], cluster);
        self.clusters.sizes[home as usize] -= size;
        self.clusters.sizes[cluster as usize] += size;
        Some(1.0)
    }
}
