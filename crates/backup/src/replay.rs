//! Rebuilds one partition in a scratch folder. It downloads a checkpoint, and applies the log as a server did.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_graph::{Epoch, Manifest, Order, Replica, SaveMark, Schema, Work};
use shoal_protocol::version::Level;
use shoal_server::replicas::{Circumstances, apply_epoch, due_work};
use tokio::runtime::Handle;

use crate::objects::{Checkpoint, Extent, Folder, PIECE_BYTES, Step, unpack};
use crate::store::{Store, unreadable};

const PIECES_AT_ONCE: usize = 4;
const EXTENTS_AT_ONCE: usize = 16;
/// A partition is saved and compacted whenever it has this much that is only in memory.
const UNSAVED_BYTES: u64 = 128 << 20;

/// What one partition is made of.
#[derive(Clone)]
pub struct Recipe {
    pub folder: Folder,
    pub checkpoint: Checkpoint,
    /// Its writes since, in order, each with the name of its bundle. They may repeat some epochs.
    pub extents: Vec<(Arc<String>, Extent)>,
}

/// What all partitions of a restored graph are to be.
#[derive(Clone)]
pub struct Goal {
    /// The schema at the epoch, with the new graph's id.
    pub schema: Schema,
    pub epoch: Epoch,
    /// The epochs from this one on must stay readable, and so must these.
    pub horizon: Epoch,
    pub pins: Vec<Epoch>,
    /// Whether these are the string ids of a graph that drops idle nodes.
    pub archives_names: bool,
    /// The format level that the original used.
    pub level: Level,
}

shoal_wire::message! {
    Recipe { 1: folder, 2: checkpoint, 3: extents }
    Goal { 1: schema, 2: epoch, 3: horizon, 4: pins, 5: archives_names, 420: level }
}

impl Recipe {
    /// About how much memory [`Self::rebuild`] takes. Without writes to apply, it only holds pieces of files.
    pub fn memory_bytes(&self) -> u64 {
        let downloads = self.checkpoint.bytes.min(2 * PIECES_AT_ONCE as u64 * PIECE_BYTES);
        let applied = self.checkpoint.unsealed_bytes + self.log_bytes().min(2 * UNSAVED_BYTES);
        downloads.max(if self.extents.is_empty() { 0 } else { applied })
    }

    /// About how much disk it takes. The server that lends it needs as much again for its replica.
    pub fn disk_bytes(&self) -> u64 {
        2 * (self.checkpoint.bytes + self.log_bytes())
    }

    /// The log is compressed to about half.
    fn log_bytes(&self) -> u64 {
        self.extents.iter().map(|(_, it)| 2 * (it.range.end - it.range.start)).sum()
    }

    /// Puts the partition's files in the empty folder `dir`, and returns their manifest. Blocks.
    pub fn rebuild(
        &self,
        goal: &Goal,
        store: &Store,
        dir: &Path,
        runtime: &Handle,
    ) -> Result<Manifest> {
        let mut manifest = runtime.block_on(self.download(store, dir))?;
        if manifest.epoch < goal.epoch {
            manifest.install_trusting(dir, &manifest.files)?;
            let replica = goal.open(dir, &manifest)?;
            self.replay(&replica, goal, store, runtime)?;
            manifest = replica.checkpoint().manifest().clone();
        }
        // The new graph's catalog numbers its orders from the start.
        (manifest.schema, manifest.save) = (goal.schema.clone(), SaveMark::default());
        manifest.uploaded_as = None;
        Ok(manifest)
    }

    async fn download(&self, store: &Store, dir: &Path) -> Result<Manifest> {
        let manifest = store.manifest(self.folder, &self.checkpoint).await?;
        let files = manifest.files.iter();
        let all =
            files.flat_map(|file| self.folder.pieces(file).map(|it| (dir.join(&file.name), it)));
        let downloads = stream::iter(all).map(|(path, (name, range))| {
            let store = store.clone();
            tokio::spawn(async move {
                let bytes = store.get(&name).await?;
                let open = File::options().write(true).create(true).truncate(false).open(path);
                open.and_then(|file| file.write_all_at(&bytes, range.start))
                    .context("cannot write to --scratch")
            })
        });
        downloads.buffer_unordered(PIECES_AT_ONCE).map(|done| done?).try_collect::<()>().await?;
        Ok(manifest)
    }

    fn replay(
        &self,
        replica: &Replica,
        goal: &Goal,
        store: &Store,
        runtime: &Handle,
    ) -> Result<()> {
        let reads = stream::iter(self.extents.iter().cloned()).map(|(bundle, extent)| {
            let store = store.clone();
            runtime.spawn(async move {
                let packed = store.get_range(&bundle, extent.range, extent.checksum).await?;
                unpack::<Vec<Step>>(&packed).with_context(|| unreadable(&bundle))
            })
        });
        let mut reads = reads.buffered(EXTENTS_AT_ONCE);
        while let Some(steps) = runtime.block_on(reads.try_next())? {
            for Step { record, parts } in steps? {
                if (replica.applied().next()..=goal.epoch).contains(&record.epoch) {
                    apply_epoch(replica, &goal.schema, &record, parts)?;
                }
                if replica.unsaved_bytes() >= UNSAVED_BYTES {
                    goal.compact(replica)?;
                }
            }
        }
        if replica.applied() < goal.epoch {
            replica.apply(goal.epoch, [])?;
        }
        goal.compact(replica)
    }
}

impl Goal {
    fn open(&self, dir: &Path, manifest: &Manifest) -> Result<Replica> {
        let replica = Replica::open(dir)?;
        replica.retain(self.horizon, &self.pins);
        replica.limit_row_memory(UNSAVED_BYTES);
        replica.learn(&Schema { graph: manifest.schema.graph, ..self.schema.clone() })?;
        if self.archives_names {
            replica.archive_names();
        }
        Ok(replica)
    }

    /// Saves a replica, and does all the work that a server would find due. The same log always gives the same files.
    fn compact(&self, replica: &Replica) -> Result<()> {
        let (mut now, mut done) = (
            Circumstances { level: self.level, saves_anyway: true, ..Default::default() },
            Vec::new(),
        );
        loop {
            let work = due_work(replica, replica.last_order() + 1, now);
            // A server would come back later to work that has achieved nothing.
            let step = (work.clone(), replica.checkpoint().manifest().bytes());
            let is_futile = done.contains(&step) && !replica.is_merge_overdue();
            if !now.saves_anyway && (work.is_none() || is_futile) {
                return Ok(());
            }
            self.save(replica, work)?;
            done.push(step);
            now.saves_anyway = false;
        }
    }

    /// Gives a replica the order that a catalog would, and carries it out.
    fn save(&self, replica: &Replica, work: Option<Work>) -> Result<()> {
        let (number, horizon, pins) = (replica.last_order() + 1, self.horizon, self.pins.clone());
        replica.order(Order { number, horizon, pins, work, saves_former: true });
        while replica.take_step(&mut |_| ())? {}
        replica.evict(replica.checkpointed());
        Ok(replica.tidy(&mut |_| ())?)
    }
}
