//! Counts the hidden entries before any of a list's holes, for any epoch and time, in logarithmic time.
//!
//! Later epochs have later clocks. So if the holes are put in order of removal, those
//! that hide their entries from a read are the first so many. This is a wavelet tree over that order. Each node has a
//! range of the list's holes, and knows how many of the first so many are in its left half.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::holes::Holes;
use super::holes::NEVER;
use crate::{Epoch, Time};

/// A node of this many holes is not divided.
pub(super) const LEAF: usize = 32;

#[derive(PartialEq)]
pub(super) struct Tree {
    /// The epochs that it is for. Erased entries come first in the order, so each erasure calls for another tree.
    pub epochs: Range<Epoch>,
    /// For each hole in that order, the epoch and the time from which it hides its entry.
    order: Vec<(Epoch, Time)>,
    /// For each level, the nodes one after another. A node has a *cell* for each of its holes in that order, which counts
    /// those of the left half up to there.
    lefts: Vec<Vec<u32>>,
}

/// Where a search is, on its way down.
#[derive(Clone, Copy)]
pub(super) struct Node {
    /// Its first hole.
    pub first: usize,
    /// How many entries its holes hide.
    pub hidden: usize,
}

impl Node {
    pub fn root(hidden: usize) -> Self {
        Self { first: 0, hidden }
    }
}

pub(super) struct Level<'a> {
    cells: &'a [u32],
    /// How many holes the left half of a node has.
    half: usize,
}

impl Level<'_> {
    /// Goes to one half of a node, and returns how many hidden entries that passes over. `goes_right` gets the first
    /// hole of the right half, and how many entries the left one hides.
    #[inline(always)]
    pub fn step(&self, node: &mut Node, goes_right: impl FnOnce(usize, u64) -> bool) -> u64 {
        let (Node { first, hidden }, last) = (*node, self.cells.len() - 1);
        let (middle, cell) = (first + self.half, self.cells[(first + hidden).saturating_sub(1)]);
        let left = select_unpredictable(hidden > 0, cell as usize, 0);
        // The last node of a level may have no right half.
        let is_right = middle <= last && goes_right(middle, left as u64);
        node.first = select_unpredictable(is_right, middle, first);
        node.hidden = select_unpredictable(is_right, hidden - left, left);
        select_unpredictable(is_right, left as u64, 0)
    }
}

pub(super) fn levels(holes: usize) -> u32 {
    holes.div_ceil(LEAF).next_power_of_two().ilog2()
}

/// What a tree for reads of an epoch orders a hole by.
pub(super) fn rank(holes: &Holes, at: usize, epoch: Epoch) -> (Epoch, Time) {
    if holes.erased(at) <= epoch { (Epoch(0), Time::MIN) } else { holes.hides_from(at) }
}

impl Tree {
    /// The tree for reads of an epoch.
    pub fn new(holes: &Holes, epoch: Epoch) -> Self {
        let erasures = || (0..holes.len()).map(|at| holes.erased(at));
        let first = erasures().filter(|&it| it <= epoch).max().unwrap_or_default();
        let epochs = first..erasures().filter(|&it| it > epoch).min().unwrap_or(NEVER);

        let mut order =
            Vec::from_iter((0..holes.len()).map(|at| (rank(holes, at, epoch), at as u32)));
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
        Self { epochs, order, lefts: (0..levels(count)).rev().map(level).collect() }
    }

    /// How many entries are hidden from a read.
    pub fn hidden(&self, epoch: Epoch, until: Time) -> usize {
        self.order.partition_point(|it| it.0 <= epoch && it.1 <= until)
    }

    /// From the root down.
    #[inline(always)]
    pub fn levels(&self) -> impl Iterator<Item = Level<'_>> {
        let heights = (0..self.lefts.len()).rev();
        self.lefts.iter().zip(heights).map(|(cells, height)| Level { cells, half: LEAF << height })
    }

    /// The holes of a node that has gone through all levels.
    #[inline(always)]
    pub fn leaf(&self, node: &Node) -> Range<usize> {
        node.first..self.order.len().min(node.first + LEAF)
    }
}
