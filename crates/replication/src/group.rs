//! The handle through which a server uses the group.

use std::sync::Arc;

use bytes::Bytes;
use openraft::{EntryPayload, ReadPolicy};
use tokio::sync::{mpsc, watch};

use crate::error::decide;
use crate::member::{AdmissionRequest, Member};
use crate::seats::MembershipChange;
use crate::store::{Machine, Store};
use crate::types::{Command, Runtime};
use crate::wire::{self, Response};
use crate::{
    Config, Disk, Error, LogIndex, MAX_COMMAND_BYTES, Role, SavedLog, Shortfall, StateMachine,
    Status, Transport, Waiting, abstaining, founding, handler, handover, lifecycle,
};

/// A command that was committed and applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Applied {
    /// Its place in the log.
    pub index: LogIndex,
    /// What the state machine returned.
    pub reply: Bytes,
}

/// One server's end of the group. It is cheap to clone, and stops when the last clone is dropped.
///
/// Only the leader accepts proposals, reads and changes of seats. None of those waits for ever.
#[derive(Clone)]
pub struct Group {
    member: Arc<Member>,
    stop: watch::Sender<()>,
}

impl Group {
    /// Starts in the background of the current runtime, and returns at once.
    pub fn start(
        config: Config,
        disk: impl Disk,
        transport: impl Transport,
        machine: impl StateMachine,
    ) -> Self {
        let (admit, admissions) = mpsc::channel(1);
        let member = Member::new(config, Store::new(disk), transport, Machine::new(machine), admit);
        Self::run(Arc::new(member), admissions)
    }

    /// This is not generic, or all of Raft would be compiled again for each caller.
    fn run(member: Arc<Member>, admissions: mpsc::Receiver<AdmissionRequest>) -> Self {
        let (stop, mut stopped) = watch::channel(());
        let stopped = async move { stopped.changed().await.unwrap_or(()) };
        let running = lifecycle::run(member.clone(), admissions, stopped);
        tokio::spawn(Runtime::scope(member.random(), running));
        Self { member, stop }
    }

    /// Answers a request that a peer's [`Transport`] brought.
    pub async fn handle(&self, request: Bytes) -> Bytes {
        let response = match wire::decode(&request) {
            Ok(request) => handler::answer(&self.member, request).await,
            Err(why) => Err(why),
        };
        wire::encode(&response.unwrap_or_else(Response::Declined))
    }

    /// Whether a request asks its receiver to become a member of the sender's group.
    pub fn is_admission(request: &Bytes) -> bool {
        matches!(wire::decode(request), Ok(wire::Request::Admit(_)))
    }

    /// Commits and applies a command.
    pub async fn propose(&self, command: Bytes) -> Result<Applied, Error> {
        if command.len() > MAX_COMMAND_BYTES {
            let bytes = command.len();
            let why =
                format!("a command of {bytes} bytes is over the limit of {MAX_COMMAND_BYTES}");
            return Err(Error::Refused(why));
        }
        let written = decide(self.member.raft()?.client_write(Command(command))).await?;
        Ok(Applied { index: LogIndex(written.log_id.index), reply: written.data })
    }

    /// Returns once a majority has confirmed, after this call began, that this server leads, and its
    /// state machine holds every command acknowledged before the call.
    pub async fn read_index(&self) -> Result<LogIndex, Error> {
        let read = decide(self.member.raft()?.ensure_linearizable(ReadPolicy::ReadIndex)).await?;
        Ok(LogIndex(read.index()))
    }

    /// This server's view of the group.
    pub fn status(&self) -> Status {
        self.member.status.borrow().clone()
    }

    /// The term and index of the last entry in this server's log, or `None` if the log has only the
    /// first entry, with which the group was created. Of two logs, the one with the greater pair is the
    /// more complete.
    pub fn last_entry(&self) -> Option<(u64, LogIndex)> {
        let last = self.member.store.contents().last_log_id().filter(|last| last.index > 0)?;
        Some((last.leader_id.term, LogIndex(last.index)))
    }

