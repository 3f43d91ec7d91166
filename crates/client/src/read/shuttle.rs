//! Lets the small reads of a process share their calls.
//!
//! A small read's calls cost far more than its nodes. So only a few are under way at a time, each on a *shuttle*. Reads
//! that find no shuttle free wait, and the first of them then *drives* the next, with the others as its *riders*. The driver
//! samples for all of them as one batch, in which each has its own subgraphs, and [splits](super::split) that.
//! A rider's thread wakes only once, and a read that finds no other under way never waits.
//!
//! A scorer's reads all have one shape, and their shuttles keep a few milliseconds apart, so the more reads there are, the
//! less each costs. One leaves sooner if it is full, or if as many wait as were under way when the last returned.
//! So threads that each make one read after another lose no time.
//!
//! A read that could not end in time if it waited for a shuttle is refused. One rider's lost partition must not fail the
//! others, so a shared batch does not wait for one. If anything goes wrong, each read tries again alone: at once if the
//! process has [credit](shoal_scheduler::Credit), and otherwise on a shuttle.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use shoal_protocol::{Error, Priority};
use shoal_scheduler::Wanted;
use shoal_types::{Dtype, TableId, Time};

use super::depot::both;
use super::plan::Plan;
use super::reader::Reader;
use super::split::split;
use crate::admission::{Estimate, Vigil};
use crate::focus::Focus;
use crate::net::CONNECTIONS_PER_SERVER;
use crate::options::Deadline;
use crate::process::lock;
use crate::{Subgraphs, TimeRules, TypedBatch, TypedSample};

/// The most nodes that a rider, and that all on one shuttle, are likely to get.
const RIDER_NODES: usize = 8192;
const SHUTTLE_NODES: usize = 8 * RIDER_NODES;
const MOST_RIDERS: usize = 32;
/// Few nodes have enough neighbors to fill their fanouts in every relation. So a scorer's read, and its shuttle, may
/// have this many times more.
const OVERBOOKING: (usize, usize) = (8, 3);
/// A scorer's next shuttle leaves after the first of these, and the second for each rider of the last, up to the third.
const SPACING: [Duration; 3] =
    [Duration::from_millis(3), Duration::from_micros(500), Duration::from_millis(6)];
/// While shuttles may take over a read's timeout divided by the first of these, and over the second, only one is away. It is fuller, and so cheaper for each
/// rider, and overloaded servers finish it in time.
const SLOW: (u32, Duration) = (4, Duration::from_millis(250));
/// How long a driver waits for riders in tests.
const DAWDLING: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Shuttles(Mutex<State>);

/// The most nodes that a read of this priority may be able to get, if it is to take a shuttle.
pub fn most_rider_nodes(priority: Priority) -> usize {
    RIDER_NODES * if priority == Priority::High { OVERBOOKING.0 } else { 1 }
}

#[derive(Default)]
struct State {
    /// When each shuttle that is away left.
    away: Vec<Instant>,
    latest: Option<Latest>,
    /// How many rode on the last one that has been filled.
    last_riders: usize,
    /// When any last left, and how long they take.
    moved: Option<Instant>,
    time: Estimate,
    waiting: VecDeque<Rider>,
    arrivals: u64,
}

/// The last shuttle to leave, if it is a scorer's.
struct Latest {
    left: Instant,
    shape: Shape,
    /// How many reads were on it or waiting when it returned.
    company: Option<usize>,
}

impl State {
    fn depart(&mut self, now: Instant, shape: &Shape, is_scorer: bool) {
        self.away.push(now);
        self.moved = Some(now);
        self.latest = is_scorer.then(|| Latest { left: now, shape: shape.clone(), company: None });
    }

    fn waiting_with(&self, shape: &Shape) -> impl Iterator<Item = &Rider> {
        self.waiting.iter().filter(move |it| it.shape == *shape)
    }

