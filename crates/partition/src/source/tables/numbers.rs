//! Rows of numbers from columns of numbers, for node features and edge attributes.
//!
//! A value is changed only if the user has asked for that. Otherwise a value that the graph's type
//! cannot hold exactly, or a null, stops the import.

use std::slice::Iter;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, Int64Type, UInt16Type, UInt64Type};
use arrow_array::{Array, ArrayRef, ListArray};
use arrow_schema::DataType;
use bytes::Bytes;
use half::bf16;
use shoal_types::{Casts, Column, ColumnSet, Dtype, Given, Unfit};

use super::columns::{expand, is_index};
use super::ids::first_null;
use super::table::Table;
use crate::source::Place;
use crate::{Error, Result};

/// Columns of numbers, or of lists of numbers, which side by side make a row.
#[derive(Debug)]
pub(super) struct Numbers {
    /// Each column's name, and how many values it gives a row.
    columns: Vec<(String, usize)>,
    pub dtype: Dtype,
    casts: Casts,
    /// Whether a list of uint16 is known to hold the bits of bfloat16 values.
    has_bits: bool,
    /// See [`Table::has_empty_rows`].
    has_empty_rows: bool,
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
        let names = expand(names, available.iter().copied().filter(|it| !is_index(it)));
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
            match lists.map(|lists| lists.value(0)) {
                Some(row) if table.has_empty_rows && has_only_nulls(&row) => 0,
                None if table.has_empty_rows && table.rows() == 0 => 0,
                row => row.map_or(1, |row| row.len()),
            }
        };
        let columns = names.iter().enumerate().map(|(at, name)| (name.clone(), width(at)));
        let has_bits = dtype == Dtype::Bfloat16 || table.is_exported;
        Ok(Self {
            columns: columns.collect(),
            dtype,
            casts,
            has_bits,
            has_empty_rows: table.has_empty_rows,
        })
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
        // Earlier exports had empty lists of a fixed size, in each of which pyarrow puts a null.
        let is_empty = |lists: &ListArray| has_only_nulls(lists.values());
        if self.has_empty_rows && width == 0 && column.as_list_opt().is_some_and(is_empty) {
            return Ok(Bytes::new());
        }
        let mut values = flatten(column, name, width, place)?;
        let own = own_dtype(column.data_type());
        if own == Some(self.dtype) && first_null(&values).is_none() && !self.casts.fills_nan() {
            let (data, size) = (values.to_data(), self.dtype.bytes());
            return Ok(data.buffers()[0]
                .slice_with_length(data.offset() * size, data.len() * size)
                .into());
        }
        if own == Some(Dtype::Bfloat16) && self.has_bits {
            let bits = values.as_primitive::<UInt16Type>();
            values = Arc::new(bits.unary::<_, Float64Type>(|it| bf16::from_bits(it).to_f64()));
        } else if own == Some(Dtype::Bfloat16) && !self.dtype.is_integer() {
            return Err(Error::input(
                place.file,
                format!(
                    "the column {name} holds lists of uint16, which may be counts or the bits of bfloat16"
                ),
                "Write it as int32 or float32",
            ));
        }
        let mut bytes = Vec::with_capacity(values.len() * self.dtype.bytes());
        let read = for_each_value(&values, |at, given| {
            self.casts.push(given, self.dtype, &mut bytes).map_err(|Unfit { problem, remedy }| {
                let which =
                    if width == 1 { String::new() } else { format!("value {} of ", at % width) };
                Error::input(place.after(at / width), format!("{which}{name} is {problem}"), remedy)
            })
        });
        read.ok_or_else(|| {
            let problem = format!("the column {name} holds {}", values.data_type());
            Error::input(
                place.file,
                problem,
                "Write it as numbers or as lists of them, or leave it out",
            )
        })??;
        Ok(bytes.into())
    }
}

fn has_only_nulls(values: &ArrayRef) -> bool {
    values.logical_null_count() == values.len()
}

/// Passes on each value with its position, and with none of its digits lost. Returns `None` if the values are
/// of a type that cannot hold numbers.
fn for_each_value(
    values: &ArrayRef,
    each: impl FnMut(usize, Given<'_>) -> Result<()>,
) -> Option<Result<()>> {
    fn all<'a, T>(
        values: impl IntoIterator<Item = Option<T>>,
        given: impl Fn(T) -> Given<'a>,
        mut each: impl FnMut(usize, Given<'_>) -> Result<()>,
    ) -> Option<Result<()>> {
        let mut values = values.into_iter().enumerate();
        Some(values.try_for_each(|(at, it)| each(at, it.map_or(Given::Null, &given))))
    }
    let cast = |to| arrow_cast::cast(values, &to).ok();
    match values.data_type() {
        DataType::UInt64 => {
            all(values.as_primitive::<UInt64Type>(), |it| Given::Integer(it.into()), each)
        }
        kind if kind.is_integer() || matches!(kind, DataType::Boolean | DataType::Null) => all(
            cast(DataType::Int64)?.as_primitive::<Int64Type>(),
            |it| Given::Integer(it.into()),
            each,
        ),
        kind if kind.is_floating() => {
            all(cast(DataType::Float64)?.as_primitive::<Float64Type>(), Given::Float, each)
        }
        kind if kind.is_decimal() || *kind == DataType::Utf8 => {
            all(cast(DataType::Utf8)?.as_string::<i32>(), Given::Text, each)
        }
        _ => None,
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
