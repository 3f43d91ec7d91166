//! A batch's loan of the rows that a device caches. `shoal/torch/_assembly.py` makes the copies.

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

/// It holds nothing once it has been settled.
#[pyclass(module = "shoal._native")]
pub struct Loan(pub Option<shoal_client::Loan>);

#[pymethods]
impl Loan {
    /// The cache's rows. The first loan of a cache has `make` allocate them, given their number.
    fn cached_rows(&self, make: &Bound<PyAny>) -> PyResult<Py<PyAny>> {
        let settled = || PyRuntimeError::new_err("these rows have been assembled already");
        let slots = self.0.as_ref().ok_or_else(settled)?.slots();
        let rows = match slots.rows.get() {
            Some(rows) => rows,
            None => {
                let made = make.call1((slots.count(),))?.unbind();
                slots.rows.get_or_init(|| Box::new(made))
            }
        };
        let rows: &Py<PyAny> = rows.downcast_ref().expect("only this method sets them");
        Ok(rows.clone_ref(make.py()))
    }

    fn settle(&mut self) {
        self.0.take().into_iter().for_each(shoal_client::Loan::settle);
    }
}
