//! This server's copy of the catalog, and how fresh it is known to be.
//!
//! A mirror only moves forward, and shows only whole states. It may be out of date by any amount:
//! what is decided from it must be safe with an old state, or be checked again by the catalog.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::RwLock;
use shoal_catalog::State;
use shoal_protocol::ClusterMap;
use shoal_types::Epoch;
use tokio::sync::watch;

use super::wire::Seats;

/// Enough for a quarter of an hour under load.
const MAX_CONFIRMATIONS: usize = 10_000;

/// Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub(crate) struct Mirror(Arc<Shared>);

struct Shared {
    state: watch::Sender<Arc<State>>,
    map: RwLock<Arc<ClusterMap>>,
    seats: watch::Sender<Seats>,
    /// At each instant or later, that epoch was the newest. Both rise.
    confirmations: RwLock<VecDeque<(Epoch, Instant)>>,
}

impl Mirror {
    /// An empty mirror, which expects these to be the members.
    pub fn new(members: Vec<String>) -> Self {
        Self(Arc::new(Shared {
            state: watch::Sender::default(),
            map: RwLock::default(),
            seats: watch::Sender::new(Seats { members, ..Seats::default() }),
            confirmations: RwLock::default(),
        }))
    }

    /// The latest state.
    pub fn state(&self) -> Arc<State> {
        self.0.state.borrow().clone()
    }

    /// The state, as it changes: with every epoch, and twice a second when there is none.
    pub fn watch(&self) -> watch::Receiver<Arc<State>> {
        self.0.state.subscribe()
    }

    /// The first state, from the latest on, that is `wanted`.
    pub async fn wait_for(&self, wanted: impl Fn(&State) -> bool) -> Arc<State> {
        let mut states = self.watch();
        let state = states.wait_for(|state| wanted(state)).await;
        state.expect("the sender lives as long as the mirror").clone()
    }

    /// The roster and the placement, as readers are told them.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.0.map.read().clone()
    }

    /// No write acknowledged before this instant is missing from `epoch`.
    pub fn confirmed(&self, epoch: Epoch) -> Option<Instant> {
        let confirmations = self.0.confirmations.read();
        let newer = confirmations.partition_point(|&(confirmed, _)| confirmed <= epoch);
        Some(confirmations[newer.checked_sub(1)?].1)
    }

    /// Who the members and the leader are thought to be, as that changes.
    pub fn seats(&self) -> watch::Receiver<Seats> {
        self.0.seats.subscribe()
    }

    pub(super) fn show(&self, state: State) {
        if state.layout.version != self.map().version {
            *self.0.map.write() = Arc::new(map_of(&state));
        }
        self.0.state.send_replace(Arc::new(state));
    }

    /// Notes that a majority confirmed `epoch` as the newest, in answer to a question sent at `asked`.
    pub(super) fn confirm(&self, epoch: Epoch, asked: Instant) {
        let mut confirmations = self.0.confirmations.write();
        match confirmations.back_mut() {
            Some((last, at)) if *last == epoch => *at = asked.max(*at),
            Some((last, _)) if *last > epoch => {}
            last => {
                // What an older epoch is known to hold, this one holds too.
                let asked = last.map_or(asked, |(_, at)| asked.max(*at));
                confirmations.push_back((epoch, asked));
            }
        }
        if confirmations.len() > MAX_CONFIRMATIONS {
            confirmations.pop_front();
        }
    }

    /// Takes the later account of the seats, or any from a member that is `fresh`: a candidate may
    /// have died before anyone but this mirror heard of its term.
    pub(super) fn hear_of(&self, mut seats: Seats, fresh: bool) {
        self.0.seats.send_if_modified(|known| {
            if seats.term == known.term {
                seats.leader = seats.leader.take().or_else(|| known.leader.clone());
            }
            let believed = fresh || seats.term >= known.term;
            let news = believed && !seats.members.is_empty() && seats != *known;
            if news {
                *known = seats;
            }
            news
        });
    }
}

fn map_of(state: &State) -> ClusterMap {
    let layout = &state.layout;
    let schema = state.schema().copied().filter(|_| state.newest() >= Epoch::IMPORT);
    let placements = layout.placements().iter().filter(|_| schema.is_some());
    ClusterMap {
        version: layout.version,
        schema,
        lineage: layout.lineage.clone(),
        servers: layout.roster().map(|(id, server)| (id, server.address.clone())).collect(),
        placement: placements.map(|placement| placement.replicas.clone()).collect(),
    }
}
