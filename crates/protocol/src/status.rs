//! How a cluster is doing, as `shoal status --json` prints it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_types::names::NameTable;
use shoal_types::{Dtype, Epoch, GraphId, PartitionId, Repeats, Schema, Time, Timed};

use crate::ServerId;

/// The whole cluster, as one server sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The newest epoch, or zero before the import.
    pub epoch: Epoch,
    /// The nodes in the graph.
    pub nodes: u64,
    /// The edges in the graph.
    pub edges: u64,
    /// Whether every replica and catalog member is up and keeping up.
    pub healthy: bool,
    /// Whether all reads and writes work, as they do with one server down. False means an outage.
    pub available: bool,
    /// What is wrong or under way, and what to do about it.
    pub problems: Vec<String>,
    /// How stale `epoch` may be, in seconds. It includes every write acknowledged longer ago than
    /// this. None if that is not known.
    pub lag: Option<f64>,
    /// The oldest epoch that is readable without a pin.
    pub horizon: Epoch,
    /// The epochs that are kept by name.
    pub pins: BTreeMap<String, Epoch>,
    /// For each pin, the expired data that all replicas together keep for it. What several pins need counts
    /// for each of them.
    pub pin_bytes: BTreeMap<String, u64>,
    /// The graph's shape, once it is imported.
    pub schema: Option<SchemaStatus>,
    /// Its types of node with their features. A graph without types has one, whose name is empty.
    #[serde(default)]
    pub node_types: Vec<TypeStatus>,
    /// Its relations without their reverses, if it has types.
    #[serde(default)]
    pub edge_types: Vec<RelationStatus>,
    /// The graph's clock and feeds, if it has times and the catalog answers.
    pub clock: Option<ClockStatus>,
    /// The graph's newest backup, if it has had one.
    #[serde(default)]
    pub backup: Option<BackupStatus>,
    /// Its backup in each store, newest first.
    #[serde(default)]
    pub backups: Vec<BackupStatus>,
    /// The version of the formats that the cluster uses, if the server that was asked knows it.
    pub format_version: Option<u8>,
    /// How many of that version's features it uses.
    #[serde(default)]
    pub format_level: crate::version::Level,
    /// The catalog's members.
    pub catalog: CatalogStatus,
    /// Every server that has not been removed.
    pub servers: Vec<ServerStatus>,
    /// Every partition, in order.
    pub partitions: Vec<PartitionStatus>,
    /// How many readers have yet to be placed or copied. Until none has, batches come more slowly than
    /// they will.
    #[serde(default)]
    pub unfinished_readers: usize,
    /// The name of the graph that the epoch, counts, pins and partitions above are of.
    pub graph: Option<String>,
    /// Every graph of the cluster, in the order of their names.
    pub graphs: Vec<GraphStatus>,
}

/// A graph's [`Schema`] as the status shows it. Each field means what it does there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs)]
pub struct SchemaStatus {
    pub graph: GraphId,
    pub partitions: u32,
    pub communities: u32,
    pub imported_nodes: u64,
    pub dim: u32,
    pub dtype: Dtype,
    pub directed: bool,
    pub repeats: Repeats,
    pub timed: Option<Timed>,
    pub attr_dim: u32,
    pub edge_ids: bool,
    pub names: Option<NameTable>,
}

impl From<&Schema> for SchemaStatus {
    fn from(schema: &Schema) -> Self {
        Self {
            graph: schema.graph,
            partitions: schema.partitions,
            communities: schema.communities,
            imported_nodes: schema.imported_nodes(),
            dim: schema.dim(),
            dtype: schema.dtype(),
            directed: schema.directed(),
            repeats: schema.repeats(),
            timed: schema.timed,
            attr_dim: schema.attr_dim(),
            edge_ids: schema.edge_ids(),
            names: schema.names(),
        }
    }
}

/// One of a graph's types of node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TypeStatus {
    /// Its name.
    pub name: String,
    /// Its nodes, if every partition has a replica that can tell.
    pub nodes: Option<u64>,
    /// The name, the width and the type of each of its groups of features.
    pub features: Vec<(String, u32, Dtype)>,
    /// The names of the groups whose import is under way, or was left unfinished.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hidden_features: Vec<String>,
}

/// One of a graph's relations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelationStatus {
    /// The names of its source type, of itself and of its target type.
    pub name: [String; 3],
    /// Its edges, if every partition has a replica that can tell.
    pub edges: Option<u64>,
}

