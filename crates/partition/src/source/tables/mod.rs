//! Nodes and edges in Parquet or CSV files, here or on an object store.
//!
//! `files` finds and fetches the files, `lakes` refuses some, `parquet` and `csv` decode one each, and
//! `table` reads a set of them as one table. `columns` says which columns mean what. `ids`, `numbers` and
//! `times` take values out of the many forms in which writers leave them. `description` reads what an
//! export has left beside its tables.

mod columns;
mod csv;
mod description;
mod distinct;
mod files;
mod format;
mod ids;
mod lakes;
mod matching;
mod naming;
mod numbers;
mod parquet;
mod table;
mod times;

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, StringArray};
use arrow_schema::DataType;
use shoal_graph::EdgeData;
use shoal_types::{ColumnSet, Dtype, Time, TimeUnit, mix};
use xxhash_rust::xxh3::xxh3_64;

use self::description::Description;
use self::distinct::distinct;
use self::numbers::Numbers;
use self::table::RUN_BYTES;
use super::{EdgeColumns, EdgeRun, EdgeSink, Names, NodeRun, NodeSink, Place, Shape, Source};
use crate::{Error, Result, workers};

pub use columns::{Columns, FIRST_ROW, KNOWN_AT, is_same_name};
pub use description::{DESCRIPTION, Origin};
pub use matching::Role;
pub use numbers::Casts;
pub(crate) use table::Table;
pub use times::parse_timestamp;

/// How many nodes make a chunk when there is no table of nodes, and the nodes are the ends of the
/// edges.
const IMPLIED_CHUNK_NODES: usize = 1 << 16;

/// A table of nodes and a table of edges.
pub struct Tables {
    /// Its columns are read in this order: the id, the time if rows have one, [`FIRST_ROW`] if it is
    /// there, the hints, and the features.
    nodes: Table,
    /// Its columns are read in this order: both ends, the time, [`KNOWN_AT`] if it is there, the id, the
    /// hints, and the attributes.
    edges: Table,
    columns: Columns,
    rows_have_times: bool,
    marks_first_rows: bool,
    has_known_at: bool,
    features: Numbers,
    attributes: Numbers,
    /// If no table of nodes was given, the distinct endpoints of the edges, in ascending order.
    implied_nodes: Vec<i64>,
    /// If edges have times, when each of those nodes was created: at the time of its first edge.
    implied_times: Vec<Time>,
    naming: Naming,
    /// It is empty unless the tables are those of an export.
    description: Description,
    /// See [`Source::awaited_export`].
    awaited_export: Option<u64>,
}

/// Looks up string ids in a graph that a cluster already holds. It returns the integer id of each, or
/// an error message.
type LookUp = dyn Fn(&[&str]) -> Result<Vec<i64>, String> + Send + Sync;

/// How the input's ids become the graph's.
enum Naming {
    Integers,
    Imported(Names),
    LookedUp(Box<LookUp>),
}

impl Tables {
    /// Opens both tables. Each is a file or a folder, given as a path or as a URL such as
    /// `s3://bucket/nodes`.
    pub fn open(nodes: &str, edges: &str) -> Result<Self> {
        Self::open_graph(Some(nodes), edges, Columns::default())
    }

    /// Opens tables of records to add to an existing graph. A table that is left out is empty. A read
    /// that fails at some row first hands over all the rows before it, so whatever takes them must not fail.
    ///
    /// Such files often arrive while they are being read, and a record cannot be taken back. So a text
    /// file that ends in the middle of a line is refused.
    pub fn open_any(nodes: Option<&str>, edges: Option<&str>, columns: Columns) -> Result<Self> {
        let tables = Self::open_columns(nodes, edges, columns, Table::open_up_to_errors)?;
        for table in [&tables.nodes, &tables.edges] {
            if let Some(file) = table.file_that_may_be_cut_off() {
                return Err(Error::input(
                    file,
                    "its last line has no line end, so the file may be cut off or still being copied",
                    "Run this again when it is whole. If it is whole already, add a line end",
                ));
            }
        }
        if let Some([features, attributes]) = &tables.columns.of_graph {
            // An empty table does not show how long its lists are.
            let [own_features, own_attributes] = tables.column_sets();
            if tables.nodes.rows() > 0 {
                Role::FEATURES.check(&own_features, features)?;
            }
            if tables.edges.rows() > 0 {
                Role::ATTRIBUTES.check(&own_attributes, attributes)?;
            }
        }
        Ok(tables)
    }

