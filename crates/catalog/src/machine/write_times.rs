//! What the [clock](crate::clock) has to say to a commit: whether its times are valid, and whether it must wait.

use shoal_protocol::version::Level;
use shoal_types::dating::Dating;
use shoal_types::{Group, Schema, Time};

use super::Catalog;
use crate::clock::Room;
use crate::races::Ruling;
use crate::{Commit, Refusal, WriteTimes};

const NO_TIME_YET: &str = "nothing was written: this graph has not been given any time yet, so with --drop-idle the \
                           first would make these rows idle: give them a row_time";

/// A removal that waits for the clock counts as an edge, and takes about this much more.
const REMOVAL_BYTES: u64 = 160;

/// A write that the clock has let through.
#[derive(Default)]
pub(super) struct Admitted {
    /// From format 13 on.
    pub dating: Option<Dating>,
    /// The time at which it ends, and the bytes that it takes until then besides those of edges with times.
    end: Time,
    bytes: u64,
    /// Whether it has only records without times. Only format 14 let those keep a feed active.
    is_undated: bool,
}

impl Catalog {
    /// Refuses a record without a time in a graph with feeds, where any time that it got would depend on their speeds.
    pub(super) fn require_times(&self, commit: &Commit) -> Result<(), Refusal> {
        let needed = match (commit.has_undated_rows, commit.has_undated_edges) {
            _ if commit.has_undated_removals => "each removal needs a known_at",
            (false, false) => return Ok(()),
            (true, false) => "each row needs a row_time",
            (false, true) => "each edge of a relation without times needs a known_at",
            (true, true) => "each row needs a row_time, and each edge without a time a known_at",
        };
        match self.has_feeds() && self.state.layout.uses(15) {
            true => Err(Refusal::Time(format!(
                "nothing was written: this graph has feeds, so {needed}: give the time at which it became known"
            ))),
            false => Ok(()),
        }
    }

    pub(super) fn admit_times(
        &mut self,
        commit: &Commit,
        ruling: &Ruling,
        schema: &Schema,
    ) -> Result<Admitted, Refusal> {
        let (now, feed, times) = (self.moment(), commit.feed(), self.times_to_check(commit));
        let (Some(clock), Some(rules)) = (&mut self.clock, schema.timed) else {
            return Ok(Admitted::default());
        };
        let (layout, partitions) = (&self.state.layout, schema.partitions);
        let room = match commit.has_own_room {
            true if layout.has(Level::ROOM_AHEAD) => Room::Apart,
            true => Room::Scoring,
            false => Room::Common,
        };
        let (uses_14, memory) = (layout.uses(14), layout.least_memory_bytes());
        if let Some(times) = times {
            clock.check(feed, times, &rules, now)?;
            if commit.removals > 0 {
                clock.admit_removals(feed, partitions, now)?;
            }
            if uses_14 && clock.latest_with_copied(&rules) == Time::MIN {
                let first = rules.check_first(times.earliest, times.latest);
                first.map_err(|it| Refusal::Time(format!("nothing was written: {it}")))?;
            }
            clock.note_use(feed, times.latest, now.at);
            clock.admit(feed, times.latest, clock.has_room_for_edges(room, partitions), now)?;
            let active_since = commit.active_since.min(ruling.active_since);
            clock.admit_nodes(feed, active_since, schema, now)?;
        }
        if !layout.uses(13) {
            return Ok(Admitted::default());
        }
        let (latest, has_feeds) = (clock.latest_with_copied(&rules), clock.has_feeds());
        let has_rows = commit.groups.iter().any(|&(_, is_backfill)| !is_backfill);
        if times.is_none() && has_rows && latest == Time::MIN && schema.drops_idle() {
            return Err(Refusal::Time(NO_TIME_YET.into()));
        }
        let (end, mut bytes) =
            (times.map_or(latest, |it| it.latest), row_bytes(commit, ruling, schema));
        let is_undated =
            uses_14 && !now.uses_15 && times.is_none() && commit.edges.max(commit.rows) > 0;
        let mut has_room = bytes == 0 || clock.has_room_for_rows(room, partitions, memory);
        if uses_14 && has_feeds && (times.is_some() || is_undated) {
            let share = memory.map(|it| it / (1 + self.other_graphs_with_feeds));
            let reported = layout.roster().filter_map(|it| it.1.room_ahead).min();
            has_room &= share
                .is_none_or(|it| clock.has_room_for_both(room, edge_bytes(schema), it, reported));
            let undated_edges = if is_undated { commit.edges } else { 0 };
            bytes += undated_edges.saturating_mul(edge_bytes(schema));
            if layout.has(Level::ROOM_AHEAD) {
                bytes += commit.removals.saturating_mul(REMOVAL_BYTES);
            }
        }
        let admitted = clock.admit(feed, end, has_room, now);
        // A write without times leaves a copy paused, unless it would then wait for good.
        if admitted.is_err() && is_undated {
            clock.unpause(now.at);
        }
        let reached = uses_14.then(|| clock.reached_by(feed));
        let dating = Some(Dating { clock: clock.now(), latest, has_feeds, reached });
        admitted.map(|()| Admitted { dating, end, bytes, is_undated })
    }

