//! Chooses the server that a write is sent to, and how long to wait before sending it to another.
//!
//! Small writes that meet at one gateway share their calls to the other servers. So each write goes to
//! the gateway that the last acknowledgement named. That is only a *hint*: any server takes any write.
//!
//! When the gateway stops answering, all writes move to one substitute, which every process chooses
//! alike. If they scattered, each gateway would make its own calls to every server, just when the
//! catalog may be busy with an election.
//!
//! For the same reason a gateway that is merely busy is waited for, and never left.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use shoal_protocol::limits::small_write_bytes;
use shoal_protocol::{ClusterMap, ServerId};

/// How long hints that name a gateway are ignored after it has failed.
const DETOUR: Duration = Duration::from_secs(10);
/// A write is overdue after this many times the usual latency.
const OVERDUE_FACTOR: u32 = 3;
/// A write is always overdue after this long.
const LONGEST_WAIT: Duration = Duration::from_millis(1500);
/// A gateway that has acknowledged any write within this time counts as alive, however late another
/// write is.
const SIGN_OF_LIFE: Duration = Duration::from_millis(500);
/// A server that has refused a write as busy is taken to be so for this long.
const BUSY_FOR: Duration = Duration::from_secs(1);
/// A process asks a server about its backlog this often at most, however many writes wait there.
const ASK_EVERY: Duration = Duration::from_millis(200);

/// One process's current gateway, and the recent events that it was chosen by.
#[derive(Default)]
pub struct WriteRouter {
    gateway: Option<ServerId>,
    servers: usize,
    /// When a write that was sent to each gateway last had to be acknowledged by another.
    stood_in_for: HashMap<ServerId, Instant>,
    usual_wait: Duration,
    last_acknowledged: Option<Instant>,
    /// The gateway is a substitute that has acknowledged nothing yet.
    is_untried: bool,
    /// When each gateway was last abandoned for being silent.
    left: HashMap<ServerId, Instant>,
    /// When each server last refused a write as busy.
    refused: HashMap<ServerId, Instant>,
    /// When each server was last asked about its backlog, and when it last said that it is working through one.
    asked: HashMap<ServerId, Instant>,
    backlogs: HashMap<ServerId, Instant>,
}

/// Where one write was sent, and what came back.
pub struct Trip {
    /// What [`WriteRouter::gateway`] said.
    pub planned: Option<ServerId>,
    pub acknowledged_by: ServerId,
    /// The gateway that the acknowledgement named.
    pub hint: Option<ServerId>,
    pub wait: Duration,
}

impl WriteRouter {
    /// Until an acknowledgement has named a gateway, sends writes to the server that is first in
    /// [rank](ServerId::rank), so that all processes use the same one.
    pub fn begin(&mut self, map: &ClusterMap) {
        self.servers = map.servers.len();
        if self.last_acknowledged.is_none() && self.gateway.is_none() {
            self.gateway = map.servers.keys().copied().min_by_key(|server| server.rank());
        }
    }

    /// The server to try first. None for a large write, which may go to any server.
    pub fn gateway(&self, bytes: usize) -> Option<ServerId> {
        self.gateway.filter(|_| bytes <= small_write_bytes(self.servers))
    }

    /// How long a write may go unanswered before a second server is sent it too. That grows with the
    /// usual wait: when every write is slow, a second copy of each would only make them slower.
    pub fn overdue_after(&self) -> Duration {
        (self.usual_wait * OVERDUE_FACTOR).min(LONGEST_WAIT)
    }

    /// Records that a write is overdue at one server and goes to a `substitute`. If that server is
    /// the gateway and has fallen silent, all later writes go to the substitute too.
    pub fn overdue(&mut self, at: ServerId, substitute: ServerId, now: Instant) {
        if self.gateway == Some(at) && !self.is_acknowledged(now) {
            self.gateway = Some(substitute);
            self.left.insert(at, now);
            self.is_untried = true;
        }
    }

