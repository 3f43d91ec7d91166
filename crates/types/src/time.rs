//! How a graph with times treats them.

use std::fmt;
use std::time::Duration;

use chrono::{DateTime, SecondsFormat};
use serde::{Deserialize, Serialize};

use crate::Time;

/// The rules for a graph's times. Every length of time is in the graph's own unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timed {
    /// If set, an epoch holds only the entries that are at most this much older than its clock.
    pub window: Option<i64>,
    /// A read as of a time gets each row as it was when that time is rounded down to a multiple of
    /// this.
    pub row_step: i64,
    /// Whether a node is dropped once its row and all its edges have left the window.
    pub drop_idle: bool,
    /// Set if the times are timestamps, counted from the start of 1970 in UTC.
    pub unit: Option<TimeUnit>,
    /// A write with a time more than this far before the clock is refused.
    pub max_late: Option<i64>,
    /// A write with a time more than this far after the latest one so far is refused.
    pub max_jump: Option<i64>,
    /// Where the clock starts: when the import's last edge became known, or else an export's clock.
    /// [`Time::MIN`] if there is neither.
    pub first_clock: Time,
    /// A timestamp more than this far after the real time is refused.
    pub max_future: Option<i64>,
    /// The earliest time of an imported edge or row.
    pub first_time: Option<Time>,
    /// The latest time of an imported edge or row.
    pub last_time: Option<Time>,
    /// When the last imported edge became known, if that is after `first_clock`. A later row counts too, if it
    /// was written ahead of the clock of the graph that was exported. From format version 12 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_edge_ahead: Option<Time>,
    /// Whether the imported timestamps came with a time zone. From format version 15 on.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_zone: bool,
}
shoal_wire::message! {
    Timed { 1: window, 2: row_step, 3: drop_idle, 4: unit, 5: max_late, 6: max_jump, 7: first_clock,
        8: max_future, 9: first_time, 10: last_time, 20: last_edge_ahead, 210: has_zone }
}

impl Default for Timed {
    fn default() -> Self {
        Self {
            window: None,
            row_step: 1,
            drop_idle: false,
            unit: None,
            max_late: None,
            max_jump: None,
            first_clock: Time::MIN,
            max_future: None,
            first_time: None,
            last_time: None,
            last_edge_ahead: None,
            has_zone: false,
        }
    }
}

impl Timed {
    /// The default of `max_future`. It allows for writers whose clocks are a little fast.
    pub const MAX_FUTURE: Duration = Duration::from_secs(5 * 60);

    /// The least default of `max_jump` for plain integers without a window.
    pub const LEAST_JUMP: i64 = 1000;

    /// The default of `max_jump` for a window, with which one wrong time cannot make all edges expire.
    pub fn max_jump_within(window: i64) -> i64 {
        (window / 2).max(1)
    }

    /// The default of `max_late` and of `max_jump` for timestamps. A week is longer than an outage is likely to
    /// delay a write, and far less than the error from using the wrong unit.
    pub const DEFAULT_LIMIT: Duration = Duration::from_secs(7 * 86_400);

    /// The default of `max_jump`, as far as the unit and the shortest window decide it.
    pub fn default_max_jump(unit: Option<TimeUnit>, window: Option<i64>) -> Option<i64> {
        let week = unit.and_then(|unit| unit.count(Self::DEFAULT_LIMIT));
        week.into_iter().chain(window.map(Self::max_jump_within)).min()
    }

    /// Says what is wrong with a timestamp that is too far ahead of `now`, the real time since 1970.
    pub fn check_future(&self, time: Time, now: Duration) -> Result<(), String> {
        let now = self.unit.and_then(|unit| unit.count(now));
        match now.zip(self.max_future) {
            Some((now, limit)) if time.saturating_sub(now) > limit => Err(format!(
                "the time {} is in the future, by more than --max-future ({}), since it is {} now",
                format_time(time, self.unit),
                format_span(limit, self.unit),
                format_time(now, self.unit),
            )),
            _ => Ok(()),
        }
    }

