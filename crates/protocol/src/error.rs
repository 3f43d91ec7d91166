//! The errors that users see. Each kind tells the caller what to do next.

use prost::Message;
use shoal_types::{Epoch, PartitionId, Schema, TableId};
use tonic::{Code, Status};

use crate::proto::Failure;
use crate::proto::failure::{self, Kind};

/// The most ids that an error message lists.
const IDS_SHOWN: usize = 5;
/// The most ids or partitions that are sent with a gRPC status, whose trailers are small.
const ITEMS_SENT: usize = 256;
/// The most bytes that strings take there, and what each takes besides its own.
const NAME_BYTES_SENT: usize = 1024;
const NAME_OVERHEAD: usize = 4;
/// A status has its message twice, in trailers that gRPC libraries limit to 8 KiB. These are the most bytes for
/// the plain one, which may triple as it is encoded, and for the one in the details.
const MESSAGE_BYTES: (usize, usize) = (512, 2048);

/// Why a call failed. Messages say what happened and what to do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The call failed for now, and wrote nothing. Too few replicas answered, none had a new enough
    /// epoch, the servers were overloaded, or the deadline passed.
    #[error("{message}")]
    Unavailable {
        /// The partitions that could not answer, if the fault lies with some.
        partitions: Vec<PartitionId>,
        /// What happened.
        message: String,
        /// What there was too little of, if that is why the call failed.
        lack: Option<Lack>,
    },
    /// The write may or may not have been committed.
    #[error("the outcome of write {key:?} is not known ({cause}): send it again with the same key")]
    WriteInDoubt {
        /// The key with which to send it again.
        key: String,
        /// What happened.
        cause: String,
    },
    /// An operator's change, such as a swap, may have been made or may yet be.
    #[error("{0}")]
    ChangeInDoubt(String),
    /// The epoch does not hold these nodes, or they did not exist yet at the requested time.
    #[error("{}", describe_unknown(node_type, ids, names, too_new.as_deref()))]
    UnknownNode {
        /// The nodes' ids.
        ids: Vec<i64>,
        /// Set if the nodes exist, but were created after the requested time. It describes the first of them.
        too_new: Option<Box<TooNew>>,
        /// The name of their type. It is empty in a graph without types.
        node_type: Box<str>,
        /// The strings that the caller gave for the first of them, if it gave strings.
        names: Box<[String]>,
    },
    /// At the epoch that was read, the answer had a node that has since been erased.
    #[error("{}", describe_erased(ids))]
    Erased {
        /// Those of the ids that the caller gave, as far as they are known.
        ids: Vec<i64>,
    },
    /// The epoch is past retention and not pinned.
    #[error("{0}")]
    EpochExpired(String),
    /// The request needs edges or rows that have left the graph's window.
    #[error("{0}")]
    TimeExpired(String),
    /// The request is wrong in itself, and will be wrong again.
    #[error("{0}")]
    InvalidArgument(String),
    /// The servers would have no room for the write even if they were idle. Over gRPC and in Python, this is
    /// an invalid argument.
    #[error("{0}")]
    TooLarge(String),
    /// The client, or the history that it was given, belongs to a graph that has since been
    /// restored, dropped or replaced.
    #[error("{0}")]
    OtherHistory(String),
    /// The token is missing, wrong, or lacks the right.
    #[error("{0}")]
    Unauthorized(String),
    /// The caller asked for the call to stop. A write may have been committed all the same.
    #[error("the call was interrupted")]
    Interrupted,
}

/// What a write or an upload found too little of. Programs decide by this, and never by a message's words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// The gateway is committing other writes as fast as it can. The writer should wait for it.
    Busy,
    /// A server's graphs have nearly filled its memory or its disk.
    Full(Full),
}

/// A refusal for lack of room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Full {
    /// What is nearly full.
    pub resource: Resource,
    /// Whether another gateway would refuse the write too.
    pub is_everywhere: bool,
    /// Whether the gateway has noted the write's times, which the clock of a graph with a window follows.
    pub clock_follows: bool,
}

