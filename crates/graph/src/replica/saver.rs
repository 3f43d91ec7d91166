//! What all steps of saving share: naming new files, replacing the manifest, and freeing what was replaced.

use std::collections::HashSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use super::Replica;
use super::pending::Pending;
use crate::disk::folder::{FileSet, Folder, Kind};
use crate::disk::layout::Layout;
use crate::nodes::life::Readable;
use crate::retention::Retention;
use crate::{Epoch, FileEntry, Manifest, SaveMark, StoreError, mix};

/// Work that removes what expired epochs need waits about this long for their last readers.
const READERS_PATIENCE_MS: u32 = 500;

/// A replica remembers the digests of this many manifests, so that it has one in common with a peer.
const REMEMBERED_SAVES: usize = 8;

/// The caller's `pace` function, which may sleep to limit the rate of compaction, is called after about
/// this many bytes of work.
const PACE_BYTES: u64 = 1 << 20;

/// The state of the thread that saves. Only the holder of its lock may write files or replace the manifest.
pub(super) struct Saver {
    /// The last set of files that the present step has begun.
    set: FileSet,
    /// A manifest that a crash might bring back, because replacing the old one failed halfway.
    in_doubt: Option<Manifest>,
}

impl Saver {
    pub fn new(folder: Folder) -> Self {
        let set = FileSet {
            folder,
            epoch: Epoch::IMPORT,
            serial: 0,
            table: None,
            seed: 0,
            durable: true,
        };
        Self { set, in_doubt: None }
    }

    pub fn next_files(&mut self) -> FileSet {
        self.set.serial += 1;
        self.set.clone()
    }
}

