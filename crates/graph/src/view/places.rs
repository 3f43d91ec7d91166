//! What is left of the erased nodes in a [scan](View::scan), with which a loader keeps its other seeds in their places.

use super::View;
use crate::{Epoch, Handle, NodeId, Time};

/// A node for which a scan gives a blank.
pub struct ErasedPlace {
    /// Its handle, which tells its partition and its community.
    pub node: Handle,
    /// Its integer id.
    pub id: NodeId,
    /// As in [`View::created`].
    pub created: Time,
    /// The epoch that erased it.
    pub erased: Epoch,
}

impl View {
    /// The nodes for which [`View::scan`] gives blanks, in its order, from a handle on.
    pub fn erased_places(&self, from: Handle) -> impl Iterator<Item = ErasedPlace> {
        let erased = &self.times().erased;
        let mut own = Vec::from_iter(erased.own().iter().copied().filter(|&it| it >= from));
        own.sort_unstable();
        own.dedup();
        own.into_iter().filter_map(move |node| {
            let slot = self.slot_of(node)?;
            let (id, created) = (self.nodes().slots.id(slot), self.created_at(slot));
            Some(ErasedPlace { node, id, created, erased: erased.epoch_of(node)? })
        })
    }
}
