//! The table of a graph's string ids.

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedStr;

use crate::call::{self, call};
use crate::results::Buffer;

#[pyclass(frozen, module = "shoal._native")]
pub struct Names(pub shoal_client::Names);

#[pymethods]
impl Names {
    /// The integer id of each string, or 0 if it has none.
    fn ids(&self, py: Python, names: Vec<PyBackedStr>, timeout: Option<f64>) -> PyResult<Buffer> {
        let names = Vec::from_iter(names.iter().map(|name| &**name));
        let ids = call(py, timeout, |call| self.0.ids(&names, call))?;
        Ok(Buffer::new(Vec::from_iter(ids.into_iter().map(Option::unwrap_or_default))))
    }

    /// The id that each string has or would get, and whether it has none yet.
    fn likely_ids(
        &self,
        py: Python,
        names: Vec<PyBackedStr>,
        timeout: f64,
    ) -> PyResult<Vec<(i64, bool)>> {
        let names = Vec::from_iter(names.iter().map(|name| &**name));
        let found = call(py, Some(timeout), |call| self.0.guess(&names, call))?;
        Ok(found.iter().map(|it| (it.id(), it.is_free())).collect())
    }

    /// The id that each string has by now, or else the one that it would get. Nothing is stored.
    fn ids_to_be(
        &self,
        py: Python,
        names: Vec<PyBackedStr>,
        timeout: Option<f64>,
    ) -> PyResult<Buffer> {
        let names = Vec::from_iter(names.iter().map(|name| &**name));
        call(py, timeout, |call| self.0.ids_to_be(&names, call)).map(Buffer::new)
    }

    fn catch_up(&self, py: Python, timeout: Option<f64>) -> PyResult<()> {
        call(py, timeout, |call| self.0.catch_up(call))
    }

    fn put_names_in(&self, py: Python, message: &str, timeout: Option<f64>) -> PyResult<String> {
        call(py, timeout, |call| Ok(self.0.put_names_in(message, call)))
    }

    fn names(&self, py: Python, ids: &[u8], timeout: Option<f64>) -> PyResult<Vec<String>> {
        call(py, timeout, |call| self.0.names(&call::ids(ids), call))
    }
}
