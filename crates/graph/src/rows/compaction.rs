//! Saves written rows, and gives back the space of those that have expired.
//!
//! A checkpoint appends the rows written since the last one, in new files. *Pruning* drops from the
//! in-memory index of row versions the versions that no readable epoch needs. Once less than half of a
//! file's versions are still needed, it is *rewritten*: those versions move to a new file. That copies
//! fewer bytes than it frees, so the work is proportional to what was written. The imported rows of a graph
//! without times have no keys and cost no memory in the index, so they are left where they are.
//!
//! A rewrite takes only about one [full file](super::output) of versions at a time. So it needs little
//! room on the disk, however much there is to free.
//!
//! Pruning is not durable, and need not be: a version that comes back after a restart is pruned again.
//! But a rewrite deletes versions, so the manifest records which epochs can still be read.
//!
//! Only one thread at a time may save, prune or rewrite, from writing a new file until that file is in
//! use.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;

use super::file::{Key, RowFile};
use super::history::records_for;
use super::index::History;
use super::lease::Lease;
use super::ledger::{FileUse, GROUP, Ledger, Pruning};
use super::output::{Output, file_bytes};
use super::store::RowStore;
use super::version::{HorizonAt, Needs, Version, is_needed};
use crate::disk::folder::FileSet;
use crate::retention::Retention;
use crate::{Epoch, Manifest, StoreError};

/// Pruning is due when it could drop at least one in this many of the versions that are not their
/// node's newest.
const PRUNING_SHARE: u64 = 8;
/// Pruning waits this long for readers to leave the pages that it has replaced. Checkpoints wait meanwhile.
const READERS_PATIENCE: Duration = Duration::from_secs(1);

/// A change to the row files that has been written, and takes effect once its manifest is committed.
#[must_use]
pub(crate) struct NewFiles {
    /// `keys` names the versions in these files, in order.
    files: Vec<Arc<RowFile>>,
    keys: Vec<Key>,
    replaces: Vec<Arc<RowFile>>,
    /// The manifest's epoch.
    epoch: Epoch,
}

impl RowStore {
    /// Writes the rows up to the epoch of `manifest` that are only in memory, and adds their files to it.
    /// `next_set` gives the name of each file.
    pub fn save(
        self: &Arc<Self>,
        next_set: &mut (dyn FnMut() -> FileSet + Send),
        manifest: &mut Manifest,
        pace: &mut dyn FnMut(usize),
    ) -> Result<NewFiles, StoreError> {
        let is_due = |key: &Key| key.stamp.epoch() <= manifest.epoch;
        let keys: Vec<_> = self.ledger.lock().unsaved.iter().copied().take_while(is_due).collect();
        let mut writer = Output::new(self.shape, file_bytes(manifest.bytes()), next_set);
        for keys in keys.chunks(Lease::for_upkeep(self).rows_at_a_time() / 8 + 1) {
            let lease = Lease::for_upkeep(self);
            self.index.prefetch_histories(keys.iter().map(|key| key.slot));
            let version_of = |key: &Key| {
                let found = self.index.history(key.slot).find(key.stamp);
                (key.slot, found.expect("unsaved rows are neither pruned nor evicted").1)
            };
            let versions = Vec::from_iter(keys.iter().map(version_of));
            lease.check_all(&versions, |at, cell| writer.push(keys[at], cell))?;
            drop(lease);
            pace(keys.len() * self.shape.cell_bytes);
        }
        self.finish(writer, keys, Vec::new(), manifest)
    }

