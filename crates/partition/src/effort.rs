//! Measures where each stage's time goes, for the import's report.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::task::{FrameSink, Held, Peers};

/// What tasks have spent. The times are in seconds, summed over the tasks and their threads.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Effort {
    /// The CPU time of the workers' processes. It leaves out what their servers spend on sending files.
    pub cpu: f64,
    /// From the start of each task to its end.
    pub running: f64,
    /// Waiting for the files of other workers.
    pub fetching: f64,
    /// Sending partitions to their replicas.
    pub delivering: f64,
    /// The size of what was fetched.
    pub fetched_bytes: u64,
}

impl std::ops::AddAssign for Effort {
    fn add_assign(&mut self, more: Self) {
        self.cpu += more.cpu;
        self.running += more.running;
        self.fetching += more.fetching;
        self.delivering += more.delivering;
        self.fetched_bytes += more.fetched_bytes;
    }
}

/// How one stage went.
#[derive(Clone, Debug, Serialize)]
pub struct StageTime {
    /// Such as `refine`.
    pub stage: &'static str,
    /// How many tasks it had.
    pub tasks: usize,
    /// The seconds until half of the workers that had tasks had finished them, until 90% had, and until all had.
    pub finished: [f64; 3],
    /// Which worker was last.
    pub last_worker: usize,
    /// How many tasks were done by another worker than the one that had their files.
    pub moved: usize,
    /// What all tasks spent.
    #[serde(flatten)]
    pub effort: Effort,
}

/// Follows a stage as its tasks end.
pub(crate) struct StageClock {
    start: Instant,
    /// When each worker last finished a task.
    ends: Vec<Option<Duration>>,
    time: StageTime,
}

impl StageClock {
    pub fn start(stage: &'static str, tasks: usize) -> Self {
        let (finished, last_worker, moved, effort) = Default::default();
        let time = StageTime { stage, tasks, finished, last_worker, moved, effort };
        Self { start: Instant::now(), ends: Vec::new(), time }
    }

    pub fn add(&mut self, worker: usize, has_moved: bool, effort: Effort) {
        self.time.moved += usize::from(has_moved);
        self.ends.resize(self.ends.len().max(worker + 1), None);
        (self.ends[worker], self.time.last_worker) = (Some(self.start.elapsed()), worker);
        self.time.effort += effort;
    }

    /// It is `None` for a stage without tasks.
    pub fn stop(self) -> Option<StageTime> {
        let mut ends = Vec::from_iter(self.ends.into_iter().flatten());
        ends.sort_unstable();
        let last = ends.len().checked_sub(1)?;
        let finished = [50, 90, 100].map(|it| ends[(last * it).div_ceil(100)].as_secs_f64());
        Some(StageTime { finished, ..self.time })
    }
}

/// The CPU time of this process, in shares that each begin where the last one ended.
pub(crate) struct CpuClock(AtomicU64);

impl CpuClock {
    pub fn start() -> Self {
        Self(Self::nanos().into())
    }

    /// The seconds since the last call.
    pub fn lap(&self) -> f64 {
        let now = Self::nanos();
        now.saturating_sub(self.0.fetch_max(now, Relaxed)) as f64 / 1e9
    }

    fn nanos() -> u64 {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
    }
}

/// Counts what one task fetches, and how long it waits for that.
pub(crate) struct Metered<'a> {
    peers: &'a dyn Peers,
    nanos: AtomicU64,
    bytes: AtomicU64,
}

impl<'a> Metered<'a> {
    pub fn new(peers: &'a dyn Peers) -> Self {
        Self { peers, nanos: 0.into(), bytes: 0.into() }
    }

    pub fn effort(self) -> Effort {
        let fetching = self.nanos.into_inner() as f64 / 1e9;
        Effort { fetching, fetched_bytes: self.bytes.into_inner(), ..Effort::default() }
    }
}

impl Peers for Metered<'_> {
    fn check(&self) -> Result<()> {
        self.peers.check()
    }

    fn fetch(&self, files: &[Held], buckets: &[u32], each: FrameSink<'_>) -> Result<()> {
        let (mut since, mut waited, mut bytes) = (Instant::now(), Duration::ZERO, 0);
        let fetched = self.peers.fetch(files, buckets, &mut |task, bucket, frame| {
            (waited, bytes) = (waited + since.elapsed(), bytes + frame.len());
            each(task, bucket, frame).map(|()| since = Instant::now())
        });
        self.nanos.fetch_add((waited + since.elapsed()).as_nanos() as u64, Relaxed);
        self.bytes.fetch_add(bytes as u64, Relaxed);
        fetched
    }
}
