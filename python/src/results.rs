//! Results, as the fields of the package's dataclasses. Their arrays are handed over, not copied.

use std::any::Any;
use std::ops::DerefMut;
use std::time::Duration;

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{IntoPyDict, PyDict, PyTuple};
use shoal_client::{Assembly, BatchEdges, BatchNodes, Epoch, Lag, Stats, TypedBatch};
use shoal_digest::Parts;
use shoal_types::TableId;

use crate::assembly::Loan;
use crate::words::words;

/// Bytes that NumPy can wrap in an array without copying. The array, and any tensor over it, keeps them
/// alive.
#[pyclass(frozen, module = "shoal._native")]
pub struct Buffer {
    address: usize,
    bytes: usize,
    form: Form,
    /// The value that owns the bytes. Rust never writes to them again, and reads them only for
    /// [`digest`].
    owner: Box<dyn Any + Send + Sync>,
}

/// What NumPy is to make of a buffer.
#[derive(Clone, Copy)]
enum Form {
    Bytes,
    Integers,
    TwoRowsOfIntegers,
}

impl Buffer {
    pub fn new<T>(owner: impl DerefMut<Target = [T]> + Send + Sync + 'static) -> Self {
        let mut owner = Box::new(owner);
        let elements: &mut [T] = &mut owner;
        let bytes = size_of_val(elements);
        Self { address: elements.as_mut_ptr().expose_provenance(), bytes, form: Form::Bytes, owner }
    }

    fn integers(owner: shoal_client::Buffer<i64>) -> Self {
        Self { form: Form::Integers, ..Self::new(owner) }
    }

    fn of_a_batch<T: 'static>(&self) -> PyResult<&shoal_client::Buffer<T>> {
        self.owner.downcast_ref().ok_or_else(|| PyTypeError::new_err("not a batch's buffer"))
    }
}

#[pymethods]
impl Buffer {
    #[getter]
    fn __array_interface__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        let (interface, read_only) = (PyDict::new(py), false);
        interface.set_item(&words(py).version, 3)?;
        let (kind, shape): (_, &[usize]) = match self.form {
            Form::Bytes => (&words(py).u1, &[self.bytes]),
            Form::Integers => (&words(py).i8, &[self.bytes / 8]),
            Form::TwoRowsOfIntegers => (&words(py).i8, &[2, self.bytes / 16]),
        };
        interface.set_item(&words(py).typestr, kind)?;
        interface.set_item(&words(py).shape, PyTuple::new(py, shape)?)?;
        interface.set_item(&words(py).data, (self.address, read_only))?;
        Ok(interface)
    }

    /// The region of memory that holds this buffer, if it is one that the client reuses for later
    /// batches.
    fn region(&self) -> Option<Region> {
        let of_rows = self.of_a_batch::<u8>().map(shoal_client::Buffer::region);
        let region =
            of_rows.or_else(|_| self.of_a_batch::<i64>().map(shoal_client::Buffer::region));
        region.ok()?.map(Region)
    }
}

/// Keeps a buffer's memory mapped for as long as it is registered with CUDA.
#[pyclass(frozen, module = "shoal._native")]
pub struct Region(shoal_client::Region);

#[pymethods]
impl Region {
    #[getter]
    fn address(&self) -> usize {
        self.0.range().start
    }

    #[getter]
    fn size(&self) -> usize {
        self.0.range().len()
    }

    fn can_be_pinned(&self) -> bool {
        self.0.can_be_pinned()
    }
}

/// The digest of a batch as Python holds it, or of one part of a batch with types, for `shoal bench --python`.
/// `edge_data` has its `batch`, `time`, `edge_attr` and `e_id`.
#[pyfunction]
#[pyo3(signature = (*, n_id=None, edge_index=None, x=None, num_sampled_nodes=vec![], num_sampled_edges=vec![], edge_data=None))]
pub fn digest(
    n_id: Option<&Buffer>,
    edge_index: Option<&Buffer>,
    x: Option<&Buffer>,
    num_sampled_nodes: Vec<usize>,
    num_sampled_edges: Vec<usize>,
    edge_data: Option<[Option<PyRef<Buffer>>; 4]>,
) -> PyResult<u64> {
    fn values<T: 'static>(buffer: Option<&Buffer>) -> PyResult<&[T]>
    where
        shoal_client::Buffer<T>: DerefMut<Target = [T]>,
    {
        buffer.map_or(Ok(&[]), |it| Ok(it.of_a_batch::<T>()?))
    }
    let digest = shoal_digest::digest(&Parts {
        n_id: values(n_id)?,
        edge_index: values(edge_index)?,
        x: values(x)?,
        num_sampled_nodes: &num_sampled_nodes,
        num_sampled_edges: &num_sampled_edges,
    });
    let Some(edge_data) = edge_data else { return Ok(digest.0) };
    let [batch, time, attr, e_id] = edge_data.each_ref().map(Option::as_deref);
    Ok(digest.with_edge_data(values(batch)?, values(time)?, values(attr)?, values(e_id)?).0)
}

