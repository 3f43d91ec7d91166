//! Streams of writes: new edges of the graph's own distribution, rewritten rows and new nodes.
//!
//! A write is a pure function of the graph, its stream and its number, so a log of acknowledgements
//! is a log of everything written. A write may use the nodes that earlier writes of its own stream
//! created, and no others. So a stream has one write in flight, streams need not know of each other,
//! and a writer that wants more in flight runs more streams.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};

use crate::graph::Key;
use crate::random::{Random, derive};
use crate::{Graph, Node, Version};

/// What one write holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteMix {
    /// New edges.
    pub edges: u32,
    /// Rewritten rows, taken from the ends of those edges: fewer if they have too few distinct ends.
    pub rows: u32,
    /// New nodes. Each gets one edge in this write, and as many nodes from earlier writes get
    /// another.
    pub new_nodes: u32,
    /// Whether every second edge goes to the graph's busiest node.
    pub half_to_hub: bool,
}

impl WriteMix {
    /// The reference proportions: for every 2,000 edges, 200 rewritten rows and 10 new nodes.
    pub fn with_edges(edges: u32) -> Self {
        Self { edges, rows: edges.div_ceil(10), new_nodes: edges.div_ceil(200), half_to_hub: false }
    }
}

/// An endless sequence of writes, each to be acknowledged before the next is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    /// Any number that no other stream into the same cluster has had.
    pub name: u64,
    /// What each write holds.
    pub mix: WriteMix,
}

/// One write of a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    /// The ids at one end of the edges.
    pub src: Vec<i64>,
    /// The ids at the other.
    pub dst: Vec<i64>,
    /// The nodes that get a row, each once: the new ones first.
    pub ids: Vec<i64>,
    /// The version of those rows.
    pub version: Version,
    /// The write's key, by which it is applied once however often it is sent.
    pub key: String,
}

impl Write {
    /// The rows of `ids`, one after another.
    pub fn rows(&self, graph: &Graph) -> Vec<u8> {
        graph.rows_at(&self.ids, self.version)
    }
}

impl Stream {
    /// This stream's write with this number, counted from zero.
    pub fn write(&self, graph: &Graph, number: u64) -> Write {
        let key = derive(Key::Writes.of(graph.spec()), self.name);
        let mut random = Random::new(key, number);
        let version = Version(random.bits() | 1);
        let new_nodes = u64::from(self.mix.new_nodes);
        let newcomer = |ordinal: u64| Node(derive(!key, ordinal) >> 2 | 1 << 62);
        let born = number * new_nodes..(number + 1) * new_nodes;
        let hub = graph.hub(u64::MAX);

        let (mut src, mut dst) = (Vec::new(), Vec::new());
        for place in 0..u64::from(self.mix.edges) {
            let (payer, payee) = if place < 2 * new_nodes {
                let ordinal =
                    if place < new_nodes { born.start + place } else { random.below(born.end) };
                (newcomer(ordinal), graph.draw_payee(newcomer(ordinal), &mut random))
            } else {
                graph.draw_edge(&mut random)
            };
            src.push(graph.id(payer));
            dst.push(graph.id(if self.mix.half_to_hub && place % 2 == 1 { hub } else { payee }));
        }

        let mut ids: Vec<i64> = born.map(|ordinal| graph.id(newcomer(ordinal))).collect();
        let mut taken: HashSet<i64> = ids.iter().copied().collect();
        let ends = src.iter().zip(&dst).flat_map(|(&src, &dst)| [src, dst]);
        ids.extend(ends.filter(|&id| taken.insert(id)).take(self.mix.rows as usize));
        Write { src, dst, ids, version, key: format!("workload:{:x}:{number}", self.name) }
    }
}
