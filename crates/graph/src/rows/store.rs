//! The row store's state, opening it, and appending written rows.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32};

use arc_swap::ArcSwap;
use parking_lot::Mutex;

use super::file::{Cell, Key, RowFile, Shape};
use super::index::{Array, Heap, Index};
use super::residency::GROUP;
use super::version::{Location, Stamp, Step, Version};
use crate::disk::folder::{FileEntry, Folder, Kind};
use crate::machine::{Frame, Frames, Vacant, Words};
use crate::mix;
use crate::retention::Retention;
use crate::{Damage, Epoch, Manifest, NodeId, Schema, StoreError};

/// Loading from disk leaves this many frames for written rows.
pub(super) const MAX_CAPACITY: u32 = Frame::MAX - (1 << 26);

pub(super) fn step_of(schema: &Schema) -> Option<Step> {
    schema.timed.map(|timed| Step(timed.row_step.max(1)))
}

pub(super) fn imported_shape(schema: &Schema) -> Shape {
    Shape::new(schema.row_bytes(), step_of(schema).is_some())
}

/// A row that a write gives to a node.
pub(crate) struct NewRow<'a> {
    pub slot: u32,
    pub id: NodeId,
    /// Whether it creates the node. Its slot may have been that of a node which no lease can see any more.
    pub creates: bool,
    pub time: i64,
    pub bytes: &'a [u8],
}

pub(crate) struct RowStore {
    pub(super) folder: Folder,
    pub(super) row_bytes: usize,
    /// The shape of the files of versions.
    pub(super) shape: Shape,
    /// Only a graph with times has one.
    pub(super) step: Option<Step>,
    pub(super) window: Option<i64>,
    pub(super) index: Index,
    pub(super) frames: Frames,
    /// For each frame, the checksum that scrubbing compares its row with.
    pub(super) checksums: Words,
    /// In order of location. A reader looks here after it has found a location in the index.
    pub(super) files: ArcSwap<Vec<Arc<RowFile>>>,
    /// The epochs that new leases may be for. A lease holds a reference to the value that it found here.
    pub(super) generation: ArcSwap<Retention>,
    /// How many frames the store may use. Written rows may exceed it until they are saved.
    pub(super) capacity: AtomicU32,
    /// Whether the frames are nearly all in use, so that reads must count which rows they use.
    pub(super) is_crowded: AtomicBool,
    /// For each slot, one byte that counts its recent reads.
    pub(super) heat: Words,
    /// A row that is read from disk stays in memory if its heat is at least this.
    pub(super) heat_to_stay: AtomicU8,
    /// The blocks that have not been loaded since the store was opened.
    pub(super) cold: Mutex<VecDeque<ColdBlock>>,
    /// Taken before `ledger`.
    pub(super) packing: Mutex<Packing>,
    pub(super) ledger: Mutex<Ledger>,
}

pub(super) struct ColdBlock {
    pub file: Arc<RowFile>,
    pub locations: Range<Location>,
    /// Whether this turn is for the versions that reads by time use, after all the newest ones.
    pub is_for_old_versions: bool,
}

/// The state that only writers of the store need. Holding its lock also allows changing the index.
pub(super) struct Ledger {
    pub nodes: u32,
    /// How many versions there are in all.
    pub versions: u64,
    pub heap: Heap,
    /// The epoch of the last checkpoint.
    pub saved: Epoch,
    /// The versions that are only in memory, oldest first.
    pub unsaved: VecDeque<Key>,
    /// The versions that were replaced while in memory, each with its slot and the epoch that replaced it.
    pub replaced: VecDeque<(u32, Stamp, Epoch)>,
    /// The files that the manifest names, by their first location.
    pub files: BTreeMap<Location, FileUse>,
    /// What has been taken out of the index in this generation.
    pub garbage: Garbage,
    /// Earlier generations, oldest first, each with the garbage that waits for its leases to end.
    pub retired: VecDeque<(Arc<Retention>, Garbage)>,
    /// The epochs that any lease may be for. Versions that none of them needs can be dropped.
    pub readable: Retention,
    pub last_pruning: Pruning,
    /// The slot at which eviction goes on.
    pub hand: u32,
}

