//! How a record names a node of a graph with types: by one number, which holds both its type and its id.

use shoal_types::mix;
use shoal_workload::Graph;

/// The types of node. They are not in order of their names, and devices have no features of their own.
pub const TYPES: [&str; 3] = ["merchant", "account", "device"];

/// The number that stands for a node in a record.
pub fn node(node_type: usize, id: i64) -> i64 {
    id.wrapping_mul(TYPES.len() as i64) + node_type as i64
}

/// A node's place in [`TYPES`].
pub fn type_of(node: i64) -> usize {
    node as usize % TYPES.len()
}

/// The id by which the service knows a node.
pub fn id_of(node: i64) -> i64 {
    node / TYPES.len() as i64
}

/// A node of its own for each number. Consecutive numbers give the same id in different types.
pub fn newcomer(number: u64) -> i64 {
    let types = TYPES.len() as u64;
    node((number % types) as usize, (mix(number / types) >> 3) as i64)
}

/// The node that stands for a generated one.
pub fn renumbered(graph: &Graph, id: i64) -> i64 {
    newcomer(graph.node(id).map_or(0, |node| node.0))
}
