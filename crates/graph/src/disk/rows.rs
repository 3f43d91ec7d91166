//! Feature rows on disk, each in a *cell* with its node's id and a checksum.
//!
//! The imported rows lie in one file, by slot, which is never rewritten. Written rows lie in files of
//! versions, in the order of their numbers. A cell holds all that a read of a row returns, in one piece.

use std::sync::Arc;

use zerocopy::IntoBytes;

use super::folder::{FileEntry, FileWriter, Folder, MappedFile};
use crate::machine::{LINE_BYTES, crc};
use crate::{Damage, NodeId, Schema, StoreError};

/// A written row's number, from 1. Zero stands for the node as it was imported.
pub(crate) type Version = u32;

/// Of a wider row only this much is prefetched: the processor sees the pattern and fetches the rest.
const PREFETCH_BYTES: usize = 1088;

/// One row in the form in which it is stored: the id, the row, zeros, and four bytes of checksum.
/// It is a multiple of 16 bytes long, so that it touches few cache lines.
#[derive(Default)]
pub(crate) struct Cell {
    words: Vec<u64>,
    row_bytes: usize,
}

impl Cell {
    pub fn bytes_for(schema: &Schema) -> usize {
        (8 + schema.row_bytes() + 4).next_multiple_of(16)
    }

    pub fn new(schema: &Schema) -> Self {
        Self::default().reused(schema)
    }

    /// An empty cell for this schema's rows, in the same allocation.
    pub fn reused(mut self, schema: &Schema) -> Self {
        self.words.clear();
        self.words.resize(Self::bytes_for(schema) / 8, 0);
        Self { words: self.words, row_bytes: schema.row_bytes() }
    }

    pub fn set(&mut self, id: NodeId, row: &[u8]) {
        self.words[0] = id.0 as u64;
        self.words.as_mut_bytes()[8..][..self.row_bytes].copy_from_slice(row);
    }

    #[inline(always)]
    pub fn id(&self) -> NodeId {
        NodeId(self.words[0] as i64)
    }

    #[inline(always)]
    pub fn row(&self) -> &[u8] {
        &self.words.as_bytes()[8..][..self.row_bytes]
    }

    #[inline(always)]
    pub fn bytes(&self) -> &[u8] {
        self.words.as_bytes()
    }

    #[inline(always)]
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        self.words.as_mut_bytes()
    }

    /// Takes the checksum out, leaving zeros, which is the state that it is computed in.
    #[inline(always)]
    fn take_checksum(&mut self) -> u32 {
        let last = self.words.len() - 1;
        let checksum = (self.words[last] >> 32) as u32;
        self.words[last] &= u64::from(u32::MAX);
        checksum
    }
}

/// The offsets to prefetch for a cell of this many bytes, wherever in a line it starts.
#[inline(always)]
pub(crate) fn lines_of(cell_bytes: usize) -> impl Iterator<Item = usize> {
    let bytes = cell_bytes.min(PREFETCH_BYTES);
    (0..(bytes + 48).div_ceil(LINE_BYTES)).map(move |line| (line * LINE_BYTES).min(bytes - 1))
}

pub(crate) struct RowFile {
    file: MappedFile,
    cell_bytes: usize,
}

impl RowFile {
    pub fn new(file: MappedFile, schema: &Schema) -> Self {
        Self { file, cell_bytes: Cell::bytes_for(schema) }
    }

    pub fn count(&self) -> u32 {
        (self.file.bytes() / self.cell_bytes) as u32
    }

    #[inline(always)]
    pub fn prefetch(&self, index: u32) {
        if let Some(mapping) = &self.file.mapping {
            let start = index as usize * self.cell_bytes;
            lines_of(self.cell_bytes).for_each(|offset| mapping.prefetch(start + offset));
        }
    }

    #[inline(always)]
    pub fn read(&self, index: u32, cell: &mut Cell) -> Result<(), Damage> {
        let offset = index as usize * self.cell_bytes;
        let copied =
            self.file.mapping.as_ref().and_then(|file| file.copy(offset, cell.bytes_mut()));
        let checksum = cell.take_checksum();
        if copied.is_none()
            || checksum != crc::row(self.file.salt.seed(index as usize), &cell.words)
        {
            return Err(self.file.damage_at(offset));
        }
        Ok(())
    }
}

pub(crate) struct RowWriter {
    file: FileWriter,
    count: usize,
}

impl RowWriter {
    pub fn new(file: FileWriter) -> Self {
        Self { file, count: 0 }
    }

    pub fn push(&mut self, cell: &Cell) -> Result<(), StoreError> {
        let checksum = crc::row(self.file.salt.seed(self.count), &cell.words);
        self.count += 1;
        self.file.write(&cell.bytes()[..cell.bytes().len() - 4])?;
        self.file.write(checksum.as_bytes())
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