    fn open_columns(
        nodes_at: Option<&str>,
        edges_at: Option<&str>,
        mut columns: Columns,
        open: fn(&str, Vec<files::InputFile>, &str) -> Result<Table>,
    ) -> Result<Self> {
        let open = |at: Option<&str>, files, key| {
            at.map_or(Ok(Table::default()), |at| open(at, files, key))
        };
        let (nodes, edges) = files::find_together(nodes_at, edges_at)?;
        let mut nodes = open(nodes_at, nodes, &columns.id)?;
        let mut edges = open(edges_at, edges, &columns.src)?;
        let description = Description::check(nodes_at, "nodes", &nodes)?
            .or(Description::check(edges_at, "edges", &edges)?);
        let (mut rows_have_times, mut marks_first_rows, mut has_known_at) = (false, false, false);

        nodes.require(&columns.id, "Name the column of ids with --id")?;
        edges.require(&columns.src, "Name the columns of the edges' ends with --src and --dst")?;
        edges.require(&columns.dst, "Name the columns of the edges' ends with --src and --dst")?;
        if let Some(time) = &columns.time {
            edges.require(time, "Check the name given to --time")?;
            has_known_at = time != KNOWN_AT && edges.types_of(KNOWN_AT).next().is_some();
            if has_known_at {
                edges.require(KNOWN_AT, "Give all of the edges' files that column, or none")?;
                edges.expect(KNOWN_AT, DataType::Int64);
            }
            rows_have_times = nodes.types_of(time).next().is_some();
            if rows_have_times || nodes_at.is_some_and(|at| nodes.has_folder_of(at, time)) {
                nodes.require(time, "Give all of the nodes' files that column, or none")?;
            }
            [&mut nodes, &mut edges].iter_mut().for_each(|it| it.expect(time, DataType::Int64));
            let is_boolean = |kind: &DataType| *kind == DataType::Boolean;
            marks_first_rows = rows_have_times && nodes.types_of(FIRST_ROW).any(is_boolean);
            if marks_first_rows {
                nodes.require(FIRST_ROW, "Give all of the nodes' files that column, or none")?;
            }
        }
        if let Some(edge_id) = &columns.edge_id {
            edges.require(edge_id, "Check the name given to --edge-id")?;
        }
        if let Some(near) = &columns.near {
            nodes.require(near, "Check the name given to --near")?;
        }
        for near in columns.ends_near.iter().flatten() {
            edges.require(near, "Check the names given to --src-near and --dst-near")?;
        }
        if let Some([features, attributes]) = &columns.of_graph {
            let [of_nodes, of_edges] = [&nodes, &edges].map(|table| Vec::from_iter(table.unread()));
            if nodes.chunks() > 0 {
                columns.features = Role::FEATURES.choose(&columns.features, &of_nodes, features)?;
            }
            if edges.chunks() > 0 {
                columns.edge_attr =
                    Role::ATTRIBUTES.choose(&columns.edge_attr, &of_edges, attributes)?;
            }
        }
        if columns.features.is_empty() && nodes.types_of("x").next().is_some() {
            columns.features.push("x".into());
        }
        let numbers = |table: &mut Table, names, dtype: Option<Dtype>, remedy| -> Result<_> {
            let names = columns::expand(names, table.unread());
            names.iter().try_for_each(|name| table.require(name, remedy))?;
            names.iter().for_each(|name| table.expect(name, DataType::Boolean));
            let first = if names.is_empty() { Vec::new() } else { table.first_row()? };
            let first = &first[first.len().saturating_sub(names.len())..];
            let kinds = names.iter().flat_map(|name| match table.value_types_of(name) {
                kinds if kinds.is_empty() => vec![("", &DataType::Null)],
                kinds => kinds,
            });
            let dtype = dtype.unwrap_or_else(|| Numbers::dtype_for(kinds.map(|(_, kind)| kind)));
            Ok(Numbers::new(&names, first, dtype, columns.casts))
        };
        let features = numbers(
            &mut nodes,
            &columns.features,
            columns.dtype,
            "Check the names given to --features",
        )?;
        let attributes = numbers(
            &mut edges,
            &columns.edge_attr,
            Some(Dtype::Float32),
            "Check the names given to --edge-attr",
        )?;
        Ok(Self {
            nodes,
            edges,
            columns,
            rows_have_times,
            marks_first_rows,
            has_known_at,
            features,
            attributes,
            implied_nodes: Vec::new(),
            implied_times: Vec::new(),
            naming: Naming::Integers,
            description: description.unwrap_or_default(),
            awaited_export: None,
        })
    }

