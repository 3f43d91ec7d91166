//! Remembers the writers whose last write with times was held up, by the names of their bookmarks.
//!
//! A feed that is far ahead of the others is refused for a while, and its client sends the write again. It does
//! not wait at the gateway, where it would keep memory from the very feed that it waits for. The gateway asks the
//! catalog before it does any work for such a writer. That also tells the catalog that the feed is not idle,
//! whatever has held it up.

use std::collections::HashSet;

use parking_lot::Mutex;
use shoal_catalog::Command;
use shoal_protocol::limits::MAX_FEEDS;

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

fn writer(name: &Name) -> Option<String> {
    name.bookmark.as_ref().map(|bookmark| bookmark.name.clone())
}
