//! One round: the same work on a piece of each partition, from whichever replicas answer first.
//!
//! With no faults a round is one call to each server that it needs. When a call fails, is refused or
//! is overdue, what is left of its pieces goes to other replicas. Chunks are taken in order from
//! whoever has the next one, and a call that can no longer win is cancelled.

mod dispatch;

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shoal_protocol::frames::Malformed;
use shoal_protocol::reads::{Refusal, Reply, Report, Work};
use shoal_protocol::{ClusterMap, Error, ServerId};
use shoal_types::{Handle, PartitionId};

use super::flight::{Ask, Flight};
use super::link::{self, Link};
use super::news::News;
use super::session::{Session, Stop};
use crate::options::Deadline;
use crate::process::lock;

/// A replica that failed or refused is asked again after this long, doubling up to the second.
const RETRY_AFTER: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(320));
/// A round held up this long by a replica that is behind settles for the epoch which that one has.
const SETTLE_AFTER: Duration = Duration::from_millis(600);
/// How often a round that is stuck asks some other server whether the map has changed.
const MAP_CHECK_EVERY: Duration = Duration::from_millis(200);
/// A link is read this many times in a row, while its inbox is in the core's cache.
const READS_A_TURN: usize = 64;

/// An answer this long says something of its server's pace.
const LARGE_ANSWER_BYTES: usize = 256 << 10;

/// The answer for some nodes of a partition's piece.
pub struct Chunk<'a> {
    pub partition: PartitionId,
    pub nodes: Range<usize>,
    /// What the call that brought it asked for.
    pub work: Work,
    pub body: &'a [u8],
}

/// Takes each chunk once, and each partition's in order.
pub type Sink<'a> = dyn FnMut(Chunk) -> Result<(), Malformed> + 'a;

/// What a round is to do.
pub struct Task<'a> {
    pub work: Work,
    /// For each partition, its nodes.
    pub pieces: &'a [Vec<Handle>],
    /// Whether it also waits until a majority of every touched partition has vouched for the epoch.
    pub confirm: bool,
    /// Whether that majority is to do without servers that have returned since the epoch. The round
    /// then waits for nobody who is late, and may end without one.
    pub steady: bool,
    /// A partition that is asked even though its piece is empty.
    pub probe: Option<PartitionId>,
    /// The array that a server on this host may write rows into, and the pieces' places in it.
    pub in_place: Option<(BorrowedFd<'a>, &'a [Vec<u32>])>,
    /// Told which rows have changed, in each partition that has a piece.
    pub news: Option<&'a News<'a>>,
}

impl<'a> Task<'a> {
    pub fn new(work: Work, pieces: &'a [Vec<Handle>]) -> Self {
        Self {
            work,
            pieces,
            confirm: false,
            steady: false,
            probe: None,
            in_place: None,
            news: None,
        }
    }
}

/// Why a replica is being left alone for a while.
struct Setback {
    why: String,
    pause: Duration,
    until: Instant,
}

pub struct Round<'r, 's> {
    session: &'r mut Session<'s>,
    task: Task<'r>,
    sink: &'r mut Sink<'r>,
    map: Arc<ClusterMap>,
    /// For each partition, how many of its nodes have been answered for.
    done: Vec<usize>,
    /// For each partition, whether its piece has been sent to any replica.
    asked: Vec<bool>,
    flights: Vec<Flight>,
    calls_finished: usize,

    setbacks: HashMap<(PartitionId, ServerId), Setback>,
    unknown: Vec<Handle>,
    began: Instant,
    next_map_check: Instant,
    /// When there may next be something to send.
    next_dispatch: Instant,
    /// How long the round has spent with nothing to do but wait.
    idle: Duration,
}

impl<'r, 's> Round<'r, 's> {
    pub fn new(session: &'r mut Session<'s>, task: Task<'r>, sink: &'r mut Sink<'r>) -> Self {
        let began = Instant::now();
        Self {
            map: session.cluster.map.load_full(),
            done: vec![0; task.pieces.len()],
            asked: vec![false; task.pieces.len()],
            flights: Vec::new(),
            calls_finished: 0,

            setbacks: HashMap::default(),
            unknown: Vec::new(),
            began,
            next_map_check: began + MAP_CHECK_EVERY,
            next_dispatch: began,
            idle: Duration::ZERO,
            session,
            task,
            sink,
        }
    }

