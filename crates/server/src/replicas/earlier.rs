//! Keeps a checkpoint of each replica that is at least a minute old, for a restore to go back to.
//!
//! A replica cannot undo an epoch that is in its checkpoint, and a burst of writes is checkpointed within
//! seconds. If the catalog is then restored from a log that ends a little earlier, every replica of the
//! partition may be ahead of it. So now and then a checkpoint gets a second folder, of hard links, in
//! `earlier/`. It stays until a later one is a minute old. The catalog is told only of the oldest that
//! is kept, and so the log of epochs and the stored parts that follow it stay as well.
//!
//! A part therefore stays until a checkpoint that holds it has been kept for a minute. So that this is not
//! much later than a minute after the write, one is kept every [`CHECKPOINT_AGE`] while writes arrive.
//!
//! A [repair](super::copy) goes back to such a checkpoint too, if the replica's own cannot be mended.
//!
//! If the retention time is shorter than a minute, that is used instead. A server whose disk is short of
//! space keeps no earlier checkpoints.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use shoal_catalog::{Server, Standing, State};
use shoal_graph::{Checkpoint, Manifest};
use shoal_replication::durable::sync_parent;
use shoal_types::{Epoch, PartitionId};
use tokio::time::sleep;

use super::Replicas;
use super::folder::{self, Home};
use super::upkeep::CHECKPOINT_AGE;
use crate::restore::REACH;

const TICK: Duration = Duration::from_millis(250);
const RETRY: Duration = Duration::from_secs(5);
const FOLDER: &str = "earlier";
const DRAFT: &str = "draft";

/// One checkpoint that is kept, in the folder `PARTITION.EPOCH.SERIAL`.
#[derive(Clone)]
pub(super) struct Kept {
    pub partition: PartitionId,
    pub epoch: Epoch,
    /// It tells apart the checkpoints of one epoch, which differ after a compaction.
    serial: u64,
    /// It is known only if this process made the folder.
    manifest: Option<Arc<Manifest>>,
}

impl Kept {
    fn name(&self) -> String {
        format!("{}.{}.{}", self.partition, self.epoch, self.serial)
    }

    fn named(name: &str) -> Option<Self> {
        let mut fields = name.split('.');
        let partition = PartitionId(fields.next()?.parse().ok()?);
        let (epoch, serial) = (Epoch(fields.next()?.parse().ok()?), fields.next()?.parse().ok()?);
        Some(Self { partition, epoch, serial, manifest: None })
    }

    /// Whether every log that a restore must be able to use has this epoch. The log of a server that is
    /// away counts only if there is room to `wait` for it.
    fn is_settled(&self, state: &State, wait: bool) -> bool {
        // The log of a server that is away stays as it is. It is within reach until writes leave it
        // behind, and time alone does not do that.
        let is_away = |it: &Server| it.standing == Standing::Serving && it.silent_since.is_some();
        let last_write = state.log.record(state.newest()).map(|record| record.at);
        let last_write = last_write.filter(|_| wait && state.layout.servers.values().any(is_away));
        let is_old = |at| last_write.unwrap_or(state.now).since(at) >= REACH;
        // If the epoch's record has been thinned out, the next one is no older.
        let record = state.log.after(Epoch(self.epoch.0.saturating_sub(1))).next();
        self.epoch <= state.horizon.max(state.log.base()) || record.is_some_and(|it| is_old(it.at))
    }
}