    /// Tells the clock of a write that has been committed.
    pub(super) fn note_times(&mut self, commit: &Commit, admitted: Admitted) {
        let (now, Admitted { end, bytes, is_undated, .. }) = (self.moment(), admitted);
        let Some(clock) = &mut self.clock else { return };
        if commit.has_own_room && self.state.layout.has(Level::ROOM_AHEAD) {
            clock.note_scored(end, commit.edges.saturating_add(commit.removals), bytes);
        }
        if commit.rows > 0 && clock.has_had_feeds && self.state.layout.has(Level::LATE_ROWS) {
            clock.note_punctuality(commit.has_punctual_rows, end);
        }
        if bytes > 0 {
            clock.note_rows(end, bytes);
        }
        if let Some(times) = commit.times {
            clock.note_write(
                commit.feed(),
                times,
                commit.edges.saturating_add(commit.removals),
                now,
            );
            clock.note_removals(commit.removals, times.latest);
        } else if is_undated {
            clock.note_undated(commit.feed(), commit.edges > 0, now);
        }
    }

    /// A write's times. With feeds it is chance which write creates a node, so any may give it an edge before its row.
    pub(super) fn times_to_check(&self, commit: &Commit) -> Option<WriteTimes> {
        let mut times = commit.times?;
        times.first_row_after_edge.take_if(|_| self.has_feeds() && self.state.layout.uses(14));
        Some(times)
    }
}

impl Commit {
    pub(super) fn feed(&self) -> Option<&str> {
        self.bookmark.as_ref().map(|it| it.name.as_str())
    }
}

/// About the bytes that a write's rows take while they wait for the clock, with the zeros of the nodes that it creates.
fn row_bytes(commit: &Commit, ruling: &Ruling, schema: &Schema) -> u64 {
    /// What a waiting row takes besides its features.
    const OVERHEAD_BYTES: u64 = 192;
    let bytes = |group: &Group| group.row_bytes() as u64 + OVERHEAD_BYTES;
    let waiting = commit.groups.iter().filter(|(_, is_backfill)| !is_backfill);
    let width: u64 = waiting.filter_map(|&(table, _)| schema.group_of(table)).map(bytes).sum();
    let of_nodes = ruling.types.iter().map(|(&table, births)| {
        let groups = schema.type_of(table).into_iter().flat_map(|it| it.live_groups());
        let zeros: u64 = groups.filter(|it| it.added.is_none()).map(bytes).sum();
        births.counts.iter().map(|it| u64::from(it.1)).sum::<u64>() * (OVERHEAD_BYTES + zeros)
    });
    of_nodes.fold(width.saturating_mul(commit.rows), u64::saturating_add)
}

/// About the most memory that an edge takes while it waits for the clock.
fn edge_bytes(schema: &Schema) -> u64 {
    let bytes = schema.relations.iter().map(|it| {
        let overhead = if it.is_untimed { 256 } else { 112 };
        overhead + 4 * it.attr_bytes() as u64
    });
    bytes.max().unwrap_or(0)
}
