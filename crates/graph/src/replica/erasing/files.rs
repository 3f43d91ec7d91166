//! Writes files of rows, segments and files of what has waited again, without what has been erased.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use super::blanks;
use super::purge::Cure;
use crate::disk::by_group::ByGroup;
use crate::disk::folder::Kind;
use crate::disk::layout::Layout;
use crate::disk::loaded::Loaded;
use crate::lists::sealed::blanking::Blanking;
use crate::lists::sealed::shelf::Shelf;
use crate::lists::stripe::data_bytes;
use crate::lists::weights;
use crate::nodes::life::Readable;
use crate::packed::frames;
use crate::replica::load::own_schema;
use crate::replica::merge::Writing;
use crate::replica::pending::Pending;
use crate::replica::saver::{Pacer, Saver};
use crate::time::waited;
use crate::{Damage, Epoch, FileEntry, Manifest, Record, Replica, StoreError, TableId, Time};

/// Files that have been written again, and take effect once their manifest is committed.
pub(super) struct Blanked {
    rows: Vec<Box<dyn FnOnce()>>,
    /// Each with the place of its relation.
    shelves: Vec<(usize, Shelf)>,
    waited: waited::Files,
}

impl Replica {
    /// Writes again those of some files that have anything which was erased after the epoch `done`.
    pub(super) fn blank_files(
        &self,
        saver: &mut Saver,
        order: &Pending,
        (files, done): (&[FileEntry], Epoch),
        mut manifest: Manifest,
        pacer: &mut Pacer,
    ) -> Result<(Manifest, Blanked), StoreError> {
        let (mut of_groups, mut shelves) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for (file, kind) in files.iter().filter_map(|it| Some((it, Kind::of(&it.name)?))) {
            match Cure::of(kind) {
                Cure::Rows => of_groups.entry(file.group()).or_default().push((file, kind)),
                Cure::Segment => shelves.extend(self.blank_segment(
                    saver,
                    order,
                    (file, done),
                    &mut manifest,
                    pacer,
                )?),
                Cure::Waited => self.blank_waited(saver, order, file, &mut manifest, pacer)?,
                Cure::Needless
                | Cure::WithSegment
                | Cure::Merge
                | Cure::SaveNodes
                | Cure::MergeStrings => {}
            }
        }

        let (mut manifest, mut rows) = (ByGroup::new(manifest), Vec::<Box<dyn FnOnce()>>::new());
        for group in self.saved_groups() {
            let (nodes, erased) = (&order.nodes[group.of_type], &order.times[group.of_type].erased);
            let is_new = |node| erased.epoch_of(node) > Some(done);
            // A file may have rows of an id from before it was dropped as idle, in a slot that nobody remembers.
            let may_have = erased.last > done
                && (nodes.drops_idle || erased.own().iter().any(|&it| is_new(it)));
            let Some(files) = of_groups.get(&Some(group.table())).filter(|_| may_have) else {
                continue;
            };
            let is_suspect =
                &|slot: u32| nodes.drops_idle || is_new(nodes.handle_of_row(slot.into()));
            let is_erased = &|id, stored| erased.has_id(id, stored..=order.epoch);
            let (store, next_set) =
                (group.store.clone(), &mut || saver.next_files().of_table(group.table()));
            let (blanked, steps) = manifest.change(&group.schema, |own| {
                let mut blanked = Vec::new();
                for &file in files {
                    blanked.extend(store.blank(
                        file,
                        (is_suspect, is_erased),
                        next_set,
                        own,
                        &mut |it| pacer.add(it),
                    )?);
                }
                store.relist(&blanked, next_set, own).map(|steps| (blanked, steps))
            })?;
            rows.push(Box::new(move || store.adopt_blanked(blanked, steps)));
        }
        let manifest = manifest.finish();
        let shelves = shelves
            .into_iter()
            .map(|it| self.reopen_shelf(&manifest, it))
            .collect::<Result<_, _>>()?;
        let waited = waited::Files::of(&self.folder.dir, &manifest)?;
        Ok((manifest, Blanked { rows, shelves, waited }))
    }

    pub(super) fn adopt_blanked(
        &self,
        Blanked { rows, shelves, waited }: Blanked,
        layout: Arc<Layout>,
    ) {
        rows.into_iter().for_each(|adopt| adopt());
        self.publish(&mut self.applier.lock(), |state| {
            state.layout = layout;
            self.adopt_waited(state, waited);
            for (at, mut shelf) in shelves {
                state.lists[at]
                    .shelves
                    .get(shelf.layout.number)
                    .inspect(|now| shelf.keep_memory_of(now));
                self.replace_shelves(&mut state.lists[at], [shelf]);
            }
        });
        self.plan_segments();
        // The step has been taken, so any damage is left for the next count to report.
        let _ = self.recount();
    }

