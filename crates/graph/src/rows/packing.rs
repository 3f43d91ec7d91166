//! Moving rows to lower frames, so that the memory of a past peak goes back to the kernel.
//!
//! The arena can give back only what lies above its last frame in use. After a restart, a backlog or a
//! removed pin, a few long-lived rows would hold it at its peak for good. So when the rows have needed
//! clearly less for a while, those above that need are copied into the free frames below it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::residency::GROUP;
use super::store::{Packing, RowStore};
use super::version::Version;
use crate::machine::HUGE_PAGE_BYTES;

/// The need is the most frames that were in use during this many calls, and up to as many before them.
const CALLS_A_PERIOD: u32 = 60;
/// Packing is due when it would give back one frame in this many, and at least `LEAST_GAIN_BYTES`.
const GAIN_SHARE: u32 = 32;
const LEAST_GAIN_BYTES: usize = 2 * HUGE_PAGE_BYTES;
/// One call looks at this many nodes at most.
const SLOTS_A_CALL: u32 = 1 << 17;

impl Packing {
    /// Notes how many frames are in use, and returns how many have been needed lately.
    fn need(&mut self, used: u32) -> u32 {
        self.calls = (self.calls + 1) % CALLS_A_PERIOD;
        let [before, now] = self.peaks;
        self.peaks = if self.calls == 0 { [now, used] } else { [before, now.max(used)] };
        self.peaks[0].max(self.peaks[1])
    }
}

impl RowStore {
    /// Takes a step of packing, if one is due. It is called about twice a second.
    pub fn pack(self: &Arc<Self>) {
        let mut packing = self.packing.lock();
        let need = packing.need(self.frames.used());
        let gain = self.frames.last().saturating_sub(need);
        let is_worth =
            gain > need / GAIN_SHARE && gain as usize * self.row_bytes >= LEAST_GAIN_BYTES;
        // A crowded store keeps some frames free on purpose, and will soon fill them.
        let is_due = is_worth && !self.is_crowded.load(Relaxed);
        let Some(first) = packing.next_slot.or(is_due.then_some(0)) else { return };
        let nodes = self.ledger.lock().nodes;
        let end = nodes.min(first.saturating_add(SLOTS_A_CALL));
        for group in (first..end).step_by(GROUP) {
            self.move_below(need, group..end.min(group.saturating_add(GROUP as u32)));
        }
        packing.next_slot = (end < nodes).then_some(end);
    }

    /// Moves these nodes' rows to frames with numbers up to `limit`, as far as any are free.
    fn move_below(self: &Arc<Self>, limit: u32, slots: Range<u32>) {
        let lease = self.own_lease();
        self.index.prefetch_histories(slots.clone());
        let is_high = |it: &Version| it.frame.is_some_and(|frame| frame.number() > limit);
        let high = |slot| {
            let versions = self.index.history(slot).versions();
            versions.filter(is_high).map(move |version| (slot, version.stamp))
        };
        let moving = Vec::from_iter(slots.flat_map(high));
        for moving in moving.chunks(GROUP) {
            let ledger = &mut *self.ledger.lock();
            for &(slot, stamp) in moving {
                // The version may have been dropped or evicted before the lock was taken.
                let Some((at, version)) = self.index.history(slot).find(stamp) else { continue };
                let Some(old) = version.frame else { continue };
                let Some(vacant) = self.frames.take(1, limit).pop() else { return };
                let new = vacant.fill(lease.row(old));
                // The checksum is copied and not computed, so that a row that has changed is still caught.
                self.checksums.set(new.number().into(), self.checksums.get(old.number().into()));
                self.index.update(slot, at, Version { frame: Some(new), ..version });
                ledger.garbage.frames.push(old);
            }
        }
    }
}
