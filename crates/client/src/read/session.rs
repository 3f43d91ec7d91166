//! One read's dealings with the servers: the I/O around the scheduler's state machine.
//!
//! The scheduler says which calls to send and cancel, and how long to wait. This file does that, and
//! tells the scheduler what comes back. It decides nothing itself.
//!
//! Each call *leases* a connection (a *link*) from the process's pool, and has it to itself. Its reply
//! comes in chunks, and ends with a *report* of the epochs that the server holds.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use shoal_protocol::frames::Malformed;
use shoal_protocol::limits::{MAX_BATCH_EDGES, MAX_BATCH_ROW_BYTES};
use shoal_protocol::reads::{MAX_REPLY_BYTES, Reply, Report, Request, Work};
use shoal_protocol::urgency::Urgency;
use shoal_protocol::{ClusterMap, Error, edge_data};
pub use shoal_scheduler::Stop;
use shoal_scheduler::{Action, Ask, Context, Limits, Next, Read, Wanted};
use shoal_types::{Dtype, Epoch, Handle, PartitionId, Schema, TableId};

use super::depot::Role;
use super::task::{Chunk, Parcel, Section, Sink, Task};
use crate::batch::Stats;
use crate::caching::Caching;
use crate::cluster::{Cluster, Process};
use crate::focus::{Focus, only};
use crate::freshness::Lag;
use crate::net::{self, Lease, Straggler};
use crate::options::Deadline;
use crate::process::lock;

/// The most reads from one link before the next link has its turn. Reading again at once reuses the
/// link's buffer while that is in the CPU cache.
const READS_A_TURN: usize = 64;
/// A round that is waiting both for replies and for a free connection looks for the latter this often.
const LEASE_TICK: Duration = Duration::from_millis(1);
/// If a round has waited this long for a free connection, it opens an extra one.
const INSIST_AFTER: Duration = Duration::from_millis(250);

/// A firewall may forget an idle connection, and drop its packets from then on. So if nothing at all
/// comes on a connection that had been idle, the call is sent again on a new one. That happens after the
/// read's time divided by the first of these, or after the second if that is sooner.
const REDIAL_AFTER: (u32, Duration) = (3, Duration::from_secs(1));

/// A round that lacks a majority asks whether the graph has been restored on other servers. It does so once,
/// when only the read's time divided by the first of these is left, or the second if that is less. Until
/// then the silent servers may still return, and such a restore may be given up.
const SUSPECT_RESTORE_WITH: (u32, Duration) = (3, Duration::from_secs(2));

pub struct Session<'a> {
    pub cluster: &'a Cluster,
    pub process: &'a Process,
    focus: &'a Focus,
    /// The graph's whole schema.
    pub tables: Arc<Schema>,
    /// The table that the read is [looking at](Session::look_at), and the schema as that sees it, but with the
    /// type that this read wants its rows in.
    pub table: TableId,
    pub schema: Schema,
    /// The epoch being read.
    pub epoch: Epoch,
    pub stats: Stats,
    /// Calls that failed or were cancelled while their servers were writing rows into the read's array.
    /// Those servers may not have stopped yet.
    pub stragglers: Vec<Straggler>,
    /// The most bytes that any one round has received, apart from rows.
    pub most_drawn_bytes: usize,
    /// The bytes of the present task's answer so far, without the copies that hedges have brought.
    pub taken_bytes: usize,
    pub role: Role,
    /// Whether it has begun any task.
    pub has_begun: bool,
    /// The reads that are to hear the reports of the present round.
    pub listeners: Vec<Sender<Parcel>>,
    read: Read,
    pub deadline: Deadline<'a>,
    /// The time that the read had when it began.
    allowed: Duration,
    map: Arc<ClusterMap>,
    last_interruption_check: Instant,
    /// Whether a chunk has come since then.
    has_new_answers: bool,
    /// How long this machine had been suspended in all when the read began.
    suspended: std::time::Duration,
}

/// A way to run one round.
pub type Run = fn(&mut Session, &Task, &mut Sink) -> Result<(), Stop>;