/// What a server can run out of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Resource {
    /// Memory is not freed soon, so a write does not wait long for it.
    #[error("the memory")]
    Memory,
    /// A write waits for disk space, which is freed once replicas have saved their changes.
    #[error("the disk")]
    Disk,
}
shoal_wire::oneof! { Resource { 1: Memory, 2: Disk } }

/// The two times, formatted for the user, of a node that was created after the requested time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TooNew {
    /// The time that the node was requested at.
    pub requested: String,
    /// The time of the node's first row.
    pub created: String,
}

fn describe_unknown(
    node_type: &str,
    ids: &[i64],
    names: &[String],
    too_new: Option<&TooNew>,
) -> String {
    let named =
        |(at, id): (usize, &i64)| names.get(at).map_or(id.to_string(), |it| format!("{it:?}"));
    let ids = &Vec::from_iter(ids.iter().enumerate().map(named));
    let node = if node_type.is_empty() { "node".into() } else { format!("{node_type:?} node") };
    let Some((TooNew { requested, created }, (id, others))) = too_new.zip(ids.split_first()) else {
        return format!(
            "the graph has no {node} {}: check the id and the epoch, or create the node first",
            some_of(ids)
        );
    };
    let others = match others {
        [] => String::new(),
        _ => format!(" The same goes for {}.", some_of(others)),
    };
    format!(
        "{node} {id} is newer than the requested time: it was created at {created}, and was requested \
         as of {requested}.{others} Use a later time, or give the loader skip_unknown=True"
    )
}

fn describe_erased(ids: &[i64]) -> String {
    let node = if ids.is_empty() { "a node".into() } else { format!("node {}", some_of(ids)) };
    format!(
        "at that epoch this answer had {node}, which has since been erased: read a newer epoch, or sample with allow_erased=True"
    )
}

fn some_of(ids: &[impl ToString]) -> String {
    let shown: Vec<_> = ids.iter().take(IDS_SHOWN).map(ToString::to_string).collect();
    match ids.len() - shown.len() {
        0 => shown.join(", "),
        // The list may have been cut short on its way.
        more if ids.len() == ITEMS_SENT => {
            format!("{} (and at least {more} more)", shown.join(", "))
        }
        more => format!("{} (and {more} more)", shown.join(", ")),
    }
}

