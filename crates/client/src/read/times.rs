//! The steps that deal with times: checking that a request's times can be answered, and reading the
//! clock.

use std::ops::Range;

use shoal_protocol::frames::take_array;
use shoal_protocol::reads::Work;
use shoal_protocol::{Error, TooNew};
use shoal_types::{
    Epoch, Handle, PartitionId, Schema, TableId, Time, Timed, format_span, format_time,
};

use super::filling::AsOf;
use super::session::{Session, Stop};
use super::steps::{Given, Scratch, Steps};
use super::task::{Chunk, Task};
use crate::batch::{Rows, TimeRules};

impl TimeRules {
    /// The rules for a read of rows alone. It needs no edges, so it reaches no further back than each
    /// node's own time.
    pub const ROWS_ALONE: Self = Self { window: Some(0), last: false, just_before: false };
}

/// Refuses a request about the past that no epoch of this graph could answer. It samples the relations in `reach`.
pub fn check_request(
    schema: &Schema,
    nodes: usize,
    times: &[Time],
    rules: TimeRules,
    reach: &[TableId],
) -> Result<(), Error> {
    require_times(schema)?;
    let problem = match rules.window {
        _ if times.len() != nodes => {
            format!("there are {} times for {nodes} nodes: give one for each", times.len())
        }
        _ if !times.iter().copied().all(Timed::is_valid) => {
            "a time is the least or the greatest int64, as a missing one often is: give a real one"
                .into()
        }
        Some(window) if window < 0 => format!("time_window is {window}: give 0 or more"),
        Some(_) => return Ok(()),
        None => return require_no_window(schema, reach, Epoch::IMPORT),
    };
    Err(Error::InvalidArgument(problem))
}

/// Refuses a request without a `time_window`, if a relation in its `reach` has a window at this epoch.
fn require_no_window(schema: &Schema, reach: &[TableId], epoch: Epoch) -> Result<(), Error> {
    let schema = schema.at(epoch);
    let windows = reach.iter().filter_map(|&table| schema.only(table)?.timed?.window);
    let Some(kept) = windows.min() else { return Ok(()) };
    Err(Error::InvalidArgument(format!(
        "this graph keeps only a window of {}, so a batch about the past needs a \
         time_window: without one, it would change as old edges leave",
        format_span(kept, schema.timed.and_then(|timed| timed.unit))
    )))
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
    /// has all the edges that the request needs. Returns the time as of which each is to be read, and when it was created.
    pub fn check_times(
        &mut self,
        given: &Given,
        times: &[Time],
        (rules, reach): (TimeRules, &[TableId]),
    ) -> Result<[Vec<Time>; 2], Stop> {
        let (clock, created) = self.given_creation(false)?;
        self.scratch.clock = clock;
        // The clock comes with any change to the rules that its epoch has.
        self.session.tables = self.session.cluster.newest_schema.load_full();
        let until: Vec<Time> =
            times.iter().map(|time| time - Time::from(rules.just_before)).collect();
        let (schema, epoch) = (&*self.session.tables, self.session.epoch);
        if rules.window.is_none() && schema.rules_changed().is_some() {
            require_no_window(schema, reach, epoch)?;
        }
        let date = |time| format_time(time, schema.timed.and_then(|timed| timed.unit));
        let first = until.iter().copied().min();
        let horizons = reach.iter().filter_map(|&it| Some(schema.only(it)?.horizon(epoch, clock)));
        let earliest = first.zip(rules.window).map(|(time, window)| time.saturating_sub(window));
        let of_edges = earliest.zip(horizons.max());
        let of_nodes = first.map(|time| (time, schema.horizon(epoch, clock)));
        if let Some((earliest, horizon)) =
            of_edges.into_iter().chain(of_nodes).find(|it| it.0 < it.1)
        {
            let (earliest, horizon) = (date(earliest), date(horizon));
            return Err(Error::TimeExpired(format!(
                "the request reaches back to the time {earliest}, and the graph's window now begins \
                 at {horizon}: use later times or a shorter time_window, or read a pinned snapshot"
            )).into());
        }
        let nodes = given.iter().flat_map(|&(table, ids)| ids.iter().map(move |&id| (table, id)));
        let unborn = nodes.zip(0..).filter(|&(_, at)| created[at] > times[at]);
        let Some(((table, _), first)) = unborn.clone().min() else { return Ok([until, created]) };
        let too_new = TooNew { requested: date(times[first]), created: date(created[first]) };
        let mut ids = Vec::from_iter(unborn.filter(|it| it.0.0 == table).map(|it| it.0.1));
        ids.sort_unstable();
        ids.dedup();
        let error = Error::UnknownNode {
            ids,
            too_new: Some(too_new.into()),
            node_type: "".into(),
            names: [].into(),
        };
        Err(error.of_type(schema, table).into())
    }

    /// The row that each given node has in a group as of its time.
    pub fn rows_as_of(
        &mut self,
        group: TableId,
        ids: &Given,
        times: &[Time],
    ) -> Result<Rows, Stop> {
        self.check_times(ids, times, (TimeRules::ROWS_ALONE, &[]))?;
        self.session.look_at(group)?;
        let Scratch { given, fetcher, clock, .. } = &mut *self.scratch;
        let as_of = AsOf { times, clock: *clock, ..AsOf::default() };
        let (_, x) = fetcher.fetch_as_of(&mut self.session, given, as_of)?;
        let stats = std::mem::take(&mut self.session.stats);
        Ok(Rows { x, epoch: self.session.epoch, lag: self.session.lag(), stats })
    }

    /// The time at which each given node was created.
    pub fn created(&mut self) -> Result<Vec<Time>, Stop> {
        let (clock, starts) = self.given_creation(true)?;
        // For a node that was created before the window begins, the answer would depend on whether
        // compaction has run. So all such nodes get the same value.
        let horizon = self.session.cluster.newest_schema.load().horizon(self.session.epoch, clock);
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

    /// The epoch's clock, and the time at which each given node was created.
    pub fn given_creation(&mut self, confirm: bool) -> Result<(Time, Vec<Time>), Stop> {
        let Scratch { given, lists, pieces, .. } = &mut *self.scratch;
        let pick = |places: Range<usize>| places.map(|at| (at as u32, given[at]));
        let sections = &Self::deal_given(&self.session, (pieces, lists), Work::Created, pick)?;
        let task = Task { confirm, sections, ..Task::new(Work::Created, &pieces.nodes) };
        creation(&mut self.session, task, &pieces.places)
    }
}

/// Runs a task that asks when its nodes were created. Returns the epoch's clock, and each node's time at its place.
pub fn creation(
    session: &mut Session,
    task: Task,
    places: &[Vec<u32>],
) -> Result<(Time, Vec<Time>), Stop> {
    let (mut clock, mut created) = (Time::MIN, vec![Time::MIN; places.iter().map(Vec::len).sum()]);
    session.round(task, &mut |Chunk { partition, nodes, mut body, .. }| {
        let numbers = take_array(&mut body, 1 + nodes.len())?;
        clock = Time::from_le_bytes(numbers[0]);
        for (&place, &time) in places[partition.index()][nodes].iter().zip(&numbers[1..]) {
            created[place as usize] = Time::from_le_bytes(time);
        }
        Ok(())
    })?;
    Ok((clock, created))
}
