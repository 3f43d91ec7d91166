//! Batches the calls of concurrent writes.
//!
//! A write asks a little of nearly every server, and each call has a fixed cost at both ends:
//! packets, wake-ups, and for a store an fsync. So while a gateway has several writes, their
//! questions wait for the next *round*, in which each server gets them all in one call. Only the
//! calls are shared. Every write has its own deadline, retries and outcome, and a write that is
//! alone never waits.
//!
//! Rounds are far apart while writes arrive at their own pace, since waiting then costs no
//! throughput. They are close together while some writer says that it is waiting to send its next
//! write. Either way, a round that makes more calls is followed by a longer gap, and one that makes very many
//! sends them through [relays](super::relays). Feeds that have set out [together](super::together) wait for no gap.
//!
//! The questions of [express](super::express) writes wait for no round. Each server has one look-up of theirs at a time, and
//! those that come meanwhile share the next. Their stores share a call if they come within a short *beat*, and do not wait
//! for the last one's sync: a replica that has a part can apply it, however slow its disk is.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shoal_graph::Part;
use shoal_protocol::ServerId;
use shoal_types::GraphId;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::express;
use super::relays::{MOST_DIRECT, Parcel, Relays};
use crate::peers::messages::{
    Addressed, Locate, LocateActive, Question, Releases, Store, Superseded,
};
use crate::ports::Lane;
use crate::replicas::Replicas;
use crate::shortage::{Declined, Problem, Shortage};

/// The time between rounds, as a base, an addition for each of the last round's calls, and a maximum. Longer gaps in a
/// larger cluster hold down a gateway's calls a second.
type Gap = (Duration, Duration, Duration);
const RELAXED: Gap =
    (Duration::from_millis(60), Duration::from_micros(800), Duration::from_millis(150));
const URGENT: Gap =
    (Duration::from_millis(2), Duration::from_micros(100), Duration::from_millis(30));
/// With more gateways than this, their rounds are further apart, up to twice.
const FEW_GATEWAYS: usize = 4;
/// Rounds stay close together for this long after such an *urgent* write has arrived.
const URGENCY: Duration = Duration::from_millis(200);
/// Writes that were woken by the same answer are ready for their next step within about this time
/// of each other.
const STRAGGLERS: Duration = Duration::from_millis(1);
/// While no write is urgent, a round waits for stragglers again and again for as long as they come, up to this often.
const MOST_WAITS: usize = 8;
/// Only questions up to this size wait for a round. A larger one would gain nothing.
const SMALL_BYTES: usize = 64 << 10;
/// A larger store still gains, since it shares a sync, and then an epoch in which the writes are put in order of time.
const SMALL_STORE_BYTES: usize = 256 << 10;
/// The beat of express stores, and how many of their calls one server may have.
const EXPRESS_BEAT: Duration = Duration::from_millis(3);
const MOST_EXPRESS_CALLS: usize = 8;
/// A question is encoded, and then copied to its connection.
pub(super) const SENT_COPIES: usize = 2;
/// No further question joins a call of this size.
const FULL_BYTES: usize = 1 << 20;

/// A question that can be merged with others of its kind into one call.
pub(super) trait Shared: Question + Send + Sized + 'static {
    /// How many rounds of this kind of question may be sent in the time of one [`Gap`].
    const ROUNDS_A_GAP: u32;
    /// Whether the writes of one earlier round ask it one after another, as each has been worked on.
    const COMES_IN_WAVES: bool = false;
    /// Whether its answer waits for a disk.
    const IS_SYNCED: bool = false;
    /// Roughly how large it is.
    fn bytes(&self) -> usize;
    /// Whether it may get the answer to other questions too.
    fn can_join(&self) -> bool {
        self.bytes() <= SMALL_BYTES
    }
    /// Adds another question to this one, and returns how many items of the answer will be that one's.
    fn join(&mut self, other: Self) -> usize;
    /// Splits off the last `items` of a combined answer, which belong to the question that was merged
    /// last.
    fn part_with(answer: &mut Self::Answer, items: usize) -> Self::Answer;
}

