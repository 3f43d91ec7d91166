//! Decides when a write that is ahead of the clock must wait for a slower feed.
//!
//! Replicas pay for the edges and rows that are ahead, so those are limited. A write also waits while its result would
//! depend on whether a slower feed keeps one of its nodes from going idle. The slowest feed never waits, so no two can
//! wait for each other.

use std::collections::BTreeMap;

use shoal_types::{Schema, Time, is_alive};

use super::{Clock, Moment};
use crate::{Refusal, Server};

/// How many edges may be ahead: so many for each partition, and at least the second number.
const EDGES_PER_PARTITION: u64 = 1 << 16;
const LEAST_EDGES: u64 = 1 << 20;
/// The same for the bytes of rows.
const BYTES_PER_PARTITION: u64 = 16 << 20;
const LEAST_BYTES: u64 = 256 << 20;
/// They cannot leave memory, and the slowest feed must still find room. So the smallest server has this many times as much.
const MEMORY_PER_BYTE: u64 = 16;
/// With what it owes for storing them later, a server keeps about this many times as much for them.
const OWED_PER_BYTE: u64 = 4;
/// However full a server is, the limit is no less than its usual value divided by this. Feeds then go nearly in step.
const LEAST_SHARE: u64 = 8;
/// How many writes may be ahead. The catalog remembers each.
const MOST_WRITES: usize = 1 << 16;

/// Whose limits hold for a write. Scoring must go on while a stopped feed has the others wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Room {
    Common,
    /// Half as much again of each, and eight times the writes, since a scorer's have one payment each.
    Scoring,
    /// The same, and that half is counted apart. The last common write may be of any size, and would otherwise take it.
    Apart,
}

/// What the writes with a [room apart](Room::Apart) have ahead.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Scored {
    /// Their edges and the bytes of their rows, by the time at which they end, and the sums.
    by_end: BTreeMap<Time, (u64, u64)>,
    edges: u64,
    bytes: u64,
}
shoal_wire::message! { Scored { 1: by_end, 2: edges, 3: bytes } }

impl Scored {
    /// Forgets the writes that the clock has reached.
    pub fn pass(&mut self, now: Time) {
        while let Some(passed) = self.by_end.first_entry().filter(|it| *it.key() <= now) {
            let (edges, bytes) = passed.remove();
            (self.edges, self.bytes) = (self.edges - edges, self.bytes - bytes);
        }
    }
}

impl Room {
    /// Whether a write may go ahead under a limit of `most`, if `all` writes and the `scored` ones have so much there.
    fn admits(self, [all, scored]: [u64; 2], most: u64) -> bool {
        match self {
            Self::Common => all < most,
            Self::Scoring => all < most.saturating_add(most / 2),
            Self::Apart => Self::Scoring.admits([all, scored], most) || scored < most / 2,
        }
    }

    fn writes(self) -> usize {
        match self {
            Self::Common => MOST_WRITES,
            Self::Scoring | Self::Apart => 8 * MOST_WRITES,
        }
    }
}

impl Server {
    /// What it should [report](crate::Command::SetRoomAhead), if it can spare so many bytes for what this graph has
    /// ahead. It is `None` if little has changed since its last report.
    pub fn news_of_room_ahead(&self, spare_bytes: u64) -> Option<u64> {
        let usual = self.memory_bytes / MEMORY_PER_BYTE;
        // It goes beyond the usual limit, so that a server which is just at that does not report at every turn.
        let room = (spare_bytes / OWED_PER_BYTE).clamp(usual / LEAST_SHARE, 2 * usual);
        let known = self.room_ahead.unwrap_or(usual);
        (room < known.min(usual) / 4 * 3 || (known < usual && room > known / 2 * 3)).then_some(room)
    }
}

impl Clock {
    /// Those of all writes, and of the scored ones.
    fn edges_ahead(&self) -> [u64; 2] {
        [self.ahead_edges, self.scored.as_ref().map_or(0, |it| it.edges)]
    }

    fn bytes_ahead(&self) -> [u64; 2] {
        [self.ahead_bytes, self.scored.as_ref().map_or(0, |it| it.bytes)]
    }

    pub fn has_room_for_edges(&self, room: Room, partitions: u32) -> bool {
        let most = LEAST_EDGES.max(EDGES_PER_PARTITION * u64::from(partitions));
        room.admits(self.edges_ahead(), most) && self.ahead.len() < room.writes()
    }

