//! The entry to a read: checking its arguments, and running its steps as the scheduler directs.

use std::hash::BuildHasher;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use foldhash::fast::FixedState;
use shoal_protocol::reads::Work;
use shoal_protocol::{Error, Priority};
use shoal_scheduler::{Next, Wanted};
use shoal_types::{Epoch, Group, Handle, PartitionId, TableId, Time};

use super::depot::Role;
use super::device::DeviceCaches;
use super::plan::Plan;
use super::session::{Session, Stop};
use super::shuttle::{Boarding, RIDER_NODES, Shape, for_trip};
use super::split::split;
use super::steps::{Given, Scratch, Steps};
use super::times::{ROWS_ALONE, check_request, require_times};
use super::turn::wait_for_turn;
use crate::batch::{Rows, Subgraphs};
use crate::buffer::Pool;
use crate::cluster::{Cluster, Process};
use crate::focus::Focus;
use crate::freshness::Dated;
use crate::options::Deadline;
use crate::process::{PerProcess, lock};
use crate::typed::{TypedBatch, TypedSample};

/// The most idle *workspaces* that a client keeps. A workspace is the working memory of one read.
const MAX_IDLE_WORKSPACES: usize = 64;
/// A workspace is given back to the system after a hop whose answers were larger than this.
const MAX_KEPT_DRAW_BYTES: usize = 32 << 20;

/// To estimate the size of a batch before it is drawn, no node is taken to have more neighbors than this.
const LIKELY_DEGREE: u32 = 25;

/// So few rows are read as a batch without hops, which can share its calls.
const FEW_ROWS: usize = 16;

