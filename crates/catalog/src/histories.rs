//! What a server does when it meets a server of another history of its cluster.
//!
//! Two logs of the catalog *part* if a restore does not reach every server, or if servers go on from old
//! disks. Nothing in the logs says which of them is the real one: whatever one side can do after that, the
//! other can do too. So no winner is chosen. The only question is whose acknowledged *changes* the other
//! lacks, which are its writes, imports, pins, swaps and drops.
//!
//! A log that has one entry of another has all the earlier ones, so it is enough to look for each side's
//! last change. That gives a [`Comparison`], and from that follows the [`Ruling`]. A side gives way only if it
//! loses nothing. If each would lose something, both stop until an operator chooses.
//!
//! The module does no I/O. `tests/catalog/histories.rs` checks it in every order of events.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::ClusterId;

/// One entry of the catalog's log. A leader never makes the same revision twice, so two logs that have
/// the same point are the same up to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Point {
    /// The entry's revision. Zero stands for the start of every log.
    pub revision: u64,
    /// The [random tag](crate::Entry::leader) of the leader that made it.
    pub leader: u64,
}

shoal_wire::message! { Point { 1: revision, 2: leader } }

/// Which leaders made the entries of a log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Trail {
    /// The revision of the last entry.
    pub revision: u64,
    /// The first revision of each of the latest leaders, with its random tag.
    pub leaders: Vec<(u64, u64)>,
}

shoal_wire::message! { Trail { 1: revision, 2: leaders } }

impl Trail {
    /// The leader that made a revision, unless that is too old or too new to be known.
    pub fn leader_at(&self, revision: u64) -> Option<u64> {
        let found = self.leaders.iter().rfind(|&&(first, _)| first <= revision);
        found.filter(|_| revision <= self.revision).map(|&(_, leader)| leader)
    }

    /// Whether the log is proved to have this entry.
    pub fn has(&self, point: Point) -> bool {
        point.revision == 0 || self.leader_at(point.revision) == Some(point.leader)
    }
}

/// What one server knows of its history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Side {
    /// The server's address.
    pub address: String,
    /// The cluster's identity, which a restore changes and old disks do not.
    pub cluster: Option<ClusterId>,
    /// All of the log that the server has.
    pub trail: Trail,
    /// The last revision that it knows to be committed. Later ones may have been acknowledged too.
    pub committed: u64,
    /// The last change in all of that log.
    pub last_change: Point,
    /// The addresses of the catalog's members.
    pub members: Vec<String>,
    /// The addresses of the cluster's servers.
    pub roster: Vec<String>,
    /// See [`Layout::overruled`](crate::Layout::overruled).
    pub overruled: BTreeMap<ClusterId, Vec<String>>,
    /// Whether a majority of the members has just confirmed that this is the whole history.
    pub works: bool,
    /// Whether the server has been ruled to [stop](Ruling::Stop).
    pub is_stopped: bool,
}

shoal_wire::message! {
    Side {
        1: address, 2: cluster, 3: trail, 4: committed, 5: last_change, 6: members, 7: roster,
        8: overruled, 9: works, 10: is_stopped
    }
}

/// Which of two histories has changes that the other lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// Neither has.
    Same,
    /// Only the other has.
    Behind,
    /// Only this one has.
    Ahead,
    /// Both have.
    Forked,
}

/// What one of the catalog's members answers to a server of its history that has met another.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Answer {
    /// It does not answer.
    Silent,
    /// It no longer has a log of that history.
    Gone,
    /// It has this.
    Here(Box<Side>),
}

/// What a server is to do about another history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// Nothing, for now.
    Stay,
    /// Refuse writes and live reads, until this history has given way or has been restored.
    Stop,
    /// Set its files aside and join the other. This holds only if the members that answered can commit
    /// nothing from then on, and if the other side was asked after them.
    GiveWay,
}

impl Side {
    /// Whether the two servers are proved to be in different histories.
    pub fn has_parted_from(&self, other: &Self) -> bool {
        let shared = self.committed.min(other.committed);
        let leaders = self.trail.leader_at(shared).zip(other.trail.leader_at(shared));
        self.cluster != other.cluster || leaders.is_some_and(|(ours, theirs)| ours != theirs)
    }

