//! Drawing from neighbor lists.
//!
//! A list is the base's entries, then its tail's. For a stretch of nodes the stages are: fetch each
//! node's two records; work out the degrees and draw positions, fetching the entries; read the entries.
//! An entry's address waits in the output, in the place that its neighbor will take.

use std::cell::Cell;

use super::{STRETCH, View};
use crate::delta::lists::Tail;
use crate::disk::base::Node;
use crate::disk::history::Of;
use crate::{Damage, Fanout, Handle, ReadError, draw};

/// Set in the address of an entry that is in a tail.
const IN_TAIL: u64 = 1 << 63;

/// A thread keeps room for this many positions between calls.
const KEPT_POSITIONS: usize = 4096;

thread_local! {
    static POSITIONS: Cell<Vec<u64>> = const { Cell::new(Vec::new()) };
}

impl View {
    /// Draws from each node's list: how many entries to `counts`, and which to `neighbors`.
    /// Fails if they would be more than `limit` in all.
    pub fn draw(
        &self,
        nodes: &[Handle],
        seed: u64,
        fanout: Fanout,
        limit: usize,
        counts: &mut Vec<u32>,
        neighbors: &mut Vec<Handle>,
    ) -> Result<(), ReadError> {
        let (base, tails) = (&*self.state.base, &self.state.delta.tails);
        let looks_back = self.tick < base.tick;
        let prefetch = |slot: u32| {
            base.nodes.prefetch(slot.into());
            if looks_back { base.history.prefetch(slot) } else { tails.prefetch(slot) }
        };
        let (mut positions, mut room) = (POSITIONS.take(), limit as u64);
        let mut buffer = [0; STRETCH];
        let mut slots = self.slots(nodes, 0, &mut buffer, prefetch)?;
        counts.reserve(nodes.len());
        for first in (0..nodes.len()).step_by(STRETCH) {
            for &slot in slots {
                if looks_back {
                    base.history.prefetch_marks(slot, Of::Degree);
                } else {
                    tails.of(slot).prefetch_index(self.tick);
                }
            }
            let unread = neighbors.len();
            for &slot in slots {
                let (node, tail, degree) = self.list_of(slot)?;
                let count = degree.min(fanout.0.into());
                room = room.checked_sub(count).ok_or(ReadError::TooLarge)?;
                counts.push(count as u32);
                positions.clear();
                draw::positions(seed, node.id, degree, fanout, &mut positions);
                neighbors
                    .extend(positions.iter().map(|&position| self.address(node, &tail, position)));
            }
            slots = self.slots(nodes, first + STRETCH, &mut buffer, prefetch)?;
            self.read_entries(&mut neighbors[unread..])?;
        }
        positions.clear();
        positions.shrink_to(KEPT_POSITIONS);
        POSITIONS.set(positions);
        Ok(())
    }

    /// Up to `limit` entries of one list, from position `from`. Returns the degree.
    pub fn list(
        &self,
        node: Handle,
        from: u64,
        limit: usize,
        neighbors: &mut Vec<Handle>,
    ) -> Result<u64, ReadError> {
        let (node, tail, degree) =
            self.list_of(self.slot_of(node)?.ok_or(ReadError::Unknown(0))?)?;
        let unread = neighbors.len();
        neighbors
            .extend((from..degree).take(limit).map(|position| self.address(node, &tail, position)));
        self.read_entries(&mut neighbors[unread..])?;
        Ok(degree)
    }

    /// The two pieces of a list, and its degree at this epoch.
    #[inline(always)]
    fn list_of(&self, slot: u32) -> Result<(Node, Tail<'_>, u64), Damage> {
        let (state, base) = (&*self.state, &*self.state.base);
        let node = state.node(slot)?;
        if self.tick < base.tick {
            let degree = base.history.at(slot, Of::Degree, self.tick)?.unwrap_or(node.degree);
            return Ok((node, state.delta.tails.none(), degree.min(node.degree).into()));
        }
        let tail = state.delta.tails.of(slot);
        Ok((node, tail, u64::from(node.degree) + u64::from(tail.count_at(self.tick))))
    }

    /// The address of an entry, which is prefetched.
    #[inline(always)]
    fn address(&self, node: Node, tail: &Tail, position: u64) -> Handle {
        Handle(match position.checked_sub(node.degree.into()) {
            None => {
                let address = node.start.wrapping_add(position) & !IN_TAIL;
                self.state.base.lists.prefetch(address);
                address
            }
            Some(position) => {
                let address = tail.address(position as u32);
                self.state.delta.tails.prefetch_entry(address);
                address | IN_TAIL
            }
        })
    }

    /// Replaces addresses by the neighbors that are there.
    #[inline(always)]
    fn read_entries(&self, entries: &mut [Handle]) -> Result<(), Damage> {
        let (lists, tails) = (&self.state.base.lists, &self.state.delta.tails);
        for entry in entries {
            *entry = match entry.0 & IN_TAIL {
                0 => lists.get(entry.0)?,
                _ => tails.neighbor(entry.0 ^ IN_TAIL),
            };
        }
        Ok(())
    }
}