    /// Copies the versions that are still needed out of the files with these names, and changes `manifest` to
    /// match. Which are needed depends only on the [epochs in use](RowStore::epochs_in_use), and not on how
    /// far pruning has got.
    pub fn rewrite(
        self: &Arc<Self>,
        (names, horizon_at): (&[String], HorizonAt),
        next_set: &mut (dyn FnMut() -> FileSet + Send),
        manifest: &mut Manifest,
        pace: &mut dyn FnMut(usize),
    ) -> Result<NewFiles, StoreError> {
        let (sources, needs) = {
            let ledger = self.ledger.lock();
            let named = |name| {
                ledger.files.values().find(|it| it.file.has_keys() && it.file.entry.name == name)
            };
            let sources = names.iter().filter_map(|name| Some(named(name.as_str())?.file.clone()));
            (Vec::from_iter(sources), ledger.garbage.needs().clone())
        };
        let (mut moved, mut buffer, mut copied) = (Vec::new(), Vec::new(), 0);
        let mut writer = Output::new(self.shape, file_bytes(manifest.bytes()), next_set);
        for (file, block) in sources.iter().flat_map(|it| it.blocks().map(move |block| (it, block)))
        {
            let (keys, lease) = (file.keys(block.clone())?, Lease::for_upkeep(self));
            let (mut live, mut unpruned) = (Vec::with_capacity(keys.len()), Vec::new());
            for keys in keys.chunks(GROUP) {
                self.index.prefetch_histories(keys.iter().map(|key| key.slot));
                for key in keys {
                    let history = self.index.history(key.slot);
                    let stays = history
                        .find(key.stamp)
                        .map(|(at, _)| self.stays(&history, at, &needs, horizon_at));
                    live.push(stays == Some(true));
                    unpruned.extend((stays == Some(false)).then_some(key.slot));
                }
            }
            drop(lease);
            unpruned.sort_unstable();
            unpruned.dedup();
            for slots in unpruned.chunks(GROUP) {
                self.prune_nodes(slots, &needs, horizon_at, &mut copied)
                    .map_err(|_| StoreError::InUse)?;
            }
            if live.contains(&true) {
                buffer.resize(block.len() * self.shape.cell_bytes, 0);
                file.read(block.start, &mut buffer)?;
                let cells = block.zip(buffer.chunks_exact(self.shape.cell_bytes));
                for ((key, (location, cell)), _) in
                    keys.into_iter().zip(cells).zip(live).filter(|it| it.1)
                {
                    writer.push(key, file.check(location, cell)?)?;
                    moved.push(key);
                }
                pace(buffer.len());
            }
        }
        sources.iter().for_each(|file| self.files.folder.keep_while_used(&file.entry, file));
        manifest.files.retain(|entry| !sources.iter().any(|file| file.entry == *entry));
        self.finish(writer, moved, sources, manifest)
    }

    fn finish(
        &self,
        writer: Output,
        keys: Vec<Key>,
        replaces: Vec<Arc<RowFile>>,
        manifest: &mut Manifest,
    ) -> Result<NewFiles, StoreError> {
        let mut files = Vec::new();
        for entry in writer.finish()? {
            files.push(self.files.open(&entry, self.shape, &files)?);
            manifest.files.push(entry);
        }
        Ok(NewFiles { files, keys, replaces, epoch: manifest.epoch })
    }

    /// Starts to use the files of a manifest that has been committed.
    pub fn adopt(&self, NewFiles { files, keys, replaces, epoch }: NewFiles) {
        self.cold.replace(&replaces, &files);
        let mut left = &keys[..];
        for file in files {
            let start = file.locations.start;
            let keys = left.split_off(..file.locations.len()).expect("each version has a key");
            let newest = keys.iter().map(|key| key.stamp.epoch()).max().unwrap_or_default();
            let live = keys.len() as u32;
            self.publish_file(&mut self.ledger.lock(), FileUse { file, live, newest });
            for (first, keys) in (start..).step_by(GROUP).zip(keys.chunks(GROUP)) {
                self.index.prefetch_histories(keys.iter().map(|key| key.slot));
                let mut ledger = self.ledger.lock();
                for (location, key) in (first..).zip(keys) {
                    let history = self.index.history(key.slot);
                    // The version is missing only if a new node has taken its slot since the file was
                    // written.
                    let Some((at, version)) = history.find(key.stamp) else {
                        ledger.files.get_mut(&start).expect("it was just added").live -= 1;
                        continue;
                    };
                    self.index.update(
                        key.slot,
                        at,
                        Version { location: Some(location), ..version },
                    );
                }
            }
        }
        let ledger = &mut *self.ledger.lock();
        let saved = ledger.unsaved.partition_point(|key| key.stamp.epoch() <= epoch);
        ledger.unsaved.drain(..saved);
        ledger.saved = epoch;
        ledger.shrink_queues();
        replaces.iter().for_each(|file| drop(ledger.files.remove(&file.locations.start)));
        ledger.garbage.add_files(replaces);
        self.recycle(ledger);
    }

    /// For each pin, the bytes of the replaced rows that it reads, as of the last pruning.
    pub fn held_by_pins(&self) -> Vec<(Epoch, u64)> {
        let Pruning { kept, pinned, .. } = &self.ledger.lock().last_pruning;
        let bytes = pinned.iter().map(|count| count * self.shape.version_bytes());
        kept.pins().iter().copied().zip(bytes).filter(|&(_, bytes)| bytes > 0).collect()
    }

    /// The epochs that any reader may be reading.
    pub fn epochs_in_use(&self) -> Retention {
        let ledger = &mut *self.ledger.lock();
        self.recycle(ledger);
        ledger.garbage.readable().clone()
    }

