//! A worker, which runs its share of each stage's tasks.

use std::cell::Cell;
use std::ops::Range;
use std::path::Path;
use std::time::Instant;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::assign::{Weights, cluster, coarse, given, merge, refine};
use crate::budget::{FIXED_BYTES, Need, Share};
use crate::build::segment::{Blueprint, Built, build};
use crate::build::{entries, plain_lists, rows};
use crate::effort::{CpuClock, Effort, Metered};
use crate::ids::table::{self, Division, NamesBlueprint};
use crate::ids::{mentions, settle};
use crate::job::Job;
use crate::layout::buckets::Layout;
use crate::layout::enlist::{self, Homes};
use crate::layout::{handles, number};
use crate::packed::Width;
use crate::sets::Holdings;
use crate::sort::{edges, nodes};
use crate::task::{Batch, Elsewhere, Peers, Set, Task, encode};
use crate::{Error, threads};

/// The stages of an import, in order, each with what its tasks are told.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Stage {
    ReadIds { roll: usize, shards: Range<u32> },
    SettleIds { first_shard: u32 },
    FindNames(Vec<i64>),
    ReadRows { table: usize },
    CountNodes,
    ReadEdges { relation: usize, shards: Range<u32> },
    SortEdges { first_shard: u32 },
    Seed(Weights),
    Cluster(cluster::Round),
    Bid(cluster::Round),
    Judge { pass: u32 },
    Follow(cluster::Round),
    Sample { passes: u32, weights: Weights },
    Place { passes: u32, weights: Weights, cut: coarse::Cut },
    Refine(refine::Round),
    ReadAssignment,
    Enlist(Homes, Weights),
    Number { communities: usize, bucket_bytes: u64 },
    SpreadHandles(Width),
    ScatterLists(Layout),
    ScatterRows { table: (usize, bool), layout: Layout, wanted: Vec<bool> },
    ScatterEntries { relation: usize, layout: Layout, wanted: Vec<bool> },
    Build(Blueprint),
    DigestEdges { relation: usize },
    ScatterNames(Division),
    BuildNames(NamesBlueprint),
}

/// What the workers are to do next.
#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    /// Where the files of earlier stages are.
    pub(crate) holdings: Holdings,
    /// Whether sets have been spent since the last stage. To look through all files in every stage would take long in a graph
    /// with thousands of relations.
    pub(crate) frees_sets: bool,
    pub(crate) stage: Stage,
    pub(crate) need: Need,
    /// The names that do not get the integer that they claim, once those are known.
    pub(crate) displaced: Option<Vec<(String, i64)>>,
}

impl Order {
    /// Whether its tasks build partitions, and deliver them.
    pub fn builds(&self) -> bool {
        matches!(self.stage, Stage::Build(_) | Stage::BuildNames(_))
    }
}

/// One process that runs tasks.
#[derive(Clone, Copy)]
pub struct Worker<'a> {
    /// The import, with this process's own view of the input.
    pub job: &'a Job<'a>,
    /// The folder for its files.
    pub folder: &'a Path,
    /// Its number in its [`Crew`](crate::Crew), unless it is the only worker.
    pub number: Option<usize>,
}

/// A worker that is ready for the tasks of one stage.
pub struct Shift<'a> {
    worker: Worker<'a>,
    order: &'a Order,
    share: Share,
    cpu: CpuClock,
}

impl<'a> Worker<'a> {
    /// If the `order` frees any sets, deletes all files that no stage from it on will read here. That includes any which the order's own
    /// tasks have written.
    pub fn tidy(self, order: &Order) {
        if order.frees_sets {
            order.holdings.tidy(self.folder, self.number.unwrap_or(0));
        }
    }

