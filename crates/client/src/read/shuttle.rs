//! Lets the small reads of a process share their calls.
//!
//! A small read's calls cost far more than its nodes. So only a few are under way at a time, each on a *shuttle*. Reads
//! that find no shuttle free wait, and the first of them then *drives* the next, with the others as its *riders*. The driver
//! samples for all of them as one batch, in which each has its own subgraphs, and [splits](super::split) that.
//! A rider's thread wakes only once, and a read that finds no other under way never waits.
//!
//! A scorer's reads all have one shape. While a shuttle of theirs has only just left, they wait for its return too. So
//! the busier the cores are, the fuller the shuttles get, and the less each read costs.
//!
//! One rider's lost partition must not fail the others. So a shared batch gets little time, and if anything goes
//! wrong, each read goes alone. So does one that has waited long for a shuttle, or that must fail for an unknown seed.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};

use shoal_protocol::{Error, Priority};
use shoal_scheduler::Wanted;
use shoal_types::{Dtype, TableId, Time};

use super::depot::both;
use super::plan::Plan;
use super::reader::Reader;
use super::split::split;
use crate::focus::Focus;
use crate::net::CONNECTIONS_PER_SERVER;
use crate::options::Deadline;
use crate::process::lock;
use crate::{Subgraphs, TimeRules, TypedBatch, TypedSample};

/// The most nodes that a rider, and that all on one shuttle, are likely to get.
pub const RIDER_NODES: usize = 8192;
const SHUTTLE_NODES: usize = 8 * RIDER_NODES;
const MOST_RIDERS: usize = 32;
/// Few nodes have enough neighbors to fill their fanouts in every relation. So a scorer's shuttle may take this many times more.
const OVERBOOKING: usize = 3;
/// A shared batch gets at most this long, and this share of its driver's time.
const LONGEST_TRIP: (Duration, u32) = (Duration::from_millis(250), 8);
/// A shuttle has only just left for the first of these, and the second for each rider, up to the third.
const SPACING: [Duration; 3] =
    [Duration::from_millis(2), Duration::from_millis(1), Duration::from_millis(6)];
/// A shuttle that has been away for this long is not waited for.
const OVERDUE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Shuttles(Mutex<State>);

#[derive(Default)]
struct State {
    /// When each shuttle that is away left.
    away: Vec<Instant>,
    /// When the last of them left, and with what shape.
    latest: Option<(Instant, Shape)>,
    /// How many rode on the last one that has been filled.
    last_riders: usize,
    waiting: VecDeque<Rider>,
    arrivals: u64,
}

impl State {
    fn depart(&mut self, now: Instant, shape: &Shape, is_scorer: bool) {
        self.away.push(now);
        self.latest = is_scorer.then(|| (now, shape.clone()));
    }

    /// For how much longer a read of this shape is to wait for the return of a shuttle that has just left.
    fn spacing(&self, shape: &Shape, now: Instant) -> Duration {
        let spacing = (SPACING[0] + SPACING[1] * self.last_riders as u32).min(SPACING[2]);
        let latest = self.latest.as_ref().filter(|it| it.1 == *shape && self.away.contains(&it.0));
        latest.map_or(Duration::ZERO, |it| spacing.saturating_sub(now - it.0))
    }

    /// Notes the return of the shuttle that `left` then. Returns the read that is to drive the next, if one is due.
    fn arrive(&mut self, left: Instant, now: Instant, is_scorer: bool) -> Option<Rider> {
        let at = self.away.iter().position(|&it| it == left)?;
        self.away.swap_remove(at);
        let is_full = self.waiting.len() > MOST_RIDERS;
        let is_due = |it: &Rider| is_full || self.spacing(&it.shape, now).is_zero();
        let next = self.waiting.remove(self.waiting.iter().position(is_due)?)?;
        self.depart(now, &next.shape, is_scorer);
        Some(next)
    }
}

/// What the reads on one shuttle have in common.
#[derive(Clone, Default, PartialEq)]
struct Shape {
    fanouts: Vec<(TableId, Vec<i32>)>,
    groups: Vec<TableId>,
    rules: Option<TimeRules>,
    are_disjoint: bool,
    by_weight: bool,
    dtype: Option<Dtype>,
}

/// A read that waits, and what sets it apart from others of its `shape`.
struct Rider {
    number: u64,
    shape: Shape,
    nodes: usize,
    wanted: Wanted,
    seeds: Vec<(TableId, Vec<i64>)>,
    times: Vec<Time>,
    seed: u64,
    tell: Sender<Word>,
}

enum Word {
    /// It has the shuttle that left at this time.
    Drive(Instant),
    Done(Box<TypedBatch>),
}

/// What a read is to do.
enum Boarding<'a> {
    Drive(Trip<'a>),
    Done(Box<TypedBatch>),
    Alone,
}

/// The use of a shuttle, until this is dropped.
struct Trip<'a> {
    shuttles: &'a Shuttles,
    left: Instant,
    is_scorer: bool,
    riders: Vec<Rider>,
    /// The epochs that they and the driver all accept.
    wanted: Wanted,
}