    /// Whether the two are in different histories that both count on some server. If there is none, as with
    /// a backup that is tried out on retired machines, they are simply two clusters.
    pub fn meets(&self, other: &Self) -> bool {
        let ours = BTreeSet::from_iter(self.roster.iter().chain([&self.address]));
        let mut theirs = other.roster.iter().chain([&other.address]);
        self.has_parted_from(other) && theirs.any(|server| ours.contains(server))
    }

    /// Compares this server's history with another's. What is not proved to be in a history counts as lacking.
    pub fn compare(&self, other: &Self) -> Comparison {
        match (other.covers(self), self.covers(other)) {
            (true, true) => Comparison::Same,
            (true, false) => Comparison::Behind,
            (false, true) => Comparison::Ahead,
            (false, false) => Comparison::Forked,
        }
    }

    /// Whether this history has all of the other's changes, except those that an operator has given up.
    pub fn covers(&self, other: &Self) -> bool {
        self.covers_if(other, |_| true)
    }

    /// An operator's restore gives up what the old history had acknowledged before it. It can have
    /// acknowledged nothing since, if the restore took away most of its members and they `stay_away`.
    fn covers_if(&self, other: &Self, stay_away: impl Fn(&String) -> bool) -> bool {
        let is_given_up = self.reached_in(other).is_some_and(|reached| {
            let taken = other.members.iter().filter(|it| reached.contains(it) && stay_away(it));
            other.is_unused_restore() || (!other.works && 2 * taken.count() > other.members.len())
        });
        is_given_up || self.trail.has(other.last_change)
    }

    /// If an operator has restored the other history into this one, the servers which that restore reached.
    fn reached_in(&self, other: &Self) -> Option<&Vec<String>> {
        self.overruled.get(&other.cluster?)
    }

    /// Whether a restore began this history, and nothing has changed since. A restore tags its own entries
    /// with the cluster's new identity.
    fn is_unused_restore(&self) -> bool {
        let mut later = self.trail.leaders.iter().filter(|it| it.0 > self.last_change.revision);
        later.any(|&(_, leader)| Some(ClusterId(leader)) == self.cluster)
    }

    /// What this server is to do about the other history, given the `answers` of its own members.
    pub fn rule(&self, other: &Self, answers: &BTreeMap<String, Answer>) -> Ruling {
        let count = |kind: Answer| answers.values().filter(|it| **it == kind).count();
        let is_restored = other.reached_in(self).is_some();
        let should_leave = match self.compare(other) {
            _ if !self.meets(other) => false,
            Comparison::Forked => return Ruling::Stop,
            // Its answers are known to be stale, and any write would make a fork.
            Comparison::Behind if self.works && !other.works => return Ruling::Stop,
            Comparison::Behind => true,
            Comparison::Ahead => false,
            // Nothing is lost either way, so this is only about how soon there is one cluster again.
            Comparison::Same => {
                let size = |side: &Self| (side.roster.len(), side.trail.leaders.last().copied());
                let is_smaller = self.reached_in(other).is_none() && size(self) < size(other);
                let is_stranded = self.is_stopped || 2 * count(Answer::Gone) >= answers.len();
                is_restored || is_stranded || (self.works && is_smaller)
            }
        };
        let is_gone = |member: &String| answers.get(member) == Some(&Answer::Gone);
        let is_covered = |answer: &Answer| match answer {
            Answer::Here(member) => other.covers_if(member, is_gone),
            Answer::Silent | Answer::Gone => true,
        };
        // An acknowledged change is in the logs of a majority. After an operator's restore they may be
        // silent for good. A server that leaves them then keeps its files, and brings them if it returns.
        let has_heard_enough = is_restored || 2 * count(Answer::Silent) <= answers.len();
        let loses_nothing =
            has_heard_enough && other.covers_if(self, is_gone) && answers.values().all(is_covered);
        if should_leave && other.works && loses_nothing { Ruling::GiveWay } else { Ruling::Stay }
    }
}
