//! Turns what Raft and the lifecycle know into the [`Status`] that the user sees.

use std::collections::BTreeMap;

use openraft::{Instant, LogIdOptionExt, LogIndexOptionExt, ServerState};
use tokio::time::sleep;

use crate::member::Member;
use crate::timing::{SILENCE, SLOW_RETRY};
use crate::types::{MemberId, Membership, Metrics};
use crate::{LogIndex, Role, Seat, Status, Waiting};

/// A member that lacks no more entries than this is keeping up.
const MAX_LAG_ENTRIES: u64 = 256;

/// Publishes that this server takes no part in the group, and why.
pub fn wait_because(member: &Member, why: Waiting) {
    let membership = member.store.contents().membership();
    let mut status = member.status.borrow().clone();
    status.role = Role::Waiting(why);
    status.leader = None;
    status.seats = seats(membership.membership(), |_| None);
    status.has_tried_disk = true;
    publish(member, status);
}

/// Returns once everything in memory is on the disk, and reports any failure while it retries.
pub async fn make_durable(member: &Member) {
    let mut written = member.store.sync().await;
    while let Err(error) = written {
        wait_because(member, Waiting::Disk(error.to_string()));
        sleep(SLOW_RETRY).await;
        written = member.store.rewrite().await;
    }
}

/// Publishes that this server no longer leads or knows a leader, since Raft is about to stop.
pub fn stopped_leading(member: &Member) {
    let mut status = member.status.borrow().clone();
    if status.role == Role::Leader {
        status.role = Role::Follower;
    }
    status.leader = None;
    publish(member, status);
}

/// Publishes the status that follows from Raft's metrics.
pub fn running(member: &Member, metrics: &Metrics) {
    // Raft's first metrics are blank, and would be mistaken for this member having been removed.
    if metrics.membership_config.log_id().is_none() {
        return;
    }
    let membership = metrics.membership_config.membership();
    let leads = metrics.state == ServerState::Leader;
    let hears_leader = metrics.last_leader_contact.is_some_and(|at| at.elapsed() <= SILENCE);
    let leader = if leads {
        Some(member.config.address.clone())
    } else {
        let leader = metrics.current_leader.filter(|_| hears_leader);
        leader.and_then(|id| Some(membership.get_node(&id)?.addr.clone()))
    };
    let caught_up = member.memory.lock().caught_up;
    let role = match (caught_up, membership.get_node(&metrics.id)) {
        (true, _) if leads => Role::Leader,
        (true, Some(_)) if membership.voter_ids().any(|id| id == metrics.id) => Role::Follower,
        (true, Some(_)) => Role::Learner,
        (true, None) => Role::Waiting(Waiting::NoSeat),
        (false, _) if leads || hears_leader => Role::Waiting(Waiting::CatchingUp),
        (false, _) => Role::Waiting(Waiting::NoLeader),
    };
    let seats = seats(membership, |id| leads.then(|| is_keeping_up(metrics, id)));
    let applied = LogIndex(metrics.last_applied.index().unwrap_or(0));
    publish(
        member,
        Status { role, leader, term: metrics.current_term, seats, has_tried_disk: true, applied },
    );
}

/// Whether a majority has answered this leader lately.
pub fn has_majority(metrics: &Metrics) -> bool {
    metrics.membership_config.voter_ids().eq([metrics.id])
        || metrics.last_quorum_acked.is_some_and(|at| at.elapsed() <= SILENCE)
}

/// Whether a member has answered this leader lately.
pub fn is_answering(metrics: &Metrics, id: MemberId) -> bool {
    let answered = metrics.heartbeat.as_ref().and_then(|heartbeats| *heartbeats.get(&id)?);
    id == metrics.id || answered.is_some_and(|at| at.elapsed() <= SILENCE)
}

/// Whether a member answers this leader, and holds nearly all of the log. It must hold the latest list
/// of members. With an older list, it would look for members that are gone if this leader died.
pub fn is_keeping_up(metrics: &Metrics, id: MemberId) -> bool {
    let matched = metrics.replication.as_ref().and_then(|matched| *matched.get(&id)?);
    let holds_enough = matched >= *metrics.membership_config.log_id()
        && matched.next_index() + MAX_LAG_ENTRIES >= metrics.last_log_index.next_index();
    id == metrics.id || (is_answering(metrics, id) && holds_enough)
}

/// Lists the seats, one for each address. While a seat passes from a lost disk to a new one, two
/// members share its address, and they are shown as one.
fn seats(membership: &Membership, keeping_up: impl Fn(MemberId) -> Option<bool>) -> Vec<Seat> {
    let mut seats = BTreeMap::new();
    for (id, node) in membership.nodes() {
        let voter = membership.voter_ids().any(|voter| voter == *id);
        let keeping_up = keeping_up(*id);
        let address = node.addr.clone();
        let seat = seats.entry(&node.addr).or_insert(Seat { address, voter, keeping_up });
        seat.voter |= voter;
        seat.keeping_up = seat.keeping_up.min(keeping_up);
    }
    seats.into_values().collect()
}

fn publish(member: &Member, new: Status) {
    member.status.send_if_modified(|status| {
        if (&status.role, &status.leader) != (&new.role, &new.leader) {
            match &new.role {
                Role::Waiting(why) => tracing::info!("{why}"),
                role => tracing::info!(?role, leader = new.leader, term = new.term),
            }
        }
        let changed = *status != new;
        *status = new;
        changed
    });
}