/// One of a cluster's graphs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GraphStatus {
    /// Its name.
    pub name: String,
    /// Its history, once its import is committed.
    pub history: Option<String>,
    /// The newest epoch, or zero while it is being imported.
    pub epoch: Epoch,
    /// Its nodes.
    pub nodes: u64,
    /// Its edges.
    pub edges: u64,
    /// The features in a row.
    pub dim: u32,
    /// Whether all its replicas are up and keeping up, and the catalog is too.
    pub healthy: bool,
}

/// A graph's backup in one store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BackupStatus {
    /// The last epoch that it can restore, or zero if the store has lost it.
    pub epoch: Epoch,
    /// It has every write that was acknowledged more than this many seconds ago.
    pub age: f64,
    /// Whether it was made with `--follow`, and so should be only seconds old.
    pub follows: bool,
    /// The folder or the URL. It is empty for a backup that an earlier release has made.
    #[serde(default)]
    pub store: String,
}

/// The clock of a graph with times. Times and their differences are in the graph's unit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockStatus {
    /// Nothing before this time changes any more. None until the graph has had an edge or a write.
    pub time: Option<Time>,
    /// The latest time that has been written. It is later than the clock only if a feed holds that back.
    pub latest: Option<Time>,
    /// The declared feeds, in the order of their names.
    pub feeds: Vec<FeedStatus>,
    /// After how many milliseconds without a write a feed is idle.
    pub idle_after_ms: u64,
    /// The edges of the writes that end after the clock.
    pub ahead_edges: u64,
    /// How many writes have had a time before the clock.
    pub late_writes: u64,
    /// The most by which one was late in the last minute or two.
    pub lateness: u64,
    /// The least time that all feeds have reached, if the clock has gone on without one that was idle.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floor: Option<Time>,
    /// Whether it is a copy or a restored graph that has had no write. Its feeds do not begin to go idle until then.
    #[serde(skip)]
    pub is_unused: bool,
}
shoal_wire::message! {
    ClockStatus {
        1: time, 2: latest, 3: feeds, 4: idle_after_ms, 5: ahead_edges, 6: late_writes, 7: lateness,
        430: floor, 460: is_unused
    }
}

/// A writer that is in order of time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedStatus {
    /// The bookmark under which it writes.
    pub name: String,
    /// The latest time that it has written.
    pub reached: Option<Time>,
    /// Whether the clock waits for it.
    pub state: FeedState,
    /// Whether another feed's return has given it a new `idle_after` since it last wrote.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub had_grace: bool,
    /// In format 14, whether its rows no longer kept it active, because the room ahead of the clock ran out before it gave a time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_given_up: bool,
}
shoal_wire::message! { FeedStatus { 1: name, 2: reached, 3: state, 60: is_given_up, 200: had_grace } }

/// What a feed is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FeedState {
    /// It has written, or was declared, lately.
    Active,
    /// It is trying to write, but is too far ahead or finds the cluster unavailable.
    Waiting,
    /// It has been silent for so long that it holds nothing back.
    Idle,
}
shoal_wire::oneof! { FeedState { 1: Active, 2: Waiting, 3: Idle } }

/// The catalog's Raft group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CatalogStatus {
    /// None without a majority.
    pub leader: Option<ServerId>,
    /// The servers that are members of the group.
    pub members: Vec<ServerId>,
    /// Whether a majority of the members answered just now. If not, the rest of the status may be as
    /// old as the cluster's `lag`.
    pub majority: bool,
}

/// One server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServerStatus {
    /// Its name in the roster.
    pub id: ServerId,
    /// Where it is reached.
    pub address: String,
    /// Its rack or availability zone, if it was given one.
    pub zone: Option<String>,
    /// Whether it answers.
    pub state: ServerState,
    /// Whether it should hold replicas and be a member of the catalog.
    pub standing: Standing,
    /// The voting replicas that it has or is building.
    pub replicas: usize,
    /// The replicas that only serve reads, likewise.
    #[serde(default)]
    pub readers: usize,
    /// Its CPU time over the last moments, in cores.
    pub cores_busy: f64,
    /// The read calls that it answered each second, over the same interval.
    pub reads_per_s: f64,
    /// The memory that it needs to answer without reading the disk: all that its process holds, as the
    /// kernel counts it, and any feature rows for which it has no room.
    pub memory_bytes: u64,
    /// What it may use. Beyond that, feature rows are read from disk, more slowly.
    pub memory_limit_bytes: u64,
    /// What its replicas hold on disk.
    pub disk_bytes: u64,
    /// What is left on its disk.
    pub free_bytes: u64,
    /// How long its memory and its disk will last.
    pub days_left: DaysLeft,
    /// How stale a read from its slowest replica may be, in seconds. That is the cluster's `lag`, plus the time
    /// for which the replica has left an epoch unapplied. It is zero if the server is down.
    pub lag: f64,
    /// The format versions that its program supports, as of its latest start.
    pub format_versions: Option<crate::version::Versions>,
    /// The format level of its program, if it is up.
    #[serde(default)]
    pub format_level: Option<crate::version::Level>,
}

