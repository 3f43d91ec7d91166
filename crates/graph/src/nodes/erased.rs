//! The nodes of one type that have been erased, in any partition.
//!
//! They are remembered for ever, since old epochs keep their places in lists, and their slots are not reused unless
//! they go idle. `journal/erasing.md` has the reasons.

use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use foldhash::quality::FixedState;

use crate::ahead::NewEntries;
use crate::sieve::Sieve;
use crate::{EdgeData, Epoch, Handle, NodeId};

#[derive(Default)]
pub(crate) struct Erased {
    /// Each with the epoch that erased it, in order.
    nodes: Vec<(Handle, Epoch)>,
    /// The same for ids. One that was created anew may have been erased again.
    ids: Vec<(NodeId, Epoch)>,
    /// The epoch of each of `nodes`, in order of epoch.
    epochs: Vec<Epoch>,
    /// The last epoch that erased anything, or zero.
    pub last: Epoch,
    sieve: Sieve,
    checksum: u64,
}

/// What its file holds.
pub(super) struct Saved {
    pub nodes: Vec<(Handle, Epoch)>,
    pub ids: Vec<(NodeId, Epoch)>,
}
shoal_wire::message! { Saved { 1: nodes, 2: ids } }

impl Erased {
    pub(super) fn new(Saved { mut nodes, mut ids }: Saved) -> Self {
        nodes.sort();
        ids.sort();
        let mut epochs = Vec::from_iter(nodes.iter().map(|it| it.1));
        epochs.sort_unstable();
        let last = ids.iter().map(|it| it.1).chain(epochs.last().copied()).max();
        let sieve = Sieve::new(nodes.len(), nodes.iter().map(|it| it.0));
        let new = Self { nodes, ids, epochs, last: last.unwrap_or_default(), sieve, checksum: 0 };
        Self { checksum: new.digest(), ..new }
    }

    /// These, and those that an epoch has erased.
    pub(super) fn with(&self, epoch: Epoch, nodes: &[Handle], ids: &[NodeId]) -> Self {
        let mut all = self.saved();
        all.nodes.extend(nodes.iter().map(|&it| (it, epoch)));
        all.ids.extend(ids.iter().map(|&it| (it, epoch)));
        Self::new(all)
    }

    pub(super) fn saved(&self) -> Saved {
        Saved { nodes: self.nodes.clone(), ids: self.ids.clone() }
    }

    pub fn is_empty(&self) -> bool {
        self.last == Epoch::default()
    }

    /// The epoch that erased a node, if any did.
    #[inline(always)]
    pub fn epoch_of(&self, node: Handle) -> Option<Epoch> {
        if !self.sieve.passes(node) {
            return None;
        }
        self.nodes.binary_search_by_key(&node, |it| it.0).ok().map(|at| self.nodes[at].1)
    }

    /// Whether a node had been erased by an epoch.
    #[inline(always)]
    pub fn has(&self, node: Handle, by: Epoch) -> bool {
        self.epoch_of(node).is_some_and(|it| it <= by)
    }

    /// Whether one of these epochs erased an id.
    pub fn has_id(&self, id: NodeId, epochs: RangeInclusive<Epoch>) -> bool {
        let first = self.ids.partition_point(|&it| it < (id, *epochs.start()));
        self.ids.get(first).is_some_and(|&it| it <= (id, *epochs.end()))
    }

    /// How many nodes had been erased by an epoch.
    pub fn count_by(&self, epoch: Epoch) -> usize {
        self.epochs.partition_point(|&it| it <= epoch)
    }

    /// The nodes that these epochs erased, in order.
    pub fn within(&self, epochs: RangeInclusive<Epoch>) -> impl Iterator<Item = Handle> {
        self.nodes.iter().filter(move |it| epochs.contains(&it.1)).map(|it| it.0)
    }

    pub fn is_intact(&self) -> bool {
        (self.nodes.is_empty() && self.ids.is_empty()) || self.checksum == self.digest()
    }

    fn digest(&self) -> u64 {
        let Self { nodes, ids, epochs, last, sieve, .. } = self;
        FixedState::default().hash_one((nodes, ids, epochs, last, sieve))
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        (40 * self.nodes.len() + 16 * self.ids.len()) as u64
    }
}

/// Says what is stored in place of the entries of one relation that some epochs erased.
///
/// Such an entry is *blank*. It keeps its place, the time at which it became known, and whether it is a self-loop, on
/// which counts and searches depend. Its id and attributes are zeros, and its neighbor says nothing about the edge.
#[derive(Clone)]
pub(crate) struct Blanks<'a> {
    /// Among the nodes that have the lists, and among their neighbors.
    pub owners: &'a Erased,
    pub neighbors: &'a Erased,
    pub epochs: RangeInclusive<Epoch>,
}

impl Blanks<'_> {
    /// The neighbor that an entry in the list of `own` gets, if the entry is to be blank. It takes no more bytes. In a
    /// list that can still be read it is an erased node too, and that is how a read knows the entry.
    #[inline(always)]
    pub fn neighbor(&self, own: Handle, neighbor: Handle) -> Option<Handle> {
        let is_in = |all: &Erased, it| all.epoch_of(it).is_some_and(|it| self.epochs.contains(&it));
        let other = if is_in(self.owners, own) {
            Some(Handle((own == Handle(0)).into()))
        } else if is_in(self.neighbors, neighbor) {
            self.neighbors.within(Epoch::default()..=*self.epochs.end()).find(|&it| it != own)
        } else {
            return None;
        };
        if neighbor == own { Some(own) } else { other }
    }

    /// Blanks some entries, given the handle of the node in each slot.
    pub fn apply(&self, entries: &mut NewEntries, handle_of: impl Fn(u32) -> Handle) {
        let NewEntries { lists, neighbors, edges } = entries;
        for (at, (&slot, neighbor)) in lists.iter().zip(neighbors).enumerate() {
            if let Some(other) = self.neighbor(handle_of(slot), *neighbor) {
                *neighbor = other;
                edges.blank(at, lists.len());
            }
        }
    }
}

impl EdgeData {
    /// Makes the values of one of so many entries those of a [blank](Blanks) one.
    pub(crate) fn blank(&mut self, at: usize, entries: usize) {
        let width = self.attrs.len() / entries;
        self.attrs[at * width..][..width].fill(0);
        self.ids.get_mut(at).into_iter().for_each(|id| *id = 0);
        self.known_at.get(at).into_iter().for_each(|&known| self.times[at] = known);
    }
}