impl Shuttles {
    /// Waits for a shuttle, for a read of about this many `nodes`. A driver that `dawdles` waits for riders,
    /// which is only for tests.
    fn board(
        &self,
        (sample, shape, nodes): (&TypedSample, &Shape, usize),
        wanted: Wanted,
        deadline: &Deadline,
        (is_scorer, dawdles): (bool, bool),
    ) -> Result<Boarding<'_>, Error> {
        let drive = |left| {
            dawdles.then(|| std::thread::sleep(OVERDUE / 2));
            let mut trip = Trip { shuttles: self, left, is_scorer, riders: Vec::new(), wanted };
            trip.fill(shape, nodes);
            Ok(Boarding::Drive(trip))
        };
        let (mut state, now) = (lock(&self.0), Instant::now());
        state.away.retain(|&left| now < left + OVERDUE);
        let is_free = state.away.len() < if dawdles { 1 } else { CONNECTIONS_PER_SERVER };
        let spacing = state.spacing(shape, now);
        if is_free && spacing.is_zero() {
            state.depart(now, shape, is_scorer);
            drop(state);
            return drive(now);
        }
        let is_first = is_free && state.waiting.is_empty();
        state.arrivals += 1;
        let ((tell, told), number, seed) = (channel(), state.arrivals, sample.seed);
        let seeds = sample.seeds.iter().map(|&(nodes, ids)| (nodes, ids.to_vec())).collect();
        let times = times_of(sample);
        state.waiting.push_back(Rider {
            number,
            shape: shape.clone(),
            nodes,
            wanted,
            seeds,
            times,
            seed,
            tell,
        });
        drop(state);

        let mut word = deadline
            .share(LONGEST_TRIP.1)
            .within(if is_first { spacing } else { OVERDUE })
            .receive(&told);
        if !matches!(word, Ok(Some(_))) {
            let (mut state, now) = (lock(&self.0), Instant::now());
            if let Some(at) = state.waiting.iter().position(|it| it.number == number) {
                state.waiting.remove(at);
                word?;
                state.depart(now, shape, is_scorer);
                drop(state);
                return drive(now);
            }
            drop(state);
            word = word.and_then(|_| for_trip(deadline).receive(&told));
        }
        match word? {
            Some(Word::Drive(left)) => drive(left),
            Some(Word::Done(batch)) => Ok(Boarding::Done(batch)),
            None => Ok(Boarding::Alone),
        }
    }
}

/// The part of a read's time that may go to a shared batch.
fn for_trip<'a>(deadline: &Deadline<'a>) -> Deadline<'a> {
    deadline.share(LONGEST_TRIP.1).within(LONGEST_TRIP.0)
}

impl Trip<'_> {
    /// Takes on the waiting reads that can go with the driver's, which has this `shape` and this many `nodes`.
    fn fill(&mut self, shape: &Shape, mut nodes: usize) {
        let State { waiting, last_riders, .. } = &mut *lock(&self.shuttles.0);
        let most_nodes = SHUTTLE_NODES * if self.is_scorer { OVERBOOKING } else { 1 };
        for rider in std::mem::take(waiting) {
            let has_room = nodes + rider.nodes <= most_nodes && self.riders.len() < MOST_RIDERS;
            match both(self.wanted, rider.wanted).filter(|_| has_room && rider.shape == *shape) {
                Some(wanted) => {
                    (self.wanted, nodes) = (wanted, nodes + rider.nodes);
                    self.riders.push(rider);
                }
                None => waiting.push_back(rider),
            }
        }
        *last_riders = self.riders.len();
    }

    /// Frees the shuttle, and gives each rider its batch.
    fn end(mut self, batches: impl Iterator<Item = TypedBatch>) {
        let riders = std::mem::take(&mut self.riders);
        drop(self);
        riders.iter().zip(batches).for_each(|(it, own)| drop(it.tell.send(Word::Done(own.into()))));
    }
}

impl Drop for Trip<'_> {
    fn drop(&mut self) {
        let (mut state, now) = (lock(&self.shuttles.0), Instant::now());
        let next = state.arrive(self.left, now, self.is_scorer);
        drop(state);
        next.inspect(|it| drop(it.tell.send(Word::Drive(now))));
    }
}

