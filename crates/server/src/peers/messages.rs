//! The questions that one server asks about another's replicas, and their answers.
//!
//! Any question may be lost, delayed or asked twice. Each names the graph and the server that it is
//! meant for, so another process that has taken over an address refuses it. Questions carry no format
//! version, since the catalog starts only servers that support the version in use.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shoal_catalog::{Digest, Receipt, WriteId};
use shoal_graph::{FileEntry, SaveMark};
use shoal_graph::{Spot, Trail};
use shoal_protocol::ServerId;
use shoal_protocol::reads::Witness;
use shoal_types::{Epoch, GraphId, Handle, Node, PartitionId, Position};
use shoal_types::{NodeId, TableId};
use shoal_wire::Wire;

use crate::budget::turns::Turn;
use crate::parts::{PartName, SealedPart};
use crate::ports::Lane;
use crate::reads::PastRead;
use crate::shortage::Declined;

/// A kind of question, and what answers it.
pub(crate) trait Question: Into<Request> {
    const LANE: Lane;
    type Answer: Wire;
}

macro_rules! questions {
    ($($tag:literal: $name:ident on $lane:ident gives $answer:ty;)*) => {
        pub(crate) enum Request {
            $($name($name),)*
        }
        shoal_wire::oneof! { Request { $($tag: $name(1: question)),* } }
        $(
            impl From<$name> for Request {
                fn from(question: $name) -> Self {
                    Self::$name(question)
                }
            }
            impl Question for $name {
                const LANE: Lane = Lane::$lane;
                type Answer = $answer;
            }
        )*
    };
}

questions! {
    1: Locate on Writes gives Vec<Option<Located>>;
    2: Store on Writes gives Stored;
    3: Fetch on Repairs gives Fetched;
    4: Lend on Repairs gives Bytes;
    5: ReadPages on Repairs gives FoundPages;
    6: Survey on Repairs gives Surveyed;
    7: LocateActive on Writes gives Vec<Option<(Located, Activity)>>;
    8: Releases on Writes gives ();
    10: Reserve on Writes gives ();
    11: HoldLog on Repairs gives ();
    12: Turn on Writes gives bool;
    13: EndLoans on Repairs gives ();
    14: Fits on Writes gives ();
    20: Compare on Repairs gives Vec<Saved>;
    21: RealTime on Writes gives Duration;
    22: Superseded on Writes gives Vec<Option<u64>>;
    30: Relay on Writes gives Relayed;
    31: Collect on Writes gives Relayed;
    32: CallRoll on Writes gives Vec<Witness>;
    33: Testify on Writes gives Witness;
    280: Lives on Repairs gives Option<Vec<(NodeId, Handle)>>;
    281: Trace on Repairs gives Option<(Vec<Spot>, Option<Trail>)>;
    460: TraceLater on Repairs gives Option<Later>;
    461: ErasedSince on Repairs gives Option<Vec<(NodeId, Epoch)>>;
    462: Ageless on Repairs gives Option<Vec<Handle>>;
    463: CreatedBy on Repairs gives Option<Vec<Handle>>;
    530: Tied on Repairs gives Option<Vec<NodeId>>;
    531: Losses on Repairs gives Option<Vec<(NodeId, u64)>>;
    350: IsTroubled on Repairs gives bool;
    410: StandIn on Repairs gives Option<Vec<PastRead>>;
}

/// Asks the directory for the handles of these ids. They are grouped by *shard*, which is one
/// partition's share of the directory. A shard that the server does not serve is answered with `None`.
pub(crate) struct Locate {
    pub shards: Vec<(PartitionId, Vec<Node>)>,
}
shoal_wire::message! { Locate { 1: shards } }

/// One directory shard's answer.
pub(crate) struct Located {
    /// The epoch at which the ids were looked up. A node that was not found may have been created
    /// since.
    pub epoch: Epoch,
    pub handles: Vec<Option<Handle>>,
    /// Every node that was found has had a row or an edge at this time or later.
    pub active_since: shoal_types::Time,
    /// How many nodes the partition owns.
    pub nodes: u64,
    /// Those of the ids that were not found and have been erased, by their places, which are ascending.
    pub erased: Vec<u32>,
    /// The same for those with a removal that the partition keeps for an idle feed, if the graph drops idle nodes.
    pub with_removals: Vec<u32>,
}
shoal_wire::message! { Located { 1: epoch, 2: handles, 3: active_since, 4: nodes, 280: erased, 530: with_removals } }

/// As [`Locate`], and asks how close each node is to going idle.
pub(crate) struct LocateActive(pub Locate);
shoal_wire::newtype! { LocateActive(Locate) }

