//! When to compact, and what the two kinds of compaction share.
//!
//! A *checkpoint* appends what was applied since the last one to the folder, at a cost that follows what
//! was written. A *fold* rewrites the lists with the delta in them, and forgets what has expired. `footprint`
//! says when that is worth it.

use std::collections::HashSet;
use std::sync::{Arc, Weak};

use super::Replica;
use crate::disk::folder::FileSet;
use crate::{Epoch, Manifest, StoreError};

/// A checkpoint is wanted once this much is in memory only.
const UNSAVED_BYTES: u64 = 16 << 20;

/// `pace` is called about this often.
const PACE_BYTES: u64 = 1 << 20;

/// A file below this size is joined to its neighbors when the chance comes.
pub(super) const SMALL_FILE_BYTES: u64 = 4 << 20;

/// What only the compacting thread needs.
pub(super) struct Compactor {
    /// The last serial used.
    serial: u64,
    /// Manifests that a crash might bring back, because replacing the old one failed halfway.
    in_doubt: Vec<Manifest>,
}

impl Compactor {
    pub fn new(manifest: &Manifest) -> Self {
        Self { serial: manifest.serial, in_doubt: Vec::new() }
    }
}

/// What compaction has replaced and others may still be using.
#[derive(Default)]
pub(super) struct Leftovers {
    /// Held here so that no reader is the last to let go of it, and has to unmap it.
    memory: Vec<Arc<dyn Send + Sync>>,
    /// The files of those that a `Checkpoint` holds must stay.
    manifests: Vec<Weak<Manifest>>,
}

/// Gathers small amounts of work into calls of the caller's `pace`.
pub(super) struct Pacer<'a> {
    pace: &'a mut dyn FnMut(u64),
    untold: u64,
}

impl<'a> Pacer<'a> {
    pub fn new(pace: &'a mut dyn FnMut(u64)) -> Self {
        Self { pace, untold: 0 }
    }

    #[inline]
    pub fn add(&mut self, bytes: usize) {
        self.untold += bytes as u64;
        if self.untold >= PACE_BYTES {
            (self.pace)(std::mem::take(&mut self.untold));
        }
    }
}

impl Replica {
    /// The size of what has been applied since the last checkpoint, and is only in memory.
    pub fn unsaved_bytes(&self) -> u64 {
        self.state.load().unsaved_bytes + self.rows.memory().unsaved_bytes
    }

    /// Whether [`Replica::compact`] would free a useful amount of memory or disk.
    pub fn wants_compaction(&self) -> bool {
        let state = self.state.load();
        let leftovers = self.leftovers.lock();
        self.unsaved_bytes() >= UNSAVED_BYTES
            || self.rows.wants_compaction(&|epoch| self.horizon_at(epoch))
            || self.is_fold_due(&state)
            || leftovers.memory.iter().any(|memory| Arc::strong_count(memory) == 1)
            || leftovers.manifests.iter().any(|manifest| manifest.strong_count() == 0)
    }

    /// Makes all that has been applied durable, and folds if that is due. It runs beside applying and
    /// reading. `pace` is told each amount of work done, in bytes, and may sleep.
    ///
    /// If it fails, as on a full disk, the replica goes on as before and it can be tried again.
    pub fn compact(&self, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        self.compact_with(false, pace)
    }

    /// Compacts with a fold, due or not, which leaves nothing of expired epochs on disk but imported rows.
    pub fn compact_fully(&self, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        self.compact_with(true, pace)
    }

    fn compact_with(&self, is_thorough: bool, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        let (mut compactor, mut pacer) = (self.compactor.lock(), Pacer::new(pace));
        self.free_unused_memory();
        let compacted = self.save(&mut compactor, &mut pacer).and_then(|saved| {
            self.compact_rows(&mut compactor, is_thorough, &mut pacer)?;
            if is_thorough || self.is_fold_due(&saved) {
                self.fold(&mut compactor, &saved, &mut pacer)
            } else {
                Ok(())
            }
        });
        let swept = self.sweep(&compactor);
        compacted.and(swept)
    }

    pub(super) fn next_files(&self, compactor: &mut Compactor, epoch: Epoch) -> FileSet {
        compactor.serial += 1;
        FileSet { folder: self.folder.clone(), epoch, serial: compactor.serial, durable: true }
    }

    /// Makes `manifest` the folder's. Nothing after this may fail, up to publishing the state that fits it.
    pub(super) fn commit(
        &self,
        compactor: &mut Compactor,
        manifest: Manifest,
    ) -> Result<(), StoreError> {
        manifest.draft(&self.folder.dir)?;
        if let Err(error) = Manifest::commit(&self.folder.dir) {
            compactor.in_doubt.push(manifest);
            return Err(error);
        }
        compactor.in_doubt.clear();
        let replaced = self.manifest.swap(Arc::new(manifest));
        self.leftovers.lock().manifests.push(Arc::downgrade(&replaced));
        Ok(())
    }

    /// Keeps something that compaction has replaced until its readers are done with it.
    pub(super) fn leave(&self, memory: Arc<dyn Send + Sync>) {
        self.leftovers.lock().memory.push(memory);
    }

    /// Frees the files and the memory that nobody needs any more.
    pub(super) fn sweep(&self, compactor: &Compactor) -> Result<(), StoreError> {
        let mut held = vec![self.manifest.load_full()];
        self.leftovers
            .lock()
            .manifests
            .retain(|manifest| manifest.upgrade().map(|it| held.push(it)).is_some());
        let manifests = held.iter().map(|manifest| &**manifest).chain(&compactor.in_doubt);
        let needed: HashSet<&str> =
            manifests.flat_map(|it| &it.files).map(|file| &*file.name).collect();
        let swept = self.folder.sweep(|name| needed.contains(name));
        self.free_unused_memory();
        swept
    }

    fn free_unused_memory(&self) {
        let unused: Vec<_> =
            self.leftovers.lock().memory.extract_if(.., |it| Arc::strong_count(it) == 1).collect();
        drop(unused);
    }
}
