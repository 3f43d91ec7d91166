//! Removed edges and erased nodes, as `docs/removing.md` and `docs/erasing.md` describe them.
//!
//! The tables of nodes and edges still only grow. These notes say which of them a read must pass over.

use rustc_hash::FxHashMap;

use crate::timed::Refused;

/// Names the edges between two nodes, or the one among them that has this id.
pub type Removal = (i64, i64, Option<i64>);

/// How a read treats the erasures after its epoch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hindsight {
    /// It heeds those up to this epoch.
    pub through: u64,
    /// It leaves their nodes out, in place of failing.
    pub allow_erased: bool,
}

/// The removals of one relation, by the edges' ends.
#[derive(Clone, Default)]
pub(crate) struct Removals(FxHashMap<[u32; 2], Vec<(Moment, Option<i64>)>>);

/// When a removal was made.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub epoch: u64,
    /// Reads as of earlier times do not heed it.
    pub clock: i64,
    /// How many edges there were.
    pub edges: usize,
}

impl Removals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, ends: [u32; 2], e_id: Option<i64>, moment: Moment) {
        self.0.entry(ends).or_default().push((moment, e_id));
    }

    /// Whether the edge with this number, these ends and this id is hidden at an epoch, as of a time if there is one.
    pub fn hide(
        &self,
        (edge, ends, e_id): (usize, [u32; 2], Option<&i64>),
        epoch: u64,
        time: Option<i64>,
    ) -> bool {
        self.0.get(&ends).into_iter().flatten().any(|(made, named)| {
            let is_due = made.epoch <= epoch && time.is_none_or(|time| made.clock <= time);
            is_due && edge < made.edges && named.is_none_or(|named| Some(&named) == e_id)
        })
    }

    /// Takes note that the first so many edges are gone, and the others renumbered.
    pub fn forget(&mut self, edges: usize) {
        self.0.values_mut().flatten().for_each(|it| it.0.edges = it.0.edges.saturating_sub(edges));
    }
}

/// The erased nodes of one type. An id that is written again gets a new number.
#[derive(Clone, Default)]
pub(crate) struct Erasures {
    epochs: FxHashMap<u32, u64>,
    /// The numbers that each id has had, in order.
    numbers: FxHashMap<i64, Vec<u32>>,
}

impl Erasures {
    pub fn is_empty(&self) -> bool {
        self.epochs.is_empty()
    }

    pub fn add(&mut self, id: i64, node: u32, epoch: u64) {
        self.epochs.insert(node, epoch);
        self.numbers.entry(id).or_default().push(node);
    }

    /// Whether a node had been erased by an epoch.
    #[inline]
    pub fn has(&self, node: u32, epoch: u64) -> bool {
        self.epochs.get(&node).is_some_and(|&it| it <= epoch)
    }

    /// The first node with this id that was erased after an epoch.
    pub fn after(&self, id: i64, epoch: u64) -> Option<u32> {
        self.numbers.get(&id)?.iter().copied().find(|&node| !self.has(node, epoch))
    }

    /// Whether a batch keeps a node of its epoch that it has reached.
    #[inline]
    pub fn spare(&self, node: u32, hindsight: Hindsight) -> Result<bool, Refused> {
        match self.has(node, hindsight.through) {
            true if !hindsight.allow_erased => Err(Refused::Erased),
            is_erased => Ok(!is_erased),
        }
    }
}
