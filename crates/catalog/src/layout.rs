//! Who is in the cluster and what each server holds.

use std::collections::BTreeMap;

use shoal_protocol::ServerId;
use shoal_protocol::history::Lineage;
use shoal_protocol::version::{Level, Versions};
use shoal_types::{Epoch, GraphId, PartitionId, Schema};

use crate::{ClusterId, Digest, Incarnation, Placement, Receipt, Standing, Time};

/// The part of the catalog that changes seldom: the servers, the placement of replicas and the pins.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Layout {
    /// A counter that rises with every change to the layout.
    pub version: u64,
    /// None until the cluster is founded.
    pub cluster: Option<ClusterId>,
    /// The format version that the cluster uses for its files and messages. It is set when the first
    /// server starts, and only rises.
    pub format: Option<u8>,
    /// For each [`Level`] in use, from 1 on, the graph's first epoch that has it.
    pub levels: Vec<Epoch>,
    /// The graph's first epoch after the cluster left format 11 or 12. An upgrade to format 13 did not record it.
    pub dated_from: Epoch,
    /// The identities that the cluster had before each restore, oldest first.
    pub predecessors: Vec<ClusterId>,
    /// The identities that an operator's restore has ended, each with the addresses of the servers that it
    /// reached. It is filled only in the catalog for the cluster as a whole.
    pub overruled: BTreeMap<ClusterId, Vec<String>>,
    /// The latest terms of leadership, oldest first. Each has the revision of its first Raft entry, and
    /// the random tag that its leader drew ([`Entry::leader`](crate::Entry::leader)).
    pub leaders: Vec<(u64, u64)>,
    /// The graph's history, and which leader committed each run of its epochs. This tells an epoch from
    /// one that had the same number before a restore.
    pub lineage: Lineage,
    /// The cluster's graphs by name. Each graph has a catalog of its own, in which this is empty. It is
    /// filled only in the one catalog that is for the cluster as a whole: see
    /// [`Catalogs`](crate::Catalogs).
    pub names: BTreeMap<String, GraphId>,
    /// Every server that has ever joined. Removed ones are kept, so no id is ever used for two addresses.
    pub servers: BTreeMap<ServerId, Server>,
    /// The graph, from the moment that its import is begun.
    pub graph: Option<Graph>,
    /// Whether a write has asked to remove edges of the graph.
    pub has_removals: bool,
    /// Set once nodes have been erased.
    pub erasures: Option<crate::Erasures>,
    /// The epochs that are kept by name.
    pub pins: BTreeMap<String, Epoch>,
    /// If the graph comes from a backup, the epoch that its imported files are at.
    pub restored_epoch: Option<Epoch>,
    /// When the graph was swapped out, if it is. From format version 15 on.
    pub swapped_out_at: Option<Time>,
}
shoal_wire::message! {
    Layout {
        1: version, 2: cluster, 3: format, 4: predecessors, 5: leaders, 6: lineage, 7: names,
        8: servers, 9: graph, 10: pins, 15: overruled, 80: dated_from, 220: swapped_out_at,
        1250: restored_epoch, 1270: has_removals, 1280: erasures, 1390: levels
    }
}

/// One server on the roster.
#[derive(Clone, Debug, PartialEq)]
pub struct Server {
    /// Where it is reached.
    pub address: String,
    /// The rack or other group of machines that may fail together. A server without one fails alone.
    pub zone: Option<String>,
    /// How many times it has started.
    pub incarnation: Incarnation,
    /// The format versions that the server's program supported when it last started.
    pub versions: Option<Versions>,
    /// Whether it is serving, lost (silent for so long that its replicas are rebuilt elsewhere),
    /// draining (giving up its replicas) or removed.
    pub standing: Standing,
    /// When the leader stopped hearing from it, if it has.
    pub silent_since: Option<Time>,
    /// Whether it lacks the disk or the memory for another replica.
    pub short_of_space: bool,
    /// The memory that its process can have, or zero if that is not known.
    pub memory_bytes: u64,
    /// How many replicas of this graph it has last [offered](crate::Command::Offer) to hold. Until it
    /// does, this is what the import expected.
    pub places: Option<u32>,
    /// How much it has last [said](crate::Command::SetRoomAhead) that this graph may have ahead of its clock.
    pub room_ahead: Option<u64>,
}
shoal_wire::message! {
    Server {
        1: address, 2: zone, 3: incarnation, 4: versions, 5: standing, 6: silent_since,
        7: short_of_space, 10: memory_bytes, 11: places, 450: room_ahead
    }
}

/// The graph that a catalog holds.
#[derive(Clone, Debug, PartialEq)]
pub struct Graph {
    /// Its schema.
    pub schema: Schema,
    /// A hash of the import's input and options, by which a resumed import is recognized.
    pub fingerprint: u64,
    /// Where each partition is.
    pub placements: Vec<Placement>,
    /// The digest of each partition's imported manifest. None until the import is committed.
    pub manifests: Option<Vec<Digest>>,
}
shoal_wire::message! { Graph { 1: schema, 2: fingerprint, 3: placements, 4: manifests } }

