//! The part of the catalog that every server mirrors.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_types::{Epoch, PartitionId};

use crate::old::catalog::{Layout, Log, Placement, Time};
use crate::old::schema::Schema;

/// The catalog as of one Raft entry. All its fields are from the same moment, and a clone is cheap.
///
/// A stored part of a write may be deleted when the write began before `fence` and is not in `log`.
/// Such a write either can never commit, or is already in the checkpoints of a majority of replicas.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// How many entries have been applied. Of two states, the one with more is the later.
    pub revision: u64,
    /// Catalog time.
    pub now: Time,
    /// The catalog time of a minute ago. A write that began before this can no longer commit.
    pub fence: Time,
    /// The oldest retained epoch: earlier ones can be read only if they are pinned. It has nothing to
    /// do with the horizon of a graph's window.
    pub horizon: Epoch,
    /// Nodes imported and written, counting those that were dropped as idle since.
    pub nodes: u64,
    /// Edges imported and written, counting those that have since left the window or been merged with a
    /// repeat of the same edge.
    pub edges: u64,
    /// The roster, placement and pins, which change seldom.
    pub layout: Arc<Layout>,
    /// The writes of recent epochs.
    pub log: Log,
}

impl State {
    /// The newest epoch, which is zero until the import is committed.
    pub fn newest(&self) -> Epoch {
        self.log.newest()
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

    /// The pinned epochs, ascending and each once.
    pub fn pinned(&self) -> Vec<Epoch> {
        let mut epochs: Vec<Epoch> = self.layout.pins.values().copied().collect();
        epochs.sort_unstable();
        epochs.dedup();
        epochs
    }
}
