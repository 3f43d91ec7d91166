//! Presents a generated graph as a source that can be imported.
//!
//! The graph is made as the importer reads it, so it needs no room for files. This is a crate of its own
//! so that the partitioner does not depend on the generators, nor the generators on the service.

mod typed;

use std::ops::Range;

use rayon::prelude::*;
use shoal_graph::EdgeData;
use shoal_partition::Result;
use shoal_partition::source::{
    EdgeColumns, EdgeRun, EdgeSink, NodeRun, NodeSink, Place, Shape, Source,
};
use shoal_types::Dtype;
use shoal_workload::{Graph, Node, Timeline};
use xxhash_rust::xxh3::xxh3_64;

pub use typed::GeneratedWithTypes;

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
            edge_data: EdgeColumns::default(),
        }
    }

    fn identity(&self) -> Option<u64> {
        Some(xxh3_64(format!("{:?}", self.0.spec()).as_bytes()))
    }

    fn read_nodes(&self, chunk: usize, each: NodeSink<'_>) -> Result<()> {
        let rows = range(chunk, self.chunk_nodes(), self.0.spec().nodes);
        let place = Place::new("generated nodes", rows.start);
        let ids: Vec<i64> = self.0.node_ids(rows).collect();
        each(NodeRun {
            place,
            ids: &ids,
            x: &self.0.rows(&ids),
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
        let rows = range(chunk, CHUNK_EDGES, self.0.spec().edges);
        let place = Place::new("generated edges", rows.start);
        let (src, dst): (Vec<i64>, Vec<i64>) = self.0.edge_ids(rows).unzip();
        each(EdgeRun {
            place,
            src: &src,
            dst: &dst,
            data: &EdgeData::default(),
            strings: [&[]; 2],
            near: [&[]; 2],
            removed_at: &[],
        })
    }
}

/// A generated source whose rows are rounded to another type of float.
pub struct Rounded(pub Box<dyn Source>, pub Dtype);

impl Source for Rounded {
    fn shape(&self) -> Shape {
        Shape { dtype: self.1, ..self.0.shape() }
    }

    fn identity(&self) -> Option<u64> {
        Some(self.0.identity()? ^ self.1 as u64)
    }

    fn read_nodes(&self, chunk: usize, each: NodeSink<'_>) -> Result<()> {
        self.0.read_nodes(chunk, &mut |run| {
            each(NodeRun { x: &Dtype::Float32.converted(run.x.to_vec(), self.1), ..run })
        })
    }

    fn read_edges(&self, chunk: usize, each: EdgeSink<'_>) -> Result<()> {
        self.0.read_edges(chunk, each)
    }
}

/// A generated graph whose edges and rows have times.
#[derive(Clone, Debug)]
pub struct GeneratedWithTimes {
    plain: Generated,
    timeline: Timeline,
    /// The chunks that follow the first rows. Each is a day, and some of the nodes that get a new row on it.
    rewritten: Vec<(u64, Vec<Node>)>,
}

impl GeneratedWithTimes {
    /// Lists the nodes that are rewritten on each day, which takes 24 bytes for each node of the graph.
    pub fn new(graph: Graph, timeline: Timeline) -> Self {
        let plain = Generated(graph);
        let chunks = |day| {
            let nodes = timeline.rewritten_on(&plain.0, day);
            Vec::from_iter(nodes.chunks(plain.chunk_nodes() as usize).map(|it| (day, it.to_vec())))
        };
        let rewritten = (0..timeline.days).into_par_iter().flat_map_iter(chunks).collect();
        Self { plain, timeline, rewritten }
    }
}

impl Source for GeneratedWithTimes {
    fn shape(&self) -> Shape {
        let plain = self.plain.shape();
        Shape {
            nodes: plain.nodes + self.rewritten.iter().map(|it| it.1.len() as u64).sum::<u64>(),
            node_chunks: plain.node_chunks + self.rewritten.len(),
            edge_data: EdgeColumns {
                removed_at: false,
                known_at: false,
                time: true,
                time_unit: None,
                attr_dim: self.timeline.attr_dim,
                ids: self.timeline.edge_ids,
            },
            ..plain
        }
    }

    fn identity(&self) -> Option<u64> {
        Some(self.plain.identity()? ^ xxh3_64(format!("{:?}", self.timeline).as_bytes()))
    }

    fn read_nodes(&self, chunk: usize, each: NodeSink<'_>) -> Result<()> {
        let Some(later) = chunk.checked_sub(self.plain.shape().node_chunks) else {
            let mut first =
                |run: NodeRun<'_>| each(NodeRun { time: &vec![0; run.ids.len()], ..run });
            return self.plain.read_nodes(chunk, &mut first);
        };
        let (day, nodes) = &self.rewritten[later];
        let rows = self.timeline.new_rows(&self.plain.0, *day, nodes);
        let place = Place::new("generated rows", 0);
        each(NodeRun {
            place,
            ids: &rows.ids,
            x: &rows.x,
            time: &rows.time,
            is_first: &[],
            strings: &[],
            near: &[],
            row_time: &[],
            last_active: &[],
            waits: &[],
        })
    }

    fn read_edges(&self, chunk: usize, each: EdgeSink<'_>) -> Result<()> {
        let graph = &self.plain.0;
        let made = self.timeline.edge_data(graph, range(chunk, CHUNK_EDGES, graph.spec().edges));
        let data =
            EdgeData { times: made.time, attrs: made.attr, ids: made.e_id, known_at: Vec::new() };
        self.plain.read_edges(chunk, &mut |run| each(EdgeRun { data: &data, ..run }))
    }
}
