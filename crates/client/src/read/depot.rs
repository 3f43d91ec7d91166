//! Forms the batches that begin at nearly the same time into [convoys](super::convoy).

use std::mem::Discriminant;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use shoal_protocol::Error;
use shoal_protocol::reads::{PerNode, Work};
use shoal_scheduler::Wanted;
use shoal_types::{Epoch, Handle, TableId, Time};

use super::task::{Parcel, Section};
use crate::options::Deadline;
use crate::process::lock;

const MOST_BATCHES: usize = 4;
/// A batch waits for company for at most its usual duration divided by this, and a leader waits for a
/// follower's task for at most the same share of the time that it has left.
pub const WAIT_DIVISOR: u32 = 8;
/// With each batch, the process expects this many fewer to be in flight together, unless it sees them.
const FORGETTING: f32 = 0.25;

/// Where a process's convoys form.
#[derive(Default)]
pub struct Depot {
    state: Mutex<State>,
    joined: Condvar,
}

#[derive(Default)]
struct State {
    forming: Option<Forming>,
    in_flight: usize,
    /// The most batches that have lately been in flight together.
    peak: f32,
    last_duration: Duration,
}

struct Forming {
    shape: u64,
    wanted: Wanted,
    /// For each follower, its tasks, and the way to tell it which epochs the convoy reads.
    followers: Vec<(Receiver<Order>, Sender<Wanted>)>,
}

/// Counts a batch as in flight.
pub struct Trip<'a>(&'a Depot, Instant);

/// A batch's part in its convoy.
#[derive(Default)]
pub enum Role {
    #[default]
    Alone,
    Leader(Vec<Receiver<Order>>),
    Follower(Sender<Order>),
}

/// A follower's task, and where its answers go.
pub struct Order(pub Load, pub Sender<Parcel>);

/// The nodes of one or more tasks.
pub struct Load {
    pub kind: Kind,
    pub sections: Vec<Section>,
    pub pieces: Vec<Vec<Handle>>,
    pub numbers: Vec<Vec<u32>>,
    pub seeds: Vec<u64>,
    pub times: Vec<Time>,
}

/// What the tasks in one call must have in common.
type Kind = (Discriminant<Work>, Epoch, PerNode, TableId, bool);

impl Depot {
    /// Finds company for a batch, among those of the same `shape`. Returns the epochs that they all will read.
    pub fn join(
        &self,
        shape: u64,
        wanted: Wanted,
        deadline: &Deadline,
    ) -> Result<(Trip<'_>, Role, Wanted), Error> {
        let mut state = lock(&self.state);
        state.in_flight += 1;
        state.peak = (state.peak - FORGETTING).max(state.in_flight as f32);
        let trip = Trip(self, Instant::now());
        let expected = (state.peak.ceil() as usize).min(MOST_BATCHES);
        if let Some(forming) = &mut state.forming {
            let has_room = forming.shape == shape && 1 + forming.followers.len() < MOST_BATCHES;
            let Some(both) = both(forming.wanted, wanted).filter(|_| has_room) else {
                return Ok((trip, Role::Alone, wanted));
            };
            let ((orders, ordered), (tell, told)) = (channel(), channel());
            forming.wanted = both;
            forming.followers.push((ordered, tell));
            drop(state);
            self.joined.notify_one();
            return Ok(match deadline.share(WAIT_DIVISOR).receive(&told)? {
                Some(wanted) => (trip, Role::Follower(orders), wanted),
                None => (trip, Role::Alone, wanted),
            });
        }
        state.forming = Some(Forming { shape, wanted, followers: Vec::new() });
        let patience = state.last_duration.min(deadline.left()) / WAIT_DIVISOR;
        let is_short = |state: &mut State| {
            state.forming.as_ref().is_some_and(|it| 1 + it.followers.len() < expected)
        };
        let waited = self.joined.wait_timeout_while(state, patience, is_short);
        let formed = waited.unwrap_or_else(PoisonError::into_inner).0.forming.take();
        let Forming { wanted, followers, .. } = formed.expect("only its leader takes a convoy");
        let present = followers.into_iter().filter(|(_, tell)| tell.send(wanted).is_ok());
        Ok((trip, Role::Leader(present.map(|it| it.0).collect()), wanted))
    }
}

impl Role {
    pub fn has_company(&self) -> bool {
        match self {
            Self::Alone => false,
            Self::Leader(followers) => !followers.is_empty(),
            Self::Follower(_) => true,
        }
    }
}

impl Drop for Trip<'_> {
    fn drop(&mut self) {
        let mut state = lock(&self.0.state);
        (state.in_flight, state.last_duration) = (state.in_flight - 1, self.1.elapsed());
    }
}

/// The epochs that two batches both accept.
pub fn both(one: Wanted, other: Wanted) -> Option<Wanted> {
    match (one, other) {
        (Wanted::Newest(one), Wanted::Newest(other)) => Some(Wanted::Newest(one.max(other))),
        (Wanted::Exactly(own), Wanted::Exactly(other)) if own == other => Some(one),
        _ => None,
    }
}
