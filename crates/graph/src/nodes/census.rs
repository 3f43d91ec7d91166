//! Counts the nodes that exist, in a graph that drops idle ones.
//!
//! A node ceases to exist when its last row or edge leaves the window, and no write marks that moment.
//! So for each block of slots, a [`Census`] keeps how many nodes it has, and the earliest time at which
//! any of them was last *active*, meaning that it got a row or an edge. The count stays right until a
//! node is created in the block or that time leaves the window, and only then is the block counted
//! again.
//!
//! A write to an existing node costs nothing here. It may leave the block's time too early, which only
//! causes one needless recount. So a node causes at most one recount for each window's length that it
//! lives, one when it is created and one when it is dropped.

use std::collections::BTreeSet;

use shoal_types::is_alive;

use super::When;
use super::slots::Slots;
use crate::Time;

/// The number of slots in a block. Counting a block reads 2 KiB.
const BLOCK_SLOTS: u32 = 64;

#[derive(Clone, Copy, Default)]
struct Block {
    nodes: u32,
    /// None of these nodes was last active before this time.
    earliest: Time,
}

#[derive(Default)]
pub(super) struct Census {
    blocks: Vec<Block>,
    /// The blocks that have nodes, in order of their `earliest`.
    due: BTreeSet<(Time, u32)>,
    nodes: u64,
}

impl Census {
    /// Moves on to a later epoch, and returns how many nodes exist then. `filled` gives the slots that have got
    /// a node since the last call, and `slot_count` is how many have ever been used.
    pub fn advance(
        &mut self,
        slots: &Slots,
        slot_count: u32,
        filled: impl Iterator<Item = u32>,
        when: &When,
    ) -> u64 {
        let expired = self.due.iter().take_while(|&&(time, _)| !is_alive(time, when.horizon));
        let mut stale = Vec::from_iter(expired.map(|&(_, block)| block));
        let mut last = None;
        stale.extend(
            filled.map(|slot| slot / BLOCK_SLOTS).filter(|&it| last.replace(it) != Some(it)),
        );
        stale.sort_unstable();
        stale.dedup();
        self.blocks.resize(slot_count.div_ceil(BLOCK_SLOTS) as usize, Block::default());
        for block in stale {
            let first = block * BLOCK_SLOTS;
            let lives = (first..slot_count).take(BLOCK_SLOTS as usize).map(|it| slots.life(it));
            let mut counted = Block { nodes: 0, earliest: Time::MAX };
            for life in lives.filter(|life| life.exists_at(when.epoch, when.horizon)) {
                counted.nodes += 1;
                counted.earliest = counted.earliest.min(life.active);
            }
            self.replace(block, counted);
        }
        self.nodes
    }

    fn replace(&mut self, block: u32, new: Block) {
        let old = std::mem::replace(&mut self.blocks[block as usize], new);
        self.due.remove(&(old.earliest, block));
        self.due.extend((new.nodes > 0).then_some((new.earliest, block)));
        self.nodes = self.nodes + u64::from(new.nodes) - u64::from(old.nodes);
    }
}
