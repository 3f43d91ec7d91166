//! Percentiles. A run has few enough durations to sort them all, so these are exact.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

/// The median, the 99th percentile and the maximum of some durations, in milliseconds.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Spread {
    pub(super) p50: f64,
    pub(super) p99: f64,
    worst: f64,
}

impl Spread {
    pub(super) fn of(durations: impl Iterator<Item = Duration>) -> Option<Self> {
        let mut sorted: Vec<Duration> = durations.collect();
        sorted.sort_unstable();
        let at = |percent: usize| {
            let rank = (sorted.len() * percent).div_ceil(100).checked_sub(1)?;
            Some(sorted[rank].as_micros() as f64 / 1e3)
        };
        Some(Self { p50: at(50)?, p99: at(99)?, worst: at(100)? })
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p50 {:.1} ms, p99 {:.1} ms, worst {:.1} ms", self.p50, self.p99, self.worst)
    }
}
