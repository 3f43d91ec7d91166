//! Limits on the memory that readers may use.
//!
//! A call reserves the bytes that it will need before its body is read. When none are left it waits in
//! line, for as long as its client is willing to. A reply is made in *chunks* of a fixed number of
//! nodes, and the size of a chunk's sample depends on their degrees, so it cannot be known in advance.
//! A chunk that turns out to be large reserves more, and is sampled again.
//!
//! Calls share a small, fixed part of the memory, for which the server's reserves leave room. So they go
//! on when memory is full. Whatever does not fit in that part also needs a promise from the server's
//! [`Budget`], which evicts rows to make room for it.
//!
//! A client that stops in the middle of a call keeps its reservation only while nobody else needs it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use shoal_graph::{Memory, Rows};
use shoal_protocol::edge_data;
use shoal_protocol::limits::MAX_BATCH_EDGES;
use shoal_protocol::reads::{Read, Refusal, Work};
use shoal_types::{Handle, Schema};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::gauge::Gauge;
use super::sections::Section;
use crate::budget::Budget;
use crate::budget::audit::Cover;
use crate::budget::headroom::{Promise, Shortage};
use crate::ports::Disk;
use crate::ports::live::Threads;

/// The bytes that any call may have waiting to be sent, apart from sampled neighbors.
pub const REPLY_BYTES: usize = 192 << 10;
/// The most bytes that a sampled neighbor takes when it is encoded.
const ENCODED_EDGE_BYTES: usize = 12;
/// The memory that a sampled neighbor takes in all: its handle and its encoded form, each in a vector
/// that may be twice as long as it needs to be.
const DRAWN_EDGE_BYTES: usize = 2 * (size_of::<Handle>() + ENCODED_EDGE_BYTES);
/// A chunk with more neighbors than this needs a reservation of its own.
const SMALL_DRAW_EDGES: usize = 1 << 17;
/// The exception is a chunk of edges with data whose fanout bounds it to this many. Usual fanouts would otherwise be
/// sampled twice, and read from the disk twice.
const BOUNDED_DRAW_EDGES: usize = 3 * SMALL_DRAW_EDGES;

/// The budgets are computed from at least this much memory, so that a tiny server can still answer.
const MIN_MEMORY_BYTES: u64 = 128 << 20;
/// How often the server's limit of memory is read again.
const LIMIT_CHECK_EVERY: Duration = Duration::from_millis(500);
/// All calls together may hold the server's memory divided by this, but no more than `MAX_CALLS_BYTES`.
const CALLS_SHARE: u64 = 16;
const MAX_CALLS_BYTES: u64 = 1 << 30;
/// However little memory is free, this many small calls may be in progress.
const LEAST_CALLS: u64 = 4;
/// One request may need at most the server's memory divided by this. So may all large samples together.
const LARGE_SHARE: u64 = 4;
const MAX_LARGE_BYTES: u64 = 4 << 30;
/// The head of a request is read before the call's needs are known. Those longer than
/// `SMALL_HEAD_BYTES` may together hold the server's memory divided by this.
const HEADS_SHARE: u64 = 64;
const SMALL_HEAD_BYTES: usize = 4 << 10;

/// How often a transfer that is waiting for its client checks whether it may go on waiting.
const STALL: Duration = Duration::from_millis(500);
/// The least bytes a second that a transfer must move: first while other calls wait for memory, and
/// second at other times.
const MIN_RATE: (f64, f64) = (1e6, 1e4);
/// A transfer whose time is up goes on only while it never stops for this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);

/// A server's budgets.
pub struct Admission {
    budget: Arc<Budget>,
    calls: Quota,
    large_draws: Quota,
    heads: Quota,
}

/// Memory that is given back when this is dropped.
pub struct Reservation<'a> {
    _quota: SemaphorePermit<'a>,
    promise: Option<Promise>,
    _cover: Cover,
}