/// The earlier checkpoints in the folder `data` of a graph, oldest first. Blocks.
pub(super) fn list(data: &Path) -> io::Result<Vec<Kept>> {
    let entries = match fs::read_dir(data.join(FOLDER)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    let mut kept =
        Vec::from_iter(entries.iter().filter_map(|it| Kept::named(it.file_name().to_str()?)));
    kept.sort_by_key(|kept| (kept.epoch, kept.serial));
    Ok(kept)
}

/// The earlier checkpoints of one graph.
pub(super) struct Earlier {
    dir: PathBuf,
    /// Those of each partition, oldest first.
    kept: Mutex<BTreeMap<PartitionId, Vec<Kept>>>,
    /// Held while the folder `DRAFT` is in use.
    drafting: Mutex<()>,
}

impl Earlier {
    /// Deletes the checkpoints after `shared`, the last epoch that is certainly of the present history.
    /// Then each partition whose replica has been set aside gets its latest earlier one in its place.
    /// `home` gives a partition's folder. Blocks.
    pub fn open(
        data: &Path,
        shared: Epoch,
        home: impl Fn(PartitionId) -> Home,
    ) -> io::Result<Self> {
        let this =
            Self { dir: data.join(FOLDER), kept: Mutex::default(), drafting: Mutex::default() };
        for kept in list(data)?.into_iter().rev() {
            let (home, dir) = (home(kept.partition), this.dir.join(kept.name()));
            if kept.epoch > shared {
                this.delete(&kept)?;
            } else if home.generations().is_ok_and(|it| it.is_empty()) && fs::exists(home.path())? {
                tracing::warn!(partition = %kept.partition, epoch = %kept.epoch, "going back to an earlier checkpoint");
                // Copies have numbers of more than 32 bits, and the upload has zero.
                let generation = home.generation(rand::random_range(1..1 << 32));
                fs::rename(dir, &generation)?;
                sync_parent(&generation)?;
            } else {
                this.kept.lock().entry(kept.partition).or_default().insert(0, kept);
            }
        }
        Ok(this)
    }

    /// The epoch from which a partition's writes must stay in the log, if any checkpoint of it is kept.
    pub fn oldest(&self, partition: PartitionId) -> Option<Epoch> {
        self.of(partition).first().map(|kept| kept.epoch)
    }

    fn of(&self, partition: PartitionId) -> Vec<Kept> {
        self.kept.lock().get(&partition).cloned().unwrap_or_default()
    }

    /// The folders of a partition's earlier checkpoints, latest first.
    pub fn folders(&self, partition: PartitionId) -> Vec<PathBuf> {
        self.of(partition).iter().rev().map(|kept| self.dir.join(kept.name())).collect()
    }

    /// Deletes a partition's earlier checkpoints. What a failure leaves is found at the next start. Blocks.
    pub fn give_up(&self, partition: PartitionId) {
        if let Err(error) = self.of(partition).iter().try_for_each(|kept| self.delete(kept)) {
            tracing::warn!(%partition, %error, "cannot delete an earlier checkpoint");
        }
    }

    /// Those that have a later one which is settled, and those of partitions that are not `wanted`.
    fn needless(
        &self,
        state: &State,
        wait: bool,
        wanted: impl Fn(PartitionId) -> bool,
    ) -> Vec<Kept> {
        let mut needless = Vec::new();
        for (&partition, own) in self.kept.lock().iter() {
            let settled = own.iter().rposition(|kept| kept.is_settled(state, wait)).unwrap_or(0);
            needless.extend_from_slice(if wanted(partition) { &own[..settled] } else { own });
        }
        needless
    }

    /// Whether a replica's checkpoint should be kept. One is added once the last has settled, or lacks a
    /// write that should have been saved by now. So at most two are added in each [`CHECKPOINT_AGE`].
    fn wants(&self, state: &State, wait: bool, manifest: &Manifest) -> bool {
        self.of(manifest.partition).last().is_none_or(|last| {
            let mut overdue = state.log.after(last.epoch).take_while(|record| {
                record.epoch <= manifest.epoch && state.now.since(record.at) >= CHECKPOINT_AGE
            });
            last.epoch <= manifest.epoch
                && last.manifest.as_deref() != Some(manifest)
                && (last.is_settled(state, wait)
                    || overdue.any(|it| it.changes(manifest.partition)))
        })
    }

    /// Blocks.
    fn add(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        let _drafting = self.drafting.lock();
        let (manifest, draft) = (checkpoint.manifest(), self.dir.join(DRAFT));
        let serial =
            self.of(manifest.partition).iter().map(|kept| kept.serial + 1).max().unwrap_or(0);
        let (partition, epoch) = (manifest.partition, manifest.epoch);
        let kept = Kept { partition, epoch, serial, manifest: Some(Arc::new(manifest.clone())) };
        folder::create(&self.dir)?;
        folder::remove(&draft);
        let linked = checkpoint.link_into(&draft);
        let named = linked.and_then(|()| fs::rename(&draft, self.dir.join(kept.name())));
        named.inspect_err(|_| folder::remove(&draft))?;
        let mut all = self.kept.lock();
        let own = all.entry(partition).or_default();
        own.insert(own.partition_point(|it| it.epoch <= epoch), kept);
        drop(all);
        sync_parent(&draft)
    }

    /// The folder loses its name first, so that one with a name is always whole. Blocks.
    fn delete(&self, kept: &Kept) -> io::Result<()> {
        let (_drafting, draft) = (self.drafting.lock(), self.dir.join(DRAFT));
        self.kept.lock().entry(kept.partition).or_default().retain(|it| it.name() != kept.name());
        folder::remove(&draft);
        fs::rename(self.dir.join(kept.name()), &draft)?;
        sync_parent(&draft)?;
        folder::remove(&draft);
        Ok(())
    }
}

impl Replicas {
    /// Adds and deletes earlier checkpoints, for ever.
    pub(super) async fn keep_earlier(self: Arc<Self>) {
        let mut has_failed = false;
        loop {
            // After a failure they are all given up, or an old one could keep the log from being cut.
            let has_room = !std::mem::take(&mut has_failed) && !self.headroom.is_disk_short();
            let (state, wait) = (self.ports.state(), !self.must_shed_log());
            let held = BTreeSet::from_iter(state.layout.held_by(self.ports.me.server));
            let needless = self.earlier.needless(&state, wait, |it| has_room && held.contains(&it));
            let replicas = self.slots().into_iter().filter_map(|slot| slot.replica());
            let mut wanted = Vec::from_iter(replicas.map(|replica| replica.checkpoint()));
            wanted.retain(|it| has_room && self.earlier.wants(&state, wait, it.manifest()));
            if !needless.is_empty() || !wanted.is_empty() {
                let earlier = self.earlier.clone();
                let job = move || {
                    needless.iter().try_for_each(|kept| earlier.delete(kept))?;
                    wanted.iter().try_for_each(|checkpoint| earlier.add(checkpoint))
                };
                if let Err(error) = self.ports.disk.run(job).await {
                    tracing::warn!(%error, "cannot keep an earlier checkpoint");
                    has_failed = true;
                }
            }
            sleep(if has_failed { RETRY } else { TICK }).await;
        }
    }
}
