//! Estimates what the history of a graph with times takes, and how fast batches can read it if it is on disk.

use serde::Serialize;
use shoal_graph::{History as RowHistory, ListHistory};

use crate::memory::{SPARE, node_bytes};
use crate::speed::USABLE;
use crate::{Batch, Estimate, Scenario};

const DAY_S: f64 = 86_400.0;
/// The days that are modelled for a graph without a window.
const DAYS_WITHOUT_WINDOW: f64 = 180.0;
/// In the benchmark's graph, this share of the nodes gets this share of the new rows.
const BUSY: (f64, f64) = (0.02, 0.4);
/// What parity and checksums add to a file.
const COMPANIONS: f64 = 1.025;
/// For each node of a batch whose seeds have shuffled times, the distinct rows and the distinct pages of lists.
const ROWS_A_NODE: f64 = 1.0;
const PAGES_A_NODE: f64 = 0.8;
/// A row or a page shares the read of another that begins within about this many bytes.
const NEAR_BYTES: f64 = 12e3;
/// A server's CPU time for one small read.
const DISK_READ_S: f64 = 6e-6;

/// How a history is written and read, and the disks that keep it. The times are taken to be milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct Past {
    /// New rows a second.
    pub rows_per_s: f64,
    /// The graph's `--row-step`, in seconds.
    pub step_s: f64,
    /// How far back from its own time a seed looks, if not to the start of the history.
    pub time_window_days: Option<f64>,
    /// The small random reads a second that one server's disks can do.
    pub disk_reads_per_s: f64,
}

/// The history on one server, with room to take over a replica from a dead server.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct History {
    /// The versions of rows that the whole graph gains in a day.
    pub versions_per_day: f64,
    /// The days for which the figures below hold: the window, or else 180.
    pub days: f64,
    /// The files of the rows.
    pub row_disk_bytes: f64,
    /// The files of the lists.
    pub list_disk_bytes: f64,
    /// The memory for the nodes, the newest rows, the indexes and the reserve, with none for the history itself.
    pub least_memory_bytes: f64,
    /// The further memory with which `time_slice` needs no random reads.
    pub slice_bytes: f64,
    /// The reads for a batch whose seeds have shuffled times.
    pub shuffled_reads: f64,
    /// The batches a second of that kind.
    pub shuffled_batches_per_s: f64,
}

impl History {
    /// Evaluates the model.
    pub fn of(scenario: &Scenario, estimate: &Estimate, past: Past) -> Self {
        let Scenario { graph, load, server_memory_bytes, .. } = *scenario;
        let (days, servers) =
            (graph.window_days.unwrap_or(DAYS_WITHOUT_WINDOW), f64::from(scenario.servers.count));
        let (changed, nodes) = (past.share_changed(graph.nodes), graph.nodes / servers);
        let per_s =
            if past.step_s >= 1.0 { changed * graph.nodes / past.step_s } else { past.rows_per_s };

        // These are a server's share of one copy. It stores several such shares, and keeps one in memory.
        let rows = RowHistory {
            nodes: nodes as u64,
            versions: (per_s * DAY_S * days / servers) as u64,
            steps: (days * DAY_S / past.step_s).ceil() as u64,
            step_length: (past.step_s * 1e3) as u64,
            row_bytes: graph.row_bytes as u64,
        };
        let lists = ListHistory {
            lists: (nodes * graph.lists) as u32,
            entries: (2.0 * graph.edges.max(load.edges_per_s * DAY_S * days) / servers) as u64,
            neighbors: graph.nodes as u64,
            span: (days * DAY_S * 1e3) as u64,
            data_bytes: graph.edge_data_bytes as usize - size_of::<i64>(),
        };
        let shares = (SPARE * scenario.share_held()).min(1.0) * servers;
        let machine =
            shoal_memory::Memory { total_bytes: server_memory_bytes as u64, available_bytes: None };
        let newest_bytes = nodes * (node_bytes(&graph) + graph.row_bytes);
        let least_memory_bytes = machine.row_reserve_bytes() as f64
            + shares * (newest_bytes + (rows.index_bytes() + lists.resting_bytes()) as f64);

        // A slice needs the segments that its times begin and end in, and the next.
        let looked_at =
            past.time_window_days.unwrap_or(days) / days + 2.0 / lists.segments() as f64;
        let slice_bytes = nodes * (1.0 + changed) * rows.cached_row_bytes() as f64
            + looked_at.min(1.0) * lists.loaded_bytes() as f64;

        let all_bytes = (rows.versions * rows.cached_row_bytes() + lists.loaded_bytes()) as f64;
        let free_bytes = server_memory_bytes - estimate.memory.trainers_bytes - least_memory_bytes;
        let hits = (free_bytes / all_bytes).clamp(0.0, 1.0);
        let sampled = load.batch_nodes.unwrap_or(Batch::MOST_NODES);
        let misses = sampled * (ROWS_A_NODE + PAGES_A_NODE) * (1.0 - hits);
        let reads = misses / (1.0 + misses * NEAR_BYTES / (servers * all_bytes));
        let reads_per_s = past.disk_reads_per_s.min(scenario.servers.cores / DISK_READ_S);
        Self {
            versions_per_day: per_s * DAY_S,
            days,
            row_disk_bytes: shares * COMPANIONS * (newest_bytes + rows.disk_bytes() as f64),
            list_disk_bytes: shares * COMPANIONS * lists.disk_bytes() as f64,
            least_memory_bytes,
            slice_bytes,
            shuffled_reads: reads,
            shuffled_batches_per_s: estimate
                .speed
                .batches_per_s
                .min(USABLE * servers * reads_per_s / reads),
        }
    }
}

impl Past {
    /// The share of the nodes that get a new row in one step.
    fn share_changed(self, all_nodes: f64) -> f64 {
        // A node's rate follows a gamma distribution, which fits a simulation of 1 hour to 30 days within 13%.
        let changed = |(nodes, rows): (f64, f64)| {
            let each = rows * self.rows_per_s * self.step_s / (nodes * all_nodes);
            nodes * (1.0 - (1.0 + each / 2.0).powi(-2))
        };
        changed(BUSY) + changed((1.0 - BUSY.0, 1.0 - BUSY.1))
    }
}
