//! Builds the [index](super::index) from the keys in the files, and says beforehand how large it will be.
//!
//! The keys are read twice: first to count each node's versions, and then to enter them. So each array is
//! made once, at its final size. Arrays that grew version by version would leave behind as much again.
//!
//! A nearly full history that writes have added to gets the larger array, as it does when it is pruned. It either
//! had that array before or was owed more, so a restart takes no room away from writes. A server that lacks the
//! memory for those arrays can decline them.

use std::sync::Arc;

use super::file::{Key, RowFile, Shape};
use super::files::Files;
use super::heap::{Allocation, CHUNK, Heap};
use super::index::Index;
use super::ledger::FileUse;
use super::store::{RowStore, open_files};
use super::version::Version;
use crate::disk::folder::{Folder, Kind};
use crate::{Damage, Epoch, Manifest, StoreError};

const FOREIGN_ROW: &str = "it holds a row that the replica cannot have";

impl RowStore {
    /// The least memory that the arrays of versions take once these files are open. They may take up to
    /// twice that, depending on how the versions are divided among the nodes.
    pub fn least_array_bytes(manifest: &Manifest) -> u64 {
        let is_timed = manifest.schema.timed.is_some();
        let version_bytes = Shape::new(manifest.schema.row_bytes(), true).version_bytes();
        let written: u64 = manifest.files_of(Kind::Versions).map(|file| file.bytes).sum();
        let imported = if is_timed { manifest.lists.imported.into() } else { 0 };
        (written / version_bytes + imported) * Index::record_bytes_if(is_timed)
    }

    /// The memory that those arrays will take, and what they will then owe to their next doubling. This
    /// reads the keys of all the versions.
    pub fn measure_arrays(folder: &Folder, manifest: &Manifest) -> Result<[u64; 2], StoreError> {
        if manifest.files_of(Kind::Versions).next().is_none() {
            return Ok([Self::least_array_bytes(manifest), 0]);
        }
        let (files, is_timed) = (Files::new(folder.clone()), manifest.schema.timed.is_some());
        open_files(&files, manifest)?;
        let (counts, written) =
            count_versions(&files.current(), is_timed, manifest.lists.totals.slots)?;
        Ok(array_bytes(manifest, &counts, |slot| written[slot]))
    }

    /// Enters the files' versions in the index and the ledger, while the store is being opened.
    /// `may_take` is given the memory that the arrays take without and with the larger ones, and says
    /// whether they may have the second.
    pub(super) fn load_index(
        &self,
        manifest: &Manifest,
        may_take: impl FnOnce([u64; 2]) -> bool,
    ) -> Result<(), Damage> {
        let (ledger, files) = (&mut *self.ledger.lock(), self.files.current());
        let is_timed = self.step.is_some();
        let (mut vacant, written) = count_versions(&files, is_timed, ledger.nodes)?;
        let slots = vacant.len() as u32;
        let bytes = |may_double| array_bytes(manifest, &vacant, |at| may_double && written[at])[0];
        let may_double = may_take([false, true].map(bytes));
        for (slot, &count) in (0..).zip(&vacant).filter(|&(_, &count)| count > 0) {
            self.index.reserve(&mut ledger.heap, slot, count, may_double && written[slot as usize]);
        }
        for file in files.iter() {
            let mut newest = Epoch::IMPORT;
            for block in file.blocks().filter(|_| has_keys(file, is_timed)) {
                let keys = file.keys(block.clone())?;
                self.index.prefetch_histories(keys.iter().map(|key| key.slot));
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
        (0..slots).for_each(|slot| self.index.sort(slot));
        Ok(())
    }
}

/// The memory that the arrays take for these `counts` of keys in each slot, and what they then owe.
fn array_bytes(
    manifest: &Manifest,
    counts: &[u32],
    may_double: impl Fn(usize) -> bool,
) -> [u64; 2] {
    let is_timed = manifest.schema.timed.is_some();
    // A heap only keeps the accounts, so this one takes none of the memory that it gives out.
    let (mut heap, mut records) = (Heap::default(), 0);
    for (slot, &count) in counts.iter().enumerate().filter(|&(_, &count)| count > 0) {
        let length = count + u32::from(!is_timed && slot < manifest.lists.imported as usize);
        let room = heap.allocate(length, Allocation::room(length, may_double(slot))).room;
        // The chunks at the end of a long array take no memory until they are written.
        records += room.min(u64::from(length).next_multiple_of(CHUNK));
    }
    [records, heap.owed_records()].map(|it| it * Index::record_bytes_if(is_timed))
}

fn has_keys(file: &RowFile, is_timed: bool) -> bool {
    is_timed || file.entry.is(Kind::Versions)
}

/// For each slot, up to the last that has any, how many keys the files have, and whether any is of a write.
fn count_versions(
    files: &[Arc<RowFile>],
    is_timed: bool,
    nodes: u32,
) -> Result<(Vec<u32>, Vec<bool>), Damage> {
    let (mut counts, mut written) = (Vec::new(), Vec::new());
    for file in files.iter().filter(|file| has_keys(file, is_timed)) {
        for block in file.blocks() {
            for Key { slot, stamp, .. } in file.keys(block)? {
                if slot >= nodes {
                    return Err(file.damage(FOREIGN_ROW));
                }
                counts.resize(counts.len().max(slot as usize + 1), 0);
                written.resize(counts.len(), false);
                counts[slot as usize] += 1;
                written[slot as usize] |= stamp.epoch() > Epoch::IMPORT;
            }
        }
    }
    Ok((counts, written))
}
