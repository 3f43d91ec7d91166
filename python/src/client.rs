//! The client and its snapshots. `shoal/_native.pyi` has the signatures as Python sees them.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Instant;

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyDict;
use shoal_client::{At, Bookmark, Call, Epoch, Error, Options, PartitionId, TypedSample};
use shoal_types::{Dtype, TableId};

use crate::call::{self, call, duration};
use crate::fields::from_dictionary;
use crate::names::Names;
use crate::results::{self, Buffer};
use crate::sampling::{self, Sampling, Seeds};
use crate::{additions, schema, write};

/// Concurrent writers overtake each other, so a write's times are often a little behind the graph's
/// clock. Being behind by up to this much gives no `LateWarning`.
const JITTER: std::time::Duration = std::time::Duration::from_secs(60);

/// The fields of `shoal.Ack`: the epoch, the position, the clock, and the numbers of late times and of
/// superseded rows.
type AckFields = (u64, u64, Option<i64>, u64, Option<u64>);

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
        priority: String,
    }
}

fn parse<T: FromStr<Err = shoal_client::Error>>(text: &str) -> PyResult<T> {
    text.parse().map_err(call::exception)
}

fn parse_dtype(name: &str) -> PyResult<Dtype> {
    name.parse().map_err(|why| call::exception(Error::InvalidArgument(why)))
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

/// The fields of Python's `Erasure`.
type Erasure = (u64, u64, Vec<String>, Vec<i64>, Vec<String>);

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
            priority: parse(&settings.priority)?,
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
        schema::fields(py, self.0.schema())
    }

    /// The schema that the client has heard of, if it is of a later version than this.
    fn schema_after<'py>(
        &self,
        py: Python<'py>,
        version: u64,
    ) -> PyResult<Option<Bound<'py, PyDict>>> {
        let is_later = self.0.schema_version().0 > version;
        is_later.then(|| schema::fields(py, &self.0.known_schema())).transpose()
    }

    fn newest_schema<'py>(
        &self,
        py: Python<'py>,
        timeout: Option<f64>,
    ) -> PyResult<Bound<'py, PyDict>> {
        schema::fields(py, &call(py, timeout, |call| self.0.newest_schema(call))?)
    }

    fn add_features(
        &self,
        py: Python,
        node_type: &str,
        name: &str,
        columns: (u32, Vec<String>),
        dtype: &str,
        timeout: Option<f64>,
    ) -> PyResult<u64> {
        let (dtype, columns) = (parse_dtype(dtype)?, additions::column_set(columns));
        call(py, timeout, |call| self.0.add_features(node_type, name, columns, dtype, call))
            .map(|it| it.0)
    }

    fn add_node_type(
        &self,
        py: Python,
        name: &str,
        x: (additions::Columns, String),
        name_bytes: Option<u32>,
        timeout: Option<f64>,
    ) -> PyResult<u64> {
        let x = (&additions::column_set(x.0), parse_dtype(&x.1)?);
        call(py, timeout, |call| self.0.add_node_type(name, x, name_bytes, call)).map(|it| it.0)
    }

    fn add_edge_type(
        &self,
        py: Python,
        relation: additions::Relation,
        timeout: Option<f64>,
    ) -> PyResult<u64> {
        let relation = relation.into();
        call(py, timeout, |call| self.0.add_edge_type(&relation, call)).map(|it| it.0)
    }

    fn drop_features(
        &self,
        py: Python,
        node_type: &str,
        name: &str,
        timeout: Option<f64>,
    ) -> PyResult<u64> {
        call(py, timeout, |call| self.0.drop_features(node_type, name, call)).map(|it| it.0)
    }

    fn erase(
        &self,
        py: Python,
        node_type: &str,
        ids: &[u8],
        wait: bool,
        timeout: f64,
    ) -> PyResult<Erasure> {
        let (ids, erase) = (
            crate::call::ids(ids),
            if wait { shoal_client::Client::erase } else { shoal_client::Client::hide },
        );
        call(py, Some(timeout), |call| erase(&self.0, node_type, &ids, call))
            .map(|it| (it.epoch.0, it.found, it.away, it.spared, it.set_aside))
    }

    fn change_rules(
        &self,
        py: Python,
        windows: Vec<(u32, i64)>,
        row_step: Option<i64>,
        may_shorten: bool,
        timeout: Option<f64>,
    ) -> PyResult<u64> {
        let windows = windows.into_iter().map(|(table, window)| (TableId(table), window)).collect();
        let change = shoal_types::RuleChange { windows, row_step, may_shorten };
        call(py, timeout, |call| self.0.change_rules(&change, call)).map(|it| it.0)
    }

    /// The row step and each relation's window, at an epoch or as the client last heard.
    fn rules(&self, epoch: Option<u64>) -> (Option<i64>, Vec<Option<i64>>) {
        let schema = self.0.known_schema().at(Epoch(epoch.unwrap_or(u64::MAX)));
        let windows = schema.relations.iter().map(|it| schema.only(it.table)?.timed?.window);
        (schema.timed.map(|timed| timed.row_step), windows.collect())
    }

    fn mark(&self) -> String {
        self.0.mark().to_string()
    }

    fn mark_of(&self, epoch: u64) -> Option<String> {
        self.0.mark_of(Epoch(epoch)).map(|mark| mark.to_string())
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

    fn reach(&self, py: Python, epoch: u64, saved: Option<&str>, timeout: f64) -> PyResult<()> {
        let saved = saved.map(parse).transpose()?;
        call(py, Some(timeout), |call| {
            let rest = rest_of(call, self.0.options());
            saved.map_or(Ok(()), |saved| self.0.check_mark(saved, call))?;
            self.0.reach(Epoch(epoch), &rest())
        })
    }

    /// Commits a write. Besides the acknowledgement, it returns whether some time in the write was more
    /// than `JITTER` behind the graph's clock.
    fn write(
        &self,
        py: Python,
        nodes: Vec<write::Nodes>,
        edges: Vec<write::Edges>,
        options: write::Options,
        timeout: Option<f64>,
    ) -> PyResult<(AckFields, bool)> {
        let ack = call(py, timeout, |call| {
            let bookmark =
                options.bookmark.as_ref().map(|(name, from, to)| Bookmark { name, from, to });
            write::with(&nodes, &edges, &options, |it| {
                self.0.write_named(it, bookmark.as_ref(), call)
            })
        })?;
        let times = write::earliest(&nodes, &edges).zip(ack.clock);
        let is_very_late = (self.0.schema().timed.zip(times))
            .is_some_and(|(timed, (earliest, clock))| timed.is_gap_over(JITTER, earliest, clock));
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
        let types = self.0.known_schema().node_types;
        let table = types.iter().find(|it| it.names.is_some()).unwrap_or(&types[0]).table;
        call(py, timeout, |call| self.0.table(table)?.connect_to_names(call)).map(Names)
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

    fn ids(
        &self,
        py: Python,
        table: u32,
        partition: u32,
        from: u64,
        timeout: Option<f64>,
    ) -> PyResult<Buffer> {
        call(py, timeout, |call| {
            self.0.table(TableId(table))?.ids(PartitionId(partition), from, call)
        })
        .map(Buffer::new)
    }

    fn pin(&self, py: Python, name: &str, timeout: Option<f64>) -> PyResult<()> {
        call(py, timeout, |call| self.0.pin(name, call))
    }
}

#[pyclass(frozen, module = "shoal._native")]
pub struct Source(pub shoal_client::Source);

#[pymethods]
impl Source {
    fn with_dtype(&self, dtype: Option<&str>) -> PyResult<Self> {
        let dtype = dtype.map(parse_dtype).transpose()?;
        Ok(Self(dtype.map_or_else(|| self.0.clone(), |dtype| self.0.with_dtype(dtype))))
    }

    fn table(&self, table: u32) -> PyResult<Self> {
        self.0.table(TableId(table)).map(Self).map_err(call::exception)
    }

    fn sample<'py>(
        &self,
        py: Python<'py>,
        seeds: Seeds,
        times: Option<&[u8]>,
        seed: u64,
        sampling: Sampling,
        zeros_for_missing: bool,
    ) -> PyResult<Bound<'py, PyDict>> {
        let (recipe, seeds, times) =
            (sampling.recipe()?, sampling::seeds(&seeds), times.map(call::ids));
        let sample =
            TypedSample { zeros_for_missing, ..recipe.sample(&seeds, times.as_deref(), seed) };
        let mut batch = call(py, sampling.timeout, |call| match recipe.time_rules.just_before {
            true => self.0.sample_pairs(sample, call),
            false => self.0.sample_typed(&sample, call),
        })?;
        let missing = std::mem::take(&mut batch.missing);
        let fields = results::batch(py, batch)?;
        fields.set_item("missing", missing).map(|()| fields)
    }

    /// The rows of some `groups` of the type `nodes`, all at one epoch.
    fn features<'py>(
        &self,
        py: Python<'py>,
        nodes: (u32, PyBackedBytes),
        groups: Vec<u32>,
        times: Option<&[u8]>,
        zeros_for_missing: bool,
        timeout: Option<f64>,
    ) -> PyResult<Bound<'py, PyDict>> {
        let (ids, times) = (call::ids(&nodes.1), times.map(call::ids));
        let (groups, how) =
            (groups.into_iter().map(TableId).collect(), (times.as_deref(), zeros_for_missing));
        let found =
            call(py, timeout, |call| self.0.groups((TableId(nodes.0), &ids), groups, how, call))?;
        let fields = results::rows(py, found.rows, found.epoch, found.lag)?;
        fields.set_item("missing", found.missing).map(|()| fields)
    }

    fn check_unit(&self, py: Python, name: &str, times: [i64; 2]) -> PyResult<()> {
        call(py, None, |call| self.0.check_unit(name, &times, call))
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

    fn horizons(&self, py: Python) -> PyResult<Vec<Option<i64>>> {
        call(py, None, |call| self.0.horizons(call))
    }

    fn clock(&self, py: Python) -> PyResult<i64> {
        call(py, None, |call| self.0.clock(call))
    }
}
