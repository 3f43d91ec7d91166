//! Measures the CPU time and the memory that processes use.

use std::time::Duration;

use procfs::process::Process;
use rustix::time::{ClockId, Timespec, clock_gettime};

use super::session::Session;
use crate::logs::Usage;
use crate::plan::Phase;

/// Waits until a phase ends, and returns what these processes used while it was measured. A process
/// that has died counts as zero.
pub(super) fn during(phase: &Phase, session: &Session, pids: &[u32]) -> Usage {
    let processes: Vec<_> = pids.iter().filter_map(|&pid| Process::new(pid as i32).ok()).collect();
    let ticks = || -> Vec<u64> {
        processes
            .iter()
            .map(|process| process.stat().map_or(0, |stat| stat.utime + stat.stime))
            .collect()
    };
    session.wait_until(phase.measured_from);
    let before = ticks();
    session.wait_until(phase.ends);
    let used: u64 =
        ticks().iter().zip(before).map(|(after, before)| after.saturating_sub(before)).sum();
    Usage {
        cpu: Duration::from_secs_f64(used as f64 / procfs::ticks_per_second() as f64),
        memory_bytes: processes.iter().filter_map(proportional_bytes).sum(),
    }
}

/// The CPU time that the calling thread has used so far.
pub(super) fn of_this_thread() -> Duration {
    let Timespec { tv_sec, tv_nsec } = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(tv_sec as u64, tv_nsec as u32)
}

fn proportional_bytes(process: &Process) -> Option<u64> {
    let rollup = process.smaps_rollup().ok()?.memory_map_rollup;
    rollup.0.first()?.extension.map.get("Pss").copied()
}