    /// For how much longer the next shuttle of this shape waits for riders, if so many `more` have come than are waiting.
    fn spacing(&self, shape: &Shape, more: usize, now: Instant) -> Duration {
        let Some(latest) = self.latest.as_ref().filter(|it| it.shape == *shape) else {
            return Duration::ZERO;
        };
        let (reads, nodes) = (self.waiting_with(shape))
            .fold((more, 0), |(reads, nodes), it| (reads + 1, nodes + it.nodes));
        let enough = latest.company.unwrap_or(usize::MAX).min(MOST_RIDERS + 1);
        if reads >= enough || nodes >= OVERBOOKING.1 * SHUTTLE_NODES {
            return Duration::ZERO;
        }
        let spacing = (SPACING[0] + SPACING[1] * self.last_riders as u32).min(SPACING[2]);
        spacing.saturating_sub(now - latest.left)
    }

    /// Notes the return of the shuttle that `left` then, with so many `reads`.
    fn arrive(&mut self, left: Instant, reads: usize) {
        self.away.retain(|&it| it != left);
        let waiting = self.latest.as_ref().map_or(0, |it| self.waiting_with(&it.shape).count());
        if let Some(latest) = self.latest.as_mut().filter(|it| it.left == left) {
            latest.company = Some(reads + waiting);
        }
    }

    /// Returns the read that is to drive the next shuttle, if one is free and due.
    fn next_driver(&mut self, now: Instant, manner: Manner) -> Option<Rider> {
        let is_due = |it: &Rider| it.was_passed || self.spacing(&it.shape, 0, now).is_zero();
        let at = self.is_free(now, manner).then(|| self.waiting.iter().position(is_due))??;
        let next = self.waiting.remove(at)?;
        self.depart(now, &next.shape, manner.is_scorer);
        Some(next)
    }

    fn is_free(&self, now: Instant, manner: Manner) -> bool {
        let is_slow = self.time.longest() > (manner.timeout / SLOW.0).max(SLOW.1);
        self.away.len() < if manner.dawdles || is_slow { 1 } else { CONNECTIONS_PER_SERVER }
            || self.time.has_stood_still(self.moved, now)
    }
}

#[derive(Clone, Copy)]
struct Manner {
    is_scorer: bool,
    /// Whether a driver always waits for riders, which is only for tests.
    dawdles: bool,
    timeout: Duration,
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
    /// A random number, for a read that must go alone.
    loner: Option<u64>,
    /// A shared batch may take the sum of its reads' allowances.
    memory_bytes: usize,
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
    /// Whether a shuttle of its shape has left without it.
    was_passed: bool,
}

enum Word {
    /// It has the shuttle that left at this time.
    Drive(Instant),
    Ended(Outcome),
}

/// What has come of a read's part in a shared batch.
enum Outcome {
    Done(Box<TypedBatch>),
    /// The batch's driver ran out of time, or was interrupted.
    Late,
    /// One of its reads could not be answered.
    Failed,
}

/// What a read is to do.
enum Boarding<'a> {
    Drive(Trip<'a>),
    /// It is on a shuttle, and will be told the outcome.
    Ride(Receiver<Word>),
    Ended(Outcome),
}

/// The use of a shuttle, until this is dropped.
struct Trip<'a> {
    shuttles: &'a Shuttles,
    left: Instant,
    manner: Manner,
    riders: Vec<Rider>,
    /// How many reads it has, with the driver's.
    reads: usize,
    /// The epochs that they and the driver all accept.
    wanted: Wanted,
}

