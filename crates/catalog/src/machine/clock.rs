//! The commands that concern a graph's [clock](crate::clock).

use std::time::Duration;

use shoal_protocol::version::Level;
use shoal_types::Time;

use super::{Catalog, invalid};
use crate::clock::{Clock, Moment};
use crate::{Outcome, Refusal, Verdict};

impl Catalog {
    /// Where the clock is, if the graph has one.
    pub(super) fn clock_time(&self) -> Option<Time> {
        self.clock.as_ref().map(Clock::now)
    }

    /// See [`Clock::floor`].
    pub(super) fn floor(&self) -> Option<Time> {
        self.clock.as_ref()?.floor()
    }

    pub(super) fn has_feeds(&self) -> bool {
        self.clock.as_ref().is_some_and(Clock::has_feeds)
    }

    pub(super) fn moment(&self) -> Moment {
        let layout = &self.state.layout;
        Moment {
            at: self.state.now,
            uses_15: layout.uses(15),
            has_floor: layout.has(Level::WHOLE_RECORDS),
        }
    }

    pub(super) fn move_clock(&mut self, to: Time) -> Verdict {
        let clock = self.require_clock()?;
        clock.move_to(to);
        clock.raise_floor(to);
        Ok(Outcome::Clock(clock.now()))
    }

    pub(super) fn stalled(&mut self, bookmark: Option<&str>, at: Time) -> Verdict {
        let now = self.moment();
        let clock = self.require_clock()?;
        clock.note_stall(bookmark, at, now);
        Ok(Outcome::Clock(clock.now()))
    }

    pub(super) fn set_feeds(&mut self, names: &[String], idle_after: Duration) -> Verdict {
        let (now, declared) = (self.state.now, self.declaration());
        self.require_clock()?.set_feeds((names, idle_after), declared, now);
        Ok(Outcome::Done)
    }

    pub(super) fn retry(
        &mut self,
        name: Option<&str>,
        latest: Time,
        active: Option<Time>,
    ) -> Verdict {
        let (now, layout) = (self.moment(), self.state.layout.clone());
        let clock = self.require_clock()?;
        let schema = &layout.graph.as_ref().ok_or(Refusal::NoGraph)?.schema;
        clock.note_waiting(name, now);
        clock.note_use(name, latest, now.at);
        clock.admit(
            name,
            latest,
            clock.has_room_for_edges(crate::clock::Room::Common, schema.partitions),
            now,
        )?;
        clock.admit_nodes(name, active.unwrap_or(Time::MAX), schema, now).map(|()| Outcome::Done)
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
        let clock = self.require_clock()?;
        clock.backfilled = clock.backfilled.max(Some(latest));
        Ok(Outcome::Done)
    }

    pub(super) fn require_clock(&mut self) -> Result<&mut Clock, Refusal> {
        self.require_graph()?;
        let missing = || invalid("this graph has no clock, since it was imported without --time");
        self.clock.as_mut().map_or_else(missing, Ok)
    }
}
