//! Takes what has been erased out of the files.
//!
//! An erasure hides its nodes at once. A *purge* then goes through the files, in steps like any other work. It is for
//! the erasures up to one epoch, its *target*, which stays the same until it ends. So it ends however often later
//! ones come, and the next purge is for all of those together.
//!
//! It first merges every stripe and saves the nodes, after which the log no longer has the erased edges. It then goes
//! through the files of rows and the segments, oldest first. Other work may copy from a file that it has not reached,
//! but only into a newer one. `journal/erasing.md` has the reasons.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::Replica;
use super::load::own_schema;
use super::merge::Writing;
use super::pending::Pending;
use super::saver::{Pacer, Saver};
use super::schedule::Work;
use crate::disk::folder::{FileSetName, Kind};
use crate::disk::layout::Purge;
use crate::lists::sealed::blanking::Blanking;
use crate::lists::sealed::shelf::Shelf;
use crate::lists::stripe::data_bytes;
use crate::nodes::files::save_items;
use crate::nodes::life::Readable;
use crate::nodes::{Nodes, blanks};
use crate::rows::Patch;
use crate::{Epoch, FileEntry, Manifest, StoreError, TableId, Time};

/// One step checks about this much, so that checkpoints need not wait long.
const STEP_BYTES: u64 = 512 << 20;

impl Replica {
    /// No file in its folder holds anything that was erased by this epoch.
    pub fn purged(&self) -> Epoch {
        Epoch(self.purged.load(Relaxed))
    }

    /// The next step towards having [purged](Self::purged) an epoch. Afterwards, no read can see what that one erased.
    pub fn due_purge(&self, through: Epoch) -> Option<Work> {
        let manifest = self.manifest.load();
        let (layout, Purge { done, target, begun, .. }) = (&manifest.layout, manifest.layout.purge);
        if done == target {
            return (done < through && through <= self.applied())
                .then_some(Work::Purge { through });
        }
        let stripe = layout.lists.iter().find_map(|(table, lists)| {
            let (stripe, _) = lists.stripes.iter().find(|it| it.1.purged < target)?;
            Some(Work::Stripes { table, slot: stripe.first })
        });
        let mut strings =
            manifest.files_of(Kind::Strings).chain(manifest.files_of(Kind::NewStrings));
        stripe
            .or((layout.nodes_saved.purged < target).then_some(Work::Nodes))
            .or(strings.any(|it| it.set().is_before(begun)).then_some(Work::Strings))
            .or(Some(Work::Purge { through: target }))
    }

    /// Begins a purge, checks some more files for it, or ends it.
    pub(super) fn purge(
        &self,
        saver: &mut Saver,
        order: &Pending,
        through: Epoch,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let (mut manifest, dir) = (self.manifest_after(order), &self.folder.dir);
        if !matches!(self.due_purge(through), Some(Work::Purge { .. })) || through > order.epoch {
            return self.commit(saver, manifest);
        } else if !manifest.layout.purge.is_running() {
            return self.begin_purge(saver, order, through, manifest);
        }
        // A reader that began before the purge may still ask for an erased row.
        self.await_readers(|| self.leftovers.lock().unpurged.strong_count() == 0)?;
        Patch::apply_all(dir, &manifest, &mut |bytes| pacer.add(bytes))?;
        manifest.files.retain(|file| !file.is(Kind::Patches));

        let (mut patches, mut shelves, mut bytes) = (Vec::new(), BTreeSet::new(), 0);
        let mut left = unchecked(&manifest).into_iter().peekable();
        let mut last: Option<FileSetName> = None;
        while let Some(file) = left.next_if(|it| {
            (bytes < STEP_BYTES && shelves.is_empty())
                || last.is_some_and(|last| !last.is_before(it.set()))
        }) {
            (bytes, last) = (bytes + file.bytes, Some(file.set()));
            match file.is(Kind::Segment) {
                true => {
                    shelves.extend(self.blank_segment(saver, order, &file, &mut manifest, pacer)?)
                }
                false => patches.extend(self.find_patch(order, &file, &mut manifest, pacer)?),
            }
        }
        let purge = &mut manifest.layout.purge;
        last.inspect(|it| purge.next = FileSetName { serial: it.serial + 1, table: None, ..*it });
        if left.peek().is_none() && patches.is_empty() {
            purge.done = purge.target;
        }
        let file = saver.next_files().create(Kind::Patches);
        save_items(patches.into_iter(), file, &mut manifest.files, &mut |bytes| pacer.add(bytes))?;

        let shelves = shelves.into_iter().map(|it| self.reopen_shelf(&manifest, it));
        let shelves: Vec<_> = shelves.collect::<Result<_, _>>()?;
        let layout = self.commit_layout(saver, manifest)?;
        self.publish(&mut self.applier.lock(), |state| {
            state.layout = layout;
            for (at, mut shelf) in shelves {
                let now = state.lists[at].shelves.get(shelf.layout.number);
                now.inspect(|now| shelf.keep_memory_of(now));
                self.replace_shelves(&mut state.lists[at], [shelf]);
            }
        });
        self.plan_segments();
        // The step has been taken, so any failure is left for the next to meet.
        let _ = Patch::apply_all(dir, &self.manifest.load_full(), &mut |bytes| pacer.add(bytes));
        let _ = self.recount();
        Ok(())
    }

