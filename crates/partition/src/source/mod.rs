//! Where a graph comes from.
//!
//! A source is cut into chunks that can be read in any order, by many threads, and more than once. A
//! chunk is delivered in *runs*, each small enough to hold in memory. A source checks only the form of
//! its data: columns, types, nulls and the width of rows. The import checks the meaning, such as a
//! repeated id or an edge to a missing node, in the same way for every source.

mod confinement;
mod input;
mod memory;
mod names;
mod place;
mod readings;
mod span;
mod tables;

use std::ops::Range;

pub use shoal_graph::EdgeData;
use shoal_types::dating::RemovalAhead;
use shoal_types::{ColumnSet, Dtype, Group, Time, TimeUnit};

use crate::Result;

pub use confinement::{allows, confine_to};
pub use input::{Input, NodeInput, RelationInput, RelationOptions};
pub use memory::{Memory, MemoryWithData};
pub use names::Names;
pub(crate) use place::Lines;
pub use place::Place;
pub use readings::Readings;
pub use span::Span;
pub(crate) use tables::Table;
pub use tables::{
    Casts, Columns, DESCRIPTION, FIRST_ROW, GroupColumns, KNOWN_AT, LAST_ACTIVE, Origin, Past,
    REMOVED_AT, ROW_TIME, Role, TIME, TIME_IF_OLDER, TableSpec, Tables, TypedTables, WAITS,
    bar_earlier_releases, checksum, checksums_of_files, folder_value, object_store_at,
    parse_timestamp, read_small_file, reads_as_id_or_time, seal_description, whole_number,
};

/// Nodes and edges to import.
pub trait Source: Sync {
    /// The numbers of nodes, edges and chunks, and what data they have.
    fn shape(&self) -> Shape;
    /// The groups of features, which side by side make a row. The first is `x`, which may have no columns.
    fn groups(&self) -> Vec<Features> {
        let Shape { dim, dtype, .. } = self.shape();
        vec![Features { name: Group::DEFAULT.into(), columns: ColumnSet::unnamed(dim), dtype }]
    }
    /// The columns of the edges' attributes.
    fn attributes(&self) -> ColumnSet {
        ColumnSet::unnamed(self.shape().edge_data.attr_dim)
    }
    /// The width of a row of all groups.
    fn row_bytes(&self) -> usize {
        self.groups().iter().map(Features::row_bytes).sum()
    }
    /// A fingerprint that changes whenever the data does, if one is cheap to compute. Without it, a
    /// killed import reads everything again.
    fn identity(&self) -> Option<u64>;
    /// The names of the columns that the times of its rows, and those of its edges, first came from.
    fn time_columns(&self) -> [Option<&str>; 2] {
        [None; 2]
    }

    /// Whether those times came with a time zone.
    fn has_zone(&self) -> bool {
        false
    }

    /// Whether it is of an export, and its type's group `x` had been dropped.
    fn has_dropped_x(&self) -> bool {
        false
    }

    /// If this is an export with rows that were written ahead of the clock, when the last of them became known.
    fn last_row_ahead(&self) -> Option<Time> {
        None
    }

    /// Whether it is a user's own tables, whose options a person has typed. Those of an export count its unit.
    fn is_users_own(&self) -> bool {
        false
    }

