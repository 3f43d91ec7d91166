//! Rows of numbers from columns of numbers, for node features and edge attributes.
//!
//! A value is changed only if the user has asked for that. Otherwise a value that the graph's type
//! cannot hold exactly, or a null, stops the import.

use std::cell::OnceCell;
use std::slice::Iter;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, Int64Type};
use arrow_array::{Array, ArrayRef};
use arrow_schema::DataType;
use bytes::Bytes;
use half::bf16;
use shoal_types::{Column, ColumnSet, Dtype};

use super::casts::Casts;
use super::columns::expand;
use super::ids::{first_null, whole_number};
use super::table::Table;
use crate::source::Place;
use crate::{Error, Result};

/// Values are cast to float64 on their way to the graph's type. That cast may already round an integer
/// of this magnitude or more.
const INEXACT_INTEGERS: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// Columns of numbers, or of lists of numbers, which side by side make a row.
#[derive(Debug)]
pub(super) struct Numbers {
    /// Each column's name, and how many values it gives a row.
    columns: Vec<(String, usize)>,
    pub dtype: Dtype,
    casts: Casts,
}

impl Numbers {
    /// Makes `table` read the columns `names`, in which a `*` is matched against the `available` ones. If a
    /// file lacks one, the error ends with `remedy`.
    pub fn of(
        table: &mut Table,
        names: &[String],
        available: &[&str],
        dtype: Option<Dtype>,
        casts: Casts,
        remedy: &'static str,
    ) -> Result<Self> {
        let names = expand(names, available.iter().copied());
        names.iter().try_for_each(|name| table.require(name, remedy))?;
        names.iter().for_each(|name| table.expect(name, DataType::Boolean));
        let first = if names.is_empty() { Vec::new() } else { table.first_row()? };
        let first = &first[first.len().saturating_sub(names.len())..];
        let kinds = names.iter().flat_map(|name| match table.value_types_of(name) {
            kinds if kinds.is_empty() => vec![("", &DataType::Null)],
            kinds => kinds,
        });
        let dtype = dtype.unwrap_or_else(|| Self::dtype_for(kinds.map(|(_, kind)| kind)));
        // The type of a variable-length list does not give its length, so the first row does.
        let width = |at: usize| {
            let lists = first.get(at).and_then(|column| column.as_list_opt::<i32>());
            lists.map_or(1, |lists| lists.value_length(0) as usize)
        };
        let columns = names.iter().enumerate().map(|(at, name)| (name.clone(), width(at)));
        Ok(Self { columns: columns.collect(), dtype, casts })
    }