impl Shared for Locate {
    const ROUNDS_A_GAP: u32 = 1;

    fn bytes(&self) -> usize {
        self.shards.iter().map(|(_, ids)| size_of_val(&ids[..])).sum()
    }

    fn join(&mut self, other: Self) -> usize {
        let items = other.shards.len();
        self.shards.extend(other.shards);
        items
    }

    fn part_with(answer: &mut Self::Answer, items: usize) -> Self::Answer {
        answer.split_off(answer.len().saturating_sub(items))
    }
}

impl Shared for LocateActive {
    const ROUNDS_A_GAP: u32 = Locate::ROUNDS_A_GAP;

    fn bytes(&self) -> usize {
        self.0.bytes()
    }

    fn join(&mut self, other: Self) -> usize {
        self.0.join(other.0)
    }

    fn part_with(answer: &mut Self::Answer, items: usize) -> Self::Answer {
        answer.split_off(answer.len().saturating_sub(items))
    }
}

impl Shared for Store {
    // Storing parts may have rounds twice as often as looking up nodes, so that it can catch up after a
    // slow round.
    const ROUNDS_A_GAP: u32 = 2;
    const COMES_IN_WAVES: bool = true;
    const IS_SYNCED: bool = true;

    fn bytes(&self) -> usize {
        self.parts.iter().map(|(_, part)| part.bytes().len()).sum()
    }

    /// A few bytes that remove many edges may be refused for the memory that they need.
    fn can_join(&self) -> bool {
        self.bytes() <= SMALL_STORE_BYTES
            && !self.parts.iter().any(|(_, part)| Part::may_remove_many(part.bytes()))
    }

    fn join(&mut self, other: Self) -> usize {
        self.parts.extend(other.parts);
        0
    }

    fn part_with(answer: &mut Self::Answer, _: usize) -> Self::Answer {
        answer.clone()
    }
}

impl Shared for Superseded {
    const ROUNDS_A_GAP: u32 = 4;

    fn bytes(&self) -> usize {
        size_of_val(&self.parts[..])
    }

    fn join(&mut self, other: Self) -> usize {
        self.parts.extend(&other.parts);
        other.parts.len()
    }

    fn part_with(answer: &mut Self::Answer, items: usize) -> Self::Answer {
        answer.split_off(answer.len().saturating_sub(items))
    }
}

impl Shared for Releases {
    const ROUNDS_A_GAP: u32 = 1;

    fn bytes(&self) -> usize {
        size_of_val(&self.attempts[..])
    }

    fn join(&mut self, other: Self) -> usize {
        self.attempts.extend(other.attempts);
        0
    }

    fn part_with((): &mut (), _: usize) {}
}

/// The writes that a gateway has under way.
pub(super) struct Traffic {
    writes: AtomicUsize,
    /// How many of them have set out [together](super::together) with others.
    in_company: AtomicUsize,
    /// Whether the cluster is so large that even a write that is alone needs the relays.
    is_wide: AtomicBool,
    /// How many gateways are thought to share the writes.
    pub gateways: AtomicUsize,
    relays: Relays,
    urgent_until: Mutex<Option<Instant>>,
}

/// Counts one write in the [`Traffic`], until this is dropped.
pub(super) struct UnderWay<'a>(&'a Traffic, bool);

impl Traffic {
    pub fn new(replicas: Arc<Replicas>) -> Arc<Self> {
        let (writes, in_company, is_wide, gateways, urgent_until) = Default::default();
        let relays = Relays::new(replicas);
        Arc::new(Self { writes, in_company, is_wide, gateways, relays, urgent_until })
    }

