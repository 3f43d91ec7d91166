//! The [gaps](Gap) of a type's nodes at each epoch, and the nodes that have begun again after one.
//!
//! Such a node keeps its handle and its slot. Its earlier edges have left the window, so its lists need no change.
//! Reads take the time of its creation and its first rows from here, and pass over its earlier rows.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use foldhash::quality::FixedState;
use imbl::{OrdMap, OrdSet};

use super::When;
use super::gaps::Gap;
use super::life::{Life, Readable};
use super::slots::VACANT;
use crate::{Epoch, RowSteps, Schema, Time};

/// What an epoch made of one slot's gaps.
#[derive(Clone, Default, Hash)]
pub struct GapChange {
    pub(crate) slot: u32,
    /// All that end after the clock, in order.
    pub(crate) pending: Vec<Gap>,
    /// The one after which the node has begun again in this epoch.
    pub(crate) passed: Option<Gap>,
}
shoal_wire::message! { GapChange { 1: slot, 2: pending, 3: passed } }

impl GapChange {
    /// What one takes besides its gaps, in trees whose nodes may be half empty.
    const OWN_BYTES: usize = 256;

    fn gaps(&self) -> impl Iterator<Item = &Gap> {
        self.passed.iter().chain(&self.pending)
    }

    /// The memory that it takes.
    pub(crate) fn bytes(&self) -> u64 {
        let rows = self.gaps().flat_map(|it| &it.first_rows);
        let rows: usize = rows.map(|it| size_of_val(it) + it.bytes.len()).sum();
        (Self::OWN_BYTES + size_of_val(&self.pending[..]) + rows) as u64
    }

    /// Whether it can be that of a type with this many slots.
    pub(crate) fn fits(&self, slots: u32, schema: &Schema) -> bool {
        let mut rows = self.gaps().flat_map(|it| &it.first_rows);
        self.slot < slots
            && rows.all(|row| {
                schema.group_of(row.table).is_none_or(|it| it.row_bytes() == row.bytes.len())
            })
    }
}

/// A clone is cheap.
#[derive(Clone, Default)]
pub(crate) struct Rebirths {
    changes: OrdMap<(u32, Epoch), Arc<GapChange>>,
    /// The slots by the times at which their gaps start, and by those at which they end.
    starts: OrdSet<(Time, u32)>,
    ends: OrdSet<(Time, u32)>,
    bytes: u64,
    /// The digests of the changes, combined by XOR.
    checksum: u64,
}

impl Rebirths {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// Whether any gap may end after `clock`.
    pub fn reach_past(&self, clock: Time) -> bool {
        self.ends.get_max().is_some_and(|it| it.0 > clock)
    }

    /// A slot's changes up to an epoch, newest first.
    fn of(&self, slot: u32, epoch: Epoch) -> impl Iterator<Item = &GapChange> {
        self.changes.range((slot, Epoch(0))..=(slot, epoch)).rev().map(|it| &**it.1)
    }

    /// A slot's gaps that end after an epoch's clock.
    pub fn pending(&self, slot: u32, epoch: Epoch) -> &[Gap] {
        self.of(slot, epoch).next().map_or(&[], |it| &it.pending)
    }

    /// The last gap in which a node has gone idle by an epoch. It may end after the clock.
    pub fn last(&self, slot: u32, when: &When) -> Option<&Gap> {
        if self.is_empty() {
            return None;
        }
        let pending =
            self.pending(slot, when.epoch).iter().rfind(|it| it.has_ended_life(when.horizon));
        pending.or_else(|| self.of(slot, when.epoch).find_map(|it| it.passed.as_ref()))
    }

    /// The slots that may have a gap which starts at one of the first times, or ends at one of the second.
    pub fn slots_at(&self, starts: Range<Time>, ends: Range<Time>) -> impl Iterator<Item = u32> {
        let both =
            [(&self.starts, starts), (&self.ends, ends)].into_iter().filter(|it| !it.1.is_empty());
        both.flat_map(|(slots, times)| slots.range((times.start, 0)..(times.end, 0)).map(|it| it.1))
    }

    pub fn push(&mut self, epoch: Epoch, change: Arc<GapChange>) {
        for gap in &change.pending {
            self.starts.extend(gap.active.map(|active| (active, change.slot)));
            self.ends.insert((gap.created, change.slot));
        }
        self.bytes += change.bytes();
        self.checksum ^= digest(epoch, &change);
        self.changes.insert((change.slot, epoch), change);
    }

    /// Forgets a slot's earlier nodes, since it has got a new one.
    pub fn clear(&mut self, slot: u32) {
        while let Some((&key, change)) =
            self.changes.get_next(&(slot, Epoch(0))).filter(|it| it.0.0 == slot)
        {
            self.bytes -= change.bytes();
            self.checksum ^= digest(key.1, change);
            self.changes.remove(&key);
        }
    }

    /// Forgets the gaps whose ends have left the window of every readable epoch, with their whole step of rows.
    pub fn keep(&mut self, readable: &Readable, steps: &RowSteps) {
        let (all, mut kept_slot) = (std::mem::take(self), None);
        for (epoch, change) in all.changes() {
            let is_needed = |gap: &Gap| {
                readable.needs(&Life { born: epoch, active: steps.ceiling(gap.created), ..VACANT })
            };
            // A slot's later changes say that the gaps of its earlier ones no longer hold.
            if kept_slot == Some(change.slot) || change.gaps().any(is_needed) {
                kept_slot = Some(change.slot);
                self.push(epoch, change);
            }
        }
        // Any damage must still show.
        self.checksum ^= all.checksum ^ all.digest();
    }

    /// Every change, as [`Rebirths::push`] took it.
    pub fn changes(&self) -> impl Iterator<Item = (Epoch, Arc<GapChange>)> {
        self.changes.iter().map(|(&(_, epoch), change)| (epoch, change.clone()))
    }

    fn digest(&self) -> u64 {
        self.changes().fold(0, |sum, (epoch, change)| sum ^ digest(epoch, &change))
    }

    /// Whether it is unchanged in memory.
    pub fn is_intact(&self) -> bool {
        self.digest() == self.checksum
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

fn digest(epoch: Epoch, change: &GapChange) -> u64 {
    FixedState::default().hash_one((epoch, change))
}
