//! Writes versions of rows to new files, none of which is large.
//!
//! A file is deleted only once the versions in it that are still needed have been copied to another. So
//! the size of a file is the room that it takes to free any of it, and it must fit in a full server's
//! reserve of disk, which is 64 MiB plus an eighth of its replicas.

use std::ops::Range;

use super::file::{Cell, Key, RowFileWriter, Shape};
use crate::StoreError;
use crate::disk::folder::{FileEntry, FileSet, Kind};

/// A file holds up to the replica's size divided by this, within [`FILE_BYTES`].
const FILE_SHARE: u64 = 16;
const FILE_BYTES: Range<u64> = 16 << 20..256 << 20;

/// The size at which a new file is full, in a replica of this size.
pub(crate) fn file_bytes(replica_bytes: u64) -> u64 {
    (replica_bytes / FILE_SHARE).clamp(FILE_BYTES.start, FILE_BYTES.end)
}

pub(super) struct Output<'a> {
    shape: Shape,
    file_bytes: u64,
    /// Gives the name of each file.
    next_set: Box<dyn FnMut() -> FileSet + Send + 'a>,
    open: Option<RowFileWriter>,
    full: Vec<FileEntry>,
}

impl<'a> Output<'a> {
    pub fn new(
        shape: Shape,
        file_bytes: u64,
        next_set: impl FnMut() -> FileSet + Send + 'a,
    ) -> Self {
        let next_set = Box::new(next_set);
        Self { shape, file_bytes, next_set, open: None, full: Vec::new() }
    }

    pub fn push(&mut self, key: Key, cell: Cell) -> Result<(), StoreError> {
        if self.open.as_ref().is_some_and(|writer| writer.bytes() >= self.file_bytes) {
            self.end_file()?;
        }
        let begin = || RowFileWriter::new((self.next_set)().create(Kind::Versions), self.shape);
        self.open.get_or_insert_with(begin).push(key, cell)
    }

    fn end_file(&mut self) -> Result<(), StoreError> {
        self.full.extend(self.open.take().map(RowFileWriter::finish).transpose()?.flatten());
        Ok(())
    }

    /// Returns the files, which hold the versions in the order in which they were pushed.
    pub fn finish(mut self) -> Result<Vec<FileEntry>, StoreError> {
        self.end_file()?;
        Ok(self.full)
    }
}
