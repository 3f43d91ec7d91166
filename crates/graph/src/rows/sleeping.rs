//! Lets the blocks of quiet nodes [sleep](super::homes), and limits how fast reads wake them.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::homes::{BLOCK_SLOTS, Homes};
use super::ledger::GROUP;
use super::sealed::Sealed;
use super::store::RowStore;
use crate::Time;

/// One tick looks at the blocks of this many slots.
const SWEPT_SLOTS: u32 = 1 << 22;
/// Of those, it looks for the sealed rows of this many blocks.
const SEARCHED_BLOCKS: usize = 1 << 9;

/// What waits for the readers of one time to finish.
#[derive(Default)]
pub(super) struct Sleeping {
    /// The number of generations that must have passed.
    awaited: u64,
    /// A slot of each drowsy block, and the homes that blocks have left.
    drowsy: Vec<u32>,
    left: Vec<Range<u64>>,
    /// The first slot of the block at which the sweep goes on.
    hand: u32,
}

/// Whether a sealed row of any of these slots is in memory.
fn has_past_rows(sealed: &Sealed, slots: Range<u32>) -> bool {
    let mut versions = slots.flat_map(|slot| sealed.versions_after(slot, Time::MIN));
    versions.any(|(step, key)| sealed.tables[step].heat(key).is_some())
}

impl RowStore {
    /// Sets how much the index may grow for rows that reads bring into memory, until this is called again.
    pub fn limit_waking(&self, bytes: u64) {
        self.waking_bytes.store(bytes, Relaxed);
    }

    /// Takes from that what it needs to note a row of this slot and so many `records`. Returns whether it could.
    pub(super) fn may_wake(&self, slot: u32, records: u64) -> bool {
        let home = if self.index.is_awake(slot) { 0 } else { Homes::HOME_BYTES };
        let bytes = home + records * self.index.record_bytes();
        bytes == 0
            || self.waking_bytes.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(bytes)).is_ok()
    }

    /// The most that the index grows by waking the nodes of so many written `rows`.
    pub fn waking_bytes(&self, rows: u64) -> u64 {
        let (sleeping, nodes) = {
            let nodes = self.ledger.lock().nodes;
            (self.index.homes().map_or(0, |homes| homes.sleeping(nodes)), nodes)
        };
        let resting = if self.index.resting.bytes() > 0 { rows.min(nodes.into()) } else { 0 };
        rows.min(sleeping) * Homes::HOME_BYTES + resting * self.index.record_bytes()
    }

    /// Makes all blocks direct, unless it has a reader. The caller must see to it that none begins meanwhile.
    pub fn make_direct(&self) {
        let ledger = &mut *self.ledger.lock();
        let generations = ledger.garbage.end_generation(&self.generation);
        self.recycle(ledger);
        if ledger.garbage.has_passed(generations) {
            self.index.make_direct(ledger.nodes);
        }
    }

    /// Whether none of these slots has a row in memory or several versions, as far as it can tell.
    pub fn is_asleep(&self, slots: Range<u32>) -> bool {
        self.index.homes().is_none() || self.index.awake(slots).next().is_none()
    }

    /// Takes the next step with the blocks that are falling asleep or moving, and finds more if memory `is_short`.
    pub(super) fn let_sleep(&self, is_short: bool) {
        let (Some(homes), sleeping) = (self.index.homes(), &mut *self.sleeping.lock()) else {
            return;
        };
        if !self.ledger.lock().garbage.has_passed(sleeping.awaited) {
            return;
        }
        for left in std::mem::take(&mut sleeping.left).chunks(GROUP) {
            let _ledger = self.ledger.lock();
            self.index.free_homes(left);
        }
        for slots in std::mem::take(&mut sleeping.drowsy).chunks(GROUP) {
            let _ledger = self.ledger.lock();
            sleeping.left.extend(slots.iter().filter_map(|&slot| homes.sleep(slot)));
        }
        if is_short || homes.is_sparse() {
            self.sweep(homes, sleeping);
        }
        if !(sleeping.left.is_empty() && sleeping.drowsy.is_empty()) {
            let ledger = &mut *self.ledger.lock();
            sleeping.awaited = ledger.garbage.end_generation(&self.generation);
            self.recycle(ledger);
        }
    }

    /// Makes some of the unused blocks drowsy, and moves others down.
    fn sweep(&self, homes: &Homes, sleeping: &mut Sleeping) {
        let (nodes, is_sparse) = (self.ledger.lock().nodes, homes.is_sparse());
        let start = if sleeping.hand < nodes { sleeping.hand } else { 0 };
        sleeping.hand = start.saturating_add(SWEPT_SLOTS);
        let blocks = (start..nodes.min(sleeping.hand)).step_by(BLOCK_SLOTS as usize);
        let (mut awake, mut searched) = (blocks.filter(|&it| homes.is_awake(it)).peekable(), 0);
        while awake.peek().is_some() {
            let group = Vec::from_iter(awake.by_ref().take(GROUP / 4));
            // Under these locks no row comes into memory.
            let (_work, sealed) = (self.past.work.lock(), self.sealed());
            let (_ledger, sealed_slots) = (self.ledger.lock(), sealed.slots());
            for first in group {
                let slots = first..first.saturating_add(BLOCK_SLOTS);
                let mut is_unused = self.index.is_unused(first);
                if is_unused && first < sealed_slots {
                    searched += 1;
                    if searched == SEARCHED_BLOCKS {
                        sleeping.hand = slots.end;
                    }
                    is_unused = searched <= SEARCHED_BLOCKS && !has_past_rows(&sealed, slots);
                }
                if is_unused {
                    homes.make_drowsy(first);
                    sleeping.drowsy.push(first);
                } else if is_sparse {
                    sleeping.left.extend(self.index.move_down(first));
                }
            }
        }
    }
}
