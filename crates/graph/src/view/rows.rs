//! Reading feature rows, and telling which have changed.
//!
//! The stages are: fetch the word that says which version a node has; find that version and fetch its
//! cell; copy the cell, check the copy and hand it over.

use super::{STRETCH, View};
use crate::disk::rows::Cell;
use crate::state::Place;
use crate::{Epoch, Handle, NodeId, ReadError};

/// How many rows are on their way from memory while one is read.
const AHEAD: usize = 16;

thread_local! {
    static CELL: std::cell::Cell<Cell> = std::cell::Cell::default();
}

impl View {
    /// Calls `each` with every node's place in `nodes`, its id and its row, in order.
    pub fn rows(
        &self,
        nodes: &[Handle],
        mut each: impl FnMut(usize, NodeId, &[u8]),
    ) -> Result<(), ReadError> {
        let state = &*self.state;
        let looks_back = self.tick < state.base.tick;
        let prefetch = |slot: u32| {
            state.delta.rows.prefetch(slot);
            if looks_back {
                state.base.history.prefetch(slot);
            }
        };
        let mut cell = CELL.take().reused(&state.base.schema);
        let mut hand_over = |at: usize, place: Place| {
            place.read(&mut cell).map(|()| each(at, cell.id(), cell.row()))
        };
        let mut places = [Place::Memory(&[]); AHEAD];
        let (mut slots, mut next_slots) = ([0; STRETCH], [0; STRETCH]);
        self.slots(nodes, 0, &mut next_slots, prefetch)?;
        for at in 0..nodes.len() {
            if at % STRETCH == 0 {
                slots = next_slots;
                self.slots(nodes, at + STRETCH, &mut next_slots, prefetch)?;
            }
            let slot = slots[at % STRETCH];
            let place = state.place_of(slot, state.version_at(slot, self.tick)?);
            place.prefetch();
            let arrived = std::mem::replace(&mut places[at % AHEAD], place);
            if at >= AHEAD {
                hand_over(at - AHEAD, arrived)?;
            }
        }
        for at in nodes.len().saturating_sub(AHEAD)..nodes.len() {
            hand_over(at, places[at % AHEAD])?;
        }
        CELL.set(cell);
        Ok(())
    }

    /// Every writing of a row after `since` and up to this epoch, oldest first: the node, and when.
    ///
    /// False, with nothing appended, if they are more than `limit` or no longer known. A replica knows
    /// the last quarter of a million since it was opened.
    pub fn changed_since(
        &self,
        since: Epoch,
        limit: usize,
        changed: &mut Vec<(Handle, Epoch)>,
    ) -> bool {
        if since >= self.epoch {
            return true;
        }
        let pieces = self.state.recent.pieces().map(|piece| {
            let after = |epoch| piece.partition_point(|&(_, written)| written <= epoch);
            &piece[after(since)..after(self.epoch)]
        });
        let known = since >= self.state.recent_since
            && pieces.clone().map(<[_]>::len).sum::<usize>() <= limit;
        if known {
            pieces.for_each(|piece| changed.extend_from_slice(piece));
        }
        known
    }
}