    /// Opens the tables of a whole graph. Without a table of nodes, its nodes are the ends of its
    /// edges, and have no features. Collecting those ends, or collecting string ids, reads a table one
    /// extra time.
    pub fn open_graph(nodes: Option<&str>, edges: &str, columns: Columns) -> Result<Self> {
        Self::open_whole(nodes, edges, columns, false)
    }

    /// A graph that has the columns of these tables, and none of their rows.
    pub fn open_empty(nodes: Option<&str>, edges: &str, columns: Columns) -> Result<Self> {
        Self::open_whole(nodes, edges, columns, true)
    }

    fn open_whole(
        nodes: Option<&str>,
        edges: &str,
        columns: Columns,
        is_empty: bool,
    ) -> Result<Self> {
        if nodes.is_none() && !columns.features.is_empty() {
            return Err(Error::input(
                "--features",
                "there is no table of nodes",
                "Give one with --nodes",
            ));
        }
        let mut tables = Self::open_columns(nodes, Some(edges), columns, Table::open_files)?;
        if let (Some(time), None) = (&tables.columns.time, tables.columns.time_unit) {
            let unit = time_unit(time, &tables.edges, &tables.nodes)?;
            tables.columns.time_unit = tables.description.unit_for(unit);
        }
        let Columns { id, src, dst, string_ids, name_bytes, .. } = &tables.columns;
        let (table, titles) = match nodes {
            Some(_) => (&tables.nodes, vec![id]),
            None => (&tables.edges, vec![src, dst]),
        };
        let has_text =
            titles.iter().flat_map(|it| table.types_of(it)).any(|it| *it == DataType::Utf8);
        let mut names = None;
        if *string_ids || has_text {
            let are_declared = *string_ids || titles.iter().all(|it| table.declares_strings(it));
            let texts = match is_empty && are_declared {
                true => Vec::new(),
                false => distinct(table, titles.len(), |column, at, place| {
                    let texts = ids::strings(column, titles[at], place)?;
                    Ok(texts.iter().flatten().map(Box::from).collect())
                })?,
            };
            if are_declared || naming::are_strings(&texts, table, &titles)? {
                names = Some(if is_empty { Vec::new() } else { texts });
            }
        }
        if let Some(names) = names {
            let colliding = &tables.description.colliding_ids;
            // A colliding string keeps its id even if no edge names it, but does not become a node.
            let is_named = |string: &&String| names.iter().any(|name| **name == **string);
            let unnamed = Vec::from_iter(colliding.iter().filter(|it| !is_named(it)));
            let names = Names::new(names, colliding, *name_bytes)?;
            if nodes.is_none() {
                let unnamed = Vec::from_iter(unnamed.iter().filter_map(|name| names.id_of(name)));
                tables.implied_nodes = names.ids().filter(|id| !unnamed.contains(id)).collect();
            }
            tables.naming = Naming::Imported(names);
        } else if nodes.is_none() && !is_empty {
            tables.implied_nodes = distinct(table, titles.len(), |column, at, place| {
                Ok(ids::integers(column, titles[at], place)?.into_owned())
            })?;
            tables.implied_nodes.sort_unstable();
        }
        if tables.columns.time.is_some() && !tables.implied_nodes.is_empty() {
            tables.implied_times = tables.times_of_first_edges()?;
        }
        if is_empty {
            let has_no_rows = tables.nodes.rows() + tables.edges.rows() == 0;
            tables.nodes.clear();
            tables.edges.clear();
            // The clock is left to the ingest of the export's records, if it has any.
            tables.description.clock = tables.description.clock.filter(|_| has_no_rows);
        }
        Ok(tables)
    }

