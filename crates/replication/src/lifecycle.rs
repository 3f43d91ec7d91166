//! What one server does in the group: it reads its disk, creates or rejoins the group, and runs Raft.
//!
//! When the disk fails, or a leader has lost its majority, Raft is stopped and started again within
//! the same process. At any time a leader may *admit* a server that has no seat. The server then takes a
//! new member id, so nothing that its old disk promised is expected of it.

use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, ServerState, SnapshotPolicy};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::member::{AdmissionRequest, Member, Raft};
use crate::network::Peers;
use crate::report::{self, make_durable, wait_because};
use crate::store::{Applier, Identity, Record};
use crate::timing::{
    ELECTION_MAX, ELECTION_MIN, HEARTBEAT, LEADERLESS, RETRY, SILENCE, SLOW_RETRY,
};
use crate::types::{MemberId, Metrics};
use crate::wire::{Admission, Response};
use crate::{Waiting, abstaining, founding, rejoin, rival, salvage, seats, trimming};

/// Runs until `stop` completes.
pub async fn run(
    member: Arc<Member>,
    admissions: mpsc::Receiver<AdmissionRequest>,
    stop: impl Future<Output = ()>,
) {
    tokio::select! {
        biased;
        () = stop => {}
        () = live_unless_halted(&member, admissions) => {}
    }
    member.memory.lock().loaded = false;
    // The store is closed first, so that Raft is not left waiting for a write.
    member.store.close().await;
    stop_raft(&member).await;
    wait_because(&member, Waiting::Stopped);
}

async fn live_unless_halted(member: &Arc<Member>, admissions: mpsc::Receiver<AdmissionRequest>) {
    let mut halt = member.halt.subscribe();
    tokio::select! {
        biased;
        _ = halt.wait_for(Option::is_some) => {}
        () = live(member, admissions) => {}
    }
    let why = Waiting::Halted(halt.borrow().clone().unwrap_or_default());
    tracing::error!("{why}");
    wait_because(member, why);
    stop_raft(member).await;
    std::future::pending().await
}

async fn live(member: &Arc<Member>, mut admissions: mpsc::Receiver<AdmissionRequest>) {
    while let Err(error) = member.store.load().await {
        wait_because(member, Waiting::Disk(error.to_string()));
        sleep(SLOW_RETRY).await;
    }
    member.machine.lock().await.preview(&member.store);
    wait_because(member, Waiting::CatchingUp);
    member.memory.lock().loaded = true;
    loop {
        let (admission, answer) = tokio::select! {
            biased;
            Some(admissions) = admissions.recv() => admissions,
            never = take_part(member) => match never {},
        };
        stop_raft(member).await;
        let admitted = join(member, admission).await;
        answer.send(admitted.map_or_else(Response::Declined, Response::Admitted)).ok();
    }
}

async fn take_part(member: &Arc<Member>) -> std::convert::Infallible {
    if member.store.contents().charter().is_none() {
        tokio::select! {
            biased;
            () = founding::found(member) => {}
            () = salvage::salvage(member) => member.machine.lock().await.preview(&member.store),
        }
    }
    loop {
        if member.memory.lock().required_log.is_none() {
            make_durable(member).await;
            rejoin::rejoin(member).await;
        }
        make_durable(member).await;
        match start_raft(member).await {
            Ok(raft) => tokio::select! {
                biased;
                () = supervise(member, &raft) => {}
                () = watch_seat(member) => {}
                () = rival::watch(member, &raft) => {}
                () = seats::tend(member, &raft) => {}
                () = trimming::trim(member, &raft) => {}
                () = abstaining::watch(member) => {}
            },
            Err(error) => {
                wait_because(member, Waiting::Disk(error));
                sleep(SLOW_RETRY).await;
            }
        }
        stop_raft(member).await;
    }
}

