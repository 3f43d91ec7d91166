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
//! A [repair](super::repair::copy) goes back to such a checkpoint too, if the replica's own cannot be mended.
//!
//! If the retention time is shorter than a minute, that is used instead. A server whose disk is short of
//! space keeps no earlier checkpoints.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shoal_catalog::{Server, Standing, State};
use shoal_graph::{Checkpoint, Manifest};
use shoal_replication::durable::sync_parent;
use shoal_types::{Epoch, PartitionId};

use super::Replicas;
use super::home::Home;
use super::upkeep::CHECKPOINT_AGE;
use crate::budget::small_jobs::SMALL_JOBS;
use crate::dirs;

/// A restore can make up for this much time between the end of the log and the replicas' last write,
/// whichever of the two is ahead.
pub(crate) const REACH: Duration = Duration::from_secs(60);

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

/// The names in the folder of a graph's earlier checkpoints. Blocks.
fn names(dir: &Path) -> io::Result<Vec<String>> {
    let entries = match fs::read_dir(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.and_then(io::Result::<Vec<_>>::from_iter),
    };
    let entries = entries.map_err(dirs::error_in(dir))?;
    Ok(entries.iter().filter_map(|it| it.file_name().into_string().ok()).collect())
}

/// The earlier checkpoints in the folder `data` of a graph, oldest first. Blocks.
pub(super) fn list(data: &Path) -> io::Result<Vec<Kept>> {
    let mut kept =
        Vec::from_iter(names(&data.join(FOLDER))?.iter().filter_map(|it| Kept::named(it)));
    kept.sort_by_key(|kept| (kept.epoch, kept.serial));
    Ok(kept)
}

/// The earlier checkpoints of one graph.
pub(super) struct Earlier {
    dir: PathBuf,
    /// Those of each partition, oldest first.
    kept: Mutex<BTreeMap<PartitionId, Vec<Kept>>>,
    /// The folder in which each partition's checkpoints are made and deleted, locked while it is in use.
    drafts: Mutex<BTreeMap<PartitionId, Arc<Mutex<PathBuf>>>>,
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
            Self { dir: data.join(FOLDER), kept: Mutex::default(), drafts: Mutex::default() };
        for draft in names(&this.dir)?.iter().filter(|name| name.starts_with(DRAFT)) {
            dirs::remove(&this.dir.join(draft));
        }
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

    /// Every folder that it has, with the drafts. Blocks.
    pub fn all_folders(&self) -> io::Result<Vec<PathBuf>> {
        Ok(names(&self.dir)?.iter().map(|name| self.dir.join(name)).collect())
    }

    /// Deletes a partition's earlier checkpoints. What a failure leaves is found at the next start. Blocks.
    pub fn give_up(&self, partition: PartitionId) {
        if let Err(error) = self.of(partition).iter().try_for_each(|kept| self.delete(kept)) {
            tracing::warn!(%partition, %error, "cannot delete an earlier checkpoint");
        }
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

    fn draft(&self, partition: PartitionId) -> Arc<Mutex<PathBuf>> {
        let new = || Arc::new(Mutex::new(self.dir.join(format!("{DRAFT}-{partition}"))));
        self.drafts.lock().entry(partition).or_insert_with(new).clone()
    }

    /// Blocks.
    fn add(&self, checkpoint: &Checkpoint) -> io::Result<()> {
        let manifest = checkpoint.manifest();
        let draft = self.draft(manifest.partition);
        let draft = draft.lock();
        let serial =
            self.of(manifest.partition).iter().map(|kept| kept.serial + 1).max().unwrap_or(0);
        let (partition, epoch) = (manifest.partition, manifest.epoch);
        let kept = Kept { partition, epoch, serial, manifest: Some(Arc::new(manifest.clone())) };
        dirs::create(&self.dir)?;
        dirs::remove(&draft);
        let linked = checkpoint.link_into(&draft);
        let named = linked.and_then(|()| fs::rename(&*draft, self.dir.join(kept.name())));
        named.inspect_err(|_| dirs::remove(&draft))?;
        let mut all = self.kept.lock();
        let own = all.entry(partition).or_default();
        own.insert(own.partition_point(|it| it.epoch <= epoch), kept);
        drop(all);
        sync_parent(&draft)
    }

    /// The folder loses its name first, so that one with a name is always whole. Blocks.
    fn delete(&self, kept: &Kept) -> io::Result<()> {
        let draft = self.draft(kept.partition);
        let draft = draft.lock();
        self.kept.lock().entry(kept.partition).or_default().retain(|it| it.name() != kept.name());
        dirs::remove(&draft);
        fs::rename(self.dir.join(kept.name()), &*draft)?;
        sync_parent(&draft)?;
        dirs::remove(&draft);
        Ok(())
    }
}

impl Replicas {
    /// Adds and deletes earlier checkpoints, for ever.
    pub(super) async fn keep_earlier(self: Arc<Self>) {
        let mut has_failed = false;
        loop {
            // After a failure they are all given up, or an old one could keep the log from being cut.
            let is_short = self.headroom.is_disk_short();
            let has_room = !std::mem::take(&mut has_failed) && !is_short;
            let held = BTreeSet::from_iter(self.ports.state().layout.held_by(self.ports.me.server));
            let mut partitions = held.clone();
            partitions.extend(self.earlier.kept.lock().keys());
            // A replica that is not open may be waiting for a repair, which may need any of them.
            let is_open = |it| self.slot(it).is_some_and(|slot| slot.replica().is_some());
            partitions.retain(|&it| is_short || !held.contains(&it) || is_open(it));
            let renew = |it| self.renew_earlier(it, has_room && held.contains(&it));
            let outcomes = stream::iter(partitions).map(renew).buffer_unordered(SMALL_JOBS);
            let outcomes: Vec<_> = outcomes.collect().await;
            if let Some(error) = outcomes.into_iter().find_map(Result::err) {
                tracing::warn!(%error, "cannot keep an earlier checkpoint");
                has_failed = true;
            }
            self.tick(if has_failed { RETRY } else { TICK }).await;
        }
    }

    /// Deletes a partition's needless checkpoints, and keeps its present one if that is due. Unless the
    /// partition `is_wanted`, all are needless.
    async fn renew_earlier(&self, partition: PartitionId, is_wanted: bool) -> io::Result<()> {
        let (state, wait) = (self.ports.state(), !self.must_shed_log());
        let mut needless = self.earlier.of(partition);
        if is_wanted {
            needless
                .truncate(needless.iter().rposition(|it| it.is_settled(&state, wait)).unwrap_or(0));
        }
        let present = self.slot(partition).and_then(|slot| Some(slot.replica()?.checkpoint()));
        let due = present.filter(|it| is_wanted && self.earlier.wants(&state, wait, it.manifest()));
        if needless.is_empty() && due.is_none() {
            return Ok(());
        }
        let (earlier, _place) =
            (self.earlier.clone(), self.budget.earlier_checkpoints.place(&self.own_place).await);
        let job = move || {
            needless.iter().try_for_each(|kept| earlier.delete(kept))?;
            due.iter().try_for_each(|checkpoint| earlier.add(checkpoint))
        };
        self.ports.disk.run(job).await
    }
}
