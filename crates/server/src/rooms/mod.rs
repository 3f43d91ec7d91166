//! Limits on how many connections each kind of caller may have, and on the memory that their calls hold.
//!
//! Each kind has a *room* of its own, so that it can crowd out only its own kind. A connection has a
//! *place* in one. When a room has too many connections, the one that has been quiet for longest is
//! asked to leave. When its calls hold too much memory, the connection that holds the most is closed.
//! Large [`replies`] are counted apart, and wait for room.
//!
//! | kind | share of the file descriptors |
//! | --- | --- |
//! | *strangers*, which have not shown a token yet | 1/8, and 1/32 on the Unix socket |
//! | connections that read batches, which have [their own limits](crate::reads) | 7/16 |
//! | HTTP with a read token | 1/16 |
//! | HTTP with a write token | 1/8 |
//!
//! Files of rows and of parts keep up to another eighth. The rest are left for other files, other servers and operators.

mod replies;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use slab::Slab;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::replies::Replies;
pub(crate) use self::replies::Reservation;

/// How long a stranger has in which to show a token, and the most bytes that it may send until then.
/// That is enough for a TLS handshake and the largest TLS record.
const PROBATION: Duration = Duration::from_secs(10);
pub(crate) const STRANGER_BYTES: usize = 32 << 10;
/// A connection that has been quiet for less than this is never asked to leave.
const GRACE: Duration = Duration::from_millis(500);
/// How long a connection that has shown a token may stay after it has been asked to leave.
const NOTICE: Duration = Duration::from_secs(2);
/// How often a newcomer to a full room looks for a connection whose grace has ended.
const RECHECK: Duration = Duration::from_millis(10);

/// A room's connections may take the server's memory divided by this, and its calls as much again.
const MEMORY_SHARE: u64 = 32;
/// What one connection's buffers are reckoned to take.
const CONNECTION_BYTES: u64 = 64 << 10;
/// The least and the most memory for a room's connections, and for its calls.
const ROOM_BYTES: (u64, u64) = (16 << 20, 256 << 20);
/// A connection keeps this much, until it closes, for each call of the most that it ever had at once.
const SLOT_BYTES: usize = 512;
/// While the first number of a room's calls are waiting for a thread, a connection that has more than the
/// second number of calls is closed at its next one.
const MAX_QUEUED: (usize, usize) = (8_192, 32);

/// Who a room is for.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Strangers,
    LocalStrangers,
    Readers,
    Writers,
    /// Operators and other servers, whose connections are not counted.
    Trusted,
}

/// How many files and sockets this process may have open. An operator can change it at any time, so this first
/// brings the files within their share.
pub(crate) fn max_descriptors() -> u64 {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    shoal_graph::fit_descriptors(limit);
    limit
}

pub(crate) struct Room {
    kind: Kind,
    max_bytes: u64,
    state: Mutex<State>,
    /// Newcomers to a full room wait in line, and the first waits for a connection to leave.
    line: tokio::sync::Mutex<()>,
    left: Notify,
    replies: Replies,
}

#[derive(Default)]
struct State {
    occupants: Slab<Occupant>,
    /// The sum of the occupants' bytes.
    bytes: usize,
    /// How many calls are waiting for a thread.
    queued: usize,
}

impl State {
    fn close(&mut self, key: usize) {
        self.bytes -= std::mem::take(&mut self.occupants[key].bytes);
        self.occupants[key].order.send_replace(Order::Close);
    }
}

struct Occupant {
    /// When it came, or began its last call.
    used: Instant,
    /// What its calls and their slots hold. It is zero once the connection has been told to close.
    bytes: usize,
    /// How many charges it has, and the most that it has had.
    calls: usize,
    slots: usize,
    /// How many large replies it has yet to take, and when it last took a piece of one.
    large_replies: isize,
    took_piece: Instant,
    order: watch::Sender<Order>,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Order {
    Stay,
    Leave,
    Close,
}

impl Room {
    /// A room in a server that has this much memory in all.
    pub fn new(kind: Kind, memory_bytes: u64) -> Arc<Self> {
        let max_bytes = (memory_bytes / MEMORY_SHARE).clamp(ROOM_BYTES.0, ROOM_BYTES.1);
        let (state, line, left) = Default::default();
        let replies = Replies::new(max_bytes as u32);
        Arc::new(Self { kind, max_bytes, state, line, left, replies })
    }

