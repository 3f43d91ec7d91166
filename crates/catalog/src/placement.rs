//! Where a partition's replicas are, and when a write to it is durable.
//!
//! A replica moves in two steps, and no acknowledged write is on fewer disks afterwards than before.
//! From the first step on, a write needs a majority both of the replicas as they are and of the
//! replicas as they will be. The second step waits until the new replica has on its disk every write
//! from before the first. So a move can be finished or cancelled at any moment.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_protocol::ServerId;
use shoal_types::Epoch;

/// How many replicas a partition has, where there are that many servers.
pub(crate) const REPLICAS: usize = 3;

/// One partition's replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// On different servers. Only these answer reads.
    pub replicas: Vec<ServerId>,
    /// A replica that is being built.
    pub moving: Option<Move>,
    /// The version of the layout in which this last changed.
    pub(crate) placed: u64,
}

/// A replica that is being built.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The replica that it will replace, unless the partition has too few.
    pub from: Option<ServerId>,
    /// Where it is built.
    pub to: ServerId,
    /// The newest epoch when the move began.
    pub since: Epoch,
}

impl Placement {
    /// The servers that a part is sent to: the replicas, and the one being built.
    pub fn holders(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.replicas.iter().copied().chain(self.moving.map(|moving| moving.to))
    }

    /// Whether a server has a replica, or is building one.
    pub fn is_held_by(&self, server: ServerId) -> bool {
        self.holders().any(|holder| holder == server)
    }

    /// The replicas as they will be once the move, if any, is finished.
    pub fn future(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.holders()
            .filter(|&server| self.moving.is_none_or(|moving| moving.from != Some(server)))
    }

    /// Whether a part that these servers have synced may be committed.
    pub fn is_durable(&self, stored: impl Fn(ServerId) -> bool) -> bool {
        is_majority(self.replicas.iter().copied(), &stored) && is_majority(self.future(), &stored)
    }
}

fn is_majority(servers: impl Iterator<Item = ServerId>, stored: impl Fn(ServerId) -> bool) -> bool {
    servers.map(|server| if stored(server) { 1 } else { -1 }).sum::<i32>() > 0
}

/// Places a new graph: evenly, and so that each server shares its partitions with six others.
///
/// While every server can have as many, partition `p` goes to the servers `p`, `p + 1` and `p + 3`
/// around a ring, since no two pairs of those are the same distance apart. The rest go one replica at
/// a time to whichever server suits best.
pub(crate) fn place(partitions: u32, servers: &[ServerId], version: u64) -> Vec<Placement> {
    let (partitions, count) = (partitions as usize, servers.len());
    let steps = if count > REPLICAS { &[0, 1, 3] } else { &[0, 1, 2][..count] };
    let mut load = Load::default();
    let place_one = |partition: usize| {
        let mut replicas = Vec::new();
        for step in steps {
            let server = if partition < partitions - partitions % count {
                Some(servers[(partition + step) % count])
            } else {
                load.best(servers.iter().copied(), &replicas)
            };
            if let Some(server) = server {
                load.add(server, &replicas);
                replicas.push(server);
            }
        }
        Placement { replicas, moving: None, placed: version }
    };
    (0..partitions).map(place_one).collect()
}

/// How many replicas each server has, and how many partitions each two servers share.
#[derive(Default)]
pub(crate) struct Load {
    replicas: BTreeMap<ServerId, usize>,
    shared: BTreeMap<(ServerId, ServerId), usize>,
}

impl Load {
    /// The load once every move is finished.
    pub(crate) fn after(placements: &[Placement]) -> Self {
        let mut load = Self::default();
        for placement in placements {
            let replicas: Vec<ServerId> = placement.future().collect();
            (0..replicas.len()).for_each(|index| load.add(replicas[index], &replicas[..index]));
        }
        load
    }

    fn add(&mut self, server: ServerId, beside: &[ServerId]) {
        *self.replicas.entry(server).or_default() += 1;
        for &peer in beside {
            *self.shared.entry((server.min(peer), server.max(peer))).or_default() += 1;
        }
    }

    pub(crate) fn of(&self, server: ServerId) -> usize {
        self.replicas.get(&server).copied().unwrap_or(0)
    }

    pub(crate) fn shared(&self, server: ServerId, peers: &[ServerId]) -> usize {
        peers
            .iter()
            .filter_map(|&peer| self.shared.get(&(server.min(peer), server.max(peer))))
            .sum()
    }

    /// The least loaded candidate for a replica beside these, and of those the one that shares least.
    pub(crate) fn best(
        &self,
        candidates: impl Iterator<Item = ServerId>,
        beside: &[ServerId],
    ) -> Option<ServerId> {
        let candidates = candidates.filter(|server| !beside.contains(server));
        candidates.min_by_key(|&server| (self.of(server), self.shared(server, beside)))
    }
}
