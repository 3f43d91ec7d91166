//! Reading feature rows, and telling which have changed.
//!
//! It takes two passes. The first finds where each node's version lies, and the second copies each cell to
//! the caller's buffer and checks it there. Kept apart, each loop is short enough that the processor has
//! many misses in flight.

use std::ops::Range;

use super::{View, prefetching};
use crate::disk::history::Of;
use crate::machine::Cell;
use crate::settled::Settled;
use crate::state::Place;
use crate::{Epoch, Handle, ReadError};

/// How many rows are found at a time. Copying rows pushes the tables that find them out of the cache,
/// and this many share the cost of fetching those again.
const STRETCH: usize = 8192;
/// How many rows are on their way from memory while one is copied.
const ROWS_AHEAD: usize = 16;
/// How many rows are asked for, and then copied, at a time.
const ROWS_TOGETHER: usize = 2;

/// The rows of some nodes, to be read in order, as few at a time as suits the reader.
pub struct Rows<'a> {
    view: &'a View,
    nodes: &'a [Handle],
    /// The cells of the nodes from `first` on, as far as they have been found.
    cells: Vec<Cell<'a>>,
    first: usize,
    /// The first node that has not been read.
    next: usize,
}

impl Rows<'_> {
    /// Appends the next `count` nodes, or all that are left: each one's id, as 8 little-endian bytes,
    /// and its row. A node that is unknown may be reported before its turn.
    pub fn append(&mut self, count: usize, out: &mut Vec<u8>) -> Result<(), ReadError> {
        let end = self.next + count.min(self.nodes.len() - self.next);
        while self.next < end {
            if self.next == self.first + self.cells.len() {
                self.find_more()?;
            }
            let cells = self.next - self.first..self.cells.len().min(end - self.first);
            self.next += cells.len();
            self.copy(cells, out)?;
        }
        Ok(())
    }

    fn find_more(&mut self) -> Result<(), ReadError> {
        let Self { view, nodes, cells, first, next } = self;
        *first = *next;
        cells.clear();
        let stretch = &nodes[*first..nodes.len().min(*first + STRETCH)];
        match view.with_slots(stretch, |slots| view.find_cells(slots, cells)) {
            Ok(()) => cells.iter().take(ROWS_AHEAD).for_each(|cell| cell.prefetch()),
            Err(error) => {
                cells.clear();
                return Err(error.after(*first));
            }
        }
        Ok(())
    }

    fn copy(&self, cells: Range<usize>, out: &mut Vec<u8>) -> Result<(), ReadError> {
        let content_bytes = self.view.state.base.cells.content_bytes;
        for at in cells {
            let later = self.cells.get(at + ROWS_AHEAD..).unwrap_or_default().iter();
            if at.is_multiple_of(ROWS_AHEAD) {
                // One line of each, so that their misses in the TLB are served side by side.
                later.clone().take(ROWS_AHEAD).for_each(|cell| cell.prefetch_start());
            }
            if at.is_multiple_of(ROWS_TOGETHER) {
                later.take(ROWS_TOGETHER).for_each(|cell| cell.prefetch());
            }
            let end = out.len() + content_bytes;
            if !self.cells[at].append(out) {
                return Err(self.view.damage_of(self.nodes[self.first + at]));
            }
            out.truncate(end);
        }
        Ok(())
    }
}

impl View {
    /// The rows of these nodes. None is read yet.
    pub fn rows<'a>(&'a self, nodes: &'a [Handle]) -> Rows<'a> {
        Rows { view: self, nodes, cells: Vec::new(), first: 0, next: 0 }
    }

    /// Appends all of [`View::rows`] at once.
    pub fn append_rows(&self, nodes: &[Handle], out: &mut Vec<u8>) -> Result<(), ReadError> {
        self.rows(nodes).append(nodes.len(), out)
    }

    /// Finds the file of a row that failed its check.
    #[cold]
    fn damage_of(&self, node: Handle) -> ReadError {
        let state = &*self.state;
        let blame = |slots: &[u32]| {
            // If it is now found in memory, it was read from its slot, which has gone stale since.
            let place = match state.place_of(slots[0], self.epoch, self.tick)? {
                Place::Memory(_) => Place::File(&state.settled.rows, slots[0]),
                place => place,
            };
            Err(place.damage().into())
        };
        self.with_slots(&[node], blame).expect_err("it always blames something")
    }

    /// Whether a slot is stale is as good as random, so those that are get set aside without a
    /// branch, and only they are looked up.
    #[inline(never)]
    fn find_cells<'a>(&'a self, slots: &[u32], cells: &mut Vec<Cell<'a>>) -> Result<(), ReadError> {
        let (state, base) = (&*self.state, &*self.state.base);
        let (rows, looks_back) = (&state.delta.rows, self.tick < base.tick);
        let Settled { rows: settled, stale, floor, .. } = &state.settled;
        let is_old = self.epoch < *floor;
        cells.extend(slots.iter().map(|&slot| {
            stale.prefetch(slot);
            settled.cell(slot)
        }));
        let mut written = Vec::with_capacity(slots.len());
        for (first, slots) in
            (0..).step_by(u64::BITS as usize).zip(slots.chunks(u64::BITS as usize))
        {
            let is_unsure = |slot| u64::from(is_old | stale.contains(slot));
            let mut mask = slots.iter().rfold(0, |mask, &slot| mask << 1 | is_unsure(slot));
            while mask != 0 {
                written.push(first + mask.trailing_zeros() as usize);
                mask &= mask - 1;
            }
        }
        let far = |at: usize| {
            rows.prefetch(slots[at]);
            if looks_back {
                base.history.prefetch(slots[at]);
            }
        };
        let near = |at: usize| {
            let current = rows.current(slots[at]);
            if current.tick > self.tick {
                rows.prefetch_links(current.version);
                if looks_back {
                    base.history.prefetch_marks(slots[at], Of::Row);
                }
            }
        };
        prefetching(&written, far, near, |group| {
            for &at in group {
                cells[at] = state.place_of(slots[at], self.epoch, self.tick)?.cell();
            }
            Ok(())
        })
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
