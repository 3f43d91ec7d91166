//! One call to one server, from its request to its end.
//!
//! Each call *leases* a connection (a *link*) from the process's pool, and has it to itself. Its reply
//! comes in chunks, and ends with a *report* of the epochs that the server holds.

use std::io;
use std::time::{Duration, Instant};

use shoal_protocol::Priority;
use shoal_protocol::frames::Malformed;
use shoal_protocol::packing::exponents;
use shoal_protocol::reads::{Reply, Report, Request, Work};
use shoal_protocol::urgency::Urgency;
use shoal_protocol::version::Level;
use shoal_scheduler::Ask;

use super::Session;
use crate::net::{self, Lease};
use crate::process::lock;
use crate::read::task::{Chunk, Parcel, Sink, Task};

/// The most reads from one link before the next link has its turn. Reading again at once reuses the
/// link's buffer while that is in the CPU cache.
const READS_A_TURN: usize = 64;

/// A firewall may forget an idle connection, and drop its packets from then on. So if nothing at all
/// comes on a connection that had been idle, the call is sent again on a new one. That happens after the
/// read's time divided by the first of these, or after the second if that is sooner, and only if the pool allows the dial.
const REDIAL_AFTER: (u32, Duration) = (3, Duration::from_secs(1));

/// A call is small if its reply should fit in the sockets' buffers. One of high priority is also if it has this few nodes.
const SMALL_CALL_BYTES: usize = 256 << 10;
pub(super) const SMALL_CALL_NODES: usize = 8192;

/// The I/O of one call in flight.
pub(super) struct Call<'a> {
    pub lease: Lease<'a>,
    asks: Vec<Ask>,
    /// The silent connection on which it was first sent. The server may only be far away or busy, so the
    /// call goes on with whichever connection answers first.
    doubted: Option<net::Link>,
    work: Work,
    /// How many of the task's arrays its server was given.
    arrays: usize,
    received_bytes: usize,
    /// How many of those have come since its last whole chunk.
    pub pending_bytes: usize,
    sent: Instant,
    /// How long the round has waited for servers since then.
    waited: Duration,
}

impl<'a> Call<'a> {
    pub fn new(lease: Lease<'a>, asks: Vec<Ask>, work: Work) -> Self {
        Self {
            lease,
            asks,
            doubted: None,
            work,
            arrays: 0,
            received_bytes: 0,
            pending_bytes: 0,
            sent: Instant::now(),
            waited: Duration::ZERO,
        }
    }
}

impl Session<'_> {
    pub(super) fn send(&mut self, call: &mut Call, task: &Task) -> io::Result<()> {
        let asks = &call.asks;
        // A server that is short of descriptors closes a connection that brings several. The next one brings only one.
        let arrays = task.arrays().take(if call.lease.reused { usize::MAX } else { 1 });
        let link = call.lease.open(&self.map, &self.cluster.dialer)?;
        if self.cluster.options.priority == Priority::High {
            link.put_first();
        }
        let with_nodes = || asks.iter().filter(|ask| !ask.nodes.is_empty());
        call.arrays = link.attach(arrays.filter(|_| with_nodes().count() > 0));
        call.work = if call.arrays > 0 { Work::RowsInPlace } else { task.work };
        let mut head = self.cluster.read(&self.map, self.epoch, call.work, self.deadline.left());
        let pace = lock(&self.process.health).pace();
        head.per_node =
            task.per_node_in(asks, link.takes_tables || self.map.level >= Level::TABLES);
        head.per_node.coded_exponents &=
            !link.is_local() && (!link.is_loopback || exponents::pays_on_loopback());
        head.per_node.packed_numbers =
            head.per_node.subgraphs > 0 && self.map.level >= Level::PACKED_NUMBERS;
        head.urgency = Urgency { age: self.deadline.began.elapsed(), pace, ..head.urgency };
        head.dtype = self.focus.dtype;
        head.outlook = self.focus.announcer.as_ref().and_then(|it| it.outlook_for(&head));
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
        let form = (call.work, head.per_node);
        let body = |body: &mut _| task.put_body(&self.schema, form, asks, body);
        self.stats.bytes_sent += link.queue(&Request::Read(head), body) as u64;
        self.stats.calls += 1;
        link.flush()
    }

    /// Moves a call along, and returns its report if it has ended.
    pub(super) fn receive(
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
                        link.takes_tables = report.takes_tables;
                        self.schedule(|read, cx| read.round().finished(server, &report, cx))?;
                        return Ok(Some(report));
                    }
                }
            }
        }
        Ok(None)
    }

    pub(super) fn finished(&mut self, call: Call, report: &Report) {
        for listener in &self.listeners {
            listener.send(Parcel::Report(call.sent, Box::new(report.clone()))).ok();
        }
        call.lease.answered();
        self.stats.disk_reads += report.disk_reads;
        self.cluster.locate(self.process, report);
    }

    pub(super) fn failed(&mut self, mut call: Call, error: &io::Error) {
        let was_stale = call.lease.reused && call.received_bytes == 0;
        let (server, blame) = (call.lease.server, (!was_stale).then(|| error.to_string()));
        blame.iter().for_each(|why| call.lease.failed(why));
        self.schedule(|read, cx| read.round().failed(server, blame.as_deref(), cx));
        self.abandon(&mut call);
    }

    /// Sends again the calls whose connections a firewall may have forgotten. If that helps, all connections
    /// that have been idle since before them are closed.
    pub(super) fn redial_forgotten(
        &mut self,
        calls: &mut Vec<Call>,
        task: &Task,
        waited: Duration,
    ) {
        let patience = (self.allowed / REDIAL_AFTER.0).min(REDIAL_AFTER.1);
        for at in (0..calls.len()).rev() {
            let call = &mut calls[at];
            call.waited += waited;
            let was_idle =
                call.lease.link.as_ref().is_some_and(|it| it.is_proved && !it.is_local());
            if was_idle
                && call.received_bytes == 0
                && call.waited > patience
                && !lock(&self.process.health).has_answered_within(
                    call.lease.server,
                    patience,
                    Instant::now(),
                )
                && let Some(link) = call.lease.replace_link()
            {
                call.doubted = Some(link);
                if let Err(error) = self.send(call, task) {
                    self.failed(calls.swap_remove(at), &error);
                }
            }
        }
    }

    /// A small call is left to end, which costs its server less than a new connection would. Any other is cancelled by
    /// closing its connection, unless its request has yet to leave.
    pub(super) fn cancel(&mut self, mut call: Call, task: &Task) {
        let nodes: usize = call.asks.iter().map(|ask| ask.nodes.len()).sum();
        let is_small = call.work != Work::RowsInPlace
            && (nodes * task.step(&self.schema).node_bytes <= SMALL_CALL_BYTES
                || (nodes <= SMALL_CALL_NODES && self.cluster.options.priority == Priority::High));
        match call.lease.link.as_mut().is_some_and(|it| it.withdraw() || (is_small && it.disown()))
        {
            true => call.lease.give_back(),
            false => self.abandon(&mut call),
        }
    }

    /// Gives up on a call. If its server was writing into the read's array, it may not stop at once, so
    /// the call is kept among the `stragglers`.
    fn abandon(&mut self, call: &mut Call) {
        let writing = call.lease.link.take().filter(|_| call.work == Work::RowsInPlace);
        self.stragglers.extend(writing.map(net::Link::abandon));
    }
}

/// Waits until some calls can make progress, and says which. A call whose doubted connection shows a sign
/// of life goes back to it.
pub(super) fn wait_for_any(calls: &mut [Call], timeout: Duration) -> Vec<bool> {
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
