//! The tree along which the catalog's updates reach the mirrors of a large cluster.
//!
//! The members feed the first servers of the roster, and each mirror feeds a few of the later ones. So no server
//! sends more than a few copies of an update, and a thousand mirrors are at most two others away from a member. A
//! server's parent has a lower id, so there is no circle even while mirrors disagree about the roster.

use shoal_catalog::{Layout, Server};

/// The members feed this many mirrors between them.
const ROOTS: usize = 32;
/// Each mirror feeds this many others.
const CHILDREN: usize = 8;

/// Whether the cluster is so large that some mirrors feed others.
pub(super) fn has_branches(layout: &Layout) -> bool {
    layout.roster().nth(ROOTS).is_some()
}

/// The servers between the one at this address and the members, nearest first.
pub(super) fn ancestors<'a>(layout: &'a Layout, address: &str) -> Vec<&'a Server> {
    let servers = Vec::from_iter(layout.roster().map(|(_, server)| server));
    let own = servers.iter().position(|server| server.address == address);
    let parent = |place: &usize| Some(place.checked_sub(ROOTS)? / CHILDREN);
    std::iter::successors(own, parent).skip(1).map(|place| servers[place]).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use shoal_catalog::{Catalog, ClusterId, Command, Entry};

    use super::*;

    #[test]
    fn no_mirror_of_a_thousand_is_far_from_a_member_or_feeds_many() {
        let (addresses, mut catalog) =
            (Vec::from_iter((0..1000).map(|id| format!("graph{id}:1"))), Catalog::default());
        let commands = vec![Command::Found { cluster: ClusterId(1), addresses: addresses.clone() }];
        let (elapsed, retention) = Default::default();
        catalog.apply(&Entry { elapsed, retention, leader: 1, commands });
        let mut children = BTreeMap::<_, usize>::new();
        for address in &addresses {
            let above = ancestors(&catalog.state().layout, address);
            assert!(above.len() <= 2);
            *children.entry(above.first().map(|it| &it.address)).or_default() += 1;
        }
        assert_eq!(children.remove(&None), Some(ROOTS));
        assert!(children.values().all(|&count| count <= CHILDREN));
    }
}
