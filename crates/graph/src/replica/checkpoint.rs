//! Makes applied epochs durable, at a cost proportional to what they changed.
//!
//! A checkpoint adds one file to the replica's log, with a record of what each epoch changed in the
//! lists and nodes, and the new versions of rows. If nothing changed, it only replaces the manifest. So
//! that frequent checkpoints do not pile up files, a new file absorbs the small ones just before it. A
//! checkpoint also records which epochs have expired, after which they may be forgotten.

use std::sync::Arc;

use super::Replica;
use super::groups::is_needed;
use super::pending::Pending;
use super::saver::{Pacer, Saver};
use super::scrub::changed_in_memory;
use crate::disk::by_group::ByGroup;
use crate::disk::folder::{FileSet, Kind};
use crate::nodes::life::Readable;
use crate::record::Record;
use crate::retention::Retention;
use crate::{Epoch, FileEntry, Group, Manifest, StoreError, nodes};

/// A file below this size is merged into the next checkpoint's file.
const SMALL_FILE_BYTES: u64 = 4 << 20;

/// An epoch that is not pinned expires at the latest after this many later ones, which takes two years
/// or more. The limit lets stripes store differences between epochs in 32 bits.
const MOST_KEPT_EPOCHS: u64 = 1 << 31;

impl Replica {
    /// Checkpoints an order's epoch.
    pub(super) fn save(
        &self,
        saver: &mut Saver,
        order: &Pending,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let (mut manifest, epoch) = (Manifest::clone(&self.manifest.load()), order.epoch);
        let mut unsaved = self.applier.lock().unsaved.clone();
        unsaved.retain(|record| record.epoch <= epoch);
        let kept = manifest.layout.kept.narrowed(&order.wanted, epoch);
        let horizon = kept.horizon().max(Epoch(epoch.0.saturating_sub(MOST_KEPT_EPOCHS)));
        let kept = Retention::new(horizon, kept.pins().iter().copied());
        let mark = order.mark(manifest.save, order.work.is_none());
        if (manifest.epoch, manifest.save, &manifest.layout.kept) == (epoch, mark, &kept) {
            return Ok(());
        }
        (manifest.epoch, manifest.save) = (epoch, mark);
        let (state, grown) = (self.state.load_full(), manifest.schema.grown());
        manifest.take_schema(state.schema.at(epoch));
        let (has_grown, layout) = (manifest.schema.grown() > grown, &mut manifest.layout);
        // Peers may or may not have heard yet that the catalog has forgotten these.
        manifest.schema.groups_mut().for_each(Group::forget_names);
        (layout.logged, layout.kept) = (order.logged, kept.clone());
        if order.saves_former {
            layout.saves_former_since = Some(layout.former_since());
        }
        order.nodes.iter().for_each(|nodes| layout.nodes[nodes.of_type].slots = nodes.slot_count);
        for (lists, &entries) in state.lists.iter().zip(&order.entries) {
            layout.lists[lists.table()].entries = entries;
        }
        manifest.files.retain(|file| !file.is(Kind::Freed));
        let readable = Arc::new(Readable::new(kept, order.timeline(), &self.state.load().schema));
        let (set, archive) = (saver.next_files(), state.archive.clone());
        let groups = state.rows.clone();
        drop(state);
        let absorbs = !manifest.is_purging_log();
        save_log(&unsaved, &set, (&mut manifest.files, absorbs), pacer)?;
        archive.save((&set, &|row| order.has_erased_row(row)), &mut manifest, &mut |bytes| {
            pacer.add(bytes)
        })?;
        let archive_files = archive.prepare(&self.folder, &manifest)?;
        let waited = self.move_waited(saver, order, &mut manifest, pacer)?;
        let mut first = Some(set);
        let (mut saved, mut gone) = (Vec::new(), Vec::new());
        let (schema, mut manifest) = (manifest.schema.clone(), ByGroup::new(manifest));
        for rows in &groups {
            let table = rows.table();
            let Some(group) = schema.group_of(table) else { continue };
            if !is_needed(group, &readable.epochs) {
                manifest.change(&rows.schema, |own| {
                    own.files.retain(|it| nodes::files::KINDS.iter().any(|&kind| it.is(kind)))
                });
                gone.push(table);
                continue;
            }
            let next_set =
                &mut || first.take().unwrap_or_else(|| saver.next_files()).of_table(table);
            let save = |own: &mut _| rows.store.save(next_set, own, &mut |bytes| pacer.add(bytes));
            saved.push((rows, manifest.change(&rows.schema, save)?));
        }
        self.commit(saver, manifest.finish())?;
        for (rows, files) in saved {
            rows.store.adopt(files);
            rows.store.expire(&self.manifest.load().kept_by(rows.schema.group()));
        }

        groups
            .iter()
            .filter(|it| gone.contains(&it.table()))
            .for_each(|it| self.leave(it.store.clone()));

        self.leftovers.lock().readable.push(Arc::downgrade(&readable));
        let mut applier = self.applier.lock();
        applier.unsaved.drain(..unsaved.len());
        self.publish(&mut applier, |state| {
            state.unsaved_bytes -= order.unsaved_bytes;
            for (nodes, times) in state.nodes.iter_mut().zip(&mut state.times) {
                nodes.keep_former(&readable.epochs);
                times.keep_former(&readable.epochs);
                times.forget_needless_bars(&self.manifest.load());
            }
            state.rows.retain(|rows| !gone.contains(&rows.table()));
            state.readable = readable;
            if has_grown {
                state.layout = Arc::new(self.manifest.load().layout.clone());
            }
            self.adopt_waited(state, waited);
            state.archive.adopt(archive_files, epoch);
        });
        Ok(())
    }
}

fn save_log(
    unsaved: &[Arc<Record>],
    set: &FileSet,
    (files, absorbs): (&mut Vec<FileEntry>, bool),
    pacer: &mut Pacer,
) -> Result<(), StoreError> {
    let mut file = set.create(Kind::Log);
    // A record takes about a third less on disk than in memory.
    let bytes = unsaved.iter().map(|record| record.bytes() * 2 / 3).sum();
    for small in take_small(files, Kind::Log, if absorbs { bytes } else { 0 }) {
        small.read(&set.folder.dir, &mut |piece| file.write(piece))?;
        pacer.add(small.bytes as usize);
    }
    for record in unsaved {
        let encoded = record.encode();
        if !record.is_intact() {
            return Err(changed_in_memory(&set.folder.dir).into());
        }
        file.write(&encoded)?;
        pacer.add(encoded.len());
    }
    file.finish(files)
}

/// Picks the latest files of a kind that the new file of `bytes` should absorb, and removes them from
/// `files`. It takes those that are small and not much larger than the new one, so each byte is copied
/// only a logarithmic number of times.
pub(super) fn take_small(files: &mut Vec<FileEntry>, kind: Kind, mut bytes: u64) -> Vec<FileEntry> {
    let mut taken = Vec::new();
    while let Some(last) = files.iter().rposition(|file| file.is(kind))
        && files[last].bytes < SMALL_FILE_BYTES.min(2 * bytes)
    {
        bytes += files[last].bytes;
        taken.insert(0, files.remove(last));
    }
    taken
}
