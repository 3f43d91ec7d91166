//! Merging the delta into a new base, and forgetting what has expired.
//!
//! A fold reads the state of a checkpoint as any reader would, node by node, and writes new files.
//! Meanwhile epochs go on being applied to the old delta. It then builds a new delta from those epochs,
//! beside the applier until it has nearly caught up, and swaps the two.

use std::sync::Arc;

use super::Replica;
use super::compact::{Compactor, Pacer};
use crate::delta::Appender;
use crate::disk::base::{Base, Node};
use crate::disk::directory::Directory;
use crate::disk::folder::{FileSet, Kind};
use crate::disk::history::{HistoryWriter, Mark};
use crate::disk::lists::ListsWriter;
use crate::disk::manifest::Layout;
use crate::disk::table::TableWriter;
use crate::retention::{Retention, Tick};
use crate::state::State;
use crate::{Damage, FileEntry, Handle, Manifest, Repeats, StoreError};

/// A long list is copied this many entries at a time.
const COPY_ENTRIES: u64 = 4096;

/// How many slots ahead of the one in hand the tails are asked for.
const AHEAD: u32 = 8;

/// How often the new delta catches up beside the applier, before the applier is held for the rest.
const CATCH_UP_ROUNDS: usize = 8;

impl Replica {
    /// Replaces the base by one at the epoch of `state`, which is the checkpoint's.
    pub(super) fn fold(
        &self,
        compactor: &mut Compactor,
        state: &State,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let (old, set) = (&state.base.layout, self.next_files(compactor, state.applied));
        let kept = old.kept.narrowed(&self.wanted.load(), state.applied);
        let fold = Fold { state, tick: old.kept.tick(state.applied), kept: &kept };

        let mut manifest = Manifest::clone(&self.manifest.load());
        manifest.files.retain(|file| {
            !Kind::of(&file.name).is_some_and(Base::is_made_of) && !file.is(Kind::Changes)
        });
        fold.write_base(&set, &mut manifest.files, pacer)?;
        let tally = state.tally;
        manifest.layout = Layout { epoch: state.applied, kept, imported: old.imported, tally };
        manifest.serial = set.serial;

        let base = Base::open(&self.folder, &manifest, state.base.imported.clone())?;
        let appender = Appender::new(&base);
        // Or the applier would clear a huge page for nearly every entry of its next epochs.
        appender.delta.tails.reserve(tally.nodes);
        self.commit(compactor, manifest)?;
        self.switch_to(base, appender);
        self.leave(state.base.clone());
        self.leave(state.delta.clone());
        Ok(())
    }

    /// Brings an empty delta up to the last epoch applied, and publishes it with its base.
    fn switch_to(&self, base: Base, mut appender: Appender) {
        let (mut applier, mut replayed) = (self.applier.lock(), 0);
        for round in 0..=CATCH_UP_ROUNDS {
            let behind = applier.unsaved[replayed..].to_vec();
            replayed += behind.len();
            let mut replay = || {
                behind.iter().for_each(|it| appender.replay(it, base.layout.kept.tick(it.epoch)))
            };
            if behind.is_empty() || round == CATCH_UP_ROUNDS {
                replay();
                break;
            }
            parking_lot::MutexGuard::unlocked(&mut applier, replay);
        }
        self.state.store(Arc::new(State {
            tally: appender.tally,
            base: Arc::new(base),
            delta: appender.delta.clone(),
            delta_bytes: appender.bytes(),
            ..State::clone(&self.state.load())
        }));
        let old = std::mem::replace(&mut applier.appender, appender);
        drop(applier);
        drop(old);
    }
}

/// A state, seen as the base that it is about to become.
struct Fold<'a> {
    state: &'a State,
    /// The tick of the state's epoch, as the old base counts.
    tick: Tick,
    /// The epochs that the new base keeps.
    kept: &'a Retention,
}

