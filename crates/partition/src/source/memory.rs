//! A graph that a program already holds.

use std::ops::Range;

use shoal_graph::EdgeData;
use shoal_types::{Dtype, Time};

use super::{EdgeColumns, EdgeRun, EdgeSink, NodeRun, NodeSink, Place, Shape, Source};
use crate::{Error, Result};

const CHUNK: usize = 1 << 14;

/// Nodes and edges in memory.
#[derive(Clone, Debug)]
pub struct Memory {
    /// Each node's id.
    pub ids: Vec<i64>,
    /// Each node's row, one after another.
    pub x: Vec<u8>,
    /// Features in a row.
    pub dim: u32,
    /// The type of each feature.
    pub dtype: Dtype,
    /// One end of each edge.
    pub src: Vec<i64>,
    /// The other end of each edge.
    pub dst: Vec<i64>,
}

fn range(chunk: usize, len: usize) -> Range<usize> {
    chunk * CHUNK..len.min((chunk + 1) * CHUNK)
}

impl Source for Memory {
    fn shape(&self) -> Shape {
        Shape {
            nodes: self.ids.len() as u64,
            edges: self.src.len() as u64,
            node_chunks: self.ids.len().div_ceil(CHUNK),
            edge_chunks: self.src.len().max(self.dst.len()).div_ceil(CHUNK),
            dim: self.dim,
            dtype: self.dtype,
            edge_data: EdgeColumns::default(),
        }
    }

    fn identity(&self) -> Option<u64> {
        None
    }

    fn read_nodes(&self, chunk: usize, each: NodeSink<'_>) -> Result<()> {
        let (rows, row_bytes) = (range(chunk, self.ids.len()), self.shape().row_bytes());
        if self.x.len() != self.ids.len() * row_bytes {
            let problem = format!("x has {} bytes for {} ids", self.x.len(), self.ids.len());
            return Err(Error::input("nodes", problem, "Give one row for each id"));
        }
        each(NodeRun {
            place: Place::new("nodes", rows.start as u64),
            x: &self.x[rows.start * row_bytes..rows.end * row_bytes],
            ids: &self.ids[rows],
            time: &[],
            is_first: &[],
            strings: &[],
            near: &[],
            row_time: &[],
            last_active: &[],
            waits: &[],
        })
    }

    fn read_edges(&self, chunk: usize, each: EdgeSink<'_>) -> Result<()> {
        if self.src.len() != self.dst.len() {
            let problem = format!("src has {} ids and dst {}", self.src.len(), self.dst.len());
            return Err(Error::input("edges", problem, "Give both ends of each edge"));
        }
        let rows = range(chunk, self.src.len());
        let place = Place::new("edges", rows.start as u64);
        each(EdgeRun {
            removed_at: &[],
            place,
            src: &self.src[rows.clone()],
            dst: &self.dst[rows],
            data: &EdgeData::default(),
            strings: [&[]; 2],
            near: [&[]; 2],
        })
    }
}

/// Nodes and edges in memory, with times or edge data.
#[derive(Clone, Debug)]
pub struct MemoryWithData {
    /// The rows and the edges' ends.
    pub graph: Memory,
    /// Which columns `edges` has.
    pub columns: EdgeColumns,
    /// One value in each of those columns for each edge.
    pub edges: EdgeData,
    /// The time from which each row is valid. Empty if rows have no times.
    pub row_times: Vec<Time>,
}

impl Source for MemoryWithData {
    fn shape(&self) -> Shape {
        Shape { edge_data: self.columns, ..self.graph.shape() }
    }

    fn identity(&self) -> Option<u64> {
        None
    }

    fn read_nodes(&self, chunk: usize, each: NodeSink<'_>) -> Result<()> {
        let time = stretch(&self.row_times, range(chunk, self.graph.ids.len()), 1);
        self.graph.read_nodes(chunk, &mut |run| each(NodeRun { time, ..run }))
    }

    fn read_edges(&self, chunk: usize, each: EdgeSink<'_>) -> Result<()> {
        let rows = || range(chunk, self.graph.src.len());
        let attr_bytes = self.columns.attr_dim as usize * size_of::<f32>();
        let data = EdgeData {
            times: stretch(&self.edges.times, rows(), 1).to_vec(),
            known_at: stretch(&self.edges.known_at, rows(), 1).to_vec(),
            attrs: stretch(&self.edges.attrs, rows(), attr_bytes).to_vec(),
            ids: stretch(&self.edges.ids, rows(), 1).to_vec(),
        };
        self.graph.read_edges(chunk, &mut |run| each(EdgeRun { data: &data, ..run }))
    }
}

/// The values of some rows of a column, or nothing if the column does not reach that far.
fn stretch<T>(column: &[T], rows: Range<usize>, width: usize) -> &[T] {
    column.get(rows.start * width..rows.end * width).unwrap_or_default()
}
