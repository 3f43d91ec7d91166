//! Ids and rows, out of the forms in which pyarrow, pandas and Spark write them.

use std::borrow::Cow;

use arrow_array::cast::AsArray;
use arrow_array::types::{
    Int8Type, Int16Type, Int32Type, Int64Type, UInt8Type, UInt16Type, UInt32Type, UInt64Type,
};
use arrow_array::{Array, ArrayRef, ArrowPrimitiveType};
use arrow_schema::DataType;
use bytes::Bytes;
use shoal_types::Dtype;

use crate::source::Place;
use crate::{Error, Result};

/// A column of integers of any width, as `i64`.
pub(super) fn integers<'a>(
    column: &'a ArrayRef,
    name: &str,
    place: Place<'_>,
) -> Result<Cow<'a, [i64]>> {
    if let Some(at) = first_null(column) {
        let remedy = "Fill it in, or drop the row";
        return Err(Error::input(place.after(at), format!("{name} is null"), remedy));
    }
    let widened = match column.data_type() {
        DataType::Int64 => return Ok(Cow::Borrowed(column.as_primitive::<Int64Type>().values())),
        DataType::Int32 => widen::<Int32Type>(column),
        DataType::Int16 => widen::<Int16Type>(column),
        DataType::Int8 => widen::<Int8Type>(column),
        DataType::UInt64 => widen::<UInt64Type>(column),
        DataType::UInt32 => widen::<UInt32Type>(column),
        DataType::UInt16 => widen::<UInt16Type>(column),
        DataType::UInt8 => widen::<UInt8Type>(column),
        other => {
            let problem = format!("the column {name} is of type {other}");
            return Err(Error::input(place.file, problem, "Write it as int64"));
        }
    };
    widened.map(Cow::Owned).map_err(|at| {
        Error::input(place.after(at), format!("{name} does not fit int64"), "Use ids below 2^63")
    })
}

/// Or the place of the first value that does not fit.
fn widen<T>(column: &ArrayRef) -> Result<Vec<i64>, usize>
where
    T: ArrowPrimitiveType<Native: TryInto<i64>>,
{
    let values = column.as_primitive::<T>().values().iter().enumerate();
    values.map(|(at, &value)| value.try_into().map_err(|_| at)).collect()
}

pub(super) fn first_null(column: &dyn Array) -> Option<usize> {
    column.nulls().filter(|nulls| nulls.null_count() > 0)?.iter().position(|valid| !valid)
}

/// A column of lists. Its file's Arrow schema is ignored, so every kind of list arrives as this one.
struct Lists<'a> {
    offsets: &'a [i32],
    values: &'a ArrayRef,
    dtype: Dtype,
}

impl<'a> Lists<'a> {
    fn new(column: &'a ArrayRef, place: Place<'_>) -> Result<Self> {
        let wrong_type = |kind: String| {
            let remedy =
                "Write it as lists of float32 or float16, or of uint16 for bfloat16's bits";
            Error::input(place.file, format!("the column x holds {kind}"), remedy)
        };
        let lists = column.as_list_opt::<i32>();
        let lists = lists.ok_or_else(|| wrong_type(column.data_type().to_string()))?;
        let dtype = match lists.values().data_type() {
            DataType::Float32 => Dtype::Float32,
            DataType::Float16 => Dtype::Float16,
            DataType::UInt16 => Dtype::Bfloat16,
            other => return Err(wrong_type(format!("lists of {other}"))),
        };
        if let Some(at) = first_null(column) {
            return Err(Error::input(place.after(at), "x is null", "Give every node a row"));
        }
        Ok(Self { offsets: lists.value_offsets(), values: lists.values(), dtype })
    }

    fn lengths(&self) -> impl Iterator<Item = u32> {
        self.offsets.windows(2).map(|ends| (ends[1] - ends[0]) as u32)
    }
}

pub(super) fn shape_of_first_row(column: &ArrayRef, place: Place<'_>) -> Result<(u32, Dtype)> {
    let lists = Lists::new(column, place)?;
    match lists.lengths().next() {
        Some(dim @ 1..) => Ok((dim, lists.dtype)),
        _ => Err(Error::input(place, "x is empty", "Give every node at least one feature")),
    }
}

/// The bytes of a column of rows, which must all be like the graph's first.
pub(super) fn rows(column: &ArrayRef, dim: u32, dtype: Dtype, place: Place<'_>) -> Result<Bytes> {
    let lists = Lists::new(column, place)?;
    if lists.dtype != dtype {
        let problem = format!("x holds {:?}, and the first file's {dtype:?}", lists.dtype);
        return Err(Error::input(place.file, problem, "Write every file with the same type"));
    }
    if let Some((at, length)) = lists.lengths().enumerate().find(|&(_, length)| length != dim) {
        let problem = format!("x has {length} features, and the first row has {dim}");
        return Err(Error::input(place.after(at), problem, "Pad or cut the rows to one length"));
    }
    let values = lists.values.slice(lists.offsets[0] as usize, column.len() * dim as usize);
    if let Some(at) = first_null(&values) {
        let problem = format!("feature {} of x is null", at % dim as usize);
        let remedy =
            "Write NaN or a number in its place (pandas turns NaN into null; pyarrow does not)";
        return Err(Error::input(place.after(at / dim as usize), problem, remedy));
    }
    let data = values.to_data();
    let (start, bytes) = (data.offset() * dtype.bytes(), values.len() * dtype.bytes());
    Ok(data.buffers()[0].slice_with_length(start, bytes).into())
}