/// What compaction has replaced and others may still be using.
#[derive(Default)]
pub(super) struct Leftovers {
    /// Replaced memory is held here, so that a reader never pays for unmapping it by dropping the
    /// last reference.
    memory: Vec<Arc<dyn Send + Sync>>,
    /// Replaced manifests. While a `Checkpoint` holds one, its files must stay.
    manifests: Vec<Weak<Manifest>>,
    /// The readable epochs of each earlier state of the replica, oldest first. An idle node is kept for
    /// as long as a reader holds a state in which it can be seen.
    pub readable: Vec<Weak<Readable>>,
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
        self.state.load().unsaved_bytes + self.row_memory().unsaved_bytes
    }

    /// The marks and digests of its latest manifests, oldest first.
    pub fn recent_saves(&self) -> Vec<(SaveMark, u64)> {
        self.recent_saves.lock().clone()
    }

    /// Whether [`Replica::tidy`] would free a useful amount of memory or disk.
    pub fn wants_tidying(&self) -> bool {
        let leftovers = self.leftovers.lock();
        self.stores().any(|store| store.wants_tidying(&|epoch| self.horizon_at(epoch)))
            || leftovers.memory.iter().any(|memory| Arc::strong_count(memory) == 1)
            || leftovers.manifests.iter().any(|manifest| manifest.strong_count() == 0)
            || self.folder.has_unused_files()
    }

    /// Frees the memory and the files that nothing needs any more. That changes no manifest, so it needs no
    /// order. `pace` is as in [`Replica::take_step`].
    pub fn tidy(&self, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        let saver = self.saver.lock();
        self.free_unused_memory();
        self.prune_rows(&saver, false, &mut Pacer::new(pace));
        self.sweep(&saver)
    }

    /// Prepares to name a step's files. A step that is tried again uses the same names, so the disk must first
    /// be known not to have the manifest of the attempt that failed.
    pub(super) fn begin_step(&self, saver: &mut Saver, order: &Pending) -> Result<(), StoreError> {
        let manifest = self.manifest.load_full();
        if saver.in_doubt.is_some() {
            manifest.draft(&self.folder.dir)?;
            Manifest::commit(&self.folder.dir)?;
            saver.in_doubt = None;
        }
        self.free_unused_memory();
        (saver.set.epoch, saver.set.serial) = (order.epoch, manifest.serial);
        // After a restore, the same name may be given to other rows.
        let rows = if order.is_saved { 0 } else { order.unsaved_rows_digest };
        saver.set.seed = mix(manifest.digest()) ^ rows;
        Ok(())
    }

    /// The epochs that an order's work must leave readable, given those that readers may be using. Peers must get
    /// the same answer, so unless the replica saves alone it waits until they are those that the checkpoint has `kept`.
    pub(super) fn epochs_in_use(
        &self,
        order: &Pending,
        kept: &Retention,
        in_use: impl Fn() -> Retention,
    ) -> Result<Retention, StoreError> {
        for _ in 0..READERS_PATIENCE_MS {
            let in_use = in_use();
            if order.number.is_none() || in_use == *kept {
                return Ok(in_use);
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        Err(StoreError::InUse)
    }

    /// The present manifest, marked as having had an order's work.
    pub(super) fn manifest_after(&self, order: &Pending) -> Manifest {
        let last = self.manifest.load();
        Manifest { save: order.mark(last.save, true), ..Manifest::clone(&last) }
    }

    /// Commits a manifest in which a stripe or the nodes have advanced. It drops the files of the replica's log
    /// whose changes are now all in the stripes and the saved nodes.
    pub(super) fn commit_layout(
        &self,
        saver: &mut Saver,
        mut manifest: Manifest,
    ) -> Result<Arc<Layout>, StoreError> {
        let (needless, layout) =
            (manifest.layout.oldest().epoch, Arc::new(manifest.layout.clone()));
        manifest.files.retain(|file| !file.is(Kind::Log) || file.set().epoch > needless);
        self.commit(saver, manifest).map(|()| layout)
    }

    /// The epochs that the views still in use may read. Slow reads of recent epochs add none to the last checkpoint's.
    pub(super) fn epochs_of_views(&self) -> Retention {
        let newest = self.state.load().readable.clone();
        let mut leftovers = self.leftovers.lock();
        leftovers.readable.retain(|readable| readable.strong_count() > 0);
        let mut held = leftovers.readable.iter().filter_map(Weak::upgrade);
        held.find(|it| !it.is_read_within(&newest.epochs)).unwrap_or(newest).epochs.clone()
    }

    /// Atomically replaces the folder's manifest with `manifest`. The caller must then publish the
    /// state that matches it, with no step in between that can fail.
    pub(super) fn commit(
        &self,
        saver: &mut Saver,
        mut manifest: Manifest,
    ) -> Result<(), StoreError> {
        (manifest.serial, manifest.uploaded_as) = (saver.set.serial, None);
        manifest.files.sort_by_cached_key(FileEntry::table);
        manifest.draft(&self.folder.dir)?;
        if let Err(error) = Manifest::commit(&self.folder.dir) {
            saver.in_doubt = Some(manifest);
            return Err(error);
        }
        let (save, mut recent) = ((manifest.save, manifest.digest()), self.recent_saves.lock());
        recent.pop_if(|(mark, _)| *mark == save.0);
        recent.push(save);
        if recent.len() > REMEMBERED_SAVES {
            recent.remove(0);
        }
        drop(recent);
        let replaced = self.manifest.swap(Arc::new(manifest));
        self.leftovers.lock().manifests.push(Arc::downgrade(&replaced));
        Ok(())
    }

    /// Keeps something that compaction has replaced until its readers are done with it.
    pub(super) fn leave(&self, memory: Arc<dyn Send + Sync>) {
        self.leftovers.lock().memory.push(memory);
    }

    /// Frees the files and the memory that nobody needs any more.
    pub(super) fn sweep(&self, saver: &Saver) -> Result<(), StoreError> {
        let mut held = vec![self.manifest.load_full()];
        self.leftovers
            .lock()
            .manifests
            .retain(|manifest| manifest.upgrade().map(|it| held.push(it)).is_some());
        let manifests = held.iter().map(|manifest| &**manifest).chain(&saver.in_doubt);
        let needed: HashSet<&str> =
            manifests.flat_map(|it| &it.files).map(|file| &*file.name).collect();
        self.leftovers.lock().readable.retain(|readable| readable.strong_count() > 0);
        self.free_unused_memory();
        self.folder.sweep(|name| needed.contains(name))
    }

    pub(super) fn free_unused_memory(&self) {
        let unused: Vec<_> =
            self.leftovers.lock().memory.extract_if(.., |it| Arc::strong_count(it) == 1).collect();
        drop(unused);
    }
}
