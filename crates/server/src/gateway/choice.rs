//! Chooses which servers should be the gateways for small writes.
//!
//! Writes that meet at one gateway share their calls, so there should be as few gateways as can carry
//! the load. The first is the catalog's leader, since its commits need no call to another server to
//! reach the leader. Others join as the rate of writes rises. Every server works out the same list from
//! its mirror of the catalog.

use std::time::Duration;

use shoal_catalog::{Layout, State};
use shoal_protocol::ServerId;
use shoal_types::Epoch;

/// The writes a second that one gateway should take. Above that rate, more gateways are used.
const WRITES_A_GATEWAY: f64 = 3000.0;
/// The rate of writes is averaged over this many epochs, and over at least this much time.
const RATE_EPOCHS: u64 = 32;
const RATE_TIME: Duration = Duration::from_millis(250);

/// Chooses the server to which a writer should send its small writes. Where there are several gateways,
/// `random` picks one.
pub(crate) fn advise(state: &State, leader: ServerId, random: u32) -> ServerId {
    let gateways = gateways(&state.layout, leader, writes_a_second(state));
    gateways[random as usize % gateways.len()]
}

fn gateways(layout: &Layout, leader: ServerId, writes_a_second: f64) -> Vec<ServerId> {
    let count = 1 + (writes_a_second / WRITES_A_GATEWAY) as usize;
    // Prefer the last servers, since the first ones are usually the catalog's members.
    let others = layout.servers.iter().rev();
    let others = others.filter(|&(&id, server)| id != leader && server.is_available());
    [leader].into_iter().chain(others.map(|(&id, _)| id)).take(count).collect()
}

fn writes_a_second(state: &State) -> f64 {
    let since = Epoch(state.newest().0.saturating_sub(RATE_EPOCHS));
    let Some(first) = state.log.after(since).next() else { return 0.0 };
    let writes: usize = state.log.after(since).map(|record| record.writes.len()).sum();
    writes as f64 / state.now.since(first.at).max(RATE_TIME).as_secs_f64()
}

#[cfg(test)]
mod tests {
    use shoal_catalog::{Incarnation, Server, Standing, Time};

    use super::*;

    #[test]
    fn gateways_are_added_as_writes_grow_and_silent_servers_are_passed_over() {
        let server = |id| Server {
            address: format!("graph{id}:7400"),
            zone: None,
            incarnation: Incarnation(1),
            standing: Standing::Serving,
            silent_since: (id == 4).then_some(Time(0)),
            short_of_space: false,
            versions: Default::default(),
        };
        let servers = (0..6).map(|id| (ServerId(id), server(id))).collect();
        let layout = Layout { servers, ..Layout::default() };
        let at = |rate| Vec::from_iter(gateways(&layout, ServerId(1), rate).iter().map(|id| id.0));
        assert_eq!(at(100.0), [1]);
        assert_eq!(at(7000.0), [1, 5, 3]);
        assert_eq!(at(1e6), [1, 5, 3, 2, 0]);
    }
}
