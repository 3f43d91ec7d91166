//! The gateway: any server takes a write, and carries it through to its acknowledgement.
//!
//! First [`request`] validates the write. Then [`resolve`] asks the directory where its nodes live,
//! [`placing`] chooses partitions for those that it creates, and [`split`] makes a part for each
//! partition. [`store`] sends the parts out, until a majority of each partition's replicas has synced
//! them.
//!
//! Last, the catalog commits the write. That is the only step that decides anything. If a replica has
//! restarted or moved since it gave its receipt, the catalog refuses, and the parts are stored again
//! under a new name.
//!
//! Between the look-up and the commit, another write may create one of the new nodes, or a node that
//! was close to being idle ([`fading`]) may be dropped. The parts are made to be right either way. The
//! commit lists those nodes ([`listing`]), and the catalog decides which of them exist. In the rare
//! case that it cannot, the write has *lost a race*, and the gateway starts again from the look-up.
//!
//! Before each of these steps, the write is promised the memory that the step takes ([`room`]). If
//! writes find no room for long, the graph's clock is moved all the same ([`stalled`]). A large write
//! first waits for its [`turn`]. New nodes also need room at the catalog's [`members`].
//!
//! In a graph with times, a write may be refused as being from the [`future`], or be [`held_up`] until a slower
//! feed has caught up. Its acknowledgement counts its [`superseded`] rows.
//!
//! Concurrent writes share their calls to other servers ([`rounds`]), and [`choice`] tells writers
//! which gateways to use.
//!
//! A gateway keeps nothing that correctness depends on, so losing one loses no data. Its errors are
//! exact: `Unavailable` means that no commit of this call can ever be accepted, and `WriteInDoubt` that
//! one was sent and not answered. Sending the write again is safe, because the catalog commits only one
//! write with the key that the writer gave it. A write that it has committed is acknowledged again even
//! if it could not be stored now ([`repeats`]).

pub(crate) mod choice;
mod fading;
pub(crate) mod future;
mod held_up;
mod hopeless;
mod listing;
mod locate;
mod members;
mod newcomers;
mod placing;
mod repeats;
pub(crate) mod request;
mod resolve;
mod resolved;
mod room;
mod rounds;
mod row_order;
mod sizes;
mod split;
mod stalled;
mod store;
mod superseded;
mod times;
mod turn;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_catalog::{Ack, Command, Commit, Outcome, Refusal, State, WriteId, WriteTimes};
use shoal_protocol::limits::LONGEST_WRITE;
use shoal_protocol::limits::MAX_WRITE_BYTES;
use shoal_protocol::proto::WriteRequest;
use shoal_protocol::{Error, ServerId};
use shoal_types::{Epoch, GraphId, PartitionId, Schema};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout_at};

use self::future::refuse_future;
use self::held_up::HeldUp;
use self::locate::Directory;
use self::members::Members;
use self::newcomers::Newcomers;
use self::placing::Choices;
use self::request::Write;
pub(crate) use self::room::Counts;
use self::room::{Attempt, Step, with_new_nodes};
use self::rounds::{Rounds, Traffic};
use self::split::Split;
use self::stalled::Stall;
use self::superseded::WrittenRows;
pub(crate) use self::turn::{Outline, Place};
use crate::budget::headroom::Promise;
use crate::catalog::ProposeError;
use crate::peers::messages::Store;
use crate::ports::Ports;
use crate::replicas::Replicas;

/// The most bytes of writes that may be in flight, with each write counted as at least
/// [`SMALLEST_BYTES`].
const IN_FLIGHT_BYTES: usize = MAX_WRITE_BYTES;
const SMALLEST_BYTES: usize = 64 << 10;
/// With less free memory than this, a write counts as larger in proportion, up to [`MOST_WEIGHT`] times.
/// The replicas need many times a write's size, and a crowd that they have no room for only gets in its
/// own way.
const AMPLE_BYTES: u64 = 4 << 30;
const MOST_WEIGHT: u64 = 16;
/// With more than this in flight, writers are told to use other gateways too.
const BUSY_BYTES: usize = IN_FLIGHT_BYTES / 2;
/// How long a write may wait for room.
const ADMISSION: Duration = Duration::from_millis(250);
/// Writes up to this size are processed on the async runtime's thread. A larger one would hold up that
/// thread's other tasks.
const INLINE_BYTES: usize = 256 << 10;
const RETRY: Duration = Duration::from_millis(10);