impl Fold<'_> {
    fn write_base(
        &self,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let (state, base) = (self.state, &*self.state.base);
        let mut nodes = TableWriter::new(set.create(Kind::Nodes));
        let mut lists = ListsWriter::new(set.create(Kind::Lists), set.create(Kind::ListsWide));
        let mut members =
            ListsWriter::new(set.create(Kind::Members), set.create(Kind::MembersWide));
        let mut history = HistoryWriter::new(set);
        let (mut tail, mut scratch, mut written) = (Vec::new(), Vec::new(), Vec::new());
        let mut degree_marks = Vec::new();
        for slot in 0..state.tally.nodes {
            state.delta.tails.of(slot + AHEAD).prefetch_blocks();
            let node = state.node(slot)?;
            let degree = self.tail(slot, node, &mut tail, &mut degree_marks)?;
            nodes.push(Node { id: node.id, start: lists.count(), degree })?;
            for piece in pieces(node) {
                scratch.clear();
                base.lists.read(piece, &mut scratch)?;
                lists.extend(scratch.iter().copied())?;
                pacer.add(scratch.len() * 4);
            }
            lists.extend(tail.iter().copied())?;
            if base.schema.repeats == Repeats::Merge {
                self.merge_members(node, &mut tail, &mut scratch, &mut members)?;
            }

            history.push(&degree_marks)?;
            if slot >= base.layout.imported {
                written.push((node.id, slot));
            }
            pacer.add(40 + 4 * tail.len() + 8 * degree_marks.len());
        }
        Directory::write(&written, set.create(Kind::Written), files)?;
        nodes.finish(files)?;
        lists.finish(files)?;
        members.finish(files)?;
        history.finish(files)
    }

    /// Reads a node's tail and the marks of its degree, and returns the degree.
    fn tail(
        &self,
        slot: u32,
        node: Node,
        entries: &mut Vec<Handle>,
        marks: &mut Vec<Mark>,
    ) -> Result<u32, Damage> {
        let tails = &self.state.delta.tails;
        let tail = tails.of(slot);
        entries.clear();
        marks.clear();
        self.state.base.history.read(slot, marks)?;
        let count = tail.count_at(self.tick);
        let degree = node.degree.checked_add(count).expect("a list has fewer than 2^32 entries");
        for position in 0..count {
            let address = tail.address(position);
            entries.push(tails.neighbor(address));
            let tick = tails.tick(address);
            if marks.last().is_none_or(|last| last.tick != tick) {
                marks.push(Mark { tick, before: node.degree + position });
            }
        }
        self.thin(marks);
        Ok(degree)
    }

    /// Gives marks their new ticks. Of those that no kept epoch separates, only the first matters, and
    /// those before the oldest kept epoch do not matter at all.
    fn thin(&self, marks: &mut Vec<Mark>) {
        let (old, mut last) = (&self.state.base.layout.kept, 0);
        marks.retain_mut(|mark| {
            mark.tick = self.kept.tick(old.epoch(mark.tick));
            std::mem::replace(&mut last, mark.tick) < mark.tick
        });
    }

    /// Writes a list's old members and its tail as one ascending run.
    fn merge_members(
        &self,
        node: Node,
        tail: &mut [Handle],
        scratch: &mut Vec<Handle>,
        members: &mut ListsWriter,
    ) -> Result<(), StoreError> {
        tail.sort_unstable();
        let mut tail = tail.iter().copied().peekable();
        for piece in pieces(node) {
            scratch.clear();
            self.state.base.members.read(piece, scratch)?;
            for &old in &*scratch {
                members
                    .extend(std::iter::from_fn(|| tail.next_if(|&new| new < old)).chain([old]))?;
            }
        }
        members.extend(tail)
    }
}

/// A node's positions in the base, in pieces of a size that can be held.
fn pieces(node: Node) -> impl Iterator<Item = std::ops::Range<u64>> {
    let end = node.positions().end;
    node.positions()
        .step_by(COPY_ENTRIES as usize)
        .map(move |start| start..end.min(start.saturating_add(COPY_ENTRIES)))
}
