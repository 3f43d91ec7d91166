//! Lets the small reads of a process share their calls.
//!
//! A small read's calls cost far more than its nodes. So only a few are under way at a time, each on a *shuttle*. Reads
//! that find no shuttle free wait, and the first of them then *drives* the next, with the others as its *riders*. The driver
//! samples for all of them as one batch, in which each has its own subgraphs, and [splits](super::split) that.
//! Nobody waits for company, and a rider's thread wakes only once.
//!
//! One rider's unknown node or lost partition must not fail the others. So a shared batch gets little time, and if
//! anything goes wrong, each read goes alone. So does one that has waited long for a shuttle.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};

use shoal_protocol::Error;
use shoal_scheduler::Wanted;
use shoal_types::{Dtype, TableId, Time};

use super::depot::both;
use crate::net::CONNECTIONS_PER_SERVER;
use crate::options::Deadline;
use crate::process::lock;
use crate::{Subgraphs, TimeRules, TypedBatch, TypedSample};

/// The most nodes that a rider, and that all on one shuttle, are likely to get.
pub const RIDER_NODES: usize = 4096;
const SHUTTLE_NODES: usize = 3 * RIDER_NODES;
const MOST_RIDERS: usize = 32;
/// A shared batch gets at most this long, and this share of its driver's time.
const LONGEST_TRIP: (Duration, u32) = (Duration::from_millis(250), 8);
/// A shuttle that has been away for this long is not waited for.
const OVERDUE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Shuttles(Mutex<State>);

#[derive(Default)]
struct State {
    /// When each shuttle that is away left.
    away: Vec<Instant>,
    waiting: VecDeque<Rider>,
    arrivals: u64,
}

/// What the reads on one shuttle have in common.
#[derive(Clone, PartialEq)]
pub struct Shape {
    pub fanouts: Vec<(TableId, Vec<i32>)>,
    pub groups: Vec<TableId>,
    pub rules: Option<TimeRules>,
    pub are_disjoint: bool,
    pub dtype: Option<Dtype>,
    pub by_weight: bool,
}

/// A read that waits, and what sets it apart from others of its `shape`.
pub struct Rider {
    number: u64,
    shape: Shape,
    nodes: usize,
    wanted: Wanted,
    pub seeds: Vec<(TableId, Vec<i64>)>,
    pub times: Vec<Time>,
    pub seed: u64,
    tell: Sender<Word>,
}

enum Word {
    /// It has the shuttle that left at this time.
    Drive(Instant),
    Done(Box<TypedBatch>),
}

/// What a read is to do.
pub enum Boarding<'a> {
    Drive(Trip<'a>),
    Done(Box<TypedBatch>),
    Alone,
}

/// The use of a shuttle, until this is dropped.
pub struct Trip<'a> {
    shuttles: &'a Shuttles,
    left: Instant,
    pub riders: Vec<Rider>,
    /// The epochs that they and the driver all accept.
    pub wanted: Wanted,
}

impl Shuttles {
    /// Waits for a shuttle, for a read of about this many `nodes`. A driver that `dawdles` waits for riders.
    pub fn board(
        &self,
        (sample, shape, nodes): (&TypedSample, &Shape, usize),
        wanted: Wanted,
        deadline: &Deadline,
        dawdles: bool,
    ) -> Result<Boarding<'_>, Error> {
        let drive = |left| {
            dawdles.then(|| std::thread::sleep(OVERDUE / 2));
            let mut trip = Trip { shuttles: self, left, riders: Vec::new(), wanted };
            trip.fill(shape, nodes);
            Ok(Boarding::Drive(trip))
        };
        let (mut state, now) = (lock(&self.0), Instant::now());
        state.away.retain(|&left| now < left + OVERDUE);
        if state.away.len() < if dawdles { 1 } else { CONNECTIONS_PER_SERVER } {
            state.away.push(now);
            drop(state);
            return drive(now);
        }
        state.arrivals += 1;
        let ((tell, told), number, seed) = (channel(), state.arrivals, sample.seed);
        let seeds = sample.seeds.iter().map(|&(nodes, ids)| (nodes, ids.to_vec())).collect();
        let times =
            if let Subgraphs::AsOf(it, _) = sample.subgraphs { it.to_vec() } else { vec![] };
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

        let mut word = deadline.share(LONGEST_TRIP.1).within(OVERDUE).receive(&told);
        if !matches!(word, Ok(Some(_))) {
            let (mut state, now) = (lock(&self.0), Instant::now());
            if let Some(at) = state.waiting.iter().position(|it| it.number == number) {
                state.waiting.remove(at);
                word?;
                state.away.push(now);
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
pub fn for_trip<'a>(deadline: &Deadline<'a>) -> Deadline<'a> {
    deadline.share(LONGEST_TRIP.1).within(LONGEST_TRIP.0)
}

impl Trip<'_> {
    /// Takes on the waiting reads that can go with the driver's, which has this `shape` and this many `nodes`.
    fn fill(&mut self, shape: &Shape, mut nodes: usize) {
        let waiting = &mut lock(&self.shuttles.0).waiting;
        for rider in std::mem::take(waiting) {
            let has_room = nodes + rider.nodes <= SHUTTLE_NODES && self.riders.len() < MOST_RIDERS;
            match both(self.wanted, rider.wanted).filter(|_| has_room && rider.shape == *shape) {
                Some(wanted) => {
                    (self.wanted, nodes) = (wanted, nodes + rider.nodes);
                    self.riders.push(rider);
                }
                None => waiting.push_back(rider),
            }
        }
    }

    /// Frees the shuttle, and gives each rider its batch.
    pub fn end(mut self, batches: impl Iterator<Item = TypedBatch>) {
        let riders = std::mem::take(&mut self.riders);
        drop(self);
        riders.iter().zip(batches).for_each(|(it, own)| drop(it.tell.send(Word::Done(own.into()))));
    }
}

impl Drop for Trip<'_> {
    fn drop(&mut self) {
        let (mut state, now) = (lock(&self.shuttles.0), Instant::now());
        let Some(at) = state.away.iter().position(|&left| left == self.left) else { return };
        state.away.swap_remove(at);
        if let Some(next) = state.waiting.pop_front() {
            state.away.push(now);
            drop(state);
            next.tell.send(Word::Drive(now)).ok();
        }
    }
}
