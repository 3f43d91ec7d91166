//! Replaces lost files of versions with rows that are found in other files.
//!
//! A lost file's [table of contents](super::contents) says which versions it held. Those that no readable
//! epoch needs are left out, as a rewrite would leave them out, since the peers may have dropped them too.
//! Each of the others must be found. A row is recognized by its node's id and its digest alone, and its key
//! comes from the table. So it does not matter whose file it is in, which slot and epoch it has there, or
//! how much of that file is damaged.

use std::path::PathBuf;

use super::contents;
use super::file::{Key, Shape};
use super::files::Files;
use super::output::{Output, file_bytes};
use super::store::{imported_shape, step_of};
use super::version::{HorizonAt, Version, is_needed};
use crate::disk::folder::{FileEntry, FileSet, Folder, Kind};
use crate::{Damage, Epoch, Manifest, NodeId, Schema, StoreError};

/// A version of a lost file.
struct Lost {
    key: Key,
    digest: u64,
    /// Its node's next version, in any file.
    next: Option<Key>,
}

/// A lost version that is needed.
struct Sought {
    /// The digest of its row, and its node's id.
    row: (u64, NodeId),
    key: Key,
    is_found: bool,
}

pub(crate) struct RowSalvage {
    shape: Shape,
    /// In order of `row`.
    sought: Vec<Sought>,
    missing: usize,
    output: Output<'static>,
    /// The bytes of the file being searched that do not make up a block yet.
    unsearched: Vec<u8>,
}

impl RowSalvage {
    /// The most memory that it takes for each lost version.
    const VERSION_BYTES: u64 = 192;

    /// The memory that it takes to replace a lost file.
    pub fn memory_bytes(manifest: &Manifest, lost: &FileEntry) -> u64 {
        let shape = Shape::new(manifest.schema.row_bytes(), true);
        lost.bytes / shape.version_bytes() * Self::VERSION_BYTES
    }

    /// Works out what must be found for `manifest`, whose files are in `folder`, to make up for the `lost`
    /// ones, whose tables are in one of the folders `tables`.
    ///
    /// `owner` gives the id of the node that was in a slot at an epoch, unless no readable epoch has that node.
    pub fn begin(
        (folder, manifest): (&Folder, &Manifest),
        (lost, tables): (&[FileEntry], &[PathBuf]),
        owner: impl Fn(u32, Epoch) -> Option<NodeId>,
        horizon_at: HorizonAt,
        next_set: impl FnMut() -> FileSet + Send + 'static,
    ) -> Result<Self, StoreError> {
        let (schema, mut versions) = (&manifest.schema, Vec::new());
        for file in lost {
            let table = tables.iter().find_map(|dir| contents::read(dir, file));
            let problem = || {
                Damage::new(&folder.dir, format!("{} has no sound table of contents", file.name))
            };
            let listed = table.ok_or_else(problem)?.into_iter();
            versions.extend(listed.map(|(key, digest)| Lost { key, digest, next: None }));
        }
        versions.sort_unstable_by_key(|it| (it.key.slot, it.key.stamp));
        for at in 0..versions.len() {
            let key = versions[at].key;
            note_successor(&mut versions, key);
        }
        let shape = Shape::new(schema.row_bytes(), true);
        for (kind, shape) in [(Kind::Rows, imported_shape(schema)), (Kind::Versions, shape)] {
            for entry in manifest.files_of(kind).filter(|_| !lost.is_empty()) {
                let file = Files::new(folder.clone()).open(entry, shape, &[])?;
                for block in file.blocks() {
                    file.keys(block)?
                        .into_iter()
                        .for_each(|key| note_successor(&mut versions, key));
                }
            }
        }

        let version =
            |Key { stamp, time, .. }| Version { stamp, time, location: None, frame: None };
        let to_sought = |Lost { key, digest, next }| {
            let (kept, step) = (&manifest.rows_kept, step_of(schema));
            let stays = |next| is_needed([&version(key), &version(next)], kept, step, horizon_at);
            let id = owner(key.slot, key.stamp.epoch()).filter(|_| next.is_none_or(stays))?;
            Some(Sought { row: (digest, id), key, is_found: false })
        };
        let mut sought = Vec::from_iter(versions.into_iter().filter_map(to_sought));
        sought.sort_unstable_by_key(|it| it.row);
        let output = Output::new(shape, file_bytes(manifest), next_set);
        Ok(Self { shape, missing: sought.len(), sought, output, unsearched: Vec::new() })
    }

    /// How many of the versions that are needed have not been found.
    pub fn missing(&self) -> usize {
        self.missing
    }

    /// Saves the missing rows that are in a piece of a file of versions. A file's pieces must come in order.
    pub fn search(
        &mut self,
        file: &FileEntry,
        offset: u64,
        piece: &[u8],
    ) -> Result<(), StoreError> {
        if offset == 0 {
            self.unsearched.clear();
        }
        self.unsearched.extend_from_slice(piece);
        let (held, block_bytes) = (self.unsearched.len(), self.shape.block_bytes());
        let is_last = offset + piece.len() as u64 >= file.bytes;
        let end = if is_last { held } else { held - held % block_bytes };
        for block in self.unsearched[..end].chunks(block_bytes) {
            for cell in self.shape.unchecked_cells(block) {
                let row = (cell.digest, cell.id);
                let first = self.sought.partition_point(|it| it.row < row);
                let same = self.sought[first..].iter_mut();
                for sought in same.take_while(|it| it.row == row && !it.is_found) {
                    self.output.push(sought.key, cell)?;
                    sought.is_found = true;
                    self.missing -= 1;
                }
            }
        }
        self.unsearched.drain(..end);
        Ok(())
    }

    /// The new files, or `None` if a version is still missing.
    pub fn finish(self) -> Option<Result<Vec<FileEntry>, StoreError>> {
        (self.missing == 0).then(|| self.output.finish())
    }
}

/// Calls `each` with the node's id, the epoch and the slot of every version in a sound file.
pub(crate) fn each_version(
    folder: &Folder,
    schema: &Schema,
    entry: &FileEntry,
    mut each: impl FnMut(NodeId, Epoch, u32),
) -> Result<(), StoreError> {
    let file = Files::new(folder.clone()).open(entry, Shape::new(schema.row_bytes(), true), &[])?;
    let mut buffer = Vec::new();
    for block in file.blocks() {
        for (key, cell) in
            file.keys(block.clone())?.into_iter().zip(file.cells(block, &mut buffer)?)
        {
            each(cell.id, key.stamp.epoch(), key.slot);
        }
    }
    Ok(())
}

/// Tells the last of `versions` before `key` that it may be the next of the same node. They must be in
/// order of slot and stamp.
fn note_successor(versions: &mut [Lost], key: Key) {
    let after = versions.partition_point(|it| (it.key.slot, it.key.stamp) < (key.slot, key.stamp));
    if let Some(earlier) = versions[..after].last_mut().filter(|it| it.key.slot == key.slot)
        && earlier.next.is_none_or(|next| key.stamp < next.stamp)
    {
        earlier.next = Some(key);
    }
}
