//! A batch's pipeline: the client steers, and the owners compute.
//!
//! 1. **Locate** the seeds in the directory. The answers also say which epoch is widely held.
//! 2. For each hop, have the owners **draw** from the nodes first reached in the last one.
//! 3. **Fetch** each node's id and row, once, from the cache or an owner, straight into the arrays
//!    that the caller gets, and hear from a majority of every partition touched.
//!
//! Each step is one [round](round) of calls. The calling thread does all of it, on a [`Lane`] of its
//! own, so nothing is handed between threads and nothing is locked but hints.

mod discover;
mod doors;
mod edges;
mod evidence;
mod fetch;
mod flight;
mod labels;
mod link;
mod listing;
mod news;
mod pieces;
mod plan;
mod round;
mod session;
mod steps;

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::fast::FixedState;
use shoal_protocol::Error;
use shoal_protocol::limits::{MAX_BATCH_EDGES, MAX_BATCH_NODES, MAX_BATCH_ROW_BYTES, MAX_HOPS};
use shoal_types::{Epoch, Fanout, PartitionId};

pub use self::discover::discover;
pub use self::doors::Doors;
use self::evidence::Evidence;
pub use self::link::Straggler;
use self::session::{Links, Session, Stop};
use self::steps::{Scratch, Steps};
use crate::client::Cluster;
use crate::options::Deadline;
use crate::process::{Process, lock};
use crate::{Batch, Rows, Sample, Stats};

/// The most idle lanes that a client keeps.
const MAX_IDLE_LANES: usize = 64;
/// How long a question that any partition can answer waits for one before it tries the next.
const PROBE_PATIENCE: Duration = Duration::from_millis(500);

/// The connections and working memory of one request at a time.
#[derive(Default)]
pub struct Lane {
    links: Links,
    evidence: Evidence,
    scratch: Scratch,
}

/// Which epoch a request reads.
#[derive(Clone, Copy)]
pub enum Wanted {
    /// The newest that is widely held, and no older than this.
    Newest(Epoch),
    Exactly(Epoch),
}

/// One request.
pub struct Reader<'a> {
    cluster: &'a Cluster,
    process: Arc<Process>,
    deadline: Deadline<'a>,
    /// Given the epoch that the request would read, says which it is to try first.
    agree: Option<&'a dyn Fn(Epoch) -> Epoch>,
}

impl<'a> Reader<'a> {
    pub fn new(cluster: &'a Cluster, deadline: Deadline<'a>) -> Self {
        Self { cluster, process: cluster.process.get(), deadline, agree: None }
    }

    /// Lets a loader move the choice of an epoch, though never below the floor.
    pub fn agreeing(self, agree: &'a dyn Fn(Epoch) -> Epoch) -> Self {
        Self { agree: Some(agree), ..self }
    }

    pub fn sample(self, sample: &Sample, wanted: Wanted) -> Result<Batch, Error> {
        let fanouts = checked_fanouts(sample.fanouts)?;
        check_distinct(sample.seeds)?;
        let process = Arc::clone(&self.process);
        let shape =
            FixedState::default().hash_one((sample.seeds.len(), sample.fanouts, sample.features));
        let admitted = process.admission.admit(shape, &self.deadline)?;
        self.read(sample.seeds, wanted, |steps| {
            steps.sample(&fanouts, sample.seed, sample.features)
        })
        .inspect(|batch| admitted.delivered(batch.n_id.len()))
    }

    pub fn features(self, ids: &[i64], wanted: Wanted) -> Result<Rows, Error> {
        self.read(ids, wanted, |steps| steps.rows())
    }

    pub fn owners(self, ids: &[i64], wanted: Wanted) -> Result<(Epoch, Vec<PartitionId>), Error> {
        self.read(ids, wanted, |steps| steps.owners())
    }

    /// The epoch that a request would read now, if it can be read.
    pub fn probe(self, wanted: Wanted) -> Result<Epoch, Error> {
        self.read(&[], wanted, |steps| Ok(steps.session.epoch))
    }

    /// Locates `ids`, chooses the epoch, and runs the `rest` at it: again at an older one, if the
    /// first turns out not to be held widely enough.
    fn read<T>(
        self,
        ids: &[i64],
        wanted: Wanted,
        rest: impl Fn(&mut Steps) -> Result<T, Stop>,
    ) -> Result<T, Error> {
        let mut lane = lock(&self.process.lanes).pop().unwrap_or_default();
        lane.evidence.reset(self.cluster.schema.partitions as usize);
        let (Wanted::Newest(floor) | Wanted::Exactly(floor)) = wanted;
        let session = Session {
            cluster: self.cluster,
            process: &self.process,
            deadline: self.deadline,
            links: &mut lane.links,
            evidence: &mut lane.evidence,
            epoch: floor,
            floor,
            stats: Stats::default(),
            stragglers: Vec::new(),
            waited: Duration::ZERO,
            last_interruption_check: Instant::now(),
        };
        let mut steps = Steps { session, scratch: &mut lane.scratch };
        let newest = matches!(wanted, Wanted::Newest(_));
        let rest = |steps: &mut Steps| match rest(steps) {
            // That a node is unknown is an answer too, and one replica's word will not do for it.
            Err(unknown @ Stop::Failed(Error::UnknownNode { .. })) if newest => {
                steps.hear_majority().and(Err(unknown))
            }
            outcome => outcome,
        };
        let mut outcome = steps.begin(ids, wanted).and_then(|()| {
            if let Some(agree) = self.agree {
                steps.choose(agree(steps.session.epoch).max(floor));
            }
            rest(&mut steps)
        });
        let result = loop {
            let is_answer = matches!(outcome, Ok(_) | Err(Stop::Failed(Error::UnknownNode { .. })));
            let above = if newest && is_answer { steps.floor_above() } else { Ok(None) };
            let epoch = steps.session.epoch;
            let floor = match (outcome, above) {
                (_, Err(interrupted)) => break Err(interrupted),
                (_, Ok(Some(floor))) => floor,
                (Ok(result), _) => break Ok(result),
                // The epoch came from servers that are cut off, or this process slept. Whoever
                // calls it expired has newer ones.
                (Err(Stop::Failed(Error::EpochExpired(_))), _) if newest => epoch.next(),
                (Err(Stop::Failed(error)), _) => break Err(error),
                (Err(Stop::SettleFor(epoch)), _) => {
                    steps.choose(epoch);
                    outcome = rest(&mut steps);
                    continue;
                }
            };
            (steps.session.floor, steps.session.epoch) = (floor, floor);
            outcome = steps.begin(ids, Wanted::Newest(floor)).and_then(|()| rest(&mut steps));
        };
        let mut idle = lock(&self.process.lanes);
        if idle.len() < MAX_IDLE_LANES {
            idle.push(lane);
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

fn too_large() -> Error {
    Error::InvalidArgument(format!(
        "the answer would be over a limit ({MAX_BATCH_NODES} nodes, {MAX_BATCH_EDGES} edges, \
         {MAX_BATCH_ROW_BYTES} bytes of rows): ask for fewer nodes or smaller fanouts"
    ))
}
