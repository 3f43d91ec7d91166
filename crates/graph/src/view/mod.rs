//! Reading a partition at one epoch.
//!
//! A read names thousands of nodes at random, and each costs a chain of two or three cache misses. So
//! while a kernel works on one node it prefetches for those some way ahead, a link of the chain at each
//! distance. Prefetches go out a few dozen at a time: one that misses the TLB holds the processor up, so
//! several should miss together, but those of a long burst are dropped for want of room. Kernels take no
//! lock, and keep their scratch space from call to call. Handles come from the network, so each is checked.

mod lists;
mod picks;
mod rows;

use std::cell::Cell;
use std::sync::Arc;

pub use self::rows::Rows;
use crate::machine::prefetch;
use crate::retention::Tick;
use crate::rows::Lease;
use crate::state::State;
use crate::{Epoch, Handle, NodeId, ReadError};

/// How many nodes are prefetched for together.
const GROUP: usize = 8;

/// How many nodes lie between two links of a chain.
const AHEAD: usize = 2 * GROUP;

/// The rows of one chunk push the handles of the next out of the cache.
const HANDLES_AHEAD: usize = 128;

/// A thread keeps room for this many slots between calls.
const KEPT_SLOTS: usize = 1 << 16;

thread_local! {
    static SLOTS: Cell<Vec<u32>> = const { Cell::new(Vec::new()) };
}

/// One partition at one epoch. Every call appends to its outputs.
///
/// A view stays exact for as long as it is held, whatever is applied, compacted or expired meanwhile.
/// It also keeps what compaction has replaced from being freed, so take one for each request.
#[derive(Clone)]
pub struct View {
    state: Arc<State>,
    epoch: Epoch,
    tick: Tick,
    lease: Lease,
}

impl View {
    pub(crate) fn new(state: Arc<State>, epoch: Epoch, lease: Lease) -> Self {
        Self { tick: state.base.layout.kept.tick(epoch), state, epoch, lease }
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
        let locate = |id: NodeId| match directory.get(id)? {
            Some(index) => Ok(Some(Handle::imported(index))),
            None if id.0 < 0 => Ok(None),
            None => self.slot_of(Handle::written(id)).map(|slot| slot.map(|_| Handle::written(id))),
        };
        let work = |ids: &[NodeId]| {
            ids.iter().try_for_each(|&id| locate(id).map(|found| handles.push(found)))
        };
        prefetching(ids, |id| directory.prefetch(id), |_| (), work)
    }

    /// The id of each node.
    pub fn ids(&self, nodes: &[Handle], ids: &mut Vec<NodeId>) -> Result<(), ReadError> {
        let state = &*self.state;
        let far = |slot: u32| state.base.nodes.prefetch(slot.into());
        let work = |slots: &[u32]| {
            for &slot in slots {
                ids.push(state.node(slot)?.id);
            }
            Ok(())
        };
        self.with_slots(nodes, |slots| prefetching(slots, far, |_| (), work))
    }

    /// Up to `limit` of the partition's nodes, after the first `from`. Fewer means that there are no more.
    /// The order is the same on every replica, and at every epoch.
    pub fn scan(&self, from: u64, limit: usize, nodes: &mut Vec<Handle>) -> Result<(), ReadError> {
        let (state, base) = (&*self.state, &*self.state.base);
        for slot in (from..state.tally.nodes.into()).take(limit).map(|slot| slot as u32) {
            if !self.exists(slot) {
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

    /// Whether the node in a slot had been created by this epoch.
    #[inline(always)]
    fn exists(&self, slot: u32) -> bool {
        slot < self.state.base.layout.imported || self.lease.exists(slot)
    }

    /// The slot of a node that this partition holds at this epoch.
    fn slot_of(&self, node: Handle) -> Result<Option<u32>, ReadError> {
        match self.state.slot_of(node)? {
            Some(slot) if self.exists(slot) => Ok(Some(slot)),
            _ => Ok(None),
        }
    }

    /// The first step of every kernel: checks the handles, and gives their slots to the rest.
    #[inline(always)]
    fn with_slots(
        &self,
        nodes: &[Handle],
        rest: impl FnOnce(&[u32]) -> Result<(), ReadError>,
    ) -> Result<(), ReadError> {
        let mut slots = SLOTS.take();
        let result = self.find_slots(nodes, &mut slots).and_then(|()| rest(&slots));
        slots.clear();
        slots.shrink_to(KEPT_SLOTS);
        SLOTS.set(slots);
        result
    }

    fn find_slots(&self, nodes: &[Handle], slots: &mut Vec<u32>) -> Result<(), ReadError> {
        let (state, mut any_written) = (&*self.state, false);
        slots.resize(nodes.len(), 0);
        for (at, (&node, slot)) in nodes.iter().zip(&mut *slots).enumerate() {
            prefetch(nodes.as_ptr().wrapping_add(at + HANDLES_AHEAD));
            if node.index().is_none() {
                any_written = true;
                if let Some(id) = nodes.get(at + AHEAD).and_then(|later| later.written_id()) {
                    state.base.written.prefetch(id);
                }
            }
            *slot = state.slot_of(node)?.ok_or(ReadError::Unknown(at))?;
        }
        // Slots are given out in order of creation, so if the greatest exists then they all do.
        if any_written
            && let Some(&greatest) = slots.iter().max()
            && !self.exists(greatest)
        {
            for (at, &slot) in slots.iter().enumerate() {
                if !self.exists(slot) {
                    return Err(ReadError::Unknown(at));
                }
            }
        }
        Ok(())
    }
}

/// Calls `work` for each group of items, having called `far` for each of them well before, and `near`
/// halfway between.
#[inline(always)]
fn prefetching<T: Copy>(
    items: &[T],
    far: impl Fn(T),
    near: impl Fn(T),
    mut work: impl FnMut(&[T]) -> Result<(), ReadError>,
) -> Result<(), ReadError> {
    let group = |first: usize| &items[first.min(items.len())..(first + GROUP).min(items.len())];
    for &item in items.iter().take(2 * AHEAD) {
        far(item);
    }
    for first in (0..items.len()).step_by(GROUP) {
        for &item in group(first + 2 * AHEAD) {
            far(item);
        }
        for &item in group(first + AHEAD) {
            near(item);
        }
        work(group(first))?;
    }
    Ok(())
}