const NEEDS_NAMES: &str = "this graph has string ids, so a new node needs one: create it from Python or with `shoal ingest`";
const HOLDS_NAMES: &str =
    "this graph holds another's string ids, which never change: write to that other graph";

/// Takes writes.
pub struct Gateway {
    replicas: Arc<Replicas>,
    directory: Directory,
    stores: Arc<Rounds<Store>>,
    /// The servers that had no room for the last parts that they were sent.
    full: Mutex<BTreeSet<ServerId>>,
    traffic: Arc<Traffic>,
    newcomers: Mutex<Newcomers>,
    choices: Mutex<Choices>,
    held_up: HeldUp,
    stall: Arc<Mutex<Stall>>,
    members: Arc<Mutex<Members>>,
    room: Semaphore,
    look_ups: Semaphore,
    attempts: AtomicU32,
}

impl Gateway {
    /// A gateway that reaches the catalog and the other servers by way of this server's `replicas`.
    pub fn new(replicas: Arc<Replicas>) -> Self {
        let traffic = Arc::default();
        Self {
            directory: Directory::new(replicas.clone(), &traffic),
            stores: Rounds::new(replicas.clone(), &traffic),
            full: Mutex::default(),
            traffic,
            newcomers: Mutex::default(),
            choices: Mutex::default(),
            held_up: HeldUp::default(),
            stall: Arc::default(),
            members: Arc::default(),
            replicas,
            room: Semaphore::new(IN_FLIGHT_BYTES),
            look_ups: Semaphore::new(repeats::MAX_LOOK_UPS),
            attempts: 0.into(),
        }
    }

    /// Whether it has more writes than one server should take.
    pub(crate) fn is_busy(&self) -> bool {
        IN_FLIGHT_BYTES - self.room.available_permits() > BUSY_BYTES
    }

    /// Makes a write durable and part of an epoch, or says by the deadline why not.
    /// The acknowledgement comes with the number of the write's rows that were superseded.
    pub async fn write(
        &self,
        request: WriteRequest,
        deadline: Instant,
    ) -> Result<(Ack, u64), Error> {
        let deadline = deadline.min(Instant::now() + LONGEST_WRITE);
        let (key, mut rows) = (request.key.clone(), WrittenRows::of(&request));
        let (schema, ack) = self.take(request, &mut rows, deadline).await?;
        let counted = timeout_at(deadline, rows.superseded(&self.replicas, &schema, ack)).await;
        let cause =
            "it is committed, but no replica has said yet how many of its rows were superseded";
        Ok((ack, counted.map_err(|_| Error::WriteInDoubt { key, cause: cause.into() })?))
    }

    /// Admits a write, checks it and has it committed.
    async fn take(
        &self,
        request: WriteRequest,
        rows: &mut WrittenRows,
        deadline: Instant,
    ) -> Result<(Schema, Ack), Error> {
        let bytes = request.checked_size()?;
        let counted = self.weight(bytes);
        let admission = async {
            let place = self.admit(counted, deadline).await?;
            let schema = self.schema(deadline).await?;
            Ok((place, schema, self.room_for(Step::check(&request, bytes), deadline).await?))
        };
        let (_place, schema, room) = match admission.await {
            Ok(admitted) => admitted,
            Err(refusal) => {
                let key = request.key.clone();
                drop(request);
                return Err(self.turn_away(key, refusal, deadline).await);
            }
        };
        let only_adds_nodes = request.keep_rows && request.src.is_empty();
        if !only_adds_nodes && self.ports().catalog.named_graph().is_some() {
            return Err(Error::InvalidArgument(HOLDS_NAMES.into()));
        }
        let _under_way = self.traffic.enter(request.urgent);
        let own = schema.clone();
        let check = move || Write::check(request, &own).map(|write| (write.name(), write));
        let (name, write) = self.compute(room, bytes, deadline, check).await??;
        let mut losses = Losses::default();
        let (times, bookmark) = (name.times, name.bookmark.as_ref().map(|it| it.name.clone()));
        let carrying = async {
            if let Some(WriteTimes { latest, .. }) = times {
                refuse_future(&self.replicas, &schema, latest).await?;
                if let Some(retry) = self.held_up.question(&bookmark, latest) {
                    let answer = self.ports().catalog.propose(retry, deadline).await;
                    answer.map_err(|refusal| Error::unavailable(refusal.to_string()))?;
                }
            }
            self.carry(schema.clone(), write, (bytes, counted), (&mut losses, rows), deadline).await
        };
        let outcome = self.unless_committed(&name, carrying, deadline).await;
        let outcome = outcome.map_err(|error| losses.explain(error, deadline));
        if times.is_some() {
            self.held_up.note(bookmark, matches!(outcome, Err(Error::Unavailable { .. })));
        }
        self.note_stall(&schema, times, outcome).map(|ack| (schema, ack))
    }

