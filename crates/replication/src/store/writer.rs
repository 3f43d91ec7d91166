//! The one task that writes the log file, and now and then reads both files back.

use std::{io, mem};

use tokio::time::{Instant, sleep, timeout_at};
use xxhash_rust::xxh3::Xxh3;

use super::contents::Record;
use super::end::{self, EndFile, Reach};
use super::format::{self, LOG, SNAPSHOT};
use super::shared::{Due, Store};
use super::snapshot::is_intact;
use crate::Disk;
use crate::timing::SCRUB;

struct Writer {
    store: Store,
    /// The checksum of all that the log file should hold.
    log_checksum: Xxh3,
    end: EndFile,
    /// Whether the log's last membership has no other voter.
    is_alone: bool,
}

impl Store {
    /// An empty store, to be [loaded](Self::load). Its writer runs until it is closed.
    pub fn new(disk: impl Disk) -> Self {
        let store = Self::without_writer(disk);
        tokio::spawn(run(store.clone()));
        store
    }
}

/// Runs until the store is closed.
async fn run(store: Store) {
    tokio::select! {
        biased;
        () = write_log(&store) => {}
        () = scrub_snapshot(&store) => {}
    }
}

async fn write_log(store: &Store) {
    let mut writer = Writer {
        store: store.clone(),
        log_checksum: Xxh3::new(),
        end: EndFile::default(),
        is_alone: false,
    };
    let mut next_scrub = Instant::now() + SCRUB;
    loop {
        timeout_at(next_scrub, store.0.work.notified()).await.ok();
        if Instant::now() >= next_scrub {
            writer.scrub().await;
            next_scrub = Instant::now() + SCRUB;
        }
        let (waiting, closed) = {
            let mut state = store.0.state.lock();
            (mem::take(&mut state.waiting), state.closed)
        };
        if !waiting.is_empty() {
            let began = Instant::now();
            store.0.state.lock().writing.0 = Some(began);
            let result = writer.write().await.inspect_err(|error| store.fail(error));
            store.0.state.lock().writing = (None, began.elapsed());
            for done in waiting {
                done(result.as_ref().map_err(|error| io::Error::other(error.to_string())).copied());
            }
        }
        if closed {
            return;
        }
    }
}

impl Writer {
    /// Makes durable everything that was in memory when it was called.
    async fn write(&mut self) -> io::Result<()> {
        let shared = &self.store.0;
        let (due, records, reach) = {
            let mut state = shared.state.lock();
            if let Some(failure) = &state.failure {
                return Err(io::Error::other(failure.clone()));
            }
            let due = mem::replace(&mut state.due, Due::Append);
            // The search for the membership may pass over the whole log, so it is made only after a change.
            let may_change_voters = |record: &Record| match record {
                Record::Entry(entry) => {
                    matches!(entry.payload, openraft::EntryPayload::Membership(_))
                }
                Record::Committed(_) => false,
                _ => true,
            };
            if due != Due::Append || state.unwritten.iter().any(may_change_voters) {
                self.is_alone = end::is_alone(&state.contents);
            }
            (due, mem::take(&mut state.unwritten), Reach::of(&state.contents))
        };
        match due {
            Due::Append => self.append(records, reach).await,
            Due::Log => self.replace_log().await,
            Due::BothFiles => {
                self.replace_snapshot().await?;
                self.replace_log().await
            }
        }
    }

    async fn append(&mut self, records: Vec<Record>, reach: Reach) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let frame = format::frame(&records);
        self.log_checksum.update(&frame);
        let disk = &*self.store.0.disk;
        self.end.before_write(disk, reach).await?;
        self.end.append(disk, frame, reach, self.is_alone).await
    }

    async fn replace_log(&mut self) -> io::Result<()> {
        let (records, reach) = {
            let mut state = self.store.0.state.lock();
            state.unwritten.clear();
            self.is_alone = end::is_alone(&state.contents);
            (state.contents.records(), Reach::of(&state.contents))
        };
        let file = format::log(&records);
        self.log_checksum.reset();
        self.log_checksum.update(&file);
        let disk = &*self.store.0.disk;
        self.end.before_write(disk, reach).await?;
        disk.replace(LOG, file).await?;
        self.end.after_write(disk, reach, self.is_alone).await
    }

    async fn replace_snapshot(&self) -> io::Result<()> {
        let mut files = self.store.0.snapshot_files.lock().await;
        let snapshot = self.store.contents().snapshot.clone();
        files.write(&*self.store.0.disk, snapshot.as_ref()).await
    }

    async fn scrub(&mut self) {
        let is_written = self.store.0.state.lock().due != Due::BothFiles;
        if is_written && !is_intact(&*self.store.0.disk, LOG, self.log_checksum.digest()).await {
            repair(&self.store, LOG);
        }
    }
}

/// Checks the snapshot's files for damage now and then. They may be large, so writes to the log do not
/// wait for this.
async fn scrub_snapshot(store: &Store) {
    loop {
        sleep(SCRUB).await;
        if !store.0.snapshot_files.lock().await.scrub(&*store.0.disk).await {
            repair(store, SNAPSHOT);
        }
    }
}

fn repair(store: &Store, name: &str) {
    tracing::warn!("the group's {name} has changed on the disk, and is written again");
    store.0.state.lock().due = Due::BothFiles;
    store.when_durable(Box::new(drop));
}
