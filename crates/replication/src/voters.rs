//! Recognizes a log that is from before the present voters were seated.

use std::collections::BTreeSet;

use crate::types::StoredMembership;

/// The addresses of the voters. During a change of members, these are both the old and the new ones.
pub fn addresses(membership: &StoredMembership) -> BTreeSet<&str> {
    membership.voter_ids().filter_map(|id| Some(&*membership.get_node(&id)?.addr)).collect()
}

/// Whether the log with the `earlier` membership lacks a committed entry that seated one of the `later` voters.
///
/// A change of members ends only once the joint configuration is committed, and every later leader
/// has that entry. So such a log is either behind, or has gone on from an old disk.
pub fn predate(earlier: &StoredMembership, later: &StoredMembership) -> bool {
    earlier.log_id() < later.log_id()
        && later.get_joint_config().len() <= 1
        && !addresses(earlier).is_superset(&addresses(later))
}
