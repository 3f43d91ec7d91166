//! What a server says of one of its replicas, for `shoal status` and the metrics.

use std::time::Duration;

use shoal_types::{Epoch, GraphId, PartitionId};

/// The condition of a replica, which may still be being built.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReplicaReport {
    pub graph: GraphId,
    pub partition: PartitionId,
    /// Whether it answers reads.
    pub serving: bool,
    /// What keeps it from working, as a sentence for an operator.
    pub trouble: Option<String>,
    pub applied: Epoch,
    /// The `lag` of a batch that is read there.
    pub lag: Duration,
    /// While it is being copied, the share of its bytes that has arrived.
    pub copied: Option<f64>,
    pub nodes: u64,
    pub entries: u64,
    /// The endpoints of edges that it holds. The sum over all partitions is twice the graph's
    /// edges.
    pub edge_ends: u64,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// For each pinned epoch, the bytes that the replica keeps only because of that pin.
    pub held_by_pins: Vec<(Epoch, u64)>,
    /// In a graph with types, the nodes of each type and the entries of each relation.
    pub counts: Vec<(shoal_types::TableId, u64)>,
    /// Whether those, `nodes` and `edge_ends` are only about those of `applied`. Otherwise they are those of the
    /// epoch that the report was asked for.
    pub are_counts_rough: bool,
}
shoal_wire::message! {
    ReplicaReport {
        1: graph, 2: partition, 3: serving, 4: trouble, 5: applied, 6: lag, 7: copied, 8: nodes,
        9: entries, 10: edge_ends, 11: memory_bytes, 12: disk_bytes, 13: held_by_pins, 20: counts,
        30: are_counts_rough
    }
}

impl ReplicaReport {
    /// Whether its counts are those of `epoch`, which it was asked for.
    pub fn has_counted(&self, epoch: Epoch) -> bool {
        !self.are_counts_rough && self.applied >= epoch
    }
}
