//! What servers ask each other about the catalog, and the answers.

use std::time::Duration;

use bytes::Bytes;
use shoal_catalog::{ClusterId, Order, Updates};
use shoal_protocol::ServerId;
use shoal_types::{Epoch, GraphId};
use shoal_wire::Wire;

use super::moment::Moment;

use crate::folder::ClusterIdentity;

/// A member whose last confirmation by a majority is older than this may be cut off from the
/// others.
pub(super) const STALE: Duration = Duration::from_millis(500);

/// The most bytes in a request or an answer.
pub(crate) const MAX_BYTES: usize = 32 << 20;

/// The rates of two machines' clocks are assumed to differ by less than one part in this many.
const DRIFT_ONE_IN: u32 = 1_000;

pub(crate) enum Request {
    /// Any server answers with a [`Greeting`], also one of another cluster.
    Hello,
    /// The leader answers with `Led<Verdict>`.
    Propose(Order),
    /// The leader answers with `Led<Newest>`.
    Confirm,
    /// The leader answers with `Option<Confirmed>`, after a majority next confirms it. It asks for that
    /// ten times a second.
    NextRound,
    /// Any server answers with a [`Report`](crate::admin::Report), after waiting a moment for its
    /// replicas to reach the epoch.
    Report(Option<(GraphId, Epoch)>),
    /// Any server answers with `()` once its mirror shows this revision.
    Reach(u64),
    /// A member answers with `Option<Fingerprints>`: the hashes of its states at this revision, if the
    /// leader with this random tag made it.
    Fingerprints((u64, u64)),
    /// Any server takes this encoded step of a restore, and answers as the step says.
    Restore(Bytes),
    /// Any server answers with a `bool`: whether a majority confirms that the server at this address has
    /// been removed.
    IsRemoved(String),
    /// Any server, also one of another cluster, answers with a `bool`: whether it has set aside its
    /// files of this cluster.
    HasLeft(ClusterId),
    /// Any server greets these, and answers with a `Vec<ServerId>` of those that are well.
    Probe(Vec<ServerId>),
}
shoal_wire::oneof! {
    Request {
        1: Hello, 2: Propose(1: it), 3: Confirm, 4: NextRound, 5: Report(1: it), 6: Reach(1: it),
        8: Fingerprints(1: it), 9: Restore(1: it), 10: IsRemoved(1: it),
        11: HasLeft(1: it), 20: Probe(1: it),
    }
}

/// Who a server is.
pub(crate) struct Greeting {
    /// Its cluster, if it knows.
    pub charter: Option<ClusterIdentity>,
    /// Whether the catalog has given it an incarnation. In the answer to a [`Claim`], that must be under
    /// the address which was claimed.
    pub started: bool,
    /// Whether its last trial write failed.
    pub disk_fails: bool,
    /// Whether it has not heard from a majority of the catalog lately.
    pub is_cut_off: bool,
}
shoal_wire::message! { Greeting { 1: charter, 2: started, 3: disk_fails, 4: is_cut_off } }

/// What a server adds to its greeting if the receiver is on its roster. The module `claims` says why.
pub(crate) struct Claim {
    /// The sender's address.
    pub from: String,
    /// The address on the roster. The server that answers there may know itself by another.
    pub to: String,
    pub charter: ClusterIdentity,
    /// Whether the charter's founders are left out, since the receiver is expected to be in that cluster.
    /// If it is, its answer leaves them out too. If not, it ignores the claim, and gets a whole one next.
    pub is_brief: bool,
}
shoal_wire::message! { Claim { 1: from, 2: to, 3: charter, 4: is_brief } }

/// The members, by address, as someone last knew them.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Seats {
    /// The Raft term. Of two lists of members, the one with the higher term is newer.
    pub term: u64,
    pub leader: Option<String>,
    pub members: Vec<String>,
}
shoal_wire::message! { Seats { 1: term, 2: leader, 3: members } }

/// One message of a mirror's stream.
pub(crate) struct Feed {
    pub seats: Seats,
    /// `None` if the sender is not a member, is behind the mirror, or follows another history. The
    /// stream then ends.
    pub update: Option<Updates>,
    pub confirmed: Option<Confirmed>,
}
shoal_wire::message! { Feed { 1: seats, 2: update, 3: confirmed } }

/// A majority's confirmation of the newest epoch, in a form that can be passed between machines. It
/// holds only durations, since two machines' clocks run at about the same rate but may show different
/// times.
#[derive(Clone, Debug)]
pub(crate) struct Confirmed {
    pub newest: Newest,
    /// How long before this answer the majority was asked.
    pub age: Duration,
    /// How long before this answer the request for it arrived.
    held: Duration,
}
shoal_wire::message! { Confirmed { 1: newest, 2: age, 3: held } }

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
#[derive(Clone, Debug)]
pub(crate) struct Newest {
    pub revision: u64,
    /// The [random tag](shoal_catalog::Entry::leader) of the leader that made that revision.
    pub leader: u64,
    /// The newest epoch of each graph.
    pub epochs: Vec<(GraphId, Epoch)>,
}
shoal_wire::message! { Newest { 1: revision, 2: leader, 3: epochs } }

/// An answer that only the leader can give.
pub(crate) type Led<T> = Result<T, Undecided>;

#[derive(Clone, Debug)]
pub(crate) enum Undecided {
    /// Nothing was proposed, for this reason.
    Declined(String),
    /// It was proposed, and may yet take effect.
    InDoubt(String),
}
shoal_wire::oneof! { Undecided { 1: Declined(1: it), 2: InDoubt(1: it) } }

impl From<shoal_replication::Error> for Undecided {
    fn from(error: shoal_replication::Error) -> Self {
        match error {
            shoal_replication::Error::InDoubt(cause) => Self::InDoubt(cause),
            other => Self::Declined(other.to_string()),
        }
    }
}

pub(crate) fn encode(value: &impl Wire) -> Bytes {
    shoal_wire::encode(value).into()
}

pub(crate) fn decode<T: Wire>(bytes: &[u8]) -> std::io::Result<T> {
    Ok(shoal_wire::decode(bytes)?)
}
