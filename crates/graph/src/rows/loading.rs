//! Builds the [index](super::index) from the keys in the files, and says beforehand how large it will be.
//!
//! The keys are read twice: first to count each node's versions, and then to enter them. So each history
//! gets its pages once.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use super::file::{Key, RowFile, Shape};
use super::files::Files;
use super::history::records_for;
use super::homes::{BLOCK_SLOTS, Homes};
use super::index::Index;
use super::ledger::FileUse;
use super::price::group_index_bytes;
use super::resting::{self, Resting};
use super::sealed::Sealed;
use super::store::{RowStore, open_files};
use super::version::{Location, Version};
use crate::disk::folder::{Folder, Kind};
use crate::narrow::{Estimate, ROWS};
use crate::{Damage, Epoch, Manifest, StoreError, parallel};

const FOREIGN_ROW: &str = "it holds a row that the replica cannot have";
/// A key takes about as long as reading this many bytes.
const KEY_WORK_BYTES: u64 = 64;
/// Each further thread adds this many blocks to those that are read together.
const BLOCKS_A_THREAD: usize = 16;

impl RowStore {
    /// About the least memory that the index takes once these files are open. It may take several times
    /// that, depending on how the versions are divided among the nodes.
    pub fn least_index_bytes(manifest: &Manifest) -> u64 {
        let is_timed = manifest.schema.timed.is_some();
        let version_bytes = Shape::new(manifest.schema.row_bytes(), true).version_bytes();
        let imported = manifest.files_of(Kind::Rows).filter(|_| is_timed);
        let bytes: u64 = manifest.files_of(Kind::Versions).chain(imported).map(|it| it.bytes).sum();
        let (versions, slots) = (bytes / version_bytes, u64::from(manifest.slots()));
        if manifest.schema.group().added.is_some() {
            // All the versions may be of one node.
            return added_index_bytes(manifest, 1, versions);
        }
        let keyed = slots - if is_timed { 0 } else { manifest.imported_rows().into() };
        let further = versions.saturating_sub(keyed);
        let (with_pages, blocks) = (further.min(keyed), further.div_ceil(BLOCK_SLOTS.into()));
        let resting_bytes = (keyed - with_pages).min(versions) * Resting::NODE_BYTES;
        index_bytes(manifest, blocks, further + with_pages) + resting_bytes
    }

    /// The memory that it will take. This reads the keys of all the versions.
    pub fn measure_index(dir: &Path, manifest: &Manifest) -> Result<u64, StoreError> {
        let is_timed = manifest.schema.timed.is_some();
        if !is_timed && manifest.files_of(Kind::Versions).next().is_none() {
            return Ok(Self::least_index_bytes(manifest));
        }
        let files = Files::new(Folder::new(dir));
        open_files(&files, manifest)?;
        let mut counts = count_versions(&files.current(), is_timed, manifest.slots())?;
        let keyless = if is_timed { 0 } else { manifest.imported_rows() as usize };
        counts.iter_mut().take(keyless).for_each(|count| *count += u32::from(*count > 0));
        let records = |least: u32| -> u64 {
            counts.iter().filter(|&&count| count >= least).map(|&it| records_for(it)).sum()
        };
        if manifest.schema.group().added.is_some() {
            let nodes = counts.iter().filter(|&&count| count > 0).count() as u64;
            return Ok(added_index_bytes(manifest, nodes, records(1)));
        }
        let blocks = counts.chunks(BLOCK_SLOTS as usize).filter(|it| it.iter().any(|&it| it > 1));
        let mut tables = vec![None; counts.len().div_ceil(ROWS)];
        if counts.contains(&1) {
            let all = |_: &RowFile, block: Range<Location>, keys| Ok(block.zip(keys));
            for_each_block(&files.current(), is_timed, all, |_, keys| {
                for (location, Key { slot, stamp, time }) in keys {
                    if counts.get(slot as usize) == Some(&1) {
                        let numbers = resting::numbers(slot, stamp, time, location);
                        let table = &mut tables[slot as usize / ROWS];
                        table.get_or_insert(Estimate::of(numbers)).add(numbers);
                    }
                }
                Ok(())
            })?;
        }
        let resting_bytes: u64 = tables.into_iter().flatten().map(Estimate::bytes).sum();
        Ok(index_bytes(manifest, blocks.count() as u64, records(2)) + resting_bytes)
    }

