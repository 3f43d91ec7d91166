//! The writers that are each in order of time, and which of them holds the clock back.
//!
//! A feed that has not written for `idle_after` is *idle*, and holds no other back. While all are idle the clock
//! stands. After such an outage they seldom return together, so the first gives each of the others a *grace* of
//! another `idle_after`. A feed gets only one until it has written again. Otherwise one that is gone for good would
//! hold the clock for ever against one that writes seldom.

use std::time::Duration;

use shoal_protocol::status::{ClockStatus, FeedState, FeedStatus};
use shoal_types::{Time, Timed};

use super::{Clock, Moment};

/// A feed that has been held up counts as waiting for this long, in which it is expected to try again.
const WAITING: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Feed {
    /// The latest time that it has written.
    pub reached: Option<Time>,
    /// When it was last declared, wrote a record or was given a grace. While it waits, this is in the future.
    pub active: crate::Time,
    /// Whether it has had a grace since it last wrote.
    pub had_grace: bool,
    /// In a copy, how far the parent's clock has gone on without it. See [`Clock::follow_parent`].
    pub passed: Option<Time>,
    /// In format 14: when it last wrote rows before it had given any time. They kept it active until the room ahead
    /// of the clock ran out, and it was given up.
    pub loading: Option<crate::Time>,
    pub is_given_up: bool,
    /// It is `None` if the feed came with an export, or was declared before format level 3.
    pub declared: Option<Declared>,
}
shoal_wire::message! {
    Feed { 1: reached, 2: active, 60: loading, 61: is_given_up, 200: had_grace, 220: passed, 1530: declared }
}

/// How a graph stood when a writer was declared as its feed.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Declared {
    pub clock: Time,
    /// In a copy, the [lateness](shoal_protocol::bookmarks::LATE_WRITERS) of the writers that were no feeds. This may have been one of them.
    pub late_writers: Option<(Time, Time)>,
}
shoal_wire::message! { Declared { 1: clock, 2: late_writers } }

impl Clock {
    /// Replaces the feeds. One that was declared before keeps the time that it has reached.
    pub fn set_feeds(
        &mut self,
        (names, idle_after): (&[String], Duration),
        declared: Option<Declared>,
        at: crate::Time,
    ) {
        self.end_replay();
        let new = Feed { declared, ..Feed::default() };
        let feed = |name| Feed { active: at, ..self.feeds.get(name).copied().unwrap_or(new) };
        self.feeds = names.iter().map(|name| (name.clone(), feed(name))).collect();
        self.idle_after = idle_after;
        self.has_had_feeds |= !names.is_empty();
    }

    pub fn has_feeds(&self) -> bool {
        !self.feeds.is_empty()
    }

    /// Each feed's name, the time that it has reached, and how it was declared.
    pub fn feeds(&self) -> impl Iterator<Item = (&str, Option<Time>, Option<Declared>)> {
        self.feeds.iter().map(|(name, it)| (name.as_str(), it.reached, it.declared))
    }

    pub fn is_feed(&self, name: &str) -> bool {
        self.feeds.contains_key(name)
    }

    pub fn declaration_of(&self, name: &str) -> Option<Declared> {
        self.feeds.get(name)?.declared
    }

    pub fn keep_feeds_until(&mut self, until: crate::Time) {
        self.feeds.values_mut().for_each(|feed| feed.active = until);
    }

    /// Where the clock would be if no other feed were slower than the writer with this bookmark.
    pub fn reached_by(&self, name: Option<&str>) -> Time {
        self.feed(name).and_then(|it| it.reached).map_or(self.now, |it| it.max(self.now))
    }

    /// Notes that the writer with this bookmark is trying to write, and so is not idle.
    pub fn note_waiting(&mut self, name: Option<&str>, now: Moment) {
        self.hear_from(name, now, |feed| feed.active = now.at.after(WAITING));
    }

    /// Notes that a writer has got to a time, although its write finds no room. The clock passes no other feed.
    pub fn note_stall(&mut self, name: Option<&str>, reached: Time, now: Moment) {
        self.note_waiting(name, now);
        self.hear_from(name, now, |feed| feed.reached = feed.reached.max(Some(reached)));
        self.latest = self.latest.max(reached);
        self.follow(now);
    }

    /// Notes a write without times, which only format 14 took from a feed.
    pub fn note_undated(&mut self, name: Option<&str>, has_edges: bool, now: Moment) {
        self.hear_from(name, now, |feed| match feed.reached {
            Some(_) => feed.active = now.at,
            None if has_edges || feed.is_given_up => {}
            None => feed.loading = Some(now.at),
        });
    }

    pub fn status(&self, at: crate::Time) -> ClockStatus {
        let feed = |(name, feed): (&String, &Feed)| FeedStatus {
            name: name.clone(),
            reached: feed.reached,
            state: self.state_of(feed, at),
            had_grace: feed.had_grace,
            is_given_up: feed.is_given_up,
        };
        ClockStatus {
            time: Some(self.now).filter(|&it| Timed::is_valid(it)),
            latest: Some(self.latest).filter(|&it| Timed::is_valid(it)),
            feeds: self.feeds.iter().map(feed).collect(),
            idle_after_ms: self.idle_after.as_millis() as u64,
            ahead_edges: self.ahead_edges,
            late_writes: self.late_writes,
            lateness: self.lateness.max(self.earlier_lateness),
            floor: self.floor(),
            is_unused: self.is_paused,
        }
    }

    pub(super) fn note_progress(&mut self, name: Option<&str>, to: Time, now: Moment) {
        self.hear_from(name, now, |feed| {
            let (reached, declared) = (feed.reached.max(Some(to)), feed.declared);
            *feed = Feed { reached, active: now.at, declared, ..Feed::default() };
        });
    }

    pub(super) fn feed(&self, name: Option<&str>) -> Option<&Feed> {
        self.feeds.get(name?)
    }

    /// The feed that holds the clock back, and the time at which it does.
    pub(super) fn slowest(&self, at: crate::Time) -> Option<(&String, Option<Time>)> {
        // Only a feed moves the clock, so the parent's takes it no further than some feed has come here.
        let furthest = self.feeds.values().filter_map(|it| it.reached).max();
        let busy = self.feeds.iter().filter(|(_, feed)| self.state_of(feed, at) != FeedState::Idle);
        let held = busy.map(|(name, feed)| (name, feed.reached.max(feed.passed.min(furthest))));
        held.min_by_key(|&(_, time)| time)
    }

    /// Makes a `change` to the writer with this bookmark, if it is a feed. If all were idle, the others get a grace.
    fn hear_from(&mut self, name: Option<&str>, now: Moment, change: impl FnOnce(&mut Feed)) {
        let Some(name) = name.filter(|&it| self.feeds.contains_key(it)) else { return };
        if now.uses_15 && self.slowest(now.at).is_none() {
            for (_, other) in self.feeds.iter_mut().filter(|it| it.0 != name && !it.1.had_grace) {
                (other.active, other.had_grace) = (now.at, true);
            }
        }
        self.feeds.get_mut(name).map(change);
    }

    pub(super) fn state_of(&self, feed: &Feed, at: crate::Time) -> FeedState {
        match at.since(feed.active.max(feed.loading.unwrap_or_default())) {
            _ if feed.active > at => FeedState::Waiting,
            silence if silence < self.idle_after => FeedState::Active,
            _ => FeedState::Idle,
        }
    }
}
