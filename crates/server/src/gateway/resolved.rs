//! The result of looking up a write's nodes, from which the write is placed, split and committed.

use std::collections::BTreeMap;

use shoal_types::{Epoch, Handle, NodeId, PartitionId, Time};

use super::fading::Fading;

/// What the directory said of a write's ids.
pub(super) struct Resolved {
    /// For each of the write's ids, its handle, unless the write may create it.
    pub found: Vec<Option<Handle>>,
    /// The nodes that the write creates unless they exist at its commit: first those that it gives a row, in its order, and then
    /// those that get zeros, ascending.
    pub created: Vec<NodeId>,
    /// How many of those get zeros.
    pub zero_rows: usize,
    /// The nodes that were found, and may be idle at the commit. Some of them may be among `created`.
    pub fading: BTreeMap<NodeId, Fading>,
    /// Each node in `created` or `fading` was looked up at this epoch or a later one.
    pub looked: Epoch,
    /// Every other node has had a row or an edge at this time or later.
    pub active_since: Time,
    /// The partition that the writer's hint names, for each node in `created` that has one.
    pub hints: BTreeMap<NodeId, PartitionId>,
}