impl Reservation<'_> {
    /// Says that the memory has been allocated. The server's budget measures it from now on, and would
    /// otherwise count it twice.
    pub fn allocated(&mut self) {
        self.promise = None;
    }
}

/// Bytes that are handed out in order of asking.
struct Quota {
    free_kibibytes: Semaphore,
    kibibytes: AtomicUsize,
    waiting: Gauge,
}

impl Quota {
    fn new(bytes: u64) -> Self {
        let kibibytes = (bytes >> 10) as usize;
        let free_kibibytes = Semaphore::new(kibibytes);
        Self { free_kibibytes, kibibytes: kibibytes.into(), waiting: Gauge::default() }
    }

    fn bytes(&self) -> usize {
        self.kibibytes.load(Relaxed) << 10
    }

    /// Changes the size. To shrink, it waits in line for the difference, and never gives that back.
    async fn resize(&self, bytes: u64) {
        let new = (bytes >> 10) as usize;
        let old = self.kibibytes.swap(new, Relaxed);
        if new >= old {
            return self.free_kibibytes.add_permits(new - old);
        }
        let _waiting = self.waiting.enter();
        if let Ok(difference) = self.free_kibibytes.acquire_many((old - new) as u32).await {
            difference.forget();
        }
    }

    async fn reserve(&self, bytes: usize, until: Instant) -> Result<Reservation<'_>, Refusal> {
        if let Some(reservation) = self.try_reserve(bytes) {
            return Ok(reservation);
        }
        let _waiting = self.waiting.enter();
        let turn = self.free_kibibytes.acquire_many((bytes >> 10) as u32);
        let reserved = tokio::time::timeout_at(until.into(), turn).await;
        let _quota = reserved.ok().and_then(Result::ok).ok_or(Refusal::Overloaded)?;
        Ok(Reservation { _quota, promise: None, _cover: Cover::new(bytes as u64) })
    }

    fn try_reserve(&self, bytes: usize) -> Option<Reservation<'_>> {
        let _quota = self.free_kibibytes.try_acquire_many((bytes >> 10) as u32).ok()?;
        Some(Reservation { _quota, promise: None, _cover: Cover::new(bytes as u64) })
    }

    fn free_bytes(&self) -> usize {
        self.free_kibibytes.available_permits() << 10
    }
}

impl Admission {
    /// For a server that has this much memory in all.
    pub fn new(budget: Arc<Budget>, memory_bytes: u64) -> Self {
        let [calls, large_draws, heads] = quota_bytes(memory_bytes).map(Quota::new);
        Self { budget, calls, large_draws, heads }
    }

    /// Keeps the quotas in step with the server's limit of memory, which may change. It never returns.
    pub async fn follow_limit(&self) {
        loop {
            tokio::time::sleep(LIMIT_CHECK_EVERY).await;
            // If the kernel could not be asked, a limit may have been missed.
            if let Memory { total_bytes, available_bytes: Some(_) } = Memory::now() {
                self.resize(total_bytes).await;
            }
        }
    }

    async fn resize(&self, memory_bytes: u64) {
        let [calls, large_draws, heads] = quota_bytes(memory_bytes);
        tokio::join!(
            self.calls.resize(calls),
            self.large_draws.resize(large_draws),
            self.heads.resize(heads)
        );
    }

