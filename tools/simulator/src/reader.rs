//! A simulated thread of a trainer, which reads one batch at a time. It drives the scheduler just as
//! the real client does.

use std::time::Duration;

use shoal_balance::Report;
use shoal_protocol::{Error, ServerId};
use shoal_scheduler::{Action, Context, Ended, Entry, Limits, Read, Wanted};
use shoal_types::Epoch;

use crate::batch::Batch;
use crate::calls::{Slice, Work};
use crate::clock::{Clock, Event, MILLISECOND, SECOND, Time};
use crate::judge::Record;
use crate::outcome::Tally;
use crate::servers::{epoch_at, replaced_at};
use crate::trainer::{CONNECTIONS_PER_SERVER, Surroundings, Trainer};

/// A trainer's other batches wait for its first for this long, in the scenarios of shared cores.
const RAMP_WAIT: Time = 2 * SECOND;
/// The client aims to end a read this long before its timeout.
const MARGIN: Time = 100 * MILLISECOND;
/// A read that finds all connections to a server in use tries again at intervals of the first duration.
/// Once it has waited for the second, it opens an extra connection.
const LEASE_WAITS: (Time, Time) = (MILLISECOND, 250 * MILLISECOND);

#[derive(Default)]
pub struct Reader {
    pub id: u32,
    batch: Option<Batch>,
    /// Slices that have come and have not been read.
    inbox: Vec<(u32, Slice)>,
    /// When the thread is next to run. Wake-ups that were scheduled for any other time are out of date,
    /// and are ignored.
    wakes_at: Time,
    /// If the thread is waiting for servers: when it began to, and when its wait times out.
    waiting: Option<(Time, Time)>,
    due: Time,
    /// The number of its batch among the trainer's.
    turn: usize,
    is_at_barrier: bool,
    /// If its batch has asked for a turn: whether it had to wait, and whether it asked as a straggler.
    ticket: Option<(Entry, bool)>,
}

impl Reader {
    pub fn new(id: u32) -> Self {
        Self { id, ..Self::default() }
    }

    pub fn receive(&mut self, call: u32, slice: Slice, clock: &mut Clock) {
        self.inbox.push((call, slice));
        if self.waiting.is_some() && self.wakes_at > clock.now {
            self.sleep_until(clock.now, clock);
        }
    }

    /// Runs the thread until it has to wait for servers or for a core.
    pub fn wake(&mut self, trainer: &mut Trainer, world: &mut Surroundings) {
        let now = world.clock.now;
        if now != self.wakes_at {
            return;
        }
        self.wakes_at = Time::MAX;
        let Some(batch) = &mut self.batch else { return self.ask_for_turn(trainer, world) };
        let mut work_ns = 0.0;
        if let Some((since, until)) = self.waiting.take() {
            batch.read.round().waited(Duration::from_nanos(now.min(until) - since));
            for (call, slice) in self.inbox.drain(..) {
                work_ns += batch.read_slice(call, slice, trainer, world);
            }
        }
        let mut lacks_connection = false;
        while work_ns == 0.0 {
            let insists = batch.starved > LEASE_WAITS.1;
            let mut take = |server: ServerId| {
                let connections = &mut trainer.connections[server.0 as usize];
                let is_free = insists || connections.leased < CONNECTIONS_PER_SERVER;
                connections.leased += u8::from(is_free);
                lacks_connection |= !is_free;
                is_free
            };
            let (map, health) = (&*trainer.map, &mut trainer.health);
            let cx = &mut Context { now: world.clock.instant(now), map, health };
            match batch.read.round().poll(cx, &mut take) {
                Action::Send { server, asks, is_hedge } => {
                    batch.send(self.id, server, asks, trainer, world);
                    world.tally.hedges += u64::from(is_hedge);
                }
                Action::Cancel(server) => batch.close(server, false, trainer, world),
                Action::Wait(timeout) => {
                    let mut timeout = timeout.as_nanos() as Time;
                    if lacks_connection {
                        timeout = timeout.min(LEASE_WAITS.0);
                        batch.starved += timeout;
                    }
                    // Wait for at least a microsecond, as a real thread would. Otherwise simulated time
                    // might never advance.
                    let until = now + timeout.max(1000);
                    self.waiting = Some((now, until));
                    return self.sleep_until(
                        if self.inbox.is_empty() { until } else { now },
                        &mut world.clock,
                    );
                }
                Action::Finish(outcome) => {
                    self.inbox.clear();
                    match batch.go_on(outcome, trainer, world) {
                        Ok(ns) => work_ns += ns,
                        Err(outcome) => return self.end(outcome, trainer, world),
                    }
                }
            }
        }
        let computed = trainer.compute(work_ns, world);
        self.sleep_until(computed, &mut world.clock);
    }

