//! The client and its snapshots. `shoal/_native.pyi` has the signatures as Python sees them.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Instant;

use pyo3::prelude::*;
use pyo3::types::PyDict;
use shoal_client::{At, Bookmark, Call, Epoch, Error, Options, PartitionId, Write};
use shoal_types::Repeats;

use crate::call::{self, call, duration};
use crate::fields::from_dictionary;
use crate::names::Names;
use crate::results::{self, Buffer};
use crate::sampling::Sampling;

/// Concurrent writers overtake each other, so a write's times are often a little behind the graph's
/// clock. Being behind by up to this much gives no `LateWarning`.
const JITTER: std::time::Duration = std::time::Duration::from_secs(60);

/// The fields of `shoal.Ack`: the epoch, the position, the clock, and the numbers of late times and of
/// superseded rows.
type AckFields = (u64, u64, Option<i64>, u64, u64);

/// A write's `time`, `edge_attr`, `e_id`, `row_time`, `known_at` and `row_known_at`.
type Columns<'a> = (&'a [u8], &'a [u8], &'a [u8], &'a [u8], &'a [u8], &'a [u8]);

from_dictionary! {
    struct Settings {
        addresses: String,
        graph: String,
        timeout: Option<f64>,
        cache_bytes: Option<usize>,
        mark: Option<String>,
        max_lag: Option<f64>,
        token: Option<String>,
        tls_ca: Option<PathBuf>,
        same_host: bool,
        share_cache: bool,
    }
}

from_dictionary! {
    /// The arguments of a write that are not columns of its edges or rows.
    struct WriteOptions {
        key: Option<String>,
        create_missing: bool,
        /// The bookmark's name, what it must hold, and what it is to hold.
        bookmark: Option<(String, Vec<u8>, Vec<u8>)>,
        edges_before: Option<Vec<u32>>,
    }
}

fn parse<T: FromStr<Err = shoal_client::Error>>(text: &str) -> PyResult<T> {
    text.parse().map_err(call::exception)
}

/// Starts the clock of a call that has several steps. The result gives the call with the time that is left.
fn rest_of<'a>(call: &Call<'a>, options: &Options) -> impl Fn() -> Call<'a> + use<'a> {
    let (call, began, allowed) = (*call, Instant::now(), call.timeout.unwrap_or(options.timeout));
    move || Call { timeout: Some(allowed.saturating_sub(began.elapsed())), ..call }
}

#[derive(FromPyObject)]
enum EpochOrPin {
    Epoch(u64),
    Pin(String),
}

#[pyclass(frozen, module = "shoal._native")]
pub struct Client(shoal_client::Client);

#[pymethods]
impl Client {
    #[new]
    fn new(py: Python, settings: Settings, min_epoch: u64, saved: Option<&str>) -> PyResult<Self> {
        let options = Options {
            timeout: settings.timeout.map_or(Ok(Options::default().timeout), duration)?,
            graph: settings.graph,
            cache_bytes: settings.cache_bytes,
            min_epoch: Some(Epoch(min_epoch)),
            mark: settings.mark.as_deref().map(parse).transpose()?,
            max_lag: settings.max_lag.map(duration).transpose()?,
            on_lag: Some(call::note_lag),
            token: settings.token,
            tls_ca: settings.tls_ca,
            same_host: settings.same_host,
            share_cache: settings.share_cache,
            ..Options::default()
        };
        let saved = saved.map(parse).transpose()?;
        call(py, None, |call| {
            let rest = rest_of(call, &options);
            let client = shoal_client::Client::connect_with(&settings.addresses, options, call)?;
            saved.map_or(Ok(()), |saved| client.check_mark(saved, &rest())).map(|()| Self(client))
        })
    }

    fn source(&self) -> Source {
        Source(shoal_client::Source::Live(self.0.clone()))
    }