    /// The same for rows, given the memory of the smallest server.
    pub fn has_room_for_rows(
        &self,
        room: Room,
        partitions: u32,
        memory_bytes: Option<u64>,
    ) -> bool {
        let most = LEAST_BYTES.max(BYTES_PER_PARTITION * u64::from(partitions));
        let most = memory_bytes.map_or(most, |it| most.min(it / MEMORY_PER_BYTE));
        room.admits(self.bytes_ahead(), most) && self.ahead_rows.len() < room.writes()
    }

    /// The same for both together, given the memory of an edge and this graph's share of the smallest server's. Common
    /// writes also keep to the least room that a server has `reported`, so that the slowest feed finds memory free.
    pub fn has_room_for_both(
        &self,
        room: Room,
        edge_bytes: u64,
        memory_bytes: u64,
        reported: Option<u64>,
    ) -> bool {
        let bytes = [0, 1].map(|it| {
            self.edges_ahead()[it].saturating_mul(edge_bytes).saturating_add(self.bytes_ahead()[it])
        });
        let reported = reported.filter(|_| room == Room::Common).unwrap_or(u64::MAX);
        room.admits(bytes, memory_bytes.div_ceil(MEMORY_PER_BYTE).min(reported))
    }

    /// Notes a committed write with a [room apart](Room::Apart), which ends at `latest`.
    pub fn note_scored(&mut self, latest: Time, edges: u64, bytes: u64) {
        if latest > self.now {
            let scored = self.scored.get_or_insert_default();
            let own = scored.by_end.entry(latest).or_default();
            *own = (own.0 + edges, own.1 + bytes);
            (scored.edges, scored.bytes) = (scored.edges + edges, scored.bytes + bytes);
        }
    }

    /// Notes the rows of a committed write, which ends at `latest`.
    pub fn note_rows(&mut self, latest: Time, bytes: u64) {
        if latest > self.now {
            *self.ahead_rows.value_mut(latest) += bytes;
            self.ahead_bytes += bytes;
        }
    }

    /// Refuses, for now, a write that ends at `latest` and has the bookmark `name`, unless it `has_room` or needs none.
    pub fn admit(
        &mut self,
        name: Option<&str>,
        latest: Time,
        has_room: bool,
        now: Moment,
    ) -> Result<(), Refusal> {
        // The graph whose export is replayed had room for all of it.
        if has_room || latest <= self.now || self.replayed.is_some() {
            return Ok(());
        }
        let awaited = self.wait_for_slowest(name, now);
        self.feeds.values_mut().for_each(|it| it.is_given_up |= it.loading.take().is_some());
        match awaited {
            Some(slowest) => Err(Refusal::Ahead(slowest)),
            None if now.uses_15 && self.has_feeds() && self.feed(name).is_none() => {
                Err(Refusal::FeedsAreIdle)
            }
            None => Ok(()),
        }
    }

    /// Refuses, for now, a write with a node that would be idle if no feed were slower than its own. Each of its nodes
    /// has had a record at `active_since` or later. For one that does not exist that is the clock, from which on a
    /// slower feed may yet create it.
    pub fn admit_nodes(
        &mut self,
        name: Option<&str>,
        active_since: Time,
        schema: &Schema,
        now: Moment,
    ) -> Result<(), Refusal> {
        let reached = self.reached_by(name);
        let may_be_in_doubt = now.uses_15 && schema.drops_idle() && reached > self.now;
        if !may_be_in_doubt || is_alive(active_since, schema.next_horizon(reached)) {
            return Ok(());
        }
        // If no other feed is slower, the clock is about to catch up with this one.
        Err(self.wait_for_slowest(name, now).map_or(Refusal::NodesChanged, Refusal::MayBeIdle))
    }

    /// Has the writer with this bookmark wait for the feed that this returns, if there is a slower one.
    fn wait_for_slowest(&mut self, name: Option<&str>, now: Moment) -> Option<String> {
        let own = self.feed(name).map_or(Some(Time::MAX), |it| it.reached);
        if own <= Some(self.now) {
            return None;
        } else if now.uses_15 {
            self.note_waiting(name, now);
        }
        let slowest = self.slowest(now.at).filter(|it| it.1 < own || !now.uses_15);
        let slowest = slowest?.0.clone();
        self.note_waiting(name, now);
        Some(slowest)
    }
}
