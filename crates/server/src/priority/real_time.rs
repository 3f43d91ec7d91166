//! While somebody scores, the urgent threads run in the kernel's real-time class, if that is allowed.
//!
//! A nice value gives a thread its share, but not at once: on a busy core it often waits for the next tick, and a score
//! wakes dozens of threads. A real-time thread takes a core from any ordinary one as it wakes. It could also keep
//! all cores for ever. So a *warden* keeps asking an ordinary thread for a sign of life, and if that is late, it makes
//! them all ordinary again for a while.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::channel;
use std::thread::{Builder, Thread, park, sleep};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_protocol::priority::{go_ahead, set_real_time};

/// How often the warden asks, how long it waits for the answer, and for how long the threads are then ordinary.
const ASKS_EVERY: Duration = Duration::from_millis(25);
const PATIENCE: Duration = Duration::from_millis(50);
const REST: Duration = Duration::from_secs(1);
/// They are also ordinary once no call of high priority has come for this long.
const LINGERS: Duration = Duration::from_secs(10);

/// A thread interrupts those of a lower rank.
#[derive(Clone, Copy)]
pub(super) enum Rank {
    /// It may work for milliseconds at a time, as when it applies an epoch.
    Works = 1,
    Answers,
    Warden,
}

/// The urgent threads, by their ids in the kernel.
struct Urgent {
    threads: BTreeMap<i32, Rank>,
    are_raised: bool,
}

static URGENT: Mutex<Urgent> = Mutex::new(Urgent { threads: BTreeMap::new(), are_raised: false });
/// Whether a call of high priority has come since the warden last looked.
static HAS_CALLS: AtomicBool = AtomicBool::new(false);

/// A thread's place among the urgent ones, which it leaves before its id can be used again.
struct Place(i32);

impl Drop for Place {
    fn drop(&mut self) {
        URGENT.lock().threads.remove(&self.0);
    }
}

/// Counts the calling thread as urgent until it ends, or changes its rank. It must have [gone ahead](go_ahead).
pub(super) fn enlist(rank: Rank) {
    thread_local!(static PLACE: Place = Place(rustix::thread::gettid().as_raw_pid()));
    let (id, mut urgent) = (PLACE.with(|it| it.0), URGENT.lock());
    urgent.threads.insert(id, rank);
    if urgent.are_raised {
        set_real_time(id, Some(rank as u32));
    }
}

fn raise_all(raises: bool) {
    let mut urgent = URGENT.lock();
    if std::mem::replace(&mut urgent.are_raised, raises) != raises {
        for (&id, &rank) in &urgent.threads {
            set_real_time(id, raises.then_some(rank as u32));
        }
    }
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

fn watch() {
    if !set_real_time(0, Some(Rank::Warden as u32)) {
        return;
    }
    let ((ask, questions), (answer, answers)) = (channel(), channel());
    let show_life = move || {
        go_ahead();
        questions.into_iter().try_for_each(|()| answer.send(()))
    };
    if Builder::new().name("shoal-ordinary".into()).spawn(show_life).is_err() {
        return;
    }
    let mut last_call = Instant::now();
    loop {
        if HAS_CALLS.swap(false, Relaxed) {
            last_call = Instant::now();
        }
        if last_call.elapsed() > LINGERS {
            raise_all(false);
            park();
            continue;
        }
        let is_alive = ask.send(()).is_ok() && answers.recv_timeout(PATIENCE).is_ok();
        raise_all(is_alive);
        if !is_alive {
            answers.recv().ok();
        }
        sleep(if is_alive { ASKS_EVERY } else { REST });
    }
}
