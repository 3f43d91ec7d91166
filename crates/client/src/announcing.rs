//! Lets a reader that goes through a history slice by slice tell the servers what it will read next.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use arc_swap::ArcSwapOption;
use shoal_protocol::reads::Read;
use shoal_protocol::reads::Work::{Draw, Rows, RowsInPlace};
use shoal_types::{Outlook, TimeCursor};

/// One loader's present [`Outlook`].
pub struct Announcer {
    loader: u64,
    outlook: ArcSwapOption<Outlook>,
}

impl Announcer {
    pub fn new() -> Self {
        // A seeded generator would give forked ranks the same number.
        let loader = RandomState::new().hash_one(std::process::id());
        Self { loader, outlook: ArcSwapOption::empty() }
    }

    pub fn announce(&self, mut cursors: Vec<TimeCursor>) {
        cursors.truncate(Outlook::MAX_CURSORS);
        self.outlook.store(Some(Arc::new(Outlook { loader: self.loader, cursors })));
    }

    /// What goes with a call. Only draws and rows as of a time can need the disk.
    pub fn outlook_for(&self, read: &Read) -> Option<Outlook> {
        let is_of_use =
            read.per_node.times && matches!(read.work, Draw { .. } | Rows | RowsInPlace);
        if is_of_use { self.outlook.load().as_deref().cloned() } else { None }
    }
}