    /// Divides the memory among at most so many `tasks` of a stage.
    pub fn begin(self, order: &'a Order, tasks: usize) -> Result<Shift<'a>, Error> {
        let (job, has_peers) = (self.job, self.number.is_some());
        if let Some((names, displaced)) = job.outline.input.names().zip(order.displaced.as_ref()) {
            names.set_displaced(displaced.iter().cloned());
        }
        // An importer has checked its own limit. A server may lend less.
        let needed_bytes = FIXED_BYTES + order.need.least_bytes() + order.need.hub_bytes;
        if has_peers && job.options.memory_bytes < needed_bytes {
            return Err(Error::Memory { nodes: job.outline.input.size()[0], needed_bytes });
        }
        let share = order.need.divide(job.options.memory_bytes, tasks, has_peers);
        Ok(Shift { worker: self, order, share, cpu: CpuClock::start() })
    }

    /// As the only worker, runs a stage's tasks, several at once, and gives `done` each one's number and outcome. If tasks
    /// fail, the error is that of the first.
    pub(crate) fn run<E: From<Error> + Send>(
        self,
        order: &'a Order,
        tasks: &[u32],
        deliver: &(dyn Fn(Built<'_>) -> Result<(), E> + Sync),
        done: &(dyn Fn(u32, Vec<u8>) + Sync),
    ) -> Result<(), E> {
        self.tidy(order);
        let shift = self.begin(order, tasks.len())?;
        let run = |(): &mut (), at: usize| {
            shift.run(tasks[at], None, deliver).map(|outcome| done(tasks[at], outcome))
        };
        threads::run(shift.slots(), tasks.len(), || (), run).map(drop)
    }
}

impl Shift<'_> {
    /// How many tasks may run at once.
    pub fn slots(&self) -> usize {
        self.share.tasks
    }

    /// Runs one task, and returns its outcome for the importer. A worker of a crew must give the task's `company`. A
    /// partition that has been built is handed to `deliver`.
    pub fn run<E: From<Error>>(
        &self,
        number: u32,
        company: Option<(&dyn Peers, &Batch)>,
        deliver: &dyn Fn(Built<'_>) -> Result<(), E>,
    ) -> Result<Vec<u8>, E> {
        let (Worker { job, folder, number: own }, Order { holdings, stage, .. }) =
            (self.worker, self.order);
        let (start, written, delivering) = (Instant::now(), Mutex::default(), Cell::new(0.0));
        let (metered, batch) = company.map(|(peers, batch)| (Metered::new(peers), batch)).unzip();
        let elsewhere =
            metered.as_ref().zip(own).map(|(peers, own)| Elsewhere { peers, holdings, own, batch });
        let Share { buffer_bytes, buffers, .. } = self.share;
        let task =
            Task { job, number, folder, elsewhere, written: &written, buffer_bytes, buffers };
        let deliver = |built: Built<'_>| {
            let start = Instant::now();
            deliver(built).map(|()| delivering.set(start.elapsed().as_secs_f64()))
        };
        let result = match stage {
            Stage::Build(it) => {
                build(&task, |dir| it.write(&task, dir), deliver).map(|()| Vec::new())?
            }
            Stage::BuildNames(it) => {
                build(&task, |dir| it.write(&task, dir), deliver).map(|()| Vec::new())?
            }
            stage => stage.run(&task)?,
        };
        let effort = Effort {
            cpu: self.cpu.lap(),
            running: start.elapsed().as_secs_f64(),
            delivering: delivering.get(),
            ..metered.map(Metered::effort).unwrap_or_default()
        };
        Ok([encode(&(effort, written.into_inner())), result].concat())
    }
}

impl Stage {
    /// The set of which each task reads the whole file with its own number, if there is one.
    pub fn own_set(&self) -> Option<Set> {
        match self {
            Self::FindNames(_) | Self::ScatterNames(_) => Some(Set::Names),
            Self::SortEdges { .. } => Some(Set::Nodes),
            Self::Seed(_)
            | Self::Cluster(_)
            | Self::Bid(_)
            | Self::Follow(_)
            | Self::Sample { .. }
            | Self::Place { .. }
            | Self::Refine(_)
            | Self::Enlist(..)
            | Self::SpreadHandles(_)
            | Self::ScatterLists(_) => Some(Set::Lists),
            _ => None,
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Self::ReadIds { .. } => "read_ids",
            Self::SettleIds { .. } => "settle_ids",
            Self::FindNames { .. } => "find_names",
            Self::ReadRows { .. } => "read_rows",
            Self::CountNodes { .. } => "count_nodes",
            Self::ReadEdges { .. } => "read_edges",
            Self::SortEdges { .. } => "sort_edges",
            Self::Seed { .. } => "seed",
            Self::Cluster { .. } => "cluster",
            Self::Bid { .. } => "bid",
            Self::Judge { .. } => "judge",
            Self::Follow { .. } => "follow",
            Self::Sample { .. } => "sample",
            Self::Place { .. } => "place",
            Self::Refine { .. } => "refine",
            Self::ReadAssignment { .. } => "read_assignment",
            Self::Enlist { .. } => "enlist",
            Self::Number { .. } => "number",
            Self::SpreadHandles { .. } => "spread_handles",
            Self::ScatterLists { .. } => "scatter_lists",
            Self::ScatterRows { .. } => "scatter_rows",
            Self::ScatterEntries { .. } => "scatter_entries",
            Self::Build { .. } => "build",
            Self::DigestEdges { .. } => "digest_edges",
            Self::ScatterNames { .. } => "scatter_names",
            Self::BuildNames { .. } => "build_names",
        }
    }

    fn run(&self, task: &Task<'_>) -> Result<Vec<u8>, Error> {
        Ok(match self {
            Self::ReadIds { roll, shards } => encode(&mentions::send(task, *roll, shards)?),
            Self::SettleIds { first_shard } => encode(&settle::settle(task, *first_shard)?),
            Self::FindNames(ids) => encode(&settle::find_holders(task, ids)?),
            Self::ReadRows { table } => encode(&nodes::read(task, *table)?),
            Self::CountNodes => encode(&nodes::count(task)?),
            Self::ReadEdges { relation, shards } => encode(&edges::read(task, *relation, shards)?),
            Self::SortEdges { first_shard } => encode(&edges::sort(task, *first_shard)?),
            Self::Seed(weights) => encode(&cluster::seed(task, weights)?),
            Self::Cluster(round) => encode(&round.run(task)?),
            Self::Bid(round) => encode(&merge::bid(task, round)?),
            Self::Judge { pass } => encode(&merge::judge(task, *pass)?),
            Self::Follow(round) => encode(&merge::follow(task, round)?),
            Self::Sample { passes, weights } => encode(&coarse::sample(task, *passes, weights)?),
            Self::Place { passes, weights, cut } => {
                encode(&coarse::place(task, *passes, weights, cut)?)
            }
            Self::Refine(round) => encode(&round.run(task)?),
            Self::ReadAssignment => encode(&given::read(task)?),
            Self::Enlist(homes, weights) => encode(&enlist::enlist(task, homes, weights)?),
            Self::Number { communities, bucket_bytes } => {
                encode(&number::number(task, *communities, *bucket_bytes)?)
            }
            Self::SpreadHandles(width) => encode(&handles::spread(task, *width)?),
            Self::ScatterLists(layout) => encode(&plain_lists::scatter(task, layout)?),
            Self::ScatterRows { table, layout, wanted } => {
                encode(&rows::scatter(task, *table, layout, wanted)?)
            }
            Self::ScatterEntries { relation, layout, wanted } => {
                encode(&entries::scatter(task, *relation, layout, wanted)?)
            }
            Self::DigestEdges { relation } => encode(&entries::digest(task, *relation)?),
            Self::ScatterNames(division) => encode(&table::scatter(task, *division)?),
            Self::Build(_) | Self::BuildNames(_) => unreachable!("a partition must be delivered"),
        })
    }
}
