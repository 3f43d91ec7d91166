//! Where each slot is in the [index](super::index) of a group in which few nodes may have rows.
//!
//! The slots are divided into *blocks* of eight, and a block gets the next eight places when one of its slots gets
//! its first row. A tree of two levels leads there. So the index grows with the rows that are written, by a bounded
//! amount for each, and not with the nodes that the partition has.
//!
//! Branches and blocks are numbered from one. Number zero is never written, and serves every slot without a place.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::machine::Words;

/// What the index holds at each place.
pub(super) const PLACE_BYTES: u64 = 24;
const BLOCK_SLOTS: u64 = 8;
const BRANCH_BLOCKS: u64 = 16;
const BRANCH_SLOTS: u64 = BLOCK_SLOTS * BRANCH_BLOCKS;
const BLOCK_BYTES: u64 = BLOCK_SLOTS * PLACE_BYTES;
const BRANCH_BYTES: u64 = BRANCH_BLOCKS * 8;

/// One thread at a time adds places, and any number find them.
#[derive(Default)]
pub(super) struct Places {
    /// The number of the branch for each run of slots.
    trunk: Words,
    /// For each branch, the numbers of its blocks.
    branches: Words,
    last_branch: AtomicU64,
    last_block: AtomicU64,
}

impl Places {
    /// The most memory that blocks and branches take for `nodes` of this many `slots`.
    pub fn most_bytes(nodes: u64, slots: u64) -> u64 {
        nodes.min(slots.div_ceil(BLOCK_SLOTS)) * BLOCK_BYTES
            + nodes.min(slots.div_ceil(BRANCH_SLOTS)) * BRANCH_BYTES
    }

    /// The most memory that the trunk takes, which a few scattered rows can touch all of.
    pub fn trunk_bytes(slots: u64) -> u64 {
        slots.div_ceil(BRANCH_SLOTS) * 8
    }

    /// The memory of its blocks and branches.
    pub fn bytes(&self) -> u64 {
        self.last_block.load(Relaxed) * BLOCK_BYTES + self.last_branch.load(Relaxed) * BRANCH_BYTES
    }

    /// Every place is below this.
    pub fn end(&self) -> u64 {
        (self.last_block.load(Relaxed) + 1) * BLOCK_SLOTS
    }

    #[inline(always)]
    pub fn find(&self, slot: u32) -> u64 {
        let slot = u64::from(slot);
        let branch = self.trunk.get(slot / BRANCH_SLOTS);
        self.branches.get(twig(branch, slot)) * BLOCK_SLOTS + slot % BLOCK_SLOTS
    }

    /// The same, but it gives the slot a place of its own if it has none.
    pub fn find_or_add(&self, slot: u32) -> u64 {
        let number = |words: &Words, at: u64, last: &AtomicU64| {
            if words.get(at) == 0 {
                words.set(at, last.fetch_add(1, Relaxed) + 1);
            }
            words.get(at)
        };
        let slot = u64::from(slot);
        let branch = number(&self.trunk, slot / BRANCH_SLOTS, &self.last_branch);
        number(&self.branches, twig(branch, slot), &self.last_block) * BLOCK_SLOTS
            + slot % BLOCK_SLOTS
    }
}

/// Where a branch has the number of a slot's block.
#[inline(always)]
fn twig(branch: u64, slot: u64) -> u64 {
    branch * BRANCH_BLOCKS + slot / BLOCK_SLOTS % BRANCH_BLOCKS
}