    /// Waits for room for a request's head, both as it is sent and as it is decoded.
    pub async fn head(&self, bytes: usize, until: Instant) -> Result<Reservation<'_>, Refusal> {
        self.heads.reserve(if bytes > SMALL_HEAD_BYTES { 4 * bytes } else { 0 }, until).await
    }

    /// Waits for room for a part of a reply that is too large for its call's own reservation.
    pub async fn large_reply(
        &self,
        bytes: usize,
        until: Instant,
    ) -> Result<Reservation<'_>, Refusal> {
        // The calls' own share serves for this while half of it stays free.
        let is_spare = self.calls.free_bytes() >= bytes + self.calls.bytes() / 2;
        if let Some(reservation) = is_spare.then(|| self.calls.try_reserve(bytes)).flatten() {
            return Ok(reservation);
        }
        let turn = self.large_draws.reserve(bytes, until).await?;
        self.with_promise(turn, bytes, until).await
    }

    /// Adds a promise of memory from the server's budget to a reservation.
    async fn with_promise<'a>(
        &self,
        reservation: Reservation<'a>,
        bytes: usize,
        until: Instant,
    ) -> Result<Reservation<'a>, Refusal> {
        let threads: Arc<dyn Disk> = Arc::new(Threads);
        match self.budget.promise(&threads, bytes as u64, until.into()).await {
            Ok(promise) => Ok(Reservation { promise: Some(promise), ..reservation }),
            Err(Shortage::Busy | Shortage::Queue | Shortage::Rows) => Err(Refusal::Overloaded),
            Err(
                Shortage::Full(..)
                | Shortage::AsBefore
                | Shortage::Never { .. }
                | Shortage::TooManyRemoved(_),
            ) => Err(Refusal::NoRoom),
        }
    }

    /// Waits for a call's turn. One that needs more than the calls' whole share runs alone.
    pub async fn call(&self, bytes: usize, until: Instant) -> Result<Reservation<'_>, Refusal> {
        if bytes > self.large_draws.bytes() {
            return Err(Refusal::NoRoom);
        }
        let shared = bytes.min(self.calls.bytes());
        // While there is less room than the share, each call counts for more. A few always go on.
        let (share, room) = (self.calls.bytes() as u64, self.budget.room_for_reads().max(1));
        let charged = (shared as u64 * share / room).min(share / LEAST_CALLS) as usize;
        let turn = self.calls.reserve(shared.max(charged), until).await?;
        match bytes - shared {
            0 => Ok(turn),
            excess => self.with_promise(turn, excess, until).await,
        }
    }

    /// Waits for room for a chunk that had more neighbors than `edges`. Returns how many it may now have.
    /// Both numbers count each neighbor [`weight`] times.
    pub async fn larger_draw(
        &self,
        edges: usize,
        weight: usize,
        until: Instant,
    ) -> Result<(usize, Reservation<'_>), Refusal> {
        let limit = MAX_BATCH_EDGES * weight;
        let most = limit.min(self.large_draws.bytes() / DRAWN_EDGE_BYTES);
        if edges >= most {
            return Err(if edges >= limit { Refusal::TooLarge } else { Refusal::NoRoom });
        }
        let edges = (2 * edges.max(SMALL_DRAW_EDGES / 2)).min(most);
        Ok((edges, self.large_reply(edges * DRAWN_EDGE_BYTES, until).await?))
    }
}

/// The sizes of the quotas for calls, for large samples and for heads, in a server with this much memory.
fn quota_bytes(memory_bytes: u64) -> [u64; 3] {
    let shares = [
        (CALLS_SHARE, MAX_CALLS_BYTES),
        (LARGE_SHARE, MAX_LARGE_BYTES),
        (HEADS_SHARE, MAX_CALLS_BYTES),
    ];
    shares.map(|(share, most)| (memory_bytes.max(MIN_MEMORY_BYTES) / share).min(most))
}

/// The memory that a call needs. One that only asks what the server holds never has to wait.
pub fn call_bytes(read: &Read, body_bytes: usize, sections: &[Section]) -> usize {
    let nodes = read.pieces.iter().map(|piece| piece.1 as usize).max().unwrap_or(0);
    if nodes == 0 && read.changes_since.is_empty() {
        return body_bytes;
    }
    let edges = chunk_edges(sections, nodes);
    let columns = usize::from(read.per_node.seeds) + usize::from(read.per_node.times);
    let piece = nodes * (size_of::<Handle>() + size_of::<u32>() + columns * size_of::<u64>());
    let stored = sections.iter().filter(|it| it.row_bytes > 0).map(|it| it.schema.row_bytes());
    let rows = stored.max().map_or(0, |widest| Rows::most_bytes(nodes, widest));
    body_bytes + piece + rows + edges * ENCODED_EDGE_BYTES + REPLY_BYTES
}