impl Error {
    /// An [`Error::Unavailable`] that names no partition.
    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::Unavailable { partitions: Vec::new(), message: message.into(), lack: None }
    }

    /// What there was too little of, if that is why the call failed.
    pub fn lack(&self) -> Option<Lack> {
        if let Self::Unavailable { lack, .. } = self { *lack } else { None }
    }

    /// What is nearly full, if that is why the call failed.
    pub fn full(&self) -> Option<Full> {
        if let Some(Lack::Full(full)) = self.lack() { Some(full) } else { None }
    }

    /// An [`Error::ChangeInDoubt`], with what the operator should do next.
    pub fn change_in_doubt(cause: impl std::fmt::Display, advice: &str) -> Self {
        Self::ChangeInDoubt(format!(
            "the outcome is not known: the change may have been made, or may yet be ({cause}). {advice}"
        ))
    }

    /// An [`Error::UnknownNode`] for nodes that the epoch does not hold.
    pub fn unknown(ids: Vec<i64>) -> Self {
        Self::UnknownNode { ids, too_new: None, node_type: "".into(), names: [].into() }
    }

    /// The error for reading a group of features at an epoch that does not have it.
    pub fn no_features(name: &str, epoch: Epoch) -> Self {
        Self::InvalidArgument(format!(
            "epoch {epoch} has no features named {name:?}: they were dropped before it, or added after it"
        ))
    }

    /// If this is about unknown nodes, says which type they have.
    #[must_use]
    pub fn of_type(mut self, schema: &Schema, table: TableId) -> Self {
        if let (Self::UnknownNode { node_type, .. }, Some(nodes)) =
            (&mut self, schema.type_of(table))
        {
            *node_type = nodes.name.as_str().into();
        }
        self
    }

    /// If this is about unknown nodes, names them by their strings, as far as `name_of` knows those.
    #[must_use]
    pub fn with_names(mut self, name_of: impl FnMut(&i64) -> Option<String>) -> Self {
        if let Self::UnknownNode { ids, names, .. } = &mut self {
            *names = ids.iter().take(ITEMS_SENT).map_while(name_of).collect();
        }
        self
    }

    /// Whether this is an [`Error::UnknownNode`] whose ids a gRPC status may have cut short.
    pub fn may_lack_ids(&self) -> bool {
        matches!(self, Self::UnknownNode { ids, .. } if ids.len() == ITEMS_SENT)
    }

    /// The error for a write that would create a node whose string id was erased after the writer had stored it.
    pub fn unnamed() -> Self {
        Self::InvalidArgument("nothing was written: a string id of this write has just been erased: give the strings again".into())
    }

    /// The error for an erasure whose graph another has taken the name of meanwhile.
    pub fn swapped_while_erasing() -> Self {
        Self::InvalidArgument(
            "this graph was swapped out during the call, so the nodes are hidden only there, and the graph in service may \
             still have them: connect again, and erase them in both".into(),
        )
    }

    /// The error for a write that was to be acknowledged only if it had been committed before.
    pub fn not_a_repeat() -> Self {
        Self::InvalidArgument(
            "nothing was written: no write with this key has been committed".into(),
        )
    }

    /// [`Error::EpochExpired`] for this epoch.
    pub fn expired(epoch: shoal_types::Epoch) -> Self {
        Self::EpochExpired(format!(
            "epoch {epoch} is past the retention time: read a newer one, and pin those you will need"
        ))
    }

    /// [`Error::InvalidArgument`] for a name that no graph has.
    pub fn no_graph(name: &str) -> Self {
        Self::InvalidArgument(format!(
            "the cluster has no graph named {name:?}: `shoal graphs` lists them"
        ))
    }

    /// [`Error::OtherHistory`] for a client whose graph has been restored or replaced.
    pub fn other_history() -> Self {
        Self::OtherHistory(
            "the graph that this client connected to has been restored from a copy, dropped or \
             imported again, so its epochs no longer mean the same: connect again, and do not reuse \
             its epochs or snapshots"
                .into(),
        )
    }

    /// The error that a server chose to send, or `None` if the call failed on the way.
    pub fn from_status(status: &Status) -> Option<Self> {
        let failure = Failure::decode(status.details()).ok()?;
        let (kind, lack) = (failure.kind(), failure.lack());
        let Failure {
            message,
            partitions,
            ids,
            names,
            key,
            node_type,
            everywhere,
            clock_follows,
            ..
        } = failure;
        let full =
            |resource| Lack::Full(Full { resource, is_everywhere: everywhere, clock_follows });
        Some(match kind {
            Kind::Unspecified => return None,
            Kind::Unavailable => Self::Unavailable {
                partitions: partitions.into_iter().map(PartitionId).collect(),
                message,
                lack: match lack {
                    failure::Lack::Busy => Some(Lack::Busy),
                    failure::Lack::Memory => Some(full(Resource::Memory)),
                    failure::Lack::Disk => Some(full(Resource::Disk)),
                    failure::Lack::Unspecified | failure::Lack::TooLarge => None,
                },
            },
            Kind::WriteInDoubt => Self::WriteInDoubt { key, cause: message },
            Kind::ChangeInDoubt => Self::ChangeInDoubt(message),
            Kind::UnknownNode => Self::UnknownNode {
                ids,
                too_new: None,
                node_type: node_type.into(),
                names: names.into(),
            },
            Kind::Erased => Self::Erased { ids },
            Kind::EpochExpired => Self::EpochExpired(message),
            Kind::TimeExpired => Self::TimeExpired(message),
            Kind::InvalidArgument if lack == failure::Lack::TooLarge => Self::TooLarge(message),
            Kind::InvalidArgument => Self::InvalidArgument(message),
            Kind::OtherHistory => Self::OtherHistory(message),
            Kind::Unauthorized => Self::Unauthorized(message),
        })
    }
}

