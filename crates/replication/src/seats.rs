//! The leader's changes to the group's members.
//!
//! A newcomer takes a new member id, receives the log as a *learner*, and gets its vote once it has
//! caught up. Every change of voters goes through Raft's *joint configuration*, in which decisions need
//! a majority of both the old and the new voters. `rejoin` relies on that. Each step can be repeated,
//! and a new leader finishes what an old one began. If a member's server comes back without its disk,
//! the leader adds it again as a newcomer, without being asked.

use std::collections::{BTreeMap, BTreeSet};

use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, EntryPayload, Precondition, ServerState};
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::error::decide;
use crate::member::{Member, Raft};
use crate::report::{is_answering, is_keeping_up};
use crate::timing::{CATCH_UP, DECISION, QUESTION_CALL, RETRY, SLOW_RETRY, write_call};
use crate::types::{MemberId, Membership, Metrics, StoredMembership};
use crate::wire::{Admission, Request, Response};

type Nodes = BTreeMap<MemberId, BasicNode>;

/// A change of the seats. Only one runs at a time, and it starts from a committed membership.
pub struct MembershipChange<'a> {
    member: &'a Member,
    raft: Raft,
    current: StoredMembership,
    _turn: tokio::sync::MutexGuard<'a, ()>,
}

/// While this member leads, finishes any interrupted change of members, and adds servers that lost
/// their disks back to the group.
pub async fn tend(member: &Member, raft: &Raft) {
    loop {
        sleep(RETRY).await;
        let metrics = raft.metrics().borrow_watched().clone();
        let membership = metrics.membership_config.membership();
        let replaced = std::mem::take(&mut member.memory.lock().replaced);
        if metrics.state != ServerState::Leader {
            continue;
        }
        let addresses: BTreeSet<_> =
            replaced.iter().filter_map(|id| Some(&membership.get_node(id)?.addr)).collect();
        let mut failed = false;
        for address in addresses {
            if let Err(error) = reseat(member, address).await {
                tracing::warn!("{address} has lost its disk and is not seated again yet: {error}");
                failed = true;
            }
        }
        if membership.get_joint_config().len() > 1 {
            failed |= MembershipChange::begin(member).await.is_err();
        }
        if failed {
            sleep(SLOW_RETRY / 2).await;
        }
    }
}

async fn reseat(member: &Member, address: &str) -> Result<(), Error> {
    let mut change = MembershipChange::begin(member).await?;
    if change.members_at(address).is_empty() {
        return Ok(());
    }
    let had_vote = !change.members_at(address).is_disjoint(&change.voters());
    let newcomer = change.add_learner(address).await?;
    if had_vote { change.give_vote(newcomer, &[address]).await } else { Ok(()) }
}

impl<'a> MembershipChange<'a> {
    /// Waits for its turn, and for any earlier change to be complete.
    pub async fn begin(member: &'a Member) -> Result<Self, Error> {
        let turn = member.changing_seats.lock().await;
        let raft = member.raft()?;
        // Committing an empty entry also commits any earlier change of members.
        let barrier = decide(raft.write_blank()).await?.log_id;
        let current = member.store.contents().membership();
        if current.log_id().is_none_or(|id| id.index > barrier.index) {
            return Err(Error::InDoubt("the seats changed meanwhile".into()));
        }
        let mut change = Self { member, raft, current, _turn: turn };
        change.leave_joint().await?;
        Ok(change)
    }

    /// Returns the member at `address`, after making it a learner if it has no seat.
    pub async fn add_learner(&mut self, address: &str) -> Result<MemberId, Error> {
        let seated = self.members_at(address);
        if address == self.member.config.address {
            return Ok(*self.raft.node_id());
        }
        let charter = self.member.store.contents().charter().cloned();
        let charter = charter.ok_or(Error::NotLeader { leader: None })?;
        let hello = self.member.call(address, &Request::Hello, |_| QUESTION_CALL).await;
        if let Response::Member(other) = hello.map_err(Error::InDoubt)?
            && other.charter == charter
            && seated.contains(&other.member)
        {
            return Ok(other.member);
        }
        let request = Request::Admit(Admission { charter, membership: self.current.clone() });
        let answer = self.member.call(address, &request, |bytes| 4 * write_call(bytes)).await;
        let Response::Admitted(id) = answer.map_err(Error::InDoubt)? else {
            return Err(Error::InDoubt(format!("{address} was not admitted")));
        };
        let (mut nodes, voters) = (self.nodes(), self.voters());
        nodes.retain(|id, _| voters.contains(id) || !seated.contains(id));
        nodes.insert(id, BasicNode::new(address));
        self.commit(vec![voters], nodes).await?;
        Ok(id)
    }

