//! Gives each new node a row number.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_types::{Epoch, Handle, NodeId, PartitionId};

use crate::old::catalog::{Refusal, Time, WriteId};
use crate::old::schema::Schema;

/// How long created ids are remembered. A gateway may look up its nodes at a replica that is behind,
/// and this is much longer than a serving replica is ever expected to be behind.
pub const MEMORY: Duration = Duration::from_secs(10);
/// The most ids that are remembered. A write that looked up its nodes before a forgotten id was created
/// must look them up again.
pub const MOST_IDS: usize = 1 << 22;

/// The nodes that one write creates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Births {
    /// Their ids, ascending. A large write announces its smallest ids in
    /// earlier commands, and those are left out here.
    pub ids: Arc<Vec<NodeId>>,
    /// How many of them go to each partition that gets any, by ascending partition.
    pub counts: Vec<(PartitionId, u32)>,
    /// An epoch at which none of them existed.
    pub looked: Epoch,
}

#[derive(Clone, Serialize, Deserialize)]
struct Created {
    epoch: Epoch,
    at: Time,
    ids: Arc<Vec<NodeId>>,
}

/// What the catalog records in order to create nodes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Register {
    /// For each partition, how many row numbers have been given out.
    pub rows: Vec<u64>,
    /// The ids that large writes have announced ahead of their commits, by write and by the number of
    /// the announcement.
    #[serde(deserialize_with = "crate::old::catalog::decode_map")]
    announced: imbl::OrdMap<(WriteId, u32), Arc<Vec<NodeId>>>,
    /// The ids that recent commits created, oldest first.
    recent: imbl::Vector<Created>,
    recent_ids: usize,
    /// The last epoch whose ids have been forgotten.
    forgotten: Epoch,
}

impl Register {
    /// Begins the records for an import whose partitions have these numbers of nodes.
    pub fn new(rows: Vec<u64>) -> Self {
        Self { rows, ..Self::default() }
    }

    pub fn announce(&mut self, write: WriteId, piece: u32, ids: &Arc<Vec<NodeId>>) {
        self.announced.insert((write, piece), ids.clone());
    }

    /// Puts together all the new nodes of a write that is being committed, including the ids that were
    /// sent ahead of the commit.
    pub fn complete(&mut self, write: WriteId, births: &Births) -> Births {
        let pieces = (0..).map_while(|piece| self.announced.remove(&(write, piece)));
        let pieces = Vec::from_iter(pieces.chain([births.ids.clone()]));
        let ids = pieces.iter().flat_map(|piece| piece.iter().copied()).collect();
        Births { ids: Arc::new(ids), ..births.clone() }
    }

    /// Whether the nodes can be created now.
    pub fn check(&self, births: &Births, schema: &Schema) -> Result<(), Refusal> {
        let count: u64 = births.counts.iter().map(|&(_, count)| u64::from(count)).sum();
        if count != births.ids.len() as u64
            || !births.counts.is_sorted_by(|a, b| a.0 < b.0)
            || !births.ids.is_sorted_by(|a, b| a < b)
        {
            return Err(Refusal::Invalid(
                "the counts of the write's new nodes do not match their ids".into(),
            ));
        }
        self.check_room(&births.counts, schema)?;
        let mut since = self.recent.iter().rev().take_while(|it| it.epoch > births.looked);
        let is_stale = count > 0
            && (births.looked < self.forgotten || since.any(|it| share_any(&it.ids, &births.ids)));
        if is_stale { Err(Refusal::NodesChanged) } else { Ok(()) }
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

    /// Creates nodes that have passed the check, and returns the first new row number in each of their
    /// partitions.
    pub fn add(&mut self, births: &Births, epoch: Epoch, now: Time) -> Vec<(PartitionId, u64)> {
        if !births.ids.is_empty() {
            self.recent.push_back(Created { epoch, at: now, ids: births.ids.clone() });
            self.recent_ids += births.ids.len();
        }
        self.give_rows(&births.counts)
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

    /// Forgets old ids, and the announcements of writes that can no longer commit. Those are the writes
    /// that began before the catalog time `fence`.
    pub fn expire(&mut self, now: Time, fence: Time) {
        while self.announced.get_min().is_some_and(|((write, _), _)| write.begun < fence) {
            self.announced = self.announced.without_min().1;
        }
        while let Some(oldest) = self.recent.front()
            && (now.since(oldest.at) > MEMORY || self.recent_ids > MOST_IDS)
        {
            self.recent_ids -= oldest.ids.len();
            self.forgotten = oldest.epoch;
            self.recent.pop_front();
        }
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

fn share_any(a: &[NodeId], b: &[NodeId]) -> bool {
    let (fewer, more) = if a.len() < b.len() { (a, b) } else { (b, a) };
    fewer.iter().any(|id| more.binary_search(id).is_ok())
}
