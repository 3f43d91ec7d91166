//! Asks the directory where a write's nodes live.
//!
//! Each partition holds one *shard* of the directory, and any one of its replicas can answer for it. So
//! about two in five servers are enough to cover all shards. If some stay silent for twice the usual
//! latency, the gateway *hedges*: it also asks other replicas of their shards, and avoids the silent
//! servers for a while.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shoal_catalog::State;
use shoal_protocol::{Error, ServerId};
use shoal_types::{Epoch, Handle, Node, PartitionId, Schema, Time, mix};
use tokio::time::{Instant, timeout_at};

use super::no_majority;
use super::rounds::{Rounds, Traffic};
use super::sizes::Sizes;
use crate::peers::messages::{Activity, Locate, LocateActive, Located};
use crate::replicas::Replicas;
use crate::shortage::Problem;

/// A hedge is sent after this many times the usual latency, within these bounds.
const HEDGE_FACTOR: u32 = 2;
const MIN_HEDGE: Duration = Duration::from_millis(15);
const MAX_HEDGE: Duration = Duration::from_millis(500);
/// The hedge is delayed by this much for each id. A very large write takes long everywhere, and would
/// otherwise be looked up at all three replicas.
const ID_TIME: Duration = Duration::from_nanos(250);
/// After a server has failed or been too slow, for this long it is asked only if no other can be.
const SHUNNED: Duration = Duration::from_secs(1);
/// A large write's ids are looked up this many at a time, which bounds the questions and the answers.
pub(super) const IDS_AT_A_TIME: usize = 1 << 18;

/// What the directory says of one id.
pub(super) type Answer = Result<Found, Missing>;

/// An id that has no node.
#[derive(Clone, Copy)]
pub(super) struct Missing {
    /// An epoch that does not hold it.
    pub epoch: Epoch,
    /// The graph's clock at that epoch, or [`Time::MIN`] if the answer did not say. If another write
    /// has created the node since, its first row is no earlier than this.
    pub clock: Time,
    /// Whether its id may have been erased.
    pub was_erased: bool,
    /// Whether its shard keeps a [removal](super::removals) of its edges for an idle feed.
    pub has_removals: bool,
}

/// A node that exists.
#[derive(Clone, Copy)]
pub(super) struct Found {
    pub handle: Handle,
    /// It has had a row or an edge at this time or later.
    pub active: Time,
    /// If `active` is known to be the exact time of its latest row or edge, the epoch at which that was
    /// so.
    pub exact_at: Option<Epoch>,
}

/// A gateway's client of the directory, which remembers which servers have been answering.
pub(super) struct Directory {
    replicas: Arc<Replicas>,
    rounds: Arc<Rounds<Locate>>,
    /// Combines concurrent writes' look-ups as `rounds` does, for a graph that drops idle nodes. These
    /// look-ups also ask for the time of each node's latest row or edge.
    active_rounds: Arc<Rounds<LocateActive>>,
    /// The latest value of the graph's clock in any answer to those look-ups.
    clock: AtomicI64,
    pub sizes: Mutex<Sizes>,
    usual_wait: Mutex<Duration>,
    shunned_until: Mutex<BTreeMap<ServerId, Instant>>,
}

/// A shard whose answer is still missing.
#[derive(Default)]
struct Open {
    /// Where its ids are in the request.
    places: Vec<usize>,
    /// The servers that have the question now.
    asking: Vec<ServerId>,
    /// The servers that could not answer for it since the last hedge.
    declined: Vec<ServerId>,
}

impl Directory {
    pub fn new(replicas: Arc<Replicas>, traffic: &Arc<Traffic>) -> Self {
        let rounds = Rounds::new(replicas.clone(), traffic);
        Self {
            active_rounds: Rounds::new(replicas.clone(), traffic),
            clock: AtomicI64::new(Time::MIN),
            replicas,
            rounds,
            sizes: Mutex::default(),
            usual_wait: Mutex::default(),
            shunned_until: Mutex::default(),
        }
    }

    /// The graph's clock as last heard, if the graph drops idle nodes.
    pub fn clock(&self) -> Time {
        self.clock.load(Ordering::Relaxed)
    }

    /// See [`Rounds::hurry`].
    pub fn hurry(&self, schema: &Schema) {
        if schema.drops_idle() { self.active_rounds.hurry() } else { self.rounds.hurry() }
    }

    /// Looks up each id, at the epoch `at_least` or a later one. An id is missing at all its places or at none.
    pub async fn locate(
        &self,
        schema: &Schema,
        ids: &[Node],
        at_least: Epoch,
        deadline: Instant,
    ) -> Result<Vec<Answer>, Error> {
        let mut answers = Vec::with_capacity(ids.len());
        for ids in ids.chunks(IDS_AT_A_TIME) {
            answers.extend(self.locate_some(schema, ids, at_least, deadline).await?);
        }
        if ids.len() > IDS_AT_A_TIME {
            agree(ids, &mut answers);
        }
        Ok(answers)
    }

