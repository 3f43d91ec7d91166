//! The typed variant of a generated graph, as a source for each type and each relation.

use std::ops::Range;

use rayon::prelude::*;
use shoal_graph::EdgeData;
use shoal_partition::Result;
use shoal_partition::source::{
    EdgeColumns, EdgeRun, EdgeSink, Input, NodeRun, NodeSink, Place, Shape, Source,
};
use shoal_types::Dtype;
use shoal_workload::{Typed, Version};
use xxhash_rust::xxh3::xxh3_64;

/// The nodes in a chunk, or the edges of the plain graph that it stands for.
const CHUNK: u64 = 1 << 14;

/// The nodes and edges of a [`Typed`] graph.
pub struct GeneratedWithTypes([Table; 3]);

/// The type and the relation that have one place in the graph's lists.
struct Table {
    graph: Typed,
    place: usize,
    edges: u64,
}

fn chunk(number: usize, all: Range<u64>) -> Range<u64> {
    let first = all.start + number as u64 * CHUNK;
    first..all.end.min(first + CHUNK)
}

impl GeneratedWithTypes {
    /// Generates every edge once, to count those of each relation.
    pub fn new(graph: &Typed) -> Self {
        let all = graph.0.spec().edges;
        let count = |number| graph.edges(chunk(number, 0..all)).map(|it| it.0.len() as u64);
        let counts: Vec<_> = (0..all.div_ceil(CHUNK) as usize).into_par_iter().map(count).collect();
        let edges = |place: usize| counts.iter().map(|it| it[place]).sum();
        Self([0, 1, 2].map(|place| Table { graph: graph.clone(), place, edges: edges(place) }))
    }

    /// What to import.
    pub fn input(&self) -> Input<'_> {
        self.0.iter().fold(Input::default(), |input, table| {
            let (name, key) = (Typed::TYPES[table.place], Typed::RELATIONS[table.place]);
            input.with_nodes(name, table).with_edges(key, table)
        })
    }
}

impl Source for Table {
    fn shape(&self) -> Shape {
        let numbers = self.graph.numbers(self.place);
        let nodes = numbers.end - numbers.start;
        Shape {
            nodes,
            edges: self.edges,
            node_chunks: nodes.div_ceil(CHUNK) as usize,
            edge_chunks: self.graph.0.spec().edges.div_ceil(CHUNK) as usize,
            dim: self.graph.dim(self.place),
            dtype: Dtype::Float32,
            edge_data: EdgeColumns::default(),
        }
    }

    fn identity(&self) -> Option<u64> {
        Some(xxh3_64(format!("{:?} {}", self.graph.0.spec(), self.place).as_bytes()))
    }

    fn read_nodes(&self, number: usize, each: NodeSink<'_>) -> Result<()> {
        let ids = &self.graph.ids(chunk(number, self.graph.numbers(self.place)));
        let x = &self.graph.rows(self.place, ids, Version::IMPORTED);
        let place = Place::new("generated nodes", number as u64 * CHUNK);
        each(NodeRun::new(place, ids, x))
    }

    fn read_edges(&self, number: usize, each: EdgeSink<'_>) -> Result<()> {
        let (src, dst) = &self.graph.edges(chunk(number, 0..self.graph.0.spec().edges))[self.place];
        let place = Place::new("generated edges", number as u64 * CHUNK);
        each(EdgeRun { place, src, dst, data: &EdgeData::default(), near: [&[]; 2] })
    }
}