    fn schema<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        let (schema, fields) = (self.0.schema(), PyDict::new(py));
        fields.set_item("has_names", schema.names().is_some())?;
        fields.set_item("partitions", schema.partitions)?;
        fields.set_item("communities", schema.communities)?;
        fields.set_item("dim", schema.dim())?;
        fields.set_item("feature_names", Vec::from_iter(schema.group().columns.names()))?;
        fields.set_item("edge_attr_names", Vec::from_iter(schema.relation().attributes.names()))?;
        fields.set_item("dtype", schema.dtype().to_string())?;
        fields.set_item("directed", schema.directed())?;
        fields.set_item("merges_repeats", schema.repeats() == Repeats::Merge)?;
        fields.set_item("imported_nodes", schema.imported_nodes())?;
        fields.set_item("drops_idle", schema.drops_idle())?;
        fields.set_item("edge_dim", schema.attr_dim())?;
        fields.set_item("has_time", schema.timed.is_some())?;
        fields
            .set_item("time_unit", schema.timed.and_then(|timed| Some(timed.unit?.to_string())))?;
        fields.set_item("window", schema.timed.and_then(|timed| timed.window))?;
        fields.set_item(
            "imported_times",
            schema.timed.and_then(|it| it.first_time.zip(it.last_time)),
        )?;
        Ok(fields)
    }

    fn mark(&self) -> String {
        self.0.mark().to_string()
    }

    fn confirm_name(&self, py: Python) -> PyResult<()> {
        call(py, None, |call| self.0.confirm_name(call))
    }

    /// The seconds that a call may take unless it has a timeout of its own.
    fn timeout(&self) -> f64 {
        self.0.options().timeout.as_secs_f64()
    }

    fn addresses(&self) -> Vec<String> {
        self.0.addresses()
    }

    fn seen(&self) -> u64 {
        self.0.seen().0
    }

    fn advance_to(&self, epoch: u64) {
        self.0.advance_to(Epoch(epoch));
    }

    /// Commits a write. Besides the acknowledgement, it returns whether some time in the write was more
    /// than `JITTER` behind the graph's clock.
    fn write(
        &self,
        py: Python,
        edges: (&[u8], &[u8], &[u8], &[u8]),
        rows: (&[u8], &[u8], &[u8]),
        columns: Columns,
        options: WriteOptions,
        timeout: Option<f64>,
    ) -> PyResult<(AckFields, bool)> {
        let (time, edge_attr, e_id, row_time, known_at, row_known_at) = columns;
        let [time, e_id, row_time, known_at, row_known_at] =
            &[time, e_id, row_time, known_at, row_known_at].map(call::ids);
        let ack = call(py, timeout, |call| {
            let [src, dst, ids, near] = &[edges.0, edges.1, rows.0, rows.2].map(call::ids);
            let [src_near, dst_near] = &[edges.2, edges.3].map(call::ids);
            let write = Write {
                nodes: &[],
                edges: &[],
                src,
                dst,
                ids,
                x: rows.1,
                time,
                edge_attr,
                e_id,
                row_time,
                known_at,
                row_known_at,
                create_missing: options.create_missing,
                near,
                src_near,
                dst_near,
                keep_rows: false,
                edges_before: options.edges_before.as_deref(),
                // The Python package has already checked this.
                ids_have_names: true,
                key: options.key.as_deref(),
            };
            match &options.bookmark {
                Some((name, from, to)) => {
                    self.0.write_and_move(&write, &Bookmark { name, from, to }, call)
                }
                None => self.0.write(&write, call),
            }
        })?;
        let times = time.iter().chain(row_time.iter()).min().zip(ack.clock);
        let is_very_late = (self.0.schema().timed.zip(times))
            .is_some_and(|(timed, (&earliest, clock))| timed.is_gap_over(JITTER, earliest, clock));
        Ok(((ack.epoch.0, ack.position.0, ack.clock, ack.late, ack.superseded), is_very_late))
    }

    fn set_feeds(
        &self,
        py: Python,
        names: Vec<String>,
        idle_after: f64,
        timeout: Option<f64>,
    ) -> PyResult<()> {
        let idle_after = duration(idle_after)?;
        call(py, timeout, |call| self.0.set_feeds(&names, idle_after, call))
    }

    /// Gives the times of a write whose new string ids have found no room.
    fn note_refusal(&self, py: Python, times: &[u8]) -> PyResult<()> {
        call(py, None, |_| {
            self.0.note_refusal(call::ids(times).iter());
            Ok(())
        })
    }

    /// What a bookmark holds. Later reads through this client see every write that has moved it.
    fn bookmark(&self, py: Python, name: &str, timeout: Option<f64>) -> PyResult<Vec<u8>> {
        call(py, timeout, |call| {
            let rest = rest_of(call, self.0.options());
            let value = self.0.bookmark(name, call)?;
            self.0.catch_up(&rest()).map(|()| value)
        })
    }

    fn local_partitions(&self) -> Vec<u32> {
        self.0.local_partitions().into_iter().map(|partition| partition.0).collect()
    }

    fn snapshot(
        &self,
        py: Python,
        at: Option<EpochOrPin>,
        saved: Option<&str>,
        timeout: Option<f64>,
    ) -> PyResult<Snapshot> {
        let at = match &at {
            None => At::Newest,
            Some(EpochOrPin::Epoch(epoch)) => At::Epoch(Epoch(*epoch)),
            Some(EpochOrPin::Pin(name)) => At::Pin(name),
        };
        let saved = saved.map(parse).transpose()?;
        call(py, timeout, |call| {
            let rest = rest_of(call, self.0.options());
            saved.map_or(Ok(()), |saved| self.0.check_mark(saved, call))?;
            self.0.snapshot(at, &rest()).map(Snapshot)
        })
    }

    fn names(&self, py: Python, timeout: Option<f64>) -> PyResult<Names> {
        call(py, timeout, |call| self.0.connect_to_names(call)).map(Names)
    }

    fn describe<'py>(&self, py: Python<'py>, timeout: Option<f64>) -> PyResult<Bound<'py, PyDict>> {
        let (reply, fields) = (call(py, timeout, |call| self.0.describe(call))?, PyDict::new(py));
        fields.set_item("epoch", reply.epoch)?;
        fields.set_item("nodes", reply.nodes)?;
        fields.set_item("edges", reply.edges)?;
        Ok(fields)
    }

    fn pins(&self, py: Python) -> PyResult<BTreeMap<String, u64>> {
        call(py, None, |call| self.0.pins(call))
    }

    fn unpin(&self, py: Python, name: &str, timeout: Option<f64>) -> PyResult<()> {
        call(py, timeout, |call| self.0.unpin(name, call))
    }
}

