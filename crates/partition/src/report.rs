//! What an import found out about the graph and its partitions.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use shoal_types::NodeId;

/// How many of the longest lists a report names.
pub(crate) const HUBS: usize = 5;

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
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartitionReport {
    /// Its nodes.
    pub nodes: u64,
    /// The entries of their lists.
    pub entries: u64,
    /// About how many of its rows a typical batch reads.
    pub expected_reads: f64,
}

impl AddAssign for PartitionReport {
    fn add_assign(&mut self, more: Self) {
        self.nodes += more.nodes;
        self.entries += more.entries;
        self.expected_reads += more.expected_reads;
    }
}

/// A node with a long list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Hub {
    /// Which node.
    pub id: NodeId,
    /// The place of its type among the input's.
    #[serde(skip)]
    pub node_type: usize,
    /// Its string id, if it has one.
    #[serde(skip)]
    pub name: Option<String>,
    /// The length of its list.
    pub entries: u64,
}

impl Report {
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
