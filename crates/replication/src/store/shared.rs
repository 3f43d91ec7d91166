//! The store itself: its contents in memory, and the queue of changes that the writer saves.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::Instant;

use super::contents::{Contents, Record, SavedSnapshot};
use super::format::{self, LOG, Parsed, SNAPSHOT, Unreadable};
use super::remains::{File, Remains, Source};
use super::snapshot::SnapshotFiles;
use super::{damage, end};
use crate::Disk;
use crate::types::LogId;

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
    hurry: watch::Sender<u64>,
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
    /// When the write under way began, and how long the last one took.
    pub writing: (Option<Instant>, Duration),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Due {
    Append,
    Log,
    #[default]
    BothFiles,
}

impl Source for Store {
    async fn read(&self, file: File) -> io::Result<Bytes> {
        Ok(self.0.disk.read(&file.name()).await?.unwrap_or_default())
    }
}

impl Store {
    /// An empty store whose writer has not been started.
    pub(super) fn without_writer(disk: impl Disk) -> Self {
        Self(Arc::new(Shared {
            disk: Box::new(disk),
            state: Mutex::default(),
            work: Notify::new(),
            hurry: watch::Sender::default(),
            snapshot_files: tokio::sync::Mutex::default(),
        }))
    }

    /// Reads the files. If they are damaged, it first saves copies that nothing overwrites. The store
    /// then stays empty, unless only the end of the log is damaged.
    pub async fn load(&self) -> io::Result<()> {
        let disk = &*self.0.disk;
        let (log, snapshot) = (disk.read(LOG).await?, disk.read(SNAPSHOT).await?);
        let parsed = match format::parse(log.as_deref(), snapshot.as_deref()) {
            Ok(parsed) => self.with_other_parts(parsed).await?,
            Err(unreadable) => Err(unreadable),
        };
        let known = end::read(disk).await?.reach;
        match parsed {
            Ok(Parsed { contents, has_damaged_end: false, .. })
                if contents.last_log_id() >= known.last =>
            {
                *self.contents() = contents;
            }
            Ok(Parsed { mut contents, .. }) => {
                let copies = damage::keep_copies(disk, log, snapshot).await?;
                tracing::error!(
                    "the last write to the group's log is damaged, so this disk counts as an old \
                     copy; its files are kept as {copies}"
                );
                // With another disk's id, this member says that it runs on a copy until it has caught
                // up, even across restarts.
                contents.identity.iter_mut().for_each(|it| it.disk_id = !disk.disk_id());
                self.0.state.lock().damaged = contents.charter().is_some();
                *self.contents() = contents;
            }
            Err(Unreadable::OtherFormat(error)) => return Err(error),
            Err(Unreadable::Damaged(what)) => {
                let copies = damage::keep_copies(disk, log, snapshot).await?;
                tracing::error!(
                    "the group's files hold {what}, and are treated as lost; they are kept as {copies}"
                );
                self.0.state.lock().damaged = true;
            }
        }
        let mut contents = self.contents();
        if contents.charter().is_some() {
            contents.vote = known.correct(contents.vote);
        }
        Ok(())
    }

    /// Completes the snapshot with the parts that have files of their own.
    async fn with_other_parts(&self, mut parsed: Parsed) -> io::Result<Result<Parsed, Unreadable>> {
        let mut files = self.0.snapshot_files.lock().await;
        let Some(parts) = files.read(&*self.0.disk, &parsed.other_parts).await? else {
            return Ok(Err(Unreadable::Damaged("a damaged part of a snapshot")));
        };
        if let Some(snapshot) = &mut parsed.contents.snapshot {
            snapshot.state.extend(parts);
        }
        Ok(Ok(parsed))
    }

    /// What is sound in the files, and the last entry that the log is known to have held.
    pub async fn remains(&self) -> io::Result<(Remains, Option<LogId>)> {
        let (mut remains, known) = (Remains::read(self).await?, end::read(&*self.0.disk).await?);
        remains.vote = known.reach.correct(remains.vote);
        Ok((remains, known.reach.last))
    }

    /// Takes these contents in place of the damaged files, which the next write replaces.
    pub fn replace_damaged(&self, contents: Contents) {
        let mut state = self.0.state.lock();
        (state.contents, state.due) = (contents, Due::BothFiles);
    }

    pub fn contents(&self) -> MappedMutexGuard<'_, Contents> {
        MutexGuard::map(self.0.state.lock(), |state| &mut state.contents)
    }

    /// How many of the first entries a snapshot is to replace without delay, since another member waits for it.
    pub fn hurry(&self) -> &watch::Sender<u64> {
        &self.0.hurry
    }

    pub fn disk_id(&self) -> u64 {
        self.0.disk.disk_id()
    }

    /// Whether the files were damaged at the start, and what they held is not known to be made good.
    pub fn was_damaged(&self) -> bool {
        let (disk_id, state) = (self.disk_id(), self.0.state.lock());
        state.damaged && state.contents.identity.as_ref().is_none_or(|it| it.disk_id != disk_id)
    }

    /// Whether the election that this member last voted in may still be under way. It assumes that the
    /// other members take as long to store a vote as this one did.
    pub fn is_electing(&self) -> bool {
        self.0.state.lock().election_ends.is_some_and(|ends| Instant::now() < ends)
    }

    /// How long the last write took, or the one under way has taken if that is longer.
    pub fn write_time(&self) -> Duration {
        let (began, last) = self.0.state.lock().writing;
        began.map_or(last, |it| it.elapsed().max(last))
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
        self.0.disk.close().await;
    }
}
