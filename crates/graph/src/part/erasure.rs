//! What a part says of the nodes that its write erases.

use crate::{Epoch, Handle, NodeId, TableId, Time};

/// A relation, a node that has a list in it, and when some entries of that list became known. In a relation without times
/// that is [`Time::MIN`], and stands for all of the list.
pub type Spot = (TableId, Handle, Time);

/// One step of an erasure. Its epoch has no other write.
///
/// The gateway has [traced](crate::View::trace) the nodes' edges, so that no replica has to search for them while writes wait.
/// If the edges are many, the first steps hide only some of those.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Erasure {
    /// The type of the nodes.
    pub table: TableId,
    /// The nodes, in any partition. Ascending.
    pub nodes: Vec<Handle>,
    /// Where this partition has entries of their edges. Ascending.
    pub spots: Vec<Spot>,
    /// Whether it is the last step, which erases the nodes themselves.
    pub is_last: bool,
    /// Their ids, in the last step.
    pub ids: Vec<NodeId>,
    /// The spots of all steps together cover the entries of this epoch. The last step finds the later ones.
    pub traced: Epoch,
}
shoal_wire::message! { Erasure { 1: table, 2: nodes, 3: spots, 4: is_last, 5: ids, 6: traced } }

impl Erasure {
    pub(crate) fn has(&self, node: Handle) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }
}
