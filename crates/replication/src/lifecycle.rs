//! The life of one server in the group: read the disk, found or rejoin, and run Raft.
//!
//! Raft is stopped and started again, within the process and with nothing forgotten, when the disk
//! fails and when a leader has lost its majority. At any point a leader may *enlist* a server that
//! has no seat, which gives it a new identity with no past to account for.

use std::sync::Arc;

use openraft::async_runtime::WatchReceiver;
use openraft::{ServerState, SnapshotPolicy};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::member::{Member, Summons};
use crate::peers::Peers;
use crate::report::{self, wait_because};
use crate::store::{Applier, Identity, Record};
use crate::timing::{
    ELECTION_MAX, ELECTION_MIN, HEARTBEAT, LEADERLESS, RETRY, SILENCE, SLOW_RETRY,
};
use crate::types::{MemberId, Metrics, Raft};
use crate::wire::{Enlistment, Response};
use crate::{Waiting, founding, rejoin, seats};

/// Runs until `stop` completes.
pub async fn run(
    member: Arc<Member>,
    summons: mpsc::Receiver<Summons>,
    stop: impl Future<Output = ()>,
) {
    tokio::select! {
        biased;
        () = stop => {}
        () = live(&member, summons) => {}
    }
    member.memory.lock().loaded = false;
    // First, so that Raft is not left waiting for a write.
    member.store.close().await;
    stop_raft(&member).await;
    wait_because(&member, Waiting::Stopped);
}

async fn live(member: &Arc<Member>, mut summons: mpsc::Receiver<Summons>) {
    while let Err(error) = member.store.load().await {
        wait_because(member, Waiting::Disk(error.to_string()));
        sleep(SLOW_RETRY).await;
    }
    member.memory.lock().loaded = true;
    loop {
        let (enlistment, answer) = tokio::select! {
            biased;
            Some(summons) = summons.recv() => summons,
            never = take_part(member) => match never {},
        };
        stop_raft(member).await;
        let enlisted = enlist(member, enlistment).await;
        answer.send(enlisted.map_or_else(Response::Declined, Response::Enlisted)).ok();
    }
}

async fn take_part(member: &Arc<Member>) -> std::convert::Infallible {
    if member.store.contents().charter().is_none() {
        founding::found(member).await;
    }
    loop {
        if member.memory.lock().floor.is_none() {
            make_durable(member).await;
            rejoin::rejoin(member).await;
        }
        make_durable(member).await;
        match start_raft(member).await {
            Ok(raft) => tokio::select! {
                biased;
                () = supervise(member, &raft) => {}
                () = watch_seat(member) => {}
                () = seats::tend(member, &raft) => {}
            },
            Err(error) => {
                wait_because(member, Waiting::Disk(error));
                sleep(SLOW_RETRY).await;
            }
        }
        stop_raft(member).await;
    }
}

/// Returns once everything in memory is on the disk, however long that takes.
pub async fn make_durable(member: &Member) {
    let mut written = member.store.sync().await;
    while let Err(error) = written {
        wait_because(member, Waiting::Disk(error.to_string()));
        sleep(SLOW_RETRY).await;
        written = member.store.rewrite().await;
    }
}

async fn start_raft(member: &Arc<Member>) -> Result<Raft, String> {
    let own = member.testimony().ok_or("it holds no identity")?;
    let snapshot_every = member.config.snapshot_every_entries.max(1);
    let config = openraft::Config {
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        election_timeout_min: ELECTION_MIN.as_millis() as u64,
        election_timeout_max: ELECTION_MAX.as_millis() as u64,
        backoff: Some("50ms 100ms 200ms ...200ms".into()),
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // Until the log has reached its floor.
        enable_elect: false,
        // A follower's log may shrink: its floor makes that safe.
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(snapshot_every),
        max_in_snapshot_log_to_keep: snapshot_every / 4,
        api_channel_size: Some(1024),
        ..Default::default()
    };
    let config = Arc::new(config.validate().map_err(|error| error.to_string())?);
    let peers = Peers { member: member.clone(), group: own.charter.group, own_id: own.member };
    let machine = member.machine.clone().lock_owned().await;
    let applier = Applier { machine, store: member.store.clone() };
    let raft = Raft::new(own.member, config, peers, member.store.clone(), applier).await;
    let raft = raft.map_err(|error| error.to_string())?;
    member.memory.lock().raft = Some(raft.clone());
    Ok(raft)
}

async fn stop_raft(member: &Member) {
    let raft = member.memory.lock().raft.clone();
    if let Some(raft) = raft {
        report::stopped_leading(member);
        raft.shutdown().await.ok();
        member.memory.lock().raft = None;
    }
}

