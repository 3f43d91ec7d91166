//! One attempt to store and commit a write, and the room that other servers keep for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shoal_catalog::{Receipts, State, WriteId};
use shoal_protocol::ServerId;
use shoal_types::{Epoch, GraphId};
use tokio::time::{sleep_until, timeout};

use super::Gateway;
use super::room::ANSWER_TIME;
use super::rounds::Rounds;
use crate::peers::messages::{Release, Releases};
use crate::replicas::Replicas;

/// A server is not told of the commit of parts that are smaller than this together. Applying them frees their
/// room, and a replica that does not keeps little, for a minute at most.
const LEAST_RELEASED_BYTES: usize = 16 << 10;
/// By this long after a commit, the replicas have heard of it, and the last of them has its parts.
const AFTER_COMMIT: Duration = Duration::from_secs(1);
/// The releases of the commits of this much time share a call.
const TOGETHER: Duration = Duration::from_millis(500);

/// When this is dropped, it tells the servers what became of the attempt, so that they keep no room for parts
/// that will never be applied.
pub(super) struct Attempt {
    replicas: Arc<Replicas>,
    releases: Arc<Rounds<Releases>>,
    graph: GraphId,
    /// The state by whose layout the parts are stored.
    pub state: Arc<State>,
    pub write: WriteId,
    /// The bytes for which each server is asked to keep room.
    pub held: BTreeMap<ServerId, usize>,
    pub receipts: Receipts,
    /// As [`Release::decided`], or `None` while a commit is in doubt.
    pub decided: Option<Epoch>,
}

impl Gateway {
    pub(super) fn begin_attempt(&self, graph: GraphId) -> Attempt {
        let state = self.ports().state();
        Attempt {
            replicas: self.replicas.clone(),
            releases: self.releases.clone(),
            graph,
            write: self.name(&state),
            state,
            held: BTreeMap::new(),
            receipts: Receipts::default(),
            decided: Some(Epoch(0)),
        }
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let Some(decided) = self.decided.filter(|_| !self.held.is_empty()) else { return };
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        let (replicas, rounds) = (self.replicas.clone(), self.releases.clone());
        let (graph, release) = (self.graph, Release { write: self.write, decided });
        let mut held = std::mem::take(&mut self.held);
        runtime.spawn(async move {
            if decided > Epoch(0) {
                sleep_until(rounds.next_beat(TOGETHER) + AFTER_COMMIT).await;
                // The acknowledgement may have been that of another copy of the write.
                if release.is_committed(&replicas.ports().state()) {
                    held.retain(|_, bytes| *bytes >= LEAST_RELEASED_BYTES);
                }
            }
            let calls = held
                .into_keys()
                .map(|it| rounds.join(graph, it, Releases { attempts: vec![release] }));
            timeout(ANSWER_TIME, join_all(calls)).await.ok();
        });
    }
}
