//! Builds the [index](super::index) from the keys in the files, and says beforehand how large it will be.
//!
//! The keys are read twice: first to count each node's versions, and then to enter them. So each history
//! gets its pages once.

use std::path::Path;
use std::sync::Arc;

use super::file::{Key, RowFile, Shape};
use super::files::Files;
use super::history::records_for;
use super::ledger::FileUse;
use super::price::group_index_bytes;
use super::sealed::Sealed;
use super::store::{RowStore, open_files};
use super::version::Version;
use crate::disk::folder::{Folder, Kind};
use crate::{Damage, Epoch, Manifest, StoreError};

const FOREIGN_ROW: &str = "it holds a row that the replica cannot have";

impl RowStore {
    /// The least memory that the index takes once these files are open. Its pages may take up to
    /// twice that, depending on how the versions are divided among the nodes.
    pub fn least_index_bytes(manifest: &Manifest) -> u64 {
        let is_timed = manifest.schema.timed.is_some();
        let version_bytes = Shape::new(manifest.schema.row_bytes(), true).version_bytes();
        let imported = manifest.files_of(Kind::Rows).filter(|_| is_timed);
        let bytes: u64 = manifest.files_of(Kind::Versions).chain(imported).map(|it| it.bytes).sum();
        // In an added group, all the versions may be of one node.
        index_bytes(manifest, 1, bytes / version_bytes)
    }

    /// The memory that it will take. This reads the keys of all the versions.
    pub fn measure_index(dir: &Path, manifest: &Manifest) -> Result<u64, StoreError> {
        if manifest.files_of(Kind::Versions).next().is_none() {
            return Ok(Self::least_index_bytes(manifest));
        }
        let (files, is_timed) = (Files::new(Folder::new(dir)), manifest.schema.timed.is_some());
        open_files(&files, manifest)?;
        let counts = count_versions(&files.current(), is_timed, manifest.slots())?;
        let nodes = counts.iter().filter(|&&count| count > 0).count() as u64;
        let records = (0..).zip(counts).filter(|&(_, count)| count > 0).map(|(slot, count)| {
            records_for(count + u32::from(!is_timed && slot < manifest.imported_rows()))
        });
        Ok(index_bytes(manifest, nodes, records.sum()))
    }

    /// Enters the files' versions in the index and the ledger, while the store is being opened. The steps
    /// have been sealed `through` a time.
    pub(super) fn load_index(&self, through: i64) -> Result<(), Damage> {
        let (ledger, files) = (&mut *self.ledger.lock(), self.files.current());
        let is_timed = self.step.is_some();
        let mut vacant = count_versions(&files, is_timed, ledger.nodes)?;
        let slots = vacant.len() as u32;
        for (slot, &count) in (0..).zip(&vacant).filter(|&(_, &count)| count > 0) {
            self.index.reserve(&mut ledger.heap, slot, count);
            ledger.longest = ledger.longest.max(self.index.length(slot));
        }
        for file in files.iter() {
            let mut newest = Epoch::IMPORT;
            for block in file.blocks().filter(|_| has_keys(file, is_timed)) {
                let keys = file.keys(block.clone())?;
                let slots =
                    Vec::from_iter(keys.chunk_by(|a, b| a.slot == b.slot).map(|it| it[0].slot));
                self.index.prefetch_histories(slots.iter().copied());
                for (location, Key { slot, stamp, time }) in block.zip(keys) {
                    let left = vacant.get_mut(slot as usize);
                    let left = left.filter(|left| **left > 0 && stamp.epoch() <= ledger.saved);
                    let left = left.ok_or_else(|| file.damage(FOREIGN_ROW))?;
                    let version = Version { stamp, time, location: Some(location), frame: None };
                    self.index.fill(slot, *left, version);
                    *left -= 1;
                    newest = newest.max(stamp.epoch());
                }
            }
            let (file, live) = (file.clone(), file.locations.len() as u32);
            ledger.versions += u64::from(live);
            ledger.files.insert(file.locations.start, FileUse { file, live, newest });
        }
        drop(vacant);
        self.index.take_memory(ledger.versions.min(ledger.nodes.into()) as u32);
        let step = self.step();
        for slot in 0..slots {
            self.index.sort(slot);
            let Some(step) = &step else { continue };
            let versions = self.index.history(slot).versions();
            for (version, next) in versions.clone().zip(versions.skip(1)) {
                if step.shows_unsealed([&version, &next], i64::MIN, through) {
                    ledger.backlog.add(step.ceiling(next.time));
                }
            }
        }
        Ok(())
    }
}

/// The memory of a group's index, in which this many `nodes` have pages with this many `records` together.
fn index_bytes(manifest: &Manifest, nodes: u64, records: u64) -> u64 {
    let (schema, slots) = (&manifest.schema, manifest.slots().into());
    let nodes = if schema.group().added.is_some() { nodes } else { slots };
    group_index_bytes(schema, schema.group(), (nodes, slots), records) + Sealed::bytes_of(manifest)
}

fn has_keys(file: &RowFile, is_timed: bool) -> bool {
    is_timed || file.entry.is(Kind::Versions)
}

/// For each slot, up to the last that has any, how many keys the files have.
fn count_versions(files: &[Arc<RowFile>], is_timed: bool, nodes: u32) -> Result<Vec<u32>, Damage> {
    let mut counts = Vec::new();
    for file in files.iter().filter(|file| has_keys(file, is_timed)) {
        for block in file.blocks() {
            for Key { slot, .. } in file.keys(block)? {
                if slot >= nodes {
                    return Err(file.damage(FOREIGN_ROW));
                }
                counts.resize(counts.len().max(slot as usize + 1), 0);
                counts[slot as usize] += 1;
            }
        }
    }
    Ok(counts)
}
