//! This server's copy of the catalog, and how fresh it is known to be.
//!
//! Each graph has a catalog of its own, and one more, the *root*, has the roster and the graphs' names.
//! The server's main mirror copies the root, and holds a further mirror for each graph.
//!
//! A mirror only moves forward, and shows only complete states. It may be out of date by any amount, so
//! a decision made from it must be safe with an old state, or be checked again by the catalog.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::Stream;
use parking_lot::{Mutex, RwLock};
use shoal_catalog::{Cursors, State, States};
use shoal_protocol::{ClusterMap, ServerId};
use shoal_types::{Epoch, GraphId};
use tokio::sync::watch;
use tokio::time::timeout;

use super::moment::Moment;
use super::sending::{BEAT, Offer, stream};
use super::tree;
use super::wire::{Feed, Newest, STALE, Seats};

/// The most entries in [`Shared::confirmations`]. Under load they cover a quarter of an hour.
const MAX_CONFIRMATIONS: usize = 10_000;
/// A swap is dated this much earlier, for the time that its news has taken to arrive.
const SWAP_SLACK: Duration = Duration::from_secs(1);

/// A copy of one catalog. It is cheap to clone, and usable from any thread.
#[derive(Clone)]
pub(crate) struct Mirror(Arc<Shared>);

struct Shared {
    state: watch::Sender<Arc<State>>,
    map: RwLock<Arc<ClusterMap>>,
    /// Who the members and the leader are thought to be. All of a server's mirrors share this channel.
    seats: watch::Sender<Seats>,
    /// The mirror of each graph. It is empty unless this mirrors the root catalog.
    graphs: RwLock<BTreeMap<GraphId, Mirror>>,
    /// The mirrors of graphs that the latest state lacks, for as long as anything uses them. A faulty
    /// member may leave out a graph that still exists. When the graph reappears, its users must still
    /// get updates through the mirror that they have.
    absent: Mutex<BTreeMap<GraphId, Weak<Shared>>>,
    /// What majorities of the members have confirmed, as pairs of an epoch and an instant, both
    /// ascending. The epoch holds every write that was acknowledged before that instant.
    confirmations: RwLock<VecDeque<(Epoch, Moment)>>,
    /// If the graph is swapped out, a moment at which it was still in service, if this server knows of one.
    in_service_until: RwLock<Option<Option<Moment>>>,
    /// What the root's mirror passes on to others.
    offer: watch::Sender<Offer>,
}

impl Mirror {
    /// An empty mirror, which expects these to be the members.
    pub fn new(members: Vec<String>) -> Self {
        Self::with_seats(watch::Sender::new(Seats { members, ..Seats::default() }))
    }

    fn with_seats(seats: watch::Sender<Seats>) -> Self {
        let (state, map, graphs, absent, confirmations, in_service_until, offer) =
            Default::default();
        Self(Arc::new(Shared {
            state,
            map,
            seats,
            graphs,
            absent,
            confirmations,
            in_service_until,
            offer,
        }))
    }

    /// The mirror of a graph's catalog. It stops changing once the graph has been dropped. While anyone
    /// holds it, no second mirror is made for that graph.
    pub fn graph(&self, id: GraphId) -> Option<Self> {
        self.0.graphs.read().get(&id).cloned()
    }

    /// The id and the mirror of the graph of this name.
    pub fn named(&self, name: &str) -> Option<(GraphId, Self)> {
        let id = *self.state().layout.names.get(name)?;
        Some((id, self.graph(id)?))
    }

    /// The name that a graph has now. It is empty while the graph is appearing or being dropped.
    pub fn name_of(&self, id: GraphId) -> Option<String> {
        let name = self.state().layout.names.iter().find(|it| *it.1 == id).map(|it| it.0.clone());
        name.or_else(|| self.graph(id).map(|_| String::new()))
    }

