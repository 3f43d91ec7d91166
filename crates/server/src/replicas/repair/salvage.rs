//! Fetches what is left of a partition's checkpoints, so that this server's own can be
//! [salvaged](shoal_graph::Salvage) although it has lost files that no peer has.
//!
//! All its work is in one folder, which is deleted after each attempt. The peers' files of lists are
//! stored there. Their files of rows are only searched as they arrive, unless they must stand in for a lost
//! table of contents.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use shoal_graph::{FileEntry, Goal, Manifest, Remains, Salvage, StoreError, Unlisted};
use shoal_protocol::ServerId;

use super::copy::{Copier, Staged};
use super::offers::hold_the_same;
use super::transfer::Source;
use crate::budget::headroom::{Claim, Margin, Need};
use crate::dirs;
use crate::replicas::staging::PIECE_BYTES;

impl Copier<'_> {
    /// Puts a checkpoint into service that has exactly the writes of `own`.
    pub(super) async fn salvage(
        &mut self,
        own: &Manifest,
        donors: &[PathBuf],
    ) -> Result<(), String> {
        let dir = self.slot.home.salvage();
        let remove = || {
            let dir = dir.clone();
            move || dirs::remove(&dir)
        };
        self.replicas.ports.disk.run(self.turn.admit(remove()).await).await;
        let result = self.try_salvage(own, donors).await;
        self.replicas.ports.disk.run(self.turn.admit(remove()).await).await;
        result
    }

    async fn try_salvage(&mut self, own: &Manifest, donors: &[PathBuf]) -> Result<(), String> {
        let (replicas, home) = (self.replicas, self.slot.home.salvage());
        let staged = self.stage(home.join("own"), own.clone(), donors).await?;
        let own = self.remains(&staged, home.join("own"), donors).await?;
        let (sources, state) =
            (replicas.offers(self.slot, |_| false).await, replicas.ports.state());
        let mut goal =
            Goal { epoch: own.manifest.epoch, horizon: state.horizon, pins: state.pinned() };
        // A peer's history is known to match only up to this server's newest epoch.
        let peers = Vec::from_iter(sources.iter().filter(|it| it.manifest.epoch <= state.newest()));
        for peer in peers.iter().filter(|it| hold_the_same(&own.manifest, &it.manifest, &state)) {
            goal.epoch = goal.epoch.max(peer.manifest.epoch);
        }
        // The peers' logs take little room, and are usually enough to make up for a lost file of the log.
        let lost_lists = Vec::from_iter(own.lost().filter(|file| !file.has_rows()));
        let mut begun = None;
        if !lost_lists.is_empty() && lost_lists.iter().all(|file| file.is_log()) {
            begun = self.begin((&own, donors), &peers, FileEntry::is_log, &goal).await.ok();
        }
        let (mut salvage, claim) = match begun {
            Some(begun) => begun,
            None => self.begin((&own, donors), &peers, |file| !file.has_rows(), &goal).await?,
        };
        for server in sources.iter().map(|peer| peer.server).chain([replicas.ports.me.server]) {
            salvage = self.search(salvage, server, &own, (&staged, &claim)).await?;
        }
        let manifest = self.on_disk(&claim, PIECE_BYTES, move || salvage.finish()).await?;
        drop(claim);
        let staged = self.stage(home.join("whole"), manifest, &[home.join("draft")]).await?;
        self.complete(staged, &[], &[]).await
    }

    /// Fetches those of the peers' files of lists that are `wanted`, and what stands in for lost tables of
    /// contents. It then begins a salvage with them.
    async fn begin(
        &self,
        (own, donors): (&Remains, &[PathBuf]),
        sources: &[&Source],
        wanted: fn(&FileEntry) -> bool,
        goal: &Goal,
    ) -> Result<(Salvage, Arc<Claim>), String> {
        let (home, mut peers, mut stagings) = (self.slot.home.salvage(), Vec::new(), Vec::new());
        let (left, tables) = (own.clone(), donors.to_vec());
        let job = self.turn.admit(move || Unlisted::of(&left, &tables)).await;
        let unlisted = self.replicas.ports.disk.behind_reads(PIECE_BYTES, job).await;
        let mut need = Need { disk: own.salvage_disk_bytes(), memory: own.salvage_memory_bytes() };
        for peer in
            sources.iter().filter(|it| own.wants_lists_of(&it.manifest) || !unlisted.is_empty())
        {
            let (mut share, dir) = (peer.manifest.clone(), home.join(peer.server.to_string()));
            let wants_lists = own.wants_lists_of(&peer.manifest);
            share.files.retain(|file| (wants_lists && wanted(file)) || unlisted.wants(file));
            need.memory += unlisted.memory_bytes(&peer.manifest);
            let staged = self.stage(dir.clone(), share, std::slice::from_ref(&own.dir)).await?;
            let fetched = self.remains(&staged, dir, &[]).await?;
            peers.push(Remains { manifest: peer.manifest.clone(), ..fetched });
            stagings.push((peer.server, staged));
        }
        let claim = self.replicas.headroom.claim(need, Margin::Narrow)?;
        let attempt = |mends_stripes: bool| {
            let (draft, guess) = (home.join("draft"), home.join("guess"));
            let (mut own, donors, peers, goal) =
                (own.clone(), donors.to_vec(), peers.clone(), goal.clone());
            move || {
                dirs::remove(&draft);
                if let Some(damaged) = donors.first().filter(|_| mends_stripes) {
                    own.mend_stripes(damaged, &peers, &guess)?;
                }
                Salvage::begin(&draft, (&own, &donors), &peers, &goal)
            }
        };
        let mut begun = self.on_disk(&claim, own.manifest.bytes(), attempt(false)).await;
        if begun.is_err() && own.has_lost_stripes() {
            // Nothing is staged in the peers' folders after this, so these files are never taken to be sound.
            let all = peers.iter().zip(&stagings);
            for (peer, (server, staged)) in all.filter(|it| own.wants_lists_of(&it.0.manifest)) {
                self.fetch_damaged_stripes(peer, *server, staged).await?;
            }
            begun = self.on_disk(&claim, own.manifest.bytes(), attempt(true)).await;
        }
        Ok((begun?, claim))
    }

    /// Puts the damaged files of a peer's stripes beside its sound ones, as far as it can send them.
    async fn fetch_damaged_stripes(
        &self,
        peer: &Remains,
        server: ServerId,
        staged: &Staged,
    ) -> Result<(), String> {
        let lost = Vec::from_iter(peer.lost().filter(|file| file.is_of_stripe()).cloned());
        for file in lost {
            let Some(source) = self.replicas.offer_of(self.slot, server).await else { break };
            let need = Need { disk: file.bytes, memory: file.bytes };
            let claim = self.replicas.headroom.claim(need, Margin::Narrow)?;
            if let Ok(bytes) = self.transfer(staged, &[], &[]).same_file(&source, &file).await {
                let path = peer.dir.join(&file.name);
                let write = move || {
                    let _ = fs::remove_file(&path);
                    fs::write(&path, bytes).map_err(|source| StoreError::Io { path, source })
                };
                self.on_disk(&claim, file.bytes, write).await?;
            }
        }
        Ok(())
    }

    /// Fetches as much of a checkpoint that is staged in `dir` as can be had.
    async fn remains(
        &self,
        staged: &Staged,
        dir: PathBuf,
        donors: &[PathBuf],
    ) -> Result<Remains, String> {
        let need = Need { disk: staged.lacking_bytes(), memory: 0 };
        let claim = self.replicas.headroom.claim(need, Margin::Narrow)?;
        // The peers are asked afresh for each step, since their loans run out.
        let sources = self.replicas.offers(self.slot, |_| false).await;
        let (transfer, manifest) =
            (self.transfer(staged, &sources, donors), &staged.staging.manifest);
        let mut sound = manifest.files.clone();
        for (file, _) in &staged.lacking {
            if transfer.run(file, &claim).await.is_err()
                && transfer.splice(file, &claim).await.is_err()
            {
                sound.retain(|it| it != file);
            }
        }
        Ok(Remains { manifest: manifest.clone(), dir, sound })
    }

    /// Looks for the missing rows in one server's files. This server's own lost files may have some too.
    async fn search(
        &self,
        mut salvage: Salvage,
        server: ServerId,
        own: &Remains,
        (staged, claim): (&Staged, &Arc<Claim>),
    ) -> Result<Salvage, String> {
        let offer = || self.replicas.offer_of(self.slot, server);
        let Some(source) = offer().await else { return Ok(salvage) };
        if salvage.trusts_keys() && source.manifest.epoch > self.replicas.ports.state().newest() {
            return Ok(salvage);
        }
        let transfer = self.transfer(staged, &[], &[]);
        let files = source.manifest.files.iter().filter(|it| it.has_versions());
        for file in files.filter(|file| !own.sound.contains(file)) {
            for offset in (0..file.bytes).step_by(PIECE_BYTES as usize) {
                if salvage.is_complete() {
                    return Ok(salvage);
                }
                let piece = match transfer.piece(&source, file, offset).await {
                    Ok(piece) => piece,
                    Err(_) if offer().await.is_none() => return Ok(salvage),
                    // The rest of the file may be readable.
                    Err(_) => vec![0; (file.bytes - offset).min(PIECE_BYTES) as usize].into(),
                };
                let file = file.clone();
                let job = move || salvage.search(&file, offset, &piece).map(|()| salvage);
                salvage = self.on_disk(claim, PIECE_BYTES, job).await?;
            }
        }
        Ok(salvage)
    }

    /// Runs a step of the salvage that handles about this many `bytes`. The step holds `claim` to its end.
    async fn on_disk<T: Send + 'static>(
        &self,
        claim: &Arc<Claim>,
        bytes: u64,
        step: impl FnOnce() -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, String> {
        let claim = claim.clone();
        let job = self.turn.admit(move || (step(), claim).0).await;
        self.replicas.ports.disk.behind_reads(bytes, job).await.map_err(|error| match error {
            StoreError::Damaged(damage) => damage.problem,
            error => error.to_string(),
        })
    }
}
