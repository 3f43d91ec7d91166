//! Saves a partition's nodes, and loads them.
//!
//! The import writes the ids and the directory of its nodes once. Three more files hold the rest as of
//! one epoch. Two have a [`Life`] for each node, which is its id, its handle, and when it was created
//! and last written to: one file for the nodes in the slots, and one for those in this partition's
//! share of the directory. The third is the *timeline*, which has the clock and the number of nodes at
//! each epoch.
//!
//! A graph with times may have more: when each node was [created](super::created), the activity that
//! [earlier epochs had](crate::former), and the files of its [tables of times](crate::time::tables).
//!
//! Compaction rewrites these from time to time, as it does the stripes. What came later is in the
//! replica's log.

use std::path::Path;
use std::sync::Arc;

use zerocopy::IntoBytes;

use super::created::CreatedWriter;
use super::directory::{Directory, PIECES};
use super::frozen::Frozen;
use super::imported::ImportedDirectory;
use super::life::{Life, Readable};
use super::slots::{SlotTable, VACANT};
use super::timeline::{Moment, Timeline};
use super::{Nodes, When};
use crate::disk::folder::{FileEntry, FileSet, Kind};
use crate::disk::items::{items, save_items};
use crate::disk::loaded::Loaded;
use crate::former::Former;
use crate::{Damage, Epoch, Manifest, NodeId, NodeType, StoreError, Time};

/// The kinds of file that compaction replaces.
pub(crate) const KINDS: [Kind; 10] = [
    Kind::Slots,
    Kind::Created,
    Kind::CreatedSooner,
    Kind::Names,
    Kind::Timeline,
    Kind::Ahead,
    Kind::RowTimes,
    Kind::Waiting,
    Kind::Dates,
    Kind::Former,
];

impl Nodes {
    /// Loads the nodes as they were when their files were last written. The caller replays the log from
    /// there.
    pub fn load(dir: &Path, manifest: &Manifest, own: &NodeType) -> Result<Self, StoreError> {
        let load = |kind| Loaded::read(dir, manifest.file_in(own.table, kind));
        let nonsense = || Damage::new(dir, "its files of nodes do not agree");
        let moments = postcard::from_bytes(load(Kind::Timeline)?.bytes()).ok();
        let (layout, schema) = (manifest.layout.nodes[own.table], &manifest.schema);
        let mut nodes = Self {
            of_type: own.table,
            owners: schema.owners(),
            partition: manifest.partition,
            drops_idle: schema.drops_idle(),
            imported: layout.imported,
            slot_count: 0,
            slots: Arc::default(),
            table: SlotTable::for_nodes(layout.slots),
            directory: Arc::new(Directory::new(ImportedDirectory(load(Kind::Directory)?))),
            scanned: Arc::default(),
            created_sooner: Default::default(),
            former_activity: Arc::new(Former::load(load(Kind::Former)?.numbers()).into()),
            former_since: manifest.layout.former_since(),
            count: 0,
            census: Arc::default(),
            timeline: moments.and_then(Timeline::new).ok_or_else(nonsense)?,
        };
        for id in load(Kind::Ids)?.numbers() {
            nodes.slots.set_id(nodes.slot_count, NodeId(i64::from_le_bytes(*id)));
            nodes.slot_count += 1;
        }
        let (first, created) = (nodes.first_saved_slot(), &nodes.slots.created);
        let is_whole = nodes.slot_count == first
            && created.load(0..first, load(Kind::ImportedCreated)?.numbers())
            && created.load(first..layout.slots, load(Kind::Created)?.numbers());
        for sooner in items::<(u32, Time)>(load(Kind::CreatedSooner)?.bytes()) {
            let (slot, time) = sooner.filter(|it| it.0 < first).ok_or_else(nonsense)?;
            nodes.create_sooner(slot, time);
        }
        Life::all_in(load(Kind::Slots)?.numbers()).for_each(|it| nodes.put(nodes.slot_count, it));
        Life::all_in(load(Kind::Names)?.numbers()).for_each(|it| nodes.directory.insert(it));
        let last = nodes.timeline.last();
        let is_sound = is_whole
            && last.epoch <= manifest.layout.nodes_saved.epoch
            && (nodes.imported..=layout.slots).contains(&nodes.slot_count)
            && if nodes.drops_idle {
                last.nodes < 1 << 48
            } else {
                last.nodes == nodes.slot_count.into()
            };
        if is_sound { Ok(nodes) } else { Err(nonsense().into()) }
    }

