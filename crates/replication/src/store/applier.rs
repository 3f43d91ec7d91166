//! The user's state machine as openraft's, with its snapshots kept in the store.

use std::io;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use tokio::sync::OwnedMutexGuard;

use super::{Image, Store};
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
}

/// One run of Raft's hold on the machine. The next run waits for it to be dropped.
pub struct Applier {
    pub machine: OwnedMutexGuard<Machine>,
    pub store: Store,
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
                    machine.state.apply(LogIndex(entry.log_id.index), &command.0)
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
        Saver { image: Image { meta: self.machine.meta.clone(), state }, store: self.store.clone() }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, state: Vec<Bytes>) -> io::Result<()> {
        if self.store.contents().imaged() != meta.last_log_id {
            self.store.save_image(Image { meta: meta.clone(), state: state.clone() }).await?;
        }
        self.machine.state.restore(&state)?;
        self.machine.meta = meta.clone();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.store.contents().image.clone().map(Snapshot::from))
    }
}

/// A snapshot that has been taken, and is written while commands go on being applied.
pub struct Saver {
    image: Image,
    store: Store,
}

impl RaftSnapshotBuilder<Types> for Saver {
    type SnapshotData = Vec<Bytes>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.store.save_image(self.image.clone()).await?;
        Ok(self.image.clone().into())
    }
}

impl From<Image> for Snapshot {
    fn from(image: Image) -> Self {
        Self { meta: image.meta, snapshot: image.state }
    }
}
