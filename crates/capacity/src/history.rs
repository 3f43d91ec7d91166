//! Estimates what the history of a graph with times takes, and how fast batches can read it if it is on disk.

use serde::Serialize;
use shoal_graph::{Counts, History as RowHistory, ListHistory};
use shoal_types::sizing::heirs;

use crate::memory::{SPARE, node_bytes, overhead_bytes, string_bytes, weight_bytes};
use crate::speed::USABLE;
use crate::{Batch, Estimate, Load, Scenario};

const DAY_S: f64 = 86_400.0;
/// The days that are modelled for a graph without a window.
const DAYS_WITHOUT_WINDOW: f64 = 180.0;
/// In the benchmark's graph, this share of the nodes gets this share of the new rows.
const BUSY: (f64, f64) = (0.02, 0.4);
/// What parity and checksums add to a file.
const COMPANIONS: f64 = 1.025;
/// A server asks for this much more memory than its slices take, for them to grow and to be replaced.
const SLICE_ROOM: f64 = 7.0 / 6.0;
/// What the sums of weights keep in memory for each byte of lists on disk.
const PAGE_SUMS: f64 = 16.0 / 4096.0;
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
    /// How many slices of a day are read at once, over all jobs.
    pub time_cursors: u32,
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
    /// The nodes that the graph has by then.
    pub nodes: f64,
    /// The files of the rows.
    pub row_disk_bytes: f64,
    /// The files of the lists.
    pub list_disk_bytes: f64,
    /// The memory for the nodes, the indexes, the overhead and the reserve, with none for rows or for the history itself.
    pub least_memory_bytes: f64,
    /// The part of that which the process and the recent writes take.
    pub overhead_bytes: f64,
    /// The part which quiet nodes give up to the slices. A start needs it.
    pub quiet_bytes: f64,
    /// The memory with which `time_slice` needs no random reads, in all.
    pub training_memory_bytes: f64,
    /// The same while a server is lost, and its peers hold its slices too.
    pub stand_in_memory_bytes: f64,
    /// The further memory with which `time_slice` needs no random reads.
    pub slice_bytes: f64,
    /// The further memory with which reads of the newest graph find the rows of all active nodes, on every replica.
    pub newest_row_bytes: f64,
    /// The memory with which all the history is in memory once, so that seeds can simply be shuffled.
    pub all_memory_bytes: f64,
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
        let changed = past.share_changed(graph.nodes, past.step_s);
        let [imported, written] =
            [graph.nodes, load.nodes_per_s * DAY_S * days].map(|it| it / servers);
        let (nodes, of_all) =
            (imported + written, |each: [f64; 2]| imported * each[0] + written * each[1]);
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
            neighbors: (nodes * servers) as u64,
            span: (days * DAY_S * 1e3) as u64,
            data_bytes: graph.edge_data_bytes as usize - size_of::<i64>(),
        };
        let shares = (SPARE * scenario.share_held()).min(1.0) * servers;
        let machine =
            shoal_memory::Memory { total_bytes: server_memory_bytes as u64, available_bytes: None };
        let [awake, quiet, paged] = [
            Counts::resting_bytes_by_table,
            Counts::quiet_bytes_by_table,
            Counts::paged_bytes_by_table,
        ]
        .map(|price| node_bytes(&graph, price));
        let overhead_bytes = overhead_bytes(scenario, past.rows_per_s);
        let page_sums = if graph.weighted { PAGE_SUMS * lists.loaded_bytes() as f64 } else { 0.0 };
        let loaded_lists =
            lists.loaded_bytes() as f64 + lists.entries as f64 * weight_bytes(&graph);
        let least_memory_bytes = machine.row_reserve_bytes() as f64
            + overhead_bytes
            + shares
                * (of_all(quiet) + page_sums + (rows.index_bytes() + lists.resting_bytes()) as f64);
        let on_disk = of_all(awake)
            + nodes * graph.row_bytes
            + if graph.drop_idle { of_all(string_bytes(&graph)) } else { 0.0 };

        // Only rows that are read take memory. The imported nodes are taken to be read all the time, and a written
        // one while it is within a seed's window. Each cursor needs its window, its own day and the next.
        let (cursors, looked_at) =
            (f64::from(past.time_cursors), past.time_window_days.unwrap_or(days) + 2.0);
        let recent = written * (looked_at / days).min(1.0);
        let in_between = past.share_changed(graph.nodes, days * DAY_S / cursors);
        let versions =
            1.0 + (cursors - 1.0) * in_between + cursors * past.share_changed(graph.nodes, DAY_S);
        let read = written.min(cursors * recent);
        let slice_rows = imported * versions + read;
        let slice_lists = (cursors * looked_at / days).min(1.0) * loaded_lists;
        let slice_bytes = SLICE_ROOM * (slice_rows * rows.cached_row_bytes() as f64 + slice_lists)
            + (imported + read) * (awake[0] - quiet[0]);
        // Only the replica that keeps a partition's history is read, but each is written to.
        let unused = shares * (written - recent) - (read - recent).min(written - recent);
        let quiet_bytes = unused * (quiet[1] - paged[1]);

        let all_rows = (rows.versions + nodes as u64) * rows.cached_row_bytes();
        let all_bytes = all_rows as f64 + loaded_lists + nodes * (awake[0] - quiet[0]);
        let slice_bytes = slice_bytes.min(all_bytes);
        let free_bytes = server_memory_bytes - estimate.memory.trainers_bytes - least_memory_bytes;
        let hits = (free_bytes / all_bytes).clamp(0.0, 1.0);
        let sampled = load.batch_nodes.unwrap_or(Batch::as_of(&graph).0);
        let misses = sampled * (ROWS_A_NODE + PAGES_A_NODE) * (1.0 - hits);
        let reads = misses / (1.0 + misses * NEAR_BYTES / (servers * all_bytes));
        let reads_per_s = past.disk_reads_per_s.min(scenario.servers.cores / DISK_READ_S);
        // Seeds with shuffled times share no version of a row, so a trainer's cache finds nothing.
        let uncached =
            Scenario { load: Load { cache_hits: Some(0.0), as_of: true, ..load }, ..*scenario };
        let with_slices =
            |duties: f64| least_memory_bytes + (duties * slice_bytes - quiet_bytes).max(0.0);
        Self {
            versions_per_day: per_s * DAY_S,
            days,
            nodes: nodes * servers,
            row_disk_bytes: shares * COMPANIONS * (on_disk + rows.disk_bytes() as f64),
            list_disk_bytes: shares * COMPANIONS * lists.disk_bytes() as f64,
            least_memory_bytes,
            overhead_bytes,
            quiet_bytes,
            training_memory_bytes: with_slices(1.0),
            stand_in_memory_bytes: with_slices(
                1.0 + 1.0 / f64::from(heirs(scenario.servers.count)),
            ),
            slice_bytes,
            newest_row_bytes: shares * (imported + recent) * graph.row_bytes,
            all_memory_bytes: least_memory_bytes + all_bytes,
            shuffled_reads: reads,
            shuffled_batches_per_s: uncached
                .estimate()
                .speed
                .batches_per_s
                .min(USABLE * servers * reads_per_s / reads),
        }
    }
}

impl Past {
    /// The share of the nodes that get a new row in so many `seconds`.
    fn share_changed(self, all_nodes: f64, seconds: f64) -> f64 {
        // A node's rate follows a gamma distribution, which fits a simulation of 1 hour to 30 days within 13%.
        let changed = |(nodes, rows): (f64, f64)| {
            let each = rows * self.rows_per_s * seconds / (nodes * all_nodes);
            nodes * (1.0 - (1.0 + each / 2.0).powi(-2))
        };
        changed(BUSY) + changed((1.0 - BUSY.0, 1.0 - BUSY.1))
    }
}
