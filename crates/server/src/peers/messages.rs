//! The questions that one server asks about another's replicas, and their answers.
//!
//! Any question may be lost, delayed or asked twice. Each names the graph and the server that it is
//! meant for, so another process that has taken over an address refuses it. Questions carry no format
//! version, since the catalog starts only servers that support the version in use.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_catalog::{Digest, Receipt, WriteId};
use shoal_graph::FileEntry;
use shoal_protocol::ServerId;
use shoal_types::{Epoch, GraphId, Handle, NodeId, PartitionId};

use crate::budget::turns::Turn;
use crate::parts::{PartName, SealedPart};
use crate::ports::Lane;

/// A kind of question, and what answers it.
pub(crate) trait Question: Into<Request> {
    const LANE: Lane;
    type Answer: Serialize + DeserializeOwned;
}

macro_rules! questions {
    ($($name:ident on $lane:ident gives $answer:ty;)*) => {
        #[derive(Serialize, Deserialize)]
        pub(crate) enum Request {
            $($name($name),)*
        }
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
    Locate on Writes gives Vec<Option<Located>>;
    Store on Writes gives Stored;
    Fetch on Repairs gives Fetched;
    Lend on Repairs gives Bytes;
    ReadFile on Repairs gives Bytes;
    Survey on Repairs gives Surveyed;
    LocateActive on Writes gives Vec<Option<(Located, Activity)>>;
    Release on Writes gives ();
    Capacity on Writes gives u64;
    Reserve on Writes gives ();
    HoldLog on Repairs gives ();
    Turn on Writes gives bool;
    EndLoans on Repairs gives ();
}

/// Asks the directory for the handles of these ids. They are grouped by *shard*, which is one
/// partition's share of the directory. A shard that the server does not serve is answered with `None`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Locate {
    pub shards: Vec<(PartitionId, Vec<NodeId>)>,
}

/// One directory shard's answer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Located {
    /// The epoch at which the ids were looked up. A node that was not found may have been created
    /// since.
    pub epoch: Epoch,
    pub handles: Vec<Option<Handle>>,
    /// Every node that was found has had a row or an edge at this time or later.
    pub active_since: shoal_types::Time,
    /// How many nodes the partition owns.
    pub nodes: u64,
}

/// As [`Locate`], and asks how close each node is to going idle. From format version 9.
#[derive(Serialize, Deserialize)]
pub(crate) struct LocateActive(pub Locate);

/// When the nodes of one [`Located`] were last active.
#[derive(Serialize, Deserialize)]
pub(crate) struct Activity {
    /// The graph's clock at the answer's epoch.
    pub clock: shoal_types::Time,
    /// For each node that was found, in order, the time of its latest row or edge.
    pub times: Vec<shoal_types::Time>,
}

/// Asks a server to sync these parts, which may be none, and to say which of its replicas are
/// keeping up.
#[derive(Serialize, Deserialize)]
pub(crate) struct Store {
    pub parts: Vec<(PartName, SealedPart)>,
}

/// The answer to [`Store`], which says that all its parts are on disk.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stored {
    pub receipt: Receipt,
    /// The partitions whose replicas on this server are nearly up to date, so that a new write would
    /// soon be readable.
    pub keeping_up: Vec<PartitionId>,
}

/// Says that a gateway is done with an attempt to store a write, so that no room need be kept for parts
/// that were not committed. It needs no format version, since it is only a hint, and a server of an
/// earlier release answers it with an error.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Release {
    pub write: WriteId,
    /// The only epoch that can hold the attempt, or zero if none can.
    pub decided: Epoch,
}

/// Asks for the most memory that the server could ever give to one write. Like [`Release`], it needs no
/// format version. A server that does not answer is taken to have enough.
#[derive(Serialize, Deserialize)]
pub(crate) struct Capacity;

/// Asks a member of the catalog to keep memory for settling a write's nodes, until the [`Release`]. It
/// needs no format version either, since a server that does not answer is taken to have the room. With
/// no bytes, it only asks whether the catalog can take new nodes at all.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Reserve {
    pub write: WriteId,
    pub bytes: u64,
}

/// Asks for those of these parts that the server has, in order, up to a limit on the answer's size.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub partition: PartitionId,
    pub writes: Vec<WriteId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Fetched {
    pub parts: Vec<(WriteId, SealedPart)>,
    /// The epoch of the server's checkpoint, which can be copied if the parts are gone.
    pub checkpoint: Option<Epoch>,
}

/// Asks for the manifest of a replica's checkpoint. The server keeps its files for a while.
#[derive(Serialize, Deserialize)]
pub(crate) struct Lend {
    pub partition: PartitionId,
}

/// Asks a replica to [keep the log from being cut](crate::replicas::chase) for a few seconds. Like [`Release`], it
/// needs no format version.
#[derive(Serialize, Deserialize)]
pub(crate) struct HoldLog {
    pub partition: PartitionId,
}

/// Tells a replica that a peer has finished copying, so that the files which were lent need not be kept.
/// Like [`Release`], it needs no format version.
#[derive(Serialize, Deserialize)]
pub(crate) struct EndLoans {
    pub partition: PartitionId,
}

/// Asks for the bytes of a checkpoint's file from `offset` on, up to a limit on the answer's size.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadFile {
    pub partition: PartitionId,
    pub file: FileEntry,
    pub offset: u64,
}

/// Asks which partitions of the import the server has installed, which means received, checked and
/// synced.
#[derive(Serialize, Deserialize)]
pub(crate) struct Survey;

#[derive(Serialize, Deserialize)]
pub(crate) struct Surveyed {
    pub receipt: Receipt,
    pub uploads: Vec<Upload>,
}

/// One installed partition of an import.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Upload {
    pub partition: PartitionId,
    pub manifest: Digest,
    pub nodes: u64,
    pub edge_ends: u64,
}

/// A question, with the graph and the server that it is meant for.
#[derive(Serialize, Deserialize)]
pub(crate) struct Addressed {
    pub graph: GraphId,
    pub to: ServerId,
    pub request: Request,
}

impl Addressed {
    pub fn encode(&self) -> Bytes {
        encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        decode(bytes)
    }

    /// The graph that an encoded question is about, which is its first field.
    pub fn graph_of(bytes: &[u8]) -> Result<GraphId, String> {
        decode(bytes)
    }
}

pub(crate) fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("plain data always serializes").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    postcard::from_bytes(bytes).map_err(|error| format!("a message is malformed: {error}"))
}