/// The I/O of one call in flight.
struct Call<'a> {
    lease: Lease<'a>,
    asks: Vec<Ask>,
    /// The silent connection on which it was first sent. The server may only be far away or busy, so the
    /// call goes on with whichever connection answers first.
    doubted: Option<net::Link>,
    work: Work,
    /// How many of the task's arrays its server was given.
    arrays: usize,
    received_bytes: usize,
    /// How many of those have come since its last whole chunk.
    pending_bytes: usize,
    sent: Instant,
    /// How long the round has waited for servers since then.
    waited: Duration,
}

impl<'a> Session<'a> {
    pub fn new(
        cluster: &'a Cluster,
        process: &'a Process,
        focus: &'a Focus,
        wanted: Wanted,
        deadline: Deadline<'a>,
    ) -> Self {
        let Deadline { at, timeout, .. } = deadline;
        let limits = Limits { deadline: at, timeout, hedging: cluster.options.hedging };
        let (partitions, now) = (cluster.schema.partitions as usize, Instant::now());
        let read = Read::new(partitions, wanted, limits, fastrand::u64(..), now);
        Self {
            cluster,
            process,
            focus,
            tables: cluster.newest_schema.load_full(),
            table: cluster.schema.node_type().table,
            schema: cluster.schema.clone(),
            epoch: read.epoch(),
            stats: Stats::default(),
            stragglers: Vec::new(),
            most_drawn_bytes: 0,
            taken_bytes: 0,
            role: Role::Alone,
            has_begun: false,
            listeners: Vec::new(),
            read,
            deadline,
            allowed: deadline.left(),
            map: cluster.map.load_full(),
            last_interruption_check: now,
            has_new_answers: false,
            suspended: shoal_protocol::suspension::total(),
        }
    }

