//! Where each slot has its head and its root in the [index](super::index), in a group in which every node has a row.
//!
//! The slots are divided into *blocks*. A block is *awake* and has a *home*, which is a run of places, only if one of
//! its nodes has a row in memory or pages. All the others share home zero, which is never written. So quiet nodes take
//! a quarter of a byte each here.
//!
//! As far as the first blocks have the first homes in order, they are *direct*, and are found without a look-up. With
//! ample memory all are.
//!
//! A reader that has found a row may look for its node's id later. So an unused block is first marked as *drowsy*,
//! which any write to it undoes, and sleeps only once all the readers of that time have finished. Its home is used
//! again after the next such wait.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use parking_lot::Mutex;

use super::places::PLACE_BYTES;
use crate::machine::{Words, prefetch_all};

pub(super) const BLOCK_SLOTS: u32 = 32;
const BLOCK: u64 = BLOCK_SLOTS as u64;
const DROWSY: u64 = 1;
/// Blocks move to lower homes while one in this many homes is free, and more than the second number.
const SPARSE: (u64, u64) = (8, 256);

/// One thread at a time changes it, and any number find places.
#[derive(Default)]
pub(super) struct Homes {
    /// For each block, its first place and [`DROWSY`].
    firsts: Words,
    /// The first place of the last home that takes memory.
    last: AtomicU64,
    awake: AtomicU64,
    /// The slots below this one are in direct blocks.
    direct: AtomicU64,
    free: Mutex<BTreeSet<u64>>,
}

impl Homes {
    /// What a block takes more while it is awake.
    pub const HOME_BYTES: u64 = BLOCK * PLACE_BYTES;

    /// The memory for so many slots, in so many blocks that are `awake`.
    pub fn bytes_for(slots: u64, awake: u64) -> u64 {
        slots.div_ceil(BLOCK) * 8 + awake.min(slots.div_ceil(BLOCK)) * Self::HOME_BYTES
    }

    pub fn bytes(&self, slots: u32) -> u64 {
        Self::bytes_for(slots.into(), 0) + self.last.load(Relaxed) * PLACE_BYTES
    }

    /// How many of the blocks of so many slots are asleep.
    pub fn sleeping(&self, slots: u32) -> u64 {
        u64::from(slots.div_ceil(BLOCK_SLOTS)).saturating_sub(self.awake.load(Relaxed))
    }

    #[inline(always)]
    pub fn find(&self, slot: u32) -> u64 {
        if u64::from(slot) < self.direct.load(Acquire) {
            return u64::from(slot) + BLOCK;
        }
        self.firsts.get(u64::from(slot) / BLOCK) & !(BLOCK - 1) | (u64::from(slot) % BLOCK)
    }

    /// Whether all these slots are [`BLOCK_SLOTS`] before their places.
    #[inline(always)]
    pub fn are_direct(&self, slots: &[u32]) -> bool {
        u64::from(slots.iter().copied().fold(0, u32::max)) < self.direct.load(Acquire)
    }

    /// Prefetches what [`Homes::find`] reads.
    #[inline(always)]
    pub fn prefetch(&self, slots: &[u32]) {
        if self.direct.load(Relaxed) < self.awake.load(Relaxed) * BLOCK {
            prefetch_all(slots, |&slot, fetch| {
                fetch.add(self.firsts.word(u64::from(slot) / BLOCK))
            });
        }
    }

