//! The policy of `balance=True`, which `shoal/torch/_balance.py` drives.

use pyo3::prelude::*;
use shoal_balance::{Piece, Place, Report};

#[pyclass(module = "shoal._native")]
pub struct Balancer(shoal_balance::Balancer);

#[pymethods]
impl Balancer {
    #[new]
    fn new(ranks: usize, batch_size: u32, in_flight: u32) -> Self {
        Self(shoal_balance::Balancer::new(ranks, batch_size, in_flight))
    }

    fn observe(&mut self, reports: Vec<Option<(u32, f64, f64)>>) {
        let report =
            |(seeds, fetch_s, train_s_per_seed)| Report { seeds, fetch_s, train_s_per_seed };
        self.0.observe(&Vec::from_iter(reports.into_iter().map(|it| it.map(report))));
    }

    fn sizes(&self) -> Vec<u32> {
        self.0.sizes()
    }
}

/// The ranges of seeds that make up the batch of `rank` in one step. Each is given as the rank that
/// those seeds were first dealt to, and their start and end within that rank's batch.
#[pyfunction]
pub fn pieces(
    sizes: Vec<u32>,
    batch_size: u32,
    places: Vec<(Option<u32>, Vec<u32>)>,
    rank: usize,
) -> Vec<(u32, u32, u32)> {
    let places = Vec::from_iter(places.into_iter().map(|(home, local)| Place { home, local }));
    let own = shoal_balance::pieces(&sizes, batch_size, &places).swap_remove(rank);
    own.into_iter().map(|Piece { of, seeds }| (of, seeds.start, seeds.end)).collect()
}
