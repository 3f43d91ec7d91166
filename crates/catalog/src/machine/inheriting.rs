//! Lets an entry [state its result](crate::Order::Become) without repeating what is large and unchanged.

use std::ops::Range;

use shoal_types::Epoch;

use super::Catalog;
use crate::Digest;
use crate::keys::Remembered;

/// How a catalog's log and keys go on from those of the one before it.
#[derive(Default)]
pub(super) struct Inheritance {
    /// The epochs whose records stay as they are, ascending.
    epochs: Vec<Range<Epoch>>,
    /// The digests of the key and the contents of each write that has been committed since.
    writes: Vec<(Digest, Digest, Remembered)>,
}
shoal_wire::message! { Inheritance { 1: epochs, 2: writes } }

impl Catalog {
    /// Completes a catalog that has only the records and bookmarks that differ from those `before`, no
    /// keys, and no layout unless that has changed.
    pub(super) fn inherit(&mut self, before: Self, Inheritance { epochs, writes }: Inheritance) {
        if self.state.layout.version == 0 {
            self.state.layout = before.state.layout;
        }
        let log = &before.state.log;
        let kept = epochs.iter().flat_map(|run| {
            log.after(Epoch(run.start.0 - 1)).take_while(|record| record.epoch < run.end)
        });
        let mut records = Vec::from_iter(kept.chain(&self.state.log.records).cloned());
        records.sort_by_key(|record| record.epoch);
        self.state.log.records = records.into();

        self.bookmarks.inherit(before.bookmarks);
        let prolonged = std::mem::replace(&mut self.keys, before.keys).prolonged;
        self.keys.prolonged = prolonged;
        for (key, contents, write) in writes {
            self.keys.remember(key, contents, write, self.state.now);
        }
    }
}
