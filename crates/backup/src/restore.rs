//! Makes a new graph of a backup. To the cluster this is an import, whose files happen to be at a later epoch.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use shoal_catalog::Command;
use shoal_catalog::backups::Resumption;
use shoal_graph::{Epoch, GraphId, Manifest, PartitionId, Replica, Schema};
use shoal_import::partition::{Built, Progress, Step};
use shoal_import::{Error, Partitions};
use shoal_protocol::Dialer;
use shoal_protocol::limits::COMPANION_PREFIX;
use shoal_protocol::status::EXPORT_PIN_PREFIX;
use tokio::runtime::Runtime;

use crate::chain::Chain;
use crate::cluster::Cluster;
use crate::erasures::LaterErasures;
use crate::objects::{Base, LogPiece};
use crate::replay::{Replay, compact};
use crate::rewind::Rewound;
use crate::store::Store;
use crate::upkeep::lost_piece;

const KEYS_AT_ONCE: usize = 1 << 13;

/// How to restore.
pub struct RestoreOptions {
    /// The name of the new graph.
    pub graph: String,
    /// The epoch to restore, if not the backup's last.
    pub epoch: Option<Epoch>,
    /// How many partitions to work on at once.
    pub jobs: usize,
    /// Where those, and the log since the base, are kept meanwhile.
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
    /// Whether the backup has bookmarks, but not as they were at that epoch. The new graph then has none.
    pub lacks_bookmarks: bool,
    /// The erasures that came after that epoch. The caller must repeat them.
    pub erasures: LaterErasures,
}

/// Restores a backup to the cluster at `addresses`. Blocks.
pub fn restore(
    addresses: &str,
    store: &Store,
    options: &RestoreOptions,
    progress: &dyn Progress,
) -> Result<Restored> {
    let import = |graph, bookmarks| shoal_import::Options {
        graph,
        bookmarks,
        patience: options.patience,
        dialer: options.dialer.clone(),
        ..Default::default()
    };
    ensure!(
        !shoal_import::exists(
            addresses,
            &import(options.graph.clone(), Default::default()),
            progress
        )?,
        "the cluster already has a graph named {:?}: give another name with --graph",
        options.graph
    );
    let scratch = tempfile::Builder::new().prefix("shoal-restore-").tempdir_in(&options.scratch);
    let scratch = scratch.with_context(|| format!("cannot use {}", options.scratch.display()))?;
    let tools = Tools {
        store,
        cluster: Cluster::new(addresses, options.dialer.clone(), options.patience),
        runtime: Runtime::new()?,
        pool: rayon::ThreadPoolBuilder::new().num_threads(options.jobs).build()?,
        scratch: scratch.path(),
    };
    let replays = tools.runtime.block_on(read_log(store, options.epoch, scratch.path()))?;
    let (epoch, note) = (replays[0].epoch, &replays[0].note);
    let is_writers = |name: &String| !name.starts_with(shoal_protocol::bookmarks::WRITES_PREFIX);
    let lacks_bookmarks = replays[0].reached > epoch && note.bookmarks.keys().any(is_writers);
    let erasures = tools.runtime.block_on(LaterErasures::find(store, replays[0].reached))?;
    // The string ids must be there before the graph appears.
    for (at, mut replay) in replays.into_iter().enumerate().rev() {
        let mut bookmarks = std::mem::take(&mut replay.note.bookmarks);
        bookmarks.retain(|_, value| !value.is_empty() && replay.reached == replay.epoch);
        let import = import(COMPANION_PREFIX.repeat(at) + &options.graph, bookmarks);
        shoal_import::install(addresses, &Graph::new(&tools, replay)?, &import, progress)?;
    }
    Ok(Restored { epoch, lacks_bookmarks, erasures })
}

