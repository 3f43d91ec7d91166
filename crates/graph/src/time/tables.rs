//! The tables of times that belong to one type of node, its groups and the relations that end there.
//!
//! They are saved with that type's [nodes](crate::nodes::files). What came later is in the replica's log.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use super::ahead::{Ahead, NewEntries};
use super::dates::{Dates, NewDates};
use super::row_times::RowTimes;
use super::waitlist::{self, Key, Waitlist};
use crate::disk::folder::{FileEntry, FileSet, Kind};
use crate::disk::items::{items, save_items};
use crate::disk::loaded::Loaded;
use crate::erased::Erased;
use crate::former::Former;
use crate::nodes::timeline::Timeline;
use crate::nodes::{Nodes, When};
use crate::record::{Record, item_width};
use crate::removed::Removed;
use crate::removed::changes::Changes;
use crate::retention::Retention;
use crate::sections::{Sections, sections};
use crate::{Damage, Epoch, Manifest, NodeType, Schema, StoreError, TableId, Time};

/// The tables as of one epoch. A clone is cheap.
#[derive(Clone)]
pub(crate) struct TimeTables {
    /// The table of their type.
    of_type: TableId,
    /// For each relation, the entries that are later than the clock of some readable epoch.
    pub ahead: Sections<Ahead>,
    /// For the type, its groups and those relations, whatever else is later than such a clock.
    pub waiting: Sections<Waitlist>,
    /// For those of the relations that have no times.
    pub dates: Sections<Dates>,
    /// For those of the relations from which edges have been removed, with or without times.
    pub removed: Sections<Removed>,
    /// For each of the type's groups.
    pub row_times: Sections<RowTimes>,
    /// The type's erased nodes.
    pub erased: Arc<Erased>,
}

sections!(Ahead, Waitlist, Dates, Removed, RowTimes);

impl TimeTables {
    /// The creations of nodes that have waited for the clock.
    pub fn creations(&self) -> &Waitlist {
        &self.waiting[self.of_type]
    }

    /// The time at which the node in a slot is created, by the writes up to an epoch.
    pub fn created(&self, nodes: &Nodes, slot: u32, when: &When) -> Time {
        self.unborn(slot, when).map_or_else(|| nodes.slots.created.get(slot), |(_, time)| time)
    }

    /// If a node's creation waits for the clock at an epoch, its key in the waitlist and its time.
    pub fn unborn(&self, slot: u32, when: &When) -> Option<(Key, Time)> {
        let waiting = self.waiting.get(self.of_type)?;
        let (key, item) = waiting.of_slot(slot, (when.epoch, when.clock), Time::MAX).next()?;
        Some((key, item.time))
    }

    /// Adds what an epoch changed. Call [`TimeTables::update_indexes`] before the next read.
    pub fn apply(&mut self, record: &Record, schema: &Schema) {
        for (table, changes) in record.lists_at(self.of_type, schema) {
            if !changes.ahead.lists.is_empty() {
                self.ahead[table].push(record.epoch, changes.ahead.clone());
            }
            if !changes.dates.is_empty() {
                self.dates[table].extend(&changes.dates);
            }
            if let Some(removed) = &changes.removed {
                self.removed[table].apply(removed);
            }
        }
        self.expire_removed((record.epoch, record.clock), schema);
        for (table, changes) in record.waiting.iter() {
            if schema.type_of(table).is_some_and(|it| it.table == self.of_type) {
                self.waiting[table].push(record.epoch, changes.clone());
            }
        }
        for (table, changes) in record.rows.iter() {
            if schema.type_of(table).is_some_and(|it| it.table == self.of_type) {
                self.row_times[table].advance(record.epoch, changes);
            }
        }
    }

    /// Stops counting the removed entries that have left their windows at an epoch with this clock.
    pub fn expire_removed(&mut self, (epoch, clock): (Epoch, Time), schema: &Schema) {
        for (table, removed) in self.removed.iter_mut() {
            removed.expire(schema.only(table).map_or(Time::MIN, |it| it.horizon(epoch, clock)));
        }
    }

