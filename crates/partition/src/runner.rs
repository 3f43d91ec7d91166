//! Has the workers run one stage after another, and keeps each stage's results as a checkpoint.
//!
//! An import that is run again goes through the same stages, and takes the results of those that have a checkpoint.

use std::ops::Range;

use bytesize::ByteSize;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::IntoBytes;

use crate::budget::Need;
use crate::build::segment::Built;
use crate::effort::StageClock;
use crate::job::Job;
use crate::sets::Holdings;
use crate::source::Names;
use crate::task::{Set, decode, encode};
use crate::worker::{Order, Stage, Worker};
use crate::{Error, Progress, Result, Scratch, Site, Step};

/// The name of the checkpoint that has the [`Holdings`] after the last stage.
const HOLDINGS: &str = "holdings";

/// A task that a [`Crew`] is to have done.
#[derive(Clone, Copy, Debug)]
pub struct Chore {
    /// The task's number.
    pub number: u32,
    /// About how long it takes, if the usual task of its stage takes 1.
    pub cost: f64,
    /// The worker that has most of its input, if one does.
    pub home: Option<usize>,
}

/// Takes the number of a worker, that of a task which it has done, and the task's [outcome](crate::Shift::run).
pub type Done<'a> = &'a (dyn Fn(usize, u32, Vec<u8>) + Sync);

/// Workers in other processes.
pub trait Crew: Sync {
    /// Has each chore done by any [`Worker`], or by several, and calls `done` once for it. The workers deliver the
    /// partitions that they build by themselves. If the input is bad, the error is that of the first task that says so.
    fn run(&self, order: &Order, chores: &[Chore], done: Done<'_>) -> Result<()>;
    /// The disk that all of them together may fill with records that wait to be sorted or sent.
    fn room_bytes(&self) -> u64;
    /// How many cores they have together.
    fn cores(&self) -> usize;
}

pub(crate) struct Runner<'a> {
    pub job: &'a Job<'a>,
    scratch: &'a Scratch,
    /// Without a crew, this process is the only worker.
    crew: Option<&'a dyn Crew>,
    pub progress: &'a dyn Progress,
    /// The step to announce when a stage next runs, and its number of tasks.
    step: Option<(Step, usize)>,
    /// The sets to delete before that stage.
    pub spent: Vec<Set>,
    holdings: Holdings,
    /// The sizes of the tasks with each number, in any unit. They are empty if the next stage's tasks are alike.
    pub sizes: Vec<u64>,
    /// How many checkpoints it has passed, and a digest of them. One that was saved after other checkpoints is of no use.
    checkpoints: usize,
    digest: u64,
}

impl<'a> Runner<'a> {
    pub fn new(site: &'a Site<'a>, crew: Option<&'a dyn Crew>, progress: &'a dyn Progress) -> Self {
        let (Site { job, scratch }, (step, spent, sizes, checkpoints, digest)) =
            (site, Default::default());
        let holdings = scratch.load(HOLDINGS).and_then(|it| decode(&it).ok()).unwrap_or_default();
        Self { job, scratch, crew, progress, step, spent, holdings, sizes, checkpoints, digest }
    }

    /// The disk for records that wait to be sorted or sent.
    pub fn room_bytes(&self) -> Result<u64> {
        match (self.crew, self.job.options.disk_bytes) {
            (Some(crew), _) => Ok(crew.room_bytes()),
            (None, Some(bytes)) => Ok(bytes),
            (None, None) => Ok(self.scratch.free_bytes()? / 3 * 2),
        }
    }

    /// Fails if this process is the only worker, and its disk lacks the `bytes` that this `work` takes.
    pub fn require_disk(&self, work: &str, bytes: u64) -> Result<()> {
        if self.crew.is_some() || bytes <= self.scratch.free_bytes()? {
            return Ok(());
        }
        let problem = format!("{work} takes {} of disk", ByteSize(bytes));
        Err(Error::scratch(self.scratch.path())(std::io::Error::other(problem)))
    }

    pub fn cores(&self) -> usize {
        self.crew.map_or_else(rayon::current_num_threads, Crew::cores)
    }

    /// Says that the next stages make a step of about this many tasks.
    pub fn begin(&mut self, step: Step, tasks: usize) {
        self.step = Some((step, tasks));
    }

    /// Runs a stage, unless an earlier run has. Returns each task's result.
    pub fn stage<T: DeserializeOwned>(
        &mut self,
        stage: Stage,
        tasks: Range<u32>,
        need: Need,
    ) -> Result<Vec<T>> {
        decode(&self.checkpoint(|runner| runner.run(stage, tasks, need))?)
    }

    /// As [`Runner::stage`], with a task for each shard.
    pub fn shards<T: DeserializeOwned>(&mut self, stage: Stage, need: Need) -> Result<Vec<T>> {
        self.stage(stage, self.job.shards.all(), need)
    }