    /// If this is an export of a graph with times, the clock that the graph had.
    fn clock(&self) -> Option<Time> {
        None
    }
    /// If this is an export, the removals of its edges that were ahead of the clock.
    fn removals_ahead(&self) -> Vec<RemovalAhead> {
        Vec::new()
    }
    /// Whether it has no table of nodes, so that its nodes are the ends of the edges.
    fn are_nodes_implied(&self) -> bool {
        false
    }
    /// How the nodes' string ids become integers, if they have any.
    fn names(&self) -> Option<&Names> {
        None
    }
    /// Whether the user has said that every id is a string, whatever it looks like.
    fn are_strings_declared(&self) -> bool {
        false
    }
    /// The names of the columns that the edges' ends are read from.
    fn columns_of_ends(&self) -> [&str; 2] {
        ["src", "dst"]
    }
    /// Hands over one chunk's nodes, a run at a time, and stops at the first error.
    fn read_nodes(&self, chunk: usize, each: NodeSink<'_>) -> Result<()>;
    /// Hands over one chunk's edges, a run at a time, and stops at the first error.
    fn read_edges(&self, chunk: usize, each: EdgeSink<'_>) -> Result<()>;
}

/// Formats a node's id for a message: its string id in quotes if it has one, and otherwise the integer.
pub(crate) fn format_id(id: i64, name: Option<&str>) -> String {
    name.map_or_else(|| id.to_string(), |name| format!("{name:?}"))
}

/// Receives a source's nodes, a run at a time.
pub type NodeSink<'a> = &'a mut dyn FnMut(NodeRun<'_>) -> Result<()>;
/// Receives a source's edges, a run at a time.
pub type EdgeSink<'a> = &'a mut dyn FnMut(EdgeRun<'_>) -> Result<()>;

/// The size of a source.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// How many rows the nodes have: one each, unless rows have times.
    pub nodes: u64,
    /// How many edges there are, with repeats.
    pub edges: u64,
    /// How many chunks hold the nodes.
    pub node_chunks: usize,
    /// How many chunks hold the edges.
    pub edge_chunks: usize,
    /// Features in a row of the group `x`.
    pub dim: u32,
    /// The type of each feature.
    pub dtype: Dtype,
    /// What edges have besides their ends.
    pub edge_data: EdgeColumns,
}

/// A group of features.
#[derive(Clone, Debug)]
pub struct Features {
    /// Its name.
    pub name: String,
    /// Its columns.
    pub columns: ColumnSet,
    /// The type of each value.
    pub dtype: Dtype,
}

impl Features {
    /// The width of one row.
    pub fn row_bytes(&self) -> usize {
        self.columns.dim() as usize * self.dtype.bytes()
    }
}

/// Which columns of [`EdgeData`] a source fills.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EdgeColumns {
    /// Whether edges have times. Only then may rows have them too.
    pub time: bool,
    /// Whether an edge may have become known later than its time or, if it has none, than its ends.
    pub known_at: bool,
    /// Whether edges may have been removed. See [`EdgeRun::removed_at`].
    pub removed_at: bool,
    /// Set if the times are timestamps.
    pub time_unit: Option<TimeUnit>,
    /// How many float32 attributes each edge has.
    pub attr_dim: u32,
    /// Whether each edge has an id.
    pub ids: bool,
}

impl Shape {
    /// The width of one row.
    pub fn row_bytes(&self) -> usize {
        self.dim as usize * self.dtype.bytes()
    }
}

/// Some nodes, few enough to hold in memory.
#[derive(Clone, Copy, Debug)]
pub struct NodeRun<'a> {
    /// Where the first one is.
    pub place: Place<'a>,
    /// Their ids.
    pub ids: &'a [i64],
    /// The strings that those stand for, if the source has [names](Source::names). Otherwise it is empty.
    pub strings: &'a [&'a str],
    /// Their rows of all groups, one node after another.
    pub x: &'a [u8],
    /// The time from which each row is valid. Empty if rows have no times.
    pub time: &'a [Time],
    /// Whether each row is marked as its node's first, which orders two rows with the same time. Empty
    /// if the input has no such marks.
    pub is_first: &'a [bool],
    /// Placement hints: for each node, the id of a node in whose partition it should be created, or -1
    /// for none. Empty if the input has no hints.
    pub near: &'a [i64],
    /// The column [`ROW_TIME`] or, if rows have [`KNOWN_AT`], their own times. A null is `Time::MIN`. Empty if the
    /// input has neither.
    pub row_time: &'a [Time],
    /// The same for [`LAST_ACTIVE`].
    pub last_active: &'a [Time],
    /// The same for [`TIME_IF_OLDER`], with `None` for each row that [`WAITS`] does not mark.
    pub waits: &'a [Option<Time>],
}

