//! What each process of a run leaves behind: one file, of about 50 bytes a batch or write.
//!
//! A file is a line that names the format and its version, and then a [`Log`] in postcard's encoding.
//! Names are unique, so the logs of many machines and runs can be gathered in any tree of folders.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use shoal_balance::Piece;
use shoal_workload::Pool;

use crate::plan::BATCH_SIZE;
pub use crate::plan::Phase;
use crate::{Moment, Plan, Share};

/// Changes whenever older logs can no longer be read or checked.
const VERSION: u32 = 4;
const EXTENSION: &str = "bench";
/// Folders within folders are searched to this depth.
const MAX_DEPTH: u32 = 8;

/// One file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Log {
    /// The plan, and when each phase ran.
    Conductor(Box<ConductorLog>),
    /// One trainer's batches.
    Trainer(TrainerLog),
    /// One writer's acknowledgements.
    Writer(WriterLog),
    /// What some servers used in each phase.
    Watcher(u32, Vec<Usage>),
    /// The oracle's result for a share of the batches.
    Verdict(Verdict),
    /// How the seeds of each step of the balanced phases were divided among the trainers. The key is
    /// the batch number that all trainers have in that step.
    Deals(BTreeMap<u64, Deal>),
    /// One scorer's payments in each phase.
    Scorer(u32, Vec<Vec<Score>>),
}

/// One payment that a scorer sampled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Score {
    /// When it arrived.
    pub due: Moment,
    /// How long after that its sample came, unless the call failed.
    pub took: Option<Duration>,
    /// The payment and its result, as `shoal bench scores` takes them.
    pub row: [i64; 14],
}

/// For each trainer, where its seeds came from in one step. Each piece is a range of the seeds of one
/// trainer's own batch.
pub type Deal = Vec<Vec<Piece>>;

/// A machine that took part.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Machine {
    /// Its name.
    pub host: String,
    /// Its processor.
    pub cpu: String,
    /// The cores that the process was allowed.
    pub cores: usize,
    /// All of its memory.
    pub memory_bytes: u64,
}

/// The conductor's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConductorLog {
    /// What was asked for.
    pub plan: Plan,
    /// The id of the graph that the cluster held. Runs on the same graph see each other's writes.
    pub graph: u64,
    /// Its partitions.
    pub partitions: u32,
    /// The servers that hold them.
    pub servers: u32,
    /// Whether their connections used TLS.
    pub tls: bool,
    /// The run's first moment on the conductor's wall clock, to line it up with outside events.
    pub began_unix: Duration,
    /// Where the roles ran.
    pub machines: Vec<Machine>,
    /// The phases that all roles finished.
    pub phases: Vec<Phase>,
    /// Steps that all trainers completed while each phase was measured.
    pub steps: Vec<u64>,
}

/// What some processes used while one phase was measured.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// User and system time together.
    pub cpu: Duration,
    /// The memory in use at the phase's end, with shared pages split among the processes that share
    /// them.
    pub memory_bytes: u64,
}

/// A trainer's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TrainerLog {
    /// Which trainer.
    pub rank: u32,
    /// Where its seeds came from.
    pub pool: Pool,
    /// One entry for each phase.
    pub phases: Vec<TrainerPhase>,
}

/// What one trainer did in one phase, warm-up included.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrainerPhase {
    /// In no particular order.
    pub attempts: Vec<Attempt>,
    /// The bytes of its measured batches, by the server that sent them.
    pub bytes_by_server: BTreeMap<u32, u64>,
    /// The error messages of its failed batches, including those in the warm-up.
    pub errors: Messages,
    /// What the trainer used.
    pub usage: Usage,
}

/// The first error message of each kind. Messages that differ only in their numbers are of one kind.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Messages(pub Vec<String>);

impl Messages {
    const MAX_KINDS: usize = 8;

    /// Keeps a message unless one of its kind has been kept already.
    pub fn note(&mut self, message: &str) {
        let kind = |message: &str| message.replace(|c: char| !c.is_alphabetic(), "");
        if self.0.len() < Self::MAX_KINDS && self.0.iter().all(|kept| kind(kept) != kind(message)) {
            self.0.push(message.to_owned());
        }
    }
}

/// One batch that a trainer wanted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    /// The batch's number, which determines its seeds.
    pub number: u64,
    /// When it was wanted.
    pub due: Moment,
    /// When it was asked for.
    pub asked: Moment,
    /// When the call returned.
    pub done: Moment,
    /// What came of it.
    pub outcome: Outcome,
}

