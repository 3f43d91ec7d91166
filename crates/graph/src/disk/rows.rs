//! Feature rows on disk, each in a *cell* with its node's id and a checksum.
//!
//! The imported rows lie in one file, by slot, which is never rewritten. Written rows lie in files of
//! versions, in the order of their numbers. A cell holds all that a read of a row returns, in one piece.

use std::io;
use std::sync::Arc;

use zerocopy::IntoBytes;

use super::folder::{FileEntry, FileWriter, Folder, MappedFile};
use crate::machine::{Cell, crc};
use crate::{Damage, NodeId, Schema, StoreError};

/// A written row's number, from 1. Zero stands for the node as it was imported.
pub(crate) type Version = u32;

/// The form in which a graph's rows are stored: the id, the row, zeros, and four bytes of checksum.
#[derive(Clone, Copy)]
pub(crate) struct Cells {
    /// A multiple of 16, so that a cell touches few cache lines.
    pub bytes: usize,
    /// How much of a cell is the id and the row.
    pub content_bytes: usize,
}

impl Cells {
    pub fn of(schema: &Schema) -> Self {
        let content_bytes = size_of::<NodeId>() + schema.row_bytes();
        Self { bytes: (content_bytes + 4).next_multiple_of(16), content_bytes }
    }

    /// Appends a cell, with no checksum yet.
    pub fn append(self, id: NodeId, row: &[u8], out: &mut Vec<u8>) {
        out.extend_from_slice(id.as_bytes());
        out.extend_from_slice(row);
        out.resize(out.len() + self.bytes - self.content_bytes, 0);
    }
}

pub(crate) struct RowFile {
    file: MappedFile,
    cells: Cells,
}

impl RowFile {
    pub fn new(file: MappedFile, schema: &Schema) -> Self {
        Self { file, cells: Cells::of(schema) }
    }

    pub fn count(&self) -> u32 {
        (self.file.mapping.len() / self.cells.bytes) as u32
    }

    /// A copy in memory of up to `count` cells, with room for more. `pace` is told each amount copied.
    pub fn copy(&self, count: u32, room: u32, pace: impl FnMut(usize) -> bool) -> io::Result<Self> {
        let [bytes, room] = [count, room.max(1)].map(|cells| cells as usize * self.cells.bytes);
        Ok(Self { file: self.file.with(self.file.mapping.copy(bytes, room, pace)?), ..*self })
    }

    /// Replaces a cell of a copy, with the checksum that it needs there.
    pub fn overwrite(&self, index: u32, cell: &mut [u8]) {
        let checksum = crc::cell(self.file.salt.seed(index as usize), cell);
        *cell.last_chunk_mut().expect("a cell is never empty") = checksum.to_le_bytes();
        self.file.mapping.overwrite(index as usize * self.cells.bytes, cell);
    }

    /// Lets what has been read so far leave memory.
    pub fn release(&self) {
        self.file.mapping.release();
    }

    #[inline(always)]
    pub fn cell(&self, index: u32) -> Cell<'_> {
        let (index, bytes) = (index as usize, self.cells.bytes);
        self.file.mapping.cell(index * bytes, bytes, self.file.salt.seed(index))
    }

    /// What to say of a cell that failed its check.
    pub fn damage_at(&self, index: u32) -> Damage {
        self.file.damage_at(index as usize * self.cells.bytes)
    }
}

pub(crate) struct RowWriter {
    file: FileWriter,
    count: usize,
    cell: Vec<u8>,
}

impl RowWriter {
    pub fn new(file: FileWriter) -> Self {
        Self { file, count: 0, cell: Vec::new() }
    }

    /// Adds the cell that `append` puts in an empty buffer, with the checksum that it needs here.
    pub fn push(
        &mut self,
        append: impl FnOnce(&mut Vec<u8>) -> Result<(), Damage>,
    ) -> Result<(), StoreError> {
        self.cell.clear();
        append(&mut self.cell)?;
        let checksum = crc::cell(self.file.salt.seed(self.count), &self.cell);
        self.count += 1;
        self.file.write(&self.cell[..self.cell.len() - 4])?;
        self.file.write(&checksum.to_le_bytes())
    }

    pub fn finish(self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        self.file.finish(files)
    }
}

/// The versions that are on disk: their files, end to end.
#[derive(Default)]
pub(crate) struct SavedRows {
    pub files: Vec<(FileEntry, Arc<RowFile>)>,
    /// The last version in each file.
    ends: Vec<Version>,
}

impl SavedRows {
    /// Maps `entries`, sharing the mappings that `self` has already.
    pub fn reopened<'a>(
        &self,
        folder: &Folder,
        schema: &Schema,
        entries: impl Iterator<Item = &'a FileEntry>,
    ) -> Result<Self, StoreError> {
        let mut saved = Self::default();
        for entry in entries {
            let file = match self.files.iter().find(|(held, _)| held == entry) {
                Some((_, file)) => file.clone(),
                None => Arc::new(RowFile::new(folder.map(Some(entry))?, schema)),
            };
            saved.ends.push(saved.last() + file.count());
            saved.files.push((entry.clone(), file));
        }
        Ok(saved)
    }

    #[inline(always)]
    pub fn last(&self) -> Version {
        self.ends.last().copied().unwrap_or(0)
    }

    /// The file and the place in it of a version from 1 to [`SavedRows::last`].
    #[inline(always)]
    pub fn find(&self, version: Version) -> (&RowFile, u32) {
        let file = self.ends.partition_point(|&end| end < version);
        let before = if file == 0 { 0 } else { self.ends[file - 1] };
        (&self.files[file].1, version - before - 1)
    }
}