    /// Whether this process's writes are being acknowledged.
    pub fn is_acknowledged(&self, now: Instant) -> bool {
        self.last_acknowledged.is_some_and(|then| now < then + SIGN_OF_LIFE)
    }

    /// Records that a server has refused a write because it is busy with others.
    pub fn note_busy(&mut self, server: ServerId, now: Instant) {
        self.refused.insert(server, now);
        self.note_backlog(server, now);
    }

    /// Whether a server has lately done so.
    pub fn is_busy(&self, server: ServerId, now: Instant) -> bool {
        self.refused.get(&server).is_some_and(|&then| now < then + BUSY_FOR)
    }

    /// Records that a server is working through a backlog of writes.
    pub fn note_backlog(&mut self, server: ServerId, now: Instant) {
        self.backlogs.insert(server, now);
    }

    /// When a server last said so.
    pub fn backlog_at(&self, server: ServerId) -> Option<Instant> {
        self.backlogs.get(&server).copied()
    }

    /// Whether the caller should ask a server about its backlog now, for all of this process's writes.
    pub fn take_turn_to_ask(&mut self, server: ServerId, now: Instant) -> bool {
        let is_due = self.asked.get(&server).is_none_or(|&then| then + ASK_EVERY <= now);
        self.asked.extend(is_due.then_some((server, now)));
        is_due
    }

    /// Whether a server has been abandoned for being silent at any time after `since`.
    pub fn has_left(&self, server: ServerId, since: Instant) -> bool {
        self.left.get(&server).is_some_and(|&left| left >= since)
    }

    /// Whether a server was abandoned too recently to be a substitute.
    pub fn shuns(&self, server: ServerId, now: Instant) -> bool {
        self.left.get(&server).is_some_and(|&left| now < left + DETOUR)
    }

