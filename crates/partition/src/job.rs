//! What every worker of an import knows from the start: the input, the options, and how the work is divided.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use shoal_types::Schema;

use crate::outline::Outline;
use crate::shards::Shards;
use crate::source::{EdgeRun, Input, Names, NodeRun, Source, Table};
use crate::{Error, Options, Partitioner, Result};

/// Change this with the meaning of any stage or the format of any temporary file.
const VERSION: u32 = 10;
/// A table is read in this many slices or more, if it has that many chunks.
const MIN_SLICES: usize = 64;

/// An import whose input has been opened, and not yet read.
pub struct Job<'a> {
    pub(crate) outline: Outline<'a>,
    pub(crate) options: &'a Options,
    pub(crate) shards: Shards,
    /// The tables of nodes and of further features, type after type.
    pub(crate) row_tables: Vec<RowTable<'a>>,
    /// The user's table of each node's partition, if there is one.
    pub(crate) assignment: Option<Table>,
}

/// A table of the input that has rows for the nodes of one type.
#[derive(Clone, Copy)]
pub(crate) struct RowTable<'a> {
    pub source: &'a dyn Source,
    pub node_type: usize,
    /// Whether it is the type's first table, which says which nodes there are.
    pub is_first: bool,
    /// Whether it stands for the ends of the type's edges. Each shard then has one slice of it.
    pub is_implied: bool,
}

/// How a table is read. A *slice* is a range of its chunks, which one task reads in order.
#[derive(Clone, Copy)]
pub(crate) struct Slices {
    chunks: usize,
    count: usize,
}

impl Slices {
    pub fn all(self) -> Range<u32> {
        0..self.count as u32
    }

    pub fn chunks(self, slice: u32) -> Range<usize> {
        let start = |slice: u32| slice as usize * self.chunks / self.count;
        start(slice)..start(slice + 1)
    }
}

impl<'a> Job<'a> {
    /// Fails if the options or the input's columns are wrong.
    pub fn new(input: impl Into<Input<'a>>, partitions: u32, options: &'a Options) -> Result<Self> {
        let input = input.into();
        if !(1..=Schema::MAX_PARTITIONS).contains(&partitions) {
            let problem = format!("{partitions} is not from 1 to {}", Schema::MAX_PARTITIONS);
            return Err(Error::input("--partitions", problem, "Choose a number in that range"));
        }
        let has_implied_nodes = input.relations.iter().any(|it| {
            let mut ends = input.ends_of(it).into_iter().flatten();
            it.edges.shape().edges > 0
                && ends.any(|at| input.node_types[at].nodes.are_nodes_implied())
        });
        if input.size()[0] == 0 && !has_implied_nodes && !options.may_be_empty {
            let remedy = "Give at least one node or edge, or ask for an empty graph with --empty";
            return Err(Error::input("the nodes", "there are no rows", remedy));
        }
        let mut row_tables = Vec::new();
        for (node_type, of_type) in input.node_types.iter().enumerate() {
            let table = |(at, source)| {
                let (is_first, is_implied) =
                    (at == 0, at == 0 && of_type.nodes.are_nodes_implied());
                RowTable { source, node_type, is_first, is_implied }
            };
            row_tables.extend(of_type.sources().enumerate().map(table));
        }
        let (shards, outline) =
            (Shards::new(input.size()), Outline::new(input, partitions, options)?);
        let assignment = match &options.partitioner {
            Partitioner::Given(name) => Some(open_assignment(name, &outline.input)?),
            Partitioner::Locality | Partitioner::Hash => None,
        };
        Ok(Self { outline, options, shards, row_tables, assignment })
    }

    /// A digest of the release, the options and the input's names, sizes and dates. Two jobs that agree on it
    /// can use each other's temporary files. It is `None` for an input that only this process has.
    pub fn identity(&self) -> Option<u64> {
        let Options { may_be_mirrored, partitioner, balanced, batch_edges, .. } = self.options;
        let all = (
            (env!("CARGO_PKG_VERSION"), VERSION),
            (self.outline.input.identity()?, self.assignment.as_ref().map(Table::identity)),
            (&self.outline.schema, may_be_mirrored, partitioner, balanced, batch_edges),
        );
        Some(xxh3_64(format!("{all:?}").as_bytes()))
    }

    /// About the least disk that the temporary files of all workers need together.
    pub fn least_scratch_bytes(&self) -> u64 {
        let [rows, edges] = self.outline.input.size();
        48 * rows + if self.has_plain_lists() { 22 * edges } else { 28 * edges }
    }

    pub(crate) fn partitions(&self) -> usize {
        self.outline.schema.partitions as usize
    }

    pub(crate) fn types(&self) -> usize {
        self.outline.input.node_types.len()
    }

    /// Whether a type's nodes are the ends of its edges.
    pub(crate) fn is_implied(&self, node_type: usize) -> bool {
        self.outline.input.node_types[node_type].nodes.are_nodes_implied()
    }

    /// It is `None` for a type with integer ids.
    pub(crate) fn names_of(&self, node_type: usize) -> Option<&'a Names> {
        self.outline.input.node_types[node_type].nodes.names()
    }

    pub(crate) fn is_timed(&self) -> bool {
        self.outline.schema.timed.is_some()
    }

    /// Whether the lists that the partitioner reads are the graph's own. They hold no times, attributes, ids or
    /// relations, so a graph that has any reads its edges a second time.
    pub(crate) fn has_plain_lists(&self) -> bool {
        !self.outline.schema.is_typed() && !self.outline.schema.has_edge_data()
    }

    pub(crate) fn slices(&self, chunks: usize) -> Slices {
        Slices { chunks, count: chunks.min(self.shards.count().max(MIN_SLICES)) }
    }

    pub(crate) fn row_slices(&self, table: usize) -> Slices {
        let RowTable { source, is_implied, .. } = self.row_tables[table];
        self.slices(if is_implied { self.shards.count() } else { source.shape().node_chunks })
    }

    pub(crate) fn edge_slices(&self, relation: usize) -> Slices {
        self.slices(self.outline.input.relations[relation].edges.shape().edge_chunks)
    }

    /// Reads a slice of a table of rows that is not implied. An error names the type.
    pub(crate) fn read_rows(
        &self,
        table: usize,
        slice: u32,
        mut each: impl FnMut(NodeRun<'_>) -> Result<()>,
    ) -> Result<()> {
        let RowTable { source, node_type, .. } = self.row_tables[table];
        let mut chunks = self.row_slices(table).chunks(slice);
        let read = chunks.try_for_each(|chunk| source.read_nodes(chunk, &mut each));
        read.map_err(|error| self.outline.input.node_types[node_type].blame(error))
    }

    /// Reads a slice of a table of edges. An error names the relation.
    pub(crate) fn read_edges(
        &self,
        relation: usize,
        slice: u32,
        mut each: impl FnMut(EdgeRun<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut chunks = self.edge_slices(relation).chunks(slice);
        let relation = &self.outline.input.relations[relation];
        let read = chunks.try_for_each(|chunk| relation.edges.read_edges(chunk, &mut each));
        read.map_err(|error| relation.blame(error))
    }
}

fn open_assignment(name: &str, input: &Input<'_>) -> Result<Table> {
    let mut table = Table::open(name, "id")?;
    for column in ["id", "partition"] {
        table.require(column, "An assignment needs the columns id and partition")?;
    }
    if input.is_typed() {
        table.require("type", "With types, an assignment needs each node's in the column type")?;
    }
    Ok(table)
}
