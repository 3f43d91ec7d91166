//! Merges the tails of a stripe or two into new stripes.
//!
//! A merge reads its order's epoch as any reader would, and writes its files while later epochs
//! are applied. It then adds the files to the manifest, and copies what has
//! been written since into the new stripes' tails. Applying is paused only for the last of that
//! copying, and to swap the new stripes in. The old and the new are in memory together, so it first asks
//! for [room](super::room).

use std::collections::BTreeMap;
use std::ops::{Add, Range};
use std::sync::Arc;

use parking_lot::MutexGuard;

use super::Replica;
use super::erasing;
use super::pending::Pending;
use super::saver::{Pacer, Saver};
use crate::disk::folder::{FileSet, Kind};
use crate::disk::layout::{Layout, Progress};
use crate::erased::blanks::Blanks;
use crate::lists::appender::Appender;
use crate::lists::count::EntryCount;
use crate::lists::late::Late;
use crate::lists::merge::{Merge, Merger, most_kept, width_for};
use crate::lists::sealed::shelf::Shelves;
use crate::lists::stripe::{LOADING_NODE_BYTES, Stripe, StripeLayout, entry_bytes, loading_bytes};
use crate::lists::tails::Filled;
use crate::lists::writer::{ListsWriter, Plan};
use crate::lists::{Lists, LiveStripe};
use crate::nodes::Nodes;
use crate::nodes::life::Readable;
use crate::removed::holes::NEVER;
use crate::state::{ListsState, State};
use crate::time::tables::TimeTables;
use crate::{Epoch, FileEntry, Handle, Manifest, Schema, StoreError, TableId};

/// The new tails catch up with recent writes at most this many times while applying goes on. Then
/// applying is paused for the rest.
const CATCH_UP_ROUNDS: usize = 8;

/// A relation's lists, and the nodes that have them, at the epoch that a step reads.
struct Source {
    /// The schema as the relation sees it.
    schema: Schema,
    progress: Progress,
    lists: Arc<Lists>,
    shelves: Shelves,
    /// How far each stripe's tails were filled then.
    filled: Vec<Filled>,
    nodes: Nodes,
    /// The tables of every type, if the stripes may have erased edges.
    erasures: Option<Vec<TimeTables>>,
}

impl Source {
    /// The bytes that each neighbor takes once these stripes are merged.
    fn width(&self, run: Range<usize>) -> u8 {
        let widths = self.lists.stripes[run.clone()].iter().map(|live| live.stripe.layout.width);
        widths.chain(self.filled[run].iter().map(|it| width_for(it.neighbor_bits))).fold(0, u8::max)
    }

    fn blanks(&self, whole: &Schema, readable: &Readable) -> Option<Blanks<'_>> {
        Some(erasing::blanks(
            self.erasures.as_ref()?,
            (self.schema.relation(), whole),
            &readable.epochs,
        ))
    }

    /// The first slot after those of a stripe.
    fn end_of(&self, index: usize) -> u32 {
        let next = self.lists.stripes.get(index + 1);
        next.map_or(self.nodes.slot_count, |next| next.stripe.layout.first)
    }

    /// The memory that it takes to load these stripes once they are merged.
    fn merged_bytes(&self, run: Range<usize>, readable: &Readable, schema: &Schema) -> u64 {
        let (width, Progress { epoch, clock, .. }) = (self.width(run.clone()), self.progress);
        let old = &self.lists.stripes[run.clone()];
        let strides = old.iter().map(|live| live.stripe.entries.stride_until(clock, width.into()));
        let entry_bytes = loading_bytes(schema, width, strides.max().unwrap_or(0));
        let bytes = |(index, live): (usize, &LiveStripe)| {
            let nodes = self.end_of(index) - live.stripe.layout.first;
            // An entry of a tail may also need four bytes for its epoch.
            let past = live.stripe.past.bytes() + 4 * self.filled[index].entries;
            let kept = most_kept(live, nodes, epoch, readable, &self.shelves);
            let late = live.stripe.late.count() + self.filled[index].late;
            kept * entry_bytes
                + Late::most_bytes(late.min(kept), kept)
                + u64::from(nodes) * LOADING_NODE_BYTES
                + past
        };
        run.zip(old).map(bytes).sum()
    }
}

/// Gives a step that writes a relation's lists the files, node handles and rate limit that it needs.
pub(super) struct Writing<'a, 'p> {
    pub saver: &'a mut Saver,
    pub table: TableId,
    pub nodes: &'a Nodes,
    pub epoch: Epoch,
    pub pacer: &'a mut Pacer<'p>,
}

impl Merger for Writing<'_, '_> {
    fn next_files(&mut self) -> FileSet {
        self.saver.next_files().of_table(self.table)
    }

    fn handle(&self, slot: u32) -> Handle {
        self.nodes.handle_since(slot, self.epoch).unwrap_or(Handle(u64::MAX))
    }

    #[inline]
    fn pace(&mut self, bytes: usize) {
        self.pacer.add(bytes);
    }
}

/// Some stripes of one relation that are merged together.
struct Run {
    table: TableId,
    /// The relation's place in the state.
    at: usize,
    stripes: Range<usize>,
    source: Source,
    readable: Readable,
}

