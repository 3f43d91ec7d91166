//! Keeps the string ids of a graph that drops idle nodes on disk, and out of memory.
//!
//! The strings are the rows of a hidden graph, the [table of names](shoal_types::names). A string keeps its
//! integer for ever, so none can be forgotten, and the table grows although its graph does not. But a node
//! of the table has no edges, and its row never changes. So it needs no slot, and a replica can put the
//! nodes that are written to it in an *archive* instead. Readers get the same answers from there.
//!
//! The archive maps keys to values. An id in this partition's share of the directory is a key, whose value
//! is the node's handle. The row number of each node here, with the top bit set, is a key too, whose value
//! is the string. Once the archive has begun, every new node goes there. So the row numbers below the
//! number of slots are in slots, and all others are in the archive.
//!
//! An entry is in memory until the next checkpoint, which writes a *run*: a sorted [file] with keys from
//! anywhere. So that a look-up reads few files, runs are then [merged](saving) into *stripes*, each of which
//! has its own range of keys. An entry may be in several files for a while, and is the same in all.
//! Only an id that was erased can get another entry, and then the later one counts.

mod file;
mod saving;

use std::path::PathBuf;
use std::sync::Arc;

use foldhash::HashMap;
use shoal_types::names::{NameTable, PADDING, candidate};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use self::file::BLOCK_BYTES;
use self::file::{Entry, SortedFile};
use crate::disk::folder::{Folder, Kind};
use crate::erased::Erased;
use crate::{Damage, Epoch, FileEntry, Handle, Manifest, NodeId, StoreError, mix};

/// Set in the key of a row. No id has it.
const ROW: u64 = 1 << 63;

/// The memory that an unsaved entry takes besides its value.
const UNSAVED_BYTES: u64 = 128;

/// An entry that no checkpoint has saved yet.
#[derive(Clone)]
struct Unsaved {
    born: Epoch,
    value: Arc<[u8]>,
    checksum: u64,
}

fn checksum(key: u64, born: Epoch, value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, mix(key) ^ born.0)
}

/// The files that a manifest names.
#[derive(Default)]
pub(crate) struct Files {
    /// In order of their keys.
    stripes: Vec<Arc<SortedFile>>,
    /// Oldest first.
    runs: Vec<Arc<SortedFile>>,
}

impl Files {
    /// Opens the files of a manifest. Those that are among `self` are shared.
    fn of(&self, folder: &Folder, manifest: &Manifest) -> Result<Self, StoreError> {
        let open = |entry: &FileEntry| match self.all().find(|file| file.entry == *entry) {
            Some(file) => Ok(file.clone()),
            None => SortedFile::open(folder, entry).map(Arc::new),
        };
        let all = |kind| manifest.files_of(kind).map(open).collect::<Result<Vec<_>, _>>();
        let (mut stripes, runs) = (all(Kind::Strings)?, all(Kind::NewStrings)?);
        stripes.sort_by_key(|stripe| *stripe.keys().start());
        Ok(Self { stripes, runs })
    }

    fn all(&self) -> impl Iterator<Item = &Arc<SortedFile>> {
        self.stripes.iter().chain(&self.runs)
    }
}

/// The archive as of one epoch. It is cheap to copy.
#[derive(Clone)]
pub(crate) struct Archive {
    dir: Arc<PathBuf>,
    files: Arc<Files>,
    /// By key and epoch. A checkpoint may still have to save an entry that a later one has replaced.
    unsaved: imbl::OrdMap<(u64, Epoch), Unsaved>,
    /// How many nodes it holds.
    pub nodes: u64,
}

/// What has been added to an archive.
#[derive(Default)]
pub(crate) struct Added {
    /// The memory that it takes until it is saved.
    pub bytes: u64,
    pub digest: u64,
}

