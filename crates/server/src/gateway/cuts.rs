//! Refuses a plain write if the graph would depend on whether its records are written together.
//!
//! A write decides once which of its nodes are idle, by the time that its writer had reached before it. With a window of 10:
//!
//! ```text
//! time               0        8        12   13
//!
//! node A             row                    edge    Written alone, the edge at 12 makes A idle, and the one
//! other nodes                 clock    edge         at 13 creates it anew. Written together, A would stay.
//! ```
//!
//! No wait would settle that, since the write's own records decide. Records of one time have no order, so those never do.

use shoal_catalog::{Command, Outcome};
use shoal_protocol::Error;
use shoal_types::dating::TIMELESS;
use shoal_types::{Node, Schema, Time, format_time, is_alive};

use super::locate::Answer;
use super::request::Write;
use super::{Gateway, Job};

/// What decides which nodes are idle when a write begins.
#[derive(Clone, Copy)]
struct Start {
    clock: Time,
    /// The time that its writer has reached, or the clock if that is later.
    reached: Time,
    /// From when on another feed may yet create a node that is missing.
    others_from: Option<Time>,
}

impl Gateway {
    /// `answers` are the directory's, for the write's ids.
    pub(super) async fn check_cut(
        &self,
        Job { schema, name, call, .. }: &Job,
        write: &Write,
        answers: &[Answer],
    ) -> Result<(), Error> {
        let is_plain = write.row_order.edges_before.is_none() && !write.is_backfill;
        let Some(times) =
            name.times.filter(|it| is_plain && schema.drops_idle() && it.earliest < it.latest)
        else {
            return Ok(());
        };
        let clock = self.directory.clock();
        let active = answers.iter().map(|it| it.map_or(clock, |node| node.active));
        if is_alive(
            active.fold(times.earliest.max(clock), Time::min),
            schema.next_horizon(times.latest),
        ) {
            return Ok(());
        }
        let asked = self.ports().catalog.propose(Command::ReadClock, call.deadline).await;
        let Ok(Outcome::ClockStatus(status)) = asked else {
            return Err(Error::unavailable(
                "nothing was written: the catalog did not tell its clock",
            ));
        };
        let clock = status.time.unwrap_or(Time::MIN);
        let is_own = |feed: &str| name.bookmark.as_ref().is_some_and(|it| it.name == feed);
        let reached = |own: bool| {
            let feeds = status.feeds.iter().filter(|it| is_own(&it.name) == own);
            feeds.map(|it| it.reached.map_or(clock, |it| it.max(clock))).min()
        };
        // With feeds, no other writer moves the clock.
        let Some(own) = reached(true).or(status.feeds.is_empty().then_some(clock)) else {
            return Ok(());
        };
        let start = Start { clock, reached: own, others_from: reached(false) };
        write.first_cut(schema, start, answers).map_or(Ok(()), |(node, time)| {
            Err(Error::InvalidArgument(format!(
                "nothing was written: node {} may go idle between this write's records: split it before the time {}",
                node.id,
                format_time(time, schema.timed.and_then(|it| it.unit))
            )))
        })
    }
}

impl Write {
    /// The earliest record whose node would go idle just before it, if each were written alone in order of time.
    fn first_cut(&self, schema: &Schema, start: Start, answers: &[Answer]) -> Option<(Node, Time)> {
        let (times, raise) = (&self.times, |&time: &Time| time.max(start.clock));
        let of_ids = || times.dates.iter().chain(&times.dates).chain(&times.rows).map(raise);
        let of_removals = self.removals.iter().flat_map(|it| it.known_at()).map(raise);
        let mut all = Vec::from_iter(of_ids().chain(of_removals));
        all.sort_unstable();
        let horizon_before = |time| {
            let before = all[..all.partition_point(|&it| it < time)].last();
            schema.next_horizon(before.map_or(start.reached, |it| start.reached.max(*it)))
        };
        let mut mentions = Vec::from_iter(self.ids().iter().zip(of_ids()).zip(0..));
        mentions.sort_unstable();
        let is_timeless = |place: usize| {
            place < self.dst().end && times.edges[place % times.edges.len()] == TIMELESS
        };
        let cuts = mentions.chunk_by(|a, b| a.0.0 == b.0.0).filter_map(|own| {
            let before = answers[own[0].1].map_or(start.others_from, |it| Some(it.active));
            // A node that is idle by the time that was reached is missing, or makes the write wait.
            let mut active = before.filter(|&it| is_alive(it, schema.next_horizon(start.reached)));
            own.iter().find_map(|&((&node, time), place)| {
                let is_idle = active.is_some_and(|it| !is_alive(it, horizon_before(time)));
                active = active.max(Some(if is_timeless(place) { TIMELESS } else { time }));
                is_idle.then_some((node, time))
            })
        });
        cuts.min_by_key(|it| it.1)
    }
}
