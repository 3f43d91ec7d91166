//! Has writes wait while their gateway is working on as many as its [`Window`] allows.
//!
//! A write that waits costs only its memory. It leaves at once if its caller does, and is refused as soon as it
//! has too little time left to be finished. A write that is under way is never given up for a newer one.
//!
//! Writers are served in *laps*, with one write of each in a lap. If too many writes wait, those of the last
//! lap are refused. So a writer that floods the gateway delays the others by one write, and is the first to be
//! refused.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_protocol::limits::MAX_WRITE_BYTES;
use shoal_protocol::{Error, Lack};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::Call;
use super::window::Window;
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

#[derive(Default)]
pub(super) struct Queue(Mutex<Writes>);

#[derive(Default)]
struct Writes {
    waiting: BTreeMap<Rank, Waiter>,
    /// How many of those each writer has, and what they all weigh.
    by_writer: BTreeMap<u64, u64>,
    waiting_weight: usize,
    under_way: BTreeMap<Rank, Started>,
    started_weight: usize,
    /// The lap of the write that started last.
    lap: u64,
    arrivals: u64,
    window: Window,
    last_commit: Option<Instant>,
}

/// Writes start in this order, and are refused in the reverse. A priority would be its first field.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    lap: u64,
    arrival: u64,
}

struct Waiter {
    writer: u64,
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
    rank: Rank,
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
        let ((_wake, mut woken), now) = (oneshot::channel(), Instant::now());
        let waiter = Waiter { writer: call.writer, weight: weight(bytes, free_memory), _wake };
        let ticket = Ticket { queue: self, rank: self.0.lock().add(waiter), call, bytes };
        // Even a write with very little time may wait for half of it.
        let kept = (2 * self.0.lock().window.aim()).min(call.deadline.duration_since(now) / 2);
        let give_up = call.deadline - kept;
        if timeout_at(give_up.min(now + GRACE), &mut woken).await.is_err() {
            self.0.lock().shed(ticket.rank);
            timeout_at(give_up, woken).await.ok();
        }
        let mut writes = self.0.lock();
        if writes.under_way.contains_key(&ticket.rank) {
            return Ok(ticket);
        }
        writes.remove_waiter(ticket.rank);
        // A gateway that commits nothing may be cut off, so its writers are free to try another.
        let (message, lack) =
            (Shortage::Busy.to_string(), writes.is_moving().then_some(Lack::Busy));
        Err(Error::Unavailable { partitions: Vec::new(), message, lack })
    }

    /// Whether a write that is stuck should give up its place.
    pub fn is_crowded(&self) -> bool {
        self.0.lock().is_crowded()
    }

    /// Whether the gateway is crowded, and commits writes all the same.
    pub fn has_backlog(&self) -> bool {
        let writes = self.0.lock();
        writes.is_crowded() && writes.is_moving()
    }
}

impl Writes {
    fn is_crowded(&self) -> bool {
        !self.waiting.is_empty() || self.started_weight > MOST_WEIGHT / 2
    }

    fn is_moving(&self) -> bool {
        self.last_commit.is_some_and(|at| at.elapsed() < 3 * self.window.aim())
    }

    fn add(&mut self, waiter: Waiter) -> Rank {
        let own = self.by_writer.entry(waiter.writer).or_default();
        *own += 1;
        self.arrivals += 1;
        let rank = Rank { lap: self.lap + *own, arrival: self.arrivals };
        self.waiting_weight += waiter.weight;
        self.waiting.insert(rank, waiter);
        self.start_next();
        rank
    }

    fn remove_waiter(&mut self, rank: Rank) {
        let Some(Waiter { writer, weight, .. }) = self.waiting.remove(&rank) else { return };
        self.waiting_weight -= weight;
        if let Some(own @ 2..) = self.by_writer.remove(&writer) {
            self.by_writer.insert(writer, own - 1);
        }
    }

    fn start_next(&mut self) {
        while self.under_way.len() < self.window.width()
            && let Some((&rank, &Waiter { weight, .. })) = self.waiting.first_key_value()
            && self.started_weight + weight <= MOST_WEIGHT
        {
            self.remove_waiter(rank);
            let among = self.under_way.len() + 1;
            self.under_way.insert(rank, Started { weight, at: Instant::now(), among });
            self.started_weight += weight;
            self.lap = rank.lap;
        }
    }

    /// Ends a write's [`GRACE`]. It is refused if it is too heavy to start, and so are the last of the
    /// writes that are over the limit.
    fn shed(&mut self, rank: Rank) {
        if self.waiting.get(&rank).is_some_and(|it| {
            it.weight > LEAST_WEIGHT && self.started_weight + it.weight > MOST_WEIGHT
        }) {
            self.remove_waiter(rank);
        }
        while self.started_weight + self.waiting_weight > MOST_WEIGHT
            && let Some((&last, _)) = self.waiting.last_key_value()
        {
            self.remove_waiter(last);
        }
        self.start_next();
    }

    fn leave(&mut self, rank: Rank) {
        self.remove_waiter(rank);
        self.started_weight -= self.under_way.remove(&rank).map_or(0, |it| it.weight);
        self.start_next();
    }
}

impl Ticket<'_> {
    /// Queues the write again, if it has turned out to have so many more bytes that it is heavier.
    pub async fn grow(&mut self, bytes: usize, free_memory: u64) -> Result<(), Error> {
        if bytes > weight(self.bytes, free_memory).max(TIMED_BYTES) {
            self.queue.0.lock().leave(self.rank);
            *self = self.queue.enter(self.call, bytes, free_memory).await?;
        }
        Ok(())
    }

    /// Ends the write, and adjusts the window by the time that it took.
    pub fn end(self, is_committed: bool) {
        let (mut writes, now) = (self.queue.0.lock(), Instant::now());
        writes.last_commit = is_committed.then_some(now).or(writes.last_commit);
        let started = writes.under_way.get(&self.rank).filter(|_| self.bytes <= TIMED_BYTES);
        let Some(&Started { at, among, .. }) = started else { return };
        let (took, allowed) = (now - at, self.call.deadline.duration_since(at));
        if is_committed {
            writes.window.note(took, among);
        }
        if took > writes.window.aim().min(allowed * 3 / 4) {
            writes.window.narrow();
        } else if is_committed && !writes.waiting.is_empty() {
            writes.window.widen();
        }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.queue.0.lock().leave(self.rank);
    }
}
