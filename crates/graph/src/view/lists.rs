//! Drawing from neighbor lists.
//!
//! A list is the base's entries, then its tail's. The chain of misses is a node's two records, side by
//! side; for a long or lately written tail, its spine or its end; then the entries drawn. At an epoch
//! before the base's, the history takes the tail's place.

use super::picks::{CAPACITY, Picks};
use super::{View, prefetching};
use crate::disk::base::Node;
use crate::{Damage, Fanout, Handle, ReadError, draw};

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
        let far = |slot: u32| {
            base.nodes.prefetch(slot.into());
            if looks_back { base.history.prefetch(slot) } else { tails.prefetch(slot) }
        };
        let near = |slot| match looks_back {
            true => base.history.prefetch_marks(slot),
            false => tails.of(slot).prefetch_index(self.tick),
        };
        let (mut picks, mut room) = (Picks::new(&self.state, neighbors), limit);
        counts.reserve(nodes.len());
        let work = |slots: &[u32]| {
            for &slot in slots {
                let (node, degree) = self.list_of(slot)?;
                let count = degree.min(fanout.0.into()) as usize;
                room = room.checked_sub(count).ok_or(ReadError::TooLarge)?;
                counts.push(count as u32);
                if count <= CAPACITY {
                    picks.add(slot, node, count, |out| draw::fill(seed, node.id, degree, out))?;
                } else if count as u64 == degree {
                    picks.extend(slot, node, (0..count).map(|position| position as u64))?;
                } else {
                    let mut positions = Vec::new();
                    draw::positions(seed, node.id, degree, fanout, &mut positions);
                    picks.extend(slot, node, positions.into_iter())?;
                }
            }
            Ok(())
        };
        self.with_slots(nodes, |slots| prefetching(slots, far, near, work))?;
        Ok(picks.read()?)
    }

    /// Up to `limit` entries of one list, from position `from`. Returns the degree.
    pub fn list(
        &self,
        node: Handle,
        from: u64,
        limit: usize,
        neighbors: &mut Vec<Handle>,
    ) -> Result<u64, ReadError> {
        let slot = self.slot_of(node)?.ok_or(ReadError::Unknown(0))?;
        let (node, degree) = self.list_of(slot)?;
        let count = (degree.saturating_sub(from) as usize).min(limit);
        let mut picks = Picks::new(&self.state, neighbors);
        picks.extend(slot, node, (0..count).map(|offset| from + offset as u64))?;
        picks.read()?;
        Ok(degree)
    }

    /// A node's list in the base, and its degree at this epoch.
    #[inline(always)]
    fn list_of(&self, slot: u32) -> Result<(Node, u64), Damage> {
        let (state, base) = (&*self.state, &*self.state.base);
        let node = state.node(slot)?;
        if self.tick < base.tick {
            let degree = base.history.at(slot, self.tick)?.unwrap_or(node.degree);
            return Ok((node, degree.min(node.degree).into()));
        }
        Ok((
            node,
            u64::from(node.degree) + u64::from(state.delta.tails.of(slot).count_at(self.tick)),
        ))
    }
}
