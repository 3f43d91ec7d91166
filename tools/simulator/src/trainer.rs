//! A simulated trainer. Its batches in flight share its cores, its connections and what it has learnt
//! about the servers.

use std::rc::Rc;

use shoal_protocol::{ClusterMap, ServerId};
use shoal_scheduler::{Health, Location, Pacing};
use shoal_types::Epoch;

use crate::barrier::Barrier;
use crate::calls::Calls;
use crate::clock::{Clock, Time};
use crate::faults::Schedule;
use crate::giver::Giver;
use crate::outcome::Tally;
use crate::scenario::{Layout, Scenario};
use crate::servers::{Servers, User, speed};

/// The connections that a trainer keeps to each server, which is the same number as in the real client.
pub const CONNECTIONS_PER_SERVER: u8 = 3;

/// Everything outside a trainer that it can touch.
pub struct Surroundings<'a> {
    pub scenario: &'a Scenario,
    pub clock: Clock,
    pub servers: Servers,
    pub calls: Calls,
    pub schedule: Schedule,
    pub random: fastrand::Rng,
    /// Each partition's share of a batch's nodes.
    pub shares: Vec<f64>,
    pub tally: Tally,
    pub barrier: Barrier,
    pub giver: Giver,
}

pub struct Trainer {
    pub number: usize,
    /// The server on its host, if there is one.
    pub host: Option<ServerId>,
    pub speed: f64,
    /// When each core is next free.
    pub cores: Vec<Time>,
    pub health: Health,
    pub pacing: Pacing,
    pub map: Rc<ClusterMap>,
    pub connections: Vec<Connections>,
    pub seen: Epoch,
    pub home: usize,
    /// When its next batch is due, if batches come at a fixed rate.
    pub next_due: Time,
    /// How many batches its threads have taken on.
    pub turns: usize,
}

/// A trainer's connections to one server.
#[derive(Clone, Copy)]
pub struct Connections {
    pub idle: u8,
    pub leased: u8,
    /// How often the server had been killed when the idle connections were made.
    pub life: u8,
}

impl Trainer {
    pub fn new(number: usize, world: &mut Surroundings) -> Self {
        let scenario = world.scenario;
        let period = scenario.batches_per_s.map_or(0.0, |rate| scenario.trainers as f64 / rate);
        let host = (scenario.layout != Layout::Apart)
            .then_some(ServerId((number % scenario.servers) as u32));
        let mut health = Health::default();
        host.inspect(|&host| health.locate(host, Location::Local));
        Self {
            number,
            host,
            speed: host.map_or_else(
                || speed(scenario, &mut world.random),
                |host| world.servers.each[host.0 as usize].speed,
            ),
            cores: vec![0; scenario.machines.trainer_cores],
            health,
            pacing: Pacing::default(),
            map: Rc::clone(&world.servers.map),
            connections: vec![Connections { idle: 1, leased: 0, life: 0 }; scenario.servers],
            seen: Epoch::IMPORT,
            home: number % scenario.partitions,
            next_due: (world.random.f64() * period * 1e9) as Time,
            turns: 0,
        }
    }

    /// Queues this much work for a core, and says when it ends.
    pub fn compute(&mut self, ns: f64, world: &mut Surroundings) -> Time {
        let (now, host) = (world.clock.now, self.host.map(|it| world.servers.get(it)));
        let speed = host.as_ref().map_or(self.speed, |it| it.speed_for(User::Trainer, now));
        let core = self.cores.iter_mut().min().expect("a trainer has a core");
        *core = now.max(*core) + (ns / speed) as Time;
        host.and_then(|it| it.shared.as_mut()).into_iter().for_each(|it| it.occupy(*core, now));
        *core
    }
}
