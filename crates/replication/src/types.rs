//! The names of groups and members, and openraft's types as this crate fills them in.
//!
//! A *seat* is named by an address, and a *member* by a random number kept on its disk. A server
//! that loses its disk keeps its address but is another member, so nothing that the old one
//! promised is ever expected of it.

use std::collections::BTreeMap;
use std::fmt;

use bytes::Bytes;
use openraft::type_config::alias;
use openraft::{BasicNode, EntryPayload, TokioRuntime};
use openraft_rt::deterministic_rng::DeterministicRng;

/// One disk's identity in the group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MemberId(pub u64);
shoal_wire::newtype! { MemberId(u64) }

impl From<u64> for MemberId {
    fn from(number: u64) -> Self {
        Self(number)
    }
}

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Tells a group from any other that was ever founded at the same addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupId(pub u64);
shoal_wire::newtype! { GroupId(u64) }

/// What a group was created with: its id and its first members. Every member keeps a copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Charter {
    pub group: GroupId,
    pub founders: BTreeMap<MemberId, BasicNode>,
}
shoal_wire::message! { Charter { 1: group, 2: founders } }

impl Charter {
    /// Entry 0 of the log, the same on every member without being replicated.
    pub fn first_entry(&self) -> Entry {
        let nobody = Ballot { term: 0, node_id: MemberId(0) };
        Entry {
            log_id: LogId::new(nobody, 0),
            payload: EntryPayload::Membership(self.founders.clone().into()),
        }
    }
}

/// A command for the user's state machine.
#[derive(Clone, Debug)]
pub struct Command(pub Bytes);
shoal_wire::newtype! { Command(Bytes) }

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

/// Tokio, with election timeouts drawn from a random seed, so that a simulation can be repeated.
pub type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    pub Types: D = Command, R = Bytes, NodeId = MemberId, AsyncRuntime = Runtime
);
shoal_wire::message! { Types {} }

/// A Raft term and its candidate. Ballots are totally ordered, even within a term, so an election
/// cannot end in a tie.
pub type Ballot = alias::LeaderIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Entry = alias::EntryOf<Types>;
pub type Membership = alias::MembershipOf<Types>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, Vec<Bytes>>;
pub type Metrics = openraft::RaftMetrics<Types>;
