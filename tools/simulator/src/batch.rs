//! One simulated read of a batch: its rounds and its calls in flight. A round's pieces have sizes, but
//! no actual nodes.

use std::time::Duration;

use shoal_protocol::urgency::Urgency;
use shoal_protocol::{Error, ServerId};
use shoal_scheduler::{Ask, Context, Next, Read, Step, Stop};
use shoal_types::{Epoch, PartitionId};

use crate::calls::{Frame, Request, Slice, Work};
use crate::clock::Time;
use crate::judge::Record;
use crate::trainer::{CONNECTIONS_PER_SERVER, Surroundings, Trainer};

pub struct Batch {
    pub read: Read,
    pub record: Record,
    pub began: Time,
    /// Its size, as a multiple of the usual.
    pub scale: f64,
    pub is_empty: bool,
    pub is_snapshot: bool,
    pub has_unknown_node: bool,
    /// Which step of fetching is under way: the number of a hop, or the number of hops while rows are
    /// fetched. `None` while the read is doing anything else, such as locating its seeds.
    pub step: Option<usize>,
    pub work: Work,
    pub calls: Vec<Open>,
    pub starved: Time,
}

pub struct Open {
    id: u32,
    server: ServerId,
    life: u8,
    /// Whether the call reuses an idle connection, on which nothing has arrived since. If such a
    /// connection breaks, it may have been dead already, which says nothing about the server now.
    may_be_stale: bool,
}

impl Batch {
    /// Begins the next round after one has ended with `outcome`. Returns the nanoseconds of CPU time
    /// that the trainer spends between the two. If the read is over, its result is returned as the
    /// `Err`.
    pub fn go_on(
        &mut self,
        mut outcome: Result<(), Stop>,
        trainer: &mut Trainer,
        world: &mut Surroundings,
    ) -> Result<f64, Result<(), Error>> {
        let (shape, now) = (&world.scenario.batch, world.clock.instant(world.clock.now));
        if outcome.is_ok() {
            self.record.end_round();
        }
        let labelled =
            self.step.and_then(|step| shape.hops.get(step)).map_or(0, |hop| hop.0 * hop.1);
        let next_step = self.step.map(|step| step + 1);
        self.step = next_step.filter(|&step| outcome.is_ok() && step <= shape.hops.len());
        let small = Work { chunk_nodes: 4096, node_bytes: 8, ..Work::default() };
        while self.step.is_none() {
            let cx = &mut Context { now, map: &trainer.map, health: &mut trainer.health };
            match self.read.advance(std::mem::replace(&mut outcome, Ok(())), cx) {
                Next::Locate { or_newer } => {
                    let seeds = if self.is_empty { 0 } else { shape.seeds };
                    self.begin_round(seeds, Work { or_newer, ..small }, trainer, world);
                    return Ok(0.0);
                }
                Next::Ask { or_newer } => {
                    self.record.begin_round(&[]);
                    self.work = Work { or_newer, ..small };
                    return Ok(0.0);
                }
                Next::Fetch => {
                    // Imitate a loader, which sometimes asks for a slightly older epoch so that its
                    // batches' epochs stay in order.
                    if shape.mixed && !self.is_snapshot && world.random.u8(..8) == 0 {
                        self.read.prefer(Epoch(self.read.epoch().0 - world.random.u64(..3)), now);
                    }
                    self.record.begin_fetch();
                    self.step = (!self.is_empty).then_some(0);
                }
                Next::Finish(result) => return Err(result),
            }
        }
        let (nodes, work) = match self.step.and_then(|step| shape.hops.get(step)) {
            Some(&(nodes, edges)) => {
                (nodes, Work { node_bytes: shape.edge_bytes * edges, node_edges: edges, ..small })
            }
            None => {
                let (node_bytes, chunk_nodes) = (shape.row_bytes, (56 << 10) / shape.row_bytes);
                (shape.rows, Work { node_bytes, chunk_nodes, is_rows: true, ..small })
            }
        };
        self.begin_round(nodes, work, trainer, world);
        Ok(labelled as f64 * self.scale * world.scenario.machines.edge_ns)
    }