/// The most tries that a loader's batch gets, if each runs out of time though the cluster works.
const PATIENT_TRIES: usize = 3;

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
    cluster: &'a Cluster,
    process: Arc<Process>,
    workspaces: &'a Workspaces,
    pub(super) focus: &'a Focus,
    deadline: Deadline<'a>,
    /// Given the epoch that the request has chosen, returns the one to try first.
    agree: Option<&'a dyn Fn(Epoch) -> Epoch>,
    role: Role,
    keeps_blanks: bool,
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
            keeps_blanks: false,
        }
    }

    /// Another request with the same deadline.
    pub(super) fn again(&self) -> Self {
        Self::new(self.cluster, self.workspaces, self.focus, self.deadline)
    }

    /// Lets a loader adjust the chosen epoch, though never to one older than the client has seen.
    pub fn agreeing(self, agree: &'a dyn Fn(Epoch) -> Epoch) -> Self {
        Self { agree: Some(agree), ..self }
    }

    pub fn sample(mut self, sample: &TypedSample, wanted: Wanted) -> Result<TypedBatch, Error> {
        let plan = Plan::new(sample, &self.cluster.newest_schema.load())?;
        let (mut wanted, kind) =
            (self.having(&sample.groups, wanted), std::mem::discriminant(&sample.subgraphs));
        let (process, seeds) = (Arc::clone(&self.process), sample.seed_count());
        let shape = (seeds, &sample.fanouts, &sample.groups, kind, sample.induced);
        let (shape, nodes) =
            (FixedState::default().hash_one(shape), |most| plan.most_nodes(seeds, most));
        // An epoch that nobody has seen may never come, and other batches must not wait for it.
        let (Wanted::Newest(epoch) | Wanted::Exactly(epoch)) = wanted;
        let (is_seen, options) = (epoch <= self.cluster.seen.mark().epoch, &self.cluster.options);
        let always = options.always_teamwork;
        let is_plain = self.agree.is_none() && self.workspaces.own_buffers.is_none();
        if nodes(LIKELY_DEGREE) <= RIDER_NODES
            && (is_seen && is_plain && !sample.induced && !self.deadline.is_patient)
            && match always {
                true => options.priority == Priority::High,
                false => nodes(u32::MAX) <= RIDER_NODES,
            }
        {
            return self.by_shuttle(sample, &plan, wanted);
        }
        let _first = process.admission.ramp_up(nodes(u32::MAX), &self.deadline)?;
        let mut admitted = process.admission.admit(shape, &self.deadline)?;
        let mut turn = None;
        let is_large = process.admission.may_be_large(shape, nodes(LIKELY_DEGREE));
        if is_large && process.admission.needs_turn() {
            let look_up = |deadline| {
                let reader = Reader::new(self.cluster, self.workspaces, self.focus, deadline);
                reader.handles_of(&sample.seeds, wanted).map(drop)
            };
            turn = wait_for_turn(self.cluster, &process, &mut admitted, self.deadline, look_up)?;
        }
        self.deadline = process.admission.renewed(self.deadline);
        let timeout = self.deadline.timeout;
        let _trip;
        if (is_large || always) && self.cluster.is_wide() && is_seen {
            let rounds = (!always).then_some((plan.hops, &sample.groups, kind));
            let shape =
                FixedState::default().hash_one((rounds, self.focus.dtype.map(|it| it as u8)));
            (_trip, self.role, wanted) = process.depot.join(shape, wanted, &self.deadline)?;
        }
        let outcome = self.read(&sample.seeds, wanted, |steps| {
            steps.sample(sample, &plan, &[(seeds, sample.seed)])
        });
        let verdict = match &outcome {
            Ok(batch) => {
                let nodes = batch.nodes.iter().map(|nodes| nodes.n_id.len()).sum();
                lock(&process.health).delivered(nodes, admitted.began.elapsed());
                Some(admitted.delivered(nodes, timeout))
            }
            Err(Error::Unavailable { .. }) => admitted.failed(),
            Err(_) => None,
        };
        turn.into_iter().zip(verdict).for_each(|(turn, verdict)| turn.end(verdict));
        outcome
    }

    /// Samples a small batch, together with others if any are waiting.
    fn by_shuttle(
        self,
        sample: &TypedSample,
        plan: &Plan,
        wanted: Wanted,
    ) -> Result<TypedBatch, Error> {
        let TypedSample {
            seeds: _,
            seed,
            fanouts,
            groups,
            subgraphs,
            weight_attr,
            induced: _,
            allow_erased: _,
        } = sample;
        let (mut times, rules) = match *subgraphs {
            Subgraphs::AsOf(times, rules) => (times.to_vec(), Some(rules)),
            _ => Default::default(),
        };
        let are_disjoint = !matches!(subgraphs, Subgraphs::Shared);
        let fanouts = fanouts.iter().map(|it| (it.0, it.1.to_vec())).collect();
        let shape = Shape {
            fanouts,
            groups: groups.clone(),
            rules,
            are_disjoint,
            dtype: self.focus.dtype,
            by_weight: weight_attr.is_some(),
        };
        let (process, mut reads) = (self.process.clone(), vec![(sample.seed_count(), *seed)]);
        let read = (sample, &shape, plan.most_nodes(reads[0].0, LIKELY_DEGREE));
        let dawdles = self.cluster.options.always_teamwork;
        let mut trip = match process.shuttles.board(read, wanted, &self.deadline, dawdles)? {
            Boarding::Done(batch) => return Ok(*batch),
            Boarding::Drive(trip) => Some(trip),
            Boarding::Alone => None,
        };
        if let Some(trip) = trip.take_if(|it| !it.riders.is_empty()) {
            let mut lists = Vec::from_iter(sample.seeds.iter().map(|it| (it.0, it.1.to_vec())));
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
                subgraphs: rules.map_or(*subgraphs, |rules| Subgraphs::AsOf(&times, rules)),
                allow_erased: false,
                ..sample.clone()
            };
            let memory_bytes = self.focus.memory_bytes.saturating_mul(reads.len());
            let focus = Focus { memory_bytes, ..self.focus.clone() };
            let reader =
                Reader::new(self.cluster, self.workspaces, &focus, for_trip(&self.deadline));
            let counts = Vec::from_iter(reads.iter().map(|it| if are_disjoint { it.0 } else { 1 }));
            let whole =
                reader.read(&all.seeds, trip.wanted, |steps| steps.sample(&all, plan, &reads));
            match whole.and_then(|it| {
                split(it, (&counts, are_disjoint), &self.cluster.schema, &process.buffers)
            }) {
                Ok(mut batches) => {
                    batches.iter_mut().zip(&reads).for_each(|(batch, read)| batch.seed = read.1);
                    trip.end(batches.drain(1..));
                    return Ok(batches.remove(0));
                }
                Err(Error::Interrupted) => return Err(Error::Interrupted),
                Err(_) => {}
            }
        }
        self.read(&sample.seeds, wanted, |steps| steps.sample(sample, plan, &reads[..1]))
    }

    /// The epochs to read from, so that a group which was added a moment ago is not missing.
    fn having(&self, groups: &[TableId], wanted: Wanted) -> Wanted {
        let schema = self.cluster.newest_schema.load();
        let added = groups
            .iter()
            .filter_map(|&table| schema.group_of(table))
            .filter_map(|it| it.shown.or(it.added));
        let added = added.filter(|&epoch| epoch != Group::NOT_YET);
        match wanted {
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
        if (1..=FEW_ROWS).contains(&ids.len()) && self.workspaces.own_buffers.is_none() {
            let (seeds, groups) = (vec![(nodes, ids)], vec![group]);
            let sample =
                TypedSample { seeds, groups, subgraphs: Subgraphs::Disjoint, ..Default::default() };
            let TypedBatch { nodes, epoch, lag, stats, .. } = self.sample(&sample, wanted)?;
            let (_, x) =
                nodes.into_iter().flat_map(|it| it.features).next().expect("it has the group");
            return Ok(Rows { x, epoch, lag, stats });
        }
        let wanted = self.having(&[group], wanted);
        self.read(&[(nodes, ids)], wanted, |steps| steps.rows(group))
    }

    pub fn features_as_of(
        self,
        ids: &[i64],
        times: &[Time],
        wanted: Wanted,
    ) -> Result<Rows, Error> {
        check_request(&self.cluster.schema, ids.len(), times, ROWS_ALONE, &[])?;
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

    /// What the directory says of each id. It is a [blank](Handle::blank) for one that has been erased, with a count of
    /// zero unless the epoch had the node.
    pub fn locate(mut self, ids: &Given, wanted: Wanted) -> Result<Vec<Handle>, Error> {
        self.keeps_blanks = true;
        self.read(ids, wanted, |steps| Ok(steps.scratch.given.clone()))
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

    /// Locates `ids`, and runs `fetch` at the epoch that is chosen. Either may have to be done again.
    pub(super) fn read<T>(
        mut self,
        ids: &Given,
        wanted: Wanted,
        fetch: impl Fn(&mut Steps) -> Result<T, Stop>,
    ) -> Result<T, Error> {
        let mut waited = Duration::ZERO;
        for _ in 1..if self.deadline.is_patient { PATIENT_TRIES } else { 1 } {
            let allowed = self.deadline.left();
            let result = self.attempt(ids, wanted, &fetch, &mut waited);
            // Most of the time may have gone by in this process. That happens when it is paused, and when a new
            // virtual machine first touches its memory.
            let has_stalled = self.deadline.passed() && waited <= allowed / 2;
            if !(has_stalled && matches!(result, Err(Error::Unavailable { .. }))) {
                return result;
            }
            self.deadline = self.deadline.counted_from(Instant::now());
        }
        self.attempt(ids, wanted, &fetch, &mut waited)
    }

    /// One try at a read. It sets how long it has `waited` for servers.
    ///
    /// A read that hears of an erasure may have used an erased node, and begins again. If it ended well, once is enough,
    /// since any later erasure came while it ran.
    fn attempt<T>(
        &mut self,
        ids: &Given,
        wanted: Wanted,
        fetch: impl Fn(&mut Steps) -> Result<T, Stop>,
        waited: &mut Duration,
    ) -> Result<T, Error> {
        let mut is_first = true;
        loop {
            let erased = self.cluster.erased();
            let result = self.run(ids, wanted, &fetch, waited);
            let is_doubtful =
                matches!(result, Err(Error::Erased { .. })) || (result.is_ok() && is_first);
            if !is_doubtful || self.cluster.erased() == erased {
                return result;
            }
            is_first = false;
        }
    }

    fn run<T>(
        &mut self,
        ids: &Given,
        wanted: Wanted,
        fetch: impl Fn(&mut Steps) -> Result<T, Stop>,
        waited: &mut Duration,
    ) -> Result<T, Error> {
        let workspaces = self.workspaces.idle.get();
        let mut scratch = lock(&workspaces).pop().unwrap_or_default();
        scratch.fetcher.buffers = match &self.workspaces.own_buffers {
            Some(own) => own.get(),
            None => Arc::clone(&self.process.buffers),
        };
        let mut session =
            Session::new(self.cluster, &self.process, self.focus, wanted, self.deadline);
        session.role = std::mem::replace(&mut self.role, Role::Alone);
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
                            if !self.keeps_blanks {
                                steps.refuse_erased()?;
                            }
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
        *waited = steps.session.waited();
        if result.is_ok() {
            let mut heard = lock(&self.process.heard);
            *heard = heard.max(Some(steps.session.lag().began));
        }
        let is_worth_keeping = steps.session.most_drawn_bytes <= MAX_KEPT_DRAW_BYTES;
        let mut idle = lock(&workspaces);
        if is_worth_keeping && idle.len() < MAX_IDLE_WORKSPACES {
            idle.push(scratch);
        }
        drop(idle);
        // The name is confirmed last, so that a read which fails anyway says which partitions are down.
        // The other errors, such as an unknown node, are statements about the graph just as a result is.
        if !matches!(result, Err(Error::Unavailable { .. } | Error::Interrupted)) {
            self.cluster.confirm_name(self.deadline)?;
        }
        result
    }
}