    /// Wakes the blocks of so many `slots` and makes them direct, if those that are awake were woken in order and are
    /// among them. No reader may be about. `shift` must move the contents of some places to later ones, and clear them.
    pub fn make_direct(&self, slots: u32, shift: impl Fn(Range<u64>, u64)) {
        let blocks = u64::from(slots).div_ceil(BLOCK);
        let awake = (0..blocks).map(|it| (it, self.firsts.get(it))).filter(|it| it.1 != 0);
        if !awake
            .clone()
            .map(|it| it.1)
            .eq((1..=self.last.load(Relaxed) / BLOCK).map(|it| it * BLOCK))
        {
            return;
        }
        for (block, first) in awake.rev().filter(|&(block, first)| first != (block + 1) * BLOCK) {
            shift(first..first + BLOCK, (block + 1) * BLOCK);
        }
        (0..blocks).for_each(|block| self.firsts.set(block, (block + 1) * BLOCK));
        self.awake.store(blocks, Relaxed);
        self.last.store(blocks * BLOCK, Relaxed);
        self.direct.store(blocks * BLOCK, Release);
    }

    pub fn is_awake(&self, slot: u32) -> bool {
        self.find(slot) >= BLOCK
    }

    /// The place of a slot that is about to be written.
    #[inline]
    pub fn wake(&self, slot: u32) -> u64 {
        let block = u64::from(slot) / BLOCK;
        match self.firsts.get(block) {
            0 => {
                let free = self.free.lock().pop_first();
                let first = free.unwrap_or_else(|| self.last.fetch_add(BLOCK, Relaxed) + BLOCK);
                self.firsts.set(block, first);
                self.awake.fetch_add(1, Relaxed);
                if self.direct.load(Relaxed) == block * BLOCK && first == (block + 1) * BLOCK {
                    self.direct.store(first, Release);
                }
            }
            first if first & DROWSY != 0 => self.firsts.set(block, first ^ DROWSY),
            _ => {}
        }
        self.find(slot)
    }

    /// Marks the block of a slot, which is awake, and none of whose nodes needs its place.
    pub fn make_drowsy(&self, slot: u32) {
        let block = u64::from(slot) / BLOCK;
        self.firsts.set(block, self.firsts.get(block) | DROWSY);
    }

    /// Lets the block of a slot sleep if it is still drowsy. Returns the home that it has left.
    pub fn sleep(&self, slot: u32) -> Option<Range<u64>> {
        let block = u64::from(slot) / BLOCK;
        let first = Some(self.firsts.get(block)).filter(|first| first & DROWSY != 0)? ^ DROWSY;
        self.direct.fetch_min(block * BLOCK, Release);
        self.firsts.set(block, 0);
        self.awake.fetch_sub(1, Relaxed);
        Some(first..first + BLOCK)
    }

    /// Whether moving blocks down would free a useful amount.
    pub fn is_sparse(&self) -> bool {
        self.free.lock().len() as u64 > (self.last.load(Relaxed) / BLOCK / SPARSE.0).max(SPARSE.1)
    }

    /// Moves the block of a slot to a lower home, if it keeps free ones from being given back. `copy` is given the
    /// places that it leaves, which are also returned, and the first new one.
    pub fn move_down(&self, slot: u32, copy: impl FnOnce(Range<u64>, u64)) -> Option<Range<u64>> {
        let (block, free) = (u64::from(slot) / BLOCK, &mut *self.free.lock());
        let first = self.firsts.get(block);
        let is_high = first & DROWSY == 0 && first > self.awake.load(Relaxed) * BLOCK;
        let new = free.first().copied().filter(|&new| is_high && new < first)?;
        free.remove(&new);
        copy(first..first + BLOCK, new);
        self.direct.fetch_min(block * BLOCK, Release);
        self.firsts.set(block, new);
        Some(first..first + BLOCK)
    }

    /// Frees homes that no reader can be in any more, and that have been cleared. Returns the places at the end that
    /// now need no memory.
    pub fn free(&self, homes: impl Iterator<Item = Range<u64>>) -> Range<u64> {
        let (free, end) = (&mut *self.free.lock(), self.last.load(Relaxed) + BLOCK);
        free.extend(homes.map(|places| places.start));
        while free.last() == Some(&self.last.load(Relaxed)) {
            free.pop_last();
            self.last.fetch_sub(BLOCK, Relaxed);
        }
        self.last.load(Relaxed) + BLOCK..end
    }
}
