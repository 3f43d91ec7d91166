//! What a run is to do.

use std::path::PathBuf;
use std::time::Duration;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use shoal_client::{Client, Error};
use shoal_types::Dtype;
use shoal_workload::random::derive;
use shoal_workload::{Spec, Stream, Typed, WriteMix};

use crate::Moment;
use crate::feeds::Feeds;
use crate::timed::Timed;

/// Seeds in a batch.
pub(crate) const BATCH_SIZE: u32 = 1024;
/// The fanout of each hop, starting at the seeds.
const FANOUTS: [i32; 3] = [15, 10, 5];
/// Batches that a trainer has in flight.
pub(crate) const IN_FLIGHT: u64 = 2;

/// The sizes of the reference workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[value(rename_all = "UPPER")]
pub enum Size {
    /// 200,000 nodes and 4 million edges on 5 servers: the demo.
    S,
    /// 5 million nodes and 100 million edges on 8 servers: one machine of 16 cores.
    M,
    /// 50 million nodes and 1 billion edges on 64 servers: separate machines.
    L,
    /// 100,000 nodes of 256 floats and 580,000 edges a day for 180 days, on 3 servers. Seeds are sampled as of
    /// times in the last 150 days.
    H,
    /// Types and times together, under TLS: 2 million nodes with up to 256 features in 8 bits, on 8 servers.
    U8,
    /// The same with 1 million nodes, in float32.
    U32,
}

impl Size {
    /// Nodes and edges.
    pub fn graph(self) -> (u64, u64) {
        match self {
            Self::S => (200_000, 4_000_000),
            Self::M => (5_000_000, 100_000_000),
            Self::L => (50_000_000, 1_000_000_000),
            Self::H => (100_000, 180 * 580_000),
            Self::U8 => (2_000_000, 40_000_000),
            Self::U32 => (1_000_000, 20_000_000),
        }
    }

    /// Servers and trainers.
    pub fn processes(self) -> (u32, u32) {
        match self {
            Self::S => (5, 5),
            Self::M => (8, 16),
            Self::L => (64, 200),
            Self::H => (3, 4),
            Self::U8 | Self::U32 => (8, 8),
        }
    }

    /// The new edges a second, and the writes a second that carry them.
    pub fn write_rates(self) -> (u32, u32) {
        match self {
            Self::S | Self::H => (8_000, 20),
            Self::M | Self::L => (200_000, 100),
            // These are 8 of the 64 servers that take L's writes.
            Self::U8 | Self::U32 => (25_000, 100),
        }
    }

    /// The warm-up, and the length of each phase.
    pub fn durations(self) -> (Duration, Duration) {
        let (warm_up, phase) = if self == Self::S { (2, 5) } else { (20, 60) };
        (Duration::from_secs(warm_up), Duration::from_secs(phase))
    }

    pub(crate) fn is_u(self) -> bool {
        matches!(self, Self::U8 | Self::U32)
    }

    pub(crate) fn of(spec: &Spec) -> Option<Self> {
        Self::value_variants().iter().copied().find(|size| size.graph() == (spec.nodes, spec.edges))
    }
}

/// Where trainers take their seeds from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SeedKind {
    /// All accounts.
    Shuffled,
    /// Each trainer's seeds come from one partition, and trainers are spread evenly over the
    /// partitions.
    Home,
    /// Like `home`, but each batch's seeds come from one community that the import found in the
    /// partition.
    Community,
    /// All trainers' seeds come from the same partition.
    OnePartition,
    /// The accounts that pay one merchant.
    Hub,
}

/// What trainers do for a while. Writes go on through all of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum PhaseKind {
    /// Each keeps two batches in flight.
    Throughput,
    /// The same, but trainers wait for each other after each batch.
    Barrier,
    /// Batches are due at a fixed rate of half the measured throughput, and are timed from when they
    /// were due.
    Waits,
    /// Batches are due at a fixed rate of twice the measured throughput, with many in flight.
    Overload,
    /// One trainer asks for one batch at a time.
    OneBatch,
    /// One trainer asks for one seed at a time.
    OneSeed,
    /// Trainers are idle, and only the writes run.
    Writes,
    /// Like `barrier`, but slow trainers get fewer of a step's seeds, as with `balance=True`.
    Balanced,
    /// Trainers are idle, and scorers sample payments as they arrive.
    Scoring,
    /// Like `throughput`, while scorers sample payments.
    BesideScoring,
}

