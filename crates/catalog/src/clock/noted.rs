//! The clock as a backup [notes](crate::backups::Note) it.

use std::collections::BTreeMap;

use shoal_types::Time;

use super::Clock;
use super::copies::PAUSED;
use super::feeds::Feed;
use crate::backups::{Changes, Tracked};

/// A clock, with the changes to its large tables in place of those. It has no catalog times, which mean nothing in
/// another catalog.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct ClockNote {
    rest: Clock,
    feeds: Changes<String, Feed>,
    ahead: Changes<Time, u64>,
    ahead_rows: Changes<Time, u64>,
}
shoal_wire::message! { ClockNote { 1: rest, 2: feeds, 3: ahead, 4: ahead_rows } }

impl Clock {
    /// See [`Tracked::track`].
    pub fn track(&mut self, is_noted: bool) {
        self.ahead.track(is_noted);
        self.ahead_rows.track(is_noted);
    }
}

impl ClockNote {
    /// What has changed between this, which must be whole, and `clock`. Any field that is not named here is carried
    /// as it is, so a new one needs a line only if it is large or a catalog time.
    pub fn until(&self, clock: &Clock) -> Self {
        let timeless = |&feed| Feed { active: crate::Time(0), loading: None, ..feed };
        Self {
            feeds: self.feeds.until(clock.feeds.iter().map(|(name, it)| (name, timeless(it)))),
            ahead: self.ahead.until_tracked(&clock.ahead),
            ahead_rows: self.ahead_rows.until_tracked(&clock.ahead_rows),
            rest: Clock {
                feeds: BTreeMap::new(),
                ahead: Tracked::default(),
                ahead_rows: Tracked::default(),
                // It only gives scoring room, of which a restored graph may have all again.
                scored: None,
                // The first write with rows sets it again.
                punctual_after: None,
                filled_until: clock.filled_until.clone(),
                // These two are about the last minutes before `period`.
                lateness: 0,
                earlier_lateness: 0,
                period: crate::Time(0),
                ..*clock
            },
        }
    }

    /// What [`Self::until`] gives if nothing has changed.
    pub fn unchanged(&self) -> Self {
        Self { rest: self.rest.clone(), ..Self::default() }
    }

    pub fn add(&mut self, Self { rest, feeds, ahead, ahead_rows }: Self, is_whole: bool) {
        self.rest = rest;
        self.feeds.add(feeds, is_whole);
        self.ahead.add(ahead, is_whole);
        self.ahead_rows.add(ahead_rows, is_whole);
    }

    /// The clock of a restored graph. As in a copy, no feed goes idle before the first write.
    pub fn into_clock(self) -> Clock {
        let Self { rest, feeds, ahead, ahead_rows } = self;
        let feeds = feeds.into_entries().map(|(name, it)| (name, Feed { active: PAUSED, ..it }));
        let feeds = BTreeMap::from_iter(feeds);
        let (ahead, ahead_rows) =
            (ahead.into_entries().collect(), ahead_rows.into_entries().collect());
        Clock { is_paused: !feeds.is_empty(), feeds, ahead, ahead_rows, ..rest }
    }
}
