//! Remembers the writers whose last write with times was held up, by the names of their bookmarks.
//!
//! A feed that is far ahead of the others is refused for a while, and its client sends the write again. It does
//! not wait at the gateway, where it would keep memory from the very feed that it waits for. The gateway asks the
//! catalog before it does any work for such a writer. That also tells the catalog that the feed is not idle,
//! whatever has held it up. So does a write that is taking long.

use std::collections::HashSet;
use std::convert::Infallible;

use parking_lot::Mutex;
use shoal_catalog::Command;
use shoal_protocol::Error;
use shoal_protocol::limits::{FEED_PULSE, MAX_FEEDS};
use shoal_types::Time;
use tokio::time::{Instant, sleep};

use super::Gateway;
use super::request::Name;

#[derive(Default)]
pub(super) struct HeldUp(Mutex<HashSet<Option<String>>>);

impl HeldUp {
    /// What to ask the catalog before this write, if anything.
    pub fn question(&self, name: &Name) -> Option<Command> {
        let (bookmark, latest) = (writer(name), name.times?.latest);
        self.0.lock().contains(&bookmark).then_some(Command::Retry { bookmark, latest })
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
    /// Tells the catalog that the writer with this bookmark is trying to write, if the graph has times.
    pub(crate) async fn note_waiting(
        &self,
        bookmark: Option<String>,
        deadline: Instant,
    ) -> Result<(), Error> {
        if bookmark.is_some() && self.ports().state().schema().is_some_and(|it| it.timed.is_some())
        {
            let retry = Command::Retry { bookmark, latest: Time::MIN };
            self.ports().catalog.propose(retry, deadline).await?;
        }
        Ok(())
    }

    /// Does so again and again, for as long as a write is under way.
    pub(super) async fn keep_waiting(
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