    /// If it writes the segment again, it returns its relation and its shelf's number.
    fn blank_segment(
        &self,
        saver: &mut Saver,
        order: &Pending,
        (file, done): (&FileEntry, Epoch),
        Manifest { schema, files, layout, .. }: &mut Manifest,
        pacer: &mut Pacer,
    ) -> Result<Option<(TableId, u32)>, StoreError> {
        let table = file.table().expect("it has a relation");
        let (own, of_type) = own_schema(schema, table);
        let blanks = blanks(&order.times, (own.relation(), schema), &layout.kept);
        if blanks.last() <= done {
            return Ok(None);
        }
        let state = self.state.load();
        let shelves =
            state.lists_index(table).map(|at| state.lists[at].shelves.clone().without_memory());
        drop(state);
        let found = shelves.iter().flat_map(|it| it.iter()).find_map(|shelf| {
            Some((&**shelf, shelf.segments.iter().position(|it| it.stored.entry == *file)?))
        });
        let (shelf, at) =
            found.ok_or_else(|| Damage::new(&self.folder.dir, "a segment is not open"))?;
        let readable = Readable::new(layout.kept.clone(), order.timeline(), &own);
        let pinned = readable.epochs.pins().iter().zip(&readable.at_pins);
        let blanking = Blanking {
            shelf,
            at,
            schema: &own,
            blanks,
            before: if schema.drops_idle() { readable.at_oldest } else { Time::MIN },
            pinned: pinned
                .map(|(&pin, &start)| (pin, start..=order.timeline().at(pin).clock))
                .collect(),
        };
        let (nodes, epoch) = (&order.nodes[of_type], order.epoch);
        let Some(new) =
            blanking.write(&mut Writing { saver, table, nodes, epoch, pacer }, files)?
        else {
            return Ok(None);
        };
        self.folder.keep_while_used(file, &shelf.segments[at].stored);
        let own =
            layout.lists[table].shelves.iter_mut().find(|it| it.number == shelf.layout.number);
        let own = own.expect("it is open");
        let mut gone = BTreeSet::from_iter(own.names());
        own.segments[at] = new;
        for name in own.names() {
            gone.remove(&name);
        }
        files.retain(|file| !gone.contains(&file.name));
        Ok(Some((table, shelf.layout.number)))
    }

    /// Opens a shelf as a manifest has it. Returns its relation's place too.
    fn reopen_shelf(
        &self,
        manifest: &Manifest,
        (table, number): (TableId, u32),
    ) -> Result<(usize, Shelf), StoreError> {
        let state = self.state.load_full();
        let at = state.lists_index(table).expect("it has segments");
        let layout = manifest.layout.lists[table].shelves.iter().find(|it| it.number == number);
        let (layout, lists) = (layout.expect("it has been changed").clone(), &state.lists[at]);
        let files = HashMap::from_iter(manifest.files.iter().map(|it| (&*it.name, it)));
        let old = lists.shelves.get(number).map(|it| &**it);
        Ok((
            at,
            Shelf::open(
                &self.folder.dir,
                layout,
                (data_bytes(&lists.schema), weights::offset(&lists.schema)),
                &files,
                old,
            )?,
        ))
    }

    fn blank_waited(
        &self,
        saver: &mut Saver,
        order: &Pending,
        file: &FileEntry,
        Manifest { schema, files, layout, .. }: &mut Manifest,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let nonsense = || Damage::new(&self.folder.dir.join(&file.name), "a record makes no sense");
        let of_type = |table| schema.type_index(table).ok_or_else(nonsense);
        let (mut bytes, mut has_changed) = (Vec::new(), false);
        for old in frames(Loaded::read(&self.folder.dir, Some(file))?.bytes()) {
            let mut record: Record = old.and_then(shoal_wire::decode).map_err(|_| nonsense())?;
            let epoch = record.epoch;
            // No readable epoch has the entries up to this time ahead of its clock. They may be those of an erased id from
            // before it was dropped as idle, when it had a handle that nobody remembers.
            let first = layout.kept.first_from(epoch);
            let unread = Some(order.timeline().at(first).clock).filter(|_| schema.drops_idle());
            for (table, lists) in record.lists.iter_mut() {
                let (relation, nodes) = (
                    schema.relation_of(table).ok_or_else(nonsense)?,
                    &order.nodes[of_type(table)?],
                );
                let blanks = blanks(&order.times, (relation, schema), &layout.kept);
                if let Some(new) =
                    blanks.apply(&lists.ahead, unread.filter(|_| blanks.is_lean()), |slot| {
                        nodes.handle_since(slot, epoch)
                    })
                {
                    (lists.ahead, has_changed) = (new.into(), true);
                }
            }
            for (table, dates) in record.waiting.iter_mut() {
                let Some(relation) = schema.relation_of(table) else { continue };
                let (blanks, nodes) = (
                    blanks(&order.times, (relation, schema), &layout.kept),
                    &order.nodes[of_type(table)?],
                );
                if let Some(new) =
                    blanks.apply_to_dates(dates, |slot| nodes.handle_since(slot, epoch))
                {
                    (*dates, has_changed) = (new.into(), true);
                }
            }
            for (table, rows) in
                record.waiting.iter_mut().filter(|it| schema.group_of(it.0).is_some())
            {
                let (nodes, erased) =
                    (&order.nodes[of_type(table)?], &order.times[of_type(table)?].erased);
                if let Some(new) = rows
                    .blanked(|slot| nodes.handle_since(slot, epoch).is_none_or(|it| erased.has(it)))
                {
                    (*rows, has_changed) = (new.into(), true);
                }
            }
            bytes.extend(record.encode());
        }
        pacer.add(bytes.len());
        if has_changed {
            let (set, mut new) = (saver.next_files(), Vec::new());
            let mut writer = set.create(Kind::Waited);
            writer.write(&bytes)?;
            writer.finish(&mut new)?;
            // The order of these files is that of their records.
            files.iter_mut().filter(|it| *it == file).for_each(|it| *it = new[0].clone());
            let listed = layout.waited.iter_mut().flat_map(|it| &mut it.files);
            listed.filter(|it| it.0 == file.set()).for_each(|it| it.0 = set.name());
        }
        Ok(())
    }
}