    /// Gives a connection a place even if the room is full. Follow it with [`Room::make_space`].
    pub fn enter(self: &Arc<Self>) -> Place {
        let ((order, orders), entered) = (watch::channel(Order::Stay), Instant::now());
        let key = self.state.lock().occupants.insert(Occupant {
            used: entered,
            bytes: 0,
            calls: 0,
            slots: 0,
            large_replies: 0,
            took_piece: entered,
            order,
        });
        Place { room: self.clone(), key, entered, orders, reply_lines: Default::default() }
    }

    /// Returns once the room has no more connections than it may.
    pub async fn make_space(&self) {
        let _first = self.line.lock().await;
        while self.thin_out() {
            timeout(RECHECK, self.left.notified()).await.ok();
        }
    }

    /// Asks the quietest connections to leave if there are too many, and says whether there are.
    fn thin_out(&self) -> bool {
        let (most, state) = (self.max_connections(), self.state.lock());
        if state.occupants.len() <= most {
            return false;
        }
        let occupants = state.occupants.iter().map(|(_, it)| it);
        let mut staying = Vec::from_iter(occupants.filter(|it| *it.order.borrow() == Order::Stay));
        if let Some(last) = staying.len().checked_sub(most + 1) {
            staying.select_nth_unstable_by_key(last, |it| it.used);
            for occupant in staying[..=last].iter().filter(|it| it.used.elapsed() >= GRACE) {
                occupant.order.send_replace(Order::Leave);
            }
        }
        true
    }

    fn max_connections(&self) -> usize {
        let share = match self.kind {
            Kind::Strangers | Kind::Writers => 8,
            Kind::Readers => 16,
            Kind::LocalStrangers => 32,
            Kind::Trusted => return usize::MAX,
        };
        (max_descriptors() / share).clamp(1, self.max_bytes / CONNECTION_BYTES) as usize
    }
}

/// A connection's place in a room, which it gives up when this is dropped.
pub(crate) struct Place {
    room: Arc<Room>,
    key: usize,
    entered: Instant,
    orders: watch::Receiver<Order>,
    /// One for each of the room's shares for replies.
    reply_lines: [tokio::sync::Mutex<()>; 3],
}

impl Place {
    pub fn room(&self) -> &Room {
        &self.room
    }

    /// Runs a stranger's `work`, unless its time runs out or its place is needed.
    pub async fn on_probation<T>(&self, work: impl Future<Output = T>) -> io::Result<T> {
        tokio::select! {
            biased;
            done = timeout_at(self.entered + PROBATION, work) => Ok(done?),
            () = self.asked_to_leave() => Err(io::Error::other("too many strangers are connected")),
        }
    }

    /// Returns when the connection should finish its calls and close.
    pub async fn asked_to_leave(&self) {
        self.ordered(Order::Leave).await;
    }

    /// Returns when the connection must close, whatever it is doing.
    pub async fn must_close(&self) {
        self.asked_to_leave().await;
        tokio::select! {
            () = sleep(NOTICE) => {}
            () = self.ordered(Order::Close) => {}
        }
    }

    async fn ordered(&self, order: Order) {
        self.orders.clone().wait_for(|given| *given >= order).await.ok();
    }

    pub fn is_closed(&self) -> bool {
        *self.orders.borrow() == Order::Close
    }

    /// Counts a call that has just been read, until a thread takes it up. It is too early to refuse the
    /// call, so a connection that floods the room is closed.
    pub fn queue(self: &Arc<Self>) -> Option<Charge> {
        let mut state = self.room.state.lock();
        state.occupants[self.key].used = Instant::now();
        if state.queued >= MAX_QUEUED.0 && state.occupants[self.key].calls > MAX_QUEUED.1 {
            state.close(self.key);
        }
        while state.bytes as u64 >= 2 * self.room.max_bytes {
            let (largest, _) = state.occupants.iter().max_by_key(|(_, it)| it.bytes)?;
            state.close(largest);
        }
        self.add(&mut state, 0, true)
    }

