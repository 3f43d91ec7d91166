//! Saves a partition's nodes, and loads them.
//!
//! The import writes the ids and the directory of its nodes once. Three more files hold the rest as of
//! one epoch. Two have a [`Life`] for each node, which is its id, its handle, and when it was created
//! and last written to: one file for the nodes in the slots, and one for those in this partition's
//! share of the directory. The third is the *timeline*, which has the clock and the number of nodes at
//! each epoch.
//!
//! A graph with times may have more: when each node was [created](super::created), the [entries](crate::time::ahead) and
//! [rows](crate::time::waitlist) that were ahead of the clock, the [times that rows were given](crate::time::row_times), the
//! [dates](crate::time::dates) of edges without times, and the [times that earlier epochs had](crate::former).
//!
//! Compaction rewrites these from time to time, as it does the stripes. What came later is in the
//! replica's log.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use shoal_wire::Wire;
use zerocopy::IntoBytes;

use super::created::CreatedWriter;
use super::directory::{Directory, PIECES};
use super::frozen::Frozen;
use super::imported::ImportedDirectory;
use super::life::{Life, Readable};
use super::slots::{SlotTable, VACANT};
use super::timeline::{Moment, Timeline};
use super::{Nodes, When};
use crate::disk::folder::{FileEntry, FileSet, FileWriter, Kind};
use crate::disk::loaded::Loaded;
use crate::former::Former;
use crate::packed::{framed, frames};
use crate::record::item_width;
use crate::sections::Sections;
use crate::time::ahead::NewEntries;
use crate::time::dates::NewDates;
use crate::time::waitlist;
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
        let load_in = |table, kind| Loaded::read(dir, manifest.file_in(table, kind));
        let load = |kind| load_in(own.table, kind);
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
            ahead: Sections::default(),
            waiting: Sections::default(),
            created_sooner: Default::default(),
            dates: Sections::default(),
            row_times: Sections::default(),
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
        for table in schema.relations.iter().filter(|it| it.target == own.table).map(|it| it.table)
        {
            let schema = schema.only(table).ok_or_else(nonsense)?;
            for run in items::<(_, NewEntries)>(load_in(table, Kind::Ahead)?.bytes()) {
                let run = run.filter(|(_, entries)| entries.fits(nodes.slot_count, &schema));
                let (epoch, entries) = run.ok_or_else(nonsense)?;
                nodes.ahead[table].push(epoch, entries.into());
            }
            for dates in items::<NewDates>(load_in(table, Kind::Dates)?.bytes()) {
                nodes.dates[table].extend(&dates.ok_or_else(nonsense)?);
            }
        }
        for table in schema.tables().filter(|&it| schema.type_of(it) == Some(own)) {
            let width = item_width(table, schema);
            for run in items::<(_, waitlist::Changes)>(load_in(table, Kind::Waiting)?.bytes()) {
                let run = run.filter(|(_, changes)| changes.fits(nodes.slot_count, width));
                let (epoch, changes) = run.ok_or_else(nonsense)?;
                nodes.waiting[table].push(epoch, changes.into());
            }
        }
        for table in own.groups.iter().map(|group| group.table) {
            for changes in items(load_in(table, Kind::RowTimes)?.bytes()) {
                nodes.row_times[table].apply(&changes.ok_or_else(nonsense)?);
            }
            if manifest.file_in(table, Kind::Former).is_some() {
                nodes.row_times[table].former =
                    Former::load(load_in(table, Kind::Former)?.numbers());
            }
        }
        nodes.forget_needless_bars(manifest);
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

    /// Writes the nodes as of the epoch of `set`, which must be the epoch that `self` is at. `pace` is
    /// told each amount written, and may sleep.
    pub fn save(
        &self,
        (readable, frozen): (&Readable, &Frozen),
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
            created.push(if life.id == VACANT.id {
                Time::MIN
            } else {
                self.created(slot, &when)
            })?;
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
        names.finish(files)?;
        for (table, ahead) in self.ahead.iter() {
            save_items(ahead.runs(), set.of_table(table).create(Kind::Ahead), files, pace)?;
        }
        for (table, waiting) in self.waiting.iter() {
            save_items(waiting.runs(), set.of_table(table).create(Kind::Waiting), files, pace)?;
        }
        for (table, dates) in self.dates.iter() {
            save_items(dates.pieces(), set.of_table(table).create(Kind::Dates), files, pace)?;
        }
        for (table, times) in self.row_times.iter() {
            save_items(times.pieces(), set.of_table(table).create(Kind::RowTimes), files, pace)?;
        }
        save_timeline(&Vec::from_iter(self.timeline.moments()), set, files)
    }

    /// Writes the [former times](crate::former) of the epochs from `since` up to that of `set`.
    pub fn save_former(
        &self,
        since: Epoch,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(), StoreError> {
        let activity = self.former_activity.read().clone();
        let bars = self.row_times.iter().map(|(table, times)| (table, &times.former));
        for (table, former) in bars.chain([(self.of_type, &activity)]) {
            let mut file = set.of_table(table).create(Kind::Former);
            for change in former.changes(since, set.epoch) {
                file.write(change.as_bytes())?;
                pace(size_of_val(&change));
            }
            file.finish(files)?;
        }
        Ok(())
    }

    /// Forgets the bars of the groups that none of a manifest's epochs has.
    pub fn forget_needless_bars(&mut self, manifest: &Manifest) {
        let needless = BTreeSet::from_iter(manifest.groups_without_bars());
        let groups = self.row_times.iter_mut().filter(|(table, _)| needless.contains(table));
        groups.for_each(|(_, times)| times.forget_bars());
    }

    /// About how much [`Nodes::save`] writes, assuming that the partition's share of the directory has
    /// as many ids as it has nodes.
    pub fn saved_bytes(&self) -> u64 {
        let lives = 2 * (self.slot_count - self.first_saved_slot()) as usize;
        (lives * Life::BYTES + self.timeline.moments().len() * size_of::<Moment>()) as u64
            + self.times_bytes()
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

pub(crate) fn save_items(
    items: impl Iterator<Item = impl Wire>,
    mut file: FileWriter,
    files: &mut Vec<FileEntry>,
    pace: &mut dyn FnMut(usize),
) -> Result<(), StoreError> {
    for item in items {
        let bytes = framed(&item);
        file.write(&bytes)?;
        pace(bytes.len());
    }
    file.finish(files)
}

/// What [`save_items`] wrote, with `None` for an item that is malformed.
fn items<T: Wire>(file: &[u8]) -> impl Iterator<Item = Option<T>> {
    frames(file).map(|item| item.and_then(T::take).ok())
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
