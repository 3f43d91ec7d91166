//! The entries of one list that are hidden from one read.
//!
//! A read of the newest graph finds that all holes hide their entries, and needs only their ranks. Any other looks at
//! each hole if they are few, and otherwise goes down a [`Tree`].

use std::ops::Range;

use super::holes::Holes;
use super::tree::{Fork, Tree};
use crate::{Epoch, Time};

/// Up to this many ranks, comparing with each is quicker than a search.
const COMPARED: usize = 12;

pub(crate) struct Hidden<'a> {
    pub holes: &'a Holes,
    epoch: Epoch,
    until: Time,
    which: Which<'a>,
}

enum Which<'a> {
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
            false => holes.tree().map_or(Which::SomeOfFew, |tree| {
                Which::SomeOfMany(tree, tree.hidden(epoch, until))
            }),
        };
        Self { holes, epoch, until, which }
    }

    /// How many entries the holes before the `end`th hide.
    #[inline(always)]
    pub fn before(&self, end: usize) -> u64 {
        if matches!(self.which, Which::All) || end == 0 {
            return end as u64;
        }
        let (leaf, passed) = self.descend(|fork, _| fork.middle <= end);
        passed + (leaf.start..end).filter(|&at| self.hides(at)).count() as u64
    }

    /// Turns the numbers of some entries, among those that are not hidden, into their positions.
    #[inline(always)]
    pub fn locate(&self, entries: &mut [u64]) {
        let ranks = self.holes.ranks();
        match self.which {
            Which::All if ranks.len() > COMPARED => {
                for entry in entries {
                    *entry += ranks.partition_point(|rank| rank <= entry) as u64;
                }
            }
            Which::All => self.pass(0..ranks.len(), entries),
            Which::SomeOfFew => self.pass((0..ranks.len()).filter(|&at| self.hides(at)), entries),
            Which::SomeOfMany(..) => {
                for entry in entries.chunks_mut(1) {
                    let (leaf, passed) = self.descend(|fork, passed| {
                        self.holes.position(fork.middle) - passed <= entry[0]
                    });
                    entry[0] += passed;
                    self.pass(leaf.filter(|&at| self.hides(at)), entry);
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
        (epoch <= self.epoch) & (time <= self.until)
    }

    /// Finds a few holes, and how many entries those before them hide. `goes_right` gets that number for a fork's middle.
    #[inline(always)]
    fn descend(&self, mut goes_right: impl FnMut(&Fork, u64) -> bool) -> (Range<usize>, u64) {
        let Which::SomeOfMany(tree, hidden) = &self.which else { return (0..self.holes.len(), 0) };
        let mut passed = 0;
        let leaf = tree.descend(*hidden, |fork| {
            let is_right = goes_right(&fork, passed + fork.hidden);
            passed += if is_right { fork.hidden } else { 0 };
            is_right
        });
        (leaf, passed)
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