    pub async fn promote(&mut self, address: &str) -> Result<(), Error> {
        if self.members_at(address).is_empty() {
            return Err(Error::Refused(format!(
                "{address} has no seat: add it as a learner first"
            )));
        }
        let learner = self.add_learner(address).await?;
        self.give_vote(learner, &[address]).await
    }

    pub async fn replace(&mut self, old: &str, new: &str) -> Result<(), Error> {
        let learner = self.add_learner(new).await?;
        self.give_vote(learner, &[old, new]).await
    }

    pub async fn remove(&mut self, address: &str) -> Result<(), Error> {
        self.change(None, self.members_at(address)).await
    }

    /// Makes `learner` a voter in place of any other member at these addresses.
    async fn give_vote(&mut self, learner: MemberId, addresses: &[&str]) -> Result<(), Error> {
        if !self.voters().contains(&learner) {
            self.wait_for_learner(learner).await?;
        }
        let sharing = addresses.iter().flat_map(|address| self.members_at(address));
        self.change(Some(learner), sharing.filter(|id| *id != learner).collect()).await
    }

    async fn wait_for_learner(&self, learner: MemberId) -> Result<(), Error> {
        let began = Instant::now();
        loop {
            let metrics = self.metrics();
            let knows_seat = metrics.committed_membership_config.log_id() >= self.current.log_id();
            if knows_seat && is_keeping_up(&metrics, learner) {
                return Ok(());
            }
            let patience = if is_answering(&metrics, learner) { CATCH_UP } else { DECISION };
            if metrics.state != ServerState::Leader || began.elapsed() > patience {
                return Err(Error::InDoubt("the learner has not caught up".into()));
            }
            sleep(RETRY / 4).await;
        }
    }

    async fn change(
        &mut self,
        joining: Option<MemberId>,
        leaving: BTreeSet<MemberId>,
    ) -> Result<(), Error> {
        let old = self.voters();
        let new: BTreeSet<_> = old.difference(&leaving).copied().chain(joining).collect();
        let mut nodes = self.nodes();
        nodes.retain(|id, _| old.contains(id) || !leaving.contains(id));
        if new == old {
            let unchanged = nodes == self.nodes();
            return if unchanged { Ok(()) } else { self.commit(vec![old], nodes).await };
        }
        let metrics = self.metrics();
        if 2 * new.iter().filter(|id| is_answering(&metrics, **id)).count() <= new.len() {
            let why = "this would leave the group without a live majority: add a member first";
            return Err(Error::Refused(why.into()));
        }
        self.commit(vec![old, new], nodes).await?;
        self.leave_joint().await
    }

    /// Finishes a change of members, by going from Raft's joint configuration to the new set of voters
    /// alone.
    async fn leave_joint(&mut self) -> Result<(), Error> {
        let [old, new] = self.current.get_joint_config().as_slice() else { return Ok(()) };
        let mut nodes = self.nodes();
        nodes.retain(|id, _| new.contains(id) || !old.contains(id));
        self.commit(vec![new.clone()], nodes).await
    }

    async fn commit(&mut self, voters: Vec<BTreeSet<MemberId>>, nodes: Nodes) -> Result<(), Error> {
        let next = Membership::new(voters, nodes).map_err(|e| Error::Refused(e.to_string()))?;
        let unchanged =
            Precondition::LastMembershipLogId { last_membership_log_id: *self.current.log_id() };
        let appending = self.raft.append_membership(next.clone(), EntryPayload::Blank, [unchanged]);
        self.current = StoredMembership::new(Some(decide(appending).await?.log_id), next);
        Ok(())
    }

    fn metrics(&self) -> Metrics {
        self.raft.metrics().borrow_watched().clone()
    }

    fn voters(&self) -> BTreeSet<MemberId> {
        self.current.voter_ids().collect()
    }

    fn nodes(&self) -> Nodes {
        self.current.nodes().map(|(id, node)| (*id, node.clone())).collect()
    }

    fn members_at(&self, address: &str) -> BTreeSet<MemberId> {
        self.current.nodes().filter(|(_, node)| node.addr == address).map(|(id, _)| *id).collect()
    }
}
