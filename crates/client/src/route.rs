//! The servers that one call tries, in turn.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use shoal_protocol::hedging::Attempts;
use shoal_protocol::{ClusterMap, Error, Lack, ServerId};

use crate::cluster::Process;
use crate::process::lock;

/// A server that has a write is asked about its backlog once it has been silent for this long.
const ASK_AFTER: Duration = Duration::from_millis(250);

/// The servers that a call has yet to try. Those that failed recently come last.
pub struct Route<'a> {
    process: &'a Process,
    servers: VecDeque<ServerId>,
    /// Whether the call is a small write, which goes to the same gateway as the process's other small
    /// writes.
    is_routed: bool,
    /// The server that the call was last sent to, and when. Each sending is a *copy* of the call.
    latest: Option<(ServerId, Instant)>,
    /// Whether a server that is alive has refused the last copy.
    was_refused: bool,
}

impl<'a> Route<'a> {
    /// Starts at `gateway`, and goes on in an order that is the same for all writers, so that they meet
    /// again at one server if the gateway fails. Without a gateway, the order is random.
    pub fn new(process: &'a Process, map: &ClusterMap, gateway: Option<ServerId>) -> Self {
        let (mut servers, now) = (Vec::from_iter(map.servers.keys().copied()), Instant::now());
        match gateway {
            Some(_) => servers.sort_by_key(|&server| (Some(server) != gateway, server.rank())),
            None => fastrand::shuffle(&mut servers),
        }
        let (health, router) = (lock(&process.health), lock(&process.router));
        servers.sort_by_key(|&server| {
            health.avoids(server, now) || (Some(server) != gateway && router.shuns(server, now))
        });
        Self {
            process,
            servers: servers.into(),
            is_routed: gateway.is_some(),
            latest: None,
            was_refused: false,
        }
    }

    /// Chooses the server for the next copy of the call. `holders` are the servers that have a copy and
    /// have not answered in time.
    pub fn next(&mut self, holders: &[ServerId], now: Instant) -> Option<ServerId> {
        let turn = self.servers.iter().position(|server| !holders.contains(server))?;
        let server = self.servers[turn];
        self.servers.rotate_left(turn + 1);
        self.was_refused = false;
        if let Some((late, _)) = self.latest.replace((server, now))
            && self.is_routed
            && holders.contains(&late)
        {
            lock(&self.process.router).overdue(late, server, now);
        }
        Some(server)
    }

    /// Postpones a write's next copy for as long as the server that has the latest reports a backlog. Returns
    /// that server if it is time to ask it.
    pub fn wait_for_backlog(
        &self,
        attempts: &mut Attempts<ServerId>,
        now: Instant,
    ) -> Option<ServerId> {
        let ((holder, sent), mut router) = (self.latest?, lock(&self.process.router));
        let reported = router.backlog_at(holder);
        if let Some(then) = reported {
            attempts.heard_at(then + ASK_AFTER);
        }
        let is_due = now >= reported.unwrap_or(sent).max(sent) + ASK_AFTER;
        (is_due && router.take_turn_to_ask(holder, now)).then_some(holder)
    }

    /// Notes that a copy has failed, with the server's `error` if it sent one. A small write goes to a busy
    /// gateway again.
    pub fn failed(&mut self, server: ServerId, error: Option<&Error>, now: Instant) {
        self.latest.take_if(|(holder, _)| *holder == server);
        self.was_refused = matches!(error, Some(Error::Unavailable { .. }));
        if error.and_then(Error::lack) == Some(Lack::Busy) {
            lock(&self.process.router).note_busy(server, now);
            let turn = self.servers.iter().position(|&it| it == server).filter(|_| self.is_routed);
            self.servers.rotate_left(turn.unwrap_or(0));
        }
    }

    /// Whether the next copy of a write could add to an overload, and so must be paid for from the process's
    /// budget. Leaving a server that shows no sign of life is free.
    pub fn must_pay(&self, now: Instant) -> bool {
        let router = lock(&self.process.router);
        match self.latest {
            Some(_) => router.is_acknowledged(now),
            None => {
                self.was_refused || self.servers.front().is_some_and(|&it| router.is_busy(it, now))
            }
        }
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
    fn a_write_that_a_busy_gateway_refuses_goes_to_it_again_and_every_write_then_pays() {
        let (process, map, now) = (Process::default(), many_servers(), Instant::now());
        let mut route = Route::new(&process, &map, Some(GATEWAY));
        assert!(!route.must_pay(now));
        route.next(&[], now);
        let busy = Error::Unavailable {
            partitions: Vec::new(),
            message: String::new(),
            lack: Some(Lack::Busy),
        };
        route.failed(GATEWAY, Some(&busy), now);
        assert!(route.must_pay(now) && Route::new(&process, &map, Some(GATEWAY)).must_pay(now));
        assert_eq!(route.next(&[], now), Some(GATEWAY));

        route.failed(GATEWAY, None, now);
        assert!(!route.must_pay(now));
        assert_ne!(route.next(&[], now), Some(GATEWAY));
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
