//! What a user may choose about a graph's times.

use std::time::SystemTime;

use shoal_types::{Time, TimeUnit, Timed, seems_coarser};

use crate::source::{Input, Place, RelationInput, Span};
use crate::steps::sorting::Findings;
use crate::{Error, Result};

/// The choices that only a graph with times has. They become the graph's [`Timed`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeOptions {
    /// How far back from the clock edges are kept. By default nothing expires.
    pub window: Option<Span>,
    /// A read as of a time gets each row as it was at the last multiple of this. The default is 1.
    pub row_step: Option<Span>,
    /// How far before the clock a written time may be. The default is a week for timestamps, and no
    /// limit for plain integers.
    pub max_late: Option<Span>,
    /// How far after the latest time so far a written time may be. The default is half the window, so
    /// that one wrong time cannot make all edges expire, and for timestamps a week at most. For plain
    /// integers without a window it is the span of the imported times, and at least 1,000.
    pub max_jump: Option<Span>,
    /// How far after the real time a timestamp may be. The default is five minutes.
    pub max_future: Option<Span>,
    /// Whether idle nodes are dropped. This requires a window.
    pub drop_idle: bool,
}

impl TimeOptions {
    /// Refuses a window or a step that a user has given as a plain number, if the times are timestamps.
    pub(crate) fn require_units(self, input: &Input<'_>) -> Result<()> {
        let unit = input.time_unit().flatten().filter(|_| input.is_users_own());
        let windows = input.relations.iter().map(|it| it.options.window).chain([self.window]);
        for (flag, span) in
            windows.map(|it| ("--window", it)).chain([("--row-step", self.row_step)])
        {
            span.map(|it| it.require_unit(flag, unit)).transpose()?;
        }
        Ok(())
    }

    /// The window of each relation, if it has times. The window itself is `None` if it keeps all its edges.
    pub(crate) fn windows(self, input: &Input<'_>) -> Result<Vec<Option<Option<i64>>>> {
        let window = |relation: &RelationInput<'_>| {
            let (columns, own) = (relation.edges.shape().edge_data, relation.options.window);
            if own.is_some() && !columns.time {
                let remedy = "Name their column with --time";
                return Err(Error::input("--window", "the edges have no times", remedy));
            }
            let window = own.or(self.window).filter(|_| columns.time);
            let window =
                window.map(|it| it.in_unit("--window", columns.time_unit, 1)).transpose()?;
            Ok(columns.time.then_some(window))
        };
        input.relations.iter().map(|it| window(it).map_err(|error| it.blame(error))).collect()
    }

    /// Checks these options against the relations' [`windows`](Self::windows), and fills in the defaults.
    /// [`complete`] adds what depends on the input. Like `unit`, the result is `None` if nothing has times.
    pub(crate) fn rules(
        self,
        unit: Option<Option<TimeUnit>>,
        windows: &[Option<Option<i64>>],
    ) -> Result<Option<Timed>> {
        let windows = || windows.iter().flatten().copied();
        let lacks_times = unit.is_none() || (self.window.is_some() && windows().next().is_none());
        let shortest = windows().flatten().min();
        let window = windows().flatten().max().filter(|_| windows().all(|it| it.is_some()));
        if self.drop_idle && window.is_none() && !(lacks_times && self.window.is_some()) {
            let problem = match shortest {
                Some(_) => "a relation with times has no window",
                None => "there is no window",
            };
            return Err(Error::input("--drop-idle", problem, "Give one with --window"));
        }
        if lacks_times && self != Self::default() {
            let flags = "--window, --row-step, --max-late, --max-jump or --max-future";
            return Err(Error::input(
                flags,
                "the edges have no times",
                "Name their column with --time",
            ));
        }
        let Some(unit) = unit else { return Ok(None) };
        let count = |flag, span: Option<Span>, least| {
            span.map(|it| it.in_unit(flag, unit, least)).transpose()
        };
        let default_limit = unit.map(|_| Span::Duration(Timed::DEFAULT_LIMIT));
        let default_jump = Timed::default_max_jump(unit, shortest);
        if unit.is_none() && self.max_future.is_some() {
            let problem =
                "the times are plain integers, which cannot be compared with the real time";
            return Err(Error::input("--max-future", problem, "Use --max-jump"));
        }
        let max_future = self.max_future.or(unit.map(|_| Span::Duration(Timed::MAX_FUTURE)));
        let rules = Timed {
            window,
            row_step: count("--row-step", self.row_step, 1)?.unwrap_or(1),
            max_late: count("--max-late", self.max_late.or(default_limit), 0)?,
            max_jump: count("--max-jump", self.max_jump, 1)?.or(default_jump),
            max_future: count("--max-future", max_future, 0)?,
            drop_idle: self.drop_idle,
            unit,
            ..Timed::default()
        };
        Ok(Some(rules))
    }
}

