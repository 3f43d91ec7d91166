//! Estimates the size of one batch and the traffic that it causes.
//!
//! This part of the model depends on the graph's shape. The curves are fitted to the benchmark's
//! generated `payments` graph, as measured at 5 and at 50 million nodes. For any other graph, measure a
//! batch and put the result in [`Load`](crate::Load).

use serde::Serialize;

use crate::{Graph, Layout, Scenario};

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

/// The nodes and edges of a batch as of a time along six relations, as in the benchmark's U. Its seeds share no nodes,
/// so it hardly grows with the graph.
const TYPED_AS_OF: (f64, f64) = (1.19e6, 1.35e6);
/// Such a batch asks for rows in more rounds.
const CALLS_A_SERVER_AS_OF: f64 = 4.25;
/// With seeds from one partition, this share of such a batch never leaves it.
const STAYS_HOME: f64 = 0.3;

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
    /// The nodes and edges of a batch whose seeds have times. With one relation that is the most that it can have.
    pub(crate) fn as_of(graph: &Graph) -> (f64, f64) {
        if graph.lists > 1.0 { TYPED_AS_OF } else { (1024.0 + MOST_EDGES, MOST_EDGES) }
    }

    pub(crate) fn of(scenario: &Scenario, layout: &Layout) -> Self {
        let Scenario { graph, load, servers, .. } = scenario;
        let cached = (load.cache_bytes / (graph.nodes * load.row_bytes)).min(1.0);
        let Shape { nodes, edges, cache_hits, at_home, calls_a_server } = match load.as_of {
            true => Shape::as_of(scenario, layout, cached),
            false => Shape::newest(scenario, cached),
        };
        let nodes = load.batch_nodes.unwrap_or(nodes);
        let (edges, cache_hits) = (edges.max(nodes), load.cache_hits.unwrap_or(cache_hits));

        let row_bytes = nodes * (1.0 - cache_hits) * (load.row_bytes + ROW_OVERHEAD_BYTES);
        let all_bytes = row_bytes + edges * (EDGE_BYTES + graph.edge_data_bytes);
        let remote = (1.0 - layout.share_held) * (1.0 - at_home);
        let bytes = all_bytes * if scenario.beside_servers { remote } else { 1.0 };
        let calls = match layout.partitions < servers.count {
            true => CALLS_A_BAND / layout.share_held,
            false => calls_a_server * f64::from(servers.count),
        };
        Self { nodes, edges, cache_hits, bytes, calls }
    }

    /// The number of rows that servers must send.
    pub(crate) fn rows_fetched(&self) -> f64 {
        self.nodes * (1.0 - self.cache_hits)
    }
}

/// What a batch of the benchmark's graph is like.
struct Shape {
    nodes: f64,
    edges: f64,
    cache_hits: f64,
    /// Of the bytes that the cache leaves, the share that a trainer beside its home partition finds on its host.
    at_home: f64,
    calls_a_server: f64,
}

impl Shape {
    /// A batch of the newest graph, with a cache that holds the share `cached` of all rows.
    fn newest(Scenario { graph, load, .. }: &Scenario, cached: f64) -> Self {
        let curves = if load.home_seeds { HOME } else { SHUFFLED };
        let [small, large] = MEASURED_AT;
        let along = (graph.nodes / small).ln() / (large / small).ln();
        Self {
            nodes: saturating(curves.nodes, along).min(graph.nodes),
            edges: saturating(curves.edges, along),
            // The cache did better on the larger of the two measured graphs. The trend may not continue, so
            // an even larger graph is given the same exponent as that one.
            cache_hits: cached.powf(between(curves.hit_exponent, along.min(1.0))),
            at_home: if load.home_seeds { HOME_SHARE } else { 0.0 },
            calls_a_server: CALLS_A_SERVER,
        }
    }

    /// A batch as of a time. Few of its rows are popular, so a cache gives little more than its share of them, unless
    /// the seeds keep to one partition and a few days. It then fills with that partition's rows first, if they are on another host.
    fn as_of(scenario: &Scenario, layout: &Layout, cached: f64) -> Self {
        let Scenario { graph, load, beside_servers, .. } = scenario;
        let (nodes, edges) = Batch::as_of(graph);
        let home = if load.home_seeds { STAYS_HOME } else { 0.0 };
        let mirrored = if *beside_servers { 0.0 } else { cached * f64::from(layout.partitions) };
        let home_hits = home * mirrored.min(1.0);
        let cache_hits = home_hits + (1.0 - home) * cached;
        let at_home = (home - home_hits) / (1.0 - home_hits);
        Self { nodes, edges, cache_hits, at_home, calls_a_server: CALLS_A_SERVER_AS_OF }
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
