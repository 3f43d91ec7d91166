//! How long this machine has been suspended.
//!
//! The clock behind [`Instant`] stands still while a machine is suspended, and other machines go on
//! taking writes. So whatever measures a lag must add this time to it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use once_cell::race::OnceBox;
use rustix::time::{ClockId, clock_gettime};

/// Two clocks cannot be read at once, so they always seem to differ a little. Less than this is ignored.
const NOISE: Duration = Duration::from_millis(1);

/// The time that the machine has spent suspended since this process first asked. It never goes down.
pub fn total() -> Duration {
    // This takes no lock, which a `fork` could leave held.
    static START: OnceBox<(Instant, Duration)> = OnceBox::new();
    static MICROS: AtomicU64 = AtomicU64::new(0);
    // In both places the clocks are read in the order in which a delay between them counts as nothing.
    let &(started, booted) = START.get_or_init(|| Box::new((Instant::now(), since_boot())));
    let passed = since_boot().saturating_sub(booted);
    let suspended = passed.saturating_sub(started.elapsed());
    if suspended > Duration::from_micros(MICROS.load(Ordering::Relaxed)) + NOISE {
        MICROS.fetch_max(suspended.as_micros() as u64, Ordering::Relaxed);
    }
    Duration::from_micros(MICROS.load(Ordering::Relaxed))
}

/// The time since the machine started, including any that it spent suspended.
pub fn since_boot() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Boottime)).expect("the machine has started by now")
}
