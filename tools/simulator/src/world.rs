//! One run, from its first event to its figures.

use shoal_protocol::ServerId;

use crate::barrier::Barrier;
use crate::calls::Calls;
use crate::clock::{Clock, Event, MILLISECOND, SECOND};
use crate::cores::{STEAL_EVERY, VERY_SLOW_EVERY};
use crate::faults::Schedule;
use crate::giver::Giver;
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
        barrier: Barrier::new(scenario),
        giver: Giver::new(scenario.servers),
        random,
    };
    for (number, fault) in (0..).zip(&world.schedule.faults) {
        world.clock.schedule(fault.at, Event::Fault(number));
    }
    world.clock.schedule(scenario.warm_up, Event::BeginMeasuring);
    world.clock.schedule(scenario.duration, Event::EndMeasuring);
    // The hypervisor has its own random numbers, so that it does the same whatever the trainers do.
    let mut hypervisor = fastrand::Rng::with_seed(!seed);
    if scenario.machines.sharing.is_some() {
        world.clock.schedule(STEAL_EVERY, Event::Steal);
    }
    let mut trainers: Vec<_> =
        (0..scenario.trainers).map(|at| Trainer::new(at, &mut world)).collect();
    let mut readers: Vec<_> =
        (0..(trainers.len() * scenario.in_flight) as u32).map(Reader::new).collect();
    for (at, reader) in readers.iter_mut().enumerate() {
        reader.take_turn(&mut trainers[at / scenario.in_flight], &mut world);
    }

    while let Some(event) = world.clock.advance() {
        let Surroundings { clock, servers, calls, schedule, random, tally, barrier, giver, .. } =
            &mut world;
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
            Event::Turn(at) => {
                let at = at as usize;
                readers[at].begin(&mut trainers[at / scenario.in_flight], &mut world);
            }
            Event::Steal => {
                if shoal_scheduler::knob!("TRACE", 0.0) > 1.0 && clock.now % SECOND == 0 { eprintln!("t{} {:?} reads {} failed {}", clock.now / SECOND, giver.show(), tally.outcome.reads, tally.outcome.failed); }
                let hosts = servers.each.iter_mut().filter_map(|it| it.shared.as_mut());
                hosts.for_each(|cores| cores.drift(&mut hypervisor));
                if clock.now < scenario.duration {
                    clock.schedule(clock.now + STEAL_EVERY, Event::Steal);
                }
            }
            Event::Met => {
                tally.meetings.push((clock.now, barrier.met));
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
    let Tally { outcome, waits, queued, batches, meetings, moved, used_bytes, calls, hedges } = tally;
    let each = (0..scenario.trainers).map(|it| batches.get(&it).copied().unwrap_or(0.0));
    let (batches, slowest) = (each.clone().sum::<f64>(), each.fold(f64::INFINITY, f64::min));
    let seconds = (scenario.duration - scenario.warm_up) as f64 / SECOND as f64;
    waits.sort_unstable();
    let percentile = |percent: usize| {
        let wait = waits.get(waits.len().saturating_sub(1) * percent / 100);
        wait.map_or(0.0, |&wait| wait as f64 / MILLISECOND as f64)
    };
    let sent = || servers.each.iter().map(|server| server.sent_bytes as f64);
    let speeds: f64 = servers.each.iter().map(|server| server.speed).sum();
    let (mean_sent, used) = (sent().sum::<f64>() / sent().count() as f64, *used_bytes as f64);
    let milliseconds = |time: u64| time as f64 / MILLISECOND as f64;
    *outcome = Outcome {
        batches_per_s: batches / seconds,
        stepped_per_s: meetings.first().zip(meetings.last()).map_or(0.0, |(first, last)| {
            let batches = (last.1 - first.1) * scenario.trainers;
            batches as f64 * SECOND as f64 / (last.0 - first.0).max(1) as f64
        }),
        slowest_per_s: slowest / seconds,
        p50_ms: percentile(50),
        p99_ms: percentile(99),
        worst_ms: percentile(100),
        queued_ms: milliseconds(queued.iter().sum()) / queued.len().max(1) as f64,
        worst_queued_ms: milliseconds(queued.iter().copied().max().unwrap_or(0)),
        moved: *moved / batches,
        slow_over_mean: sent().nth(VERY_SLOW_EVERY).unwrap_or(0.0) / mean_sent,
        busiest_over_mean: sent().fold(0.0, f64::max) / mean_sent,
        link_use: used / (speeds * scenario.machines.link_bytes_per_s * seconds),
        sent_over_used: sent().sum::<f64>() / used,
        calls: *calls as f64 / batches,
        hedges: *hedges as f64 / batches,
        ..std::mem::take(outcome)
    };
}