    /// Counts memory that a call holds. If the room has none left, the connection that holds the most
    /// is closed. If none holds more than this one's calls do, the call is refused instead.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Option<Charge> {
        let mut state = self.room.state.lock();
        while state.bytes as u64 >= self.room.max_bytes {
            let own = &state.occupants[self.key];
            let of_calls = own.bytes.saturating_sub(own.slots * SLOT_BYTES);
            let others = state.occupants.iter().filter(|(key, _)| *key != self.key);
            let (largest, _) =
                others.max_by_key(|(_, it)| it.bytes).filter(|(_, it)| it.bytes > of_calls)?;
            state.close(largest);
        }
        self.add(&mut state, bytes, false)
    }

    fn add(self: &Arc<Self>, state: &mut State, bytes: usize, is_queued: bool) -> Option<Charge> {
        if self.is_closed() {
            return None;
        }
        let own = &mut state.occupants[self.key];
        let more = bytes + if own.calls == own.slots { SLOT_BYTES } else { 0 };
        (own.calls, own.slots) = (own.calls + 1, own.slots.max(own.calls + 1));
        (own.bytes, state.bytes) = (own.bytes + more, state.bytes + more);
        state.queued += usize::from(is_queued);
        Some(Charge { place: self.clone(), bytes, is_queued })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut state = self.room.state.lock();
        state.bytes -= state.occupants.remove(self.key).bytes;
        self.room.left.notify_one();
    }
}

/// A call and its memory, which count against a place until this is dropped.
pub(crate) struct Charge {
    place: Arc<Place>,
    bytes: usize,
    is_queued: bool,
}

impl Drop for Charge {
    fn drop(&mut self) {
        let State { occupants, bytes: total, queued } = &mut *self.place.room.state.lock();
        let own = &mut occupants[self.place.key];
        let freed = self.bytes.min(own.bytes);
        (own.calls, own.bytes, *total) = (own.calls - 1, own.bytes - freed, *total - freed);
        *queued -= usize::from(self.is_queued);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_room_sends_away_its_quietest_connection() {
        let room = Room::new(Kind::Readers, 0);
        let mut places =
            Vec::from_iter((0..=room.max_connections()).map(|_| Arc::new(room.enter())));
        let quiet = places.swap_remove(1);
        sleep(GRACE / 2).await;
        places.iter().for_each(|it| drop(it.queue()));
        tokio::join!(room.make_space(), async move { quiet.asked_to_leave().await });
        assert!(places.iter().all(|it| it.asked_to_leave().now_or_never().is_none()));
    }

    #[tokio::test]
    async fn a_flood_of_calls_closes_only_the_connection_that_sends_it() {
        let room = Room::new(Kind::Readers, 0);
        let (flooding, modest) = (Arc::new(room.enter()), Arc::new(room.enter()));
        let queued = Vec::from_iter((0..2 * MAX_QUEUED.0).map_while(|_| flooding.queue()));
        assert_eq!(queued.len(), MAX_QUEUED.0);
        assert!(flooding.is_closed() && modest.queue().is_some());
    }

    #[tokio::test]
    async fn the_connection_that_holds_most_is_refused_and_is_closed_for_another() {
        let room = Room::new(Kind::Readers, 0);
        let (greedy, modest) = (Arc::new(room.enter()), Arc::new(room.enter()));
        let held = greedy.charge(ROOM_BYTES.0 as usize);
        assert!(held.is_some() && greedy.charge(1).is_none());
        assert!(greedy.must_close().now_or_never().is_none());
        assert!(modest.charge(1).is_some() && greedy.must_close().now_or_never().is_some());
        drop((held, greedy, modest));
        assert_eq!(room.state.lock().bytes, 0);
    }
}
