//! Reading a partition at one epoch.
//!
//! A read names thousands of nodes at random, and each costs a chain of two or three cache misses. So
//! the kernels work in stages over a stretch of nodes: one stage asks for the memory that the next will
//! need, and by the time that it is used it has arrived. They take no lock and allocate nothing but
//! their output. Handles come from the network, so each is checked.

mod lists;
mod rows;

use std::sync::Arc;

use crate::retention::Tick;
use crate::state::State;
use crate::{Epoch, Handle, NodeId, ReadError};

/// How many nodes pass through a stage at a time.
const STRETCH: usize = 64;

/// One partition at one epoch. Every call appends to its outputs.
///
/// A view stays exact for as long as it is held, whatever is applied, compacted or expired meanwhile.
/// It also keeps what compaction has replaced from being freed, so take one for each request.
#[derive(Clone)]
pub struct View {
    state: Arc<State>,
    epoch: Epoch,
    tick: Tick,
}

impl View {
    pub(crate) fn new(state: Arc<State>, epoch: Epoch) -> Self {
        Self { tick: state.base.layout.kept.tick(epoch), state, epoch }
    }

    /// The epoch that this view shows.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The handle of each id that is of this partition's shard and exists at this epoch.
    pub fn locate(
        &self,
        ids: &[NodeId],
        handles: &mut Vec<Option<Handle>>,
    ) -> Result<(), ReadError> {
        let directory = &self.state.base.imported.directory;
        for ids in ids.chunks(STRETCH) {
            ids.iter().for_each(|&id| directory.prefetch(id));
            for &id in ids {
                handles.push(match directory.get(id)? {
                    Some(index) => Some(Handle::imported(index)),
                    None if id.0 < 0 => None,
                    None => self.slot_of(Handle::written(id))?.map(|_| Handle::written(id)),
                });
            }
        }
        Ok(())
    }

    /// The id of each node.
    pub fn ids(&self, nodes: &[Handle], ids: &mut Vec<NodeId>) -> Result<(), ReadError> {
        let (state, mut slots) = (&*self.state, [0; STRETCH]);
        ids.reserve(nodes.len());
        for first in (0..nodes.len()).step_by(STRETCH) {
            for &slot in
                self.slots(nodes, first, &mut slots, |slot| state.base.nodes.prefetch(slot.into()))?
            {
                ids.push(state.node(slot)?.id);
            }
        }
        Ok(())
    }

    /// Up to `limit` of the partition's nodes, after the first `from`. Fewer means that there are no more.
    /// The order is the same on every replica, and at every epoch.
    pub fn scan(&self, from: u64, limit: usize, nodes: &mut Vec<Handle>) -> Result<(), ReadError> {
        let (state, base) = (&*self.state, &*self.state.base);
        for slot in (from..state.tally.nodes.into()).take(limit).map(|slot| slot as u32) {
            if !state.exists(slot, self.tick)? {
                break;
            }
            let index =
                base.owners.index_of(base.partition, slot).filter(|_| slot < base.layout.imported);
            nodes.push(match index {
                Some(index) => Handle::imported(index),
                None => Handle::written(state.node(slot)?.id),
            });
        }
        Ok(())
    }

    /// The slot of a node that this partition holds at this epoch.
    fn slot_of(&self, node: Handle) -> Result<Option<u32>, ReadError> {
        match self.state.slot_of(node)? {
            Some(slot) if self.state.exists(slot, self.tick)? => Ok(Some(slot)),
            _ => Ok(None),
        }
    }

    /// The first stage of every kernel: the slots of the stretch of `nodes` from `first`, which may be
    /// past the end. Each is given to `prefetch` as soon as it is known.
    #[inline(always)]
    fn slots<'a>(
        &self,
        nodes: &[Handle],
        first: usize,
        slots: &'a mut [u32; STRETCH],
        prefetch: impl Fn(u32),
    ) -> Result<&'a [u32], ReadError> {
        let state = &*self.state;
        let nodes = &nodes[first.min(nodes.len())..(first + STRETCH).min(nodes.len())];
        let any_written = nodes.iter().fold(false, |any, node| any | node.index().is_none());
        if any_written {
            nodes
                .iter()
                .filter_map(|node| node.written_id())
                .for_each(|id| state.base.written.prefetch(id));
        }
        for (at, (&node, slot)) in nodes.iter().zip(&mut *slots).enumerate() {
            *slot = state.slot_of(node)?.ok_or(ReadError::Unknown(first + at))?;
            prefetch(*slot);
        }
        let slots = &slots[..nodes.len()];
        if any_written {
            for (at, &slot) in slots.iter().enumerate() {
                if !state.exists(slot, self.tick)? {
                    return Err(ReadError::Unknown(first + at));
                }
            }
        }
        Ok(slots)
    }
}