    /// Runs a stage, and keeps no checkpoint of it.
    pub fn afresh<T: DeserializeOwned>(
        &mut self,
        stage: Stage,
        tasks: Range<u32>,
        need: Need,
    ) -> Result<Vec<T>> {
        decode(&self.run(stage, tasks, need)?)
    }

    /// Has the spent sets deleted now, and not before the next stage.
    pub fn delete_spent(&mut self) -> Result<()> {
        self.run(Stage::CountNodes, 0..0, Need::default()).map(drop)
    }

    /// Works something out, unless an earlier run has. `compute` must keep no checkpoints of its own.
    pub fn once<T: Serialize + DeserializeOwned>(
        &mut self,
        compute: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        decode(&self.checkpoint(|runner| Ok(encode(&compute(runner)?)))?)
    }

    fn checkpoint(
        &mut self,
        compute: impl FnOnce(&mut Self) -> Result<Vec<u8>>,
    ) -> Result<Vec<u8>> {
        self.checkpoints += 1;
        let name = format!("stage-{}", self.checkpoints);
        let saved = self.scratch.load(&name);
        let result = match saved.as_ref().and_then(|it| it.strip_prefix(self.digest.as_bytes())) {
            Some(result) => {
                if self.checkpoints == 1 {
                    self.progress.note("going on from where an earlier run stopped");
                }
                result.to_vec()
            }
            None => {
                let result = compute(self)?;
                self.scratch.save(&name, &[self.digest.as_bytes(), &result].concat())?;
                result
            }
        };
        self.digest = xxh3_64_with_seed(&result, self.digest);
        Ok(result)
    }

    /// Returns the tasks' results, encoded as one vector.
    fn run(&mut self, stage: Stage, tasks: Range<u32>, need: Need) -> Result<Vec<u8>> {
        let results = Mutex::new(vec![Vec::new(); tasks.len()]);
        let keep = |task, result| results.lock()[(task - tasks.start) as usize] = result;
        self.order((stage, need), &Vec::from_iter(tasks.clone()), &|_| Ok::<_, Error>(()), keep)?;
        let mut all = results.into_inner();
        all.insert(0, encode(&tasks.len()));
        Ok(all.concat())
    }

    /// See [`Worker::run`].
    pub fn order<E: From<Error> + Send>(
        &mut self,
        (stage, need): (Stage, Need),
        tasks: &[u32],
        deliver: &(dyn Fn(Built<'_>) -> Result<(), E> + Sync),
        done: impl Fn(u32, Vec<u8>) + Sync,
    ) -> Result<(), E> {
        let Self { job, scratch, crew, .. } = *self;
        if let Some((step, tasks)) = self.step.take() {
            self.progress.begin(step, tasks as u64);
        }
        let displaced = job.outline.input.names().and_then(Names::displaced);
        let displaced = displaced.map(|it| it.clone().into_iter().collect());
        // An import that starts over finds the files of its last start.
        let frees_sets = !self.spent.is_empty() || self.holdings.is_empty();
        self.spent.drain(..).for_each(|set| self.holdings.forget(set));
        let order = Order { holdings: self.holdings.clone(), frees_sets, stage, need, displaced };
        let clock = Mutex::new(StageClock::start(order.stage.name(), tasks.len()));
        let holdings = Mutex::new(order.holdings.clone());
        let home = |task| order.holdings.holder(order.stage.own_set()?, task);
        let done = |worker, task, outcome: Vec<u8>| {
            let ((effort, written), result): ((_, Vec<Set>), _) =
                postcard::take_from_bytes(&outcome).unwrap_or_default();
            written.into_iter().for_each(|set| holdings.lock().record(set, task, worker));
            clock.lock().add(worker, home(task).is_some_and(|it| it != worker), effort);
            done(task, result.to_vec());
            self.progress.advance(1);
        };
        match crew {
            Some(crew) => {
                let costs = self.costs(&order, tasks);
                let chore = |(&number, cost)| Chore { number, cost, home: home(number) };
                crew.run(&order, &Vec::from_iter(tasks.iter().zip(costs).map(chore)), &done)?;
            }
            None => Worker { job, folder: scratch.path(), number: None }.run(
                &order,
                tasks,
                deliver,
                &|task, outcome| done(0, task, outcome),
            )?,
        }
        clock.into_inner().stop().into_iter().for_each(|it| self.progress.stage_ended(it));
        // The next order has the former copies of moved files deleted, so this must be saved first.
        self.holdings = holdings.into_inner();
        Ok(scratch.save(HOLDINGS, &encode(&self.holdings))?)
    }

    /// See [`Chore::cost`].
    fn costs(&self, order: &Order, tasks: &[u32]) -> Vec<f64> {
        let is_sized = order.builds() || order.stage.own_set().is_some();
        let size = |&task: &u32| self.sizes.get(task as usize).filter(|_| is_sized).copied();
        let sizes = Vec::from_iter(tasks.iter().map(|it| size(it).unwrap_or(0) as f64 + 1.0));
        let mean = sizes.iter().sum::<f64>() / sizes.len() as f64;
        sizes.into_iter().map(|it| it / mean).collect()
    }
}
