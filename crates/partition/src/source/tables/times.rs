//! Reads times from the column types that pyarrow, pandas and Spark write.

use arrow_array::cast::AsArray;
use arrow_array::timezone::Tz;
use arrow_array::types::{Float64Type, Int64Type};
use arrow_array::{Array, ArrayRef};
use arrow_cast::cast;
use arrow_cast::parse::string_to_datetime;
use arrow_schema::{DataType, TimeUnit as ArrowUnit};
use chrono::{Datelike, NaiveDate, NaiveTime};
use shoal_types::{Time, TimeUnit, Timed};

use super::ids;
use super::table::Table;
use crate::source::Place;
use crate::{Error, Result};

/// Whether a table is dated by a column whose name is reserved for that, such as `known_at`.
///
/// Spark, pandas and pyarrow move the column that they partition a table by into the names of its folders. It counts
/// there too, so that [`Table::require`] refuses the table, whose records would otherwise be seen too soon.
pub(super) fn is_dated_by(table: &Table, name: &str) -> bool {
    table.has(name) || table.has_folder_of("", name)
}

/// The unit in which a graph keeps a column of this type, or `None` if it does not hold timestamps.
pub(super) fn unit_for(column: &DataType) -> Option<TimeUnit> {
    nanos_per_tick(column).map(|nanos| match nanos {
        1 => TimeUnit::Nanos,
        1_000 => TimeUnit::Micros,
        _ => TimeUnit::Millis,
    })
}

fn nanos_per_tick(column: &DataType) -> Option<i64> {
    Some(match column {
        DataType::Timestamp(ArrowUnit::Nanosecond, _) => 1,
        DataType::Timestamp(ArrowUnit::Microsecond, _) | DataType::Utf8 => 1_000,
        DataType::Timestamp(ArrowUnit::Millisecond, _) | DataType::Date64 => 1_000_000,
        DataType::Timestamp(ArrowUnit::Second, _) => 1_000_000_000,
        DataType::Date32 => 86_400_000_000_000,
        _ => return None,
    })
}

/// The timestamp that text such as `2025-03-01T12:00:00+09:00` stands for. Without an offset it is in
/// UTC. One that is finer than the unit is refused, unless it `may_round` up. The error says what is wrong.
pub fn parse_timestamp(text: &str, unit: TimeUnit, may_round: bool) -> Result<Time, String> {
    let nanos = parse_nanos(text)?;
    if !may_round && nanos % i128::from(unit.nanos()) != 0 {
        return Err(format!(
            "{text:?} is finer than the graph's times, which count in {unit}: allow rounding it up with --round"
        ));
    }
    let time = unit.at(nanos).filter(|&time| Timed::is_valid(time));
    time.ok_or_else(|| format!("{text:?} is too far from 1970 for a graph that counts in {unit}"))
}

/// `None` unless the text is a timestamp, and then whether it has a zone.
pub(super) fn is_zoned_timestamp(text: &str) -> Option<bool> {
    Some(parse_nanos(text).ok()? == parse_nanos_in(text, "+01:00").ok()?)
}

fn parse_nanos(text: &str) -> Result<i128, String> {
    parse_nanos_in(text, "+00:00")
}

/// `offset` is that of a timestamp without one of its own.
fn parse_nanos_in(text: &str, offset: &str) -> Result<i128, String> {
    let zone: Tz = offset.parse().expect("this is an offset");
    let parse = |text: &str| string_to_datetime(&zone, text).ok();
    let moment = parse(text).or_else(|| parse(&respelled(text)?)).ok_or_else(|| {
        format!("{text:?} is not a time such as 2025-03-01T12:00:00Z or 2025-03-01 21:00:00+09:00")
    })?;
    Ok(i128::from(moment.timestamp()) * 1_000_000_000 + i128::from(moment.timestamp_subsec_nanos()))
}

/// The standard form of a time as warehouses and spreadsheets write it, such as `2022/09/01 00:20 UTC` or
/// `1 Sep 2022`. A date such as `01/09/2022` has none, since it may mean either of two days.
fn respelled(text: &str) -> Option<String> {
    const DATES: [&str; 5] = ["%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d %B %Y", "%d-%B-%Y"];
    const TIMES: [&str; 4] = ["%I:%M:%S%.f %p", "%I:%M %p", "%H:%M:%S%.f", "%H:%M"];
    let mut dates = DATES.iter().filter_map(|form| NaiveDate::parse_and_remainder(text, form).ok());
    let (date, rest) = dates.find(|(date, _)| date.year() >= 1000)?;
    let rest = rest.trim_start_matches([' ', 'T']);
    let time = TIMES.iter().find_map(|form| NaiveTime::parse_and_remainder(rest, form).ok());
    let (time, zone) = time.or(rest.is_empty().then_some((NaiveTime::MIN, "")))?;
    let zone = zone.trim();
    let offset = ["UTC", "GMT", "Z"].iter().find_map(|it| zone.strip_suffix(it)).unwrap_or(zone);
    let is_offset = offset.is_empty() || offset.starts_with(['+', '-']);
    let offset = if offset.is_empty() && !zone.is_empty() { "Z" } else { offset.trim() };
    is_offset.then(|| format!("{date}T{time}{offset}"))
}

