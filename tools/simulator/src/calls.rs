//! Calls in flight: how a server works through one, and when its answer reaches the trainer.
//!
//! A server answers in *slices*, each of which queues for its cores and then for its link. As with TCP,
//! it stops when the trainer has two slices unread. If the trainer is on a server's host, a slice is as
//! large as the call's send buffer, and also queues for the link of that host.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use shoal_protocol::reads::{Refusal, Report};
use shoal_protocol::urgency::{Urgency, send_buffer_bytes};
use shoal_protocol::{ClusterMap, ServerId};
use shoal_scheduler::Ask;
use shoal_types::{Epoch, Handle, NodeId, PartitionId};

use crate::clock::{Clock, Event, MILLISECOND, Time};
use crate::scenario::{Layout, Machines, Scenario};
use crate::servers::{Server, Servers, User};

const SLICE_BYTES: usize = 220 << 10;
const UNREAD_SLICES: u8 = 2;
/// A server that is behind waits this long for the epoch before it refuses.
const EPOCH_WAIT: Time = 250 * MILLISECOND;
/// A roll call takes as long as this many calls do.
const ROLL_CALL_CALLS: f64 = 400.0;
/// The size of the report that ends every answer, with the packets' headers.
const REPORT_BYTES: usize = 128;

/// What a call asks for each node.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub chunk_nodes: usize,
    pub node_bytes: usize,
    /// The neighbors that each node draws.
    pub node_edges: usize,
    /// Servers answer other calls before calls for rows.
    pub is_rows: bool,
    /// Whether the server may answer at a later epoch than the one asked for.
    pub or_newer: bool,
    /// This partition's piece has a node that does not exist.
    pub unknown_in: Option<PartitionId>,
}

pub enum Frame {
    Map(Rc<ClusterMap>),
    Chunks(PartitionId, usize),
    Refused(PartitionId, Refusal),
    Done(Report),
    /// The connection was refused or reset.
    Broken,
}

#[derive(Default)]
pub struct Slice {
    pub frames: Vec<Frame>,
    pub bytes: usize,
}

pub struct Request {
    pub reader: u32,
    pub server: ServerId,
    /// The server on the trainer's host, if there is one.
    pub host: Option<ServerId>,
    pub urgency: Urgency,
    /// How often the server had been killed when the connection was made. If it has been killed since,
    /// the connection is dead.
    pub life: u8,
    pub is_new_connection: bool,
    pub epoch: Epoch,
    pub map_version: u64,
    pub work: Work,
    /// What is left to answer.
    pub asks: Vec<Ask>,
}

pub struct Call {
    pub request: Request,
    arrived: Option<Time>,
    next_ask: usize,
    last: Time,
    /// The server has sent its last slice.
    ended: bool,
    unread: u8,
    answer_bytes: usize,
    on_the_way: VecDeque<Slice>,
}

/// Every call that its trainer has not yet closed.
pub struct Calls {
    machines: Machines,
    layout: Layout,
    open: HashMap<u32, Call>,
    next_id: u32,
}

impl Calls {
    pub fn new(&Scenario { machines, layout, .. }: &Scenario) -> Self {
        Self { machines, layout, open: HashMap::default(), next_id: 0 }
    }

    pub fn send(&mut self, request: Request, clock: &mut Clock) -> u32 {
        let trips = if request.is_new_connection { 5 } else { 1 };
        let id = self.next_id;
        self.next_id += 1;
        clock.schedule(clock.now + trips * self.machines.round_trip / 2, Event::Serve(id));
        let on_the_way = VecDeque::new();
        let nodes: usize = request.asks.iter().map(|ask| ask.nodes.len()).sum();
        let answer_bytes = nodes * request.work.node_bytes;
        let call = Call {
            request,
            answer_bytes,
            arrived: None,
            next_ask: 0,
            last: 0,
            ended: false,
            unread: 0,
            on_the_way,
        };
        self.open.insert(id, call);
        id
    }

    /// Closes a call that the trainer has finished with, even if the server is still answering it.
    pub fn close(&mut self, id: u32, servers: &mut Servers) {
        let call = self.open.remove(&id).expect("a call is closed once");
        servers.get(call.request.server).weights.remove(&id);
        if call.arrived.is_some() && !call.ended {
            servers.get(call.request.server).calls -= 1;
        }
    }

    /// Wakes the calls on a server that was just killed, so that their connections break.
    pub fn reset(&self, server: ServerId, clock: &mut Clock) {
        let on_it = self.open.iter().filter(|(_, call)| call.request.server == server);
        on_it.for_each(|(&id, _)| clock.schedule(clock.now, Event::Serve(id)));
    }