pub fn batch(py: Python, batch: TypedBatch) -> PyResult<Bound<PyDict>> {
    let fields = PyDict::new(py);
    let of_nodes = batch.nodes.into_iter().map(|it| nodes(py, it));
    fields.set_item(&words(py).nodes, of_nodes.collect::<PyResult<Vec<_>>>()?)?;
    let of_edges = batch.edges.into_iter().map(|it| edges(py, it));
    fields.set_item(&words(py).edges, of_edges.collect::<PyResult<Vec<_>>>()?)?;
    fields.set_item(&words(py).epoch, batch.epoch.0)?;
    fields.set_item(&words(py).seed, batch.seed)?;
    fields.set_item(&words(py).stats, stats(py, &batch.stats)?)?;
    fields.set_item(&words(py).lag, seconds(batch.lag))?;
    fields.set_item(&words(py).erased, batch.erased)?;
    Ok(fields)
}

fn nodes(py: Python, nodes: BatchNodes) -> PyResult<Bound<PyDict>> {
    let fields = PyDict::new(py);
    fields.set_item(&words(py).n_id, Buffer::integers(nodes.n_id))?;
    fields.set_item(&words(py).features, features(nodes.features))?;
    let assemblies = nodes.assemblies.into_iter().map(|it| scattered(py, it));
    fields.set_item(&words(py).assemblies, assemblies.collect::<PyResult<Vec<_>>>()?)?;
    fields.set_item(&words(py).batch, nodes.batch.map(Buffer::integers))?;
    fields.set_item(&words(py).num_sampled_nodes, nodes.num_sampled_nodes)?;
    Ok(fields)
}

fn edges(py: Python, edges: BatchEdges) -> PyResult<Bound<PyDict>> {
    let fields = PyDict::new(py);
    fields.set_item(
        &words(py).edge_index,
        Buffer { form: Form::TwoRowsOfIntegers, ..Buffer::new(edges.edge_index) },
    )?;
    fields.set_item(&words(py).time, edges.values.time.map(Buffer::integers))?;
    fields.set_item(&words(py).edge_attr, edges.values.edge_attr.map(Buffer::new))?;
    fields.set_item(&words(py).e_id, edges.values.e_id.map(Buffer::integers))?;
    fields.set_item(&words(py).num_sampled_edges, edges.num_sampled_edges)?;
    Ok(fields)
}

/// The rows of each group.
type Features = Vec<(TableId, shoal_client::Buffer<u8>)>;

fn features(groups: Features) -> Vec<(u32, Buffer)> {
    groups.into_iter().map(|(table, rows)| (table.0, Buffer::new(rows))).collect()
}

pub fn rows(py: Python, groups: Features, epoch: Epoch, lag: Lag) -> PyResult<Bound<PyDict>> {
    let fields = PyDict::new(py);
    fields.set_item(&words(py).features, features(groups))?;
    fields.set_item(&words(py).epoch, epoch.0)?;
    fields.set_item(&words(py).lag, seconds(lag))?;
    Ok(fields)
}

fn stats<'py>(py: Python<'py>, stats: &Stats) -> PyResult<Bound<'py, PyDict>> {
    let counts = [
        (&words(py).calls, stats.calls),
        (&words(py).bytes_sent, stats.bytes_sent),
        (&words(py).bytes_received, stats.bytes_received),
        (&words(py).rows_from_cache, stats.rows_from_cache),
        (&words(py).disk_reads, stats.disk_reads),
        (&words(py).hedges, stats.hedges),
        (&words(py).refetches, stats.refetches),
    ];
    counts.into_py_dict(py)
}

/// The lag in seconds. Call it last and with the GIL held, so that it includes the wait for the
/// GIL.
fn seconds(lag: Lag) -> f64 {
    match lag.now() {
        Duration::MAX => f64::INFINITY,
        known => known.as_secs_f64(),
    }
}

/// The fields of `shoal._scattered.Scattered`, but for the rows.
fn scattered(py: Python, assembly: Assembly) -> PyResult<Bound<PyDict>> {
    let fields = PyDict::new(py);
    fields.set_item("sources", Buffer::new(assembly.sources))?;
    fields.set_item("moves", Buffer::new(assembly.moves))?;
    fields.set_item("lengths", assembly.lengths)?;
    fields.set_item("loan", assembly.loan.map(|loan| Loan(Some(loan))))?;
    Ok(fields)
}