    /// Looks up, splits, stores and commits a write, and starts again whenever it loses a race.
    async fn carry(
        &self,
        schema: Schema,
        mut write: Write,
        (bytes, counted): (usize, usize),
        (losses, rows): (&mut Losses, &mut WrittenRows),
        deadline: Instant,
    ) -> Result<Ack, Error> {
        let mut is_retry = false;
        loop {
            let (began, newest) = (Instant::now(), self.ports().state().newest());
            let room = self.room_for(Step::resolve(&schema, &write, bytes), deadline).await?;
            let resolving = self.resolve(&schema, &write, bytes, is_retry, deadline);
            let shards = || write.ids().iter().map(|&id| schema.shard_of(id));
            let resolved = self.unless_hopeless(shards, resolving).await?;
            drop(room);
            if schema.names().is_some() && !write.ids_have_names && !resolved.created.is_empty() {
                if std::mem::replace(&mut is_retry, true) {
                    return Err(Error::InvalidArgument(NEEDS_NAMES.into()));
                }
                continue;
            }
            if !resolved.created.is_empty() || !resolved.fading.is_empty() {
                self.check_members(schema.graph, deadline).await?;
            }
            let zeros = resolved.zero_rows.saturating_mul(schema.row_bytes());
            let _room_for_zeros = match self.admit_zeros((bytes, counted), zeros, deadline).await {
                // The write's new nodes need too many rows of zeros. But the look-up may have been
                // answered by a replica that is behind, so that nodes which exist seemed missing. Look
                // again before refusing.
                Err(Error::InvalidArgument(_)) if !is_retry => {
                    is_retry = true;
                    continue;
                }
                room => room?,
            };
            let sizes = self.directory.sizes.lock().estimate(schema.partitions);
            // To a replica that is behind, nodes seem new that are not.
            let new_nodes = if resolved.looked >= newest { resolved.created.len() } else { 0 };
            let refuse = |refusal| with_new_nodes(refusal, new_nodes);
            let room =
                self.room_for(Step::place(&resolved, bytes), deadline).await.map_err(refuse)?;
            let own = schema.clone();
            let place = move || {
                write.set_created(&resolved.created[..resolved.created.len() - resolved.zero_rows]);
                (placing::place(&own, &write, &resolved, sizes), write.name(), write, resolved)
            };
            let (mut homes, name, placed, resolved) =
                self.compute(room, bytes, deadline, place).await?;
            let step = Step::split(&schema, &placed, &resolved, bytes);
            let room = self.room_for(step, deadline).await.map_err(refuse)?;
            // Reserving the new nodes' partitions takes a call to the catalog, so it is done only for a
            // write that is likely to meet another.
            if is_retry || (bytes > INLINE_BYTES && !resolved.fading.is_empty()) {
                self.claim(name.key_digest(), &resolved, &mut homes, deadline).await?;
            } else if !homes.is_empty() {
                self.choices.lock().agree(&resolved, &mut homes);
            }
            let own = schema.clone();
            let work = move || (Split::new(&own, &placed, resolved, &homes), placed);
            let split;
            (split, write) = self.compute(room, bytes + zeros, deadline, work).await?;
            if let Some(ack) = self.commit(schema.graph, &split, name, rows, deadline).await? {
                return Ok(ack);
            }
            losses.note(began);
            if Instant::now() + RETRY >= deadline {
                return Err(losses.error());
            }
            is_retry = true;
        }
    }

    /// How many bytes a write counts as among those in flight. A shortage of memory does not make it
    /// shut out the small ones.
    fn weight(&self, bytes: usize) -> usize {
        let free = self.replicas.budget().headroom.free_memory();
        let weighted = bytes * (AMPLE_BYTES / free.max(1)).min(MOST_WEIGHT) as usize;
        weighted.min(IN_FLIGHT_BYTES / 4 * 3).max(bytes).max(SMALLEST_BYTES)
    }