    fn sleep_until(&mut self, at: Time, clock: &mut Clock) {
        self.wakes_at = at;
        clock.schedule(at, Event::Wake(self.id));
    }

    /// Waits until the trainer's next batch is due, if the run has one.
    pub fn take_turn(&mut self, trainer: &mut Trainer, world: &mut Surroundings) {
        (self.turn, self.is_at_barrier) = (trainer.turns, true);
        trainer.turns += 1;
        self.pass_barrier(trainer, world);
    }

    /// Lets this thread's next batch begin when it is due, unless the barrier still holds it back.
    pub fn pass_barrier(&mut self, trainer: &mut Trainer, world: &mut Surroundings) {
        let (scenario, now) = (world.scenario, world.clock.now);
        let is_ahead = scenario.barrier && self.turn >= world.barrier.met + scenario.in_flight;
        if !self.is_at_barrier || is_ahead {
            return;
        }
        self.is_at_barrier = false;
        self.due = match scenario.batches_per_s {
            None if scenario.machines.sharing.is_some() && self.turn > 0 => now.max(RAMP_WAIT),
            None => now,
            Some(rate) => {
                let period = (scenario.trainers as f64 / rate * 1e9) as Time;
                let due = trainer.next_due;
                trainer.next_due += period;
                due
            }
        };
        if self.due.max(now) < scenario.duration {
            self.sleep_until(self.due.max(now), &mut world.clock);
        }
    }

    /// Begins the batch that is due, unless it must wait in the giver's queue.
    fn ask_for_turn(&mut self, trainer: &mut Trainer, world: &mut Surroundings) {
        let now = world.clock.instant(world.clock.now);
        if world.scenario.takes_turns && trainer.pacing.needs_turn(now) {
            let is_straggler = trainer.pacing.is_straggler;
            let is_given = world.giver.ask(self.id, is_straggler);
            self.ticket =
                Some((if is_given { Entry::AtOnce } else { Entry::Queued }, is_straggler));
            if !is_given {
                return;
            }
        }
        self.begin(trainer, world);
    }

    /// Tells the trainer's pacing and the giver how a batch went.
    fn give_verdict(
        &mut self,
        (took, is_delivered): (Time, bool),
        trainer: &mut Trainer,
        world: &mut Surroundings,
    ) {
        let (ticket, now) = (self.ticket.take(), world.clock.instant(world.clock.now));
        let [took, timeout] = [took, world.scenario.timeout].map(Duration::from_nanos);
        let (shape, entry) = (0, ticket.map_or(Entry::WithoutTurn, |it| it.0));
        let verdict = match is_delivered {
            true => Some(trainer.pacing.delivered(shape, took, timeout, entry, now)),
            false => trainer.pacing.failed(took),
        };
        if let Some((_, is_straggler)) = ticket {
            let ended = verdict.map(|verdict| Ended { verdict, shape, took, timeout });
            world.giver.end(is_straggler, ended, &mut world.clock);
        }
    }

