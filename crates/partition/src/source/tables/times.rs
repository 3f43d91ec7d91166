//! Reads times from the column types that pyarrow, pandas and Spark write.

use arrow_array::cast::AsArray;
use arrow_array::timezone::Tz;
use arrow_array::types::Int64Type;
use arrow_array::{Array, ArrayRef};
use arrow_cast::cast;
use arrow_cast::parse::string_to_datetime;
use arrow_schema::{DataType, TimeUnit as ArrowUnit};
use shoal_types::{Time, TimeUnit, Timed};

use super::ids;
use crate::source::Place;
use crate::{Error, Result};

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
/// UTC. The error says what is wrong with the text.
pub fn parse_timestamp(text: &str, unit: TimeUnit) -> Result<Time, String> {
    let utc: Tz = "+00:00".parse().expect("this is an offset");
    let moment = string_to_datetime(&utc, text).map_err(|_| {
        format!("{text:?} is not a time such as 2025-03-01T12:00:00Z or 2025-03-01 21:00:00+09:00")
    })?;
    let nanos = i128::from(moment.timestamp()) * 1_000_000_000
        + i128::from(moment.timestamp_subsec_nanos());
    let time = unit.at(nanos).filter(|&time| Timed::is_valid(time));
    time.ok_or_else(|| format!("{text:?} is too far from 1970 for a graph that counts in {unit}"))
}

/// A column of times in the graph's unit, with [`Time::MIN`] for each null.
pub(super) fn times(
    column: &ArrayRef,
    name: &str,
    unit: Option<TimeUnit>,
    place: Place<'_>,
) -> Result<Vec<Time>> {
    let kind = column.data_type();
    if kind.is_null() {
        return Ok(vec![Time::MIN; column.len()]);
    }
    // One word makes text of a CSV column of integers.
    if let (Some(texts), None) = (column.as_string_opt::<i32>(), unit)
        && texts.iter().flatten().any(|text| parse_timestamp(text, TimeUnit::Millis).is_err())
    {
        return times(&ids::widen(column, name, place)?, name, unit, place);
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
    if let (Some(texts), Some(unit)) = (column.as_string_opt::<i32>(), unit) {
        let time_at = |(at, text): (usize, Option<&str>)| {
            let time = text.map_or(Ok(Time::MIN), |text| parse_timestamp(text, unit));
            time.map_err(|cause| invalid(name, place.after(at), &cause))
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
        let time = match scale {
            Some((nanos, unit)) => {
                let tick = tick.filter(|&tick| Timed::is_valid(tick));
                tick.and_then(|tick| unit.at(i128::from(tick) * nanos))
            }
            None => tick,
        };
        time.filter(|&time| Timed::is_valid(time))
            .ok_or_else(|| invalid(name, place.after(at), "it is too far from zero, or from 1970"))
    };
    ticks.as_primitive::<Int64Type>().iter().enumerate().map(time_at).collect()
}

fn invalid(name: &str, place: Place<'_>, cause: &str) -> Error {
    Error::input(
        place,
        format!("{name} is not a valid time ({cause})"),
        "Correct it, or drop the row",
    )
}
