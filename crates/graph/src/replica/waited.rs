//! Moves what has [waited](crate::time::waited) for the clock to the disk, and recalls it for views of earlier epochs.

use std::sync::Arc;

use parking_lot::Mutex;

use super::Replica;
use super::checkpoint::take_small;
use super::pending::Pending;
use super::recalled::{Cache, Lingering, Recalled};
use super::saver::{Pacer, Saver};
use super::work::Work;
use crate::disk::folder::Kind;
use crate::record::Record;
use crate::retention::Retention;
use crate::state::State;
use crate::time::moved::{Cover, Moved};
use crate::time::tables::TimeTables;
use crate::time::waited::{self, Files};
use crate::{Damage, Epoch, Manifest, StoreError, Time, ViewError};

/// A file is ended once it has this much, since it is always read whole.
const FILE_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct Recalls {
    pub cache: Mutex<Cache>,
    /// Held while the files are read, so that readers of one epoch read them once.
    turn: Mutex<()>,
}

impl Replica {
    /// The work that lets what has waited for the clock leave memory, unless it has been done or is needless.
    pub fn due_move_of_waited(&self) -> Option<Work> {
        let is_due = self.manifest.load().layout.waited.is_none()
            && self.state.load().times.iter().any(TimeTables::has_had_to_wait);
        is_due.then_some(Work::Waited)
    }

    /// Sets how much memory is kept for what waited at earlier epochs. The last of those that was read is kept anyway.
    pub fn limit_recalled_memory(&self, bytes: u64) {
        self.recalls.cache.lock().limit = bytes;
    }

    /// Whether [`Replica::view`] would have to read the disk for this epoch.
    pub fn must_recall(&self, epoch: Epoch) -> bool {
        let state = self.state.load();
        lacks_what_waited(&state, epoch) && self.recalled(&state, epoch).is_none()
    }

    fn recalled(&self, state: &State, epoch: Epoch) -> Option<Arc<Recalled>> {
        self.recalls.cache.lock().get(epoch, state.timeline().at(epoch).clock)
    }

    /// Gives a state what waited at one of its readable epochs.
    pub(super) fn recall(&self, state: Arc<State>, epoch: Epoch) -> Result<Arc<State>, ViewError> {
        if !lacks_what_waited(&state, epoch) {
            return Ok(state);
        }
        let cached = || self.recalled(&state, epoch).map(Ok);
        let recalled = cached().unwrap_or_else(|| {
            let _turn = self.recalls.turn.lock();
            cached().unwrap_or_else(|| {
                let read = Recalled::read(&self.folder.dir, &state, epoch).map(Arc::new);
                read.inspect(|it| self.recalls.cache.lock().add(epoch, it.clone()))
            })
        });
        match self.unless_damaged(recalled) {
            Ok(Some(recalled)) => Ok(recalled.put_in(&state).into()),
            failed => Err(ViewError::Unreadable(failed.err())),
        }
    }

    /// The memory of what the next checkpoint will move to the disk.
    pub(super) fn leaving_bytes(&self) -> u64 {
        let does_move = self.manifest.load().layout.waited.is_some();
        if does_move { self.state.load().reached_bytes() } else { 0 }
    }

    /// Whether only a checkpoint that nothing else calls for would delete files that the `kept` epochs do not need.
    pub(super) fn has_needless_waited(&self, kept: &Retention) -> bool {
        let state = self.state.load();
        let needless = state.waited.all.iter().filter(|it| !it.1.is_needed(kept, state.timeline()));
        state.unsaved_bytes == 0 && needless.map(|it| it.0.bytes).sum::<u64>() >= FILE_BYTES as u64
    }

    /// Does [`Work::Waited`].
    pub(super) fn begin_moving_waited(
        &self,
        saver: &mut Saver,
        order: &Pending,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let mut manifest = self.manifest_after(order);
        manifest.layout.waited.get_or_insert(Moved { clock: Time::MIN, files: Vec::new() });
        let files = self.move_waited(saver, order, &mut manifest, pacer)?;
        self.commit(saver, manifest)?;
        self.publish(&mut self.applier.lock(), |state| self.adopt_waited(state, files));
        Ok(())
    }

    /// Writes what has left memory by an order's clock, and takes the files that no epoch needs out of the manifest.
    pub(super) fn move_waited(
        &self,
        saver: &mut Saver,
        order: &Pending,
        manifest: &mut Manifest,
        pacer: &mut Pacer,
    ) -> Result<Files, StoreError> {
        let (Manifest { layout, files, .. }, dir) = (&mut *manifest, &self.folder.dir);
        if let Some(moved) = &mut layout.waited {
            let is_needed = |it: Cover| it.is_needed(&layout.kept, order.timeline());
            let cover = |it: &Record| Cover { first: it.epoch, latest: it.clock };
            for (needless, _) in moved.files.extract_if(.., |it| !is_needed(it.1)) {
                let name = needless.of(Kind::Waited);
                files.retain(|file| file.name != name);
            }
            let span = [moved.clock, order.timeline().last().clock];
            let records = order.times.iter().flat_map(|it| waited::records(it, span));
            let mut records =
                records.filter(|it| it.as_ref().is_none_or(|it| is_needed(cover(it)))).peekable();
            while records.peek().is_some() {
                let (mut bytes, mut covers) = (Vec::new(), Vec::new());
                while let Some(record) = records.next_if(|_| bytes.len() < FILE_BYTES) {
                    let problem = "what waits for the clock has changed in this machine's memory";
                    let record = record.ok_or_else(|| Damage::new(dir, problem))?;
                    bytes.extend(record.encode());
                    covers.push(cover(&record));
                }
                let set = saver.next_files();
                let mut file = set.create(Kind::Waited);
                for small in take_small(files, Kind::Waited, bytes.len() as u64) {
                    small.read(dir, &mut |piece| file.write(piece))?;
                    covers.extend(moved.files.pop().map(|it| it.1));
                    pacer.add(small.bytes as usize);
                }
                file.write(&bytes)?;
                file.finish(files)?;
                moved
                    .files
                    .extend(covers.into_iter().reduce(Cover::and).map(|it| (set.name(), it)));
                pacer.add(bytes.len());
            }
            moved.clock = span[1];
        }
        Ok(Files::of(dir, manifest)?)
    }

    /// Gives a state the files of a manifest that has been committed. It forgets what those have, and what none of
    /// its epochs needs.
    pub(super) fn adopt_waited(&self, state: &mut State, files: Files) {
        if state.waited.clock < files.clock && state.times.iter().any(TimeTables::has_had_to_wait) {
            self.recalls.cache.lock().linger(Lingering::of(state));
        }
        let before = std::mem::replace(&mut state.waited, files.into());
        let mut kept = state.waited.all.iter().peekable();
        for (file, _) in before.all.iter().filter(|it| kept.next_if_eq(it).is_none()) {
            self.folder.keep_while_used(file, &before);
        }
        for (times, nodes) in state.times.iter_mut().zip(&state.nodes) {
            times.forget_waited(&state.readable.epochs, &nodes.timeline, state.waited.clock);
        }
    }
}

fn lacks_what_waited(state: &State, epoch: Epoch) -> bool {
    let needed = || state.waited.needed_at(epoch, state.timeline().at(epoch).clock);
    !state.waited.all.is_empty() && needed().next().is_some()
}
