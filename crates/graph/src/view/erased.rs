//! Keeps erased nodes out of what a view shows.
//!
//! From the epoch of an erasure on, holes hide its entries. In earlier epochs they keep their places, so that every
//! other pick of a draw stays the same. One that is picked is then given as [`Handle::blank`].

use super::View;
use crate::nodes::erased::Erased;
use crate::nodes::{Nodes, When};
use crate::{Damage, EdgeData, Epoch, Handle, NodeId};

impl View {
    /// Makes it show the nodes that were erased after `epoch`, as far as its own epoch and the files still have them. So all
    /// the replicas that serve one batch can agree, whichever erasures each has applied. By default it shows none.
    #[must_use]
    pub fn erased_through(self, epoch: Epoch) -> Self {
        Self { cutoff: epoch.max(self.when.epoch).max(*self.state.purging), ..self }
    }

    /// Appends every handle that each of these ids has in any readable epoch up to this one.
    pub fn lives(&self, ids: &[NodeId], lives: &mut Vec<(NodeId, Handle)>) -> Result<(), Damage> {
        let archived = self.state.archive.handles(
            ids.iter().copied(),
            self.when.epoch,
            &self.nodes().erased,
        )?;
        for &id in ids {
            let own = self.nodes().directory.handles_of(id, self.when.epoch);
            let all = own.into_iter().chain(archived.get(&id).copied());
            lives.extend(all.filter(|&it| !self.is_erased(it)).map(|it| (id, it)));
        }
        Ok(())
    }

    /// For an id that has no node here, a [blank](Handle::blank) if it has ever been erased. Its count is zero unless this
    /// epoch had the node.
    pub fn blank_of(&self, id: NodeId) -> Option<Handle> {
        let (Nodes { erased, directory, .. }, When { epoch, horizon, .. }) =
            (self.nodes(), self.when);
        erased.has_id(id, Epoch::default()..=self.cutoff).then(|| {
            let mut count = 0;
            directory.get_each(
                &[id],
                (epoch, horizon),
                |it| erased.has(it, epoch),
                |life| {
                    count = life
                        .filter(|it| self.is_erased(it.handle))
                        .map_or(0, |_| erased.count_by(self.cutoff));
                },
            );
            Handle::blank(count)
        })
    }

    /// The last epoch that its replica had applied.
    pub fn applied(&self) -> Epoch {
        self.state.applied
    }

    /// The last epoch whose erasures are being taken out of the files, or have been.
    pub fn purging(&self) -> Epoch {
        *self.state.purging
    }

    #[inline(always)]
    pub(super) fn is_erased(&self, node: Handle) -> bool {
        self.nodes().erased.has(node, self.cutoff)
    }

    /// The index of the first of some nodes that is erased.
    #[inline(always)]
    pub(super) fn first_erased(&self, nodes: &[Handle]) -> Option<usize> {
        if self.nodes().erased.is_empty() {
            return None;
        }
        nodes.iter().position(|&node| self.is_erased(node))
    }

    /// Blanks the erased ones among the entries that a read has appended, from the `first` on. If it passed over all that
    /// holes hide, there are none unless the view's epoch is before an erasure.
    pub(super) fn blank_entries(
        &self,
        (first, has_hidden): (usize, bool),
        neighbors: &mut [Handle],
        mut edges: Option<&mut EdgeData>,
    ) {
        let Some(erased) = self.erased_neighbors() else { return };
        let (count, entries) = (erased.count_by(self.cutoff), neighbors.len());
        if !has_hidden && count == erased.count_by(self.when.epoch) {
            return;
        }
        for (at, neighbor) in neighbors.iter_mut().enumerate().skip(first) {
            if erased.has(*neighbor, self.cutoff) {
                *neighbor = Handle::blank(count);
                edges.iter_mut().for_each(|edges| edges.blank(at, entries));
            }
        }
    }

    pub(super) fn erased_neighbors(&self) -> Option<&Erased> {
        let source = self.lists()?.schema.relation().source;
        let nodes = self.state.nodes.iter().find(|it| it.of_type == source)?;
        Some(&*nodes.erased).filter(|it| !it.is_empty())
    }
}