impl PhaseKind {
    /// Whether trainers wait for each other after each batch.
    pub(crate) fn has_barrier(self) -> bool {
        matches!(self, Self::Barrier | Self::Balanced)
    }

    pub(crate) fn has_scoring(self) -> bool {
        matches!(self, Self::Scoring | Self::BesideScoring)
    }

    /// The rate at which batches are requested, as a multiple of the throughput, if the phase has a
    /// fixed rate.
    pub(crate) fn load(self) -> Option<f64> {
        match self {
            Self::Waits => Some(0.5),
            Self::Overload => Some(2.0),
            _ => None,
        }
    }
}

impl std::fmt::Display for PhaseKind {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// The write load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writes {
    /// Writer processes.
    pub writers: u32,
    /// Writes a second, by all writers together.
    pub per_second: u32,
    /// What each write holds.
    pub mix: WriteMix,
    /// If set, the writes come from declared feeds.
    pub feeds: Option<Feeds>,
    /// The writes' times go on from where this many earlier writes would have left them.
    pub earlier: u64,
}

/// The payments that are sampled in the phases with scoring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scoring {
    /// Scorer processes.
    pub scorers: u32,
    /// Payments a second, for all scorers together.
    pub per_second: u32,
}

/// Everything that decides what a run asks of a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// Random, so that no two runs have the same seeds or writes.
    pub run: u64,
    /// The user's name for the run.
    pub label: String,
    /// The commit of the code under test.
    pub commit: String,
    /// The servers' addresses.
    pub cluster: String,
    /// The graph that they hold.
    pub spec: Spec,
    /// How the run uses the graph's times, if the graph has any.
    pub timed: Option<Timed>,
    /// Whether the graph is the typed variant.
    pub typed: bool,
    /// How many hops a batch has.
    pub hops: u8,
    /// Trainer processes.
    pub trainers: u32,
    /// If set, trainers take their batches from a `shoal.Loader` that runs in this Python interpreter.
    pub python: Option<PathBuf>,
    /// Whether that loader chooses how many batches it keeps in flight.
    pub default_prefetch: bool,
    /// The number of processes that record the servers' CPU time and memory.
    pub watchers: u32,
    /// `None` for a run without writes.
    pub writes: Option<Writes>,
    /// `None` if no phase has scoring.
    pub scoring: Option<Scoring>,
    /// Where seeds come from.
    pub seeds: SeedKind,
    /// About how many edges the merchant of [`SeedKind::Hub`] has.
    pub hub_edges: u64,
    /// Each trainer's cache, as a share of all feature bytes.
    pub cache_share: f64,
    /// How many trainers are on each host and pool their caches.
    pub cache_pool: u32,
    /// Whether a slow call is sent to a second replica.
    pub hedging: bool,
    /// Whether a server on the same host may be read without a socket.
    pub same_host: bool,
    /// The type that trainers ask for their rows in.
    pub dtype: Dtype,
    /// Whether the graph stores its rows in that type, and not as float32.
    #[serde(default)]
    pub stores_dtype: bool,
    /// The deadline of each call.
    pub timeout: Duration,
    /// How long the first phase runs before it is measured.
    pub warm_up: Duration,
    /// The phases in order, each with how long it is measured.
    pub phases: Vec<(PhaseKind, Duration)>,
    /// The batches a second from which a fixed-rate phase computes its rate, until a throughput phase
    /// has measured them.
    pub throughput: Option<f64>,
}

impl Plan {
    /// The type in which the graph stores its rows.
    pub fn stored_dtype(&self) -> Dtype {
        if self.stores_dtype { self.dtype } else { Dtype::Float32 }
    }

    /// Writes are sent by many *streams*, each a thread with one write in flight. This is the interval
    /// between one stream's writes, so a stream falls behind if a write takes longer.
    const STREAM_PERIOD: Duration = Duration::from_secs(2);

