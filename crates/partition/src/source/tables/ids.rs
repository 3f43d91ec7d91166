//! Reads node ids from the column types that pyarrow, pandas and Spark write.

use std::borrow::Cow;

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::{Array, ArrayRef, StringArray};
use arrow_schema::DataType;

use super::csv::is_plain_integer;
use crate::source::Place;
use crate::{Error, Result};

/// A column of integers of any width, as `i64`.
pub(super) fn integers<'a>(
    column: &'a ArrayRef,
    name: &str,
    place: Place<'_>,
) -> Result<Cow<'a, [i64]>> {
    refuse_nulls(column, name, place)?;
    if let Some(ids) = column.as_primitive_opt::<Int64Type>() {
        return Ok(Cow::Borrowed(ids.values()));
    }
    let widened = widen(column, name, place)?;
    match first_null(&widened) {
        None => Ok(Cow::Owned(widened.as_primitive::<Int64Type>().values().to_vec())),
        Some(at) => Err(Error::input(
            place.after(at),
            format!("{name} does not fit int64"),
            "Use ids below 2^63",
        )),
    }
}

/// A column of integers, with -1 for each that is missing or too large.
pub(super) fn integers_or_none(
    column: &ArrayRef,
    name: &str,
    place: Place<'_>,
) -> Result<Vec<i64>> {
    if column.logical_null_count() == column.len() {
        return Ok(vec![-1; column.len()]);
    }
    let widened = widen(column, name, place)?;
    Ok(widened.as_primitive::<Int64Type>().iter().map(|id| id.unwrap_or(-1)).collect())
}

/// A column of integers as int64, with a null for each that does not fit. One word makes text of a whole
/// CSV column, so text is read too, and the error names the row of that word.
pub(super) fn widen(column: &ArrayRef, name: &str, place: Place<'_>) -> Result<ArrayRef> {
    if let Some(texts) = column.as_string_opt::<i32>() {
        let is_word = |text: Option<&str>| text.is_some_and(|it| !is_plain_integer(it.as_bytes()));
        if let Some(at) = texts.iter().position(is_word) {
            let problem = format!("{name} is {:?}, which is not a plain int64", texts.value(at));
            return Err(Error::input(place.after(at), problem, "Correct it, or drop the row"));
        }
    }
    let kind = column.data_type();
    let widened = arrow_cast::cast(column, &DataType::Int64)
        .ok()
        .filter(|_| kind.is_integer() || *kind == DataType::Utf8);
    widened.ok_or_else(|| {
        Error::input(
            place.file,
            format!("the column {name} is of type {kind}"),
            "Write it as int64",
        )
    })
}

/// Reads a column as strings, and refuses nulls. Integers become their decimal digits, since a CSV
/// column of string ids that are all digits is decoded as integers.
pub(super) fn strings(column: &ArrayRef, name: &str, place: Place<'_>) -> Result<StringArray> {
    refuse_nulls(column, name, place)?;
    strings_or_nulls(column, name, place)
}

/// Reads a column as strings, which may be null. Integers become their decimal digits.
pub(super) fn strings_or_nulls(
    column: &ArrayRef,
    name: &str,
    place: Place<'_>,
) -> Result<StringArray> {
    let kind = column.data_type();
    let cast = arrow_cast::cast(column, &DataType::Utf8).ok();
    let cast = cast
        .filter(|_| kind.is_integer() || matches!(kind, DataType::Utf8 | DataType::Null))
        .ok_or_else(|| {
            Error::input(
                place.file,
                format!("the column {name} is of type {kind}"),
                "Write it as strings",
            )
        })?;
    Ok(cast.as_string().clone())
}

fn refuse_nulls(column: &ArrayRef, name: &str, place: Place<'_>) -> Result<()> {
    first_null(column).map_or(Ok(()), |at| {
        Err(Error::input(place.after(at), format!("{name} is null"), "Fill it in, or drop the row"))
    })
}

pub(super) fn first_null(column: &dyn Array) -> Option<usize> {
    // A column of the type `Null` has no bitmap of nulls. Only its logical nulls show them.
    column.logical_nulls().filter(|nulls| nulls.null_count() > 0)?.iter().position(|valid| !valid)
}
