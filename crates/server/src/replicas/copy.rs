//! Gets a replica for a partition: from this server's disk if that is usable, or else by copying a
//! peer's checkpoint.
//!
//! An empty disk, an old one, a damaged file, a replica that is too far behind to follow the log, and
//! one that is newly placed here are all handled in the same way. Whatever is copied is checked against
//! its manifest, so it does not matter which peer sent it, or whether that peer is itself behind.

use std::cmp::Reverse;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_catalog::Digest;
use shoal_graph::{Manifest, Replica, StoreError};
use shoal_protocol::ServerId;
use shoal_types::Epoch;
use tokio::time::{Instant, sleep, timeout_at};

use super::Replicas;
use super::follow::Follower;
use super::headroom::{Claim, Margin, Need};
use super::memory::WARM_UP;
use super::messages::Lend;
use super::slot::Slot;
use super::staging::Staging;
use super::transfer::{Source, Transfer};

/// How long peers have to offer a checkpoint. Once one has, the others get only [`LEND_GRACE`] more.
const LEND_TIMEOUT: Duration = Duration::from_secs(3);
const LEND_GRACE: Duration = Duration::from_millis(200);
const RETRY: Duration = Duration::from_millis(250);
/// If there is no peer to copy from, this server's own files are checked again after this many
/// attempts.
const ATTEMPTS_PER_RECHECK: u32 = 40;

/// Keeps a replica that follows the log in `slot`, which is this server's holder for one partition's
/// replica. It runs for as long as it is polled.
pub(super) async fn maintain(replicas: Arc<Replicas>, slot: Arc<Slot>) {
    let mut copier = Copier { replicas: &replicas, slot: &slot, failed: Vec::new() };
    let home = slot.home.clone();
    if let Some(dir) = replicas.ports.disk.run(move || home.newest()).await
        && let Err(error) = copier.open(dir).await
    {
        slot.note(Some(format!("cannot open the replica: {error}")));
        if matches!(error, StoreError::Incompatible { .. }) {
            return;
        }
    }
    let mut attempts = 0;
    loop {
        let vacated = slot.vacated.notified();
        let at_least = match slot.replica() {
            None => Epoch::IMPORT,
            Some(replica) => tokio::select! {
                biased;
                () = vacated => continue,
                epoch = Follower::new(&replicas, &slot, replica).run() => epoch,
            },
        };
        let Err(problem) = copier.copy(at_least).await else {
            attempts = 0;
            continue;
        };
        slot.note(Some(format!("cannot copy the replica yet: {problem}")));
        if attempts % ATTEMPTS_PER_RECHECK == 0 && slot.replica().is_none() {
            copier.recheck().await;
        }
        attempts += 1;
        sleep(RETRY).await;
    }
}

struct Copier<'a> {
    replicas: &'a Replicas,
    slot: &'a Arc<Slot>,
    /// The peers whose copies broke off or proved damaged, latest last. They are tried in that order.
    failed: Vec<ServerId>,
}

