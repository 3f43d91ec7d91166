//! The client's prefetching loader. `shoal/_fetching.py` tells it which batches to fetch.

use std::sync::{Mutex, PoisonError};

use pyo3::prelude::*;
use pyo3::types::PyDict;
use shoal_client::{Epoch, TimeCursor};

use crate::call::{self, exception, interruptibly};
use crate::client::Source;
use crate::results;
use crate::sampling::{self, Sampling, Seeds};

/// The mutex is only there to make the class `Sync`, as PyO3 requires. It is never locked, because PyO3
/// already ensures that each `&mut self` is exclusive.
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
    fn new(source: &Source, sampling: Sampling) -> PyResult<Self> {
        Ok(Self(Mutex::new(shoal_client::Loader::typed(&source.0, sampling.recipe()?))))
    }

    /// A source for loaders whose batches use memory that no other read's ever do.
    #[staticmethod]
    fn own_buffers_for(source: &Source, device_cache_bytes: Option<usize>) -> Source {
        Source(source.0.with_own_buffers(device_cache_bytes))
    }

    /// A source for one loader, which may `announce`.
    #[staticmethod]
    fn announcing(source: &Source) -> Source {
        Source(source.0.announcing())
    }

    /// Each cursor is the start and the end of its present times, and then of its next.
    fn announce(&mut self, cursors: Vec<[i64; 4]>) {
        let cursor = |[a, b, c, d]: [i64; 4]| TimeCursor { now: a..b, next: c..d };
        self.inner().announce(cursors.into_iter().map(cursor).collect());
    }

    fn advance_to(&mut self, epoch: u64) {
        self.inner().advance_to(Epoch(epoch));
    }

    fn ask(&mut self, seeds: Seeds, times: Option<&[u8]>, seed: u64) -> PyResult<()> {
        self.inner()
            .ask_typed(sampling::seeds(&seeds), times.map(call::ids), seed)
            .map_err(exception)
    }

    fn expect(&mut self, seeds: Seeds) {
        for (nodes, ids) in sampling::seeds(&seeds) {
            self.inner().expect_seeds(nodes, ids.into_iter());
        }
    }

    fn has_reached_limit(&mut self) -> bool {
        self.inner().has_reached_limit()
    }

    fn take<'py>(&mut self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        let batch = interruptibly(py, |interrupted| self.inner().take_typed(interrupted))?;
        let fetch_us = batch.stats.fetch_time.as_micros();
        let fields = results::batch(py, batch)?;
        fields.as_any().get_item("stats")?.set_item("fetch_us", fetch_us)?;
        Ok(fields)
    }
}