    /// The name, id and mirror of every graph, in the order of their names.
    pub fn graphs(&self) -> Vec<(String, GraphId, Self)> {
        let layout = self.state().layout.clone();
        layout
            .names
            .iter()
            .filter_map(|(name, &id)| Some((name.clone(), id, self.graph(id)?)))
            .collect()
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

    /// The map for a client that connects, which has the newest epoch.
    pub fn first_map(&self) -> ClusterMap {
        map_of(&self.state())
    }

    /// Returns a moment such that `epoch` includes every write that was acknowledged before that
    /// moment.
    pub fn confirmed(&self, epoch: Epoch) -> Option<Instant> {
        let confirmations = self.0.confirmations.read();
        let newer = confirmations.partition_point(|&(confirmed, _)| confirmed <= epoch);
        confirmations[newer.checked_sub(1)?].1.to_instant()
    }

    /// The same for a reader, who also lacks every write to a graph that has taken this one's name.
    pub fn fresh_until(&self, epoch: Epoch) -> Option<Instant> {
        let confirmed = self.confirmed(epoch)?;
        match *self.0.in_service_until.read() {
            Some(until) => Some(confirmed.min(until?.to_instant()?)),
            None => Some(confirmed),
        }
    }

    /// Who the members and the leader are thought to be, as that changes.
    pub fn seats(&self) -> watch::Receiver<Seats> {
        self.0.seats.subscribe()
    }

    /// The addresses of those that are thought to be the members.
    pub fn members(&self) -> Vec<String> {
        self.0.seats.borrow().members.clone()
    }

    /// The stream of updates for another mirror, which is at `cursors`. It is `None` unless this one is a branch of
    /// the [`tree`] and is up to date. An empty mirror must ask a member, which checks its history.
    pub fn feed(&self, cursors: Cursors) -> Option<impl Stream<Item = Feed> + use<>> {
        let offers = self.0.offer.subscribe();
        let is_fresh = offers.borrow().round.as_ref().is_some_and(|it| it.1.elapsed() < STALE);
        if !is_fresh || cursors.root.revision == 0 || !tree::has_branches(&self.state().layout) {
            return None;
        }
        // Each message that arrives is passed on at once, so that no level of the tree adds a beat of its own.
        let mut is_first = true;
        Some(stream(cursors, move |cursors| {
            let (mut offers, is_first) = (offers.clone(), std::mem::take(&mut is_first));
            async move {
                let has_news =
                    |it: &Offer| it.states.as_ref().is_some_and(|it| it.has_news_for(&cursors));
                let is_behind = |it: &Offer| {
                    it.states.as_ref().is_none_or(|it| it.root.revision < cursors.root.revision)
                };
                let waits = {
                    let offer = offers.borrow_and_update();
                    !has_news(&offer) && (!is_first || is_behind(&offer))
                };
                if waits {
                    timeout(BEAT * 3 / 2, offers.changed()).await.ok();
                }
                offers.borrow().clone()
            }
        }))
    }

    /// Passes a message on to the mirrors that this one feeds.
    pub(super) fn pass_on(&self, offer: Offer) {
        self.0.offer.send_replace(offer);
    }

    /// Publishes new states. The graphs go first, so that whoever waits for a revision of the root
    /// finds them at that revision too.
    pub(super) fn show(&self, states: &States) {
        let (mut graphs, mut absent) = (self.0.graphs.write(), self.0.absent.lock());
        absent.retain(|_, mirror| mirror.strong_count() > 0);
        graphs.retain(|&id, mirror| {
            let exists = states.graphs.contains_key(&id);
            absent.extend((!exists).then(|| (id, Arc::downgrade(&mirror.0))));
            exists
        });
        for (&id, state) in &states.graphs {
            let mirror = graphs.entry(id).or_insert_with(|| {
                let held = absent.remove(&id).and_then(|mirror| mirror.upgrade());
                held.map_or_else(|| Self::with_seats(self.0.seats.clone()), Self)
            });
            mirror.show_one(state.clone());
        }
        drop((graphs, absent));
        self.show_one(states.root.clone());
    }

    fn show_one(&self, state: Arc<State>) {
        if state.layout.version != self.map().version {
            *self.0.map.write() = Arc::new(map_of(&state));
        }
        // Catalog time stands still without a leader, so it can make the swap seem more recent. Only a server that
        // has had a confirmation from before the swap knows how long ago that was at most.
        let mut until = self.0.in_service_until.write();
        *until = state.layout.swapped_out_at.map(|at| {
            until.unwrap_or_else(|| {
                let confirmed = self.0.confirmations.read().back().map(|&(_, moment)| moment);
                let by_catalog =
                    Moment::now().shifted(Duration::ZERO, state.now.since(at) + SWAP_SLACK);
                confirmed.min(by_catalog).filter(|_| at != Default::default())
            })
        });
        drop(until);
        self.0.state.send_replace(state);
    }

    /// Notes that a majority confirmed these epochs as the newest, in answer to a question sent at `asked`.
    pub(super) fn confirm(&self, newest: &Newest, asked: Moment) {
        self.confirm_one(Epoch(0), asked);
        for &(id, epoch) in &newest.epochs {
            self.graph(id).inspect(|graph| graph.confirm_one(epoch, asked));
        }
    }

    fn confirm_one(&self, epoch: Epoch, asked: Moment) {
        let mut confirmations = self.0.confirmations.write();
        match confirmations.back_mut() {
            Some((last, at)) if *last == epoch => *at = asked.max(*at),
            Some((last, _)) if *last > epoch => {}
            last => {
                // This epoch includes all that older ones do, so its instant is never earlier than
                // theirs.
                let asked = last.map_or(asked, |(_, at)| asked.max(*at));
                confirmations.push_back((epoch, asked));
            }
        }
        if confirmations.len() > MAX_CONFIRMATIONS {
            confirmations.pop_front();
        }
    }

    /// Updates the list of members, unless `seats` has an earlier Raft term than the known one. Even
    /// then it is believed if it comes from a member that has lately heard from a majority (`fresh`),
    /// because the known term may be that of a candidate which died before anyone else heard of it.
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
    let schema = state.schema().cloned().filter(|_| state.newest() >= Epoch::IMPORT);
    let is_imported = schema.is_some();
    let placements = layout.placements().iter().filter(|_| is_imported);
    let is_up = |id: &ServerId| layout.servers[id].silent_since.is_none();
    ClusterMap {
        version: layout.version,
        mixes_tables: true,
        level: layout.level(),
        erased: layout.erased(),
        dated_from: Some(if layout.uses(13) { layout.dated_from } else { ClusterMap::UNDATED }),
        schema,
        lineage: layout.lineage.clone(),
        newest: state.newest(),
        servers: layout.roster().map(|(id, server)| (id, server.address.clone())).collect(),
        readers: placements
            .clone()
            .map(|placement| placement.ready_readers().filter(is_up).collect())
            .collect(),
        tellers: shoal_catalog::tellers::all(layout).into_iter().skip(1).collect(),
        placement: placements.map(|placement| placement.replicas.clone()).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRAPH: GraphId = GraphId(7);

    fn with_graph_at(revision: u64) -> States {
        let state = State { revision, ..State::default() };
        let mut states = States::default();
        states.graphs.insert(GRAPH, Arc::new(state));
        states
    }

    /// A member whose state has diverged may leave a graph out, until the mirror follows another.
    #[test]
    fn the_mirror_of_a_graph_that_was_left_out_for_a_moment_goes_on_changing() {
        let root = Mirror::new(Vec::new());
        root.show(&with_graph_at(1));
        let held = root.graph(GRAPH).unwrap();
        root.show(&States::default());
        assert!(root.graph(GRAPH).is_none());
        root.show(&with_graph_at(3));
        assert_eq!(held.state().revision, 3);
    }
}
