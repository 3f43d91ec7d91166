//! How each server keeps its read-only copy of the catalog, its *mirror*, up to date.
//!
//! The mirror sends a [`Cursor`] that says what it has, and any member replies with an [`Update`] that
//! holds the difference. Updates carry state rather than commands. So a mirror decides nothing itself,
//! and does not need the large table of recent writes' keys. It can switch to another member at any
//! time, and catches up in the same way however far behind it is.
//!
//! Every server gets every update, so an update must not grow with the cluster. It has only the servers and
//! placements that have changed, and a mirror works out for itself which partitions a cut of the log concerns.

use std::collections::BTreeMap;
use std::sync::Arc;

use shoal_types::{Epoch, PartitionId};

use crate::backups::{Saved, Stores};
use crate::histories::Point;
use crate::{EpochRecord, Layout, Placement, SaveRecord, State, Time};

/// No further epoch is added to an update that already has this many writes.
const MAX_WRITES: usize = 5_000;
/// Nor is one added once the epochs in a message, of all graphs together, have this many bytes. A write's
/// record grows with its partitions and its new nodes, and a message must stay far below its own limit.
pub(crate) const MAX_BYTES: usize = 4 << 20;

/// What a mirror has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// Its [`State::revision`].
    pub revision: u64,
    /// The [random tag](Layout::leader) of the leader that made that revision.
    pub leader: u64,
    /// The end of its log.
    pub newest: Epoch,
    layout: u64,
    base: Epoch,
}
shoal_wire::message! { Cursor { 1: revision, 2: leader, 3: newest, 4: layout, 5: base } }

/// The difference between a mirror's state and a member's.
#[derive(Clone, Debug)]
pub struct Update {
    revision: u64,
    last_change: Point,
    now: Time,
    fence: Time,
    horizon: Epoch,
    nodes: u64,
    edges: u64,
    epochs_digest: u64,
    layout: Option<Arc<Layout>>,
    /// If this is set, it has the placements that have changed. `layout` then has none, no manifests, and only the
    /// servers that have changed.
    moved: Option<Vec<(PartitionId, Placement)>>,
    base: Epoch,
    last_cut: Option<Arc<BTreeMap<PartitionId, Epoch>>>,
    records: Vec<Arc<EpochRecord>>,
    newest: Epoch,
    saves: (u64, Vec<Arc<SaveRecord>>),
    backup: Option<Saved>,
    stores: Stores,
}
shoal_wire::message! {
    Update {
        1: revision, 2: now, 3: fence, 4: horizon, 5: nodes, 6: edges, 7: layout, 8: base,
        9: last_cut, 10: records, 11: newest, 12: moved, 15: saves, 16: last_change, 80: epochs_digest,
        250: backup, 420: stores
    }
}

impl Update {
    /// Leaves out what has not changed since `known`, which must be the layout that the mirror has.
    pub fn leave_out(&mut self, known: &Layout) {
        let Some(layout) = self.layout.as_mut().filter(|_| self.moved.is_none()) else { return };
        let outline =
            |it: &Layout| it.graph.as_ref().map(|it| (it.placements.len(), it.manifests.clone()));
        let keeps_servers = known.servers.keys().all(|id| layout.servers.contains_key(id));
        if !keeps_servers || outline(layout) != outline(known) {
            return;
        }
        let (layout, mut moved) = (Arc::make_mut(layout), Vec::new());
        layout.servers.retain(|id, server| known.servers.get(id) != Some(server));
        if let Some(graph) = &mut layout.graph {
            let placements = (0..).map(PartitionId).zip(graph.placements.drain(..));
            moved.extend(placements.filter(|(at, new)| known.placements()[at.index()] != *new));
            graph.manifests = None;
        }
        self.moved = Some(moved);
    }

    /// The cursor of a mirror that was at `before` and has absorbed this update.
    pub fn advance(&self, before: Cursor) -> Cursor {
        let newest =
            self.records.last().map_or(before.newest.max(self.base), |record| record.epoch);
        let layout = self.layout.as_ref().map_or(before.layout, |layout| layout.version);
        let leader = self.layout.as_ref().map_or(before.leader, |layout| layout.leader());
        Cursor { revision: self.revision, leader, newest, layout, base: self.base }
    }
}

impl State {
    /// The cursor with which to ask a member for updates.
    pub fn cursor(&self) -> Cursor {
        Cursor {
            revision: self.revision,
            leader: self.layout.leader(),
            layout: self.layout.version,
            base: self.log.base,
            newest: self.newest(),
        }
    }