    /// Enters the files' versions in the index and the ledger, while the store is being opened. The steps
    /// have been sealed `through` a time.
    pub(super) fn load_index(&self, through: i64) -> Result<(), Damage> {
        let (ledger, files) = (&mut *self.ledger.lock(), self.files.current());
        let is_timed = self.step.is_some();
        let mut vacant = count_versions(&files, is_timed, ledger.nodes)?;
        let slots = vacant.len() as u32;
        let rests = |slot| self.index.can_rest(slot);
        let with_pages = (0..).zip(&vacant).filter(|&(slot, &count)| count > rests(slot).into());
        for (slot, &count) in with_pages {
            self.index.reserve(&mut ledger.heap, slot, count);
            ledger.longest = ledger.longest.max(self.index.length(slot));
        }
        let saved = ledger.saved;
        // The threads that read the keys enter those that rest, and leave the others.
        let enter = |file: &RowFile, block: Range<Location>, keys: Vec<Key>| {
            let newest = keys.iter().map(|key| key.stamp.epoch()).fold(Epoch::IMPORT, Ord::max);
            if newest > saved || keys.iter().any(|key| key.slot >= slots) {
                return Err(file.damage(FOREIGN_ROW));
            }
            let version = |(location, Key { slot, stamp, time })| {
                (slot, Version { stamp, time, location: Some(location), frame: None })
            };
            let mut versions = Vec::from_iter(block.zip(keys).map(version));
            let rests = |it: &mut (u32, Version)| self.index.is_resting(it.0);
            self.index.resting.set_all(versions.extract_if(.., rests));
            versions.shrink_to_fit();
            Ok((newest, versions))
        };
        for file in files.iter() {
            let (file, live) = (file.clone(), file.locations.len() as u32);
            ledger.versions += u64::from(live);
            ledger
                .files
                .insert(file.locations.start, FileUse { file, live, newest: Epoch::IMPORT });
        }
        for_each_block(&files, is_timed, enter, |file, (newest, versions)| {
            let slots = versions.chunk_by(|a, b| a.0 == b.0).map(|it| it[0].0);
            self.index.prefetch_histories(Vec::from_iter(slots).into_iter());
            for (slot, version) in versions {
                let left = Some(&mut vacant[slot as usize]).filter(|left| **left > 0);
                let left = left.ok_or_else(|| file.damage(FOREIGN_ROW))?;
                self.index.fill(slot, *left, version);
                *left -= 1;
            }
            let usage = ledger.files.get_mut(&file.locations.start).expect("it was just added");
            usage.newest = usage.newest.max(newest);
            Ok(())
        })?;
        drop(vacant);
        let step = self.step();
        for slot in self.index.awake(0..slots) {
            self.index.sort(slot);
            let Some(step) = &step else { continue };
            let versions = self.index.history_unless_resting(slot).versions();
            for (version, next) in versions.clone().zip(versions.skip(1)) {
                if step.shows_unsealed([&version, &next], i64::MIN, through) {
                    ledger.backlog.add(step.ceiling(next.time));
                }
            }
        }
        Ok(())
    }
}

/// The memory of a group's index, if this many `blocks` are awake and have this many `records`.
fn index_bytes(manifest: &Manifest, blocks: u64, records: u64) -> u64 {
    Homes::bytes_for(manifest.slots().into(), blocks)
        + records * Index::record_bytes_if(manifest.schema.timed.is_some())
        + Sealed::bytes_of(manifest)
}

/// The same for a group that was added, in which this many `nodes` have rows.
fn added_index_bytes(manifest: &Manifest, nodes: u64, records: u64) -> u64 {
    let (schema, slots) = (&manifest.schema, manifest.slots().into());
    group_index_bytes(schema, schema.group(), (nodes, slots), records) + Sealed::bytes_of(manifest)
}

fn has_keys(file: &RowFile, is_timed: bool) -> bool {
    is_timed || file.entry.is(Kind::Versions)
}

/// Has some threads read the keys of each block and `prepare` them, and gives the results to `each` in order.
fn for_each_block<T: Send>(
    files: &[Arc<RowFile>],
    is_timed: bool,
    prepare: impl Fn(&RowFile, Range<Location>, Vec<Key>) -> Result<T, Damage> + Sync,
    mut each: impl FnMut(&RowFile, T) -> Result<(), Damage>,
) -> Result<(), Damage> {
    let files = files.iter().filter(|file| has_keys(file, is_timed));
    let blocks = Vec::from_iter(files.flat_map(|it| it.blocks().map(move |block| (&**it, block))));
    let bytes = KEY_WORK_BYTES * blocks.iter().map(|it| it.1.len() as u64).sum::<u64>();
    let threads = parallel::threads_for(bytes);
    for blocks in blocks.chunks(1 + (threads - 1) * BLOCKS_A_THREAD) {
        let read = |(file, block): &(&RowFile, Range<Location>)| {
            prepare(file, block.clone(), file.keys(block.clone())?)
        };
        let mut all = blocks.iter().zip(parallel::map(blocks, bytes, read));
        all.try_for_each(|((file, _), prepared)| each(file, prepared?))?;
    }
    Ok(())
}

/// For each slot, up to the last that has any, how many keys the files have.
fn count_versions(files: &[Arc<RowFile>], is_timed: bool, nodes: u32) -> Result<Vec<u32>, Damage> {
    let mut counts = Vec::new();
    let slots = |_: &RowFile, _, keys: Vec<Key>| Ok(Vec::from_iter(keys.iter().map(|it| it.slot)));
    for_each_block(files, is_timed, slots, |file, slots| {
        let end = slots.iter().max().map_or(0, |&last| last as usize + 1);
        if end > nodes as usize {
            return Err(file.damage(FOREIGN_ROW));
        }
        counts.resize(counts.len().max(end), 0);
        slots.into_iter().for_each(|slot| counts[slot as usize] += 1);
        Ok(())
    })?;
    Ok(counts)
}