/// How many frames have been needed lately, and how far [packing](super::packing) has come.
#[derive(Default)]
pub(super) struct Packing {
    pub calls: u32,
    /// The most frames in use, in the last period and in this one.
    pub peaks: [u32; 2],
    /// The slot at which packing goes on, if it has begun.
    pub next_slot: Option<u32>,
}

pub(super) struct FileUse {
    pub file: Arc<RowFile>,
    /// How many of its cells the index refers to.
    pub live: u32,
    /// The latest epoch among its versions.
    pub newest: Epoch,
}

#[derive(Default)]
pub(super) struct Garbage {
    pub frames: Vec<Frame>,
    pub arrays: Vec<Array>,
    pub files: Vec<Arc<RowFile>>,
}

/// What had expired when unneeded versions were last dropped.
pub(super) struct Pruning {
    pub kept: Retention,
    /// The start of the window at the oldest epoch that was kept.
    pub horizon: i64,
    /// For each of the pins in `kept`, how many replaced versions were the newest at that epoch.
    pub pinned: Vec<u64>,
}

impl RowStore {
    /// Opens the rows of a replica that has this many nodes. It reads the keys, and no row.
    pub fn open(folder: &Folder, manifest: &Manifest, nodes: u32) -> Result<Self, StoreError> {
        let (schema, kept) = (&manifest.schema, &manifest.rows_kept);
        let (row_bytes, step, imported) =
            (schema.row_bytes(), step_of(schema), manifest.lists.imported);
        let ledger = Ledger {
            nodes,
            versions: 0,
            heap: Heap::default(),
            saved: manifest.epoch,
            unsaved: VecDeque::new(),
            replaced: VecDeque::new(),
            files: BTreeMap::new(),
            garbage: Garbage::default(),
            retired: VecDeque::new(),
            readable: kept.clone(),
            last_pruning: Pruning {
                kept: Retention::new(Epoch(0), []),
                horizon: i64::MIN,
                pinned: Vec::new(),
            },
            hand: 0,
        };
        let store = Self {
            folder: folder.clone(),
            row_bytes,
            shape: Shape::new(row_bytes, true),
            step,
            window: schema.timed.and_then(|timed| timed.window),
            index: Index::new(if step.is_some() { 0 } else { imported }, step.is_some()),
            frames: Frames::new(row_bytes),
            checksums: Words::default(),
            files: ArcSwap::default(),
            generation: ArcSwap::from_pointee(kept.clone()),
            capacity: AtomicU32::new(MAX_CAPACITY),
            is_crowded: AtomicBool::new(false),
            heat: Words::default(),
            heat_to_stay: AtomicU8::new(0),
            cold: Mutex::default(),
            packing: Mutex::default(),
            ledger: Mutex::new(ledger),
        };
        let mut ledger = store.ledger.lock();
        for entry in manifest.files_of(Kind::Rows) {
            let file = store.open_file(entry, imported_shape(schema))?;
            store.add_file(&mut ledger, file, step.is_some())?;
        }
        if ledger.versions != u64::from(imported) {
            return Err(Damage::new(&folder.dir, "its nodes and its rows do not agree").into());
        }
        for entry in manifest.files_of(Kind::Versions) {
            store.add_file(&mut ledger, store.open_file(entry, store.shape)?, true)?;
        }
        store.sort_histories(&mut ledger);
        drop(ledger);
        store.list_cold_blocks(&store.files.load());
        Ok(store)
    }

