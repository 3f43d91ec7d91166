//! Where a partition's replicas are, and when a write to it is durable.
//!
//! A replica moves in two steps, and no acknowledged write ends up on fewer disks than before.
//! From the first step on, a write needs a majority both of the replicas as they are and of the
//! replicas as they will be. The second step waits until the new replica has on its disk every write
//! from before the first. So a move can be finished or cancelled at any moment.
//!
//! All of that is about the *voters*. A partition may also have [readers](crate::readers), which are sent
//! no part and count towards no majority.

use shoal_protocol::ServerId;
use shoal_types::Epoch;

/// How many replicas a partition has, where there are that many servers.
pub(crate) const REPLICAS: usize = 3;

/// One partition's replicas.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    /// The servers that hold a voter. Only these make up a majority.
    pub replicas: Vec<ServerId>,
    /// A replica that is being built.
    pub moving: Option<Move>,
    /// The [version of the catalog's layout](crate::Layout::version) in which this placement's voters
    /// last changed.
    pub(crate) placed: u64,
    /// The replicas that do not vote, oldest first. One of them may also be the target of the move.
    pub readers: Vec<Reader>,
}
shoal_wire::message! { Placement { 1: replicas, 2: moving, 3: placed, 10: readers } }

/// A replica that answers reads, and does not vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reader {
    /// Where it is.
    pub server: ServerId,
    /// Whether its server has said that it can answer.
    pub is_ready: bool,
}
shoal_wire::message! { Reader { 1: server, 2: is_ready } }

/// A replica that is being built.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    /// The replica that it will replace, unless the partition has too few.
    pub from: Option<ServerId>,
    /// Where it is built.
    pub to: ServerId,
    /// The newest epoch when the move began.
    pub since: Epoch,
}
shoal_wire::message! { Move { 1: from, 2: to, 3: since } }

impl Placement {
    pub(crate) fn new(replicas: Vec<ServerId>, placed: u64) -> Self {
        Self { replicas, moving: None, placed, readers: Vec::new() }
    }

    /// The servers that a part is sent to: the replicas, and the one being built.
    pub fn holders(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.replicas.iter().copied().chain(self.moving.map(|moving| moving.to))
    }

    /// Whether a server has a voter, or is building one.
    pub fn is_held_by(&self, server: ServerId) -> bool {
        self.holders().any(|holder| holder == server)
    }

    /// Whether a server has a reader, or is building one.
    pub fn is_read_by(&self, server: ServerId) -> bool {
        self.readers.iter().any(|reader| reader.server == server)
    }

    /// The servers that keep a replica of either kind, or are building one.
    pub fn keepers(&self) -> impl Iterator<Item = ServerId> + '_ {
        let readers = self.readers.iter().map(|reader| reader.server);
        self.holders().chain(readers.filter(|&server| !self.is_held_by(server)))
    }

    /// The readers that can answer.
    pub fn ready_readers(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.readers.iter().filter(|reader| reader.is_ready).map(|reader| reader.server)
    }

    /// The replicas as they will be once the move, if any, is finished.
    pub(crate) fn future(&self) -> impl Iterator<Item = ServerId> + '_ {
        self.holders()
            .filter(|&server| self.moving.is_none_or(|moving| moving.from != Some(server)))
    }

    /// Makes the replica that is being built one of the replicas.
    pub(crate) fn finish_move(&mut self) {
        self.replicas = self.future().collect();
        self.moving = None;
        self.readers.retain(|reader| !self.replicas.contains(&reader.server));
    }

    /// Whether a part that these servers have synced may be committed.
    pub fn is_durable(&self, stored: impl Fn(ServerId) -> bool) -> bool {
        is_majority(self.replicas.iter().copied(), &stored) && is_majority(self.future(), &stored)
    }

    /// Whether the servers that `answer` could commit writes, if it were not for the move.
    pub fn is_stopped_by_move(&self, answer: impl Fn(ServerId) -> bool) -> bool {
        is_majority(self.replicas.iter().copied(), &answer) && !self.is_durable(answer)
    }
}

fn is_majority(servers: impl Iterator<Item = ServerId>, stored: impl Fn(ServerId) -> bool) -> bool {
    servers.map(|server| if stored(server) { 1 } else { -1 }).sum::<i32>() > 0
}
