//! Replaces lost files of versions with rows that are found in other files.
//!
//! A [`Listing`] says which versions the lost files held. Those that no readable epoch needs are left out, as
//! a rewrite would leave them out, since the peers may have dropped them too. Each of the others must be
//! found. A row is recognized by its node's id and its digest alone, and its key comes from the listing. So it
//! does not matter whose file it is in, which slot and epoch it has there, or how much of that file is damaged.
//!
//! A listing that is made from the keys left in a damaged file has no digests. Those rows are recognized by their
//! node's id, their stamp and their time, which are the same on every replica. Only the checksums of the cell
//! and its key then say that the row is right, as they do for any row that is read from disk.

use std::path::PathBuf;

use super::contents;
use super::file::{Cell, Key, Shape};
use super::files::Files;
use super::output::{Output, file_bytes};
use super::store::{imported_shape, step_of};
use super::version::{HorizonAt, Stamp, Version, is_needed};
use crate::disk::folder::{FileEntry, FileSet, Folder, Kind};
use crate::{Damage, Epoch, Manifest, NodeId, Schema, StoreError};

/// A version of a lost file.
struct Lost {
    key: Key,
    digest: Option<u64>,
    /// Its node's next version, in any file.
    next: Option<Key>,
    /// Whether one of the replica's sound files has it after all.
    is_held: bool,
}

/// The versions that lost files may have held. It must have all that are needed. It may have others, and the
/// same one twice, as long as each was really written.
#[derive(Default)]
pub(crate) struct Listing(Vec<Lost>);

impl Listing {
    /// Adds what a file's [table of contents](super::contents) lists, which is in one of the folders `tables`.
    pub fn add_table(
        &mut self,
        folder: &Folder,
        file: &FileEntry,
        tables: &[PathBuf],
    ) -> Result<(), Damage> {
        let table = tables.iter().find_map(|dir| contents::read(dir, file));
        let problem =
            || Damage::new(&folder.dir, format!("{} has no sound table of contents", file.name));
        table
            .ok_or_else(problem)?
            .into_iter()
            .for_each(|(key, digest)| self.push(key, Some(digest)));
        Ok(())
    }

    /// Adds the keys of a damaged file, if they are all intact in this `folder`.
    pub fn add_keys(
        &mut self,
        (folder, schema): (&Folder, &Schema),
        file: &FileEntry,
    ) -> Option<()> {
        // The checksums would pass in a file of another history that had the same name.
        let file = Some(file).filter(|it| !it.has_ambiguous_name())?;
        let file = Files::new(folder.clone())
            .open(file, Shape::new(schema.row_bytes(), true), &[])
            .ok()?;
        let blocks =
            file.blocks().map(|block| file.keys(block).ok()).collect::<Option<Vec<_>>>()?;
        blocks.into_iter().flatten().for_each(|key| self.push(key, None));
        Some(())
    }

    /// Adds versions from a peer's sound file. `own_slot` is given the slot and the epoch that each has there,
    /// and returns its slot here, or `None` to leave it out.
    pub fn add_rows_of(
        &mut self,
        (folder, schema): (&Folder, &Schema),
        file: &FileEntry,
        own_slot: impl Fn(u32, Epoch) -> Option<u32>,
    ) -> Result<(), StoreError> {
        each_cell(folder, schema, file, |key, cell| {
            if let Some(slot) = own_slot(key.slot, key.stamp.epoch()) {
                self.push(Key { slot, ..key }, Some(cell.digest));
            }
        })
    }

    fn push(&mut self, key: Key, digest: Option<u64>) {
        self.0.push(Lost { key, digest, next: None, is_held: false });
    }
}

/// What a row is recognized by, besides its node's id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sign {
    Digest(u64),
    /// Its stamp and its time. Two nodes that had the same id can have the same stamp, but never the same time.
    Moment(Stamp, i64),
}

/// A lost version that is needed.
struct Sought {
    row: (Sign, NodeId),
    key: Key,
    is_found: bool,
}

pub(crate) struct RowSalvage {
    folder: Folder,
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