    /// The type of a row that is made of columns of these `kinds`. It is float32 unless all have the
    /// same 16-bit type.
    fn dtype_for<'a>(mut kinds: impl Iterator<Item = &'a DataType>) -> Dtype {
        let own = kinds.next().and_then(own_dtype);
        own.filter(|_| kinds.all(|kind| own_dtype(kind) == own)).unwrap_or(Dtype::Float32)
    }

    pub fn column_set(&self) -> ColumnSet {
        let column = |(name, width): &(String, usize)| Column {
            name: name.trim().into(),
            width: *width as u32,
        };
        ColumnSet::of(self.columns.iter().map(column))
    }

    pub fn dim(&self) -> u32 {
        self.columns.iter().map(|&(_, width)| width as u32).sum()
    }

    pub fn row_bytes(&self) -> usize {
        self.dim() as usize * self.dtype.bytes()
    }

    /// Takes its columns from `columns`, and returns their rows, one after another.
    pub fn read(&self, columns: &mut Iter<'_, ArrayRef>, place: Place<'_>) -> Result<Bytes> {
        let rows = columns.as_slice().first().map_or(0, Array::len);
        let read = self.columns.iter().zip(columns);
        let read = read.map(|((name, width), column)| self.read_one(column, name, *width, place));
        Ok(side_by_side(read.collect::<Result<_>>()?, rows))
    }

    fn read_one(
        &self,
        column: &ArrayRef,
        name: &str,
        width: usize,
        place: Place<'_>,
    ) -> Result<Bytes> {
        let mut values = flatten(column, name, width, place)?;
        let own = own_dtype(column.data_type());
        if own == Some(self.dtype) && first_null(&values).is_none() {
            let (data, size) = (values.to_data(), self.dtype.bytes());
            return Ok(data.buffers()[0]
                .slice_with_length(data.offset() * size, data.len() * size)
                .into());
        }
        if self.dtype.is_integer() {
            return self.read_integers(&values, name, width, place);
        }
        // A decimal may have more digits than a float64. As text, it shows whether any are lost.
        if values.data_type().is_decimal() {
            values = arrow_cast::cast(&values, &DataType::Utf8).expect("a decimal can be printed");
        }
        let kind = values.data_type();
        let is_readable = kind.is_numeric()
            || matches!(kind, DataType::Boolean | DataType::Utf8 | DataType::Null);
        let wide = arrow_cast::cast(&values, &DataType::Float64).ok().filter(|_| is_readable);
        let wide = wide.ok_or_else(|| {
            let problem = format!("the column {name} holds {kind}");
            Error::input(
                place.file,
                problem,
                "Write it as numbers or as lists of them, or leave it out",
            )
        })?;
        let mut bytes = Vec::with_capacity(values.len() * self.dtype.bytes());
        for (at, value) in wide.as_primitive::<Float64Type>().iter().enumerate() {
            let refuse = |problem: String, remedy| {
                let which =
                    if width == 1 { String::new() } else { format!("value {} of ", at % width) };
                Err(Error::input(
                    place.after(at / width),
                    format!("{which}{name} is {problem}"),
                    remedy,
                ))
            };
            let texts = values.as_string_opt::<i32>().filter(|texts| texts.is_valid(at));
            let text = texts.map(|texts| texts.value(at));
            let value = match (value, self.casts.fill_nulls) {
                (Some(bits), _) if own == Some(Dtype::Bfloat16) => {
                    bf16::from_bits(bits as u16).to_f64()
                }
                (Some(value), _) => value,
                (None, _) if text.is_some() => {
                    return refuse(
                        format!("{:?}", text.unwrap_or_default()),
                        "Encode it as plain numbers, such as -1234.5, or leave the column out",
                    );
                }
                (None, Some(fill)) => fill,
                (None, None) => {
                    return refuse("null".into(), "Give a value for nulls with --fill-nulls");
                }
            };
            let stored = self.casts.push_rounded(value, self.dtype, &mut bytes);
            let (dtype, has_infinity) = (self.dtype, self.dtype != Dtype::Float8);
            let digits = text.filter(|text| text.contains(|it: char| it.is_ascii_digit()));
            if stored.is_infinite() && (value.is_finite() || digits.is_some() || !has_infinity) {
                let given = digits.filter(|_| value.is_infinite());
                let given = given.map_or_else(|| format!("{value:e}"), str::to_owned);
                return refuse(
                    format!("{given}, which is too large for {dtype}"),
                    "Scale or clip it",
                );
            }
            let is_exact = (stored == value || value.is_nan())
                && !(kind.is_integer() && value.abs() >= INEXACT_INTEGERS)
                && digits.is_none_or(|text| is_printed_as(value, text));
            if !is_exact && !self.casts.round {
                let given = digits.map_or_else(|| value.to_string(), str::to_owned);
                return refuse(
                    format!("{given}, which {dtype} cannot hold exactly"),
                    "Allow rounding with --round",
                );
            }
        }
        Ok(bytes.into())
    }

    /// Reads values for a group of integers. They never pass through a float, unless they are given as one.
    fn read_integers(
        &self,
        values: &ArrayRef,
        name: &str,
        width: usize,
        place: Place<'_>,
    ) -> Result<Bytes> {
        let cast = |to: &DataType| arrow_cast::cast(values, to).ok();
        let kind = values.data_type();
        let is_exact = kind.is_integer() || matches!(kind, DataType::Boolean | DataType::Null);
        let is_readable = is_exact || kind.is_numeric() || *kind == DataType::Utf8;
        let (integers, texts) =
            (cast(&DataType::Int64).filter(|_| is_exact), OnceCell::<Option<ArrayRef>>::new());
        let text_at = |at| {
            let texts = texts.get_or_init(|| cast(&DataType::Utf8)).as_ref()?;
            Some(texts.as_string::<i32>().value(at).trim())
        };
        if !is_readable {
            let problem = format!("the column {name} holds {kind}");
            return Err(Error::input(place.file, problem, "Write it as integers, or leave it out"));
        }
        let integers = integers.as_ref().map(|it| it.as_primitive::<Int64Type>());
        let of_float = |value: f64, may_round: bool| {
            let fits = value.abs() < INEXACT_INTEGERS && (may_round || value.fract() == 0.0);
            fits.then(|| value.round_ties_even() as i64)
        };
        let of_text = |text: &str| {
            let float = || of_float(text.parse().ok()?, self.casts.round);
            text.parse().ok().or_else(|| whole_number(text.as_bytes())).or_else(float)
        };
        let (nulls, mut bytes) = (values.logical_nulls(), Vec::new());
        for at in 0..values.len() {
            let is_null = nulls.as_ref().is_some_and(|nulls| nulls.is_null(at));
            let value = match integers {
                _ if is_null => self.casts.fill_nulls.and_then(|fill| of_float(fill, false)),
                Some(integers) => integers.is_valid(at).then(|| integers.value(at)),
                None => text_at(at).and_then(of_text),
            };
            let fits = |&value: &i64| self.dtype == Dtype::Int64 || i32::try_from(value).is_ok();
            let Some(value) = value.filter(fits) else {
                let (given, remedy) = match text_at(at).filter(|_| !is_null) {
                    None => ("null".into(), "Give an integer for nulls with --fill-nulls"),
                    Some(text) => (
                        format!("{text}, which {} cannot hold exactly", self.dtype),
                        "Write it as an integer that fits, or choose another dtype",
                    ),
                };
                return Err(Error::input(
                    place.after(at / width),
                    format!("{name} is {given}"),
                    remedy,
                ));
            };
            bytes.extend_from_slice(&value.to_le_bytes()[..self.dtype.bytes()]);
        }
        Ok(bytes.into())
    }
}

