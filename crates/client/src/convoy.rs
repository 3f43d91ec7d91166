//! Which server a write goes through, and how long it is given.
//!
//! Small writes that meet at one gateway share their calls to every other server, and its sync. So all
//! writers use the one that acknowledgements name. It is only a hint: any server takes any write.

use std::time::{Duration, Instant};

use shoal_protocol::ServerId;

/// A larger write costs more in bytes than in calls, and those are better spread.
const SMALL_BYTES: usize = 256 << 10;
/// For how long the hints are not followed, after their gateway has failed or said that it is busy.
const DETOUR: Duration = Duration::from_secs(10);
/// A write is overdue after so many times the usual wait.
const OVERDUE_FACTOR: u32 = 3;
/// Or after this long, whatever is usual.
const LONGEST_WAIT: Duration = Duration::from_millis(1500);

/// What a process has learnt from its writes.
#[derive(Default)]
pub struct Convoy {
    gateway: Option<ServerId>,
    detour_until: Option<Instant>,
    usual_wait: Duration,
}

/// How one write went.
pub struct Trip {
    /// What [`Convoy::gateway`] said.
    pub planned: Option<ServerId>,
    pub acknowledged_by: ServerId,
    /// The gateway that the acknowledgement named. A busy server names none.
    pub hint: Option<ServerId>,
    pub wait: Duration,
}

impl Convoy {
    /// Whom to ask first, unless this write may as well go anywhere.
    pub fn gateway(&self, bytes: usize) -> Option<ServerId> {
        self.gateway.filter(|_| bytes <= SMALL_BYTES)
    }

    /// When every write is slow, a second copy of each would only make them slower.
    pub fn overdue_after(&self) -> Duration {
        (self.usual_wait * OVERDUE_FACTOR).min(LONGEST_WAIT)
    }

    pub fn note(&mut self, Trip { planned, acknowledged_by, hint, wait }: Trip, now: Instant) {
        // A write that needed a stand-in has timed a fault, and not the usual wait.
        if planned.is_none_or(|planned| planned == acknowledged_by) {
            self.usual_wait = (self.usual_wait * 15 + wait) / 16;
        }
        let was_stood_in_for =
            planned == self.gateway && planned.is_some_and(|it| it != acknowledged_by);
        if hint.is_none() {
            (self.gateway, self.detour_until) = (None, Some(now + DETOUR));
        } else if was_stood_in_for {
            (self.gateway, self.detour_until) = (Some(acknowledged_by), Some(now + DETOUR));
        } else if self.detour_until.is_none_or(|until| until <= now) {
            self.gateway = hint;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Notes a small write, and says where the next one goes.
    fn after(convoy: &mut Convoy, by: u32, hint: Option<u32>, now: Instant) -> Option<u32> {
        let (planned, wait) = (convoy.gateway(100), Duration::from_millis(50));
        convoy.note(
            Trip { planned, acknowledged_by: ServerId(by), hint: hint.map(ServerId), wait },
            now,
        );
        convoy.gateway(100).map(|server| server.0)
    }

    #[test]
    fn small_writes_follow_the_hints() {
        let (mut convoy, now) = (Convoy::default(), Instant::now());
        assert_eq!(after(&mut convoy, 4, Some(1), now), Some(1));
        assert_eq!(after(&mut convoy, 1, Some(2), now), Some(2));
        assert_eq!(convoy.gateway(1 << 20), None);
    }

    #[test]
    fn a_stand_in_is_kept_for_a_while() {
        let (mut convoy, now) = (Convoy::default(), Instant::now());
        after(&mut convoy, 4, Some(1), now);
        assert_eq!(after(&mut convoy, 3, Some(1), now), Some(3));
        assert_eq!(after(&mut convoy, 3, Some(1), now + DETOUR / 2), Some(3));
        assert_eq!(after(&mut convoy, 3, Some(1), now + DETOUR), Some(1));
    }

    #[test]
    fn a_fault_does_not_put_off_the_next_second_copy() {
        let (mut convoy, now, slow) = (Convoy::default(), Instant::now(), Duration::from_secs(4));
        let trip = |by| Trip {
            planned: Some(ServerId(0)),
            acknowledged_by: ServerId(by),
            hint: None,
            wait: slow,
        };
        (0..100).for_each(|_| convoy.note(trip(1), now));
        assert_eq!(convoy.overdue_after(), Duration::ZERO);
        (0..100).for_each(|_| convoy.note(trip(0), now));
        assert_eq!(convoy.overdue_after(), LONGEST_WAIT);
    }

    #[test]
    fn a_busy_gateway_is_relieved_for_a_while() {
        let (mut convoy, now) = (Convoy::default(), Instant::now());
        after(&mut convoy, 4, Some(1), now);
        assert_eq!(after(&mut convoy, 1, None, now), None);
        assert_eq!(after(&mut convoy, 2, Some(1), now + DETOUR / 2), None);
        assert_eq!(after(&mut convoy, 3, Some(1), now + DETOUR), Some(1));
    }
}
