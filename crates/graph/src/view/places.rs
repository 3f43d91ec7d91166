//! What is left of the erased nodes in a [scan](View::scan), with which a loader keeps its other seeds in their places.

use super::View;
use crate::{Epoch, Handle, NodeId, ReadError, Time};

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
    /// As [`View::scan`], for a client that knows no blanks. The nodes that had been erased by this epoch have no places.
    /// Those that were erased later keep theirs, so that no node moves between two pages.
    pub fn scan_closed_up(
        &self,
        from: u64,
        limit: usize,
        nodes: &mut Vec<Handle>,
    ) -> Result<(), ReadError> {
        let gone = self.erased_places(Handle(0)).filter(|it| it.erased <= self.when.epoch);
        let (gone, first) = (Vec::from_iter(gone.map(|it| it.node)), nodes.len());
        if gone.is_empty() || !self.state.archive.is_empty() {
            return self.scan(from, limit, nodes);
        }
        // The node that is wanted first has `from` others before it, and at most all that have gone.
        let mut all = Vec::new();
        self.nodes().scan(&self.when, from, limit + gone.len(), &mut all);
        let Some(&start) = all.first() else { return Ok(()) };
        let kept = all.into_iter().filter(|it| gone.binary_search(it).is_err());
        nodes.extend(kept.skip(gone.partition_point(|&it| it < start)).take(limit));
        self.blank_nodes(&mut nodes[first..]);
        Ok(())
    }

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
