//! Gives large batches their [turns](shoal_protocol::turns), in the order in which they asked. A batch of a lower
//! priority counts as having asked later, so it is overtaken, but not for ever.
//!
//! A batch's work is spread over the whole cluster, so a server cannot tell from its own load how many
//! turns to give. It learns that from the batches' verdicts, as TCP learns its window.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_protocol::Priority;
use shoal_protocol::turns::{STANDING_EVERY, Standing, Verdict};
use tokio::sync::Notify;

/// The limit is learned anew after this long without a turn, since the next job may have larger batches.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);
/// How much later a batch counts as having asked, for each priority above its own.
const HANDICAP: Duration = Duration::from_secs(10);

/// The queue, and whether reads may have to wait for the disk.
pub struct Turns(Mutex<Queue>, AtomicBool);

struct Queue {
    /// How many turns may be held at once. It is at least 1.
    limit: f32,
    first_limit: f32,
    held: usize,
    /// Those who wait, by when they count as having asked, and the number of their ticket.
    waiting: BTreeMap<(Instant, u64), Arc<Notify>>,
    tickets: u64,
    delivered: u64,
    last_moved: Instant,
}

/// A place in the queue, and then a turn, until it is dropped.
pub struct Ticket<'a> {
    turns: &'a Turns,
    number: (Instant, u64),
    given: Arc<Notify>,
    /// How many batches had been delivered at the last standing.
    delivered: u64,
}

impl Default for Turns {
    fn default() -> Self {
        Self::new(std::thread::available_parallelism().map_or(1, NonZero::get).max(2))
    }
}

impl Turns {
    fn new(limit: usize) -> Self {
        Self(
            Mutex::new(Queue {
                limit: limit as f32,
                first_limit: limit as f32,
                held: 0,
                waiting: BTreeMap::new(),
                tickets: 0,
                delivered: 0,
                last_moved: Instant::now(),
            }),
            false.into(),
        )
    }

    /// Notes whether reads may have to wait for the disk. One batch can keep that busy, however many cores there are. So
    /// a new job then begins with one turn, and not with so many that all its first batches are late.
    pub fn note_disk(&self, may_be_read: bool) {
        if self.1.load(Relaxed) != may_be_read {
            self.1.store(may_be_read, Relaxed);
        }
    }

    /// Gives one more turn if the queue has stood still. A server calls this while it has nothing to do, since
    /// those who hold the turns are then frozen, or busy with their own work.
    pub fn unblock(&self) {
        let mut queue = self.0.lock();
        if !queue.waiting.is_empty() && queue.last_moved.elapsed() > STANDING_EVERY {
            queue.limit += 1.0;
            queue.give();
        }
    }

    pub fn ask(&self, priority: Priority) -> Ticket<'_> {
        let (mut queue, given) = (self.0.lock(), Arc::<Notify>::default());
        if queue.held == 0 && (queue.tickets == 0 || queue.last_moved.elapsed() > FORGOTTEN_AFTER) {
            queue.limit = if self.1.load(Relaxed) { 1.0 } else { queue.first_limit };
        }
        queue.tickets += 1;
        let above = Priority::High as u32 - priority as u32;
        let number = (Instant::now() + HANDICAP * above, queue.tickets);
        queue.waiting.insert(number, given.clone());
        queue.give();
        Ticket { turns: self, number, given, delivered: queue.delivered }
    }
}

impl Queue {
    fn give(&mut self) {
        while self.held < self.limit as usize
            && let Some((_, given)) = self.waiting.pop_first()
        {
            (self.held, self.last_moved) = (self.held + 1, Instant::now());
            given.notify_one();
        }
    }

    /// In the time that one batch takes, about `limit` verdicts arrive.
    fn learn(&mut self, verdict: Verdict) {
        let change = match verdict {
            Verdict::Quick | Verdict::Fair if self.waiting.is_empty() => 0.0,
            Verdict::Quick => 0.5,
            Verdict::Fair => 0.25 / self.limit,
            Verdict::Slow => -0.33,
            Verdict::Late => -0.5,
        };
        self.limit = (self.limit + change).max(1.0);
        self.delivered += u64::from(verdict != Verdict::Late);
    }
}

impl Ticket<'_> {
    pub fn standing(&mut self) -> Standing {
        let queue = self.turns.0.lock();
        let is_moving = std::mem::replace(&mut self.delivered, queue.delivered) != queue.delivered;
        match queue.waiting.contains_key(&self.number) {
            true => Standing::Queued { is_moving },
            false => Standing::Given,
        }
    }

    /// Waits until the turn is given.
    pub async fn given(&self) {
        self.given.notified().await;
    }

    pub fn end(self, verdict: Verdict) {
        self.turns.0.lock().learn(verdict);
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

    #[test]
    fn a_job_that_may_read_the_disk_begins_with_one_turn() {
        for (may_be_read, given) in [(false, 3), (true, 1)] {
            let turns = Turns::new(32);
            turns.note_disk(may_be_read);
            let mut tickets = [(); 3].map(|()| turns.ask(Priority::Normal));
            let standings = tickets.iter_mut().map(Ticket::standing);
            assert_eq!(standings.filter(|it| *it == Standing::Given).count(), given);
        }
    }

    #[test]
    fn turns_go_in_order_and_pass_over_those_who_leave() {
        let turns = Turns::new(1);
        let [first, second, mut third, mut fourth] = [(); 4].map(|()| turns.ask(Priority::Normal));
        drop(second);
        assert_eq!(third.standing(), Standing::Queued { is_moving: false });
        first.end(Verdict::Slow);
        assert_eq!(third.standing(), Standing::Given);
        assert_eq!(fourth.standing(), Standing::Queued { is_moving: true });
    }

    #[test]
    fn a_higher_priority_overtakes() {
        let turns = Turns::new(1);
        let first = turns.ask(Priority::Normal);
        let mut tickets = Priority::ALL.map(|priority| turns.ask(priority));
        drop(first);
        assert_eq!(
            tickets.each_mut().map(|it| it.standing() == Standing::Given),
            [false, false, true]
        );
    }

    #[test]
    fn the_limit_follows_the_verdicts_and_never_reaches_zero() {
        let turns = Turns::new(2);
        let mut tickets = VecDeque::from_iter((0..200).map(|_| turns.ask(Priority::Normal)));
        let mut given_after = |verdict| {
            tickets.drain(..40).for_each(|ticket| ticket.end(verdict));
            tickets.iter_mut().map(Ticket::standing).filter(|&it| it == Standing::Given).count()
        };
        assert_eq!(given_after(Verdict::Quick), 22);
        assert!(given_after(Verdict::Slow) < 11);
        assert_eq!(given_after(Verdict::Late), 1);
    }
}
