//! A graph's clock: the time before which nothing changes any more.
//!
//! An edge or a row becomes known at its own time or at the clock, whichever is later. Ordinarily the clock
//! is the latest time that has been written, so writers that overtake each other make each other late. Writers
//! that are each in order of time can be declared as *feeds*. The clock then stays at the least time that all
//! of them have reached, and what is written beyond it is *ahead*.
//!
//! Replicas pay for edges and rows that are ahead, so those are limited. At the limit, only a feed that holds the
//! clock back may add to them. That feed never waits, so no two can wait for each other.
//!
//! These times are the user's own. Only idleness is measured in [catalog time](crate::Time), which stands still
//! while there is no leader.

mod noted;

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_protocol::status::{ClockStatus, FeedState, FeedStatus};
use shoal_types::{Time, Timed, format_span, format_time};

pub(crate) use self::noted::ClockNote;
use crate::Refusal;

/// How many edges may be ahead: so many for each partition, and at least the second number.
const AHEAD_EDGES_PER_PARTITION: u64 = 1 << 16;
const LEAST_AHEAD_EDGES: u64 = 1 << 20;
/// The same for the bytes of rows.
const AHEAD_BYTES_PER_PARTITION: u64 = 16 << 20;
const LEAST_AHEAD_BYTES: u64 = 256 << 20;
/// They cannot leave memory, and the slowest feed must still find room. So the smallest server has this many times as much.
const MEMORY_PER_AHEAD_BYTE: u64 = 16;
/// How many writes may be ahead. The catalog remembers each.
const MOST_AHEAD_WRITES: usize = 1 << 16;
/// A feed that has been held up counts as waiting for this long, in which it is expected to try again.
const WAITING: Duration = Duration::from_secs(2);
/// The worst lateness is remembered for between one and two such periods.
const LATELY: Duration = Duration::from_secs(60);

/// When a feed of a copy counts as active, until that copy has its first write.
const PAUSED: crate::Time = crate::Time(u64::MAX - 1);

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

#[derive(Clone, Copy, Debug, PartialEq)]
struct Feed {
    /// The latest time that it has written.
    reached: Option<Time>,
    /// When it was last declared or wrote a record. While it waits, this is in the future.
    active: crate::Time,
    /// When it last wrote rows before it had given any time. They keep it active while there is room ahead.
    loading: Option<crate::Time>,
    /// Whether that room has run out. It may never give a time, so its rows no longer count.
    is_given_up: bool,
}
shoal_wire::message! { Feed { 1: reached, 2: active, 60: loading, 61: is_given_up } }

