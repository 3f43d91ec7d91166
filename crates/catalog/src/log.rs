//! The log of epochs: which writes each epoch holds, in order, and which partitions they touch.
//!
//! A replica's contents depend only on this log and on the stored parts that it names. Old records are
//! removed (*cut*) once the replicas have them in their checkpoints. For each partition the log
//! remembers the last removed epoch that changed it. So a replica whose partition gets no writes can
//! tell that it has missed nothing, however old its checkpoint is, and never has to write a new one.
//!
//! A partition that has lost its majority cannot save its last writes, so their records must stay. Later
//! writes to the other partitions are then removed from behind them, which *thins* the log. The same
//! table says how far: a write is gone once it is at or before the last removed epoch of every partition
//! that it touches. So a mirror thins its log from that table alone, and [`Log::covers`] means the same
//! whether the log has gaps or not.

use std::cmp::Ordering::{Greater, Less};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_types::dating::Dating;
use shoal_types::{Epoch, PartitionId, Position, Settlement};

use crate::{PartitionSet, State, Time, WriteId};

/// One committed write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteRecord {
    /// The name of its parts.
    pub write: WriteId,
    /// Its place in the order of all writes.
    pub position: Position,
    /// The partitions that have a part.
    pub partitions: PartitionSet,
    /// The graph's clock just before this write, if the graph has times. Nothing in the write
    /// became known earlier than this.
    pub clock: Option<shoal_types::Time>,
    /// The row numbers of the write's new nodes, and the handles of those that it was ready to create
    /// but that existed already, for each type that has any.
    pub nodes: Vec<Settlement>,
    /// The latest time that the graph had been given before this write, which is that of what the write has without
    /// a time. From format version 13 on.
    pub latest: Option<shoal_types::Time>,
    /// Whether feeds were declared. From that version on too.
    pub has_feeds: bool,
    /// See [`Dating::reached`].
    pub reached: Option<shoal_types::Time>,
    /// Set if it is a step of an erasure. Its epoch then has no other write.
    pub erased: Option<crate::ErasedIds>,
    /// If its writer is a feed that was behind the clock, the time that this had reached. It is no earlier than [`EpochRecord::floor`].
    pub floor: Option<shoal_types::Time>,
}
shoal_wire::message! {
    WriteRecord { 1: write, 2: position, 3: partitions, 4: clock, 5: nodes, 6: latest, 7: has_feeds, 60: reached, 1280: erased, 1430: floor }
}

impl WriteRecord {
    /// What dates its records, in a graph with times. From format version 13 on.
    pub fn dating(&self) -> Option<Dating> {
        let &Self { has_feeds, reached, .. } = self;
        Some(Dating { clock: self.clock?, latest: self.latest?, has_feeds, reached })
    }
}

/// One epoch after the import.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochRecord {
    /// The epoch.
    pub epoch: Epoch,
    /// When it was committed.
    pub at: Time,
    /// In commit order. There is at least one, unless the epoch only moves the clock or changes the groups of features.
    pub writes: Vec<WriteRecord>,
    /// The graph's clock at the end of this epoch, if the epoch moved it.
    pub new_clock: Option<shoal_types::Time>,
    /// The least time that all feeds had reached by then, if the clock had gone on without one that was idle.
    pub floor: Option<shoal_types::Time>,
}
shoal_wire::message! { EpochRecord { 1: epoch, 2: at, 3: writes, 4: new_clock, 1430: floor } }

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

    /// The partitions that this epoch changes, in a graph with `of` partitions.
    pub(crate) fn partitions(&self, of: u32) -> PartitionSet {
        let all = (0..if self.new_clock.is_some() { of } else { 0 }).map(PartitionId);
        let mut changed = PartitionSet::from_iter(all);
        self.writes.iter().for_each(|write| changed.add_all(&write.partitions));
        changed
    }
}

/// The epochs after [`Log::base`]. Records and writes may be missing up to [`Log::thinned`], and none
/// is after that. A clone shares its records.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Log {
    pub(crate) base: Epoch,
    pub(crate) records: imbl::Vector<Arc<EpochRecord>>,
    /// For each partition, the last epoch that changed it and that its replicas can no longer count on.
    pub(crate) last_cut: Arc<BTreeMap<PartitionId, Epoch>>,
}
shoal_wire::message! { Log { 1: base, 2: records, 3: last_cut } }

impl Log {
    /// The epoch up to which the log holds nothing: the import, or the last that was cut.
    pub fn base(&self) -> Epoch {
        self.base
    }

    /// The epoch after which the log holds everything. It is the base unless the log has been thinned.
    pub fn thinned(&self) -> Epoch {
        self.last_cut.values().copied().fold(self.base, Epoch::max)
    }

    /// The newest epoch. Thinning never removes its record.
    pub(crate) fn newest(&self) -> Epoch {
        self.records.back().map_or(self.base, |record| record.epoch)
    }

    /// How many epochs have a record.
    pub fn epochs(&self) -> usize {
        self.records.len()
    }

