//! The store as openraft's log.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use tokio::time::Instant;

use super::contents::Record;
use super::shared::{Due, Store};
use crate::timing::election;
use crate::types::{Entry, LogId, Types, Vote};

/// Entries are sent in batches of about this size. One larger entry travels alone.
const BATCH_BYTES: usize = 512 << 10;

impl RaftLogReader<Types> for Store {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let contents = self.contents();
        let from_start = contents.entries.range((range.start_bound().cloned(), Bound::Unbounded));
        let within = from_start.take_while(|(index, _)| range.contains(index));
        Ok(within.map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut bytes = 0;
        let fitting = entries.iter().take_while(|entry| {
            if let EntryPayload::Normal(command) = &entry.payload {
                bytes += command.0.len();
            }
            bytes <= BATCH_BYTES
        });
        entries.truncate(fitting.count().max(1));
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents().vote)
    }
}

impl RaftLogStorage<Types> for Store {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = self.contents();
        Ok(LogState { last_purged_log_id: contents.purged, last_log_id: contents.last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let is_new = self.contents().vote.is_none_or(|old| old.leader_id != vote.leader_id);
        self.note([Record::Vote(*vote)]);
        // A new vote is a promise, and must be on disk before it is sent. Learning that the same
        // candidate has won promises nothing, so that is not waited for.
        if is_new {
            let began = Instant::now();
            self.sync().await?;
            self.0.state.lock().election_ends = Some(Instant::now() + election(began.elapsed()));
        }
        Ok(())
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.note([Record::Committed(committed)]);
        Ok(())
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.contents().committed)
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.note(entries.into_iter().map(Record::Entry));
        self.when_durable(Box::new(|result| flushed.io_completed(result)));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.note([Record::Truncate(last.next_index())]);
        self.sync().await
    }

    /// Drops the entries that a snapshot holds. The next write rewrites the log file without them, so
    /// this record is never appended to it.
    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let mut state = self.0.state.lock();
        state.contents.apply(Record::Purge(last));
        state.due = state.due.max(Due::Log);
        Ok(())
    }
}
