//! Keeps memory for merging the largest stripe, and counts the [room](MergeRoom) that merges hold.
//!
//! The reserve has room for the merge of an ordinary stripe. What the largest stripe of any replica
//! needs beyond that is kept from writes too. It is kept only once, so merges that do not fit side by
//! side take turns. Until a merge asks for it, it may be used by feature rows, by requests, and by what
//! the server cannot refuse: committed parts and repairs.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use shoal_graph::MergeRoom;

/// This much of the reserve is for requests, and the rest can serve a merge.
pub(super) const REQUEST_BYTES: u64 = 32 << 20;
/// A merge leaves this much free. It is less than [`REQUEST_BYTES`], so that a full server can merge.
pub(super) const MARGIN_BYTES: u64 = 24 << 20;
/// A merge of no more than this goes ahead however little is free, as small requests do.
pub(super) const SMALL_BYTES: u64 = 16 << 20;

/// The merges that have been granted room.
#[derive(Default)]
pub(super) struct Merges {
    rooms: Mutex<Vec<Weak<MergeRoom>>>,
    /// It is held while a merge asks, so that two never count on the same memory.
    pub asking: Mutex<()>,
}

/// What the merges hold at one moment, in bytes.
#[derive(Clone, Copy, Default)]
pub(super) struct Merging {
    /// What they have yet to allocate.
    pub pending: u64,
    /// What they have allocated, and will give back when their old stripes are freed.
    taken: u64,
}

impl Merges {
    pub fn add(&self, room: &Arc<MergeRoom>) {
        self.rooms.lock().push(Arc::downgrade(room));
    }

    pub fn now(&self) -> Merging {
        let mut sum = Merging::default();
        self.rooms.lock().retain(|room| {
            let Some(room) = room.upgrade() else { return false };
            sum.taken += room.taken();
            sum.pending += room.pending();
            true
        });
        sum
    }
}

impl Merging {
    /// The memory to keep from writes besides what is pending, if the largest merge takes `largest` bytes.
    pub fn kept_bytes(self, largest: u64, reserve: u64) -> u64 {
        let covered = self.pending + self.taken + reserve.saturating_sub(REQUEST_BYTES);
        largest.saturating_sub(covered)
    }
}