/// How many neighbors a chunk of this many nodes may give within its call's own reservation.
pub fn chunk_edges(sections: &[Section], nodes: usize) -> usize {
    let edges = |Section { work, schema, .. }: &Section| {
        let each = match *work {
            Work::Draw { fanout, .. } => fanout.0,
            Work::Scan { limit, .. } | Work::Lists { limit, .. } | Work::Removals { limit, .. } => {
                limit
            }
            Work::Erased { .. } => shoal_protocol::reads::MOST_ERASED as u32,
            _ => 0,
        };
        match nodes.min(work.chunk_nodes(0)) * each as usize * edge_weight(schema) {
            most @ ..=BOUNDED_DRAW_EDGES if schema.has_edge_data() => most,
            most => most.min(SMALL_DRAW_EDGES),
        }
    };
    sections.iter().map(edges).max().unwrap_or(0)
}

/// The memory of one sampled edge that has `more_bytes` of time, attributes and id, as a multiple of
/// that of a plain one. Those bytes are held twice: once as read, and once as sent.
pub fn weight(more_bytes: usize) -> usize {
    1 + (2 * more_bytes).div_ceil(ENCODED_EDGE_BYTES)
}

/// The [`weight`] of one of a graph's edges.
pub fn edge_weight(schema: &Schema) -> usize {
    weight(edge_data::widths(schema).iter().sum())
}

/// Bytes on their way to or from a client, during a call.
pub struct Transfer<'a> {
    admission: &'a Admission,
    began: Instant,
    /// When [`Transfer::check`] is next due.
    pub next_check: Instant,
    /// The transfer fails at this time. Every byte that moves extends it a little.
    until: Instant,
    /// How many bytes had moved at the last check, and when that number last grew.
    moved: (usize, Instant),
}

impl<'a> Transfer<'a> {
    pub fn new(admission: &'a Admission, until: Instant) -> Self {
        let began = Instant::now();
        Self { admission, began, next_check: began + STALL, until, moved: (0, began) }
    }