    async fn locate_some(
        &self,
        schema: &Schema,
        ids: &[Node],
        at_least: Epoch,
        deadline: Instant,
    ) -> Result<Vec<Answer>, Error> {
        let with_activity = schema.drops_idle();
        let departure =
            || if with_activity { self.active_rounds.departure() } else { self.rounds.departure() };
        let (mut open, erased) =
            (by_shard(schema, ids), self.replicas.ports().state().layout.erased());
        let mut handles = vec![
            Err(Missing {
                epoch: at_least,
                clock: Time::MIN,
                was_erased: false,
                has_removals: false
            });
            ids.len()
        ];
        let mut calls = FuturesUnordered::new();
        let mut patience = (*self.usual_wait.lock() * HEDGE_FACTOR).clamp(MIN_HEDGE, MAX_HEDGE);
        let work = ID_TIME * ids.len() as u32;
        let (mut hedge_at, mut problem) = (departure() + work + patience, None);
        let mut due: Vec<PartitionId> = open.keys().copied().collect();
        while !open.is_empty() {
            for (server, shards) in self.cover(&mut open, std::mem::take(&mut due)) {
                let ids_of = |shard| open[&shard].places.iter().map(|&place| ids[place]).collect();
                let question = Locate { shards: shards.iter().map(|&s| (s, ids_of(s))).collect() };
                calls.push(async move {
                    let sent = departure();
                    (server, shards, sent, self.ask(schema, server, question, with_activity).await)
                });
            }
            let next = async {
                match calls.next().await {
                    Some(call) => call,
                    None => std::future::pending().await,
                }
            };
            let Ok((server, shards, sent, answer)) = timeout_at(hedge_at.min(deadline), next).await
            else {
                if Instant::now() >= deadline {
                    return Err(no_majority(open.into_keys().collect(), problem.as_ref(), ""));
                }
                for (&shard, waiting) in &mut open {
                    waiting.asking.iter().for_each(|&server| self.shun(server));
                    waiting.declined.clear();
                    due.push(shard);
                }
                patience = (patience * 2).min(MAX_HEDGE);
                hedge_at = departure() + work + patience;
                continue;
            };
            let mut answers = match answer {
                Ok(answers) => {
                    self.note_wait(sent.elapsed());
                    answers.into_iter()
                }
                Err(why) => {
                    self.shun(server);
                    problem = Some(why);
                    Vec::new().into_iter()
                }
            };
            for shard in shards {
                let answer = answers.next().flatten();
                let Some(waiting) = open.get_mut(&shard) else { continue };
                if let Some((answer, activity)) = answer.filter(|(answer, _)| {
                    answer.epoch >= erased && waiting.is_settled_by(answer, at_least, schema)
                }) {
                    let Activity { clock, times } =
                        activity.unwrap_or(Activity { clock: Time::MIN, times: Vec::new() });
                    self.clock.fetch_max(clock, Ordering::Relaxed);
                    let mut times = times.into_iter();
                    let mut found = |handle| {
                        let exact = times.next();
                        let active = exact.unwrap_or(answer.active_since);
                        Found { handle, active, exact_at: exact.map(|_| answer.epoch) }
                    };
                    for ((&at, handle), place) in
                        waiting.places.iter().zip(&answer.handles).zip(0..)
                    {
                        handles[at] = handle.map(&mut found).ok_or(Missing {
                            epoch: answer.epoch,
                            clock,
                            was_erased: answer.erased.binary_search(&place).is_ok(),
                            has_removals: answer.with_removals.binary_search(&place).is_ok(),
                        });
                    }
                    self.sizes.lock().hear(shard, answer.nodes);
                    open.remove(&shard);
                } else {
                    waiting.asking.retain(|&asked| asked != server);
                    waiting.declined.push(server);
                    due.push(shard);
                }
            }
        }
        Ok(handles)
    }

    async fn ask(
        &self,
        schema: &Schema,
        server: ServerId,
        question: Locate,
        with_activity: bool,
    ) -> Result<Vec<Option<(Located, Option<Activity>)>>, Problem> {
        Ok(if with_activity {
            let answers =
                self.active_rounds.ask(schema.graph, server, LocateActive(question)).await?;
            answers.into_iter().map(|it| it.map(|(located, it)| (located, Some(it)))).collect()
        } else {
            let answers = self.rounds.ask(schema.graph, server, question).await?;
            answers.into_iter().map(|it| it.map(|located| (located, None))).collect()
        })
    }

