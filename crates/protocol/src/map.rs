//! The *map* that a client reads by: the cluster's servers, and where each partition's replicas are.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use shoal_types::{Epoch, PartitionId, Schema};

use crate::history::Lineage;

/// A server's name in the roster.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ServerId(pub u32);
shoal_wire::newtype! { ServerId(u32) }

impl ServerId {
    /// The order in which servers become gateways, or replace a silent one. It is a hash and not the order of the
    /// ids, since servers with neighboring ids often fail together.
    pub fn rank(self) -> u64 {
        shoal_types::mix(!u64::from(self.0))
    }
}

impl fmt::Display for ServerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The cluster's servers, and which of them hold each partition. A stale map can slow a read but
/// never make it wrong: a server answers only for the replicas that it holds, and sends a newer map
/// to any client that has an older one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClusterMap {
    /// Rises whenever anything below changes. It is zero if the server that sent the map has not yet
    /// heard from the catalog.
    pub version: u64,
    /// `None` until an import has committed.
    pub schema: Option<Schema>,
    /// Which history the graph's epochs belong to.
    pub lineage: Lineage,
    /// The newest epoch when the map was made. It may rise while the version stays the same.
    pub newest: Epoch,
    /// The address of each server.
    pub servers: BTreeMap<ServerId, String>,
    /// For each partition, the replicas that count towards its majority: not those still being built.
    pub placement: Vec<Vec<ServerId>>,
    /// For each partition, the replicas that answer reads too, but count towards no majority.
    pub readers: Vec<Vec<ServerId>>,
    /// Always true. Without it, a client of the last release asks for the rows of one table at a time.
    pub mixes_tables: bool,
    /// The first epoch that has the rules for times of format 13, in which no node has neighbors before it exists. It is
    /// [`Self::UNDATED`] while the cluster uses an earlier format.
    pub dated_from: Option<Epoch>,
    /// The servers that [call the roll](crate::reads::Witness) of the voters for a read.
    pub tellers: Vec<ServerId>,
    /// The level that the cluster uses.
    pub level: crate::version::Level,
    /// The last epoch that erased nodes, or zero.
    pub erased: Epoch,
}
shoal_wire::message! {
    ClusterMap {
        1: version, 2: schema, 3: lineage, 4: servers, 5: placement, 6: newest, 10: readers,
        11: tellers, 30: mixes_tables, 80: dated_from, 390: level, 1280: erased
    }
}

impl ClusterMap {
    /// See [`Self::dated_from`].
    pub const UNDATED: Epoch = Epoch(u64::MAX);

    /// The servers that can answer for a partition: its voters, and then its readers.
    pub fn answerers(&self, partition: PartitionId) -> impl Iterator<Item = ServerId> + Clone {
        let readers = self.readers.get(partition.index()).into_iter().flatten();
        self.replicas(partition).iter().chain(readers).copied()
    }

    /// The servers that vote in a partition.
    pub fn replicas(&self, partition: PartitionId) -> &[ServerId] {
        self.placement.get(partition.index()).map_or(&[], Vec::as_slice)
    }
}

/// The size of a majority of `of` replicas.
pub fn majority(of: usize) -> usize {
    of / 2 + 1
}
