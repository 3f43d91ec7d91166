//! Nodes and edges in Parquet or CSV files, here or on an object store.
//!
//! `files` finds and fetches the files, `lakes` refuses some, `parquet` and `csv` decode one each, and
//! `table` reads a set of them as one table. `columns` says which columns mean what, and `nodes` and `edges`
//! read those. `ids`, `numbers` and `times` take values out of the many forms in which writers leave them.
//! `dates` sees that no time is overlooked, and `overtaken` finds the rows that became known too late to hold.
//! `typed` opens a table for each type, `whole` settles what all tables share, and `description` reads what
//! an export has left beside them.

mod checksums;
mod columns;
mod csv;
mod dates;
mod description;
mod edges;
mod files;
mod finding;
mod format;
mod ids;
mod lakes;
mod listing;
mod matching;
mod naming;
mod nodes;
mod numbers;
mod overtaken;
mod parquet;
mod store;
mod table;
mod times;
mod typed;
mod whole;

use std::ops::Range;
use std::sync::Arc;

use shoal_types::dating::RemovalAhead;
use shoal_types::{ColumnSet, Time, mix};
use xxhash_rust::xxh3::xxh3_64;

use self::description::Description;
use self::edges::EdgeTable;
use self::naming::{LookUp, Naming};
use self::nodes::NodeTable;
use self::overtaken::Overtaken;
use self::whole::Whole;
use super::{EdgeColumns, EdgeSink, Features, Names, NodeSink, Place, Shape, Source};
use crate::{Contents, Error, Result};

pub use checksums::{checksum, checksums_of_files, seal_description};
pub use columns::{
    Columns, FIRST_ROW, GroupColumns, KNOWN_AT, LAST_ACTIVE, REMOVED_AT, ROW_TIME, TIME,
    TIME_IF_OLDER, WAITS,
};
pub use dates::reads_as_id_or_time;
pub use description::{DESCRIPTION, Origin, bar_earlier_releases};
pub use finding::Past;
pub use ids::whole_number;
pub use matching::Role;
pub use shoal_types::Casts;
pub use store::{object_store_at, read_if_there as read_small_file};
pub(crate) use table::Table;
pub use table::folder_value;
pub use times::parse_timestamp;
pub use typed::{TableSpec, TypedTables};