#[pyclass(frozen, module = "shoal._native")]
pub struct Snapshot(shoal_client::Snapshot);

#[pymethods]
impl Snapshot {
    fn source(&self) -> Source {
        Source(shoal_client::Source::Snapshot(self.0.clone()))
    }

    fn epoch(&self) -> u64 {
        self.0.epoch().0
    }

    fn ids(&self, py: Python, partition: u32, from: u64, timeout: Option<f64>) -> PyResult<Buffer> {
        call(py, timeout, |call| self.0.ids(PartitionId(partition), from, call)).map(Buffer::new)
    }

    fn pin(&self, py: Python, name: &str, timeout: Option<f64>) -> PyResult<()> {
        call(py, timeout, |call| self.0.pin(name, call))
    }
}

#[pyclass(frozen, module = "shoal._native")]
pub struct Source(pub shoal_client::Source);

#[pymethods]
impl Source {
    fn with_dtype(&self, dtype: &str) -> PyResult<Self> {
        let dtype = dtype.parse().map_err(|why| call::exception(Error::InvalidArgument(why)))?;
        Ok(Self(self.0.with_dtype(dtype)))
    }

    fn sample<'py>(
        &self,
        py: Python<'py>,
        seeds: &[u8],
        times: Option<&[u8]>,
        seed: u64,
        sampling: Sampling,
    ) -> PyResult<Bound<'py, PyDict>> {
        let (recipe, seeds, times) = (sampling.recipe()?, call::ids(seeds), times.map(call::ids));
        let sample = recipe.sample(&seeds, times.as_deref(), seed);
        results::batch(py, call(py, sampling.timeout, |call| self.0.sample(&sample, call))?)
    }

    fn features<'py>(
        &self,
        py: Python<'py>,
        ids: &[u8],
        times: Option<&[u8]>,
        timeout: Option<f64>,
    ) -> PyResult<Bound<'py, PyDict>> {
        let rows = call(py, timeout, |call| match times {
            Some(times) => self.0.features_as_of(&call::ids(ids), &call::ids(times), call),
            None => self.0.features(&call::ids(ids), call),
        });
        results::rows(py, rows?)
    }

    /// Each node's community. Communities are numbered over the whole graph, with those of partition 0
    /// first, then those of partition 1, and so on.
    fn community(&self, py: Python, ids: &[u8], timeout: Option<f64>) -> PyResult<Buffer> {
        let found = call(py, timeout, |call| self.0.community(&call::ids(ids), call))?;
        let count = self.0.client().schema().communities;
        let numbers = found.iter().map(|(owner, within)| i64::from(owner.0 * count + within));
        Ok(Buffer::new(numbers.collect::<Vec<_>>()))
    }

    fn degrees(&self, py: Python, ids: &[u8], timeout: Option<f64>) -> PyResult<Buffer> {
        call(py, timeout, |call| self.0.degrees(&call::ids(ids), call)).map(Buffer::new)
    }

    fn created(&self, py: Python, ids: &[u8], timeout: Option<f64>) -> PyResult<Buffer> {
        call(py, timeout, |call| self.0.created(&call::ids(ids), call)).map(Buffer::new)
    }

    fn clock(&self, py: Python) -> PyResult<i64> {
        call(py, None, |call| self.0.clock(call))
    }
}
