//! The gateway: any server takes a write, and carries it through to its acknowledgement.
//!
//! A write waits in the [`queue`], and [`request`] validates it and matches its [`runs`] to the graph's tables. It then takes five steps:
//!
//! 1. [`resolve`] asks the directory where its nodes live.
//! 2. [`placing`] chooses partitions for those that it creates.
//! 3. [`split`] makes a part for each partition.
//! 4. [`store`] sends the parts out, until a majority of each partition's replicas has synced them.
//! 5. [`commit`] has the catalog accept the write. That is the only step that decides anything.
//!
//! If a replica has restarted or moved since it gave its receipt, the catalog refuses, and the parts are
//! stored again under a new name.
//!
//! Between the look-up and the commit, another write may create one of the new nodes, or a node that
//! was close to being idle ([`fading`]) may be dropped. The parts are made to be right either way. The
//! commit lists those nodes, and the catalog decides which of them exist. In the rare case that it
//! cannot, the write has *lost a race*, and the gateway starts again from the look-up.
//!
//! One reservation covers the memory of the first three steps ([`room`]). While memory is short, a large write
//! waits for its [`turn`] before it is read. If writes find no room for long, the graph's clock is moved all
//! the same ([`stalled`]). New nodes also need room at the catalog's [`members`].
//!
//! In a graph with times, a write may be refused as being from the [`future`], or be [`held_up`] until a slower
//! feed has caught up. Its acknowledgement counts its [`superseded`] rows.
//!
//! [`erasing`] nodes is a write of its own kind, after which their [`strings`] are erased too. [`hiding`] plans its steps, and any
//! gateway takes over one that is left [`unfinished`].
//!
//! Concurrent writes share their calls to other servers ([`rounds`]), which in a large cluster go through
//! [`relays`]. [`choice`] tells writers which gateways to use. A small write of high priority waits for no timer ([`express`]),
//! and those of feeds set out [`together`]. Others with times commit in a [`procession`].
//!
//! A gateway keeps nothing that correctness depends on, so losing one loses no data. Its errors are
//! exact: `Unavailable` means that no commit of this call can ever be accepted, and `WriteInDoubt` that
//! one was sent and not answered. Sending the write again is safe, because the catalog commits only one
//! write with the key that the writer gave it. A write that it has committed is acknowledged again even
//! if it could not be stored now ([`repeats`]).

mod attempt;
mod choice;
mod commit;
mod erasing;
mod express;
mod fading;
pub(crate) mod future;
mod held_up;
mod hiding;
mod hopeless;
mod laggards;
mod locate;
mod losses;
mod members;
mod newcomers;
mod placing;
mod procession;
mod queue;
mod relays;
mod removals;
mod repeats;
pub(crate) mod request;
mod resolve;
mod resolved;
mod room;
mod rounds;
mod row_order;
mod runs;
mod sizes;
mod split;
mod stalled;
mod store;
mod strings;
mod superseded;
pub(crate) mod ties;
mod times;
mod together;
mod turn;
mod unfinished;
mod window;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use shoal_catalog::{Ack, Refusal, State, WriteId};
use shoal_protocol::limits::{LONGEST_WRITE, small_write_bytes};
use shoal_protocol::proto::WriteRequest;
use shoal_protocol::version::Level;
use shoal_protocol::{Error, Priority, ServerId};
use shoal_types::{Epoch, Node, PartitionId, Schema};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use self::future::{check_unwritten, refuse_future};
use self::held_up::HeldUp;
use self::laggards::Laggards;
use self::locate::Directory;
use self::losses::Losses;
use self::members::Members;
use self::newcomers::Newcomers;
use self::placing::Choices;
use self::queue::{Queue, Ticket};
use self::request::{Name, Write};
pub(crate) use self::room::Counts;
use self::room::Reservation;
use self::rounds::{Rounds, Traffic};
use self::stalled::Stall;
use self::superseded::WrittenRows;
use self::together::{Company, Step};
pub(crate) use self::turn::{Outline, Place};
use crate::peers::messages::{Releases, Store, Superseded};
use crate::ports::Ports;
use crate::replicas::Replicas;
use crate::shortage::Problem;

