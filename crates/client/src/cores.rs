//! Decides over how many threads a batch is split, and runs its jobs on them.
//!
//! Splitting a batch shortens the wait for it, and saves no CPU. So a process divides among its batches in flight only the
//! cores that it is using anyway, and those of its own that have lately been idle.

use std::num::NonZero;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use shoal_protocol::Error;

use crate::options::Deadline;
use crate::process::lock;

/// A batch has no more threads than this.
const MOST_THREADS: usize = 8;
/// The cores are looked at again after this long. The kernel counts idle time in hundredths of a second.
const LOOK_EVERY: Duration = Duration::from_millis(200);
const TICK: Duration = Duration::from_millis(10);

/// The cores of one process.
#[derive(Default)]
pub struct Cores {
    batches: AtomicUsize,
    last: Mutex<Option<Look>>,
}

struct Look {
    at: Instant,
    /// The CPU time so far of this process, and the idle time of the cores that it may run on.
    spare: Option<Duration>,
    /// How many cores that amounted to since the look before.
    cores: usize,
}

/// Counts a batch as in flight.
pub struct InFlight<'a>(&'a Cores);

impl Cores {
    pub fn begin_batch(&self) -> InFlight<'_> {
        self.batches.fetch_add(1, Relaxed);
        InFlight(self)
    }

    /// How many threads a batch in flight may have at present.
    pub fn threads(&self) -> usize {
        (self.spare() / self.batches.load(Relaxed).max(1)).clamp(1, MOST_THREADS)
    }

    /// How many of the batches in flight can have a core each.
    pub fn batches_at_once(&self) -> usize {
        self.spare().min(self.batches.load(Relaxed))
    }

    /// The cores that this process has lately used, or could have.
    fn spare(&self) -> usize {
        let mut last = lock(&self.last);
        if last.as_ref().is_none_or(|it| it.at.elapsed() >= LOOK_EVERY) {
            let (at, spare) = (Instant::now(), spare_time());
            let since =
                |then: &Look| Some(spare?.checked_sub(then.spare?)?.div_duration_f32(at - then.at));
            let cores = last.as_ref().and_then(since).map_or(1, |it| it.round() as usize);
            let allowed = thread::available_parallelism().map_or(1, NonZero::get);
            *last = Some(Look { at, spare, cores: cores.min(allowed) });
        }
        last.as_ref().map_or(1, |it| it.cores)
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.batches.fetch_sub(1, Relaxed);
    }
}

fn spare_time() -> Option<Duration> {
    let own = rustix::thread::sched_getaffinity(None).ok()?;
    let is_own = |core| core < rustix::thread::CpuSet::MAX_CPU && own.is_set(core);
    let idle = idle_ticks(&std::fs::read_to_string("/proc/stat").ok()?, is_own);
    let used = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).ok()?;
    Some(used + TICK.mul_f64(idle as f64))
}

/// The idle time of some cores, by the text of `/proc/stat`.
fn idle_ticks(stat: &str, is_own: impl Fn(usize) -> bool) -> u64 {
    let idle = |line: &str| {
        let mut words = line.strip_prefix("cpu")?.split(' ');
        is_own(words.next()?.parse().ok()?).then(|| words.nth(3)?.parse::<u64>().ok())?
    };
    stat.lines().filter_map(idle).sum()
}

/// Some threads that do one batch's work until its deadline.
#[derive(Clone, Copy)]
pub struct Team<'a> {
    pub threads: usize,
    pub deadline: &'a Deadline<'a>,
}

impl Team<'_> {
    /// Does the jobs, of which this thread takes its share, and returns their results in order.
    pub fn map<J: Send, T: Send>(
        self,
        jobs: impl IntoIterator<Item = J>,
        work: impl Fn(J, &Deadline) -> Result<T, Error> + Sync,
    ) -> Result<Vec<T>, Error> {
        if self.threads <= 1 {
            return jobs.into_iter().map(|job| work(job, self.deadline)).collect();
        }
        let jobs = Vec::from_iter(jobs.into_iter().enumerate());
        let (threads, deadline) = (self.threads.min(jobs.len()), self.deadline.for_threads());
        let jobs = Mutex::new(jobs.into_iter());
        let share = || {
            let jobs = std::iter::from_fn(|| lock(&jobs).next());
            Vec::from_iter(jobs.map(|(at, job)| (at, work(job, &deadline()))))
        };
        let mut all = thread::scope(|scope| {
            let start = |_| {
                thread::Builder::new().name("shoal-crew".into()).spawn_scoped(scope, share).ok()
            };
            let (others, mut all) = (Vec::from_iter((1..threads).filter_map(start)), share());
            for other in others {
                all.extend(other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
            }
            all
        });
        all.sort_by_key(|it| it.0);
        all.into_iter().map(|it| it.1).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_idle_time_of_the_cores_that_a_process_may_use_counts() {
        let stat = "cpu  6 0 6 1110 9\ncpu0 1 0 1 10 3\ncpu1 2 0 2 100 3\ncpu12 3 0 3 1000 3\nintr 1 2 3 4 5";
        assert_eq!(idle_ticks(stat, |core| core != 1), 1010);
    }

    #[test]
    fn the_batches_in_flight_divide_the_cores() {
        let at = Instant::now() + Duration::from_secs(3600);
        let last = Mutex::new(Some(Look { at, spare: None, cores: 6 }));
        let cores = Cores { last, ..Cores::default() };
        let mut batches = Vec::new();
        for threads in [6, 3, 2, 1, 1, 1, 1] {
            batches.push(cores.begin_batch());
            assert_eq!(cores.threads(), threads);
            assert_eq!(cores.batches_at_once(), batches.len().min(6));
        }
        batches.truncate(2);
        assert_eq!(cores.threads(), 3);
    }
}
