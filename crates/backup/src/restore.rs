//! Makes a new graph of a backup. To the cluster this is an import, whose files happen to be at a later epoch.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rayon::prelude::*;
use shoal_catalog::Command;
use shoal_catalog::backups::Resume;
use shoal_graph::{Epoch, GraphId, PartitionId, Schema};
use shoal_import::partition::{Built, Progress, Step};
use shoal_import::{Error, Partitions};
use shoal_protocol::Dialer;
use shoal_protocol::limits::COMPANION_PREFIX;
use shoal_protocol::version::{Level, Versions};
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::Cluster;
use crate::crew::{Crew, Task};
use crate::plan::{self, Plan};
use crate::replay::Goal;
use crate::store::Store;

/// How to restore.
pub struct RestoreOptions {
    /// The name of the new graph.
    pub graph: String,
    /// The epoch to restore, if not the backup's last.
    pub epoch: Option<Epoch>,
    /// How many partitions to work on at once.
    pub jobs: usize,
    /// Where those are kept meanwhile.
    pub scratch: PathBuf,
    /// How long to wait for servers that do not answer.
    pub patience: Duration,
    /// Makes the connections.
    pub dialer: Dialer,
}

/// What a restore has made.
pub struct Restored {
    /// The new graph's newest epoch.
    pub epoch: Epoch,
    /// Whether nodes had been erased by then. Its files hold them until the servers have purged those.
    pub has_erasures: bool,
}

/// Restores a backup to the cluster at `addresses`. Blocks.
pub fn restore(
    addresses: &str,
    store: &Store,
    options: &RestoreOptions,
    progress: &dyn Progress,
) -> Result<Restored> {
    let import = |graph| shoal_import::Options {
        graph: COMPANION_PREFIX.repeat(graph) + &options.graph,
        patience: options.patience,
        dialer: options.dialer.clone(),
        ..Default::default()
    };
    let survey = shoal_import::survey(addresses, &import(0), progress)?;
    ensure!(
        !survey.committed,
        "the cluster already has a graph named {:?}: give another name with --graph",
        options.graph
    );
    let scratch = tempfile::Builder::new().prefix("shoal-restore-").tempdir_in(&options.scratch);
    let scratch = scratch.with_context(|| format!("cannot use {}", options.scratch.display()))?;
    let cluster = Arc::new(Cluster::new(addresses, options.dialer.clone(), options.patience));
    let warn = |error| progress.note(&format!("warning: {error:#}"));
    let runtime = Runtime::new()?;
    let crew = Crew::new(cluster.clone(), store.clone(), options.jobs, &warn);
    let (mut plans, base) = runtime.block_on(plan::read(store, options.epoch))?;
    let format = plans.iter().map(|it| it.note.format()).max().unwrap_or_default();
    ensure!(
        Versions::own().newest >= format && survey.format >= format.into(),
        "the backup needs format version {format}: upgrade Shoal here and on the servers, and run `shoal upgrade`"
    );
    let level = plans.iter().map(|it| it.note.level()).max().unwrap_or_default();
    ensure!(
        Level::own().min(Level::from_proto(survey.level)) >= level,
        "the backup needs {level}: upgrade Shoal here and on the servers, and run `shoal upgrade`"
    );
    for plan in &mut plans {
        plan.keys.make_contiguous();
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.jobs).build()?;
    let tools = Tools { store, base, cluster, crew, runtime, pool, scratch: scratch.path() };
    // The string ids must be there before the graph appears.
    for (at, plan) in plans.iter().enumerate().rev() {
        let archives_names = at > 0 && plans[0].schema().drops_idle();
        let graph = Graph { tools: &tools, plan, archives_names, targets: Mutex::default() };
        shoal_import::install(addresses, &graph, &import(at), progress)?;
    }
    let note = &plans[0].note;
    Ok(Restored { epoch: note.epoch, has_erasures: note.erased() > Epoch(0) })
}

struct Tools<'a> {
    store: &'a Store,
    /// The name of the base that is being restored.
    base: String,
    cluster: Arc<Cluster>,
    crew: Crew<'a>,
    runtime: Runtime,
    pool: rayon::ThreadPool,
    scratch: &'a Path,
}

/// One graph of a backup, as an import.
struct Graph<'a> {
    tools: &'a Tools<'a>,
    plan: &'a Plan,
    archives_names: bool,
    /// The servers of each partition.
    targets: Mutex<Vec<Vec<String>>>,
}

