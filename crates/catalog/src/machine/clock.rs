//! The commands that concern a graph's [clock](crate::clock).

use std::time::Duration;

use shoal_types::Time;

use super::{Catalog, invalid};
use crate::clock::Clock;
use crate::{Outcome, Refusal, Verdict};

impl Catalog {
    /// Where the clock is, if the graph has one.
    pub(super) fn clock_time(&self) -> Option<Time> {
        self.clock.as_ref().map(Clock::now)
    }

    pub(super) fn move_clock(&mut self, to: Time) -> Verdict {
        let clock = self.require_clock()?;
        clock.move_to(to);
        Ok(Outcome::Clock(clock.now()))
    }

    pub(super) fn stalled(&mut self, bookmark: Option<&str>, at: Time) -> Verdict {
        let now = self.state.now;
        let clock = self.require_clock()?;
        clock.note_stall(bookmark, at, now);
        Ok(Outcome::Clock(clock.now()))
    }

    pub(super) fn set_feeds(&mut self, names: &[String], idle_after: Duration) -> Verdict {
        let now = self.state.now;
        self.require_clock()?.set_feeds(names, idle_after, now);
        Ok(Outcome::Done)
    }

    pub(super) fn retry(&mut self, bookmark: Option<&str>, latest: Time) -> Verdict {
        let (now, partitions) = (self.state.now, self.state.layout.placements().len() as u32);
        let clock = self.require_clock()?;
        clock.note_waiting(bookmark, now);
        clock.admit(bookmark, latest, partitions, now).map(|()| Outcome::Done)
    }

    /// Counts every feed's idleness from this catalog time.
    pub(super) fn keep_feeds_until(&mut self, until: crate::Time) -> Verdict {
        self.clock.iter_mut().for_each(|clock| clock.keep_feeds_until(until));
        Ok(Outcome::Done)
    }

    pub(super) fn read_clock(&mut self) -> Verdict {
        let now = self.state.now;
        Ok(Outcome::ClockStatus(self.require_clock()?.status(now)))
    }

    pub(super) fn note_backfill(&mut self, latest: Time) -> Verdict {
        self.require_clock()?.note_backfill(latest);
        Ok(Outcome::Done)
    }

    pub(super) fn require_clock(&mut self) -> Result<&mut Clock, Refusal> {
        self.require_graph()?;
        let missing = || invalid("this graph has no clock, since it was imported without --time");
        self.clock.as_mut().map_or_else(missing, Ok)
    }
}
