//! The entries of one list that are hidden from one read.
//!
//! A read of the newest graph finds that all holes hide their entries, and needs only their ranks. Any other looks at
//! each hole if they are few, and otherwise goes down a [`Tree`].

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::Holes;
use super::tree::{Fork, LEAF, Tree, levels};
use super::weighed::HoleWeights;
use crate::{Epoch, Time};

/// A list keeps trees for the epochs on both sides of one erasure.
const KEPT_TREES: usize = 2;
/// Up to this many ranks, comparing with each is quicker than a search.
const COMPARED: usize = 12;

/// What reads have worked out from a list's holes, for later reads.
#[derive(Default)]
pub(super) struct Derived {
    trees: Mutex<Vec<Arc<Tree>>>,
    pub weights: Mutex<Option<Arc<HoleWeights>>>,
}

impl Derived {
    pub fn of(holes: usize) -> Option<Arc<Self>> {
        (holes > 2 * LEAF).then(Arc::default)
    }

    pub fn bytes(holes: usize) -> u64 {
        holes as u64 * u64::from(16 + 4 * levels(holes))
    }

    /// No checksum covers it, so the scrub has it worked out anew.
    pub fn forget(&self) {
        self.trees.lock().clear();
        *self.weights.lock() = None;
    }

    fn tree(&self, holes: &Holes, epoch: Epoch) -> Arc<Tree> {
        let mut trees = self.trees.lock();
        let found = trees.iter().position(|it| it.epochs.contains(&epoch));
        let tree = found.map_or_else(|| Arc::new(Tree::new(holes, epoch)), |at| trees.remove(at));
        trees.insert(0, tree.clone());
        trees.truncate(KEPT_TREES);
        tree
    }
}

#[derive(Clone)]
pub(crate) struct Hidden<'a> {
    pub holes: &'a Holes,
    epoch: Epoch,
    until: Time,
    pub(super) which: Which,
}

#[derive(Clone)]
pub(super) enum Which {
    All,
    SomeOfFew,
    /// So many, in the tree's order.
    SomeOfMany(Arc<Tree>, usize),
}

impl<'a> Hidden<'a> {
    /// For a read of an epoch, as of the time `until`.
    #[inline(always)]
    pub fn new(holes: &'a Holes, epoch: Epoch, until: Time) -> Self {
        let which = match &holes.derived {
            _ if holes.hide_all(epoch, until) => Which::All,
            None => Which::SomeOfFew,
            Some(derived) => {
                let tree = derived.tree(holes, epoch);
                let hidden = tree.hidden(epoch, until);
                Which::SomeOfMany(tree, hidden)
            }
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
        self.holes.get(at).hides_from(self.epoch).is_some_and(|from| from <= self.until)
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
    use super::super::{Hole, NEVER};
    use super::*;
    use crate::{Handle, mix};

    #[test]
    fn every_read_passes_over_exactly_its_hidden_entries() {
        for count in [1, 12, 13, 64, 65, 129, 1000] {
            let mut rank = 0;
            let all = Vec::from_iter((0..count).map(|at| {
                let [gap, removed, erased] = [0, 1, 2].map(|it| mix(3 * at + it + count));
                rank += gap % 3;
                let erased = if erased % 4 == 0 { Epoch(erased % 9) } else { NEVER };
                let is_removed = erased == NEVER || gap % 2 == 0;
                Hole {
                    rank,
                    removed: if is_removed { Epoch(removed % 40 / 4) } else { NEVER },
                    erased,
                    neighbor: Handle(0),
                    is_self_loop: false,
                    removed_at: if is_removed { (removed % 40) as Time } else { Time::MAX },
                    known_at: 0,
                    ties: 0,
                }
            }));
            let holes = Holes::new(&all, true).unwrap();
            for (epoch, until) in (0..11).flat_map(|it| [-1, 7, 22, 40].map(|t| (Epoch(it), t))) {
                let hides = |&at: &usize| all[at].hides_from(epoch).is_some_and(|it| it <= until);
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
