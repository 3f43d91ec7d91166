//! Gives large batches their [turns](shoal_protocol::turns), in the order in which they asked. A batch of a lower
//! priority counts as having asked later, so it is overtaken, but not for ever.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_protocol::Priority;
use shoal_protocol::turns::{Standing, Terms, Verdict};
use shoal_scheduler::{Ended, TurnLimit};
use tokio::sync::Notify;

/// The limit is learned anew after this long without a turn, since the next job may have larger batches.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);
/// How much later a batch counts as having asked, for each priority above its own.
const HANDICAP: Duration = Duration::from_secs(10);

/// The ordinary queue, and that of the [stragglers](Terms::is_straggler).
#[derive(Default)]
pub struct Queues([Turns; 2]);

impl Queues {
    pub fn of(&self, terms: Option<Terms>) -> &Turns {
        &self.0[usize::from(terms.is_some_and(|it| it.is_straggler))]
    }
}

#[derive(Default)]
pub struct Turns(Mutex<Queue>);

#[derive(Default)]
struct Queue {
    /// How many turns may be held at once. It is at least 1 once anybody has asked.
    limit: TurnLimit,
    held: usize,
    /// Those who wait, by when they count as having asked, and the number of their ticket.
    waiting: BTreeMap<(Instant, u64), Arc<Notify>>,
    tickets: u64,
    delivered: u64,
    last_moved: Option<Instant>,
}

/// A place in the queue, and then a turn, until it is dropped.
pub struct Ticket<'a> {
    turns: &'a Turns,
    number: (Instant, u64),
    given: Arc<Notify>,
    /// How many batches had been delivered at the last standing.
    delivered: u64,
}

impl Turns {
    pub fn ask(&self, priority: Priority, terms: Option<Terms>) -> Ticket<'_> {
        let (mut queue, given) = (self.0.lock(), Arc::<Notify>::default());
        if queue.held == 0 && queue.last_moved.is_none_or(|it| it.elapsed() > FORGOTTEN_AFTER) {
            queue.limit = TurnLimit::new(terms.map_or(1, |it| it.first_limit));
        }
        queue.tickets += 1;
        let above = Priority::High as u32 - priority as u32;
        let number = (Instant::now() + HANDICAP * above, queue.tickets);
        queue.waiting.insert(number, given.clone());
        queue.give();
        Ticket { turns: self, number, given, delivered: queue.delivered }
    }

    /// Learns from a batch that has had its turn.
    pub fn learn(&self, ended: Ended) {
        let mut queue = self.0.lock();
        queue.delivered += u64::from(ended.verdict != Verdict::Late);
        let others_wait = !queue.waiting.is_empty();
        queue.limit.learn(ended, others_wait);
        queue.give();
    }
}

impl Queue {
    fn give(&mut self) {
        while self.held < self.limit.turns()
            && let Some((_, given)) = self.waiting.pop_first()
        {
            (self.held, self.last_moved) = (self.held + 1, Some(Instant::now()));
            given.notify_one();
        }
    }
}

impl Ticket<'_> {
    pub fn standing(&mut self) -> Standing {
        let queue = self.turns.0.lock();
        let is_moving = std::mem::replace(&mut self.delivered, queue.delivered) != queue.delivered;
        match queue.waiting.contains_key(&self.number) {
            true => Standing::Queued { is_moving },
            false => Standing::Given { limit: queue.limit.turns() as u32 },
        }
    }

    /// Waits until the turn is given.
    pub async fn given(&self) {
        self.given.notified().await;
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut queue = self.turns.0.lock();
        if queue.waiting.remove(&self.number).is_none() {
            queue.held -= 1;
            queue.give();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    fn has_turn(ticket: &mut Ticket) -> bool {
        matches!(ticket.standing(), Standing::Given { .. })
    }

    fn ended(verdict: Verdict, millis: u64) -> Ended {
        let (took, timeout) = (Duration::from_millis(millis), Duration::from_secs(5));
        Ended { verdict, shape: 0, took, timeout }
    }

    #[test]
    fn a_job_begins_with_one_turn_or_with_the_limit_that_its_client_names() {
        for (terms, given) in
            [(None, 1), (Some(Terms { shape: 0, first_limit: 3, is_straggler: false }), 3)]
        {
            let turns = Turns::default();
            let mut tickets = [(); 5].map(|()| turns.ask(Priority::Normal, terms));
            assert_eq!(tickets.iter_mut().map(has_turn).filter(|&it| it).count(), given);
        }
    }

    #[test]
    fn turns_go_in_order_and_pass_over_those_who_leave() {
        let turns = Turns::default();
        let [first, second, mut third, mut fourth] =
            [(); 4].map(|()| turns.ask(Priority::Normal, None));
        drop(second);
        assert_eq!(third.standing(), Standing::Queued { is_moving: false });
        turns.learn(ended(Verdict::Slow, 2000));
        drop(first);
        assert!(has_turn(&mut third));
        assert_eq!(fourth.standing(), Standing::Queued { is_moving: true });
    }

    #[test]
    fn late_batches_of_one_job_leave_a_turn_for_another() {
        let queues = Queues::default();
        let [slow, other] = [true, false]
            .map(|is_straggler| Some(Terms { shape: 0, first_limit: 1, is_straggler }));
        let _held = queues.of(slow).ask(Priority::Normal, slow);
        queues.of(slow).learn(ended(Verdict::Late, 5000));
        assert!(!has_turn(&mut queues.of(slow).ask(Priority::Normal, slow)));
        assert!(has_turn(&mut queues.of(other).ask(Priority::Normal, other)));
    }

    #[test]
    fn a_higher_priority_overtakes() {
        let turns = Turns::default();
        let first = turns.ask(Priority::Normal, None);
        let mut tickets = Priority::ALL.map(|priority| turns.ask(priority, None));
        drop(first);
        assert_eq!(tickets.each_mut().map(has_turn), [false, false, true]);
    }

    #[test]
    fn the_limit_follows_the_verdicts_and_never_reaches_zero() {
        let turns = Turns::default();
        let mut tickets = VecDeque::from_iter((0..300).map(|_| turns.ask(Priority::Normal, None)));
        let mut given_after = |verdict, millis| {
            tickets.drain(..40).for_each(|_ticket| turns.learn(ended(verdict, millis)));
            tickets.iter_mut().map(has_turn).filter(|&it| it).count()
        };
        assert_eq!(given_after(Verdict::Quick, 100), 41);
        // These clients have never seen a faster batch.
        assert_eq!(given_after(Verdict::Fair, 2000), 41);
        assert_eq!(given_after(Verdict::Slow, 2000), 27);
        assert_eq!(given_after(Verdict::Late, 5000), 1);
    }
}
