//! Gets a replica for a partition: from this server's disk as far as that is sound, and from its peers
//! for the rest.
//!
//! An empty disk, an old one, a damaged file, a replica that is too far behind to follow the log, and
//! one that is newly placed here are all handled in the same way. The server chooses a checkpoint, and
//! gathers its files from its own folders and from any peer that has them. Each is checked
//! against the manifest, so it does not matter who sent it, or whether that peer is behind or damaged.
//!
//! The server first tries to *mend* its own checkpoint, which [fetches](super::transfer) only the pages that
//! are damaged or cannot be read. If that fails, it copies a peer's checkpoint, but
//! only one that holds every write that its own held. Failing that, it goes back to an
//! [earlier](crate::replicas::earlier) checkpoint of its own, if it still has the parts of all the writes since. Its
//! own folders are deleted last, once the new replica is open. Until then it keeps trying every way, and
//! lends its sound files to the peers.
//! Only a disk that is too [cramped](super::cramped) for both gives the old folders up earlier.

use std::cmp::Reverse;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shoal_catalog::State;
use shoal_graph::{Checkpoint, FileEntry, Manifest, Replica, StoreError};
use shoal_protocol::ServerId;
use shoal_types::Epoch;
use tokio::time::{Instant, sleep};

use super::cramped::Needless;
use super::doubt::{self, Advice};
use super::offers::Wanted;
use super::tenancy::{Tenancy, Turn};
use super::transfer::{Offer, Source, Transfer};
use crate::budget::headroom::{AFTER_MISFIT, Claim, Margin, Need, Shortage};
use crate::dirs;
use crate::replicas::Replicas;
use crate::replicas::follow::Follower;
use crate::replicas::generation::Generation;
use crate::replicas::lineage;
use crate::replicas::memory::WARM_UP;
use crate::replicas::origin::{self, Origin};
use crate::replicas::slot::Slot;
use crate::replicas::staging::{Staging, Trust, import_digest};

/// A replica wakes all its nodes as it opens, if that takes no more than the free memory divided by this.
const WAKING_SHARE: u64 = 32;
/// After a failed attempt the server rests for half as long as the attempt took, within these bounds.
const LEAST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(10);
/// How long the memory of a closed replica may take to come back, since reads may still be using it.
const LAST_READS: Duration = Duration::from_secs(5);

const KEPT: &str = "its old files stay until a majority has sound copies of all their writes";

/// Keeps a replica that follows the log in `slot`, which is this server's holder for one partition's
/// replica. It runs for as long as it is polled.
pub(in crate::replicas) async fn maintain(replicas: Arc<Replicas>, slot: Arc<Slot>) {
    let tenancy = replicas.tenancies.lock().entry(slot.partition).or_default().clone();
    let mut copier = Copier {
        replicas: &replicas,
        slot: &slot,
        tenancy: &tenancy,
        turn: tenancy.turn(replicas.folder_jobs.clone()).await,
        failed: Vec::new(),
        was_mended: false,
        unopened: None,
    };
    copier.settle_doubt().await;
    // A sound folder can be opened where it lies, unless a replica that has moved away may still write to
    // it. If the folders cannot be listed, the first attempt to replace the replica reports that. A folder
    // whose manifest has just failed is not known to be the latest.
    if !tenancy.is_in_use()
        && slot.replica().is_none()
        && let Ok(generations) = copier.generations().await
        && let Some(latest) = generations.into_iter().next().filter(|it| it.limit.is_none())
        && !matches!(latest.checkpoint, Err(StoreError::Io { .. }))
        && let Err(error) = copier.open(latest.dir.clone(), latest.opening_bytes()).await
    {
        slot.note(Some(format!("cannot open the replica: {error}")));
        if matches!(error, StoreError::Incompatible { .. }) {
            return;
        }
    }
    loop {
        let model = slot.saving.lock().model.filter(|_| slot.replica().is_some());
        if let Some(model) = model
            && let Err(problem) = copier.adopt(model).await
        {
            tracing::warn!(partition = %slot.partition, "cannot copy a peer's files yet: {problem}");
        }
        slot.saving.lock().model = None;
        let vacated = slot.vacated.notified();
        let at_least = match slot.replica() {
            None => Epoch::IMPORT,
            Some(replica) => tokio::select! {
                biased;
                () = vacated => continue,
                epoch = Follower::new(&replicas, &slot, replica).run() => match epoch {
                    Some(epoch) => epoch,
                    None => continue,
                },
            },
        };
        let is_reader = replicas.is_reader(&replicas.ports.state(), slot.partition);
        let turn = if is_reader { Some(replicas.traffic.of_readers.lock().await) } else { None };
        let began = Instant::now();
        let covers =
            |it: Arc<Replica>| replicas.ports.state().log.covers(slot.partition, it.applied());
        let is_behind = slot.replica().is_some_and(|replica| !covers(replica));
        slot.chase.lock().begin_copy(is_behind);
        let replaced = copier.replace(at_least).await;
        drop(turn);
        if let Err(problem) = replaced {
            slot.chase.lock().end();
            slot.note(Some(format!("cannot copy the replica yet: {problem}")));
            sleep((began.elapsed() / 2).clamp(LEAST_REST, LONGEST_REST)).await;
        } else {
            slot.has_finished_copy.store(true, Ordering::Relaxed);
        }
    }
}

