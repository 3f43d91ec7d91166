//! Recognizes a log that is from before the present voters were seated.

use std::collections::{BTreeMap, BTreeSet};

use crate::types::{Charter, GroupId, LogId, MemberId, StoredMembership};

/// The voters that one member's log names. The default names none, and is neither earlier nor later
/// than any other.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Voters {
    group: Option<GroupId>,
    /// The entry that names them.
    entry: Option<LogId>,
    /// During a change of members, these are both the old and the new voters.
    addresses: BTreeSet<String>,
    is_changing: bool,
    /// The voters' addresses by their ids. A server takes a new id whenever it is seated.
    members: BTreeMap<MemberId, String>,
    /// The member whose log this is. It need not be a voter.
    owner: Option<MemberId>,
}
shoal_wire::message! {
    Voters { 1: group, 2: entry, 3: addresses, 4: is_changing, 5: members, 6: owner }
}

impl Voters {
    pub(crate) fn new(
        owner: Option<MemberId>,
        charter: Option<&Charter>,
        membership: &StoredMembership,
    ) -> Self {
        let address = |id| Some(membership.get_node(&id)?.addr.clone());
        Self {
            group: charter.map(|charter| charter.group),
            entry: *membership.log_id(),
            addresses: membership.voter_ids().filter_map(address).collect(),
            is_changing: membership.get_joint_config().len() > 1,
            members: membership.voter_ids().filter_map(|id| Some((id, address(id)?))).collect(),
            owner,
        }
    }

    /// Whether the log that names these voters lacks a committed entry that seated one of the `later`.
    ///
    /// A change of members ends only once the joint configuration is committed, and every later leader
    /// has that entry. So such a log is either behind, or has gone on from an old disk.
    pub fn predate(&self, later: &Self) -> bool {
        self.are_of_the_group_of(later)
            && self.entry < later.entry
            && !later.is_changing
            && !self.include(later)
    }

    /// Whether both lists are known, and belong to one group.
    pub fn are_of_the_group_of(&self, other: &Self) -> bool {
        self.group.is_some() && self.group == other.group
    }

    /// Whether these voters have every address that the `other` ones have.
    pub fn include(&self, other: &Self) -> bool {
        self.addresses.is_superset(&other.addresses)
    }

    /// Whether the member whose log names the `other` voters is one of these.
    pub fn include_owner_of(&self, other: &Self) -> bool {
        other.owner.is_some_and(|owner| self.members.contains_key(&owner))
    }

    /// The addresses of the members that are in both lists, and have not been seated anew in either.
    pub fn shared_with(&self, other: &Self) -> Vec<&str> {
        let shared = self.members.iter().filter(|(id, _)| other.members.contains_key(id));
        shared.map(|(_, address)| address.as_str()).collect()
    }

    /// The voters' addresses.
    pub fn addresses(&self) -> impl Iterator<Item = &str> {
        self.addresses.iter().map(String::as_str)
    }

    /// Whether more than half of the voters are at addresses that pass the `test`.
    pub fn are_mostly(&self, test: impl Fn(&str) -> bool) -> bool {
        2 * self.addresses.iter().filter(|address| test(address)).count() > self.addresses.len()
    }
}