/// What came of an [`Attempt`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    /// A batch.
    Held(Held),
    /// An error.
    Failed,
    /// Its deadline passed while the trainer's earlier batches were in flight, so it was never asked for.
    Skipped,
}

/// What is kept of a batch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are a batch's own")]
pub struct Held {
    pub epoch: u64,
    pub seed: u64,
    /// If seeds are sampled as of a time, the graph's expected clock, before which their times were
    /// drawn.
    pub clock: i64,
    pub digest: u64,
    /// The CPU time that the digest took, which a real trainer would not spend.
    pub digest_cpu: Duration,
    pub lag: Duration,
    pub nodes: u64,
    pub edges: u64,
    pub calls: u64,
    pub bytes_received: u64,
    pub bytes_sent: u64,
    pub rows_from_cache: u64,
    #[serde(default)]
    pub disk_reads: u64,
    pub hedges: u64,
}

impl Attempt {
    pub(crate) fn held(&self) -> Option<&Held> {
        if let Outcome::Held(held) = &self.outcome { Some(held) } else { None }
    }
}

/// A writer's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriterLog {
    /// Which writer.
    pub rank: u32,
    /// Its streams.
    pub streams: Vec<StreamLog>,
    /// What the writer used in each phase.
    pub usage: Vec<Usage>,
}

/// One *stream* of writes: a thread that sends them one after another, on a fixed schedule.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StreamLog {
    /// Its place among the plan's streams.
    pub stream: usize,
    /// The acknowledgements, in the order of the stream's writes. Those that a feed sent in one call have the
    /// same position.
    pub acks: Vec<Ack>,
    /// Calls that failed, and were made again.
    pub errors: u64,
    /// Edges and rows whose times were before the graph's clock.
    pub late: u64,
    /// If the last write was given up without knowing whether it was applied, the reason.
    pub abandoned: Option<String>,
}

/// An acknowledged write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ack {
    /// When it was to be sent.
    pub due: Moment,
    /// When it was acknowledged.
    pub done: Moment,
    /// The epoch in which it first appears.
    pub epoch: u64,
    /// Its place in the order of all writes.
    pub position: u64,
}

/// The oracle's result for a share of a run's batches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verdict {
    /// Which share.
    pub share: Share,
    /// Batches recomputed.
    pub checked: u64,
    /// Batches that were not recomputed, because only a random sample was.
    pub left_out: u64,
    /// The number of batches that differed.
    pub wrong: u64,
    /// A description of the first wrong batch.
    pub first_wrong: Option<String>,
}

