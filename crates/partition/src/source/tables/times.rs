//! Reads times from the column types that pyarrow, pandas and Spark write.

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::{Array, ArrayRef};
use arrow_cast::cast;
use arrow_schema::{DataType, TimeUnit as ArrowUnit};
use shoal_types::{Time, TimeUnit, Timed};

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

/// A column of times in the graph's unit, with [`Time::MIN`] for each null.
pub(super) fn times(
    column: &ArrayRef,
    name: &str,
    unit: Option<TimeUnit>,
    place: Place<'_>,
) -> Result<Vec<Time>> {
    let kind = column.data_type();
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
    let parsed = match kind {
        DataType::Utf8 => {
            convert(column, &DataType::Timestamp(ArrowUnit::Microsecond, None), name, place)?
        }
        _ => column.clone(),
    };
    let ticks = convert(&parsed, &DataType::Int64, name, place)?;
    let time_at = |(at, tick): (usize, Option<i64>)| {
        if column.is_null(at) {
            return Ok(Time::MIN);
        }
        let time = match scale {
            Some((nanos, unit)) => tick.and_then(|tick| unit.at(i128::from(tick) * nanos)),
            None => tick,
        };
        time.filter(|&time| Timed::is_valid(time)).ok_or_else(|| {
            Error::input(
                place.after(at),
                format!("{name} is not a valid time"),
                "Give an integer, a timestamp, or text such as 2025-03-01T12:00:00",
            )
        })
    };
    ticks.as_primitive::<Int64Type>().iter().enumerate().map(time_at).collect()
}

fn convert(column: &ArrayRef, to: &DataType, name: &str, place: Place<'_>) -> Result<ArrayRef> {
    cast(column, to).map_err(|cause| {
        Error::input(
            place.file,
            format!("{name} cannot be read ({cause})"),
            "Write it in a plainer type",
        )
    })
}