impl Copier<'_> {
    /// Opens the replica in `dir`, puts it into service, and deletes the partition's earlier folders.
    async fn open(&self, dir: PathBuf) -> Result<(), StoreError> {
        let (slot, ports) = (self.slot.clone(), &self.replicas.ports);
        let state = ports.state();
        let start_epoch = state.newest().max(self.replicas.start_epoch);
        let (horizon, pinned) = (state.horizon, state.pinned());
        let manifests = state.layout.graph.as_ref().and_then(|graph| graph.manifests.as_ref());
        let imported = manifests.and_then(|digests| digests.get(slot.partition.index())).copied();
        let headroom = self.replicas.headroom.clone();
        let earlier_claim = self.replicas.upload_claims.lock().remove(&slot.partition);
        let job = move || {
            let manifest = Manifest::read(&dir)?;
            let is_committed =
                manifest.epoch > Epoch::IMPORT || Some(Digest::of(&manifest.encode())) == imported;
            let is_ours =
                (manifest.schema.graph, manifest.partition) == (slot.graph, slot.partition);
            if !(is_ours && is_committed) {
                return Err(StoreError::Absent(dir));
            }
            // Reserve the memory for this replica's neighbor lists, or the replicas that are open
            // already would fill it with their rows.
            let _claim = headroom.claim_to_open(manifest.fixed_bytes());
            drop(earlier_claim);
            // A peer's checkpoint may hold epochs that have expired since, so tell the replica which to
            // keep.
            let replica = Replica::open(&dir)?;
            replica.retain(horizon, &pinned);
            Ok((Arc::new(replica), dir))
        };
        let warm_until = Instant::now() + WARM_UP;
        let (replica, dir) = ports.disk.run(job).await?;
        self.replicas.budget.add(&replica);
        self.replicas.budget.divide(ports.disk.memory());
        self.replicas.warm(&replica, warm_until).await?;
        let (slot, home) = (self.slot.clone(), self.slot.home.clone());
        ports.disk.run(move || slot.fill(replica, start_epoch)).await;
        ports.disk.run(move || home.keep_only(&dir)).await;
        Ok(())
    }

    /// Makes one attempt to copy a checkpoint of at least this epoch.
    async fn copy(&mut self, at_least: Epoch) -> Result<(), String> {
        let mut sources = self.offers(at_least).await;
        let first = sources.first().ok_or("no peer has one to copy")?;
        let (peer, manifest) = (first.server, first.manifest.clone());
        // After a failure one peer is used alone, so that a silent or damaged one can be told apart.
        if !self.failed.is_empty() {
            sources.truncate(1);
        }
        self.failed.retain(|&failed| failed != peer);
        self.failed.push(peer);
        let (partition, epoch, bytes) = (self.slot.partition, manifest.epoch, manifest.bytes());
        let staging = self.stage(manifest).await?;
        let claim = self.claim_room(&staging).await?;
        tracing::info!(%partition, %peer, %epoch, bytes, "copying a replica");
        let (replicas, slot) = (self.replicas, self.slot);
        Transfer { replicas, slot, staging: &staging, sources: &sources, claim: &claim }
            .run()
            .await?;
        let ports = &self.replicas.ports;
        self.replicas.lineage.record(&ports.state(), &*ports.disk).await?;
        drop(claim);
        self.install(staging).await?;
        self.failed.clear();
        Ok(())
    }

    /// Tries to rebuild the replica from this server's own files, which succeeds if every file matches
    /// its checksum.
    async fn recheck(&self) -> Option<()> {
        let home = self.slot.home.clone();
        let newest = move || home.newest().and_then(|dir| Some((Manifest::read(&dir).ok()?, dir)));
        let (manifest, dir) = self.replicas.ports.disk.run(newest).await?;
        let bytes = manifest.bytes();
        let whole =
            move || manifest.files.iter().all(|file| file.verify(&dir).is_ok()).then_some(manifest);
        let manifest = self.replicas.ports.disk.behind_reads(bytes, whole).await?;
        self.install(self.stage(manifest).await.ok()?).await.ok()
    }

    /// The peers that offer a checkpoint of at least this epoch. Those that have not failed come first,
    /// and among them the one with the newest checkpoint.
    async fn offers(&self, at_least: Epoch) -> Vec<Source> {
        let (graph, partition) = (self.slot.graph, self.slot.partition);
        let state = self.replicas.ports.state();
        let ask = |peer| async move {
            let manifest = self.replicas.ask(graph, peer, Lend { partition }).await.ok()?;
            Some((peer, Manifest::decode(&manifest).ok()?))
        };
        let peers = self.replicas.peers_of(&state, partition);
        let mut answers: FuturesUnordered<_> = peers.into_iter().map(ask).collect();
        let (mut offers, mut deadline) = (Vec::new(), Instant::now() + LEND_TIMEOUT);
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            offers.extend(answer.filter(|(_, manifest)| {
                // The peer's history is known to match only up to this server's newest epoch.
                (at_least..=state.newest()).contains(&manifest.epoch)
                    && state.log.covers(partition, manifest.epoch)
            }));
            if !offers.is_empty() {
                deadline = deadline.min(Instant::now() + LEND_GRACE);
            }
        }
        offers.sort_by_key(|(peer, manifest)| {
            (self.failed.iter().position(|failed| failed == peer), Reverse(manifest.epoch))
        });
        offers.into_iter().map(|(peer, manifest)| Source::new(peer, manifest)).collect()
    }

    async fn stage(&self, manifest: Manifest) -> Result<Arc<Staging>, String> {
        let home = self.slot.home.clone();
        let bytes = manifest.bytes();
        let job = move || Staging::begin(home.copy(), manifest, home.newest().as_deref());
        let staging = self.replicas.ports.disk.behind_reads(bytes, job).await;
        staging.map(Arc::new).map_err(|error| error.to_string())
    }

    /// Reserves disk and memory for the copy. The server normally keeps a reserve of each free. A
    /// replica that belongs here already may use half of that, since it usually replaces an old copy.
    /// One that is being moved here must leave twice the reserve free, or the catalog moves it
    /// elsewhere.
    async fn claim_room(&self, staging: &Arc<Staging>) -> Result<Arc<Claim>, String> {
        self.replicas.upload_claims.lock().remove(&self.slot.partition);
        // If an old copy is open, its memory will be freed for the new one.
        let freed = self.slot.replica().map_or(0, |old| old.fixed_bytes());
        let memory = staging.manifest.fixed_bytes().saturating_sub(freed);
        let (Replicas { ports, headroom, .. }, staging) = (self.replicas, staging.clone());
        let job = move || staging.manifest.files.iter().map(|it| it.bytes - staging.held(it)).sum();
        let need = Need { disk: ports.disk.run(job).await, memory };
        let moving = ports.state().placement(self.slot.partition).and_then(|placed| placed.moving);
        if moving.is_some_and(|moving| moving.to == ports.me.server) {
            headroom.claim(need, Margin::Wide).inspect_err(|_| headroom.note_misfit())
        } else {
            headroom.claim(need, Margin::Narrow)
        }
    }

    async fn install(&self, staging: Arc<Staging>) -> Result<(), String> {
        let count = self.replicas.copies_made.fetch_add(1, Ordering::Relaxed);
        let dir = self.slot.home.generation(self.replicas.ports.me.incarnation.0 << 32 | count);
        let bytes = staging.manifest.bytes();
        let job = move || staging.install(&dir).map(|()| dir);
        let dir = self
            .replicas
            .ports
            .disk
            .behind_reads(bytes, job)
            .await
            .map_err(|error| error.to_string())?;
        self.open(dir).await.map_err(|error| error.to_string())
    }
}
