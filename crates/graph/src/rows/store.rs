//! Puts the row store together, opens it, and appends written rows.
//!
//! The *index* lists each node's versions, and says where each is in memory and on disk. A reader holds
//! a *lease* on one epoch, which keeps what it finds there from being freed. The *ledger* is the
//! bookkeeping that only writers need, and whoever changes the index holds its lock.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use arc_swap::ArcSwap;
use parking_lot::Mutex;

use super::arena::Arena;
use super::cold::ColdBlocks;
use super::file::{Cell, Key, Shape};
use super::files::Files;
use super::garbage::Generation;
use super::heap::CHUNK;
use super::heat::Heat;
use super::index::Index;
use super::ledger::{FileUse, GROUP, Ledger};
use super::packing::Packing;
use super::sealed::{Listing, NewSteps, Past, Sealed, SealedStep};
use super::sleeping::Sleeping;
use super::version::{Stamp, Step, Version};
use crate::disk::folder::{Folder, Kind};
use crate::machine::{Frame, Vacant};
use crate::retention::Retention;
use crate::{Epoch, Manifest, NodeId, Schema, StoreError, mix};

pub(super) fn imported_shape(schema: &Schema) -> Shape {
    Shape::new(schema.row_bytes(), schema.timed.is_some())
}

/// Opens and publishes the files of rows that a manifest names, the imported one first.
pub(super) fn open_files(files: &Files, manifest: &Manifest) -> Result<(), StoreError> {
    let (schema, imported) = (&manifest.schema, manifest.imported_rows());
    let open = |kind, shape| {
        let open = |entry| files.open(entry, shape, &[]).map(|file| files.publish(file));
        manifest.files_of(kind).try_for_each(open)
    };
    open(Kind::Rows, imported_shape(schema))?;
    // Rows that have keys may have been rewritten.
    if schema.timed.is_none()
        && files.current().last().map_or(0, |file| file.locations.end) != imported
    {
        return Err(files.damage("its nodes and its rows do not agree").into());
    }
    open(Kind::Versions, Shape::new(schema.row_bytes(), true))
}

/// A row that a write gives to a node.
pub(crate) struct NewRow<'a> {
    pub slot: u32,
    pub id: NodeId,
    pub time: i64,
    pub bytes: &'a [u8],
}

pub(crate) struct RowStore {
    /// The sizes of the items and blocks in the files of written versions.
    pub(super) shape: Shape,
    /// The graph's `--row-step`, to a multiple of which a read as of a time rounds that time down. Only
    /// a graph with times has one.
    pub(super) step: Option<ArcSwap<Step>>,
    pub(super) index: Index,
    pub(super) arena: Arena,
    pub(super) past: Past,
    /// The memory that both may take together.
    pub(super) limit_bytes: std::sync::atomic::AtomicU64,
    pub(super) files: Files,
    pub(super) generation: Generation,
    pub(super) heat: Heat,
    /// See [`RowStore::has_evicted_rows`].
    pub(super) has_evicted_rows: AtomicBool,
    pub(super) cold: ColdBlocks,
    /// A thread that needs both locks takes this one before `ledger`.
    pub(super) packing: Mutex<Packing>,
    /// The same goes for this, which is also taken before the lock of `past`.
    pub(super) sleeping: Mutex<Sleeping>,
    /// See [`RowStore::limit_waking`].
    pub(super) waking_bytes: std::sync::atomic::AtomicU64,
    pub(super) ledger: Mutex<Ledger>,
}

impl RowStore {
    /// See [`RowStore::can_number`].
    pub const MAX_ROWS_IN_EPOCH: u64 = Stamp::MAX_PLACE as u64;

