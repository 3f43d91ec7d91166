//! Reads a neighbor list that no batch could hold, a page at a time.

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use shoal_types::TableId;

use crate::call::call;
use crate::client::Source;
use crate::results::Buffer;

/// The ids, times and attributes of a node's neighbors in a snapshot's relation, after the first `start`.
#[pyfunction]
pub fn neighbors(
    py: Python,
    source: &Source,
    relation: u32,
    id: i64,
    start: u64,
) -> PyResult<(Buffer, Buffer, Buffer)> {
    let shoal_client::Source::Snapshot(snapshot) = &source.0 else {
        return Err(PyTypeError::new_err("only a snapshot is read in pages"));
    };
    let page =
        call(py, None, |call| snapshot.table(TableId(relation))?.neighbors(id, start, call))?;
    Ok((Buffer::new(page.src), Buffer::new(page.time), Buffer::new(page.edge_attr)))
}
