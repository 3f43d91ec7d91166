//! What a part says of the nodes that its write erases.

use crate::removed::Removed;
use crate::{Epoch, Handle, NodeId, Relation, Schema, TableId, Time};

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
    /// How many entries the trace has found at the `spots`. Only the price of the step depends on it, and it may be zero.
    pub entries: u64,
    /// Whether the nodes' own lists get no holes, and a relation that merges its repeats no marks. It is set from format level 3 on.
    pub is_lean: bool,
    /// In a lean last step, those of the nodes that are [ageless](crate::View::ageless). Ascending.
    pub ageless: Vec<Handle>,
}
shoal_wire::message! {
    Erasure { 1: table, 2: nodes, 3: spots, 4: is_last, 5: ids, 6: traced, 7: entries, 1460: is_lean, 1461: ageless }
}

impl Erasure {
    pub(crate) fn has(&self, node: Handle) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }
}

/// The memory that all the steps of an erasure take on a replica.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hiding {
    /// That of the holes, which stay.
    pub lasting_bytes: u64,
    /// That of one list's holes, which each step copies that adds to them.
    pub longest_bytes: u64,
}

impl Hiding {
    /// The further memory that a step takes for each of its entries, until it has been saved.
    pub const STEP_BYTES: u64 = Removed::MATCH_COST.lasting_memory;

    /// Adds so many entries of one list, which gets no holes if it `is_bare`.
    pub fn add(&mut self, schema: &Schema, relation: &Relation, entries: u64, is_bare: bool) {
        let (of_holes, of_counts) = match schema.timed {
            None => (24, 0),
            Some(_) if relation.is_untimed => (72, 0),
            Some(_) => (48, 64),
        };
        let of_holes = if is_bare { 0 } else { of_holes };
        self.lasting_bytes += 128 + entries * (of_holes + of_counts);
        self.longest_bytes = self.longest_bytes.max(entries * of_holes);
    }
}