    /// Whether the throughput is known by the time that a phase needs it.
    pub fn has_rates(&self) -> bool {
        let mut unmeasured =
            self.phases.iter().take_while(|(kind, _)| *kind != PhaseKind::Throughput);
        self.throughput.is_some() || unmeasured.all(|(kind, _)| kind.load().is_none())
    }

    /// The client, looking at the type of node that has the seeds.
    pub(crate) fn at_accounts(&self, client: &Client) -> Result<Client, Error> {
        let name = if self.typed { Typed::TYPES[0] } else { "" };
        client.table(client.schema().type_named(name).map_err(Error::InvalidArgument)?.table)
    }

    pub(crate) fn fanouts(&self) -> &'static [i32] {
        &FANOUTS[..FANOUTS.len().min(self.hops.into())]
    }

    pub(crate) fn writers(&self) -> u32 {
        self.writes.map_or(0, |writes| writes.writers)
    }

    pub(crate) fn scorers(&self) -> u32 {
        self.scoring.map_or(0, |scoring| scoring.scorers)
    }

    /// How many writes' worth of time had passed on the graph before the run.
    pub(crate) fn earlier_writes(&self) -> u64 {
        self.writes.map_or(0, |writes| writes.earlier)
    }

    pub(crate) fn cache_bytes(&self) -> u64 {
        let row_bytes = self.spec.dim as usize * self.stored_dtype().bytes();
        (self.cache_share * self.spec.nodes as f64 * row_bytes as f64) as u64
    }

    pub(crate) fn feeds(&self) -> Option<Feeds> {
        self.writes?.feeds
    }

    /// How long after the first phase begins a write is due. `place` counts the writes of all streams, in the
    /// order of their records' times.
    pub(crate) fn due(&self, writes: Writes, place: u64) -> Duration {
        let on_time = Duration::from_secs(place) / writes.per_second;
        writes.feeds.map_or(on_time, |feeds| feeds.due(place, on_time, self.warm_up))
    }

    /// The key from which one trainer's seeds are generated.
    pub(crate) fn trainer_key(&self, rank: u32) -> u64 {
        derive(self.run, rank.into())
    }

    /// All streams of writes. Successive writes belong to successive streams, and successive streams to
    /// successive writer processes. With feeds, each feed is one stream.
    pub(crate) fn streams(&self) -> Vec<Stream> {
        let Some(writes) = self.writes else { return Vec::new() };
        let count = match writes.feeds {
            Some(_) => Feeds::COUNT as u64,
            None => {
                (f64::from(writes.per_second) * Self::STREAM_PERIOD.as_secs_f64()).ceil() as u64
            }
        };
        (0..count)
            .map(|stream| Stream { name: derive(!self.run, stream), mix: writes.mix })
            .collect()
    }
}

/// A phase, once the conductor has fixed its times.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Phase {
    /// What trainers do.
    pub kind: PhaseKind,
    /// When they start.
    pub begins: Moment,
    /// When the warm-up, if any, is over.
    pub measured_from: Moment,
    /// When they start no more batches.
    pub ends: Moment,
    /// Batches due a second, from all trainers together.
    pub rate: Option<f64>,
}

impl Phase {
    pub(crate) fn covers(&self, moment: Moment) -> bool {
        (self.measured_from..self.ends).contains(&moment)
    }

    pub(crate) fn seconds(&self) -> f64 {
        (self.ends - self.measured_from).as_secs_f64()
    }

    /// The most seeds in each batch, unless a balanced phase divides them unevenly.
    pub(crate) fn seeds(&self) -> u32 {
        if self.kind == PhaseKind::OneSeed { 1 } else { BATCH_SIZE }
    }

    /// The batch number that every trainer uses in one step of a balanced phase. It is unique in the
    /// run. Other kinds of phase count from zero and stay below 2^48. A later balanced phase begins
    /// more microseconds after this one than this one has steps.
    pub(crate) fn number_of_step(&self, step: u64) -> u64 {
        (1 << 48) + self.begins.0 + step
    }
}
