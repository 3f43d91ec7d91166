//! The CPU priorities of a server's threads: writes, heartbeats and reads of high priority first, then other reads, then
//! background work.
//!
//! Five more steps of niceness leave a thread about a third of its share, so nothing is starved
//! outright. The kernel shares time by thread, so this works only because read threads are few: about
//! one for each core, however many trainers there are. Only while trainers are few does each of
//! their connections get a thread, up to four for each core.

mod real_time;

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::{getpid, getpriority_process, setpriority_process};
use shoal_protocol::priority::{Priority, go_ahead};

use self::real_time::{Job, enlist};

/// How much nicer than the async runtime the read threads are at least.
pub(crate) const READS: i32 = 5;

/// How much nicer than the async runtime the threads are at least that compact, verify checksums, copy
/// replicas and serve reads of low priority.
pub(crate) const UPKEEP: i32 = 11;

/// Whether the async runtime's threads are ahead of other programs.
static ARE_WRITES_AHEAD: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// Whether this thread [is prompt](be_prompt), and has yet to show that it runs async tasks.
    static MAY_ANSWER: Cell<bool> = const { Cell::new(false) };
}

/// Makes the calling thread nicer than the process was started, whichever thread has started it.
///
/// If writes are ahead of other programs, reads need not step back for them. They then stay level with those
/// programs, which would otherwise starve them on a busy machine.
pub(crate) fn lower(by: i32) {
    // Nothing but writes may go ahead of other programs.
    let by = if ARE_WRITES_AHEAD.load(Relaxed) { (by - READS).max(0) } else { by };
    // On Linux, the process's id names its first thread, and no id the calling one. If this fails, the thread just
    // keeps its priority.
    getpriority_process(Some(getpid()))
        .and_then(|given| setpriority_process(None, given + by))
        .ok();
}

/// Has the calling thread [go ahead](go_ahead) of other programs, as those do that carry writes and Raft.
pub fn be_prompt() {
    if go_ahead() {
        ARE_WRITES_AHEAD.store(true, Relaxed);
        MAY_ANSWER.set(true);
        enlist(Job::Works);
    }
}

/// Says that the calling thread runs async tasks, which never work for long.
pub fn be_brief() {
    if MAY_ANSWER.take() {
        enlist(Job::RunsTasks);
    }
}

/// Notes a call that has come with this priority.
pub(crate) fn note_call(priority: Priority) {
    if priority == Priority::High && ARE_WRITES_AHEAD.load(Relaxed) {
        real_time::note_call();
    }
}

/// Readies the calling thread to serve reads of a priority.
pub(crate) fn serve(priority: Priority) {
    match priority {
        Priority::High => drop(go_ahead().then(|| enlist(Job::Scores))),
        Priority::Normal => lower(READS),
        Priority::Low => lower(UPKEEP),
    }
}