impl<'a> NodeRun<'a> {
    /// Nodes that have only ids and rows.
    pub fn new(place: Place<'a>, ids: &'a [i64], x: &'a [u8]) -> Self {
        Self {
            place,
            ids,
            strings: &[],
            x,
            time: &[],
            is_first: &[],
            near: &[],
            row_time: &[],
            last_active: &[],
            waits: &[],
        }
    }

    /// Some of its rows.
    fn part(self, rows: Range<usize>) -> Self {
        fn of<'a, T>(column: &'a [T], rows: &Range<usize>) -> &'a [T] {
            column.get(rows.clone()).unwrap_or_default()
        }
        let row_bytes = self.x.len() / self.ids.len();
        Self {
            place: self.place.after(rows.start),
            ids: of(self.ids, &rows),
            strings: of(self.strings, &rows),
            x: &self.x[rows.start * row_bytes..rows.end * row_bytes],
            time: of(self.time, &rows),
            is_first: of(self.is_first, &rows),
            near: of(self.near, &rows),
            row_time: of(self.row_time, &rows),
            last_active: of(self.last_active, &rows),
            waits: of(self.waits, &rows),
        }
    }

    /// The latest `row_time` of a row's node, as far as this row tells.
    pub fn row_time_of(&self, at: usize) -> Time {
        self.row_time.get(at).copied().unwrap_or(self.time_of(at))
    }

    /// See [`NodeRun::waits`].
    pub fn wait_of(&self, at: usize) -> Option<Time> {
        self.waits.get(at).copied().flatten()
    }

    /// When a row's node was last active, as far as this row tells.
    pub fn last_active_of(&self, at: usize) -> Time {
        self.time_of(at).max(self.last_active.get(at).copied().unwrap_or(Time::MIN))
    }

    /// The time from which a row is valid. A row without a time is older than every edge.
    pub fn time_of(&self, at: usize) -> Time {
        self.time.get(at).copied().unwrap_or(Time::MIN)
    }

    /// Orders a node's rows that have the same time: 0 for a row that is marked as the first, else 1.
    pub(crate) fn tie_break(&self, at: usize) -> u8 {
        (self.is_first.get(at) != Some(&true)).into()
    }
}

/// Some edges, few enough to hold in memory.
#[derive(Clone, Copy, Debug)]
pub struct EdgeRun<'a> {
    /// Where the first one is.
    pub place: Place<'a>,
    /// One end of each.
    pub src: &'a [i64],
    /// The other end of each.
    pub dst: &'a [i64],
    /// The strings that `src` and `dst` stand for. Each is empty unless its nodes have [names](Source::names).
    pub strings: [&'a [&'a str]; 2],
    /// Their times, attributes and ids.
    pub data: &'a EdgeData,
    /// Placement hints for `src` and for `dst`: the id of a node in whose partition that end should be
    /// created if it is new, or -1 for none. Empty if the input has no hints.
    pub near: [&'a [i64]; 2],
    /// When each was removed, or [`Time::MAX`]. Empty if the input does not say.
    pub removed_at: &'a [Time],
}

impl EdgeRun<'_> {
    /// Fails if any of them is said to have been removed at a time that has not come yet.
    pub(crate) fn check_removals(&self, rules: &shoal_types::Timed) -> Result<()> {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        let removed = self.removed_at.iter().enumerate().filter(|it| *it.1 < Time::MAX);
        removed.max_by_key(|it| it.1).map_or(Ok(()), |(at, &time)| {
            rules.check_future(time, now).map_err(|problem| {
                let remedy = "Leave it empty for an edge that has not been removed";
                crate::Error::input(
                    self.place.after(at),
                    format!("in {REMOVED_AT}, {problem}"),
                    remedy,
                )
            })
        })
    }

    /// Fails if their relation has a weight, and any of theirs cannot be one.
    pub fn check_weights(&self, relation: &shoal_types::Relation) -> Result<()> {
        let flaw = relation
            .weight
            .as_ref()
            .and_then(|it| it.first_flaw(&self.data.attrs, relation.attr_bytes()));
        flaw.map_or(Ok(()), |(at, problem)| {
            Err(crate::Error::input(self.place.after(at), problem, "Correct it, or drop the edge"))
        })
    }
}
