//! The result of looking up a write's nodes, from which the write is placed, split and committed.

use std::collections::{BTreeMap, BTreeSet};

use shoal_types::{Epoch, Handle, Node, PartitionId, Time};

use super::fading::Fading;
use super::removals::Ends;

/// What the directory said of a write's ids.
pub(super) struct Resolved {
    /// For each of the write's ids, its handle, unless the write may create it.
    pub found: Vec<Option<Handle>>,
    /// The nodes that the write creates unless they exist at its commit. First come those for which the
    /// writer gave a row, in the order of the rows, and then those that get a row of zeros, by
    /// ascending id.
    pub created: Vec<Node>,
    /// How many of those get a row of zeros.
    pub zero_rows: usize,
    /// The size of those rows.
    pub zero_bytes: usize,
    /// The nodes that were found, but may be dropped as idle before the commit. Those that the write
    /// would then create again are also in `created`.
    pub fading: BTreeMap<Node, Fading>,
    /// Each node in `created` or `fading` was looked up at this epoch or a later one.
    pub looked: Epoch,
    /// Every other node has had a row or an edge at this time or later.
    pub active_since: Time,
    /// The writer may name a node whose partition a new node should share. This has that partition, for
    /// each node in `created` that has such a hint.
    pub hints: BTreeMap<Node, PartitionId>,
    /// Those in `created` that must go to the partition of their shard, since that keeps [removals](super::removals) of their edges.
    pub with_removals: BTreeSet<Node>,
    pub removed_ends: Ends,
    /// Whether any id without a node may have been erased.
    pub has_erased: bool,
}
