//! Applying one epoch's parts.
//!
//! The parts are committed, so only a bug can make them unfit to apply. A first pass, the [`Draft`], checks them and
//! finds their nodes' slots. It changes nothing, so if a check fails the earlier epochs stay readable.
//! Then the rows, the nodes and the tails are appended to, which cannot fail, and readers are given the
//! new state.

use std::sync::Arc;

use foldhash::HashMap;
use shoal_types::Position;

use super::Replica;
use super::draft::Draft;
use super::erasing;
use super::removing::{self, Merging};
use crate::erased;
use crate::lists::appender::Appender;
use crate::lists::count::EntryCount;
use crate::record::Record;
use crate::rows::RowStore;
use crate::state::{ListsState, RowsState};
use crate::time::dates::Entry;
use crate::time::tables::TimeTables;
use crate::{ApplyError, Epoch, Handle, Part, Repeats, StoreError, Time};

/// For [`View::changed_since`](crate::View::changed_since), a replica remembers as many recent row
/// updates of a group as it has nodes, within these bounds. A client's cache that has missed more updates than
/// that has few valid rows left anyway.
const LEAST_RECENT_ROWS: usize = 1 << 14;
const MOST_RECENT_ROWS: usize = 1 << 18;

impl Replica {
    /// Applies an epoch that leaves the clock where it was. See [`Replica::apply_at`].
    pub fn apply<'a>(
        &self,
        epoch: Epoch,
        parts: impl IntoIterator<Item = &'a Part>,
    ) -> Result<(), ApplyError> {
        self.apply_at(epoch, Time::MIN, parts)
    }

    /// Applies the parts of an epoch, in commit order, and makes the epoch readable: all or nothing.
    /// The parts must already have their final handles ([`Part::place`]) and times ([`Part::stamp`]).
    /// `clock` is the graph's clock after them.
    ///
    /// The epoch may be any after [`Replica::applied`]. Those between changed nothing in this
    /// partition, and did not move the clock.
    pub fn apply_at<'a>(
        &self,
        epoch: Epoch,
        clock: Time,
        parts: impl IntoIterator<Item = &'a Part>,
    ) -> Result<(), ApplyError> {
        self.apply_with_floor(epoch, (clock, None), parts)
    }

    /// The same, given the [floor](Part::floor) after the parts too.
    pub fn apply_with_floor<'a>(
        &self,
        epoch: Epoch,
        (clock, floor): (Time, Option<Time>),
        parts: impl IntoIterator<Item = &'a Part>,
    ) -> Result<(), ApplyError> {
        self.make_room(epoch)?;
        let mut applier = self.applier.lock();
        self.grow(&mut applier, epoch)?;
        let state = self.state.load_full();
        let mut draft = Draft::new(&state, &applier.free, epoch, clock);
        draft.require(epoch > state.applied, || {
            format!("the replica is at epoch {}", state.applied)
        })?;
        let mut parts = parts.into_iter().peekable();
        let erasure = parts.peek().and_then(|it| it.erasure.as_ref());
        let spots = erasure.map(|it| self.spots(&state, &applier.unsaved, it)).transpose()?;
        let (archive, archived) = self.archive(&state, epoch, &mut parts)?;
        draft.add_all(&Vec::from_iter(parts))?;
        draft.finish();
        let can_number = draft.rows.iter().all(|it| RowStore::can_number(epoch, &it.rows));
        draft.require(can_number, || "its rows cannot be numbered".into())?;
        let still_vacant = Vec::from_iter(draft.nodes.iter().map(|it| it.vacant.len()));
        let Draft { mut record, rows, mut added, dates, written, nodes: drafted, .. } = draft;
        drop(drafted);
        let appenders = applier.lists.iter().map(|it| &it.0);
        let merging = removing::work_out(
            &state,
            appenders,
            &written,
            erasure.zip(spots.as_deref()),
            floor,
            &mut record,
        )?;
        record.erased = erasure.filter(|it| it.is_last).map(erased::Changes::from);
        let relations = state.lists.iter().zip(&mut applier.lists).zip(dates).zip(merging);
        for (((lists, (appender, _)), dates), merging) in relations {
            let held = (&state.times[lists.of_type], state.timeline().last().clock);
            place_entries((lists, appender), held, (&dates, merging), &mut record);
        }

        applier
            .free
            .iter_mut()
            .zip(still_vacant)
            .for_each(|(free, left)| free.vacant.truncate(left));
        let (mut nodes, schema) = (state.nodes.clone(), &state.schema);
        let created = |table| record.nodes[table].created.iter().map(|&(slot, _): &_| slot);
        let mut rows_digest = 0_u64;
        for (group, new) in state.rows.iter().zip(&rows) {
            let digest =
                group.store.append(epoch, created(nodes[group.of_type].of_type), &new.rows);
            rows_digest ^= digest.rotate_left(group.table().0 % u64::BITS);
        }
        let is_logged = !record.is_empty() || record.clock > state.timeline().last().clock;
        let frozen = applier.frozen.upgrade();
        for (at, nodes) in nodes.iter_mut().enumerate() {
            frozen
                .iter()
                .filter_map(|it| it.get(at))
                .for_each(|it| it.note(nodes, &record, schema));
            nodes.apply(&record, schema);
            nodes.recount(created(nodes.of_type), epoch, schema);
        }
        let mut times = state.times.clone();
        for times in &mut times {
            times.apply(&record, schema);
            times.update_indexes(record.clock);
        }
        erasing::apply(&record, &nodes, &mut times, schema);
        let relations = state.lists.iter().zip(&mut applier.lists).zip(&mut added);
        for ((lists, (appender, expiry)), added) in relations {
            let (nodes, table) = (&nodes[lists.of_type], lists.table());
            if lists.schema.repeats() == Repeats::Merge && added.entries > 0 {
                let new = &record.lists[table].appended;
                let entries = new.lists.iter().zip(&new.neighbors);
                let self_loops = entries.filter(|&(&slot, &it)| nodes.handle(slot) == it).count();
                *added =
                    EntryCount { entries: new.lists.len() as u64, self_loops: self_loops as u64 };
            }
            appender.append(&record);
            if lists.schema.timed.is_some() {
                let new = record.lists.get(table).into_iter().flat_map(|it| &it.appended.lists);
                lists.backlog.add(new.map(|&slot| (slot, 1)));
            }
            if let Some(expiry) = expiry {
                expiry.advance(
                    (&record, *added),
                    (&appender.lists, &lists.shelves),
                    nodes,
                    &lists.schema,
                );
            }
        }
        let (mut logged, mut unsaved_bytes) = (0, archived.bytes);
        if is_logged {
            logged = record.weight();
            unsaved_bytes += record.bytes();
            record.seal();
            applier.unsaved.push(Arc::new(record));
        }
        applier.unordered_bytes += unsaved_bytes;
        applier.unordered_rows_digest ^= rows_digest ^ archived.digest;
        self.former_sizes.lock().push(&state);
        self.publish(&mut applier, |state| {
            (state.applied, state.nodes, state.times) = (epoch, nodes, times);
            state.archive = archive;
            state.logged += logged;
            state.unsaved_bytes += unsaved_bytes;
            state.lists.iter_mut().zip(added).for_each(|(lists, added)| lists.entries += added);
            for (group, new) in state.rows.iter_mut().zip(&rows) {
                remember(group, &new.recent, state.nodes[group.of_type].slot_count);
            }
        });
        let record = applier.unsaved.last().filter(|it| it.epoch == epoch);
        self.watches.follow(&self.state.load(), record.map(|it| &**it), erasure);
        Ok(())
    }

    /// How many rows of an applied write were left out, because their nodes had rows with a later `row_time`.
    /// It is `None` if that has been forgotten.
    pub fn superseded(&self, write: Position) -> Option<u64> {
        let state = self.state.load();
        let groups = state.times.iter().flat_map(|times| times.row_times.values());
        groups.map(|times| times.superseded(write)).sum()
    }

    /// Merges any stripe whose tails cannot take `epoch`. Its merge has long been due by then.
    fn make_room(&self, epoch: Epoch) -> Result<(), StoreError> {
        while let Some(work) = self.schedule(|schedule| schedule.required(epoch)) {
            if !self.take_step(&mut |_| ())? {
                self.save_alone(Some(work), &mut |_| ())?;
            }
        }
        Ok(())
    }
}