impl Feed {
    fn new(reached: Option<Time>, active: crate::Time) -> Self {
        Self { reached, active, loading: None, is_given_up: false }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Clock {
    now: Time,
    /// The latest time that has been written, or that the clock was moved to.
    latest: Time,
    feeds: BTreeMap<String, Feed>,
    idle_after: Duration,
    /// Whether feeds have ever been declared.
    has_had_feeds: bool,
    /// The edges of the writes that end after `now`, by the time at which they end, and their sum.
    ahead: BTreeMap<Time, u64>,
    ahead_edges: u64,
    /// The same for the bytes of their rows.
    ahead_rows: BTreeMap<Time, u64>,
    ahead_bytes: u64,
    late_writes: u64,
    /// The worst lateness since `period`, and that in the period before.
    lateness: u64,
    earlier_lateness: u64,
    period: crate::Time,
    /// The latest time of the rows that were given to a hidden group.
    backfilled: Option<Time>,
    /// That covers the groups which were hidden from this epoch on. Version 11 kept no such record.
    pub backfills_from: Option<shoal_types::Epoch>,
    /// The latest time in each hidden group that is filled in order.
    pub filled_until: BTreeMap<shoal_types::TableId, Time>,
    /// Whether the graph is a copy that has had no write yet. Until then none of its feeds goes idle.
    is_paused: bool,
    /// While an export is ingested into this graph, which began empty: its clock, and its latest time. The feeds hold
    /// nothing back before that clock, and the ingest's writes leave the graph paused.
    replayed: Option<(Time, Time)>,
}
shoal_wire::message! {
    Clock {
        1: now, 2: latest, 3: feeds, 4: idle_after, 5: has_had_feeds, 6: ahead, 7: ahead_edges,
        8: late_writes, 9: lateness, 10: earlier_lateness, 11: period, 20: backfilled,
        21: backfills_from, 30: ahead_rows, 31: ahead_bytes, 45: is_paused, 50: filled_until, 55: replayed
    }
}

impl Clock {
    pub fn at(now: Time) -> Self {
        Self { now, latest: now, ..Self::default() }
    }

    /// Goes on with the feeds of the graph that was exported. Their times count only if this has its clock, or
    /// is empty, and so is yet to be given its records.
    pub fn resume(&mut self, exported: &ClockStatus) {
        let is_same = exported.time.unwrap_or(Time::MIN) == self.now;
        let is_empty = self.now == Time::MIN && !exported.feeds.is_empty();
        let held = exported.time.unwrap_or(Time::MIN);
        self.replayed =
            exported.latest.filter(|_| is_empty && !is_same).map(|latest| (held, latest));
        let feed = |it: &FeedStatus| {
            let feed = Feed::new(it.reached.filter(|_| is_same || is_empty), PAUSED);
            (it.name.clone(), Feed { is_given_up: it.is_given_up, ..feed })
        };
        self.feeds = exported.feeds.iter().map(feed).collect();
        self.idle_after = Duration::from_millis(exported.idle_after_ms);
        (self.has_had_feeds, self.is_paused) = (!self.feeds.is_empty(), !self.feeds.is_empty());
        if let Some(latest) = exported.latest.filter(|&it| is_same && it > self.now) {
            (self.latest, self.ahead_edges) = (latest, exported.ahead_edges);
            self.ahead.insert(latest, exported.ahead_edges);
        }
    }

    /// The latest time that has been written, or that the clock was moved to.
    pub fn latest_given(&self) -> Time {
        self.latest
    }

    pub fn now(&self) -> Time {
        self.now
    }

    /// No edge or row that has been written is later than this.
    pub fn latest_of_all(&self) -> Time {
        self.latest.max(self.backfilled.unwrap_or(Time::MIN))
    }

    /// The latest time that the graph has been given, with what the graph that it is a copy of had ahead of its clock.
    pub fn latest_with_copied(&self, rules: &Timed) -> Time {
        self.latest.max(rules.last_edge_ahead.unwrap_or(Time::MIN))
    }

    /// Where the clock would be if no other feed were slower than the writer with this bookmark.
    pub fn reached_by(&self, name: Option<&str>) -> Time {
        let own = name.and_then(|name| self.feeds.get(name)?.reached);
        own.map_or(self.now, |it| it.max(self.now))
    }

    pub fn has_feeds(&self) -> bool {
        !self.feeds.is_empty()
    }

    pub fn note_backfill(&mut self, latest: Time) {
        self.backfilled = self.backfilled.max(Some(latest));
    }

    pub fn has_had_feeds(&self) -> bool {
        self.has_had_feeds
    }

    /// Refuses a write whose times break the graph's rules.
    pub fn check(&self, times: WriteTimes, rules: &Timed) -> Result<(), Refusal> {
        let WriteTimes { earliest, latest, first_row_after_edge } = times;
        let exceeds = |from: Time, to: Time, limit: i64| to.saturating_sub(from) > limit;
        let (date, span) = (|it| format_time(it, rules.unit), |it| format_span(it, rules.unit));
        let problem = if let Some(row) = first_row_after_edge.filter(|&row| row > self.now) {
            format!(
                "a new node's first row has the time {}, which is later than one of its edges: \
                 give the row the time of the node's first edge, or an earlier one",
                date(row)
            )
        } else if let Some(limit) = rules.max_late.filter(|&it| exceeds(earliest, self.now, it)) {
            let (earliest, limit, clock) = (date(earliest), span(limit), date(self.now));
            format!(
                "the time {earliest} is more than --max-late ({limit}) before the graph's clock \
                 ({clock}): check its unit, or give it the time at which it became known"
            )
        } else if let Err(problem) = rules.check_jump(latest, self.now, self.latest_with_replayed())
        {
            problem
        } else {
            return Ok(());
        };
        Err(Refusal::Time(format!("nothing was written: {problem}")))
    }

    /// Refuses, for now, a write that would be too far ahead. It ends at `latest`, and has the bookmark `name`.
    pub fn admit(
        &mut self,
        name: Option<&str>,
        latest: Time,
        partitions: u32,
        at: crate::Time,
    ) -> Result<(), Refusal> {
        let is_feed = name.is_some_and(|it| self.feeds.contains_key(it));
        if is_feed || self.replayed.is_some_and(|it| it.1 < latest) {
            self.end_replay();
        }
        if self.replayed.is_some() {
            // The exported graph had room for all of it.
            return Ok(());
        }
        self.unpause(at);
        let most_edges = LEAST_AHEAD_EDGES.max(AHEAD_EDGES_PER_PARTITION * u64::from(partitions));
        let has_room = self.ahead_edges < most_edges && self.ahead.len() < MOST_AHEAD_WRITES;
        self.admit_if(has_room, name, latest, at)
    }

    /// Lets the feeds of a copy go idle from now on.
    pub fn unpause(&mut self, at: crate::Time) {
        if std::mem::take(&mut self.is_paused) {
            self.feeds.values_mut().filter(|it| it.active == PAUSED).for_each(|it| it.active = at);
        }
    }

    /// The latest time. Once an ingest has reached its export's clock, that is the export's.
    fn latest_with_replayed(&self) -> Time {
        self.replayed.filter(|it| it.0 <= self.now).map_or(self.latest, |it| it.1.max(self.latest))
    }

    /// If the graph has been put to another use than the export's, its feeds have reached nothing.
    fn end_replay(&mut self) {
        self.latest = self.latest_with_replayed();
        if self.replayed.take().is_some_and(|(held, _)| self.now < held) {
            self.feeds.values_mut().for_each(|it| it.reached = None);
        }
    }

    /// Like [`Self::admit`], for a write's rows, given the memory of the smallest server.
    pub fn admit_rows(
        &mut self,
        name: Option<&str>,
        latest: Time,
        (partitions, memory_bytes): (u32, Option<u64>),
        at: crate::Time,
    ) -> Result<(), Refusal> {
        let most = LEAST_AHEAD_BYTES.max(AHEAD_BYTES_PER_PARTITION * u64::from(partitions));
        let most = memory_bytes.map_or(most, |it| most.min(it / MEMORY_PER_AHEAD_BYTE));
        let has_room = self.ahead_bytes < most && self.ahead_rows.len() < MOST_AHEAD_WRITES;
        self.admit_if(has_room || self.replayed.is_some(), name, latest, at)
    }

    /// Like [`Self::admit`], for all that is ahead together, given the memory of an edge and this graph's share of the
    /// smallest server's.
    pub fn admit_within(
        &mut self,
        name: Option<&str>,
        latest: Time,
        (edge_bytes, memory_bytes): (u64, u64),
        at: crate::Time,
    ) -> Result<(), Refusal> {
        let bytes = self.ahead_edges.saturating_mul(edge_bytes).saturating_add(self.ahead_bytes);
        let has_room = bytes < memory_bytes.div_ceil(MEMORY_PER_AHEAD_BYTE);
        self.admit_if(has_room || self.replayed.is_some(), name, latest, at)
    }

    /// Notes the rows of a committed write, which end at `latest`.
    pub fn note_rows(&mut self, latest: Time, bytes: u64) {
        if latest > self.now {
            *self.ahead_rows.entry(latest).or_default() += bytes;
            self.ahead_bytes += bytes;
        }
    }

    fn admit_if(
        &mut self,
        has_room: bool,
        name: Option<&str>,
        latest: Time,
        at: crate::Time,
    ) -> Result<(), Refusal> {
        if has_room || latest <= self.now {
            return Ok(());
        }
        let own = name.and_then(|name| self.feeds.get(name));
        let must_wait = own.is_none_or(|it| it.reached > Some(self.now));
        let slowest = self.slowest(at).filter(|_| must_wait).map(|it| it.0.clone());
        self.feeds.values_mut().for_each(|it| it.is_given_up |= it.loading.take().is_some());
        let Some(slowest) = slowest else { return Ok(()) };
        self.note_waiting(name, at);
        Err(Refusal::Ahead(slowest))
    }

    /// Notes that the writer with this bookmark is trying to write, and so is not idle.
    pub fn note_waiting(&mut self, name: Option<&str>, at: crate::Time) {
        if let Some(feed) = name.and_then(|name| self.feeds.get_mut(name)) {
            feed.active = at.after(WAITING);
        }
    }

    /// Notes that the writer with this bookmark has written records without times, and so is not idle. One that has
    /// never given a time could hold the clock for ever. So only its rows count, as of a feed that sends its nodes first.
    pub fn note_undated(&mut self, name: Option<&str>, has_edges: bool, at: crate::Time) {
        match name.and_then(|name| self.feeds.get_mut(name)) {
            Some(feed) if feed.reached.is_some() => feed.active = at,
            Some(feed) if !(has_edges || feed.is_given_up) => feed.loading = Some(at),
            _ => {}
        }
    }

    /// Notes a committed write, and moves on as far as that allows.
    pub fn note_write(
        &mut self,
        name: Option<&str>,
        times: WriteTimes,
        edges: u64,
        at: crate::Time,
    ) {
        if times.earliest < self.now {
            self.late_writes += 1;
            self.lateness = self.lateness.max(self.now.abs_diff(times.earliest));
        }
        if let Some(feed) = name.and_then(|name| self.feeds.get_mut(name)) {
            *feed = Feed::new(feed.reached.max(Some(times.latest)), at);
        }
        self.latest = self.latest.max(times.latest);
        *self.ahead.entry(times.latest).or_default() += edges;
        self.ahead_edges += edges;
        self.follow(at);
    }

    /// Notes that a writer has got to a time, although its write finds no room. The clock passes no other feed.
    pub fn note_stall(&mut self, name: Option<&str>, reached: Time, at: crate::Time) {
        self.note_waiting(name, at);
        let feed = name.and_then(|name| self.feeds.get_mut(name));
        feed.into_iter().for_each(|it| it.reached = it.reached.max(Some(reached)));
        self.latest = self.latest.max(reached);
        self.follow(at);
    }

    /// Replaces the feeds. One that was declared before keeps the time that it has reached.
    pub fn set_feeds(&mut self, names: &[String], idle_after: Duration, at: crate::Time) {
        self.end_replay();
        let feed = |name| {
            self.feeds.get(name).map_or(Feed::new(None, at), |&it| Feed { active: at, ..it })
        };
        self.feeds = names.iter().map(|name| (name.clone(), feed(name))).collect();
        self.idle_after = idle_after;
        self.has_had_feeds |= !names.is_empty();
    }

    pub fn keep_feeds_until(&mut self, until: crate::Time) {
        self.feeds.values_mut().for_each(|feed| feed.active = until);
    }

    /// Lets catalog time pass, in which feeds may go idle.
    pub fn tick(&mut self, at: crate::Time) {
        if at.since(self.period) >= LATELY {
            (self.period, self.earlier_lateness) = (at, std::mem::take(&mut self.lateness));
        }
        self.follow(at);
    }

    /// Moves forward to a time, whatever the feeds have reached.
    pub fn move_to(&mut self, to: Time) {
        (self.now, self.latest) = (self.now.max(to), self.latest.max(to));
        while let Some(passed) = self.ahead.first_entry().filter(|it| *it.key() <= self.now) {
            self.ahead_edges -= passed.remove();
        }
        while let Some(passed) = self.ahead_rows.first_entry().filter(|it| *it.key() <= self.now) {
            self.ahead_bytes -= passed.remove();
        }
    }

    pub fn status(&self, at: crate::Time) -> ClockStatus {
        let feed = |(name, feed): (&String, &Feed)| FeedStatus {
            name: name.clone(),
            reached: feed.reached,
            state: self.state_of(feed, at),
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
        }
    }

    fn follow(&mut self, at: crate::Time) {
        let reached = self.slowest(at).map(|(_, feed)| feed.reached.unwrap_or(Time::MIN));
        let replayed = self.replayed.map(|(held, _)| self.latest.min(held));
        self.move_to(replayed.or(reached).unwrap_or(self.latest));
    }

    /// The feed that holds the clock back.
    fn slowest(&self, at: crate::Time) -> Option<(&String, &Feed)> {
        let busy = self.feeds.iter().filter(|(_, feed)| self.state_of(feed, at) != FeedState::Idle);
        busy.min_by_key(|(_, feed)| feed.reached)
    }

    fn state_of(&self, feed: &Feed, at: crate::Time) -> FeedState {
        if feed.active > at {
            FeedState::Waiting
        } else if at.since(feed.loading.map_or(feed.active, |it| it.max(feed.active)))
            < self.idle_after
        {
            FeedState::Active
        } else {
            FeedState::Idle
        }
    }
}
