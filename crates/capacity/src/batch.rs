//! Estimates the size of one batch and the traffic that it causes.
//!
//! This part of the model depends on the graph's shape. The curves are fitted to the benchmark's
//! generated `payments` graph, as measured at 5 and at 50 million nodes. For any other graph, measure a
//! batch and put the result in [`Load`](crate::Load).

use serde::Serialize;

use crate::{Layout, Scenario};

/// The most edges that a batch can have. It has this many if no node is sampled twice, and every node
/// has at least as many neighbors as the fanout.
const MOST_EDGES: f64 = 1024.0 * (15.0 + 15.0 * 10.0 + 15.0 * 10.0 * 5.0);
/// The numbers of nodes in the two graphs on which [`Curves`] were measured.
const MEASURED_AT: [f64; 2] = [5e6, 5e7];

/// The bytes that the protocol adds to each row, and the bytes that it moves for each sampled edge, in
/// both directions together.
const ROW_OVERHEAD_BYTES: f64 = 8.0;
const EDGE_BYTES: f64 = 5.5;
/// The calls that one batch makes to each server, on average, over all its rounds. The small early
/// rounds call few servers, and the last round calls nearly all.
const CALLS_A_SERVER: f64 = 3.25;
/// With readers, the calls for each set of partitions that servers hold together.
const CALLS_A_BAND: f64 = 8.0;

/// How much it helps a trainer to take its seeds from a partition on its own host. Of the bytes that
/// would cross the network with seeds from anywhere, this share is then found on the host.
const HOME_SHARE: f64 = 0.15;

/// The measurements for one way of choosing seeds, at each size in [`MEASURED_AT`].
struct Curves {
    nodes: [f64; 2],
    edges: [f64; 2],
    /// A cache that holds a fraction `c` of all rows has the hit rate `c.powf(hit_exponent)`.
    hit_exponent: [f64; 2],
}

const SHUFFLED: Curves =
    Curves { nodes: [355e3, 535e3], edges: [604e3, 683e3], hit_exponent: [0.43, 0.29] };
const HOME: Curves =
    Curves { nodes: [288e3, 375e3], edges: [498e3, 522e3], hit_exponent: [0.39, 0.24] };

/// One batch, on average.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Batch {
    /// Distinct nodes.
    pub nodes: f64,
    /// Neighbors drawn.
    pub edges: f64,
    /// The share of its rows that come from the cache.
    pub cache_hits: f64,
    /// The bytes that it receives over the network.
    pub bytes: f64,
    /// The calls that it makes.
    pub calls: f64,
}

impl Batch {
    /// Seeds that have times share no nodes, so their batch has about this many.
    pub(crate) const MOST_NODES: f64 = 1024.0 + MOST_EDGES;

    pub(crate) fn of(scenario: &Scenario, layout: &Layout) -> Self {
        let Scenario { graph, load, servers, .. } = scenario;
        let curves = if load.home_seeds { HOME } else { SHUFFLED };
        let [small, large] = MEASURED_AT;
        let along = (graph.nodes / small).ln() / (large / small).ln();
        let nodes = load.batch_nodes.unwrap_or(saturating(curves.nodes, along).min(graph.nodes));
        let edges = saturating(curves.edges, along).max(nodes);

        // The cache did better on the larger of the two measured graphs. The trend may not continue, so
        // an even larger graph is given the same exponent as that one.
        let exponent = between(curves.hit_exponent, along.min(1.0));
        let cached = (load.cache_bytes / (graph.nodes * load.row_bytes)).min(1.0);
        let cache_hits = load.cache_hits.unwrap_or(cached.powf(exponent));

        let row_bytes = nodes * (1.0 - cache_hits) * (load.row_bytes + ROW_OVERHEAD_BYTES);
        let all_bytes = row_bytes + edges * (EDGE_BYTES + graph.edge_data_bytes);
        let at_home = if load.home_seeds { HOME_SHARE } else { 0.0 };
        let remote = (1.0 - layout.share_held) * (1.0 - at_home);
        let bytes = all_bytes * if scenario.beside_servers { remote } else { 1.0 };
        let calls = match layout.partitions < servers.count {
            true => CALLS_A_BAND / layout.share_held,
            false => CALLS_A_SERVER * f64::from(servers.count),
        };
        Self { nodes, edges, cache_hits, bytes, calls }
    }

    /// The number of rows that servers must send.
    pub(crate) fn rows_fetched(&self) -> f64 {
        self.nodes * (1.0 - self.cache_hits)
    }
}

fn between([from, to]: [f64; 2], along: f64) -> f64 {
    from + (to - from) * along
}

/// Interpolates or extrapolates between the counts measured on the two graphs. `along` is 0 at the
/// smaller graph and 1 at the larger. The curve is logistic, so it nears [`MOST_EDGES`] as the graph
/// grows.
fn saturating(counts: [f64; 2], along: f64) -> f64 {
    let log_odds = counts.map(|count| (count / (MOST_EDGES - count)).ln());
    MOST_EDGES / (1.0 + (-between(log_odds, along)).exp())
}