    /// Says that this empty graph is to be loaded with an export.
    pub fn await_export(&mut self, export: &Origin) {
        self.awaited_export = export.digest();
    }

    fn times_of_first_edges(&self) -> Result<Vec<Time>> {
        let firsts = Vec::from_iter(self.implied_nodes.iter().map(|_| AtomicI64::new(Time::MAX)));
        let read_chunk = |(): &mut (), chunk| {
            self.read_edges(chunk, &mut |run| {
                for (id, &time) in run.src.iter().chain(run.dst).zip(run.data.times.iter().cycle())
                {
                    let at = self.implied_nodes.binary_search(id).map_err(|_| Error::changed())?;
                    if time < firsts[at].load(Relaxed) {
                        firsts[at].fetch_min(time, Relaxed);
                    }
                }
                Ok(())
            })
        };
        workers::run(rayon::current_num_threads(), self.edges.chunks(), || (), read_chunk)?;
        Ok(firsts.into_iter().map(AtomicI64::into_inner).collect())
    }

    /// Treats the input's ids as string ids of an existing graph, which `look_up` turns into integers.
    pub fn look_up_with(&mut self, look_up: Box<LookUp>) {
        self.naming = Naming::LookedUp(look_up);
    }

    /// Converts a column of the input's ids, which may be strings, to the graph's integer ids.
    fn ids<'a>(
        &self,
        column: &'a ArrayRef,
        title: &str,
        place: Place<'_>,
    ) -> Result<Cow<'a, [i64]>> {
        match &self.naming {
            Naming::Integers => ids::integers(column, title, place),
            Naming::Imported(names) => {
                let id_at = |(at, name): (usize, &str)| {
                    names.id_of(name).ok_or_else(|| {
                        let problem = format!("{title} is {name:?}, which is not among the nodes");
                        Error::input(
                            place.after(at),
                            problem,
                            "Give that node a row, or drop the edge",
                        )
                    })
                };
                ids::strings(column, title, place)?
                    .iter()
                    .flatten()
                    .enumerate()
                    .map(id_at)
                    .collect()
            }
            Naming::LookedUp(look_up) => {
                let names = ids::strings(column, title, place)?;
                let found = look_up(&Vec::from_iter(names.iter().flatten()));
                found
                    .map(Cow::Owned)
                    .map_err(|cause| Error::input(place, cause, "Then run the command again"))
            }
        }
    }

    fn times(&self, column: &ArrayRef, title: &str, place: Place<'_>) -> Result<Vec<Time>> {
        times::times(column, title, self.columns.time_unit, self.columns.casts.round, place)
    }

    /// Reads placement hints from the next of `columns`, with -1 where a row has none. `title` is the
    /// column's name. If it is `None`, the input has no hints and no column is consumed.
    fn hints(
        &self,
        title: Option<&String>,
        columns: &mut std::slice::Iter<ArrayRef>,
        place: Place<'_>,
    ) -> Result<Vec<i64>> {
        let Some((title, column)) = title.into_iter().zip(columns).next() else {
            return Ok(Vec::new());
        };
        if matches!(self.naming, Naming::Integers) {
            return ids::integers_or_none(column, title, place);
        }
        let names = ids::strings_or_nulls(column, title, place)?;
        let given: ArrayRef = Arc::new(StringArray::from_iter_values(names.iter().flatten()));
        let mut ids = self.ids(&given, title, place)?.into_owned().into_iter();
        Ok(names.iter().map(|name| name.and_then(|_| ids.next()).unwrap_or(-1)).collect())
    }

    /// Whether the table of nodes has the column of times.
    pub fn rows_have_times(&self) -> bool {
        self.rows_have_times
    }

    /// Whether the nodes are those of an export of a graph with times.
    pub fn is_timed_export(&self) -> bool {
        self.marks_first_rows
    }

    /// The columns of the nodes that are not being read.
    pub fn unread_node_columns(&self) -> Vec<&str> {
        self.nodes.unread().collect()
    }

    /// The columns of the edges that are not being read.
    pub fn unread_edge_columns(&self) -> Vec<&str> {
        self.edges.unread().collect()
    }

    /// A row of the file that holds a chunk of edges, or else of nodes.
    pub fn place(&self, is_of_edges: bool, chunk: usize, row: u64) -> Place<'_> {
        if is_of_edges { &self.edges } else { &self.nodes }.place(chunk, row)
    }

    /// For each chunk of nodes, the name of its file and the number of rows in the chunk.
    pub fn node_chunks(&self) -> impl Iterator<Item = (&str, u64)> {
        (0..self.nodes.chunks()).map(|chunk| self.nodes.describe(chunk))
    }

    /// For each chunk of edges, the name of its file and the number of rows in the chunk.
    pub fn edge_chunks(&self) -> impl Iterator<Item = (&str, u64)> {
        (0..self.edges.chunks()).map(|chunk| self.edges.describe(chunk))
    }
}

