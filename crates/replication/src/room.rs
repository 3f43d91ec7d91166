//! Whether a member has the memory for a longer log, and what it remembers of being short of it.

use openraft::LogIdOptionExt;
use openraft::raft::AppendEntriesRequest;
use tokio::time::Instant;

use crate::config::Config;
use crate::store::{Store, bytes};
use crate::types::{LogId, Types};

/// The memory that must stay free besides the copies.
const SPARE_BYTES: u64 = 32 << 20;
/// Copies of up to this size are too small to be the cause of a shortage.
pub const HARMLESS_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub struct Abstention {
    pub last_short: Option<Instant>,
    pub is_needed: bool,
    /// Since when the members that have room have been too few to commit what this one holds.
    pub relied_on_since: Option<Instant>,
    /// The last entry that a leader has called committed, and when this member first heard of that.
    pub committed: Option<(Option<LogId>, Instant)>,
}

/// The memory of a member that is short of it, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shortfall {
    /// What is free.
    pub free_bytes: u64,
    /// What must be free for the member to hold a longer log.
    pub needed_bytes: u64,
}

impl Shortfall {
    /// Whether half of the memory that was to stay free has been taken since the member became short.
    pub(crate) fn is_grave(self) -> bool {
        self.needed_bytes - self.free_bytes > SPARE_BYTES / 2
    }
}

/// The memory that a member takes for a moment, besides what it holds. Its next snapshot may be as large as
/// the last one and the log together, and is copied to be written.
pub fn copy_bytes(store: &Store) -> u64 {
    let contents = store.contents();
    let first_part = contents.snapshot.as_ref().and_then(|it| it.state.first());
    2 * (contents.command_bytes + first_part.map_or(0, |it| it.len())) as u64
}

/// What the member lacks for copies of this size, if anything.
pub fn shortfall(config: &Config, copy_bytes: u64) -> Option<Shortfall> {
    let measure = config.free_memory.filter(|_| copy_bytes > HARMLESS_BYTES)?;
    let (free_bytes, needed_bytes) = (measure(), copy_bytes + SPARE_BYTES);
    (free_bytes < needed_bytes).then_some(Shortfall { free_bytes, needed_bytes })
}

/// If a member that is sent this `request` lacks committed entries that are much larger than a snapshot, how many
/// entries a snapshot must hold to stand in for them.
pub fn offer(store: &Store, request: &AppendEntriesRequest<Types>) -> Option<u64> {
    let (first, contents) = (request.entries.first()?.log_id.index, store.contents());
    // A new leader's requests call nothing committed yet.
    let end = contents.committed.next_index();
    let (most, mut lacking) = (contents.snapshot_bytes() + HARMLESS_BYTES as usize, 0);
    let is_far_behind = contents.entries.range(first..end.max(first)).any(|(_, entry)| {
        lacking += bytes(entry);
        lacking > most
    });
    is_far_behind.then_some(end)
}
