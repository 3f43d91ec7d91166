//! How a starting member finds out what it may have forgotten.
//!
//! It asks twice. The first round finds the newest membership and who can be heard. The second
//! has those break their [seals](crate::seal) for everybody else, and takes their testimony; it
//! counts only if each is still the process that answered the first. From the testimony the member
//! takes the highest vote as its own, and the best log as its *floor*: it votes for no candidate
//! below the floor, and does not stand itself until a leader has brought its own log up to it.
//! Nothing is copied here; that is Raft's work.

use std::collections::{BTreeMap, BTreeSet};

use openraft::BasicNode;
use tokio::time::sleep;

use crate::member::Member;
use crate::report::wait_because;
use crate::store::Record;
use crate::timing::{RETRY, SLOW_RETRY};
use crate::types::{LogId, MemberId};
use crate::wire::{Request, Response, Testimony};
use crate::witness::{Word, heard_enough};
use crate::{Waiting, restore};

/// Each answer may name members that have not been asked. This bounds the chase.
const MAX_HOPS: usize = 4;

/// Returns once this member has its vote and its floor.
pub async fn rejoin(member: &Member) {
    loop {
        match take_testimony(member).await {
            Ok(survey) => {
                let votes = survey.witnesses().filter_map(|witness| witness.vote);
                let highest = votes.max_by_key(|vote| (vote.leader_id, vote.committed));
                member.store.note(highest.map(Record::Vote));
                if survey.has_lost_partner() {
                    tracing::warn!("the only other member has lost its disk, and is replaced");
                    restore::stand_alone(&member.store, survey.own.member, &survey.own_address);
                }
                let mut memory = member.memory.lock();
                memory.floor = survey.floor();
                memory.put_back_to = survey.floor().filter(|_| survey.all_are_copies());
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

/// Asks again, for a member that sees no leader. The only holder of its floor may have died with
/// entries that were never committed, or its own seat may have been taken away unannounced.
/// Returns false if it has no seat any more, or must go on without its only partner.
pub async fn reconsider(member: &Member) -> bool {
    let Some(mut survey) = Survey::new(member) else { return true };
    survey.explore(member).await;
    let floor = member.memory.lock().floor;
    if survey.floor() < floor
        && let Ok(survey) = take_testimony(member).await
    {
        member.memory.lock().floor = floor.min(survey.floor());
    }
    survey.judge() != Err(Waiting::NoSeat) && !survey.has_lost_partner()
}

async fn take_testimony(member: &Member) -> Result<Survey, Waiting> {
    let mut first = Survey::new(member).ok_or(Waiting::NoSeat)?;
    first.explore(member).await;
    first.judge()?;

    let heard = first.witnesses().map(|witness| witness.member).collect();
    let request = Request::Testify { group: first.own.charter.group, heard };
    let answers = member.ask_all(first.answers.keys().cloned(), &request).await;
    let lives = first.lives();
    let second = Survey { answers, ..first };
    second.judge()?;
    if second.lives() == lives { Ok(second) } else { Err(Waiting::CatchingUp) }
}

struct Survey {
    own: Testimony,
    own_address: String,
    answers: BTreeMap<String, Response>,
}

impl Survey {
    fn new(member: &Member) -> Option<Self> {
        Some(Self {
            own: member.testimony()?,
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

    /// The members of this group that were heard, with this one.
    fn witnesses(&self) -> impl Iterator<Item = &Testimony> {
        let others = self.answers.values().filter_map(|answer| match answer {
            Response::Member(other) if other.charter.group == self.own.charter.group => {
                Some(&**other)
            }
            _ => None,
        });
        others.chain([&self.own])
    }

    fn lives(&self) -> Vec<(MemberId, u64)> {
        self.witnesses().map(|witness| (witness.member, witness.life)).collect()
    }

    fn best(&self) -> &Testimony {
        self.witnesses().max_by_key(|witness| witness.last_log_id).unwrap_or(&self.own)
    }

    /// The voters of the best log's membership that were heard.
    fn voters(&self) -> impl Iterator<Item = &Testimony> {
        let membership = &self.best().membership;
        self.witnesses().filter(|witness| membership.voter_ids().any(|id| id == witness.member))
    }

    /// A learner's log does not count: what it alone holds is not committed, and it cannot lead.
    fn floor(&self) -> Option<LogId> {
        let logs = self.voters().map(|voter| voter.last_log_id);
        logs.fold(Some(self.own.charter.first_entry().log_id), Option::max)
    }

    /// Whether enough were heard of each configuration in the best log's membership. Every change
    /// of voters passes through a joint one, so no earlier membership can still decide anything.
    fn judge(&self) -> Result<(), Waiting> {
        let membership = self.best().membership.membership();
        let own = self.own.member;
        // A removed member is still needed while some voter has not learned of the removal.
        let mut believers = self.voters().chain([self.best()]);
        if believers.all(|witness| witness.membership.get_node(&own).is_none()) {
            let seated = membership.nodes().any(|(_, node)| node.addr == self.own_address);
            return Err(if seated { Waiting::Reseating } else { Waiting::NoSeat });
        }
        for voters in membership.get_joint_config() {
            let others = membership.nodes().filter(|(id, _)| voters.contains(id) && **id != own);
            let (addresses, words): (Vec<_>, Vec<_>) =
                others.map(|(id, node)| (&node.addr, self.word(*id, &node.addr))).unzip();
            if !heard_enough(voters.contains(&own), &words) {
                let silent = addresses.into_iter().zip(words).filter(|(_, w)| *w == Word::Silent);
                return Err(Waiting::Witnesses {
                    silent: silent.map(|(a, _)| a.clone()).collect(),
                });
            }
            let forgetful = words.iter().filter(|word| **word == Word::Forgetful).count()
                + usize::from(self.own.doubtful && voters.contains(&own));
            // While the group is being founded, the others have not heard of it yet.
            let has_begun = self.best().last_log_id.is_some_and(|last| last.index > 0);
            if 2 * forgetful > voters.len() && has_begun && !self.all_are_copies() {
                return Err(Waiting::Restore);
            }
        }
        Ok(())
    }

    /// Whether every voter runs on a copy of its disk: the whole group was moved or put back.
    fn all_are_copies(&self) -> bool {
        let copies = self.voters().filter(|voter| voter.doubtful);
        copies.count() == self.best().membership.voter_ids().count()
    }

    /// Whether this member is one of two voters, and somebody else answers at the other's address.
    fn has_lost_partner(&self) -> bool {
        let membership = self.own.membership.membership();
        let [voters] = membership.get_joint_config().as_slice() else { return false };
        let is_gone = |(id, node): (&MemberId, &BasicNode)| match self.answers.get(&node.addr) {
            Some(Response::Stranger) => true,
            Some(Response::Founder { member, .. }) => member != id,
            Some(Response::Member(other)) => other.member != *id,
            _ => false,
        };
        voters.len() == 2
            && voters.contains(&self.own.member)
            && !self.own.doubtful
            && self.best().last_log_id == self.own.last_log_id
            && membership.nodes().filter(|(id, _)| voters.contains(id)).any(is_gone)
    }

    fn word(&self, voter: MemberId, address: &str) -> Word {
        match self.witnesses().find(|witness| witness.member == voter) {
            Some(witness) if !witness.doubtful => Word::Sound,
            _ if address == self.own_address || self.answers.contains_key(address) => {
                Word::Forgetful
            }
            _ => Word::Silent,
        }
    }
}