impl Shuttles {
    /// Waits for a shuttle, for a read of about this many `nodes`.
    fn board(
        &self,
        (sample, shape, nodes): (&TypedSample, &Shape, usize),
        wanted: Wanted,
        deadline: &Deadline,
        manner @ Manner { is_scorer, dawdles, .. }: Manner,
    ) -> Result<Boarding<'_>, Error> {
        let empty_trip =
            |left| Trip { shuttles: self, left, manner, riders: vec![], reads: 1, wanted };
        let drive = |left| {
            dawdles.then(|| std::thread::sleep(DAWDLING));
            let mut trip = empty_trip(left);
            trip.fill(shape, nodes);
            self.send_next(manner);
            Ok(Boarding::Drive(trip))
        };
        let (mut state, now) = (lock(&self.0), Instant::now());
        let spacing = state.spacing(shape, 1, now);
        let (is_free, ahead) = (state.is_free(now, manner), state.waiting.len());
        let slack = state.time.slack(ahead / (CONNECTIONS_PER_SERVER * MOST_RIDERS), deadline);
        if is_free && (spacing.is_zero() || !slack.as_ref().is_ok_and(|&it| it > 4 * spacing)) {
            state.depart(now, shape, is_scorer);
            drop(state);
            return drive(now);
        }
        let slack = slack?;
        // Only the first keeps the time, so that the others wake but once.
        let is_first = !spacing.is_zero() && state.waiting_with(shape).all(|it| it.was_passed);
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
            was_passed: false,
        });
        drop(state);

        let mut patience = if is_first { spacing.min(slack) } else { slack };
        let word = loop {
            if let Ok(word) = told.recv_timeout(patience.min(Deadline::TICK)) {
                break Some(word);
            }
            self.send_next(manner);
            let (interruption, mut state) = (deadline.check_interrupted(), lock(&self.0));
            let Some(at) = state.waiting.iter().position(|it| it.number == number) else {
                drop(state);
                let word = told.try_recv().ok();
                if let (Err(_), Some(Word::Drive(left))) = (&interruption, &word) {
                    drop(empty_trip(*left));
                }
                break interruption.map(|()| word)?;
            };
            patience = (interruption.and_then(|()| state.time.slack(0, deadline)))
                .inspect_err(|_| drop(state.waiting.remove(at)))?;
        };
        match word {
            Some(Word::Drive(left)) => drive(left),
            Some(Word::Ended(outcome)) => Ok(Boarding::Ended(outcome)),
            None => Ok(Boarding::Ride(told)),
        }
    }

    /// Sends off the next shuttle, if one is free and due.
    fn send_next(&self, manner: Manner) {
        let (mut state, now) = (lock(&self.0), Instant::now());
        // It is told under the lock, so that a read which no longer waits can tell whether it drives.
        state.next_driver(now, manner).inspect(|it| drop(it.tell.send(Word::Drive(now))));
    }
}

impl Trip<'_> {
    /// Takes on the waiting reads that can go with the driver's, which has this `shape` and this many `nodes`.
    fn fill(&mut self, shape: &Shape, mut nodes: usize) {
        let State { waiting, last_riders, .. } = &mut *lock(&self.shuttles.0);
        let most_nodes = SHUTTLE_NODES * if self.manner.is_scorer { OVERBOOKING.1 } else { 1 };
        for rider in std::mem::take(waiting) {
            let has_room = nodes + rider.nodes <= most_nodes && self.riders.len() < MOST_RIDERS;
            match both(self.wanted, rider.wanted).filter(|_| has_room && rider.shape == *shape) {
                Some(wanted) => {
                    (self.wanted, nodes) = (wanted, nodes + rider.nodes);
                    self.riders.push(rider);
                }
                None => {
                    let was_passed = rider.was_passed || rider.shape == *shape;
                    waiting.push_back(Rider { was_passed, ..rider });
                }
            }
        }
        (*last_riders, self.reads) = (self.riders.len(), 1 + self.riders.len());
    }

    /// Frees the shuttle, and tells each rider its outcome.
    fn end(mut self, outcomes: impl Iterator<Item = Outcome>) {
        let riders = std::mem::take(&mut self.riders);
        drop(self);
        riders.iter().zip(outcomes).for_each(|(it, own)| drop(it.tell.send(Word::Ended(own))));
    }

    fn note_time(&self) {
        lock(&self.shuttles.0).time.observe(self.left.elapsed());
    }
}

