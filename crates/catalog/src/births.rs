//! Gives each new node a row number.
//!
//! A gateway chooses a partition for each node that its write creates, and the catalog assigns that
//! partition's next row numbers when it commits the write. Which nodes are new is decided in `races`.

use shoal_types::{Handle, PartitionId, Schema};

use crate::Refusal;

/// For each partition, how many row numbers have been given out.
#[derive(Clone, Default)]
pub(crate) struct Register {
    rows: Vec<u64>,
}
shoal_wire::message! { Register { 1: rows } }

impl Register {
    /// Begins the records for an import whose partitions have these numbers of nodes.
    pub fn new(rows: Vec<u64>) -> Self {
        Self { rows }
    }

    /// Checks that each partition has enough row numbers left for its new nodes.
    pub fn check_room(
        &self,
        counts: &[(PartitionId, u32)],
        schema: &Schema,
    ) -> Result<(), Refusal> {
        for &(partition, count) in counts {
            let rows =
                self.rows.get(partition.index()).map(|rows| rows.saturating_add(count.into()));
            if rows.is_none_or(|rows| rows > most_rows(schema)) {
                return Err(Refusal::NoMoreRows(partition.0));
            }
        }
        Ok(())
    }

    /// Assigns row numbers, and returns the first in each partition. The caller has checked that there
    /// is room.
    pub fn give_rows(&mut self, counts: &[(PartitionId, u32)]) -> Vec<(PartitionId, u64)> {
        let give = |&(partition, count): &(PartitionId, u32)| {
            let rows = &mut self.rows[partition.index()];
            (partition, std::mem::replace(rows, *rows + u64::from(count)))
        };
        counts.iter().map(give).collect()
    }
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