/// When the nodes of one [`Located`] were last active.
pub(crate) struct Activity {
    /// The graph's clock at the answer's epoch.
    pub clock: shoal_types::Time,
    /// For each node that was found, in order, the time of its latest row or edge.
    pub times: Vec<shoal_types::Time>,
}
shoal_wire::message! { Activity { 1: clock, 2: times } }

/// Asks a server to sync these parts, which may be none, and to say which of its replicas are
/// keeping up.
pub(crate) struct Store {
    pub parts: Vec<(PartName, SealedPart)>,
}
shoal_wire::message! { Store { 1: parts } }

/// The answer to [`Store`], which says that all its parts are on disk.
#[derive(Clone)]
pub(crate) struct Stored {
    pub receipt: Receipt,
    /// The partitions whose replicas on this server are nearly up to date, so that a new write would
    /// soon be readable.
    pub keeping_up: Vec<PartitionId>,
}
shoal_wire::message! { Stored { 1: receipt, 2: keeping_up } }

/// Asks a server to pass these encoded questions on, each to the server beside it.
pub(crate) struct Relay {
    pub questions: Vec<(ServerId, Bytes)>,
}
shoal_wire::message! { Relay { 1: questions } }

impl Relay {
    /// A relay sends what answers it has within this time of being asked.
    pub const HOLD: Duration = Duration::from_millis(100);
}

/// Asks a relay for the answers that have come since it gave this ticket.
pub(crate) struct Collect {
    pub ticket: u64,
}
shoal_wire::message! { Collect { 1: ticket } }

/// A question's place in its [`Relay`], and its encoded answer.
pub(crate) type RelayedAnswer = (u32, Result<Bytes, Declined>);

pub(crate) struct Relayed {
    pub answers: Vec<RelayedAnswer>,
    /// `None` if no more answers will come.
    pub ticket: Option<u64>,
}
shoal_wire::message! { Relayed { 1: answers, 2: ticket } }

/// Asks a teller for the answers to its next roll call, which should confirm this epoch.
pub(crate) struct CallRoll(pub Epoch);
shoal_wire::newtype! { CallRoll(Epoch) }

/// Asks a voter which epochs it holds. It first waits for [`Testify::WAIT`] at most, until it holds this one.
pub(crate) struct Testify(pub Epoch);
shoal_wire::newtype! { Testify(Epoch) }

impl Testify {
    pub const WAIT: Duration = Duration::from_millis(250);
}

/// Says that a gateway is done with an attempt to store a write, so that no room need be kept for parts
/// that were not committed. It is only a hint.
#[derive(Clone, Copy)]
pub(crate) struct Release {
    pub write: WriteId,
    /// The only epoch that can hold the attempt, or zero if none can.
    pub decided: Epoch,
}
shoal_wire::message! { Release { 1: write, 2: decided } }

/// The attempts that have ended at a gateway since its last round.
pub(crate) struct Releases {
    pub attempts: Vec<Release>,
}
shoal_wire::message! { Releases { 1: attempts } }

/// Asks whether the server could now give this much memory to a write, as its gateway. It keeps none.
pub(crate) struct Fits {
    pub bytes: u64,
    /// Asks instead whether its replicas leave room to store that much, once the writes under way have ended.
    pub is_for_parts: bool,
}
shoal_wire::message! { Fits { 1: bytes, 2: is_for_parts } }

/// Asks a member of the catalog to keep memory for settling a write's nodes, until the [`Release`].
/// A server that does not answer is taken to have the room. With
/// no bytes, it only asks whether the catalog can take new nodes at all.
#[derive(Clone, Copy)]
pub(crate) struct Reserve {
    pub write: WriteId,
    pub bytes: u64,
}
shoal_wire::message! { Reserve { 1: write, 2: bytes } }

/// Asks for the time since 1970 by the server's clock.
pub(crate) struct RealTime;
shoal_wire::message! { RealTime {} }

/// Asks how many rows each of these committed parts has had left out as superseded. There is no count from a
/// replica that has not applied the part's epoch within [`Superseded::WAIT`], or has forgotten it.
pub(crate) struct Superseded {
    pub parts: Vec<(PartitionId, (Epoch, Position))>,
}
shoal_wire::message! { Superseded { 1: parts } }

impl Superseded {
    pub const WAIT: Duration = Duration::from_millis(250);
}

/// Asks for [every handle](shoal_graph::View::lives) that some ids of a type have had. There is no answer from a replica
/// that lacks the epoch `at_least`.
#[derive(Clone)]
pub(crate) struct Lives {
    pub shard: PartitionId,
    pub table: TableId,
    pub ids: Vec<NodeId>,
    pub at_least: Epoch,
}
shoal_wire::message! { Lives { 1: shard, 2: table, 3: ids, 4: at_least } }

