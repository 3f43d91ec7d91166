//! What one server asks of another during a restore, or when two histories meet.

use std::time::Duration;

use bytes::Bytes;
use shoal_catalog::ClusterId;
use shoal_catalog::histories::Side;
use shoal_types::GraphId;
use shoal_wire::Wire;
use tokio::time::timeout;

use crate::catalog::wire::{self, Request};
use crate::folder::ClusterIdentity;
use crate::server::Server;

/// How long a server has for a step that takes no work. One that misses it counts as silent.
pub(super) const PROMPT: Duration = Duration::from_secs(2);
/// How long a server has for a step in which it reads its files.
pub(super) const READING: Duration = Duration::from_secs(120);
pub(super) const INTERRUPTED: &str = "the restore was interrupted; try again";

/// A restore is named by a random number, which becomes the id of the cluster. Each answer is a `Result`,
/// whose error is a sentence about the server that gave it. It holds `()` unless the step says otherwise.
pub(crate) enum Step {
    /// Asks whether a restore by a server of this cluster concerns the server. The answer is a `bool`.
    IsConcerned(Option<ClusterIdentity>),
    /// Keeps the server's member out of its Raft group for a while.
    Hold(u64),
    /// Extends that, unless it has ended.
    Renew(u64),
    /// Makes that last until the outcome is known to the server at this address, which is about to make
    /// the restore.
    Seal(u64, String),
    /// Ends the hold, since the restore has failed.
    Release(u64),
    /// The answer is an `Account`.
    Account,
    /// The answer is an [`Inventory`](crate::replicas::Inventory) of what the server has of this cluster's
    /// graph, without this many of the first parts.
    Inventory(ClusterId, GraphId, usize),
    /// Gives an encoded `Brief` to the server with the chosen log, which plans the restore and perhaps
    /// makes it. The answer is a `Decision`.
    Decide(Bytes),
    /// Asks whether the server has left a restore unmade. The answer is a `bool`.
    IsUnmade,
    /// Says that the restore is made, and gives the cluster's new identity.
    Follow(ClusterIdentity),
    /// Tells the server of a history. If that is not its own, the flag has it hold its member for a while.
    /// The answer is its `Option<Side>`, which is `None` until it has caught up with some history.
    Meet(Box<Side>, bool),
    /// Says that the server's own history has stopped for this one.
    Stop(Box<Side>),
}
shoal_wire::oneof! {
    Step {
        1: Hold(1: it), 2: Renew(1: it), 3: Seal(1: a, 2: b), 4: Release(1: it), 5: Account,
        6: Inventory(1: a, 2: b, 3: c), 7: Decide(1: it), 8: IsUnmade, 9: Follow(1: it),
        10: IsConcerned(1: it), 11: Meet(1: a, 2: b), 12: Stop(1: it),
    }
}

impl Step {
    pub(super) fn request(&self) -> Request {
        Request::Restore(wire::encode(self))
    }
}

impl Server {
    /// Has a server of any history, which may be this one, take a step. The outer error means that no
    /// answer came.
    pub(super) async fn ask_step<T: Wire>(
        &self,
        address: &str,
        step: Step,
        patience: Duration,
    ) -> Result<Result<T, String>, String> {
        let request = step.request();
        match timeout(patience, self.peers.ask_anyone::<Result<T, String>>(address, &request)).await
        {
            Ok(Ok(answer)) => Ok(answer.map_err(|why| format!("{address}: {why}"))),
            Ok(Err(unanswered)) => Err(unanswered.to_string()),
            Err(_) => Err(format!("{address}: it did not answer in {patience:?}")),
        }
    }
}
