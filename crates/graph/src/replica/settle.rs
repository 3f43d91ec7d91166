//! Putting written rows in their [slots](crate::settled), while readers use the cells all around.
//!
//! It takes two steps, and waits for nobody. The first publishes a state with a higher floor. Readers of
//! such a state never use the cell of a slot that went stale at or before the floor. The second step
//! comes when the last reader of an earlier state has gone, and overwrites just those cells.
//!
//! None of this is durable, or need be: every row is in a file too, or in a part that is kept.

use std::sync::atomic::{Ordering, fence};
use std::sync::{Arc, Weak};

use super::Replica;
use super::compact::Pacer;
use crate::machine::has_room_for;
use crate::settled::Settled;
use crate::state::State;
use crate::{Epoch, StoreError};

/// Rows are settled when one has been written for so many nodes.
const ONE_IN: u64 = 64;

/// How many slots are settled together, and hold the applier up.
const GROUP: usize = 256;

/// The leases of earlier states, from a first step until its second.
pub(super) type Leases = Vec<Weak<()>>;

impl Replica {
    /// Whether [`Replica::settle`] has a useful step to take.
    pub fn wants_settling(&self) -> bool {
        let (state, leases) = (self.state.load(), self.leases.lock());
        let is_copy = state.settled.is_copy(&state.base);
        if is_copy && !has_room_for(0) {
            true
        } else if leases.is_empty() {
            state.settled.waiting > u64::from(state.tally.nodes) / ONE_IN
                && (is_copy || has_room_for(bytes_to_copy(&state)))
        } else {
            have_ended(&leases)
        }
    }

    /// Takes a step towards having the rows of `epoch` side by side in memory, where they are read
    /// fastest, and the files of rows out of it. Most reads should be of that epoch or a later one.
    /// `pace` is as for [`Replica::compact`].
    pub fn settle(&self, epoch: Epoch, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        let (_no_fold, mut pacer) = (self.compactor.lock(), Pacer::new(pace));
        let state = self.state.load_full();
        let (is_begun, is_ready) = {
            let leases = self.leases.lock();
            (!leases.is_empty(), have_ended(&leases))
        };
        if !has_room_for(0) {
            self.give_up_copy();
        } else if !is_begun || state.settled.floor < state.base.layout.epoch {
            self.raise_floor(&state, epoch, &mut pacer)?;
        } else if is_ready {
            self.overwrite(&state, &mut pacer)?;
            self.leases.lock().clear();
        }
        Ok(())
    }

    /// The first step. It is taken again after a fold, so that the delta can tell the rows at the floor.
    fn raise_floor(
        &self,
        state: &State,
        epoch: Epoch,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let mut rows = state.settled.rows.clone();
        let bytes = bytes_to_copy(state);
        if bytes > 0 && has_room_for(bytes) {
            // Room for new nodes takes no memory until they come.
            let room = state.tally.nodes.saturating_mul(2);
            let copy = rows.copy(state.tally.nodes, room, |bytes| pacer.add(bytes));
            let copy = Arc::new(copy.map_err(StoreError::at(&self.folder.dir))?);
            let replaced = std::mem::replace(&mut rows, copy);
            if state.settled.is_copy(&state.base) {
                self.leave(replaced);
            }
        } else if !state.settled.is_copy(&state.base) {
            return Ok(());
        }
        let floor = epoch.clamp(state.base.layout.epoch, state.applied).max(state.settled.floor);
        let _applier = self.applier.lock();
        let mut newest = State::clone(&self.state.load());
        self.leases.lock().push(Arc::downgrade(&newest.settled.lease));
        newest.settled =
            Settled { rows, floor, waiting: 0, lease: Arc::default(), ..newest.settled };
        self.state.store(Arc::new(newest));
        Ok(())
    }

    /// The second step.
    fn overwrite(&self, state: &State, pacer: &mut Pacer) -> Result<(), StoreError> {
        let (Settled { rows, stale, floor, .. }, index) = (&state.settled, &state.delta.rows);
        let (kept, mut cell) = (&state.base.layout.kept, Vec::new());
        let tick = kept.tick(*floor);
        let slots = stale.slots(state.tally.nodes.min(rows.count()));
        let slots: Vec<_> = slots.filter(|&slot| stale.is_at(slot, *floor)).collect();
        for slots in slots.chunks(GROUP) {
            slots.iter().for_each(|&slot| index.prefetch(slot));
            let version = |&slot| index.back_to(index.current(slot).version, tick);
            let versions: Vec<_> = slots.iter().map(version).collect();
            // A node that was made after the floor has no row there.
            let settling = || slots.iter().zip(&versions).filter(|(_, version)| **version != 0);
            settling().for_each(|(_, &it)| state.place_of_written(it).cell().prefetch_start());
            for (&slot, &version) in settling() {
                cell.clear();
                state.place_of_written(version).append(&mut cell)?;
                rows.overwrite(slot, &mut cell);
            }
            let applier = self.applier.lock();
            for (&slot, _) in settling() {
                stale.set(slot, index.first_after(slot, tick).map(|tick| kept.epoch(tick)));
            }
            drop(applier);
            pacer.add(slots.len() * state.base.cells.bytes);
        }
        state.base.imported.rows.release();
        state.saved.files.iter().for_each(|(_, file)| file.release());
        Ok(())
    }

    /// Goes back to the files when they have outgrown memory, since the kernel cannot page a copy out.
    fn give_up_copy(&self) {
        let applier = self.applier.lock();
        let mut newest = State::clone(&self.state.load());
        if newest.settled.is_copy(&newest.base) {
            let imported = Settled::imported(&newest.base, &applier.appender);
            let copy = std::mem::replace(&mut newest.settled, imported).rows;
            self.state.store(Arc::new(newest));
            self.leases.lock().clear();
            self.leave(copy);
        }
    }
}

/// Nothing, if there is a copy with a cell for every node.
fn bytes_to_copy(state: &State) -> u64 {
    let has_one =
        state.settled.is_copy(&state.base) && state.tally.nodes <= state.settled.rows.count();
    if has_one { 0 } else { u64::from(state.tally.nodes.max(1)) * state.base.cells.bytes as u64 }
}

/// If so, all that their readers did has happened before.
fn have_ended(leases: &Leases) -> bool {
    let have_ended = leases.iter().all(|lease| lease.strong_count() == 0);
    fence(Ordering::Acquire);
    have_ended
}
