//! Passing the lead on before a planned stop, so that nobody waits for an election timeout.
//!
//! Raft has the leader stop proposing, and its heir stand at once when it holds the whole log. That is
//! an ordinary election, only early. Two things are ours to add. Raft would let an heir stand that has
//! not caught up, so that one declines. And an heir asks for no pre-votes, which is how a candidate
//! comes to know the seals, so it knocks at each voter first.

use futures::future::join_all;
use openraft::RaftNetworkFactory;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::timeout;

use crate::member::Member;
use crate::peers::Peers;
use crate::timing::{HANDOVER, KNOCK};
use crate::types::{MemberId, Metrics, Raft, Types};
use crate::wire::Reply;
use crate::{Standing, report};

/// Returns once another member leads, or at once if this one does not or has no heir.
pub async fn give(member: &Member) {
    let Ok(raft) = member.raft() else { return };
    let metrics = raft.metrics().borrow_watched().clone();
    let leads = member.status.borrow().standing == Standing::Leader;
    let Some(heir) = heir(&metrics).filter(|_| leads) else { return };
    let mut statuses = member.status.subscribe();
    let succeeded = statuses.wait_for(|status| {
        status.leader.as_ref().is_some_and(|leader| *leader != member.config.address)
    });
    if raft.trigger().transfer_leader(heir).await.is_ok() {
        drop(timeout(HANDOVER, succeeded).await);
    }
}

/// The voter that holds most of the log, and of those the one that answered last.
fn heir(metrics: &Metrics) -> Option<MemberId> {
    let others = metrics.membership_config.voter_ids().filter(|&id| id != metrics.id);
    others.filter(|&id| report::is_keeping_up(metrics, id)).max_by_key(|id| {
        let matched = metrics.replication.as_ref().and_then(|matched| *matched.get(id)?);
        (matched, metrics.heartbeat.as_ref().and_then(|heartbeats| *heartbeats.get(id)?))
    })
}

/// Hears that the leader is giving up, whether to this member or to another.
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
        drop(timeout(KNOCK, join_all(voters.iter().map(|voter| voter.knock()))).await);
    }
    let answer = raft.handle_transfer_leader(request).await;
    answer.map(Reply::HandedOver).map_err(|error| error.to_string())
}