/// Asks in the same way for the next [spots](shoal_graph::View::trace) that a partition knows for some nodes.
#[derive(Clone)]
pub(crate) struct Trace {
    pub partition: PartitionId,
    pub table: TableId,
    pub nodes: Arc<Vec<Handle>>,
    pub from: Trail,
    pub at_least: Epoch,
}
shoal_wire::message! { Trace { 1: partition, 2: table, 3: nodes, 4: from, 5: at_least } }

/// Asks in the same way for the spots of what a partition has been given [since](shoal_graph::Replica::spots_after) an epoch.
#[derive(Clone)]
pub(crate) struct TraceLater {
    pub partition: PartitionId,
    pub table: TableId,
    pub nodes: Arc<Vec<Handle>>,
    pub since: Epoch,
    pub at_least: Epoch,
}
shoal_wire::message! { TraceLater { 1: partition, 2: table, 3: nodes, 4: since, 5: at_least } }

pub(crate) struct Later {
    pub spots: Vec<Spot>,
    /// The epoch up to which those are all. It is `None` if only a new trace can tell.
    pub through: Option<Epoch>,
}
shoal_wire::message! { Later { 1: spots, 2: through } }

/// Asks in the same way which of a partition's nodes are [ageless](shoal_graph::View::ageless).
#[derive(Clone)]
pub(crate) struct Ageless {
    pub partition: PartitionId,
    pub table: TableId,
    pub nodes: Vec<Handle>,
    pub at_least: Epoch,
}
shoal_wire::message! { Ageless { 1: partition, 2: table, 3: nodes, 4: at_least } }

/// Asks in the same way which of a partition's nodes were created at the `latest` time or before.
#[derive(Clone)]
pub(crate) struct CreatedBy {
    pub partition: PartitionId,
    pub table: TableId,
    pub nodes: Vec<Handle>,
    pub latest: shoal_types::Time,
    pub at_least: Epoch,
}
shoal_wire::message! { CreatedBy { 1: partition, 2: table, 3: nodes, 4: latest, 5: at_least } }

/// Asks in the same way which of some ids have been erased after an epoch, and when first. Any partition knows.
#[derive(Clone)]
pub(crate) struct ErasedSince {
    pub partition: PartitionId,
    pub table: TableId,
    pub ids: Arc<Vec<NodeId>>,
    pub since: Epoch,
    pub at_least: Epoch,
}
shoal_wire::message! { ErasedSince { 1: partition, 2: table, 3: ids, 4: since, 5: at_least } }

/// The entries of one relation in a partition that became known `since` a time, at an epoch that is `at_least` this.
#[derive(Clone, Copy)]
pub(crate) struct Entries {
    pub partition: PartitionId,
    pub table: TableId,
    pub since: shoal_types::Time,
    pub at_least: Epoch,
}
shoal_wire::message! { Entries { 1: partition, 2: table, 3: since, 4: at_least } }

/// Asks for some nodes that have lost one of these entries at the very time at which it became known.
#[derive(Clone)]
pub(crate) struct Tied {
    pub among: Entries,
    pub most: u32,
}
shoal_wire::message! { Tied { 1: among, 2: most } }

/// Asks how many of these entries each of some nodes has lost `before` a time. They are ascending. Those that have lost
/// none are left out. `with_erased`, erased entries count too, and an erased node has lost any number. Otherwise it has lost none.
#[derive(Clone)]
pub(crate) struct Losses {
    pub among: Entries,
    pub ids: Arc<Vec<NodeId>>,
    pub before: shoal_types::Time,
    pub with_erased: bool,
}
shoal_wire::message! { Losses { 1: among, 2: ids, 3: before, 4: with_erased } }

/// Asks for those of these parts that the server has, in order, up to a limit on the answer's size.
#[derive(Clone)]
pub(crate) struct Fetch {
    pub partition: PartitionId,
    pub writes: Vec<WriteId>,
    /// The server first waits for [`Fetch::WAIT`] at most, until it has them or its replica has applied this epoch.
    pub after: Epoch,
    /// See [`Fetch::enough_bytes`].
    pub enough: Option<u64>,
}
shoal_wire::message! { Fetch { 1: partition, 2: writes, 10: after, 11: enough } }

impl Fetch {
    pub const WAIT: Duration = Duration::from_millis(250);

    /// No further part is added to an answer of this size. A server with little memory asks for less than others.
    pub fn enough_bytes(&self) -> usize {
        self.enough.unwrap_or(u64::MAX).clamp(1, 4 << 20) as usize
    }

    pub fn names(&self) -> impl Iterator<Item = PartName> {
        self.writes.iter().map(|&write| PartName { write, partition: self.partition })
    }
}

pub(crate) struct Fetched {
    pub parts: Vec<(WriteId, SealedPart)>,
    /// The epoch of the server's checkpoint, which can be copied if the parts are gone.
    pub checkpoint: Option<Epoch>,
}
shoal_wire::message! { Fetched { 1: parts, 2: checkpoint } }