/// The finest unit that the time column `name` has in any file of the edges, or `None` if it holds
/// plain integers. It is an error if one file has timestamps and another integers, since nothing says
/// what those integers count.
fn time_unit(name: &str, edges: &Table, nodes: &Table) -> Result<Option<TimeUnit>> {
    let (edges, nodes) = (edges.value_types_of(name), nodes.value_types_of(name));
    let all = || edges.iter().chain(&nodes);
    let timestamps = all().find(|(_, kind)| times::unit_for(kind).is_some());
    let integers = all().find(|(_, kind)| kind.is_integer());
    if let (Some((one, _)), Some((other, _))) = (timestamps, integers) {
        let problem = format!("{one} has timestamps, and {other} integers");
        return Err(Error::input(
            format!("the column {name}"),
            problem,
            "Write both in the same way",
        ));
    }
    let deciding = if edges.is_empty() { &nodes } else { &edges };
    let units = deciding.iter().filter_map(|(_, kind)| times::unit_for(kind));
    Ok(units.min_by_key(|unit| unit.nanos()))
}

impl Source for Tables {
    fn shape(&self) -> Shape {
        Shape {
            nodes: self.nodes.rows() + self.implied_nodes.len() as u64,
            edges: self.edges.rows(),
            node_chunks: self.nodes.chunks()
                + self.implied_nodes.len().div_ceil(IMPLIED_CHUNK_NODES),
            edge_chunks: self.edges.chunks(),
            dim: self.features.dim(),
            dtype: self.features.dtype,
            edge_data: EdgeColumns {
                time: self.columns.time.is_some(),
                known_at: self.has_known_at,
                time_unit: self.columns.time_unit,
                attr_dim: self.attributes.dim(),
                ids: self.columns.edge_id.is_some(),
            },
        }
    }

    fn column_sets(&self) -> [ColumnSet; 2] {
        [
            Role::FEATURES.names(self.features.column_set(), &self.description.feature_columns),
            Role::ATTRIBUTES
                .names(self.attributes.column_set(), &self.description.edge_attr_columns),
        ]
    }

