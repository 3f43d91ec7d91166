//! Tells memory that is full from memory that compaction is about to free.
//!
//! Recent writes take several times what they will once they are saved and merged. If they arrive faster than that
//! is done, their writers should wait, and not be told that the graph has outgrown the server. But compaction may be
//! stuck, as on a full disk. So its backlog counts only while it changes.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A checkpoint comes a little sooner than this after a write.
const STUCK_AFTER: Duration = Duration::from_secs(15);

/// The size that the backlog last had, and since when.
#[derive(Default)]
pub(super) struct Backlog(Mutex<Option<(u64, Instant)>>);

impl Backlog {
    /// How much memory is worth waiting for, if the compaction that is due would free these `bytes`.
    pub fn expected(&self, bytes: u64, now: Instant) -> u64 {
        let last = &mut *self.0.lock();
        last.take_if(|it| it.0 != bytes);
        if now < last.get_or_insert((bytes, now)).1 + STUCK_AFTER { bytes } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_waits_for_compaction_that_is_stuck() {
        let (backlog, began) = (Backlog::default(), Instant::now());
        let expected = |bytes, second| backlog.expected(bytes, began + Duration::from_secs(second));
        assert_eq!(
            [expected(9, 0), expected(9, 14), expected(9, 15), expected(8, 16)],
            [9, 9, 0, 8]
        );
    }
}
