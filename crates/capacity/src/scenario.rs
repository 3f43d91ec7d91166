//! The inputs of the model.

/// A graph, a load, and the machines for them.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// What is stored.
    pub graph: Graph,
    /// What is asked of it.
    pub load: Load,
    /// The servers. The model assumes one partition for each.
    pub servers: Machines,
    /// The trainers, each described by its share of a host.
    pub trainers: Machines,
    /// Whether trainers run on the servers' machines, and share their cores, memory and links.
    pub beside_servers: bool,
    /// The memory of each server.
    pub server_memory_bytes: f64,
    /// What using the network costs a machine.
    pub network: Network,
}

/// An undirected graph.
#[derive(Clone, Copy, Debug)]
pub struct Graph {
    /// How many nodes it has.
    pub nodes: f64,
    /// How many edges it has.
    pub edges: f64,
    /// The width of a stored row.
    pub row_bytes: f64,
    /// The width of an edge's time, attributes and id together.
    pub edge_data_bytes: f64,
    /// Whether edges have times, without which there can be no window.
    pub timed: bool,
    /// How long an edge is kept, if not for ever. The imported edges are spread evenly over that time.
    pub window_days: Option<f64>,
    /// Whether idle nodes expire with the window too. The model assumes that only written nodes do.
    pub drop_idle: bool,
}

/// Batches of 1,024 seeds with fanouts 15, 10, 5, and writes in the reference workload's mix.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// New edges a second.
    pub edges_per_s: f64,
    /// The width of a row in the type that trainers ask for.
    pub row_bytes: f64,
    /// The cache that a trainer reads, its own or its host's.
    pub cache_bytes: f64,
    /// Whether each trainer's seeds come from one partition.
    pub home_seeds: bool,
    /// The nodes in a batch, where that has been measured.
    pub batch_nodes: Option<f64>,
    /// The share of rows that the cache finds, where that has been measured.
    pub cache_hits: Option<f64>,
}

/// Machines of one kind.
#[derive(Clone, Copy, Debug)]
pub struct Machines {
    /// How many there are.
    pub count: u32,
    /// The cores of each machine.
    pub cores: f64,
    /// The most that each can send or receive.
    pub link_bytes_per_s: f64,
}

/// The CPU time that the network takes, at each end.
#[derive(Clone, Copy, Debug)]
pub struct Network {
    /// What one core can send or receive with bare TCP.
    pub core_bytes_per_s: f64,
    /// For one small call.
    pub call_s: f64,
}

impl Scenario {
    /// The share of the graph that each server holds.
    pub(crate) fn share_held(&self) -> f64 {
        f64::from(self.servers.count.min(3)) / f64::from(self.servers.count)
    }
}
