//! Neighbor lists on disk, end to end, at a little over four bytes an entry.
//!
//! An imported neighbor is its 32-bit index. A written one needs 64 bits, so it leaves a mark in the
//! list and lies in a second, *wide* table; each line says how many marks came before it, so either
//! kind is found in constant time.

use std::io;
use std::ops::Range;

use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::folder::{FileEntry, FileWriter, MappedFile};
use super::table::{Table, TableWriter};
use crate::{Damage, Handle, StoreError};

pub(super) const LINE_ENTRIES: usize = 14;
const WIDE: u32 = Handle::MAX_INDEX + 1;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Line {
    entries: [u32; LINE_ENTRIES],
    wide_before: u32,
}

pub(crate) struct Lists {
    lines: Table<Line>,
    wide: Table<Handle>,
}

impl Lists {
    pub fn new(lines: MappedFile, wide: MappedFile) -> Self {
        Self { lines: Table::new(lines), wide: Table::new(wide) }
    }

    #[inline(always)]
    pub fn prefetch(&self, position: u64) {
        self.lines.prefetch(position / LINE_ENTRIES as u64);
    }

    #[inline(always)]
    pub fn get(&self, position: u64) -> Result<Handle, Damage> {
        let (line, at) =
            (position / LINE_ENTRIES as u64, (position % LINE_ENTRIES as u64) as usize);
        match self.lines.field(line, at * size_of::<u32>())? {
            WIDE => self.wide_entry(line, at),
            index => Ok(Handle::imported(index)),
        }
    }

    /// Appends a stretch of entries.
    pub fn read(&self, mut positions: Range<u64>, out: &mut Vec<Handle>) -> Result<(), Damage> {
        while !positions.is_empty() {
            let line = self.lines.get(positions.start / LINE_ENTRIES as u64)?;
            let first = (positions.start % LINE_ENTRIES as u64) as usize;
            let count = (positions.end - positions.start).min((LINE_ENTRIES - first) as u64);
            let entries = &line.entries[first..first + count as usize];
            if entries.contains(&WIDE) {
                for position in positions.start..positions.start + count {
                    out.push(self.get(position)?);
                }
            } else {
                out.extend(entries.iter().map(|&index| Handle::imported(index)));
            }
            positions.start += count;
        }
        Ok(())
    }

    /// Halves a stretch of ascending entries in search of `wanted`, and prefetches the next probe.
    /// True if it was found, which also empties the stretch.
    pub fn halve(&self, positions: &mut Range<u64>, wanted: Handle) -> Result<bool, Damage> {
        let probe = middle(positions);
        let order = self.get(probe)?.cmp(&wanted);
        positions.start = if order.is_le() { probe + 1 } else { positions.start };
        positions.end = if order.is_ge() { probe } else { positions.end };
        self.prefetch(middle(positions));
        Ok(order.is_eq())
    }

    #[inline(never)]
    fn wide_entry(&self, line: u64, at: usize) -> Result<Handle, Damage> {
        let line = self.lines.get(line)?;
        let in_line = line.entries[..at].iter().filter(|&&entry| entry == WIDE).count();
        self.wide.get(u64::from(line.wide_before) + in_line as u64)
    }
}

/// Where a search of these positions looks first.
pub(crate) fn middle(positions: &Range<u64>) -> u64 {
    positions.start.midpoint(positions.end)
}

pub(crate) struct ListsWriter {
    lines: TableWriter<Line>,
    wide: TableWriter<Handle>,
    line: Line,
    filled: usize,
}

impl ListsWriter {
    pub fn new(lines: FileWriter, wide: FileWriter) -> Self {
        let (lines, wide) = (TableWriter::new(lines), TableWriter::new(wide));
        Self { lines, wide, line: Line::new_zeroed(), filled: 0 }
    }

    /// How many entries have been pushed.
    pub fn count(&self) -> u64 {
        self.lines.count() * LINE_ENTRIES as u64 + self.filled as u64
    }

    #[inline]
    pub fn extend(&mut self, entries: impl IntoIterator<Item = Handle>) -> Result<(), StoreError> {
        for entry in entries {
            self.line.entries[self.filled] = match entry.index() {
                Some(index) => index,
                None => self.wide.push(entry).map(|()| WIDE)?,
            };
            self.filled += 1;
            if self.filled == LINE_ENTRIES {
                self.end_line()?;
            }
        }
        Ok(())
    }

    pub fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        if self.filled > 0 {
            self.end_line()?;
        }
        self.lines.finish(files)?;
        self.wide.finish(files)
    }

    fn end_line(&mut self) -> Result<(), StoreError> {
        self.lines.push(std::mem::replace(&mut self.line, Line::new_zeroed()))?;
        self.filled = 0;
        self.line.wide_before = self.wide.count().try_into().map_err(|_| StoreError::Io {
            path: self.wide.path().to_owned(),
            source: io::Error::other(
                "over 2^32 entries name written nodes: export and import again",
            ),
        })?;
        Ok(())
    }
}
