//! Writes versions of rows to new files, none of which is large.
//!
//! A file is deleted only once the versions in it that are still needed have been copied to another. So
//! the size of a file is the room that it takes to free any of it, and it must fit in a full server's
//! reserve of disk, which is 64 MiB plus an eighth of its replicas.

use std::ops::Range;

use super::contents::ContentsWriter;
use super::epochs::serial_since;
use super::file::{Cell, Key, RowFileWriter, Shape};
use crate::disk::folder::{FileEntry, FileSet, Kind};
use crate::{Epoch, Manifest, StoreError};

/// A file holds up to the replica's size divided by this, within [`FILE_BYTES`].
const FILE_SHARE: u64 = 16;
const FILE_BYTES: Range<u64> = 16 << 20..256 << 20;

/// The size at which a new file of this replica is full.
pub(super) fn file_bytes(manifest: &Manifest) -> u64 {
    (manifest.bytes() / FILE_SHARE).clamp(FILE_BYTES.start, FILE_BYTES.end)
}

pub(super) struct Output<'a> {
    shape: Shape,
    file_bytes: u64,
    /// No version is of an earlier epoch. The names of the files [say so](super::epochs).
    oldest: Epoch,
    /// Gives the name of each file.
    next_set: Box<dyn FnMut() -> FileSet + Send + 'a>,
    open: Option<RowFileWriter>,
    /// The table of contents of the open file, unless writing it has failed.
    contents: Option<ContentsWriter>,
    full: Vec<FileEntry>,
}

impl<'a> Output<'a> {
    pub fn new(
        shape: Shape,
        file_bytes: u64,
        oldest: Epoch,
        next_set: impl FnMut() -> FileSet + Send + 'a,
    ) -> Self {
        let next_set = Box::new(next_set);
        Self { shape, file_bytes, oldest, next_set, open: None, contents: None, full: Vec::new() }
    }

    pub fn push(&mut self, key: Key, cell: Cell) -> Result<(), StoreError> {
        assert!(self.oldest <= key.stamp.epoch(), "a salvage relies on the name of the file");
        if self.open.as_ref().is_some_and(|writer| writer.bytes() >= self.file_bytes) {
            self.end_file()?;
        }
        let begin = || {
            let mut set = (self.next_set)();
            set.serial = serial_since(set.name(), self.oldest);
            let name = set.name().of(Kind::Versions);
            self.contents = ContentsWriter::create(&set.folder.dir, &name).ok();
            RowFileWriter::new(set.create(Kind::Versions), self.shape)
        };
        self.open.get_or_insert_with(begin).push(key, cell)?;
        self.contents.take_if(|contents| contents.push(key, cell.digest).is_err());
        Ok(())
    }

    fn end_file(&mut self) -> Result<(), StoreError> {
        if let Some(file) = self.open.take().map(RowFileWriter::finish).transpose()?.flatten() {
            let _ = self.contents.take().map(|contents| contents.finish(&file));
            self.full.push(file);
        }
        Ok(())
    }

    /// Returns the files, which hold the versions in the order in which they were pushed.
    pub fn finish(mut self) -> Result<Vec<FileEntry>, StoreError> {
        self.end_file()?;
        Ok(self.full)
    }
}
