//! The *floor* is the least time that all feeds have reached, the idle ones included.
//!
//! It is the clock, until that goes on without an idle feed. What that feed writes when it returns is late, and a removal
//! of those edges may have come first. So the replicas keep a removal until the floor has passed it:
//!
//! ```text
//! time                      1    2    3    4    5
//!
//! payments, idle            p    (P)                 P is still in the queue.
//! reversals                           R    r    r    R removes P.
//!                         floor               clock
//! ```
//!
//! P becomes known at 5. It is removed all the same, since its own time is before R.

use shoal_types::{Time, Timed};

use super::{Clock, Moment};
use crate::Refusal;

/// How many removals may be kept for idle feeds: so many for each partition, and at least the second number.
const REMOVALS_PER_PARTITION: u64 = 1 << 16;
const LEAST_REMOVALS: u64 = 1 << 20;

/// A floor that is before the clock.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Floor {
    time: Time,
    /// At least the number of removals that were committed while it was so, and that it has not passed.
    removals: u64,
    /// So many of those are no later than this time.
    oldest: (u64, Time),
}
shoal_wire::message! { Floor { 1: time, 2: removals, 3: oldest } }

impl Floor {
    pub fn at(time: Time) -> Self {
        Self { time, removals: 0, oldest: (0, time) }
    }
}

impl Clock {
    /// The floor, if it is before the clock.
    pub fn floor(&self) -> Option<Time> {
        self.floor.map(|it| it.time)
    }

    /// The time from which the writer with this bookmark is catching up, if it is a feed that is behind the clock. What any
    /// other writes late comes after the removals that it has seen, as a correction does.
    pub fn floor_of(&self, name: Option<&str>) -> Option<Time> {
        let own = self.feed(name)?.reached.max(Some(self.floor()?));
        own.filter(|&it| it < self.now)
    }

    /// Moves the floor as far as the feeds have come, once the clock has moved on from `before`.
    pub(super) fn follow_feeds(&mut self, before: Time) {
        self.floor.get_or_insert(Floor::at(before));
        let least = self.feeds.values().map(|it| it.reached.unwrap_or(Time::MIN)).min();
        self.raise_floor(least.unwrap_or(Time::MAX));
    }

    pub fn raise_floor(&mut self, to: Time) {
        let Some(floor) = &mut self.floor else { return };
        floor.time = floor.time.max(to);
        if floor.time >= floor.oldest.1 {
            floor.removals -= floor.oldest.0;
            floor.oldest = (floor.removals, self.latest);
        }
        self.floor.take_if(|it| it.time >= self.now);
    }

    /// The time from which the lateness of the writer with this bookmark counts. A feed that goes on from where it
    /// was has not got its unit wrong, however far the clock has gone without it.
    pub(super) fn expected_of(&self, name: Option<&str>) -> Time {
        let own = self.feed(name).and_then(|it| it.reached.or(self.floor()));
        own.filter(|&it| Timed::is_valid(it)).map_or(self.now, |it| it.min(self.now))
    }

    /// Refuses removals for now if too many are kept, unless their writer is a feed that the others are kept for.
    pub fn admit_removals(
        &mut self,
        name: Option<&str>,
        partitions: u32,
        now: Moment,
    ) -> Result<(), Refusal> {
        let most = LEAST_REMOVALS.max(REMOVALS_PER_PARTITION * u64::from(partitions));
        let slowest = self.feeds.iter().min_by_key(|it| it.1.reached);
        let awaited =
            slowest.filter(|it| self.feed(name).is_none_or(|own| own.reached > it.1.reached));
        match awaited.filter(|_| self.floor.is_some_and(|it| it.removals >= most)) {
            Some((feed, _)) => {
                let refusal = Refusal::RemovalsKept(feed.clone());
                self.note_waiting(name, now);
                Err(refusal)
            }
            None => Ok(()),
        }
    }

    /// Notes so many committed removals, none of which is later than `latest`.
    pub fn note_removals(&mut self, count: u64, latest: Time) {
        if let Some(floor) = self.floor.as_mut().filter(|it| it.time < latest) {
            floor.removals = floor.removals.saturating_add(count);
        }
    }
}
