//! What one batch holds and moves.
//!
//! This part depends on the graph's shape. The curves are those of the generator's `payments`, through
//! what was measured at 5 and at 50 million nodes. For any other graph, measure a batch and say so in
//! [`Load`](crate::Load).

use serde::Serialize;

use crate::Scenario;

/// The edges of a batch in which no node comes twice, and none has fewer neighbors than its fanout.
const MOST_EDGES: f64 = 1024.0 * (15.0 + 15.0 * 10.0 + 15.0 * 10.0 * 5.0);
/// The sizes of graph at which each [`Curves`] was measured.
const MEASURED_AT: [f64; 2] = [5e6, 5e7];

/// What comes with each row, and what is sent and comes for each edge.
const ROW_OVERHEAD_BYTES: f64 = 8.0;
const EDGE_BYTES: f64 = 5.5;
/// Of all rounds together. Small rounds gather on few servers, and the last asks nearly all.
const CALLS_A_SERVER: f64 = 3.25;

/// With home seeds, a host holds this much more of what its cache misses than a random host would.
const HOME_SHARE: f64 = 0.15;

/// For one way of choosing seeds, at each size of [`MEASURED_AT`].
struct Curves {
    nodes: [f64; 2],
    edges: [f64; 2],
    /// A cache with a share `c` of the rows finds `c` to this power of those in a batch.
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
    /// What it brings over the network.
    pub bytes: f64,
    /// The calls that it makes.
    pub calls: f64,
}

impl Batch {
    pub(crate) fn of(scenario: &Scenario) -> Self {
        let Scenario { graph, load, servers, .. } = scenario;
        let curves = if load.home_seeds { HOME } else { SHUFFLED };
        let [small, large] = MEASURED_AT;
        let along = (graph.nodes / small).ln() / (large / small).ln();
        let nodes = load.batch_nodes.unwrap_or(saturating(curves.nodes, along).min(graph.nodes));
        let edges = saturating(curves.edges, along).max(nodes);

        // Only merchants are hot, so a cache is not trusted to do better on a yet larger graph.
        let exponent = between(curves.hit_exponent, along.min(1.0));
        let cached = (load.cache_bytes / (graph.nodes * graph.row_bytes)).min(1.0);
        let cache_hits = load.cache_hits.unwrap_or(cached.powf(exponent));

        let row_bytes = nodes * (1.0 - cache_hits) * (graph.row_bytes + ROW_OVERHEAD_BYTES);
        let all_bytes = row_bytes + edges * (EDGE_BYTES + graph.edge_data_bytes);
        let at_home = if load.home_seeds { HOME_SHARE } else { 0.0 };
        let remote = (1.0 - scenario.share_held()) * (1.0 - at_home);
        let bytes = all_bytes * if scenario.beside_servers { remote } else { 1.0 };
        let calls = CALLS_A_SERVER * f64::from(servers.count);
        Self { nodes, edges, cache_hits, bytes, calls }
    }

    /// Those that a server must send.
    pub(crate) fn rows_fetched(&self) -> f64 {
        self.nodes * (1.0 - self.cache_hits)
    }
}

fn between([from, to]: [f64; 2], along: f64) -> f64 {
    from + (to - from) * along
}

/// A logistic curve through two counts, which nears [`MOST_EDGES`] as the graph grows.
fn saturating(counts: [f64; 2], along: f64) -> f64 {
    let log_odds = counts.map(|count| (count / (MOST_EDGES - count)).ln());
    MOST_EDGES / (1.0 + (-between(log_odds, along)).exp())
}
