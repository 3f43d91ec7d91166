//! One step of compaction, which merges the tails of a stripe or two into new stripes, or saves the
//! nodes.
//!
//! A step reads one epoch as any reader would, and writes its files with no lock held. Meanwhile epochs
//! are applied and checkpoints are made. It then adds the files to the manifest, and copies what has
//! been written since into the new stripes' tails. Applying is paused only for the last of that
//! copying, and to swap the new stripes in. The old and the new are in memory together, so it first asks
//! for [room](super::room).

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::MutexGuard;

use super::Replica;
use super::compact::Pacer;
use super::schedule::{Schedule, Step};
use crate::disk::folder::{FileSet, Kind};
use crate::disk::layout::{ListsLayout, Progress};
use crate::lists::appender::Appender;
use crate::lists::late::Late;
use crate::lists::merge::{EntryCount, Merge, Merger, most_kept, width_for};
use crate::lists::stripe::{LOADING_NODE_BYTES, Stripe, StripeLayout, entry_bytes, loading_bytes};
use crate::lists::tails::Filled;
use crate::lists::writer::{ListsWriter, Plan};
use crate::lists::{Lists, LiveStripe};
use crate::nodes::life::Readable;
use crate::nodes::{self, Nodes};
use crate::state::State;
use crate::{Epoch, FileEntry, Handle, Schema, StoreError};

/// The new tails catch up with recent writes at most this many times while applying goes on. Then
/// applying is paused for the rest.
const CATCH_UP_ROUNDS: usize = 8;

/// Applying is paused while this many slots of idle nodes are freed.
const VACATED_TOGETHER: usize = 4096;

/// The lists and the nodes at the epoch that a step reads.
struct Source {
    progress: Progress,
    lists: Arc<Lists>,
    /// How far each stripe's tails were filled then.
    filled: Vec<Filled>,
    nodes: Nodes,
}

impl Source {
    /// The bytes that each neighbor takes once these stripes are merged.
    fn width(&self, run: Range<usize>) -> u8 {
        let widths = self.lists.stripes[run.clone()].iter().map(|live| live.stripe.layout.width);
        widths.chain(self.filled[run].iter().map(|it| width_for(it.neighbor_bits))).fold(0, u8::max)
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
            let kept = most_kept(live, nodes, epoch, readable);
            let late = live.stripe.late.count() + self.filled[index].late;
            kept * entry_bytes
                + Late::most_bytes(late.min(kept), kept)
                + u64::from(nodes) * LOADING_NODE_BYTES
                + past
        };
        run.zip(old).map(bytes).sum()
    }
}

/// Gives a merge of stripes the files, node handles and rate limit that it needs.
struct Work<'a, 'p> {
    replica: &'a Replica,
    source: &'a Source,
    pacer: &'a mut Pacer<'p>,
}

impl Merger for Work<'_, '_> {
    fn next_files(&mut self) -> FileSet {
        self.replica.next_files(self.source.progress.epoch)
    }

    fn handle(&self, slot: u32) -> Handle {
        self.source.nodes.handle_since(slot, self.source.progress.epoch).unwrap_or(Handle(u64::MAX))
    }

    #[inline]
    fn pace(&mut self, bytes: usize) {
        self.pacer.add(bytes);
    }
}

impl Replica {
    /// Whether [`Replica::merge`] has a step to take.
    pub fn wants_merge(&self) -> bool {
        self.schedule(|schedule| schedule.due()).is_some()
    }

    /// Takes the next step of compacting the lists and the nodes, if one is due. Reading, applying and
    /// [`Replica::compact`] may go on meanwhile. `pace` is told each amount of work done, in bytes, and
    /// may sleep.
    ///
    /// If it fails, as on a full disk, the replica goes on as before and it can be tried again.
    pub fn merge(&self, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        self.merge_step(|schedule| schedule.due(), &mut Pacer::new(pace)).map(drop)
    }

    /// Whether [`Replica::merge_early`] would free a useful amount of memory. An entry that has not been
    /// merged takes several times its size, with what is [owed](Replica::owed) for it.
    pub fn wants_early_merge(&self) -> bool {
        self.schedule(|schedule| schedule.early()).is_some()
    }

    /// As [`Replica::merge`], but it also takes a step that is not yet due, if that frees memory.
    pub fn merge_early(&self, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        let choose = |schedule: &Schedule| schedule.due().or_else(|| schedule.early());
        self.merge_step(choose, &mut Pacer::new(pace)).map(drop)
    }

    pub(super) fn schedule<T>(&self, ask: impl FnOnce(&Schedule) -> T) -> T {
        let state = self.state.load_full();
        ask(&Schedule::new(&state, &self.wanted.load()))
    }

