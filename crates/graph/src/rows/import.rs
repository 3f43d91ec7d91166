//! Writing the rows of an import.
//!
//! Each node's newest row goes into one file, in the order of the slots, which is never rewritten. Its
//! older versions go into ordinary files of versions, which compaction rewrites once they have expired.

use std::io;

use super::file::{Cell, Key, RowFileWriter, Shape};
use super::store::{imported_shape, step_of};
use super::version::{Stamp, Step, Version};
use crate::disk::folder::{FileEntry, FileSet, Kind};
use crate::{Epoch, NodeId, Schema, StoreError};

/// A file of older versions ends at about this size, so that rewriting one does not take long.
const FILE_BYTES: u64 = 512 << 20;
/// It also ends at this many versions, since a rewrite keeps their keys in memory.
const FILE_VERSIONS: u64 = 1 << 21;

pub(crate) struct RowsWriter {
    row_bytes: usize,
    step: Option<Step>,
    slot: u32,
    newest: RowFileWriter,
    older: RowFileWriter,
    /// The epoch and serial number in the name of the file that `older` writes.
    set: FileSet,
    files: Vec<FileEntry>,
}

impl RowsWriter {
    /// The room on disk for a node with one version.
    pub fn node_bytes(schema: &Schema) -> u64 {
        imported_shape(schema).version_bytes()
    }

    pub fn new(schema: &Schema, set: FileSet) -> Self {
        let row_bytes = schema.row_bytes();
        Self {
            row_bytes,
            step: step_of(schema),
            slot: 0,
            newest: RowFileWriter::new(set.create(Kind::Rows), imported_shape(schema)),
            older: RowFileWriter::new(set.create(Kind::Versions), Shape::new(row_bytes, true)),
            set,
            files: Vec::new(),
        }
    }

    /// Adds the next node with its versions, in order of time. Those that no read could return are left out.
    pub fn push<'a>(
        &mut self,
        id: NodeId,
        versions: impl IntoIterator<Item = (i64, &'a [u8])>,
    ) -> io::Result<()> {
        let invalid = |problem| Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
        let (mut last, mut place): (Option<(Version, &[u8])>, _) = (None, 0);
        for (time, row) in versions {
            if row.len() != self.row_bytes {
                return invalid("a row is not of the schema's width");
            }
            let mut next = Version {
                stamp: Stamp::new(Epoch::IMPORT, place),
                time,
                location: None,
                frame: None,
            };
            if let Some((version, row)) = last {
                if time < version.time || place == Stamp::MAX_PLACE {
                    return invalid("a node's rows are out of order, or more than 16 million");
                }
                if self.step.is_some_and(|step| step.shows(&version, &next, i64::MIN)) {
                    self.push_older(self.key(version), Cell::new(id, row))?;
                    place += 1;
                    next.stamp = Stamp::new(Epoch::IMPORT, place);
                }
            }
            last = Some((next, row));
        }
        let Some((version, row)) = last else { return invalid("a node has no row") };
        self.newest.push(self.key(version), Cell::new(id, row))?;
        self.slot += 1;
        Ok(())
    }

    /// Adds its files to `files`, and returns the greatest serial number in their names.
    pub fn finish(self, files: &mut Vec<FileEntry>) -> Result<u64, StoreError> {
        files.extend(
            self.newest.finish()?.into_iter().chain(self.files).chain(self.older.finish()?),
        );
        Ok(self.set.serial)
    }

    fn key(&self, Version { stamp, time, .. }: Version) -> Key {
        Key { slot: self.slot, stamp, time }
    }

    fn push_older(&mut self, key: Key, cell: Cell) -> Result<(), StoreError> {
        let shape = Shape::new(self.row_bytes, true);
        if self.older.bytes() >= FILE_BYTES.min(FILE_VERSIONS * shape.version_bytes()) {
            self.set.serial += 1;
            let next = RowFileWriter::new(self.set.create(Kind::Versions), shape);
            self.files.extend(std::mem::replace(&mut self.older, next).finish()?);
        }
        self.older.push(key, cell)
    }
}