/// Drops the entries of a relation that it merges with earlier ones, but for the `revived`. If it has no times, this adds their `dates` to the
/// record. `before` is the clock before that.
fn place_entries(
    (lists, appender): (&ListsState, &mut Appender),
    (times, before): (&TimeTables, Time),
    (dates, Merging { revived, repeats }): (&[Time], Merging),
    record: &mut Record,
) {
    let table = lists.table();
    let new = &record.lists[table].appended;
    let entry = |((&slot, &neighbor), &time)| Entry { slot, neighbor, time, position: None };
    let mut entries = Vec::from_iter(new.lists.iter().zip(&new.neighbors).zip(dates).map(entry));
    let are_repeats = match lists.schema.repeats() == Repeats::Merge && !new.lists.is_empty() {
        true => appender.drop_repeats(&mut record.lists[table].appended, &revived),
        false => vec![false; entries.len()],
    };
    let mut lengths = HashMap::default();
    for (entry, _) in entries.iter_mut().zip(are_repeats).filter(|(_, is_repeat)| !is_repeat) {
        let before = || appender.lists.place(entry.slot).newest().len;
        let length = lengths.entry(entry.slot).or_insert_with(before);
        entry.position = Some(std::mem::replace(length, *length + 1));
    }
    entries.extend(repeats);
    let now = (record.epoch, record.clock);
    let (dates, waiting) =
        times.dates[table].sort_out(&times.waiting[table], &entries, now, before);
    if !dates.is_empty() {
        record.lists[table].dates = dates;
    }
    if waiting.count() > 0 {
        record.waiting[table] = waiting.into();
    }
}

/// Adds to the recent updates of a group whose type has this many slots, and forgets the oldest.
fn remember(group: &mut RowsState, updates: &[(Handle, Epoch)], slots: u32) {
    group.recent.push(updates);
    let kept = (slots as usize).clamp(LEAST_RECENT_ROWS, MOST_RECENT_ROWS);
    if let Some(last_forgotten) = group.recent.len().checked_sub(kept + 1) {
        group.recent_since = group.recent.from(last_forgotten)[0].1;
        group.recent.skip(last_forgotten + 1);
    }
}
