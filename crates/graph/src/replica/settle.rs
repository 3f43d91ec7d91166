//! Putting written rows in their [slots](crate::settled), while readers use the cells all around.
//!
//! It takes two steps, and waits for nobody. The first publishes a state with a higher floor. Readers of
//! such a state never use the cell of a slot that went stale at or before the floor. The second step
//! comes when the last reader of an earlier state has gone, and overwrites just those cells.
//!
//! None of this is durable, or need be: every row is in a file too, or in a part that is kept. So the
//! copy can be given up at any time. That happens when memory runs short, as the kernel cannot page it out.

use std::sync::atomic::{Ordering, fence};
use std::sync::{Arc, Weak};

use super::Replica;
use super::compact::Pacer;
use crate::disk::rows::RowFile;
use crate::settled::Settled;
use crate::state::State;
use crate::{Epoch, Memory, StoreError};

/// Rows are settled when one has been written for so many nodes.
const ONE_IN: u64 = 64;

/// How many slots are settled together, and hold the applier up.
const GROUP: usize = 256;

/// A copy is made only if it leaves one part in so many of memory available...
const SPARE_TO_COPY: u64 = 2;
/// ...and is given up when less than this is.
const SPARE_TO_KEEP: u64 = 4;

/// Copying memory counts for this many times less work than writing a file.
const COPY_DISCOUNT: usize = 8;

/// The leases of earlier states, from a first step until its second.
pub(super) type Leases = Vec<Weak<()>>;

impl Replica {
    /// Whether [`Replica::settle`] has a useful step to take.
    pub fn wants_settling(&self, memory: Memory) -> bool {
        let (state, leases) = (self.state.load(), self.leases.lock());
        let is_copy = state.settled.is_copy(&state.base);
        if is_copy && is_short(memory) {
            true
        } else if leases.is_empty() {
            state.settled.waiting > u64::from(state.tally.nodes) / ONE_IN
                && (is_copy || has_room_for_copy(&state, memory))
        } else {
            have_ended(&leases)
        }
    }

    /// Takes a step towards having the rows of `epoch` side by side in memory, where they are read
    /// fastest, and the files of rows out of it. Most reads should be of that epoch or a later one.
    /// `pace` is as for [`Replica::compact`]. It fails only on damage.
    pub fn settle(
        &self,
        epoch: Epoch,
        memory: &dyn Fn() -> Memory,
        pace: &mut dyn FnMut(u64),
    ) -> Result<(), StoreError> {
        let (_no_fold, mut pacer) = (self.compactor.lock(), Pacer::new(pace));
        let state = self.state.load_full();
        let (is_begun, is_ready) = {
            let leases = self.leases.lock();
            (!leases.is_empty(), have_ended(&leases))
        };
        if is_short(memory()) {
            self.give_up_copy();
        } else if !is_begun || state.settled.floor < state.base.layout.epoch {
            if let Some(rows) = self.copy_for(&state, memory, &mut pacer) {
                self.raise_floor(rows, epoch);
            }
        } else if is_ready {
            self.overwrite(&state, &mut pacer)?;
            self.leases.lock().clear();
        }
        Ok(())
    }

    /// The copy to settle rows in: a new one if it is needed and can be had, or else the old one, if any.
    fn copy_for(
        &self,
        state: &State,
        memory: &dyn Fn() -> Memory,
        pacer: &mut Pacer,
    ) -> Option<Arc<RowFile>> {
        let (rows, nodes) = (&state.settled.rows, state.tally.nodes);
        let old = state.settled.is_copy(&state.base).then(|| rows.clone());
        if old.as_ref().is_some_and(|old| nodes <= old.count())
            || !has_room_for_copy(state, memory())
        {
            return old;
        }
        // Other servers on this host may have seen the same spare memory, and be copying too.
        let pace = |bytes| {
            pacer.add(bytes / COPY_DISCOUNT);
            !is_short(memory())
        };
        // Room for new nodes takes no memory until they come.
        let Ok(new) = rows.copy(nodes, nodes.saturating_mul(2), pace) else { return old };
        old.into_iter().for_each(|old| self.leave(old));
        Some(Arc::new(new))
    }

    /// The first step. It is taken again after a fold, so that the delta can tell the rows at the floor.
    fn raise_floor(&self, rows: Arc<RowFile>, epoch: Epoch) {
        let _applier = self.applier.lock();
        let mut state = State::clone(&self.state.load());
        let floor = epoch.clamp(state.base.layout.epoch, state.applied).max(state.settled.floor);
        self.leases.lock().push(Arc::downgrade(&state.settled.lease));
        state.settled = Settled { rows, floor, waiting: 0, lease: Arc::default(), ..state.settled };
        self.state.store(Arc::new(state));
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

    /// Goes back to the files. Earlier states keep the copy and its marks, which no longer change.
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

fn has_room_for_copy(state: &State, memory: Memory) -> bool {
    let bytes = u64::from(state.tally.nodes) * state.base.cells.bytes as u64;
    memory.available_bytes >= bytes + memory.total_bytes / SPARE_TO_COPY
}

fn is_short(memory: Memory) -> bool {
    memory.available_bytes < memory.total_bytes / SPARE_TO_KEEP
}

/// If so, all that their readers did has happened before.
fn have_ended(leases: &Leases) -> bool {
    let have_ended = leases.iter().all(|lease| lease.strong_count() == 0);
    fence(Ordering::Acquire);
    have_ended
}
