//! Counts the hidden entries before any of a list's holes, for any epoch and time, in logarithmic time.
//!
//! Later epochs have later clocks. So if the holes are put in order of removal, those
//! that hide their entries from a read are the first so many. This is a wavelet tree over that order. Each node has a
//! range of the list's holes, and knows how many of the first so many are in its left half.

use std::ops::Range;

use super::holes::Holes;
use crate::{Epoch, Time};

/// A node of this many holes is not divided.
pub(super) const LEAF: usize = 32;

#[derive(PartialEq)]
pub(super) struct Tree {
    /// For each hole in that order, the epoch and the time from which it hides its entry.
    order: Vec<(Epoch, Time)>,
    /// For each level, the nodes one after another. A node has a *cell* for each of its holes in that order, which counts
    /// those of the left half up to there.
    lefts: Vec<Vec<u32>>,
}

/// A node that is being passed on the way down.
pub(super) struct Fork {
    /// The first hole of its right half.
    pub middle: usize,
    /// How many entries its left half hides.
    pub hidden: u64,
}

pub(super) fn levels(holes: usize) -> u32 {
    holes.div_ceil(LEAF).next_power_of_two().ilog2()
}

impl Tree {
    pub fn new(holes: &Holes) -> Self {
        let mut order =
            Vec::from_iter((0..holes.len()).map(|at| (holes.hides_from(at), at as u32)));
        order.sort_unstable();
        let (order, mut members): (Vec<_>, Vec<_>) = order.into_iter().unzip();
        let count = holes.len();
        let level = |height| {
            let (half, mut cells) = (LEAF << height, Vec::with_capacity(members.len()));
            for node in members.chunks_mut(2 * half) {
                let (mut left, mut right) = (0, Vec::new());
                for at in 0..node.len() {
                    if node[at] as usize & half == 0 {
                        node[left] = node[at];
                        left += 1;
                    } else {
                        right.push(node[at]);
                    }
                    cells.push(left as u32);
                }
                node[left..].copy_from_slice(&right);
            }
            cells
        };
        Self { order, lefts: (0..levels(count)).rev().map(level).collect() }
    }

    /// How many entries are hidden from a read.
    pub fn hidden(&self, epoch: Epoch, until: Time) -> usize {
        self.order.partition_point(|it| it.0 <= epoch && it.1 <= until)
    }

    /// Goes down for a read from which so many are `hidden`. Returns the holes of the leaf.
    #[inline(always)]
    pub fn descend(
        &self,
        mut hidden: usize,
        mut goes_right: impl FnMut(Fork) -> bool,
    ) -> Range<usize> {
        let (mut first, len) = (0, self.order.len());
        for (level, cells) in self.lefts.iter().enumerate() {
            let middle = first + (LEAF << (self.lefts.len() - 1 - level));
            let cell = hidden.checked_sub(1).map(|last| first + last);
            let left = cell.map_or(0, |cell| cells[cell] as usize);
            let is_right = middle < len && goes_right(Fork { middle, hidden: left as u64 });
            (first, hidden) = if is_right { (middle, hidden - left) } else { (first, left) };
        }
        first..len.min(first + LEAF)
    }
}
