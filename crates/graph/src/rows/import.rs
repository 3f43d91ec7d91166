//! Writing the rows of an import.
//!
//! Each node's newest row goes into files of `rows`, in the order of the slots, and its older versions into files
//! of `versions`. None of them is large, so any one can be written again within the disk's reserve.

use std::io;

use super::file::{Cell, Key, RowFileWriter, Shape};
use super::store::{imported_shape, step_of};
use super::version::{Stamp, Step, Version};
use crate::disk::folder::{FileEntry, FileSet, Kind};
use crate::{Epoch, NodeId, Schema, StoreError};

/// A file ends at about this size.
const FILE_BYTES: u64 = 256 << 20;
/// It also ends at this many versions, since a rewrite keeps their keys in memory.
const FILE_VERSIONS: u64 = 1 << 21;

pub(crate) struct RowsWriter {
    row_bytes: usize,
    step: Option<Step>,
    slot: u32,
    newest: RowFileWriter,
    older: RowFileWriter,
    /// The epoch and serial number of the last file that was begun.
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
                    self.write(Kind::Versions, self.key(version), Cell::new(id, row))?;
                    place += 1;
                    next.stamp = Stamp::new(Epoch::IMPORT, place);
                }
            }
            last = Some((next, row));
        }
        let Some((version, row)) = last else { return invalid("a node has no row") };
        self.write(Kind::Rows, self.key(version), Cell::new(id, row))?;
        self.slot += 1;
        Ok(())
    }

    /// Adds its files to `files`, and returns the greatest serial number in their names.
    pub fn finish(self, files: &mut Vec<FileEntry>) -> Result<u64, StoreError> {
        files.extend(
            self.files.into_iter().chain(self.newest.finish()?).chain(self.older.finish()?),
        );
        Ok(self.set.serial)
    }

    fn key(&self, Version { stamp, time, .. }: Version) -> Key {
        Key { slot: self.slot, stamp, time }
    }

    fn write(&mut self, kind: Kind, key: Key, cell: Cell) -> Result<(), StoreError> {
        let writer = if kind == Kind::Rows { &mut self.newest } else { &mut self.older };
        if writer.bytes() >= FILE_BYTES.min(FILE_VERSIONS * writer.shape.version_bytes()) {
            self.set.serial += 1;
            let next = RowFileWriter::new(self.set.create(kind), writer.shape);
            self.files.extend(std::mem::replace(writer, next).finish()?);
        }
        writer.push(key, cell)
    }
}
