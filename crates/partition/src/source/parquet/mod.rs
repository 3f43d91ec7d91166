//! Nodes and edges in Parquet files, here or on an object store.
//!
//! `files` finds and fetches them, `table` reads a set of them as one table whose chunks are the
//! row groups, and `columns` takes ids and rows out of the many forms in which writers leave them.

mod columns;
mod files;
mod table;

use shoal_types::Dtype;
use shoal_types::mix;

use super::{EdgeRun, NodeRun, Shape, Source};
use crate::{Error, Result};

pub(crate) use table::Table;

/// About how much is decoded at a time.
const RUN_BYTES: usize = 1 << 20;

/// A table of nodes, with the columns `id` and `x`, and one of edges, with `src` and `dst`.
pub struct Parquet {
    nodes: Table,
    edges: Table,
    dim: u32,
    dtype: Dtype,
}

impl Parquet {
    /// Each is a file or a folder, as a path or as a URL such as `s3://bucket/nodes`.
    pub fn open(nodes: &str, edges: &str) -> Result<Self> {
        Self::open_any(Some(nodes), Some(edges))
    }

    /// As [`Parquet::open`], where a table that is left out is empty. With no nodes, `dim` is zero.
    pub fn open_any(nodes: Option<&str>, edges: Option<&str>) -> Result<Self> {
        let open = |at: Option<&str>, names| {
            at.map_or(Ok(Table::empty(names)), |at| Table::open(at, names))
        };
        let (name, nodes, edges) = (nodes, open(nodes, ["id", "x"])?, open(edges, ["src", "dst"])?);
        // A plain list's type does not give its length, so the first row sets it for all.
        let (dim, dtype) = match (nodes.first_row()?, name) {
            (Some((place, [_, x])), _) => columns::shape_of_first_row(&x, place)?,
            (None, Some(name)) => {
                return Err(Error::input(name, "there are no nodes", "Give at least one"));
            }
            (None, None) => (0, Dtype::Float32),
        };
        Ok(Self { nodes, edges, dim, dtype })
    }
}

impl Source for Parquet {
    fn shape(&self) -> Shape {
        Shape {
            nodes: self.nodes.rows(),
            edges: self.edges.rows(),
            node_chunks: self.nodes.chunks(),
            edge_chunks: self.edges.chunks(),
            dim: self.dim,
            dtype: self.dtype,
        }
    }

    fn identity(&self) -> Option<u64> {
        Some(mix(self.nodes.identity()) ^ self.edges.identity())
    }

    fn read_nodes(
        &self,
        chunk: usize,
        each: &mut dyn FnMut(NodeRun<'_>) -> Result<()>,
    ) -> Result<()> {
        let run_rows = RUN_BYTES.div_ceil(self.shape().row_bytes() + 8);
        self.nodes.read(chunk, run_rows, |place, [ids, x]| {
            let ids = columns::integers(&ids, "id", place)?;
            let x = columns::rows(&x, self.dim, self.dtype, place)?;
            each(NodeRun { place, ids: &ids, x: &x })
        })
    }

    fn read_edges(
        &self,
        chunk: usize,
        each: &mut dyn FnMut(EdgeRun<'_>) -> Result<()>,
    ) -> Result<()> {
        self.edges.read_integers(chunk, |place, src, dst| each(EdgeRun { place, src, dst }))
    }
}
