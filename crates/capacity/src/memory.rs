//! What a server holds, by the sizes in `docs/storage.md`.

use serde::Serialize;

use crate::Scenario;

/// A stored row has an id and a checksum, and is padded.
const ROW_HEAD_BYTES: f64 = 12.0;
const ROW_ALIGNMENT_BYTES: f64 = 16.0;
/// In the directory, the table of nodes, and what is kept of each in memory.
const NODE_BYTES: f64 = 77.0;
const ENTRY_BYTES: f64 = 4.6;
/// What was written since the last fold, as a share of the nodes and lists, in a large partition.
const UNFOLDED: f64 = 1.0 / 16.0;
/// Nodes that writes create, for each edge that they add.
const NODES_AN_EDGE: f64 = 1.0 / 200.0;
/// A server needs room for a fourth replica, so that it can stand in for a dead one.
const SPARE: f64 = 4.0 / 3.0;
const DAY_S: f64 = 86_400.0;

/// One server's memory.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Memory {
    /// Its replicas, as imported.
    pub replicas_bytes: f64,
    /// With room to stand in for a dead server.
    pub needed_bytes: f64,
    /// What new edges and nodes add to that.
    pub growth_bytes_per_day: f64,
    /// Until it no longer fits: zero if it never did, and `None` if it always will.
    pub days_until_full: Option<f64>,
}

impl Memory {
    pub(crate) fn of(scenario: &Scenario) -> Self {
        let Scenario { graph, load, server_memory_bytes, .. } = *scenario;
        let row_bytes =
            ((graph.row_bytes + ROW_HEAD_BYTES) / ROW_ALIGNMENT_BYTES).ceil() * ROW_ALIGNMENT_BYTES;
        let held = |nodes: f64, edges: f64| {
            let structure = nodes * NODE_BYTES + 2.0 * edges * ENTRY_BYTES;
            scenario.share_held() * (nodes * row_bytes + structure * (1.0 + UNFOLDED))
        };
        let replicas_bytes = held(graph.nodes, graph.edges);
        let needed_bytes = SPARE * replicas_bytes;
        let edges_per_day = load.edges_per_s * DAY_S;
        let growth_bytes_per_day = SPARE * held(edges_per_day * NODES_AN_EDGE, edges_per_day);
        let room_bytes = server_memory_bytes - needed_bytes;
        let days_until_full = if room_bytes < 0.0 {
            Some(0.0)
        } else {
            (edges_per_day > 0.0).then(|| room_bytes / growth_bytes_per_day)
        };
        Self { replicas_bytes, needed_bytes, growth_bytes_per_day, days_until_full }
    }
}
