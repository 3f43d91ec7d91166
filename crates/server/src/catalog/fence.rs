//! Keeps the members of two histories from running Raft together.
//!
//! When most members' disks are put back from images, they go on from an earlier log and commit other
//! entries under the same numbers. A member whose disk was not put back still has the lost entries. Raft
//! assumes that this cannot happen, so it would let that member win an election and overwrite acknowledged
//! writes, or would mix the two logs.
//!
//! So every Raft message says which leaders made the entries that its sender has applied. A message that
//! disagrees with the receiver's own entries is dropped. The side without a majority then gives up its log.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use shoal_catalog::States;
use shoal_protocol::proto::Envelope;
use tokio::sync::watch;
use tokio::time::Instant;
use tonic::Status;

use super::Peers;
use super::wire::{self, Newest, STALE};

/// What a Raft message says about its sender.
#[derive(Serialize, Deserialize)]
struct Past {
    /// The last revision that the sender has applied.
    revision: u64,
    /// The first revision of each of the latest leaders, and that leader's random number.
    leaders: Vec<(u64, u64)>,
    /// Whether a majority has just confirmed the sender's leader.
    has_majority: bool,
}

/// The way by which all of a member's Raft messages leave and arrive. Clones share it.
#[derive(Clone)]
pub(crate) struct Fence {
    pub(super) peers: Peers,
    pub(super) state: watch::Receiver<Arc<States>>,
    /// The last confirmation by a majority, and when it was asked for.
    pub(super) round: watch::Sender<Option<(Newest, Instant)>>,
    /// Set once this member is known to have applied entries that the majority has lost.
    pub(super) diverged: watch::Sender<bool>,
}

impl Fence {
    /// Wraps a Raft message for sending.
    pub fn seal(&self, message: Bytes) -> Envelope {
        let root = self.state.borrow().root.clone();
        let has_majority = self.round.borrow().as_ref().is_some_and(|it| it.1.elapsed() < STALE);
        let past =
            Past { revision: root.revision, leaders: root.layout.leaders.clone(), has_majority };
        Envelope { past: wire::encode(&past), ..self.peers.seal(message) }
    }

    /// Unwraps a Raft message, unless it comes from another history.
    pub fn unseal(&self, mut envelope: Envelope) -> Result<Bytes, Status> {
        let past = std::mem::take(&mut envelope.past);
        let message = self.peers.unseal(envelope, false)?;
        // An earlier release sends none.
        let Ok(past) = wire::decode::<Past>(&past) else { return Ok(message) };
        let root = self.state.borrow().root.clone();
        let shared = past.revision.min(root.revision);
        let theirs = past.leaders.iter().rfind(|&&(first, _)| first <= shared);
        if !theirs.is_some_and(|&(_, leader)| root.has_diverged(shared, leader)) {
            return Ok(message);
        }
        if past.has_majority {
            self.diverged.send_replace(true);
        }
        Err(Status::aborted("the two members hold different histories of the catalog"))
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