/// Chooses a base, and reads the log from there to an epoch.
async fn read_log(store: &Store, epoch: Option<Epoch>, scratch: &Path) -> Result<Vec<Replay>> {
    let (chain, epoch) = choose(store, epoch).await?;
    let (base, (log, mut ends)): (Base, _) =
        (store.get_message(&chain.base.object.name).await?, chain.until(epoch));
    ends[0] = epoch;
    let (mut replays, drops_idle) = (Vec::new(), base.graphs[0].page.schema.drops_idle());
    for (at, graph) in base.graphs.into_iter().enumerate() {
        replays.push(Replay::begin(store, graph, ends[at], scratch.join(at.to_string())).await?);
        replays[at].archives_names = at > 0 && drops_idle;
    }
    let mut pieces =
        stream::iter(log).map(|it| store.get_message::<LogPiece>(&it.object.name)).buffered(16);
    while let Some(piece) = pieces.try_next().await? {
        for section in piece.sections {
            // The first backups of two graphs may have been begun here at the same moment.
            let replay = replays.get_mut(section.graph as usize);
            let replay =
                replay.filter(|it| it.page.through.history == section.page.through.history);
            replay.context("the backup's log has pieces of another graph")?.add(section)?;
        }
    }
    Ok(replays)
}

async fn choose(store: &Store, epoch: Option<Epoch>) -> Result<(Chain, Epoch)> {
    let Some(epoch) = epoch else {
        let chain = Chain::newest(store).await?.context("there is no finished backup there")?;
        if let Some(problem) = lost_piece(store, &chain).await? {
            bail!("{problem}. Give --epoch to restore what comes before it");
        }
        let last = chain.ends[0];
        return Ok((chain, last));
    };
    let mut chains = Chain::all(store).await?;
    if let Some(at) =
        chains.iter().rposition(|it| it.epochs().is_some_and(|all| all.contains(&epoch)))
    {
        return Ok((chains.swap_remove(at), epoch));
    }
    for chain in chains.into_iter().filter(|it| it.epochs().is_some_and(|all| epoch < *all.start()))
    {
        let mut base: Base = store.get_message(&chain.base.object.name).await?;
        let mut pins = std::mem::take(&mut base.graphs[0].page.pins);
        if let Some(last) = chain.log.last() {
            pins.append(
                &mut store.get_message::<LogPiece>(&last.object.name).await?.sections[0].page.pins,
            );
        }
        if pins.values().any(|&it| it == epoch)
            && base.graphs[0].manifests()?.iter().all(|it| it.keeps(epoch))
        {
            return Ok((chain, epoch));
        }
    }
    bail!(
        "the backup neither covers epoch {epoch} nor has it pinned: `shoal backup --verify` lists its epochs"
    )
}

struct Tools<'a> {
    store: &'a Store,
    cluster: Cluster,
    runtime: Runtime,
    pool: rayon::ThreadPool,
    scratch: &'a Path,
}

impl Tools<'_> {
    /// Downloads each of these partitions to a folder of its own, and calls `work` with that.
    fn each<T: Send>(
        &self,
        replay: &Replay,
        partitions: &[PartitionId],
        work: impl Fn(PartitionId, &Path) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let one = |&partition| {
            let dir = tempfile::tempdir_in(self.scratch)?;
            self.runtime.block_on(replay.download(self.store, partition, dir.path()))?;
            work(partition, dir.path())
        };
        self.pool.install(|| partitions.par_iter().with_max_len(1).map(one).collect())
    }
}

/// One graph of a backup, as an import.
struct Graph<'a> {
    tools: &'a Tools<'a>,
    replay: Replay,
    schema: Schema,
    resumption: Resumption,
    /// Set if some checkpoints are later than the epoch.
    rewound: Option<Rewound>,
}