    pub fn enter(&self, (urgent, has_company): (bool, bool), servers: usize) -> UnderWay<'_> {
        self.is_wide.store(servers > MOST_DIRECT, Ordering::Relaxed);
        if urgent {
            *self.urgent_until.lock() = Some(Instant::now() + URGENCY);
        }
        self.writes.fetch_add(1, Ordering::Relaxed);
        self.in_company.fetch_add(has_company.into(), Ordering::Relaxed);
        UnderWay(self, has_company)
    }

    fn has_company(&self) -> bool {
        self.in_company.load(Ordering::Relaxed) > 0
    }

    pub fn writes(&self) -> usize {
        self.writes.load(Ordering::Relaxed)
    }

    pub fn is_urgent(&self) -> bool {
        self.urgent_until.lock().is_some_and(|until| Instant::now() < until)
    }

    fn gap(&self, calls: u32) -> Duration {
        let by = |(least, per_call, most): Gap| (least + per_call * calls).min(most);
        let gap = match (self.is_urgent(), self.is_wide.load(Ordering::Relaxed)) {
            (true, false) => return by(URGENT),
            (false, false) => return by(RELAXED),
            (true, true) => by(URGENT).max(by(RELAXED) / 3),
            (false, true) => by(RELAXED),
        };
        // Every server answers each gateway's rounds. And servers that are slow to answer gain from larger rounds.
        let crowding = self.gateways.load(Ordering::Relaxed).clamp(FEW_GATEWAYS, 2 * FEW_GATEWAYS);
        (gap * crowding as u32 / FEW_GATEWAYS as u32).max(self.relays.usual_answer())
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.writes.fetch_sub(1, Ordering::Relaxed);
        self.0.in_company.fetch_sub(self.1.into(), Ordering::Relaxed);
    }
}

type Caller<Q> = oneshot::Sender<Result<<Q as Question>::Answer, Problem>>;
type Answered<A> = oneshot::Receiver<Result<A, Problem>>;
/// The further callers of a call, each with how many items of the answer are its own.
type Others<Q> = Vec<(Caller<Q>, usize)>;
type Queue<Q> = Vec<(Q, Caller<Q>)>;

/// The rounds of one kind of question.
pub(super) struct Rounds<Q: Shared> {
    replicas: Arc<Replicas>,
    traffic: Arc<Traffic>,
    next: Mutex<Round<Q>>,
    /// Says that the next round's departure has been brought forward.
    hurried: Notify,
    /// For each server that has an express call, the questions for its next.
    express: Mutex<BTreeMap<(GraphId, ServerId), Queue<Q>>>,
    began: Instant,
}

struct Round<Q: Shared> {
    /// When the next round will be sent. If it has no question yet, this is the earliest time at which
    /// it may be.
    departure: Instant,
    questions: BTreeMap<(GraphId, ServerId), Queue<Q>>,
}

impl<Q: Shared<Answer: Send>> Rounds<Q> {
    pub fn new(replicas: Arc<Replicas>, traffic: &Arc<Traffic>) -> Arc<Self> {
        let next = Mutex::new(Round { departure: Instant::now(), questions: BTreeMap::new() });
        Arc::new(Self {
            replicas,
            traffic: traffic.clone(),
            next,
            hurried: Notify::new(),
            express: Mutex::default(),
            began: Instant::now(),
        })
    }

    /// The end of the present `period`. Questions that wait for that meet in one round.
    pub fn next_beat(&self, period: Duration) -> Instant {
        crate::ports::next_beat(self.began, period)
    }

    /// Has the next round leave as soon as the questions that are about to be asked are in it.
    pub fn hurry(&self) {
        let (mut next, soon) = (self.next.lock(), Instant::now() + STRAGGLERS);
        if next.departure > soon {
            next.departure = soon;
            self.hurried.notify_one();
        }
    }

    /// About when a question that is asked now will be sent.
    pub fn departure(&self) -> Instant {
        if self.is_alone() || express::is_on() {
            Instant::now()
        } else {
            self.next.lock().departure.max(Instant::now())
        }
    }

