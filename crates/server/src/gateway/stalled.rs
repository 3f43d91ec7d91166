//! Moves the clock of a graph with a window while its writes are refused for lack of room.
//!
//! Old edges leave the window only when the clock moves, and ordinarily only a committed write moves it.
//! So a graph that had filled its servers would stay full for ever. Instead, once a gateway has refused
//! writes for a while, it moves the clock as those would have, in an epoch of its own. A write may
//! be too large for a full server to read, or find no room for its string ids before it is even sent. Its
//! writer then gives the times in a call of their own.
//!
//! Edges that have left the window never come back, so it is careful in four ways. The clock passes no feed that is not
//! idle, and a refused write speaks only for its own feed. A single
//! refusal moves nothing. The clock goes only to the *earliest* time in the writes that
//! were refused, so one with a wrong time does not count beside others, and none of them becomes late.
//! And it follows only a write that keeps to `--max-jump` and `--max-future`, since any other could not have
//! been committed. The default `--max-jump` of plain integers is only meant to stop a single wrong time. So on
//! such a graph it also follows writes whose times advance, by up to two windows.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use shoal_catalog::{Ack, Command, Outcome};
use shoal_protocol::limits::MAX_FEEDS;
use shoal_protocol::status::ClockStatus;
use shoal_protocol::{Error, Lack};
use shoal_types::{Schema, Time, Timed};
use tokio::time::Instant;

use super::Gateway;
use super::request::Name;
use crate::ports::real_time;

/// The clock moves once writes have been refused for this long. A call gives up sooner on full memory.
const LASTING: Duration = Duration::from_secs(5);
/// Refusals that are further apart than this have nothing to do with each other.
const FORGOTTEN: Duration = Duration::from_secs(120);
const MOST_WINDOWS: i64 = 2;
const CATALOG_TIMEOUT: Duration = Duration::from_secs(5);
const CLOCK_FOLLOWS: &str = "Old edges leave the window as the clock follows the refused writes, \
                             and `shoal clock --move-to` moves it further";

/// The writes with times that a gateway has refused since it last committed one.
#[derive(Default)]
pub(super) struct Stall {
    /// The graph's clock was at least this.
    clock: Option<Time>,
    refusals: Option<Refusals>,
    by_bookmark: Refused,
}

struct Refusals {
    first: Instant,
    last: Instant,
    /// The first and the last time in the write that begins earliest.
    earliest: (Time, Time),
    /// Whether some write began after that one had ended.
    do_advance: bool,
}

/// The times of the first of the refused writes with each bookmark.
type Refused = BTreeMap<String, (Time, Time)>;

impl Stall {
    /// Notes a refusal. If they have lasted, it returns them and begins anew.
    fn refuse(&mut self, times: RangeInclusive<Time>, now: Instant) -> Option<Refusals> {
        let earliest @ (start, latest) = times.into_inner();
        // Such a write would not have moved the clock, and does not hold it back either.
        if Some(latest) <= self.clock {
            return None;
        }
        self.refusals.take_if(|it| now - it.last > FORGOTTEN);
        let new = Refusals { first: now, last: now, earliest, do_advance: false };
        let refusals = self.refusals.get_or_insert(new);
        (refusals.last, refusals.earliest) = (now, refusals.earliest.min(earliest));
        refusals.do_advance |= start > refusals.earliest.1;
        self.refusals.take_if(|it| now - it.first >= LASTING)
    }
}

impl Gateway {
    /// Notes the `outcome` of a write, and returns it.
    pub(super) fn note_stall(
        &self,
        schema: &Schema,
        name: &Name,
        mut outcome: Result<Ack, Error>,
    ) -> Result<Ack, Error> {
        let Some(times) = schema.shortest_window().and(name.times) else { return outcome };
        let bookmark = name.bookmark.as_ref().map(|it| it.name.as_str());
        match &mut outcome {
            Ok(_) => {
                let mut stall = self.stall.lock();
                stall.refusals = None;
                stall.by_bookmark.clear();
            }
            Err(Error::Unavailable { message, lack: Some(Lack::Full(full)), .. }) => {
                full.clock_follows = true;
                *message = format!("{message}. {CLOCK_FOLLOWS}");
                self.note_refusal(bookmark, times.earliest..=times.latest);
            }
            Err(_) => {}
        }
        outcome
    }

