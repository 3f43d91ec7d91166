//! The CPU priorities of a server's threads: writes and heartbeats first, then reads, then
//! background work.
//!
//! Five more steps of niceness leave a thread about a third of its share, so nothing is starved
//! outright. The kernel shares time by thread, so this works only because read threads are few: about
//! one for each core, however many trainers there are. Only while trainers are few does each of
//! their connections get a thread, up to four for each core.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::{getpid, getpriority_process, setpriority_process};

/// How much nicer than the async runtime the read threads are at least.
pub(crate) const READS: i32 = 5;

/// How much nicer than the async runtime the threads are at least that compact, verify checksums and copy
/// replicas.
pub(crate) const UPKEEP: i32 = 11;

/// The nice value of the threads that carry writes and Raft, where the system allows it. They then get nine times
/// the share of a trainer's thread on the same core. They take only what the writes need.
const WRITES: i32 = -10;

/// Whether the async runtime's threads have got [`WRITES`].
static ARE_WRITES_AHEAD: AtomicBool = AtomicBool::new(false);

/// Makes the calling thread nicer than the process was started, whichever thread has started it.
///
/// If writes are ahead of other programs, reads need not step back for them. They then stay level with those
/// programs, which would otherwise starve them on a busy machine.
pub(crate) fn lower(by: i32) {
    let by = if ARE_WRITES_AHEAD.load(Relaxed) { by - READS } else { by };
    // On Linux, the process's id names its first thread, and no id the calling one. If this fails, the thread just
    // keeps its priority.
    getpriority_process(Some(getpid()))
        .and_then(|given| setpriority_process(None, given + by))
        .ok();
}

/// Asks the kernel to run the calling thread sooner after it wakes, and ahead of other programs if
/// that is allowed and the server was not started with a nice value of its own. Threads that it starts do not inherit this.
///
/// A write wakes some twenty threads, one after another, each for microseconds. On a full machine
/// each would first wait for a reader's time slice to end. Since Linux 6.12, a thread can ask for a
/// shorter slice, which lets it preempt others. On older kernels this does nothing.
#[allow(unsafe_code)]
pub fn be_prompt() {
    #[cfg(target_os = "linux")]
    {
        const SLICE: std::time::Duration = std::time::Duration::from_micros(300);
        let given = getpriority_process(None).unwrap_or(0);
        let attributes = |sched_nice| libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
            sched_nice,
            sched_priority: 0,
            sched_runtime: SLICE.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        let set = |nice| {
            let attributes = attributes(nice);
            // SAFETY: the first call takes no pointer. The second only reads `attributes`, which has its size.
            unsafe {
                libc::sched_getscheduler(0) & !libc::SCHED_RESET_ON_FORK == libc::SCHED_OTHER
                    && libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) == 0
            }
        };
        if given == 0 && set(WRITES) {
            ARE_WRITES_AHEAD.store(true, Relaxed);
        } else {
            set(given);
        }
    }
}
