//! How many partitions the import would make, and how many copies of them the servers would hold.

use serde::Serialize;
use shoal_types::sizing;

use crate::Scenario;

/// The layout just after the import.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Layout {
    /// How many partitions there are.
    pub partitions: u32,
    /// The replicas of each, readers included.
    pub copies: f64,
    /// The share of the graph that each server holds, readers included.
    pub share_held: f64,
}

impl Layout {
    pub(crate) fn of(scenario: &Scenario) -> Self {
        let Scenario { graph, servers, .. } = scenario;
        let memory = if scenario.takes_readers { scenario.server_memory_bytes as u64 } else { 0 };
        let [nodes, row_bytes, edges, edge_data_bytes] =
            [graph.nodes, graph.row_bytes, graph.edges, graph.edge_data_bytes].map(|it| it as u64);
        let bytes = sizing::graph_bytes((nodes, row_bytes), (edges, edge_data_bytes));
        let partitions = match graph.timed {
            true => sizing::default_timed_partitions(servers.count, memory, bytes),
            false => sizing::default_partitions(servers.count, memory, bytes),
        };
        let places = sizing::places(memory, bytes / u64::from(partitions)).min(partitions);
        let share_held = scenario.share_held().max(f64::from(places) / f64::from(partitions));
        Self { partitions, copies: share_held * f64::from(servers.count), share_held }
    }
}
