//! A limit on a server's memory that needs no control group.
//!
//! Linux does not enforce `ulimit -m`, but a server reads it as its limit. So a thread here does what
//! the kernel does in a container: it kills the server once memory that cannot be paged out is over it.

use std::io;
use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{JoinHandle, sleep};
use std::time::Duration;

use anyhow::Context;
use rand::Rng;
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};

use super::Rig;
use crate::record::Service;

const POLL: Duration = Duration::from_millis(2);
/// How far the limit lies above what the server was using. At the low end, no row stays in memory.
const ROOM_BYTES: Range<u64> = 32 << 20..128 << 20;
/// How long the server misses writes, and how long it then serves under the limit.
const STAY: Duration = Duration::from_secs(3);

/// A limit that holds until it is lifted.
pub struct MemoryLimit {
    process: Pid,
    stop: Sender<()>,
    watcher: JoinHandle<u64>,
}

impl MemoryLimit {
    /// Limits a child process, which must not be waited for until the limit is lifted.
    pub fn impose(pid: u32, bytes: u64) -> io::Result<Self> {
        let process = Pid::from_raw(pid as i32).ok_or(io::ErrorKind::NotFound)?;
        prlimit(
            Some(process),
            Resource::Rss,
            Rlimit { current: Some(bytes), ..getrlimit(Resource::Rss) },
        )?;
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
        Ok(Self { process, stop, watcher: std::thread::spawn(watch) })
    }

    /// Whether the process has ended, for this limit or for another reason.
    pub fn has_ended(&self) -> bool {
        self.watcher.is_finished()
    }

    /// Ends the limit, and returns the most memory that the process was seen to use.
    pub fn lift(self) -> u64 {
        drop(self.stop);
        let _ = prlimit(Some(self.process), Resource::Rss, getrlimit(Resource::Rss));
        self.watcher.join().expect("the watcher does not panic")
    }
}

/// The memory of a running process that the kernel cannot page out.
fn private_bytes(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(line.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

impl Rig<'_> {
    /// One server misses some writes, and then catches up and serves with little memory to spare.
    pub(super) fn memory_limit(&mut self, id: usize) -> anyhow::Result<()> {
        let used =
            self.cluster.pid(id).and_then(private_bytes).context("the server is not running")?;
        let bytes = used + self.random.random_range(ROOM_BYTES);
        self.recorder.phase(&format!("server {id} in {} MiB", bytes >> 20), Service::Full);
        self.cluster.kill(id);
        sleep(STAY);
        self.cluster.restart(id)?;
        let limit = MemoryLimit::impose(self.cluster.pid(id).context("it did not start")?, bytes)?;
        let ready = self.wait_until("a server to catch up under a memory limit", |rig| {
            limit.has_ended() || rig.is_ready(id)
        });
        sleep(STAY);
        let peak = limit.lift();
        if peak > bytes {
            self.recorder
                .incident(format!("server {id} used {peak} bytes of the {bytes} that it had"));
        }
        ready
    }
}