impl Server {
    /// Whether it can be given a replica or made a member of the catalog.
    pub fn is_available(&self) -> bool {
        self.standing == Standing::Serving && self.silent_since.is_none()
    }
}

impl Layout {
    /// The epoch that the graph's imported files are at. All its histories have that epoch in common.
    pub fn imported_epoch(&self) -> Epoch {
        self.restored_epoch.unwrap_or(Epoch::IMPORT)
    }

    /// Whether the cluster uses this format version, or a later one.
    pub fn uses(&self, format: u8) -> bool {
        self.format >= Some(format)
    }

    /// The level in use. Every server has it, and so has any that starts later.
    pub fn level(&self) -> Level {
        Level(self.levels.len() as u8)
    }

    /// Whether the cluster uses this level, or a higher one.
    pub fn has(&self, level: Level) -> bool {
        self.level() >= level
    }

    /// Whether an epoch of the graph has this level. Every state that has the epoch gives the same answer.
    pub fn has_at(&self, level: Level, epoch: Epoch) -> bool {
        self.has(level) && self.levels[..level.0.into()].iter().all(|&from| from <= epoch)
    }

    /// What a program of the level `own` says when it starts. That is zero if the catalog may have members of level 0.
    pub fn level_to_declare(&self, own: Level) -> Level {
        if self.format.is_some() && self.levels.is_empty() { Level(0) } else { own }
    }

    /// The random tag of the latest term of leadership.
    pub fn leader(&self) -> u64 {
        self.leaders.last().map_or(0, |&(_, leader)| leader)
    }

    /// The random tag of the leader that made this revision, unless that term has been forgotten.
    pub fn leader_at(&self, revision: u64) -> Option<u64> {
        self.leaders.iter().rfind(|&&(first, _)| first <= revision).map(|&(_, leader)| leader)
    }

    /// Where a server is reached.
    pub fn address(&self, server: ServerId) -> Option<&str> {
        self.servers.get(&server).map(|server| server.address.as_str())
    }

    /// The server at an address.
    pub fn server_at(&self, address: &str) -> Option<ServerId> {
        self.servers.iter().find(|(_, server)| server.address == address).map(|(&id, _)| id)
    }

    /// Whether a server can be given a replica or made a member of the catalog.
    pub(crate) fn is_available(&self, server: ServerId) -> bool {
        self.servers.get(&server).is_some_and(Server::is_available)
    }

    /// The zone that a server was last started in, if it was given one.
    pub fn zone(&self, server: ServerId) -> Option<&str> {
        self.servers.get(&server)?.zone.as_deref()
    }

    /// Whether two servers may fail together.
    pub(crate) fn share_a_zone(&self, one: ServerId, other: ServerId) -> bool {
        self.zone(one).is_some_and(|zone| self.zone(other) == Some(zone))
    }

    /// The servers that have not been removed.
    pub fn roster(&self) -> impl Iterator<Item = (ServerId, &Server)> {
        self.servers
            .iter()
            .map(|(&id, server)| (id, server))
            .filter(|(_, server)| server.standing != Standing::Removed)
    }

    /// The servers that should hold replicas.
    pub fn serving(&self) -> impl Iterator<Item = (ServerId, &Server)> {
        self.roster().filter(|(_, server)| server.standing == Standing::Serving)
    }

    /// The memory of the smallest server that has started.
    pub fn least_memory_bytes(&self) -> Option<u64> {
        self.roster().map(|(_, server)| server.memory_bytes).filter(|&bytes| bytes > 0).min()
    }

    /// Where each partition is; empty until an import is begun.
    pub fn placements(&self) -> &[Placement] {
        self.graph.as_ref().map_or(&[], |graph| &graph.placements)
    }

    /// The partitions of which a server has a voter or a reader, or is building one.
    pub fn kept_by(&self, server: ServerId) -> impl Iterator<Item = PartitionId> + '_ {
        let placements = (0..).map(PartitionId).zip(self.placements());
        placements
            .filter(move |(_, it)| it.is_held_by(server) || it.is_read_by(server))
            .map(|(partition, _)| partition)
    }

    /// The partitions of which a server has a voter, or is building one.
    pub fn held_by(&self, server: ServerId) -> impl Iterator<Item = PartitionId> + '_ {
        let placements = (0..).map(PartitionId).zip(self.placements());
        placements
            .filter(move |(_, placement)| placement.is_held_by(server))
            .map(|(partition, _)| partition)
    }

    /// Whether a receipt is from its server's latest start.
    pub fn is_current(&self, receipt: Receipt) -> bool {
        self.servers
            .get(&receipt.server)
            .is_some_and(|server| server.incarnation == receipt.incarnation)
    }
}