impl<'a> Graph<'a> {
    fn new(tools: &'a Tools<'a>, mut replay: Replay) -> Result<Self> {
        let (epoch, mut schema, mut rewound) = (replay.epoch, replay.schema(), None);
        if replay.reached > epoch || replay.manifests.iter().any(|it| it.epoch > epoch) {
            let all = Vec::from_iter((0..schema.partitions).map(PartitionId));
            let census = |partition, dir: &Path| {
                Rewound::census(&replay.open(partition, dir, epoch, &[])?.view(epoch)?, &schema)
            };
            let found = Rewound::new(&schema, epoch, tools.each(&replay, &all, census)?);
            schema = found.schema.clone();
            replay.note.clock = schema.timed.map(|it| (it.first_clock, it.first_clock));
            replay.note.feeds.clear();
            (replay.note.counts, rewound) = (None, Some(found));
        }
        let mut resumption = replay.page.resumption(epoch, &replay.note);
        let is_kept = |pin| {
            if rewound.is_some() {
                pin == epoch
            } else {
                replay.manifests.iter().all(|it| it.keeps(pin))
            }
        };
        resumption.pins.retain(|name, pin| !name.starts_with(EXPORT_PIN_PREFIX) && is_kept(*pin));
        let horizon =
            replay.manifests.iter().map(Manifest::horizon).fold(resumption.horizon, Epoch::max);
        resumption.horizon = if rewound.is_some() { epoch } else { horizon };
        Ok(Self { tools, replay, schema, resumption, rewound })
    }

    /// Brings a downloaded partition to the epoch, and returns its folder and its manifest.
    fn prepare(&self, partition: PartitionId, dir: &Path) -> Result<(PathBuf, Manifest)> {
        let Resumption { epoch, horizon, ref pins, .. } = self.resumption;
        let manifest = &self.replay.manifests[partition.index()];
        if manifest.epoch == epoch && self.rewound.is_none() {
            return Ok((dir.into(), manifest.clone()));
        }
        let mut replica =
            self.replay.open(partition, dir, horizon, &Vec::from_iter(pins.values().copied()))?;
        if let Some(rewound) = &self.rewound {
            let to = dir.join("rewound");
            let manifest = rewound.write(&replica.view(epoch)?, partition, &to)?;
            manifest.install_trusting(&to, &manifest.files)?;
            replica = Replica::open(&to)?;
            if epoch > Epoch::IMPORT {
                replica.apply(epoch, [])?;
            }
        }
        compact(&replica)?;
        let checkpoint = replica.checkpoint();
        Ok((checkpoint.dir().into(), checkpoint.manifest().clone()))
    }

    fn tell(&self, graph: GraphId, command: &Command) -> Result<(), Error> {
        self.tools
            .runtime
            .block_on(self.tools.cluster.ask(Some(graph), "", command))
            .map(drop)
            .map_err(failure)
    }
}

fn failure(error: anyhow::Error) -> Error {
    error
        .downcast()
        .unwrap_or_else(|error| Error::Failed(format!("nothing was restored: {error:#}")))
}

impl Partitions for Graph<'_> {
    fn schema(&self) -> Schema {
        self.schema.clone()
    }

    fn fingerprint(&self) -> u64 {
        let manifests = Vec::from_iter(self.replay.manifests.iter().map(Manifest::digest));
        xxhash_rust::xxh3::xxh3_64(&shoal_wire::encode(&(manifests, self.resumption.clone())))
    }

    fn bytes(&self, partition: PartitionId) -> u64 {
        self.replay.manifests[partition.index()].bytes()
    }

    fn build(
        &self,
        graph: GraphId,
        partitions: &[PartitionId],
        progress: &dyn Progress,
        deliver: &(dyn Fn(Built<'_>) -> Result<(), Error> + Sync),
    ) -> Result<(), Error> {
        self.tell(graph, &Command::Resume(Box::new(self.resumption.clone())))?;
        progress.begin(Step::Build, partitions.iter().map(|&it| self.bytes(it)).sum());
        let send = |partition, dir: &Path| {
            let (dir, mut manifest) = self.prepare(partition, dir)?;
            (manifest.schema, manifest.uploaded_as) = (Schema { graph, ..self.schema() }, None);
            deliver(Built { dir: &dir, manifest: &manifest })?;
            progress.advance(self.bytes(partition));
            Ok(())
        };
        self.tools.each(&self.replay, partitions, send).map_err(failure)?;
        let (older, newer) = self.replay.keys.as_slices();
        let mut keys = older.chunks(KEYS_AT_ONCE).chain(newer.chunks(KEYS_AT_ONCE));
        keys.try_for_each(|keys| self.tell(graph, &Command::ImportKeys(keys.into())))
    }
}
