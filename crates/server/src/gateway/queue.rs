//! Has writes wait while their gateway is working on as many as its [`Window`] allows.
//!
//! A write that waits costs only its memory. It leaves at once if its caller does, and is refused as soon as it
//! has too little time left to be finished. A write that is under way is never given up for a newer one.
//!
//! Each writer has a *line* of its own, and the lines are served in turn. If too many writes wait, the last of the
//! longest line is refused. So a writer that floods the gateway delays each other by one write at a time.
//! Each priority has its own lines. The lowest are shed first, and the highest get most of the turns.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_protocol::limits::MAX_WRITE_BYTES;
use shoal_protocol::{Error, Lack, Priority};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::window::Window;
use super::{Call, express};
use crate::shortage::Shortage;

/// The most that the writes at a gateway may weigh, whether they wait or are under way. A write weighs its
/// bytes, and at least [`LEAST_WEIGHT`].
const MOST_WEIGHT: usize = MAX_WRITE_BYTES;
const LEAST_WEIGHT: usize = 64 << 10;
/// The writes that are over that limit wait this long for others to end.
const GRACE: Duration = Duration::from_millis(250);
/// With less free memory than this, a write weighs more in proportion, up to [`MOST_FACTOR`] times. The replicas
/// need many times a write's size, and a crowd that they have no room for only gets in its own way.
const AMPLE_BYTES: u64 = 4 << 30;
const MOST_FACTOR: u64 = 16;
/// A larger write is slow by itself, so its time says nothing about the window.
const TIMED_BYTES: usize = 1 << 20;
/// If writes take this long while so many are under way, the whole cluster is short of time.
const SLOW: Duration = Duration::from_millis(600);
const MANY: usize = 8;
/// Each priority leaves one turn in this many to those below it.
const LEFT_TO_LOWER: u64 = 8;

#[derive(Default)]
pub(super) struct Queue(Mutex<Writes>);

#[derive(Default)]
struct Writes {
    /// The writes that wait, by their writers and then by their numbers. No line is empty.
    lines: BTreeMap<Writer, BTreeMap<u64, Waiter>>,
    waiting_weight: usize,
    under_way: BTreeMap<Key, Started>,
    started_weight: usize,
    /// For each priority, the writer whose write started last, and how many writes have started.
    served: [u64; Priority::ALL.len()],
    starts: u64,
    arrivals: u64,
    window: Window,
    last_commit: Option<Instant>,
    /// Whether that write took very long, and did so among many.
    is_slow: bool,
}

type Writer = (Priority, u64);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    writer: Writer,
    /// Writes are numbered in the order of their arrival.
    number: u64,
}

struct Waiter {
    weight: usize,
    /// This is dropped when the write starts or is refused.
    _wake: oneshot::Sender<()>,
}

#[derive(Clone, Copy)]
struct Started {
    weight: usize,
    at: Instant,
    /// How many writes were then under way, with this one.
    among: usize,
}

/// A write's place at its gateway, until this is dropped.
pub(super) struct Ticket<'a> {
    queue: &'a Queue,
    key: Key,
    call: Call,
    bytes: usize,
}

/// A shortage of memory does not make a write so heavy that it shuts out the small ones.
fn weight(bytes: usize, free_memory: u64) -> usize {
    let weighted = bytes * (AMPLE_BYTES / free_memory.max(1)).min(MOST_FACTOR) as usize;
    weighted.min(MOST_WEIGHT / 4 * 3).max(bytes).max(LEAST_WEIGHT)
}

impl Queue {
    /// Waits until a write of this many `bytes` may start.
    pub async fn enter(
        &self,
        call: Call,
        bytes: usize,
        free_memory: u64,
    ) -> Result<Ticket<'_>, Error> {
        let writer = (call.priority, call.writer);
        // An express write queues only if it turns out to be large. No queued write has the number 0.
        if express::is_on() && bytes <= LEAST_WEIGHT {
            return Ok(Ticket { queue: self, key: Key { writer, number: 0 }, call, bytes });
        }
        let ((_wake, mut woken), now) = (oneshot::channel(), Instant::now());
        let waiter = Waiter { weight: weight(bytes, free_memory), _wake };
        let ticket = Ticket { queue: self, key: self.0.lock().add(writer, waiter), call, bytes };
        // Even a write with very little time may wait for half of it.
        let kept = (2 * self.0.lock().window.aim()).min(call.deadline.duration_since(now) / 2);
        let give_up = call.deadline - kept;
        if timeout_at(give_up.min(now + GRACE), &mut woken).await.is_err() {
            self.0.lock().shed(ticket.key);
            timeout_at(give_up, woken).await.ok();
        }
        let mut writes = self.0.lock();
        if writes.under_way.contains_key(&ticket.key) {
            return Ok(ticket);
        }
        writes.remove_waiter(ticket.key);
        // A gateway that commits nothing may be cut off, so its writers are free to try another.
        let (message, lack) =
            (Shortage::Busy.to_string(), writes.is_moving().then_some(Lack::Busy));
        Err(Error::Unavailable { partitions: Vec::new(), message, lack })
    }

    /// Whether a write that is stuck should give up its place.
    pub fn is_crowded(&self) -> bool {
        self.0.lock().is_crowded()
    }

    /// Whether any write is waiting to start.
    pub fn has_waiters(&self) -> bool {
        !self.0.lock().lines.is_empty()
    }

    /// Whether the gateway is crowded or all its writes are slow, and it commits writes all the same.
    pub fn has_backlog(&self) -> bool {
        let writes = self.0.lock();
        (writes.is_crowded() || writes.is_slow) && writes.is_moving()
    }
}