    fn begin_round(
        &mut self,
        nodes: usize,
        work: Work,
        trainer: &Trainer,
        world: &mut Surroundings,
    ) {
        let Surroundings { scenario, random, shares, .. } = world;
        let home_share = if self.step.is_some() { scenario.batch.home_share } else { 0.0 };
        let mut sizes: Vec<_> = (0..shares.len())
            .map(|at| {
                let share =
                    shares[at] * (1.0 - home_share) + home_share * f64::from(at == trainer.home);
                let mean = share * nodes as f64 * self.scale;
                // The random term gives the size about the variance that it would have if each node
                // chose its partition independently.
                (mean + mean.sqrt() * 3.5 * (random.f64() - 0.5) + random.f64()) as usize
            })
            .collect();
        if nodes > 0 && sizes.iter().all(|&size| size == 0) {
            sizes[trainer.home] = 1;
        }
        let unknown_in = sizes
            .iter()
            .position(|&size| size > 0 && self.has_unknown_node && self.step == Some(0));
        self.work = Work { unknown_in: unknown_in.map(|at| PartitionId(at as u32)), ..work };
        self.record.begin_round(&sizes);
        let Work { chunk_nodes, node_bytes, node_edges, is_rows, .. } = work;
        let node_cost = node_bytes.max(Step::NEIGHBOR_COST * node_edges);
        let step = Step { sizes, chunk_nodes, node_bytes, node_cost, confirm: is_rows };
        self.read.begin(step, world.clock.instant(world.clock.now));
    }

    pub fn send(
        &mut self,
        reader: u32,
        server: ServerId,
        asks: Vec<Ask>,
        trainer: &mut Trainer,
        world: &mut Surroundings,
    ) {
        let connections = &mut trainer.connections[server.0 as usize];
        let is_new_connection = connections.idle == 0;
        connections.idle = connections.idle.saturating_sub(1);
        let life =
            if is_new_connection { world.servers.get(server).life } else { connections.life };
        let (epoch, map_version, work) = (self.read.epoch(), trainer.map.version, self.work);
        if self.step.is_some() {
            self.record.fetching_at(epoch);
        }
        let age = Duration::from_nanos(world.clock.now - self.began);
        let (host, urgency) =
            (trainer.host, Urgency { age, pace: trainer.health.pace(), priority: None });
        let request = Request {
            reader,
            server,
            host,
            urgency,
            life,
            is_new_connection,
            epoch,
            map_version,
            work,
            asks,
        };
        let id = world.calls.send(request, &mut world.clock);
        self.calls.push(Open { id, server, life, may_be_stale: !is_new_connection });
        self.starved = 0;
        world.tally.calls += 1;
        if is_new_connection {
            trainer.compute(world.scenario.machines.handshake_ns, world);
        }
    }

    pub fn close(
        &mut self,
        server: ServerId,
        keep: bool,
        trainer: &mut Trainer,
        world: &mut Surroundings,
    ) {
        let at = self.calls.iter().position(|call| call.server == server);
        let call =
            self.calls.swap_remove(at.expect("the scheduler speaks only of calls in flight"));
        world.calls.close(call.id, &mut world.servers);
        let connections = &mut trainer.connections[server.0 as usize];
        connections.leased -= 1;
        if keep && connections.idle + connections.leased < CONNECTIONS_PER_SERVER {
            (connections.idle, connections.life) = (connections.idle + 1, call.life);
        }
    }

    /// Passes a slice of a call's answer to the scheduler, and returns the nanoseconds of CPU time that
    /// reading it takes.
    pub fn read_slice(
        &mut self,
        id: u32,
        slice: Slice,
        trainer: &mut Trainer,
        world: &mut Surroundings,
    ) -> f64 {
        let Some(call) = self.calls.iter_mut().find(|call| call.id == id) else { return 0.0 };
        let (server, was_stale) = (call.server, std::mem::take(&mut call.may_be_stale));
        let (machines, now) = (world.scenario.machines, world.clock.instant(world.clock.now));
        let mut work_ns = slice.bytes as f64 * machines.byte_ns;
        world.calls.consumed(id, &mut world.clock);
        self.read.round().heard(server, slice.bytes);
        for frame in slice.frames {
            let (round, record) = (self.read.round(), &mut self.record);
            let cx = &mut Context { now, map: &trainer.map, health: &mut trainer.health };
            let understood = match frame {
                Frame::Map(map) => {
                    if map.version > trainer.map.version {
                        trainer.map = map;
                    }
                    Ok(())
                }
                Frame::Chunks(partition, count) => (0..count).try_for_each(|_| {
                    round.chunk(server, partition, |nodes| {
                        world.tally.used_bytes += (nodes.len() * self.work.node_bytes) as u64;
                        record.took(partition, nodes);
                        Ok(())
                    })
                }),
                Frame::Refused(partition, why) => round.refused(server, partition, why, cx),
                Frame::Done(report) => {
                    record.heard(&report);
                    work_ns += machines.call_ns;
                    let understood = round.finished(server, &report, cx);
                    self.close(server, true, trainer, world);
                    understood
                }
                Frame::Broken => {
                    round.failed(server, (!was_stale).then_some("it was killed"), cx);
                    self.close(server, false, trainer, world);
                    Ok(())
                }
            };
            understood.expect("modelled servers keep to the protocol");
        }
        work_ns
    }
}