/// A table of nodes and a table of edges.
pub struct Tables {
    nodes: NodeTable,
    edges: EdgeTable,
    columns: Columns,
    /// It is empty unless the tables are those of an export.
    description: Description,
    /// See [`Source::has_zone`]. It is known only of a whole graph.
    has_zone: bool,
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
        Self::open_records(nodes, edges, columns, finding::find)
    }

    /// As [`open_any`](Self::open_any), for a feed that deletes its finished files. A folder may be empty, and
    /// one that the feed has read in its `past` need not exist at all.
    pub fn open_feed(
        nodes: Option<&str>,
        edges: Option<&str>,
        columns: Columns,
        past: &dyn Past,
    ) -> Result<Self> {
        Self::open_records(nodes, edges, columns, |at| finding::find_for_feed(at, past))
    }

    fn open_records(
        nodes: Option<&str>,
        edges: Option<&str>,
        columns: Columns,
        find: impl Fn(&str) -> Result<Vec<files::InputFile>>,
    ) -> Result<Self> {
        let tables = Self::open_columns(nodes, edges, columns, find, Table::open_up_to_errors)?;
        for table in [&tables.nodes.table, &tables.edges.table] {
            if let Some(file) = table.file_that_may_be_cut_off() {
                return Err(Error::input(
                    file,
                    "its last line has no line end, so the file may be cut off or still being copied",
                    "Run this again when it is whole. If it is whole already, add a line end",
                ));
            }
        }
        if tables.edges.has_removed_at {
            let problem = "it has edges that were removed in the past, which no write can add";
            return Err(Error::input(
                edges.unwrap_or_default(),
                problem,
                "Load it with `shoal import`",
            ));
        }
        if let Some([features, attributes]) = &tables.columns.of_graph {
            // An empty table does not show how long its lists are.
            if tables.nodes.rows() > 0 {
                Role::FEATURES.check(&tables.groups()[0].columns, features)?;
            }
            if tables.edges.table.rows() > 0 {
                Role::ATTRIBUTES.check(&tables.attributes(), attributes)?;
            }
        }
        Ok(tables)
    }

    fn open_columns(
        nodes_at: Option<&str>,
        edges_at: Option<&str>,
        columns: Columns,
        find: impl Fn(&str) -> Result<Vec<files::InputFile>>,
        open: fn(&str, Vec<files::InputFile>, &str) -> Result<Table>,
    ) -> Result<Self> {
        let open = |at: Option<&str>, files, key| {
            at.map_or(Ok(Table::default()), |at| open(at, files, key))
        };
        let (nodes, edges) = finding::find_together(nodes_at, edges_at, find)?;
        let nodes = open(nodes_at, nodes, &columns.id)?;
        let edges = open(edges_at, edges, &columns.src)?;
        let own = Description::check(nodes_at, &nodes)?.or(Description::check(edges_at, &edges)?);
        let description =
            own.map_or_else(|| Description::named(columns.description.as_deref()), Ok)?;
        Self::new([nodes, edges], nodes_at, columns, description)
    }

    fn new(
        [mut nodes, mut edges]: [Table; 2],
        nodes_at: Option<&str>,
        columns: Columns,
        description: Description,
    ) -> Result<Self> {
        (nodes.is_exported, edges.is_exported) =
            (description.is_of_export(), description.is_of_export());
        nodes.has_empty_rows = description.dim == Some(0);
        let nodes = NodeTable::new(nodes, nodes_at, &columns)?;
        let edges = EdgeTable::new(edges, &columns)?;
        Ok(Self { nodes, edges, columns, description, has_zone: false })
    }

    /// Opens the tables of a whole graph. Without a table of nodes, its nodes are the ends of its
    /// edges, and have no features. A column of ids that is text, and is not declared to hold strings, is read once
    /// to tell whether it does.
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
        if nodes.is_none() && !(columns.features.is_empty() && columns.groups.is_empty()) {
            return Err(Error::input(
                "--features",
                "there is no table of nodes",
                "Give one with --nodes",
            ));
        }
        let mut tables =
            Self::open_columns(nodes, Some(edges), columns, finding::find, Table::open_files)?;
        let (node_types, relations) = (vec![(0, String::new())], vec![(0, [0, 0])]);
        Whole { tables: std::slice::from_mut(&mut tables), node_types, relations, is_empty }
            .settle()?;
        tables.leave_out_overtaken_rows()?;
        Ok(tables)
    }

    /// Leaves out the rows that became known only after a later row of their node, as the servers do with a write.
    pub fn leave_out_overtaken_rows(&mut self) -> Result<()> {
        if self.nodes.has_known_at && self.nodes.time.is_some() {
            let scratch = self.columns.scratch.clone().unwrap_or_else(std::env::temp_dir);
            let find = || Overtaken::find(self, &scratch, overtaken::ROWS_AT_ONCE);
            self.nodes.overtaken = super::readings::once(("overtaken", self.identity()), find)?;
        }
        Ok(())
    }

    /// How many rows that has left out.
    pub fn overtaken_rows(&self) -> u64 {
        self.nodes.overtaken.count()
    }

    /// Fails if the file that has these `chunks` of edges, or else of nodes, gives [`KNOWN_AT`] for only some of them.
    pub fn require_known_at_throughout(
        &self,
        is_of_edges: bool,
        chunks: Range<usize>,
    ) -> Result<()> {
        match is_of_edges {
            true if self.edges.has_known_at => self.edges.table.require_known_at_throughout(chunks),
            false if self.nodes.has_known_at => {
                self.nodes.table.require_known_at_throughout(chunks)
            }
            _ => Ok(()),
        }
    }

    /// Treats the input's ids as string ids of an existing graph, which `look_up` turns into integers.
    /// `strings` says whether that holds for the nodes, for `src` and for `dst`.
    pub fn look_up_with(&mut self, strings: [bool; 3], look_up: Box<LookUp>) {
        let naming = Naming::LookedUp(Arc::from(look_up));
        let [nodes, src, dst] =
            strings.map(|it| if it { naming.clone() } else { Naming::Integers });
        (self.nodes.naming, self.edges.namings) = (nodes, [src, dst]);
    }

    /// Whether either table has a file, be it one without rows.
    pub fn has_files(&self) -> bool {
        self.nodes.table.is_given() || self.edges.table.is_given()
    }

    /// Whether the table of nodes has a column of times, or says when its rows became known.
    pub fn rows_have_times(&self) -> bool {
        self.nodes.has_times()
    }

    /// The column that the rows' own times are read from.
    pub fn time_of_rows(&self) -> Option<&str> {
        self.nodes.time.as_deref()
    }

    /// Fails if some of its times are timestamps and others integers.
    pub fn check_kinds_of_time(&self) -> Result<()> {
        whole::check_kinds_of_time(std::slice::from_ref(self))
    }

    /// Whether the nodes are those of an export of a graph with times.
    pub fn is_timed_export(&self) -> bool {
        self.nodes.marks_first_rows()
    }

    /// The columns of the nodes that are not being read.
    pub fn unread_node_columns(&self) -> Vec<&str> {
        self.nodes.table.unread().collect()
    }

    /// The columns of the edges that are not being read.
    pub fn unread_edge_columns(&self) -> Vec<&str> {
        self.edges.table.unread().collect()
    }

    /// Whether the edges at `location` have a column that is only in the names of their folders.
    pub fn edges_have_folder_of(&self, location: &str, column: &str) -> bool {
        let table = &self.edges.table;
        !table.has(column)
            && (table.has_folder_of(location, column) || folder_value(location, column).is_some())
    }

    /// Whether a column of the edges holds numbers, timestamps or text with digits.
    pub fn edges_have_ids_or_times_in(&self, column: &str) -> Result<bool> {
        self.edges.table.holds_ids_or_times(column)
    }

    /// The column of the edges' times, if its integers look like a spreadsheet's dates and nothing says what they count.
    pub fn column_of_serial_dates(&self) -> Result<Option<&str>> {
        let is_open = self.columns.time_unit.is_none() && self.description.has_zone().is_none();
        let Some(name) = self.edges.time.as_deref().filter(|_| is_open) else { return Ok(None) };
        Ok(self.edges.table.holds_serial_dates(name)?.then_some(name))
    }

    /// A row of the file that holds a chunk of edges, or else of nodes.
    pub fn place(&self, is_of_edges: bool, chunk: usize, row: u64) -> Place<'_> {
        if is_of_edges { &self.edges.table } else { &self.nodes.table }.place(chunk, row)
    }

    /// For each chunk of nodes, the name of its file and the number of rows in the chunk.
    pub fn node_chunks(&self) -> impl Iterator<Item = (&str, u64)> {
        (0..self.nodes.table.chunks()).map(|chunk| self.nodes.table.describe(chunk))
    }

    /// For each chunk of edges, the name of its file and the number of rows in the chunk.
    pub fn edge_chunks(&self) -> impl Iterator<Item = (&str, u64)> {
        (0..self.edges.table.chunks()).map(|chunk| self.edges.table.describe(chunk))
    }
}

