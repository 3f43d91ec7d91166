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
