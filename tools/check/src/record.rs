//! What every client sent and got, and what was being done to the servers meanwhile.
//!
//! All clients run in one process, so every moment here is a reading of one monotonic clock: the time
//! since the recording began. Whatever a record says about the servers' answers came through the
//! client's public interface.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, BufWriter, Write as _};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use shoal_types::{Epoch, NodeId, Owners, PartitionId, Position, TableId};
use shoal_workload::{Graph, Spec, Version, fill_row};

use crate::timed::Columns;
pub use crate::timed::{Past, Rules, TimeRules};
use crate::typed_ids::{TYPES, id_of, node, renumbered, type_of};

/// The version of the file format.
pub const VERSION: u32 = 2;

/// One run, or the part of one that lies between two restores.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// The [`VERSION`] of the program that wrote this record.
    pub version: u32,
    /// The graph that was imported, and each node's partition.
    pub import: Import,
    /// The servers' retention time, or a lower bound if it is not known.
    pub retention: Duration,
    /// The kind of each fault that was inflicted, in order.
    pub faults: Vec<String>,
    /// What service was owed when, in order of time. Each phase lasts until the next begins.
    pub phases: Vec<Phase>,
    /// What went wrong with the servers, as seen from outside them.
    pub incidents: Vec<Incident>,
    /// The most by which a sleeping thread of the recorder woke late: how busy its machine was.
    pub own_delay: Duration,
    /// Every read.
    pub reads: Vec<Read>,
    /// The reads whose rows changed after they had been handed over.
    pub overwritten: Vec<Call>,
    /// Every write.
    pub writes: Vec<Write>,
    /// In a graph with types, each time that a group of features was added or dropped, in order.
    #[serde(default)]
    pub changes: Vec<Change>,
    /// When that group was there, as the cluster said at the end. Only this can settle a change that failed.
    #[serde(default)]
    pub lives: Vec<Life>,
    /// Each call that changed a window and the row step.
    #[serde(default)]
    pub rule_calls: Vec<RuleCall>,
    /// The rules that the graph has had since its import, as the cluster said at the end.
    #[serde(default)]
    pub rules: Vec<Rules>,
    /// The names of the histories that clients were given when they connected. There should be only
    /// one.
    pub histories: BTreeSet<String>,
    /// Set if the cluster was restored just before this record began. `writes` then begins with the
    /// earlier ones that the restore kept.
    pub restore: Option<Restore>,
}

/// What is needed to check the restore with which a record begins.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restore {
    /// The name of the history before the restore. It is set only if the cluster could tell that it was
    /// restored, and so must no longer use that name.
    pub old_history: Option<String>,
    /// The calls of clients that had seen lost epochs, and whether each was answered.
    pub old_calls: Vec<(Call, bool)>,
}

/// The graph before any write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Import {
    /// How it was generated.
    pub graph: Spec,
    /// Whether it is directed.
    pub directed: bool,
    /// Whether repeated edges are merged.
    pub merge: bool,
    /// Set if it has times, edge data and versions of rows.
    pub time: Option<TimeRules>,
    /// Whether it has types. Each of the record's ids then holds a node's type too.
    #[serde(default)]
    pub typed: bool,
    /// Whether its writes remove edges, which needs types.
    #[serde(default)]
    pub removals: bool,
    /// Whether the edges that have attributes have a weight too, which needs types.
    #[serde(default)]
    pub weights: bool,
    /// How many partitions it has.
    pub partitions: u32,
    /// The partition of each imported node and, once the load has ended, of each written one.
    pub owners: BTreeMap<i64, PartitionId>,
}

/// Edges and rows, as a write or an import holds them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    /// One end of each edge.
    pub src: Vec<i64>,
    /// The other end.
    pub dst: Vec<i64>,
    /// The nodes that get a row.
    pub ids: Vec<i64>,
    /// The seed from which those rows' bytes are generated. No two writes have the same one.
    pub version: u64,
}

