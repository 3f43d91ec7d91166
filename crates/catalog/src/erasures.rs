//! How far the servers have got with taking erased nodes out of their files.
//!
//! An erasure is a write, and hides its nodes at once. One with many edges takes several *steps*, and is *unfinished* between them. The servers later *purge* their folders of all erasures so far, and
//! each reports how far it has got. A purge is *finished* once all servers that are running have, and those include a majority
//! of every partition. Any other server is *away*, and must purge before it answers. `journal/erasing.md` has the reasons.

use std::collections::BTreeMap;
use std::sync::Arc;

use shoal_protocol::ServerId;
use shoal_types::{Epoch, NodeId, TableId};

use crate::{Digest, Incarnation, Layout, Lease, Revival, Time};

/// What is to be erased.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ErasureOrder {
    /// The type of the nodes.
    pub table: TableId,
    /// Ascending.
    pub ids: Arc<Vec<NodeId>>,
    /// Whether the ids stand for strings, which are in another graph.
    pub are_named: bool,
    /// Under one key and one digest of its `contents` it happens only once.
    pub key: String,
    /// See `key`.
    pub contents: Digest,
}

/// What a commit says of the step of an erasure that it is. Its [listing](crate::Listing) has the ids of the last step.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ErasingStep {
    /// Whether it erases the nodes, and not only some of their edges.
    pub is_last: bool,
    /// How many of the ids have a node.
    pub found: u64,
    /// How many nodes those are. An id may have had several, if idle ones are dropped.
    pub nodes: u64,
    /// Whether the ids stand for strings, which are in another graph.
    pub are_named: bool,
    /// Any step but the last has this, so that another gateway can go on.
    pub order: Option<Box<ErasureOrder>>,
}

/// What the log says of such a step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ErasedIds {
    /// The last epoch before it that erased nodes.
    pub before: Epoch,
    /// Ascending. Only the last step has any.
    pub ids: Arc<Vec<NodeId>>,
    /// As in the [`ErasingStep`].
    pub found: u64,
}

/// One erasure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Erasure {
    /// The epoch that erased its nodes, or zero for none.
    pub epoch: Epoch,
    /// When it was committed.
    pub at: Time,
}

/// The erasures whose string ids have yet to be erased from the table of those, each with its ids, in order.
pub type OwedStrings = Vec<(Epoch, Arc<Vec<NodeId>>)>;

/// The erasures of one graph.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Erasures {
    /// The last.
    pub last: Erasure,
    /// The servers purge this one, with all before it.
    pub purging: Erasure,
    /// The last that is finished.
    pub finished: Epoch,
    /// If there are later ones than `purging`, the time from which their purge may begin.
    pub due: Option<Time>,
    /// The last erasure that each server has purged, with the start of it that has said so.
    pub purged: BTreeMap<ServerId, (Incarnation, Epoch)>,
    /// See [`OwedStrings`].
    pub owed: OwedStrings,
    /// Those that have taken a step, and not yet their last. Each has only the ids that no other has erased since.
    pub unfinished: Vec<ErasureOrder>,
    /// When any of those last took a step.
    pub stepped: Time,
    /// By the contents of their erasures.
    pub leases: Vec<(Digest, Lease)>,
    /// See [`Layout::revivals`].
    pub revivals: Vec<Revival>,
}
shoal_wire::message! {
    ErasingStep { 1: is_last, 2: found, 3: nodes, 4: are_named, 1282: order }
    ErasureOrder { 1: table, 2: ids, 3: are_named, 4: key, 5: contents }
    ErasedIds { 1: before, 2: ids, 3: found }
    Erasure { 1: epoch, 2: at }
    Erasures {
        1: last, 2: purging, 3: finished, 4: due, 5: purged, 6: owed, 1282: unfinished, 283: stepped,
        1460: leases, 1461: revivals
    }
}

impl Layout {
    /// The last epoch that erased nodes, or zero.
    pub fn erased(&self) -> Epoch {
        self.erasures.as_ref().map(|it| it.last.epoch).unwrap_or_default()
    }

    /// The last erasure that the servers are to purge.
    pub fn purging(&self) -> Erasure {
        self.erasures.as_ref().map(|it| it.purging).unwrap_or_default()
    }

    /// The last erasure that is finished, or zero.
    pub fn finished_erasure(&self) -> Epoch {
        self.erasures.as_ref().map(|it| it.finished).unwrap_or_default()
    }

    /// See [`OwedStrings`].
    pub fn owed_strings(&self) -> &[(Epoch, Arc<Vec<NodeId>>)] {
        self.erasures.as_ref().map_or(&[], |it| &it.owed)
    }

    /// See [`Erasures::unfinished`].
    pub fn unfinished_erasures(&self) -> &[ErasureOrder] {
        self.erasures.as_ref().map_or(&[], |it| &it.unfinished)
    }

    /// Whether the unfinished erasures have all the ids of an order, and it has any.
    pub fn is_erasing(&self, ErasureOrder { table, ids, .. }: &ErasureOrder) -> bool {
        let others = || self.unfinished_erasures().iter().filter(|it| it.table == *table);
        !ids.is_empty() && ids.iter().all(|id| others().any(|it| it.ids.binary_search(id).is_ok()))
    }

    /// The last erasure that a server has purged. One that has started again may have an older disk, and must say so anew.
    pub fn purged_by(&self, server: ServerId) -> Epoch {
        let reported = self.erasures.as_ref().and_then(|it| it.purged.get(&server));
        let is_current =
            |it: &&(_, _)| self.is_current(crate::Receipt { server, incarnation: it.0 });
        reported.filter(is_current).map(|it| it.1).unwrap_or_default()
    }

    /// The servers that may still have files with what was erased by an epoch.
    pub fn unpurged(&self, epoch: Epoch) -> impl Iterator<Item = ServerId> {
        let started = self.roster().filter(|(_, server)| server.versions.is_some());
        started.map(|it| it.0).filter(move |&id| self.purged_by(id) < epoch)
    }
}
