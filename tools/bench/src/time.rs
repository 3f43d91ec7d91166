//! One clock for a whole run, which needs no machine's wall clock.

use std::ops::{Add, Sub};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// Microseconds since the conductor began the run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u64);

impl Moment {
    pub(crate) fn seconds(self) -> f64 {
        self.0 as f64 / 1e6
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, later: Duration) -> Self {
        Self(self.0.saturating_add(later.as_micros() as u64))
    }
}

impl Sub for Moment {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// One process's copy of the conductor's clock. It was set by a message, and is behind by the time that
/// the message took.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    set_at: Instant,
    set_to: Moment,
}

impl Clock {
    pub(crate) fn showing(now: Moment) -> Self {
        Self { set_at: Instant::now(), set_to: now }
    }

    pub(crate) fn now(&self) -> Moment {
        self.set_to + self.set_at.elapsed()
    }

    pub(crate) fn sleep_until(&self, moment: Moment) {
        std::thread::sleep(moment - self.now());
    }
}
