//! The import's rules for names and numbers, for the tables that a write is given.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use shoal_types::{Casts, ColumnMatch, Dtype, Given};

/// For each of `names`, the position of the one among `columns` that it means, if there is just one.
#[pyfunction]
pub fn find_columns(names: Vec<String>, columns: Vec<String>) -> Vec<Option<usize>> {
    let find = |name: &String| match ColumnMatch::of(name, columns.iter().map(String::as_str)) {
        ColumnMatch::One(at) => Some(at),
        ColumnMatch::Missing | ColumnMatch::Several(_) => None,
    };
    names.iter().map(find).collect()
}

/// Numbers of 8 bytes as `dtype`, which must hold them exactly. `kind` is NumPy's letter for their type.
#[pyfunction]
pub fn convert_numbers(numbers: &[u8], kind: char, dtype: &str) -> PyResult<Vec<u8>> {
    let given = |&bytes| match kind {
        'f' => Given::Float(f64::from_ne_bytes(bytes)),
        'u' => Given::Integer(u64::from_ne_bytes(bytes).into()),
        _ => Given::Integer(i64::from_ne_bytes(bytes).into()),
    };
    convert(numbers.as_chunks().0.iter().map(given), dtype)
}

/// The same for numbers that are written out.
#[pyfunction]
pub fn convert_texts(texts: Vec<String>, dtype: &str) -> PyResult<Vec<u8>> {
    convert(texts.iter().map(|it| Given::Text(it)), dtype)
}

fn convert<'a>(mut values: impl Iterator<Item = Given<'a>>, dtype: &str) -> PyResult<Vec<u8>> {
    let (dtype, mut bytes) = (dtype.parse::<Dtype>().map_err(PyValueError::new_err)?, Vec::new());
    // Python has refused its own missing values by now, so a NaN is meant.
    let casts = Casts { fill_nulls: Some(f64::NAN), ..Casts::default() };
    let pushed = values.try_for_each(|it| casts.push(it, dtype, &mut bytes));
    pushed.map(|()| bytes).map_err(|unfit| PyValueError::new_err(unfit.problem))
}
