//! Writes what an import carries over of a relation's removed entries.

use super::Place;
use super::changes::{Changes, Pending};
use super::holes::Hole;
use super::marks::Mark;
use crate::disk::folder::{FileEntry, FileSet, FileWriter, Kind};
use crate::packed::framed;
use crate::{EdgeData, Epoch, Handle, StoreError, Time};

pub(crate) struct RemovedWriter {
    file: FileWriter,
    unwritten: Changes,
    /// The slot of the present list, its length so far, and the place of its next entry if that has the time of the last.
    list: (u32, u64, Place),
}

impl RemovedWriter {
    /// About this many items are written at a time.
    const PIECE: usize = 1 << 16;

    pub fn new(set: &FileSet) -> Self {
        let list = (0, 0, (Time::MIN, 0));
        Self { file: set.create(Kind::Holes), unwritten: Changes::default(), list }
    }

    /// Adds the next entries of the list of the node `own`, with when each was removed, or [`Time::MAX`].
    pub fn push(
        &mut self,
        (slot, own): (u32, Handle),
        (neighbors, edges, removed_at): (&[Handle], &EdgeData, &[Time]),
        clock: Time,
    ) -> Result<(), StoreError> {
        if self.list.0 != slot {
            self.list = (slot, 0, (Time::MIN, 0));
        }
        let (Self { unwritten, list: (_, length, next), .. }, removed) =
            (&mut *self, Epoch::IMPORT);
        let is_timed = !edges.times.is_empty();
        for (at, (&neighbor, &removed_at)) in neighbors.iter().zip(removed_at).enumerate() {
            let known_at = edges.known().get(at).copied().unwrap_or(Time::MIN);
            let (position, place) =
                (*length, (known_at, if next.0 == known_at { next.1 } else { 0 }));
            (*length, *next) = (position + 1, (known_at, place.1 + 1));
            if removed_at == Time::MAX {
                continue;
            }
            let (hole, removed_at) =
                (Hole { position, removed, ..Hole::default() }, removed_at.max(known_at));
            unwritten.counts.push((
                if is_timed { known_at } else { Time::MIN },
                1,
                (own == neighbor).into(),
            ));
            unwritten.by_commit.extend((!is_timed).then_some((slot, Hole { neighbor, ..hole })));
            if removed_at > clock {
                unwritten.marks.push((slot, Mark { place, epoch: removed, removed_at }));
            } else {
                unwritten.by_time.push((slot, Hole { removed_at, place, ..hole }));
                unwritten.next_position = unwritten.next_position.max(position + 1);
            }
        }
        if self.unwritten.len() < Self::PIECE { Ok(()) } else { self.flush() }
    }

    /// Adds a removal that is ahead of the `clock`, or was kept for an idle feed.
    pub fn push_pending(&mut self, pending: Pending, clock: Time) -> Result<(), StoreError> {
        if pending.known_at <= clock {
            self.unwritten.floors = vec![(Epoch::IMPORT, Time::MIN)];
        }
        self.unwritten.pending.push(pending);
        if self.unwritten.len() < Self::PIECE { Ok(()) } else { self.flush() }
    }

    pub fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        self.flush()?;
        self.file.finish(files)
    }

    fn flush(&mut self) -> Result<(), StoreError> {
        let piece = std::mem::take(&mut self.unwritten);
        if piece.len() == 0 { Ok(()) } else { self.file.write(&framed(&piece)) }
    }
}
