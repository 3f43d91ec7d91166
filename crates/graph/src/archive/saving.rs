//! Writes the archive's files: a run at each checkpoint, and a stripe now and then.
//!
//! A stripe holds all the entries in its range of keys, up to the epoch in its file's name. Once the runs
//! after that epoch are large enough, it is written again with its share of them. That takes room for only
//! one more stripe. A run is deleted when every stripe has passed it.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::sync::Arc;

use super::file::{BLOCK_BYTES, Entry, SortedFile, SortedWriter};
use super::{Archive, Files};
use super::{NodeId, PADDING, ROW};
use crate::disk::folder::{FileSet, Folder, Kind};
use crate::{Damage, Epoch, Manifest, StoreError};

/// A stripe is due once the runs after it are the size of all stripes divided by this, and at least the
/// target size of one divided by the second.
const RUNS_SHARE: u64 = 16;
const LEAST_RUNS_SHARE: u64 = 8;
/// A run is absorbed by the next only if it is below that amount divided by this.
const SMALL_RUN_SHARE: u64 = 4;

type Entries<'a> = Box<dyn Iterator<Item = Result<Entry<Vec<u8>>, Damage>> + 'a>;

/// Whether the node with a row number has been erased.
type IsErased<'a> = &'a dyn Fn(u64) -> bool;

const ALL_KEYS: RangeInclusive<u64> = 0..=u64::MAX;

