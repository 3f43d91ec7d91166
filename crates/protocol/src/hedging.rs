//! Hedging for a request that any one server can answer, and that is safe to repeat.
//!
//! If a server fails or stays silent, a *copy* of the request is sent to another, until one answers.
//! Clients do this to find the cluster, and for writes, pins and an operator's commands. Servers do it
//! to fetch missing writes and to follow the catalog.
//!
//! [`Attempts`] decides when the next copy is due, and does no I/O. [`Hedged`] runs it for the usual case,
//! where the servers can be listed in advance and each call is a future. A [`Budget`] keeps the copies from
//! adding to an overload.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{sleep_until, timeout, timeout_at};

/// The pause after a failure doubles from the first of these to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(400));

/// Says when to send the next copy of a request. `T` names a server.
#[derive(Debug)]
pub struct Attempts<T> {
    /// The servers that have a copy and have not answered.
    waiting: Vec<T>,
    hedge_delay: Duration,
    next_at: Instant,
    pause: Duration,
    /// How many more failures are followed by the next copy without a pause.
    free_failures: usize,
    sent: usize,
}

impl<T: Copy + PartialEq> Attempts<T> {
    /// The first copy is due `now`, and another whenever all have been silent for `hedge_delay`.
    pub fn new(hedge_delay: Duration, now: Instant) -> Self {
        let (waiting, pause) = (Vec::new(), PAUSES.0);
        Self { waiting, hedge_delay, next_at: now, pause, free_failures: 0, sent: 0 }
    }

    /// Attempts on a list of `count` addresses, any of which may be out of date. There is no pause
    /// between failures until `count` have happened.
    pub fn among(count: usize, hedge_delay: Duration, now: Instant) -> Self {
        Self { free_failures: count, ..Self::new(hedge_delay, now) }
    }

    /// When the next copy is due.
    pub fn next_at(&self) -> Instant {
        self.next_at
    }

    /// How many copies have been sent.
    pub fn sent(&self) -> usize {
        self.sent
    }

    /// Makes the next copy due now.
    pub fn hurry(&mut self, now: Instant) {
        self.next_at = now;
    }

    /// Counts the silence of the servers that have a copy only from `then` on.
    pub fn heard_at(&mut self, then: Instant) {
        self.next_at = self.next_at.max(then + self.hedge_delay);
    }

    /// If a copy is due, returns the server to send it to. `choose` picks one, given those that are
    /// silent, or gives up this turn.
    pub fn next(&mut self, now: Instant, choose: impl FnOnce(&[T]) -> Option<T>) -> Option<T> {
        if now < self.next_at {
            return None;
        }
        self.next_at = now + self.hedge_delay;
        let server = choose(&self.waiting)?;
        self.waiting.push(server);
        self.sent += 1;
        Some(server)
    }

    /// Records that a server has failed, or has given an unusable answer.
    pub fn failed(&mut self, server: T, now: Instant) {
        self.waiting.retain(|&other| other != server);
        if self.free_failures > 0 {
            self.free_failures -= 1;
            self.next_at = now;
        } else {
            self.next_at = self.next_at.min(now + self.pause);
            self.pause = (2 * self.pause).min(PAUSES.1);
        }
    }
}

impl Attempts<usize> {
    /// As [`Attempts::next`], taking the first `count` addresses in turn.
    pub fn next_in_turn(&mut self, count: usize, now: Instant) -> Option<usize> {
        let mut turns = (self.sent..self.sent + count).map(|turn| turn % count);
        self.next(now, |waiting| turns.find(|at| !waiting.contains(at)))
    }
}

/// Calls that are started in order, each once those before it have been silent for a while.
pub struct Hedged<F> {
    attempts: Attempts<()>,
    unsent: VecDeque<F>,
    sent: FuturesUnordered<F>,
    grace: Duration,
}

impl<F: Future> Hedged<F> {
    /// The `calls` are started `hedge_delay` apart. Once all have started and the last has had its
    /// `hedge_delay`, they are waited for during a further `grace`.
    pub fn new(calls: impl IntoIterator<Item = F>, hedge_delay: Duration, grace: Duration) -> Self {
        let unsent = VecDeque::from_iter(calls);
        let attempts = Attempts::among(unsent.len(), hedge_delay, now());
        Self { attempts, unsent, sent: FuturesUnordered::new(), grace }
    }

    /// Adds calls to the end of the list.
    pub fn extend(&mut self, calls: impl IntoIterator<Item = F>) {
        self.unsent.extend(calls);
    }

    /// Records that the last answer was of no use, so that the next call need not wait for its turn.
    pub fn failed(&mut self) {
        self.attempts.failed((), now().min(self.attempts.next_at()));
    }

