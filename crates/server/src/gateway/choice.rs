//! Which servers should take the small writes.
//!
//! Writes that meet at one gateway share their calls, so there should be as few gateways as can carry
//! the load. The first is the catalog's leader, which commits without a trip over the network. Others
//! join as the rate of writes rises. Every server works out the same list from its mirror of the catalog.

use std::time::Duration;

use shoal_catalog::State;
use shoal_protocol::ServerId;
use shoal_types::Epoch;

/// One more gateway is used for each so many writes a second.
const WRITES_A_GATEWAY: f64 = 3000.0;
/// The rate of writes is taken over this many epochs, and over no less than this time.
const RATE_EPOCHS: u64 = 32;
const RATE_TIME: Duration = Duration::from_millis(250);

/// One of the gateways, picked by a `random` number.
pub(crate) fn advise(state: &State, leader: ServerId, random: u32) -> ServerId {
    let gateways = 1 + (writes_a_second(state) / WRITES_A_GATEWAY) as usize;
    // The last servers come first, since the first ones have seats in the catalog.
    let others = state.layout.servers.iter().rev();
    let others = others.filter(|&(&id, server)| id != leader && server.is_available());
    let gateways: Vec<ServerId> =
        [leader].into_iter().chain(others.map(|(&id, _)| id)).take(gateways).collect();
    gateways[random as usize % gateways.len()]
}

fn writes_a_second(state: &State) -> f64 {
    let since = Epoch(state.newest().0.saturating_sub(RATE_EPOCHS));
    let Some(first) = state.log.after(since).next() else { return 0.0 };
    let writes: usize = state.log.after(since).map(|record| record.writes.len()).sum();
    writes as f64 / state.now.since(first.at).max(RATE_TIME).as_secs_f64()
}
