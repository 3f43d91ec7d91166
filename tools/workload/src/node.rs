//! How the generators name a node.

/// A node, by the generator's own number. That number gives away the node's region, so the service
/// never sees it.
///
/// Generated nodes are `0..nodes`. One that a write creates has a number far above them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node(pub u64);
