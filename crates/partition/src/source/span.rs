//! A length of time in an import's options.

use std::str::FromStr;
use std::time::Duration;

use shoal_types::{TimeUnit, format_span};

use crate::{Error, Result};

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
    /// Refuses a plain number for a graph with timestamps, where `30` for `30d` would delete nearly all of its past.
    pub fn require_unit(self, flag: &str, unit: Option<TimeUnit>) -> Result<Self> {
        match self {
            Self::Ticks(ticks) if unit.is_some() => {
                let problem =
                    format!("{ticks} would mean {} on this graph", format_span(ticks, unit));
                Err(Error::input(flag, problem, "Give it a unit, as in 30d"))
            }
            _ => Ok(self),
        }
    }

    /// Its length in a graph's unit, which must be at `least` so much. An error names the `flag`.
    pub fn in_unit(self, flag: &str, unit: Option<TimeUnit>, least: i64) -> Result<i64> {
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
