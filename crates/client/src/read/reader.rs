//! The entry to a read: checking its arguments, and running its steps as the scheduler directs.

use std::hash::BuildHasher;
use std::sync::{Arc, Mutex};

use foldhash::fast::FixedState;
use shoal_protocol::Error;
use shoal_protocol::limits::MAX_HOPS;
use shoal_protocol::reads::Work;
use shoal_scheduler::{Next, Wanted};
use shoal_types::{Dtype, Epoch, Fanout, Handle, PartitionId, Time};

use super::session::{Session, Stop};
use super::steps::{Scratch, Steps};
use super::times::{ROWS_ALONE, check_request, require_times};
use super::turn::wait_for_turn;
use crate::batch::{Batch, Rows, Sample, Subgraphs};
use crate::buffer::Pool;
use crate::cluster::{Cluster, Process};
use crate::freshness::Dated;
use crate::options::Deadline;
use crate::process::{PerProcess, lock};

/// The most idle *workspaces* that a client keeps. A workspace is the working memory of one read.
const MAX_IDLE_WORKSPACES: usize = 64;
/// A workspace is given back to the system after a hop whose answers were larger than this.
const MAX_KEPT_DRAW_BYTES: usize = 32 << 20;

/// To estimate the size of a batch before it is drawn, no node is taken to have more neighbors than this.
const LIKELY_DEGREE: u32 = 25;

/// The working memory of past reads, kept for the next ones.
#[derive(Default)]
pub struct Workspaces {
    idle: PerProcess<Mutex<Vec<Scratch>>>,
    /// The pool for these reads' results, if that is not the connection's.
    own_buffers: Option<PerProcess<Pool>>,
}

impl Workspaces {
    pub fn with_own_buffers() -> Self {
        Self { idle: PerProcess::default(), own_buffers: Some(PerProcess::default()) }
    }
}

/// One request.
pub struct Reader<'a> {
    cluster: &'a Cluster,
    process: Arc<Process>,
    workspaces: &'a Workspaces,
    dtype: Dtype,
    deadline: Deadline<'a>,
    /// Given the epoch that the request has chosen, returns the one to try first.
    agree: Option<&'a dyn Fn(Epoch) -> Epoch>,
}

impl<'a> Reader<'a> {
    pub fn new(
        cluster: &'a Cluster,
        workspaces: &'a Workspaces,
        dtype: Dtype,
        deadline: Deadline<'a>,
    ) -> Self {
        Self { cluster, process: cluster.process.get(), workspaces, dtype, deadline, agree: None }
    }

    /// Lets a loader adjust the chosen epoch, though never to one older than the client has seen.
    pub fn agreeing(self, agree: &'a dyn Fn(Epoch) -> Epoch) -> Self {
        Self { agree: Some(agree), ..self }
    }

    pub fn sample(mut self, sample: &Sample, wanted: Wanted) -> Result<Batch, Error> {
        let fanouts = checked_fanouts(sample.fanouts)?;
        match sample.subgraphs {
            Subgraphs::Shared => check_distinct(sample.seeds)?,
            Subgraphs::Disjoint => {}
            Subgraphs::AsOf(times, rules) => {
                check_request(&self.cluster.schema, sample.seeds, times, rules)?
            }
        }
        let kind = std::mem::discriminant(&sample.subgraphs);
        let process = Arc::clone(&self.process);
        let shape = FixedState::default().hash_one((
            sample.seeds.len(),
            sample.fanouts,
            sample.features,
            kind,
        ));
        let nodes = |most: u32| {
            let widths = fanouts.iter().map(|fanout| 1 + fanout.0.min(most) as usize);
            widths.fold(sample.seeds.len(), usize::saturating_mul)
        };
        let _first = process.admission.ramp_up(nodes(u32::MAX), &self.deadline)?;
        let mut admitted = process.admission.admit(shape, &self.deadline)?;
        let mut turn = None;
        if process.admission.needs_turn(shape, nodes(LIKELY_DEGREE)) {
            let look_up = |deadline| {
                let reader = Reader::new(self.cluster, self.workspaces, self.dtype, deadline);
                reader.handles(sample.seeds, wanted).map(drop)
            };
            turn = wait_for_turn(self.cluster, &process, &mut admitted, self.deadline, look_up)?;
        }
        self.deadline = process.admission.renewed(self.deadline);
        let timeout = self.deadline.timeout;
        let outcome = self.read(sample.seeds, wanted, |steps| steps.sample(sample, &fanouts));
        let verdict = match &outcome {
            Ok(batch) => {
                lock(&process.health).delivered(batch.n_id.len(), admitted.began.elapsed());
                Some(admitted.delivered(batch.n_id.len(), timeout))
            }
            Err(Error::Unavailable { .. }) => admitted.failed(),
            Err(_) => None,
        };
        turn.into_iter().zip(verdict).for_each(|(turn, verdict)| turn.end(verdict));
        outcome
    }