impl Run {
    fn old(&self) -> &[LiveStripe] {
        &self.source.lists.stripes[self.stripes.clone()]
    }

    /// Whether merging would only write the same stripe again.
    fn is_unchanged(&self, whole: &Schema) -> bool {
        let (Self { source, stripes, readable, .. }, [only]) = (self, self.old()) else {
            return false;
        };
        let StripeLayout { files, first, .. } = only.stripe.layout;
        source.filled[stripes.start].entries == 0
            && !only.stripe.has_needless(readable)
            && source.shelves.copies_in(files, first..source.end_of(stripes.start)).is_none()
            && source.blanks(whole, readable).is_none_or(|blanks| {
                let extent = (source.end_of(stripes.start), source.progress.epoch);
                // Only a new stripe can say that it has been checked for fewer epochs.
                let (kept, oldest) = (&only.stripe.layout.kept, blanks.known_after);
                let is_due = oldest < NEVER && blanks.neighbors.has_needless_handles(kept, oldest);
                !is_due && !only.has_unblanked(extent, blanks, |slot| source.nodes.handle(slot))
            })
    }

    fn merged_bytes(&self) -> u64 {
        self.source.merged_bytes(self.stripes.clone(), &self.readable, &self.source.schema)
    }
}

impl Replica {
    /// In each of these relations, merges the stripe that has the slot, with those after it that are small enough to
    /// be joined to it.
    pub(super) fn merge_stripes(
        &self,
        saver: &mut Saver,
        order: &Pending,
        slots: &BTreeMap<TableId, u32>,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let mut manifest = self.manifest_after(order);
        let runs = slots.iter().filter_map(|(&table, &slot)| self.run_of(order, table, slot));
        let (unchanged, runs): (Vec<_>, Vec<_>) =
            runs.partition(|it| it.is_unchanged(&manifest.schema));
        for Run { table, stripes, .. } in unchanged {
            manifest.layout.lists[table].stripes[stripes.start].1 = order.progress();
        }
        // The room is not held while the files are written, which takes long. It is asked for beforehand
        // too, so that they are not written in vain.
        let bytes = runs.iter().map(Run::merged_bytes).reduce(u64::add);
        let room = || bytes.map(|bytes| self.room(bytes)).transpose();
        drop(room()?);
        let write = |run| self.write_run(saver, run, &mut manifest, pacer);
        let written: Vec<_> = runs.iter().map(write).collect::<Result<_, _>>()?;
        let room = room()?;
        let take = &|bytes| room.iter().for_each(|it| it.take(bytes));
        let mut appenders = Vec::new();
        for (Run { source: Source { schema, lists, .. }, stripes, .. }, (layouts, files)) in
            runs.iter().zip(written)
        {
            let load = |layout| Stripe::load(&self.folder.dir, schema, layout, &files, take);
            let end = lists.stripes.get(stripes.end).map(|next| next.stripe.layout.first);
            let stripes = layouts.iter().map(load).collect::<Result<_, _>>()?;
            appenders.push(Appender::new(schema, stripes, end));
        }
        room.iter().for_each(|it| it.take_all());

        let layout = self.commit_layout(saver, manifest)?;
        for (run, appender) in runs.iter().zip(appenders) {
            self.switch_to(run, appender, &layout);
            for (live, room) in run.old().iter().zip(room.iter().cycle()) {
                live.stripe.successor.get_or_init(|| room.clone());
                self.leave(live.stripe.clone());
                self.leave(live.tails.clone());
            }
        }
        self.publish(&mut self.applier.lock(), |state| state.layout = layout);
        Ok(())
    }

    fn run_of(&self, order: &Pending, table: TableId, slot: u32) -> Option<Run> {
        let at = self.state.load().lists_index(table)?;
        let ListsState { schema, of_type, lists, shelves, .. } =
            self.state.load().lists[at].clone();
        let (filled, nodes) = (order.filled[at].clone(), order.nodes[of_type].clone());
        let kept = self.manifest.load().layout.kept.clone();
        let readable = Readable::new(kept, &nodes.timeline, &schema);
        let (progress, shelves) = (order.progress(), shelves.without_memory());
        let stripes = self.schedule(|it| it.run_from(at, slot));
        let whole = &self.present_schema();
        let blanks = erasing::blanks(&order.times, (schema.relation(), whole), &readable.epochs);
        let is_older = |it: &(_, Progress)| it.1.epoch < blanks.last();
        let has_erasures =
            self.manifest.load().layout.lists[table].stripes[stripes.clone()].iter().any(is_older)
                || (schema.relation().is_untimed && !blanks.neighbors.is_empty());
        let erasures = has_erasures.then(|| order.times.clone());
        let source = Source { schema, progress, lists, shelves, filled, nodes, erasures };
        Some(Run { table, at, stripes, source, readable })
    }