    /// As [`Replicas::ask`], but in the next round. A large question goes at once, if there is the memory
    /// to send it.
    pub async fn ask(
        self: &Arc<Self>,
        graph: GraphId,
        to: ServerId,
        question: Q,
    ) -> Result<Q::Answer, Problem> {
        let (ports, bytes) = (self.replicas.ports(), question.bytes());
        let mut _room = None;
        if bytes > SMALL_BYTES && to != ports.me.server {
            let room = self.replicas.budget().promise(
                &ports.disk,
                (SENT_COPIES * bytes) as u64,
                Instant::now(),
            );
            // The caller asks again. Whatever this server lacks, it must not be taken for the other's.
            _room =
                Some(Box::pin(room).await.map_err(|_| Problem {
                    server: ports.me.server,
                    why: Shortage::Busy.into(),
                })?);
        }
        let can_join = question.can_join();
        if express::is_on() && can_join {
            return answer_of(to, self.ask_express(graph, to, question)).await;
        }
        let is_alone = self.is_alone();
        if (is_alone && !self.traffic.is_wide.load(Ordering::Relaxed)) || !can_join {
            // This future is large and seldom needed, and a write has one of its own for each server.
            return Box::pin(self.replicas.ask(graph, to, question)).await;
        }
        if is_alone {
            self.hurry();
        }
        self.join(graph, to, question).await
    }

    /// Asks in the next round, even if no other write is under way.
    pub async fn join(
        self: &Arc<Self>,
        graph: GraphId,
        to: ServerId,
        question: Q,
    ) -> Result<Q::Answer, Problem> {
        let (caller, answer) = oneshot::channel();
        {
            let mut next = self.next.lock();
            if next.questions.is_empty() {
                next.departure = next.departure.max(Instant::now() + STRAGGLERS);
                tokio::spawn(self.clone().send());
            }
            next.questions.entry((graph, to)).or_default().push((question, caller));
        }
        answer_of(to, answer).await
    }

    fn ask_express(
        self: &Arc<Self>,
        graph: GraphId,
        to: ServerId,
        question: Q,
    ) -> Answered<Q::Answer> {
        let ((caller, answer), mut all) = (oneshot::channel(), self.express.lock());
        let queue = match all.entry((graph, to)) {
            Entry::Occupied(queue) => queue.into_mut(),
            Entry::Vacant(none) => {
                tokio::spawn(self.clone().send_express(graph, to));
                none.insert(Vec::new())
            }
        };
        queue.push((question, caller));
        answer
    }

    /// Makes one call after another, until no question is left.
    async fn send_express(self: Arc<Self>, graph: GraphId, to: ServerId) {
        let next = || {
            let mut all = self.express.lock();
            let questions = all.remove(&(graph, to)).filter(|it| !it.is_empty())?;
            all.insert((graph, to), Vec::new());
            Some(questions)
        };
        let (mut calls, most) =
            (FuturesUnordered::new(), if Q::IS_SYNCED { MOST_EXPRESS_CALLS } else { 1 });
        while let Some(questions) = next() {
            calls.extend(joined(questions).map(|(joint, first, others)| {
                self.call(graph, to, Way::Express(joint), first, others)
            }));
            if Q::IS_SYNCED {
                let beat = sleep_until(self.next_beat(EXPRESS_BEAT));
                calls.by_ref().chain(futures::stream::pending()).take_until(beat).count().await;
            }
            while calls.len() >= most {
                calls.next().await;
            }
        }
        calls.count().await;
    }

    fn is_alone(&self) -> bool {
        self.traffic.writes() <= 1 && !self.traffic.has_company()
    }

