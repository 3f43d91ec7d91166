//! The loader, which `shoal/loader.py` tells what to fetch.

use std::sync::{Mutex, PoisonError};

use pyo3::prelude::*;
use pyo3::types::PyDict;
use shoal_client::{Epoch, Recipe};

use crate::call::{self, duration, exception, interruptibly};
use crate::client::Source;
use crate::results;

/// The mutex is never locked: a class must be `Sync`, and PyO3 already checks each `&mut self`.
#[pyclass(module = "shoal._native")]
pub struct Loader(Mutex<shoal_client::Loader>);

impl Loader {
    fn inner(&mut self) -> &mut shoal_client::Loader {
        self.0.get_mut().unwrap_or_else(PoisonError::into_inner)
    }
}

#[pymethods]
impl Loader {
    #[new]
    fn new(
        source: &Source,
        fanouts: Vec<i32>,
        features: bool,
        timeout: Option<f64>,
    ) -> PyResult<Self> {
        let recipe = Recipe { fanouts, features, timeout: timeout.map(duration).transpose()? };
        Ok(Self(Mutex::new(shoal_client::Loader::new(&source.0, recipe))))
    }

    fn advance_to(&mut self, epoch: u64) {
        self.inner().advance_to(Epoch(epoch));
    }

    fn ask(&mut self, seeds: &[u8], seed: u64) -> PyResult<()> {
        self.inner().ask(call::ids(seeds), seed).map_err(exception)
    }

    fn take<'py>(&mut self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        results::batch(py, interruptibly(py, |interrupted| self.inner().take(interrupted))?)
    }
}
