//! What one read knows while it runs: its epoch, its deadline, the table that it is looking at, and its scheduler.
//!
//! [`round`] sends a task to the servers, and [`call`] deals with one of them.

mod call;
mod round;

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use shoal_protocol::reads::{Report, Work};
use shoal_protocol::{ClusterMap, Error, Priority};
pub use shoal_scheduler::Stop;
use shoal_scheduler::{Context, Limits, Lost, Next, Read, Wanted};
use shoal_types::{Dtype, Epoch, Handle, PartitionId, Schema, TableId};

use super::depot::Role;
use super::erased::Spares;
use super::task::{Parcel, Section, Sink, Task};
use crate::batch::Stats;
use crate::caching::Caching;
use crate::cluster::{Cluster, Process};
use crate::focus::{Focus, only};
use crate::freshness::Lag;
use crate::net::Straggler;
use crate::options::Deadline;
use crate::process::lock;

pub struct Session<'a> {
    pub cluster: &'a Cluster,
    pub process: &'a Process,
    pub focus: &'a Focus,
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
    pub spares: Spares,
    /// Whether a draw has brought a [blank](Handle::blank) that has not been dealt with.
    pub has_blanks: bool,
    /// Whether it has begun any task.
    pub has_begun: bool,
    /// The reads that are to hear the reports of the present round.
    pub listeners: Vec<Sender<Parcel>>,
    pub step_aside: Option<StepAside<'a>>,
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

/// Is called again and again while a read needs a lost partition. It frees what other reads wait for, and says whether this
/// one may go on waiting.
pub type StepAside<'a> = &'a dyn Fn(Lost) -> bool;

/// A way to run one round.
pub type Run = fn(&mut Session, &Task, &mut Sink) -> Result<(), Stop>;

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
            spares: Spares::None,
            has_blanks: false,
            has_begun: false,
            listeners: Vec::new(),
            step_aside: None,
            read,
            deadline,
            allowed: deadline.left(),
            map: cluster.map.load_full(),
            last_interruption_check: now,
            has_new_answers: false,
            suspended: shoal_protocol::suspension::total(),
        }
    }

    /// Whether the cluster is known to use a level.
    pub fn has_level(&self, level: shoal_protocol::version::Level) -> bool {
        self.map.level >= level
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

    /// Whether servers on this host may write so many rows in place. For a scorer's few, that would save little, and a
    /// call that was late would cost it the array and the connection.
    pub fn may_share(&self, rows: usize) -> bool {
        self.cluster.options.priority != Priority::High || rows > 2 * call::SMALL_CALL_NODES
    }

    /// When half of the time that the read has left will have passed.
    pub fn halftime(&self) -> Instant {
        self.deadline.at - self.deadline.left() / 2
    }

    /// How long the read has had nothing to do but wait for servers.
    pub fn waited(&self) -> Duration {
        self.read.waited()
    }

    /// Why the read has run out of time, if that will pass.
    pub fn cold_start(&self) -> Option<shoal_scheduler::ColdStart> {
        self.read.cold_start()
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

    /// Does `work` that is partly for other reads, whose `pieces` must not make this one fail.
    pub fn for_others<T>(
        &mut self,
        pieces: &[Vec<Handle>],
        work: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let partitions = (0..).zip(pieces).filter(|it| !it.1.is_empty());
        let burden = self.read.burden(partitions.map(|it| PartitionId(it.0)), Instant::now());
        let outcome = work(self);
        self.read.unburden(burden);
        outcome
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

    fn schedule<T>(&mut self, act: impl FnOnce(&mut Read, &mut Context) -> T) -> T {
        let health = &mut lock(&self.process.health);
        act(&mut self.read, &mut Context { now: Instant::now(), map: &self.map, health })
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
