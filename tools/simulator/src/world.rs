//! One run, from its first event to its figures.

use shoal_protocol::ServerId;

use crate::barrier::Barrier;
use crate::calls::Calls;
use crate::clock::{Clock, Event, MILLISECOND, SECOND};
use crate::faults::Schedule;
use crate::outcome::{Outcome, Tally};
use crate::reader::Reader;
use crate::scenario::Scenario;
use crate::servers::Servers;
use crate::trainer::{Surroundings, Trainer};

/// Each partition's share of a batch's nodes differs from the mean by up to this fraction.
const PARTITION_SKEW: f64 = 0.1;

/// Runs a scenario. The same seed gives the same outcome.
pub fn run(scenario: &Scenario, seed: u64) -> Outcome {
    let mut random = fastrand::Rng::with_seed(seed);
    let weights: Vec<_> = (0..scenario.partitions)
        .map(|_| 1.0 + PARTITION_SKEW * (2.0 * random.f64() - 1.0))
        .collect();
    let total: f64 = weights.iter().sum();
    let mut world = Surroundings {
        scenario,
        clock: Clock::new(),
        servers: Servers::new(scenario, &mut random),
        calls: Calls::new(scenario),
        schedule: Schedule::new(scenario, &mut random),
        shares: weights.iter().map(|weight| weight / total).collect(),
        tally: Tally::default(),
        barrier: Barrier::default(),
        random,
    };
    for (number, fault) in (0..).zip(&world.schedule.faults) {
        world.clock.schedule(fault.at, Event::Fault(number));
    }
    world.clock.schedule(scenario.warm_up, Event::BeginMeasuring);
    world.clock.schedule(scenario.duration, Event::EndMeasuring);
    let mut trainers: Vec<_> =
        (0..scenario.trainers).map(|at| Trainer::new(at, &mut world)).collect();
    let mut readers: Vec<_> =
        (0..(trainers.len() * scenario.in_flight) as u32).map(Reader::new).collect();
    for (at, reader) in readers.iter_mut().enumerate() {
        reader.take_turn(&mut trainers[at / scenario.in_flight], &mut world);
    }

    while let Some(event) = world.clock.advance() {
        let Surroundings { clock, servers, calls, schedule, random, tally, .. } = &mut world;
        match event {
            Event::Serve(call) => calls.serve(call, servers, clock),
            Event::Reach { call, host, bytes } => {
                calls.reach(call, ServerId(host), bytes, servers, clock)
            }
            Event::Deliver(call) => {
                if let Some((reader, slice)) = calls.deliver(call, servers, clock) {
                    readers[reader as usize].receive(call, slice, clock);
                }
            }
            Event::Wake(at) => {
                let at = at as usize;
                readers[at].wake(&mut trainers[at / scenario.in_flight], &mut world);
            }
            Event::Met => {
                for (at, reader) in readers.iter_mut().enumerate() {
                    reader.pass_barrier(&mut trainers[at / scenario.in_flight], &mut world);
                }
            }
            Event::Fault(number) => {
                if let Some(killed) = schedule.inflict(number as usize, servers, random) {
                    calls.reset(killed, clock);
                }
            }
            Event::BeginMeasuring => {
                *tally = Tally { outcome: std::mem::take(&mut tally.outcome), ..Tally::default() };
                servers.each.iter_mut().for_each(|server| server.sent_bytes = 0);
            }
            Event::EndMeasuring => measure(scenario, servers, tally),
        }
    }
    Outcome { faults: world.schedule.inflicted, ..world.tally.outcome }
}

fn measure(scenario: &Scenario, servers: &Servers, tally: &mut Tally) {
    let Tally { outcome, waits, batches, used_bytes, calls, hedges } = tally;
    let slowest = (0..scenario.trainers).map(|it| batches.get(&it).copied().unwrap_or(0)).min();
    let seconds = (scenario.duration - scenario.warm_up) as f64 / SECOND as f64;
    waits.sort_unstable();
    let percentile = |percent: usize| {
        let wait = waits.get(waits.len().saturating_sub(1) * percent / 100);
        wait.map_or(0.0, |&wait| wait as f64 / MILLISECOND as f64)
    };
    let sent = || servers.each.iter().map(|server| server.sent_bytes as f64);
    let speeds: f64 = servers.each.iter().map(|server| server.speed).sum();
    let (batches, used) = (waits.len() as f64, *used_bytes as f64);
    *outcome = Outcome {
        batches_per_s: batches / seconds,
        slowest_per_s: slowest.unwrap_or(0) as f64 / seconds,
        p50_ms: percentile(50),
        p99_ms: percentile(99),
        worst_ms: percentile(100),
        busiest_over_mean: sent().fold(0.0, f64::max) * sent().count() as f64 / sent().sum::<f64>(),
        link_use: used / (speeds * scenario.machines.link_bytes_per_s * seconds),
        sent_over_used: sent().sum::<f64>() / used,
        calls: *calls as f64 / batches,
        hedges: *hedges as f64 / batches,
        ..std::mem::take(outcome)
    };
}
