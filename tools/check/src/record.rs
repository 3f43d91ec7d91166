//! What every client sent and got, and what was being done to the servers meanwhile.
//!
//! All clients run in one process, so every moment here is a reading of one monotonic clock: the time
//! since the recording began. Nothing in a record comes from a server but through the client's
//! public interface.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, BufWriter, Write as _};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use shoal_types::{Epoch, NodeId, Owners, PartitionId, Position};
use shoal_workload::{Graph, Spec, Version, fill_row};

use crate::timed::Columns;
pub use crate::timed::{Past, TimeRules};

/// The version of the file format.
pub const VERSION: u32 = 2;

/// One run, or the part of one that lies between two restores.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// [`VERSION`], as it was when this was written.
    pub version: u32,
    /// What was imported, and where it went.
    pub import: Import,
    /// The servers' retention time, or less.
    pub retention: Duration,
    /// The kind of each fault that was inflicted, in order.
    pub faults: Vec<String>,
    /// In order. Each lasts until the next.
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
    /// Each history that a new client was told.
    pub histories: BTreeSet<String>,
    /// Set if the cluster was restored just before this record began. `writes` then begins with the
    /// earlier ones that the restore kept.
    pub restore: Option<Restore>,
}

/// What a restore left behind.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restore {
    /// The history before it, if the cluster knew of the restore and so had to give up that name.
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
    /// Decides those rows' bytes. No two writes share one.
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
}

/// Which outcomes are allowed or required for a call that lies wholly within a phase.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// At most one server is faulty: no read fails, and writes stall only briefly.
    Full,
    /// These partitions have no majority. What touches them fails and names them; the rest goes on.
    Without {
        /// The partitions.
        lost: Vec<PartitionId>,
        /// Whether the catalog still has its majority.
        catalog: bool,
        /// Whether the replicas are only cut off, which a client on their own host does not notice.
        cut: bool,
    },
    /// These partitions have no majority of working disks, so no write to them is acknowledged.
    Unwritable(Vec<PartitionId>),
    /// Writes may be refused, but no read of the newest epoch fails.
    Readable,
    /// The catalog has no majority: reads go on, and no new write is acknowledged.
    ReadOnly,
    /// A majority of each of these partitions needs a replica that has forgotten writes.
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

/// One read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// Who and when.
    pub call: Call,
    /// Whether the client reads servers on its own host without the network.
    pub same_host: bool,
    /// At which epoch.
    pub at: At,
    /// What was asked.
    pub question: Question,
    /// What came back.
    pub outcome: Result<Answer, Failure>,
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
    /// The newest, when all faults and writes are over, to find what was lost.
    End,
}

/// What a read asked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Question {
    /// Distinct ids, unless they have times.
    pub seeds: Vec<i64>,
    /// With none, only the seeds' rows are asked for, through `features`.
    pub fanouts: Vec<i32>,
    /// The draw's seed.
    pub seed: u64,
    /// Whether rows were asked for.
    pub features: bool,
    /// Set if it was asked as of a time.
    pub past: Option<Past>,
}

/// A batch, in short.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The epoch that it was tagged with.
    pub epoch: Epoch,
    /// Its lag, asked for after the call's `ended`.
    pub lag: Duration,
    /// The digest of all but its rows.
    pub structure: u64,
    /// The digest of all of it.
    pub whole: u64,
    /// How many of its rows came from a cache.
    pub rows_from_cache: u64,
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
    /// In a graph with times, about when its edges and rows happened.
    pub time: Option<i64>,
    /// Whether one of its edges leads to no node, so that all of it must be refused.
    pub dangling: bool,
    /// In order, and at least one.
    pub attempts: Vec<Attempt>,
}

/// One sending of a write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    /// Who and when.
    pub call: Call,
    /// Whether the key was sent with other contents, after it had been acknowledged.
    pub altered: bool,
    /// What came back.
    pub outcome: Result<Ack, Failure>,
}

/// Where a write was said to appear.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// Its epoch.
    pub epoch: Epoch,
    /// Its place in the order of all writes.
    pub position: Position,
    /// The graph's clock just before that.
    pub clock: Option<i64>,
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
        let (src, dst) = graph.edge_ids(0..self.graph.edges).unzip();
        let ids = graph.node_ids(0..self.graph.nodes).collect();
        Ok(Contents { src, dst, ids, version: Version::IMPORTED.0 })
    }

    /// The partition that is asked where a node lives.
    pub fn shard_of(&self, id: i64) -> PartitionId {
        Owners::new(self.partitions.max(1)).shard_of(NodeId(id))
    }

    /// The partition that owns a node. One that was never created would have gone to its shard, or to
    /// the owner of another node of its write.
    pub fn owner_of(&self, id: i64) -> PartitionId {
        self.owners.get(&id).copied().unwrap_or_else(|| self.shard_of(id))
    }

    /// Whether a request can name this node and touch none of `lost`.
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
    /// The times and edge data that go with these contents, which are its own or nearly so.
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

    /// Whether it is not known if it was committed. An `Unavailable` after a doubt settles nothing.
    pub fn in_doubt(&self) -> bool {
        let failed = |wanted: fn(&Kind) -> bool| {
            self.attempts
                .iter()
                .any(|attempt| attempt.outcome.as_ref().is_err_and(|e| wanted(&e.kind)))
        };
        failed(|kind| *kind == Kind::WriteInDoubt)
            && !failed(|kind| matches!(kind, Kind::UnknownNode(_)))
            && self.ack().is_none()
    }
}

impl From<shoal_protocol::Error> for Failure {
    fn from(error: shoal_protocol::Error) -> Self {
        use shoal_protocol::Error;
        let message = error.to_string();
        let kind = match error {
            Error::Unavailable { partitions, .. } => Kind::Unavailable(partitions),
            Error::WriteInDoubt { .. } => Kind::WriteInDoubt,
            Error::UnknownNode { ids, .. } => Kind::UnknownNode(ids),
            Error::EpochExpired(_) => Kind::EpochExpired,
            Error::InvalidArgument(_) => Kind::InvalidArgument,
            Error::TimeExpired(_) => Kind::TimeExpired,
            Error::OtherHistory(_) | Error::Unauthorized(_) | Error::Interrupted => Kind::Other,
        };
        Self { kind, message }
    }
}
