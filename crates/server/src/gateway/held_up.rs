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
use shoal_types::Time;

#[derive(Default)]
pub(super) struct HeldUp(Mutex<HashSet<Option<String>>>);

impl HeldUp {
    /// What to ask the catalog before a write with this bookmark and this latest time, if anything.
    pub fn question(&self, bookmark: &Option<String>, latest: Time) -> Option<Command> {
        self.0
            .lock()
            .contains(bookmark)
            .then(|| Command::Retry { bookmark: bookmark.clone(), latest })
    }

    pub fn note(&self, bookmark: Option<String>, is_held_up: bool) {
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
