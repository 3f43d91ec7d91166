//! Everything that defines a run, apart from its seed.

use crate::clock::Time;
use crate::cores::Sharing;

/// A cluster, its load and its faults.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub(crate) servers: usize,
    pub(crate) partitions: usize,
    /// Whether each server holds a band of three partitions, as a voter or as a reader.
    pub(crate) has_readers: bool,
    /// Whether some of the readers' servers are tellers.
    pub(crate) has_tellers: bool,
    /// The share of a voter's time that writes leave it.
    pub(crate) voter_speed: f64,
    pub(crate) trainers: usize,
    /// Batches that each trainer may have in flight.
    pub(crate) in_flight: usize,
    /// Batches are due at this rate, for all trainers together. Without a rate, a thread begins a batch
    /// as soon as its last one ends.
    pub(crate) batches_per_s: Option<f64>,
    /// Whether a batch may begin only once all trainers have the one that came `in_flight` before it.
    pub(crate) barrier: bool,
    /// Whether slow trainers then get fewer seeds.
    pub(crate) balance: bool,
    /// Whether batches wait for turns, as a loader's do. Their timeout then counts from their turn.
    pub(crate) takes_turns: bool,
    pub(crate) timeout: Time,
    pub(crate) layout: Layout,
    pub(crate) machines: Machines,
    pub(crate) batch: Batch,
    pub(crate) faults: Faults,
    /// Batches that end before this time are judged, but are not in the figures.
    pub(crate) warm_up: Time,
    pub(crate) duration: Time,
}

/// Where the trainers run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Layout {
    /// On machines of their own, whose links are never the limit.
    Apart,
    /// On the servers' hosts. A host's trainers have its speed, read its replicas without the network,
    /// and share its link.
    Beside {
        /// How much a byte in one direction also occupies the link's other direction, from 0 to 1. That
        /// is 0 for a full-duplex network card, and more where the host's cores move the packets.
        coupling: f64,
    },
}

/// The speeds of servers, trainers and the network between them.
#[derive(Clone, Copy, Debug)]
pub struct Machines {
    pub server_cores: f64,
    pub trainer_cores: usize,
    /// The ratio of the fastest possible machine's speed to the slowest's. Each machine's speed is
    /// drawn at random between the two.
    pub speed_spread: f64,
    pub link_bytes_per_s: f64,
    pub round_trip: Time,
    /// What one call and one byte cost a core, at either end.
    pub call_ns: f64,
    pub byte_ns: f64,
    /// What one sampled neighbor costs a core, at either end.
    pub edge_ns: f64,
    /// What a TLS handshake costs a core, at either end.
    pub handshake_ns: f64,
    /// If set, a host's server, trainers and link compete for its cores.
    pub sharing: Option<Sharing>,
}

/// The shape of a batch.
#[derive(Clone, Debug)]
pub struct Batch {
    pub seeds: usize,
    /// For each hop, the nodes that are expanded and the neighbors that each draws.
    pub hops: Vec<(usize, usize)>,
    /// The rows that the cache does not have.
    pub rows: usize,
    pub row_bytes: usize,
    /// The bytes of a drawn neighbor, with its edge's data.
    pub edge_bytes: usize,
    /// The share of a batch's nodes that are put in the trainer's home partition. The rest are spread
    /// over all partitions, that one included.
    pub home_share: f64,
    /// Whether some reads follow a write, or are of a snapshot, of no nodes, or of an unknown node.
    pub mixed: bool,
}

/// Which faults a run has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Faults {
    None,
    /// One server is paused for 200 ms in every second.
    Pauses,
    /// One server runs at a tenth of its speed.
    Slow,
    /// One server is cut off from the end of the warm-up on.
    Cut,
    /// One server is cut off from the catalog from the end of the warm-up on. It still answers
    /// trainers, but falls behind.
    Isolated,
    /// A quarter of the servers, no two of which share a partition, are killed during the warm-up.
    ZoneKilled,
    /// A quarter of the servers, no two of which share a partition, are paused as the warm-up ends.
    ZonePaused,
    /// Every server is paused until the warm-up ends, for this long.
    Stall(Time),
    /// About this many faults of every kind begin each second, but every partition keeps a majority.
    Survivable(f64),
    /// About this many faults of every kind begin each second, and a partition may lose its majority.
    Harsh(f64),
}
