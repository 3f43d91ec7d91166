//! Lowering the resource limits of a running server.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};

const POLL: Duration = Duration::from_millis(2);

/// Sets the soft limit of a child process, and returns the earlier one. `None` is no limit.
pub fn set_limit(pid: u32, resource: Resource, current: Option<u64>) -> io::Result<Option<u64>> {
    let process = Pid::from_raw(pid as i32).ok_or(io::ErrorKind::NotFound)?;
    Ok(prlimit(Some(process), resource, Rlimit { current, ..getrlimit(resource) })?.current)
}

/// A limit on a server's memory that needs no control group. It holds until it is lifted.
///
/// Linux does not enforce `ulimit -m`, but a server reads it and tries to keep to it. A thread here
/// enforces it as the kernel would in a container: it kills the server once the server's anonymous
/// memory exceeds the limit.
pub struct MemoryLimit {
    pid: u32,
    stop: Sender<()>,
    watcher: JoinHandle<u64>,
}

impl MemoryLimit {
    /// Limits a child process, which must not be waited for until the limit is lifted.
    pub fn impose(pid: u32, bytes: u64) -> io::Result<Self> {
        let process = Pid::from_raw(pid as i32).ok_or(io::ErrorKind::NotFound)?;
        set_limit(pid, Resource::Rss, Some(bytes))?;
        let (stop, stopped) = mpsc::channel();
        let watch = move || {
            let mut peak = 0;
            while let Some(used) = private_bytes(pid)
                && stopped.recv_timeout(POLL) == Err(RecvTimeoutError::Timeout)
            {
                peak = used.max(peak);
                if used > bytes {
                    let _ = kill_process(process, Signal::KILL);
                    break;
                }
            }
            peak
        };
        Ok(Self { pid, stop, watcher: std::thread::spawn(watch) })
    }

    /// Whether the process has ended, because it exceeded this limit or for another reason.
    pub fn has_ended(&self) -> bool {
        self.watcher.is_finished()
    }

    /// Ends the limit, and returns the most memory that the process was seen to use.
    pub fn lift(self) -> u64 {
        drop(self.stop);
        let _ = set_limit(self.pid, Resource::Rss, getrlimit(Resource::Rss).current);
        self.watcher.join().expect("the watcher does not panic")
    }
}

/// The memory of a running process that the kernel cannot page out.
pub fn private_bytes(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
