//! A graph's clock: the time before which nothing changes any more.
//!
//! Ordinarily the clock is the latest time that has been written, so writers that overtake each other make each
//! other late. Writers that are each in order of time can be declared as [`feeds`]. The clock then stays at the least
//! time that all of them have reached, and what is written beyond it is [`ahead`]. The [`floor`] stays behind for feeds that are idle. [`copies`] carries all that from
//! an export to its copy, and [`shoal_types::dating`] says what the clock means for a record.
//!
//! These times are the user's own. Only the idleness of feeds is measured in [catalog time](crate::Time), which
//! stands still while there is no leader.

mod ahead;
mod copies;
mod feeds;
mod floor;
mod noted;

pub(crate) use self::ahead::Room;
use std::collections::BTreeMap;
use std::time::Duration;

use shoal_types::{Time, Timed, format_span, format_time};

pub(crate) use self::feeds::Declared;
use self::feeds::Feed;
use self::floor::Floor;
pub(crate) use self::noted::ClockNote;
use crate::Refusal;
use crate::backups::Tracked;

/// The worst lateness is remembered for between one and two such periods.
const LATELY: Duration = Duration::from_secs(60);

/// What the catalog needs to know of a write's times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteTimes {
    /// The earliest time that the writer gave.
    pub earliest: Time,
    /// The latest time that the writer gave.
    pub latest: Time,
    /// Set if the write creates a node and gives it an edge that is earlier than its first row. It is
    /// the latest time of such a row. Without feeds that is a mistake, so the write is
    /// valid only if the clock has reached that time, so that both become known together.
    pub first_row_after_edge: Option<Time>,
}
shoal_wire::message! { WriteTimes { 1: earliest, 2: latest, 3: first_row_after_edge } }

/// When a command is carried out. The entries of earlier formats are replayed by their own rules.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub at: crate::Time,
    pub uses_15: bool,
    /// Whether the clock has a [floor].
    pub has_floor: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Clock {
    now: Time,
    /// The latest time that has been written, or that the clock was moved to.
    latest: Time,
    feeds: BTreeMap<String, Feed>,
    idle_after: Duration,
    /// Whether feeds have ever been declared.
    pub has_had_feeds: bool,
    /// The edges of the writes that end after `now`, by the time at which they end, and their sum.
    ahead: Tracked<Time, u64>,
    ahead_edges: u64,
    /// The same for the bytes of their rows.
    ahead_rows: Tracked<Time, u64>,
    ahead_bytes: u64,
    /// The part of both that scoring has written, once it has.
    scored: Option<ahead::Scored>,
    late_writes: u64,
    /// The worst lateness since `period`, and that in the period before.
    lateness: u64,
    earlier_lateness: u64,
    period: crate::Time,
    /// The latest time of the rows that were given to a hidden group.
    pub backfilled: Option<Time>,
    /// That covers the groups which were hidden from this epoch on. Version 11 kept no such record.
    pub backfills_from: Option<shoal_types::Epoch>,
    /// The latest time in each hidden group that is filled in order.
    pub filled_until: BTreeMap<shoal_types::TableId, Time>,
    /// Whether the graph is a copy that has had no write yet. Until then none of its feeds goes idle.
    is_paused: bool,
    /// Only formats 13 and 14 set this, while an export was ingested into an empty graph: its clock, and its latest time.
    /// The feeds hold nothing back before that clock, and the ingest's writes leave the graph paused.
    replayed: Option<(Time, Time)>,
    floor: Option<Floor>,
    /// See [`Ack::punctual_after`](crate::Ack::punctual_after).
    pub punctual_after: Option<Time>,
}
shoal_wire::message! {
    Clock {
        1: now, 2: latest, 3: feeds, 4: idle_after, 5: has_had_feeds, 6: ahead, 7: ahead_edges,
        8: late_writes, 9: lateness, 10: earlier_lateness, 11: period, 20: backfilled,
        21: backfills_from, 30: ahead_rows, 31: ahead_bytes, 45: is_paused, 50: filled_until, 55: replayed,
        1430: floor, 1450: scored, 520: punctual_after
    }
}

