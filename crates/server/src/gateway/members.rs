//! Refuses new nodes while the catalog needs a member that is short of memory.
//!
//! Every member holds the catalog's log in memory, and the nodes that writes list make up most of it. A
//! member that the others cannot do without takes every entry, so that repairs, drops and other writes go
//! on. It is up to the gateways not to send it more nodes.
//!
//! A write does not wait to hear from the members. They are asked in the background while nodes are being
//! listed, and keep enough memory spare for what arrives meanwhile. Only a member that has said that it is
//! short is asked again before each write, so a refusal is never out of date.

use std::time::Duration;

use shoal_catalog::State;
use shoal_protocol::limits::MEMORY_FULL;
use shoal_protocol::{Error, ServerId};
use shoal_types::GraphId;
use tokio::time::{Instant, timeout};

use super::Gateway;
use super::room::ANSWER_TIME;
use crate::peers::messages::Reserve;
use crate::replicas::Replicas;

const ASK_EVERY: Duration = Duration::from_millis(100);

/// What a gateway has heard of the members' memory.
#[derive(Default)]
pub(super) struct Members {
    asked: Option<Instant>,
    /// A member whose last answer was that it is short.
    short: Option<ServerId>,
}

impl Gateway {
    /// Fails if no nodes are to be sent to the catalog for now.
    pub(super) async fn check_members(
        &self,
        graph: GraphId,
        deadline: Instant,
    ) -> Result<(), Error> {
        let state = self.ports().state();
        let question = || Reserve { write: self.name(&state), bytes: 0 };
        let suspect = self.members.lock().short;
        if let Some(member) = suspect {
            let patience = ANSWER_TIME.min(deadline.saturating_duration_since(Instant::now()) / 4);
            let answer = timeout(patience, shortage(&self.replicas, graph, member, question()));
            if let Ok(Some(problem)) = answer.await {
                return Err(Error::unavailable(refusal(&problem)));
            }
            self.members.lock().short.take_if(|it| *it == member);
        }
        let mut members = self.members.lock();
        if members.asked.is_none_or(|asked| asked.elapsed() >= ASK_EVERY) {
            members.asked = Some(Instant::now());
            for member in running(&self.replicas, &state) {
                let (replicas, heard) = (self.replicas.clone(), self.members.clone());
                let question = question();
                tokio::spawn(timeout(ANSWER_TIME, async move {
                    if shortage(&replicas, graph, member, question).await.is_some() {
                        heard.lock().short = Some(member);
                    }
                }));
            }
        }
        Ok(())
    }
}

/// What a member says of its memory, if that is too short for more nodes.
async fn shortage(
    replicas: &Replicas,
    graph: GraphId,
    member: ServerId,
    question: Reserve,
) -> Option<String> {
    let answer = replicas.ask(graph, member, question).await;
    answer.err().filter(|problem| problem.contains(MEMORY_FULL))
}

/// The catalog's members that are not known to be silent.
pub(super) fn running(replicas: &Replicas, state: &State) -> Vec<ServerId> {
    let addresses = replicas.ports().catalog.members();
    let heard = state.layout.roster().filter(|(_, it)| it.silent_since.is_none());
    heard.filter(|(_, it)| addresses.contains(&it.address)).map(|(id, _)| id).collect()
}

/// The message for a write that a member has refused with this `problem`.
pub(super) fn refusal(problem: &str) -> String {
    format!("nothing was written: the catalog lacks room for the new nodes on {problem}")
}
