//! The servers that one call tries, in turn.

use std::collections::VecDeque;
use std::time::Instant;

use shoal_protocol::{ClusterMap, ServerId};

use crate::cluster::Process;
use crate::process::lock;
use crate::write_router::rank;

/// The servers that a call has yet to try. Those that failed recently come last.
pub struct Route<'a> {
    process: &'a Process,
    servers: VecDeque<ServerId>,
    /// Whether the call is a small write, which goes to the same gateway as the process's other small
    /// writes.
    is_routed: bool,
    /// The server that the call was last sent to, and when. Each sending is a *copy* of the call.
    latest: Option<(ServerId, Instant)>,
}

impl<'a> Route<'a> {
    /// Starts at `gateway`, and goes on in an order that is the same for all writers, so that they meet
    /// again at one server if the gateway fails. Without a gateway, the order is random.
    pub fn new(process: &'a Process, map: &ClusterMap, gateway: Option<ServerId>) -> Self {
        let (mut servers, now) = (Vec::from_iter(map.servers.keys().copied()), Instant::now());
        match gateway {
            Some(_) => servers.sort_by_key(|&server| (Some(server) != gateway, rank(server))),
            None => fastrand::shuffle(&mut servers),
        }
        let (health, router) = (lock(&process.health), lock(&process.router));
        servers.sort_by_key(|&server| {
            health.avoids(server, now) || (Some(server) != gateway && router.shuns(server, now))
        });
        Self { process, servers: servers.into(), is_routed: gateway.is_some(), latest: None }
    }

    /// Chooses the server for the next copy of the call. `holders` are the servers that have a copy and
    /// have not answered in time.
    pub fn next(&mut self, holders: &[ServerId], now: Instant) -> Option<ServerId> {
        let turn = self.servers.iter().position(|server| !holders.contains(server))?;
        let server = self.servers[turn];
        self.servers.rotate_left(turn + 1);
        if let Some((late, _)) = self.latest.replace((server, now))
            && self.is_routed
            && holders.contains(&late)
        {
            lock(&self.process.router).overdue(late, server, now);
        }
        Some(server)
    }

    /// Returns true, once, if the process's other writes have given up on the server that has the
    /// latest copy.
    pub fn is_left_behind(&mut self) -> bool {
        let has_left = |&mut (server, sent): &mut _| {
            self.is_routed && lock(&self.process.router).has_left(server, sent)
        };
        self.latest.take_if(has_left).is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const GATEWAY: ServerId = ServerId(3);

    fn many_servers() -> ClusterMap {
        let servers = (0..64).map(|id| (ServerId(id), String::new())).collect();
        ClusterMap { servers, ..Default::default() }
    }

    #[test]
    fn every_process_sends_its_second_copies_to_the_same_server() {
        let substitute = |_| {
            let (process, now) = (Process::default(), Instant::now());
            let mut route = Route::new(&process, &many_servers(), Some(GATEWAY));
            assert_eq!(route.next(&[], now), Some(GATEWAY));
            route.next(&[GATEWAY], now)
        };
        assert_eq!((0..20).map(substitute).collect::<BTreeSet<_>>().len(), 1);
    }

    #[test]
    fn when_one_write_is_overdue_at_a_silent_gateway_the_others_leave_with_it() {
        let (process, map, now) = (Process::default(), many_servers(), Instant::now());
        *lock(&process.router) = crate::write_router::WriteRouter::through(GATEWAY);
        let [mut first, mut second] = [(); 2].map(|()| Route::new(&process, &map, Some(GATEWAY)));
        first.next(&[], now);
        second.next(&[], now);
        assert!(!second.is_left_behind());

        let substitute = first.next(&[GATEWAY], now);
        assert_eq!(lock(&process.router).gateway(0), substitute);
        assert!(second.is_left_behind());
        assert_eq!(second.next(&[GATEWAY], now), substitute);
        assert!(!first.is_left_behind() && !second.is_left_behind());
        assert_eq!(Route::new(&process, &map, substitute).servers.back(), Some(&GATEWAY));
    }
}
