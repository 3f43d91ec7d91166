//! Giving each node a partition, from its edges alone.
//!
//! The usual multilevel scheme, with the finest level left on disk:
//!
//! 1. `cluster` streams the lists a few times and lets each node join its neighbors' cluster.
//! 2. `coarse` samples the edges between clusters into a graph of bounded size, which METIS cuts.
//!    `order` lines the same clusters up, so that partitions can be divided into communities.
//! 3. `refine` streams the lists again and moves single nodes, to cut fewer edges and to even out
//!    the three loads of `balance`: nodes, entries and expected reads.
//!
//! Memory is eight bytes a node in the first step and six in the last. `sweep` makes the passes
//! parallel without making them depend on the threads.

mod balance;
mod cluster;
mod coarse;
mod given;
mod order;
mod refine;
mod sweep;

use rayon::prelude::*;
use shoal_types::{NodeId, Owners};

use crate::adjacency::Adjacency;
use crate::{Partitioner, Progress, Result, Step};

pub(crate) use balance::Weights;
pub(crate) use given::{open as open_given, read as given};

/// The typical number of passes, used only to estimate the time left.
const USUAL_PASSES: u64 = 10;

/// A node's partition, in the smallest type that holds it.
pub(crate) type Label = u16;

/// What a partitioner says about each node, by rank.
pub(crate) struct Assignment {
    pub labels: Vec<Label>,
    /// For each node, a number such that nodes with close numbers are close in the graph. `layout` uses
    /// it to divide a partition into communities. It is empty if the partitioner cannot tell.
    pub closeness: Vec<u32>,
}

impl From<Vec<Label>> for Assignment {
    fn from(labels: Vec<Label>) -> Self {
        Self { labels, closeness: Vec::new() }
    }
}

/// The memory that a partitioner needs for a graph of this many edges, besides its tables with an entry
/// for each node.
pub(crate) fn memory_bytes(partitioner: &Partitioner, edges: u64) -> u64 {
    match partitioner {
        Partitioner::Locality => coarse::bytes(edges),
        Partitioner::Hash | Partitioner::Given(_) => 0,
    }
}

pub(crate) fn by_hash(ids: &[i64], partitions: u32) -> Vec<Label> {
    let owners = Owners::new(partitions);
    ids.par_iter().map(|&id| owners.shard_of(NodeId(id)).0 as Label).collect()
}

pub(crate) fn by_locality(
    graph: &Adjacency,
    weights: &Weights<'_>,
    partitions: u32,
    progress: &dyn Progress,
) -> Result<Assignment> {
    progress.begin(Step::Partition, USUAL_PASSES * graph.work());
    let clusters = cluster::find(graph, partitions, progress)?;
    let Assignment { labels, closeness } =
        coarse::cut(graph, clusters, weights, partitions, progress)?;
    let labels = refine::improve(graph, labels, weights, partitions, progress)?;
    Ok(Assignment { labels, closeness })
}
