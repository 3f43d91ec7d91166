//! Whether a node is alive, and what became of the nodes that a write might have created.

use crate::{Handle, Owners, PartitionId, TableId, Time};

/// Whether a node whose latest row or edge has the time `active` is alive in a window that begins at
/// `horizon`. The node's owner, the directory and the catalog all decide it with this function.
///
/// In a graph that keeps idle nodes, `active` is [`Time::MAX`] or `horizon` is [`Time::MIN`].
#[inline(always)]
pub fn is_alive(active: Time, horizon: Time) -> bool {
    active >= horizon
}

/// The handles that the catalog gave to a write's new nodes of one type when it committed the write. The write
/// itself refers to them by [placeholders](Handle::unborn).
///
/// Nodes that turned out to exist already keep their handles. The others get the next row numbers of
/// their partitions, in the order of their placeholders.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Settlement {
    /// The type.
    pub table: TableId,
    /// The first row that the write got in each partition where it created nodes, by ascending partition.
    pub first_rows: Vec<(PartitionId, u64)>,
    /// The handle and the place of each node that existed already, by ascending partition and then place.
    pub existing: Vec<(Handle, u32)>,
}
shoal_wire::message! { Settlement { 1: first_rows, 2: existing, 3: table } }

impl Settlement {
    /// A type's settlement among those of a write. It is empty if the write had no unborn node of that type.
    pub fn of(all: &[Self], table: TableId) -> &Self {
        static NONE: Settlement =
            Settlement { table: TableId::NODES, first_rows: Vec::new(), existing: Vec::new() };
        all.iter().find(|it| it.table == table).unwrap_or(&NONE)
    }

    /// Whether the write had no unborn nodes.
    pub fn is_empty(&self) -> bool {
        self.first_rows.is_empty() && self.existing.is_empty()
    }

    /// Whether `node` is unborn, and stands in for a node that existed already.
    pub fn existed(&self, node: Handle, owners: Owners) -> bool {
        node.unborn_place().is_some_and(|unborn| self.search(unborn, owners).is_ok())
    }

    /// The handle that an unborn node got. Any other handle stays as it is.
    #[inline]
    pub fn handle(&self, node: Handle, owners: Owners) -> Handle {
        let settled = |(partition, place): (PartitionId, u32)| {
            let end = match self.search((partition, place), owners) {
                Ok(at) => return Some(self.existing[at].0),
                Err(end) => end,
            };
            let start = self.existing.partition_point(|&(node, _)| owners.of(node) < partition);
            let earlier_births = u64::from(place).checked_sub(end.checked_sub(start)? as u64)?;
            let at = self.first_rows.binary_search_by_key(&partition, |&(it, _)| it).ok()?;
            Some(owners.handle(partition, self.first_rows[at].1.saturating_add(earlier_births)))
        };
        node.unborn_place().and_then(settled).unwrap_or(node)
    }

    fn search(&self, unborn: (PartitionId, u32), owners: Owners) -> Result<usize, usize> {
        self.existing.binary_search_by_key(&unborn, |&(node, place)| (owners.of(node), place))
    }
}
