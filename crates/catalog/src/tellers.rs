//! Decides which servers are *tellers*, which call the roll of the voters for many reads at once.
//!
//! A read needs a majority of voters to say, while it runs, that they hold its epoch. If every batch asked them
//! itself, a voter's work would grow with the cluster. So where voters are few among the servers, a batch asks
//! one teller. The tellers form a tree, and each passes on one question for all that are waiting. Only the root
//! asks the voters.
//!
//! Any server can do this work, and a read that gets no answer asks the voters itself. So it does no harm if
//! servers disagree about who the tellers are.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use shoal_protocol::ServerId;

use crate::Layout;

/// There are tellers if at most one server in this many votes.
const SERVERS_A_VOTER: usize = 3;
/// There is a teller for this many servers, and each has at most this many tellers below it.
const FAN_OUT: usize = 16;

/// The tellers, with the root first. Clients ask all but that one.
pub fn all(layout: &Layout) -> Vec<ServerId> {
    let voters = BTreeSet::from_iter(layout.placements().iter().flat_map(|it| &it.replicas));
    let servers = layout.serving().count();
    if !layout.uses(12) || !(1..=servers / SERVERS_A_VOTER).contains(&voters.len()) {
        return Vec::new();
    }
    let able = layout.serving().filter(|(id, it)| it.is_available() && !voters.contains(id));
    let mut tellers = Vec::from_iter(able.map(|(id, _)| id));
    // Gateways are taken from the other end of this order.
    tellers.sort_unstable_by_key(|id| Reverse(id.rank()));
    tellers.truncate(1 + servers.div_ceil(FAN_OUT).max(2));
    tellers
}

/// The tellers that a server asks in turn, before it asks the voters itself. They come before it in an order that
/// never changes, so no question goes in a circle.
pub fn above(tellers: &[ServerId], own: ServerId) -> &[ServerId] {
    let place = tellers.partition_point(|it| it.rank() > own.rank());
    let parent = place.saturating_sub(1) / FAN_OUT;
    &tellers[parent..place.min(parent + 2)]
}