    /// Writes the nodes as of the epoch of `set`, which must be the epoch that `self` is at. `created_at` gives
    /// the time of a slot's creation at that epoch. `pace` is told each amount written, and may sleep.
    pub fn save(
        &self,
        (readable, frozen): (&Readable, &Frozen),
        created_at: impl Fn(u32, &When) -> Time,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(), StoreError> {
        let set = &set.of_table(self.of_type);
        let life_in = |slot| {
            let id = self.slots.id(slot);
            match self.drops_idle.then(|| self.slots.life(slot)) {
                // The slot was vacant at that epoch, and may have been used since.
                Some(life) if life.born > set.epoch => VACANT,
                Some(life) => Life { id, ..frozen.slots.then(life) },
                None => Life { id, active: Time::MAX, ..VACANT },
            }
        };
        let Moment { clock, nodes: rows, .. } = self.timeline.last();
        let when = When { epoch: set.epoch, clock, horizon: Time::MIN, rows };
        let mut slots = set.create(Kind::Slots);
        let mut created = CreatedWriter::new(set.create(Kind::Created));
        for slot in self.first_saved_slot()..self.slot_count {
            let life = life_in(slot);
            slots.write(life.as_bytes())?;
            created.push(if life.id == VACANT.id { Time::MIN } else { created_at(slot, &when) })?;
            pace(Life::BYTES);
        }
        slots.finish(files)?;
        created.finish(files)?;
        let sooner = self.created_sooner.iter().map(|(&slot, &time)| (slot, time));
        save_items(sooner, set.create(Kind::CreatedSooner), files, pace)?;

        let mut names = set.create(Kind::Names);
        for piece in 0..PIECES {
            let mut lives = self.directory.lives(piece);
            lives.iter_mut().for_each(|life| *life = frozen.directory.then(*life));
            lives.retain(|life| life.born <= set.epoch && readable.needs(life));
            lives.sort_unstable_by_key(|life| (life.id, life.born));
            names.write(lives.as_bytes())?;
            pace(lives.as_bytes().len());
        }
        names.finish(files)
    }

    /// Writes the timeline, as the last of the type's files.
    pub fn save_timeline(
        &self,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
    ) -> Result<(), StoreError> {
        save_timeline(&Vec::from_iter(self.timeline.moments()), &set.of_table(self.of_type), files)
    }

    /// Writes the [former](crate::former) activity of the epochs from `since` up to that of `set`.
    pub fn save_former(
        &self,
        since: Epoch,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(), StoreError> {
        let activity = self.former_activity.read().clone();
        activity.save(since, &set.of_table(self.of_type), files, pace)
    }

    /// About how much [`Nodes::save`] writes, assuming that the partition's share of the directory has
    /// as many ids as it has nodes.
    pub fn saved_bytes(&self) -> u64 {
        let lives = 2 * (self.slot_count - self.first_saved_slot()) as usize;
        (lives * Life::BYTES + self.timeline.moments().len() * size_of::<Moment>()) as u64
            + self.former_activity.read().bytes()
    }

    /// Brings a node's creation forward.
    pub(super) fn create_sooner(&mut self, slot: u32, time: Time) {
        self.slots.created.set(slot, time);
        if slot < self.first_saved_slot() {
            self.created_sooner.insert(slot, time);
        }
    }

    /// The slots before this one never change, and their ids are in the import's file.
    fn first_saved_slot(&self) -> u32 {
        if self.drops_idle { 0 } else { self.imported }
    }
}

pub(crate) fn save_timeline(
    moments: &[Moment],
    set: &FileSet,
    files: &mut Vec<FileEntry>,
) -> Result<(), StoreError> {
    let mut file = set.create(Kind::Timeline);
    file.write(&postcard::to_stdvec(moments).expect("plain data always serializes"))?;
    file.finish(files)
}