    /// Opens the rows of a replica that has this many nodes. It reads only which versions each file
    /// holds, and no row.
    pub fn open(folder: &Folder, manifest: &Manifest, nodes: u32) -> Result<Self, StoreError> {
        let (schema, kept) = (&manifest.schema, manifest.kept_by(manifest.schema.group()));
        let (row_bytes, step, imported) =
            (schema.row_bytes(), Step::of(schema), manifest.imported_rows());
        let store = Self {
            shape: Shape::new(row_bytes, true),
            step: step.clone().map(ArcSwap::from_pointee),
            index: match schema.group().added {
                None => Index::dense(if step.is_some() { 0 } else { imported }, step.is_some()),
                Some(_) => Index::sparse(step.is_some()),
            },
            arena: Arena::new(row_bytes),
            past: Past::new(row_bytes),
            limit_bytes: u64::MAX.into(),
            files: Files::new(folder.clone()),
            generation: Generation::new(kept.clone(), Sealed::default()),
            heat: Heat::default(),
            has_evicted_rows: false.into(),
            cold: ColdBlocks::new(step.is_some()),
            packing: Mutex::default(),
            sleeping: Mutex::default(),
            waking_bytes: u64::MAX.into(),
            ledger: Mutex::new(Ledger::new(nodes, manifest.epoch, kept)),
        };
        open_files(&store.files, manifest)?;
        for entry in manifest.files_of(Kind::Versions) {
            // The rows' own checksums would pass in another file of the same name.
            if !entry.was_ever_verified(&folder.dir) {
                entry.verify(&folder.dir)?;
            }
        }
        let listing = Listing::read(&folder.dir, manifest)?;
        store.load_index(listing.through)?;
        let added = SealedStep::open_all(folder, manifest, &listing.steps)?;
        store.adopt_steps(NewSteps { listing, added });
        store.cold.list(&store.files.current());
        Ok(store)
    }

    /// Takes note of a change to the graph's rules. That affects no time that any row has yet.
    pub fn learn(&self, schema: &Schema) {
        self.step.iter().zip(Step::of(schema)).for_each(|(own, new)| own.store(new.into()));
    }

    pub(super) fn step(&self) -> Option<Arc<Step>> {
        self.step.as_ref().map(ArcSwap::load_full)
    }

    /// Lets readers find a file, and enters it in the ledger.
    pub(super) fn publish_file(&self, ledger: &mut Ledger, usage: FileUse) {
        self.files.publish(usage.file.clone());
        ledger.files.insert(usage.file.locations.start, usage);
    }

    /// A slot may have been reused, and the files may still hold rows of its earlier nodes. This drops
    /// those. `births` gives each slot with the epoch at which its present node was created, or the
    /// greatest epoch if it is vacant.
    pub fn forget_earlier_nodes(&self, births: impl Iterator<Item = (u32, Epoch)>) {
        let (mut births, mut group) =
            (births.filter(|&(_, born)| born > Epoch::IMPORT), Vec::new());
        loop {
            group.extend(births.by_ref().take(GROUP));
            if group.is_empty() {
                return;
            }
            self.forget_sealed(&group);
            self.forget_in_index(group.drain(..));
        }
    }

    fn forget_in_index(&self, births: impl Iterator<Item = (u32, Epoch)>) {
        let ledger = &mut *self.ledger.lock();
        for (slot, born) in births {
            if let earlier @ 1.. = self.index.history(slot).count_at(Epoch(born.0 - 1)) {
                ledger.keep_only(&self.index, slot, |at| at >= earlier as usize);
                if !ledger.garbage.has_freed(ledger.garbage.added_records().saturating_sub(CHUNK)) {
                    self.recycle(ledger);
                }
            }
        }
    }

    /// Whether each of an epoch's rows can get a [`Stamp`] of its own, which must hold both the epoch
    /// and the row's order among its node's rows in that epoch.
    pub fn can_number(epoch: Epoch, rows: &[NewRow]) -> bool {
        let most = Self::MAX_ROWS_IN_EPOCH as usize;
        let most_for_one_node = || {
            let mut slots = Vec::from_iter(rows.iter().map(|row| row.slot));
            slots.sort_unstable();
            slots.chunk_by(u32::eq).map(<[_]>::len).max()
        };
        epoch <= Stamp::MAX_EPOCH && (rows.len() < most || most_for_one_node() < Some(most))
    }

    /// The number of versions in sealed steps.
    pub fn sealed_versions(&self) -> u64 {
        self.sealed().versions()
    }

    /// The number of versions in the index, of all its nodes together.
    pub fn versions(&self) -> u64 {
        self.ledger.lock().versions
    }

    /// The time of the newest version in each slot, or `i64::MIN` if it has none.
    pub fn newest_times(&self, slots: &[u32]) -> Vec<i64> {
        let mut times = Vec::with_capacity(slots.len());
        for slots in slots.chunks(GROUP) {
            let _ledger = self.ledger.lock();
            self.index.prefetch_histories(slots.iter().copied());
            let newest = slots.iter().map(|&slot| self.index.history(slot).newest());
            times.extend(newest.map(|version| version.map_or(i64::MIN, |it| it.time)));
        }
        times
    }

