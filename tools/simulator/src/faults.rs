//! The faults of a run: when they come, and what they do to a server.

use shoal_protocol::ServerId;
use shoal_types::PartitionId;

use crate::clock::{MILLISECOND, SECOND, Time, from_seconds};
use crate::scenario::{Faults, Scenario};
use crate::servers::{Servers, ZONES, epoch_at};

/// A restarted server's replicas serve again after this long.
const RECOVERY: Time = 300 * MILLISECOND;
/// A server counts as faulty for this long after it has recovered. In a run that keeps every majority,
/// no server that shares a partition with it may fail before then.
const REST: Time = 500 * MILLISECOND;

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    /// The process is frozen.
    Pause,
    /// Trainers cannot reach it, though the catalog can.
    Cut,
    /// Trainers can reach it, though the catalog cannot.
    Isolate,
    Kill,
    Slow,
    /// One of its replicas moves to another server.
    Move,
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub at: Time,
    lasts: Time,
    kind: Kind,
    server: ServerId,
}

/// The faults that a run is to have, and which of them have happened.
pub struct Schedule {
    pub faults: Vec<Fault>,
    keeps_majorities: bool,
    /// For each server, when it stops counting as faulty after its last fault.
    well_from: Vec<Time>,
    /// The stretches of time in which some partition may have had no majority.
    outages: Vec<(Time, Time)>,
    pub inflicted: u64,
}

impl Schedule {
    pub fn new(scenario: &Scenario, random: &mut fastrand::Rng) -> Self {
        let on_first = |at, lasts, kind| Fault { at, lasts, kind, server: ServerId(0) };
        let for_ever = 2 * scenario.duration + 10 * SECOND;
        let on_zone = |at, kind| {
            let zone = (0..scenario.servers as u32).step_by(ZONES).map(ServerId);
            zone.map(|server| Fault { at, lasts: for_ever, kind, server }).collect()
        };
        let faults = match scenario.faults {
            Faults::None => Vec::new(),
            Faults::Pauses => (0..scenario.duration / SECOND)
                .map(|second| on_first(second * SECOND, 200 * MILLISECOND, Kind::Pause))
                .collect(),
            Faults::Slow => vec![on_first(0, for_ever, Kind::Slow)],
            Faults::Cut => vec![on_first(scenario.warm_up, for_ever, Kind::Cut)],
            Faults::Isolated => vec![on_first(scenario.warm_up, for_ever, Kind::Isolate)],
            Faults::ZoneKilled => on_zone(scenario.warm_up / 2, Kind::Kill),
            Faults::ZonePaused => on_zone(scenario.warm_up, Kind::Pause),
            Faults::Stall(lasts) => {
                let (at, kind) = (scenario.warm_up - lasts, Kind::Pause);
                let servers = (0..scenario.servers as u32).map(ServerId);
                servers.map(|server| Fault { at, lasts, kind, server }).collect()
            }
            Faults::Survivable(rate) | Faults::Harsh(rate) => {
                let count = (rate * scenario.duration as f64 / SECOND as f64) as usize;
                (0..count).map(|_| any_fault(scenario, random)).collect()
            }
        };
        Self {
            faults,
            keeps_majorities: matches!(scenario.faults, Faults::Survivable(_)),
            well_from: vec![0; scenario.servers],
            outages: Vec::new(),
            inflicted: 0,
        }
    }

    /// Whether some partition may have had no majority at any time between these two.
    pub fn had_outage(&self, from: Time, until: Time) -> bool {
        self.outages.iter().any(|outage| outage.0 <= until && from <= outage.1)
    }

    /// Begins a fault. It is skipped if its server is still in another fault, or if the run must keep
    /// every majority and a server that shares a partition is faulty. Returns the server if it was
    /// killed.
    pub fn inflict(
        &mut self,
        number: usize,
        servers: &mut Servers,
        random: &mut fastrand::Rng,
    ) -> Option<ServerId> {
        let Fault { at, lasts, kind, server: id } = self.faults[number];
        let partitions = &servers.each[id.0 as usize].partitions;
        let moved = match kind {
            Kind::Move => Some(self.choose_move(id, at, servers, random)?),
            _ => None,
        };
        // Any number of readers may fail without taking a majority away.
        let voters = partitions.iter().map(|&partition| servers.map.replicas(partition));
        let peers = voters.filter(|voters| voters.contains(&id)).flatten();
        let peers_well_from =
            peers.filter(|&&peer| peer != id).map(|peer| self.well_from[peer.0 as usize]).max();
        let peers_well_from = peers_well_from.unwrap_or(0);
        if at < self.well_from[id.0 as usize] || (self.keeps_majorities && at < peers_well_from) {
            return None;
        }
        let until = at + lasts;
        let well_from = until + RECOVERY + REST;
        if at < peers_well_from {
            self.outages.push((at, well_from.min(peers_well_from)));
        }
        self.well_from[id.0 as usize] = well_from;
        self.inflicted += 1;
        let server = servers.get(id);
        match kind {
            Kind::Pause => {
                (server.silent_until, server.isolated) = (until, (at, until + server.apply_delay))
            }
            Kind::Cut => server.silent_until = until,
            Kind::Isolate => server.isolated = (at, until),
            Kind::Slow => server.slow_until = until,
            Kind::Kill => {
                (server.down_until, server.recovering_until) = (until, until + RECOVERY);
                (server.life, server.start_epoch) = (server.life + 1, epoch_at(until));
                return Some(id);
            }
            Kind::Move => {
                let (partition, to) = moved?;
                servers.move_replica(partition, id, to, at);
            }
        }
        None
    }

    /// One of a server's partitions, and a server that is well and does not hold it.
    fn choose_move(
        &self,
        from: ServerId,
        now: Time,
        servers: &Servers,
        random: &mut fastrand::Rng,
    ) -> Option<(PartitionId, ServerId)> {
        let &partition = random.choice(&servers.each[from.0 as usize].partitions)?;
        let to = ServerId(random.u32(..servers.each.len() as u32));
        let is_fit = now >= self.well_from[to.0 as usize];
        let votes = servers.map.replicas(partition).contains(&from);
        (is_fit && votes && servers.map.answerers(partition).all(|it| it != to))
            .then_some((partition, to))
    }
}

fn any_fault(scenario: &Scenario, random: &mut fastrand::Rng) -> Fault {
    let kinds = [Kind::Pause, Kind::Cut, Kind::Isolate, Kind::Kill, Kind::Slow, Kind::Move];
    let kind = kinds[random.usize(..kinds.len())];
    // From 20 ms to 10 s, uniform on a logarithmic scale.
    let lasts = from_seconds(0.02 * 500f64.powf(random.f64()));
    Fault {
        at: random.u64(..scenario.duration),
        lasts: if matches!(kind, Kind::Move) { 0 } else { lasts },
        kind,
        server: ServerId(random.u32(..scenario.servers as u32)),
    }
}