/// A write up to this size is *small*: it is prepared in a few milliseconds.
const INLINE_BYTES: usize = 256 << 10;
/// Only up to this size is that done on the async runtime's thread. It also carries Raft and the express writes, and
/// a round of larger writes would hold them up.
const MOST_ON_RUNTIME: usize = 64 << 10;
/// The pause before parts are stored again. With less time than this left, a write is not tried again.
const RETRY: Duration = Duration::from_millis(10);
/// How long a write that needs a higher level waits for news of one.
const UPGRADE_NEWS: Duration = Duration::from_millis(500);

const HOLDS_NAMES: &str =
    "this graph holds another's string ids, which never change: write to that other graph";

/// Takes writes.
pub struct Gateway {
    replicas: Arc<Replicas>,
    queue: Queue,
    express: express::Places,
    together: together::Together,
    procession: procession::Procession,
    directory: Directory,
    stores: Arc<Rounds<Store>>,
    releases: Arc<Rounds<Releases>>,
    counts: Arc<Rounds<Superseded>>,
    /// The servers that had no room for the last parts that they were sent.
    full: Mutex<BTreeSet<ServerId>>,
    traffic: Arc<Traffic>,
    cost: Mutex<choice::Cost>,
    newcomers: Mutex<Newcomers>,
    choices: Mutex<Choices>,
    held_up: HeldUp,
    stall: Arc<Mutex<Stall>>,
    members: Arc<Mutex<Members>>,
    /// When a large write was last told that it is not its turn yet.
    put_off: Arc<Mutex<Option<Instant>>>,
    look_ups: Semaphore,
    laggards: Laggards,
    attempts: AtomicU32,
    /// The gateway of the graph's table of string ids, if it has one.
    pub(crate) names: Mutex<std::sync::Weak<Self>>,
}

/// Who has sent a write, and how long it waits.
#[derive(Clone, Copy)]
pub struct Call {
    /// Tells writers apart, so that a busy gateway can take their writes in turn.
    pub writer: u64,
    /// When the write began to arrive.
    pub began: Instant,
    /// When its answer is due.
    pub deadline: Instant,
    /// Which writes it goes ahead of.
    pub priority: Priority,
}

impl Call {
    /// Leaves the write no more than [`LONGEST_WRITE`] from now on.
    fn limit(&mut self) {
        self.deadline = self.deadline.min(Instant::now() + LONGEST_WRITE);
    }
}

/// What a write's steps share.
struct Job {
    schema: Schema,
    name: Name,
    /// The write's size, with the rows of zeros that it has turned out to need.
    bytes: usize,
    call: Call,
    losses: Losses,
    rows: WrittenRows,
    /// Whether the catalog has said that some call with the write's key was withdrawn.
    key_was_withdrawn: bool,
    /// See [`Commit::erased`](shoal_catalog::Commit::erased).
    erased: Epoch,
    /// The nodes that it would create, and whose strings are erased. Ascending.
    unnamed: Vec<Node>,
    /// Until it is first proposed.
    place: Option<procession::Place>,
    company: Option<Company>,
}

impl Job {
    /// Waits for the writes that it has set out with, and says whether they are to have a round now.
    async fn meets(&mut self, step: Step) -> bool {
        OptionFuture::from(self.company.as_mut().map(|it| it.meet(step))).await == Some(true)
    }
}

