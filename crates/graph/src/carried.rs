//! Writes what an import carries over from the graph that was exported: the rows and the creations that
//! [wait](crate::time::waitlist) for its clock, and the [dates](crate::time::dates) of its edges without times.

use bytes::Bytes;

use crate::disk::folder::{FileEntry, FileSet, FileWriter, Kind};
use crate::disk::items::save_items;
use crate::packed::framed;
use crate::time::dates::{Date, Entry, NewDates};
use crate::time::waitlist::{Changes, Item, Role, Wait};
use crate::{Epoch, Handle, StoreError, Time};

/// The waitlist of one table. The catalog's limits on what is ahead of a clock bound its size.
#[derive(Default)]
pub(crate) struct WaitlistWriter(Changes);

impl WaitlistWriter {
    pub fn push_creation(&mut self, slot: u32, time: Time) {
        self.0.items.push(Item { slot, time, given: None, role: Role::Plain, bytes: Bytes::new() });
    }

    /// Adds a row of a node that is `created` at a time. It `is_first` if it comes with that creation.
    pub fn push_row(
        &mut self,
        (slot, created): (u32, Time),
        (time, row, Wait { given, if_older }): (Time, &[u8], Wait),
        is_first: bool,
    ) {
        let role = match is_first {
            true => Role::First(created),
            false if if_older == Some(time) => Role::Plain,
            false => Role::IfCreated(created),
        };
        let item = Item { slot, time, given, role, bytes: Bytes::new() };
        let otherwise = if_older.filter(|_| role != Role::Plain).map(|later| Item {
            time: time.max(later),
            role: Role::IfOlder(created),
            ..item.clone()
        });
        [item].into_iter().chain(otherwise).for_each(|it| self.0.push_row(it, row));
    }

    pub fn finish(self, set: &FileSet, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        let mut changes = self.0;
        changes.items.sort_by_key(|it| it.time);
        let run = (changes.count() > 0).then_some((Epoch::IMPORT, changes));
        save_items(run.into_iter(), set.create(Kind::Waiting), files, &mut |_| ())
    }
}

/// The dates of one relation.
pub(crate) struct DatesWriter {
    file: FileWriter,
    unwritten: NewDates,
    waiting: WaitlistWriter,
    /// The slot of the present list, its length so far, and whether any of its entries has a date.
    list: (u32, u64, bool),
}

impl DatesWriter {
    /// About this many dates are written at a time.
    const PIECE: usize = 1 << 14;

    pub fn new(set: &FileSet) -> Self {
        let (unwritten, waiting, list) = Default::default();
        Self { file: set.create(Kind::Dates), unwritten, waiting, list }
    }

    /// Adds the next entries of a slot's list, in order of their `dates`. [`Time::MIN`] stands for none.
    pub fn push(
        &mut self,
        slot: u32,
        (neighbors, dates): (&[Handle], &[Time]),
        clock: Time,
    ) -> Result<(), StoreError> {
        if self.list.0 != slot {
            self.list = (slot, 0, false);
        }
        let (_, length, is_dated) = &mut self.list;
        let entries = (*length..).zip(neighbors).zip(dates).filter(|it| *it.1 > Time::MIN);
        for ((position, &neighbor), &time) in entries {
            if !std::mem::replace(is_dated, true) {
                self.unwritten.push((slot, Date::head(position, Epoch::IMPORT)));
            }
            if time <= clock {
                self.unwritten.push((slot, Date { time, epoch: Epoch::IMPORT, position }));
            } else {
                self.waiting.0.items.push(Entry::item(slot, time, neighbor, position));
            }
        }
        *length += dates.len() as u64;
        if self.unwritten.len() < Self::PIECE { Ok(()) } else { self.flush() }
    }

    pub fn finish(mut self, set: &FileSet, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        self.flush()?;
        self.file.finish(files)?;
        self.waiting.finish(set, files)
    }

    fn flush(&mut self) -> Result<(), StoreError> {
        let piece = std::mem::take(&mut self.unwritten);
        if piece.is_empty() { Ok(()) } else { self.file.write(&framed(&piece)) }
    }
}