async fn start_raft(member: &Arc<Member>) -> Result<Raft, String> {
    let own = member.state().ok_or("it holds no identity")?;
    let snapshot_every = member.config.snapshot_every_entries.max(1);
    let config = openraft::Config {
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        election_timeout_min: ELECTION_MIN.as_millis() as u64,
        election_timeout_max: ELECTION_MAX.as_millis() as u64,
        backoff: Some("50ms 100ms 200ms ...200ms".into()),
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // Elections are enabled later, once this member's log is as long as any that it may have held
        // before its restart.
        enable_elect: false,
        // A follower that returns with an old disk has a shorter log than before. That is safe because
        // it votes as if it still had the longer one (see `rejoin`).
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(snapshot_every),
        max_in_snapshot_log_to_keep: snapshot_every / 4,
        api_channel_size: Some(1024),
        ..Default::default()
    };
    let config = Arc::new(config.validate().map_err(|error| error.to_string())?);
    let peers = Peers { member: member.clone(), group: own.charter.group, own_id: own.member };
    let machine = member.machine.clone().lock_owned().await;
    let (store, halt) = (member.store.clone(), member.halt.clone());
    let applier = Applier { machine, store, halt, snapshot_delay: member.config.snapshot_delay };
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
    // The longest that this task has waited for a thread, since a majority last answered promptly.
    let mut thread_wait = Duration::ZERO;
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
            let disk_write = member.store.write_time();
            tracing::warn!(
                ?thread_wait,
                ?disk_write,
                "no majority has answered for {SILENCE:?}, so this member steps down"
            );
            return;
        }
        track_catch_up(member, raft, &metrics);
        report::running(member, &metrics);
        if metrics.last_quorum_acked.is_none_or(|at| at.elapsed() < RETRY) {
            thread_wait = Duration::ZERO;
        }
        let due = Instant::now() + RETRY;
        if let Ok(Err(_)) = timeout(RETRY, receiver.changed()).await {
            return sleep(RETRY).await;
        }
        thread_wait = thread_wait.max(due.elapsed());
    }
}

/// After a restart, the *required log* is the longest log that this member may once have held. This
/// lets the member run for election once it has that log again, and serve once it has applied it.
fn track_catch_up(member: &Member, raft: &Raft, metrics: &Metrics) {
    let (required_log, caught_up, put_back_to) = {
        let memory = member.memory.lock();
        (memory.required_log, memory.caught_up, memory.put_back_to)
    };
    let may_stand = caught_up || member.store.contents().last_log_id() >= required_log;
    if may_stand != raft.runtime_config().is_elect_enabled() {
        raft.runtime_config().elect(may_stand);
    }
    // A newly admitted member has forgotten nothing, but must apply the entry that gave it its seat.
    let seats = &metrics.committed_membership_config;
    let is_seated = seats.get_node(&metrics.id).is_some();
    if !caught_up && is_seated && metrics.last_applied >= required_log.max(*seats.log_id()) {
        member.memory.lock().caught_up = true;
    }
    // If every member runs on a copy of its disk, each must go on saying that it does until a leader
    // has been elected. Otherwise a slower member would find that most disks are copies but not all,
    // and would wait for a restore.
    if caught_up && metrics.last_applied > put_back_to {
        let disk_id = member.store.disk_id();
        let is_copy = |identity: &&Identity| identity.disk_id != disk_id;
        let copied = member.store.contents().identity.as_ref().filter(is_copy).cloned();
        member
            .store
            .note(copied.map(|identity| Record::Identity(Identity { disk_id, ..identity })));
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
            (memory.required_log, memory.caught_up) = (None, false);
            return;
        }
    }
}

/// Whether this server may take a new member id. If it has one already, it gives that up only when the
/// leader's committed list of members no longer has that id.
pub fn may_join(member: &Member, admission: &Admission) -> Result<(), String> {
    let contents = member.store.contents();
    let in_other_group = contents.charter().is_some_and(|charter| *charter != admission.charter);
    if in_other_group && contents.last_log_id().is_some_and(|last| last.index > 0) {
        return Err("its disk holds the log of another group".into());
    }
    let seated = contents.member().is_some_and(|id| admission.membership.get_node(&id).is_some());
    if (seated && !in_other_group) || contents.membership().log_id() > admission.membership.log_id()
    {
        return Err("it has a seat already".into());
    }
    Ok(())
}

async fn join(member: &Member, admission: Admission) -> Result<MemberId, String> {
    may_join(member, &admission)?;
    let Admission { charter, membership } = admission;
    let id = MemberId(member.random());
    let is_new = member.store.contents().charter() != Some(&charter);
    let first = is_new.then(|| Record::Entry(charter.first_entry()));
    let disk_id = member.store.disk_id();
    let identity = Identity { member: id, charter: Some(charter), disk_id };
    member.store.note([Record::Identity(identity)].into_iter().chain(first));
    {
        let mut memory = member.memory.lock();
        (memory.required_log, memory.caught_up) = (*membership.log_id(), false);
    }
    wait_because(member, Waiting::CatchingUp);
    member.store.rewrite().await.map_err(|error| error.to_string())?;
    Ok(id)
}
