//! The store itself: its contents in memory, and the queue of changes that the writer saves.

use std::io;
use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::contents::{Contents, Record, SavedSnapshot};
use super::format::{self, LOG, SNAPSHOT, Unreadable};
use super::snapshot::SnapshotFiles;
use crate::Disk;

/// A disk this far behind is treated as failed. Only a leader can get there, since it does not
/// wait for its own disk.
const MAX_UNWRITTEN_RECORDS: usize = 4096;

pub(super) type Done = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Clone)]
pub struct Store(pub(super) Arc<Shared>);

pub(super) struct Shared {
    pub disk: Box<dyn Disk>,
    pub state: Mutex<State>,
    pub work: Notify,
    /// Held while the snapshot's files are in use.
    pub snapshot_files: tokio::sync::Mutex<SnapshotFiles>,
}

#[derive(Default)]
pub(super) struct State {
    pub contents: Contents,
    pub damaged: bool,
    pub unwritten: Vec<Record>,
    pub waiting: Vec<Done>,
    /// Which files the next write must rewrite whole. A file from before this start is always
    /// rewritten, and never appended to.
    pub due: Due,
    pub failure: Option<String>,
    pub closed: bool,
    pub election_ends: Option<Instant>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Due {
    Append,
    Log,
    #[default]
    BothFiles,
}

impl Store {
    /// An empty store whose writer has not been started.
    pub(super) fn without_writer(disk: impl Disk) -> Self {
        Self(Arc::new(Shared {
            disk: Box::new(disk),
            state: Mutex::default(),
            work: Notify::new(),
            snapshot_files: tokio::sync::Mutex::default(),
        }))
    }

    /// Reads the files. Damaged ones are left as they are, and the store stays empty.
    pub async fn load(&self) -> io::Result<()> {
        let log = self.0.disk.read(LOG).await?;
        let snapshot = self.0.disk.read(SNAPSHOT).await?;
        let parsed = match format::parse(log.as_deref(), snapshot.as_deref()) {
            Ok((mut contents, named)) => {
                let parts = self.0.snapshot_files.lock().await.read(&*self.0.disk, &named).await?;
                let parts = parts.ok_or(Unreadable::Damaged("a damaged part of a snapshot"));
                parts.map(|parts| {
                    contents
                        .snapshot
                        .iter_mut()
                        .for_each(|snapshot| snapshot.state.extend(parts.clone()));
                    contents
                })
            }
            Err(unreadable) => Err(unreadable),
        };
        match parsed {
            Ok(contents) => self.0.state.lock().contents = contents,
            Err(Unreadable::OtherFormat(error)) => return Err(error),
            Err(Unreadable::Damaged(what)) => {
                tracing::error!("the group's files hold {what}, and are treated as lost");
                self.0.state.lock().damaged = true;
            }
        }
        Ok(())
    }

    pub fn contents(&self) -> MappedMutexGuard<'_, Contents> {
        MutexGuard::map(self.0.state.lock(), |state| &mut state.contents)
    }

    pub fn disk_id(&self) -> u64 {
        self.0.disk.disk_id()
    }

    /// Whether the files were there at the start but could not be read.
    pub fn was_damaged(&self) -> bool {
        self.0.state.lock().damaged
    }

    /// Whether the election that this member last voted in may still be under way. It assumes that the
    /// other members take as long to store a vote as this one did.
    pub fn is_electing(&self) -> bool {
        self.0.state.lock().election_ends.is_some_and(|ends| Instant::now() < ends)
    }

    /// The error that has stopped all writes, if any.
    pub fn failure(&self) -> Option<String> {
        self.0.state.lock().failure.clone()
    }

    /// Makes changes that will go to the disk with the next write.
    pub fn note(&self, records: impl IntoIterator<Item = Record>) {
        let mut state = self.0.state.lock();
        for record in records {
            state.contents.apply(record.clone());
            state.unwritten.push(record);
        }
        if state.unwritten.len() > MAX_UNWRITTEN_RECORDS {
            state.failure.get_or_insert_with(|| "writes do not finish".into());
        }
    }

    /// Calls `done` when all changes so far are durable, or cannot be made so.
    pub(super) fn when_durable(&self, done: Done) {
        let mut state = self.0.state.lock();
        if let Some(failure) = state.failure.clone() {
            drop(state);
            return done(Err(io::Error::other(failure)));
        }
        state.waiting.push(done);
        self.0.work.notify_one();
    }

    /// Returns when all changes so far are durable.
    pub async fn sync(&self) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.when_durable(Box::new(|result| drop(sender.send(result))));
        receiver.await.map_err(io::Error::other)?
    }

    /// Makes both files anew from memory, which ends a failure if it works.
    pub async fn rewrite(&self) -> io::Result<()> {
        {
            let mut state = self.0.state.lock();
            state.due = Due::BothFiles;
            state.unwritten.clear();
            if !state.closed {
                state.failure = None;
            }
        }
        self.sync().await
    }

    /// Stores a snapshot unless a newer one is there. It does not hold up writes to the log.
    pub(super) async fn save_snapshot(&self, snapshot: SavedSnapshot) -> io::Result<()> {
        let store = self.clone();
        // A task of its own, so that a cancelled caller cannot leave two writers on the file.
        let saving = tokio::spawn(async move {
            let mut files = store.0.snapshot_files.lock().await;
            if let Some(failure) = store.failure() {
                return Err(io::Error::other(failure));
            }
            if snapshot.meta.last_log_id >= store.contents().snapshot_end() {
                let written = files.write(&*store.0.disk, Some(&snapshot)).await;
                written.inspect_err(|error| store.fail(error))?;
                store.contents().snapshot = Some(snapshot);
            }
            Ok(())
        });
        saving.await?
    }

    pub(super) fn fail(&self, error: &io::Error) {
        let mut state = self.0.state.lock();
        state.failure = Some(error.to_string());
        state.due = Due::BothFiles;
    }

    /// Refuses further writes, and returns when those under way have ended.
    pub async fn close(&self) {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.0.state.lock();
            state.closed = true;
            state.failure = Some("the store is closed".into());
            state.waiting.push(Box::new(|result| drop(sender.send(result))));
        }
        self.0.work.notify_one();
        receiver.await.ok();
        drop(self.0.snapshot_files.lock().await);
    }
}