    fn identity(&self) -> Option<u64> {
        let columns = xxh3_64(format!("{:?}", self.columns).as_bytes());
        let colliding = self.description.colliding_ids.iter().map(|it| xxh3_64(it.as_bytes()));
        let tables = mix(mix(self.nodes.identity()) ^ self.edges.identity());
        Some(colliding.fold(tables ^ columns, |digest, name| mix(digest) ^ name))
    }

    fn awaited_export(&self) -> Option<u64> {
        self.awaited_export
    }

    fn clock(&self) -> Option<Time> {
        self.description.clock_in(self.columns.time_unit)
    }

    fn names(&self) -> Option<&Names> {
        if let Naming::Imported(names) = &self.naming { Some(names) } else { None }
    }

    fn read_nodes(&self, chunk: usize, each: NodeSink<'_>) -> Result<()> {
        if let Some(ids) = self.implied_nodes.chunks(IMPLIED_CHUNK_NODES).nth(chunk) {
            let place = Place::new("the ends of the edges", (chunk * IMPLIED_CHUNK_NODES) as u64);
            let time = self.implied_times.chunks(IMPLIED_CHUNK_NODES).nth(chunk).unwrap_or(&[]);
            return each(NodeRun { place, ids, x: &[], time, is_first: &[], near: &[] });
        }
        let run_rows = RUN_BYTES.div_ceil(self.shape().row_bytes() + 8);
        self.nodes.read(chunk, run_rows, |place, read| {
            let ids = self.ids(&read[0], &self.columns.id, place)?;
            let time = match self.columns.time.as_ref().filter(|_| self.rows_have_times) {
                Some(name) => self.times(&read[1], name, place)?,
                None => Vec::new(),
            };
            let (marks, rest) = read[1 + usize::from(self.rows_have_times)..]
                .split_at(self.marks_first_rows.into());
            let marks = marks.iter().filter_map(|column| column.as_boolean_opt()).flatten();
            let is_first = Vec::from_iter(marks.map(|mark| mark == Some(true)));
            let mut rest = rest.iter();
            let near = &self.hints(self.columns.near.as_ref(), &mut rest, place)?;
            let x = self.features.read(rest.as_slice(), place)?;
            each(NodeRun { place, ids: &ids, x: &x, time: &time, is_first: &is_first, near })
        })
    }

    fn read_edges(&self, chunk: usize, each: EdgeSink<'_>) -> Result<()> {
        self.edges.read(chunk, RUN_BYTES / 64, |place, read| {
            let src = self.ids(&read[0], &self.columns.src, place)?;
            let dst = self.ids(&read[1], &self.columns.dst, place)?;
            let (mut data, mut rest) = (EdgeData::default(), read[2..].iter());
            for (name, time) in self.columns.time.iter().zip(&mut rest) {
                data.times = self.times(time, name, place)?;
                if let Some(at) = data.times.iter().position(|&time| time == Time::MIN) {
                    let remedy = "Give every edge a time, or drop the edge";
                    return Err(Error::input(place.after(at), format!("{name} is null"), remedy));
                }
            }
            if self.has_known_at
                && let Some(column) = rest.next()
            {
                // A null is the least time, so such an edge became known at its own.
                let known = self.times(column, KNOWN_AT, place)?.into_iter().zip(&data.times);
                data.known_at = known.map(|(known, &time)| known.max(time)).collect();
            }
            for (name, edge_ids) in self.columns.edge_id.iter().zip(&mut rest) {
                data.ids = ids::integers(edge_ids, name, place)?.into_owned();
            }
            let [src_near, dst_near] = &self.columns.ends_near;
            let src_near = &self.hints(src_near.as_ref(), &mut rest, place)?;
            let dst_near = &self.hints(dst_near.as_ref(), &mut rest, place)?;
            data.attrs = self.attributes.read(rest.as_slice(), place)?.into();
            each(EdgeRun { place, src: &src, dst: &dst, data: &data, near: [src_near, dst_near] })
        })
    }
}
