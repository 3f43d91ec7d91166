//! How many batches a second each resource could sustain, and so how many are delivered.

use serde::Serialize;

use crate::{Batch, Layout, Scenario};

/// A server's CPU time to sample one neighbor, to find one row, and to copy one byte of a row.
const DRAW_S: f64 = 70e-9;
const FIND_ROW_S: f64 = 100e-9;
const SERVER_BYTE_S: f64 = 0.35e-9;
/// A trainer's CPU time to label one node and look for it in the cache, and to copy one byte of a row
/// into the batch.
const NODE_S: f64 = 170e-9;
const TRAINER_BYTE_S: f64 = 0.35e-9;
/// These replace [`FIND_ROW_S`] and [`NODE_S`] in a batch as of a time. A server must search a row's versions, and a
/// trainer labels each seed's nodes in a small table of their own.
const AS_OF_S: (f64, f64) = (150e-9, 50e-9);
/// A replica's CPU time to store, apply and compact one written edge. It includes the row updates that
/// come with an edge, on average, in the benchmark's writes.
const WRITTEN_EDGE_S: f64 = 3e-6;
/// The calls a second that each server handles for storing writes and following epochs. It does not
/// depend on the number of writes.
const WRITE_CALLS_PER_S: f64 = 250.0;
/// The share of the scarcest resource that can be used. It is below one because batches wait for
/// their slowest server.
pub(crate) const USABLE: f64 = 0.78;
/// Replaces [`USABLE`] when trainers run on the servers' machines. It is higher because such a core has
/// other work to do while a batch waits.
const USABLE_BESIDE: f64 = 0.95;

/// A resource that can limit the throughput.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    /// The servers' cores.
    ServerCores,
    /// The servers' links.
    ServerLinks,
    /// The trainers' cores.
    TrainerCores,
    /// The trainers' links.
    TrainerLinks,
}

/// The batches a second at which one resource would be used up.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Ceiling {
    /// The resource.
    pub resource: Resource,
    /// The rate at which it is used up, summed over all trainers.
    pub batches_per_s: f64,
}

/// What a cluster delivers to trainers that never pause, with the graph in memory.
#[derive(Clone, Debug, Serialize)]
pub struct Speed {
    /// The batches a second, summed over all trainers.
    pub batches_per_s: f64,
    /// The share of the lowest ceiling that is delivered.
    pub usable: f64,
    /// Each resource's limit, lowest first, so the first is the bottleneck.
    pub ceilings: Vec<Ceiling>,
    /// What each server then sends.
    pub server_bytes_per_s: f64,
    /// What each trainer then receives.
    pub trainer_bytes_per_s: f64,
    /// How many of each server's cores the writes keep busy. Reads get the rest.
    pub write_cores: f64,
}

impl Speed {
    pub(crate) fn of(scenario: &Scenario, layout: &Layout, batch: &Batch) -> Self {
        let Scenario { graph, load, servers, trainers, network, .. } = scenario;
        let network_s = batch.bytes / network.core_bytes_per_s + batch.calls * network.call_s;
        let (find_row_s, node_s) = if load.as_of { AS_OF_S } else { (FIND_ROW_S, NODE_S) };
        let server_s = network_s
            + batch.edges * DRAW_S
            + batch.rows_fetched() * (find_row_s + graph.row_bytes * SERVER_BYTE_S);
        let trainer_s = network_s + batch.nodes * (node_s + load.row_bytes * TRAINER_BYTE_S);
        let write_calls_per_s = if load.edges_per_s > 0.0 { WRITE_CALLS_PER_S } else { 0.0 };
        let write_cores = load.edges_per_s * layout.share_held * WRITTEN_EDGE_S
            + write_calls_per_s * network.call_s;

        let (server_count, trainer_count) = (f64::from(servers.count), f64::from(trainers.count));
        let read_cores = (servers.cores - write_cores).max(0.0);
        let links = (Resource::ServerLinks, server_count * servers.link_bytes_per_s / batch.bytes);
        let (usable, limits) = if scenario.beside_servers {
            let cores = server_count * read_cores / (server_s + trainer_s);
            (USABLE_BESIDE, vec![(Resource::ServerCores, cores), links])
        } else {
            let limits = vec![
                (Resource::ServerCores, server_count * read_cores / server_s),
                links,
                (Resource::TrainerCores, trainer_count * trainers.cores / trainer_s),
                (Resource::TrainerLinks, trainer_count * trainers.link_bytes_per_s / batch.bytes),
            ];
            (USABLE, limits)
        };
        // With three servers or fewer, every server holds the whole graph. Trainers on the same
        // machines then receive nothing over the network, so the links' limit is infinite and is left
        // out.
        let limits = limits.into_iter().filter(|(_, batches_per_s)| batches_per_s.is_finite());
        let mut ceilings: Vec<_> =
            limits.map(|(resource, batches_per_s)| Ceiling { resource, batches_per_s }).collect();
        ceilings.sort_by(|one, other| one.batches_per_s.total_cmp(&other.batches_per_s));

        let batches_per_s = usable * ceilings[0].batches_per_s;
        let bytes_per_s = batches_per_s * batch.bytes;
        Self {
            batches_per_s,
            usable,
            ceilings,
            server_bytes_per_s: bytes_per_s / server_count,
            trainer_bytes_per_s: bytes_per_s / trainer_count,
            write_cores,
        }
    }
}
