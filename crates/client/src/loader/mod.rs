//! Prefetches batches, and returns them in order.
//!
//! Each batch in flight has its own thread, which makes one ordinary call and then holds the result
//! until it is taken. So a loader holds no more batches than were requested, and each deadline starts
//! at the request, or when an overloaded cluster gives the batch its turn.
//! The caller decides which seeds make a batch.
//!
//! Batches that are in flight together [choose](choices) their epochs so that a later batch never has
//! an earlier one. But a fault can still make a read fall back to an older epoch, a batch grows stale
//! while it waits, and the loader's client may meanwhile write or read a newer epoch. So when a batch is
//! taken, it is fetched again if its lag is over `max_lag`, or if it is older than an epoch that the
//! client has seen. In the second case it is fetched at exactly that epoch. At the newest epoch it would
//! be newer than the batches that wait behind it, and each of those would have to be fetched again too.
//! A batch is also fetched again if nodes have been erased meanwhile, even a snapshot's.

mod choices;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use shoal_protocol::Error;
use shoal_types::{Epoch, TableId, Time, TimeCursor};

use self::choices::Choices;
use crate::batch::{Subgraphs, TimeRules};
use crate::options::Deadline;
use crate::process::{Pid, lock};
use crate::read::Wanted;
use crate::{Batch, Buffer, Call, Client, Sample, Source, TypedBatch, TypedSample};

/// What all of a loader's batches have in common.
#[derive(Clone, Debug, Default)]
pub struct Recipe {
    /// As in a [`Sample`].
    pub fanouts: Vec<i32>,
    /// As in a [`Sample`].
    pub features: bool,
    /// Whether each seed gets a subgraph of its own even if it has no time.
    pub disjoint: bool,
    /// For the batches whose seeds have times.
    pub time_rules: TimeRules,
    /// The timeout for fetching each batch, in place of the client's.
    pub timeout: Option<Duration>,
}

impl Recipe {
    /// The batch around these seeds, as of their times if there are any.
    pub fn sample<'a>(
        &'a self,
        seeds: &'a [i64],
        times: Option<&'a [Time]>,
        seed: u64,
    ) -> Sample<'a> {
        let subgraphs = subgraphs(times, self.time_rules, self.disjoint);
        Sample { seeds, fanouts: &self.fanouts, seed, features: self.features, subgraphs }
    }
}

/// A [`Recipe`] that names its tables.
#[derive(Clone, Debug, Default)]
pub struct TypedRecipe {
    /// As in a [`TypedSample`].
    pub fanouts: Vec<(TableId, Vec<i32>)>,
    /// As in a [`TypedSample`].
    pub groups: Vec<TableId>,
    /// As in a [`TypedSample`].
    pub induced: bool,
    /// As in a [`TypedSample`].
    pub weight_attr: Option<String>,
    /// As in a [`TypedSample`]. In a loader, an erased seed still fails its batch.
    pub allow_erased: bool,
    /// As in a [`Recipe`].
    pub disjoint: bool,
    /// As in a [`Recipe`].
    pub time_rules: TimeRules,
    /// As in a [`Recipe`].
    pub timeout: Option<Duration>,
}

impl TypedRecipe {
    /// The batch around these seeds, as of their times if there are any.
    pub fn sample<'a>(
        &'a self,
        seeds: &'a [(TableId, Vec<i64>)],
        times: Option<&'a [Time]>,
        seed: u64,
    ) -> TypedSample<'a> {
        TypedSample {
            seeds: seeds.iter().map(|(nodes, ids)| (*nodes, &ids[..])).collect(),
            fanouts: self.fanouts.iter().map(|(relation, hops)| (*relation, &hops[..])).collect(),
            seed,
            groups: self.groups.clone(),
            subgraphs: subgraphs(times, self.time_rules, self.disjoint),
            induced: self.induced,
            weight_attr: self.weight_attr.as_deref(),
            allow_erased: self.allow_erased,
            ..TypedSample::default()
        }
    }
}

