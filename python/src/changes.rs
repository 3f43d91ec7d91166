//! What loaders ask about the changes to a graph that outdate their batches or their seeds.

use pyo3::prelude::*;
use shoal_client::PartitionId;
use shoal_types::TableId;

use crate::call::call;
use crate::client::Source;

/// The last erasure that a batch must heed if it is handed over now, or zero.
#[pyfunction]
pub fn last_erasure(py: Python, source: &Source, timeout: Option<f64>) -> PyResult<u64> {
    call(py, timeout, |call| source.0.client().erasure_to_heed(call)).map(|it| it.0)
}

/// Whether the name that the connection was given is still its graph's.
#[pyfunction]
pub fn has_its_name(py: Python, source: &Source, timeout: Option<f64>) -> PyResult<bool> {
    call(py, timeout, |call| source.0.client().has_its_name(call))
}

/// The id, the time of creation, the community and the erasure of each erased node in a snapshot's partition, in the order
/// of their places. It is `None` if that cannot be told.
#[pyfunction]
pub fn erased_places(
    py: Python,
    source: &Source,
    table: u32,
    partition: u32,
    timeout: Option<f64>,
) -> PyResult<Option<Vec<[i64; 4]>>> {
    let shoal_client::Source::Snapshot(snapshot) = &source.0 else { return Ok(None) };
    let first = partition * snapshot.client().schema().communities;
    let places = call(py, timeout, |call| {
        snapshot.table(TableId(table))?.erased_places(PartitionId(partition), call)
    })?;
    let numbers = |it: shoal_client::ErasedPlace| {
        [it.id, it.created, i64::from(first + it.community), it.erased.0 as i64]
    };
    Ok(places.map(|all| all.into_iter().map(numbers).collect()))
}
