//! How busy this process is, how much memory it holds, and whether it can take writes.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use shoal_protocol::status::DaysLeft;

/// Why a server takes no writes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text}")]
pub(crate) struct Trouble {
    pub cause: Cause,
    pub text: String,
}
shoal_wire::message! { Trouble { 1: cause, 2: text } }

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    Memory,
    /// The disk fails, or is nearly full.
    Disk,
    /// The disk works, but too slowly.
    SlowDisk,
    /// The disk has had no room for a write, but is above its reserve.
    LargeWrite,
    /// The server cannot start, because its disk fails.
    Unopened,
}
shoal_wire::oneof! { Cause { 1: Memory, 2: Disk, 3: SlowDisk, 4: LargeWrite, 5: Unopened } }

impl Cause {
    pub fn with(self, text: impl ToString) -> Trouble {
        Trouble { cause: self, text: text.to_string() }
    }
}

/// A server's condition when it was last measured.
#[derive(Clone, Debug, Default)]
pub(crate) struct Vitals {
    pub cores_busy: f64,
    pub reads_per_s: f64,
    /// Why the server takes no writes: the last trial write failed, or its disk or memory is nearly full.
    pub write_trouble: Option<Trouble>,
    /// Whether the last trial write failed, or has yet to end. Other servers learn this from greetings.
    pub is_disk_broken: bool,
    pub days_left: DaysLeft,
}
shoal_wire::message! {
    Vitals { 1: cores_busy, 2: reads_per_s, 3: write_trouble, 4: days_left; is_disk_broken }
}

impl Vitals {
    pub fn disk_trouble(&self) -> Option<&Trouble> {
        self.write_trouble.as_ref().filter(|trouble| trouble.cause != Cause::Memory)
    }

    /// Whether the disk is too slow for the catalog too. One that is merely full is not.
    pub fn is_disk_slow(&self) -> bool {
        self.write_trouble.as_ref().is_some_and(|trouble| trouble.cause == Cause::SlowDisk)
    }

    pub fn memory_trouble(&self) -> Option<&Trouble> {
        self.write_trouble.as_ref().filter(|trouble| trouble.cause == Cause::Memory)
    }
}

pub(crate) fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
