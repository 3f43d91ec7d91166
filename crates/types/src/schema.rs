//! What an import fixes for the life of a graph.

use serde::{Deserialize, Serialize};

use crate::names::NameTable;
use crate::{Dtype, GraphId, Handle, NodeId, PartitionId, Time, Timed, mix};

/// What becomes of a second edge between the same two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Repeats {
    /// The neighbor appears once more in the neighbor list.
    Keep,
    /// The second edge is ignored, so a list has each neighbor once.
    Merge,
}
shoal_wire::oneof! { Repeats { 1: Keep, 2: Merge } }

/// The shape of a graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// Which graph this is.
    pub graph: GraphId,
    /// The number of partitions, from one to [`Schema::MAX_PARTITIONS`].
    pub partitions: u32,
    /// How many *communities*, or groups of closely connected nodes, each partition is divided into. It
    /// is a power of two, up to [`Schema::MAX_COMMUNITIES`]. A node's community is its row number
    /// modulo this, and communities with close numbers are close in the graph.
    pub communities: u32,
    /// How many nodes the import had.
    pub imported_nodes: u64,
    /// Features in a row.
    pub dim: u32,
    /// The type of each feature.
    pub dtype: Dtype,
    /// Whether an edge appears only in the neighbor list of `dst`, rather than in those of both ends.
    pub directed: bool,
    /// What becomes of repeated edges.
    pub repeats: Repeats,
    /// Set if edges and rows have times.
    pub timed: Option<Timed>,
    /// How many float32 attributes each edge has.
    pub attr_dim: u32,
    /// Whether each edge has an id of the user's.
    pub edge_ids: bool,
    /// Set if the nodes have string ids.
    pub names: Option<NameTable>,
}
shoal_wire::message! {
    Schema {
        1: graph, 2: partitions, 3: communities, 4: imported_nodes, 5: dim, 6: dtype, 7: directed,
        8: repeats, 9: timed, 10: attr_dim, 11: edge_ids, 12: names
    }
}

impl Schema {
    /// The most partitions that a graph may have.
    pub const MAX_PARTITIONS: u32 = 4096;
    /// The most communities that a partition may have.
    pub const MAX_COMMUNITIES: u32 = 256;

    /// The most nodes that a partition may hold at once. It is a little below `u32::MAX`, so that a
    /// count that goes slightly past it does not overflow.
    pub const MAX_PARTITION_NODES: u32 = u32::MAX - (1 << 16);

    /// An undirected graph that keeps repeated edges, and has no times or edge data.
    pub fn plain(graph: GraphId, partitions: u32, dim: u32, dtype: Dtype) -> Self {
        Self {
            graph,
            partitions,
            communities: 1,
            imported_nodes: 0,
            dim,
            dtype,
            directed: false,
            repeats: Repeats::Keep,
            timed: None,
            attr_dim: 0,
            edge_ids: false,
            names: None,
        }
    }

    /// The width of one edge's attributes.
    pub fn attr_bytes(&self) -> usize {
        self.attr_dim as usize * size_of::<f32>()
    }

    /// Whether edges have any of times, attributes and ids.
    pub fn has_edge_data(&self) -> bool {
        self.timed.is_some() || self.attr_dim > 0 || self.edge_ids
    }

    /// The earliest time that an edge can have in an epoch with this clock. Without a window, there
    /// is no such limit.
    pub fn horizon(&self, clock: Time) -> Time {
        self.timed.and_then(|it| it.window).map_or(Time::MIN, |window| clock.saturating_sub(window))
    }

    /// Whether a node is dropped once its row and all its edges have left the window.
    pub fn drops_idle(&self) -> bool {
        self.timed.is_some_and(|timed| timed.drop_idle && timed.window.is_some())
    }

    /// The width of one row.
    pub fn row_bytes(&self) -> usize {
        self.dim as usize * self.dtype.bytes()
    }

    /// The converter between this graph's handles and their partitions and row numbers.
    pub fn owners(&self) -> Owners {
        Owners::new(self.partitions)
    }

    /// Which of its partition's communities a node is in. The result is meaningless for a node that a
    /// write created, since only the import numbers rows by community.
    pub fn community_of(&self, node: Handle) -> u32 {
        (node.0 / u64::from(self.partitions) % u64::from(self.communities.max(1))) as u32
    }

    /// The partition that holds the directory's entry for `id`.
    pub fn shard_of(&self, id: NodeId) -> PartitionId {
        self.owners().shard_of(id)
    }
}

/// Turns handles into partitions and rows, and back, without dividing.
#[derive(Clone, Copy, Debug)]
pub struct Owners {
    partitions: u32,
    /// `u64::MAX / partitions`. For any handle `h`, the upper 64 bits of `(h + 1) * reciprocal` are
    /// exactly `h / partitions`.
    reciprocal: u64,
}

impl Owners {
    /// For a graph of this many partitions, at least one.
    pub fn new(partitions: u32) -> Self {
        Self { partitions, reciprocal: u64::MAX / u64::from(partitions) }
    }

    /// The partition that holds the directory's entry for `id`, which is chosen by a hash. The node
    /// itself may be in another partition.
    #[inline]
    pub fn shard_of(self, id: NodeId) -> PartitionId {
        PartitionId((((mix(id.0 as u64) >> 32) * u64::from(self.partitions)) >> 32) as u32)
    }

    /// The handle of a partition's row as a 32-bit *index*, or `None` if it is too large. Every
    /// imported node's handle must fit.
    #[inline]
    pub fn index_of(self, partition: PartitionId, row: u32) -> Option<u32> {
        Handle(u64::from(row) * u64::from(self.partitions) + u64::from(partition.0)).index()
    }

    /// The partition and row of an imported node.
    #[inline]
    pub fn split(self, index: u32) -> (PartitionId, u32) {
        let row = (((u128::from(index) + 1) * u128::from(self.reciprocal)) >> 64) as u32;
        (PartitionId(index - row * self.partitions), row)
    }

    /// The handle of a partition's row.
    #[inline]
    pub fn handle(self, partition: PartitionId, row: u64) -> Handle {
        Handle(row.saturating_mul(self.partitions.into()).saturating_add(partition.0.into()))
    }

    /// The partition and row of a node. A value above [`Handle::MAX`] gets a row that no partition
    /// has.
    #[inline]
    pub fn place(self, node: Handle) -> (PartitionId, u64) {
        let number = node.0.min(Handle::MAX.0 + 1);
        let row = (((u128::from(number) + 1) * u128::from(self.reciprocal)) >> 64) as u64;
        (PartitionId((number - row * u64::from(self.partitions)) as u32), row)
    }

    /// The partition that owns a node. For a placeholder that holds only an id ([`Handle::unlocated`]),
    /// it is the partition that has the id's directory entry.
    #[inline]
    pub fn of(self, node: Handle) -> PartitionId {
        if node <= Handle::MAX {
            return self.place(node).0;
        }
        match (node.unlocated_id(), node.unborn_place()) {
            (Some(id), _) => self.shard_of(id),
            (_, Some((partition, _))) if partition.0 < self.partitions => partition,
            _ => PartitionId(0),
        }
    }
}