    /// Chooses one more server to ask for each of the `due` shards, unless all its replicas have been
    /// asked.
    ///
    /// It takes the shards in order, and for each that has no server yet, picks the replica whose
    /// server can answer for the most shards. Each gateway begins at another shard and prefers other servers,
    /// which spreads the calls.
    fn cover(
        &self,
        open: &mut BTreeMap<PartitionId, Open>,
        mut due: Vec<PartitionId>,
    ) -> Vec<(ServerId, Vec<PartitionId>)> {
        let (state, me) = (self.replicas.ports().state(), self.replicas.ports().me.server);
        let replicas =
            |shard| state.placement(shard).into_iter().flat_map(|at| &at.replicas).copied();
        let mut able: BTreeMap<ServerId, Vec<PartitionId>> = BTreeMap::new();
        for &shard in &due {
            let Some(Open { asking, declined, .. }) = open.get(&shard) else { continue };
            for server in
                replicas(shard).filter(|it| !asking.contains(it) && !declined.contains(it))
            {
                able.entry(server).or_default().push(shard);
            }
        }
        due.sort_by_key(|shard| shard.0.wrapping_sub(me.0));
        let mut chosen = Vec::new();
        for shard in due {
            let offers = replicas(shard).filter_map(|server| {
                let shards = able.get(&server).filter(|shards| shards.contains(&shard))?;
                let distance = (server != me, mix(u64::from(me.0) << 32 | u64::from(server.0)));
                Some((self.is_shunned(&state, server), Reverse(shards.len()), distance, server))
            });
            let Some((server, shards)) = offers.min().and_then(|best| able.remove_entry(&best.3))
            else {
                continue;
            };
            for &covered in &shards {
                open.entry(covered).and_modify(|waiting| waiting.asking.push(server));
                for other in replicas(covered) {
                    able.entry(other).and_modify(|shards| shards.retain(|&it| it != covered));
                }
            }
            chosen.push((server, shards));
        }
        chosen
    }

    fn note_wait(&self, wait: Duration) {
        let mut usual = self.usual_wait.lock();
        *usual = (*usual * 31 + wait.min(MAX_HEDGE)) / 32;
    }

    fn shun(&self, server: ServerId) {
        self.shunned_until.lock().insert(server, Instant::now() + SHUNNED);
    }

    fn is_shunned(&self, state: &State, server: ServerId) -> bool {
        state.layout.servers.get(&server).is_none_or(|server| server.silent_since.is_some())
            || self.shunned_until.lock().get(&server).is_some_and(|&until| Instant::now() < until)
    }
}

impl Open {
    fn is_settled_by(&self, answer: &Located, at_least: Epoch, schema: &Schema) -> bool {
        // A node that was found at an older epoch is still there, unless idle nodes are dropped.
        answer.handles.len() == self.places.len()
            && (answer.epoch >= at_least
                || (!schema.drops_idle() && answer.handles.iter().all(Option::is_some)))
    }
}

/// Treats an id as missing everywhere if any look-up missed it. Another write may create it between two of them.
fn agree(ids: &[Node], answers: &mut [Answer]) {
    let misses = ids.iter().zip(&*answers).filter_map(|(id, answer)| Some((id, answer.err()?)));
    let misses: HashMap<_, _> = misses.collect();
    for (id, answer) in ids.iter().zip(answers).filter(|(_, answer)| answer.is_ok()) {
        if let Some(&miss) = misses.get(id) {
            *answer = Err(miss);
        }
    }
}

fn by_shard(schema: &Schema, ids: &[Node]) -> BTreeMap<PartitionId, Open> {
    let owners = schema.owners();
    let mut places = vec![Vec::new(); schema.partitions as usize];
    for (place, &id) in ids.iter().enumerate() {
        places[owners.shard_of(id.id).index()].push(place);
    }
    let asked = (0..).map(PartitionId).zip(places).filter(|(_, places)| !places.is_empty());
    asked.map(|(shard, places)| (shard, Open { places, ..Open::default() })).collect()
}

#[cfg(test)]
mod tests {
    use shoal_types::{NodeId, TableId};

    use super::*;

    #[test]
    fn an_id_that_one_look_up_missed_is_missing_at_all_its_places() {
        let ids = [7, 8, 9, 7, 8, 9].map(|id| Node { table: TableId(0), id: NodeId(id) });
        let found = Ok(Found { handle: Handle(1), active: 0, exact_at: None });
        let missing =
            Err(Missing { epoch: Epoch(3), clock: 0, was_erased: false, has_removals: false });
        let mut answers = [found, missing, found, missing, found, found];
        agree(&ids, &mut answers);
        let missed_at = answers.map(|it| it.err().map(|it| it.epoch.0));
        assert_eq!(missed_at, [Some(3), Some(3), None, Some(3), Some(3), None]);
    }
}
