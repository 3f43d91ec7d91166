//! A replica's own log, which has a record of what each epoch changed in its lists and nodes.
//!
//! A checkpoint appends the records of its epochs. Opening a replica replays the records that its
//! stripes and its table of nodes do not include yet. A file of the log is deleted once they all
//! include it.

use std::hash::BuildHasher;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use foldhash::quality::FixedState;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::folder::FileEntry;
use super::loaded::Loaded;
use crate::ahead::NewEntries;
use crate::{Damage, EdgeData, Epoch, Handle, NodeId, Schema, StoreError, Time, packed, row_times};

/// Threads that replay the log take turns at a record that is larger than this on disk.
const LARGE_RECORD_BYTES: usize = 4 << 20;

/// What one epoch changed, after its parts were checked and any repeated edges were merged.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub epoch: Epoch,
    /// The clock at that epoch.
    pub clock: Time,
    /// The slot and the id of each node that was created here, in order of row.
    pub created: Vec<(u32, NodeId)>,
    /// The new nodes whose ids are in this partition's share of the directory. The nodes themselves may
    /// be in any partition.
    pub named: Vec<(NodeId, Handle)>,
    /// In a graph that drops idle nodes, the ids in this share of the directory whose nodes got a row
    /// or an edge, each with its time.
    pub active_ids: Vec<(NodeId, Time)>,
    /// In such a graph, the slots that got a row or were an edge's source, and when.
    pub active_slots: Vec<(u32, Time)>,
    /// The slot of each new entry's list.
    #[serde(with = "packed::numbers")]
    pub lists: Vec<u32>,
    /// The neighbor in each new entry.
    #[serde(with = "packed::handles")]
    pub neighbors: Vec<Handle>,
    pub edges: EdgeData,
    /// The entries that must [wait](crate::ahead) for the clock. They are not among those above, which
    /// include any that have ended their wait.
    pub ahead: Arc<NewEntries>,
    pub row_times: row_times::Changes,
    /// The checksum of the other fields, once it has been [sealed](Record::seal).
    #[serde(skip)]
    pub checksum: u64,
}

impl Record {
    /// Notes its checksum. It is then kept in memory, unchanged, until a checkpoint has saved it.
    pub fn seal(&mut self) {
        self.checksum = self.digest();
    }

    /// Whether it is as it was when it was sealed.
    pub fn is_intact(&self) -> bool {
        self.checksum == self.digest()
    }

    fn digest(&self) -> u64 {
        let nodes = (&self.created, &self.named, &self.active_ids, &self.active_slots);
        let entries = (&self.lists, &self.neighbors, &self.edges, &self.ahead);
        FixedState::default().hash_one((self.epoch, self.clock, nodes, entries, &self.row_times))
    }

    /// What it costs to replay, in units of one entry.
    pub fn weight(&self) -> u64 {
        let nodes = self.created.len() + self.named.len();
        let times = self.active_ids.len() + self.active_slots.len() + self.row_times.count();
        (16 + 4 * nodes + times + self.lists.len() + self.ahead.lists.len()) as u64
    }

    /// Whether it changes no list and no node.
    pub fn is_empty(&self) -> bool {
        self.weight() == Self::default().weight()
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        let pairs =
            self.created.len() + self.named.len() + self.active_ids.len() + self.active_slots.len();
        (size_of::<Self>() + pairs * 16 + self.lists.len() * 12 + self.edges.bytes()) as u64
            + self.row_times.count() as u64 * 24
            + self.ahead.bytes()
    }

    /// Exchanges the new neighbor entries for others.
    pub fn replace_entries(&mut self, new: NewEntries) -> NewEntries {
        NewEntries {
            lists: std::mem::replace(&mut self.lists, new.lists),
            neighbors: std::mem::replace(&mut self.neighbors, new.neighbors),
            edges: std::mem::replace(&mut self.edges, new.edges),
        }
    }

    /// Whether it can be replayed in a partition that has this many slots.
    pub fn fits(&self, slots: u32, schema: &Schema) -> bool {
        let created = self.created.iter().map(|(slot, _)| slot);
        let active = self.active_slots.iter().map(|(slot, _)| slot);
        self.lists.len() == self.neighbors.len()
            && self.edges.fits(self.lists.len(), schema)
            && self.ahead.fits(slots, schema)
            && self.lists.iter().chain(created).chain(active).all(|&slot| slot < slots)
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data always serializes")
    }
}

/// A file of the log, in memory.
pub(crate) struct LogFile {
    /// It has no record of a later epoch.
    pub epoch: Epoch,
    path: PathBuf,
    loaded: Loaded,
}

impl LogFile {
    pub fn read(dir: &Path, file: &FileEntry) -> Result<Self, StoreError> {
        let loaded = Loaded::read(dir, Some(file))?;
        Ok(Self { epoch: file.set().epoch, path: dir.join(&file.name), loaded })
    }

    /// Passes each record to `each` in order, and stops if one is rejected as invalid.
    ///
    /// Each thread decodes a copy of its own. It holds `turn` while it has a large record, so that there
    /// is only one copy of that at a time.
    pub fn replay(
        &self,
        turn: &Mutex<()>,
        mut each: impl FnMut(&Record) -> bool,
    ) -> Result<(), Damage> {
        let mut left = self.loaded.bytes();
        while !left.is_empty() {
            let small = Self::first_record(&left[..left.len().min(LARGE_RECORD_BYTES)]);
            let _turn = small.is_none().then(|| turn.lock());
            let first = small.or_else(|| Self::first_record(left));
            match first {
                Some((record, bytes)) if each(&record) => left = &left[bytes..],
                _ => return Err(Damage::new(&self.path, "a record makes no sense")),
            }
        }
        Ok(())
    }

    /// The record that `bytes` begin with, and how many of them it takes.
    fn first_record(bytes: &[u8]) -> Option<(Record, usize)> {
        let (record, rest) = postcard::take_from_bytes(bytes).ok()?;
        Some((record, bytes.len() - rest.len()))
    }
}
