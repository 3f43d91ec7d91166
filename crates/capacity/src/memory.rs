//! Estimates the memory that a server needs, from what the tables of a replica say that they take.

use std::sync::Arc;

use serde::Serialize;
use shoal_graph::{Counts, Dtype, GraphId, Schema, Timed};
use shoal_types::Weight;

use crate::{Batch, Graph, Scenario};

/// What has been written and not yet compacted, as a share of the nodes and lists.
const UNMERGED: f64 = 0.12;
/// What the table of strings takes for an imported id and for a written one, besides the string.
const STRING_BYTES: [f64; 2] = [95.0, 248.0];
/// The factor by which a server needs more memory than its three replicas take. It needs room for a
/// fourth, so that it can take over a replica from a dead server.
pub(crate) const SPARE: f64 = 4.0 / 3.0;
/// What the process takes while it serves and is written to, and more for each core.
const PROCESS_BYTES: (f64, f64) = (80e6, 1.5e6);
/// A row or an entry takes this much more for two checkpoints' time, and so does a new node in the catalog.
const RECENT_BYTES: f64 = 100.0;
const UNSAVED_S: f64 = 24.0;
/// The catalog remembers new nodes for this many seconds, up to the second number.
const LISTED: (f64, f64) = (130.0, 4.2e6);
/// A trainer holds the batch that it trains on, and two in flight.
const BATCHES_HELD: f64 = 3.0;
const DAY_S: f64 = 86_400.0;

/// One server's memory.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Memory {
    /// The size of its replicas just after the import.
    pub replicas_bytes: f64,
    /// The same, plus room to take over a replica from a dead server.
    pub needed_bytes: f64,
    /// What the trainers on its machine take, with their shared cache.
    pub trainers_bytes: f64,
    /// What the server keeps free, and so cannot use for its replicas.
    pub reserve_bytes: f64,
    /// How fast new edges and nodes raise `needed_bytes`, just after the import.
    pub growth_bytes_per_day: f64,
    /// With a window, the memory needed once all the imported edges have expired.
    pub after_window_bytes: Option<f64>,
    /// The longest window for which the edges and nodes written during it fit in memory, together with
    /// the imported nodes.
    pub longest_window_days: Option<f64>,
    /// The days until the graph no longer fits. It is zero if it never fitted, and `None` if it
    /// always will. A graph with times goes on from there, with its [`History`](crate::History) on disk.
    pub days_until_full: Option<f64>,
}

impl Memory {
    pub(crate) fn of(scenario: &Scenario, batch: &Batch) -> Self {
        let Scenario { graph, load, servers, trainers, .. } = *scenario;
        let batches = BATCHES_HELD * f64::from(trainers.count.div_ceil(servers.count));
        let beside = load.cache_bytes + batches * batch.nodes * load.row_bytes;
        let trainers_bytes = if scenario.beside_servers { beside } else { 0.0 };
        let total_bytes = scenario.server_memory_bytes as u64;
        let machine = shoal_memory::Memory { total_bytes, available_bytes: None };
        let free_bytes = scenario.server_memory_bytes - trainers_bytes;

        // A server is full in either of two cases. Its replicas no longer fit with their rows (`all`).
        // Or the lists and the tables of nodes, which cannot overflow to disk (`fixed`), leave so
        // little memory free that it refuses writes.
        let row_reserve = machine.row_reserve_bytes() as f64;
        let all = Self::within(scenario, graph.row_bytes, free_bytes - row_reserve);
        let fixed = Self::within(scenario, 0.0, most_fixed_bytes(machine, free_bytes));
        let write_reserve = machine.write_reserve_bytes(fixed.needed_bytes as u64) as f64;
        // A window takes some bytes for each node, whether or not this graph has one yet.
        let longest_window_days = if graph.timed && graph.window_days.is_none() {
            let graph = Graph { window_days: Some(1.0), ..graph };
            Self::of(&Scenario { graph, ..*scenario }, batch).longest_window_days
        } else {
            all.longest_window_days.zip(fixed.longest_window_days).map(|(a, b)| a.min(b))
        };
        let days = [all.days_until_full, fixed.days_until_full];
        Self {
            trainers_bytes,
            reserve_bytes: row_reserve.max(write_reserve - (all.needed_bytes - fixed.needed_bytes)),
            days_until_full: days.into_iter().flatten().reduce(f64::min),
            longest_window_days,
            ..all
        }
    }