impl Archive {
    pub fn open(folder: &Folder, manifest: &Manifest) -> Result<Self, StoreError> {
        let files = Files::default().of(folder, manifest)?;
        let last_row = files.all().filter_map(|file| file.keys().end().checked_sub(ROW)).max();
        let slots = manifest.slots().into();
        let nodes = last_row.map_or(Some(0), |row| (row + 1).checked_sub(slots));
        let disagree = || Damage::new(&folder.dir, "its strings and its nodes do not agree");
        Ok(Self {
            dir: Arc::new(folder.dir.clone()),
            files: Arc::new(files),
            unsaved: imbl::OrdMap::new(),
            nodes: nodes.ok_or_else(disagree)?,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.unsaved.is_empty() && self.files.all().next().is_none()
    }

    /// The memory that it takes, without the unsaved entries.
    pub fn memory_bytes(&self) -> u64 {
        self.files.all().map(|file| file.memory_bytes()).sum()
    }

    /// Adds an id to this partition's share of the directory.
    pub fn add_id(&mut self, id: NodeId, node: Handle, born: Epoch, added: &mut Added) {
        let value = postcard::to_stdvec(&node.0).expect("plain data always serializes");
        self.add(id.0 as u64, born, &value, added);
    }

    /// Adds the node that has the next row number.
    ///
    /// Its id is nearly always its string's first candidate, and is then left out. Otherwise it goes before
    /// the string, after a byte that no string has.
    pub fn add_node(
        &mut self,
        row: u64,
        (id, bytes): (NodeId, &[u8]),
        born: Epoch,
        added: &mut Added,
    ) {
        let name = NameTable::name_in(bytes);
        match first_candidate(name) == Some(id) {
            true => self.add(ROW | row, born, name, added),
            false => {
                let value = [&[PADDING][..], &id.0.to_le_bytes(), name].concat();
                self.add(ROW | row, born, &value, added);
            }
        }
        self.nodes += 1;
    }

    fn add(&mut self, key: u64, born: Epoch, value: &[u8], added: &mut Added) {
        let checksum = checksum(key, born, value);
        self.unsaved.insert((key, born), Unsaved { born, value: value.into(), checksum });
        added.bytes += UNSAVED_BYTES + value.len() as u64;
        added.digest ^= checksum;
    }

    /// The handle of each of these ids that the archive had at `epoch`.
    pub fn handles(
        &self,
        ids: impl Iterator<Item = NodeId>,
        epoch: Epoch,
        erased: &Erased,
    ) -> Result<HashMap<NodeId, Handle>, Damage> {
        let is_last =
            |value: &[u8]| !postcard::from_bytes(value).is_ok_and(|it| erased.has(Handle(it)));
        let found =
            self.get(ids.filter_map(|id| id.0.try_into().ok()).collect(), epoch, is_last)?;
        let decode = |(id, value): (u64, Vec<u8>)| {
            let node = postcard::from_bytes(&value).map_err(|it| Damage::new(&self.dir, it))?;
            Ok((NodeId(id as i64), Handle(node)))
        };
        found.into_iter().map(decode).collect()
    }

    /// The id and the string of each of these row numbers that the archive had at `epoch`.
    pub fn names(
        &self,
        rows: impl Iterator<Item = u64>,
        epoch: Epoch,
    ) -> Result<HashMap<u64, (NodeId, Vec<u8>)>, Damage> {
        let decode = |(key, value): (u64, Vec<u8>)| {
            let node = match value.strip_prefix(&[PADDING]).and_then(<[u8]>::split_first_chunk) {
                Some((id, name)) => Some((NodeId(i64::from_le_bytes(*id)), name.to_vec())),
                None => first_candidate(&value).map(|id| (id, value)),
            };
            Ok((key - ROW, node.ok_or_else(|| Damage::new(&self.dir, "a string has no id"))?))
        };
        self.get(rows.map(|row| ROW | row).collect(), epoch, |_| true)?
            .into_iter()
            .map(decode)
            .collect()
    }

    /// Reads from disk, and so may block. It looks no further for a key once it has a value that `is_last`.
    fn get(
        &self,
        mut keys: Vec<u64>,
        epoch: Epoch,
        is_last: impl Fn(&[u8]) -> bool,
    ) -> Result<HashMap<u64, Vec<u8>>, Damage> {
        let mut found = HashMap::<_, Entry<Vec<u8>>>::default();
        keys.sort_unstable();
        keys.dedup();
        for &key in &keys {
            let last = self.unsaved.get_prev(&(key, Epoch(u64::MAX)));
            if let Some((_, unsaved)) = last.filter(|it| it.0.0 == key) {
                found.insert(key, self.checked(key, unsaved)?);
            }
        }
        for files in [&self.files.stripes[..]].into_iter().chain(self.files.runs.chunks(1)) {
            keys.retain(|key| !found.get(key).is_some_and(|it| is_last(&it.value)));
            for file in files {
                file.find(&keys, |Entry { key, born, value }| {
                    if found.get(&key).is_none_or(|it| it.born < born) {
                        found.insert(key, Entry { key, born, value: value.to_vec() });
                    }
                })?;
            }
        }
        let then = found.into_values().filter(|entry| entry.born <= epoch);
        Ok(then.map(|entry| (entry.key, entry.value)).collect())
    }

    /// Checks all that it has in memory.
    pub fn scrub_memory(&self) -> Result<(), Damage> {
        self.files.all().try_for_each(|file| file.check_index())?;
        self.unsaved
            .iter()
            .try_for_each(|(&(key, _), unsaved)| self.checked(key, unsaved).map(drop))
    }

    fn checked(&self, key: u64, unsaved: &Unsaved) -> Result<Entry<Vec<u8>>, Damage> {
        let (born, value) = (unsaved.born, unsaved.value.to_vec());
        if checksum(key, born, &value) != unsaved.checksum {
            return Err(Damage::new(&self.dir, "a string id has changed in this machine's memory"));
        }
        Ok(Entry { key, born, value })
    }
}

fn first_candidate(name: &[u8]) -> Option<NodeId> {
    Some(NodeId(candidate(str::from_utf8(name).ok()?, 0)))
}
