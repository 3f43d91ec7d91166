//! The part of the catalog that every server mirrors.

use std::sync::Arc;

use shoal_protocol::history::Mark;
use shoal_protocol::status::BackupStatus;
use shoal_types::{Epoch, PartitionId, Schema, mix};

use crate::backups::{Saved, Stores};
use crate::histories::{Point, Side, Trail};
use crate::{Layout, Log, Placement, Saves, Time};

/// The catalog as of one Raft entry. All its fields are from the same moment, and a clone is cheap.
///
/// A stored part of a write may be deleted when the write began before `fence` and is not in `log`.
/// Such a write either can never commit, or is already in the checkpoints of a majority of replicas.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    /// How many entries have been applied. Of two states, the one with more is the later.
    pub revision: u64,
    /// In the root catalog, the last entry that [changed](crate::histories) any graph.
    pub last_change: Point,
    /// Catalog time.
    pub now: Time,
    /// The catalog time of a minute ago. A write that began before this can no longer commit.
    pub fence: Time,
    /// The oldest retained epoch: earlier ones can be read only if they are pinned. It has nothing to
    /// do with the horizon of a graph's window.
    pub horizon: Epoch,
    /// Nodes imported and written, counting those that were dropped as idle since.
    pub nodes: u64,
    /// Edges imported and written, counting those that have since left the window, been removed, or been merged with a
    /// repeat of the same edge.
    pub edges: u64,
    /// A hash of the records of all the epochs that were made in format 14 or later.
    pub epochs_digest: u64,
    /// The roster, placement and pins, which change seldom.
    pub layout: Arc<Layout>,
    /// The writes of recent epochs.
    pub log: Log,
    /// The saves that the replicas have been ordered to make between those epochs.
    pub saves: Saves,
    /// The newest backup.
    pub backup: Option<Saved>,
    /// All backups.
    pub stores: Stores,
}
shoal_wire::message! {
    State {
        1: revision, 2: now, 3: fence, 4: horizon, 5: nodes, 6: edges, 7: layout, 8: log, 15: saves,
        16: last_change, 80: epochs_digest, 250: backup, 420: stores
    }
}

impl State {
    /// The newest epoch, which is zero until the import is committed.
    pub fn newest(&self) -> Epoch {
        self.log.newest()
    }

    /// The newest epoch, with what identifies its history. That tells it from an epoch that had the
    /// same number before a restore.
    pub fn mark(&self) -> Mark {
        self.layout.lineage.mark(self.newest())
    }

    /// Whether this state has the epoch of a mark, with the same content and in the same history.
    pub fn holds(&self, mark: Mark) -> bool {
        let (lineage, newest) = (&self.layout.lineage, self.newest());
        // Members of every release must decide alike, and earlier ones judge so old a mark by its history alone.
        let is_contradicted = match !self.layout.uses(14) && lineage.has_forgotten(mark.branch) {
            true => mark.history != lineage.history(),
            false => lineage.contradicts(mark),
        };
        mark.epoch <= newest && !is_contradicted && !lineage.has_passed_by(mark, newest)
    }

    /// Whether this state has reached `revision`, and that entry was made by another leader than the
    /// one whose random tag is `leader`. If so, whoever gave the two numbers follows a different
    /// history.
    pub fn has_diverged(&self, revision: u64, leader: u64) -> bool {
        revision <= self.revision
            && self.layout.leader_at(revision).is_some_and(|own| own != leader)
    }

    /// Whether this is the `earlier` state, or a later one of the same history.
    pub fn continues(&self, earlier: &Self) -> bool {
        earlier.revision <= self.revision
            && !self.has_diverged(earlier.revision, earlier.layout.leader())
    }

    /// The revision, with at most this many of the latest leaders.
    pub fn trail(&self, leaders: usize) -> Trail {
        let all = &self.layout.leaders;
        Trail {
            revision: self.revision,
            leaders: all[all.len().saturating_sub(leaders)..].to_vec(),
        }
    }

    /// A state that has nothing but this trail.
    pub fn outline_of(Trail { revision, leaders }: Trail) -> Self {
        Self {
            revision,
            layout: Arc::new(Layout { leaders, ..Layout::default() }),
            ..Self::default()
        }
    }

    /// What the server at `address` knows of its history, if it knows this committed root catalog.
    pub fn side(&self, address: &str, members: Vec<String>) -> Side {
        Side {
            address: address.to_owned(),
            cluster: self.layout.cluster,
            trail: self.trail(usize::MAX),
            committed: self.revision,
            last_change: self.last_change,
            members,
            roster: self.layout.roster().map(|(_, it)| it.address.clone()).collect(),
            overruled: self.layout.overruled.clone(),
            ..Side::default()
        }
    }

    /// A hash that every member must get for the same log, whichever release it runs.
    ///
    /// Besides what was logged for each epoch it covers only counters, so it is cheap. But every change of the layout
    /// raises one of them. So if a member has ever decided a command differently from the others, its hash
    /// differs from then on.
    pub fn fingerprint(&self) -> u64 {
        let (newest, layout) = (self.newest().0, self.layout.version);
        [newest, layout, self.horizon.0, self.nodes, self.edges]
            .into_iter()
            .fold(self.epochs_digest, |hash, it| mix(hash ^ it))
    }

    /// The graph's schema, from the moment that its import is begun.
    pub fn schema(&self) -> Option<&Schema> {
        self.layout.graph.as_ref().map(|graph| &graph.schema)
    }

    /// Where a partition's replicas are.
    pub fn placement(&self, partition: PartitionId) -> Option<&Placement> {
        self.layout.placements().get(partition.index())
    }

    /// Whether an epoch is older than the retention time allows, and is not pinned.
    pub fn is_expired(&self, epoch: Epoch) -> bool {
        epoch < self.horizon && !self.layout.pins.values().any(|&pinned| pinned == epoch)
    }

    /// What the status says of the backup in each store, newest first.
    pub fn backup_statuses(&self) -> Vec<BackupStatus> {
        let mut all = Vec::from_iter(self.stores.iter());
        all.extend(self.backup.filter(|_| all.is_empty()).map(|it| ("", it)));
        all.sort_by_key(|it| std::cmp::Reverse(it.1.at));
        let status = |(store, Saved { epoch, at, follows }): (&str, _)| BackupStatus {
            epoch,
            age: self.now.since(at).as_secs_f64(),
            follows,
            store: store.into(),
        };
        all.into_iter().map(status).collect()
    }

    /// The pinned epochs, ascending and each once.
    pub fn pinned(&self) -> Vec<Epoch> {
        let mut epochs: Vec<Epoch> = self.layout.pins.values().copied().collect();
        epochs.sort_unstable();
        epochs.dedup();
        epochs
    }
}
