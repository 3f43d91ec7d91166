//! The CPU priorities of a server's threads: writes, heartbeats and reads of high priority first, then other reads, then
//! background work.
//!
//! Five more steps of niceness leave a thread about a third of its share, so nothing is starved
//! outright. The kernel shares time by thread, so this works only because read threads are few: about
//! one for each core, however many trainers there are. Only while trainers are few does each of
//! their connections get a thread, up to four for each core.

use shoal_protocol::priority::{Priority, go_ahead};

/// How much nicer than the async runtime the read threads are, for clients of normal and of low priority.
const READS: i32 = 5;
const LOW_READS: i32 = 11;

/// How much nicer than the async runtime the threads are that compact, verify checksums and copy
/// replicas.
pub(crate) const UPKEEP: i32 = 11;

/// Makes the calling thread nicer, for the rest of its life.
pub(crate) fn lower(by: i32) {
    // On Linux, `nice` affects only the calling thread. If it fails, the thread just keeps its
    // priority.
    rustix::process::nice(by).ok();
}

/// Readies the calling thread, which has the process's nice value, to serve reads of a priority.
pub(crate) fn serve(priority: Priority) {
    match priority {
        Priority::High => go_ahead(),
        Priority::Normal => lower(READS),
        Priority::Low => lower(LOW_READS),
    }
}