impl Drop for Trip<'_> {
    fn drop(&mut self) {
        lock(&self.shuttles.0).arrive(self.left, self.reads);
        self.shuttles.send_next(self.manner);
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
        let terms = (self.cluster.options.vigil_places.as_deref(), true);
        let vigils = &self.process.admission.vigils;
        vigils.keep(terms, &self.deadline, |vigil| self.travel(sample, plan, wanted, vigil))
    }

    fn travel(
        &self,
        sample: &TypedSample,
        plan: &Plan,
        wanted: Wanted,
        vigil: &Vigil,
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
        let mut shape = Shape {
            fanouts: fanouts.iter().map(|it| (it.0, it.1.to_vec())).collect(),
            groups: groups.clone(),
            rules: if let Subgraphs::AsOf(_, rules) = subgraphs { Some(*rules) } else { None },
            are_disjoint: !matches!(subgraphs, Subgraphs::Shared),
            by_weight: weight_attr.is_some(),
            dtype: self.focus.dtype,
            loner: None,
            memory_bytes: self.focus.memory_bytes,
        };
        let (process, own) = (self.process.clone(), [(sample.seed_count(), *seed)]);
        let nodes = plan.most_nodes(own[0].0, u32::MAX);
        let options = &self.cluster.options;
        let is_scorer = options.priority == Priority::High;
        let manner =
            Manner { is_scorer, dawdles: options.always_teamwork, timeout: self.deadline.timeout };
        let trip = loop {
            if vigil.is_scout() {
                break None;
            }
            let read = (sample, &shape, nodes);
            let outcome = match process.shuttles.board(read, wanted, &self.deadline, manner)? {
                Boarding::Drive(trip) if trip.riders.is_empty() => break Some(trip),
                Boarding::Drive(trip) => self.drive(trip, (sample, &shape), plan)?,
                Boarding::Ride(told) => match self.ride(&told)? {
                    Some(outcome) => outcome,
                    None => break None,
                },
                Boarding::Ended(outcome) => outcome,
            };
            match outcome {
                Outcome::Done(batch) if *zeros_for_missing || batch.missing.is_empty() => {
                    return Ok(*batch);
                }
                _ if self.deadline.passed() || process.connections.credit.spend_on_retry() => {
                    break None;
                }
                Outcome::Late => {}
                Outcome::Done(_) | Outcome::Failed => shape.loner = Some(fastrand::u64(..)),
            }
        };
        // A read that is alone keeps its shuttle until it ends, or waits for a lost partition.
        let trip = Cell::new(trip);
        let step_aside = |lost| {
            trip.set(None);
            vigil.goes_on(lost)
        };
        self.stepping_aside(&step_aside)
            .read(&sample.seeds, wanted, |steps| steps.sample_all(sample, plan, &own))
            .inspect(|_| trip.take().iter().for_each(Trip::note_time))
    }

    /// Waits for the outcome of a shared batch. Another's slow partition may hold that up, so after half of its time
    /// the read tries alone, if that is paid for. Then there is none.
    fn ride(&self, told: &Receiver<Word>) -> Result<Option<Outcome>, Error> {
        let mut word = self.deadline.share(2).receive(told)?;
        if word.is_none() && !self.process.connections.credit.spend_on_retry() {
            word = self.deadline.receive(told)?;
        }
        Ok(if let Some(Word::Ended(outcome)) = word { Some(outcome) } else { None })
    }

    /// Samples for a driver and its riders, and returns the driver's outcome.
    fn drive(
        &self,
        trip: Trip,
        (sample, shape): (&TypedSample, &Shape),
        plan: &Plan,
    ) -> Result<Outcome, Error> {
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
        let deadline = self.deadline;
        // A scorer's caller that has hedged leaves often, which must not send the riders off alone.
        let deadline = if trip.manner.is_scorer { deadline.for_threads()() } else { deadline };
        let reader =
            Reader::new(self.cluster, self.workspaces, &focus, deadline).stepping_aside(&|_| false);
        let whole =
            reader.read(&all.seeds, trip.wanted, |steps| steps.sample_all(&all, plan, &reads));
        let (schema, pool) = (&self.cluster.newest_schema.load_full(), &self.process.buffers);
        match whole.and_then(|it| split(it, (&reads, shape.are_disjoint), schema, pool)) {
            Ok(batches) => {
                let mut outcomes = batches.into_iter().map(|it| Outcome::Done(it.into()));
                let own = outcomes.next().expect("the driver has a batch");
                trip.note_time();
                trip.end(outcomes);
                Ok(own)
            }
            Err(error) => {
                let is_final = deadline.passed() || error == Error::Interrupted;
                deadline.passed().then(|| trip.note_time());
                let outcome = || if is_final { Outcome::Late } else { Outcome::Failed };
                trip.end(std::iter::repeat_with(outcome));
                if is_final { Err(error) } else { Ok(Outcome::Failed) }
            }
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

    const SCORER: Manner =
        Manner { is_scorer: true, dawdles: false, timeout: Duration::from_secs(5) };

    fn rider(shape: Shape) -> Rider {
        let (wanted, tell) = (Wanted::Newest(Epoch(1)), channel().0);
        let (seeds, times) = Default::default();
        Rider { number: 1, shape, nodes: 1, wanted, seeds, times, seed: 0, tell, was_passed: false }
    }

    #[test]
    fn a_scorers_reads_wait_for_the_latest_shuttle_even_if_an_earlier_one_returns() {
        let (mut state, start, own) = (State::default(), Instant::now(), shape(true));
        state.depart(start, &own, true);
        state.depart(start + 2 * MS, &own, true);
        state.waiting.push_back(rider(own.clone()));
        state.arrive(start, 1);
        assert!(state.next_driver(start + 3 * MS, SCORER).is_none());
        assert!(state.next_driver(start + 5 * MS, SCORER).is_some());
        // Its driver has not woken yet, and no other read sets out meanwhile.
        assert_eq!(state.spacing(&own, 1, start + 5 * MS), 3 * MS);
        state.last_riders = 20;
        assert_eq!(state.spacing(&own, 1, start + 6 * MS), 5 * MS);
    }

    #[test]
    fn a_shuttle_waits_only_until_all_threads_are_back() {
        for threads in 1..5 {
            let (mut state, start, own) = (State::default(), Instant::now(), shape(true));
            state.depart(start, &own, true);
            state.arrive(start, threads);
            for back in 1..=threads {
                assert_eq!(state.spacing(&own, 1, start + MS).is_zero(), back == threads);
                state.waiting.push_back(rider(own.clone()));
            }
        }
    }

    #[test]
    fn a_read_that_found_no_room_takes_the_next_free_shuttle() {
        let (mut state, start, own) = (State::default(), Instant::now(), shape(true));
        (0..3).for_each(|it| state.depart(start + it * MS, &own, true));
        state.waiting.push_back(Rider { was_passed: true, ..rider(own) });
        assert!(state.next_driver(start + 2 * MS, SCORER).is_none());
        state.arrive(start, 1);
        assert!(state.next_driver(start + 2 * MS, SCORER).is_some());
    }

    #[test]
    fn shuttles_that_stay_away_are_followed_by_only_a_few_more_however_many_reads_wait() {
        let (mut state, start) = (State::default(), Instant::now());
        state.waiting.extend((0..100).map(|_| Rider { was_passed: true, ..rider(shape(true)) }));
        let left = (0..1000).filter(|&at| state.next_driver(start + at * MS, SCORER).is_some());
        assert_eq!(left.count(), CONNECTIONS_PER_SERVER + 3);
    }

    #[test]
    fn other_reads_take_any_shuttle_that_returns() {
        for (is_scorer, are_disjoint) in [(false, true), (true, false)] {
            let (mut state, start) = (State::default(), Instant::now());
            state.depart(start, &shape(true), is_scorer);
            state.depart(start + MS, &shape(true), is_scorer);
            state.waiting.push_back(rider(shape(are_disjoint)));
            state.arrive(start, 1);
            assert!(state.next_driver(start + MS, Manner { is_scorer, ..SCORER }).is_some());
        }
    }
}