/// Joins matrices that each have this many rows into one.
pub(super) fn side_by_side(mut matrices: Vec<Bytes>, rows: usize) -> Bytes {
    matrices.retain(|matrix| !matrix.is_empty());
    if matrices.len() <= 1 {
        return matrices.pop().unwrap_or_default();
    }
    let widths = Vec::from_iter(matrices.iter().map(|matrix| matrix.len() / rows));
    let mut joined = Vec::with_capacity(rows * widths.iter().sum::<usize>());
    for row in 0..rows {
        for (matrix, &bytes) in matrices.iter().zip(&widths) {
            joined.extend_from_slice(&matrix[row * bytes..][..bytes]);
        }
    }
    joined.into()
}

/// Whether `text`, which was parsed as `value`, is what printing `value` gives at some precision. If it
/// is not, then parsing has dropped digits, as it does from 9007199254740993 and from 1e-400.
fn is_printed_as(value: f64, text: &str) -> bool {
    /// The digits without the zeros at either end, with which a decimal type or Java pads a number.
    fn digits(text: &str) -> impl Iterator<Item = u8> {
        let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
        mantissa.trim_matches(|it| !matches!(it, '1'..='9')).bytes().filter(u8::is_ascii_digit)
    }
    let count = digits(text).count();
    if value == 0.0 || count <= f64::DIGITS as usize {
        return value != 0.0 || count == 0;
    }
    let prints = [format!("{value:e}"), format!("{value:.*e}", count.min(u16::MAX.into()) - 1)];
    prints.iter().any(|print| digits(print).eq(digits(text)))
}

/// The type of a column's values, if a graph can store that type. Parquet has no bfloat16, so a list of
/// uint16 is taken to hold the bits of bfloat16 values.
fn own_dtype(column: &DataType) -> Option<Dtype> {
    let item = if let DataType::List(item) = column { Some(item.data_type()) } else { None };
    match item.unwrap_or(column) {
        DataType::Float32 => Some(Dtype::Float32),
        DataType::Float16 => Some(Dtype::Float16),
        DataType::UInt16 if item.is_some() => Some(Dtype::Bfloat16),
        _ => None,
    }
}

/// The values of a column, which must have `width` of them in every row.
fn flatten(column: &ArrayRef, name: &str, width: usize, place: Place<'_>) -> Result<ArrayRef> {
    // A file's Arrow schema is ignored, so large and fixed-size lists are also decoded as lists with
    // 32-bit offsets.
    let lists = column.as_list_opt::<i32>();
    if let Some(at) = lists.and_then(|lists| first_null(lists)) {
        return Err(Error::input(
            place.after(at),
            format!("{name} is null"),
            "Give every row a list",
        ));
    }
    let width_at = |at| lists.map_or(1, |lists| lists.value_length(at) as usize);
    if let Some(at) = (0..column.len()).find(|&at| width_at(at) != width) {
        let problem = format!("{name} has {} values, and the first row has {width}", width_at(at));
        return Err(Error::input(place.after(at), problem, "Pad or cut the rows to one length"));
    }
    Ok(match lists {
        Some(lists) => lists.values().slice(lists.value_offsets()[0] as usize, lists.len() * width),
        None => column.clone(),
    })
}
