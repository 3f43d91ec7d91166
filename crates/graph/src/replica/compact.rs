//! Runs checkpoints and the compaction of rows. It also has what those share with
//! [merging](super::merge) tails into stripes: replacing the manifest, and freeing what was replaced.
//!
//! A checkpoint adds to the folder what was applied since the last one, at a cost proportional to what
//! was written. It takes turns with other changes to the manifest, but never waits while a merge writes
//! its files.

use std::collections::HashSet;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use parking_lot::MutexGuard;

use super::Replica;
use super::schedule::Step;
use crate::disk::folder::{FileSet, Kind, next_serial};
use crate::nodes::life::Readable;
use crate::{Epoch, Manifest, StoreError};

/// A checkpoint is wanted once this much is in memory only.
const UNSAVED_BYTES: u64 = 16 << 20;

/// The caller's `pace` function, which may sleep to limit the rate of compaction, is called after about
/// this many bytes of work.
const PACE_BYTES: u64 = 1 << 20;

/// The state of the thread that writes checkpoints. Only the holder of its lock may replace the
/// manifest.
#[derive(Default)]
pub(super) struct Saver {
    /// Manifests that a crash might bring back, because replacing the old one failed halfway.
    in_doubt: Vec<Manifest>,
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
        self.state.load().unsaved_bytes + self.rows.memory().unsaved_bytes
    }

    /// Whether [`Replica::compact`] would free a useful amount of memory or disk.
    pub fn wants_compaction(&self) -> bool {
        let leftovers = self.leftovers.lock();
        self.unsaved_bytes() >= UNSAVED_BYTES
            || self.rows.wants_compaction(&self.manifest.load(), &|epoch| self.horizon_at(epoch))
            || self.wants_archive_merge()
            || leftovers.memory.iter().any(|memory| Arc::strong_count(memory) == 1)
            || leftovers.manifests.iter().any(|manifest| manifest.strong_count() == 0)
    }

    /// Makes all that has been applied durable, and tidies the files of rows. Applying and reading go
    /// on meanwhile. `pace` is told each amount of work done, in bytes, and may sleep.
    ///
    /// If it fails, as on a full disk, the replica goes on as before and it can be tried again.
    pub fn compact(&self, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        self.compact_with(false, &mut Pacer::new(pace))
    }

    /// Only makes all that has been applied durable, which takes as long as there is to save.
    pub fn write_checkpoint(&self, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        let mut saver = self.saver.lock();
        let saved = self.save(&mut saver, &mut Pacer::new(pace));
        saved.and(self.sweep(&saver))
    }

    /// Takes every step of compaction, due or not. Afterwards the only data of expired epochs on disk
    /// are rows in the imported file, which is never rewritten. It needs spare room for only one stripe,
    /// or one file of rows, at a time. A stripe that is refused its memory is passed over, since the other
    /// steps may free that.
    pub fn compact_fully(&self, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        let (pacer, mut next) = (&mut Pacer::new(pace), Some(0));
        self.compact_rows_fully(pacer)?;
        while let Some(slot) = next {
            let choose = |schedule: &super::schedule::Schedule| {
                let step;
                (step, next) = schedule.of_slot(slot);
                Some(step)
            };
            match self.merge_step(choose, pacer) {
                Ok(_) | Err(StoreError::NoMemory(_)) => {}
                Err(error) => return Err(error),
            }
        }
        self.merge_step(|_| Some(Step::Nodes), pacer)?;
        // Dropping idle nodes leaves more rows to be removed.
        if self.schema.drops_idle() { self.compact_rows_fully(pacer) } else { Ok(()) }
    }

    /// Each step deletes the files that it has replaced before the next begins, and checkpoints may come
    /// in between. The number of steps is bounded, so that it ends even while rows go on expiring.
    fn compact_rows_fully(&self, pacer: &mut Pacer) -> Result<(), StoreError> {
        self.compact_with(true, pacer)?;
        let files = self.manifest.load().files_of(Kind::Versions).count();
        for _ in 0..files {
            let mut saver = self.saver.lock();
            let rewritten = self.rewrite_rows(&mut saver, true, pacer);
            let swept = self.sweep(&saver);
            MutexGuard::unlock_fair(saver);
            if !swept.and(rewritten)? {
                break;
            }
        }
        Ok(())
    }

    fn compact_with(&self, is_thorough: bool, pacer: &mut Pacer) -> Result<(), StoreError> {
        let mut saver = self.saver.lock();
        self.free_unused_memory();
        let saved = self.save(&mut saver, pacer);
        let compacted = saved.and_then(|()| self.compact_rows(&mut saver, is_thorough, pacer));
        let compacted = compacted.and_then(|()| self.merge_archive(&mut saver, pacer));
        let swept = self.sweep(&saver);
        compacted.and(swept)
    }

    pub(super) fn next_files(&self, epoch: Epoch) -> FileSet {
        self.next_files_with_rows(epoch, 0)
    }

    /// Names the files in which new rows are saved, whose digest is `rows`.
    pub(super) fn next_files_with_rows(&self, epoch: Epoch, rows: u64) -> FileSet {
        let next = |last| next_serial(last, epoch, rows);
        let (Ok(last) | Err(last)) =
            self.serial.fetch_update(SeqCst, SeqCst, |last| Some(next(last)));
        let serial = next(last);
        FileSet { folder: self.folder.clone(), epoch, serial, durable: true }
    }

    /// The epochs that the oldest view still in use may read.
    pub(super) fn oldest_readable(&self) -> Arc<Readable> {
        let newest = self.state.load().readable.clone();
        let mut leftovers = self.leftovers.lock();
        leftovers.readable.retain(|readable| readable.strong_count() > 0);
        leftovers.readable.iter().find_map(Weak::upgrade).unwrap_or(newest)
    }

    /// Atomically replaces the folder's manifest with `manifest`. The caller must then publish the
    /// state that matches it, with no step in between that can fail.
    pub(super) fn commit(
        &self,
        saver: &mut Saver,
        mut manifest: Manifest,
    ) -> Result<(), StoreError> {
        manifest.serial = self.serial.load(SeqCst);
        manifest.draft(&self.folder.dir)?;
        if let Err(error) = Manifest::commit(&self.folder.dir) {
            saver.in_doubt.push(manifest);
            return Err(error);
        }
        saver.in_doubt.clear();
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
        // The files that a merge is writing are in no manifest yet, and must stay. They are those with
        // serial numbers from `unswept_from` on. A merge may begin while the folder is being listed, so
        // that is read again for each file. A merge writes no file of versions, whose names do not count up.
        let swept = self.folder.sweep(|name, set| {
            let is_new = set.serial >= self.unswept_from.load(SeqCst);
            needed.contains(name) || (is_new && Kind::of(name) != Some(Kind::Versions))
        });
        self.leftovers.lock().readable.retain(|readable| readable.strong_count() > 0);
        self.free_unused_memory();
        swept
    }

    fn free_unused_memory(&self) {
        let unused: Vec<_> =
            self.leftovers.lock().memory.extract_if(.., |it| Arc::strong_count(it) == 1).collect();
        drop(unused);
    }
}