/// The days until a server is full, if it goes on growing as it has for up to a day. None if it is not
/// growing, or has held its replicas for under 45 minutes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DaysLeft {
    /// The days until its replicas no longer fit in memory, and reads slow down.
    pub memory: Option<f64>,
    /// The days until its disk has only the free space left that it keeps in reserve, and it refuses
    /// writes.
    pub disk: Option<f64>,
}
shoal_wire::message! { DaysLeft { 1: memory, 2: disk } }

/// Whether a server answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ServerState {
    /// It answers, and the catalog has let it start.
    Up,
    /// It answers, but is waiting for the catalog.
    Starting,
    /// It does not answer.
    Down,
}

/// Whether a server should hold replicas and be a member of the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Standing {
    /// It holds its share of the replicas.
    Serving,
    /// What it holds is rebuilt elsewhere. It serves again if it comes back.
    Lost,
    /// What it holds is moved elsewhere, and it gets nothing new.
    Draining,
    /// It holds nothing and may not start.
    Removed,
}
shoal_wire::oneof! { Standing { 1: Serving, 2: Lost, 3: Draining, 4: Removed } }

/// One partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartitionStatus {
    /// Its number.
    pub id: PartitionId,
    /// The nodes that it owns, by its most advanced replica. Zero if none answers.
    pub nodes: u64,
    /// The entries in their lists, likewise.
    pub entries: u64,
    /// Its voting replicas, and last the one being built, if any.
    pub replicas: Vec<ReplicaStatus>,
    /// The replicas that only serve reads.
    #[serde(default)]
    pub readers: Vec<ReplicaStatus>,
}

impl PartitionStatus {
    /// Its replicas, without one that is being built. That one comes last, and shows as down if its server is.
    pub fn built(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.replicas.iter().take(3).filter(|replica| replica.state != ReplicaState::Building)
    }

    /// How many replicas make a majority.
    pub fn majority(&self) -> usize {
        crate::majority(self.built().count())
    }
}

/// One replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Where it is.
    pub server: ServerId,
    /// How it is doing.
    pub state: ReplicaState,
    /// The newest epoch that it holds, or zero.
    pub epoch: Epoch,
    /// While it is being copied from its peers, the share of its bytes that has arrived.
    pub copied: Option<f64>,
}

/// How a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReplicaState {
    /// It answers, and keeps up.
    Serving,
    /// It answers, but at epochs that are seconds old.
    Behind,
    /// It answers nothing until it has recovered from a restart, a lost disk or damage.
    CatchingUp,
    /// It is new on this server, and does not count towards a majority yet.
    Building,
    /// Its server does not answer.
    Down,
}

/// How the name of an export's pin begins, in every release. The catalog knows an export by it.
pub const EXPORT_PIN_PREFIX: &str = "export to ";

/// The name of the pin that a replica makes if a bug keeps it from going past `epoch`.
pub fn halt_pin(epoch: Epoch) -> String {
    format!("a replica halted after epoch {epoch}")
}

impl ClusterStatus {
    /// How stale a read from the slowest server may be, in seconds, if that is known.
    pub fn worst_lag(&self) -> Option<f64> {
        self.lag.map(|lag| self.servers.iter().map(|server| server.lag).fold(lag, f64::max))
    }

    /// If most replicas of some partition have halted, the last epoch at which the whole graph can be
    /// read. [`halt_pin`] keeps it.
    pub fn halted_at(&self) -> Option<Epoch> {
        let held_by_majority = |partition: &PartitionStatus| {
            let built = partition.replicas.iter().filter(|it| it.state != ReplicaState::Building);
            let mut epochs = Vec::from_iter(built.map(|replica| replica.epoch));
            epochs.sort_unstable();
            epochs.iter().rev().nth(crate::majority(epochs.len()) - 1).copied()
        };
        let epoch = self.partitions.iter().filter_map(held_by_majority).min()?;
        self.pins.contains_key(&halt_pin(epoch)).then_some(epoch)
    }
}