/// Whether a manifest is of the slot's partition, and not of an upload that was never committed.
fn is_committed(manifest: &Manifest, slot: &Slot, state: &State) -> bool {
    let digests = state.layout.graph.as_ref().and_then(|graph| graph.manifests.as_ref());
    let imported = digests.and_then(|digests| digests.get(slot.partition.index()));
    (manifest.schema.graph, manifest.partition) == (slot.graph, slot.partition)
        && (manifest.epoch > Epoch::IMPORT || Some(&import_digest(manifest)) == imported)
}

/// A checkpoint that is being gathered.
struct Staged {
    staging: Arc<Staging>,
    /// The files that must be fetched, each with how much of it is here.
    lacking: Vec<(FileEntry, u64)>,
}

impl Staged {
    fn has(&self, file: &FileEntry) -> bool {
        self.staging.manifest.files.contains(file) && self.lacking.iter().all(|(it, _)| it != file)
    }

    /// The disk that the lacking files and their companions have yet to take.
    fn lacking_bytes(&self) -> u64 {
        self.lacking.iter().map(|(file, held)| file.bytes - held + file.companion_bytes()).sum()
    }

    /// The lacking files that none of these peers has.
    fn unoffered(&self, offers: &[Offer]) -> impl Iterator<Item = &FileEntry> {
        let files = self.lacking.iter().map(|(file, _)| file);
        files.filter(|file| !offers.iter().any(|offer| offer.manifest.files.contains(file)))
    }
}

struct Copier<'a> {
    replicas: &'a Replicas,
    slot: &'a Arc<Slot>,
    tenancy: &'a Arc<Tenancy>,
    turn: Turn,
    /// The peers whose checkpoints could not be copied, latest last. They are tried in that order.
    failed: Vec<ServerId>,
    /// Whether the last replica was made by mending. If that one fails too, its fault may be one that
    /// the files' checksums do not show, so a peer's checkpoint is tried first.
    was_mended: bool,
    /// The last copy, if it was finished but could not be opened.
    unopened: Option<PathBuf>,
}

