//! The inputs of the model.

/// A graph, a load, and the machines for them.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The graph that the cluster stores.
    pub graph: Graph,
    /// The reads and writes that the cluster must serve.
    pub load: Load,
    /// The servers.
    pub servers: Machines,
    /// The trainers. Each counts as one machine, with its share of its host's cores and link.
    pub trainers: Machines,
    /// Whether trainers run on the servers' machines, and share their cores, memory and links.
    pub beside_servers: bool,
    /// The memory of each server.
    pub server_memory_bytes: f64,
    /// Whether servers fill spare memory with replicas that only serve reads.
    pub takes_readers: bool,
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
    /// How many groups of features a node has on average.
    pub groups: f64,
    /// How many relations end at a node on average, each of which gives it a neighbor list.
    pub lists: f64,
    /// The mean width of a node's stored features.
    pub row_bytes: f64,
    /// The width of an edge's time, attributes and id together.
    pub edge_data_bytes: f64,
    /// Whether edges can be drawn by one of those attributes.
    pub weighted: bool,
    /// Whether edges have times, without which there can be no window.
    pub timed: bool,
    /// How long an edge is kept, if not for ever. The imported edges are spread evenly over that time.
    pub window_days: Option<f64>,
    /// Whether idle nodes are dropped. The model assumes that only nodes created by writes become idle,
    /// and that imported nodes stay.
    pub drop_idle: bool,
    /// The mean length of a node's id, if the ids are strings.
    pub string_id_bytes: Option<f64>,
}

/// Batches of 1,024 seeds with fanouts 15, 10 and 5, and writes that mix edges, new nodes and rows as
/// the benchmark does.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// New edges a second.
    pub edges_per_s: f64,
    /// New nodes a second.
    pub nodes_per_s: f64,
    /// The width of a row in the type that trainers ask for.
    pub row_bytes: f64,
    /// The size of the cache that a trainer reads, which is its own or shared by its host.
    pub cache_bytes: f64,
    /// Whether each trainer's seeds come from one partition.
    pub home_seeds: bool,
    /// Whether each seed is sampled as of a time.
    pub as_of: bool,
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
    /// The bytes a second that one core can send or receive with plain TCP.
    pub core_bytes_per_s: f64,
    /// The CPU seconds that one small call takes.
    pub call_s: f64,
}

impl Scenario {
    /// The share of the graph that each server holds, of its three voting copies.
    pub(crate) fn share_held(&self) -> f64 {
        f64::from(self.servers.count.min(3)) / f64::from(self.servers.count)
    }
}
