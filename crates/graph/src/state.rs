//! A replica as a reader finds it: a base, and the delta above it.
//!
//! A state never changes. Each apply and each compaction publishes another, sharing nearly all of the
//! last, and a view keeps the one that it began with. This module knows how to combine the pieces to
//! answer for one node at one tick; `view` does that for many at once, quickly.

use std::sync::Arc;

use crate::delta::Delta;
use crate::delta::pile::Pile;
use crate::disk::base::{Base, Node};
use crate::disk::manifest::Tally;
use crate::{Damage, Epoch, Handle, NodeId};

#[derive(Clone)]
pub(crate) struct State {
    pub applied: Epoch,
    /// At `applied`.
    pub tally: Tally,
    pub base: Arc<Base>,
    /// It may hold later epochs too.
    pub delta: Arc<Delta>,
    /// The rows written in every epoch after `recent_since`, oldest first.
    pub recent: Pile<(Handle, Epoch)>,
    pub recent_since: Epoch,
    /// The memory that the delta has grown by.
    pub delta_bytes: u64,
    /// The memory that the changes after the checkpoint take, apart from their rows.
    pub unsaved_bytes: u64,
}

impl State {
    /// The slot of a node that this partition holds at `applied`.
    #[inline(always)]
    pub fn slot_of(&self, node: Handle) -> Result<Option<u32>, Damage> {
        let base = &*self.base;
        match node.index() {
            Some(index) => {
                let (partition, slot) = base.owners.split(index);
                Ok((partition == base.partition && slot < base.layout.imported).then_some(slot))
            }
            None => node.written_id().map_or(Ok(None), |id| self.written_slot_of(id)),
        }
    }

    fn written_slot_of(&self, id: NodeId) -> Result<Option<u32>, Damage> {
        let slot = self.base.written.get(id)?.or_else(|| self.delta.slot_of(id));
        Ok(slot.filter(|&slot| slot < self.tally.nodes))
    }

    /// A node's id, and its list in the base.
    #[inline(always)]
    pub fn node(&self, slot: u32) -> Result<Node, Damage> {
        if slot < self.base.layout.tally.nodes {
            self.base.nodes.get(slot.into())
        } else {
            Ok(Node { id: self.delta.id_of(slot), start: 0, degree: 0 })
        }
    }
}