impl Gateway {
    /// A gateway that reaches the catalog and the other servers by way of this server's `replicas`.
    pub fn new(replicas: Arc<Replicas>) -> Self {
        let traffic = Traffic::new(replicas.clone());
        Self {
            queue: Queue::default(),
            express: express::Places::default(),
            together: together::Together::default(),
            procession: procession::Procession::default(),
            directory: Directory::new(replicas.clone(), &traffic),
            stores: Rounds::new(replicas.clone(), &traffic),
            releases: Rounds::new(replicas.clone(), &traffic),
            counts: Rounds::new(replicas.clone(), &traffic),
            full: Mutex::default(),
            traffic,
            cost: Mutex::default(),
            newcomers: Mutex::default(),
            choices: Mutex::default(),
            held_up: HeldUp::default(),
            stall: Arc::default(),
            members: Arc::default(),
            put_off: Arc::default(),
            replicas,
            look_ups: Semaphore::new(repeats::MAX_LOOK_UPS),
            laggards: Laggards::default(),
            attempts: 0.into(),
            names: Mutex::default(),
        }
    }

    /// Whether writes are slow here only because others are ahead of them. Their writers should then wait,
    /// since a copy through another gateway would add to the work.
    pub fn has_backlog(&self) -> bool {
        self.queue.has_backlog() || self.awaits_turn()
    }

    /// Makes a write durable and part of an epoch, or says by the deadline why not.
    /// The acknowledgement comes with the number of the write's rows that were superseded, if the replicas can tell.
    pub async fn write(
        &self,
        request: WriteRequest,
        call: Call,
    ) -> Result<(Ack, Option<u64>), Error> {
        let bookmark = request.bookmark.as_ref().map(|it| it.name.clone());
        let place = self.express.enter(&request, call.priority);
        tokio::select! {
            biased;
            outcome = express::scope(place.is_some(), self.take(request, call)) => outcome,
            never = self.keep_waiting(bookmark, call.deadline) => match never {},
        }
    }

    async fn take(
        &self,
        request: WriteRequest,
        mut call: Call,
    ) -> Result<(Ack, Option<u64>), Error> {
        // Preparing a large write may take a slow server as long as its caller allows.
        let bytes = request.checked_size()?;
        let is_small = bytes <= INLINE_BYTES;
        if is_small {
            call.limit();
        }
        let is_urgent = match call.priority {
            Priority::Normal => request.urgent,
            other => other == Priority::High,
        };
        let servers = self.ports().state().layout.servers.len();
        let may_wait = bytes <= small_write_bytes(servers) && call.priority == Priority::Normal;
        let bookmark = request.bookmark.as_ref().filter(|_| may_wait);
        let mut trip = OptionFuture::from(
            bookmark.map(|it| self.together.join(it.name.clone(), call.deadline)),
        )
        .await;
        let keeps_order =
            is_small && !is_urgent && request.bookmark.is_none() && !self.has_backlog();
        let place =
            (keeps_order && request.times().next().is_some()).then(|| self.procession.join());
        let (mut ticket, mut job, write) = self.admit(request, call).await?;
        job.place = place;
        job.company = trip.as_mut().and_then(|it| it.company.take());
        let has_company = job.company.is_some();
        let _under_way =
            (!express::is_on()).then(|| self.traffic.enter((is_urgent, has_company), servers));
        let name = job.name.clone();
        let carrying = self.carry(&mut job, &mut ticket, write);
        let outcome = self.unless_committed(&name, carrying, call.deadline).await;
        ticket.end(outcome.is_ok());
        job.company = None;

        let outcome = outcome.map_err(|error| job.losses.explain(error, job.call.deadline));
        self.held_up.note(&name, matches!(outcome, Err(Error::Unavailable { .. })));
        let ack = self.note_stall(&job.schema, &name, outcome)?;
        let counting = job.rows.superseded(&self.replicas, &self.counts, &job.schema, ack);
        let patience =
            superseded::PATIENCE.min(call.deadline.saturating_duration_since(Instant::now()) / 2);
        let superseded = timeout(patience, counting).await.ok().flatten();
        if let Some(trip) = trip.filter(|_| ack.has_feeds) {
            trip.end_as_feed();
        }
        Ok((ack, superseded))
    }