    /// The update for a mirror at `cursor`. If the mirror is far behind, this is only the first part of
    /// what it lacks. None if the mirror is ahead, or follows another history.
    pub fn update_for(&self, cursor: Cursor) -> Option<Update> {
        self.update_within(cursor, &mut { MAX_BYTES })
    }

    /// The same, with epochs only while some of `bytes_left` remains. Their size is taken off it.
    pub(crate) fn update_within(&self, cursor: Cursor, bytes_left: &mut usize) -> Option<Update> {
        let mut writes = 0;
        let fits = |record: &&Arc<EpochRecord>| {
            let room = writes < MAX_WRITES && *bytes_left > 0;
            if room {
                let bytes = shoal_wire::encode(*record).len();
                writes += record.writes.len();
                *bytes_left = bytes_left.saturating_sub(bytes);
            }
            room
        };
        // The mirror can keep its own table of removed epochs, unless it never had them or the log has gaps.
        let needs_table = cursor.newest < self.log.base || self.log.thinned() > self.log.base;
        let follows =
            cursor.revision <= self.revision && !self.has_diverged(cursor.revision, cursor.leader);
        follows.then(|| Update {
            revision: self.revision,
            last_change: self.last_change,
            now: self.now,
            fence: self.fence,
            horizon: self.horizon,
            nodes: self.nodes,
            edges: self.edges,
            epochs_digest: self.epochs_digest,
            layout: (cursor.layout != self.layout.version).then(|| self.layout.clone()),
            moved: None,
            base: self.log.base,
            last_cut: needs_table.then(|| self.log.last_cut.clone()),
            records: self.log.after(cursor.newest).take_while(fits).cloned().collect(),
            saves: self.saves.update_for(cursor.revision),
            newest: self.newest(),
            backup: self.backup,
            stores: self.stores.clone(),
        })
    }

    /// Applies the update that answered this state's cursor, and returns whether the state is complete.
    ///
    /// A mirror that is far behind gets the log in several updates. Until the last of them, its state
    /// is incomplete and nothing may use it.
    #[must_use]
    pub fn absorb(&mut self, update: Update) -> bool {
        let Update {
            revision,
            last_change,
            now,
            fence,
            horizon,
            nodes,
            edges,
            epochs_digest,
            layout,
            moved,
            base,
            last_cut,
            records,
            newest,
            saves,
            backup,
            stores,
        } = update;
        self.saves.absorb(saves);
        (self.revision, self.now, self.fence, self.horizon) = (revision, now, fence, horizon);
        (self.nodes, self.edges, self.last_change) = (nodes, edges, last_change);
        (self.epochs_digest, self.backup, self.stores) = (epochs_digest, backup, stores);
        if let Some(mut layout) = layout {
            moved
                .into_iter()
                .for_each(|moved| fill_in(Arc::make_mut(&mut layout), moved, &self.layout));
            self.layout = layout;
        }
        let is_cut = last_cut.as_ref().is_some_and(|it| *it != self.log.last_cut);
        while self.log.records.front().is_some_and(|record| record.epoch <= base) {
            match last_cut {
                Some(_) => drop(self.log.records.pop_front()),
                None => self.log.cut(self.layout.placements().len() as u32),
            }
        }
        if let Some(last_cut) = last_cut {
            self.log.last_cut = last_cut;
        }
        self.log.base = self.log.base.max(base);
        let thinned = self.log.thinned();
        for record in records {
            if (self.newest().next()..=self.newest().max(thinned).next()).contains(&record.epoch) {
                self.log.records.push_back(record);
            }
        }
        if is_cut {
            self.thin_log();
        }
        self.newest() == newest
    }
}

/// Undoes [`Update::leave_out`].
fn fill_in(layout: &mut Layout, moved: Vec<(PartitionId, Placement)>, known: &Layout) {
    let changed = std::mem::replace(&mut layout.servers, known.servers.clone());
    layout.servers.extend(changed);
    if let Some((graph, known)) = layout.graph.as_mut().zip(known.graph.as_ref()) {
        (graph.placements, graph.manifests) = (known.placements.clone(), known.manifests.clone());
        for (partition, placement) in moved {
            if let Some(old) = graph.placements.get_mut(partition.index()) {
                *old = placement;
            }
        }
    }
}