/// A column of times in the graph's unit, with [`Time::MIN`] for each null. A timestamp that falls between
/// two of that unit is refused, unless it `may_round` to the later one.
pub(super) fn times(
    column: &ArrayRef,
    name: &str,
    unit: Option<TimeUnit>,
    may_round: bool,
    place: Place<'_>,
) -> Result<Vec<Time>> {
    let kind = column.data_type();
    if kind.is_null() {
        return Ok(vec![Time::MIN; column.len()]);
    }
    // One word makes text of a CSV column of integers.
    let texts = column.as_string_opt::<i32>().filter(|_| unit.is_none());
    if kind.is_decimal() || texts.into_iter().flatten().flatten().any(|it| parse_nanos(it).is_err())
    {
        return times(&ids::widen(column, name, place)?, name, unit, may_round, place);
    }
    let scale = match (nanos_per_tick(kind), unit) {
        (Some(nanos), Some(unit)) => Some((i128::from(nanos), unit)),
        (None, _) if kind.is_integer() => None,
        (Some(_), None) => {
            let problem = format!("{name} holds timestamps, and the graph's times are integers");
            return Err(Error::input(place.file, problem, "Write all times in the same way"));
        }
        (None, _) => {
            let problem = format!("the column {name} is of type {kind}");
            return Err(Error::input(place.file, problem, "Write it as int64 or as timestamps"));
        }
    };
    let convert = |nanos: i128, unit: TimeUnit, at| {
        let place = place.after(at);
        if !may_round && nanos % i128::from(unit.nanos()) != 0 {
            let problem = format!("{name} is finer than the graph's times, which count in {unit}");
            return Err(Error::input(place, problem, "Allow rounding it up with --round"));
        }
        unit.at(nanos).filter(|&time| Timed::is_valid(time)).ok_or_else(|| {
            let cause = format!("it is too far from 1970 for a graph that counts in {unit}");
            invalid(name, place, &cause)
        })
    };
    if let (Some(texts), Some(unit)) = (column.as_string_opt::<i32>(), unit) {
        let time_at = |(at, text): (usize, Option<&str>)| match text.map(parse_nanos) {
            None => Ok(Time::MIN),
            Some(Ok(nanos)) => convert(nanos, unit, at),
            Some(Err(cause)) => Err(invalid(name, place.after(at), &cause)),
        };
        return texts.iter().enumerate().map(time_at).collect();
    }
    let ticks = cast(column, &DataType::Int64).map_err(|cause| {
        let problem = format!("{name} cannot be read ({cause})");
        Error::input(place.file, problem, "Write it in a plainer type")
    })?;
    let time_at = |(at, tick): (usize, Option<i64>)| {
        if column.is_null(at) {
            return Ok(Time::MIN);
        }
        let too_far = || invalid(name, place.after(at), "it is too far from zero, or from 1970");
        let tick = tick.filter(|&tick| Timed::is_valid(tick)).ok_or_else(too_far)?;
        scale.map_or(Ok(tick), |(nanos, unit)| convert(i128::from(tick) * nanos, unit, at))
    };
    ticks.as_primitive::<Int64Type>().iter().enumerate().map(time_at).collect()
}

/// The same for a column that often has nulls, for which pandas turns integers into floats.
pub(super) fn optional_times(
    column: &ArrayRef,
    name: &str,
    unit: Option<TimeUnit>,
    may_round: bool,
    place: Place<'_>,
) -> Result<Vec<Time>> {
    let Some(floats) = column.as_primitive_opt::<Float64Type>() else {
        return times(column, name, unit, may_round, place);
    };
    let is_exact = |it: f64| it.fract() == 0.0 && it.abs() < (1u64 << f64::MANTISSA_DIGITS) as f64;
    let time_at = |(at, float)| match float {
        None => Ok(Time::MIN),
        Some(it) if is_exact(it) => Ok(it as Time),
        Some(_) => Err(invalid(name, place.after(at), "it is a float, and may have been rounded")),
    };
    floats.iter().enumerate().map(time_at).collect()
}

fn invalid(name: &str, place: Place<'_>, cause: &str) -> Error {
    Error::input(
        place,
        format!("{name} is not a valid time ({cause})"),
        "Correct it, or drop the row",
    )
}