    /// Waits briefly for room among the writes in flight.
    async fn admit(&self, bytes: usize, deadline: Instant) -> Result<SemaphorePermit<'_>, Error> {
        let room = self.room.acquire_many(bytes as u32);
        let room = timeout_at(deadline.min(Instant::now() + ADMISSION), room).await;
        room.ok().and_then(Result::ok).ok_or_else(|| {
            Error::unavailable(
                "this server is overloaded with writes: send this one again later, or to another",
            )
        })
    }

    /// Makes room for the rows of zeros that a write of `bytes` has turned out to need. Those go to the
    /// new nodes for which the writer gave no row. The write has been `counted` as some bytes already.
    async fn admit_zeros(
        &self,
        (bytes, counted): (usize, usize),
        zeros: usize,
        deadline: Instant,
    ) -> Result<SemaphorePermit<'_>, Error> {
        if zeros > MAX_WRITE_BYTES - bytes {
            return Err(Error::InvalidArgument(format!(
                "with {zeros} bytes of rows for its new nodes, this write is over the limit of {MAX_WRITE_BYTES}: split it"
            )));
        }
        self.admit((bytes + zeros).saturating_sub(counted), deadline).await
    }

    fn ports(&self) -> &Ports {
        self.replicas.ports()
    }

    /// Does the `work` for a write of this many `bytes`, or says at the deadline that it has not ended. The
    /// work keeps its `room` until it does end.
    async fn compute<T: Send + 'static>(
        &self,
        room: Promise,
        bytes: usize,
        deadline: Instant,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        if bytes <= INLINE_BYTES {
            return Ok(work());
        }
        let done = timeout_at(deadline, self.ports().disk.run(move || (work(), room))).await;
        done.map(|(result, _)| result).map_err(|_| {
            Error::unavailable(
                "nothing was written: the deadline passed while the write was being prepared: give it a \
                 longer timeout or split it",
            )
        })
    }

    async fn schema(&self, deadline: Instant) -> Result<Schema, Error> {
        let mut state = self.ports().state();
        if state.newest() < Epoch::IMPORT {
            let newest = self.ports().catalog.newest_epoch(deadline).await?;
            let heard = self.ports().state_where(|state| state.newest() >= newest);
            state = timeout_at(deadline, heard).await.map_err(|_| out_of_touch())?;
        }
        let schema = state.schema().filter(|_| state.newest() >= Epoch::IMPORT);
        schema.cloned().ok_or_else(|| Error::unavailable(Refusal::NoGraph.to_string()))
    }

    /// Stores the parts and commits them. If the catalog refuses because they are too old or no longer
    /// durable, it stores them again. `None` means that the nodes must be looked up again.
    async fn commit(
        &self,
        graph: GraphId,
        split: &Split,
        name: request::Name,
        rows: &mut WrittenRows,
        deadline: Instant,
    ) -> Result<Option<Ack>, Error> {
        let mut key_was_withdrawn = false;
        loop {
            let state = self.ports().state();
            let write = self.name(&state);
            rows.attempt = Some((write, split.with_rows.clone()));
            if key_was_withdrawn {
                let admit = Command::Admit { key: name.key_digest(), call: name.call, write };
                self.ports().catalog.propose(admit, deadline).await?;
            }
            drop(
                self.room_for(Step::store(&state, split, self.ports().me.server), deadline).await?,
            );
            let mut attempt = Attempt::new(&self.replicas, &state, graph, write, split);
            let storing = store::store(self, &state, graph, write, split, deadline);
            let receipts = self.unless_hopeless(|| split.touched.iter().copied(), storing).await?;
            if !split.unsettled.is_empty() {
                self.check_members(graph, deadline).await?;
            }
            attempt.reserve_at_members(&state, split.unsettled.len(), deadline).await?;
            let room = self.room_for(Step::list(split), deadline).await?;
            let commit = Commit {
                write,
                key: name.key_digest(),
                contents: name.contents,
                partitions: split.parts.keys().copied().collect(),
                receipts,
                layout: state.layout.version,
                active_since: split.active_since,
                edges: split.edges,
                rows: split.rows,
                urgent: self.traffic.is_urgent(),
                bookmark: name.bookmark.clone(),
                times: name.times,
            };
            let command = self.list(commit, split, deadline).await?;
            drop(room);
            attempt.decided = None;
            let outcome = self.ports().catalog.propose(command, deadline).await;
            attempt.decided = match &outcome {
                // A write that is sent again is acknowledged with the epoch of its first commit.
                Ok(Outcome::Committed(ack)) if ack.epoch > state.newest() => Some(ack.epoch),
                Err(ProposeError::InDoubt(_)) => None,
                _ => Some(Epoch(0)),
            };
            let refusal = match outcome {
                Ok(Outcome::Committed(ack)) => {
                    self.newcomers.lock().welcome(&split.unsettled, write, ack);
                    return Ok(Some(ack));
                }
                Ok(other) => unreachable!("a commit was answered with {other:?}"),
                Err(ProposeError::Refused(refusal)) => refusal,
                Err(ProposeError::InDoubt(cause)) => {
                    return Err(Error::WriteInDoubt { key: name.key, cause });
                }
                Err(error) => {
                    return Err(Error::unavailable(format!("nothing was written: {error}")));
                }
            };
            let partitions = match &refusal {
                Refusal::KeyReused
                | Refusal::SwappedOut
                | Refusal::Bookmark(_)
                | Refusal::Time(_)
                | Refusal::NoMoreRows(_) => {
                    return Err(Error::InvalidArgument(refusal.to_string()));
                }
                Refusal::NodesChanged => return Ok(None),
                // The call that was withdrawn may be another one, so ask to have a new attempt admitted.
                Refusal::Withdrawn => {
                    key_was_withdrawn = true;
                    Vec::new()
                }
                Refusal::Fenced => Vec::new(),
                Refusal::NotDurable(weak) => weak.iter().copied().map(PartitionId).collect(),
                _ => return Err(Error::unavailable(refusal.to_string())),
            };
            // The catalog refused because of something that `state` does not show yet, so wait for a
            // newer state.
            let newer =
                timeout_at(deadline, self.ports().catalog.state_after(state.revision)).await;
            if newer.is_err() || Instant::now() + RETRY >= deadline {
                return Err(Error::Unavailable { partitions, message: refusal.to_string() });
            }
            sleep(RETRY).await;
        }
    }

    /// A name for one attempt's parts, which no other attempt of any gateway has.
    fn name(&self, state: &State) -> WriteId {
        let me = self.ports().me;
        let run = u64::from(me.server.0) << 20 | me.incarnation.0 & 0xf_ffff;
        let attempt = self.attempts.fetch_add(1, Ordering::Relaxed);
        // After a restore, incarnations and catalog times can repeat. The random number that the
        // catalog's leader drew for its term cannot, so it goes into the name.
        WriteId {
            begun: state.now,
            nonce: (run << 32 | u64::from(attempt)) ^ state.layout.leader(),
        }
    }
}

