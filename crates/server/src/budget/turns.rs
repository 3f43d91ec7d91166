//! Decides which of the cluster's large writes may go ahead.
//!
//! A large write needs memory on most servers. If several come through different gateways and there is
//! room for only one, each gets a part of what it needs, and all fail again and again. So their gateways
//! ask one server for a *turn*. Nothing but progress depends on that, since every step of a write is still
//! promised its memory. This module does no I/O.
//!
//! It can take a whole turn to find that memory is full. So that a queue of such writes is not refused one by one,
//! a refusal also counts for the writes that are as large and get no turn soon.

use std::time::Duration;

use shoal_catalog::WriteId;
use shoal_protocol::limits::LONGEST_WRITE;
use shoal_types::GraphId;
use tokio::time::Instant;

use crate::shortage::Shortage;

/// Asks whether a large write may go ahead, and keeps its place or its turn for a while.
/// A write that gets no answer goes ahead.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    pub write: WriteId,
    /// How much of a server's free memory the write needs.
    pub share: f32,
    /// The time until its deadline, or zero if it has ended.
    pub left: Duration,
    /// Its size as it was sent.
    pub length: u64,
    /// Whether it has fitted, once it has been committed or has found the memory full.
    pub has_fitted: Option<bool>,
}
shoal_wire::message! { Turn { 1: write, 2: share, 3: left, 4: length, 5: has_fitted } }

/// A write that has not been asked about for this long is forgotten, since its gateway may have died.
pub(crate) const LEASE: Duration = Duration::from_secs(1);
/// A write that is stuck, perhaps because its sender is, holds up the others for no longer than this.
const LONGEST_TURN: Duration = Duration::from_secs(10);
/// A refusal counts for the writes that arrive up to this long after it, and then get no turn in the second time.
const REFUSAL_COUNTS: Duration = Duration::from_secs(3);
const WAIT_WHILE_FULL: Duration = Duration::from_secs(1);

/// The large writes that have a turn or wait for one.
#[derive(Default)]
pub(crate) struct Turns {
    /// In the order of their arrival.
    writes: Vec<Entry>,
    /// About how long the longest of the latest turns took.
    usual: Duration,
    /// The graph and the length of the last write that did not fit, and when that was.
    refused: Option<(GraphId, u64, Instant)>,
}

struct Entry {
    name: (GraphId, WriteId),
    share: f32,
    deadline: Instant,
    arrived: Instant,
    heard: Instant,
    /// When it was given its turn.
    began: Option<Instant>,
}

impl Turns {
    /// Whether the write may go ahead.
    pub fn ask(&mut self, graph: GraphId, turn: Turn, now: Instant) -> Result<bool, Shortage> {
        let Turn { write, share, left, length, has_fitted } = turn;
        let refused =
            self.refused.filter(|it| it.0 == graph && it.1 <= length.saturating_add(length / 16));
        self.writes.retain(|it| now < it.heard + LEASE);
        let (name, left) = ((graph, write), left.min(LONGEST_WRITE));
        let at = self.writes.iter().position(|it| it.name == name).unwrap_or_else(|| {
            self.writes.push(Entry {
                name,
                share,
                deadline: now + left,
                arrived: now,
                heard: now,
                began: None,
            });
            self.writes.len() - 1
        });
        if left.is_zero() {
            if let Some(began) = self.writes.remove(at).began {
                self.usual = (now - began).min(LONGEST_TURN).max(self.usual * 3 / 4);
            }
            match has_fitted {
                Some(false) => self.refused = Some((graph, length, now)),
                Some(true) if refused.is_some() => self.refused = None,
                _ => {}
            }
            return Ok(false);
        }
        if self.next(now) == Some(at) && self.has_room(share, now) {
            self.writes[at].began = Some(now);
        }
        self.writes[at].heard = now;
        let Entry { arrived, began, .. } = self.writes[at];
        let is_full = refused.is_some_and(|it| arrived < it.2 + REFUSAL_COUNTS);
        match began {
            None if is_full && now >= arrived + WAIT_WHILE_FULL => Err(Shortage::AsBefore),
            _ => Ok(began.is_some()),
        }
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

    fn turn(nonce: u64, left_ms: u64) -> Turn {
        let (write, left) = (WriteId { begun: Time(0), nonce }, Duration::from_millis(left_ms));
        Turn { write, share: 1.0, left, length: 1000, has_fitted: None }
    }

    impl Queue {
        fn new() -> Self {
            Self(Turns::default(), Instant::now())
        }

        fn ask(&mut self, nonce: u64, share: f32, left_ms: u64) -> bool {
            self.0.ask(GraphId::default(), Turn { share, ..turn(nonce, left_ms) }, self.1).unwrap()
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
        let question = Turn { left: Duration::MAX, ..turn(1, 0) };
        assert!(Turns::default().ask(GraphId::default(), question, Instant::now()).unwrap());
    }

    /// Sixteen writes arrive at once, and each turn takes 1.2 s. Returns when each write has ended, in
    /// milliseconds, and whether it has had a turn. Only those of `fitting` fit, and the last is half as long.
    fn play(fitting: &[u64]) -> Vec<(u64, bool)> {
        let (mut turns, start) = (Turns::default(), Instant::now());
        let (mut began, mut ended) = ([None; 16], [None; 16]);
        for (ms, at) in (0..30_000).step_by(100).flat_map(|ms| (0..16).map(move |at| (ms, at))) {
            let mut ask =
                |turn| turns.ask(GraphId::default(), turn, start + Duration::from_millis(ms));
            let own = Turn { length: if at == 15 { 500 } else { 1000 }, ..turn(at as u64, 30_000) };
            if ended[at].is_none() {
                let answer = ask(own);
                began[at] = began[at].or((answer == Ok(true)).then_some(ms));
                if answer.is_err() || began[at].is_some_and(|began| ms >= began + 1200) {
                    let has_fitted = began[at].map(|_| fitting.contains(&(at as u64)));
                    ask(Turn { left: Duration::ZERO, has_fitted, ..own }).unwrap();
                    ended[at] = Some((ms, began[at].is_some()));
                }
            }
        }
        ended.map(Option::unwrap).into()
    }

    #[test]
    fn a_queue_of_writes_that_do_not_fit_is_not_refused_one_by_one() {
        let ended = play(&[15]);
        assert!(ended[..15].iter().all(|it| it.0 <= 2500) && ended[15].1, "{ended:?}");
        assert!(play(&Vec::from_iter(0..16)).iter().all(|it| it.1));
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
