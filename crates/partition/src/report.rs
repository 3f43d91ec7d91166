//! What an import found out about the graph and its partitions.

use std::cmp::Reverse;

use rayon::prelude::*;
use serde::Serialize;
use shoal_types::NodeId;

use crate::Result;
use crate::adjacency::Adjacency;
use crate::assign::{Label, Weights};
use crate::nodes::Nodes;
use crate::source::Input;

const HUBS: usize = 5;

/// Statistics of a partitioned graph.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// How many nodes it has.
    pub nodes: u64,
    /// How many edges it has, after any merging of repeats.
    pub edges: u64,
    /// How many of those join two partitions.
    pub cut_edges: u64,
    /// Each partition, in order.
    pub partitions: Vec<PartitionReport>,
    /// The nodes with the longest lists, longest first.
    pub hubs: Vec<Hub>,
    /// The nodes of each type, if it has types.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub node_types: Vec<Count>,
    /// The edges of each relation, if it has types, before any merging of repeats.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub edge_types: Vec<Count>,
}

/// How many nodes a type has, or how many edges a relation has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Count {
    /// The type's name, or the relation's three names with commas between them.
    pub name: String,
    /// How many there are.
    pub count: u64,
}

/// One partition's loads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct PartitionReport {
    /// Its nodes.
    pub nodes: u64,
    /// The entries of their lists.
    pub entries: u64,
    /// About how many of its rows a typical batch reads.
    pub expected_reads: f64,
}

/// A node with a long list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Hub {
    /// Which node.
    pub id: NodeId,
    /// The place of its type among the input's.
    #[serde(skip)]
    pub node_type: usize,
    /// The length of its list.
    pub entries: u32,
}

impl Report {
    pub(crate) fn new(
        graph: &Adjacency,
        (input, nodes): (&Input<'_>, &Nodes),
        labels: &[Label],
        weights: &Weights<'_>,
        partitions: u32,
    ) -> Result<Self> {
        let mut loads = vec![PartitionReport::default(); partitions as usize];
        let mut hubs = Vec::<Hub>::new();
        for (rank, &label) in (0..).zip(labels) {
            let (load, entries) = (&mut loads[usize::from(label)], graph.entries(rank));
            load.nodes += 1;
            load.entries += u64::from(entries);
            load.expected_reads += weights.reads(rank);
            if hubs.get(HUBS - 1).is_none_or(|last| entries > last.entries) {
                let (id, node_type) = (NodeId(nodes.ids[rank]), nodes.type_of(rank));
                hubs.push(Hub { id, node_type, entries });
                hubs.sort_by_key(|hub| Reverse(hub.entries));
                hubs.truncate(HUBS);
            }
        }
        let [ends, cut_ends] = count_ends(graph, labels)?;
        let types = input.node_types.iter().zip(nodes.types()).filter(|_| input.is_typed());
        let relations = input.relations.iter().filter(|_| input.is_typed());
        Ok(Self {
            nodes: labels.len() as u64,
            edges: ends / 2,
            cut_edges: cut_ends / 2,
            partitions: loads,
            hubs,
            node_types: types
                .map(|(it, ranks)| Count { name: it.name.into(), count: ranks.len() as u64 })
                .collect(),
            edge_types: relations
                .map(|it| Count { name: it.key.join(", "), count: it.edges.shape().edges })
                .collect(),
        })
    }

    /// The fraction of the edges that join two partitions.
    pub fn cut(&self) -> f64 {
        self.cut_edges as f64 / self.edges.max(1) as f64
    }

    /// The smallest and largest load of any partition, each divided by the mean.
    pub fn spread(&self, load: impl Fn(&PartitionReport) -> f64) -> [f64; 2] {
        let loads = || self.partitions.iter().map(&load);
        let mean = loads().sum::<f64>() / self.partitions.len() as f64;
        let extremes = [loads().fold(f64::INFINITY, f64::min), loads().fold(0.0, f64::max)];
        extremes.map(|load| if mean > 0.0 { load / mean } else { 1.0 })
    }
}

/// Counts the endpoints of all edges, and of the cut edges. A self-loop is listed once but has two
/// endpoints.
fn count_ends(graph: &Adjacency, labels: &[Label]) -> Result<[u64; 2]> {
    let count_block = |buffer: &mut Vec<_>, block| {
        let (mut ends, mut cut) = (0, 0);
        for node in graph.read(block, buffer)? {
            let home = labels[node.rank];
            for &other in node.neighbors {
                ends += 1 + u64::from(other == node.rank);
                cut += u64::from(labels[other] != home);
            }
        }
        Ok([ends, cut])
    };
    let counts = graph.blocks().par_iter().map_init(Vec::new, count_block);
    counts.try_reduce(|| [0, 0], |a, b| Ok([a[0] + b[0], a[1] + b[1]]))
}