impl From<Error> for Status {
    fn from(error: Error) -> Self {
        let mut failure = Failure { message: error.to_string(), ..Failure::default() };
        let (code, kind) = match error {
            Error::Unavailable { partitions, lack, .. } => {
                failure.set_lack(match lack {
                    None => failure::Lack::Unspecified,
                    Some(Lack::Busy) => failure::Lack::Busy,
                    Some(Lack::Full(Full { resource: Resource::Memory, .. })) => {
                        failure::Lack::Memory
                    }
                    Some(Lack::Full(Full { resource: Resource::Disk, .. })) => failure::Lack::Disk,
                });
                if let Some(Lack::Full(full)) = lack {
                    failure.everywhere = full.is_everywhere;
                    failure.clock_follows = full.clock_follows;
                }
                failure.partitions = partitions.iter().take(ITEMS_SENT).map(|p| p.0).collect();
                (Code::Unavailable, Kind::Unavailable)
            }
            Error::WriteInDoubt { key, cause } => {
                (failure.key, failure.message) = (key, cause);
                (Code::Unknown, Kind::WriteInDoubt)
            }
            Error::UnknownNode { ids, node_type, names, .. } => {
                let mut bytes = 0;
                let fits = |name: &String| {
                    bytes += name.len() + NAME_OVERHEAD;
                    bytes <= NAME_BYTES_SENT
                };
                failure.names = names.into_vec().into_iter().take_while(fits).collect();
                failure.node_type = node_type.into();
                failure.ids = ids.into_iter().take(ITEMS_SENT).collect();
                (Code::NotFound, Kind::UnknownNode)
            }
            Error::Erased { ids } => {
                failure.ids = ids.into_iter().take(ITEMS_SENT).collect();
                (Code::NotFound, Kind::Erased)
            }
            Error::ChangeInDoubt(_) => (Code::Unknown, Kind::ChangeInDoubt),
            Error::EpochExpired(_) => (Code::OutOfRange, Kind::EpochExpired),
            Error::TimeExpired(_) => (Code::OutOfRange, Kind::TimeExpired),
            Error::InvalidArgument(_) => (Code::InvalidArgument, Kind::InvalidArgument),
            Error::TooLarge(_) => {
                failure.set_lack(failure::Lack::TooLarge);
                (Code::InvalidArgument, Kind::InvalidArgument)
            }
            Error::OtherHistory(_) => (Code::FailedPrecondition, Kind::OtherHistory),
            Error::Unauthorized(_) => (Code::Unauthenticated, Kind::Unauthorized),
            Error::Interrupted => (Code::Cancelled, Kind::Unspecified),
        };
        (failure.code, failure.kind) = (code.into(), kind.into());
        let plain = shortened(&failure.message, MESSAGE_BYTES.0);
        failure.message = shortened(&failure.message, MESSAGE_BYTES.1);
        Status::with_details(code, plain, failure.encode_to_vec().into())
    }
}

fn shortened(message: &str, bytes: usize) -> String {
    match message.char_indices().find(|&(at, _)| at >= bytes) {
        Some((end, _)) => format!("{} ...", &message[..end]),
        None => message.to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_refusal_fits_the_trailers_that_a_grpc_library_accepts() {
        let status = Status::from(Error::InvalidArgument("é".repeat(10_000)));
        let mut trailers = Default::default();
        status.add_header(&mut trailers).unwrap();
        assert!(trailers.values().map(|it| it.len()).sum::<usize>() < 6 << 10);
        assert!(matches!(Error::from_status(&status), Some(Error::InvalidArgument(_))));
    }
}