/// A period in which clients are owed the same level of service.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Phase {
    /// When it began.
    pub began: Duration,
    /// What is happening.
    pub name: String,
    /// The service that is owed. Right answers, and errors within the deadline, are always owed.
    pub service: Service,
    /// Whether one feed has been made to fall behind the others.
    #[serde(default)]
    pub has_slow_feed: bool,
}

/// Which outcomes are allowed or required for a call that lies wholly within a phase.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// At most one server is faulty: no read fails, and writes stall only briefly.
    Full,
    /// Some partitions have no majority of replicas. A call that needs one of them must fail and name
    /// it, and other calls must succeed.
    Without {
        /// The partitions.
        lost: Vec<PartitionId>,
        /// Whether the catalog still has its majority.
        catalog: bool,
        /// Whether the missing replicas are running but cut off from the network. A client on their own
        /// host can then still read them.
        cut: bool,
    },
    /// These partitions have no majority of working disks, so no write to them is acknowledged.
    Unwritable(Vec<PartitionId>),
    /// Writes may be refused, but no read of the newest epoch fails.
    Readable,
    /// The catalog has no majority: reads go on, and no new write is acknowledged.
    ReadOnly,
    /// In each of these partitions, the live replicas are a majority only if one that has lost
    /// acknowledged writes is counted. A read may fail, but must not return an epoch from before those
    /// writes.
    Forgetful(Vec<PartitionId>),
    /// Any call may fail.
    Unknown,
}

/// A crash, or a failure to heal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Incident {
    /// When it was noticed.
    pub at: Duration,
    /// What happened.
    pub what: String,
}

/// Who made a call, and when.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Call {
    /// Calls with the same number shared a client.
    pub client: usize,
    /// Just before it was made.
    pub began: Duration,
    /// Just after it returned.
    pub ended: Duration,
    /// How long it was allowed.
    pub timeout: Duration,
}

impl Call {
    /// Whether a call that failed had used up its time. Servers give up a little before the deadline, to say why.
    pub fn has_timed_out(&self) -> bool {
        self.ended.saturating_sub(self.began) >= self.timeout.mul_f64(0.9)
    }
}

/// One read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// Who and when.
    pub call: Call,
    /// Whether the client reads from servers on its own host through shared memory, bypassing the
    /// network.
    pub same_host: bool,
    /// At which epoch.
    pub at: At,
    /// What was asked.
    pub question: Question,
    /// What came back.
    pub outcome: Result<Answer, Failure>,
    /// Whether it timed out, and was made again within the slack. The last try decides whether the read was served.
    #[serde(default)]
    pub is_tried_again: bool,
}

impl Read {
    /// Whether this read must be answered if it lies wholly within a phase with this service.
    pub fn is_owed(&self, service: &Service, import: &Import) -> bool {
        let Question { seeds, fanouts, .. } = &self.question;
        match service {
            Service::Full => true,
            Service::ReadOnly | Service::Readable => self.at == At::Newest,
            // A failed read has no epoch, so the oracle cannot say which partitions its sampling would
            // have reached. Only a read of rows alone can be known to avoid the lost partitions.
            Service::Without { lost, .. } => {
                fanouts.is_empty() && seeds.iter().all(|&id| import.spares(id, lost))
            }
            _ => false,
        }
    }
}

/// The epoch that a read asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum At {
    /// The newest.
    Newest,
    /// One that was seen earlier.
    Epoch(Epoch),
    /// The one that was pinned at the start.
    Pin(Epoch),
    /// The newest, after all faults and writes are over. These reads cover the whole graph, to find any
    /// write that was lost.
    End,
}

/// What a read asked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Question {
    /// The seed nodes. They are distinct, unless the read is as of a time.
    pub seeds: Vec<i64>,
    /// The fanout of each hop. If there are none, the read asks only for the seeds' rows, with
    /// `Client::features`.
    pub fanouts: Vec<i32>,
    /// The random seed for sampling.
    pub seed: u64,
    /// Whether rows were asked for.
    pub features: bool,
    /// Set if it was asked as of a time.
    pub past: Option<Past>,
    /// Set if it also asks for the group that is added and dropped, in the [life](Life) that has this table.
    #[serde(default)]
    pub added: Option<TableId>,
}