    /// Makes sessions for other threads, which read the same table at the same epoch.
    pub fn branches<'b>(
        &self,
        is_stopped: &'b (dyn Fn() -> bool + Sync),
    ) -> impl Fn() -> Session<'b> + Sync + use<'b>
    where
        'a: 'b,
    {
        let (cluster, process, focus): (&'b _, &'b _, &'b _) =
            (self.cluster, self.process, self.focus);
        let (epoch, table, schema) = (self.epoch, self.table, self.schema.clone());
        let (tables, timeout) = (self.tables.clone(), Some(self.deadline.left()));
        move || {
            let call = crate::Call { timeout, interrupted: Some(is_stopped) };
            let deadline = Deadline::new(&call, &cluster.options);
            let new = Session::new(cluster, process, focus, Wanted::Exactly(epoch), deadline);
            Session { tables: tables.clone(), table, schema: schema.clone(), ..new }
        }
    }

    /// Takes the report of a call that another thread has sent for this read.
    pub fn overhear(&mut self, sent: Instant, report: &Report) {
        self.map = self.cluster.map.load_full();
        self.schedule(|read, cx| read.round().overhear(sent, report, cx));
    }

    /// Takes the outcome of the last locating or fetching, and says which is to be done next.
    pub fn advance(&mut self, outcome: Result<(), Stop>) -> Next {
        let next = self.schedule(|read, cx| read.advance(outcome, cx));
        self.epoch = self.read.epoch();
        next
    }

    /// Reads this epoch in place of the one just chosen. If it is older than the read allows, the
    /// oldest allowed one is read.
    pub fn prefer(&mut self, epoch: Epoch) {
        self.read.prefer(epoch, Instant::now());
        self.epoch = self.read.epoch();
    }

    /// Makes the tasks that have no sections be about this table. It fails for a group that the epoch lacks.
    pub fn look_at(&mut self, table: TableId) -> Result<(), Error> {
        if let Some(group) = self.tables.group_of(table).filter(|it| !it.is_in(self.epoch)) {
            return Err(Error::no_features(&group.name, self.epoch));
        }
        (self.table, self.schema) = (table, only(&self.tables, table)?);
        let dtype = self.focus.read_as(self.schema.dtype());
        if dtype != self.schema.dtype() {
            self.schema = self.schema.clone().with_group(|it| it.dtype = dtype);
        }
        Ok(())
    }

    /// A section of a task, for these nodes of each piece.
    pub fn section(
        &self,
        table: TableId,
        work: Work,
        nodes: Vec<Range<usize>>,
    ) -> Result<Section, Error> {
        Ok(Section::new(table, only(&self.tables, table)?, work, nodes))
    }

    /// The cache for the rows that it is looking at.
    pub fn caching(&self) -> Arc<Caching> {
        self.caching_of(self.table, self.schema.dtype())
    }

    /// The cache for a group's rows as this type.
    pub fn caching_of(&self, group: TableId, dtype: Dtype) -> Arc<Caching> {
        self.process.caches.of((group, dtype), &self.tables, &self.cluster.options)
    }

    /// When half of the time that the read has left will have passed.
    pub fn halftime(&self) -> Instant {
        self.deadline.at - self.deadline.left() / 2
    }

    /// How long the read has had nothing to do but wait for servers.
    pub fn waited(&self) -> Duration {
        self.read.waited()
    }

    /// Its epoch, if only the catalog can tell whether that has the writes from before the read began.
    pub fn doubtful_epoch(&self) -> Option<Epoch> {
        self.read.may_lack_earlier_writes(Instant::now()).then_some(self.epoch)
    }

    pub fn lag(&self) -> Lag {
        Lag { measured: self.read.lag(), suspended: self.suspended }
    }

    /// Notes that the answer depends on the partitions that have a piece.
    pub fn touch(&mut self, pieces: &[Vec<Handle>]) {
        for (partition, _) in (0..).zip(pieces).filter(|(_, piece)| !piece.is_empty()) {
            self.read.touch(PartitionId(partition));
        }
    }

    /// The partitions that no working server on this host has, in ascending order. Only their rows are cached.
    pub fn remote_partitions(&self) -> Vec<PartitionId> {
        let health = lock(&self.process.health);
        let is_local = |server| health.serves_locally(server);
        let is_remote = |&partition: &_| !self.map.answerers(partition).any(is_local);
        (0..self.cluster.schema.partitions).map(PartitionId).filter(is_remote).collect()
    }

    /// Whether a server has lately said that it reads rows from disk.
    pub fn is_any_server_short_of_memory(&self) -> bool {
        let health = lock(&self.process.health);
        self.map.servers.keys().any(|&server| health.is_short_of_memory(server))
    }

    /// Whether this client's reads of history have lately needed the servers' disks.
    pub fn expects_disk(&self) -> bool {
        self.cluster.schema.timed.is_some() && {
            let health = lock(&self.process.health);
            self.map.servers.keys().any(|&server| health.expects_disk(server))
        }
    }

    /// Runs a single round. A caller that `can_page` has another way to an answer that fits no server's memory.
    pub fn one_round(&mut self, task: &Task, can_page: bool, sink: &mut Sink) -> Result<(), Stop> {
        self.read.begin(task.step(&self.schema), Instant::now());
        if self.may_read_history(task) {
            self.read.round().prefer_keepers();
        }
        if can_page {
            self.read.round().allow_paging();
        }
        self.run(task, sink)
    }

    /// Runs a round that the scheduler has begun by itself, and whose calls ask only for reports.
    pub fn ask(&mut self, work: Work) -> Result<(), Stop> {
        let pieces = vec![Vec::new(); self.cluster.schema.partitions as usize];
        self.run(&Task::new(work, &pieces), &mut |_| Ok(()))
    }

    fn may_read_history(&self, task: &Task) -> bool {
        match task.work {
            Work::Draw { .. } => self.cluster.schema.timed.is_some(),
            work => task.times.is_some() && matches!(work, Work::Rows | Work::RowsInPlace),
        }
    }

    fn schedule<T>(&mut self, act: impl FnOnce(&mut Read, &mut Context) -> T) -> T {
        let health = &mut lock(&self.process.health);
        act(&mut self.read, &mut Context { now: Instant::now(), map: &self.map, health })
    }

    fn run(&mut self, task: &Task, sink: &mut Sink) -> Result<(), Stop> {
        let connections = &self.process.connections;
        let (mut calls, mut leases) = (Vec::<Call>::new(), VecDeque::new());
        // How long the round has been waiting for a connection since it last got one.
        let mut starved = Duration::ZERO;
        let mut has_looked_beyond = false;
        let last_part = (self.allowed / SUSPECT_RESTORE_WITH.0).min(SUSPECT_RESTORE_WITH.1);
        let mut may_suspect = true;
        self.map = self.cluster.map.load_full();
        loop {
            let (leases_ended, mut lacks_connection) = (connections.leases_ended(), false);
            let mut take_connection = |server| {
                let lease = connections.lease(server, starved > INSIST_AFTER);
                lacks_connection |= lease.is_none();
                lease.map(|lease| leases.push_back(lease)).is_some()
            };
            match self.schedule(|read, cx| read.round().poll(cx, &mut take_connection)) {
                Action::Send { server, asks, is_hedge } => {
                    let lease = leases.pop_front().filter(|lease| lease.server == server);
                    let lease = lease.expect("calls are sent in the order of their leases");
                    let (sent, waited) = (Instant::now(), Duration::ZERO);
                    let mut call = Call {
                        lease,
                        asks,
                        doubted: None,
                        work: task.work,
                        arrays: 0,
                        received_bytes: 0,
                        pending_bytes: 0,
                        sent,
                        waited,
                    };
                    self.stats.hedges += u64::from(is_hedge);
                    starved = Duration::ZERO;
                    match self.send(&mut call, task) {
                        Ok(()) => calls.push(call),
                        Err(error) => self.failed(call, &error),
                    }
                }
                Action::Cancel(server) => {
                    let at = calls.iter().position(|call| call.lease.server == server);
                    at.into_iter().for_each(|at| self.cancel(calls.swap_remove(at)));
                }
                Action::Wait(_)
                    if !has_looked_beyond && self.cluster.look_beyond(&self.map, self.deadline) =>
                {
                    (self.map, has_looked_beyond) = (self.cluster.map.load_full(), true);
                }
                Action::Wait(_)
                    if may_suspect
                        && self.deadline.left() <= last_part
                        && self.cluster.lacks_a_majority(&self.map) =>
                {
                    may_suspect = false;
                    if let Err(error) = self.cluster.check_not_restored(&self.map, self.deadline) {
                        self.read.round().fail(error);
                    }
                }
                Action::Wait(timeout) => {
                    let lacking = lacks_connection.then_some(leases_ended);
                    let (ready, waited) = self.wait(&mut calls, lacking, timeout);
                    starved += if lacks_connection { waited } else { Duration::ZERO };
                    for at in (0..ready.len()).rev().filter(|&at| ready[at]) {
                        match self.receive(&mut calls[at], task, sink) {
                            Ok(None) => {}
                            Ok(Some(report)) => self.finished(calls.swap_remove(at), &report),
                            Err(error) => self.failed(calls.swap_remove(at), &error),
                        }
                    }
                    self.check_size(task, calls.iter().map(|call| call.pending_bytes).sum());
                    self.redial_forgotten(&mut calls, task, waited);
                    if let Err(interrupted) = self.check_interrupted() {
                        self.read.round().fail(interrupted);
                    }
                }
                Action::Finish(outcome) => return outcome,
            }
        }
    }

    fn send(&mut self, call: &mut Call, task: &Task) -> io::Result<()> {
        let asks = &call.asks;
        // A server that is short of descriptors closes a connection that brings several. The next one brings only one.
        let arrays = task.arrays().take(if call.lease.reused { usize::MAX } else { 1 });
        let link = call.lease.open(&self.map, &self.cluster.dialer)?;
        let with_nodes = || asks.iter().filter(|ask| !ask.nodes.is_empty());
        call.arrays = link.attach(arrays.filter(|_| with_nodes().count() > 0));
        call.work = if call.arrays > 0 { Work::RowsInPlace } else { task.work };
        let mut head = self.cluster.read(&self.map, self.epoch, call.work, self.deadline.left());
        let pace = lock(&self.process.health).pace();
        head.urgency = Urgency { age: self.deadline.began.elapsed(), pace };
        head.per_node = task.per_node();
        head.dtype = self.focus.dtype;
        head.sections = match task.sections {
            [] => vec![(self.table, call.work)],
            _ => task.works(call.arrays).collect(),
        };
        head.usual_rows = if link.is_local() { Vec::new() } else { task.usual_rows(asks) };
        head.pieces = asks.iter().map(|ask| (ask.partition, ask.nodes.len() as u32)).collect();
        for cache in task.invalidations {
            let unheard = |ask: &Ask| {
                Some((ask.partition, cache.group, cache.unheard(ask.partition, self.epoch)?))
            };
            head.changes_since.extend(with_nodes().filter_map(unheard));
        }
        let body = |body: &mut _| task.put_body(&self.schema, call.work, asks, body);
        self.stats.bytes_sent += link.queue(&Request::Read(head), body) as u64;
        self.stats.calls += 1;
        link.flush()
    }

    /// Waits until some calls can make progress, and returns them and the time waited. If the round
    /// is waiting for a connection, `leases_ended` is the pool's count from before it asked for
    /// one.
    fn wait(
        &mut self,
        calls: &mut [Call],
        leases_ended: Option<u64>,
        timeout: Duration,
    ) -> (Vec<bool>, Duration) {
        let (before, mut timeout) = (Instant::now(), timeout.min(Deadline::TICK));
        let ready = match leases_ended {
            Some(leases_ended) if calls.is_empty() => {
                self.process.connections.wait(leases_ended, timeout);
                Vec::new()
            }
            _ => {
                timeout = if leases_ended.is_some() { timeout.min(LEASE_TICK) } else { timeout };
                wait_for_any(calls, timeout)
            }
        };
        // Any time beyond the timeout was this process not being scheduled, and is not the server's
        // fault.
        let waited = before.elapsed().min(timeout);
        self.read.round().waited(waited);
        (ready, waited)
    }

    /// Moves a call along, and returns its report if it has ended.
    fn receive(
        &mut self,
        call: &mut Call,
        task: &Task,
        sink: &mut Sink,
    ) -> io::Result<Option<Report>> {
        let (server, work, arrays) = (call.lease.server, call.work, call.arrays);
        let link = call.lease.link.as_mut().expect("a call in flight has a link");
        // A step of a TLS handshake delivers no bytes of the reply, but shows that the server is alive.
        self.read.round().heard(server, 0);
        link.flush()?;
        for _ in 0..READS_A_TURN {
            let Some(bytes) = link.receive()? else { break };
            self.read.round().heard(server, bytes);
            // A server that is only slow would have answered on the old connection first.
            if call.doubted.take_if(|_| bytes > 0).is_some() {
                self.process.connections.close_idle_since(call.sent);
            }
            call.received_bytes += bytes;
            call.pending_bytes += bytes;
            self.stats.bytes_received += bytes as u64;
            *self.stats.bytes_by_server.entry(server).or_default() += bytes as u64;
            while let Some((reply, body)) = link.inbox.take()? {
                match reply {
                    Reply::Chunk(partition) | Reply::PackedChunk(partition) => {
                        let is_packed = matches!(reply, Reply::PackedChunk(_));
                        (call.pending_bytes, self.has_new_answers) = (0, true);
                        let take = |nodes| {
                            self.taken_bytes += body.len();
                            let chunk =
                                Chunk { partition, section: 0, nodes, work, is_packed, body };
                            task.deliver(chunk, arrays, sink)
                        };
                        self.read.round().chunk(server, partition, take)?;
                    }
                    Reply::Refused(partition, why) => {
                        self.schedule(|read, cx| read.round().refused(server, partition, why, cx))?;
                    }
                    Reply::Changes(partition, group) => {
                        let invalidations =
                            (task.invalidations.iter().find(|it| it.group == group))
                                .ok_or(Malformed("cache invalidations that were not asked for"))?;
                        self.read.round().check_asked(server, partition)?;
                        invalidations.hear(partition, self.epoch, body)?;
                    }
                    Reply::Map(map) => {
                        self.cluster.offer_map(map);
                        self.map = self.cluster.map.load_full();
                    }
                    Reply::Unconfirmed(_) | Reply::Turn(_) => {
                        return Err(io::Error::other("a reply that was not asked for"));
                    }
                    Reply::Unauthorized(why) => {
                        self.read.round().denied(server, &why, &self.map);
                        return Err(io::Error::other(why));
                    }
                    Reply::Done(report) if report.server != server => {
                        return Err(io::Error::other("another server has that address"));
                    }
                    Reply::Done(report) => {
                        self.schedule(|read, cx| read.round().finished(server, &report, cx))?;
                        return Ok(Some(report));
                    }
                }
            }
        }
        Ok(None)
    }

    fn finished(&mut self, call: Call, report: &Report) {
        for listener in &self.listeners {
            listener.send(Parcel::Report(call.sent, Box::new(report.clone()))).ok();
        }
        call.lease.give_back();
        self.stats.disk_reads += report.disk_reads;
        self.cluster.locate(self.process, report);
    }

    fn failed(&mut self, mut call: Call, error: &io::Error) {
        let was_stale = call.lease.reused && call.received_bytes == 0;
        let (server, blame) = (call.lease.server, (!was_stale).then(|| error.to_string()));
        self.schedule(|read, cx| read.round().failed(server, blame.as_deref(), cx));
        self.abandon(&mut call);
    }

    /// Sends again the calls whose connections a firewall may have forgotten. If that helps, all connections
    /// that have been idle since before them are closed.
    fn redial_forgotten(&mut self, calls: &mut Vec<Call>, task: &Task, waited: Duration) {
        let patience = (self.allowed / REDIAL_AFTER.0).min(REDIAL_AFTER.1);
        for at in (0..calls.len()).rev() {
            let call = &mut calls[at];
            call.waited += waited;
            let is_remote = call.lease.link.as_ref().is_some_and(|link| !link.is_local());
            if call.lease.reused && is_remote && call.received_bytes == 0 && call.waited > patience
            {
                call.doubted = call.lease.link.take();
                if let Err(error) = self.send(call, task) {
                    self.failed(calls.swap_remove(at), &error);
                }
            }
        }
    }

    /// A call is cancelled by closing its connection, unless its request has yet to leave.
    fn cancel(&mut self, mut call: Call) {
        if call.lease.link.as_mut().is_some_and(|link| link.withdraw()) {
            call.lease.give_back();
        } else {
            self.abandon(&mut call);
        }
    }

    /// Gives up on a call. If its server was writing into the read's array, it may not stop at once, so
    /// the call is kept among the `stragglers`.
    fn abandon(&mut self, call: &mut Call) {
        let writing = call.lease.link.take().filter(|_| call.work == Work::RowsInPlace);
        self.stragglers.extend(writing.map(net::Link::abandon));
    }

    /// Ends a round once all its answers together exceed the limits of a batch. The size of a sample
    /// that reaches nodes of high degree is not known in advance, and each server can only limit its
    /// own answer.
    ///
    /// `pending_bytes` are those of chunks that have not arrived whole. All the replicas of a partition
    /// may be sending the same one.
    fn check_size(&mut self, task: &Task, pending_bytes: usize) {
        if task.is_for_rows() {
            return;
        }
        self.most_drawn_bytes = self.most_drawn_bytes.max(self.taken_bytes + pending_bytes);
        let schemas = task.sections.iter().map(|it| &it.schema).chain([&self.schema]);
        let width: usize = schemas.map(|it| edge_data::widths(it).iter().sum()).max().unwrap_or(0);
        let most = MAX_REPLY_BYTES + (MAX_BATCH_EDGES * width).min(MAX_BATCH_ROW_BYTES);
        let copies = || self.map.placement.iter().map(Vec::len).fold(1, usize::max);
        if self.taken_bytes + pending_bytes > most
            && self.taken_bytes + pending_bytes / copies() > most
        {
            self.read.round().fail(Error::too_large());
        }
    }

    /// Checks for an interruption, and tells the batches that wait of this one's progress. That may take
    /// Python's GIL, so it is done only now and then.
    pub fn check_interrupted(&mut self) -> Result<(), Error> {
        if self.last_interruption_check.elapsed() >= Deadline::TICK {
            self.last_interruption_check = Instant::now();
            if std::mem::take(&mut self.has_new_answers) {
                self.process.admission.note_progress();
            }
            self.deadline.check_interrupted()?;
        }
        Ok(())
    }
}

/// Waits until some calls can make progress, and says which. A call whose doubted connection shows a sign
/// of life goes back to it.
fn wait_for_any(calls: &mut [Call], timeout: Duration) -> Vec<bool> {
    let links = calls.iter().filter_map(|call| call.lease.link.as_ref());
    let doubted = calls.iter().filter_map(|call| call.doubted.as_ref());
    let mut ready = net::wait(links.chain(doubted), timeout);
    let mut is_alive = ready.split_off(calls.len()).into_iter();
    for (call, ready) in calls.iter_mut().zip(&mut ready) {
        if let Some(link) = call.doubted.take_if(|_| is_alive.next() == Some(true)) {
            (call.lease.link, call.lease.reused) = (Some(link), true);
            (call.waited, *ready) = (Duration::ZERO, true);
        }
    }
    ready
}