fn subgraphs(times: Option<&[Time]>, rules: TimeRules, disjoint: bool) -> Subgraphs<'_> {
    match times {
        Some(times) => Subgraphs::AsOf(times, rules),
        None if disjoint => Subgraphs::Disjoint,
        None => Subgraphs::Shared,
    }
}

/// Fetches the batches that it is asked for, all at once. Dropping it stops them.
///
/// It hands over no batch that is older than an epoch which its source has seen. A batch's epoch counts
/// as seen by the source only once it is handed over. After a `fork`, the child may only drop it.
pub struct Loader {
    /// The client that the loader was made from.
    origin: Client,
    shared: Arc<Shared>,
    /// The workers whose batches have not been taken, in the order in which those were asked for.
    busy: VecDeque<Worker>,
    idle: Vec<Worker>,
    /// How many batches have been asked for.
    asked: u64,
    /// No batch that is returned from now on has an older epoch than this.
    min_epoch: Epoch,
    pid: Pid,
}

struct Shared {
    source: Source,
    /// A recipe that does not fit the graph fails each batch.
    recipe: Result<TypedRecipe, Error>,
    choices: Mutex<Choices>,
    stopped: AtomicBool,
    reached_limit: AtomicBool,
}

struct Order {
    number: u64,
    /// The newest epoch that the loader had seen when this batch was asked for.
    min_epoch: Epoch,
    seeds: Vec<(TableId, Vec<i64>)>,
    times: Option<Vec<Time>>,
    seed: u64,
    /// The last erasure that the client knew of when this batch was asked for.
    erased: Epoch,
}

/// A thread, which ends when this is dropped.
struct Worker {
    orders: SyncSender<Order>,
    results: Receiver<(Order, Result<TypedBatch, Error>)>,
}

impl Loader {
    /// The most batches that may have been asked for and not yet taken.
    pub const MAX_AHEAD: usize = 64;

    /// A loader that has been asked for nothing yet.
    pub fn new(source: &Source, recipe: Recipe) -> Self {
        let Recipe { disjoint, time_rules, timeout, .. } = recipe;
        let typed = source.client().typed(&recipe.sample(&[], None, 0)).map(|sample| TypedRecipe {
            weight_attr: None,
            fanouts: sample
                .fanouts
                .iter()
                .map(|&(relation, hops)| (relation, hops.to_vec()))
                .collect(),
            groups: sample.groups,
            induced: false,
            allow_erased: false,
            disjoint,
            time_rules,
            timeout,
        });
        Self::with(source, typed)
    }

    /// The same, for batches of any types and groups.
    pub fn typed(source: &Source, recipe: TypedRecipe) -> Self {
        Self::with(source, Ok(recipe))
    }

    fn with(source: &Source, recipe: Result<TypedRecipe, Error>) -> Self {
        let (origin, source, min_epoch) = match source {
            Source::Live(client) => (client, Source::Live(client.detached()), client.seen()),
            Source::Snapshot(snapshot) => (snapshot.client(), source.clone(), snapshot.epoch()),
        };
        let (choices, stopped, reached_limit) = Default::default();
        Self {
            origin: origin.clone(),
            shared: Arc::new(Shared { source, recipe, choices, stopped, reached_limit }),
            busy: VecDeque::new(),
            idle: Vec::new(),
            asked: 0,
            min_epoch,
            pid: Pid::current(),
        }
    }

    /// Makes every batch taken from now on at least as new as `epoch`, unless it is a snapshot's.
    pub fn advance_to(&mut self, epoch: Epoch) {
        if let Source::Live(client) = &self.shared.source {
            client.advance_to(epoch);
            self.min_epoch = self.min_epoch.max(epoch);
        }
    }

    /// Whether any batch so far had a feature that was converted to 8 bits or float16, and is at the limit
    /// of that type's range. It may have been larger.
    pub fn has_reached_limit(&self) -> bool {
        self.shared.reached_limit.load(Ordering::Relaxed)
    }

    /// See [`Client::expect_seeds`].
    pub fn expect_seeds(&self, nodes: TableId, ids: impl Iterator<Item = i64>) {
        self.origin.expect_seeds(nodes, ids);
    }

