//! Estimates what the old versions of rows take, and how fast batches can read them from disks.

use serde::Serialize;
use shoal_graph::History as Price;

use crate::{Batch, Scenario};

const DAY_S: f64 = 86_400.0;
/// The days that are modelled for a graph without a window.
const DAYS_WITHOUT_WINDOW: f64 = 180.0;
/// In the benchmark's graph, this share of the nodes gets this share of the new rows.
const BUSY: (f64, f64) = (0.02, 0.4);

/// How rows are rewritten, and the disks that keep their old versions.
#[derive(Clone, Copy, Debug)]
pub struct Rewrites {
    /// New rows a second.
    pub rows_per_s: f64,
    /// The graph's `--row-step`, in seconds. The times are taken to be milliseconds.
    pub step_s: f64,
    /// The small random reads a second that one server's disks can do.
    pub disk_reads_per_s: f64,
}

/// The old versions on one server, with room to take over a replica from a dead server.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct History {
    /// The versions that the whole graph gains in a day.
    pub versions_per_day: f64,
    /// The days for which the figures below hold: the window, or else 180.
    pub days: f64,
    /// Their files.
    pub disk_bytes: f64,
    /// Their index, which must be in memory.
    pub index_bytes: f64,
    /// The memory for the rows of one step and the next, which `time_slice` needs.
    pub slice_bytes: f64,
    /// The batches a second that the disks allow, if each row takes one read.
    pub uncached_batches_per_s: f64,
}

impl History {
    /// Evaluates the model.
    pub fn of(scenario: &Scenario, batch: &Batch, rewrites: Rewrites) -> Self {
        let Scenario { graph, servers, .. } = *scenario;
        let Rewrites { rows_per_s, step_s, .. } = rewrites;
        // A node's rate follows a gamma distribution, which fits a simulation of 1 hour to 30 days within 13%.
        let changed = |(nodes, rows): (f64, f64)| {
            nodes
                * (1.0 - (1.0 + rows * rows_per_s * step_s / (2.0 * nodes * graph.nodes)).powi(-2))
        };
        let share = changed(BUSY) + changed((1.0 - BUSY.0, 1.0 - BUSY.1));
        let per_s = if step_s >= 1.0 { share * graph.nodes / step_s } else { rows_per_s };
        let (days, servers) =
            (graph.window_days.unwrap_or(DAYS_WITHOUT_WINDOW), f64::from(servers.count));
        let (versions_per_day, held) =
            (per_s * DAY_S, crate::memory::SPARE * scenario.share_held());
        let price = Price {
            nodes: (graph.nodes / servers) as u64,
            versions: (versions_per_day * days / servers) as u64,
            steps: (days * DAY_S / step_s).ceil() as u64,
            step_length: (step_s * 1e3) as u64,
            row_bytes: graph.row_bytes as u64,
        };
        Self {
            versions_per_day,
            days,
            disk_bytes: held * servers * price.disk_bytes() as f64,
            index_bytes: held * servers * price.index_bytes() as f64,
            slice_bytes: graph.nodes / servers * (1.0 + share) * price.cached_row_bytes() as f64,
            uncached_batches_per_s: servers * rewrites.disk_reads_per_s / batch.nodes,
        }
    }
}
