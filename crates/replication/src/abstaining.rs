//! Lets a member that is short of memory fall behind, for as long as the others can do without it.
//!
//! A member holds its log and its snapshot in memory, and how fast they grow is not up to it. So one that
//! is much smaller than the others would be killed. It *abstains* instead: it declines entries and
//! snapshots, as if it were cut off, and passes on the lead. It still votes and answers heartbeats.
//!
//! The group comes first. A member that is short keeps asking the other voters how long their logs are.
//! Unless a majority without it has logs that grow, and the leader commits them, it takes whatever it is
//! sent. The group's user must therefore propose a command about twice a second. If the member has fallen
//! far behind by then, the leader sends it a new snapshot in place of the entries.
//!
//! Such a member is *overburdened*, unless there are enough others with room that could take its place. It
//! then shortens its log (see `trimming`), and the group's user should hold back the large commands that
//! can wait.

use std::time::Duration;

use openraft::raft::AppendEntriesRequest;
use tokio::time::{Instant, sleep};

use crate::member::Member;
use crate::room::{Abstention, Shortfall, copy_bytes, shortfall};
use crate::types::{LogId, Types};
use crate::wire::{MemberState, Request, Response};
use crate::{Role, handover};

const TICK: Duration = Duration::from_millis(250);
/// The member is needed once the others' logs have not grown for this long, or nothing was committed.
const PATIENCE: Duration = Duration::from_secs(2);
/// It goes on asking the others for this long after it was last short.
const WATCHFUL: Duration = Duration::from_secs(10);
/// It passes on the lead no more often than this, since the others may be short too.
const HAND_OVER_EVERY: Duration = Duration::from_secs(60);
/// The pause after no other member took the lead.
const HAND_OVER_RETRY: Duration = Duration::from_secs(5);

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

/// Fails if the member is to take no more entries for now. Otherwise it returns whether it is short.
pub fn check_entries(member: &Member) -> Result<bool, String> {
    check(member, copy_bytes(&member.store))
}

/// Fails if the member is to take no snapshot whose first part has this size. That is decoded, and copied
/// to be written. A small one is always taken, since it frees what the member holds.
pub fn check_snapshot(member: &Member, first_part_bytes: usize) -> Result<(), String> {
    check(member, 3 * first_part_bytes as u64).map(drop)
}

fn check(member: &Member, copy_bytes: u64) -> Result<bool, String> {
    let is_short = is_short(member, copy_bytes);
    if is_short && !member.memory.lock().abstention.is_needed {
        return Err("it is short of memory".into());
    }
    Ok(is_short)
}

/// If the member is overburdened, what it lacks and for how long the group has relied on it.
pub fn burden(member: &Member) -> Option<(Shortfall, Duration)> {
    let since = member.memory.lock().abstention.relied_on_since?;
    Some((shortfall(&member.config, copy_bytes(&member.store))?, since.elapsed()))
}

fn is_short(member: &Member, copy_bytes: u64) -> bool {
    let is_short = shortfall(&member.config, copy_bytes).is_some();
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
    let (mut of_all, mut of_roomy) = (Reach::unknown(), Reach::unknown());
    let mut next_hand_over = Instant::now();
    let leads = || member.status.borrow().role == Role::Leader;
    loop {
        sleep(TICK).await;
        if leads()
            && is_short(member, copy_bytes(&member.store))
            && Instant::now() >= next_hand_over
        {
            handover::give(member, &[]).await;
            next_hand_over =
                Instant::now() + if leads() { HAND_OVER_RETRY } else { HAND_OVER_EVERY };
        }
        let last_short = member.memory.lock().abstention.last_short;
        if last_short.is_none_or(|last| last.elapsed() > WATCHFUL) {
            (of_all, of_roomy) = (Reach::unknown(), Reach::unknown());
            member.memory.lock().abstention.relied_on_since = None;
            continue;
        }
        let own_end = member.store.contents().last_log_id();
        let (others, voters) = other_voters(member).await;
        let is_growing = of_all.note(others.iter(), voters);
        of_roomy.note(others.iter().filter(|other| !other.lacks_memory), voters);
        // If two members are short, chance decides which of them abstains.
        let is_released = is_growing && member.random().is_multiple_of(4);
        // No log grows during an election, but that is no reason to rely on this member.
        let is_relied_on = of_roomy.is_stuck() && of_roomy.end < own_end;
        let Abstention { is_needed, relied_on_since, .. } = &mut member.memory.lock().abstention;
        *is_needed = of_all.is_stuck() || (*is_needed && !is_released);
        *relied_on_since = is_relied_on.then(|| relied_on_since.unwrap_or_else(Instant::now));
    }
}

/// How far a majority of the voters has got without this member.
struct Reach {
    /// The last entry that they all hold. `None` if there are too few of them.
    end: Option<LogId>,
    grown: Instant,
}

impl Reach {
    fn unknown() -> Self {
        Self { end: None, grown: Instant::now() }
    }

    /// Notes the logs of some `others`, out of this many `voters`. Returns whether the reach has grown.
    fn note<'a>(&mut self, others: impl Iterator<Item = &'a MemberState>, voters: usize) -> bool {
        let mut ends = Vec::from_iter(others.filter_map(|other| other.last_log_id));
        ends.sort_unstable();
        let before = std::mem::replace(&mut self.end, ends.into_iter().nth_back(voters / 2));
        let is_growing = before.is_some() && self.end > before;
        if is_growing {
            self.grown = Instant::now();
        }
        is_growing
    }

    fn is_stuck(&self) -> bool {
        self.end.is_none() || self.grown.elapsed() > PATIENCE
    }
}

/// The states of the other voters that answer, and the number of all voters.
async fn other_voters(member: &Member) -> (Vec<MemberState>, usize) {
    let membership = member.store.contents().membership();
    let voters = Vec::from_iter(membership.voter_ids());
    let addresses = voters.iter().filter_map(|id| Some(membership.get_node(id)?.addr.clone()));
    let answers = member.ask_all_within(Vec::from_iter(addresses), &Request::Hello, PATIENCE).await;
    let others = answers.into_values().filter_map(|answer| match answer {
        Response::Member(other) if voters.contains(&other.member) => Some(*other),
        _ => None,
    });
    (others.collect(), voters.len())
}