    /// Takes the step that `choose` gives, and says whether it gave one.
    pub(super) fn merge_step(
        &self,
        choose: impl FnOnce(&Schedule) -> Option<Step>,
        pacer: &mut Pacer,
    ) -> Result<bool, StoreError> {
        let _only_step = self.merger.lock();
        let Some(step) = self.schedule(choose) else { return Ok(false) };
        let source = self.begin_step();
        let saved = self.save(&mut self.saver.lock(), pacer);
        let merged = saved.and_then(|()| {
            self.unswept_from.store(self.serial.load(SeqCst) + 1, SeqCst);
            match step {
                Step::Stripes(run) => self.merge_stripes(run, &source, pacer),
                Step::Nodes => self.save_nodes(&source, pacer),
            }
        });
        drop(source);
        self.applier.lock().since_step = None;
        self.unswept_from.store(u64::MAX, SeqCst);
        self.step_has_failed.store(merged.is_err(), SeqCst);
        let swept = self.sweep(&self.saver.lock());
        merged.and(swept).map(|()| true)
    }

    fn begin_step(&self) -> Source {
        let mut applier = self.applier.lock();
        applier.since_step = Some(Vec::new());
        let state = self.state.load();
        let (epoch, clock) = (state.applied, state.nodes.timeline.last().clock);
        Source {
            progress: Progress { epoch, logged: state.totals.logged, clock },
            filled: state.filled.to_vec(),
            lists: state.lists.clone(),
            nodes: state.nodes.clone(),
        }
    }

    fn merge_stripes(
        &self,
        run: Range<usize>,
        source: &Source,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let (old, epoch) = (&source.lists.stripes[run.clone()], source.progress.epoch);
        let kept = self.state.load().readable.epochs.up_to(epoch);
        let readable = Readable::new(kept, &source.nodes.timeline, &self.schema);
        if let [only] = old
            && source.filled[run.start].entries == 0
            && !only.stripe.has_needless(&readable)
        {
            let layout = self.commit_step(&[], Vec::new(), |layout| {
                layout.stripes[run.start].1 = source.progress;
            })?;
            self.publish(&mut self.applier.lock(), |state| state.layout = layout);
            return Ok(());
        }

        let end = source.lists.stripes.get(run.end).map(|next| next.stripe.layout.first);
        let mut files = Vec::new();
        let work = &mut Work { replica: self, source, pacer };
        // The first check keeps the merge from following damaged positions. The second finds what was
        // damaged while it ran.
        let slots = source.nodes.slot_count;
        let check = || self.check_lists(&source.lists, run.clone(), &source.filled, epoch, slots);
        check()?;
        // The room is not held while the files are written, which takes long. It is asked for beforehand
        // too, so that they are not written in vain.
        let bytes = source.merged_bytes(run.clone(), &readable, &self.schema);
        drop(self.room(bytes)?);
        let (new_layouts, expired) =
            self.write_stripes(run.clone(), &readable, work, &mut files)?;
        check()?;
        let room = self.room(bytes)?;
        let load = |layout| {
            Stripe::load(&self.folder.dir, &self.schema, layout, &files, &|bytes| room.take(bytes))
        };
        let stripes = new_layouts.iter().map(load).collect::<Result<_, _>>()?;
        let appender = Appender::new(&self.schema, stripes, end);
        room.take_all();

        let names =
            |live: &LiveStripe| Kind::OF_STRIPE.map(|kind| live.stripe.layout.files.of(kind));
        let layout =
            self.commit_step(&Vec::from_iter(old.iter().flat_map(names)), files, |layout| {
                let new = new_layouts.into_iter().map(|stripe| (stripe, source.progress));
                layout.stripes.splice(run.clone(), new);
                layout.expired += expired;
            })?;
        self.switch_to(run, appender, layout);
        for live in old {
            live.stripe.successor.get_or_init(|| room.clone());
            self.leave(live.stripe.clone());
            self.leave(live.tails.clone());
        }
        Ok(())
    }

    /// Writes a run of stripes afresh.
    fn write_stripes(
        &self,
        run: Range<usize>,
        readable: &Readable,
        work: &mut Work,
        files: &mut Vec<FileEntry>,
    ) -> Result<(Vec<StripeLayout>, EntryCount), StoreError> {
        let source @ Source { progress, lists, filled, .. } = work.source;
        let (old, filled) = (&lists.stripes[run.clone()], &filled[run.clone()]);
        let width = source.width(run.clone());
        let bytes = old.iter().map(|live| live.stripe.bytes).sum::<u64>()
            + filled.iter().map(|it| it.entries * entry_bytes(&self.schema, width)).sum::<u64>();
        // A stripe that has grown to twice the target size is split into equal parts.
        let parts = bytes / self.state.load().layout.stripe_bytes;
        let plan = || Plan {
            schema: self.schema.clone(),
            stripe_bytes: if parts < 2 { u64::MAX } else { bytes.div_ceil(parts) },
            width,
            kept: readable.epochs.clone(),
            horizon: self.schema.horizon(progress.clock),
        };
        let mut writer = ListsWriter::new(plan(), old[0].stripe.layout.first, &work.next_files())?;
        let plan = plan();
        let mut merge = Merge::new(progress.epoch, &plan, readable);
        for index in run {
            merge.add(&lists.stripes[index], source.end_of(index), &mut writer, work)?;
        }
        Ok((writer.finish(files)?, merge.expired))
    }