    /// A copy of this server's log, or `None` if it is known to have none. It fails, with the reason,
    /// while the disk has not been read.
    pub fn saved_log(&self) -> Result<Option<SavedLog>, Waiting> {
        if self.member.memory.lock().loaded {
            return Ok(SavedLog::of(&self.member));
        }
        match self.status().role {
            Role::Waiting(why) => Err(why),
            _ => Err(Waiting::Stopped),
        }
    }

    /// The memory that this member takes now and then for copies of its log and its snapshot.
    pub fn copy_bytes(&self) -> u64 {
        crate::room::copy_bytes(&self.member.store)
    }

    /// What this member lacks, if it is short of memory and the members that have room could not commit
    /// without it. It still takes every command, so large ones should be held back until this has passed.
    pub fn shortfall(&self) -> Option<Shortfall> {
        abstaining::burden(&self.member).map(|(shortfall, _)| shortfall)
    }

    /// Whether this server found its files damaged when it started, and may still lack entries for that.
    pub fn was_damaged(&self) -> bool {
        self.member.store.was_damaged()
    }

    /// Whether every member has started on a copy of its disk, and no command has been proposed since.
    /// The copies may lack committed commands, so the leader's next command should record that they may
    /// have been lost.
    pub fn was_put_back(&self) -> bool {
        let required_log = self.member.memory.lock().put_back_to;
        let contents = self.member.store.contents();
        let mut since =
            contents.entries.values().rev().take_while(|it| Some(it.log_id) > required_log);
        required_log.is_some()
            && contents.purged <= required_log
            && !since.any(|entry| matches!(entry.payload, EntryPayload::Normal(_)))
    }

    /// This server's view of the group, as it changes.
    pub fn watch(&self) -> watch::Receiver<Status> {
        self.member.status.subscribe()
    }

    /// Makes the server at `address` a *learner*, which receives the log but has no vote. It does
    /// nothing to a server that has a seat. Like the other changes of seats, it can be repeated after
    /// any error.
    pub async fn add_learner(&self, address: &str) -> Result<(), Error> {
        MembershipChange::begin(&self.member).await?.add_learner(address).await.map(drop)
    }

    /// Gives a learner a vote, once it has caught up.
    pub async fn promote(&self, address: &str) -> Result<(), Error> {
        MembershipChange::begin(&self.member).await?.promote(address).await
    }

    /// Takes away a voter's or a learner's seat, unless no live majority would be left.
    pub async fn remove(&self, address: &str) -> Result<(), Error> {
        MembershipChange::begin(&self.member).await?.remove(address).await
    }

    /// Moves a seat: adds `new`, waits for it to catch up, and swaps the two.
    pub async fn replace(&self, old: &str, new: &str) -> Result<(), Error> {
        MembershipChange::begin(&self.member).await?.replace(old, new).await
    }

    /// Tells a server which is in no group that its group exists, so that it takes part in no founding
    /// and waits to be admitted. Returns false, and does nothing, if it is in a group already or has
    /// not read its disk yet.
    pub fn forgo_founding(&self) -> bool {
        founding::forgo(&self.member)
    }

    /// Whether this server is a founder whose disk held no group when this process began, and which
    /// has since founded one or learned of one.
    pub fn is_new_founder(&self) -> bool {
        self.member.memory.lock().is_new_founder
    }

    /// If this server leads, asks another member to take over, and waits at most a second for that.
    /// It asks one of the addresses in `last_resorts` only if no other member keeps up.
    pub async fn hand_over(&self, last_resorts: &[String]) {
        handover::give(&self.member, last_resorts).await;
    }

    /// Stops applying commands and voting, and gives this reason in the status. The disk is left as it is.
    pub fn halt(&self, why: String) {
        self.member.halt.send_replace(Some(why));
    }

    /// Stops taking part, and returns when the disk is no longer in use.
    pub async fn shutdown(&self) {
        self.stop.send_replace(());
        let stopped = Role::Waiting(Waiting::Stopped);
        drop(self.watch().wait_for(|status| status.role == stopped).await);
    }
}
