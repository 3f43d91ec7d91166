//! Saves a partition's nodes.
//!
//! The import writes the ids and the directory of its nodes once. Three more files hold the rest as of
//! one epoch. Two have a [`Life`] for each node, which is its id, its handle, and when it was created
//! and last written to: one file for the nodes in the slots, and one for those in this partition's
//! share of the directory. The third is the *timeline*, which has the clock and the number of nodes at
//! each epoch.
//!
//! A graph with times may have more: when each node was [created](super::created), the activity that
//! [earlier epochs had](crate::former), and the files of its [tables of times](crate::time::tables).
//!
//! Compaction rewrites these from time to time, as it does the stripes, and the lives of a large partition by
//! [range](super::ranges). What came later is in the replica's log.

use std::ops::Range;

use zerocopy::IntoBytes;

use super::created::CreatedWriter;
use super::frozen::Frozen;
use super::life::{Life, Readable};
use super::slots::VACANT;
use super::timeline::Moment;
use super::{Nodes, When};
use crate::disk::folder::{FileEntry, FileSet, Kind};
use crate::disk::items::save_items;
use crate::{Epoch, StoreError, Time};

/// So many slots are written at a time.
const TOGETHER: usize = 4096;

/// The kinds of file that compaction replaces.
pub(crate) const KINDS: [Kind; 12] = [
    Kind::Slots,
    Kind::Created,
    Kind::CreatedSooner,
    Kind::Names,
    Kind::Timeline,
    Kind::Ahead,
    Kind::RowTimes,
    Kind::Waiting,
    Kind::Dates,
    Kind::Holes,
    Kind::Erased,
    Kind::Former,
];

impl Nodes {
    /// Writes some slots as of the epoch of `set`, which must be the epoch that `self` is at. `created_at` gives
    /// the time of a slot's creation at that epoch. `pace` is told each amount written, and may sleep.
    pub fn save_slots(
        &self,
        (slots, frozen): (Range<u32>, &Frozen),
        created_at: impl Fn(u32, &When) -> Time,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(), StoreError> {
        let set = &set.of_table(self.of_type);
        let life_in = |slot| {
            let id = self.slots.id(slot);
            match self.drops_idle.then(|| self.slots.life(slot)) {
                // The slot was vacant at that epoch, and may have been used since.
                Some(life) if life.born > set.epoch => VACANT,
                Some(life) => Life { id, ..life },
                None => Life { id, active: Time::MAX, ..VACANT },
            }
        };
        let Moment { clock, nodes: rows, .. } = self.timeline.last();
        let when = When { epoch: set.epoch, clock, horizon: Time::MIN, rows };
        let (mut file, mut lives) = (set.create(Kind::Slots), Vec::new());
        let mut created = CreatedWriter::new(set.create(Kind::Created));
        for first in slots.clone().step_by(TOGETHER) {
            lives.clear();
            lives.extend((first..slots.end).take(TOGETHER).map(life_in));
            frozen.slots.restore(&mut lives);
            file.write(lives.as_bytes())?;
            for (slot, life) in (first..).zip(&lives) {
                created.push(if life.id == VACANT.id {
                    Time::MIN
                } else {
                    created_at(slot, &when)
                })?;
            }
            pace(lives.as_bytes().len());
        }
        file.finish(files)?;
        created.finish(files)
    }

    /// Writes the creations that have been brought forward, of the slots that are never saved.
    pub fn save_sooner(
        &self,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(), StoreError> {
        let sooner = self.created_sooner.iter().map(|(&slot, &time)| (slot, time));
        save_items(sooner, set.of_table(self.of_type).create(Kind::CreatedSooner), files, pace)
    }

    /// As [`Nodes::save_slots`], for some pieces of the directory.
    pub fn save_directory(
        &self,
        (pieces, frozen): (Range<u32>, &Frozen),
        readable: &Readable,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(), StoreError> {
        let mut names = set.of_table(self.of_type).create(Kind::Names);
        for piece in pieces {
            let mut lives = self.directory.lives(piece as usize);
            frozen.directory.restore(&mut lives);
            lives.retain(|life| life.born <= set.epoch && readable.needs(life));
            lives.sort_unstable_by_key(|life| (life.id, life.born));
            names.write(lives.as_bytes())?;
            pace(lives.as_bytes().len());
        }
        names.finish(files)
    }

    /// Writes the timeline, as the last of the type's files.
    pub fn save_timeline(
        &self,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
    ) -> Result<(), StoreError> {
        save_timeline(&Vec::from_iter(self.timeline.moments()), &set.of_table(self.of_type), files)
    }

    /// Writes the [former](crate::former) activity of the epochs from `since` up to that of `set`.
    pub fn save_former(
        &self,
        since: Epoch,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(), StoreError> {
        let activity = self.former_activity.read().clone();
        activity.save(since, &set.of_table(self.of_type), files, pace)
    }

    /// About how much a save of all of it writes, assuming that the partition's share of the directory has
    /// as many ids as it has nodes.
    pub fn saved_bytes(&self) -> u64 {
        let lives = 2 * (self.slot_count - self.first_saved_slot()) as usize;
        (lives * Life::BYTES + self.timeline.moments().len() * size_of::<Moment>()) as u64
            + self.former_activity.read().bytes()
    }

    /// Brings a node's creation forward.
    pub(super) fn create_sooner(&mut self, slot: u32, time: Time) {
        self.slots.created.set(slot, time);
        if slot < self.first_saved_slot() {
            self.created_sooner.insert(slot, time);
        }
    }

    /// The slots before this one never change, and their ids are in the import's file.
    pub(super) fn first_saved_slot(&self) -> u32 {
        if self.drops_idle { 0 } else { self.imported }
    }
}

pub(crate) fn save_timeline(
    moments: &[Moment],
    set: &FileSet,
    files: &mut Vec<FileEntry>,
) -> Result<(), StoreError> {
    let mut file = set.create(Kind::Timeline);
    file.write(&postcard::to_stdvec(moments).expect("plain data always serializes"))?;
    file.finish(files)
}
