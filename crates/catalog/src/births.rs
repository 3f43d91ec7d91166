//! Gives each new node a row number.
//!
//! A gateway chooses a partition for each node that its write creates, and the catalog assigns that
//! partition's next row numbers of the node's type when it commits the write. Which nodes are new is decided in `races`.

use shoal_types::{Handle, PartitionId, Schema, TableId};

use crate::{ImportedPartition, Refusal};

/// For each type in the schema's order, and each partition, how many row numbers have been given out.
#[derive(Clone, Default)]
pub(crate) struct Register {
    rows: Vec<u64>,
}
shoal_wire::message! { Register { 1: rows } }

impl Register {
    /// Begins the records for an import of this many types.
    pub fn new(types: usize, partitions: &[ImportedPartition]) -> Self {
        let of_type = |at| partitions.iter().map(move |it| it.nodes.get(at).copied().unwrap_or(0));
        Self { rows: (0..types).flat_map(of_type).collect() }
    }

    /// Begins the records for the types that have been added.
    pub fn grow(&mut self, schema: &Schema) {
        self.rows.resize(schema.node_types.len() * schema.partitions as usize, 0);
    }

    /// The inverse of [`Register::counts`].
    pub fn of_counts(counts: impl Iterator<Item = u64>) -> Self {
        Self { rows: counts.collect() }
    }

    /// Every count, with its place.
    pub fn counts(&self) -> impl Iterator<Item = (u32, u64)> {
        let Self { rows } = self;
        (0..).zip(rows.iter().copied())
    }

    /// Checks that each partition has enough row numbers left for its new nodes of a type.
    pub fn check_room(
        &self,
        nodes: TableId,
        counts: &[(PartitionId, u32)],
        schema: &Schema,
    ) -> Result<(), Refusal> {
        for &(partition, count) in counts {
            let rows = place(nodes, partition, schema).and_then(|at| self.rows.get(at));
            if rows.is_none_or(|rows| rows.saturating_add(count.into()) > most_rows(schema)) {
                return Err(Refusal::NoMoreRows(partition.0));
            }
        }
        Ok(())
    }

    /// Assigns row numbers, and returns the first in each partition. The caller has checked that there
    /// is room.
    pub fn give_rows(
        &mut self,
        nodes: TableId,
        counts: &[(PartitionId, u32)],
        schema: &Schema,
    ) -> Vec<(PartitionId, u64)> {
        let give = |&(partition, count): &(PartitionId, u32)| {
            let rows = &mut self.rows[place(nodes, partition, schema)?];
            Some((partition, std::mem::replace(rows, *rows + u64::from(count))))
        };
        counts.iter().filter_map(give).collect()
    }
}

fn place(nodes: TableId, partition: PartitionId, schema: &Schema) -> Option<usize> {
    let of_type = schema.node_types.iter().position(|it| it.table == nodes)?;
    (partition.0 < schema.partitions)
        .then(|| of_type * schema.partitions as usize + partition.index())
}

/// The most row numbers that a partition can give out.
fn most_rows(schema: &Schema) -> u64 {
    let of_handles = Handle::MAX.0 / u64::from(schema.partitions);
    if schema.drops_idle() {
        of_handles
    } else {
        of_handles.min(Schema::MAX_PARTITION_NODES.into())
    }
}