    /// Queues a slice for the link of its trainer's host. It takes its turn there even if the call has
    /// been cancelled.
    pub fn reach(
        &self,
        id: u32,
        host: ServerId,
        bytes: u32,
        servers: &mut Servers,
        clock: &mut Clock,
    ) {
        let Layout::Beside { coupling } = self.layout else { return };
        let host = servers.get(host);
        let speed = host.speed_for(User::Link, clock.now);
        let link_ns = f64::from(bytes) * 1e9 / self.machines.link_bytes_per_s / speed;
        host.link.reserve(clock.now, (coupling * link_ns) as Time, false);
        let received = host.inbound.reserve(clock.now, link_ns as Time, false);
        clock.schedule(received, Event::Deliver(id));
    }

    /// Takes the call's next slice as it arrives, and returns it with the id of its reader. If the
    /// server has fallen silent, the slice is delayed until the silence ends.
    pub fn deliver(
        &mut self,
        id: u32,
        servers: &mut Servers,
        clock: &mut Clock,
    ) -> Option<(u32, Slice)> {
        let call = self.open.get_mut(&id)?;
        let silent_until = servers.get(call.request.server).silent_until;
        if clock.now < silent_until {
            clock.schedule(silent_until, Event::Deliver(id));
            return None;
        }
        Some((call.request.reader, call.on_the_way.pop_front()?))
    }

    /// The trainer has read a slice, which makes room for another.
    pub fn consumed(&mut self, id: u32, clock: &mut Clock) {
        if let Some(call) = self.open.get_mut(&id).filter(|call| !call.ended) {
            call.unread -= 1;
            clock.schedule(clock.now + self.machines.round_trip / 2, Event::Serve(id));
        }
    }

    /// Makes the server send as much of a call's answer as it can now.
    pub fn serve(&mut self, id: u32, servers: &mut Servers, clock: &mut Clock) {
        let Some(call) = self.open.get_mut(&id).filter(|call| !call.ended) else { return };
        let (now, machines) = (clock.now, &self.machines);
        let is_roll_call =
            call.request.asks.is_empty() && servers.map.tellers.contains(&call.request.server);
        let witnesses = if is_roll_call { servers.witnesses(now) } else { Vec::new() };
        let server = &mut servers.each[call.request.server.0 as usize];
        if now < server.silent_until {
            return clock.schedule(server.silent_until, Event::Serve(id));
        }
        let arrived = *call.arrived.get_or_insert_with(|| {
            server.calls += 1;
            now
        });
        if now < server.down_until || call.request.life != server.life {
            (call.ended, server.calls) = (true, server.calls - 1);
            call.on_the_way.push_back(Slice { frames: vec![Frame::Broken], bytes: 0 });
            return clock.schedule(now + machines.round_trip / 2, Event::Deliver(id));
        }
        let waits =
            |ask: &Ask| server.serves(ask.partition, now) && server.epoch(now) < call.request.epoch;
        if now < arrived + EPOCH_WAIT && call.request.asks.iter().any(waits) {
            return clock.schedule(now + 5 * MILLISECOND, Event::Serve(id));
        }
        let rolled = arrived + (ROLL_CALL_CALLS * machines.call_ns) as Time;
        if is_roll_call && now < rolled {
            return clock.schedule(rolled, Event::Serve(id));
        }
        let is_local = call.request.host == Some(call.request.server);
        if let Some(pace) = call.request.urgency.pace.filter(|_| is_local) {
            server.host_pace.observe(pace, clock.instant(now));
        }
        while !call.ended && call.unread < UNREAD_SLICES {
            let slice_bytes = match call.request.host {
                Some(_) if !is_local => call.send_buffer_bytes(id, server, now - arrived),
                _ => SLICE_BYTES,
            };
            let (mut slice, nodes) = call.next_slice(slice_bytes, server, &servers.map, clock);
            if let Some(Frame::Done(report)) = slice.frames.last_mut() {
                report.witnesses.clone_from(&witnesses);
            }
            if is_local && call.request.work.is_rows {
                // A server on the trainer's host writes rows straight into the batch's matrix, and
                // sends only their ids.
                slice.bytes = nodes * size_of::<NodeId>();
            }
            let Request { work, is_new_connection, host, .. } = &mut call.request;
            let core_ns = slice.bytes as f64 * machines.byte_ns
                + (nodes * work.node_edges) as f64 * machines.edge_ns
                + f64::from(call.ended) * machines.call_ns
                + f64::from(std::mem::take(is_new_connection)) * machines.handshake_ns;
            let fault = if now < server.slow_until { 0.1 } else { 1.0 };
            let speed = |user| server.speed_for(user, now) * fault;
            let one_core = core_ns / speed(User::Server);
            let all_cores = (one_core / machines.server_cores) as Time;
            let link_ns = slice.bytes as f64 * 1e9 / machines.link_bytes_per_s / speed(User::Link);
            // A slice waits for the cores and for the link at the same time, and leaves when both are
            // done. The cores are one queue with their combined speed, but a slice can use only one
            // core, so its own time is counted at that speed.
            let computed = server.cores.reserve(now, all_cores, !work.is_rows) - all_cores;
            let (sent, event) = match (self.layout, *host) {
                _ if is_local => (now, Event::Deliver(id)),
                (Layout::Beside { coupling }, Some(host)) => {
                    server.inbound.reserve(now, (coupling * link_ns) as Time, false);
                    let sent = server.link.reserve(now, link_ns as Time, false);
                    (sent, Event::Reach { call: id, host: host.0, bytes: slice.bytes as u32 })
                }
                _ => (server.link.reserve(now, link_ns as Time, !work.is_rows), Event::Deliver(id)),
            };
            let leaves = sent.max(computed + one_core as Time);
            clock.schedule(leaves + machines.round_trip / 2, event);
            if work.is_rows && !is_local {
                let keep = (-((now - server.delay.2) as f64) / 1e9 / f64::from(shoal_scheduler::knob!("TAU", 0.5))).exp();
                let dt = now - std::mem::replace(&mut call.last, now).max(arrived);
                server.delay = (server.delay.0 * keep + dt as f64, server.delay.1 * keep + slice.bytes as f64, now);
            }
            server.sent_bytes += slice.bytes as u64;
            server.calls -= u32::from(call.ended);
            call.unread += 1;
            call.on_the_way.push_back(slice);
        }
    }
}