    /// Waits a while until all readers know the last step that was sealed, and says whether they do. Until then
    /// a rewrite would keep that step's versions, unlike its peers.
    pub fn await_readers_of_steps(&self) -> bool {
        let through = self.sealed().through;
        self.wait_until(&mut self.ledger.lock(), |it| it.garbage.needs().sealed == through)
    }

    /// Whether pruning or packing the index would give back a useful amount of space.
    pub fn wants_tidying(&self, horizon_at: HorizonAt) -> bool {
        let ledger = self.ledger.lock();
        self.is_pruning_due(&ledger, ledger.garbage.readable(), horizon_at)
            || ledger.heap.is_emptying_due()
    }

    /// Whether pruning would become due if only these epochs were kept.
    pub fn awaits_expiry(&self, kept: &Retention, horizon_at: HorizonAt) -> bool {
        let ledger = self.ledger.lock();
        let is_due = |kept| self.is_pruning_due(&ledger, kept, horizon_at);
        is_due(kept) && !is_due(ledger.garbage.readable())
    }

    /// Estimates whether pruning would drop enough versions to be worth its time. Once every epoch
    /// before a file's newest has expired, each version in that file may have made an older one
    /// needless.
    fn is_pruning_due(&self, ledger: &Ledger, kept: &Retention, horizon_at: HorizonAt) -> bool {
        let last = &ledger.last_pruning;
        let old = ledger.versions.saturating_sub(self.index.nodes(ledger.nodes).into());
        let has_ripened = |it: &&FileUse| {
            it.newest > Epoch::IMPORT
                && last.kept.horizon() < it.newest
                && it.newest <= kept.horizon()
        };
        let ripe: u64 =
            ledger.files.values().filter(has_ripened).map(|it| u64::from(it.live)).sum();
        let [horizon, newest_horizon] = [kept.horizon(), ledger.saved].map(horizon_at);
        let has_moved = self.step().is_some_and(|step| {
            let distance = (step.window.unwrap_or(0) / PRUNING_SHARE as i64).max(1);
            step.floor(horizon) > step.floor(last.horizon)
                && (horizon.saturating_sub(last.horizon) >= distance || horizon == newest_horizon)
        });
        let has_lost_pin = last.kept.pins().iter().any(|&pin| !kept.holds(pin));
        let has_sealed = ledger.garbage.needs().sealed > last.sealed;
        old > 0
            && ((ripe > 0 && ripe * PRUNING_SHARE >= old)
                || has_moved
                || has_lost_pin
                || has_sealed)
            && ledger.garbage.has_freed(ledger.pruning_awaits)
    }

    /// Drops the versions that no present or future reader can ask for, if that is due or
    /// `is_thorough`.
    ///
    /// A pruned history is in new pages, and the old ones are reused once their readers have finished. So that
    /// there is never a second index, pruning waits for that after every few. If a reader is too slow, it
    /// stops and stays due, and next time begins where it stopped.
    pub fn prune(
        self: &Arc<Self>,
        is_thorough: bool,
        horizon_at: HorizonAt,
        pace: &mut dyn FnMut(usize),
    ) {
        let (nodes, first, needs) = {
            let ledger = self.ledger.lock();
            if !is_thorough && !self.is_pruning_due(&ledger, ledger.garbage.readable(), horizon_at)
            {
                return;
            }
            (ledger.nodes, ledger.pruning_hand, ledger.garbage.needs().clone())
        };
        let kept = needs.epochs.clone();
        while self.evict_replaced(kept.horizon(), &kept) {}
        // Nearly every look-up of the window's start is for one of these few epochs, so they are worked
        // out once.
        let horizons = kept.pins().iter().copied().chain([kept.horizon()]);
        let horizons = Vec::from_iter(horizons.map(|epoch| (epoch, horizon_at(epoch))));
        let horizon_at = &|epoch| match horizons.binary_search_by_key(&epoch, |it| it.0) {
            Ok(at) => horizons[at].1,
            Err(_) => horizon_at(epoch),
        };
        let (mut pinned, mut copied) = (vec![0; kept.pins().len()], 0);
        let slots = self.index.awake(first..nodes).chain(self.index.awake(0..first));
        let mut slots = slots.filter(|&slot| self.index.length(slot) > 1).peekable();
        while slots.peek().is_some() {
            let (mut group, lease): (Vec<_>, _) =
                (slots.by_ref().take(GROUP).collect(), Lease::for_upkeep(self));
            self.index.prefetch_histories(group.iter().copied());
            for (count, &pin) in pinned.iter_mut().zip(kept.pins()) {
                let histories = group.iter().map(|&slot| self.index.history(slot));
                *count +=
                    histories.filter(|it| (1..it.len()).contains(&it.count_at(pin))).count() as u64;
            }
            group.retain(|&slot| {
                let history = self.index.history(slot);
                (0..history.len()).any(|at| !self.stays(&history, at, &needs, horizon_at))
            });
            drop(lease);
            if let Err(slot) = self.prune_nodes(&group, &needs, horizon_at, &mut copied) {
                self.ledger.lock().pruning_hand = slot;
                return;
            }
            pace(GROUP * 16);
        }
        let longest = self.index.awake(0..nodes).map(|it| self.index.length(it)).max().unwrap_or(0);
        let ledger = &mut *self.ledger.lock();
        ledger.longest = longest;
        let horizon = horizon_at(kept.horizon());
        ledger.backlog.forget_through(horizon.saturating_sub(1));
        ledger.last_pruning = Pruning { horizon, kept, sealed: needs.sealed, pinned };
        self.recycle(ledger);
    }

