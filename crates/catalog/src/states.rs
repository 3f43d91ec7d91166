//! The states of all of a cluster's catalogs, which a mirror follows in one stream. Each graph has a
//! catalog of its own, and one more, the *root*, has the roster and the graphs' names.

use std::collections::BTreeMap;
use std::sync::Arc;

use shoal_types::GraphId;

use crate::feed::MAX_BYTES;
use crate::{Cursor, State, Update};

/// One value for the root catalog and one for each graph's catalog, all as of the same entry.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PerCatalog<T> {
    /// The value for the root catalog, which has the roster and the graphs' names.
    pub root: T,
    /// The value for each graph's catalog.
    pub graphs: BTreeMap<GraphId, T>,
}
shoal_wire::message! { PerCatalog<T> { 1: root, 2: graphs } }

/// What every server mirrors.
pub type States = PerCatalog<Arc<State>>;
/// How far a mirror has got in each catalog.
pub type Cursors = PerCatalog<Cursor>;
/// The difference between a mirror's states and a member's. A graph that has no update here has been
/// dropped.
pub type Updates = PerCatalog<Update>;
/// A [hash](State::fingerprint) of each state.
pub type Fingerprints = PerCatalog<u64>;

impl Cursors {
    fn of(&self, graph: GraphId) -> Cursor {
        self.graphs.get(&graph).copied().unwrap_or_else(|| State::default().cursor())
    }
}

impl Updates {
    /// Shortens the updates for a mirror that has the layouts of these states. See [`Update::leave_out`].
    pub fn leave_out(&mut self, known: &States) {
        self.root.leave_out(&known.root.layout);
        for (id, update) in &mut self.graphs {
            known.graphs.get(id).inspect(|known| update.leave_out(&known.layout));
        }
    }

    /// The cursors of a mirror that was at `before` and has absorbed these updates.
    pub fn advance(&self, before: &Cursors) -> Cursors {
        let graphs = self.graphs.iter().map(|(&id, update)| (id, update.advance(before.of(id))));
        Cursors { root: self.root.advance(before.root), graphs: graphs.collect() }
    }
}

impl States {
    /// The cursors with which to ask a member for updates.
    pub fn cursors(&self) -> Cursors {
        let graphs = self.graphs.iter().map(|(&id, state)| (id, state.cursor()));
        Cursors { root: self.root.cursor(), graphs: graphs.collect() }
    }

    /// What members compare, to find out whether their states are the same.
    pub fn fingerprints(&self) -> Fingerprints {
        let graphs = self.graphs.iter().map(|(&id, state)| (id, state.fingerprint()));
        Fingerprints { root: self.root.fingerprint(), graphs: graphs.collect() }
    }

    /// Whether a mirror at `cursors` lacks anything.
    pub fn has_news_for(&self, cursors: &Cursors) -> bool {
        self.root.revision > cursors.root.revision
            || self.graphs.iter().any(|(&id, state)| state.newest() > cursors.of(id).newest)
    }

    /// The updates for a mirror at `cursors`. See [`State::update_for`].
    pub fn updates_for(&self, cursors: &Cursors) -> Option<Updates> {
        let root = self.root.update_for(cursors.root)?;
        let mut bytes_left = MAX_BYTES;
        let update = |(&id, state): (_, &Arc<State>)| {
            Some((id, state.update_within(cursors.of(id), &mut bytes_left)?))
        };
        Some(Updates { root, graphs: self.graphs.iter().map(update).collect::<Option<_>>()? })
    }

    /// Applies the updates, and returns whether every state is complete. See [`State::absorb`].
    #[must_use]
    pub fn absorb(&mut self, updates: Updates) -> bool {
        self.graphs.retain(|id, _| updates.graphs.contains_key(id));
        let mut whole = Arc::make_mut(&mut self.root).absorb(updates.root);
        for (id, update) in updates.graphs {
            whole &= Arc::make_mut(self.graphs.entry(id).or_default()).absorb(update);
        }
        whole
    }
}