    /// Whether the log holds every write to `partition` after `applied`. If not, a replica at that
    /// epoch must copy a peer's files.
    pub fn covers(&self, partition: PartitionId, applied: Epoch) -> bool {
        self.last_cut.get(&partition).is_none_or(|&cut| cut <= applied)
    }

    /// The records after `epoch` that the log holds, in order. Some may have been removed, and
    /// [`Log::covers`] says whether a partition has missed a write that way.
    pub fn after(&self, epoch: Epoch) -> impl Iterator<Item = &Arc<EpochRecord>> + '_ {
        (self.count_through(epoch)..self.records.len()).map(|index| &self.records[index])
    }

    /// How many records there are up to this epoch.
    fn count_through(&self, epoch: Epoch) -> usize {
        // Counting back from the newest record is enough unless there is a gap after the epoch.
        let later = self.newest().0.saturating_sub(epoch.max(self.base).0);
        let count = self.records.len().saturating_sub(later as usize);
        if self.records.get(count).is_none_or(|next| next.epoch > epoch) {
            return count;
        }
        let found = self.records.binary_search_by(|record| record.epoch.cmp(&epoch));
        found.map_or_else(|count| count, |index| index + 1)
    }

    /// The record of one epoch, if the log holds it.
    pub fn record(&self, epoch: Epoch) -> Option<&EpochRecord> {
        let last = self.records.get(self.count_through(epoch).checked_sub(1)?)?;
        (last.epoch == epoch).then_some(last)
    }

    /// The graph's clock just before the first write in the log that was committed at the catalog time
    /// `at` or later.
    pub fn clock_since(&self, at: Time) -> Option<shoal_types::Time> {
        let first =
            self.records.binary_search_by(|record| record.at.cmp(&at)).unwrap_or_else(|it| it);
        (first..self.records.len()).find_map(|index| self.records[index].writes.first()?.clock)
    }

    /// A time that all feeds have reached, be they idle or not. Without feeds, the clock has.
    pub fn floor(&self) -> shoal_types::Time {
        let newest = self.records.back();
        let floor =
            newest.and_then(|it| it.floor.or(it.new_clock).or_else(|| it.writes.last()?.clock));
        floor.unwrap_or(shoal_types::Time::MIN)
    }

    /// The last epoch in the log that is at least `age` old at the catalog time `now`, or else the base.
    pub fn last_as_old_as(&self, age: Duration, now: Time) -> Epoch {
        let order = |it: &Arc<EpochRecord>| if now.since(it.at) >= age { Less } else { Greater };
        let count = self.records.binary_search_by(order).unwrap_or_else(|count| count);
        count.checked_sub(1).map_or(self.base, |last| self.records[last].epoch)
    }

    /// Drops the oldest record. `partitions` is the graph's number of partitions.
    pub(crate) fn cut(&mut self, partitions: u32) {
        let Some(record) = self.records.pop_front() else { return };
        self.base = record.epoch;
        record
            .partitions(partitions)
            .iter()
            .for_each(|partition| self.note_cut(partition, record.epoch));
    }

    /// Notes that the log no longer has to keep a partition's writes up to this epoch.
    pub(crate) fn note_cut(&mut self, partition: PartitionId, epoch: Epoch) {
        let last = Arc::make_mut(&mut self.last_cut).entry(partition).or_default();
        *last = epoch.max(*last);
    }

    /// For each of so many partitions, the last epoch whose writes the log no longer has to keep.
    pub(crate) fn last_cuts(&self, partitions: usize) -> Vec<Epoch> {
        let last = |partition| self.last_cut.get(&partition).copied().unwrap_or_default();
        (0..partitions as u32).map(PartitionId).map(last).collect()
    }
}

impl State {
    /// Removes the writes that no partition can count on any more, from wherever they are in the log.
    ///
    /// A record that is left without writes stays only if it moves the clock, which every replica keeps.
    /// Such a record goes too once its epochs have expired and the next one only moves the clock further,
    /// since nothing can then read or depend on the clock in between.
    pub(crate) fn thin_log(&mut self) {
        let (thinned, pinned) = (self.log.thinned(), self.pinned());
        let last_cuts = self.log.last_cuts(self.layout.placements().len());
        let mut kept = Vec::<Arc<EpochRecord>>::new();
        for _ in 0..self.log.count_through(thinned) {
            let Some(mut record) = self.log.records.pop_front() else { break };
            let epoch = record.epoch;
            let is_needed = |write: &WriteRecord| {
                write.partitions.iter().any(|it| last_cuts.get(it.index()) < Some(&epoch))
            };
            if !record.writes.iter().all(is_needed) {
                let writes = record.writes.iter().filter(|it| is_needed(it)).cloned().collect();
                record = Arc::new(EpochRecord { writes, ..*record });
            }
            if record.writes.is_empty() && record.new_clock.is_none() {
                continue;
            }
            if record.writes.is_empty() && epoch <= self.horizon {
                let is_pinned_from = |first| pinned.iter().any(|pin| (first..epoch).contains(pin));
                kept.pop_if(|last| last.writes.is_empty() && !is_pinned_from(last.epoch));
            }
            kept.push(record);
        }
        kept.into_iter().rev().for_each(|record| self.log.records.push_front(record));
    }
}
