//! Where a partition's replicas are, and when a write to it is durable.

use serde::{Deserialize, Serialize};
use shoal_protocol::ServerId;
use shoal_types::Epoch;

/// How many replicas a partition has, where there are that many servers.
pub const REPLICAS: usize = 3;

/// One partition's replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The servers that hold a replica. Only these answer reads.
    pub replicas: Vec<ServerId>,
    /// A replica that is being built.
    pub moving: Option<Move>,
    /// The version of the catalog's layout in which this placement last
    /// changed.
    pub placed: u64,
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

    /// Makes the replica that is being built one of the replicas.
    pub fn finish_move(&mut self) {
        self.replicas = self.future().collect();
        self.moving = None;
    }

    /// Whether a part that these servers have synced may be committed.
    pub fn is_durable(&self, stored: impl Fn(ServerId) -> bool) -> bool {
        is_majority(self.replicas.iter().copied(), &stored) && is_majority(self.future(), &stored)
    }
}

fn is_majority(servers: impl Iterator<Item = ServerId>, stored: impl Fn(ServerId) -> bool) -> bool {
    servers.map(|server| if stored(server) { 1 } else { -1 }).sum::<i32>() > 0
}
