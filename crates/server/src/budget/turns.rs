//! Decides which of the cluster's large writes may go ahead.
//!
//! A large write needs memory on most servers. If several come through different gateways and there is
//! room for only one, each gets a part of what it needs, and all fail again and again. So their gateways
//! ask one server for a *turn*. Nothing but progress depends on that, since every step of a write is still
//! promised its memory. This module does no I/O.

use std::time::Duration;

use shoal_catalog::WriteId;
use shoal_protocol::limits::LONGEST_WRITE;
use shoal_types::GraphId;
use tokio::time::Instant;

/// Asks whether a large write may go ahead, and keeps its place or its turn for a while.
/// A write that gets no answer goes ahead.
pub(crate) struct Turn {
    pub write: WriteId,
    /// How much of a server's free memory the write needs.
    pub share: f32,
    /// The time until its deadline, or zero if it has ended.
    pub left: Duration,
}
shoal_wire::message! { Turn { 1: write, 2: share, 3: left } }

/// A write that has not been asked about for this long is forgotten, since its gateway may have died.
pub(crate) const LEASE: Duration = Duration::from_secs(1);
/// A write that is stuck, perhaps because its sender is, holds up the others for no longer than this.
const LONGEST_TURN: Duration = Duration::from_secs(10);

/// The large writes that have a turn or wait for one.
#[derive(Default)]
pub(crate) struct Turns {
    /// In the order of their arrival.
    writes: Vec<Entry>,
    /// About how long the longest of the latest turns took.
    usual: Duration,
}

struct Entry {
    name: (GraphId, WriteId),
    share: f32,
    deadline: Instant,
    heard: Instant,
    /// When it was given its turn.
    began: Option<Instant>,
}

impl Turns {
    /// Whether the write may go ahead.
    pub fn ask(&mut self, graph: GraphId, Turn { write, share, left }: Turn, now: Instant) -> bool {
        self.writes.retain(|it| now < it.heard + LEASE);
        let (name, left) = ((graph, write), left.min(LONGEST_WRITE));
        let at = self.writes.iter().position(|it| it.name == name).unwrap_or_else(|| {
            self.writes.push(Entry { name, share, deadline: now + left, heard: now, began: None });
            self.writes.len() - 1
        });
        if left.is_zero() {
            if let Some(began) = self.writes.remove(at).began {
                self.usual = (now - began).min(LONGEST_TURN).max(self.usual * 3 / 4);
            }
            return false;
        }
        if self.next(now) == Some(at) && self.has_room(share, now) {
            self.writes[at].began = Some(now);
        }
        self.writes[at].heard = now;
        self.writes[at].began.is_some()
    }

    /// The first of the waiting writes that has the time to finish, or else the one with the most time.
    /// In a strict order of arrival, a long queue would give every turn to a write that has too little.
    fn next(&self, now: Instant) -> Option<usize> {
        let waiting = || self.writes.iter().enumerate().filter(|(_, it)| it.began.is_none());
        let first = waiting().find(|(_, it)| it.deadline >= now + self.usual);
        first.or_else(|| waiting().max_by_key(|(_, it)| it.deadline)).map(|(at, _)| at)
    }

    fn has_room(&self, share: f32, now: Instant) -> bool {
        let counts = |it: &&Entry| it.began.is_some_and(|began| now < began + LONGEST_TURN);
        let taken: f32 = self.writes.iter().filter(counts).map(|it| it.share).sum();
        taken == 0.0 || taken + share <= 1.0
    }
}

#[cfg(test)]
mod tests {
    use shoal_catalog::Time;

    use super::*;

    /// The turns, and their clock.
    struct Queue(Turns, Instant);

    impl Queue {
        fn new() -> Self {
            Self(Turns::default(), Instant::now())
        }

        fn ask(&mut self, nonce: u64, share: f32, left_ms: u64) -> bool {
            let (write, left) = (WriteId { begun: Time(0), nonce }, Duration::from_millis(left_ms));
            self.0.ask(GraphId::default(), Turn { write, share, left }, self.1)
        }

        fn pass(&mut self, time: Duration) {
            self.1 += time;
        }
    }

    #[test]
    fn as_many_writes_go_ahead_as_there_is_room_for_in_the_order_of_their_arrival() {
        let mut queue = Queue::new();
        assert!(queue.ask(1, 0.4, 5000) && queue.ask(2, 0.4, 5000));
        assert!(!queue.ask(3, 9.0, 5000) && !queue.ask(4, 0.1, 9000));
        queue.ask(1, 0.4, 0);
        assert!(!queue.ask(3, 9.0, 5000));
        queue.ask(2, 0.4, 0);
        assert!(!queue.ask(4, 0.1, 9000) && queue.ask(3, 9.0, 5000));
    }

    #[test]
    fn a_write_that_has_too_little_time_left_is_passed_over() {
        let mut queue = Queue::new();
        assert!(queue.ask(1, 1.0, 1000) && !queue.ask(2, 1.0, 1000));
        queue.pass(Duration::from_millis(700));
        assert!(!queue.ask(3, 1.0, 600));
        queue.ask(1, 1.0, 0);
        assert!(!queue.ask(2, 1.0, 300) && queue.ask(3, 1.0, 600));
    }

    #[test]
    fn any_time_may_be_given() {
        let question =
            Turn { write: WriteId { begun: Time(0), nonce: 1 }, share: 1.0, left: Duration::MAX };
        assert!(Turns::default().ask(GraphId::default(), question, Instant::now()));
    }

    #[test]
    fn neither_a_dead_gateway_nor_a_stuck_write_keeps_its_turn() {
        let mut queue = Queue::new();
        assert!(queue.ask(1, 1.0, 60_000) && !queue.ask(2, 1.0, 60_000));
        queue.pass(LEASE);
        let end = queue.1 + LONGEST_TURN;
        while queue.1 < end {
            assert!(queue.ask(2, 1.0, 60_000) && !queue.ask(3, 1.0, 60_000));
            queue.pass(LEASE / 2);
        }
        assert!(queue.ask(3, 1.0, 60_000));
    }
}
