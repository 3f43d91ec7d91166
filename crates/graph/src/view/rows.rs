//! Reading feature rows, and telling which have changed.
//!
//! It takes two passes. The first finds where each node's version lies, and the second copies each cell to
//! the caller's buffer and checks it there. Kept apart, each loop is short enough that the processor has
//! many misses in flight.

use super::{View, prefetching};
use crate::disk::history::Of;
use crate::machine::{prefetch, read_ahead};
use crate::state::Place;
use crate::{Epoch, Handle, NodeId, ReadError};

/// How many rows are on their way from memory while one is copied.
const ROWS_AHEAD: usize = 16;
/// How many rows are asked for, and then copied, at a time.
const ROWS_TOGETHER: usize = 2;

impl View {
    /// Appends each node's id, as 8 little-endian bytes, and its row. This is the quickest way to read rows.
    pub fn append_rows(&self, nodes: &[Handle], out: &mut Vec<u8>) -> Result<(), ReadError> {
        let cells = self.state.base.cells;
        self.places(
            nodes,
            #[inline(always)]
            |place| {
                let end = out.len() + cells.content_bytes;
                place.append(out)?;
                out.truncate(end);
                Ok(())
            },
        )
    }

    /// Calls `each` with every node's place in `nodes`, its id and its row, in order.
    ///
    /// The row is a copy that has been checked, so `each` may put it where others can already see it.
    pub fn rows(
        &self,
        nodes: &[Handle],
        mut each: impl FnMut(usize, NodeId, &[u8]),
    ) -> Result<(), ReadError> {
        let (row_bytes, mut cell, mut at) = (self.state.base.schema.row_bytes(), Vec::new(), 0);
        self.places(
            nodes,
            #[inline(always)]
            |place| {
                cell.clear();
                place.append(&mut cell)?;
                let (id, rest) = cell.split_first_chunk().expect("a cell starts with an id");
                each(at, NodeId(i64::from_le_bytes(*id)), &rest[..row_bytes]);
                at += 1;
                Ok(())
            },
        )
    }

    /// Gives `read` the place of each node's row, once it has had time to arrive in the cache.
    #[inline(always)]
    fn places(
        &self,
        nodes: &[Handle],
        mut read: impl FnMut(Place) -> Result<(), ReadError>,
    ) -> Result<(), ReadError> {
        let (cells, mut places) = (self.state.base.cells, Vec::with_capacity(nodes.len()));
        self.with_slots(nodes, |slots| self.find_places(slots, &mut places))?;
        let addresses: Vec<_> = places.iter().map(|place| place.address()).collect();
        let ask = |&address: &*const u8| {
            read_ahead(address, cells.bytes);
            cells.each_line(|offset| prefetch(address.wrapping_add(offset)));
        };
        let mut pages = addresses.chunks(ROWS_AHEAD).skip(1);
        let mut later = addresses.chunks(ROWS_TOGETHER);
        later.by_ref().take(ROWS_AHEAD / ROWS_TOGETHER).flatten().for_each(ask);
        for places in places.chunks(ROWS_AHEAD) {
            // One line of each, so that their misses in the TLB are served side by side.
            pages.next().unwrap_or_default().iter().for_each(|&address| prefetch(address));
            for places in places.chunks(ROWS_TOGETHER) {
                later.next().unwrap_or_default().iter().for_each(ask);
                for &place in places {
                    read(place)?;
                }
            }
        }
        Ok(())
    }

    /// Whether a row was ever written is as good as random, so those that were are set aside without a
    /// branch, and only they are looked up.
    #[inline(never)]
    fn find_places<'a>(
        &'a self,
        slots: &[u32],
        places: &mut Vec<Place<'a>>,
    ) -> Result<(), ReadError> {
        let (state, base) = (&*self.state, &*self.state.base);
        let (rows, looks_back) = (&state.delta.rows, self.tick < base.tick);
        places.extend(slots.iter().map(|&slot| state.place_of(slot, 0)));
        let mut written = Vec::with_capacity(slots.len());
        for (first, slots) in
            (0..).step_by(u64::BITS as usize).zip(slots.chunks(u64::BITS as usize))
        {
            let mut mask =
                slots.iter().rfold(0, |mask, &slot| mask << 1 | u64::from(rows.was_written(slot)));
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
                places[at] = state.place_of(slots[at], state.version_at(slots[at], self.tick)?);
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
