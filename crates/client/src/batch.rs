//! What a read asks for, and what it returns.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_protocol::ServerId;
use shoal_types::{Epoch, Time};

use crate::buffer::Buffer;
use crate::freshness::{Answer, Lag};

/// A batch to sample.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sample<'a> {
    /// The seed nodes. If they share a subgraph, none may be given twice.
    pub seeds: &'a [i64],
    /// For each hop, how many neighbors to sample for each node. `-1` takes all of them.
    pub fanouts: &'a [i32],
    /// The random seed of the sampling.
    pub seed: u64,
    /// Whether to fetch the nodes' rows.
    pub features: bool,
    /// Whether each seed gets a subgraph of its own, and as of which time.
    pub subgraphs: Subgraphs<'a>,
}

/// How the seeds of a batch relate to each other and to time.
#[derive(Clone, Copy, Debug, Default)]
pub enum Subgraphs<'a> {
    /// The seeds share one subgraph.
    #[default]
    Shared,
    /// Each seed has its own.
    Disjoint,
    /// Each seed has its own, which holds nothing later than that seed's time.
    AsOf(&'a [Time], TimeRules),
}

/// Which edges and rows belong to a seed's time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct TimeRules {
    /// Leaves out the edges that are more than this much older than the seed's time.
    pub window: Option<i64>,
    /// Takes each node's latest edges, and not a uniform sample.
    pub last: bool,
    /// Reads as of just before each seed's time, which keeps a labelled edge out of its own
    /// neighborhood. A seed that was created at exactly its time gets its first row.
    pub just_before: bool,
}

/// For each column of `edge_index`, whatever the graph keeps about that edge.
#[derive(Debug, Default)]
pub struct EdgeValues {
    /// When it happened.
    pub time: Option<Buffer<Time>>,
    /// Its attributes, as little-endian float32.
    pub edge_attr: Option<Buffer<u8>>,
    /// The user's id for it.
    pub e_id: Option<Buffer<i64>>,
}

/// A sampled subgraph, exact at one epoch.
#[derive(Debug)]
pub struct Batch {
    /// The seeds as given, then the other nodes in order of first appearance.
    pub n_id: Buffer<i64>,
    /// PyG's `edge_index`. Its first row has the position in `n_id` of each sampled neighbor, and its
    /// second that of the node it was sampled for.
    pub edge_index: Buffer<i64>,
    /// One row for each of `n_id`, end to end.
    pub x: Option<Buffer<u8>>,
    /// The edges' times, attributes and ids.
    pub edges: EdgeValues,
    /// If each seed has its own subgraph: for each of `n_id`, the position of its seed among the seeds.
    pub batch: Option<Buffer<i64>>,
    /// The number of seeds, and then the number of nodes that each hop was the first to reach.
    pub num_sampled_nodes: Vec<usize>,
    /// The number of edges that each hop sampled.
    pub num_sampled_edges: Vec<usize>,
    /// The epoch that held all of this.
    pub epoch: Epoch,
    /// The random seed of the sampling.
    pub seed: u64,
    /// How far behind the writes `epoch` is.
    pub lag: Lag,
    /// What it cost.
    pub stats: Stats,
}

impl Batch {
    /// See [`Lag::now`].
    pub fn lag(&self) -> Duration {
        self.lag.now()
    }
}

/// Rows, exact at one epoch.
#[derive(Debug)]
pub struct Rows {
    /// One row for each id asked for, end to end.
    pub x: Buffer<u8>,
    /// The epoch that held them.
    pub epoch: Epoch,
    /// How far behind the writes `epoch` is.
    pub lag: Lag,
    /// What they cost.
    pub stats: Stats,
}

impl Rows {
    /// See [`Lag::now`].
    pub fn lag(&self) -> Duration {
        self.lag.now()
    }
}

impl Answer for Batch {
    fn freshness(&self) -> (Epoch, Lag) {
        (self.epoch, self.lag)
    }
}

impl Answer for Rows {
    fn freshness(&self) -> (Epoch, Lag) {
        (self.epoch, self.lag)
    }
}

/// What a read cost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Calls to servers, including those that `hedges` counts. A call that several batches share counts for
    /// one of them, with its bytes.
    pub calls: u64,
    /// Bytes sent over sockets.
    pub bytes_sent: u64,
    /// Bytes received over sockets.
    pub bytes_received: u64,
    /// Rows that no server had to send.
    pub rows_from_cache: u64,
    /// Reads that the servers asked of their disks.
    pub disk_reads: u64,
    /// Calls that repeated a slow or failed one's work on another replica.
    pub hedges: u64,
    /// Times that a [`Loader`](crate::Loader) found the batch stale and fetched it again.
    pub refetches: u64,
    /// How long a [`Loader`](crate::Loader) took to fetch the batch, without its time in the queue.
    pub fetch_time: std::time::Duration,
    /// The bytes that each server supplied.
    pub bytes_by_server: BTreeMap<ServerId, u64>,
}

impl Stats {
    /// Adds the cost of calls that another thread has made.
    pub(crate) fn add(&mut self, other: Self) {
        self.calls += other.calls;
        self.bytes_sent += other.bytes_sent;
        self.bytes_received += other.bytes_received;
        self.disk_reads += other.disk_reads;
        self.hedges += other.hedges;
        for (server, bytes) in other.bytes_by_server {
            *self.bytes_by_server.entry(server).or_default() += bytes;
        }
    }
}