    fn begin_purge(
        &self,
        saver: &mut Saver,
        order: &Pending,
        target: Epoch,
        mut manifest: Manifest,
    ) -> Result<(), StoreError> {
        let Manifest { layout, schema, .. } = &mut manifest;
        layout.purge = Purge {
            target,
            begun: saver.next_files().name(),
            next: FileSetName::default(),
            dropped_before: Readable::new(layout.kept.clone(), order.timeline(), schema).at_oldest,
            ..layout.purge
        };
        let layout = self.commit_layout(saver, manifest)?;
        self.leftovers.lock().unpurged = Arc::downgrade(&self.state.load().purging);
        self.publish(&mut self.applier.lock(), |state| {
            (state.layout, state.purging) = (layout, Arc::new(target));
        });
        Ok(())
    }

    fn find_patch(
        &self,
        order: &Pending,
        file: &FileEntry,
        Manifest { schema, files, layout, .. }: &mut Manifest,
        pacer: &mut Pacer,
    ) -> Result<Option<Patch>, StoreError> {
        let Some(of_type) = file.table().and_then(|it| schema.type_index(it)) else {
            return Ok(None);
        };
        let (nodes @ Nodes { erased, drops_idle, .. }, purge) =
            (&order.nodes[of_type], layout.purge);
        // A file may have rows of nodes that were dropped as idle long ago. Only their ids tell them.
        if erased.last <= purge.done
            || !(*drops_idle || erased.within(purge.epochs()).any(|it| nodes.owns(it)))
        {
            return Ok(None);
        }
        let is_new = |node| erased.epoch_of(node).is_some_and(|it| purge.epochs().contains(&it));
        let is_suspect = |slot: u32| *drops_idle || is_new(nodes.handle_of_row(slot.into()));
        let is_erased = |id, written| erased.has_id(id, written..=purge.target);
        let entry = files.iter_mut().find(|it| *it == file).expect("it came from there");
        Patch::find((&self.folder.dir, schema), entry, (is_suspect, is_erased), &mut |it| {
            pacer.add(it)
        })
    }

    /// Writes a segment again if it has entries to blank. It then returns its relation and its shelf's number.
    fn blank_segment(
        &self,
        saver: &mut Saver,
        order: &Pending,
        file: &FileEntry,
        Manifest { schema, files, layout, .. }: &mut Manifest,
        pacer: &mut Pacer,
    ) -> Result<Option<(TableId, u32)>, StoreError> {
        let (table, state) = (file.table().expect("it has a relation"), self.state.load_full());
        let shelves =
            state.lists_index(table).map(|at| state.lists[at].shelves.clone().without_memory());
        drop(state);
        let found = shelves.iter().flat_map(|it| it.iter()).find_map(|shelf| {
            Some((&**shelf, shelf.segments.iter().position(|it| it.stored.entry == *file)?))
        });
        let ((shelf, at), (own, of_type)) = (found.expect("it is open"), own_schema(schema, table));
        let readable = Readable::new(layout.kept.clone(), order.timeline(), &own);
        let pinned = readable.epochs.pins().iter().zip(&readable.at_pins);
        let blanking = Blanking {
            shelf,
            at,
            data_bytes: data_bytes(&own),
            schema: &own,
            blanks: blanks(&order.nodes, own.relation(), layout.purge.epochs()),
            before: if schema.drops_idle() { layout.purge.dropped_before } else { Time::MIN },
            pinned: pinned.map(|(&pin, &start)| start..=order.timeline().at(pin).clock).collect(),
        };
        let (nodes, epoch) = (&order.nodes[of_type], order.epoch);
        let Some(new) =
            blanking.write(&mut Writing { saver, table, nodes, epoch, pacer }, files)?
        else {
            return Ok(None);
        };
        shelf.segments[at].stored.file.keep_open()?;
        let gone = [Kind::Segment, Kind::Tally, Kind::Sums].map(|kind| file.set().of(kind));
        files.retain(|file| !gone.contains(&file.name));
        let shelves = layout.lists[table].shelves.iter_mut();
        shelves.filter(|it| it.number == shelf.layout.number).for_each(|it| it.segments[at] = new);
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
        Ok((at, Shelf::open(&self.folder.dir, layout, data_bytes(&lists.schema), &files, old)?))
    }
}

/// The files of rows and the segments that the purge has not reached, oldest first.
fn unchecked(manifest: &Manifest) -> Vec<FileEntry> {
    let all = manifest.files.iter().filter(|it| it.has_rows() || it.is(Kind::Segment));
    let mut left =
        Vec::from_iter(all.filter(|it| !it.set().is_before(manifest.layout.purge.next)).cloned());
    left.sort_by_cached_key(|it| (it.set().epoch, it.set().serial));
    left
}