    /// See [`Client::announce`].
    pub fn announce(&self, cursors: Vec<TimeCursor>) {
        self.origin.announce(cursors);
    }

    /// Starts to fetch a batch, as of its seeds' times if there are any.
    pub fn ask(
        &mut self,
        seeds: Vec<i64>,
        times: Option<Vec<Time>>,
        seed: u64,
    ) -> Result<(), Error> {
        self.ask_typed(vec![(self.origin.focus.nodes()?, seeds)], times, seed)
    }

    /// As [`Loader::ask`], with seeds as in a [`TypedSample`].
    pub fn ask_typed(
        &mut self,
        seeds: Vec<(TableId, Vec<i64>)>,
        times: Option<Vec<Time>>,
        seed: u64,
    ) -> Result<(), Error> {
        if self.busy.len() == Self::MAX_AHEAD {
            let most = Self::MAX_AHEAD;
            let problem = format!("a loader holds at most {most} batches: take one first");
            return Err(Error::InvalidArgument(problem));
        }
        let worker = self.idle.pop().map_or_else(|| Worker::start(&self.shared), Ok)?;
        self.advance_to(self.origin.seen());
        let (number, erased) = (self.asked, self.origin.cluster.erased());
        let order = Order { number, min_epoch: self.min_epoch, seeds, times, seed, erased };
        worker.orders.send(order).map_err(|_| worker_lost())?;
        self.asked += 1;
        self.busy.push_back(worker);
        Ok(())
    }

    /// Waits for the earliest batch that was asked for and has not been taken. If it failed, its error
    /// is returned, and the next call gives the next batch.
    pub fn take(&mut self, interrupted: &dyn Fn() -> bool) -> Result<Batch, Error> {
        self.take_typed(interrupted).map(TypedBatch::plain)
    }

    /// As [`Loader::take`], with every type and group.
    pub fn take_typed(&mut self, interrupted: &dyn Fn() -> bool) -> Result<TypedBatch, Error> {
        let worker = self.busy.pop_front().ok_or_else(|| {
            Error::InvalidArgument("no batch is under way: ask for one first".into())
        })?;
        let began = Instant::now();
        let (order, result) = loop {
            match worker.results.recv_timeout(Deadline::TICK) {
                Ok(done) => break done,
                Err(RecvTimeoutError::Timeout) if interrupted() => return Err(Error::Interrupted),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Err(worker_lost()),
            }
        };
        self.idle.push(worker);
        lock(&self.shared.choices).forget_before(order.number + 1);
        let erased = match result {
            Ok(_) => self.shared.last_erasure(&order, interrupted)?,
            Err(_) => order.erased,
        };
        self.advance_to(self.origin.seen().max(erased));
        let Source::Live(client) = &self.shared.source else {
            if erased <= order.erased {
                return result;
            }
            drop(result);
            let mut batch = self.shared.fetch(&order, interrupted)?;
            batch.stats.refetches = 1;
            return Ok(batch);
        };
        let is_stale =
            |batch: &TypedBatch| client.options().max_lag.is_some_and(|most| batch.lag() > most);
        let (is_over_max_lag, is_too_old) = match &result {
            Ok(batch) => (is_stale(batch), batch.epoch < self.min_epoch),
            // The node may have been created since the batch was asked for.
            Err(Error::UnknownNode { .. }) => (false, true),
            Err(_) => return result,
        };
        let batch = if is_over_max_lag || is_too_old {
            let needs_newest = is_over_max_lag || result.is_err();
            // Drop the old batch first, so that the new one reuses its memory.
            drop(result);
            let (sample, call) = self.shared.request(&order, interrupted)?;
            // The time that the caller has already waited counts against its deadline.
            let deadline = client.deadline(&call).patient().counted_from(began);
            let exactly = Wanted::Exactly(self.min_epoch);
            let level = || client.reader_until(deadline).sample(&sample, exactly);
            let mut batch = match (!needs_newest).then(level) {
                Some(Ok(batch)) if !is_stale(&batch) => batch,
                None
                | Some(
                    Ok(_)
                    | Err(Error::EpochExpired(_) | Error::UnknownNode { .. } | Error::Erased { .. }),
                ) => client.read_newest_until(deadline, |it, wanted| it.sample(&sample, wanted))?,
                Some(Err(error)) => return Err(error),
            };
            batch.stats.refetches = 1;
            self.shared.look_for_limit(&batch);
            batch
        } else {
            result?
        };
        self.advance_to(batch.epoch);
        self.origin.note_seen(batch.epoch, batch.lag());
        Ok(batch)
    }
}

