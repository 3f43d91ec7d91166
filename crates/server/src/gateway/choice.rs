//! Chooses which servers should be the gateways for small writes.
//!
//! Writes that meet at one gateway share their calls, so there should be as few gateways as can carry the load
//! with room to spare. Each works out how many that is, from the rate of writes in its mirror of the catalog and
//! from what its own writes cost. They all put the servers in the same order.
//!
//! In a small cluster the catalog's leader comes first, since its commits need no call. In a large one the members
//! come last, since a gateway's work would delay Raft. Servers whose replicas do not vote come first there, since
//! no write and no batch has to wait for them.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::seq::IndexedRandom;
use shoal_catalog::{Layout, Server, State};
use shoal_protocol::ServerId;
use shoal_protocol::limits::small_write_bytes;
use shoal_types::Epoch;

use super::relays::MOST_DIRECT;
use super::{Gateway, MOST_ON_RUNTIME};

/// The share of its async threads that a gateway should spend on writes.
const LOAD: f64 = 0.3;
/// The CPU time that a write takes at a gateway, with the network's: a base, and additions for each of its bytes
/// and partitions.
const COST: (f64, f64, f64) = (150e-6, 50e-9, 15e-6);
/// A write that is prepared on another thread costs only this for each byte.
const CARRYING_COST: f64 = 15e-9;
/// There may be this many gateways, or the root of the servers if that is more. Each one makes rounds of its own.
const MOST_GATEWAYS: usize = 4;
/// The rate of writes is averaged over this many epochs, and over at least this much time.
const RATE_EPOCHS: u64 = 32;
const RATE_TIME: Duration = Duration::from_millis(250);

/// The seconds of CPU time that a gateway's recent small writes have taken, on average and by estimate.
#[derive(Default)]
pub(super) struct Cost(Option<f64>);

impl Cost {
    pub fn note(&mut self, bytes: usize, partitions: usize, servers: usize) {
        if bytes <= small_write_bytes(servers) {
            let per_byte = if bytes <= MOST_ON_RUNTIME { COST.1 } else { CARRYING_COST };
            let cost = COST.0 + per_byte * bytes as f64 + COST.2 * partitions as f64;
            self.0 = Some(self.0.map_or(cost, |usual| usual + (cost - usual) / 16.0));
        }
    }
}

impl Gateway {
    /// Chooses the server to which a writer should send its next small writes. `leader` is the address of the
    /// catalog's leader.
    pub(crate) fn advise(&self, leader: Option<&str>) -> ServerId {
        let (state, members) = (self.ports().state(), self.ports().catalog.members());
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        let load = writes_a_second(&state) * self.cost.lock().0.unwrap_or(0.0) / threads as f64;
        let me = self.ports().me.server;
        let first = leader.and_then(|leader| state.layout.server_at(leader)).unwrap_or(me);
        let gateways = gateways(&state.layout, first, &members, load);
        self.traffic.gateways.store(gateways.len(), Ordering::Relaxed);
        gateways.choose(&mut rand::rng()).copied().unwrap_or(me)
    }
}

/// The gateways for writes that would keep this many servers' threads busy.
fn gateways(layout: &Layout, leader: ServerId, members: &[String], load: f64) -> Vec<ServerId> {
    let servers = layout.roster().count();
    let count = (1 + (load / LOAD) as usize).min(MOST_GATEWAYS.max(servers.isqrt()));
    let is_first = |id| id == leader && servers <= MOST_DIRECT;
    let mut votes =
        vec![false; layout.servers.last_key_value().map_or(0, |it| it.0.0 as usize + 1)];
    for server in layout.placements().iter().flat_map(|it| &it.replicas) {
        votes.get_mut(server.0 as usize).into_iter().for_each(|it| *it = true);
    }
    let order = |(id, server): (ServerId, &Server)| {
        (!is_first(id), members.contains(&server.address), votes[id.0 as usize], id.rank(), id)
    };
    let able = layout.roster().filter(|&(id, server)| is_first(id) || server.is_available());
    let mut able = Vec::from_iter(able.map(order));
    if count < able.len() {
        able.select_nth_unstable(count);
        able.truncate(count);
    }
    able.sort_unstable();
    able.into_iter().map(|it| it.4).collect()
}

fn writes_a_second(state: &State) -> f64 {
    let since = Epoch(state.newest().0.saturating_sub(RATE_EPOCHS));
    let Some(first) = state.log.after(since).next() else { return 0.0 };
    let writes: usize = state.log.after(since).map(|record| record.writes.len()).sum();
    writes as f64 / state.now.since(first.at).max(RATE_TIME).as_secs_f64()
}

#[cfg(test)]
mod tests {
    use shoal_catalog::{Incarnation, Standing, Time};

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
            memory_bytes: 0,
            room_ahead: None,
            places: None,
            versions: Default::default(),
        };
        let at = |count, load| {
            let servers = (0..count).map(|id| (ServerId(id), server(id))).collect();
            let members = [0, 1, 2].map(|id| server(id).address);
            let gateways =
                gateways(&Layout { servers, ..Layout::default() }, ServerId(1), &members, load);
            Vec::from_iter(gateways.iter().map(|id| id.0))
        };
        assert_eq!(at(6, 0.1), [1]);
        assert!(matches!(at(6, 0.7)[..], [1, 3, 5] | [1, 5, 3]));
        assert!(at(6, 1e6).len() == MOST_GATEWAYS && !at(6, 1e6).contains(&4));
        // A large cluster spares the members, and keeps the gateways that it had.
        assert!(at(100, 1e6).len() == 10 && at(100, 1e6).iter().all(|&id| id > 2 && id != 4));
        assert_eq!(at(100, 0.7), at(100, 1e6)[..3]);
    }
}
