//! Remembers the writers whose last write with times was held up, by the names of their bookmarks.
//!
//! A feed that must wait for a slower one is refused for a while, and its client sends the write again. It does
//! not wait at the gateway, where it would keep memory from the very feed that it waits for. The gateway asks the
//! catalog before it does any work for such a writer. That also tells the catalog that the feed is not idle,
//! whatever has held it up. So does a write that is taking long.

use std::collections::HashSet;
use std::convert::Infallible;

use parking_lot::Mutex;
use shoal_catalog::{Command, Refusal};
use shoal_protocol::limits::{FEED_PULSE, MAX_FEEDS};
use shoal_protocol::version::Level;
use shoal_protocol::{Error, Priority};
use shoal_types::Time;
use tokio::time::{Instant, sleep};

use super::request::Name;
use super::{Gateway, Job};
use crate::catalog::ProposeError;

#[derive(Default)]
pub(super) struct HeldUp(Mutex<HashSet<Option<String>>>);

impl HeldUp {
    pub fn has(&self, name: &Name) -> bool {
        name.times.is_some() && self.0.lock().contains(&writer(name))
    }

    pub fn note(&self, name: &Name, is_held_up: bool) {
        let Some(bookmark) = name.times.map(|_| writer(name)) else { return };
        let mut writers = self.0.lock();
        if writers.len() > MAX_FEEDS {
            writers.clear();
        }
        match is_held_up {
            true => writers.insert(bookmark),
            false => writers.remove(&bookmark),
        };
    }
}

impl Gateway {
    /// Whether a write may use the room ahead of the clock that is kept for scoring.
    pub(super) fn has_own_room(&self, job: &Job) -> bool {
        job.call.priority == Priority::High
            && self.ports().state().layout.has(Level::ROOM_FOR_SCORING)
    }

    /// Fails if the write's commit would have to wait. `active_since` is as in [`Command::Retry`].
    pub(super) async fn refuse_if_ahead(
        &self,
        job @ Job { name, call, .. }: &Job,
        active_since: Option<Time>,
    ) -> Result<(), Error> {
        let Some(times) = name.times else { return Ok(()) };
        // Only its commit can tell whether such a write has room.
        let latest = if self.has_own_room(job) { Time::MIN } else { times.latest };
        let retry = Command::Retry { bookmark: writer(name), latest, active_since };
        match self.ports().catalog.propose(retry, call.deadline).await {
            Ok(_) | Err(ProposeError::Refused(Refusal::NodesChanged)) => Ok(()),
            Err(refusal) => Err(Error::unavailable(refusal.to_string())),
        }
    }

    /// Tells the catalog that the writer with this bookmark is trying to write, if the graph has times.
    pub(crate) async fn note_waiting(
        &self,
        bookmark: Option<String>,
        deadline: Instant,
    ) -> Result<(), Error> {
        if bookmark.is_some() && self.ports().state().schema().is_some_and(|it| it.timed.is_some())
        {
            let retry = Command::Retry { bookmark, latest: Time::MIN, active_since: None };
            self.ports().catalog.propose(retry, deadline).await?;
        }
        Ok(())
    }

    /// Does so again and again, for as long as a write is under way.
    pub(crate) async fn keep_waiting(
        &self,
        bookmark: Option<String>,
        deadline: Instant,
    ) -> Infallible {
        if bookmark.is_none() {
            return std::future::pending().await;
        }
        loop {
            sleep(FEED_PULSE).await;
            // Without a leader, no feed goes idle.
            Box::pin(self.note_waiting(bookmark.clone(), deadline)).await.ok();
        }
    }
}

fn writer(name: &Name) -> Option<String> {
    name.bookmark.as_ref().map(|bookmark| bookmark.name.clone())
}