impl Clock {
    pub fn at(now: Time) -> Self {
        Self { now, latest: now, ..Self::default() }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    /// The latest time that has been written, or that the clock was moved to.
    pub fn latest_given(&self) -> Time {
        self.latest
    }

    /// No edge or row that has been written is later than this.
    pub fn latest_of_all(&self) -> Time {
        self.latest.max(self.backfilled.unwrap_or(Time::MIN))
    }

    /// Refuses a write with the bookmark `name` if its times break the graph's rules.
    pub fn check(
        &self,
        name: Option<&str>,
        times: WriteTimes,
        rules: &Timed,
        now: Moment,
    ) -> Result<(), Refusal> {
        let expected = self.expected_of(name.filter(|_| now.has_floor));
        let WriteTimes { earliest, latest, first_row_after_edge } = times;
        // Format 10 had no default without a window, and did not record the span of the import, which is at most this.
        let widest = now.has_floor.then(|| self.latest.saturating_abs().max(Timed::LEAST_JUMP));
        let rules = &Timed { max_jump: rules.max_jump.or(widest), ..*rules };
        let exceeds = |from: Time, to: Time, limit: i64| to.saturating_sub(from) > limit;
        let (date, span) = (|it| format_time(it, rules.unit), |it| format_span(it, rules.unit));
        let problem = if let Some(row) = first_row_after_edge.filter(|&row| row > self.now) {
            format!(
                "a new node's first row has the time {}, which is later than one of its edges: \
                 give the row the time of the node's first edge, or an earlier one",
                date(row)
            )
        } else if let Some(limit) = rules.max_late.filter(|&it| exceeds(earliest, expected, it)) {
            let (earliest, limit, clock) = (date(earliest), span(limit), date(self.now));
            format!(
                "the time {earliest} is more than --max-late ({limit}) before the graph's clock \
                 ({clock}): check its unit. If that is right, give the record the clock as its \
                 known_at, since no earlier read can see it anyway"
            )
        } else if let Err(problem) = rules.check_jump(latest, self.now, self.latest_with_replayed())
        {
            problem
        } else {
            return Ok(());
        };
        Err(Refusal::Time(format!("nothing was written: {problem}")))
    }

    /// Notes a committed write with the bookmark `name`, and moves on as far as that allows.
    pub fn note_write(&mut self, name: Option<&str>, times: WriteTimes, edges: u64, now: Moment) {
        if times.earliest < self.now {
            self.late_writes += 1;
            self.lateness = self.lateness.max(self.now.abs_diff(times.earliest));
        }
        self.note_progress(name, times.latest, now);
        self.latest = self.latest.max(times.latest);
        *self.ahead.value_mut(times.latest) += edges;
        self.ahead_edges += edges;
        self.follow(now);
    }

    /// Notes that a committed write has rows, which are known by the time `end` or by the latest time so far.
    /// Nothing is known of the rows before the first such call.
    pub fn note_punctuality(&mut self, are_punctual: bool, end: Time) {
        let after = self.punctual_after.unwrap_or(self.latest);
        self.punctual_after =
            Some(if are_punctual { after } else { after.max(self.latest).max(end) });
    }

    /// Lets catalog time pass, in which feeds may go idle.
    pub fn tick(&mut self, now: Moment) {
        if now.at.since(self.period) >= LATELY {
            (self.period, self.earlier_lateness) = (now.at, std::mem::take(&mut self.lateness));
        }
        self.follow(now);
    }

    /// Moves forward to a time, whatever the feeds have reached.
    pub fn move_to(&mut self, to: Time) {
        (self.now, self.latest) = (self.now.max(to), self.latest.max(to));
        while let Some(passed) = self.ahead.pop_through(&self.now) {
            self.ahead_edges -= passed;
        }
        while let Some(passed) = self.ahead_rows.pop_through(&self.now) {
            self.ahead_bytes -= passed;
        }
        self.scored.iter_mut().for_each(|it| it.pass(self.now));
    }

    fn follow(&mut self, now: Moment) {
        let before = self.now;
        self.move_to(match (self.replayed, self.slowest(now.at)) {
            (Some((held, _)), _) => self.latest.min(held),
            (None, Some((_, held))) => held.unwrap_or(Time::MIN),
            (None, None) if self.has_feeds() && now.uses_15 => self.now,
            (None, None) => self.latest,
        });
        if now.has_floor {
            self.follow_feeds(before);
        }
    }
}
