//! Reads node ids from the column types that pyarrow, pandas and Spark write.

use std::borrow::Cow;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::{Array, ArrayRef, Int64Array, StringArray};
use arrow_schema::DataType;
use shoal_types::integer_in;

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
    let kind = column.data_type();
    let digits = kind.is_decimal().then(|| digits_of(column));
    if let Some(texts) = digits.as_ref().or(column.as_string_opt()) {
        // In a column that is declared to hold strings, `2.0` and `2` are two ids.
        let integer = if place.lines.is_some() { whole_number } else { plain_integer };
        let parse = |at, text: &str| {
            integer(text.as_bytes()).ok_or_else(|| {
                let problem = format!("{name} is {text:?}, which is not a plain int64");
                Error::input(place.after(at), problem, "Correct it, or drop the row")
            })
        };
        let parsed = (0..).zip(texts).map(|(at, text)| text.map(|it| parse(at, it)).transpose());
        return Ok(Arc::new(parsed.collect::<Result<Int64Array>>()?));
    }
    let widened = arrow_cast::cast(column, &DataType::Int64).ok().filter(|_| kind.is_integer());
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
    if kind.is_decimal() {
        return Ok(digits_of(column));
    }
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

/// Whether a column of this type is read as integers. A warehouse writes its integers as decimals.
pub(super) fn holds_integers(kind: &DataType) -> bool {
    kind.is_integer() || kind.is_decimal()
}

/// A column of decimals as text, in which a whole number has no point.
fn digits_of(decimals: &ArrayRef) -> StringArray {
    let texts = arrow_cast::cast(decimals, &DataType::Utf8).expect("a decimal can be printed");
    let plain = |text: &str| integer_in(text).map_or_else(|| text.into(), |it| it.to_string());
    texts.as_string::<i32>().iter().map(|text| text.map(plain)).collect()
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

/// The field as an int64, if it is one in its canonical form, with no plus sign or leading zeros.
pub(super) fn plain_integer(field: &[u8]) -> Option<i64> {
    let digits = field.strip_prefix(b"-").unwrap_or(field);
    let is_plain = field == b"0" || matches!(digits.first(), Some(b'1'..=b'9'));
    is_plain.then(|| str::from_utf8(field).ok()?.parse().ok())?
}

/// Like [`plain_integer`], but also takes `2.0`, which pandas writes once a column has held a null. A
/// number that is so large that the float may have rounded it is not taken.
pub fn whole_number(field: &[u8]) -> Option<i64> {
    plain_integer(field).or_else(|| {
        let (whole, fraction) = str::from_utf8(field).ok()?.split_once('.')?;
        let number = plain_integer(whole.as_bytes())?;
        let is_exact = number.unsigned_abs() < 1 << f64::MANTISSA_DIGITS;
        (is_exact && fraction.bytes().all(|digit| digit == b'0')).then_some(number)
    })
}
