//! The saves that the log has ordered, which make the replicas of a partition write the same files.
//!
//! Any replica may propose a save. It takes its place just after the newest epoch, with the retention of that
//! moment. A mirror hears of it no later than of the next epoch, so no replica can have passed it unawares. It
//! makes no epoch, and the catalog does not know what its work is.
//!
//! A replica that misses a save loses no write. It only ends up with other files than its peers, and copies
//! theirs. So saves may be forgotten without asking anyone.

use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, Vector};
use shoal_types::{Epoch, PartitionId};
use shoal_wire::{Malformed, Wire};

use crate::Time;

/// A save is remembered for at least this long, and then for as long as the log has its epoch.
const LEAST_AGE: Duration = Duration::from_secs(60);
const MOST_AGE: Duration = Duration::from_secs(20 * 60);
/// About this much is remembered at most, so that a mirror can get all of it in one message.
const MOST_BYTES: usize = 4 << 20;

/// One save of one partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Save {
    /// The partition.
    pub partition: PartitionId,
    /// It must be above those of the partition's earlier saves. So of two replicas that propose the next save,
    /// only the first is heard.
    pub number: u64,
    /// What the replicas do after their checkpoints, in their own encoding.
    pub work: Vec<u8>,
}
shoal_wire::message! { Save { 1: partition, 2: number, 3: work } }

/// The saves that one command has ordered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SaveRecord {
    pub(crate) revision: u64,
    pub(crate) at: Time,
    /// The epoch that is to be saved.
    pub epoch: Epoch,
    /// The oldest epoch that was retained then.
    pub horizon: Epoch,
    /// The epochs that were pinned. Before format 14, only those before the horizon are listed.
    pub pins: Vec<Epoch>,
    /// Whether replicas also save the times that earlier epochs had, as from format 14 on.
    pub saves_former: bool,
    pub(crate) saves: Vec<Save>,
}
shoal_wire::message! { SaveRecord { 1: revision, 2: at, 3: epoch, 4: horizon, 5: pins, 6: saves, 70: saves_former } }

impl SaveRecord {
    fn bytes(&self) -> usize {
        32 + 8 * self.pins.len() + self.saves.iter().map(|save| 16 + save.work.len()).sum::<usize>()
    }
}

/// The recent saves of a graph. A clone is cheap.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Saves {
    /// Oldest first.
    records: Vector<Arc<SaveRecord>>,
    /// Each save's record and its place there, by partition and number.
    index: OrdMap<(PartitionId, u64), (Arc<SaveRecord>, usize)>,
    bytes: usize,
}

impl Saves {
    /// The first save of a partition with a number above `last`.
    pub fn after(&self, partition: PartitionId, last: u64) -> Option<(&SaveRecord, &Save)> {
        let (_, (record, at)) = self.index.get_next(&(partition, last.checked_add(1)?))?;
        Some((&**record, &record.saves[*at])).filter(|(_, save)| save.partition == partition)
    }

    pub(crate) fn push(&mut self, record: Arc<SaveRecord>) {
        for (at, save) in record.saves.iter().enumerate() {
            self.index.insert((save.partition, save.number), (record.clone(), at));
        }
        self.bytes += record.bytes();
        self.records.push_back(record);
    }

    /// Forgets the old saves. `base` is that of the log.
    pub(crate) fn expire(&mut self, now: Time, base: Epoch) {
        self.forget_while(|record, bytes| {
            let kept_for = if record.epoch < base { LEAST_AGE } else { MOST_AGE };
            now.since(record.at) > kept_for || bytes > MOST_BYTES
        });
    }

    /// For a mirror at this revision, the first revision whose saves are remembered, and the records that it lacks.
    pub(crate) fn update_for(&self, revision: u64) -> (u64, Vec<Arc<SaveRecord>>) {
        let lacking = self.records.iter().rev().take_while(|record| record.revision > revision);
        let first = self.records.front().map_or(u64::MAX, |record| record.revision);
        (first, Vec::from_iter(lacking.cloned()).into_iter().rev().collect())
    }

    pub(crate) fn absorb(&mut self, (first, records): (u64, Vec<Arc<SaveRecord>>)) {
        self.forget_while(|record, _| record.revision < first);
        let known = self.records.back().map_or(0, |record| record.revision);
        records.into_iter().filter(|it| it.revision > known).for_each(|record| self.push(record));
    }

    /// `is_old` is given the oldest record and the size of all. The records of one revision go together.
    fn forget_while(&mut self, is_old: impl Fn(&SaveRecord, usize) -> bool) {
        let mut revision = None;
        while let Some(record) = self.records.front()
            && (revision == Some(record.revision) || is_old(record, self.bytes))
        {
            revision = Some(record.revision);
            for save in &record.saves {
                self.index.remove(&(save.partition, save.number));
            }
            self.bytes -= record.bytes();
            self.records.pop_front();
        }
    }
}

impl Wire for Saves {
    fn put(&self, out: &mut Vec<u8>) {
        self.records.put_field(1, out);
    }

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        shoal_wire::take_fields!(bytes, 1: records);
        let mut saves = Self::default();
        saves.absorb((0, records));
        Ok(saves)
    }
}
