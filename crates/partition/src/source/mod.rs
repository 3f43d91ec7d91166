//! Where a graph comes from.
//!
//! A source is cut into chunks that can be read in any order, by many threads, and more than once.
//! It checks the form of its data (columns, types, nulls, the width of rows); what the data says
//! (a repeated id, an edge to nowhere) is checked by the import, the same for every source.

mod generated;
mod memory;
mod parquet;

use std::fmt;

use shoal_types::Dtype;

use crate::Result;

pub use self::parquet::Parquet;
pub(crate) use self::parquet::Table;
pub use generated::Generated;
pub use memory::Memory;

/// Nodes and edges to import.
pub trait Source: Sync {
    /// How much there is.
    fn shape(&self) -> Shape;
    /// A number that is the same only while the data is, if there is a cheap one. Without it, a
    /// killed import reads everything again.
    fn identity(&self) -> Option<u64>;
    /// Hands over one chunk's nodes, a run at a time, and stops at the first error.
    fn read_nodes(
        &self,
        chunk: usize,
        each: &mut dyn FnMut(NodeRun<'_>) -> Result<()>,
    ) -> Result<()>;
    /// Hands over one chunk's edges, a run at a time, and stops at the first error.
    fn read_edges(
        &self,
        chunk: usize,
        each: &mut dyn FnMut(EdgeRun<'_>) -> Result<()>,
    ) -> Result<()>;
}

/// The size of a source.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// How many nodes there are.
    pub nodes: u64,
    /// How many edges there are, with repeats.
    pub edges: u64,
    /// How many chunks hold the nodes.
    pub node_chunks: usize,
    /// How many chunks hold the edges.
    pub edge_chunks: usize,
    /// Features in a row.
    pub dim: u32,
    /// The type of each feature.
    pub dtype: Dtype,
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
    /// Their rows, one after another.
    pub x: &'a [u8],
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
}

/// A row of the input, as an error names it.
#[derive(Clone, Copy, Debug)]
pub struct Place<'a> {
    /// The file's name.
    pub file: &'a str,
    /// Counted from zero, as pandas and pyarrow do.
    pub row: u64,
}

impl Place<'_> {
    /// The place this many rows further on.
    #[must_use]
    pub fn after(self, rows: usize) -> Self {
        Self { row: self.row + rows as u64, ..self }
    }
}

impl fmt::Display for Place<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, row {}", self.file, self.row)
    }
}
