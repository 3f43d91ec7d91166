//! The entry to a read: checking its arguments, and running its steps as the scheduler directs.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use foldhash::fast::FixedState;
use shoal_protocol::reads::Work;
use shoal_protocol::{Error, Priority};
use shoal_scheduler::{ColdStart, Next, Wanted};
use shoal_types::{Epoch, Group, Handle, PartitionId, TableId, Time};

use super::additions;
use super::depot::Role;
use super::device::DeviceCaches;
use super::erased::Spares;
use super::plan::Plan;
use super::session::{Session, StepAside, Stop};
use super::shuttle::most_rider_nodes;
use super::steps::{Given, Scratch, Steps};
use super::times::{check_request, require_times};
use super::turn::wait_for_turn;
use crate::batch::{Rows, TimeRules};
use crate::buffer::Pool;
use crate::cluster::{Cluster, Process};
use crate::focus::Focus;
use crate::freshness::Dated;
use crate::net::Ticket;
use crate::options::Deadline;
use crate::process::{PerProcess, lock};
use crate::typed::{TypedBatch, TypedSample};

/// The most idle *workspaces* that a client keeps. A workspace is the working memory of one read.
const MAX_IDLE_WORKSPACES: usize = 64;
/// A workspace is given back to the system after a hop whose answers were larger than this.
const MAX_KEPT_DRAW_BYTES: usize = 64 << 20;

/// To estimate the size of a batch before it is drawn, no node is taken to have more neighbors than this.
const LIKELY_DEGREE: u32 = 25;

/// A read has stalled if it waited for servers for no more than its time divided by this.
const STALLED: u32 = 4;
/// A read that has waited for a majority gives the catalog this long, which is enough for an election.
const CATALOG_WAIT: Duration = Duration::from_secs(5);

/// How one try at a read went.
#[derive(Default)]
struct Tried {
    /// How long it waited for servers.
    waited: Duration,
    /// See [`Session::doubtful_epoch`].
    doubtful_epoch: Option<Epoch>,
    cold_start: Option<ColdStart>,
    /// The epoch that it chose last.
    epoch: Epoch,
}

/// The working memory of past reads, kept for the next ones.
#[derive(Default)]
pub struct Workspaces {
    idle: PerProcess<Mutex<Vec<Scratch>>>,
    /// The pool for these reads' results, if that is not the connection's.
    own_buffers: Option<PerProcess<Pool>>,
    device_caches: Option<Arc<DeviceCaches>>,
}

impl Workspaces {
    pub fn with_own_buffers(device_cache_bytes: Option<usize>) -> Self {
        let device_caches = device_cache_bytes.map(|bytes| DeviceCaches::new(bytes).into());
        Self {
            idle: PerProcess::default(),
            own_buffers: Some(PerProcess::default()),
            device_caches,
        }
    }
}

/// One request.
pub struct Reader<'a> {
    pub(super) cluster: &'a Cluster,
    pub(super) process: Arc<Process>,
    pub(super) workspaces: &'a Workspaces,
    pub(super) focus: &'a Focus,
    pub(super) deadline: Deadline<'a>,
    /// Given the epoch that the request has chosen, returns the one to try first.
    agree: Option<&'a dyn Fn(Epoch) -> Epoch>,
    role: Role,
    /// Whether it has been admitted as a large batch.
    has_place: bool,
    step_aside: Option<StepAside<'a>>,
    /// Which erased nodes it goes on without, and the most that a request may allow.
    pub(super) spares: Spares,
    may_spare: Spares,
}

impl<'a> Reader<'a> {
    pub fn new(
        cluster: &'a Cluster,
        workspaces: &'a Workspaces,
        focus: &'a Focus,
        deadline: Deadline<'a>,
    ) -> Self {
        let process = cluster.process.get();
        Self {
            cluster,
            process,
            workspaces,
            focus,
            deadline,
            agree: None,
            role: Role::Alone,
            has_place: false,
            step_aside: None,
            spares: Spares::None,
            may_spare: Spares::Seeds,
        }
    }

    /// Lets a loader adjust the chosen epoch, though never to one older than the client has seen.
    pub fn agreeing(self, agree: &'a dyn Fn(Epoch) -> Epoch) -> Self {
        Self { agree: Some(agree), ..self }
    }