    pub fn run(mut self) -> Result<(), Stop> {
        let hedge_delay = match self.session.cluster.options.hedging {
            true => lock(&self.session.process.health).hedge_delay(),
            false => self.session.deadline.timeout,
        };
        while !self.is_over() {
            self.session.check_interrupted()?;
            if self.session.deadline.passed() {
                if self.lacking().next().is_none() {
                    break;
                }
                return Err(self.unavailable().into());
            }
            if Instant::now() >= self.next_dispatch {
                self.dispatch();
                if self.task.steady && self.lacking().any(|at| self.asks(at).next().is_none()) {
                    break;
                }
            }
            let ready = self.wait(hedge_delay);
            for at in (0..ready.len()).rev().filter(|&at| ready[at]) {
                self.attend(at)?;
            }
            self.judge(hedge_delay);
        }
        if self.unknown.is_empty() {
            return Ok(());
        }
        let ids = self.unknown.iter().filter_map(|node| Some(node.written_id()?.0)).collect();
        Err(Error::UnknownNode { ids }.into())
    }

    /// A call that has sent all its chunks is about to send its report, and is worth waiting for.
    fn is_over(&self) -> bool {
        let ending = |flight: &Flight| {
            !flight.overdue
                && flight.received_bytes > 0
                && !flight.asks.iter().any(Ask::expects_chunks)
        };
        self.lacking().next().is_none() && !self.flights.iter().any(ending)
    }