/// Asks for the manifest of a replica's checkpoint. The server keeps its files for a while.
pub(crate) struct Lend {
    pub partition: PartitionId,
}
shoal_wire::message! { Lend { 1: partition } }

/// Asks whether something keeps the server's replica of a partition from working. That is not so while it is being opened.
pub(crate) struct IsTroubled(pub PartitionId);
shoal_wire::newtype! { IsTroubled(PartitionId) }

/// Asks whether clients read a partition's history from the server, in place of [its keeper](crate::replicas::rehearsal).
/// If so, the answer has the reads that it has kept since it was last asked.
#[derive(Clone, Copy)]
pub(crate) struct StandIn {
    pub partition: PartitionId,
    /// Whether it should tell its clients to stay, for the next few seconds.
    pub holds_clients: bool,
    /// Whether it should keep their next reads.
    pub wants_reads: bool,
}
shoal_wire::message! { StandIn { 1: partition, 2: holds_clients, 3: wants_reads } }

/// Asks a replica to [keep the log from being cut](crate::replicas::chase) for a few seconds.
pub(crate) struct HoldLog {
    pub partition: PartitionId,
}
shoal_wire::message! { HoldLog { 1: partition } }

/// Tells a replica that a peer has finished copying, so that the files which were lent need not be kept.
pub(crate) struct EndLoans {
    pub partition: PartitionId,
}
shoal_wire::message! { EndLoans { 1: partition } }

/// Asks for what a server has of the pages `first..end` of one [span](shoal_graph::Span) of a file.
pub(crate) struct ReadPages {
    pub partition: PartitionId,
    pub file: FileEntry,
    pub span: u64,
    pub first: u32,
    pub end: u32,
}

/// See [`shoal_graph::Pages`].
pub(crate) struct FoundPages {
    pub bytes: Bytes,
    pub checksums: Bytes,
}
shoal_wire::message! { ReadPages { 1: partition, 2: file, 3: span, 4: first, 5: end } }
shoal_wire::message! { FoundPages { 1: bytes, 2: checksums } }

/// Asks which files a server has saved of these partitions.
pub(crate) struct Compare {
    pub partitions: Vec<PartitionId>,
}
shoal_wire::message! { Compare { 1: partitions } }

#[derive(Default)]
pub(crate) struct Saved {
    /// See [`shoal_graph::Replica::recent_saves`].
    pub recent: Vec<(SaveMark, u64)>,
    /// Whether the replica is nearly up to date, and is not about to be replaced.
    pub is_keeping_up: bool,
    /// Whether the server has disk and memory to spare for a copy.
    pub has_room: bool,
}
shoal_wire::message! { Saved { 1: recent, 2: is_keeping_up, 3: has_room } }

/// Asks which partitions of the import the server has installed, which means received, checked and
/// synced.
pub(crate) struct Survey;
shoal_wire::message! { Survey {} }

pub(crate) struct Surveyed {
    pub receipt: Receipt,
    pub uploads: Vec<Upload>,
}
shoal_wire::message! { Surveyed { 1: receipt, 2: uploads } }

/// One installed partition of an import.
#[derive(Clone)]
pub(crate) struct Upload {
    pub partition: PartitionId,
    pub manifest: Digest,
    /// For each type, in the schema's order.
    pub nodes: Vec<u64>,
    pub edge_ends: u64,
}
shoal_wire::message! { Upload { 1: partition, 2: manifest, 3: nodes, 4: edge_ends } }

/// A question, with the graph and the server that it is meant for.
pub(crate) struct Addressed {
    pub graph: GraphId,
    pub to: ServerId,
    pub request: Request,
}
shoal_wire::message! { Addressed { 1: graph, 2: to, 3: request } }

impl Addressed {
    pub fn encode(&self) -> Bytes {
        // A buffer that grows by doubling would copy the parts again.
        let room = |(_, part): &(_, SealedPart)| part.bytes().len() + 128;
        let mut bytes = Vec::with_capacity(match &self.request {
            Request::Store(Store { parts }) => parts.iter().map(room).sum(),
            _ => 0,
        });
        shoal_wire::encode_into(self, &mut bytes);
        bytes.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        decode(bytes)
    }

    /// The graph that an encoded question is about. The rest is not decoded.
    pub fn graph_of(bytes: &[u8]) -> Result<GraphId, String> {
        shoal_wire::Fields(bytes).only(1).map_err(|error| error.to_string())
    }
}

pub(crate) fn encode(message: &impl Wire) -> Bytes {
    shoal_wire::encode(message).into()
}

pub(crate) fn decode<T: Wire>(bytes: &[u8]) -> Result<T, String> {
    shoal_wire::decode(bytes).map_err(|error| error.to_string())
}