    /// Brings the empty tails of new stripes up to the last epoch applied, and publishes them.
    fn switch_to(&self, old: Range<usize>, mut new: Appender, layout: Arc<ListsLayout>) {
        let mut applier = self.applier.lock();
        for round in 0..=CATCH_UP_ROUNDS {
            let behind = applier.since_step.replace(Vec::new()).unwrap_or_default();
            let mut replay = || {
                for record in &behind {
                    if record.is_intact() { new.replay(record) } else { new.spoil() }
                }
            };
            if behind.is_empty() || round == CATCH_UP_ROUNDS {
                replay();
                break;
            }
            MutexGuard::unlocked(&mut applier, replay);
        }
        let dropped = applier.appender.replace(old, new);
        self.publish(&mut applier, |state| state.layout = layout);
        drop(applier);
        drop(dropped);
    }

    /// Drops the nodes that no reader can see any more, and saves the others.
    fn save_nodes(&self, source: &Source, pacer: &mut Pacer) -> Result<(), StoreError> {
        let (epoch, in_use) = (source.progress.epoch, self.oldest_readable());
        // A node may be dropped only if it is idle at every readable epoch, and this step knows that
        // only up to the epoch that it reads.
        let readable =
            Readable::new(in_use.epochs.up_to(epoch), &source.nodes.timeline, &self.schema);
        let idle = source.nodes.idle(&readable, epoch);
        // A node that only seems idle must not be dropped, since its rows would go with it.
        if !idle.is_empty() {
            self.check_nodes(&source.nodes, &mut |_| ())?;
        }
        for slots in idle.chunks(VACATED_TOGETHER) {
            let _applier = self.applier.lock();
            source.nodes.vacate(slots);
        }
        source.nodes.forget_idle(&readable, epoch);
        self.rows.forget(&idle);
        let mut applier = self.applier.lock();
        applier.vacant.extend(idle.iter().rev());
        self.publish(&mut applier, |state| {
            state.nodes.keep(&readable.epochs);
        });
        drop(applier);

        let mut nodes = source.nodes.clone();
        nodes.keep(&readable.epochs);
        let mut files = Vec::new();
        nodes.save(&self.next_files(epoch), &mut files, &mut |bytes| pacer.add(bytes))?;
        self.check_nodes(&nodes, &mut |_| ())?;
        if nodes.drops_idle {
            // The files say when each node was last active, and epochs that were applied meanwhile have
            // changed that. A checkpoint must hold nothing of a later epoch than its own, since a
            // restore may lose that epoch. So the checkpoint is first brought up to them.
            self.save(&mut self.saver.lock(), pacer)?;
        }
        let manifest = self.manifest.load_full();
        let old = nodes::files::KINDS.into_iter().flat_map(|kind| manifest.files_of(kind));
        let old = Vec::from_iter(old.map(|file| file.name.clone()));
        drop(manifest);
        let layout = self.commit_step(&old, files, |layout| {
            (layout.nodes, layout.dropped_before) = (source.progress, readable.at_oldest);
        })?;
        self.publish(&mut self.applier.lock(), |state| state.layout = layout);
        Ok(())
    }

    /// Replaces the `old` files by the `new` in the manifest. It also drops the files of the replica's
    /// log whose changes are now all in the stripes and the saved nodes.
    fn commit_step(
        &self,
        old: &[String],
        new: Vec<FileEntry>,
        edit: impl FnOnce(&mut ListsLayout),
    ) -> Result<Arc<ListsLayout>, StoreError> {
        let mut saver = self.saver.lock();
        let mut manifest = crate::Manifest::clone(&self.manifest.load());
        edit(&mut manifest.lists);
        let needless: Epoch = manifest.lists.oldest().epoch;
        let is_cut = |file: &FileEntry| file.is(Kind::Log) && file.set().epoch <= needless;
        manifest.files.retain(|file| !old.contains(&file.name) && !is_cut(file));
        manifest.files.extend(new);
        let layout = Arc::new(manifest.lists.clone());
        self.commit(&mut saver, manifest).map(|()| layout)
    }

    /// Gives readers a new state: the present one after `change`, with the lists that `applier` has
    /// now.
    pub(super) fn publish(&self, applier: &mut super::Applier, change: impl FnOnce(&mut State)) {
        let mut state = State::clone(&self.state.load());
        change(&mut state);
        state.lists = applier.appender.lists.clone();
        state.filled = applier.appender.filled();
        state.tail_bytes = applier.appender.bytes();
        state.expiry_bytes = applier.expiry.as_ref().map_or(0, |expiry| expiry.bytes());
        state.vacant = applier.vacant.len() as u32;
        self.state.store(Arc::new(state));
    }
}
