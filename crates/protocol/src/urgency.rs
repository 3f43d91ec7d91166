//! The hints by which clients and servers favor the trainer that is behind.
//!
//! A synchronous job runs at the pace of its slowest trainer. So every call says how [urgent](Urgency)
//! its batch is, and a server divides its link among the calls accordingly. A server also passes on the
//! [pace of the trainers on its own host](HostPace), which is the time that their batches take for each
//! node. Other clients then send fewer calls to a host that is behind.
//!
//! No result depends on a hint.

use std::time::{Duration, Instant};

use crate::Priority;

/// The total size of the socket send buffers of a server's calls, before Linux doubles it. It is enough
/// to fill a link within a data center. Without a limit, TCP puts megabytes in flight for each reader,
/// and on a full link writes and heartbeats queue behind them.
const SHARED_SEND_BYTES: usize = 2 << 20;
/// However low its weight, a call's send buffer is at least twice an equal share of the total, kept
/// within these bounds. With less, it would be so slow that its client would ask another replica.
const LEAST_SEND_BYTES: (usize, usize) = (32 << 10, 128 << 10);
/// The largest send buffer for a call of ordinary size, and the largest for any call.
const MOST_SEND_BYTES: (usize, usize) = (256 << 10, 1 << 20);
/// Between those two limits, a call's send buffer may be as large as its answer divided by this.
const ANSWER_BYTES_PER_SEND_BYTE: usize = 8;

/// A batch's age is clamped to this range before it is turned into a weight.
const AGES: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(10));
/// The pace of a client that has yet to get a batch.
const ORDINARY_PACE: Pace = Pace(1000);

/// The time constant of the moving average that is a host's pace.
const HOST_PACE_DELAY: Duration = Duration::from_secs(1);

/// The nanoseconds that a client's recent large batches took, for each of their nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace(pub u32);
shoal_wire::newtype! { Pace(u32) }

impl Pace {
    /// A pace that has not been heard again for this long is forgotten.
    pub const KEPT_FOR: Duration = Duration::from_secs(5);
}

/// How far behind a call's client is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Urgency {
    /// How long ago the call's batch was asked for.
    pub age: Duration,
    /// The client's pace, once it has had a large batch.
    pub pace: Option<Pace>,
    /// The priority that it asks for. Earlier releases send none.
    pub priority: Option<Priority>,
}
shoal_wire::message! { Urgency { 1: age, 2: pace, 330: priority } }

impl Urgency {
    /// The weight by which a call shares its server's link. The call is for this many bytes, and
    /// arrived `since` ago.
    ///
    /// The weight is proportional to the bytes, so equally urgent calls of any size end together. It
    /// rises so steeply with the batch's age that an older batch nearly has the link to itself. A batch of high
    /// priority counts as the oldest, and one of low priority as the youngest.
    pub fn weight(self, answer_bytes: usize, since: Duration) -> f64 {
        let age = match self.priority.unwrap_or_default() {
            Priority::Low => AGES.0,
            Priority::Normal => self.age.saturating_add(since).clamp(AGES.0, AGES.1),
            Priority::High => AGES.1,
        };
        let age = age.as_secs_f64();
        let pace = f64::from(self.pace.unwrap_or(ORDINARY_PACE).0.max(1));
        answer_bytes.max(1) as f64 * (age * pace).powi(3)
    }
}

/// The send buffer for a call that has this share of a link that carries `calls`. On a full link, connections get
/// bandwidth in proportion to the bytes that they may have in flight.
pub fn send_buffer_bytes(share: f64, calls: usize, answer_bytes: usize) -> usize {
    let most =
        (answer_bytes / ANSWER_BYTES_PER_SEND_BYTE).clamp(MOST_SEND_BYTES.0, MOST_SEND_BYTES.1);
    let least =
        (2 * SHARED_SEND_BYTES / calls.max(1)).clamp(LEAST_SEND_BYTES.0, LEAST_SEND_BYTES.1);
    ((SHARED_SEND_BYTES as f64 * share) as usize).clamp(least, most)
}

/// A moving average of the pace of the trainers on a server's host.
#[derive(Clone, Copy, Debug, Default)]
pub struct HostPace(Option<(f32, Instant)>);

impl HostPace {
    /// Takes the pace from a call by a client on this host.
    pub fn observe(&mut self, Pace(pace): Pace, now: Instant) {
        let moved = |(mean, then): (f32, Instant)| {
            let gain = now.saturating_duration_since(then).div_duration_f32(HOST_PACE_DELAY);
            mean + (pace as f32 - mean) * gain.min(1.0)
        };
        self.0 = Some((self.0.map_or(pace as f32, moved), now));
    }

    /// The average, unless no trainer on the host has called lately.
    pub fn at(self, now: Instant) -> Option<Pace> {
        let (mean, then) = self.0?;
        (now.saturating_duration_since(then) < Pace::KEPT_FOR).then_some(Pace(mean as u32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_whose_trainers_have_stopped_has_no_pace() {
        let (mut host, now) = (HostPace::default(), Instant::now());
        host.observe(Pace(1000), now);
        host.observe(Pace(3000), now + HOST_PACE_DELAY / 2);
        assert_eq!(host.at(now + HOST_PACE_DELAY), Some(Pace(2000)));
        assert_eq!(host.at(now + 2 * Pace::KEPT_FOR), None);
    }
}