    /// Estimates the size of a server's replicas if each row takes `row_bytes`, and when they will have
    /// grown to `limit_bytes`.
    fn within(scenario: &Scenario, row_bytes: f64, limit_bytes: f64) -> Self {
        let Scenario { graph, load, .. } = *scenario;
        let [imported_bytes, written_bytes, entry_bytes] =
            unit_bytes(&graph, Counts::resting_bytes_by_table);
        let held_at = |node_bytes: f64, nodes: f64, edges: f64| {
            let structure = nodes * node_bytes + 2.0 * edges * entry_bytes;
            let edge_data = 2.0 * edges * graph.edge_data_bytes;
            scenario.share_held() * (nodes * row_bytes + (structure + edge_data) * (1.0 + UNMERGED))
        };
        let held = |nodes, edges| held_at(imported_bytes, nodes, edges);
        let replicas_bytes = held(graph.nodes, graph.edges);
        let needed_bytes = SPARE * replicas_bytes;

        let edges_per_day = load.edges_per_s * DAY_S;
        let new_nodes = SPARE * held_at(written_bytes, load.nodes_per_s * DAY_S, 0.0);
        let written = new_nodes + SPARE * held(0.0, edges_per_day);
        let expiring = graph.window_days.map_or(0.0, |days| SPARE * held(0.0, graph.edges / days));
        let growth_bytes_per_day = written - expiring;
        let after_window_bytes =
            graph.window_days.map(|days| needed_bytes + growth_bytes_per_day * days);

        let days_to_fill = |from: f64, rate: f64| (rate > 0.0).then(|| (limit_bytes - from) / rate);
        let days_until_full = match graph.window_days.zip(after_window_bytes) {
            _ if needed_bytes > limit_bytes => Some(0.0),
            Some((days, bytes)) if bytes <= limit_bytes => {
                let later = if graph.drop_idle { 0.0 } else { new_nodes };
                days_to_fill(bytes, later).map(|more| days + more)
            }
            _ => days_to_fill(needed_bytes, growth_bytes_per_day),
        };
        let longest_window_days = days_to_fill(SPARE * held(graph.nodes, 0.0), written);
        Self {
            replicas_bytes,
            needed_bytes,
            trainers_bytes: 0.0,
            reserve_bytes: 0.0,
            growth_bytes_per_day,
            after_window_bytes,
            longest_window_days: longest_window_days.filter(|&days| graph.timed && days > 0.0),
            days_until_full,
        }
    }
}

/// What some nodes take in each kind of table.
type Price = fn(Counts, &Schema) -> [u64; 3];

/// What an imported node and a written one take at some `price`, besides their rows and their entries.
pub(crate) fn node_bytes(graph: &Graph, price: Price) -> [f64; 2] {
    let [imported, written, _] = unit_bytes(graph, price);
    [imported, written].map(|it| it * (1.0 + UNMERGED))
}

/// What the string ids of an imported node and of a written one take on disk, or in memory if they are kept there.
pub(crate) fn string_bytes(graph: &Graph) -> [f64; 2] {
    STRING_BYTES.map(|table| graph.string_id_bytes.map_or(0.0, |own| own + table))
}

/// What the sums of weights add to an entry that is in memory.
pub(crate) fn weight_bytes(graph: &Graph) -> f64 {
    let entry =
        |weighted| unit_bytes(&Graph { weighted, ..*graph }, Counts::resting_bytes_by_table)[2];
    entry(graph.weighted) - entry(false)
}

/// What one more imported node, written node and entry take, besides their rows and their edge data.
fn unit_bytes(graph: &Graph, price: Price) -> [f64; 3] {
    let (window, drop_idle) = (graph.window_days.map(|_| 1), graph.drop_idle);
    let timed = graph.timed.then_some(Timed { window, drop_idle, ..Timed::default() });
    let mut plain = Schema::plain(GraphId(0), 1, 0, Dtype::Float32);
    let weight = graph.weighted.then(|| Weight { name: String::new(), index: 0 });
    Arc::make_mut(&mut plain.relations)[0].weight = weight;
    let more = |schema: &Schema, imported: u64, written: u64| {
        let bytes = |imported_nodes, written_nodes| {
            let versions = imported_nodes + written_nodes;
            let counts = Counts { imported_nodes, written_nodes, versions, entries: 3 };
            let [nodes, rows, lists] = price(counts, schema).map(|it| it as f64);
            nodes + rows * graph.groups + lists * graph.lists
        };
        bytes(1 + imported, 1 + written) - bytes(1, 1)
    };
    let schema = Schema { timed, ..plain.clone() };
    let entry =
        |entries| Counts { imported_nodes: 1, entries, ..Counts::default() }.resting_bytes(&plain);
    // A graph that drops idle nodes keeps its strings on disk.
    let [imported, written] = if drop_idle { [0.0; 2] } else { string_bytes(graph) };
    [more(&schema, 1, 0) + imported, more(&schema, 0, 1) + written, (entry(4) - entry(3)) as f64]
}

/// What a server takes besides its replicas' tables and their rows: the process, and the recent writes.
pub(crate) fn overhead_bytes(scenario: &Scenario, rows_per_s: f64) -> f64 {
    let Scenario { graph, load, servers, .. } = *scenario;
    let rows = (rows_per_s + load.nodes_per_s) * (graph.row_bytes + RECENT_BYTES);
    let entries = 2.0 * load.edges_per_s * (graph.edge_data_bytes + RECENT_BYTES);
    let unsaved = scenario.share_held() * UNSAVED_S * (rows + entries);
    let of_catalog = (load.nodes_per_s * LISTED.0).min(LISTED.1) * RECENT_BYTES;
    PROCESS_BYTES.0 + PROCESS_BYTES.1 * servers.cores + unsaved + of_catalog
}

/// The most bytes of lists and tables of nodes that fit in `free_bytes`. A server accepts writes only
/// while a reserve is free, and the size of that reserve depends on those bytes.
fn most_fixed_bytes(machine: shoal_memory::Memory, free_bytes: f64) -> f64 {
    // This solves `fixed = free_bytes - reserve(fixed)` by iteration. It converges because the reserve
    // grows more slowly than `fixed`.
    (0..32)
        .fold(free_bytes, |fixed, _| free_bytes - machine.write_reserve_bytes(fixed as u64) as f64)
}