    /// Whether each slot has a version. In a group that was added to a live graph, most have none.
    pub fn has_rows(&self, slots: &[u32]) -> Vec<bool> {
        let mut found = Vec::with_capacity(slots.len());
        for slots in slots.chunks(GROUP) {
            let _ledger = self.ledger.lock();
            found.extend(slots.iter().map(|&slot| self.index.history(slot).len() > 0));
        }
        found
    }

    /// Adds the rows of an epoch, in commit order, and returns a digest of them. First it empties the slots of
    /// the `created` nodes, which may have been those of nodes that no lease can see any more.
    pub fn append(&self, epoch: Epoch, created: impl Iterator<Item = u32>, rows: &[NewRow]) -> u64 {
        if rows.is_empty() {
            self.forget(&Vec::from_iter(created));
            return 0;
        }
        let vacant = self.arena.frames.take(rows.len(), Frame::MAX);
        assert_eq!(vacant.len(), rows.len(), "checkpoints keep frames free for written rows");
        let fill = |(vacant, row): (Vacant, &NewRow)| {
            (vacant.fill(row.bytes), Cell::new(row.id, row.bytes).digest)
        };
        let filled: Vec<_> = vacant.into_iter().zip(rows).map(fill).collect();

        let (ledger, mut all, step) = (&mut *self.ledger.lock(), epoch.0, self.step());
        created.for_each(|slot| ledger.keep_only(&self.index, slot, |_| false));
        for (at, (frame, digest)) in filled.into_iter().enumerate() {
            if at.is_multiple_of(GROUP) {
                self.index.prefetch_histories(rows[at..].iter().take(GROUP).map(|row| row.slot));
            }
            let NewRow { slot, id, time, .. } = rows[at];
            let previous = self.index.history(slot).newest();
            let stamp = previous.map_or(Stamp::new(epoch, 0), |it| it.stamp.next(epoch));
            let time = previous.map_or(time, |previous| previous.time.max(time));
            self.note_frame(frame, (slot, stamp), id, digest);
            all = mix(mix(all ^ digest).wrapping_add(time as u64 ^ u64::from(slot) << 32));
            let version = Version { stamp, time, location: None, frame: Some(frame) };
            if let Some((step, previous)) = step.as_ref().zip(previous)
                && step.shows(&previous, &version, i64::MIN)
            {
                ledger.backlog.add(step.ceiling(time));
            }
            self.index.push(&mut ledger.heap, slot, version, |page| ledger.garbage.add_page(page));
            ledger.longest = ledger.longest.max(self.index.history(slot).len());
            ledger.unsaved.push_back(Key { slot, stamp, time });
            let resident = previous.filter(|previous| previous.frame.is_some());
            ledger.replaced.extend(resident.map(|previous| (slot, previous.stamp, epoch)));
            ledger.nodes = ledger.nodes.max(slot + 1);
        }
        ledger.versions += rows.len() as u64;
        all
    }

    /// Drops all the rows of nodes that no lease can see any more. The rows must have been saved to
    /// disk.
    pub fn forget(&self, slots: &[u32]) {
        for slots in slots.chunks(GROUP) {
            self.forget_sealed(&Vec::from_iter(slots.iter().map(|&slot| (slot, Epoch(u64::MAX)))));
            let ledger = &mut *self.ledger.lock();
            slots.iter().for_each(|&slot| ledger.keep_only(&self.index, slot, |_| false));
        }
    }

    /// Records what a frame holds. It must be called under the ledger's lock, before the index names the frame.
    pub(super) fn note_frame(&self, frame: Frame, version: (u32, Stamp), id: NodeId, digest: u64) {
        self.index.set_id(version.0, id);
        self.arena.set_checksum(frame, version, digest);
    }

    /// Gives no more leases on epochs that are not `wanted`. The last checkpoint's epoch and later ones
    /// always stay, because a restart goes back there.
    pub fn expire(&self, wanted: &Retention) {
        let ledger = &mut *self.ledger.lock();
        ledger.garbage.expire(&self.generation, wanted, ledger.saved);
        self.recycle(ledger);
    }

    /// Frees the frames, files and index memory that no lease can reach any more.
    pub(super) fn recycle(&self, ledger: &mut Ledger) {
        let frames = [&self.arena.frames, &self.past.arena.frames];
        ledger.garbage.free(&self.generation, frames, &mut ledger.heap, &self.files);
        self.index.pages.give_back(&mut ledger.heap);
        self.arena.give_back_checksums();
    }
}
