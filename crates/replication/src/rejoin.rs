//! How a starting member finds out what it may have forgotten.
//!
//! It asks the others twice. The first round finds the newest membership, and which members answer. The
//! second round collects those members' votes and the ends of their logs. It also makes them change the
//! [*tokens*](crate::token) in their replies to every member that did not answer. A new token warns
//! such a member not to count on a reply that this one gave before its restart. The result is used only
//! if none of those who answered restarted between the two rounds.
//!
//! The member takes the highest vote that it heard as its own, and the longest log as its *required
//! log*. It votes for no candidate whose log is shorter than that, and does not run for election until
//! a leader has brought its own log that far. No entries are copied here: Raft does that.

use std::collections::{BTreeMap, BTreeSet};

use openraft::BasicNode;
use tokio::time::sleep;

use crate::member::Member;
use crate::quorum::{Heard, heard_enough};
use crate::report::wait_because;
use crate::store::Record;
use crate::timing::{LISTENING, RETRY, SLOW_RETRY};
use crate::types::{LogId, MemberId};
use crate::wire::{MemberState, Request, Response};
use crate::{Waiting, restore, voters};

/// An answer may name members that have not been asked yet. They are asked in at most this many rounds.
const MAX_HOPS: usize = 4;

/// Returns once this member has its vote and knows its required log.
pub async fn rejoin(member: &Member) {
    if member.config.listens_when_alone && has_led_alone(member) {
        sleep(LISTENING).await;
    }
    loop {
        match ask_members(member).await.and_then(|survey| survey.unless_copies(member)) {
            Ok(survey) => {
                let votes = survey.members().filter_map(|other| other.vote);
                let highest = votes.max_by_key(|vote| (vote.leader_id, vote.committed));
                member.store.note(highest.map(Record::Vote));
                if survey.has_lost_partner() {
                    tracing::warn!("the only other member has lost its disk, and is replaced");
                    restore::stand_alone(&member.store, survey.own.member, &survey.own_address);
                }
                let mut memory = member.memory.lock();
                memory.required_log = survey.required_log();
                memory.put_back_to = survey.required_log().filter(|_| survey.all_are_copies());
                return;
            }
            Err(why) => {
                let pause = if why == Waiting::NoSeat { SLOW_RETRY } else { RETRY };
                wait_because(member, why);
                sleep(pause).await;
            }
        }
    }
}

/// Whether this member has committed entries as the only voter. One that has just founded or restored its
/// group has not.
fn has_led_alone(member: &Member) -> bool {
    let contents = member.store.contents();
    let membership = contents.membership();
    membership.voter_ids().eq(contents.member()) && contents.committed > *membership.log_id()
}

/// Asks the others again, when this member has seen no leader for a while. It may be waiting for
/// entries that were never committed and died with the only member that had them. Or it may have been
/// removed without being told. Returns false if it was removed, or if it was one of two members and the
/// other has lost its disk.
pub async fn reconsider(member: &Member) -> bool {
    let Some(mut survey) = Survey::new(member) else { return true };
    survey.explore(member).await;
    let required_log = member.memory.lock().required_log;
    if survey.required_log() < required_log
        && let Ok(survey) = ask_members(member).await
    {
        member.memory.lock().required_log = required_log.min(survey.required_log());
    }
    survey.judge() != Err(Waiting::NoSeat) && !survey.has_lost_partner()
}

async fn ask_members(member: &Member) -> Result<Survey, Waiting> {
    let mut first = Survey::new(member).ok_or(Waiting::NoSeat)?;
    first.explore(member).await;
    first.judge()?;

    let heard = first.members().map(|other| other.member).collect();
    let request = Request::Recover { group: first.own.charter.group, heard };
    let answers = member.ask_all(first.answers.keys().cloned(), &request).await;
    let process_ids = first.process_ids();
    let second = Survey { answers, ..first };
    second.judge()?;
    if second.process_ids() == process_ids { Ok(second) } else { Err(Waiting::CatchingUp) }
}

struct Survey {
    own: MemberState,
    own_address: String,
    answers: BTreeMap<String, Response>,
}

impl Survey {
    fn new(member: &Member) -> Option<Self> {
        Some(Self {
            own: member.state()?,
            own_address: member.config.address.clone(),
            answers: BTreeMap::new(),
        })
    }

    async fn explore(&mut self, member: &Member) {
        let mut asked = BTreeSet::new();
        for _ in 0..MAX_HOPS {
            let caller = member.memory.lock().caller.clone();
            let named = self.best().membership.nodes().map(|(_, node)| node.addr.clone());
            let new: Vec<_> = named.chain(caller).filter(|a| asked.insert(a.clone())).collect();
            self.answers.extend(member.ask_all(new, &Request::Hello).await);
        }
    }

    /// The members of this group that answered, and this one. Those that have gone on from old disks
    /// are left out, like members that have lost their disks, unless they are most of the voters.
    fn members(&self) -> impl Iterator<Item = &MemberState> {
        let has_gone_on = |address: &str| {
            self.member_at(address).is_some_and(|other| {
                other.last_log_id > self.own.last_log_id
                    && voters::predate(&other.membership, &self.own.membership)
            })
        };
        let voters = voters::addresses(&self.own.membership);
        let is_outvoted = 2 * voters.iter().filter(|it| has_gone_on(it)).count() > voters.len();
        let others = self.answers.keys().filter(|address| is_outvoted || !has_gone_on(address));
        let counted = Vec::from_iter(others.filter_map(|address| self.member_at(address)));
        counted.into_iter().chain([&self.own])
    }