    pub fn begin(&mut self, trainer: &mut Trainer, world: &mut Surroundings) {
        let (timeout, usual_size) = (world.scenario.timeout, world.scenario.batch.seeds as f64);
        let size = world.barrier.size(self.turn, trainer.number);
        let (now, partitions) = (world.clock.now, world.scenario.partitions);
        let mut sometimes = || world.scenario.batch.mixed && world.random.u8(..8) == 0;
        let (is_empty, has_unknown_node) = (sometimes(), sometimes());
        // Imitate a trainer that has just had a write acknowledged, and so must read the newest epoch.
        if sometimes() {
            trainer.seen = epoch_at(now);
        }
        let is_snapshot = sometimes() && trainer.seen > Epoch::IMPORT;
        let wanted = if is_snapshot { Wanted::Exactly } else { Wanted::Newest }(trainer.seen);
        let deadline = world.clock.instant(now + timeout - MARGIN);
        let limits = Limits { deadline, timeout: Duration::from_nanos(timeout), hedging: true };
        let mut batch = Batch {
            read: Read::new(
                partitions,
                wanted,
                limits,
                world.random.u64(..),
                world.clock.instant(now),
            ),
            record: Record::new(wanted, partitions),
            began: now,
            scale: size.map_or(1.0, |size| f64::from(size) / usual_size),
            is_empty,
            is_snapshot,
            has_unknown_node,
            step: None,
            work: Work::default(),
            calls: Vec::new(),
            starved: 0,
        };
        batch.go_on(Ok(()), trainer, world).expect("a read begins by locating");
        self.batch = Some(batch);
        self.sleep_until(now, &mut world.clock);
    }

    fn end(&mut self, result: Result<(), Error>, trainer: &mut Trainer, world: &mut Surroundings) {
        let Batch { read, mut record, began, scale, is_snapshot, .. } =
            self.batch.take().expect("it ends once");
        self.give_verdict((world.clock.now - began, result.is_ok()), trainer, world);
        let timeout = world.scenario.timeout;
        let (now, epoch, Tally { outcome, waits, queued, batches, moved, .. }) =
            (world.clock.now, read.epoch(), &mut world.tally);
        outcome.reads += 1;
        let lag = read.lag().at(world.clock.instant(now));
        let violation = match result {
            _ if now > began + timeout => Some("it ended after its deadline".to_owned()),
            Ok(()) => {
                trainer.seen = trainer.seen.max(epoch);
                if (world.scenario.warm_up..world.scenario.duration).contains(&now) {
                    waits.push(now - self.due);
                    queued.push(began - self.due);
                    *batches.entry(trainer.number).or_default() += scale;
                    *moved += (1.0 - scale).max(0.0);
                }
                let nodes = (world.scenario.batch.rows as f64 * scale) as usize;
                trainer.health.delivered(nodes, Duration::from_nanos(now - began));
                record.flaw(epoch, Some(lag), &trainer.map, now)
            }
            Err(Error::UnknownNode { .. }) => record.flaw(epoch, None, &trainer.map, now),
            Err(Error::EpochExpired(_)) if is_snapshot && replaced_at(epoch) + timeout < now => {
                None
            }
            Err(error) => {
                outcome.failed += 1;
                (!world.schedule.had_outage(began, now))
                    .then(|| format!("it failed in fetch {}: {error}", record.fetches))
            }
        };
        let describe = |what| {
            format!("a read from {} to {} ms: {what}", began / MILLISECOND, now / MILLISECOND)
        };
        outcome.violations.extend(violation.map(describe));
        let report = Report {
            seeds: (world.scenario.batch.seeds as f64 * scale).round() as u32,
            fetch_s: Duration::from_nanos(now - self.due).as_secs_f64(),
            train_s_per_seed: 0.0,
        };
        if world.scenario.barrier && world.barrier.arrive(self.turn, trainer.number, report) {
            world.clock.schedule(now + world.scenario.machines.round_trip, Event::Met);
        }
        self.take_turn(trainer, world);
    }
}