    fn partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        (0..self.done.len() as u32).map(PartitionId)
    }

    fn lacking(&self) -> impl Iterator<Item = PartitionId> {
        self.partitions().filter(|&p| self.lacks_answer(p) || self.witnesses_missing(p) > 0)
    }

    fn left(&self, partition: PartitionId) -> Range<usize> {
        self.done[partition.index()]..self.task.pieces[partition.index()].len()
    }

    fn lacks_answer(&self, partition: PartitionId) -> bool {
        !self.left(partition).is_empty() || self.task.probe == Some(partition)
    }

    fn witnesses_missing(&self, partition: PartitionId) -> usize {
        // There will be no result to vouch for.
        if !self.task.confirm || !self.unknown.is_empty() {
            return 0;
        }
        let Session { evidence, epoch, .. } = &self.session;
        if self.task.steady {
            evidence.steady_witnesses_missing(&self.map, partition, *epoch)
        } else {
            evidence.witnesses_missing(&self.map, partition, *epoch)
        }
    }

    fn is_witness(&self, partition: PartitionId, server: ServerId) -> bool {
        self.session.evidence.held(partition, server) >= Some(self.session.epoch)
    }

    /// Waits until a link is ready, a call falls due or there may be something to send.
    fn wait(&mut self, hedge_delay: Duration) -> Vec<bool> {
        let before = Instant::now();
        let trusted = self.flights.iter().filter(|flight| !flight.overdue);
        let timeout = trusted
            .map(|flight| hedge_delay.saturating_sub(flight.silence(self.idle)))
            .fold(self.next_dispatch.saturating_duration_since(before), Duration::min)
            .min(self.session.deadline.left())
            .min(Deadline::TICK);
        let ready = link::wait(self.flights.iter().map(|flight| &flight.link), timeout);
        // Beyond the timeout, it was this process that was not running.
        let waited = before.elapsed().min(timeout);
        self.idle += waited;
        self.session.waited += waited;
        ready
    }

    /// Moves a ready call along, and takes it out of the air if it has ended.
    fn attend(&mut self, at: usize) -> Result<(), Stop> {
        let mut flight = self.flights.swap_remove(at);
        match self.receive(&mut flight) {
            Ok(None) => self.flights.push(flight),
            Ok(Some(report)) => self.finish(flight, &report)?,
            Err(Trouble::Link(error)) => self.broken(flight, &error),
            Err(Trouble::Final(error)) => {
                self.cancel(flight);
                return Err(error.into());
            }
        }
        Ok(())
    }

    fn receive(&mut self, flight: &mut Flight) -> Result<Option<Report>, Trouble> {
        flight.link.flush()?;
        for _ in 0..READS_A_TURN {
            let Some(bytes) = flight.link.receive()? else { break };
            flight.heard(bytes, self.idle);
            self.session.stats.bytes_received += bytes as u64;
            *self.session.stats.bytes_by_server.entry(flight.server).or_default() += bytes as u64;
            let Flight { server, link: Link { inbox, .. }, work, asks, .. } = flight;
            while let Some((reply, body)) = inbox.take()? {
                match reply {
                    Reply::Chunk(partition) => self.chunk(find(asks, partition)?, *work, body)?,
                    Reply::Refused(partition, why) => {
                        self.refused(*server, find(asks, partition)?, why)?;
                    }
                    Reply::Changes(partition) => {
                        let news =
                            self.task.news.ok_or(Malformed("news that was not asked for"))?;
                        news.hear(find(asks, partition)?.partition, self.session.epoch, body)?;
                    }
                    Reply::Map(map) => {
                        self.session.cluster.offer_map(map);
                        self.map = self.session.cluster.map.load_full();
                    }
                    Reply::Rejected(why) => return Err(io::Error::other(why).into()),
                    Reply::Unauthorized(why) => {
                        return Err(Trouble::Final(Error::Unauthorized(why)));
                    }
                    Reply::Done(report) if report.server != *server => {
                        return Err(io::Error::other("another server has that address").into());
                    }
                    Reply::Done(_) if asks.iter().any(Ask::expects_chunks) => {
                        return Err(Malformed("the call ended early").into());
                    }
                    Reply::Done(report) => return Ok(Some(report)),
                }
            }
        }
        Ok(None)
    }

    fn chunk(&mut self, ask: &mut Ask, work: Work, body: &[u8]) -> Result<(), Malformed> {
        if !ask.expects_chunks() {
            return Err(Malformed("a chunk too many"));
        }
        let chunk_nodes = work.chunk_nodes(self.session.cluster.schema.row_bytes());
        let nodes = ask.next..ask.end.min(ask.next + chunk_nodes);
        ask.next = nodes.end;
        let done = &mut self.done[ask.partition.index()];
        // Otherwise another replica has been quicker.
        if nodes.start == *done {
            (self.sink)(Chunk { partition: ask.partition, nodes: nodes.clone(), work, body })?;
            *done = nodes.end;
        }
        Ok(())
    }

    fn refused(&mut self, server: ServerId, ask: &mut Ask, why: Refusal) -> Result<(), Trouble> {
        ask.refused = true;
        match why {
            Refusal::Expired => return Err(Trouble::Final(Error::expired(self.session.epoch))),
            Refusal::TooLarge => return Err(Trouble::Final(super::too_large())),
            // An imported node is in every epoch, so a replica that lacks one is at fault.
            Refusal::Unknown(nodes) if nodes.first().is_some_and(|n| n.written_id().is_some()) => {
                if !self.left(ask.partition).is_empty() {
                    self.done[ask.partition.index()] = self.left(ask.partition).end;
                    self.unknown.extend(nodes);
                }
            }
            why => {
                if why == Refusal::Behind {
                    lock(&self.session.process.health).strike(server, Instant::now());
                }
                self.set_back(ask.partition, server, why.to_string());
            }
        }
        Ok(())
    }

    fn finish(&mut self, flight: Flight, report: &Report) -> Result<(), Stop> {
        if !flight.overdue && flight.asks.iter().all(|ask| !ask.refused) {
            let mut health = lock(&self.session.process.health);
            health.answered(flight.server, report.busy);
            health.observe_silence(flight.longest_silence(self.idle));
            if flight.received_bytes >= LARGE_ANSWER_BYTES && !flight.link.is_local() {
                let byte_s = flight.sent.elapsed().as_secs_f32() / flight.received_bytes as f32;
                health.observe_speed(flight.server, byte_s, Instant::now());
            }
        }
        self.task.probe.take_if(|probe| flight.ask(*probe).is_some());
        self.calls_finished += 1;

        self.next_dispatch = Instant::now();
        self.session.ended(flight.link, flight.sent, report);
        for ask in flight.asks.iter().filter(|ask| ask.refused) {
            let held = self.session.evidence.held(ask.partition, flight.server);
            let held = held.filter(|held| (self.session.floor..self.session.epoch).contains(held));
            if let Some(epoch) = held
                && self.began.elapsed() > SETTLE_AFTER
                && self.lacking().any(|partition| partition == ask.partition)
            {
                return Err(Stop::SettleFor(epoch));
            }
        }
        Ok(())
    }

    fn broken(&mut self, flight: Flight, error: &io::Error) {
        self.next_dispatch = Instant::now();
        if !flight.reused || flight.received_bytes > 0 {
            self.unreachable(flight.server, &flight.asks, error);
        }
        self.cancel(flight);
    }

    fn unreachable(&mut self, server: ServerId, asks: &[Ask], error: &io::Error) {
        lock(&self.session.process.health).strike(server, Instant::now());
        for ask in asks {
            self.set_back(ask.partition, server, format!("cannot be reached: {error}"));
        }
    }

    fn set_back(&mut self, partition: PartitionId, server: ServerId, why: String) {
        let last = self.setbacks.get(&(partition, server));
        let pause = last.map_or(RETRY_AFTER.0, |last| (2 * last.pause).min(RETRY_AFTER.1));
        self.next_dispatch = Instant::now();
        let until = self.next_dispatch + pause;
        self.setbacks.insert((partition, server), Setback { why, pause, until });
    }

    /// Stops counting on calls that are late, and cancels those that others have overtaken.
    fn judge(&mut self, hedge_delay: Duration) {
        let mostly_done = self.calls_finished >= self.flights.len();
        for flight in self.flights.iter_mut().filter(|flight| !flight.overdue) {
            if flight.silence(self.idle) >= hedge_delay
                || (mostly_done && flight.crawls(self.idle, hedge_delay))
            {
                flight.overdue = true;
                self.next_dispatch = Instant::now();
                let mut health = lock(&self.session.process.health);
                health.hedge(flight.server, flight.silence(self.idle), self.next_dispatch);
                if flight.received_bytes > 0 {
                    health.observe_pace(
                        flight.server,
                        flight.progress().recip(),
                        self.next_dispatch,
                    );
                }
                health.observe_silence(flight.longest_silence(self.idle));
            }
        }
        while let Some(at) = self.flights.iter().position(|flight| flight.has_lost(&self.done)) {
            let flight = self.flights.swap_remove(at);
            self.cancel(flight);
            self.next_dispatch = Instant::now();
        }
    }

    /// Cancels a call. One that was writing into the array may not stop at once.
    fn cancel(&mut self, flight: Flight) {
        if flight.work == Work::RowsInPlace {
            self.session.stragglers.push(flight.link.abandon());
        }
    }
}

impl Drop for Round<'_, '_> {
    fn drop(&mut self) {
        while let Some(flight) = self.flights.pop() {
            self.cancel(flight);
        }
    }
}

/// What can end a call early.
enum Trouble {
    /// Another replica may do better.
    Link(io::Error),
    /// None will.
    Final(Error),
}

impl From<io::Error> for Trouble {
    fn from(error: io::Error) -> Self {
        Self::Link(error)
    }
}

impl From<Malformed> for Trouble {
    fn from(malformed: Malformed) -> Self {
        Self::Link(malformed.into())
    }
}

fn find(asks: &mut [Ask], partition: PartitionId) -> Result<&mut Ask, Malformed> {
    let ask = asks.iter_mut().find(|ask| ask.partition == partition);
    ask.ok_or(Malformed("an answer for a partition that was not asked about"))
}
