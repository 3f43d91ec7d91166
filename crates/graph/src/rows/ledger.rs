//! The *ledger*: the bookkeeping that only the threads which change the rows need. Readers never look
//! at it.
//!
//! Its lock also guards changes to the [index](super::index), which lists each node's versions with
//! their frames in memory and their *locations*, or positions in the files on disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::file::{Key, RowFile};
use super::garbage::Garbage;
use super::heap::Heap;
use super::index::Index;
use super::sealed::Backlog;
use super::version::{Location, Stamp, Version};
use crate::Epoch;
use crate::retention::Retention;

/// The ledger's lock is held for changes to this many rows at a time.
pub(super) const GROUP: usize = 512;
/// A queue with room for no more versions than this is not worth shrinking.
const LEAST_QUEUE: usize = 1 << 16;

/// Only the thread that has locked the ledger may change the index or the list of files.
pub(super) struct Ledger {
    pub nodes: u32,
    /// How many versions there are in all.
    pub versions: u64,
    /// No node has more versions than this.
    pub longest: u32,
    pub heap: Heap,
    /// The epoch of the last checkpoint.
    pub saved: Epoch,
    /// The versions that are only in memory, oldest first.
    pub unsaved: VecDeque<Key>,
    /// The versions that were replaced while in memory. Each is its node's slot, its own [`Stamp`], and
    /// the epoch that replaced it.
    pub replaced: VecDeque<(u32, Stamp, Epoch)>,
    /// The files that the manifest names, by their first location.
    pub files: BTreeMap<Location, FileUse>,
    pub backlog: Backlog,
    pub garbage: Garbage,
    pub last_pruning: Pruning,
    /// Eviction goes round the slots in order. This is where it last stopped.
    pub hand: u32,
    /// So does pruning. This is where it last had to stop for a slow reader.
    pub pruning_hand: u32,
    /// Pruning goes on only once the garbage [has freed](Garbage::has_freed) this many records.
    pub pruning_awaits: u64,
}

pub(super) struct FileUse {
    pub file: Arc<RowFile>,
    /// How many of its versions the index still refers to.
    pub live: u32,
    /// The latest epoch among its versions.
    pub newest: Epoch,
}

/// What had expired when unneeded versions were last dropped.
pub(super) struct Pruning {
    pub kept: Retention,
    /// The start of the window at the oldest epoch that was kept.
    pub horizon: i64,
    /// The time through which the steps had been sealed.
    pub sealed: i64,
    /// For each of the pins in `kept`, how many replaced versions were the newest at that epoch.
    pub pinned: Vec<u64>,
}

impl Ledger {
    /// The ledger of a store with no versions yet, whose last checkpoint is of the epoch `saved`.
    pub fn new(nodes: u32, saved: Epoch, readable: Retention) -> Self {
        let kept = Retention::new(Epoch(0), []);
        Self {
            nodes,
            versions: 0,
            longest: 0,
            heap: Heap::default(),
            saved,
            unsaved: VecDeque::new(),
            replaced: VecDeque::new(),
            files: BTreeMap::new(),
            backlog: Backlog::default(),
            garbage: Garbage::new(readable),
            last_pruning: Pruning { kept, horizon: i64::MIN, sealed: i64::MIN, pinned: Vec::new() },
            hand: 0,
            pruning_hand: 0,
            pruning_awaits: 0,
        }
    }

    /// Keeps only those of a node's versions whose index, oldest first, passes `stays`. The others must
    /// have been saved to disk.
    pub fn keep_only(&mut self, index: &Index, slot: u32, stays: impl Fn(usize) -> bool) {
        let (versions, mut length) = (index.history(slot).versions().enumerate(), 0);
        for (at, version) in versions.clone() {
            if stays(at) {
                length += 1;
                continue;
            }
            let location = version.location.expect("only saved versions are dropped");
            let (_, usage) = self.files.range_mut(..=location).next_back().expect("it has a file");
            usage.live -= 1;
            self.versions -= 1;
            version.frame.into_iter().for_each(|frame| self.garbage.add_frame(frame));
        }
        let staying = versions.filter(|&(at, _)| stays(at)).map(|(_, version)| version);
        index.replace(&mut self.heap, (slot, length), staying, |page| self.garbage.add_page(page));
        index.rest(slot, |page| self.garbage.add_page(page));
    }

    /// How many versions have been dropped from the index and are still in the files.
    pub fn dropped_versions(&self) -> u64 {
        self.files.values().map(|it| it.file.locations.len() as u64 - u64::from(it.live)).sum()
    }

    /// Gives back the memory that the queues needed only at a past peak.
    pub fn shrink_queues(&mut self) {
        fn shrink<T>(queue: &mut VecDeque<T>) {
            if queue.capacity() > LEAST_QUEUE.max(4 * queue.len()) {
                queue.shrink_to(LEAST_QUEUE.max(2 * queue.len()));
            }
        }
        shrink(&mut self.unsaved);
        shrink(&mut self.replaced);
    }

    /// Takes a version out of memory, if it is also on disk.
    pub fn unload(&mut self, index: &Index, slot: u32, at: u32, version: Version) {
        if let (Some(frame), Some(_)) = (version.frame, version.location) {
            index.update(slot, at, Version { frame: None, ..version });
            self.garbage.add_frame(frame);
            index.rest(slot, |page| self.garbage.add_page(page));
        }
    }
}
