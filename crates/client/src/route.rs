//! The servers that one call tries, in turn.

use std::collections::VecDeque;
use std::time::Instant;

use shoal_protocol::{ClusterMap, ServerId};

use crate::cluster::Process;
use crate::convoy::rank;
use crate::process::lock;

/// Those that failed lately come last.
pub struct Route<'a> {
    process: &'a Process,
    servers: VecDeque<ServerId>,
    in_convoy: bool,
    /// Who got the last copy, and when.
    latest: Option<(ServerId, Instant)>,
}

impl<'a> Route<'a> {
    /// From the convoy's `gateway` on, in the order that all writers share. Without one, at random.
    pub fn new(process: &'a Process, map: &ClusterMap, gateway: Option<ServerId>) -> Self {
        let (mut servers, now) = (Vec::from_iter(map.servers.keys().copied()), Instant::now());
        match gateway {
            Some(_) => servers.sort_by_key(|&server| (Some(server) != gateway, rank(server))),
            None => fastrand::shuffle(&mut servers),
        }
        let (health, convoy) = (lock(&process.health), lock(&process.convoy));
        servers.sort_by_key(|&server| {
            health.avoids(server, now) || (Some(server) != gateway && convoy.shuns(server, now))
        });
        Self { process, servers: servers.into(), in_convoy: gateway.is_some(), latest: None }
    }

    /// Who gets the next copy, now that `holders` have kept theirs too long.
    pub fn next(&mut self, holders: &[ServerId], now: Instant) -> Option<ServerId> {
        let turn = self.servers.iter().position(|server| !holders.contains(server))?;
        let server = self.servers[turn];
        self.servers.rotate_left(turn + 1);
        if let Some((late, _)) = self.latest.replace((server, now))
            && self.in_convoy
            && holders.contains(&late)
        {
            lock(&self.process.convoy).overdue(late, server, now);
        }
        Some(server)
    }

    /// Says, once, that the convoy has left the server which has the last copy.
    pub fn is_left_behind(&mut self) -> bool {
        let has_left = |&mut (server, sent): &mut _| {
            self.in_convoy && lock(&self.process.convoy).has_left(server, sent)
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
        let stand_in = |_| {
            let (process, now) = (Process::default(), Instant::now());
            let mut route = Route::new(&process, &many_servers(), Some(GATEWAY));
            assert_eq!(route.next(&[], now), Some(GATEWAY));
            route.next(&[GATEWAY], now)
        };
        assert_eq!((0..20).map(stand_in).collect::<BTreeSet<_>>().len(), 1);
    }

    #[test]
    fn when_one_write_is_overdue_at_a_silent_gateway_the_others_leave_with_it() {
        let (process, map, now) = (Process::default(), many_servers(), Instant::now());
        *lock(&process.convoy) = crate::convoy::Convoy::through(GATEWAY);
        let [mut first, mut second] = [(); 2].map(|()| Route::new(&process, &map, Some(GATEWAY)));
        first.next(&[], now);
        second.next(&[], now);
        assert!(!second.is_left_behind());

        let stand_in = first.next(&[GATEWAY], now);
        assert_eq!(lock(&process.convoy).gateway(0), stand_in);
        assert!(second.is_left_behind());
        assert_eq!(second.next(&[GATEWAY], now), stand_in);
        assert!(!first.is_left_behind() && !second.is_left_behind());
        assert_eq!(Route::new(&process, &map, stand_in).servers.back(), Some(&GATEWAY));
    }
}
