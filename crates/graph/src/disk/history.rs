//! How to look back from a base: what each node's degree was before it changed.
//!
//! Lists only grow, so an old list is a prefix and its degree says everything.
//! Degrees are kept as *marks*, "before this tick the value was that", only for ticks that can be read.
//! Reads of recent epochs never touch these files, so they take disk but no memory.

use std::ops::Range;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::folder::{FileEntry, FileSet, Kind, MappedFile};
use super::table::{Table, TableWriter};
use crate::retention::Tick;
use crate::{Damage, StoreError};

/// A pass over the history keeps about this many marks in memory.
const RELEASE_MARKS: u64 = 1 << 19;

/// A change to a degree.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Mark {
    pub tick: Tick,
    /// The degree at the tick before.
    pub before: u32,
}

/// Where one node's marks are: by ascending tick.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Past {
    start: u64,
    marks: u64,
}

pub(crate) struct History {
    /// By slot. Empty until the first fold.
    past: Table<Past>,
    marks: Table<Mark>,
}

impl History {
    pub fn new(past: MappedFile, marks: MappedFile) -> Self {
        Self { past: Table::new(past), marks: Table::new(marks) }
    }

    #[inline]
    pub fn prefetch(&self, slot: u32) {
        self.past.prefetch(slot.into());
    }

    /// Prefetches the first marks, which serve the oldest epochs. Damage is left for the read to find.
    pub fn prefetch_marks(&self, slot: u32) {
        if let Ok(marks) = self.range(slot) {
            self.marks.prefetch(marks.start);
        }
    }

    /// The value at `tick`, unless it is still the same at the base's epoch.
    pub fn at(&self, slot: u32, tick: Tick) -> Result<Option<u32>, Damage> {
        let (mut marks, mut value) = (self.range(slot)?, None);
        // A pin's mark is among the first, so look there before halving.
        let mut probe = marks.start;
        while !marks.is_empty() {
            let mark = self.marks.get(probe)?;
            if mark.tick > tick {
                (marks.end, value) = (probe, Some(mark.before));
            } else {
                marks.start = probe + 1;
            }
            probe = marks.start + (marks.end - marks.start) / 2;
        }
        Ok(value)
    }

    /// Appends all of a node's marks. It is for a pass over all the nodes, which would bring
    /// the whole history into memory, so now and then it lets go of what lies behind.
    pub fn read(&self, slot: u32, out: &mut Vec<Mark>) -> Result<(), Damage> {
        let marks = self.range(slot)?;
        if marks.start / RELEASE_MARKS != marks.end / RELEASE_MARKS {
            self.past.release();
            self.marks.release();
        }
        self.marks.read(marks, out)
    }

    #[inline(always)]
    fn range(&self, slot: u32) -> Result<Range<u64>, Damage> {
        if u64::from(slot) >= self.past.capacity() {
            return Ok(0..0);
        }
        let past = self.past.get(slot.into())?;
        Ok(past.start..past.start.saturating_add(past.marks))
    }
}

pub(crate) struct HistoryWriter {
    past: TableWriter<Past>,
    marks: TableWriter<Mark>,
}

impl HistoryWriter {
    pub fn new(set: &FileSet) -> Self {
        let (past, marks) = (set.create(Kind::Past), set.create(Kind::Marks));
        Self { past: TableWriter::new(past), marks: TableWriter::new(marks) }
    }

    /// Adds the next slot's marks.
    pub fn push(&mut self, marks: &[Mark]) -> Result<(), StoreError> {
        self.past.push(Past { start: self.marks.count(), marks: marks.len() as u64 })?;
        self.marks.extend(marks)
    }

    pub fn finish(self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        self.past.finish(files)?;
        self.marks.finish(files)
    }
}