    /// Waits until the gateway can work on a write, and validates it.
    async fn admit(
        &self,
        request: WriteRequest,
        call: Call,
    ) -> Result<(Ticket<'_>, Job, Write), Error> {
        let (bytes, deadline) = (request.checked_size()?, call.deadline);
        let admission = async {
            let ticket = self.queue.enter(call, bytes, self.free_memory()).await?;
            let mut schema = self.schema(false, deadline).await?;
            if !(request.has_types_of(&schema) && runs::has_features(&request, &schema)) {
                schema = self.schema(true, deadline).await?;
            }
            // This asks only for the memory to finish reading the write, so that a full server can still
            // acknowledge one that was committed before.
            Ok((ticket, schema, self.reserve(room::to_check(&request, bytes), deadline).await?))
        };
        let (ticket, schema, room) = match admission.await {
            Ok(admitted) => admitted,
            Err(refusal) => {
                let key = request.key.clone();
                drop(request);
                return Err(self.turn_away(key, refusal, deadline).await);
            }
        };
        let only_adds_nodes = request.keep_rows && request.counts().0 + request.removals() == 0;
        if !only_adds_nodes && self.ports().catalog.named_graph().is_some() {
            return Err(Error::InvalidArgument(HOLDS_NAMES.into()));
        }
        let (rows, own) = (WrittenRows::of(&request, &schema), schema.clone());
        let check = move || Write::check(request, &own).map(|write| (write.name(), write));
        let (name, write) = self.compute(&room, bytes, deadline, check).await??;
        let losses = Losses::default();
        Ok((
            ticket,
            Job {
                schema,
                name,
                bytes,
                call,
                losses,
                rows,
                key_was_withdrawn: false,
                erased: Epoch(0),
                unnamed: Vec::new(),
                place: None,
                company: None,
            },
            write,
        ))
    }

    /// Takes a write through its five steps, and starts again whenever it loses a race.
    async fn carry(
        &self,
        job: &mut Job,
        ticket: &mut Ticket<'_>,
        mut write: Write,
    ) -> Result<Ack, Error> {
        write.outdated.take().map_or(Ok(()), |problem| Err(Error::InvalidArgument(problem)))?;
        if write.is_only_repeat {
            return Err(Error::not_a_repeat());
        } else if !write.removals.is_empty() {
            self.require_level(Level::REMOVALS, "removing edges", job.call.deadline).await?;
            self.check_removals(job, &write.removals).await?;
        }
        self.check_times(job).await?;
        if let Some(times) = write.is_backfill.then(|| write.times.summary()).flatten() {
            check_unwritten(&self.replicas, &job.schema, times.latest, job.call.deadline).await?;
            let note = shoal_catalog::Command::NoteBackfill(times.latest);
            self.ports().catalog.propose(note, job.call.deadline).await?;
        }
        let given = Counts::of(&write, job.bytes, &job.schema);
        loop {
            let (began, deadline) = (Instant::now(), job.call.deadline);
            let room = self.reserve(given.price(&job.schema), deadline).await?;
            job.erased = self.ports().state().layout.erased();
            if job.meets(Step::LookUp).await {
                self.directory.hurry(&job.schema);
            }
            let resolved = self.resolve(job, &write, given.bytes).await?;
            job.bytes = given.bytes + resolved.zero_bytes;
            job.unnamed = match resolved.has_erased {
                true => Box::pin(self.unnamed(job, &resolved.created)).await?,
                false => Vec::new(),
            };
            ticket.grow(job.bytes, self.free_memory()).await?;
            let room = self
                .raise(
                    room,
                    given
                        .with(&resolved)
                        .with_copies(&write, &resolved, &job.schema)
                        .price(&job.schema),
                    job.call,
                )
                .await?;

            let placed = self.place(job, &room, write, resolved).await?;
            let split;
            (split, write) = self.split(job, room, placed).await?;
            let servers = self.ports().state().layout.servers.len();
            self.cost.lock().note(job.bytes, split.touched.len(), servers);
            job.call.limit();
            if job.meets(Step::Store).await {
                self.stores.hurry();
            }
            if let Some(ack) =
                self.store_and_commit(job, &split, &|erased| write.names_any(erased)).await?
            {
                return Ok(ack);
            }
            job.losses.note(began, job.call.deadline)?;
        }
    }

