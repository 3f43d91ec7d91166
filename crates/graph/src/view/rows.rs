//! Reading feature rows, and telling which have changed.
//!
//! The chain of misses is the word that says which version a node has, then that version's cell. The cell
//! is copied straight to the caller's buffer and checked there.

use super::{GROUP, View, prefetching};
use crate::disk::history::Of;
use crate::machine::{prefetch, read_ahead};
use crate::state::Place;
use crate::{Epoch, Handle, NodeId, ReadError};

/// How many rows are on their way from memory while others are copied.
const ROWS_AHEAD: usize = 2 * GROUP;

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
        let (state, base) = (&*self.state, &*self.state.base);
        let (rows, looks_back) = (&state.delta.rows, self.tick < base.tick);
        let far = |slot| {
            rows.prefetch(slot);
            if looks_back {
                base.history.prefetch(slot);
            }
        };
        let near = |slot| {
            let current = rows.current(slot);
            if current.tick > self.tick {
                rows.prefetch_links(current.version);
                if looks_back {
                    base.history.prefetch_marks(slot, Of::Row);
                }
            }
        };
        let (mut places, mut placed, mut done) = ([Place::Memory(&[]); 2 * ROWS_AHEAD], 0, 0);
        self.with_slots(nodes, |slots| {
            prefetching(
                slots,
                far,
                near,
                #[inline(always)]
                |group| {
                    let mut addresses = [std::ptr::null(); GROUP];
                    for (&slot, address) in group.iter().zip(&mut addresses) {
                        let place = state.place_of(slot, state.version_at(slot, self.tick)?);
                        (*address, places[placed % places.len()]) = (place.address(), place);
                        placed += 1;
                    }
                    for address in &addresses[..group.len()] {
                        read_ahead(*address, base.cells.bytes);
                        base.cells.each_line(|offset| prefetch(address.wrapping_add(offset)));
                    }
                    let still_coming = if placed == slots.len() { 0 } else { ROWS_AHEAD };
                    while done + still_coming < placed {
                        read(places[done % places.len()])?;
                        done += 1;
                    }
                    Ok(())
                },
            )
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
