//! The table of a graph's string ids.

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedStr;
use shoal_client::Found;

use crate::call::{self, call};
use crate::results::Buffer;

#[pyclass(frozen, module = "shoal._native")]
pub struct Names(pub shoal_client::Names);

#[pymethods]
impl Names {
    /// The integer id of each string. A string that has no id is given a new one if `register` is true,
    /// and otherwise yields 0.
    fn ids(
        &self,
        py: Python,
        names: Vec<PyBackedStr>,
        register: bool,
        timeout: Option<f64>,
    ) -> PyResult<Buffer> {
        let names = Vec::from_iter(names.iter().map(|name| &**name));
        let ids = call(py, timeout, |call| match register {
            true => self.0.register(&names, call),
            false => {
                Ok(self.0.ids(&names, call)?.into_iter().map(Option::unwrap_or_default).collect())
            }
        });
        ids.map(Buffer::new)
    }

    /// As `ids` with `register`, but a string that has been erased only gets the id that it would have.
    fn register_unless_erased(
        &self,
        py: Python,
        names: Vec<PyBackedStr>,
        timeout: f64,
    ) -> PyResult<Buffer> {
        let names = Vec::from_iter(names.iter().map(|name| &**name));
        let found = call(py, Some(timeout), |call| self.0.register_unless_erased(&names, call))?;
        Ok(Buffer::new(Vec::from_iter(
            found.into_iter().map(|(Found::Id(id) | Found::Free(id))| id),
        )))
    }

    /// The id that each string has or would get, and whether it has none yet.
    fn likely_ids(
        &self,
        py: Python,
        names: Vec<PyBackedStr>,
        timeout: f64,
    ) -> PyResult<Vec<(i64, bool)>> {
        let names = Vec::from_iter(names.iter().map(|name| &**name));
        call(py, Some(timeout), |call| self.0.likely_ids(&names, call))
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
