//! The log of epochs: which writes each epoch holds, in order, and which partitions they touch.
//!
//! A replica's contents depend only on this log and on the stored parts that it names. Old records are
//! removed (*cut*) once the replicas have them in their checkpoints. For each partition the log
//! remembers the last removed epoch that changed it. So a replica whose partition gets no writes can
//! tell that it has missed nothing, however old its checkpoint is, and never has to write a new one.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_types::{Epoch, PartitionId, Position, Settlement};

use crate::{Time, WriteId};

/// A set of partitions, stored as a bitmap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionSet(Vec<u8>);

impl PartitionSet {
    /// Whether the set holds this partition.
    pub fn contains(&self, partition: PartitionId) -> bool {
        self.0.get(partition.index() / 8).is_some_and(|byte| byte >> (partition.0 % 8) & 1 == 1)
    }

    /// The partitions, ascending.
    pub fn iter(&self) -> impl Iterator<Item = PartitionId> + '_ {
        (0..self.0.len() as u32 * 8).map(PartitionId).filter(|&partition| self.contains(partition))
    }
}

impl FromIterator<PartitionId> for PartitionSet {
    fn from_iter<I: IntoIterator<Item = PartitionId>>(partitions: I) -> Self {
        let mut bytes = Vec::new();
        for partition in partitions {
            bytes.resize(bytes.len().max(partition.index() / 8 + 1), 0);
            bytes[partition.index() / 8] |= 1 << (partition.0 % 8);
        }
        Self(bytes)
    }
}

/// One committed write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteRecord {
    /// The name of its parts.
    pub write: WriteId,
    /// Its place in the order of all writes.
    pub position: Position,
    /// The partitions that have a part.
    pub partitions: PartitionSet,
    /// The graph's clock just before this write, if the graph has times. Any earlier time in the write
    /// is replaced by this one.
    pub clock: Option<shoal_types::Time>,
    /// The row numbers of the write's new nodes, and the handles of those that it was ready to create
    /// but that existed already.
    pub nodes: Settlement,
}

/// One epoch after the import.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochRecord {
    /// The epoch.
    pub epoch: Epoch,
    /// When it was committed.
    pub at: Time,
    /// In commit order. There is at least one, unless the epoch only moves the clock.
    pub writes: Vec<WriteRecord>,
    /// The graph's clock at the end of this epoch, if the epoch moved it.
    pub new_clock: Option<shoal_types::Time>,
}

impl EpochRecord {
    /// The writes that have a part for this partition, in commit order.
    pub fn writes_to(&self, partition: PartitionId) -> impl Iterator<Item = WriteId> + '_ {
        self.writes
            .iter()
            .filter(move |write| write.partitions.contains(partition))
            .map(|write| write.write)
    }

    /// Whether a replica of this partition must apply the epoch. An epoch that moves the graph's clock
    /// changes all partitions, since every replica keeps the clock.
    pub fn changes(&self, partition: PartitionId) -> bool {
        self.new_clock.is_some() || self.writes_to(partition).next().is_some()
    }

    /// The partitions that this epoch changes, in a graph with `of` partitions. Some may be given more
    /// than once.
    pub(crate) fn partitions(&self, of: u32) -> impl Iterator<Item = PartitionId> + '_ {
        let all = (0..if self.new_clock.is_some() { of } else { 0 }).map(PartitionId);
        all.chain(self.writes.iter().flat_map(|write| write.partitions.iter()))
    }
}

/// The epochs after [`Log::base`], without a gap. A clone shares its records.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Log {
    pub(crate) base: Epoch,
    pub(crate) records: imbl::Vector<Arc<EpochRecord>>,
    /// For each partition, the last epoch up to `base` that changed it.
    pub(crate) last_cut: Arc<BTreeMap<PartitionId, Epoch>>,
}

impl Log {
    /// The last epoch that the log does not hold: the import, or the last that was cut.
    pub fn base(&self) -> Epoch {
        self.base
    }

    /// The newest epoch.
    pub(crate) fn newest(&self) -> Epoch {
        Epoch(self.base.0 + self.records.len() as u64)
    }

    /// Whether the log holds every write to `partition` after `applied`. If not, a replica at that
    /// epoch must copy a peer's files.
    pub fn covers(&self, partition: PartitionId, applied: Epoch) -> bool {
        self.last_cut.get(&partition).is_none_or(|&cut| cut <= applied)
    }

    /// The records after `epoch` that the log holds, in order. The first may be later than the next
    /// epoch, if older records have been removed. [`Log::covers`] says whether a partition has missed a
    /// write that way.
    pub fn after(&self, epoch: Epoch) -> impl Iterator<Item = &Arc<EpochRecord>> + '_ {
        let skipped = epoch.0.saturating_sub(self.base.0).min(self.records.len() as u64);
        (skipped as usize..self.records.len()).map(|index| &self.records[index])
    }

    /// The record of one epoch, if the log holds it.
    pub fn record(&self, epoch: Epoch) -> Option<&EpochRecord> {
        self.records.get(epoch.0.checked_sub(self.base.0 + 1)? as usize).map(Arc::as_ref)
    }

    /// The graph's clock just before the first write in the log that was committed at the catalog time
    /// `at` or later.
    pub fn clock_since(&self, at: Time) -> Option<shoal_types::Time> {
        let first =
            self.records.binary_search_by(|record| record.at.cmp(&at)).unwrap_or_else(|it| it);
        (first..self.records.len()).find_map(|index| self.records[index].writes.first()?.clock)
    }

    /// Drops the oldest record. `partitions` is the graph's number of partitions.
    pub(crate) fn cut(&mut self, partitions: u32) {
        let Some(record) = self.records.pop_front() else { return };
        self.base = record.epoch;
        Arc::make_mut(&mut self.last_cut)
            .extend(record.partitions(partitions).map(|partition| (partition, record.epoch)));
    }
}