    async fn send(self: Arc<Self>) {
        let departure = || self.next.lock().departure;
        while timeout_at(departure(), self.hurried.notified()).await.is_ok() {}
        let waiting = || self.next.lock().questions.values().map(Vec::len).sum::<usize>();
        for _ in 0..if Q::COMES_IN_WAVES { MOST_WAITS } else { 0 } {
            if self.is_alone() || self.traffic.is_urgent() || self.traffic.has_company() {
                break;
            }
            let before = waiting();
            sleep(STRAGGLERS).await;
            if waiting() == before {
                break;
            }
        }
        let round = {
            let mut next = self.next.lock();
            let gap = self.traffic.gap(next.questions.len() as u32) / Q::ROUNDS_A_GAP;
            next.departure = Instant::now() + gap;
            std::mem::take(&mut next.questions)
        };
        let (is_relayed, ports) = (round.len() > MOST_DIRECT, self.replicas.ports());
        let (calls, mut parcels) = (FuturesUnordered::new(), BTreeMap::<_, Vec<_>>::new());
        for ((graph, to), questions) in round {
            for (joint, first, others) in joined(questions) {
                let way = if is_relayed && joint.bytes() <= SMALL_BYTES && to != ports.me.server {
                    let question = Addressed { graph, to, request: joint.into() }.encode();
                    let (answer, relayed) = oneshot::channel();
                    let parcel = Parcel { to, question: question.clone(), answer };
                    parcels.entry(graph).or_default().push(parcel);
                    Way::Relayed(question, relayed)
                } else {
                    Way::Direct(joint)
                };
                calls.push(self.call(graph, to, way, first, others));
            }
        }
        let (relays, mut carrying) = (&self.traffic.relays, Vec::new());
        for (graph, parcels) in parcels {
            let groups = relays.group(&ports.state(), parcels);
            carrying.extend(groups.into_iter().map(|group| relays.carry(graph, group)));
        }
        tokio::join!(join_all(carrying), calls.count());
    }

    /// Makes one call, for as long as anybody waits for it.
    async fn call(
        &self,
        graph: GraphId,
        to: ServerId,
        way: Way<Q>,
        mut first: Caller<Q>,
        mut others: Others<Q>,
    ) {
        let abandoned = async {
            first.closed().await;
            for (caller, _) in &mut others {
                caller.closed().await;
            }
        };
        let asking = async {
            let answer = match way {
                Way::Direct(joint) => return Box::pin(self.replicas.ask(graph, to, joint)).await,
                Way::Express(joint) => {
                    return Box::pin(self.replicas.ask_on(Lane::Express, graph, to, joint)).await;
                }
                Way::Relayed(question, relayed) => match relayed.await {
                    Ok(answer) => answer,
                    Err(_) => self.replicas.ports().peers.call(to, Q::LANE, question).await,
                },
            };
            self.replicas.read_answer::<Q>(to, answer)
        };
        let mut answer = tokio::select! {
            biased;
            () = abandoned => return,
            answer = asking => answer,
        };
        let mut own = |items| {
            answer.as_mut().map(|answer| Q::part_with(answer, items)).map_err(|why| why.clone())
        };
        let others = Vec::from_iter(others.into_iter().rev().map(|it| (it.0, own(it.1))));
        // The writes go on in the order in which they came, so that none makes an earlier one late.
        for (caller, answer) in [(first, answer)].into_iter().chain(others.into_iter().rev()) {
            let _ = caller.send(answer);
        }
    }
}

async fn answer_of<A>(server: ServerId, answer: Answered<A>) -> Result<A, Problem> {
    answer.await.unwrap_or_else(|_| Err(Problem { server, why: "its caller is stopping".into() }))
}

/// Merges the questions that are still waited for into calls. Each comes with its callers.
fn joined<Q: Shared>(questions: Queue<Q>) -> impl Iterator<Item = (Q, Caller<Q>, Others<Q>)> {
    let mut questions = questions.into_iter().filter(|(_, caller)| !caller.is_closed());
    std::iter::from_fn(move || {
        let (mut joint, first) = questions.next()?;
        let (mut bytes, mut others) = (joint.bytes(), Vec::new());
        while bytes < FULL_BYTES
            && let Some((question, caller)) = questions.next()
        {
            bytes += question.bytes();
            others.push((caller, joint.join(question)));
        }
        Some((joint, first, others))
    })
}

/// How a call gets to its server.
enum Way<Q> {
    Direct(Q),
    Express(Q),
    /// The encoded question is kept, in case the relays give up on it.
    Relayed(Bytes, oneshot::Receiver<Result<Bytes, Declined>>),
}