/// Keeps the status up to date, and returns when Raft must be stopped.
async fn supervise(member: &Member, raft: &Raft) {
    let mut receiver = raft.metrics();
    let mut excused_at = Instant::now();
    loop {
        let metrics = receiver.borrow_watched().clone();
        if let Err(error) = &metrics.running_state {
            tracing::error!("Raft has stopped, and will be started again: {error}");
            return sleep(RETRY).await;
        }
        if member.store.failure().is_some() {
            return;
        }
        if metrics.state != ServerState::Leader || member.store.is_electing() {
            excused_at = Instant::now();
        } else if excused_at.elapsed() > SILENCE && !report::has_majority(&metrics) {
            tracing::warn!("no majority has answered for {SILENCE:?}, so this member steps down");
            return;
        }
        mind_floor(member, raft, &metrics);
        report::running(member, &metrics);
        if let Ok(Err(_)) = timeout(RETRY, receiver.changed()).await {
            return sleep(RETRY).await;
        }
    }
}

/// Lets the member stand once its log has reached the floor, and serve once its state has.
fn mind_floor(member: &Member, raft: &Raft, metrics: &Metrics) {
    let (floor, caught_up, put_back_to) = {
        let memory = member.memory.lock();
        (memory.floor, memory.caught_up, memory.put_back_to)
    };
    let may_stand = caught_up || member.store.contents().last_log_id() >= floor;
    if may_stand != raft.runtime_config().is_elect_enabled() {
        raft.runtime_config().elect(may_stand);
    }
    // An enlisted member has no floor to speak of, but the entry that seats it is newer than it is.
    let seats = &metrics.committed_membership_config;
    let is_seated = seats.get_node(&metrics.id).is_some();
    if !caught_up && is_seated && metrics.last_applied >= floor.max(*seats.log_id()) {
        member.memory.lock().caught_up = true;
    }
    // If all members are copies, each must go on saying so until a majority has seen that and elected
    // a leader. The slower ones would otherwise wait for a restore.
    if caught_up && metrics.last_applied > put_back_to {
        let birthmark = member.store.birthmark();
        let is_copy = |identity: &&Identity| identity.birthmark != birthmark;
        let copied = member.store.contents().identity.as_ref().filter(is_copy).cloned();
        member
            .store
            .note(copied.map(|identity| Record::Identity(Identity { birthmark, ..identity })));
    }
}

/// Returns if this member, lacking a leader, learns that it has no seat any more.
async fn watch_seat(member: &Member) {
    let mut status = member.status.subscribe();
    loop {
        drop(status.wait_for(|status| status.leader.is_none()).await);
        let leader_found = status.wait_for(|status| status.leader.is_some());
        if timeout(LEADERLESS, leader_found).await.is_err() && !rejoin::reconsider(member).await {
            let mut memory = member.memory.lock();
            (memory.floor, memory.caught_up) = (None, false);
            return;
        }
    }
}

/// A member gives up its identity only on proof that the group has no use for it.
pub fn may_enlist(member: &Member, enlistment: &Enlistment) -> Result<(), String> {
    let contents = member.store.contents();
    let in_other_group = contents.charter().is_some_and(|charter| *charter != enlistment.charter);
    if in_other_group && contents.last_log_id().is_some_and(|last| last.index > 0) {
        return Err("it belongs to another group: empty its data folder".into());
    }
    let seated = contents.member().is_some_and(|id| enlistment.membership.get_node(&id).is_some());
    if (seated && !in_other_group)
        || contents.membership().log_id() > enlistment.membership.log_id()
    {
        return Err("it has a seat already".into());
    }
    Ok(())
}

async fn enlist(member: &Member, enlistment: Enlistment) -> Result<MemberId, String> {
    may_enlist(member, &enlistment)?;
    let Enlistment { charter, membership } = enlistment;
    let id = MemberId(member.random());
    let is_new = member.store.contents().charter() != Some(&charter);
    let first = is_new.then(|| Record::Entry(charter.first_entry()));
    let birthmark = member.store.birthmark();
    let identity = Identity { member: id, charter: Some(charter), birthmark };
    member.store.note([Record::Identity(identity)].into_iter().chain(first));
    {
        let mut memory = member.memory.lock();
        (memory.floor, memory.caught_up) = (*membership.log_id(), false);
    }
    wait_because(member, Waiting::CatchingUp);
    member.store.rewrite().await.map_err(|error| error.to_string())?;
    Ok(id)
}
