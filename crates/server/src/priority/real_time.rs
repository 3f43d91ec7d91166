//! While somebody scores, the urgent threads run in the kernel's real-time class, if that is allowed.
//!
//! A nice value gives a thread its share, but not at once: on a busy core it often waits for the next tick, and a score
//! wakes dozens of threads. A real-time thread takes a core from any ordinary one as it wakes. It could also keep
//! all cores for ever, so a *warden* watches what they use. It also keeps asking two other threads for a sign of life,
//! since other servers may share these cores.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{Builder, Thread, available_parallelism, park, sleep};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_protocol::priority::{Standing, go_ahead};

/// How often the warden looks, and how long it waits for a sign of life.
const TICK: Duration = Duration::from_millis(50);
/// The weight of the last tick in a thread's load.
const GAIN: f32 = 0.25;
/// One thread, and all together, are real-time only while they use less than this share of a core, and of all cores.
const MOST_OF_A_CORE: f32 = 0.8;
const MOST_OF_ALL: f32 = 0.6;
/// Threads that score have no advantage at all while they use more than this share of the cores.
const MOST_FOR_SCORING: f32 = 0.5;
/// Nor while an ordinary thread has waited for a core for so many ticks.
const STARVED_TICKS: u32 = 4;
/// A thread that scores with less than this load is measured only so often. After a burst there are dozens, and each look
/// takes the lock of a core.
const IDLE_THREAD: (f32, Duration) = (0.02, Duration::from_millis(200));
/// A thread that has been set back stays so for this long.
const REST: Duration = Duration::from_secs(1);
/// No thread is real-time once no call of high priority has come for this long.
const LINGERS: Duration = Duration::from_secs(10);

/// What an urgent thread does.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Job {
    /// It may work for milliseconds at a time, as when it applies an epoch. So the others interrupt it.
    Works,
    RunsTasks,
    Scores,
}

const WARDEN: Standing = Standing::RealTime(3);

struct Urgent {
    job: Job,
    clock: CpuClock,
    used: Duration,
    measured: Instant,
    /// The share of a core that it has lately used.
    load: f32,
    standing: Standing,
    /// Until when its standing may not rise.
    rests_until: Option<Instant>,
}

/// The load of all urgent threads and of those that score, as shares of the cores.
#[derive(Clone, Copy)]
struct Loads {
    all: f32,
    scoring: f32,
    /// Whether real time is wanted, and ordinary threads still run.
    may_interrupt: bool,
    starves_others: bool,
}

const IDLE: Loads = Loads { all: 0.0, scoring: 0.0, may_interrupt: false, starves_others: false };

impl Loads {
    fn standing(self, job: Job, own_load: f32) -> Standing {
        if job == Job::Scores && (self.scoring > MOST_FOR_SCORING || self.starves_others) {
            Standing::Level
        } else if !self.may_interrupt || self.all > MOST_OF_ALL || own_load > MOST_OF_A_CORE {
            Standing::Ahead
        } else {
            Standing::RealTime(if job == Job::Works { 1 } else { 2 })
        }
    }
}

impl Urgent {
    fn measure(&mut self, now: Instant) {
        let span = now - self.measured;
        if self.job != Job::Scores || self.load >= IDLE_THREAD.0 || span >= IDLE_THREAD.1 {
            let before = std::mem::replace(&mut self.used, self.clock.read());
            let load = self.used.saturating_sub(before).div_duration_f32(span.max(TICK)).min(1.0);
            (self.load, self.measured) = (self.load + GAIN * (load - self.load), now);
        }
    }

    fn review(&mut self, id: i32, loads: Loads, now: Instant) {
        let due = loads.standing(self.job, self.load);
        if due < self.standing {
            self.rests_until = Some(now + REST);
        } else if due == self.standing || self.rests_until.is_some_and(|until| now < until) {
            return;
        }
        if !due.give(id) {
            Standing::Ahead.give(id);
        }
        self.standing = due;
    }
}

/// The urgent threads by their ids in the kernel, and what the warden saw last.
static URGENT: Mutex<(BTreeMap<i32, Urgent>, Loads)> = Mutex::new((BTreeMap::new(), IDLE));
/// Whether a call of high priority has come since the warden last looked.
static HAS_CALLS: AtomicBool = AtomicBool::new(false);

/// A thread's place among the urgent ones, which it leaves before its id can be used again.
struct Place(i32);

impl Drop for Place {
    fn drop(&mut self) {
        URGENT.lock().0.remove(&self.0);
    }
}

/// Counts the calling thread as urgent until it ends, or changes its job. It must have [gone ahead](go_ahead).
pub(super) fn enlist(job: Job) {
    thread_local!(static PLACE: Place = Place(rustix::thread::gettid().as_raw_pid()));
    let Some(clock) = CpuClock::own() else { return };
    let (id, used, standing) = (PLACE.with(|it| it.0), clock.read(), Standing::Ahead);
    let (threads, loads) = &mut *URGENT.lock();
    let new = Urgent {
        job,
        clock,
        used,
        measured: Instant::now(),
        load: 0.0,
        standing,
        rests_until: None,
    };
    let own = threads.entry(id).or_insert(new);
    own.job = job;
    own.review(id, *loads, Instant::now());
}

