//! How busy this process is, how much memory it holds, and whether it can take writes.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use shoal_protocol::status::DaysLeft;

use crate::budget::headroom;

/// Trouble begins with these words if the disk works, but too slowly.
pub(crate) const TOO_SLOW: &str = "a write takes over";

/// A server's condition when it was last measured.
#[derive(Clone, Debug, Default)]
pub(crate) struct Vitals {
    pub cores_busy: f64,
    pub reads_per_s: f64,
    /// Why the server takes no writes: the last trial write failed, or its disk or memory is nearly full.
    pub write_trouble: Option<String>,
    /// Whether the last trial write failed, or has yet to end. Other servers learn this from greetings.
    pub is_disk_broken: bool,
    pub days_left: DaysLeft,
}
shoal_wire::message! {
    Vitals { 1: cores_busy, 2: reads_per_s, 3: write_trouble, 4: days_left; is_disk_broken }
}

impl Vitals {
    pub fn disk_trouble(&self) -> Option<&str> {
        self.write_trouble.as_deref().filter(|_| self.memory_trouble().is_none())
    }

    /// Whether the disk is too slow for the catalog too. One that is merely full is not.
    pub fn is_disk_slow(&self) -> bool {
        self.write_trouble.as_ref().is_some_and(|trouble| trouble.starts_with(TOO_SLOW))
    }

    pub fn memory_trouble(&self) -> Option<&str> {
        self.write_trouble.as_deref().filter(|trouble| trouble.starts_with(headroom::MEMORY))
    }
}

pub(crate) fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
