//! What servers ask each other about the catalog, and the answers.

use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_catalog::{ClusterId, Order, Updates};
use shoal_types::{Epoch, GraphId};

use super::moment::Moment;
use super::seniority::Rank;

use crate::folder::ClusterIdentity;

/// A member whose last confirmation by a majority is older than this may be cut off from the
/// others.
pub(super) const STALE: Duration = Duration::from_millis(500);

/// The most bytes in a request or an answer.
pub(crate) const MAX_BYTES: usize = 32 << 20;

/// The rates of two machines' clocks are assumed to differ by less than one part in this many.
const DRIFT_ONE_IN: u32 = 1_000;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Any server answers with a [`Greeting`], also one of another cluster.
    Hello,
    /// The leader answers with `Led<Verdict>`.
    Propose(#[serde(with = "with_rows")] Order),
    /// The leader answers with `Led<Newest>`.
    Confirm,
    /// The leader answers with `Option<Confirmed>`, after a majority next confirms it. It asks for that
    /// ten times a second.
    NextRound,
    /// Any server answers with a [`Report`](crate::admin::Report), after waiting a moment for its
    /// replicas to reach the epoch. The lag of each replica is [`Appended`].
    Report(Option<(GraphId, Epoch)>),
    /// Any server answers with `()` once its mirror shows this revision.
    Reach(u64),
    /// Any server answers with `Option<(u64, u64)>`: the term and index at which its Raft log ends.
    LogEnd,
    /// As `Report`, but the answer is `(Report, u64)`, with the report's `memory_bytes`.
    ReportWithMemory(Option<(GraphId, Epoch)>),
    /// A member answers with `Option<Fingerprints>`: the hashes of its states at this revision, if the
    /// leader with this random tag made it.
    Fingerprints((u64, u64)),
    /// Any server takes this step of a restore, and answers as the step says.
    Restore(crate::restore::Step),
    /// Any server answers with a `bool`: whether a majority confirms that the server at this address has
    /// been removed.
    IsRemoved(String),
    /// Any server, also one of another cluster, answers with a `bool`: whether it has set aside its
    /// files of this cluster.
    HasLeft(ClusterId),
}

/// A value at the very end of a message. Adding one needs no format version: a server of an earlier
/// release does not read so far, and in a message from such a server the value is its default.
#[derive(Default, Serialize)]
pub(crate) struct Appended<T>(pub T);

impl<'a, T: Deserialize<'a> + Default> Deserialize<'a> for Appended<T> {
    fn deserialize<D: serde::Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(from).unwrap_or_default()))
    }
}

/// Sends an order with the number of its [rows](Order::rows) [`Appended`].
mod with_rows {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use shoal_catalog::{Command, Order};

    use super::Appended;

    pub fn serialize<S: Serializer>(order: &Order, to: S) -> Result<S::Ok, S::Error> {
        (order, order.rows()).serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Order, D::Error> {
        let (mut order, Appended(rows)) = <(Order, Appended<u64>)>::deserialize(from)?;
        if let Order::Command(_, command) = &mut order
            && let Command::Commit(commit) | Command::Settle(commit, _) = &mut **command
        {
            commit.rows = rows;
        }
        Ok(order)
    }
}

/// Who a server is.
#[derive(Serialize, Deserialize)]
pub(crate) struct Greeting {
    /// Its cluster, if it knows.
    pub charter: Option<ClusterIdentity>,
    /// Whether the catalog has given it an incarnation. In the answer to a [`Claim`], that must be under
    /// the address which was claimed.
    pub started: bool,
    /// Whether its last trial write failed.
    pub disk_fails: Appended<bool>,
}

/// What a server adds to its greeting if the receiver is on its roster. The module `claims` says why.
#[derive(Serialize, Deserialize)]
pub(crate) struct Claim {
    /// The sender's address.
    pub from: String,
    /// The address on the roster. The server that answers there may know itself by another.
    pub to: String,
    pub charter: ClusterIdentity,
}

/// The members, by address, as someone last knew them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seats {
    /// The Raft term. Of two lists of members, the one with the higher term is newer.
    pub term: u64,
    pub leader: Option<String>,
    pub members: Vec<String>,
}

/// One message of a mirror's stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct Feed {
    pub seats: Seats,
    /// `None` if the sender is not a member, is behind the mirror, or follows another history. The
    /// stream then ends.
    pub update: Option<Updates>,
    /// The mirror has seen entries that are not in this member's history.
    pub diverged: bool,
    pub confirmed: Option<Confirmed>,
    /// What the sender's log holds, if it is a member. Only the first message of a stream says so.
    pub rank: Appended<Rank>,
}

/// A majority's confirmation of the newest epoch, in a form that can be passed between machines. It
/// holds only durations, since two machines' clocks run at about the same rate but may show different
/// times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Confirmed {
    pub newest: Newest,
    /// How long before this answer the majority was asked.
    pub age: Duration,
    /// How long before this answer the request for it arrived.
    held: Duration,
}

impl Confirmed {
    /// Makes the answer to a request that came at `arrived`, from a confirmation that was requested
    /// at `asked`.
    pub fn new((newest, asked): (Newest, Moment), arrived: Moment) -> Self {
        let now = Moment::now();
        Self { newest, age: now.since(asked), held: now.since(arrived) }
    }

    /// Returns a moment on the receiver's clock that is no later than when the majority was asked.
    ///
    /// However slow the network was, the answer was made at least `held` after the request was `sent`.
    /// The majority was asked `age` before that.
    pub fn asked(&self, sent: Moment) -> Option<Moment> {
        let drift = self.held.checked_add(self.age)? / DRIFT_ONE_IN;
        let asked = sent.shifted(self.held, self.age.checked_add(drift)?)?;
        Some(asked.min(Moment::now()))
    }
}

/// How far the catalog had got at a moment when a majority confirmed its leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Newest {
    pub revision: u64,
    /// The [random tag](shoal_catalog::Entry::leader) of the leader that made that revision.
    pub leader: u64,
    /// The newest epoch of each graph.
    pub epochs: Vec<(GraphId, Epoch)>,
}

/// An answer that only the leader can give.
pub(crate) type Led<T> = Result<T, Undecided>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Undecided {
    /// Nothing was proposed, for this reason.
    Declined(String),
    /// It was proposed, and may yet take effect.
    InDoubt(String),
}

impl From<shoal_replication::Error> for Undecided {
    fn from(error: shoal_replication::Error) -> Self {
        match error {
            shoal_replication::Error::InDoubt(cause) => Self::InDoubt(cause),
            other => Self::Declined(other.to_string()),
        }
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("these types can always be written to memory").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> std::io::Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|cause| std::io::Error::new(std::io::ErrorKind::InvalidData, cause))
}