/// Notes a call of high priority.
pub(super) fn note_call() {
    static WARDEN: OnceLock<Option<Thread>> = OnceLock::new();
    if !HAS_CALLS.load(Relaxed) && !HAS_CALLS.swap(true, Relaxed) {
        let start = || Builder::new().name("shoal-warden".into()).spawn(watch).ok();
        let warden = WARDEN.get_or_init(|| start().map(|it| it.thread().clone()));
        warden.iter().for_each(Thread::unpark);
    }
}

/// A thread that only answers.
struct Sign {
    ask: Sender<()>,
    answers: Receiver<()>,
    missed_ticks: u32,
}

impl Sign {
    fn start(is_ahead: bool) -> Option<Self> {
        let ((ask, questions), (answer, answers)) = (channel(), channel());
        answer.send(()).ok();
        let show_life = move || {
            is_ahead.then(go_ahead);
            questions.into_iter().try_for_each(|()| answer.send(()))
        };
        Builder::new().name("shoal-sign".into()).spawn(show_life).ok()?;
        Some(Self { ask, answers, missed_ticks: 0 })
    }

    /// For how many ticks it has not answered.
    fn silence(&mut self) -> u32 {
        let has_answered = self.answers.try_recv().is_ok() && self.ask.send(()).is_ok();
        self.missed_ticks = if has_answered { 0 } else { self.missed_ticks + 1 };
        self.missed_ticks
    }
}

fn watch() {
    // The first is late only if real-time threads have the cores. The second is like any other program's.
    let Some((mut ahead, mut ordinary)) = Sign::start(true).zip(Sign::start(false)) else { return };
    go_ahead();
    let (is_allowed, cores) = (WARDEN.give(0), available_parallelism().map_or(1, NonZero::get));
    let mut last_call = Instant::now();
    loop {
        if HAS_CALLS.swap(false, Relaxed) {
            last_call = Instant::now();
        }
        let is_wanted = last_call.elapsed() < LINGERS;
        let starves_others = ordinary.silence() >= STARVED_TICKS && is_wanted;
        let may_interrupt = ahead.silence() == 0 && is_wanted && is_allowed && !starves_others;
        let is_settled = review_all(cores, Loads { may_interrupt, starves_others, ..IDLE });
        if is_settled && !is_wanted { park() } else { sleep(TICK) }
    }
}

/// Gives each thread its due, by what it has lately used and by the `signs`. Returns whether all are just ahead.
fn review_all(cores: usize, signs: Loads) -> bool {
    let (threads, loads) = &mut *URGENT.lock();
    *loads = signs;
    let now = Instant::now();
    for it in threads.values_mut() {
        it.measure(now);
        loads.all += it.load / cores as f32;
        loads.scoring += if it.job == Job::Scores { it.load / cores as f32 } else { 0.0 };
    }
    threads.iter_mut().for_each(|(&id, it)| it.review(id, *loads, now));
    threads.values().all(|it| it.standing == Standing::Ahead)
}

/// The clock of one thread's CPU time.
#[derive(Clone, Copy)]
struct CpuClock(libc::clockid_t);

#[allow(unsafe_code)]
impl CpuClock {
    fn own() -> Option<Self> {
        let mut id = 0;
        // SAFETY: the thread is alive, and the call writes only `id`.
        let error = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut id) };
        (error == 0).then_some(Self(id))
    }

    fn read(self) -> Duration {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: it writes only `time`.
        unsafe { libc::clock_gettime(self.0, &raw mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALM: Loads = Loads { all: 0.3, scoring: 0.2, may_interrupt: true, ..IDLE };

    fn standings(loads: Loads, own_load: f32) -> [Standing; 3] {
        [Job::Works, Job::RunsTasks, Job::Scores].map(|job| loads.standing(job, own_load))
    }

    #[test]
    fn threads_are_real_time_only_while_that_leaves_the_others_their_share() {
        use Standing::{Ahead, Level, RealTime};
        assert_eq!(standings(CALM, 0.5), [RealTime(1), RealTime(2), RealTime(2)]);
        assert_eq!(standings(CALM, 0.9), [Ahead; 3]);
        assert_eq!(standings(Loads { may_interrupt: false, ..CALM }, 0.1), [Ahead; 3]);
        assert_eq!(standings(Loads { all: 0.7, ..CALM }, 0.1), [Ahead; 3]);
        assert_eq!(standings(Loads { starves_others: true, ..IDLE }, 0.1), [Ahead, Ahead, Level]);
        assert_eq!(standings(Loads { all: 0.9, scoring: 0.7, ..CALM }, 0.1), [Ahead, Ahead, Level]);
    }

    #[test]
    fn a_thread_that_was_set_back_rests_before_it_rises_again() {
        // No thread has this id, so the kernel changes nothing.
        let (id, now, clock) = (i32::MAX, Instant::now(), CpuClock::own().unwrap());
        let (job, used, standing) = (Job::Scores, Duration::ZERO, Standing::Ahead);
        let mut thread =
            Urgent { job, clock, used, measured: now, load: 0.1, standing, rests_until: None };
        let mut after = |loads, span| {
            thread.review(id, loads, now + span);
            thread.standing
        };
        assert_eq!(after(CALM, Duration::ZERO), Standing::RealTime(2));
        assert_eq!(after(Loads { all: 0.7, ..CALM }, TICK), Standing::Ahead);
        assert_eq!(after(CALM, REST), Standing::Ahead);
        assert_eq!(after(CALM, TICK + REST), Standing::RealTime(2));
    }
}
