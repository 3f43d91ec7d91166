//! A worker, which runs its share of each stage's tasks.

use std::cell::Cell;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Instant;

use rayon::prelude::*;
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
use crate::sort::{edges, nodes};
use crate::task::{Peers, Set, Task, encode};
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
    /// The files that no stage will read again.
    pub(crate) spent: Vec<Set>,
    pub(crate) stage: Stage,
    pub(crate) need: Need,
    /// The names that do not get the integer that they claim, once those are known.
    pub(crate) displaced: Option<Vec<(String, i64)>>,
}

impl Order {
    /// Whether its tasks build partitions. They leave no files, and so may run on any worker.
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
    /// The other workers, if there are any.
    pub peers: Option<&'a dyn Peers>,
}

impl Worker<'_> {
    /// Runs some tasks of a stage, several at once, and gives `done` each one's number and result. A partition that
    /// has been built is handed to `deliver`. If tasks fail, the error is that of the first.
    pub fn run<E: From<Error> + Send>(
        self,
        order: &Order,
        tasks: &[u32],
        deliver: &(dyn Fn(Built<'_>) -> Result<(), E> + Sync),
        done: &(dyn Fn(u32, Vec<u8>) + Sync),
    ) -> Result<(), E> {
        let Self { job, folder, peers } = self;
        self.delete(&order.spent);
        if let Some((names, displaced)) = job.outline.input.names().zip(order.displaced.as_ref()) {
            names.set_displaced(displaced.iter().cloned());
        }
        // An importer has checked its own limit. A server may lend less.
        let needed_bytes = FIXED_BYTES + order.need.least_bytes() + order.need.hub_bytes;
        if peers.is_some() && job.options.memory_bytes < needed_bytes {
            return Err(Error::Memory { nodes: job.outline.input.size()[0], needed_bytes }.into());
        }
        let (share, cpu) = (
            order.need.divide(job.options.memory_bytes, tasks.len(), peers.is_some()),
            CpuClock::start(),
        );
        let run = |(): &mut (), at: usize| {
            let (start, metered, delivering) =
                (Instant::now(), peers.map(Metered::new), Cell::new(0.0));
            let (peers, Share { buffer_bytes, buffers, .. }) =
                (metered.as_ref().map(|it| it as &dyn Peers), share);
            let task = Task { job, number: tasks[at], folder, peers, buffer_bytes, buffers };
            let deliver = |built: Built<'_>| {
                let start = Instant::now();
                deliver(built).map(|()| delivering.set(start.elapsed().as_secs_f64()))
            };
            let result = match &order.stage {
                Stage::Build(it) => {
                    build(&task, |dir| it.write(&task, dir), deliver).map(|()| Vec::new())?
                }
                Stage::BuildNames(it) => {
                    build(&task, |dir| it.write(&task, dir), deliver).map(|()| Vec::new())?
                }
                stage => stage.run(&task)?,
            };
            let effort = Effort {
                cpu: cpu.lap(),
                running: start.elapsed().as_secs_f64(),
                delivering: delivering.get(),
                ..metered.map(Metered::effort).unwrap_or_default()
            };
            done(tasks[at], [encode(&effort), result].concat());
            Ok(())
        };
        threads::run(share.tasks, tasks.len(), || (), run).map(drop)
    }

    /// Freeing a large file's pages takes a while, so this uses all cores. A file that cannot be deleted now goes
    /// with the whole folder.
    fn delete(self, sets: &[Set]) {
        let folders = sets.iter().flat_map(|set| fs::read_dir(self.folder.join(set.name())));
        let files = Vec::from_iter(folders.flatten().flatten().map(|it| it.path()));
        files.into_par_iter().for_each(|file| drop(fs::remove_file(file)));
    }
}

impl Stage {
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
