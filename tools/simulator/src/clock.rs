//! Simulated time, and the queue of what is going to happen.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

/// Nanoseconds since the run began.
pub type Time = u64;

pub const MILLISECOND: Time = 1_000_000;
pub const SECOND: Time = 1_000 * MILLISECOND;

pub fn from_seconds(seconds: f64) -> Time {
    (seconds * SECOND as f64) as Time
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    /// A server continues to answer the call with this id.
    Serve(u32),
    /// A slice of a call's answer, of this many bytes, reaches the link of its trainer's host.
    Reach {
        call: u32,
        host: u32,
        bytes: u32,
    },
    /// The next slice of a call's answer reaches its trainer.
    Deliver(u32),
    /// A reader's thread runs.
    Wake(u32),
    /// All trainers have met at the barrier.
    Met,
    /// A fault begins.
    Fault(u32),
    BeginMeasuring,
    EndMeasuring,
    /// A reader that was queued is given its turn.
    Turn(u32),
    /// The time that the hypervisor takes from each host changes.
    Steal,
}

pub struct Clock {
    pub now: Time,
    /// The real `Instant` that stands for time zero. The scheduler takes `Instant`s, but uses only
    /// their differences.
    origin: Instant,
    events: BinaryHeap<Reverse<(Time, Event)>>,
}

impl Clock {
    pub fn new() -> Self {
        Self { now: 0, origin: Instant::now(), events: BinaryHeap::new() }
    }

    pub fn instant(&self, time: Time) -> Instant {
        self.origin + Duration::from_nanos(time)
    }

    pub fn schedule(&mut self, at: Time, event: Event) {
        self.events.push(Reverse((at.max(self.now), event)));
    }

    /// Moves on to the next event.
    pub fn advance(&mut self) -> Option<Event> {
        let Reverse((at, event)) = self.events.pop()?;
        self.now = at;
        Some(event)
    }
}

/// Something that does one job at a time, such as a link. Urgent jobs go ahead of bulk ones.
#[derive(Clone, Copy, Default)]
pub struct Resource {
    urgent_until: Time,
    bulk_until: Time,
}

impl Resource {
    pub fn is_busy(&self, now: Time) -> bool {
        self.bulk_until > now
    }

    /// Queues a job that is ready at time `at` and lasts `takes`, and returns when it ends.
    pub fn reserve(&mut self, at: Time, takes: Time, urgent: bool) -> Time {
        self.bulk_until = self.bulk_until.max(at) + takes;
        if !urgent {
            return self.bulk_until;
        }
        self.urgent_until = self.urgent_until.max(at) + takes;
        self.urgent_until
    }
}