    /// Says what is wrong with a time that is too far after the `latest` one that has been written.
    pub fn check_jump(&self, time: Time, clock: Time, latest: Time) -> Result<(), String> {
        let from = self.last_edge_ahead.map_or(latest, |imported| imported.max(latest));
        match self.max_jump {
            Some(limit) if from > Time::MIN && time.saturating_sub(from) > limit => Err(format!(
                "the time {} is more than --max-jump ({}) after the graph's {} ({}): check its unit, or \
                 after a real gap run `shoal clock --move-to`",
                format_time(time, self.unit),
                format_span(limit, self.unit),
                if from == clock { "clock" } else { "latest time" },
                format_time(from, self.unit),
            )),
            _ => Ok(()),
        }
    }

    /// Says what is wrong with the `latest` time of a graph's first write, from which no jump can be measured. If its
    /// `earliest` time or an imported row's seems to count from 1970, a far larger one is in a finer unit.
    pub fn check_first(&self, earliest: Time, latest: Time) -> Result<(), String> {
        /// The seconds from 1970 to 1973.
        const LEAST_SINCE_1970: Time = 100_000_000;
        const FINER: Time = 100;
        let others = self.last_time.into_iter().chain([earliest]);
        let other = others.filter(|&it| self.unit.is_none() && it >= LEAST_SINCE_1970).min();
        match other.zip(self.max_jump) {
            Some((other, limit)) if latest / other >= FINER && latest - other > limit => {
                Err(format!(
                    "the time {latest} is more than --max-jump ({limit}) after the time {other}: check its unit, or \
                 after a real gap run `shoal clock --move-to`"
                ))
            }
            _ => Ok(()),
        }
    }

    /// Says what is wrong with the `time` of an edge to remove, if it seems to count a coarser unit than a graph with this `clock`. A
    /// removal that matches nothing is no error, so nothing else would show a wrong unit.
    pub fn check_made(&self, time: Time, clock: Time) -> Result<(), String> {
        const YEAR: Duration = Duration::from_secs(365 * 86_400);
        let first = self.first_time.unwrap_or(clock);
        let is_far = match self.unit.and_then(|unit| unit.count(YEAR)) {
            // A timestamp in any coarser unit falls in 1970.
            Some(year) => (0..year).contains(&time) && first > 10 * year,
            None => seems_coarser(time, first),
        };
        match is_far {
            true => Err(format!(
                "the time {} of an edge to remove is far before the graph's first ({}): check its unit, or remove \
                 the edge without time",
                format_time(time, self.unit),
                format_time(first, self.unit),
            )),
            false => Ok(()),
        }
    }

    /// Whether an edge or a row may have this time. The two extremes mean "no time" and "no bound".
    pub fn is_valid(time: Time) -> bool {
        time != Time::MIN && time != Time::MAX
    }

    /// How many of a write's times are earlier than `clock`, the graph's clock just before the write.
    pub fn count_late<'a>(times: impl IntoIterator<Item = &'a Time>, clock: Option<Time>) -> u64 {
        clock.map_or(0, |clock| times.into_iter().filter(|&&time| time < clock).count() as u64)
    }

    /// Whether more than `duration` lies between two times. It is for warnings only.
    ///
    /// Plain integers have no unit, so it is guessed: `to` is assumed to be about the present, counted
    /// from 1970. For small numbers, such as days or steps, any gap of more than one is then too long.
    pub fn is_gap_over(&self, duration: Duration, from: Time, to: Time) -> bool {
        /// Roughly the seconds since 1970.
        const UNIX_AGE_S: f64 = 1.8e9;
        let ticks = match self.unit {
            Some(unit) => unit.count(duration).unwrap_or(i64::MAX),
            None => (to.unsigned_abs() as f64 * duration.as_secs_f64() / UNIX_AGE_S) as i64,
        };
        to.saturating_sub(from) > ticks.max(1)
    }
}

