//! What [`hidden`](super::hidden) does with positions, for sums of weights. It is only for lists with many holes.
//!
//! A hole does not store its entry's weight, which an erasure would have to destroy. So a read looks up the weights of
//! all of a list's holes, and they are kept for later reads of the same holes and the same files.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use super::hidden::{Hidden, Which};
use super::holes::{Holes, TREES};
use super::tree::{LEAF, Node, levels, rank};
use crate::Epoch;
use crate::lists::weights::Units;

/// The weights of one list's holes, as the last two reads that needed others found them. So a pin and the newest
/// graph do not displace each other.
#[derive(Default)]
pub(crate) struct Kept(Mutex<[Option<Arc<HoleWeights>>; 2]>);

/// The weights of the entries that a list's holes are for.
pub(crate) struct HoleWeights {
    /// The holes that it knows. The others count as weightless.
    covers: Range<usize>,
    /// Stands for the files that it was read from. A weight changes only if those are replaced.
    files: u64,
    /// For each hole, the weight of the entries before it, from an arbitrary start.
    starts: Sums,
    /// For each hole and then for the end, the weight of the holes before it.
    before: Sums,
    /// For each [tree](super::tree), its first epoch, and for each cell the weight of the holes that it counts.
    cells: [OnceLock<(Epoch, Sums)>; TREES],
}

/// Numbers that count as used memory until they are dropped.
struct Sums {
    all: Box<[Units]>,
    checksum: u64,
    used: Arc<AtomicU64>,
}

impl Sums {
    fn new(all: Vec<Units>, used: &Arc<AtomicU64>) -> Self {
        used.fetch_add(all.as_bytes().len() as u64, Relaxed);
        Self { checksum: xxh3_64(all.as_bytes()), all: all.into(), used: used.clone() }
    }
}

impl Drop for Sums {
    fn drop(&mut self) {
        self.used.fetch_sub(self.all.as_bytes().len() as u64, Relaxed);
    }
}

impl Kept {
    pub(super) fn forget_if_damaged(&self) {
        let is_damaged = |it: &mut Arc<HoleWeights>| {
            let mut all = [&it.starts, &it.before]
                .into_iter()
                .chain(it.cells.iter().filter_map(|it| Some(&it.get()?.1)));
            all.any(|it| xxh3_64(it.all.as_bytes()) != it.checksum)
        };
        self.0.lock().iter_mut().for_each(|it| drop(it.take_if(is_damaged)));
    }
}

impl HoleWeights {
    /// For so many `holes`, given the start and the weight of each from the `first` on. Its memory counts as `used`.
    pub fn new(
        (holes, first): (usize, usize),
        known: impl Iterator<Item = (Units, Units)>,
        files: u64,
        used: &Arc<AtomicU64>,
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
        let [starts, before] = [starts, before].map(|it| Sums::new(it, used));
        Self { covers, files, starts, before, cells: Default::default() }
    }

    #[inline(always)]
    fn of(&self, hole: usize) -> Units {
        self.before.all[hole + 1] - self.before.all[hole]
    }

    /// Level by level, from the root down.
    fn cells(&self, holes: &Holes, epoch: Epoch) -> &[Units] {
        let make = || {
            let mut members = Vec::from_iter(0..holes.len());
            members.sort_by_key(|&at| rank(holes, at, epoch));
            let mut cells = Vec::with_capacity(levels(holes.len()) as usize * holes.len());
            for half in (0..levels(holes.len())).rev().map(|height| LEAF << height) {
                for node in members.chunks_mut(2 * half) {
                    let mut sum = 0;
                    cells.extend(node.iter().map(|&at| {
                        sum += if at & half == 0 { self.of(at) } else { 0 };
                        sum
                    }));
                    node.sort_by_key(|at| at & half);
                }
            }
            (epoch, Sums::new(cells, &self.before.used))
        };
        let own = self.cells.iter().map(|it| it.get_or_init(make)).find(|it| it.0 == epoch);
        &own.expect("there are as many as trees").1.all
    }
}

