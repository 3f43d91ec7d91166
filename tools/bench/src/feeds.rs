//! The variant in which the writes come from declared feeds, one of which is behind the others.
//!
//! The records and their times are those of a run without feeds. The scheduled writes are dealt to the feeds in
//! turn, so each feed is in order of time, and none of its records is late. A feed has one call in flight, as its
//! bookmark demands. Like a consumer of a log, it sends all that has become due meanwhile in its next call.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use shoal_client::{Call, Client};
use shoal_workload::Graph;

use crate::Plan;

/// How the last feed differs from the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feeds {
    /// It sends each write this much later than the others would.
    pub lag: Duration,
    /// When the warm-up ends, it sends nothing for this long.
    pub stop: Duration,
}

impl Feeds {
    pub(crate) const COUNT: usize = 4;
    /// No feed may go idle during a run, since the oracle could not know when that happened.
    const IDLE_AFTER: Duration = Duration::from_secs(24 * 3600);

    /// The name of a feed, and of its bookmark.
    pub(crate) fn name(feed: usize) -> String {
        format!("bench:{feed}")
    }

    /// When the write at this place in the schedule is due, if a feed that keeps up would send it `on_time`.
    pub(crate) fn due(self, place: u64, on_time: Duration, warm_up: Duration) -> Duration {
        if place as usize % Self::COUNT < Self::COUNT - 1 {
            return on_time;
        }
        let (due, stopped) = (on_time + self.lag, warm_up..warm_up + self.stop);
        if stopped.contains(&due) { stopped.end } else { due }
    }
}

/// Declares the plan's feeds, if it has any. If an earlier run has done so, the plan's writes go on from that run's.
/// Refuses a graph that earlier runs have made unfit for them.
pub(crate) fn declare(plan: &mut Plan, graph: &Graph, client: &Client) -> Result<()> {
    let (Some(timed), Some(writes)) = (plan.timed, &mut plan.writes) else { return Ok(()) };
    let clock = client.writers(&Call::default())?.clock.context("the graph has no clock")?;
    let (timeline, names) = (timed.timeline(), Vec::from_iter((0..Feeds::COUNT).map(Feeds::name)));
    if !clock.feeds.is_empty() {
        ensure!(
            writes.feeds.is_some() && clock.feeds.iter().map(|it| &it.name).eq(&names),
            "the graph has feeds already: import it again, or give --feeds or --edges-per-second 0"
        );
        let first_edge = |write: u64| graph.spec().edges + write * u64::from(writes.mix.edges);
        let is_new =
            |&write: &u64| Some(timeline.edge_time(graph, first_edge(write))) > clock.latest;
        writes.earlier = (0..).find(is_new).unwrap_or_default();
    } else if writes.feeds.is_some() {
        ensure!(
            clock.time < Some(timeline.span()),
            "an earlier run has moved the clock, so the feeds would be late: import the graph again"
        );
        client.set_feeds(&names, Feeds::IDLE_AFTER, &Call::default())?;
    }
    Ok(())
}