    /// Learns from an acknowledged write where the next ones should go.
    pub fn note(&mut self, Trip { planned, acknowledged_by, hint, wait }: Trip, now: Instant) {
        self.last_acknowledged = Some(now);
        // The latency of a write that needed a substitute measures a fault, so leave it out of the
        // usual latency.
        if planned.is_none_or(|planned| planned == acknowledged_by) {
            self.usual_wait = (self.usual_wait * 15 + wait) / 16;
        }
        // During an election every gateway is silent, so the one that was abandoned may be healthy. If
        // another server acknowledges a write before the substitute has, take the substitute to be the
        // one that failed.
        if planned.is_some()
            && std::mem::take(&mut self.is_untried)
            && let Some(substitute) = self.gateway.filter(|&it| it != acknowledged_by)
        {
            self.gateway = Some(acknowledged_by);
            self.left.remove(&acknowledged_by);
            self.stood_in_for.remove(&acknowledged_by);
            self.left.insert(substitute, now);
        }
        if let Some(planned) = planned.filter(|&it| it != acknowledged_by) {
            self.stood_in_for.insert(planned, now);
            self.gateway = self.gateway.filter(|&it| it != planned).or(Some(acknowledged_by));
        }
        // Other hints are still followed, so that one substitute does not get the writes of many gateways.
        let has_failed = |hint: &ServerId| {
            self.shuns(*hint, now)
                || self.stood_in_for.get(hint).is_some_and(|&at| now < at + DETOUR)
        };
        self.gateway = hint.filter(|it| !has_failed(it)).or(self.gateway);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl WriteRouter {
        pub fn through(gateway: ServerId) -> Self {
            Self { gateway: Some(gateway), ..Self::default() }
        }
    }

    /// Notes a small write, and says where the next one goes.
    fn after(router: &mut WriteRouter, by: u32, hint: Option<u32>, now: Instant) -> Option<u32> {
        let (planned, wait) = (router.gateway(100), Duration::from_millis(50));
        router.note(
            Trip { planned, acknowledged_by: ServerId(by), hint: hint.map(ServerId), wait },
            now,
        );
        router.gateway(100).map(|server| server.0)
    }

    #[test]
    fn small_writes_follow_the_hints() {
        let (mut router, now) = (WriteRouter::default(), Instant::now());
        assert_eq!(after(&mut router, 4, Some(1), now), Some(1));
        assert_eq!(after(&mut router, 1, Some(2), now), Some(2));
        assert_eq!(router.gateway(1 << 20), None);
    }

    #[test]
    fn a_substitute_is_kept_for_a_while() {
        let (mut router, now) = (WriteRouter::default(), Instant::now());
        after(&mut router, 4, Some(1), now);
        assert_eq!(after(&mut router, 3, Some(1), now), Some(3));
        assert_eq!(after(&mut router, 3, Some(1), now + DETOUR / 2), Some(3));
        assert_eq!(after(&mut router, 3, Some(1), now + DETOUR), Some(1));
    }

    #[test]
    fn the_other_gateways_stay_in_use_while_one_has_failed() {
        let (mut router, now) = (WriteRouter::through(ServerId(1)), Instant::now());
        assert_eq!(after(&mut router, 3, Some(2), now), Some(2));
        assert_eq!(after(&mut router, 2, Some(1), now), Some(2));
    }

    #[test]
    fn a_gateway_is_left_for_one_late_write_only_if_it_acknowledges_no_others() {
        let (mut router, now) = (WriteRouter::default(), Instant::now());
        after(&mut router, 1, Some(1), now);
        router.overdue(ServerId(1), ServerId(2), now + SIGN_OF_LIFE / 2);
        assert_eq!(router.gateway(100), Some(ServerId(1)));
        router.overdue(ServerId(1), ServerId(2), now + SIGN_OF_LIFE);
        assert_eq!(router.gateway(100), Some(ServerId(2)));
    }

    #[test]
    fn a_gateway_that_answers_before_its_substitute_gets_the_writes_back() {
        let (mut router, now) = (WriteRouter::through(ServerId(1)), Instant::now());
        router.overdue(ServerId(1), ServerId(2), now);
        let (planned, hint) = (Some(ServerId(1)), Some(ServerId(2)));
        router.note(Trip { planned, acknowledged_by: ServerId(1), hint, wait: DETOUR }, now);
        assert_eq!(router.gateway(100), planned);
        assert!(router.has_left(ServerId(2), now));
    }

    #[test]
    fn the_first_writes_keep_together_until_they_have_a_hint() {
        let servers = (0..64).map(|id| (ServerId(id), String::new())).collect();
        let (mut router, map) =
            (WriteRouter::default(), ClusterMap { servers, ..Default::default() });
        router.begin(&map);
        let first = router.gateway(100).map(|server| server.0);
        assert_eq!(first.and_then(|by| after(&mut router, by, Some(99), Instant::now())), Some(99));
    }

    #[test]
    fn a_fault_does_not_put_off_the_next_second_copy() {
        let (mut router, now, slow) =
            (WriteRouter::default(), Instant::now(), Duration::from_secs(4));
        let trip = |by| Trip {
            planned: Some(ServerId(0)),
            acknowledged_by: ServerId(by),
            hint: None,
            wait: slow,
        };
        (0..100).for_each(|_| router.note(trip(1), now));
        assert_eq!(router.overdue_after(), Duration::ZERO);
        (0..100).for_each(|_| router.note(trip(0), now));
        assert_eq!(router.overdue_after(), LONGEST_WAIT);
    }

    #[test]
    fn a_busy_gateway_keeps_the_writes() {
        let (mut router, now) = (WriteRouter::default(), Instant::now());
        after(&mut router, 4, Some(1), now);
        router.note_busy(ServerId(1), now);
        assert_eq!(after(&mut router, 1, None, now), Some(1));
        assert!(router.is_busy(ServerId(1), now) && !router.is_busy(ServerId(1), now + BUSY_FOR));
    }
}
