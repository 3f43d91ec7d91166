//! Times and edge attributes, out of the forms in which pyarrow, pandas and Spark write them.

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Int64Type};
use arrow_array::{Array, ArrayRef};
use arrow_cast::cast;
use arrow_schema::{DataType, TimeUnit as ArrowUnit};
use shoal_types::{Time, TimeUnit, Timed};

use super::columns::first_null;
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
        DataType::Timestamp(ArrowUnit::Microsecond, _) => 1_000,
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
    let ticks = convert(column, &DataType::Int64, name, place)?;
    let time_at = |(at, tick): (usize, Option<i64>)| {
        if column.is_null(at) {
            return Ok(Time::MIN);
        }
        let time = match scale {
            Some((nanos, unit)) => tick.and_then(|tick| unit.at(i128::from(tick) * nanos)),
            None => tick,
        };
        time.filter(|&time| Timed::is_valid(time)).ok_or_else(|| {
            Error::input(place.after(at), format!("{name} is out of range"), "Give a real time")
        })
    };
    ticks.as_primitive::<Int64Type>().iter().enumerate().map(time_at).collect()
}

/// How many attributes a column gives each edge, by its first row.
pub(super) fn attr_width(column: &ArrayRef) -> usize {
    column.as_list_opt::<i32>().map_or(1, |lists| lists.value_length(0) as usize)
}

/// Each edge's attributes as float32, from columns that each have a name and a width.
pub(super) fn attributes(
    columns: &[ArrayRef],
    layout: &[(String, usize)],
    place: Place<'_>,
) -> Result<Vec<u8>> {
    let read = |(column, (name, width)): (_, &(String, usize))| floats(column, name, *width, place);
    let floats = columns.iter().zip(layout).map(read).collect::<Result<Vec<_>>>()?;
    let mut bytes = Vec::new();
    for edge in 0..columns.first().map_or(0, |column| column.len()) {
        for (column, &(_, width)) in floats.iter().zip(layout) {
            let values = &column.as_primitive::<Float32Type>().values()[edge * width..][..width];
            bytes.extend(values.iter().flat_map(|value| value.to_le_bytes()));
        }
    }
    Ok(bytes)
}

/// A column of numbers, or of lists of `width` numbers, as one array of float32.
fn floats(column: &ArrayRef, name: &str, width: usize, place: Place<'_>) -> Result<ArrayRef> {
    let null = |at: usize| {
        Error::input(
            place.after(at),
            format!("{name} is null"),
            "Write NaN or a number in its place",
        )
    };
    if let Some(at) = first_null(column) {
        return Err(null(at));
    }
    let lists = column.as_list_opt::<i32>();
    let width_at = |at| lists.map_or(1, |lists| lists.value_length(at) as usize);
    if let Some(at) = (0..column.len()).find(|&at| width_at(at) != width) {
        let problem =
            format!("{name} has {} values, and the first edge's has {width}", width_at(at));
        return Err(Error::input(place.after(at), problem, "Pad or cut them to one length"));
    }
    let values = match lists {
        Some(lists) => lists.values().slice(lists.value_offsets()[0] as usize, lists.len() * width),
        None => column.clone(),
    };
    if !(values.data_type().is_numeric() || *values.data_type() == DataType::Boolean) {
        let problem = format!("the column {name} holds {}", values.data_type());
        return Err(Error::input(place.file, problem, "Write it as numbers, or as lists of them"));
    }
    match first_null(&values) {
        Some(at) => Err(null(at / width)),
        None => convert(&values, &DataType::Float32, name, place),
    }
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
