//! How to look back from a base: what each node's degree and row were before they changed.
//!
//! Lists only grow, so an old list is a prefix and its degree says everything. An old row is a version.
//! Both are kept as *marks*, "before this tick the value was that", only for ticks that can be read.
//! Reads of recent epochs never touch these files, so they take disk but no memory.

use std::ops::Range;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::folder::{FileEntry, FileSet, Kind, MappedFile};
use super::table::{Table, TableWriter};
use crate::retention::Tick;
use crate::{Damage, StoreError};

/// A pass over the history keeps about this many marks in memory.
const RELEASE_MARKS: u64 = 1 << 19;

/// A change to a degree or a row.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Mark {
    pub tick: Tick,
    /// The degree, or the version, at the tick before.
    pub before: u32,
}

/// Which of a node's two histories.
#[derive(Clone, Copy)]
pub(crate) enum Of {
    Degree,
    Row,
}

impl Of {
    fn choose<T>(self, [degree, row]: [T; 2]) -> T {
        match self {
            Self::Degree => degree,
            Self::Row => row,
        }
    }
}

/// Where one node's marks are: those of its degree, then those of its row, each by ascending tick.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Past {
    start: u64,
    degree_marks: u32,
    row_marks: u32,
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
    pub fn prefetch_marks(&self, slot: u32, of: Of) {
        if let Ok(marks) = self.range(slot, of) {
            self.marks.prefetch(marks.start);
        }
    }

    /// The value at `tick`, unless it is still the same at the base's epoch.
    pub fn at(&self, slot: u32, of: Of, tick: Tick) -> Result<Option<u32>, Damage> {
        let (mut marks, mut value) = (self.range(slot, of)?, None);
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

    /// Appends all of a node's marks of one kind. It is for a pass over all the nodes, which would bring
    /// the whole history into memory, so now and then it lets go of what lies behind.
    pub fn read(&self, slot: u32, of: Of, out: &mut Vec<Mark>) -> Result<(), Damage> {
        let [degree, row] = self.ranges(slot)?;
        if degree.start / RELEASE_MARKS != row.end / RELEASE_MARKS {
            self.past.release();
            self.marks.release();
        }
        self.marks.read(of.choose([degree, row]), out)
    }

    fn range(&self, slot: u32, of: Of) -> Result<Range<u64>, Damage> {
        Ok(of.choose(self.ranges(slot)?))
    }

    #[inline(always)]
    fn ranges(&self, slot: u32) -> Result<[Range<u64>; 2], Damage> {
        if u64::from(slot) >= self.past.capacity() {
            return Ok([0..0, 0..0]);
        }
        let past = self.past.get(slot.into())?;
        let middle = past.start.saturating_add(past.degree_marks.into());
        Ok([past.start..middle, middle..middle.saturating_add(past.row_marks.into())])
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
    pub fn push(&mut self, degree: &[Mark], row: &[Mark]) -> Result<(), StoreError> {
        let (degree_marks, row_marks) = (degree.len() as u32, row.len() as u32);
        self.past.push(Past { start: self.marks.count(), degree_marks, row_marks })?;
        self.marks.extend(degree)?;
        self.marks.extend(row)
    }

    pub fn finish(self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        self.past.finish(files)?;
        self.marks.finish(files)
    }
}
