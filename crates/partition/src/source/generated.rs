//! A generated graph, made as it is read, so that it needs no room for files.

use std::ops::Range;

use shoal_types::Dtype;
use shoal_workload::Graph;
use xxhash_rust::xxh3::xxh3_64;

use super::{EdgeRun, NodeRun, Place, Shape, Source};
use crate::Result;

const CHUNK_EDGES: u64 = 1 << 14;
const CHUNK_BYTES: u64 = 1 << 20;

/// The nodes and edges that `shoal generate` would write.
#[derive(Clone, Debug)]
pub struct Generated(pub Graph);

impl Generated {
    fn chunk_nodes(&self) -> u64 {
        CHUNK_BYTES.div_ceil(self.0.spec().row_bytes() as u64 + 8)
    }
}

fn range(chunk: usize, size: u64, total: u64) -> Range<u64> {
    chunk as u64 * size..total.min((chunk as u64 + 1) * size)
}

impl Source for Generated {
    fn shape(&self) -> Shape {
        let spec = self.0.spec();
        Shape {
            nodes: spec.nodes,
            edges: spec.edges,
            node_chunks: spec.nodes.div_ceil(self.chunk_nodes()) as usize,
            edge_chunks: spec.edges.div_ceil(CHUNK_EDGES) as usize,
            dim: spec.dim,
            dtype: Dtype::Float32,
        }
    }

    fn identity(&self) -> Option<u64> {
        Some(xxh3_64(format!("{:?}", self.0.spec()).as_bytes()))
    }

    fn read_nodes(
        &self,
        chunk: usize,
        each: &mut dyn FnMut(NodeRun<'_>) -> Result<()>,
    ) -> Result<()> {
        let rows = range(chunk, self.chunk_nodes(), self.0.spec().nodes);
        let place = Place { file: "generated nodes", row: rows.start };
        let ids: Vec<i64> = self.0.node_ids(rows).collect();
        each(NodeRun { place, ids: &ids, x: &self.0.rows(&ids) })
    }

    fn read_edges(
        &self,
        chunk: usize,
        each: &mut dyn FnMut(EdgeRun<'_>) -> Result<()>,
    ) -> Result<()> {
        let rows = range(chunk, CHUNK_EDGES, self.0.spec().edges);
        let place = Place { file: "generated edges", row: rows.start };
        let (src, dst): (Vec<i64>, Vec<i64>) = self.0.edge_ids(rows).unzip();
        each(EdgeRun { place, src: &src, dst: &dst })
    }
}
