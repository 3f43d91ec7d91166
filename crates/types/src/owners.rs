//! From a handle to its partition and row number, and back.

use crate::{Handle, NodeId, PartitionId, mix};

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

    /// The handle of a partition's row as a 32-bit *index*, or `None` if it is too large. The importer's
    /// plan holds handles so.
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
