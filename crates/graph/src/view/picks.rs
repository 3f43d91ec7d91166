//! Positions in lists, gathered so that their entries can be read together.
//!
//! Whether a drawn position is in the base or in a tail is as random as the draw, and a branch on it would
//! be mispredicted more often than an entry misses the cache. So positions are sorted into the two kinds
//! without a branch, and each kind is read in a loop of its own.

use std::hint::select_unpredictable;

use crate::disk::base::Node;
use crate::state::State;
use crate::{Damage, Handle};

/// How many positions are gathered: few enough that their lines stay in the first-level cache.
pub(super) const CAPACITY: usize = 256;

/// How many entries are prefetched together.
const BURST: usize = 30;

pub(super) struct Picks<'a> {
    state: &'a State,
    neighbors: &'a mut Vec<Handle>,
    /// In order of output: a position among the base's entries, or `slot << 32 | position in its tail`.
    values: [u64; CAPACITY],
    count: usize,
    /// Which of the values are in tails, and which are not.
    in_tails: [u8; CAPACITY],
    in_base: [u8; CAPACITY],
    tail_count: usize,
    /// How many of each kind have been prefetched. The value of such a one in a tail is its address.
    asked_of_tails: usize,
    asked_of_base: usize,
}

impl<'a> Picks<'a> {
    pub fn new(state: &'a State, neighbors: &'a mut Vec<Handle>) -> Self {
        let (values, in_tails, in_base) = ([0; CAPACITY], [0; CAPACITY], [0; CAPACITY]);
        Self {
            state,
            neighbors,
            values,
            count: 0,
            in_tails,
            in_base,
            tail_count: 0,
            asked_of_tails: 0,
            asked_of_base: 0,
        }
    }

    /// Adds `count` positions of a node's list, at most [`CAPACITY`], which `fill` chooses.
    #[inline(always)]
    pub fn add(
        &mut self,
        slot: u32,
        node: Node,
        count: usize,
        fill: impl FnOnce(&mut [u64]),
    ) -> Result<(), Damage> {
        if self.count + count > CAPACITY {
            self.read()?;
        }
        let (degree, start) = (u64::from(node.degree), node.start);
        let (values, mut tail_count) = (&mut self.values[self.count..][..count], self.tail_count);
        fill(values);
        for (at, value) in (self.count..).zip(values) {
            let is_in_tail = *value >= degree;
            let (in_base, in_tail) =
                (start.wrapping_add(*value), u64::from(slot) << 32 | value.wrapping_sub(degree));
            *value = select_unpredictable(is_in_tail, in_tail, in_base);
            self.in_tails[tail_count % CAPACITY] = at as u8;
            self.in_base[(at - tail_count) % CAPACITY] = at as u8;
            tail_count += usize::from(is_in_tail);
        }
        (self.count, self.tail_count) = (self.count + count, tail_count);
        if self.count >= self.asked_of_base + self.asked_of_tails + BURST {
            self.ask();
        }
        Ok(())
    }

    /// Adds any number of positions of a node's list.
    pub fn extend(
        &mut self,
        slot: u32,
        node: Node,
        mut positions: impl ExactSizeIterator<Item = u64>,
    ) -> Result<(), Damage> {
        while positions.len() > 0 {
            self.add(slot, node, positions.len().min(CAPACITY), |values| {
                values
                    .iter_mut()
                    .zip(&mut positions)
                    .for_each(|(value, position)| *value = position);
            })?;
        }
        Ok(())
    }

    /// Prefetches the entries that have not been yet.
    #[inline(never)]
    fn ask(&mut self) {
        let (lists, tails) = (&self.state.base.lists, &self.state.delta.tails);
        let base_count = self.count - self.tail_count;
        let in_tails = &self.in_tails[self.asked_of_tails..self.tail_count];
        for &at in in_tails {
            let value = &mut self.values[usize::from(at)];
            *value = tails.of((*value >> 32) as u32).address(*value as u32);
        }
        in_tails.iter().for_each(|&at| tails.prefetch_entry(self.values[usize::from(at)]));
        for &at in &self.in_base[self.asked_of_base..base_count] {
            lists.prefetch(self.values[usize::from(at)]);
        }
        (self.asked_of_tails, self.asked_of_base) = (self.tail_count, base_count);
    }

    /// Appends the neighbors at the positions added so far.
    #[inline(never)]
    pub fn read(&mut self) -> Result<(), Damage> {
        self.ask();
        let (lists, tails) = (&self.state.base.lists, &self.state.delta.tails);
        for &at in &self.in_base[..self.asked_of_base] {
            let value = &mut self.values[usize::from(at)];
            *value = lists.get(*value)?.0;
        }
        for &at in &self.in_tails[..self.asked_of_tails] {
            let value = &mut self.values[usize::from(at)];
            *value = tails.neighbor(*value).0;
        }
        self.neighbors.extend(self.values[..self.count].iter().copied().map(Handle));
        (self.count, self.tail_count, self.asked_of_tails, self.asked_of_base) = (0, 0, 0, 0);
        Ok(())
    }
}
