//! The user's state machine as openraft's, with its snapshots kept in the store.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder};
use tokio::sync::{OwnedMutexGuard, watch};

use super::contents::SavedSnapshot;
use super::shared::Store;
use crate::types::{LogId, Snapshot, SnapshotMeta, StoredMembership, Types};
use crate::{LogIndex, StateMachine};

/// The user's state machine and how far it has got. It outlives every run of Raft in a process,
/// so it never goes back.
pub struct Machine {
    state: Box<dyn StateMachine>,
    meta: SnapshotMeta,
}

impl Machine {
    pub fn new(state: impl StateMachine) -> Self {
        Self { state: Box::new(state), meta: SnapshotMeta::default() }
    }

    /// Calls [`StateMachine::preview`] with what the store holds.
    pub fn preview(&self, store: &Store) {
        let (snapshot, commands) = {
            let contents = store.contents();
            (contents.snapshot.clone(), contents.committed_commands())
        };
        self.state.preview(snapshot.as_ref().map(|it| &*it.state), &commands);
    }
}

/// Openraft's access to the state machine. Raft may be restarted within a process, and the new one
/// waits until this has been dropped.
pub struct Applier {
    pub machine: OwnedMutexGuard<Machine>,
    pub store: Store,
    /// Where to say why a command could not be applied.
    pub halt: watch::Sender<Option<String>>,
    pub snapshot_delay: Duration,
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = Vec<Bytes>;
    type SnapshotBuilder = Saver;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let meta = &self.machine.meta;
        Ok((meta.last_log_id, meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let machine = &mut *self.machine;
            let reply = match entry.payload {
                EntryPayload::Blank => Bytes::new(),
                EntryPayload::Normal(command) => {
                    let applied = machine.state.apply(LogIndex(entry.log_id.index), &command.0);
                    applied
                        .inspect_err(|why| drop(self.halt.send_replace(Some(why.to_string()))))?
                }
                EntryPayload::Membership(membership) => {
                    machine.meta.last_membership =
                        StoredMembership::new(Some(entry.log_id), membership);
                    Bytes::new()
                }
            };
            machine.meta.last_log_id = Some(entry.log_id);
            if let Some(responder) = responder {
                responder.send(reply);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Saver {
        let state = self.machine.state.snapshot();
        Saver {
            snapshot: SavedSnapshot { meta: self.machine.meta.clone(), state },
            store: self.store.clone(),
            delay: self.snapshot_delay,
        }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, state: Vec<Bytes>) -> io::Result<()> {
        if self.store.contents().snapshot_end() != meta.last_log_id {
            self.store
                .save_snapshot(SavedSnapshot { meta: meta.clone(), state: state.clone() })
                .await?;
        }
        self.machine.state.restore(&state)?;
        self.machine.meta = meta.clone();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.store.contents().snapshot.clone().map(Snapshot::from))
    }
}

/// A snapshot that has been taken, and is written while commands go on being applied.
pub struct Saver {
    snapshot: SavedSnapshot,
    store: Store,
    delay: Duration,
}

impl RaftSnapshotBuilder<Types> for Saver {
    type SnapshotData = Vec<Bytes>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        if !self.delay.is_zero() {
            let (saved, mut hurry) =
                (self.store.contents().snapshot_end().next_index(), self.store.hurry().subscribe());
            tokio::time::timeout(self.delay, hurry.wait_for(|&wanted| wanted > saved)).await.ok();
        }
        self.store.save_snapshot(self.snapshot.clone()).await?;
        Ok(self.snapshot.clone().into())
    }
}

impl From<SavedSnapshot> for Snapshot {
    fn from(snapshot: SavedSnapshot) -> Self {
        Self { meta: snapshot.meta, snapshot: snapshot.state }
    }
}
