//! Why a server has no room for something, and why it declines another server's question.
//!
//! Code decides by these values. Their words are only for people.

use shoal_protocol::{Error, Full, Lack, Resource, ServerId};

/// The most entries that one write may remove from a partition, besides the first of each removal. That takes about a second.
pub(crate) const MOST_REMOVED: u64 = 1 << 18;

/// Why room was not promised.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Shortage {
    /// Other requests have the room for now.
    #[error("this server is overloaded with writes: send this one again later")]
    Busy,
    /// Other large writes have had it for as long as this one could wait.
    #[error(
        "this server is overloaded: the write waited in vain for its turn among large ones, for which memory \
         is short: send it again later, or split it"
    )]
    Queue,
    /// Feature rows have it, and must be evicted first. Or recent writes do, until they have been compacted.
    #[error("this server is overloaded, and is freeing memory: send the write again later")]
    Rows,
    /// The replicas have it. The text says how much is free and how much is needed.
    #[error("{0} is nearly full: {1}")]
    Full(Resource, String),
    /// A write that was no larger has just been refused in its turn.
    #[error(
        "the memory is nearly full: a write of this size has just been refused, and others wait ahead of this one"
    )]
    AsBefore,
    /// The server is too small.
    #[error(
        "{resource} is too small for this write, which needs {} MiB where {} MiB can be had: split the write",
        needed.div_ceil(1 << 20),
        most >> 20
    )]
    Never {
        /// What is too small.
        resource: Resource,
        /// The bytes that were asked for.
        needed: u64,
        /// The most bytes that the server could give.
        most: u64,
    },
    /// A replica applies an epoch's removals at once, and other writes wait meanwhile.
    #[error(
        "its removals take {0} entries of one partition's lists, where {MOST_REMOVED} may go at once: split the write"
    )]
    TooManyRemoved(u64),
}

/// Why a question to a server has no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Declined {
    /// There was no room for the question, for what it asks or for its answer.
    #[error(transparent)]
    Short(#[from] Shortage),
    /// Anything else went wrong, at the server or on the way.
    #[error("{0}")]
    Failed(String),
}

shoal_wire::oneof! {
    Shortage {
        1: Busy, 2: Queue, 3: Rows, 4: Full(1: resource, 2: figures),
        5: Never { 1: resource, 2: needed, 3: most }, 6: AsBefore, 460: TooManyRemoved(1: entries)
    }
    Declined { 1: Short(1: shortage), 2: Failed(1: why) }
}

/// A server that gave no answer, and why.
#[derive(Clone, Debug, thiserror::Error)]
#[error("server {server}: {why}")]
pub(crate) struct Problem {
    pub server: ServerId,
    pub why: Declined,
}

impl Shortage {
    /// What the replicas have filled, if that is the cause.
    pub(crate) fn full(&self) -> Option<Resource> {
        match self {
            Self::Full(resource, _) => Some(*resource),
            Self::AsBefore => Some(Resource::Memory),
            _ => None,
        }
    }

    /// What a client is told besides the message. `is_everywhere` means that no other gateway would do better.
    pub(crate) fn lack(&self, is_everywhere: bool) -> Option<Lack> {
        Some(Lack::Full(Full { resource: self.full()?, is_everywhere, clock_follows: false }))
    }

    /// Whether the room will soon be free again.
    pub(crate) fn will_pass(&self) -> bool {
        matches!(self, Self::Busy | Self::Queue | Self::Rows)
    }

    /// Whether memory is lacking, and will not be free soon.
    pub(crate) fn is_of_memory(&self) -> bool {
        matches!(
            self,
            Self::Full(Resource::Memory, _) | Self::Never { resource: Resource::Memory, .. }
        )
    }
}

impl Problem {
    pub fn shortage(&self) -> Option<&Shortage> {
        if let Declined::Short(shortage) = &self.why { Some(shortage) } else { None }
    }
}

impl From<Shortage> for Error {
    fn from(shortage: Shortage) -> Self {
        let (message, lack) = (shortage.to_string(), shortage.lack(false));
        Self::Unavailable { partitions: Vec::new(), message, lack }
    }
}

/// For work whose failures are only reported.
impl From<Shortage> for String {
    fn from(shortage: Shortage) -> Self {
        shortage.to_string()
    }
}

impl From<Problem> for String {
    fn from(problem: Problem) -> Self {
        problem.to_string()
    }
}

impl From<String> for Declined {
    fn from(why: String) -> Self {
        Self::Failed(why)
    }
}

impl From<&str> for Declined {
    fn from(why: &str) -> Self {
        Self::Failed(why.to_owned())
    }
}
