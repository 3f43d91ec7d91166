//! Openraft's types. Only this crate or openraft itself could give them an encoding.

use openraft::entry::RaftPayload;
use openraft::impls::leader_id_adv::LeaderId;
use openraft::membership::RaftMembership;
use openraft::raft::{
    AppendEntriesRequest, TransferLeaderError, TransferLeaderRequest, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::vote::{RaftCommittedLeaderId, RaftLeaderId, RaftTerm};
use openraft::{
    AppData, BasicNode, Entry, EntryPayload, LogId, Membership, Node, NodeId, RaftTypeConfig,
    SnapshotMeta, StoredMembership, Vote,
};

use crate::value::{Malformed, Wire};

crate::message! {
    BasicNode { 1: addr }
    LeaderId<T, N> where [T: RaftTerm, N: NodeId] { 1: term, 2: node_id }
    LogId<L> where [L: RaftCommittedLeaderId] { 1: leader_id, 2: index }
    Vote<L> where [L: RaftLeaderId] { 1: leader_id, 2: committed }
    Entry<L, P> where [L: RaftCommittedLeaderId, P: RaftPayload] { 1: log_id, 2: payload }
    SnapshotMeta<L, M> where [L: RaftCommittedLeaderId, M: RaftMembership] {
        1: last_log_id, 2: last_membership
    }
    VoteRequest<C> where [C: RaftTypeConfig, VoteOf<C>: Wire, LogIdOf<C>: Wire] {
        1: vote, 2: last_log_id, 3: leadership_transfer_from
    }
    VoteResponse<C> where [C: RaftTypeConfig, VoteOf<C>: Wire, LogIdOf<C>: Wire] {
        1: vote, 2: vote_granted, 3: last_log_id
    }
    AppendEntriesRequest<C> where [C: RaftTypeConfig<Entry: Wire>, VoteOf<C>: Wire, LogIdOf<C>: Wire] {
        1: vote, 2: prev_log_id, 3: entries, 4: leader_commit
    }
}

crate::oneof! {
    EntryPayload<D, M> where [D: AppData, M: RaftMembership] {
        1: Blank, 2: Normal(1: command), 3: Membership(1: membership)
    }
    TransferLeaderError<C> where [C: RaftTypeConfig, VoteOf<C>: Wire, LogIdOf<C>: Wire] {
        1: VoteChanged { 1: expected, 2: actual }, 2: LogNotFlushed { 1: expected, 2: actual }
    }
}

impl<I: Wire + NodeId, N: Wire + Node> Wire for Membership<I, N> {
    fn put(&self, out: &mut Vec<u8>) {
        let nodes = Vec::from_iter(self.nodes().map(|(id, node)| (id.clone(), node.clone())));
        (self.get_joint_config().clone(), nodes).put(out);
    }

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        let (voters, nodes): (_, std::collections::BTreeMap<I, N>) = Wire::take(bytes)?;
        Self::new(voters, nodes).map_err(|error| Malformed::new(error.to_string()))
    }
}

impl<L: Wire + RaftCommittedLeaderId, M: Wire + RaftMembership> Wire for StoredMembership<L, M> {
    fn put(&self, out: &mut Vec<u8>) {
        self.log_id().put_field(1, out);
        self.membership().put_field(2, out);
    }

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        Wire::take(bytes).map(|(log_id, membership)| Self::new(log_id, membership))
    }
}

impl<C: RaftTypeConfig<NodeId: Wire>> Wire for TransferLeaderRequest<C>
where
    VoteOf<C>: Wire,
    LogIdOf<C>: Wire,
{
    fn put(&self, out: &mut Vec<u8>) {
        (self.from_leader().clone(), self.to_node_id().clone(), self.last_log_id().cloned())
            .put(out);
    }

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        Wire::take(bytes).map(|(from, to, last_log_id)| Self::new(from, to, last_log_id))
    }
}