/// What a timestamp counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeUnit {
    /// Milliseconds.
    #[serde(rename = "ms")]
    Millis,
    /// Microseconds.
    #[serde(rename = "us")]
    Micros,
    /// Nanoseconds.
    #[serde(rename = "ns")]
    Nanos,
    /// Seconds.
    #[serde(rename = "s")]
    Seconds,
}
shoal_wire::oneof! { TimeUnit { 1: Millis, 2: Micros, 3: Nanos, 4: Seconds } }

impl TimeUnit {
    /// The length of one unit.
    pub fn nanos(self) -> i64 {
        match self {
            Self::Seconds => 1_000_000_000,
            Self::Millis => 1_000_000,
            Self::Micros => 1_000,
            Self::Nanos => 1,
        }
    }

    /// How many whole units a duration has, if that fits.
    pub fn count(self, duration: Duration) -> Option<i64> {
        (duration.as_nanos() / self.nanos() as u128).try_into().ok()
    }

    /// The timestamp of a moment in this unit, if it fits. It is rounded up, so that a read as of a
    /// time never sees an edge or row from after that time.
    pub fn at(self, nanos_since_1970: i128) -> Option<Time> {
        let unit = i128::from(self.nanos());
        (nanos_since_1970 + unit - 1).div_euclid(unit).try_into().ok()
    }
}

impl fmt::Display for TimeUnit {
    /// Writes the unit as NumPy names it.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Seconds => "s",
            Self::Millis => "ms",
            Self::Micros => "us",
            Self::Nanos => "ns",
        })
    }
}

/// Whether two integers both look like times since 1970 in these decades, and the first counts a coarser unit.
pub fn seems_coarser(time: Time, other: Time) -> bool {
    /// The seconds from 1970 to 1990, and to 2100.
    const OUR_TIME: std::ops::Range<Time> = 631_152_000..4_102_444_800;
    let thousands = |time: Time| (0..4).find(|&it| OUR_TIME.contains(&(time / 1000_i64.pow(it))));
    thousands(time).zip(thousands(other)).is_some_and(|(own, other)| own < other)
}

/// A time as an error message shows it: a date in UTC if the graph has timestamps, and otherwise the number.
pub fn format_time(time: Time, unit: Option<TimeUnit>) -> String {
    let date = unit.and_then(|unit| match unit {
        TimeUnit::Seconds => DateTime::from_timestamp(time, 0),
        TimeUnit::Millis => DateTime::from_timestamp_millis(time),
        TimeUnit::Micros => DateTime::from_timestamp_micros(time),
        TimeUnit::Nanos => Some(DateTime::from_timestamp_nanos(time)),
    });
    date.map_or_else(|| time.to_string(), |date| date.to_rfc3339_opts(SecondsFormat::AutoSi, true))
}

/// A length of time as a user would type it, such as `30d` or `90m` if the graph has timestamps.
pub fn format_span(span: i64, unit: Option<TimeUnit>) -> String {
    const SECOND: i128 = 1_000_000_000;
    const UNITS: [(&str, i128); 6] = [
        ("d", 86_400 * SECOND),
        ("h", 3600 * SECOND),
        ("m", 60 * SECOND),
        ("s", SECOND),
        ("ms", 1_000_000),
        ("us", 1_000),
    ];
    let Some(unit) = unit else { return span.to_string() };
    let nanos = i128::from(span) * i128::from(unit.nanos());
    let (name, length) = UNITS.into_iter().find(|(_, it)| nanos % it == 0).unwrap_or(("ns", 1));
    format!("{}{name}", nanos / length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_and_spans_are_shown_exactly() {
        let (ms, ns) = (Some(TimeUnit::Millis), Some(TimeUnit::Nanos));
        assert_eq!(format_time(-1, ms), "1969-12-31T23:59:59.999Z");
        assert_eq!(format_time(1, ns), "1970-01-01T00:00:00.000000001Z");
        assert_eq!(format_time(Time::MAX, ms), Time::MAX.to_string());
        assert_eq!([format_time(7, None), format_span(7, None)], ["7", "7"]);
        assert_eq!([format_span(5_400_000, ms), format_span(1_001, ns)], ["90m", "1001ns"]);
    }
}
