//! The nodes of one type that have been erased, in any partition.
//!
//! From the epoch of an erasure on, [holes](crate::removed) hide the entries of their edges. In earlier epochs those keep
//! their places, so that every other pick of a draw stays the same, and a read gives them as [blanks](Handle::blank). So the
//! nodes are remembered for ever. `journal/erasing.md` has the reasons.

pub(crate) mod blanks;

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::RangeInclusive;

use foldhash::quality::FixedState;

use crate::removed::sieve::Sieve;
use crate::retention::Retention;
use crate::{Epoch, Erasure, Handle, NodeId, TableId};

/// What one epoch has erased, as the replica's log keeps it.
#[derive(Hash)]
pub(crate) struct Changes {
    /// The type of the nodes.
    pub table: TableId,
    pub nodes: Vec<Handle>,
    pub ids: Vec<NodeId>,
    /// These two are as in the [`Erasure`].
    is_lean: bool,
    ageless: Vec<Handle>,
}
shoal_wire::message! { Changes { 1: table, 2: nodes, 3: ids, 1460: is_lean, 1461: ageless } }

impl From<&Erasure> for Changes {
    fn from(step: &Erasure) -> Self {
        let (nodes, ids, ageless) = (step.nodes.clone(), step.ids.clone(), step.ageless.clone());
        Self { table: step.table, nodes, ids, is_lean: step.is_lean, ageless }
    }
}

/// What the file of a type's erased nodes holds.
#[derive(Clone, Default, Hash)]
pub(crate) struct Saved {
    /// Each with the epoch that erased it, in order.
    nodes: Vec<(Handle, Epoch)>,
    /// The same for ids. One that was created anew may have been erased again.
    ids: Vec<(NodeId, Epoch)>,
    /// Those of `nodes` that are in this partition.
    own: Vec<Handle>,
    /// Whether any erasure was [lean](Erasure::is_lean). All replicas then have the rules for blanks of that release.
    is_lean: bool,
    /// Those of `nodes` that are [ageless](crate::View::ageless), in order.
    ageless: Vec<Handle>,
}
shoal_wire::message! { Saved { 1: nodes, 2: ids, 3: own, 1460: is_lean, 1461: ageless } }

pub(crate) struct Erased {
    pub saved: Saved,
    /// The last epoch that erased anything, or zero.
    pub last: Epoch,
    /// The epochs that erased a node which is not ageless, ascending.
    aged: Vec<Epoch>,
    sieve: Sieve,
    checksum: u64,
}

impl Default for Erased {
    fn default() -> Self {
        Self::new(Saved::default())
    }
}

impl Erased {
    pub fn new(mut saved: Saved) -> Self {
        saved.nodes.sort();
        saved.ids.sort();
        saved.ageless.sort();
        let epochs = saved.ids.iter().map(|it| it.1).chain(saved.nodes.iter().map(|it| it.1));
        let last = epochs.max().unwrap_or_default();
        let sieve = Sieve::new(saved.nodes.len(), saved.nodes.iter().map(|it| it.0));
        let aged = saved.nodes.iter().filter(|it| saved.ageless.binary_search(&it.0).is_err());
        let aged = Vec::from_iter(BTreeSet::from_iter(aged.map(|it| it.1)));
        let new = Self { saved, last, aged, sieve, checksum: 0 };
        Self { checksum: new.digest(), ..new }
    }

    /// These, and those that an epoch has erased. Damage to these goes on showing.
    pub fn with(&self, epoch: Epoch, new: &Changes, is_own: impl Fn(Handle) -> bool) -> Self {
        let mut all = self.saved.clone();
        all.nodes.extend(new.nodes.iter().map(|&it| (it, epoch)));
        all.ids.extend(new.ids.iter().map(|&it| (it, epoch)));
        all.own.extend(new.nodes.iter().filter(|&&it| is_own(it)));
        all.ageless.extend(&new.ageless);
        all.is_lean |= new.is_lean;
        let all = Self::new(all);
        Self { checksum: all.checksum ^ self.checksum ^ self.digest(), ..all }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.last == Epoch::default()
    }

    /// The epoch that erased a node, if any did.
    #[inline(always)]
    pub fn epoch_of(&self, node: Handle) -> Option<Epoch> {
        let nodes = self.sieve.passes(node).then_some(&self.saved.nodes)?;
        nodes.binary_search_by_key(&node, |it| it.0).ok().map(|at| nodes[at].1)
    }

    #[inline(always)]
    pub fn has(&self, node: Handle) -> bool {
        self.epoch_of(node).is_some()
    }

    /// Whether a node has been erased, and no read needs to know when it was created.
    #[inline]
    pub fn is_ageless(&self, node: Handle) -> bool {
        self.has(node) && self.saved.ageless.binary_search(&node).is_ok()
    }

    /// Whether a stripe of a relation without times may have neighbors' handles that the epochs which it `kept` needed, and
    /// that those from the `oldest` on do not. See [`Blanks::known_after`](blanks::Blanks::known_after).
    pub fn has_needless_handles(&self, kept: &Retention, oldest: Epoch) -> bool {
        let needed =
            self.aged.get(self.aged.partition_point(|&it| it <= kept.first_from(Epoch(0))));
        self.saved.is_lean && needed.is_some_and(|&it| it <= oldest)
    }

    /// Whether a node had been erased by an epoch.
    #[inline(always)]
    pub fn had(&self, node: Handle, epoch: Epoch) -> bool {
        self.epoch_of(node).is_some_and(|it| it <= epoch)
    }

    /// Whether one of these epochs erased an id.
    pub fn has_id(&self, id: NodeId, epochs: RangeInclusive<Epoch>) -> bool {
        self.first_of_id(id, *epochs.start()).is_some_and(|it| it <= *epochs.end())
    }

    /// The first epoch that erased an id, among those `from` one on.
    pub fn first_of_id(&self, id: NodeId, from: Epoch) -> Option<Epoch> {
        let ids = &self.saved.ids;
        let first = ids.get(ids.partition_point(|&it| it < (id, from)))?;
        (first.0 == id).then_some(first.1)
    }

    /// What a read gives in place of any of them.
    pub fn blank(&self) -> Handle {
        Handle::blank(self.saved.nodes.len())
    }

    /// Those that are in this partition.
    pub fn own(&self) -> &[Handle] {
        &self.saved.own
    }

    /// Whether it is unchanged in memory.
    pub fn is_intact(&self) -> bool {
        self.checksum == self.digest()
    }

    fn digest(&self) -> u64 {
        FixedState::default().hash_one((&self.saved, self.last, &self.aged, &self.sieve))
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        let Saved { nodes, ids, own, ageless, .. } = &self.saved;
        (32 * nodes.len() + 16 * ids.len() + 8 * (own.len() + ageless.len() + self.aged.len()))
            as u64
    }
}