    /// A reader for one try at a small read, whose caller deals with lost partitions.
    pub(super) fn stepping_aside<'b>(&self, step_aside: StepAside<'b>) -> Reader<'b>
    where
        'a: 'b,
    {
        let Self { cluster, workspaces, focus, deadline, spares, .. } = *self;
        Reader {
            step_aside: Some(step_aside),
            spares,
            ..Reader::new(cluster, workspaces, focus, deadline)
        }
    }

    /// Makes an erased seed fail a batch even with [`TypedSample::allow_erased`], since its place counts.
    pub fn keeping_seeds(self) -> Self {
        Self { may_spare: Spares::Neighbors, ..self }
    }

    pub fn sample(mut self, sample: &TypedSample, wanted: Wanted) -> Result<TypedBatch, Error> {
        let Self { cluster, workspaces, focus, deadline, may_spare, .. } = self;
        let wanted = additions::having(sample.tables(), wanted, &cluster.newest_schema.load())?;
        loop {
            let mut batch = self.sample_once(sample, wanted)?;
            if batch.fit_to_epoch(&cluster.newest_schema.load()) {
                return Ok(batch);
            }
            self = Self { may_spare, ..Self::new(cluster, workspaces, focus, deadline) };
        }
    }

    fn sample_once(mut self, sample: &TypedSample, wanted: Wanted) -> Result<TypedBatch, Error> {
        let (cluster, workspaces, focus, deadline) =
            (self.cluster, self.workspaces, self.focus, self.deadline);
        if sample.allow_erased && matches!(wanted, Wanted::Exactly(_)) {
            self.spares = self.may_spare;
        }
        match (self.sample_with_others(sample, wanted), wanted) {
            // The batches that it went with have held it to their epoch.
            (Err(Error::Erased { .. }), Wanted::Newest(_)) => {
                let (plan, own) = (
                    Plan::new(sample, &cluster.newest_schema.load())?,
                    [(sample.seed_count(), sample.seed)],
                );
                let alone = Reader::new(cluster, workspaces, focus, deadline);
                let wanted = alone.having(&sample.groups, wanted);
                alone.read(&sample.seeds, wanted, |steps| steps.sample_all(sample, &plan, &own))
            }
            // A purge zeroes the weights of erased edges, which changes the other picks from their lists.
            (Ok(mut batch), Wanted::Exactly(epoch))
                if sample.weight_attr.is_some() && epoch < cluster.erased() =>
            {
                batch.erased = batch.erased.max(1);
                if sample.allow_erased { Ok(batch) } else { Err(Error::Erased { ids: Vec::new() }) }
            }
            (outcome, _) => outcome,
        }
    }

    fn sample_with_others(
        mut self,
        sample: &TypedSample,
        wanted: Wanted,
    ) -> Result<TypedBatch, Error> {
        let plan = Plan::new(sample, &self.cluster.newest_schema.load())?;
        let (mut wanted, kind) =
            (self.having(&sample.groups, wanted), std::mem::discriminant(&sample.subgraphs));
        let (process, seeds) = (Arc::clone(&self.process), sample.seed_count());
        let hashing = FixedState::default();
        let recipe = hashing.hash_one((&sample.fanouts, &sample.groups, kind, sample.induced));
        let (shape, nodes) =
            (hashing.hash_one((seeds, recipe)), |most| plan.most_nodes(seeds, most));
        // An epoch that nobody has seen may never come, and other batches must not wait for it.
        let (Wanted::Newest(epoch) | Wanted::Exactly(epoch)) = wanted;
        let (is_seen, options) = (epoch <= self.cluster.seen.mark().epoch, &self.cluster.options);
        let always = options.always_teamwork;
        let is_plain = self.agree.is_none() && self.workspaces.own_buffers.is_none();
        if nodes(u32::MAX) <= most_rider_nodes(options.priority)
            && (is_seen && is_plain && !sample.induced && !self.deadline.is_patient)
            && (!always || options.priority == Priority::High)
        {
            return self.by_shuttle(sample, &plan, wanted);
        }
        let _first = process.admission.ramp_up(nodes(u32::MAX), &self.deadline)?;
        let mut admitted = process.admission.admit(shape, &self.deadline)?;
        let mut turn = None;
        let size = process.admission.is_large((recipe, shape), seeds, nodes(LIKELY_DEGREE));
        let is_large = size != Some(false);
        if is_large && process.admission.needs_turn() {
            let look_up = |deadline| {
                let reader = Reader::new(self.cluster, self.workspaces, self.focus, deadline);
                reader.handles_of(&sample.seeds, wanted).map(drop)
            };
            let batch = (&mut admitted, size.is_none());
            turn = wait_for_turn(self.cluster, &process, batch, self.deadline, look_up)?;
        }
        self.deadline = process.admission.renewed(self.deadline);
        self.has_place = admitted.has_place() || turn.is_some();
        let deadline = self.deadline;
        let _trip;
        if (is_large || always) && self.cluster.is_wide() && is_seen {
            let rounds = (!always).then_some((plan.hops, &sample.groups, kind));
            let shape =
                FixedState::default().hash_one((rounds, self.focus.dtype.map(|it| it as u8)));
            (_trip, self.role, wanted) = process.depot.join(shape, wanted, &self.deadline)?;
        }
        let keep_turn = || {
            turn.iter().for_each(Ticket::keep);
            deadline.check_interrupted().is_err()
        };
        let ticking = if turn.is_some() { deadline.ticking(&keep_turn) } else { deadline };
        let outcome = Reader { deadline: ticking, ..self }.read(&sample.seeds, wanted, |steps| {
            steps.sample_all(sample, &plan, &[(seeds, sample.seed)])
        });
        let verdict = match &outcome {
            Ok(batch) => {
                let nodes = batch.nodes.iter().map(|nodes| nodes.n_id.len()).sum();
                lock(&process.health).delivered(nodes, admitted.began.elapsed());
                process.admission.note_size(recipe, seeds, nodes);
                Some(admitted.delivered(nodes, deadline.timeout))
            }
            Err(Error::Unavailable { .. }) => {
                if size.is_none() {
                    process.admission.note_size(recipe, seeds, nodes(LIKELY_DEGREE));
                }
                admitted.failed()
            }
            Err(_) => None,
        };
        turn.into_iter().zip(verdict).for_each(|(turn, verdict)| turn.end(verdict));
        outcome
    }

    /// The epochs to read from, so that a group which was added a moment ago is not missing.
    fn having(&self, groups: &[TableId], wanted: Wanted) -> Wanted {
        let schema = self.cluster.newest_schema.load();
        let added = groups
            .iter()
            .filter_map(|&table| schema.group_of(table))
            .filter_map(|it| it.shown.or(it.added));
        let added = added.filter(|&epoch| epoch != Group::NOT_YET);
        match self.past_erasures(wanted) {
            Wanted::Newest(least) => Wanted::Newest(added.fold(least, Epoch::max)),
            exactly => exactly,
        }
    }

    /// The group that a read of rows is about.
    pub(super) fn group(&self) -> Result<TableId, Error> {
        self.focus.group(&self.cluster.newest_schema.load())
    }

    pub fn features(self, ids: &[i64], wanted: Wanted) -> Result<Rows, Error> {
        let (nodes, group) = (self.focus.nodes()?, self.group()?);
        let wanted = self.having(&[group], wanted);
        self.read(&[(nodes, ids)], wanted, |steps| steps.rows(group))
    }

    pub fn features_as_of(
        self,
        ids: &[i64],
        times: &[Time],
        wanted: Wanted,
    ) -> Result<Rows, Error> {
        check_request(&self.cluster.schema, ids.len(), times, TimeRules::ROWS_ALONE, &[])?;
        let (given, group) = (&[(self.focus.nodes()?, ids)], self.group()?);
        let wanted = self.having(&[group], wanted);
        self.read(given, wanted, |steps| steps.rows_as_of(group, given, times))
    }

    pub fn created(self, ids: &[i64], wanted: Wanted) -> Result<Dated<Vec<Time>>, Error> {
        require_times(&self.cluster.schema)?;
        let given = &[(self.focus.nodes()?, ids)];
        self.read_dated(given, wanted, |steps| steps.created())
    }

    pub fn clock(self, partition: PartitionId, wanted: Wanted) -> Result<Dated<Time>, Error> {
        require_times(&self.cluster.schema)?;
        self.read_dated(&[], wanted, |steps| steps.clock(partition))
    }

    pub fn degrees(self, ids: &[i64], wanted: Wanted) -> Result<Dated<Vec<u64>>, Error> {
        let (relation, nodes) = (self.focus.relation()?, self.focus.nodes()?);
        self.read_dated(&[(nodes, ids)], wanted, |steps| steps.degrees(relation))
    }

    pub fn handles(self, ids: &[i64], wanted: Wanted) -> Result<Dated<Vec<Handle>>, Error> {
        let nodes = self.focus.nodes()?;
        self.handles_of(&[(nodes, ids)], wanted)
    }

    pub fn handles_of(self, ids: &Given, wanted: Wanted) -> Result<Dated<Vec<Handle>>, Error> {
        self.read_dated(ids, wanted, |steps| steps.handles())
    }

    /// Finds the epoch that a request would read now, if it can be read.
    pub fn probe(self, wanted: Wanted) -> Result<Dated<()>, Error> {
        self.read_dated(&[], wanted, |_| Ok(()))
    }

    fn read_dated<T>(
        self,
        ids: &Given,
        wanted: Wanted,
        fetch: impl Fn(&mut Steps) -> Result<T, Stop>,
    ) -> Result<Dated<T>, Error> {
        self.read(ids, wanted, |steps| {
            let value = fetch(steps)?;
            Ok(Dated { value, epoch: steps.session.epoch, lag: steps.session.lag() })
        })
    }

    /// Locates `ids`, and runs `fetch` at the epoch that is chosen. Either may have to be done again. It also returns that epoch.
    pub(super) fn read_once<T>(
        &mut self,
        ids: &Given,
        wanted: Wanted,
        fetch: impl Fn(&mut Steps) -> Result<T, Stop>,
    ) -> (Result<T, Error>, Epoch) {
        let mut tried = Tried::default();
        if let Some(step_aside) = self.step_aside {
            return (self.persist((ids, step_aside), wanted, fetch, &mut tried), tried.epoch);
        }
        let (process, deadline) = (self.process.clone(), self.deadline);
        let may_sleep = !self.has_place && !deadline.is_patient;
        let terms = (self.cluster.options.vigil_places.as_deref(), may_sleep);
        let outcome = process.admission.vigils.keep(terms, &deadline, |vigil| {
            self.persist((ids, &|lost| vigil.goes_on(lost)), wanted, &fetch, &mut tried)
        });
        (outcome, tried.epoch)
    }

    fn persist<T>(
        &mut self,
        read: (&Given, StepAside),
        wanted: Wanted,
        fetch: impl Fn(&mut Steps) -> Result<T, Stop>,
        tried: &mut Tried,
    ) -> Result<T, Error> {
        let allowed = self.deadline.left();
        let result = self.attempt(read, wanted, &fetch, tried);
        if let (Some(epoch), Ok(_) | Err(Error::UnknownNode { .. })) =
            (tried.doubtful_epoch, &result)
        {
            let fresher =
                match self.cluster.resolve(None, self.deadline.share(2).within(CATALOG_WAIT)) {
                    Ok(newest) if newest <= epoch => return result,
                    newest => {
                        newest.and_then(|it| self.attempt(read, Wanted::Newest(it), &fetch, tried))
                    }
                };
            // Reads do not depend on the catalog, and the first result's lag is true.
            return if matches!(fresher, Err(Error::Unavailable { .. })) {
                result
            } else {
                fresher
            };
        }
        // A loader's batch gets a second try if its own process has used up its time. That happens when the process
        // is paused, and when a new virtual machine first touches its memory.
        // So does a job's first batch. And a loader waits for as long as servers say that they are loading their rows.
        let (mut result, mut is_first_try) = (result, true);
        while self.deadline.is_patient && matches!(result, Err(Error::Unavailable { .. })) {
            let has_stalled = self.deadline.passed() && tried.waited <= allowed / STALLED;
            let is_excused = has_stalled || tried.cold_start == Some(ColdStart::OfClient);
            if tried.cold_start != Some(ColdStart::OfServers)
                && !(is_excused && std::mem::take(&mut is_first_try))
            {
                break;
            }
            self.deadline = self.deadline.counted_from(Instant::now());
            result = self.attempt(read, wanted, &fetch, tried);
        }
        result
    }

    /// One try at a read. It notes in `tried` how that went.
    fn attempt<T>(
        &mut self,
        (ids, goes_on): (&Given, StepAside),
        wanted: Wanted,
        fetch: impl Fn(&mut Steps) -> Result<T, Stop>,
        tried: &mut Tried,
    ) -> Result<T, Error> {
        let named = ids.iter().map(|it| it.0).chain(self.focus.table);
        let wanted = additions::having(named, wanted, &self.cluster.newest_schema.load())?;
        let (line, servers) = (&self.process.admission.line, self.cluster.map.load().servers.len());
        let place = (!self.has_place).then(|| line.enter(servers, &self.deadline)).transpose()?;
        let place = Cell::new(place);
        let step_aside = |lost| {
            place.set(None);
            goes_on(lost)
        };
        let workspaces = self.workspaces.idle.get();
        let mut scratch = lock(&workspaces).pop().unwrap_or_default();
        scratch.fetcher.buffers = match &self.workspaces.own_buffers {
            Some(own) => own.get(),
            None => Arc::clone(&self.process.buffers),
        };
        let mut session =
            Session::new(self.cluster, &self.process, self.focus, wanted, self.deadline);
        session.role = std::mem::replace(&mut self.role, Role::Alone);
        session.spares = self.spares;
        session.step_aside = Some(&step_aside);
        scratch.device.caches.clone_from(&self.workspaces.device_caches);
        let mut steps = Steps { session, scratch: &mut scratch };
        let (mut outcome, mut fetched) = (Ok(()), None);
        let result = loop {
            outcome = match steps.session.advance(outcome) {
                Next::Locate { or_newer } => steps.locate(Work::Locate { or_newer }, ids),
                Next::Ask { or_newer } => steps.session.ask(Work::Locate { or_newer }),
                Next::Fetch => {
                    if let Some(agree) = self.agree.take() {
                        steps.session.prefer(agree(steps.session.epoch));
                    }
                    // Drop any earlier result first, so that the new one reuses its memory.
                    drop(fetched.take());
                    steps.session.stats.rows_from_cache = 0;
                    let epoch = steps.session.epoch;
                    self.cluster
                        .reading(epoch, || {
                            steps.locate_at_epoch()?;
                            steps.refuse_erased(ids)?;
                            fetch(&mut steps)
                        })
                        .map(|result| fetched = Some(result))
                }
                Next::Finish(outcome) => {
                    break outcome.map(|()| fetched.expect("a read ends well only after a fetch"));
                }
            };
        };
        let result = result.map_err(|error| steps.name_unknown(error));
        if let (Some(place), Ok(_)) = (place.take(), &result) {
            place.succeeded();
        }
        *tried = Tried {
            waited: steps.session.waited(),
            doubtful_epoch: steps.session.doubtful_epoch(),
            cold_start: steps.session.cold_start(),
            epoch: steps.session.epoch,
        };
        let is_worth_keeping = steps.session.most_drawn_bytes <= MAX_KEPT_DRAW_BYTES;
        let mut idle = lock(&workspaces);
        if is_worth_keeping && idle.len() < MAX_IDLE_WORKSPACES {
            idle.push(scratch);
            drop(idle);
        } else {
            drop(idle);
            free_in_time(scratch, &self.deadline);
        }
        // The name is confirmed last, so that a read which fails anyway says which partitions are down.
        // The other errors, such as an unknown node, are statements about the graph just as a result is.
        if !matches!(result, Err(Error::Unavailable { .. } | Error::Interrupted)) {
            self.cluster.confirm_name(self.deadline)?;
        }
        result
    }
}

/// Frees a workspace without missing the deadline. That can take a good part of the time that it took to fill.
fn free_in_time(scratch: Scratch, deadline: &Deadline) {
    if deadline.left() < deadline.began.elapsed() {
        // If no thread starts, the workspace is freed here.
        drop(std::thread::Builder::new().name("shoal-free".into()).spawn(move || drop(scratch)));
    }
}