    /// Refuses `what` unless the cluster uses a level.
    async fn require_level(
        &self,
        level: Level,
        what: &str,
        deadline: Instant,
    ) -> Result<(), Error> {
        if !self.ports().state().layout.has(level) {
            // The mirror may be about to hear of an upgrade.
            let heard = self.ports().state_where(|state| state.layout.has(level));
            let refusal = |_| Error::InvalidArgument(level.refuse(what));
            timeout_at(deadline.min(Instant::now() + UPGRADE_NEWS), heard)
                .await
                .map_err(refusal)?;
        }
        Ok(())
    }

    /// Refuses a write that is from the future, or whose feed must still wait for a slower one.
    async fn check_times(&self, job @ Job { schema, name, .. }: &Job) -> Result<(), Error> {
        let Some(times) = name.times else { return Ok(()) };
        refuse_future(&self.replicas, schema, times.latest).await?;
        if self.held_up.has(name) && !self.has_own_room(job) {
            self.refuse_if_ahead(job, None).await?;
        }
        Ok(())
    }

    fn ports(&self) -> &Ports {
        self.replicas.ports()
    }

    fn free_memory(&self) -> u64 {
        self.replicas.budget().headroom.free_memory()
    }

    /// Does the `work` for a write of this many `bytes`, or says at the deadline that it has not ended. The
    /// work keeps its `room` until it does end.
    async fn compute<T: Send + 'static>(
        &self,
        room: &Reservation,
        bytes: usize,
        deadline: Instant,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        if bytes <= MOST_ON_RUNTIME {
            return Ok(work());
        }
        let room = room.clone();
        let done = timeout_at(deadline, self.ports().disk.run(move || (work(), room))).await;
        done.map(|(result, _)| result).map_err(|_| {
            Error::unavailable(
                "nothing was written: the deadline passed while the write was being prepared: give it a \
                 longer timeout or split it",
            )
        })
    }

    /// The graph's schema. Unless `is_newest`, it may lack the latest changes to the tables.
    async fn schema(&self, is_newest: bool, deadline: Instant) -> Result<Schema, Error> {
        let mut state = self.ports().state();
        if is_newest || state.newest() < Epoch::IMPORT {
            let newest = self.ports().catalog.newest_epoch(deadline).await?;
            let heard = self.ports().state_where(|state| state.newest() >= newest);
            state = timeout_at(deadline, heard).await.map_err(|_| out_of_touch())?;
        }
        let schema = state.schema().filter(|_| state.newest() >= Epoch::IMPORT);
        schema.cloned().ok_or_else(|| Error::unavailable(Refusal::NoGraph.to_string()))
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

fn out_of_touch() -> Error {
    Error::unavailable("this server has not heard from the catalog: try another")
}

/// The error for partitions that did not answer, with the last thing that went wrong. The `remark` follows that.
fn no_majority(partitions: Vec<PartitionId>, problem: Option<&Problem>, remark: &str) -> Error {
    const NAMED: usize = 16;
    let mut names: Vec<String> = partitions.iter().take(NAMED).map(ToString::to_string).collect();
    names.extend((partitions.len() > NAMED).then(|| "...".to_owned()));
    let names = names.join(", ");
    let cause = problem.map(Problem::to_string).unwrap_or_default() + remark;
    let message = match cause.is_empty() {
        false => format!(
            "nothing was written: partition {names} has no majority of replicas that answer and keep up \
             ({cause}): send the write again later, and see `shoal status`"
        ),
        true => format!(
            "nothing was written: the deadline passed while waiting for a majority of the replicas of partition \
             {names}, none of which reported a failure: if `shoal status` is healthy, give the write a longer \
             timeout or split it"
        ),
    };
    let lack = problem.and_then(|problem| problem.shortage()?.lack(true));
    Error::Unavailable { partitions, message, lack }
}
