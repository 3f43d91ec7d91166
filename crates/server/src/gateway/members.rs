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

use futures::future::join_all;
use shoal_catalog::State;
use shoal_protocol::{Error, ServerId};
use shoal_types::GraphId;
use tokio::time::{Instant, timeout};

use super::attempt::Attempt;
use super::room::ANSWER_TIME;
use super::{Gateway, Job};
use crate::peers::messages::Reserve;
use crate::replicas::Replicas;
use crate::shortage::Shortage;

const ASK_EVERY: Duration = Duration::from_millis(100);
/// Until this many nodes have been listed since the members were asked, they are asked this many times less often.
const FEW_NODES: (usize, u32) = (1000, 5);
/// The memory that each member of the catalog takes to settle one node of a write.
const SETTLING_BYTES: u64 = 128;
/// The members are not asked about less than this, which their reserves cover.
const LEAST_SETTLING_BYTES: u64 = 16 << 20;

/// What a gateway has heard of the members' memory.
#[derive(Default)]
pub(super) struct Members {
    asked: Option<Instant>,
    /// The nodes that have been listed since.
    listed: usize,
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
            if let Ok(Some(shortage @ Shortage::Full(..))) = answer.await {
                return Err(refusal(member, &shortage));
            }
            self.members.lock().short.take_if(|it| *it == member);
        }
        let mut members = self.members.lock();
        let rest = ASK_EVERY * if members.listed < FEW_NODES.0 { FEW_NODES.1 } else { 1 };
        if members.asked.is_none_or(|asked| asked.elapsed() >= rest) {
            (members.asked, members.listed) = (Some(Instant::now()), 0);
            for member in running(&self.replicas, &state) {
                let (replicas, heard) = (self.replicas.clone(), self.members.clone());
                let question = question();
                tokio::spawn(timeout(ANSWER_TIME, async move {
                    if let Some(Shortage::Full(..)) =
                        shortage(&replicas, graph, member, question).await
                    {
                        heard.lock().short = Some(member);
                    }
                }));
            }
        }
        Ok(())
    }

    /// Has the members keep the memory to settle this many of a write's nodes. Each of them must apply the
    /// catalog's log, so it cannot fall behind as a replica that lacks room does.
    pub(super) async fn reserve_at_members(
        &self,
        job: &Job,
        attempt: &mut Attempt,
        nodes: usize,
    ) -> Result<(), Error> {
        let (graph, deadline) = (job.schema.graph, job.call.deadline);
        if nodes > 0 {
            self.members.lock().listed += nodes;
            self.check_members(graph, deadline).await?;
        }
        let question = Reserve { write: attempt.write, bytes: nodes as u64 * SETTLING_BYTES };
        if question.bytes <= LEAST_SETTLING_BYTES {
            return Ok(());
        }
        let members = running(&self.replicas, &attempt.state);
        attempt.held.extend(members.iter().map(|&member| (member, question.bytes as usize)));
        // A member that has only just fallen silent must not use up the write's time.
        let patience = deadline.saturating_duration_since(Instant::now()) / 4;
        let ask = |&id| timeout(patience, shortage(&self.replicas, graph, id, question));
        let answers = join_all(Vec::from_iter(members.iter().map(ask))).await;
        let short = members.into_iter().zip(answers).filter_map(|(id, it)| Some((id, it.ok()??)));
        let worst = short.min_by_key(|(_, it)| (it.will_pass(), it.full().is_some()));
        worst.map_or(Ok(()), |(member, shortage)| Err(refusal(member, &shortage)))
    }
}

/// What a member says of its memory, if that is too short.
async fn shortage(
    replicas: &Replicas,
    graph: GraphId,
    member: ServerId,
    question: Reserve,
) -> Option<Shortage> {
    replicas.ask(graph, member, question).await.err()?.shortage().cloned()
}

/// The catalog's members that are not known to be silent.
fn running(replicas: &Replicas, state: &State) -> Vec<ServerId> {
    let addresses = replicas.ports().catalog.members();
    let heard = state.layout.roster().filter(|(_, it)| it.silent_since.is_none());
    heard.filter(|(_, it)| addresses.contains(&it.address)).map(|(id, _)| id).collect()
}

/// The error for a write that a member has refused.
fn refusal(member: ServerId, shortage: &Shortage) -> Error {
    let message = format!(
        "nothing was written: the catalog lacks room for the new nodes on server {member}: {shortage}"
    );
    match shortage {
        Shortage::Never { .. } => Error::TooLarge(message),
        _ => Error::Unavailable { partitions: Vec::new(), message, lack: shortage.lack(true) },
    }
}