/// The hidden entries in one range of a list.
pub(crate) struct Weighed<'a> {
    hidden: Hidden<'a>,
    weights: Arc<HoleWeights>,
    /// Where the range begins among the `starts`, and the hidden weight before that.
    origin: Units,
    earlier: Units,
}

impl<'a> Hidden<'a> {
    /// Whether [`Hidden::weigh`] can take them. Otherwise a read must go through them one by one.
    pub fn can_be_weighed(&self) -> bool {
        self.holes.weights().is_some() && !matches!(self.which, Which::SomeOfFew)
    }

    /// Weighs those among some `holes`, of which the first has this `start` in its range. It calls `read` unless their
    /// weights are known from these `files`.
    pub fn weigh<E>(
        &self,
        (holes, start): (&Range<usize>, Units),
        files: u64,
        read: impl FnOnce() -> Result<HoleWeights, E>,
    ) -> Result<Weighed<'a>, E> {
        let has_all = |it: &&Arc<HoleWeights>| {
            it.files == files
                && it.covers.contains(&holes.start)
                && (holes.end <= it.covers.end
                    || self.before(it.covers.end) == self.before(holes.end))
        };
        let mut kept = self.holes.weights().expect("they are many").0.lock();
        let weights = match kept.iter().flatten().find(has_all) {
            Some(weights) => weights.clone(),
            None => {
                let other = kept[0].take().filter(|it| it.files == files);
                *kept = [None, other];
                kept[0].insert(Arc::new(read()?)).clone()
            }
        };
        drop(kept);
        let origin = weights.starts.all[holes.start] - start;
        let all = Weighed { hidden: *self, weights, origin, earlier: 0 };
        Ok(Weighed { earlier: all.before(holes.start), ..all })
    }
}

impl Weighed<'_> {
    /// Turns a point within the weight of the range's other entries into one within that of all.
    pub fn skip(&self, point: Units) -> Units {
        let (starts, point) = (&self.weights.starts.all, point + self.origin - self.earlier);
        let (leaf, passed) = self.descend(|hole, passed| starts[hole] - passed <= point);
        let pass =
            |point, at: usize| point + if starts[at] <= point { self.weights.of(at) } else { 0 };
        leaf.filter(|&at| self.hidden.hides(at)).fold(point + passed, pass) - self.origin
    }

    /// The weight that the range's holes before the list's `end`th hide.
    pub fn before(&self, end: usize) -> Units {
        let (leaf, passed) = self.descend(|hole, _| hole <= end);
        let rest = (leaf.start..end).filter(|&at| self.hidden.hides(at));
        rest.fold(passed, |sum, at| sum + self.weights.of(at)) - self.earlier
    }

    /// Finds a few holes, and the weight that those before them hide. `goes_right` gets a hole, and that weight for it.
    #[inline(always)]
    fn descend(&self, goes_right: impl Fn(usize, Units) -> bool) -> (Range<usize>, Units) {
        let holes = self.hidden.holes;
        let Which::SomeOfMany(tree, hidden) = self.hidden.which else {
            let (mut low, mut left, before) = (0, holes.len(), &self.weights.before.all);
            while left > 1 {
                let middle = low + left / 2;
                low = std::hint::select_unpredictable(
                    goes_right(middle, before[middle]),
                    middle,
                    low,
                );
                left -= left / 2;
            }
            return (low..low + 1, before[low]);
        };
        let (mut node, mut passed) = (Node::root(hidden), 0);
        for (level, cells) in
            tree.levels().zip(self.weights.cells(holes, tree.epochs.start).chunks(holes.len()))
        {
            let Node { first, hidden } = node;
            let left = if hidden > 0 { cells[first + hidden - 1] } else { 0 };
            level.step(&mut node, |middle, _| goes_right(middle, passed + left));
            passed += if node.first > first { left } else { 0 };
        }
        (tree.leaf(&node), passed)
    }
}