    /// Works out what must be found for `manifest`, whose files are in `folder`, to make up for the lost
    /// ones.
    ///
    /// `owner` gives the id of the node that was in a slot at an epoch, unless no readable epoch has that node.
    pub fn begin(
        (folder, manifest): (&Folder, &Manifest),
        Listing(mut versions): Listing,
        owner: impl Fn(u32, Epoch) -> Option<NodeId>,
        horizon_at: HorizonAt,
        next_set: impl FnMut() -> FileSet + Send + 'static,
    ) -> Result<Self, StoreError> {
        let (schema, is_any_lost) = (&manifest.schema, !versions.is_empty());
        versions.sort_unstable_by_key(|it| (it.key.slot, it.key.stamp, it.key.time, it.digest));
        versions.dedup_by_key(|it| (it.key.slot, it.key.stamp, it.key.time, it.digest));
        if !versions.is_sorted_by(|a, b| (a.key.slot, a.key.stamp) < (b.key.slot, b.key.stamp)) {
            return Err(Damage::new(&folder.dir, "the replicas disagree about a row").into());
        }
        for at in 0..versions.len() {
            let key = versions[at].key;
            note_successor(&mut versions, key);
        }
        let shape = Shape::new(schema.row_bytes(), true);
        for (kind, shape) in [(Kind::Rows, imported_shape(schema)), (Kind::Versions, shape)] {
            for entry in manifest.files_of(kind).filter(|_| is_any_lost) {
                let file = Files::new(folder.clone()).open(entry, shape, &[])?;
                for block in file.blocks() {
                    for key in file.keys(block)? {
                        let at = note_successor(&mut versions, key);
                        if let Some(it) = versions.get_mut(at) {
                            it.is_held |= (it.key.slot, it.key.stamp) == (key.slot, key.stamp);
                        }
                    }
                }
            }
        }

        let version =
            |Key { stamp, time, .. }| Version { stamp, time, location: None, frame: None };
        let to_sought = |Lost { key, digest, next, .. }| {
            let (kept, step) = (&manifest.rows_kept, step_of(schema));
            let stays = |next| is_needed([&version(key), &version(next)], kept, step, horizon_at);
            let id = owner(key.slot, key.stamp.epoch()).filter(|_| next.is_none_or(stays))?;
            let sign = digest.map_or(Sign::Moment(key.stamp, key.time), Sign::Digest);
            Some(Sought { row: (sign, id), key, is_found: false })
        };
        let mut sought =
            Vec::from_iter(versions.into_iter().filter(|it| !it.is_held).filter_map(to_sought));
        sought.sort_unstable_by_key(|it| it.row);
        let oldest = sought.iter().map(|it| it.key.stamp.epoch()).min().unwrap_or(manifest.epoch);
        let output = Output::new(shape, file_bytes(manifest), oldest, next_set);
        let (folder, missing) = (folder.clone(), sought.len());
        Ok(Self { folder, shape, missing, sought, output, unsearched: Vec::new() })
    }

    /// How many of the versions that are needed have not been found.
    pub fn missing(&self) -> usize {
        self.missing
    }

    /// Whether some rows are sought without their digests.
    pub fn trusts_keys(&self) -> bool {
        matches!(self.sought.last(), Some(Sought { row: (Sign::Moment(..), _), .. }))
    }

    /// Saves the missing rows that are in a piece of a file of versions. A file's pieces must come in order.
    /// The file must be of the same history, if any row is [sought by its key](RowSalvage::trusts_keys).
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
        let (salt, reads_keys) =
            (self.folder.salt(&file.name), self.trusts_keys() && !file.has_ambiguous_name());
        let starts = (offset + piece.len() as u64 - held as u64..).step_by(block_bytes);
        for (block, start) in self.unsearched[..end].chunks(block_bytes).zip(starts) {
            let by_digest =
                self.shape.unchecked_cells(block).map(|cell| (Sign::Digest(cell.digest), cell));
            let first = (start / self.shape.version_bytes()) as u32;
            let intact = reads_keys.then(|| self.shape.intact_versions(block, salt, first));
            let by_key = intact
                .into_iter()
                .flatten()
                .map(|(key, cell)| (Sign::Moment(key.stamp, key.time), cell));
            for (sign, cell) in by_digest.chain(by_key) {
                let row = (sign, cell.id);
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

/// Calls `each` with the node's id, the epoch, the time and the slot of every version in a sound file.
pub(crate) fn each_version(
    folder: &Folder,
    schema: &Schema,
    entry: &FileEntry,
    mut each: impl FnMut(NodeId, Epoch, i64, u32),
) -> Result<(), StoreError> {
    each_cell(folder, schema, entry, |key, cell| {
        each(cell.id, key.stamp.epoch(), key.time, key.slot)
    })
}

fn each_cell(
    folder: &Folder,
    schema: &Schema,
    entry: &FileEntry,
    mut each: impl FnMut(Key, Cell),
) -> Result<(), StoreError> {
    let file = Files::new(folder.clone()).open(entry, Shape::new(schema.row_bytes(), true), &[])?;
    let mut buffer = Vec::new();
    for block in file.blocks() {
        for (key, cell) in
            file.keys(block.clone())?.into_iter().zip(file.cells(block, &mut buffer)?)
        {
            each(key, cell);
        }
    }
    Ok(())
}

/// Tells the last of `versions` before `key` that it may be the next of the same node. They must be in
/// order of slot and stamp. Returns how many are before `key`.
fn note_successor(versions: &mut [Lost], key: Key) -> usize {
    let after = versions.partition_point(|it| (it.key.slot, it.key.stamp) < (key.slot, key.stamp));
    if let Some(earlier) = versions[..after].last_mut().filter(|it| it.key.slot == key.slot)
        && earlier.next.is_none_or(|next| key.stamp < next.stamp)
    {
        earlier.next = Some(key);
    }
    after
}
