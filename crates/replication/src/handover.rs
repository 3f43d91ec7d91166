//! Passes the lead to another member before a planned stop, so that nobody waits for an election timeout.
//!
//! In Raft the leader stops proposing, and its successor starts an election as soon as it has the whole
//! log. This module adds two things. A successor that has not caught up since its own restart declines.
//! And the successor pings each voter first. A vote counts only if the candidate already knew the
//! voter's [token](crate::token), a random number that changes after a restart. A candidate usually
//! learns it from the pre-vote, which a successor skips.

use futures::future::join_all;
use openraft::RaftNetworkFactory;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::timeout;

use crate::member::{Member, Raft};
use crate::network::Peers;
use crate::timing::{HANDOVER, PING};
use crate::types::{MemberId, Metrics, Types};
use crate::wire::Reply;
use crate::{Role, report};

/// Returns once another member leads, or at once if this one does not or has no successor. The members at the
/// addresses in `last_resorts` are chosen only if there is no other.
pub async fn give(member: &Member, last_resorts: &[String]) {
    let Ok(raft) = member.raft() else { return };
    let metrics = raft.metrics().borrow_watched().clone();
    let leads = member.status.borrow().role == Role::Leader;
    let Some(successor) = successor(&metrics, last_resorts).filter(|_| leads) else { return };
    let mut statuses = member.status.subscribe();
    let succeeded = statuses.wait_for(|status| {
        status.leader.as_ref().is_some_and(|leader| *leader != member.config.address)
    });
    if raft.trigger().transfer_leader(successor).await.is_ok() {
        drop(timeout(HANDOVER, succeeded).await);
    }
}

/// The voter that holds most of the log, and of those the one that answered last.
fn successor(metrics: &Metrics, last_resorts: &[String]) -> Option<MemberId> {
    let others = metrics.membership_config.voter_ids().filter(|&id| id != metrics.id);
    others.filter(|&id| report::is_keeping_up(metrics, id)).max_by_key(|id| {
        let matched = metrics.replication.as_ref().and_then(|matched| *matched.get(id)?);
        let node = metrics.membership_config.get_node(id);
        let is_preferred = node.is_some_and(|node| !last_resorts.contains(&node.addr));
        (
            is_preferred,
            matched,
            metrics.heartbeat.as_ref().and_then(|heartbeats| *heartbeats.get(id)?),
        )
    })
}

/// Handles the leader's notice that it is handing over, to this member or to another.
pub async fn take(
    mut peers: Peers,
    raft: &Raft,
    request: TransferLeaderRequest<Types>,
) -> Result<Reply, String> {
    if *request.to_node_id() == peers.own_id {
        if !raft.runtime_config().is_elect_enabled() {
            return Err("it has not caught up".into());
        }
        let (membership, mut voters) = (peers.member.store.contents().membership(), Vec::new());
        for (&id, node) in membership.nodes() {
            if id != peers.own_id && membership.voter_ids().any(|voter| voter == id) {
                voters.push(peers.new_client(id, node).await);
            }
        }
        drop(timeout(PING, join_all(voters.iter().map(|voter| voter.ping()))).await);
    }
    let answer = raft.handle_transfer_leader(request).await;
    answer.map(Reply::HandedOver).map_err(|error| error.to_string())
}
