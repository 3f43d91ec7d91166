//! Which clients go first.
//!
//! A client's [`Priority`] comes with each of its calls, and its token may cap it. Wherever calls wait, those of a
//! higher priority go ahead, but the others keep a share. No result depends on a priority.

use std::fmt;
use std::str::FromStr;

use crate::Error;

/// The gRPC header in which a caller may give its priority, by name.
pub const PRIORITY_HEADER: &str = "shoal-priority";

/// How soon a client's calls are served.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    /// Bulk work, which takes what the others leave.
    Low,
    /// Trainers.
    #[default]
    Normal,
    /// Scoring, for which somebody is waiting.
    High,
}
shoal_wire::oneof! { Priority { 1: Low, 2: Normal, 3: High } }

impl Priority {
    /// All of them, least first.
    pub const ALL: [Self; 3] = [Self::Low, Self::Normal, Self::High];

    /// What users call it.
    pub fn name(self) -> &'static str {
        ["low", "normal", "high"][self as usize]
    }
}

impl fmt::Display for Priority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Priority {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        Self::ALL.into_iter().find(|it| it.name() == name).ok_or_else(|| {
            Error::InvalidArgument(format!("the priority is {name:?}: give low, normal or high"))
        })
    }
}

/// The nice value of a thread that [goes ahead](go_ahead).
#[cfg(target_os = "linux")]
const AHEAD: i32 = -10;

/// Has the calling thread run as soon as it wakes, with a nice value of -10. It then gets nine times the share of a
/// trainer's thread on the same core. It keeps its nice value if that is not allowed, or if it has been given one.
/// Returns whether it has got that value.
pub fn go_ahead() -> bool {
    #[cfg(target_os = "linux")]
    {
        let nice = rustix::process::getpriority_process(None).unwrap_or(0);
        let is_ahead = nice == 0 && wake_promptly(AHEAD);
        if !is_ahead {
            wake_promptly(nice);
        }
        is_ahead
    }
    #[cfg(not(target_os = "linux"))]
    false
}

/// Gives the calling thread this nice value, and asks the kernel to run it as soon as it wakes. Returns whether
/// that was allowed. Threads that it starts inherit neither.
///
/// A write or a small read wakes many threads, one after another, each for microseconds. On a full machine
/// each would first wait for a trainer's time slice to end. Since Linux 6.12, a thread can ask for a
/// shorter slice, which lets it preempt others but gives it no more time.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn wake_promptly(nice: i32) -> bool {
    // SAFETY: it takes no pointer.
    let policy = unsafe { libc::sched_getscheduler(0) } & !libc::SCHED_RESET_ON_FORK;
    policy == libc::SCHED_OTHER && schedule(0, None, nice)
}

/// How a thread that has [gone ahead](go_ahead) stands against others, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// It has the usual share.
    Level,
    /// It is as it was.
    Ahead,
    /// It interrupts all ordinary threads, and those of a lower rank than this.
    RealTime(u32),
}

#[cfg(target_os = "linux")]
impl Standing {
    /// Gives it to a thread, or with the id 0 to the calling one. Returns whether that was allowed.
    pub fn give(self, thread: i32) -> bool {
        match self {
            Self::Level => schedule(thread, None, 0),
            Self::Ahead => schedule(thread, None, AHEAD),
            Self::RealTime(rank) => schedule(thread, Some(rank), AHEAD),
        }
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn schedule(thread: i32, rank: Option<u32>, nice: i32) -> bool {
    const SLICE: std::time::Duration = std::time::Duration::from_micros(300);
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: rank.map_or(libc::SCHED_OTHER, |_| libc::SCHED_RR) as u32,
        sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
        sched_nice: nice,
        sched_priority: rank.unwrap_or(0),
        sched_runtime: SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: it only reads `attributes`, which has its size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, thread, &raw const attributes, 0) == 0 }
}
