//! When each node was last active, now and at earlier epochs, in a graph that drops idle nodes.
//!
//! Nearly every edge changes that time for its nodes, so the [former](crate::former) times are not kept for the whole
//! retention time. Each save of the nodes keeps those of the pins, and as many of the latest as there are slots.
//! An older epoch that is not pinned by then gets the times of a later one, with which no node goes idle too soon.

use parking_lot::RwLockUpgradableReadGuard;

use super::{AHEAD, Nodes};
use crate::former::{Change, Former};
use crate::record::Record;
use crate::retention::Retention;
use crate::{Epoch, Schema, TableId, Time};

/// A save keeps at least this many of the latest changes.
const LEAST_KEPT: u32 = 4096;

impl Record {
    /// The slots of a type's nodes that it makes active, each with a time.
    pub(super) fn activity<'a>(
        &'a self,
        nodes: TableId,
        schema: &'a Schema,
    ) -> impl Iterator<Item = (u32, Time)> {
        let entries = self.lists_at(nodes, schema).flat_map(|(_, it)| [&it.appended, &it.ahead]);
        let of_edges =
            entries.flat_map(|it| it.lists.iter().copied().zip(it.edges.known().iter().copied()));
        of_edges.chain(self.nodes[nodes].active_slots.iter().copied())
    }
}

impl Nodes {
    /// When the node in each slot was last active as of an epoch, or [`Time::MAX`] if it is never idle.
    pub fn last_active(&self, epoch: Epoch, slots: &[u32]) -> Vec<Time> {
        if !self.drops_idle {
            return vec![Time::MAX; slots.len()];
        }
        // An epoch may be applied meanwhile. It notes each time before it replaces it, so the notes are read last.
        let newest = Vec::from_iter(slots.iter().map(|&slot| self.slots.active(slot)));
        let former = self.former_activity.read().clone();
        let former = former.at(epoch, slots);
        slots
            .iter()
            .zip(newest)
            .map(|(slot, time)| former.get(slot).copied().unwrap_or(time))
            .collect()
    }

    pub(super) fn note_activity(&self, record: &Record, schema: &Schema) {
        let mut ahead = record.activity(self.of_type, schema).skip(AHEAD);
        let mut later =
            Vec::from_iter(record.activity(self.of_type, schema).filter(|&(slot, time)| {
                self.slots.prefetch_life(ahead.next().map_or(slot, |it| it.0));
                time > self.slots.active(slot)
            }));
        later.sort_unstable_by_key(|&(slot, time)| (slot, std::cmp::Reverse(time)));
        later.dedup_by_key(|it| it.0);
        self.change_former_activity(|former| {
            let lives = later.iter().map(|&(slot, _)| (slot, self.slots.life(slot)));
            for (slot, life) in lives.filter(|(_, life)| life.born < record.epoch) {
                former.note(Change { slot, epoch: record.epoch, before: life.active });
            }
        });
        later.into_iter().for_each(|(slot, time)| self.slots.note_active(slot, time));
    }

    /// Forgets the former activity that a save at `epoch` does not keep. All replicas know it from the epoch `since` on.
    pub fn shorten_former_activity(&self, since: Epoch, epoch: Epoch, pins: &[Epoch]) {
        let former = self.former_activity.read().clone();
        let most = self.slot_count.max(LEAST_KEPT) as usize;
        if let Some(last) = former.changes(since, epoch).nth_back(most) {
            let kept = Retention::new(last.epoch, pins.iter().copied());
            self.change_former_activity(|former| former.keep(&kept));
        }
    }

    /// Readers do not wait for the `change`.
    pub(super) fn change_former_activity(&self, change: impl FnOnce(&mut Former)) {
        let held = self.former_activity.upgradable_read();
        let mut former = held.clone();
        change(&mut former);
        *RwLockUpgradableReadGuard::upgrade(held) = former;
    }
}