    /// Waits a while until the pages that pruning awaits have been freed, and says whether they have.
    fn wait_for_readers(&self, ledger: &mut MutexGuard<Ledger>) -> bool {
        self.wait_until(ledger, |ledger| ledger.garbage.has_freed(ledger.pruning_awaits))
    }

    fn wait_until(
        &self,
        ledger: &mut MutexGuard<Ledger>,
        is_freed: impl Fn(&Ledger) -> bool,
    ) -> bool {
        if !is_freed(ledger) {
            self.recycle(ledger);
            let until = Instant::now() + READERS_PATIENCE;
            while !is_freed(ledger) && Instant::now() < until {
                MutexGuard::unlocked(ledger, || std::thread::sleep(Duration::from_millis(1)));
                self.recycle(ledger);
            }
        }
        is_freed(ledger)
    }

    /// Moves the histories out of the [sparsest parts](super::heap) of the index's memory, if that is
    /// due, so that those go back to the kernel.
    pub fn pack_index(&self, pace: &mut dyn FnMut(usize)) {
        let nodes = {
            let ledger = &mut *self.ledger.lock();
            if !ledger.heap.is_emptying_due() {
                return;
            }
            ledger.heap.begin_emptying();
            ledger.nodes
        };
        let mut slots =
            self.index.awake(0..nodes).filter(|&slot| self.index.length(slot) > 0).peekable();
        while slots.peek().is_some() {
            let group = Vec::from_iter(slots.by_ref().take(GROUP));
            self.index.prefetch_histories(group.iter().copied());
            let mut ledger = self.ledger.lock();
            let Ledger { heap, garbage, .. } = &mut *ledger;
            let before = garbage.added_records();
            for slot in group {
                self.index.relocate(heap, slot, |page| garbage.add_page(page));
            }
            let moved = garbage.added_records() - before;
            drop(ledger);
            pace(GROUP + moved.min(GROUP as u64) as usize * 16);
        }
        self.recycle(&mut self.ledger.lock());
    }

    /// Prunes some nodes, or returns the one at which a slow reader has stopped it. `copied` counts the
    /// records that have been copied since pruning last waited.
    fn prune_nodes(
        &self,
        slots: &[u32],
        needs: &Needs,
        horizon_at: HorizonAt,
        copied: &mut u64,
    ) -> Result<(), u32> {
        let mut ledger = self.ledger.lock();
        for &slot in slots {
            if !self.wait_for_readers(&mut ledger) {
                return Err(slot);
            }
            let history = self.index.history(slot);
            let stays = Vec::from_iter(
                (0..history.len()).map(|at| self.stays(&history, at, needs, horizon_at)),
            );
            ledger.keep_only(&self.index, slot, |at| stays[at]);
            *copied += records_for(self.index.history(slot).len());
            if *copied > ledger.heap.most_copied_records() {
                (*copied, ledger.pruning_awaits) = (0, ledger.garbage.added_records());
            }
        }
        Ok(())
    }

    /// Whether a node's `at`th version must be kept. One whose successor is not on disk yet always is, since
    /// after a crash it would be the newest again.
    fn stays(&self, history: &History, at: u32, needs: &Needs, horizon_at: HorizonAt) -> bool {
        let next = (at + 1 < history.len()).then(|| history.get(at + 1));
        let next = next.filter(|next| next.location.is_some());
        next.is_none_or(|next| {
            let step = self.step.as_ref().map(|step| step.load());
            is_needed([&history.get(at), &next], needs, step.as_ref().map(|it| &***it), horizon_at)
        })
    }
}