impl Call {
    /// The call's send buffer, as a real server would set it this long after the call arrived.
    fn send_buffer_bytes(&self, id: u32, server: &mut Server, since: Time) -> usize {
        if !self.request.work.is_rows {
            return send_buffer_bytes(1.0 / f64::from(server.calls), server.calls as usize, 0);
        }
        let weight = self.request.urgency.weight(self.answer_bytes, Duration::from_nanos(since));
        server.weights.insert(id, weight);
        let all: f64 = server.weights.values().sum();
        send_buffer_bytes(weight / all, server.weights.len(), self.answer_bytes)
    }

    /// Builds the next slice of the call's answer, and returns it with the number of nodes that it
    /// answers for.
    fn next_slice(
        &mut self,
        slice_bytes: usize,
        server: &Server,
        map: &Rc<ClusterMap>,
        clock: &Clock,
    ) -> (Slice, usize) {
        let now = clock.now;
        let Request { server: id, epoch, map_version, work, asks, .. } = &mut self.request;
        let (mut slice, mut nodes) = (Slice::default(), 0);
        if std::mem::replace(map_version, map.version) < map.version {
            slice.frames.push(Frame::Map(Rc::clone(map)));
        }
        while let Some(ask) = asks.get_mut(self.next_ask) {
            if slice.bytes >= slice_bytes {
                return (slice, nodes);
            }
            let refusal = if !server.serves(ask.partition, now) {
                Some(Refusal::NotServing)
            } else if server.epoch(now) < *epoch {
                Some(Refusal::Behind)
            } else if !work.or_newer && server.has_expired(*epoch, now) {
                Some(Refusal::Expired)
            } else if work.unknown_in == Some(ask.partition) && !ask.nodes.is_empty() {
                Some(Refusal::Unknown(vec![Handle::unlocated(NodeId(1))]))
            } else {
                None
            };
            if let Some(refusal) = refusal {
                slice.frames.push(Frame::Refused(ask.partition, refusal));
                ask.nodes.start = ask.nodes.end;
            } else if !ask.nodes.is_empty() {
                let room = (slice_bytes - slice.bytes).div_ceil(work.chunk_nodes * work.node_bytes);
                let count = ask.nodes.len().min(room * work.chunk_nodes);
                slice.frames.push(Frame::Chunks(ask.partition, count.div_ceil(work.chunk_nodes)));
                slice.bytes += count * work.node_bytes;
                nodes += count;
                ask.nodes.start += count;
            }
            self.next_ask += usize::from(ask.nodes.is_empty());
        }
        let asked = asks.iter().map(|ask| ask.partition);
        slice.frames.push(Frame::Done(server.report(*id, *epoch, asked, clock)));
        slice.bytes += REPORT_BYTES;
        self.ended = true;
        (slice, nodes)
    }
}