    /// Given the error that ended a wait and the bytes moved so far, says whether to go on.
    pub fn check(&mut self, error: io::Error, bytes: usize) -> io::Result<()> {
        self.next_check = Instant::now() + STALL;
        let Admission { calls, large_draws, .. } = self.admission;
        let earned = |rate| Duration::from_secs_f64(bytes as f64 / rate);
        let is_in_the_way = calls.waiting.count() + large_draws.waiting.count() > 0
            && self.began.elapsed() >= STALL + earned(MIN_RATE.0);
        if bytes > self.moved.0 {
            self.moved = (bytes, Instant::now());
        }
        let extended = (self.until + earned(MIN_RATE.1)).min(self.moved.1 + LONGEST_SILENCE);
        let is_late = Instant::now() > self.until.max(extended);
        match error.kind() {
            io::ErrorKind::TimedOut if !is_in_the_way && !is_late => Ok(()),
            _ => Err(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MEMORY: u64 = 400 << 20;

    fn in_an_hour() -> Instant {
        Instant::now() + Duration::from_secs(3600)
    }

    #[tokio::test]
    async fn a_call_waits_for_memory_until_its_patience_ends() {
        let admission = Admission::new(Arc::default(), MEMORY);
        let first = admission.call(20 << 20, in_an_hour()).await;
        let impatient = admission.call(20 << 20, Instant::now()).await;
        assert_eq!(impatient.err(), Some(Refusal::Overloaded));

        let mut patient = Box::pin(admission.call(20 << 20, in_an_hour()));
        assert!((&mut patient).now_or_never().is_none());
        assert!(admission.call(0, Instant::now()).await.is_ok(), "an empty call must not wait");
        drop(first);
        assert!(patient.await.is_ok());
        assert_eq!(admission.call(101 << 20, in_an_hour()).await.err(), Some(Refusal::NoRoom));
    }

    #[tokio::test]
    async fn calls_wait_sooner_while_the_memory_is_nearly_gone() {
        let budget = Arc::<Budget>::default();
        let admission = Admission::new(budget.clone(), MEMORY);
        for (available, calls) in [(100 << 20, 25), (20 << 20, 10), (0, 4), (100 << 20, 25)] {
            budget.pretend(Memory { total_bytes: MEMORY, available_bytes: Some(available) });
            let call = || admission.call(1 << 20, in_an_hour()).now_or_never();
            assert_eq!(Vec::from_iter(std::iter::from_fn(call)).len(), calls);
        }
    }

    #[tokio::test]
    async fn draws_grow_to_a_quarter_of_memory_and_take_turns() {
        let (admission, mut edges) = (Admission::new(Arc::default(), MEMORY), SMALL_DRAW_EDGES);
        while let Ok((more, _)) = admission.larger_draw(edges, 1, in_an_hour()).await {
            edges = more;
        }
        assert_eq!(edges, MEMORY as usize / 4 / DRAWN_EDGE_BYTES);
        let _largest = admission.larger_draw(edges - 1, 1, in_an_hour()).await;
        assert_eq!(
            admission.larger_draw(edges / 4, 1, Instant::now()).await.err(),
            Some(Refusal::Overloaded)
        );
    }

    #[tokio::test]
    async fn what_does_not_fit_in_the_share_of_calls_is_promised_by_the_budget() {
        let admission = Admission::new(Arc::default(), MEMORY);
        let promised = |it: Result<Reservation, _>| it.unwrap().promise.map(|it| it.memory() >> 20);
        assert_eq!(promised(admission.call(25 << 20, in_an_hour()).await), None);
        assert_eq!(promised(admission.call(60 << 20, in_an_hour()).await), Some(35));
        assert_eq!(promised(admission.large_reply(10 << 20, in_an_hour()).await), None);
        assert_eq!(promised(admission.large_reply(60 << 20, in_an_hour()).await), Some(60));
    }

    #[tokio::test]
    async fn the_quotas_follow_a_limit_that_changes() {
        let admission = Admission::new(Arc::default(), 100 * MEMORY);
        let early = admission.call(100 << 20, in_an_hour()).await;
        let mut shrinking = Box::pin(admission.resize(MEMORY));
        assert!((&mut shrinking).now_or_never().is_none());
        drop(early);
        shrinking.await;
        let _first = admission.call(20 << 20, in_an_hour()).await;
        assert_eq!(admission.call(20 << 20, Instant::now()).await.err(), Some(Refusal::Overloaded));
        admission.resize(2 * MEMORY).await;
        assert!(admission.call(20 << 20, Instant::now()).await.is_ok());
    }

    #[test]
    fn a_client_that_has_stopped_gains_nothing_by_what_it_read_before() {
        let admission = Admission::new(Arc::default(), MEMORY);
        let mut transfer = Transfer::new(&admission, Instant::now());
        assert!(transfer.check(io::ErrorKind::TimedOut.into(), 1 << 30).is_ok());
        transfer.moved.1 -= 2 * LONGEST_SILENCE;
        transfer.until -= STALL;
        assert!(transfer.check(io::ErrorKind::TimedOut.into(), 1 << 30).is_err());
    }

    #[tokio::test]
    async fn a_stalled_client_is_dropped_only_when_another_needs_its_memory() {
        let admission = Admission::new(Arc::default(), MEMORY);
        let _all = admission.call(25 << 20, in_an_hour()).await;
        let mut transfer = Transfer::new(&admission, in_an_hour());
        transfer.began -= 2 * STALL;
        let mut check = |bytes| transfer.check(io::ErrorKind::TimedOut.into(), bytes);
        assert!(check(0).is_ok());

        let mut next = Box::pin(admission.call(1 << 20, in_an_hour()));
        assert!((&mut next).now_or_never().is_none());
        assert!(check(1 << 30).is_ok() && check(0).is_err());
    }
}
