//! Recognizes a log that is from before the present voters were seated.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::types::{Charter, GroupId, LogId, StoredMembership};

/// The voters that one member's log names. The default names none, and is neither earlier nor later
/// than any other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voters {
    group: Option<GroupId>,
    /// The entry that names them.
    entry: Option<LogId>,
    /// During a change of members, these are both the old and the new voters.
    addresses: BTreeSet<String>,
    is_changing: bool,
}

impl Voters {
    pub(crate) fn new(charter: Option<&Charter>, membership: &StoredMembership) -> Self {
        let address = |id| Some(membership.get_node(&id)?.addr.clone());
        Self {
            group: charter.map(|charter| charter.group),
            entry: *membership.log_id(),
            addresses: membership.voter_ids().filter_map(address).collect(),
            is_changing: membership.get_joint_config().len() > 1,
        }
    }

    /// Whether the log that names these voters lacks a committed entry that seated one of the `later`.
    ///
    /// A change of members ends only once the joint configuration is committed, and every later leader
    /// has that entry. So such a log is either behind, or has gone on from an old disk.
    pub fn predate(&self, later: &Self) -> bool {
        self.group == later.group
            && self.entry < later.entry
            && !later.is_changing
            && !self.addresses.is_superset(&later.addresses)
    }

    /// Whether more than half of the voters are at addresses that pass the `test`.
    pub fn are_mostly(&self, test: impl Fn(&str) -> bool) -> bool {
        2 * self.addresses.iter().filter(|address| test(address)).count() > self.addresses.len()
    }
}