impl Log {
    /// Writes this log of `run` into `dir`, whole or not at all.
    pub fn save(&self, run: u64, dir: &Path) -> Result<()> {
        let role = match self {
            Self::Conductor(_) => "conductor".to_owned(),
            Self::Trainer(log) => format!("trainer-{}", log.rank),
            Self::Writer(log) => format!("writer-{}", log.rank),
            Self::Watcher(rank, _) => format!("watcher-{rank}"),
            Self::Verdict(log) => format!("verdict-{}-of-{}", log.share.index + 1, log.share.count),
            Self::Deals(_) => "deals".to_owned(),
            Self::Scorer(rank, _) => format!("scorer-{rank}"),
        };
        let path = dir.join(format!("{run:016x}-{role}.{EXTENSION}"));
        let draft = path.with_extension("draft");
        let bytes = postcard::to_extend(&(run, self), header().into_bytes())?;
        let write = || {
            fs::create_dir_all(dir)?;
            fs::write(&draft, bytes)?;
            fs::rename(&draft, &path)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    fn read(path: &Path) -> Result<(u64, Self)> {
        let bytes = fs::read(path)?;
        let Some(body) = bytes.strip_prefix(header().as_bytes()) else {
            bail!("it is not of version {VERSION}: use the `shoal` that wrote it");
        };
        Ok(postcard::from_bytes(body)?)
    }
}

fn header() -> String {
    format!("shoal bench log {VERSION}\n")
}

/// All the logs of one run.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the fields are the kinds of `Log`")]
pub struct Run {
    pub conductor: ConductorLog,
    pub trainers: BTreeMap<u32, TrainerLog>,
    pub writers: BTreeMap<u32, WriterLog>,
    pub watchers: BTreeMap<u32, Vec<Usage>>,
    pub verdicts: BTreeMap<Share, Verdict>,
    pub deals: BTreeMap<u64, Deal>,
    pub scorers: BTreeMap<u32, Vec<Vec<Score>>>,
}

impl Run {
    /// The runs whose logs are anywhere under `dir`, the earliest first.
    pub fn read_all(dir: &Path) -> Result<Vec<Self>> {
        let mut logs = Vec::new();
        gather(dir, MAX_DEPTH, &mut logs)?;
        let mut runs = BTreeMap::new();
        logs.sort_by_key(|(_, log)| !matches!(log, Log::Conductor(_)));
        for (id, log) in logs {
            match (log, runs.get_mut(&id)) {
                (Log::Conductor(conductor), _) => {
                    let (trainers, writers, watchers, verdicts, deals, scorers) =
                        Default::default();
                    let conductor = *conductor;
                    runs.insert(
                        id,
                        Self { conductor, trainers, writers, watchers, verdicts, deals, scorers },
                    );
                }
                (_, None) => {
                    bail!("run {id:016x} lacks its conductor's log: copy it into {}", dir.display())
                }
                (Log::Trainer(log), Some(run)) => drop(run.trainers.insert(log.rank, log)),
                (Log::Writer(log), Some(run)) => drop(run.writers.insert(log.rank, log)),
                (Log::Watcher(rank, log), Some(run)) => drop(run.watchers.insert(rank, log)),
                (Log::Verdict(log), Some(run)) => drop(run.verdicts.insert(log.share, log)),
                (Log::Deals(deals), Some(run)) => run.deals = deals,
                (Log::Scorer(rank, log), Some(run)) => drop(run.scorers.insert(rank, log)),
            }
        }
        let mut runs: Vec<Self> = runs.into_values().collect();
        runs.sort_by_key(|run| run.conductor.began_unix);
        Ok(runs)
    }

    /// What the run was to do.
    pub fn plan(&self) -> &Plan {
        &self.conductor.plan
    }

    /// Where the seeds of a trainer's batch came from, or `None` if they were simply its own.
    pub(crate) fn pieces(&self, rank: u32, attempt: &Attempt) -> Option<&[Piece]> {
        Some(self.deals.get(&attempt.number)?.get(rank as usize)?)
    }

    /// How many seeds a trainer's batch had: [`BATCH_SIZE`], unless a balanced phase gave it more or
    /// fewer.
    pub(crate) fn seeds_in(&self, rank: u32, attempt: &Attempt) -> u32 {
        let count = |pieces: &[Piece]| pieces.iter().map(|piece| piece.seeds.len() as u32).sum();
        self.pieces(rank, attempt).map_or(BATCH_SIZE, count)
    }

    /// How much a trainer's batch adds to the throughput, where 1,024 seeds count as one batch.
    pub(crate) fn batches_in(&self, rank: u32, attempt: &Attempt) -> f64 {
        f64::from(self.seeds_in(rank, attempt)) / f64::from(BATCH_SIZE)
    }

    pub(crate) fn streams(&self) -> impl Iterator<Item = &StreamLog> {
        self.writers.values().flat_map(|writer| &writer.streams)
    }

    pub(crate) fn acks(&self) -> impl Iterator<Item = &Ack> {
        self.streams().flat_map(|stream| &stream.acks)
    }

    /// Every attempt in the phases that were finished, with its trainer and its phase.
    pub(crate) fn attempts(&self) -> impl Iterator<Item = (u32, &Phase, &Attempt)> {
        self.trainers.values().flat_map(|trainer| {
            let phases = self.conductor.phases.iter().zip(&trainer.phases);
            phases.flat_map(move |(phase, log)| {
                log.attempts.iter().map(move |one| (trainer.rank, phase, one))
            })
        })
    }
}

fn gather(dir: &Path, depth: u32, logs: &mut Vec<(u64, Log)>) -> Result<()> {
    for entry in fs::read_dir(dir).with_context(|| format!("cannot list {}", dir.display()))? {
        let path = entry?.path();
        if path.is_dir() && depth > 0 {
            gather(&path, depth - 1, logs)?;
        } else if path.extension().is_some_and(|extension| extension == EXTENSION) {
            logs.push(Log::read(&path).with_context(|| format!("cannot read {}", path.display()))?);
        }
    }
    Ok(())
}
