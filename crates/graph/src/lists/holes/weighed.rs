//! What [`hidden`](super::hidden) does with positions, for sums of weights. It is only for lists with many holes.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::hidden::{Hidden, Which};
use super::tree::Tree;
use crate::disk::layout::Purge;
use crate::lists::weights::Units;

type Levels = Arc<Vec<Vec<Units>>>;

/// The weights of the entries that a list's holes are for.
pub(crate) struct HoleWeights {
    /// The holes that it knows. The others count as weightless.
    covers: Range<usize>,
    /// Only a purge changes a weight. So if any hole is of an erasure, this is the state that the weights are of.
    purge: Option<Purge>,
    /// For each hole, the weight of the entries before it, from an arbitrary start.
    starts: Vec<Units>,
    /// For each hole and then for the end, the weight of the holes before it.
    before: Vec<Units>,
    /// What was last [worked out](Tree::weigh) for a tree.
    levels: Mutex<Option<(Arc<Tree>, Levels)>>,
}

impl HoleWeights {
    /// For so many `holes`, given the start and the weight of each from the `first` on.
    pub fn new(
        holes: usize,
        first: usize,
        known: impl Iterator<Item = (Units, Units)>,
        purge: Option<Purge>,
    ) -> Self {
        let (mut starts, mut before, mut sum) = (vec![0; first], vec![0; first + 1], 0);
        for (start, weight) in known {
            sum += weight;
            // A reader's range may begin earlier than that of these sums.
            starts.push(start + (1 << 127));
            before.push(sum);
        }
        let covers = first..starts.len();
        starts.resize(holes, Units::MAX);
        before.resize(holes + 1, sum);
        Self { covers, purge, starts, before, levels: Mutex::default() }
    }
}

/// The hidden entries in one range of a list.
pub(crate) struct Weighed<'a> {
    hidden: Hidden<'a>,
    weights: Arc<HoleWeights>,
    levels: Option<Levels>,
    /// Where the range begins among the `starts`, and the hidden weight before that.
    origin: Units,
    earlier: Units,
    /// Their weight together.
    pub total: Units,
}

impl<'a> Hidden<'a> {
    pub fn are_many(&self) -> bool {
        self.holes.derived.is_some()
    }

    /// Weighs those among some `holes`, of which the first has this `start` in its range. It calls `read` unless their
    /// weights are known.
    pub fn weigh<E>(
        &self,
        (holes, start): (Range<usize>, Units),
        purge: Purge,
        read: impl FnOnce() -> Result<HoleWeights, E>,
    ) -> Result<Weighed<'a>, E> {
        let mut known = self.holes.derived.as_ref().expect("they are many").weights.lock();
        known.take_if(|it| {
            holes.start < it.covers.start
                || it.covers.end < holes.end
                || it.purge.is_some_and(|it| it != purge)
        });
        let weights = match &*known {
            Some(weights) => weights.clone(),
            None => known.insert(Arc::new(read()?)).clone(),
        };
        drop(known);
        let mut levels = None;
        if let Which::SomeOfMany(tree, _) = &self.which {
            let mut last = weights.levels.lock();
            last.take_if(|it| !Arc::ptr_eq(&it.0, tree));
            let weigh = || {
                (
                    tree.clone(),
                    Arc::new(tree.weigh(|at| weights.before[at + 1] - weights.before[at])),
                )
            };
            levels = Some(last.get_or_insert_with(weigh).1.clone());
        }
        let origin = weights.starts[holes.start] - start;
        let all = Weighed { hidden: self.clone(), weights, levels, origin, earlier: 0, total: 0 };
        let earlier = all.before(holes.start);
        Ok(Weighed { earlier, total: all.before(holes.end) - earlier, ..all })
    }
}

impl Weighed<'_> {
    /// Turns a point within the weight of the range's other entries into one within that of all.
    pub fn skip(&self, point: Units) -> Units {
        let (HoleWeights { starts, before, .. }, point) =
            (&*self.weights, point + self.origin - self.earlier);
        let (leaf, passed) = self.descend(|hole, passed| starts[hole] - passed <= point);
        let pass = |point, at: usize| {
            point + if starts[at] <= point { before[at + 1] - before[at] } else { 0 }
        };
        leaf.filter(|&at| self.hidden.hides(at)).fold(point + passed, pass) - self.origin
    }

    /// The weight that the holes before the `end`th hide.
    fn before(&self, end: usize) -> Units {
        let ((leaf, passed), before) = (self.descend(|hole, _| hole <= end), &self.weights.before);
        (leaf.start..end)
            .filter(|&at| self.hidden.hides(at))
            .fold(passed, |sum, at| sum + before[at + 1] - before[at])
    }

    /// Finds a few holes, and the weight that those before them hide. `goes_right` gets a hole, and that weight for it.
    fn descend(&self, goes_right: impl Fn(usize, Units) -> bool) -> (Range<usize>, Units) {
        let (Which::SomeOfMany(tree, hidden), Some(levels)) = (&self.hidden.which, &self.levels)
        else {
            let (mut low, mut high, before) = (0, self.hidden.holes.len(), &self.weights.before);
            while low + 1 < high {
                let middle = usize::midpoint(low, high);
                (low, high) =
                    if goes_right(middle, before[middle]) { (middle, high) } else { (low, middle) };
            }
            return (low..high, before[low]);
        };
        let mut passed = 0;
        let leaf = tree.descend(*hidden, |fork| {
            let left = fork.cell.map_or(0, |cell| levels[fork.level][cell]);
            let is_right = goes_right(fork.middle, passed + left);
            passed += if is_right { left } else { 0 };
            is_right
        });
        (leaf, passed)
    }
}