    /// Opens a file, and gives it the first free range of locations that is long enough.
    pub(super) fn open_file(
        &self,
        entry: &FileEntry,
        shape: Shape,
    ) -> Result<Arc<RowFile>, StoreError> {
        let (count, mut start) = (entry.bytes / shape.version_bytes(), 0);
        for file in self.files.load().iter() {
            if u64::from(file.locations.start - start) >= count {
                break;
            }
            start = file.locations.end;
        }
        let end = Location::try_from(u64::from(start) + count)
            .map_err(|_| Damage::new(&self.folder.dir, "it holds too many row versions"))?;
        Ok(Arc::new(RowFile::open(&self.folder, entry, shape, start..end)?))
    }

    /// Lets readers find a file by location.
    pub(super) fn publish_file(&self, ledger: &mut Ledger, usage: FileUse) {
        let mut files = Vec::clone(&self.files.load());
        files.push(usage.file.clone());
        files.sort_by_key(|file| file.locations.start);
        self.files.store(Arc::new(files));
        ledger.files.insert(usage.file.locations.start, usage);
    }

    /// Enters a file's versions in the index while the store is being opened, in no particular order.
    fn add_file(
        &self,
        ledger: &mut Ledger,
        file: Arc<RowFile>,
        has_keys: bool,
    ) -> Result<(), Damage> {
        let mut newest = Epoch::IMPORT;
        for block in file.blocks().filter(|_| has_keys) {
            let keys = file.keys(block.clone())?;
            self.index.prefetch_histories(keys.iter().map(|key| key.slot));
            for (location, Key { slot, stamp, time }) in block.zip(keys) {
                if slot >= ledger.nodes || stamp.epoch() > ledger.saved {
                    return Err(file.damage("it holds a row that the replica cannot have"));
                }
                let version = Version { stamp, time, location: Some(location), frame: None };
                let old = self.index.push(&mut ledger.heap, slot, version);
                old.into_iter().for_each(|array| ledger.heap.free(array));
                newest = newest.max(stamp.epoch());
            }
        }
        let live = file.locations.len() as u32;
        ledger.versions += u64::from(live);
        self.publish_file(ledger, FileUse { file, live, newest });
        Ok(())
    }

    /// Puts each node's versions in order.
    fn sort_histories(&self, ledger: &mut Ledger) {
        for slot in (0..ledger.nodes).filter(|&slot| self.index.has_old_versions(slot)) {
            let mut versions: Vec<_> = self.index.history(slot).versions().collect();
            if !versions.is_sorted_by_key(|version| version.stamp) {
                versions.sort_unstable_by_key(|version| version.stamp);
                let old = self.index.replace(&mut ledger.heap, slot, &versions);
                old.into_iter().for_each(|array| ledger.heap.free(array));
            }
        }
    }

    /// Drops the rows that the files still hold of earlier nodes in each slot. It takes the slots with
    /// the epoch at which their present node was created, which for a vacant slot is the greatest.
    pub fn forget_earlier_nodes(&self, births: impl Iterator<Item = (u32, Epoch)>) {
        let ledger = &mut *self.ledger.lock();
        for (slot, born) in births.filter(|&(_, born)| born > Epoch::IMPORT) {
            if let earlier @ 1.. = self.index.history(slot).count_at(Epoch(born.0 - 1)) {
                self.keep_only(ledger, slot, |at| at >= earlier as usize);
            }
        }
    }

    /// Whether each of an epoch's rows can get a [`Stamp`] of its own.
    pub fn can_number(epoch: Epoch, rows: &[NewRow]) -> bool {
        let most = Stamp::MAX_PLACE as usize;
        let most_for_one_node = || {
            let mut slots = Vec::from_iter(rows.iter().map(|row| row.slot));
            slots.sort_unstable();
            slots.chunk_by(u32::eq).map(<[_]>::len).max()
        };
        epoch <= Stamp::MAX_EPOCH && (rows.len() < most || most_for_one_node() < Some(most))
    }