impl Writes {
    fn is_crowded(&self) -> bool {
        !self.lines.is_empty() || self.started_weight > MOST_WEIGHT / 2
    }

    fn is_moving(&self) -> bool {
        self.last_commit.is_some_and(|at| at.elapsed() < 3 * self.window.aim())
    }

    fn add(&mut self, writer: Writer, waiter: Waiter) -> Key {
        self.arrivals += 1;
        self.waiting_weight += waiter.weight;
        self.lines.entry(writer).or_default().insert(self.arrivals, waiter);
        self.start_next();
        Key { writer, number: self.arrivals }
    }

    fn remove_waiter(&mut self, Key { writer, number }: Key) {
        let Some(line) = self.lines.get_mut(&writer) else { return };
        self.waiting_weight -= line.remove(&number).map_or(0, |waiter| waiter.weight);
        if line.is_empty() {
            self.lines.remove(&writer);
        }
    }

    /// The write whose turn is next, and its weight.
    fn first(&self) -> Option<(Key, usize)> {
        let mut order = [Priority::High, Priority::Normal, Priority::Low];
        let is_left = |&power: &u32| (self.starts + 1).is_multiple_of(LEFT_TO_LOWER.pow(power));
        order.rotate_left((1..3).filter(is_left).count());
        let (&writer, line) = order.into_iter().find_map(|priority| {
            let from = |first| self.lines.range((priority, first)..=(priority, u64::MAX)).next();
            from(self.served[priority as usize].wrapping_add(1)).or_else(|| from(0))
        })?;
        line.first_key_value().map(|(&number, waiter)| (Key { writer, number }, waiter.weight))
    }

    /// The newest write of the longest lines of the lowest priority.
    fn last(&self) -> Option<Key> {
        let ends = self.lines.iter().map(|(writer, it)| (it.len(), it.keys().next_back(), writer));
        let (_, number, &writer) = ends.max_by_key(|&it| (std::cmp::Reverse(it.2.0), it))?;
        Some(Key { writer, number: *number? })
    }

    fn start_next(&mut self) {
        while self.under_way.len() < self.window.width()
            && let Some((key, weight)) = self.first()
            && self.started_weight + weight <= MOST_WEIGHT
        {
            self.remove_waiter(key);
            let among = self.under_way.len() + 1;
            self.under_way.insert(key, Started { weight, at: Instant::now(), among });
            self.started_weight += weight;
            self.served[key.writer.0 as usize] = key.writer.1;
            self.starts += 1;
        }
    }

    /// Ends a write's [`GRACE`]. A heavy one is refused if it cannot start beside those under way, since it would
    /// hold up the lines. So are the last of the writes that are over the limit.
    fn shed(&mut self, key: Key) {
        let waiter = self.lines.get(&key.writer).and_then(|line| line.get(&key.number));
        if waiter.is_some_and(|it| it.weight > LEAST_WEIGHT.max(MOST_WEIGHT - self.started_weight))
        {
            self.remove_waiter(key);
        }
        while self.started_weight + self.waiting_weight > MOST_WEIGHT
            && let Some(last) = self.last()
        {
            self.remove_waiter(last);
        }
        self.start_next();
    }

    fn leave(&mut self, key: Key) {
        self.remove_waiter(key);
        self.started_weight -= self.under_way.remove(&key).map_or(0, |it| it.weight);
        self.start_next();
    }
}

impl Ticket<'_> {
    /// Queues the write again, if it has turned out to have so many more bytes that it is heavier.
    pub async fn grow(&mut self, bytes: usize, free_memory: u64) -> Result<(), Error> {
        if bytes > weight(self.bytes, free_memory).max(TIMED_BYTES) {
            self.queue.0.lock().leave(self.key);
            *self = self.queue.enter(self.call, bytes, free_memory).await?;
        }
        Ok(())
    }

    /// Ends the write, and adjusts the window by the time that it took.
    pub fn end(self, is_committed: bool) {
        let (mut writes, now) = (self.queue.0.lock(), Instant::now());
        writes.last_commit = is_committed.then_some(now).or(writes.last_commit);
        let started = writes.under_way.get(&self.key).filter(|_| self.bytes <= TIMED_BYTES);
        let Some(&Started { at, among, .. }) = started else { return };
        let (took, allowed) = (now - at, self.call.deadline.duration_since(at));
        if is_committed {
            writes.window.note(took, among);
            writes.is_slow = took > SLOW && among > MANY;
        }
        if took > writes.window.aim().min(allowed * 3 / 4) {
            writes.window.narrow();
        } else if is_committed && !writes.lines.is_empty() {
            writes.window.widen();
        }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.queue.0.lock().leave(self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_higher_priority_gets_most_turns_but_not_all_and_the_lowest_is_shed_first() {
        let mut writes = Writes::default();
        let mut add = |priority| {
            writes.add((priority, 0), Waiter { weight: MOST_WEIGHT, _wake: oneshot::channel().0 })
        };
        let mut running = add(Priority::Normal);
        Priority::ALL.repeat(100).into_iter().for_each(|it| _ = add(it));
        let mut turns = [0; 3];
        for _ in 0..64 {
            writes.leave(running);
            running = *writes.under_way.keys().next().unwrap();
            turns[running.writer.0 as usize] += 1;
        }
        assert_eq!(turns, [1, 7, 56]);
        assert_eq!(writes.last().unwrap().writer.0, Priority::Low);
    }
}