    /// The next answer, or `None` if every call has ended or `grace` has run out. Dropping this future
    /// loses nothing.
    pub async fn next(&mut self) -> Option<F::Output> {
        loop {
            if !self.unsent.is_empty() && self.attempts.next(now(), |_| Some(())).is_some() {
                self.sent.extend(self.unsent.pop_front());
            }
            let due = self.attempts.next_at();
            if self.unsent.is_empty() {
                return timeout_at((due + self.grace).into(), self.sent.next()).await.ok()?;
            }
            tokio::select! {
                biased;
                Some(answer) = self.sent.next() => return Some(answer),
                () = sleep_until(due.into()) => {}
            }
        }
    }
}

/// Limits the copies that one process sends to servers that are alive but struggling, in proportion to the
/// requests that succeed. So the more the servers refuse, the less they are sent.
#[derive(Debug)]
pub struct Budget {
    credit: Semaphore,
    line: Mutex<()>,
}

impl Default for Budget {
    fn default() -> Self {
        Self { credit: Semaphore::new(Self::MOST), line: Mutex::new(()) }
    }
}

impl Budget {
    /// The credit that one copy costs, and the most that is saved up.
    const COPY: usize = 10;
    const MOST: usize = 32 * Self::COPY;
    /// Without credit, one copy still goes in each such time, so that the process finds out when to go on.
    const TRICKLE: Duration = Duration::from_millis(50);

    /// Waits until a copy may be sent. Copies go in the order in which they asked.
    pub async fn spend(&self) {
        let _first = self.line.lock().await;
        let credit = self.credit.acquire_many(Self::COPY as u32);
        if let Ok(Ok(credit)) = timeout(Self::TRICKLE, credit).await {
            credit.forget();
        }
    }

    /// Notes a success, which earns a tenth of a copy. One that `had_to_pay` gets that back and half as much
    /// again, so the copies in flight multiply for as long as they succeed.
    pub fn earn(&self, had_to_pay: bool) {
        let earned = if had_to_pay { Self::COPY * 3 / 2 } else { Self::COPY / 10 };
        self.credit
            .add_permits(earned.min(Self::MOST.saturating_sub(self.credit.available_permits())));
    }
}

/// The time by tokio's clock, which simulations control.
fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Duration = Duration::from_secs(1);

    #[test]
    fn a_silent_server_is_joined_by_another_and_a_failed_one_is_followed_at_once() {
        let now = Instant::now();
        let mut attempts = Attempts::among(3, DELAY, now);
        assert_eq!(attempts.next_in_turn(3, now), Some(0));
        assert_eq!(attempts.next_in_turn(3, now + DELAY / 2), None);
        assert_eq!(attempts.next_in_turn(3, now + DELAY), Some(1));
        attempts.failed(1, now + DELAY);
        assert_eq!(attempts.next_in_turn(3, now + DELAY), Some(2));
        assert_eq!(attempts.waiting, [0, 2]);
    }

    #[test]
    fn a_server_that_keeps_failing_is_asked_less_and_less_often() {
        let began = Instant::now();
        let (mut attempts, mut now) = (Attempts::among(1, DELAY, began), began);
        while now < began + DELAY {
            assert_eq!(attempts.next_in_turn(1, now), Some(0));
            attempts.failed(0, now);
            now = attempts.next_at();
        }
        assert_eq!(attempts.sent(), 9);
    }

    /// The second at which each of some calls ends, if they take these many seconds, and then the second
    /// at which there is no more to wait for.
    async fn ends(durations: &[u32], all_fail: bool) -> Vec<u64> {
        let began = now();
        let call = async |seconds: &u32| tokio::time::sleep(DELAY * *seconds).await;
        let mut calls = Hedged::new(durations.iter().map(call), 10 * DELAY, 100 * DELAY);
        let mut ends = Vec::new();
        while calls.next().await.is_some() {
            ends.push((now() - began).as_secs());
            if all_fail {
                calls.failed();
            }
        }
        [ends, vec![(now() - began).as_secs()]].concat()
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_waits_for_its_turn_unless_another_has_failed() {
        assert_eq!(ends(&[1, 25, 2], false).await, [1, 22, 35, 35]);
        assert_eq!(ends(&[1, 25, 2], true).await, [1, 13, 26, 26]);
        assert_eq!(ends(&[], true).await, [0]);
    }

    #[tokio::test(start_paused = true)]
    async fn copies_that_fail_trickle_and_those_that_succeed_pay_for_the_next() {
        for (succeed, seconds) in [(false, 10), (true, 0)] {
            let (budget, began) = (Budget::default(), now());
            let copy = async |_| {
                budget.spend().await;
                succeed.then(|| budget.earn(true))
            };
            futures::future::join_all((0..232).map(copy)).await;
            assert_eq!((now() - began).as_secs(), seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_failure_does_not_prolong_the_grace() {
        assert_eq!(ends(&[999, 999], true).await, [120]);
        assert_eq!(ends(&[999, 50, 2], true).await, [22, 60, 122]);
    }
}