impl Archive {
    /// Writes the unsaved entries up to the set's epoch as a run, and puts that in the manifest. It absorbs the runs before it
    /// that are small and not much larger than itself, so that there are few.
    pub fn save(
        &self,
        (set, is_erased): (&FileSet, IsErased),
        manifest: &mut Manifest,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(), StoreError> {
        let due = || {
            let mut all = self.unsaved.iter().filter(|it| it.1.born <= set.epoch).peekable();
            // Only the last entry of a key counts.
            std::iter::from_fn(move || {
                let mut last = all.next()?;
                while let Some(later) = all.next_if(|it| it.0.0 == last.0.0) {
                    last = later;
                }
                Some(last)
            })
        };
        let unsaved = due().map(|(&(key, _), unsaved)| self.checked(key, unsaved));
        let mut inputs: Vec<Entries> = vec![Box::new(unsaved)];
        let mut bytes: u64 = due().map(|(_, it)| 8 + it.value.len() as u64).sum();
        let small = self.due_bytes(manifest) / SMALL_RUN_SHARE;
        for run in self.files.runs.iter().rev() {
            if run.entry.bytes >= small.min(2 * bytes) {
                break;
            }
            bytes += run.entry.bytes;
            inputs.push(entries(run, ALL_KEYS)?);
            manifest.files.retain(|file| *file != run.entry);
        }
        let mut writer = SortedWriter::new(set.create(Kind::NewStrings));
        merge(inputs, is_erased, pace, |entry| writer.push(entry))?;
        writer.finish(&mut manifest.files)
    }

    /// Whether [`Archive::merge_stripe`] is due.
    pub fn wants_merge(&self, manifest: &Manifest) -> bool {
        let epoch = self.oldest_stripe().map_or(Epoch(0), |at| self.files.stripes[at].epoch());
        let bytes: u64 = self.runs_after(epoch).map(|run| run.entry.bytes).sum();
        bytes >= self.due_bytes(manifest)
    }

    /// Writes the oldest stripe again with its share of the runs, and changes the manifest to match. A
    /// stripe that has outgrown the target size is split evenly. `next_set` must name the files after the
    /// manifest's epoch.
    pub fn merge_stripe(
        &self,
        is_erased: IsErased,
        next_set: &mut dyn FnMut() -> FileSet,
        manifest: &mut Manifest,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(), StoreError> {
        let (stripes, at) = (&self.files.stripes, self.oldest_stripe().unwrap_or(0));
        // A stripe's range of keys is taken from its neighbors, so their indexes must be sound too.
        stripes.iter().skip(at).take(2).try_for_each(|stripe| stripe.check_index())?;
        let (old, first_key) = (stripes.get(at), |it: &Arc<SortedFile>| *it.keys().start());
        let keys = old.filter(|_| at > 0).map_or(0, first_key)
            ..=stripes.get(at + 1).map_or(u64::MAX, |next| first_key(next).saturating_sub(1));
        let runs = self.runs_after(old.map_or(Epoch(0), |old| old.epoch()));
        let sources = Vec::from_iter(old.into_iter().chain(runs));

        let blocks = sources.iter().flat_map(|file| file.first_keys());
        let mut blocks = Vec::from_iter(blocks.filter(|key| keys.contains(key)));
        blocks.sort_unstable();
        let parts = (blocks.len() as u64 * BLOCK_BYTES).div_ceil(manifest.layout.stripe_bytes);
        let parts = (parts as usize).min(blocks.len());
        let mut cuts = (1..parts).map(|part| blocks[part * blocks.len() / parts]).peekable();

        let inputs = sources.iter().map(|file| entries(file, keys.clone()));
        let mut begin = || SortedWriter::new(next_set().create(Kind::Strings));
        let mut writer = begin();
        merge(inputs.collect::<Result<_, _>>()?, is_erased, pace, |entry| {
            if cuts.next_if(|&cut| cut <= entry.key).is_some() {
                std::mem::replace(&mut writer, begin()).finish(&mut manifest.files)?;
            }
            writer.push(entry)
        })?;
        writer.finish(&mut manifest.files)?;

        manifest.files.retain(|file| old.is_none_or(|old| *file != old.entry));
        let passed = manifest.files_of(Kind::Strings).map(|file| file.set().epoch).min();
        manifest.files.retain(|it| !it.is(Kind::NewStrings) || Some(it.set().epoch) > passed);
        Ok(())
    }

    /// Opens the files of a manifest that is about to be committed. Those that it no longer names stay
    /// for their readers.
    pub fn prepare(&self, folder: &Folder, manifest: &Manifest) -> Result<Files, StoreError> {
        let replaced = self.files.all().filter(|file| !manifest.files.contains(&file.entry));
        replaced.for_each(|file| folder.keep_while_used(&file.entry, file));
        self.files.of(folder, manifest)
    }

    /// Reads from these files from now on. They hold all the entries up to `epoch`.
    pub fn adopt(&mut self, files: Files, epoch: Epoch) {
        self.files = Arc::new(files);
        let later = self.unsaved.iter().filter(|(_, unsaved)| unsaved.born > epoch);
        self.unsaved = later.map(|(&key, unsaved)| (key, unsaved.clone())).collect();
    }

    fn due_bytes(&self, manifest: &Manifest) -> u64 {
        let stripes: u64 = self.files.stripes.iter().map(|stripe| stripe.entry.bytes).sum();
        (stripes / RUNS_SHARE).max(manifest.layout.stripe_bytes.div_ceil(LEAST_RUNS_SHARE))
    }

    fn oldest_stripe(&self) -> Option<usize> {
        (0..self.files.stripes.len()).min_by_key(|&at| self.files.stripes[at].epoch())
    }

    fn runs_after(&self, epoch: Epoch) -> impl Iterator<Item = &Arc<SortedFile>> {
        self.files.runs.iter().filter(move |run| run.epoch() > epoch)
    }
}

/// A file's entries in a range of keys. Its index is checked first, since damage there could hide some.
fn entries(file: &SortedFile, keys: RangeInclusive<u64>) -> Result<Entries<'_>, Damage> {
    file.check_index()?;
    Ok(Box::new(file.entries(keys)))
}

/// Calls `each` with the entries of sorted inputs in order, once for each key. It leaves out the strings that are erased.
fn merge(
    mut inputs: Vec<Entries>,
    is_erased: IsErased,
    pace: &mut dyn FnMut(usize),
    mut each: impl FnMut(&Entry<Vec<u8>>) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let heads = inputs.iter_mut().map(|input| input.next().transpose());
    let mut heads = heads.collect::<Result<Vec<_>, _>>()?;
    while let Some(least) = heads.iter_mut().flatten().min_by_key(|it| (it.key, Reverse(it.born))) {
        if least.key.checked_sub(ROW).is_some_and(is_erased) {
            least.value = vec![PADDING; 1 + size_of::<NodeId>()];
        }
        each(least)?;
        pace(size_of::<u64>() + least.value.len());
        let key = least.key;
        for (head, input) in heads.iter_mut().zip(&mut inputs) {
            if head.as_ref().is_some_and(|entry| entry.key == key) {
                *head = input.next().transpose()?;
            }
        }
    }
    Ok(())
}
