//! Carries the feeds of an exported graph over to its copy.
//!
//! A copy's feeds all begin as active, since one that was idle at the export may have woken. But if the cluster has
//! the copy's parent, that shows how far the clock may go on without a feed:
//!
//! | | the parent | the copy |
//! | --- | --- | --- |
//! | at the export, `nightly` is idle | the clock is at 60 | the clock is at 60 |
//! | `live` writes 70 to the parent | 70 | 60 |
//! | `live` writes 70 and 80 to the copy | 70 | 70, since `nightly` could still be on time for 75 in the parent |

use std::time::Duration;

use shoal_protocol::status::{ClockStatus, FeedState, FeedStatus};
use shoal_types::{Time, Timed};

use super::feeds::Feed;
use super::floor::Floor;
use super::{Clock, Moment};

/// When a feed of a copy counts as active, until that copy has its first write.
pub(super) const PAUSED: crate::Time = crate::Time(u64::MAX - 1);

impl Clock {
    /// Goes on with the feeds of the graph that was exported. Their times count only if this has its clock.
    /// Before format 15 they also did if it was empty, and so was yet to be given its records.
    pub fn resume(&mut self, exported: &ClockStatus, Moment { uses_15, has_floor, .. }: Moment) {
        let held = exported.time.unwrap_or(Time::MIN);
        let (is_same, is_empty) =
            (held == self.now, !uses_15 && self.now == Time::MIN && !exported.feeds.is_empty());
        self.replayed =
            exported.latest.filter(|_| is_empty && !is_same).map(|latest| (held, latest));
        let feed = |&FeedStatus { ref name, reached, had_grace, is_given_up, .. }: &FeedStatus| {
            let reached = reached.filter(|_| is_same || is_empty);
            (
                name.clone(),
                Feed { reached, active: PAUSED, had_grace, is_given_up, ..Feed::default() },
            )
        };
        self.feeds = exported.feeds.iter().map(feed).collect();
        self.floor = exported.floor.filter(|_| is_same && has_floor).map(Floor::at);
        self.punctual_after = None;
        self.idle_after = Duration::from_millis(exported.idle_after_ms);
        (self.has_had_feeds, self.is_paused) = (self.has_feeds(), self.has_feeds());
        if let Some(latest) = exported.latest.filter(|&it| is_same && it > self.now) {
            (self.latest, self.ahead_edges) = (latest, exported.ahead_edges);
            self.ahead.insert(latest, exported.ahead_edges);
        }
    }

    /// The feeds that are idle in this copy's `parent`, and have got no further there.
    pub fn idle_in(&self, parent: &Self, at: crate::Time) -> impl Iterator<Item = &String> {
        let is_idle = move |(name, own): &(&String, &Feed)| {
            let there = parent.feeds.get(*name).filter(|it| it.reached == own.reached);
            there.is_some_and(|it| parent.state_of(it, at) == FeedState::Idle)
        };
        self.feeds.iter().filter(is_idle).map(|(name, _)| name)
    }

    /// Notes that the parent's clock is at `time`, and that this copy has all that these feeds have written there.
    /// Their next records are known no sooner in the parent, so they need not hold the copy back before that.
    pub fn follow_parent(&mut self, names: Vec<String>, time: Time) {
        for name in names {
            self.feeds.entry(name).and_modify(|it| it.passed = Some(time));
        }
    }

    /// If a record of this `time` is late because the clock has gone on without its feed, how far the parent's clock is
    /// known to have done the same.
    pub fn has_overtaken(&self, name: &str, time: Time) -> Option<Time> {
        let feed =
            self.feed(Some(name)).filter(|it| it.reached.max(Some(time)) < Some(self.now))?;
        Some(feed.passed.unwrap_or(Time::MIN))
    }

    /// The latest time that the graph has been given, with what the graph that it is a copy of had ahead of its clock.
    pub fn latest_with_copied(&self, rules: &Timed) -> Time {
        self.latest.max(rules.last_edge_ahead.unwrap_or(Time::MIN))
    }

    /// Notes that a writer has come with a write that ends at `latest`. Unless that replays the export, the copy is in use.
    pub fn note_use(&mut self, name: Option<&str>, latest: Time, at: crate::Time) {
        if self.feed(name).is_some() || self.replayed.is_some_and(|it| it.1 < latest) {
            self.end_replay();
        }
        if self.replayed.is_none() {
            self.unpause(at);
        }
    }

    /// Lets the feeds of a copy go idle from now on.
    pub fn unpause(&mut self, at: crate::Time) {
        if std::mem::take(&mut self.is_paused) {
            self.feeds.values_mut().filter(|it| it.active == PAUSED).for_each(|it| it.active = at);
        }
    }

    /// The latest time. Once an ingest has reached its export's clock, that is the export's.
    pub(super) fn latest_with_replayed(&self) -> Time {
        self.replayed.filter(|it| it.0 <= self.now).map_or(self.latest, |it| it.1.max(self.latest))
    }

    /// If the graph has been put to another use than the export's, its feeds have reached nothing.
    pub(super) fn end_replay(&mut self) {
        self.latest = self.latest_with_replayed();
        if self.replayed.take().is_some_and(|(held, _)| self.now < held) {
            self.feeds.values_mut().for_each(|it| it.reached = None);
        }
    }
}