impl Reader<'_> {
    /// Samples a small batch, together with others if any are waiting.
    pub(super) fn by_shuttle(
        self,
        sample: &TypedSample,
        plan: &Plan,
        wanted: Wanted,
    ) -> Result<TypedBatch, Error> {
        // A further field of a request either belongs to its shape, or keeps it off the shuttles.
        let TypedSample {
            seeds: _,
            seed,
            fanouts,
            groups,
            subgraphs,
            induced: _,
            weight_attr,
            allow_erased: _,
            zeros_for_missing,
        } = sample;
        let shape = Shape {
            fanouts: fanouts.iter().map(|it| (it.0, it.1.to_vec())).collect(),
            groups: groups.clone(),
            rules: if let Subgraphs::AsOf(_, rules) = subgraphs { Some(*rules) } else { None },
            are_disjoint: !matches!(subgraphs, Subgraphs::Shared),
            by_weight: weight_attr.is_some(),
            dtype: self.focus.dtype,
        };
        let (process, own) = (self.process.clone(), [(sample.seed_count(), *seed)]);
        let read = (sample, &shape, plan.most_nodes(own[0].0, u32::MAX));
        let options = &self.cluster.options;
        let manner = (options.priority == Priority::High, options.always_teamwork);
        // A read that is alone keeps its shuttle until it ends.
        let (shared, _trip) = match process.shuttles.board(read, wanted, &self.deadline, manner)? {
            Boarding::Done(batch) => (Some(*batch), None),
            Boarding::Drive(trip) if trip.riders.is_empty() => (None, Some(trip)),
            Boarding::Drive(trip) => (self.drive(trip, (sample, &shape), plan)?, None),
            Boarding::Alone => (None, None),
        };
        match shared.filter(|it| *zeros_for_missing || it.missing.is_empty()) {
            Some(batch) => Ok(batch),
            None => self.read(&sample.seeds, wanted, |steps| steps.sample_all(sample, plan, &own)),
        }
    }

    /// Samples for a driver and its riders. Returns the driver's batch, unless anything has gone wrong.
    fn drive(
        &self,
        trip: Trip,
        (sample, shape): (&TypedSample, &Shape),
        plan: &Plan,
    ) -> Result<Option<TypedBatch>, Error> {
        let mut lists = Vec::from_iter(sample.seeds.iter().map(|it| (it.0, it.1.to_vec())));
        let (mut reads, mut times) = (vec![(sample.seed_count(), sample.seed)], times_of(sample));
        for rider in &trip.riders {
            reads.push((rider.seeds.iter().map(|it| it.1.len()).sum(), rider.seed));
            times.extend(&rider.times);
            for (nodes, ids) in &rider.seeds {
                match lists.last_mut().filter(|last| last.0 == *nodes) {
                    Some(last) => last.1.extend(ids),
                    None => lists.push((*nodes, ids.clone())),
                }
            }
        }
        let all = TypedSample {
            seeds: lists.iter().map(|it| (it.0, &it.1[..])).collect(),
            subgraphs: shape.rules.map_or(sample.subgraphs, |it| Subgraphs::AsOf(&times, it)),
            zeros_for_missing: true,
            ..sample.clone()
        };
        let memory_bytes = self.focus.memory_bytes.saturating_mul(reads.len());
        let focus = Focus { memory_bytes, ..self.focus.clone() };
        let reader = Reader::new(self.cluster, self.workspaces, &focus, for_trip(&self.deadline));
        let whole =
            reader.read(&all.seeds, trip.wanted, |steps| steps.sample_all(&all, plan, &reads));
        let (schema, pool) = (&self.cluster.newest_schema.load_full(), &self.process.buffers);
        match whole.and_then(|it| split(it, (&reads, shape.are_disjoint), schema, pool)) {
            Ok(mut batches) => {
                trip.end(batches.drain(1..));
                Ok(batches.pop())
            }
            Err(Error::Interrupted) => Err(Error::Interrupted),
            Err(_) => Ok(None),
        }
    }
}

fn times_of(sample: &TypedSample) -> Vec<Time> {
    if let Subgraphs::AsOf(times, _) = sample.subgraphs { times.to_vec() } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use shoal_types::Epoch;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn shape(are_disjoint: bool) -> Shape {
        Shape { are_disjoint, ..Shape::default() }
    }

    fn rider(number: u64, shape: Shape) -> Rider {
        let (wanted, tell) = (Wanted::Newest(Epoch(1)), channel().0);
        Rider { number, shape, nodes: 1, wanted, seeds: vec![], times: vec![], seed: 0, tell }
    }

    #[test]
    fn a_scorers_reads_wait_for_the_latest_shuttle_even_if_an_earlier_one_returns() {
        let (mut state, start, own) = (State::default(), Instant::now(), shape(true));
        state.depart(start, &own, true);
        state.depart(start + 2 * MS, &own, true);
        state.waiting.push_back(rider(1, own.clone()));
        assert!(state.arrive(start, start + 3 * MS, true).is_none());
        assert!(state.arrive(start + 2 * MS, start + 3 * MS, true).is_some());
        // Its driver has not woken yet, and no other read sets out meanwhile.
        assert_eq!(state.spacing(&own, start + 3 * MS), 2 * MS);
        state.last_riders = 20;
        assert_eq!(state.spacing(&own, start + 4 * MS), 5 * MS);
    }

    #[test]
    fn other_reads_take_any_shuttle_that_returns() {
        for (is_scorer, are_disjoint) in [(false, true), (true, false)] {
            let (mut state, start) = (State::default(), Instant::now());
            state.depart(start, &shape(true), is_scorer);
            state.depart(start + MS, &shape(true), is_scorer);
            state.waiting.push_back(rider(1, shape(are_disjoint)));
            assert!(state.arrive(start, start + MS, is_scorer).is_some());
        }
    }
}