/// A summary of the batch that a read returned.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The epoch that it was tagged with.
    pub epoch: Epoch,
    /// The lag that the batch reported. A batch's lag grows with time, and this was read after the call
    /// had ended.
    pub lag: Duration,
    /// The digest of all but its rows.
    pub structure: u64,
    /// The digest of all of it.
    pub whole: u64,
    /// How many of its rows came from a cache.
    pub rows_from_cache: u64,
    /// How many reads it took of the servers' disks.
    #[serde(default)]
    pub disk_reads: u64,
    /// The most by which one of its edges is later than the time that its seed allows, if any is.
    pub too_late_by: Option<i64>,
}

/// One write, however often it was sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    /// Which thread sent it. Each sends one at a time.
    pub writer: usize,
    /// Its key.
    pub key: String,
    /// What it holds.
    pub contents: Contents,
    /// In a graph with times, the time around which its edges' and rows' times are scattered.
    pub time: Option<i64>,
    /// Whether one of its edges names a node that does not exist, so that the whole write must be
    /// refused.
    pub dangling: bool,
    /// Each time that it was sent, in order. There is at least one.
    pub attempts: Vec<Attempt>,
}

/// One sending of a write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    /// Who and when.
    pub call: Call,
    /// Whether this attempt reused the key of an acknowledged write with different contents, which must
    /// be refused.
    pub altered: bool,
    /// What came back.
    pub outcome: Result<Ack, Failure>,
}

/// One call that changes a window and the row step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RuleCall {
    /// Who made it, and when.
    pub call: Call,
    /// What it asked for, with the epoch that it was told.
    pub outcome: Result<Rules, Failure>,
}

/// One call that adds or drops a group of features.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    /// Who and when.
    pub call: Call,
    /// Whether it adds the group.
    pub adds: bool,
    /// The epoch of the change.
    pub outcome: Result<Epoch, Failure>,
}

/// The time from when a group is added until it is dropped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Life {
    /// The table by which reads name it.
    pub table: TableId,
    /// The first epoch that has it.
    pub added: Epoch,
    /// The first that no longer does.
    pub dropped: Option<Epoch>,
}

impl Life {
    /// The epochs that have the group.
    pub fn epochs(&self) -> Range<u64> {
        self.added.0..self.dropped.map_or(u64::MAX, |it| it.0)
    }
}

/// A write's acknowledgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// Its epoch.
    pub epoch: Epoch,
    /// Its place in the order of all writes.
    pub position: Position,
    /// In a graph with times, the graph's clock just before the write.
    pub clock: Option<i64>,
    /// How many of its rows were superseded, if the replicas could tell.
    #[serde(default)]
    pub superseded: Option<u64>,
}

/// An error.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// Which error it is.
    pub kind: Kind,
    /// What it said.
    pub message: String,
}

/// The errors that a user can get.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "docs/python.md describes them")]
pub enum Kind {
    Unavailable(Vec<PartitionId>),
    WriteInDoubt,
    UnknownNode(Vec<i64>),
    EpochExpired,
    TimeExpired,
    InvalidArgument,
    Other,
}