/// Completes the `rules` once the input has been read. `earliest` and `latest` are of its edges and of its
/// rows, and are not [valid](Timed::is_valid) if there are none with times.
pub(crate) fn complete(
    rules: Timed,
    input: &Input<'_>,
    earliest: [Time; 2],
    latest @ [last_edge, _]: [Time; 2],
) -> Result<Timed> {
    let first_time = earliest.into_iter().filter(|&it| Timed::is_valid(it)).min();
    let last_time = latest.into_iter().filter(|&it| Timed::is_valid(it)).max();
    // An export keeps its clock, from which its writers go on. Later edges wait, even those that were added to it.
    let (first_clock, last_edge_ahead) = match input.clock() {
        Some(clock) if last_edge > clock => (clock, Some(last_edge)),
        clock => (clock.map_or(last_edge, |clock| clock.max(last_edge)), None),
    };
    let last_row_ahead = input.last_row_ahead().filter(|&it| it > first_clock);
    let last_edge_ahead = last_edge_ahead.max(last_row_ahead);
    refuse_future(&rules, input, last_time.map_or(first_clock, |last| last.max(first_clock)))?;
    let span = first_time.zip(last_time).map_or(0, |(first, last)| last.saturating_sub(first));
    let max_jump = rules.max_jump.or(Some(span.max(Timed::LEAST_JUMP)));
    Ok(Timed { first_clock, first_time, last_time, last_edge_ahead, max_jump, ..rules })
}

/// Fails if all the times of one table seem to count a coarser unit than those of another. Every read of the past would
/// see all of that table. An export is spared, since it must give the graph that it was taken from.
pub(crate) fn check_units(input: &Input<'_>, found: &Findings) -> Result<()> {
    let [[_, first_row], _] = found.times();
    let (mut firsts, mut lasts) = (vec![("rows".to_owned(), first_row)], Vec::new());
    for slices in &found.rows {
        lasts.extend(
            slices.iter().filter_map(|it| it.latest_time).max().map(|it| ("rows".to_owned(), it)),
        );
    }
    for (relation, slices) in input.relations.iter().zip(&found.edges) {
        let title = format!("edges {}", relation.key[1]).trim_end().to_owned();
        firsts.extend(
            slices.iter().filter_map(|it| it.earliest_time).min().map(|it| (title.clone(), it)),
        );
        lasts.extend(slices.iter().filter_map(|it| it.latest_time).max().map(|it| (title, it)));
    }
    for (coarse, last) in lasts.iter().filter(|_| input.clock().is_none()) {
        if let Some((fine, first)) = firsts.iter().find(|it| seems_coarser(*last, it.1)) {
            let problem = format!(
                "the times of some {coarse} end at {last}, and those of the {fine} begin at {first}, so they seem to \
                 be in different units"
            );
            return Err(Error::input(
                "--time",
                problem,
                "Write all times in the same unit, or as timestamps",
            ));
        }
    }
    Ok(())
}

/// Fails if the input's `latest` time has not come yet. It then reads the input again, to name the row.
fn refuse_future(rules: &Timed, input: &Input<'_>, latest: Time) -> Result<()> {
    const REMEDY: &str = "Check its unit and its time zone, or write it when its time has come";
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let Err(problem) = rules.check_future(latest, now) else { return Ok(()) };
    let check = |place: Place<'_>, times: &[Time]| {
        times.iter().enumerate().try_for_each(|(at, &time)| {
            rules.check_future(time, now).map_err(|it| Error::input(place.after(at), it, REMEDY))
        })
    };
    for relation in &input.relations {
        for chunk in 0..relation.edges.shape().edge_chunks {
            let read =
                relation.edges.read_edges(chunk, &mut |run| check(run.place, run.data.known()));
            read.map_err(|error| relation.blame(error))?;
        }
    }
    for of_type in &input.node_types {
        let chunks =
            of_type.sources().flat_map(|it| (0..it.shape().node_chunks).map(move |at| (it, at)));
        for (source, chunk) in chunks {
            let read = source.read_nodes(chunk, &mut |run| check(run.place, run.time));
            read.map_err(|error| of_type.blame(error))?;
        }
    }
    Err(Error::input("the export's clock", problem, "Allow it with a longer --max-future"))
}