    /// Writes a run's new stripes, and puts them in the place of the old ones in `manifest`.
    fn write_run(
        &self,
        saver: &mut Saver,
        run @ &Run { table, ref stripes, ref source, ref readable, .. }: &Run,
        manifest: &mut Manifest,
        pacer: &mut Pacer,
    ) -> Result<(Vec<StripeLayout>, Vec<FileEntry>), StoreError> {
        let (epoch, slots, mut files) =
            (source.progress.epoch, source.nodes.slot_count, Vec::new());
        let work = &mut Writing { saver, table, nodes: &source.nodes, epoch, pacer };
        // The first check keeps the merge from following damaged positions. The second finds what was
        // damaged while it ran.
        let own = source.lists.slots_of(stripes.clone());
        let check = || self.check_lists(&source.lists, own.clone(), &source.filled, epoch, slots);
        check()?;
        let (layouts, expired) =
            self.write_stripes(source, stripes.clone(), readable, work, &mut files)?;
        check()?;

        let names =
            |live: &LiveStripe| Kind::OF_STRIPE.map(|kind| live.stripe.layout.files.of(kind));
        let names = Vec::from_iter(run.old().iter().flat_map(names));
        manifest.files.retain(|file| !names.contains(&file.name));
        manifest.files.extend_from_slice(&files);
        let new = layouts.iter().map(|stripe| (stripe.clone(), source.progress));
        manifest.layout.lists[table].stripes.splice(stripes.clone(), new);
        manifest.layout.lists[table].expired += expired;
        Ok((layouts, files))
    }

    /// Writes a run of stripes afresh.
    fn write_stripes(
        &self,
        source: &Source,
        run: Range<usize>,
        readable: &Readable,
        work: &mut Writing,
        files: &mut Vec<FileEntry>,
    ) -> Result<(Vec<StripeLayout>, EntryCount), StoreError> {
        let Source { schema, progress, lists, shelves, filled, .. } = source;
        let (old, filled) = (&lists.stripes[run.clone()], &filled[run.clone()]);
        let width = source.width(run.clone());
        let bytes = old.iter().map(|live| live.stripe.bytes).sum::<u64>()
            + filled.iter().map(|it| it.entries * entry_bytes(schema, width)).sum::<u64>();
        // A stripe that has grown to twice the target size is split into equal parts.
        let parts = bytes / self.state.load().layout.stripe_bytes;
        let plan = || Plan {
            schema: schema.clone(),
            stripe_bytes: if parts < 2 { u64::MAX } else { bytes.div_ceil(parts) },
            width,
            kept: readable.epochs.clone(),
            horizon: schema.horizon(progress.epoch, progress.clock),
        };
        let mut writer = ListsWriter::new(plan(), old[0].stripe.layout.first, &work.next_files())?;
        let plan = plan();
        let mut merge = Merge::new(progress.epoch, &plan, readable, shelves);
        merge.blanks = source.blanks(&self.present_schema(), readable);
        for index in run {
            merge.add(&lists.stripes[index], source.end_of(index), &mut writer, work)?;
        }
        Ok((writer.finish(files)?, merge.expired))
    }

    /// Brings the empty tails of new stripes up to the last epoch applied, and publishes them. The records
    /// that they lack are exactly those that are unsaved.
    fn switch_to(&self, run: &Run, mut new: Appender, layout: &Layout) {
        let (table, at, old) = (run.table, run.at, run.stripes.clone());
        let (mut applier, mut filled) = (self.applier.lock(), vec![new.filled()]);
        for round in 0..=CATCH_UP_ROUNDS {
            let behind = applier.unsaved[filled.len() - 1..].to_vec();
            let mut replay = || {
                for record in &behind {
                    if record.is_intact() {
                        new.replay(record)
                    } else {
                        new.spoil()
                    }
                    filled.push(new.filled());
                }
            };
            if behind.is_empty() || round == CATCH_UP_ROUNDS {
                replay();
                break;
            }
            MutexGuard::unlocked(&mut applier, replay);
        }
        for later in self.orders.lock().iter_mut() {
            let records = applier.unsaved.partition_point(|record| record.epoch <= later.epoch);
            later.filled[at].splice(old.clone(), filled[records].iter().copied());
        }
        let dropped = applier.lists[at].0.replace(old, new);
        self.publish(&mut applier, |state| {
            Arc::make_mut(&mut state.layout).lists[table] = layout.lists[table].clone();
        });
        drop(applier);
        drop(dropped);
    }

    /// Gives readers a new state: the present one after `change`, with the lists that `applier` has
    /// now.
    pub(super) fn publish(&self, applier: &mut super::Applier, change: impl FnOnce(&mut State)) {
        let mut state = State::clone(&self.state.load());
        change(&mut state);
        for (lists, (appender, expiry)) in state.lists.iter_mut().zip(&applier.lists) {
            lists.lists = appender.lists.clone();
            lists.filled = appender.filled();
            lists.tail_bytes = appender.bytes();
            lists.expiry_bytes = expiry.as_ref().map_or(0, |expiry| expiry.bytes());
            let unsealed = lists.entries.without(state.layout.lists[lists.table()].expired);
            lists.held = expiry.as_ref().map_or(unsealed, |expiry| expiry.held);
        }
        state.vacant = applier.free.iter().map(super::FreeSlots::count).sum();
        self.state.store(Arc::new(state));
    }
}