impl Record {
    /// Reads a record from a file.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let record: Self = serde_json::from_reader(BufReader::new(file))
            .with_context(|| format!("{} is not a record made by `shoal check`", path.display()))?;
        ensure!(
            record.version == VERSION,
            "{} is a record of version {}: check it with the shoal that made it",
            path.display(),
            record.version
        );
        Ok(record)
    }

    /// Writes it to a file, as JSON.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let save = || {
            let mut file = BufWriter::new(File::create(path)?);
            serde_json::to_writer(&mut file, self)?;
            file.flush()
        };
        save().with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Import {
    /// All its nodes and edges.
    pub fn contents(&self) -> anyhow::Result<Contents> {
        let graph = Graph::new(self.graph)?;
        let node = |id| if self.typed { renumbered(&graph, id) } else { id };
        let (src, dst) =
            graph.edge_ids(0..self.graph.edges).map(|(src, dst)| (node(src), node(dst))).unzip();
        let ids = graph.node_ids(0..self.graph.nodes).map(node).collect();
        Ok(Contents { src, dst, ids, version: Version::IMPORTED.0 })
    }

    /// Whether a node has the graph's widest rows, as every node of a graph without types does.
    pub fn has_x(&self, id: i64) -> bool {
        !self.typed || type_of(id) == 0
    }

    /// The partition that holds the directory's entry for a node.
    pub fn shard_of(&self, id: i64) -> PartitionId {
        Owners::new(self.partitions.max(1)).shard_of(NodeId(if self.typed {
            id_of(id)
        } else {
            id
        }))
    }

    /// The partition that owns a node. For a node that was never created, this returns the partition of
    /// its directory entry. That is a guess, since the node might also have been placed with another
    /// node of its write.
    pub fn owner_of(&self, id: i64) -> PartitionId {
        self.owners.get(&id).copied().unwrap_or_else(|| self.shard_of(id))
    }

    /// Whether a node and its directory entry are both outside the `lost` partitions, so that a request
    /// for it needs none of them.
    pub fn spares(&self, id: i64, lost: &[PartitionId]) -> bool {
        !lost.contains(&self.owner_of(id)) && !lost.contains(&self.shard_of(id))
    }
}

impl Contents {
    /// The rows of `ids`, one after another.
    pub fn rows(&self, row_bytes: usize) -> Vec<u8> {
        let mut rows = vec![0; self.ids.len() * row_bytes];
        for (&id, row) in self.ids.iter().zip(rows.chunks_exact_mut(row_bytes)) {
            fill_row(id, Version(self.version), row);
        }
        rows
    }
}

impl Write {
    /// Generates the times and edge data for a write's contents. Those are `self.contents`, or a copy
    /// with one more edge for an altered attempt.
    pub(crate) fn columns(&self, Contents { src, ids, version, .. }: &Contents) -> Columns {
        let columns = self.time.map(|time| Columns::new(time, *version, src.len(), ids.len()));
        columns.unwrap_or_default()
    }

    /// The attempt that was first acknowledged, and what it was told.
    pub fn ack(&self) -> Option<(Call, Ack)> {
        self.attempts
            .iter()
            .find_map(|attempt| Some((attempt.call, *attempt.outcome.as_ref().ok()?)))
    }

    /// Whether it is unknown if the write was committed. After an attempt has ended in `WriteInDoubt`,
    /// only an acknowledgement or a refusal of its contents settles that. A later `Unavailable` says nothing about
    /// the earlier attempt.
    pub fn in_doubt(&self) -> bool {
        let failed = |wanted: fn(&Kind) -> bool| {
            self.attempts
                .iter()
                .any(|attempt| attempt.outcome.as_ref().is_err_and(|e| wanted(&e.kind)))
        };
        failed(|kind| *kind == Kind::WriteInDoubt)
            && !failed(|kind| matches!(kind, Kind::UnknownNode(_) | Kind::InvalidArgument))
            && self.ack().is_none()
    }
}

impl From<shoal_protocol::Error> for Failure {
    fn from(error: shoal_protocol::Error) -> Self {
        use shoal_protocol::Error;
        let message = error.to_string();
        let kind = match error {
            Error::Unavailable { partitions, .. } => Kind::Unavailable(partitions),
            Error::WriteInDoubt { .. } | Error::ChangeInDoubt(_) => Kind::WriteInDoubt,
            Error::UnknownNode { ids, node_type, .. } => {
                let place = TYPES.iter().position(|&name| *name == *node_type);
                Kind::UnknownNode(
                    ids.into_iter().map(|id| place.map_or(id, |it| node(it, id))).collect(),
                )
            }
            Error::EpochExpired(_) => Kind::EpochExpired,
            Error::InvalidArgument(_) | Error::TooLarge(_) => Kind::InvalidArgument,
            Error::TimeExpired(_) => Kind::TimeExpired,
            Error::Erased { .. }
            | Error::OtherHistory(_)
            | Error::Unauthorized(_)
            | Error::Interrupted => Kind::Other,
        };
        Self { kind, message }
    }
}