    /// Lets reads find what has been added, up to an epoch with this clock.
    pub fn update_indexes(&mut self, clock: Time) {
        self.ahead.iter_mut().for_each(|(_, it)| it.update_index(clock));
        self.waiting.iter_mut().for_each(|(_, it)| it.update_index(clock));
    }

    /// Whether anything was ahead of the clock at an epoch that can be read.
    pub fn has_had_to_wait(&self) -> bool {
        self.ahead.values().any(|it| it.bytes() > 0)
            || self.waiting.values().any(|it| it.bytes() > 0)
    }

    /// Forgets the [former](crate::former) bars that none of the `kept` epochs has.
    pub fn keep_former(&mut self, kept: &Retention) {
        self.row_times.iter_mut().for_each(|(_, times)| times.former.keep(kept));
    }

    /// Forgets the bars of the groups that none of a manifest's epochs has.
    pub fn forget_needless_bars(&mut self, manifest: &Manifest) {
        let needless = BTreeSet::from_iter(manifest.groups_without_bars());
        let groups = self.row_times.iter_mut().filter(|(table, _)| needless.contains(table));
        groups.for_each(|(_, times)| times.forget_bars());
    }

    /// Forgets what waits for the clock at none of the `kept` epochs, and what has been [`moved`](super::waited) to disk.
    pub fn forget_waited(&mut self, kept: &Retention, timeline: &Timeline, moved: Time) {
        let clock_from = |epoch| timeline.at(kept.first_from(epoch)).clock;
        self.ahead.iter_mut().for_each(|(_, it)| it.forget(clock_from, moved));
        self.waiting.iter_mut().for_each(|(_, it)| it.forget(clock_from, moved));
    }

    /// Forgets the removed entries that none of the `kept` epochs has. Unless `is_whole`, it may leave some for later calls.
    pub fn forget_removed(
        &mut self,
        kept: &Retention,
        timeline: &Timeline,
        schema: &Schema,
        is_whole: bool,
    ) {
        let clock = timeline.last().clock;
        let first_from =
            |epoch| (kept.first_from(epoch), timeline.at(kept.first_from(epoch)).clock);
        for (table, removed) in self.removed.iter_mut() {
            schema.only(table).inspect(|own| removed.forget(first_from, clock, own, is_whole));
        }
    }

    /// The memory of what has waited, and no longer does at this clock.
    pub fn reached_bytes(&self, clock: Time) -> u64 {
        let of_others = self.waiting.values().map(|it| it.bytes_by(clock));
        self.ahead.values().map(|it| it.bytes_by(clock)).chain(of_others).sum()
    }

    /// The memory that they take. Their files take no more.
    pub fn bytes(&self) -> u64 {
        self.ahead
            .values()
            .map(Ahead::bytes)
            .chain(self.waiting.values().map(|it| it.bytes()))
            .chain(self.dates.values().map(Dates::bytes))
            .chain(self.removed.values().map(Removed::bytes))
            .chain(self.row_times.values().map(RowTimes::bytes))
            .chain([self.erased.bytes()])
            .sum()
    }

    /// Whether they are unchanged in memory.
    pub fn is_intact(&self) -> bool {
        self.ahead.values().all(Ahead::is_intact)
            && self.waiting.values().all(Waitlist::is_intact)
            && self.dates.values().all(Dates::is_intact)
            && self.removed.values().all(Removed::is_intact)
            && self.row_times.values().all(RowTimes::is_intact)
            && self.erased.is_intact()
    }

