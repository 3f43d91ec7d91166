//! The entries of one list that are hidden from one read.
//!
//! A read of the newest graph finds that all holes hide their entries, and needs only their ranks. Any other looks at
//! each hole if they are few, and otherwise goes down a [`Tree`].

use std::hint::select_unpredictable;

use super::holes::Holes;
use super::tree::{Node, Tree};
use crate::{Epoch, Time};

/// Up to this many ranks, comparing with each is quicker than a search.
const COMPARED: usize = 12;
/// This many searches take their steps in turn, so that none waits for memory alone.
const TOGETHER: usize = 16;

#[derive(Clone, Copy)]
pub(crate) struct Hidden<'a> {
    pub holes: &'a Holes,
    epoch: Epoch,
    until: Time,
    pub(super) which: Which<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum Which<'a> {
    All,
    SomeOfFew,
    /// So many, in the tree's order.
    SomeOfMany(&'a Tree, usize),
}

impl<'a> Hidden<'a> {
    /// For a read of an epoch, as of the time `until`.
    #[inline(always)]
    pub fn new(holes: &'a Holes, epoch: Epoch, until: Time) -> Self {
        let which = match holes.hide_all(epoch, until) {
            true => Which::All,
            false => holes.tree(epoch).map_or(Which::SomeOfFew, |tree| {
                Which::SomeOfMany(tree, tree.hidden(epoch, until))
            }),
        };
        Self { holes, epoch, until, which }
    }

    /// How many entries the holes before the `end`th hide.
    #[inline(always)]
    pub fn before(&self, end: usize) -> u64 {
        let (mut first, mut passed) = (0, 0);
        match self.which {
            _ if end == 0 => {}
            Which::All => return end as u64,
            Which::SomeOfFew => {}
            Which::SomeOfMany(tree, hidden) => {
                let mut node = Node::root(hidden);
                passed =
                    tree.levels().map(|it| it.step(&mut node, |middle, _| middle <= end)).sum();
                first = node.first;
            }
        }
        passed + (first..end).filter(|&at| self.hides(at)).count() as u64
    }

    /// Turns the numbers of some entries, among those that are not hidden, into their positions.
    #[inline(always)]
    pub fn locate(&self, entries: &mut [u64]) {
        let ranks = self.holes.ranks();
        match self.which {
            Which::All if ranks.len() > COMPARED => {
                entries.chunks_mut(TOGETHER).for_each(|entries| pass_ranks(ranks, entries));
            }
            Which::All => self.pass(0..ranks.len(), entries),
            Which::SomeOfFew => self.pass((0..ranks.len()).filter(|&at| self.hides(at)), entries),
            Which::SomeOfMany(tree, hidden) => {
                entries.chunks_mut(TOGETHER).for_each(|it| self.pass_tree(tree, hidden, it));
            }
        }
    }

    /// Moves a few entries past those holes before them that are among the first `hidden` of the tree's order.
    fn pass_tree(&self, tree: &Tree, hidden: usize, entries: &mut [u64]) {
        let (ranks, mut nodes) = (self.holes.ranks(), [Node::root(hidden); TOGETHER]);
        for level in tree.levels() {
            for (node, entry) in nodes.iter_mut().zip(&mut *entries) {
                *entry +=
                    level.step(node, |middle, left| ranks[middle] + middle as u64 - left <= *entry);
            }
        }
        for (node, entry) in nodes.iter().zip(entries) {
            let leaf = tree.leaf(node);
            if node.hidden == leaf.len() {
                let first = leaf.start as u64;
                *entry += ranks[leaf].partition_point(|rank| rank + first <= *entry) as u64;
            } else if node.hidden > 0 {
                for at in leaf {
                    *entry += u64::from(self.hides(at) & (ranks[at] + at as u64 <= *entry));
                }
            }
        }
    }

    /// Moves the entries past each of some holes that comes before them.
    #[inline(always)]
    fn pass(&self, holes: impl Iterator<Item = usize>, entries: &mut [u64]) {
        for position in holes.map(|at| self.holes.position(at)) {
            entries.iter_mut().for_each(|entry| *entry += u64::from(position <= *entry));
        }
    }

    #[inline(always)]
    pub fn hides(&self, at: usize) -> bool {
        let (epoch, time) = self.holes.hides_from(at);
        ((epoch <= self.epoch) & (time <= self.until)) | (self.holes.erased(at) <= self.epoch)
    }
}

/// Moves a few entries past the holes before them, which have these ranks.
#[inline(always)]
fn pass_ranks(ranks: &[u64], entries: &mut [u64]) {
    let (mut firsts, mut left) = ([0; TOGETHER], ranks.len());
    while left > 1 {
        let half = left / 2;
        for (first, &entry) in firsts.iter_mut().zip(&*entries) {
            *first = select_unpredictable(ranks[*first + half] <= entry, *first + half, *first);
        }
        left -= half;
    }
    for (&first, entry) in firsts.iter().zip(entries) {
        *entry += first as u64 + u64::from(ranks[first] <= *entry);
    }
}

#[cfg(test)]
mod tests {
    use super::super::holes::Hole;
    use super::*;
    use crate::mix;

    #[test]
    fn every_read_passes_over_exactly_its_hidden_entries() {
        for count in [1, 12, 13, 64, 65, 129, 1000] {
            let mut rank = 0;
            let all = Vec::from_iter((0..count).map(|at| {
                let [gap, time] = [0, 1].map(|it| mix(2 * at + it + count) % 40);
                rank += gap % 3;
                let (removed, removed_at) = (Epoch(time / 4), time as Time);
                Hole { position: rank + at, removed, removed_at, ..Hole::default() }
            }));
            let holes = Holes::new(&all, true).unwrap();
            for (epoch, until) in (0..11).flat_map(|it| [-1, 7, 22, 40].map(|t| (Epoch(it), t))) {
                let hides = |&at: &usize| all[at].removed <= epoch && all[at].removed_at <= until;
                let gone =
                    Vec::from_iter((0..all.len()).filter(hides).map(|it| holes.position(it)));
                let left = (0..rank + count + 2).filter(|it| gone.binary_search(it).is_err());
                let (left, hidden) = (Vec::from_iter(left), Hidden::new(&holes, epoch, until));
                let mut found = Vec::from_iter(0..left.len() as u64);
                hidden.locate(&mut found);
                assert_eq!(found, left);
                for end in (0..all.len()).step_by(7).chain([all.len()]) {
                    assert_eq!(hidden.before(end), (0..end).filter(hides).count() as u64);
                }
            }
        }
    }
}
