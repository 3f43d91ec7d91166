//! The steps that deal with times: checking that a request's times can be answered, and reading the
//! clock.

use shoal_protocol::frames::take_array;
use shoal_protocol::reads::Work;
use shoal_protocol::{Error, TooNew};
use shoal_types::{Handle, PartitionId, Schema, Time, Timed, format_span, format_time};

use super::past_rows::row_starts;
use super::session::Stop;
use super::steps::{Scratch, Steps};
use super::task::{Chunk, Task};
use crate::batch::{Rows, TimeRules};

/// The rules for a read of rows alone. It needs no edges, so it reaches no further back than each
/// node's own time.
pub const ROWS_ALONE: TimeRules = TimeRules { window: Some(0), last: false, just_before: false };

/// Refuses a request about the past that no epoch of this graph could answer.
pub fn check_request(
    schema: &Schema,
    ids: &[i64],
    times: &[Time],
    rules: TimeRules,
) -> Result<(), Error> {
    let timed = require_times(schema)?;
    let problem = match (timed.window, rules.window) {
        _ if times.len() != ids.len() => {
            format!("there are {} times for {} nodes: give one for each", times.len(), ids.len())
        }
        _ if !times.iter().copied().all(Timed::is_valid) => {
            "a time is the least or the greatest int64, as a missing one often is: give a real one"
                .into()
        }
        (_, Some(window)) if window < 0 => format!("time_window is {window}: give 0 or more"),
        (Some(kept), None) => format!(
            "this graph keeps only a window of {}, so a batch about the past needs a \
             time_window: without one, it would change as old edges leave",
            format_span(kept, timed.unit)
        ),
        _ => return Ok(()),
    };
    Err(Error::InvalidArgument(problem))
}

/// The graph's rules for times, or the error for asking about time of a graph that has none.
pub fn require_times(schema: &Schema) -> Result<Timed, Error> {
    schema.timed.ok_or_else(|| {
        let problem =
            "this graph has no times: import it with --time, or read a snapshot of an epoch";
        Error::InvalidArgument(problem.into())
    })
}

impl Steps<'_> {
    /// Makes sure that each of the given nodes existed at its time, and that the graph's window still
    /// has all the edges that the request needs. Returns the time as of which each is to be read.
    pub fn check_times(
        &mut self,
        ids: &[i64],
        times: &[Time],
        rules: TimeRules,
    ) -> Result<Vec<Time>, Stop> {
        let (clock, starts) = self.given_starts(Work::RowStarts, times, false)?;
        self.scratch.fetcher.past.clock = clock;
        let until: Vec<Time> =
            times.iter().map(|time| time - Time::from(rules.just_before)).collect();
        let schema = &self.session.cluster.schema;
        let date = |time| format_time(time, schema.timed.and_then(|timed| timed.unit));
        let horizon = schema.horizon(clock);
        let earliest = until.iter().min().zip(rules.window);
        if let Some(earliest) =
            earliest.map(|(time, window)| time.saturating_sub(window)).filter(|&it| it < horizon)
        {
            let (earliest, horizon) = (date(earliest), date(horizon));
            return Err(Error::TimeExpired(format!(
                "the request reaches back to the time {earliest}, and the graph's window now begins \
                 at {horizon}: use later times or a shorter time_window, or read a pinned snapshot"
            )).into());
        }
        let unborn = (0..ids.len()).filter(|&at| starts[at] > times[at]);
        let Some(first) = unborn.clone().min_by_key(|&at| ids[at]) else { return Ok(until) };
        let too_new = TooNew { requested: date(times[first]), created: date(starts[first]) };
        let mut ids: Vec<i64> = unborn.map(|at| ids[at]).collect();
        ids.sort_unstable();
        ids.dedup();
        Err(Error::UnknownNode { ids, too_new: Some(too_new.into()), node_type: "".into() }.into())
    }

    /// The row of each given node as of its time.
    pub fn rows_as_of(&mut self, ids: &[i64], times: &[Time]) -> Result<Rows, Stop> {
        self.check_times(ids, times, ROWS_ALONE)?;
        let Scratch { given, fetcher, .. } = &mut *self.scratch;
        let (_, x) = fetcher.fetch_as_of(&mut self.session, given, |at| times[at])?;
        let stats = std::mem::take(&mut self.session.stats);
        Ok(Rows { x, epoch: self.session.epoch, lag: self.session.lag(), stats })
    }

    /// The time at which each given node was created.
    pub fn created(&mut self) -> Result<Vec<Time>, Stop> {
        let before_all = vec![Time::MIN; self.scratch.given.len()];
        let (clock, starts) = self.given_starts(Work::Created, &before_all, true)?;
        // For a node that was created before the window begins, the answer would depend on whether
        // compaction has run. So all such nodes get the same value.
        let horizon = self.session.cluster.schema.horizon(clock);
        Ok(starts.into_iter().map(|at| if at <= horizon { Time::MIN } else { at }).collect())
    }

    /// The epoch's clock, which every partition knows.
    pub fn clock(&mut self, partition: PartitionId) -> Result<Time, Stop> {
        let (any, mut clock) = ([Handle::imported(0)], Time::MIN);
        self.session.ask_one(partition, &any, Work::Clock, &mut |Chunk { mut body, .. }| {
            take_array(&mut body, 1).map(|time| clock = Time::from_le_bytes(time[0]))
        })?;
        Ok(clock)
    }

    /// The epoch's clock, and for each given node the start of its row's version as of its time, or its
    /// creation.
    fn given_starts(
        &mut self,
        work: Work,
        times: &[Time],
        confirm: bool,
    ) -> Result<(Time, Vec<Time>), Stop> {
        let Scratch { given, pieces, .. } = &mut *self.scratch;
        pieces.deal(
            self.session.cluster.schema.partitions,
            (0..).zip(given.iter().copied()),
            &self.session.deadline,
        )?;
        let (mut dealt_times, mut dealt_starts) = (Vec::new(), Vec::new());
        pieces.fill_beside(&mut dealt_times, |at| times[at], &self.session.deadline)?;
        let task = Task { confirm, ..Task::new(work, &pieces.nodes) };
        let clock = row_starts(&mut self.session, task, &dealt_times, &mut dealt_starts)?;
        let mut starts = vec![Time::MIN; given.len()];
        let dealt = pieces.places.iter().flatten().zip(dealt_starts.iter().flatten());
        for (step, (&at, &start)) in (1..).zip(dealt) {
            self.session.deadline.check_at(step)?;
            starts[at as usize] = start;
        }
        Ok((clock, starts))
    }
}