    /// How many versions it holds, of all its nodes.
    pub fn versions(&self) -> u64 {
        self.ledger.lock().versions
    }

    /// Adds the rows of an epoch, in commit order.
    pub fn append(&self, epoch: Epoch, rows: &[NewRow]) {
        if rows.is_empty() {
            return;
        }
        let vacant = self.frames.take(rows.len(), Frame::MAX);
        assert_eq!(vacant.len(), rows.len(), "checkpoints keep frames free for written rows");
        let fill = |(vacant, row): (Vacant, &NewRow)| {
            (vacant.fill(row.bytes), Cell::new(row.id, row.bytes).digest)
        };
        let filled: Vec<_> = vacant.into_iter().zip(rows).map(fill).collect();

        let ledger = &mut *self.ledger.lock();
        for (at, (frame, digest)) in filled.into_iter().enumerate() {
            if at.is_multiple_of(GROUP) {
                self.index.prefetch_histories(rows[at..].iter().take(GROUP).map(|row| row.slot));
            }
            let NewRow { slot, id, creates, time, .. } = rows[at];
            if creates {
                self.keep_only(ledger, slot, |_| false);
            }
            let previous = self.index.history(slot).newest();
            let stamp = previous.map_or(Stamp::new(epoch, 0), |it| it.stamp.next(epoch));
            let time = previous.map_or(time, |previous| previous.time.max(time));
            self.note_frame(frame, (slot, stamp), id, digest);
            let version = Version { stamp, time, location: None, frame: Some(frame) };
            ledger.garbage.arrays.extend(self.index.push(&mut ledger.heap, slot, version));
            ledger.unsaved.push_back(Key { slot, stamp, time });
            let resident = previous.filter(|previous| previous.frame.is_some());
            ledger.replaced.extend(resident.map(|previous| (slot, previous.stamp, epoch)));
            ledger.nodes = ledger.nodes.max(slot + 1);
        }
        ledger.versions += rows.len() as u64;
    }

    /// Drops all the rows of nodes that no lease can see any more. They must be saved.
    pub fn forget(&self, slots: &[u32]) {
        for slots in slots.chunks(GROUP) {
            let ledger = &mut *self.ledger.lock();
            slots.iter().for_each(|&slot| self.keep_only(ledger, slot, |_| false));
        }
    }

    /// Drops those of a node's versions whose place in its history fails `stays`. They must be saved.
    pub(super) fn keep_only(&self, ledger: &mut Ledger, slot: u32, stays: impl Fn(usize) -> bool) {
        let mut staying = Vec::new();
        for (at, version) in self.index.history(slot).versions().enumerate() {
            if stays(at) {
                staying.push(version);
                continue;
            }
            let location = version.location.expect("only saved versions are dropped");
            let (_, usage) =
                ledger.files.range_mut(..=location).next_back().expect("it has a file");
            usage.live -= 1;
            ledger.versions -= 1;
            ledger.garbage.frames.extend(version.frame);
        }
        ledger.garbage.arrays.extend(self.index.replace(&mut ledger.heap, slot, &staying));
    }

    /// Records what a frame holds. It must be called under the ledger's lock, before the index names the frame.
    pub(super) fn note_frame(&self, frame: Frame, version: (u32, Stamp), id: NodeId, digest: u64) {
        self.index.set_id(version.0, id);
        self.checksums.set(frame.number().into(), frame_checksum(version, digest));
    }

    /// The file that holds a location, among `files`.
    pub(super) fn file_at(files: &[Arc<RowFile>], location: Location) -> &RowFile {
        &files[files.partition_point(|file| file.locations.end <= location)]
    }
}

/// It covers the slot and the stamp too, so it also fails if the index points to the wrong frame.
pub(super) fn frame_checksum((slot, stamp): (u32, Stamp), digest: u64) -> u64 {
    digest ^ mix(stamp.0 ^ u64::from(slot).rotate_right(32))
}