    /// Notes that a write with this bookmark and these `times` has found no room.
    pub(crate) fn note_refusal(&self, bookmark: Option<&str>, times: RangeInclusive<Time>) {
        let state = self.ports().state();
        let rules = state.schema().and_then(|it| it.timed.zip(it.shortest_window()));
        let Some((rules, window)) = rules else { return };
        if rules.check_future(*times.end(), real_time()).is_err() {
            return;
        }
        let mut stall = self.stall.lock();
        if let Some(name) = bookmark.filter(|_| stall.by_bookmark.len() < MAX_FEEDS) {
            stall.by_bookmark.entry(name.into()).or_insert(times.clone().into_inner());
        }
        let Some(Refusals { earliest, do_advance, .. }) = stall.refuse(times, Instant::now())
        else {
            return;
        };
        let default = Timed::max_jump_within(window);
        let max_jump = rules.max_jump.unwrap_or(default);
        // The clock follows a write only if the graph has been given a time that is at least this.
        let least = move |(first, last): (Time, Time)| match do_advance
            && rules.unit.is_none()
            && max_jump == default
        {
            true => first.saturating_sub(window.saturating_mul(MOST_WINDOWS)),
            false => last.saturating_sub(max_jump),
        };
        let of_feeds = std::mem::take(&mut stall.by_bookmark).into_iter();
        let writes = of_feeds.map(|(name, times)| (Some(name), times)).chain([(None, earliest)]);
        self.follow(writes.map(|(name, times)| (name, least(times)..=times.0)).collect());
    }

    /// Moves the clock in the background. For each bookmark, and for all writes together, `spans` has the least that
    /// the graph's latest time must be, and the time that the writer has got to.
    fn follow(&self, mut spans: BTreeMap<Option<String>, RangeInclusive<Time>>) {
        let (replicas, stall) = (self.replicas.clone(), self.stall.clone());
        tokio::spawn(async move {
            let deadline = Instant::now() + CATALOG_TIMEOUT;
            let propose = async |it| replicas.ports().catalog.propose(it, deadline).await.ok();
            // The clock never moves back, so the jump can only get shorter than by this status.
            let Outcome::ClockStatus(status) = propose(Command::ReadClock).await? else {
                return None;
            };
            let ClockStatus { time, latest, feeds, .. } = status;
            let (mut clock, latest) = time.zip(latest)?;
            spans.retain(|name, span| {
                let is_feed = |name: &String| feeds.iter().any(|it| it.name == *name);
                name.as_ref().map_or(feeds.is_empty(), is_feed)
                    && *span.start() <= latest
                    && clock < *span.end()
            });
            for (bookmark, span) in spans {
                let at = *span.end();
                tracing::warn!(
                    from = clock,
                    to = at,
                    "moving the clock to the writes that find no room"
                );
                let command = Command::Stalled { bookmark, at };
                let Outcome::Clock(moved) = propose(command).await? else { return None };
                clock = moved;
            }
            stall.lock().clock = Some(clock);
            Some(())
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_clock_follows_the_earliest_of_lasting_refusals() {
        let (mut stall, began) = (Stall { clock: Some(10), ..Stall::default() }, Instant::now());
        let mut refuse = |second, earliest, latest| {
            stall
                .refuse(earliest..=latest, began + Duration::from_secs(second))
                .map(|it| (it.earliest, it.do_advance))
        };
        assert_eq!(refuse(0, 900, 900), None);
        assert_eq!(refuse(500, 900, 900), None, "the first was given up long ago");
        assert_eq!(refuse(501, 20, 30), None);
        assert_eq!(refuse(506, 5, 10), None, "it has no time after the clock");
        assert_eq!(refuse(507, 900, 900), Some(((20, 30), true)));
        assert_eq!(refuse(508, 900, 900), None);
        assert_eq!(refuse(513, 900, 900), Some(((900, 900), false)));
    }
}
