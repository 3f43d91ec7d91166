//! What a user may choose about a graph's times.

use std::str::FromStr;
use std::time::{Duration, SystemTime};

use shoal_types::{Repeats, Time, TimeUnit, Timed};

use crate::source::{EdgeColumns, Place, Source};
use crate::{Error, Result};

/// How far before or after the graph's clock a write's timestamps may be, unless the user says
/// otherwise. A week is longer than an outage is likely to delay a write, and far less than the error
/// from using the wrong unit.
const DEFAULT_LIMIT: Span = Span::Duration(Duration::from_secs(7 * 24 * 60 * 60));

/// The least default of `--max-jump` for plain integers without a window.
const LEAST_JUMP: i64 = 1000;

/// A length of time, as a user writes it: `500`, or `30d`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Span {
    /// In the unit of the graph's times.
    Ticks(i64),
    /// For a graph whose times are timestamps.
    Duration(Duration),
}

impl FromStr for Span {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let duration = |_| humantime::parse_duration(text).map(Self::Duration);
        let span = text.parse().map(Self::Ticks).or_else(duration);
        span.map_err(|_| format!("{text:?} is neither a whole number nor a duration such as 30d"))
    }
}

impl Span {
    fn in_unit(self, flag: &str, unit: Option<TimeUnit>, least: i64) -> Result<i64> {
        let ticks = match (self, unit) {
            (Self::Ticks(ticks), _) => ticks,
            (Self::Duration(duration), Some(unit)) => unit.count(duration).unwrap_or(i64::MAX),
            (Self::Duration(_), None) => {
                let problem = "it is a duration, but the times are plain integers";
                return Err(Error::input(flag, problem, "Give a number in the unit of the times"));
            }
        };
        if ticks < least {
            return Err(Error::input(
                flag,
                format!("it is less than {least}"),
                "Give a longer time",
            ));
        }
        Ok(ticks)
    }
}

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
    /// Checks these options against the edges' columns, and fills in the defaults. [`complete`] adds
    /// what depends on the input. Returns `None` if the graph has no times.
    pub(crate) fn rules(self, columns: EdgeColumns, repeats: Repeats) -> Result<Option<Timed>> {
        if repeats == Repeats::Merge && columns != EdgeColumns::default() {
            let problem = "edges with times, attributes or ids differ, and cannot be merged";
            return Err(Error::input("--repeats merge", problem, "Keep the repeats"));
        }
        if self.drop_idle && self.window.is_none() {
            return Err(Error::input(
                "--drop-idle",
                "there is no window",
                "Give one with --window",
            ));
        }
        if !columns.time && self != Self::default() {
            let flags = "--window, --row-step, --max-late, --max-jump or --max-future";
            return Err(Error::input(
                flags,
                "the edges have no times",
                "Name their column with --time",
            ));
        }
        let unit = columns.time_unit;
        let count = |flag, span: Option<Span>, least| {
            span.map(|it| it.in_unit(flag, unit, least)).transpose()
        };
        let default_limit = unit.map(|_| DEFAULT_LIMIT);
        let window = count("--window", self.window, 1)?;
        let week = count("--max-jump", default_limit, 1)?;
        let default_jump = week.into_iter().chain(window.map(Timed::max_jump_within)).min();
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
        Ok(columns.time.then_some(rules))
    }
}

/// Completes the `rules` once the input has been read. `earliest` and `latest` are of its edges and of its
/// rows, and are not [valid](Timed::is_valid) if there are none with times.
pub(crate) fn complete(
    rules: Timed,
    source: &dyn Source,
    earliest: [Time; 2],
    latest @ [last_edge, _]: [Time; 2],
) -> Result<Timed> {
    let first_time = earliest.into_iter().filter(|&it| Timed::is_valid(it)).min();
    let last_time = latest.into_iter().filter(|&it| Timed::is_valid(it)).max();
    let first_clock = source.clock().map_or(last_edge, |clock| clock.max(last_edge));
    refuse_future(&rules, source, last_time.map_or(first_clock, |last| last.max(first_clock)))?;
    let span = first_time.zip(last_time).map_or(0, |(first, last)| last.saturating_sub(first));
    let max_jump = rules.max_jump.or(Some(span.max(LEAST_JUMP)));
    Ok(Timed { first_clock, first_time, last_time, max_jump, ..rules })
}

/// Fails if the input's `latest` time has not come yet. It then reads the input again, to name the row.
fn refuse_future(rules: &Timed, source: &dyn Source, latest: Time) -> Result<()> {
    const REMEDY: &str = "Check its unit and its time zone, or write it when its time has come";
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let Err(problem) = rules.check_future(latest, now) else { return Ok(()) };
    let check = |place: Place<'_>, times: &[Time]| {
        times.iter().enumerate().try_for_each(|(at, &time)| {
            rules.check_future(time, now).map_err(|it| Error::input(place.after(at), it, REMEDY))
        })
    };
    for chunk in 0..source.shape().edge_chunks {
        source.read_edges(chunk, &mut |run| check(run.place, run.data.known()))?;
    }
    for chunk in 0..source.shape().node_chunks {
        source.read_nodes(chunk, &mut |run| check(run.place, run.time))?;
    }
    Err(Error::input("the export's clock", problem, "Allow it with a longer --max-future"))
}
