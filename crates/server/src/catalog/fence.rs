//! Keeps the members of two histories from running Raft together.
//!
//! When most members' disks are restored from older images, they go on from an earlier log and commit
//! other entries under the same numbers. A member whose disk was not restored still has the lost
//! entries. Raft assumes that this cannot happen, so it would let that member win an election and
//! overwrite acknowledged writes, or would mix the two logs.
//!
//! So each leader draws a random number for its term, and every Raft message says which leaders made
//! the entries that its sender has applied. A message that disagrees with the receiver's own entries is
//! dropped. The side without a majority then sets its log aside and restarts.
//!
//! A restore stops the old group in the same place: a member that it [holds](Hold) drops every message.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use shoal_catalog::{State, States};
use shoal_protocol::proto::Envelope;
use tokio::sync::watch;
use tonic::Status;

use super::moment::Moment;
use super::wire::{self, Newest, STALE};
use super::{Hold, Peers};

/// What a Raft message says about its sender's history.
#[derive(Serialize, Deserialize)]
pub(crate) struct Past {
    /// The last revision that the sender has applied.
    revision: u64,
    /// The first revision of each of the latest leaders, and that leader's random number.
    leaders: Vec<(u64, u64)>,
    /// Whether a majority has just confirmed the sender's leader.
    has_majority: bool,
}

impl Past {
    /// Encodes this sender's history. `root` is the state of the catalog that is for the whole cluster,
    /// rather than for one graph.
    pub fn encode(root: &State, has_majority: bool) -> Bytes {
        let leaders = root.layout.leaders.clone();
        wire::encode(&Self { revision: root.revision, leaders, has_majority })
    }

    /// Returns the sender's history from a message, if that differs from the receiver's, whose state is
    /// `root`.
    pub fn if_foreign(envelope: &Envelope, root: &State) -> Option<Self> {
        let past: Self = wire::decode(&envelope.past).ok()?;
        let shared = past.revision.min(root.revision);
        let &(_, leader) = past.leaders.iter().rfind(|&&(first, _)| first <= shared)?;
        root.has_diverged(shared, leader).then_some(past)
    }

    /// The error with which a message of another history is answered.
    pub fn refusal(&self) -> Status {
        Status::aborted("the two servers hold different histories of the catalog")
    }
}

/// The Raft transport, which adds this member's history to each message that leaves, and checks that of
/// each one that arrives. Clones share it.
#[derive(Clone)]
pub(crate) struct Fence {
    pub(super) peers: Peers,
    pub(super) state: watch::Receiver<Arc<States>>,
    /// The last time that a majority confirmed the leader: what it confirmed, and when it was asked.
    pub(super) round: watch::Sender<Option<(Newest, Moment)>>,
    /// Set once this member is known to have applied entries that the majority has lost.
    pub(super) diverged: watch::Sender<bool>,
    pub(super) hold: Hold,
}

impl Fence {
    /// Wraps a Raft message for sending.
    pub fn seal(&self, message: Bytes) -> Envelope {
        let has_majority = self.round.borrow().as_ref().is_some_and(|it| it.1.elapsed() < STALE);
        let past = Past::encode(&self.state.borrow().root, has_majority);
        Envelope { past, ..self.peers.seal(message) }
    }

    /// Unwraps a Raft message, unless it comes from another history.
    pub fn unseal(&self, envelope: Envelope) -> Result<Bytes, Status> {
        self.hold.check()?;
        let foreign = Past::if_foreign(&envelope, &self.state.borrow().root);
        let message = self.peers.unseal(envelope, false)?;
        let Some(past) = foreign else { return Ok(message) };
        if past.has_majority {
            self.diverged.send_replace(true);
        }
        Err(past.refusal())
    }
}

impl shoal_replication::Transport for Fence {
    fn call(&self, address: &str, request: Bytes) -> BoxFuture<'static, io::Result<Bytes>> {
        let (fence, client) = (self.clone(), self.peers.client(address));
        let call =
            async move { fence.unseal(client?.raft(fence.seal(request)).await?.into_inner()) };
        Box::pin(async {
            call.await.map_err(|status| io::Error::other(status.message().to_owned()))
        })
    }
}