impl Graph<'_> {
    /// Has the servers' workers rebuild partitions, each on a server that is to hold it. Those that no worker does are
    /// sent to `left`.
    async fn share_out(
        &self,
        partitions: &[PartitionId],
        goal: &Goal,
        done: impl Fn(PartitionId),
        left: mpsc::Sender<PartitionId>,
    ) {
        let rebuild = async |partition: PartitionId| {
            let recipe = self.plan.recipes[partition.index()].clone();
            let near = self.targets.lock()[partition.index()].clone();
            let task = Task::Rebuild { recipe, goal: goal.clone().into(), targets: near.clone() };
            match self.tools.crew.run(&near, &task).await {
                Some(()) => done(partition),
                None => drop(left.send(partition)),
            }
        };
        FuturesUnordered::from_iter(partitions.iter().copied().map(rebuild)).count().await;
    }

    fn tell(&self, graph: GraphId, steps: impl Iterator<Item = Resume>) -> Result<(), Error> {
        let Tools { runtime, cluster, .. } = self.tools;
        for step in steps {
            runtime
                .block_on(cluster.ask(Some(graph), "", &Command::Resume(step)))
                .map_err(failure)?;
        }
        Ok(())
    }
}

fn failure(error: anyhow::Error) -> Error {
    error
        .downcast()
        .unwrap_or_else(|error| Error::Failed(format!("nothing was restored: {error:#}")))
}

impl Partitions for Graph<'_> {
    fn schema(&self) -> Schema {
        Schema { graph: GraphId::default(), ..self.plan.schema().clone() }
    }

    fn fingerprint(&self) -> u64 {
        let manifests = Vec::from_iter(self.plan.recipes.iter().map(|it| it.checkpoint.digest));
        // Another release may build other files, so it does not resume what this one has begun.
        let release = Level::own().0.into();
        xxh3_64_with_seed(&shoal_wire::encode(&(manifests, self.plan.note.clone())), release)
    }

    fn bytes(&self, partition: PartitionId) -> u64 {
        self.plan.recipes[partition.index()].checkpoint.bytes
    }

    fn place(&self, targets: Vec<Vec<String>>) {
        *self.targets.lock() = targets;
    }

    fn build(
        &self,
        graph: GraphId,
        partitions: &[PartitionId],
        progress: &dyn Progress,
        deliver: &(dyn Fn(Built<'_>) -> Result<(), Error> + Sync),
    ) -> Result<(), Error> {
        let (Plan { note, keys, recipes, .. }, tools) = (self.plan, self.tools);
        let steps = || Resume::steps(note, keys.as_slices().0);
        // The servers must know the epoch of the files. The keys come last, since they expire.
        self.tell(graph, steps().take(1))?;
        // Each round asks again, since a server may have been starting.
        let servers = BTreeSet::from_iter(self.targets.lock().iter().flatten().cloned());
        let hiring = tools.crew.hire(Vec::from_iter(servers), Some(&tools.base));
        tools.runtime.block_on(hiring).map_err(failure)?;
        progress.begin(Step::Build, partitions.iter().map(|&it| self.bytes(it)).sum());
        let goal = Goal {
            schema: Schema { graph, ..self.schema() },
            epoch: note.epoch,
            horizon: note.horizon(),
            pins: note.pinned(),
            archives_names: self.archives_names,
            level: note.level(),
        };
        let done = |partition| progress.advance(self.bytes(partition));
        let rebuild_here = |partition: PartitionId| {
            let dir = tempfile::tempdir_in(tools.scratch).context("cannot write to --scratch")?;
            let (recipe, runtime) = (&recipes[partition.index()], tools.runtime.handle());
            let manifest = recipe.rebuild(&goal, tools.store, dir.path(), runtime)?;
            deliver(Built { dir: dir.path(), manifest: &manifest })?;
            done(partition);
            Ok(())
        };
        let ((sender, left), (stop, stopped)) = (mpsc::channel(), oneshot::channel::<()>());
        std::thread::scope(|scope| {
            let sharing = self.share_out(partitions, &goal, done, sender);
            scope.spawn(|| {
                tools.runtime.block_on(async {
                    tokio::select! { () = sharing => {}, _ = stopped => {} }
                })
            });
            // The first failure here ends the sharing too, for which other threads may be waiting.
            let stop = Mutex::new(Some(stop));
            let rebuild = |it| rebuild_here(it).inspect_err(|_| drop(stop.lock().take()));
            tools.pool.install(|| left.into_iter().par_bridge().try_for_each(rebuild))
        })
        .map_err(failure)?;
        self.tell(graph, steps())
    }
}
