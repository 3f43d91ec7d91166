//! A replica as a reader finds it: a base, the delta above it, and the written rows.
//!
//! A state never changes. Each apply and each compaction publishes another, sharing nearly all of the
//! last, and a view keeps the one that it began with. This module knows how to combine the pieces to
//! answer for one node at one tick; `view` does that for many at once, quickly.

use std::sync::Arc;

use crate::delta::Delta;
use crate::delta::pile::Pile;
use crate::disk::base::{Base, Node};
use crate::disk::history::Of;
use crate::disk::manifest::Tally;
use crate::disk::rows::{RowFile, SavedRows, Version};
use crate::machine::Cell;
use crate::retention::Tick;
use crate::settled::Settled;
use crate::{Damage, Epoch, Handle, NodeId};

#[derive(Clone)]
pub(crate) struct State {
    pub applied: Epoch,
    /// At `applied`.
    pub tally: Tally,
    pub base: Arc<Base>,
    /// It may hold later epochs too.
    pub delta: Arc<Delta>,
    pub saved: Arc<SavedRows>,
    pub settled: Settled,
    /// The cells of the versions after the saved ones.
    pub fresh: Pile<u8>,
    /// The rows written in every epoch after `recent_since`, oldest first.
    pub recent: Pile<(Handle, Epoch)>,
    pub recent_since: Epoch,
    /// The memory that the delta has grown by.
    pub delta_bytes: u64,
    /// The memory that the changes after the checkpoint take, apart from their rows.
    pub unsaved_bytes: u64,
}

/// Where a row is.
#[derive(Clone, Copy)]
pub(crate) enum Place<'a> {
    File(&'a RowFile, u32),
    Memory(&'a [u8]),
}

impl<'a> Place<'a> {
    #[inline(always)]
    pub fn cell(self) -> Cell<'a> {
        match self {
            Self::File(file, index) => file.cell(index),
            Self::Memory(cell) => Cell::trusted(cell),
        }
    }

    /// Appends the row's cell, checked. If it is damaged, it may have been appended all the same.
    pub fn append(self, out: &mut Vec<u8>) -> Result<(), Damage> {
        self.cell().append(out).then_some(()).ok_or_else(|| self.damage())
    }

    /// What to say if its cell failed its check.
    pub fn damage(self) -> Damage {
        match self {
            Self::File(file, index) => file.damage_at(index),
            Self::Memory(_) => unreachable!("a cell in memory is not checked"),
        }
    }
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

    /// Whether the node in a slot had been created by `tick`.
    #[inline(always)]
    pub fn exists(&self, slot: u32, tick: Tick) -> Result<bool, Damage> {
        Ok(slot < self.base.layout.imported || self.version_at(slot, tick)? != 0)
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

    #[inline(always)]
    pub fn version_at(&self, slot: u32, tick: Tick) -> Result<Version, Damage> {
        let current = self.delta.rows.current(slot);
        if current.tick <= tick {
            return Ok(current.version);
        }
        if tick < self.base.tick
            && let Some(version) = self.base.history.at(slot, Of::Row, tick)?
        {
            return Ok(version.min(self.base.layout.tally.versions));
        }
        Ok(self.delta.rows.back_to(current.version, tick))
    }

    /// Where the row is that a node has at an epoch, in which it exists, and which has this tick.
    #[inline(always)]
    pub fn place_of(&self, slot: u32, epoch: Epoch, tick: Tick) -> Result<Place<'_>, Damage> {
        let Settled { rows, stale, floor, .. } = &self.settled;
        let is_settled = if self.delta.rows.current(slot).tick <= tick {
            !stale.contains(slot)
        } else {
            epoch >= *floor && !stale.is_at(slot, epoch)
        };
        if is_settled {
            return Ok(Place::File(rows, slot));
        }
        Ok(match self.version_at(slot, tick)? {
            0 => Place::File(&self.base.imported.rows, slot),
            version => self.place_of_written(version),
        })
    }

    /// Where a version from 1 on is.
    #[inline(always)]
    pub fn place_of_written(&self, version: Version) -> Place<'_> {
        if version <= self.saved.last() {
            let (file, index) = self.saved.find(version);
            Place::File(file, index)
        } else {
            let bytes = self.base.cells.bytes;
            Place::Memory(
                &self.fresh.from((version - self.saved.last() - 1) as usize * bytes)[..bytes],
            )
        }
    }
}
