//! Whether a node is alive, and what became of the nodes that a write might have created.

use serde::{Deserialize, Serialize};

use crate::{Handle, Owners, PartitionId, Schema, Time};

/// Whether a node whose latest row or edge has the time `active` is alive in a window that begins at
/// `horizon`. The node's owner, the directory and the catalog all decide it with this function.
///
/// In a graph that keeps idle nodes, `active` is [`Time::MAX`] or `horizon` is [`Time::MIN`].
#[inline(always)]
pub fn is_alive(active: Time, horizon: Time) -> bool {
    active >= horizon
}

/// The handles that the catalog gave to a write's new nodes when it committed the write. The write
/// itself refers to them by [placeholders](Handle::unborn).
///
/// Nodes that turned out to exist already keep their handles. The others get the next row numbers of
/// their partitions, in the order of their placeholders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Pairs", into = "Pairs")]
pub struct Settlement {
    /// The first row that the write got in each partition where it created nodes, by ascending partition.
    pub first_rows: Vec<(PartitionId, u64)>,
    /// The handle and the place of each node that existed already, by ascending partition and then place.
    pub existing: Vec<(Handle, u32)>,
}
shoal_wire::message! { Settlement { 1: first_rows, 2: existing } }

impl Settlement {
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

/// The encoded form of a [`Settlement`], as one list of pairs. The first rows come first. Then come the
/// existing nodes, with [`Schema::MAX_PARTITIONS`] added to their places to tell them apart. A
/// settlement without existing nodes thus has the same bytes as in format version 8.
#[derive(Serialize, Deserialize)]
struct Pairs(Vec<(u32, u64)>);

impl From<Settlement> for Pairs {
    fn from(Settlement { first_rows, existing }: Settlement) -> Self {
        let rows = first_rows.into_iter().map(|(partition, row)| (partition.0, row));
        let node = |(node, place): (Handle, u32)| (Schema::MAX_PARTITIONS + place, node.0);
        Self(rows.chain(existing.into_iter().map(node)).collect())
    }
}

impl From<Pairs> for Settlement {
    fn from(Pairs(pairs): Pairs) -> Self {
        let mut settlement = Self::default();
        for (first, second) in pairs {
            match first.checked_sub(Schema::MAX_PARTITIONS) {
                None => settlement.first_rows.push((PartitionId(first), second)),
                Some(place) => settlement.existing.push((Handle(second), place)),
            }
        }
        settlement
    }
}
