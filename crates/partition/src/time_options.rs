//! What a user may choose about a graph's times.

use std::str::FromStr;
use std::time::Duration;

use shoal_types::{Repeats, TimeUnit, Timed};

use crate::source::EdgeColumns;
use crate::{Error, Result};

/// How far before or after the graph's clock a write's timestamps may be, unless the user says
/// otherwise. A week is longer than an outage is likely to delay a write, and far less than the error
/// from using the wrong unit.
const DEFAULT_LIMIT: Span = Span::Duration(Duration::from_secs(7 * 24 * 60 * 60));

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
    /// How far after the clock a written time may be. The default is no limit for plain integers. For
    /// timestamps it is a week or half the window, whichever is less, so that one wrong time cannot
    /// make all edges expire.
    pub max_jump: Option<Span>,
    /// Whether idle nodes are dropped. This requires a window.
    pub drop_idle: bool,
}

impl TimeOptions {
    /// Checks these options against the edges' columns, and fills in the defaults. The caller sets
    /// `first_clock` once it has read the input. Returns `None` if the graph has no times.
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
            let flags = "--window, --row-step, --max-late or --max-jump";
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
        let default_jump = count("--max-jump", default_limit, 1)?
            .map(|week| window.map_or(week, |window| week.min(window / 2).max(1)));
        let rules = Timed {
            window,
            row_step: count("--row-step", self.row_step, 1)?.unwrap_or(1),
            max_late: count("--max-late", self.max_late.or(default_limit), 0)?,
            max_jump: count("--max-jump", self.max_jump, 1)?.or(default_jump),
            drop_idle: self.drop_idle,
            unit,
            ..Timed::default()
        };
        Ok(columns.time.then_some(rules))
    }
}