    /// Loads them as they were when their files were last written, at which time the type had this many `slots`.
    pub fn load(
        dir: &Path,
        manifest: &Manifest,
        own: &NodeType,
        slots: u32,
    ) -> Result<Self, StoreError> {
        let load_in = |table, kind| Loaded::read(dir, manifest.file_in(table, kind));
        let nonsense = || Damage::new(dir, "its files of nodes do not agree");
        let (schema, (ahead, waiting, dates, removed, row_times)) =
            (&manifest.schema, Default::default());
        let erased = items(load_in(own.table, Kind::Erased)?.bytes()).next();
        let erased =
            Erased::new(erased.map_or(Some(Default::default()), |it| it).ok_or_else(nonsense)?)
                .into();
        let mut all =
            Self { of_type: own.table, ahead, waiting, dates, removed, row_times, erased };
        for table in schema.relations.iter().filter(|it| it.target == own.table).map(|it| it.table)
        {
            let schema = schema.only(table).ok_or_else(nonsense)?;
            for run in items::<(_, NewEntries)>(load_in(table, Kind::Ahead)?.bytes()) {
                let run = run.filter(|(_, entries)| entries.fits(slots, &schema));
                let (epoch, entries) = run.ok_or_else(nonsense)?;
                all.ahead[table].push(epoch, entries.into());
            }
            for dates in items::<NewDates>(load_in(table, Kind::Dates)?.bytes()) {
                all.dates[table].extend(&dates.ok_or_else(nonsense)?);
            }
            for changes in items::<Changes>(load_in(table, Kind::Holes)?.bytes()) {
                all.removed[table]
                    .apply(&changes.filter(|it| it.fits(slots)).ok_or_else(nonsense)?);
            }
        }
        for table in schema.tables().filter(|&it| schema.type_of(it) == Some(own)) {
            let width = item_width(table, schema);
            for run in items::<(_, waitlist::Changes)>(load_in(table, Kind::Waiting)?.bytes()) {
                let run = run.filter(|(_, changes)| changes.fits(slots, width));
                let (epoch, changes) = run.ok_or_else(nonsense)?;
                all.waiting[table].push(epoch, changes.into());
            }
        }
        for table in own.groups.iter().map(|group| group.table) {
            for changes in items(load_in(table, Kind::RowTimes)?.bytes()) {
                all.row_times[table].apply(&changes.ok_or_else(nonsense)?);
            }
            if manifest.file_in(table, Kind::Former).is_some() {
                all.row_times[table].former = Former::load(load_in(table, Kind::Former)?.numbers());
            }
        }
        all.forget_needless_bars(manifest);
        Ok(all)
    }

    /// Writes them. `pace` is told each amount written, and may sleep.
    pub fn save(
        &self,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(), StoreError> {
        for (table, ahead) in self.ahead.iter() {
            save_items(ahead.runs(), set.of_table(table).create(Kind::Ahead), files, pace)?;
        }
        for (table, waiting) in self.waiting.iter() {
            save_items(waiting.runs(), set.of_table(table).create(Kind::Waiting), files, pace)?;
        }
        for (table, dates) in self.dates.iter() {
            save_items(dates.pieces(), set.of_table(table).create(Kind::Dates), files, pace)?;
        }
        for (table, removed) in self.removed.iter() {
            save_items(removed.pieces(), set.of_table(table).create(Kind::Holes), files, pace)?;
        }
        let erased = (!self.erased.is_empty()).then(|| self.erased.saved.clone());
        save_items(
            erased.into_iter(),
            set.of_table(self.of_type).create(Kind::Erased),
            files,
            pace,
        )?;
        for (table, times) in self.row_times.iter() {
            save_items(times.pieces(), set.of_table(table).create(Kind::RowTimes), files, pace)?;
        }
        Ok(())
    }

    /// Writes the former bars of the epochs from `since` up to that of `set`.
    pub fn save_former(
        &self,
        since: Epoch,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(), StoreError> {
        let mut groups = self.row_times.iter();
        groups.try_for_each(|(table, it)| it.former.save(since, &set.of_table(table), files, pace))
    }
}
