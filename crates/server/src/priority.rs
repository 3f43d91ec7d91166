//! Who gets a busy server's cores: writes and heartbeats, then reads, then upkeep.
//!
//! Each step of five leaves a thread about a third of the share. Nothing is ever starved outright.

/// How much nicer than the async runtime a reader's thread is.
pub(crate) const READS: i32 = 5;
/// The same, for compaction and scrubbing.
pub(crate) const UPKEEP: i32 = 8;

/// Makes the calling thread nicer, for the rest of its life.
pub(crate) fn lower(by: i32) {
    // On Linux this is about the thread alone. If it fails, the shares are merely equal.
    rustix::process::nice(by).ok();
}
