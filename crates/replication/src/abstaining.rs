//! Lets a member that is short of memory fall behind, for as long as the others can do without it.
//!
//! A member holds its log and its snapshot in memory, and how fast they grow is not up to it. So one that
//! is much smaller than the others would be killed. It *abstains* instead: it declines entries and
//! snapshots, as if it were cut off, and passes on the lead. It still votes and answers heartbeats.
//!
//! The group comes first. A member that is short keeps asking the other voters how long their logs are.
//! Unless a majority without it has logs that grow, and the leader commits them, it takes whatever it is
//! sent. The group's user must therefore propose a command about twice a second.

use std::time::Duration;

use openraft::raft::AppendEntriesRequest;
use tokio::time::{Instant, sleep};

use crate::member::Member;
use crate::types::{LogId, Types};
use crate::wire::{Request, Response};
use crate::{Role, handover, trimming};

const TICK: Duration = Duration::from_millis(250);
/// The member is needed once the others' logs have not grown for this long, or nothing was committed.
const PATIENCE: Duration = Duration::from_secs(2);
/// It goes on asking the others for this long after it was last short.
const WATCHFUL: Duration = Duration::from_secs(10);
/// It passes on the lead no more often than this, since the others may be short too.
const HAND_OVER_EVERY: Duration = Duration::from_secs(60);
/// The pause after no other member took the lead.
const HAND_OVER_RETRY: Duration = Duration::from_secs(5);

/// The memory that must stay free besides the copies.
const SPARE_BYTES: u64 = 32 << 20;
/// Copies of up to this size are too small to be the cause of a shortage.
const HARMLESS_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub struct Abstention {
    last_short: Option<Instant>,
    is_needed: bool,
    /// The last entry that a leader has called committed, and when this member first heard of that.
    committed: Option<(Option<LogId>, Instant)>,
}

/// Notes how far the leader has committed. The others' logs do not always show that it is stuck, since it
/// may not count their answers yet (see `token`).
pub fn note_commit(member: &Member, request: &AppendEntriesRequest<Types>) {
    // A new leader has got nowhere until it commits an entry of its own.
    let committed = request.leader_commit.filter(|it| it.leader_id == request.vote.leader_id);
    let abstention = &mut member.memory.lock().abstention;
    match abstention.committed {
        Some((known, since)) if committed <= known => {
            abstention.is_needed |= abstention.last_short.is_some() && since.elapsed() > PATIENCE;
        }
        _ => abstention.committed = Some((committed, Instant::now())),
    }
}

/// The memory that a member takes for a moment, besides what it holds. Its next snapshot may be as large as
/// the last one and the log together, and is copied to be written.
pub fn copy_bytes(member: &Member) -> u64 {
    let contents = member.store.contents();
    let log: usize = contents.entries.values().map(trimming::bytes).sum();
    let first_part = contents.snapshot.as_ref().and_then(|it| it.state.first());
    2 * (log + first_part.map_or(0, |it| it.len())) as u64
}

/// Fails if the member is to take no more entries for now.
pub fn check_entries(member: &Member) -> Result<(), String> {
    check(member, copy_bytes(member))
}

/// Fails if the member is to take no snapshot whose first part has this size. That is decoded, and copied
/// to be written. A small one is always taken, since it frees what the member holds.
pub fn check_snapshot(member: &Member, first_part_bytes: usize) -> Result<(), String> {
    check(member, 3 * first_part_bytes as u64)
}

fn check(member: &Member, copy_bytes: u64) -> Result<(), String> {
    if is_short(member, copy_bytes) && !member.memory.lock().abstention.is_needed {
        return Err("it is short of memory".into());
    }
    Ok(())
}

fn is_short(member: &Member, copy_bytes: u64) -> bool {
    let is_short = copy_bytes > HARMLESS_BYTES
        && member.config.free_memory.is_some_and(|free| free() < copy_bytes + SPARE_BYTES);
    if is_short {
        let last = member.memory.lock().abstention.last_short.replace(Instant::now());
        if last.is_none_or(|last| last.elapsed() > WATCHFUL) {
            tracing::warn!("memory is short, so this member falls behind unless it is needed");
        }
    }
    is_short
}

/// Finds out whether a member that is short is needed, and has it pass on the lead. It never returns.
pub async fn watch(member: &Member) {
    if member.config.free_memory.is_none() {
        return std::future::pending().await;
    }
    let (mut reach, mut grown, mut next_hand_over) = (None, Instant::now(), Instant::now());
    let leads = || member.status.borrow().role == Role::Leader;
    loop {
        sleep(TICK).await;
        if leads() && Instant::now() >= next_hand_over && is_short(member, copy_bytes(member)) {
            handover::give(member).await;
            next_hand_over =
                Instant::now() + if leads() { HAND_OVER_RETRY } else { HAND_OVER_EVERY };
        }
        let last_short = member.memory.lock().abstention.last_short;
        if last_short.is_none_or(|last| last.elapsed() > WATCHFUL) {
            (reach, grown) = (None, Instant::now());
            continue;
        }
        let before = std::mem::replace(&mut reach, reach_of_others(member).await);
        let is_growing = before.is_some() && reach > before;
        // If two members are short, chance decides which of them abstains.
        let is_released = is_growing && member.random().is_multiple_of(4);
        grown = if is_growing { Instant::now() } else { grown };
        let is_stuck = reach.is_none() || grown.elapsed() > PATIENCE;
        let is_needed = &mut member.memory.lock().abstention.is_needed;
        *is_needed = is_stuck || (*is_needed && !is_released);
    }
}

/// The last entry that a majority holds without this member. `None` if too few of the others answer.
async fn reach_of_others(member: &Member) -> Option<LogId> {
    let membership = member.store.contents().membership();
    let voters = Vec::from_iter(membership.voter_ids());
    let addresses = voters.iter().filter_map(|id| Some(membership.get_node(id)?.addr.clone()));
    let answers = member.ask_all_within(Vec::from_iter(addresses), &Request::Hello, PATIENCE).await;
    let mut ends = Vec::from_iter(answers.into_values().filter_map(|answer| match answer {
        Response::Member(other) if voters.contains(&other.member) => other.last_log_id,
        _ => None,
    }));
    ends.sort_unstable();
    ends.into_iter().nth_back(voters.len() / 2)
}