    pub fn features(self, ids: &[i64], wanted: Wanted) -> Result<Rows, Error> {
        self.read(ids, wanted, |steps| steps.rows())
    }

    pub fn features_as_of(
        self,
        ids: &[i64],
        times: &[Time],
        wanted: Wanted,
    ) -> Result<Rows, Error> {
        check_request(&self.cluster.schema, ids, times, ROWS_ALONE)?;
        self.read(ids, wanted, |steps| steps.rows_as_of(ids, times))
    }

    pub fn created(self, ids: &[i64], wanted: Wanted) -> Result<Dated<Vec<Time>>, Error> {
        require_times(&self.cluster.schema)?;
        self.read_dated(ids, wanted, |steps| steps.created())
    }

    pub fn clock(self, partition: PartitionId, wanted: Wanted) -> Result<Dated<Time>, Error> {
        require_times(&self.cluster.schema)?;
        self.read_dated(&[], wanted, |steps| steps.clock(partition))
    }

    pub fn degrees(self, ids: &[i64], wanted: Wanted) -> Result<Dated<Vec<u64>>, Error> {
        self.read_dated(ids, wanted, |steps| steps.degrees())
    }

    pub fn handles(self, ids: &[i64], wanted: Wanted) -> Result<Dated<Vec<Handle>>, Error> {
        self.read_dated(ids, wanted, |steps| steps.handles())
    }

    /// Finds the epoch that a request would read now, if it can be read.
    pub fn probe(self, wanted: Wanted) -> Result<Dated<()>, Error> {
        self.read_dated(&[], wanted, |_| Ok(()))
    }

    fn read_dated<T>(
        self,
        ids: &[i64],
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
        ids: &[i64],
        wanted: Wanted,
        fetch: impl Fn(&mut Steps) -> Result<T, Stop>,
    ) -> Result<T, Error> {
        let workspaces = self.workspaces.idle.get();
        let mut scratch = lock(&workspaces).pop().unwrap_or_default();
        scratch.fetcher.buffers = match &self.workspaces.own_buffers {
            Some(own) => own.get(),
            None => Arc::clone(&self.process.buffers),
        };
        let session = Session::new(self.cluster, &self.process, self.dtype, wanted, self.deadline);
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
                    let epoch = steps.session.epoch;
                    self.cluster
                        .reading(epoch, || steps.locate_at_epoch().and_then(|()| fetch(&mut steps)))
                        .map(|result| fetched = Some(result))
                }
                Next::Finish(outcome) => {
                    break outcome.map(|()| fetched.expect("a read ends well only after a fetch"));
                }
            };
        };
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

fn checked_fanouts(fanouts: &[i32]) -> Result<Vec<Fanout>, Error> {
    if fanouts.len() > MAX_HOPS {
        let hops = fanouts.len();
        return Err(Error::InvalidArgument(format!(
            "{hops} hops are over the limit of {MAX_HOPS}"
        )));
    }
    let checked = |&fanout| match u32::try_from(fanout) {
        Ok(count) => Ok(Fanout(count)),
        Err(_) if fanout == -1 => Ok(Fanout::ALL),
        Err(_) => Err(Error::InvalidArgument(format!(
            "{fanout} is not a fanout: give a count, or -1 for every neighbor"
        ))),
    };
    fanouts.iter().map(checked).collect()
}

fn check_distinct(seeds: &[i64]) -> Result<(), Error> {
    let mut sorted = seeds.to_vec();
    sorted.sort_unstable();
    match sorted.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => Err(Error::InvalidArgument(format!(
            "node {} is among the seeds more than once: give each once",
            pair[0]
        ))),
        None => Ok(()),
    }
}