    fn member_at(&self, address: &str) -> Option<&MemberState> {
        match self.answers.get(address)? {
            Response::Member(other) if other.charter.group == self.own.charter.group => Some(other),
            _ => None,
        }
    }

    fn process_ids(&self) -> Vec<(MemberId, u64)> {
        self.members().map(|other| (other.member, other.process_id)).collect()
    }

    fn best(&self) -> &MemberState {
        self.members().max_by_key(|other| other.last_log_id).unwrap_or(&self.own)
    }

    /// Of the voters that the longest log names, those that answered.
    fn voters(&self) -> impl Iterator<Item = &MemberState> {
        let membership = &self.best().membership;
        self.members().filter(|other| membership.voter_ids().any(|id| id == other.member))
    }

    /// The end of the longest log among the voters. A learner's log does not count: what it alone holds
    /// is not committed, and it cannot lead.
    fn required_log(&self) -> Option<LogId> {
        let logs = self.voters().map(|voter| voter.last_log_id);
        logs.fold(Some(self.own.charter.first_entry().log_id), Option::max)
    }

    /// Whether enough voters have answered. The voters are those that the longest log names, and during
    /// a change of members both the old and the new set need enough answers. Every change passes
    /// through such a joint state, so no earlier set can still decide anything.
    fn judge(&self) -> Result<(), Waiting> {
        let membership = self.best().membership.membership();
        let own = self.own.member;
        // A removed member is still needed while some voter has not learned of the removal.
        let mut informed = self.voters().chain([self.best()]);
        if informed.all(|other| other.membership.get_node(&own).is_none()) {
            let seated = membership.nodes().any(|(_, node)| node.addr == self.own_address);
            return Err(if seated { Waiting::Reseating } else { Waiting::NoSeat });
        }
        for voters in membership.get_joint_config() {
            let others = membership.nodes().filter(|(id, _)| voters.contains(id) && **id != own);
            let (addresses, answers): (Vec<_>, Vec<_>) =
                others.map(|(id, node)| (&node.addr, self.answer(*id, &node.addr))).unzip();
            if !heard_enough(voters.contains(&own), &answers) {
                let silent =
                    addresses.into_iter().zip(answers).filter(|(_, w)| *w == Heard::Silent);
                return Err(Waiting::Members { silent: silent.map(|(a, _)| a.clone()).collect() });
            }
            let forgetful = answers.iter().filter(|answer| **answer == Heard::Forgetful).count()
                + usize::from(self.own.is_copy && voters.contains(&own));
            // While the group is being created, its other first members may not know of it yet. That
            // does not mean that they have lost their disks.
            let has_begun = self.best().last_log_id.is_some_and(|last| last.index > 0);
            if 2 * forgetful > voters.len() && has_begun && !self.all_are_copies() {
                return Err(Waiting::Restore);
            }
        }
        Ok(())
    }

    /// Whether every voter runs on a copy of its disk, as when the whole group was moved or restored
    /// from a backup.
    fn all_are_copies(&self) -> bool {
        let copies = self.voters().filter(|voter| voter.is_copy);
        copies.count() == self.best().membership.voter_ids().count()
    }

    /// Fails if every voter runs on a copy, and the member is to wait in that case.
    fn unless_copies(self, member: &Member) -> Result<Self, Waiting> {
        let waits = member.config.waits_on_copies;
        // A log that has only its first entry is of a group in which nothing has happened yet.
        match self.best().last_log_id.filter(|last| last.index > 0) {
            Some(last) if waits && self.all_are_copies() => Err(Waiting::Copies {
                log_end: (last.leader_id.term, last.index),
                is_first: self.voters().map(|voter| voter.member).min() == Some(self.own.member),
            }),
            _ => Ok(self),
        }
    }

    /// Whether this member is one of two voters, and somebody else answers at the other's address.
    ///
    /// During a change of members, the two may be either the old or the new set, since decisions need
    /// both. But this member must be in the new one, or the others may have gone on without it.
    fn has_lost_partner(&self) -> bool {
        let membership = self.own.membership.membership();
        let sets = membership.get_joint_config();
        let is_gone = |(id, node): (&MemberId, &BasicNode)| match self.answers.get(&node.addr) {
            Some(Response::NotMember) => true,
            Some(Response::Founder { member, .. }) => member != id,
            Some(Response::Member(other)) => other.member != *id,
            _ => false,
        };
        let is_broken_pair = |voters: &BTreeSet<MemberId>| {
            voters.len() == 2
                && voters.contains(&self.own.member)
                && membership.nodes().filter(|(id, _)| voters.contains(id)).any(is_gone)
        };
        sets.last().is_some_and(|new| new.contains(&self.own.member))
            && sets.iter().any(is_broken_pair)
            && !self.own.is_copy
            && self.best().last_log_id == self.own.last_log_id
    }

    fn answer(&self, voter: MemberId, address: &str) -> Heard {
        match self.members().find(|other| other.member == voter) {
            Some(other) if !other.is_copy => Heard::Trusted,
            _ if address == self.own_address || self.answers.contains_key(address) => {
                Heard::Forgetful
            }
            _ => Heard::Silent,
        }
    }
}