impl Drop for Loader {
    fn drop(&mut self) {
        self.shared.stopped.store(true, Ordering::Relaxed);
        // After a fork, the workers are leaked and not dropped, since a thread that no longer exists
        // may hold a channel's lock.
        if self.pid != Pid::current() {
            self.busy.drain(..).chain(self.idle.drain(..)).for_each(std::mem::forget);
        }
    }
}

impl Shared {
    /// The last erasure that a batch must heed.
    fn last_erasure(&self, order: &Order, interrupted: &dyn Fn() -> bool) -> Result<Epoch, Error> {
        self.source.client().erasure_to_heed(&self.request(order, interrupted)?.1)
    }

    fn fetch(&self, order: &Order, interrupted: &dyn Fn() -> bool) -> Result<TypedBatch, Error> {
        let (sample, call) = self.request(order, interrupted)?;
        let agree = |wanted| lock(&self.choices).agree(order.number, wanted);
        let client = self.source.client();
        let reader = client.reader_until(client.deadline(&call).patient());
        if let Source::Snapshot(snapshot) = &self.source {
            return reader.keeping_seeds().sample(&sample, Wanted::Exactly(snapshot.epoch()));
        }
        client.hand_over(reader.agreeing(&agree).sample(&sample, Wanted::Newest(order.min_epoch))?)
    }

    fn look_for_limit(&self, batch: &TypedBatch) {
        let client = self.source.client();
        let schema = client.cluster.newest_schema.load();
        let reaches = |(table, rows): &(_, Buffer<u8>)| {
            schema
                .group_of(*table)
                .filter(|it| it.dtype != client.focus.read_as(it.dtype))
                .is_some_and(|it| client.focus.read_as(it.dtype).reaches_limit(rows))
        };
        let is_known = self.reached_limit.load(Ordering::Relaxed);
        if !is_known && batch.nodes.iter().flat_map(|nodes| &nodes.features).any(reaches) {
            self.reached_limit.store(true, Ordering::Relaxed);
        }
    }

    fn request<'a>(
        &'a self,
        order: &'a Order,
        interrupted: &'a dyn Fn() -> bool,
    ) -> Result<(TypedSample<'a>, Call<'a>), Error> {
        let recipe = self.recipe.as_ref().map_err(Error::clone)?;
        let mut sample = recipe.sample(&order.seeds, order.times.as_deref(), order.seed);
        sample.allow_erased &= matches!(self.source, Source::Snapshot(_));
        Ok((sample, Call { timeout: recipe.timeout, interrupted: Some(interrupted) }))
    }
}

impl Worker {
    fn start(shared: &Arc<Shared>) -> Result<Self, Error> {
        let shared = Arc::clone(shared);
        let ((orders, inbox), (outbox, results)) = (sync_channel(1), sync_channel(1));
        let work = move || {
            inbox.iter().try_for_each(|order| {
                let began = Instant::now();
                let result = shared.fetch(&order, &|| shared.stopped.load(Ordering::Relaxed)).map(
                    |mut batch| {
                        shared.look_for_limit(&batch);
                        batch.stats.fetch_time = began.elapsed();
                        batch
                    },
                );
                outbox.send((order, result)).ok()
            })
        };
        match std::thread::Builder::new().name("shoal-loader".into()).spawn(work) {
            Ok(_) => Ok(Self { orders, results }),
            Err(error) => Err(Error::unavailable(format!(
                "no thread could be started ({error}): fetch fewer batches ahead"
            ))),
        }
    }
}

fn worker_lost() -> Error {
    Error::unavailable("a loader's thread panicked: please report what it printed")
}