/// The attempts of one write that the catalog refused because its nodes had changed.
#[derive(Default)]
struct Losses {
    count: u32,
    longest: Duration,
    last_ended: Option<Instant>,
}

impl Losses {
    fn note(&mut self, began: Instant) {
        self.count += 1;
        self.longest = self.longest.max(began.elapsed());
        self.last_ended = Some(Instant::now());
    }

    /// Rewords a timeout if the write used most of its time on attempts that lost races. The last
    /// attempt then had too little time for any server to be at fault.
    fn explain(&self, error: Error, deadline: Instant) -> Error {
        let was_short = self.last_ended.is_some_and(|ended| ended + 2 * self.longest > deadline);
        let timed_out = matches!(error, Error::Unavailable { .. }) && Instant::now() >= deadline;
        if was_short && timed_out { self.error() } else { error }
    }

    fn error(&self) -> Error {
        Error::unavailable(format!(
            "nothing was written: some of this write's nodes were created or went idle while it was being \
             stored, and the deadline passed (attempts lost: {}): send it again with a longer timeout, or split it",
            self.count
        ))
    }
}

fn out_of_touch() -> Error {
    Error::unavailable("this server has not heard from the catalog: try another")
}

/// The error for partitions that did not answer, with the last thing that went wrong.
fn no_majority(partitions: Vec<PartitionId>, problem: Option<String>) -> Error {
    const NAMED: usize = 16;
    let mut names: Vec<String> = partitions.iter().take(NAMED).map(ToString::to_string).collect();
    names.extend((partitions.len() > NAMED).then(|| "...".to_owned()));
    let names = names.join(", ");
    let message = match problem {
        Some(problem) => format!(
            "nothing was written: partition {names} has no majority of replicas that answer and keep up \
             ({problem}): send the write again later, and see `shoal status`"
        ),
        None => format!(
            "nothing was written: the deadline passed while waiting for a majority of the replicas of partition \
             {names}, none of which reported a failure: if `shoal status` is healthy, give the write a longer \
             timeout or split it"
        ),
    };
    Error::Unavailable { partitions, message }
}
