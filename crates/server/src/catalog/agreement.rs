//! Checks that all members of the catalog have computed the same state from the same log.
//!
//! Only a bug or corrupted memory can make them differ. Raft would never notice, since it compares logs
//! and not states. So each member remembers a hash, or [fingerprint](State::fingerprint), of each of
//! its recent states, and compares its newest with the others' once a second. A member that a majority
//! contradicts halts.
//!
//! Before it halts, it may have sent its wrong state to some mirrors. So when a server's mirror says to
//! delete a replica, the server first asks the members whether they agree with that state.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shoal_catalog::{Fingerprints, State, States};
use shoal_protocol::majority;
use shoal_replication::Group;
use shoal_types::GraphId;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Peers;
use super::wire::Request;

const INTERVAL: Duration = Duration::from_secs(1);
/// How long a member has to reach a state and answer for it.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);
/// How many states are remembered. Under the heaviest load they cover eight seconds.
const REMEMBERED: usize = 1024;

/// The revision of a Raft entry, and the random number that its leader drew for its term. Together they
/// identify the whole log up to that entry, even across restores.
pub(super) type LogEnd = (u64, u64);

fn log_end(state: &State) -> LogEnd {
    (state.revision, state.layout.leader())
}

/// The fingerprints of a member's recent states, oldest first. Clones share them.
#[derive(Clone, Default)]
pub(super) struct Recent(Arc<Mutex<VecDeque<(LogEnd, Fingerprints)>>>);

impl Recent {
    pub fn note(&self, states: &States) {
        let mut recent = self.0.lock();
        if recent.len() == REMEMBERED {
            recent.pop_front();
        }
        recent.push_back((log_end(&states.root), states.fingerprints()));
    }

    pub fn at(&self, end: LogEnd) -> Option<Fingerprints> {
        self.0.lock().iter().rfind(|(at, _)| *at == end).map(|(_, found)| found.clone())
    }
}

/// Whether a majority of `members` have had this state. It is a state of the catalog of `graph`, or for
/// `None` of the root catalog, which holds the roster and the graphs' names.
pub(super) async fn is_agreed(
    peers: &Peers,
    members: &[String],
    graph: Option<GraphId>,
    state: &State,
) -> bool {
    let own = |all: Fingerprints| graph.map_or(Some(all.root), |id| all.graphs.get(&id).copied());
    of_majority(peers, members, state).await.and_then(own) == Some(state.fingerprint())
}

/// Halts this member if a majority contradicts it. It never returns.
pub(super) async fn keep_comparing(
    group: Group,
    state: watch::Receiver<Arc<States>>,
    peers: Peers,
) {
    loop {
        drop(group.watch().wait_for(|status| status.role.is_serving()).await);
        let members = Vec::from_iter(group.status().seats.into_iter().map(|seat| seat.address));
        let own = state.borrow().clone();
        if let Some(theirs) = of_majority(&peers, &members, &own.root).await
            && theirs != own.fingerprints()
        {
            group.halt(format!(
                "its state at revision {} differs from that of the other members. Please report \
                 this, keep its data folder, and start it with an empty one",
                own.root.revision
            ));
        }
        sleep(INTERVAL).await;
    }
}

/// Asks `members` for their fingerprints at the same point of the log as `state`. Returns them if a
/// majority gives the same answer.
async fn of_majority(peers: &Peers, members: &[String], state: &State) -> Option<Fingerprints> {
    let request = Request::Fingerprints(log_end(state));
    let ask = |member| timeout(PATIENCE, peers.ask::<Option<Fingerprints>>(member, &request));
    let mut answers = FuturesUnordered::from_iter(members.iter().map(String::as_str).map(ask));
    let mut heard = Vec::new();
    while let Some(answer) = answers.next().await {
        let Ok(Ok(Some(answer))) = answer else { continue };
        if heard.iter().filter(|&other| *other == answer).count() + 1 >= majority(members.len()) {
            return Some(answer);
        }
        heard.push(answer);
    }
    None
}