impl Source for Tables {
    fn shape(&self) -> Shape {
        let (_, x) = &self.nodes.groups[0];
        Shape {
            nodes: self.nodes.rows(),
            edges: self.edges.table.rows(),
            node_chunks: self.nodes.chunks(),
            edge_chunks: self.edges.table.chunks(),
            dim: x.dim(),
            dtype: x.dtype,
            edge_data: EdgeColumns {
                time: self.edges.time.is_some(),
                known_at: self.edges.has_known_at || self.edges.may_precede_rows,
                removed_at: self.edges.has_removed_at,
                time_unit: self.columns.time_unit,
                attr_dim: self.edges.attributes.dim(),
                ids: self.columns.edge_id.is_some(),
            },
        }
    }

    fn groups(&self) -> Vec<Features> {
        let groups = self.nodes.groups.iter().map(|(name, numbers)| {
            let named = self.description.columns_of(name);
            let columns = matching::names(name, numbers.column_set(), named);
            Features { name: name.clone(), columns, dtype: numbers.dtype }
        });
        groups.collect()
    }

    fn attributes(&self) -> ColumnSet {
        let read = self.edges.attributes.column_set();
        matching::names(Role::ATTRIBUTES.whole, read, &self.description.edge_attr_columns)
    }

    fn identity(&self) -> Option<u64> {
        let columns = (&self.columns, self.description.is_of_export());
        let columns = xxh3_64(format!("{columns:?}").as_bytes());
        let colliding = self.description.colliding_ids.iter().map(|it| xxh3_64(it.as_bytes()));
        let colliding = colliding
            .chain(Some(Contents::digest_removals(&self.removals_ahead())).filter(|&it| it != 0));
        let tables = mix(mix(self.nodes.table.identity()) ^ self.edges.table.identity());
        Some(colliding.fold(tables ^ columns, |digest, name| mix(digest) ^ name))
    }

    fn time_columns(&self) -> [Option<&str>; 2] {
        [("nodes", &self.nodes.time), ("edges", &self.edges.time)]
            .map(|(table, read)| self.description.first_name_of(table, read.as_ref()?))
    }

    fn is_users_own(&self) -> bool {
        !self.description.is_of_export()
    }

    fn has_zone(&self) -> bool {
        self.has_zone
    }

    fn has_dropped_x(&self) -> bool {
        self.description.has_dropped_x
    }

    fn clock(&self) -> Option<Time> {
        self.description.in_unit(self.description.clock?, self.columns.time_unit)
    }

    fn last_row_ahead(&self) -> Option<Time> {
        self.description.in_unit(self.description.last_row_ahead?, self.columns.time_unit)
    }

    fn removals_ahead(&self) -> Vec<RemovalAhead> {
        let in_unit = |time| self.description.in_unit(time, self.columns.time_unit).unwrap_or(time);
        let convert = |it: &RemovalAhead| RemovalAhead {
            known_at: in_unit(it.known_at),
            time: it.time.map(in_unit),
            ..*it
        };
        self.description.removals_ahead.get("edges").into_iter().flatten().map(convert).collect()
    }

    fn are_nodes_implied(&self) -> bool {
        !self.nodes.table.is_given()
    }

    fn are_strings_declared(&self) -> bool {
        self.columns.string_ids
    }

    fn columns_of_ends(&self) -> [&str; 2] {
        [&self.columns.src, &self.columns.dst]
    }

    fn names(&self) -> Option<&Names> {
        if let Naming::Imported(names) = &self.nodes.naming { Some(names) } else { None }
    }

    fn read_nodes(&self, chunk: usize, each: NodeSink<'_>) -> Result<()> {
        self.nodes.read(chunk, &self.columns, each)
    }

    fn read_edges(&self, chunk: usize, each: EdgeSink<'_>) -> Result<()> {
        self.edges.read(chunk, &self.columns, each)
    }
}
