//! The handle through which a server uses the group.
#![allow(unused_variables)]

use bytes::Bytes;
use tokio::sync::watch;

use crate::{Disk, Error, LogIndex, Standing, StateMachine, Status, Transport, Waiting};

/// How one server takes part.
#[derive(Clone, Debug)]
pub struct Config {
    /// The address at which the others reach this server. It names its seat.
    pub address: String,
    /// The addresses of the first members, the same set on every founder. A server that is not
    /// among them waits until it is added.
    pub founders: Vec<String>,
    /// A snapshot is taken, and the log before the previous one dropped, after this many entries.
    pub snapshot_every_entries: u64,
}

impl Config {
    /// The usual settings.
    pub fn new(address: impl Into<String>, founders: Vec<String>) -> Self {
        Self { address: address.into(), founders, snapshot_every_entries: 4096 }
    }
}

/// A command that was committed and applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    /// Its place in the log.
    pub index: LogIndex,
    /// What the state machine returned.
    pub reply: Bytes,
}

/// One server's end of the group. Cheap to clone.
#[derive(Clone)]
pub struct Group {
    status: watch::Sender<Status>,
}

impl Group {
    /// Starts in the background of the current runtime, and returns at once.
    pub fn start(
        config: Config,
        disk: impl Disk,
        transport: impl Transport,
        machine: impl StateMachine,
    ) -> Self {
        let standing = Standing::Waiting(Waiting::CatchingUp);
        let status =
            Status { standing, leader: None, term: 0, seats: vec![], applied: LogIndex(0) };
        Self { status: watch::Sender::new(status) }
    }

    /// Answers a request that a peer's [`Transport`] brought.
    pub async fn handle(&self, request: Bytes) -> Bytes {
        Bytes::new()
    }

    /// Commits and applies a command. Only the leader can.
    pub async fn propose(&self, command: Bytes) -> Result<Applied, Error> {
        Err(Error::Waiting(Waiting::CatchingUp))
    }

    /// Returns once a majority has confirmed, after this call began, that this server leads, and its
    /// state machine holds every command acknowledged before the call.
    pub async fn read_index(&self) -> Result<LogIndex, Error> {
        Err(Error::Waiting(Waiting::CatchingUp))
    }

    /// This server's view of the group.
    pub fn status(&self) -> Status {
        self.status.borrow().clone()
    }

    /// The same, as it changes.
    pub fn watch(&self) -> watch::Receiver<Status> {
        self.status.subscribe()
    }

    /// Sends the log to the server at `address`, without a vote.
    pub async fn add_learner(&self, address: &str) -> Result<(), Error> {
        Err(Error::Waiting(Waiting::CatchingUp))
    }

    /// Gives a learner a vote, once it has caught up.
    pub async fn promote(&self, address: &str) -> Result<(), Error> {
        Err(Error::Waiting(Waiting::CatchingUp))
    }

    /// Takes away a voter's or a learner's seat.
    pub async fn remove(&self, address: &str) -> Result<(), Error> {
        Err(Error::Waiting(Waiting::CatchingUp))
    }

    /// Moves a seat: adds `new`, waits for it to catch up, and swaps the two.
    pub async fn replace(&self, old: &str, new: &str) -> Result<(), Error> {
        Err(Error::Waiting(Waiting::CatchingUp))
    }

    /// Stops taking part.
    pub async fn shutdown(&self) {}
}