impl Copier<'_> {
    /// This server's folders of the partition, with the latest epoch first.
    async fn generations(&self) -> io::Result<Vec<Generation>> {
        let (home, ports) = (self.slot.home.clone(), &self.replicas.ports);
        let state = ports.state();
        let history = state.layout.lineage.history();
        let job = move || {
            home.pass_on_limit()?;
            // The start may have failed to set such a folder aside.
            let is_lost = |it: &Generation| {
                it.is_past_limit()
                    || it.checkpoint.as_ref().is_ok_and(|it| origin::is_lost(it, &state))
            };
            let (lost, kept): (Vec<_>, _) = home.generations()?.into_iter().partition(is_lost);
            lost.iter().try_for_each(|lost| lost.set_aside(history))?;
            if !kept.is_empty() {
                return Ok(kept);
            }
            lineage::bring_back_restored(&home, &state)?;
            home.generations()
        };
        ports.disk.run(self.turn.admit(job).await).await
    }

    /// Returns once this server's latest checkpoint is not in [doubt], or has been replaced.
    async fn settle_doubt(&mut self) {
        loop {
            let generations = self.generations().await.unwrap_or_default();
            let donors = Vec::from_iter(generations.iter().map(|it| it.dir.clone()));
            let Some(own) = generations.into_iter().find_map(|it| it.checkpoint.ok()) else {
                return;
            };
            let (state, judged) = (self.replicas.ports.state(), own.clone());
            let judge = move || origin::judge(&judged, &state);
            let Origin::InDoubt(doubt) = self.replicas.ports.disk.run(judge).await else { return };
            let trouble = format!("the replica may be of a lost history, since {doubt}");
            self.slot.note(Some(format!("{trouble}: waiting for a peer's word")));
            match self.replicas.advice(self.slot, &own, &doubt).await {
                Advice::Confirmed => return self.slot.note(None),
                Advice::Unknowable => {
                    tracing::warn!(partition = %self.slot.partition, "{trouble}, and no peer can tell");
                    // The peers that are in doubt too should find the same, and not copy from this one.
                    sleep(2 * doubt::ROUND).await;
                    return self.slot.note(None);
                }
                Advice::Copy => {
                    let wanted = Wanted { at_least: Epoch::IMPORT, own: own.manifest().epoch };
                    if self.copy(wanted, &donors).await.is_ok() {
                        self.failed.clear();
                        return self.slot.has_finished_copy.store(true, Ordering::Relaxed);
                    }
                }
                Advice::Wait => {}
            }
            sleep(doubt::ROUND).await;
        }
    }

    /// Opens the replica in `dir`, puts it into service, and deletes the partition's other folders. It
    /// must hold every write that they hold. It is expected to take `memory` besides its rows.
    async fn open(&self, dir: PathBuf, memory: u64) -> Result<(), StoreError> {
        let (slot, ports) = (self.slot.clone(), &self.replicas.ports);
        let state = ports.state();
        let start_epoch = state.newest().max(self.replicas.start_epoch);
        let (horizon, pinned) = (state.horizon, state.pinned());
        // Reserve the memory for this replica's neighbor lists, or the replicas that are open already
        // would fill it with their rows.
        let claim = self.replicas.headroom.claim_to_open(memory);
        self.replicas.upload_claims.lock().remove(&slot.partition);
        let (budget, disk) = (self.replicas.budget.clone(), ports.disk.clone());
        let job = move || {
            let manifest = Manifest::read(&dir)?;
            if !is_committed(&manifest, &slot, &state) {
                return Err(StoreError::Absent(dir));
            }
            let _claims = [claim, budget.headroom.claim_to_open(manifest.replaying_bytes())];
            // A peer's checkpoint may hold epochs that have expired since, so tell the replica which to
            // keep.
            let mut replica = Replica::open(&dir)?;
            // No claim covers this, so it must not count on memory that rows have.
            let free = budget.headroom.free_memory().min(budget.loadable_bytes());
            replica.wake_all_within(free / WAKING_SHARE);
            replica.ask_before_merging(move |room| budget.grant_merge(&*disk, room));
            replica.retain(horizon, &pinned);
            origin::note(&replica.checkpoint(), &state);
            Ok((Arc::new(replica), dir))
        };
        let warm_until = Instant::now() + WARM_UP;
        let (replica, dir) = self.replicas.prepare(self.slot, self.turn.admit(job).await).await?;
        self.tenancy.note_opened(&replica);
        self.replicas.budget.add(&replica);
        self.replicas.budget.measure(&ports.disk).await;
        self.replicas.warm(&replica, warm_until, Replica::is_too_cold_to_serve).await?;
        let (slot, home) = (self.slot.clone(), self.slot.home.clone());
        let fill = move || {
            // The first reads must already know whether the rows fit, or they would fill the page cache.
            replica.evict(Epoch(0));
            slot.is_loading_rows.store(replica.is_too_cold_to_serve(), Ordering::Relaxed);
            slot.fill(replica, start_epoch)
        };
        ports.disk.run(fill).await;
        ports.disk.run(self.turn.admit(move || home.keep_only(&dir)).await).await;
        Ok(())
    }

    /// Makes one attempt to put a checkpoint of at least this epoch into service.
    async fn replace(&mut self, at_least: Epoch) -> Result<(), String> {
        let generations = self.generations().await;
        let generations =
            generations.map_err(|it| self.disk_failed(format!("cannot list its folders: {it}")))?;
        let state = self.replicas.ports.state();
        let wanted = Wanted { at_least, own: generations.first().map_or(Epoch(0), |it| it.epoch) };
        let kept = self.replicas.earlier.folders(self.slot.partition);
        let donors = Vec::from_iter(generations.iter().map(|it| &it.dir).chain(&kept).cloned());
        let read = move || Vec::from_iter(kept.iter().flat_map(|dir| Checkpoint::read(dir)));
        let mut earlier = self.replicas.ports.disk.run(read).await;
        let mut readable = generations.into_iter().filter_map(|it| it.checkpoint.ok());
        let own = readable.find(|own| is_committed(own.manifest(), self.slot, &state));
        // If the manifest on disk has been damaged, the one that was read earlier will do.
        let own = own.or_else(|| self.slot.in_repair.lock().clone());
        // Failing that, an earlier one tells the peers of most of the files that they can have.
        let own = own.or_else(|| earlier.first().cloned());
        self.slot.in_repair.lock().clone_from(&own);

        let mut problems = Vec::new();
        let own = own.filter(|own| wanted.is_met_by(own.manifest(), &state));
        for is_mending in [!self.was_mended, self.was_mended] {
            let result = match (is_mending, &own) {
                (true, None) => continue,
                (true, Some(own)) => self.mend(self.slot.home.mend(), own, &donors).await,
                (false, _) => self.copy(wanted, &donors).await,
            };
            let Err(problem) = result else {
                self.was_mended = is_mending;
                self.failed.clear();
                return Ok(());
            };
            problems.push(problem);
        }
        earlier.retain(|it| own.as_ref().is_none_or(|own| own.manifest() != it.manifest()));
        for checkpoint in earlier {
            if self.go_back(checkpoint, wanted, &donors).await {
                self.was_mended = true;
                self.failed.clear();
                return Ok(());
            }
        }
        Err(problems.join(", and "))
    }

    /// Replaces a sound replica by a peer's checkpoint, so that both have the same files. It fetches only those
    /// that differ.
    async fn adopt(&mut self, model: ServerId) -> Result<(), String> {
        let generations = self.generations().await.map_err(|error| error.to_string())?;
        let own = generations.first().map_or(Epoch(0), |it| it.epoch);
        let donors = Vec::from_iter(generations.into_iter().map(|it| it.dir));
        let (offers, state) =
            (self.replicas.offers(self.slot, |_| false).await, self.replicas.ports.state());
        let wanted = Wanted { at_least: Epoch::IMPORT, own };
        let chosen =
            offers.iter().find(|it| it.server == model && wanted.is_met_by(&it.manifest, &state));
        let manifest = chosen.ok_or("its checkpoint is too old")?.manifest.clone();
        let staged = self.stage(self.slot.home.copy(), manifest, &donors).await?;
        let completed = self.complete(staged, &offers, &donors).await;
        *self.slot.copied.lock() = None;
        self.slot.has_finished_copy.store(true, Ordering::Relaxed);
        // What a failure has left would keep the disk of files that compaction replaces.
        let left = self.slot.home.copy();
        self.replicas.ports.disk.run(self.turn.admit(move || dirs::remove(&left)).await).await;
        completed
    }

    /// Puts an earlier checkpoint into service, unless a write would be lost, and returns whether it did.
    async fn go_back(&mut self, to: Checkpoint, wanted: Wanted, donors: &[PathBuf]) -> bool {
        let Replicas { ports, parts, .. } = self.replicas;
        let (parts, manifest, state) = (parts.clone(), to.manifest().clone(), ports.state());
        ports.disk.run(move || wanted.is_met_with(&parts, &manifest, &state)).await
            && self.mend(self.slot.home.back(), &to, donors).await.is_ok()
    }

    /// Rebuilds one of this server's own checkpoints in `dir`, with the peers' copies of the files that
    /// are not sound.
    async fn mend(
        &mut self,
        dir: PathBuf,
        own: &Checkpoint,
        donors: &[PathBuf],
    ) -> Result<(), String> {
        let mut staged = self.stage(dir.clone(), own.manifest().clone(), donors).await?;
        if staged.lacking.is_empty() {
            // The error has passed. The replica was here before, so like a start this asks for no room.
            return self.install(staged.staging, own.manifest().least_footprint()).await;
        }
        let are_enough =
            |offers: &[Offer]| self.failed.is_empty() && staged.unoffered(offers).count() == 0;
        let offers = self.replicas.offers(self.slot, are_enough).await;
        if let Some(shortage) = self.lack_of_disk(&staged) {
            for (file, _) in &staged.lacking {
                let patched =
                    self.transfer(&staged, &offers, donors).patch(file, &own.path(file)).await;
                patched.map_err(|why| {
                    format!("{shortage}, and {} cannot be patched: {why}", file.name)
                })?;
                tracing::info!(partition = %self.slot.partition, file.name, "patched a damaged file");
            }
            staged = self.stage(dir.clone(), own.manifest().clone(), donors).await?;
        }
        let completed = self.complete(staged, &offers, donors).await;
        if completed.is_err() {
            let own = own.clone();
            let job = self.turn.admit(move || shoal_convert::resume(&own, &dir)).await;
            self.replicas.ports.disk.run(job).await.map_err(|error| self.disk_failed(error))?;
        }
        completed
    }

    /// Copies a peer's checkpoint. The peers that have not failed come first, and among them the one
    /// with the newest checkpoint.
    async fn copy(&mut self, wanted: Wanted, donors: &[PathBuf]) -> Result<(), String> {
        let ports = &self.replicas.ports;
        let is_usable = |offer: &Offer| wanted.is_met_by(&offer.manifest, &ports.state());
        let are_enough = |offers: &[Offer]| self.failed.is_empty() && offers.iter().any(is_usable);
        let mut offers = self.replicas.offers(self.slot, are_enough).await;
        offers.sort_by_key(|Offer { server, manifest, .. }| {
            (self.failed.iter().position(|failed| failed == server), Reverse(manifest.epoch))
        });
        let chosen = offers.iter().find(|offer| is_usable(offer)).ok_or(match offers[..] {
            [] => "no peer has one to copy",
            _ => "the peers' checkpoints are too old, so its own files are kept",
        })?;
        self.failed.retain(|&failed| failed != chosen.server);
        self.failed.push(chosen.server);
        let staged = self.stage(self.slot.home.copy(), chosen.manifest.clone(), donors).await?;
        if let Some(shortage) = self.lack_of_disk(&staged).filter(|_| wanted.own >= Epoch::IMPORT) {
            let transfer = self.transfer(&staged, &offers, donors);
            let proof = transfer.prove_needless(&offers, wanted, |file| staged.has(file)).await;
            self.give_up(proof.ok_or(format!("{shortage}; {KEPT}"))?).await;
        }
        self.complete(staged, &offers, donors).await
    }

    /// Deletes all that this server has of the partition but the copy under way.
    async fn give_up(&self, proof: Needless<'_>) {
        let held = proof.held;
        let (slot, earlier) = (self.slot.clone(), self.replicas.earlier.clone());
        tracing::warn!(partition = %slot.partition, "deleting an old replica to make room for a copy");
        let job = move || {
            slot.give_up(held);
            slot.home.keep_only(&slot.home.copy());
            earlier.give_up(slot.partition);
        };
        self.replicas.ports.disk.run(self.turn.admit(job).await).await;
        self.replicas.measure_disk().await;
    }

    /// Notes an error of this server's own disk, and returns its text.
    fn disk_failed(&self, error: impl ToString) -> String {
        self.replicas.decline_move(self.slot);
        error.to_string()
    }

    /// Why the disk has no room for what a staged checkpoint lacks.
    fn lack_of_disk(&self, staged: &Staged) -> Option<String> {
        let manifest = &staged.staging.manifest;
        let shortage =
            self.claim_room(manifest, manifest.least_footprint(), staged.lacking_bytes()).err();
        shortage.filter(|shortage| !shortage.is_of_memory()).map(|it| it.to_string())
    }

    fn transfer<'a>(
        &'a self,
        Staged { staging, .. }: &'a Staged,
        offers: &'a [Offer],
        donors: &'a [PathBuf],
    ) -> Transfer<'a> {
        let peers = self.replicas.peers_of(&self.replicas.ports.state(), self.slot.partition);
        let sources = peers.into_iter().map(|peer| Source::new(peer, offers)).collect();
        Transfer {
            replicas: self.replicas,
            slot: self.slot,
            staging,
            sources,
            donors,
            lacking: 0.into(),
        }
    }

    async fn stage(
        &self,
        dir: PathBuf,
        manifest: Manifest,
        donors: &[PathBuf],
    ) -> Result<Staged, String> {
        let (bytes, donors) = (manifest.bytes(), donors.to_vec());
        let (damaged, condemned) =
            (self.slot.damaged_file.lock().take(), self.slot.in_repair.lock().clone());
        let trust = match self.slot.replica() {
            Some(replica) => Some(Trust { checkpoint: replica.checkpoint(), but: None }),
            None => condemned.and_then(|checkpoint| Trust::despite(checkpoint, damaged?)),
        };
        let job = move || {
            let staging = Arc::new(Staging::begin(dir, manifest, &donors, trust.as_ref())?);
            io::Result::Ok(Staged { lacking: staging.lacking()?, staging })
        };
        let job = self.turn.admit(job).await;
        let staged = self.replicas.ports.disk.behind_reads(bytes, job).await;
        staged.map_err(|error| self.disk_failed(error))
    }

    /// Fetches what a staged checkpoint lacks, and puts it into service.
    async fn complete(
        &mut self,
        staged: Staged,
        offers: &[Offer],
        donors: &[PathBuf],
    ) -> Result<(), String> {
        let (replicas, slot, bytes) = (self.replicas, self.slot, staged.lacking_bytes());
        let Staged { staging, lacking, .. } = &staged;
        let claim =
            self.claim_room(&staging.manifest, staging.manifest.least_footprint(), bytes)?;
        let (partition, epoch, files) = (slot.partition, staging.manifest.epoch, lacking.len());
        tracing::info!(%partition, %epoch, files, bytes, "copying a replica");
        let transfer = self.transfer(&staged, offers, donors);
        let place = replicas.traffic.enter(bytes, replicas.is_keeper(partition));
        transfer.run(lacking, &claim, &place).await?;
        let recorded =
            replicas.lineage.record(&replicas.ports.state(), &*replicas.ports.disk).await;
        recorded.map_err(|error| self.disk_failed(error))?;
        // Only the files tell how much memory the versions of rows take.
        let complete = staging.clone();
        let job = self.turn.admit(move || complete.footprint()).await;
        let footprint = replicas.ports.disk.behind_reads(staging.manifest.bytes(), job).await;
        let footprint = footprint.map_err(|error| self.disk_failed(error))?;
        drop(claim);
        if footprint != staging.manifest.least_footprint() {
            self.claim_room(&staging.manifest, footprint, 0)?;
        }
        self.install(staged.staging, footprint).await
    }

    /// Reserves disk and memory for the copy. The server normally keeps a reserve of each free. A
    /// replica that belongs here already may use half of that, since it usually replaces an old copy.
    /// One that is being moved here must leave twice the reserve free, or the catalog moves it
    /// elsewhere. So must a reader.
    fn claim_room(
        &self,
        manifest: &Manifest,
        footprint: u64,
        disk: u64,
    ) -> Result<Arc<Claim>, Shortage> {
        self.replicas.upload_claims.lock().remove(&self.slot.partition);
        // If an old copy is open, it is closed before the new one is opened.
        let old = self.slot.replica().map(|old| (old.fixed_bytes(), old.owed().memory));
        let (freed, owed) = old.unwrap_or_default();
        // Its own checkpoint was here before, so like a start a mend of that asks for no memory.
        let is_own =
            self.slot.in_repair.lock().as_ref().is_some_and(|it| it.manifest() == manifest);
        let Replicas { ports, headroom, .. } = self.replicas;
        let claim = |margin: Margin| {
            let more = if is_own { 0 } else { footprint.saturating_sub(freed) };
            // What the old copy owes has been kept for it, unless the server is full. Asking for a byte
            // shows which.
            let memory = more.saturating_sub(owed).max(more.min(1));
            headroom.claim(Need { disk, memory }, margin)
        };
        let moving = ports.state().placement(self.slot.partition).and_then(|placed| placed.moving);
        if moving.is_some_and(|moving| moving.to == ports.me.server) {
            claim(Margin::Wide).inspect_err(|_| headroom.note_misfit(AFTER_MISFIT))
        } else if self.replicas.is_reader(&ports.state(), self.slot.partition) {
            claim(Margin::Wide)
        } else {
            claim(Margin::Narrow)
        }
    }

    /// Puts a complete copy into service. It takes `memory` besides its rows.
    async fn install(&mut self, staging: Arc<Staging>, memory: u64) -> Result<(), String> {
        let count = self.replicas.copies_made.fetch_add(1, Ordering::Relaxed);
        let dir = self.slot.home.generation(self.replicas.ports.me.incarnation.0 << 32 | count);
        let bytes = staging.manifest.bytes();
        let job = move || {
            staging.install(&dir)?;
            io::Result::Ok(dir)
        };
        let job = self.turn.admit(job).await;
        let dir = self
            .replicas
            .ports
            .disk
            .behind_reads(bytes, job)
            .await
            .map_err(|error| self.disk_failed(error))?;
        // This copy holds all that the last one held. Failed attempts would otherwise pile up.
        if let Some(last) = self.unopened.replace(dir.clone()) {
            self.replicas.ports.disk.run(move || dirs::remove(&last)).await;
        }
        if self.tenancy.was_ever_opened() {
            self.make_way(memory).await;
        }
        self.open(dir, memory).await.map_err(|error| self.disk_failed(error))?;
        self.unopened = None;
        Ok(())
    }

    /// Closes the old replica, and waits until the new one can have this much `memory`. It stops waiting
    /// once the old one has been gone for a while, since like a start it then asks for no room.
    async fn make_way(&self, memory: u64) {
        let (slot, Replicas { ports, budget, .. }) = (self.slot.clone(), self.replicas);
        ports.disk.run(move || slot.close()).await;
        let mut until = Instant::now() + LAST_READS;
        while budget.promise(&ports.disk, memory, until).await.is_err() {
            if self.tenancy.is_in_use() {
                self.slot.note(Some("waiting for the memory of its old copy".to_owned()));
                until = Instant::now() + LAST_READS;
            } else if Instant::now() >= until {
                return;
            }
            sleep(LEAST_REST).await;
        }
    }
}
