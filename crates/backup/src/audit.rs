//! Checks that the objects which a restore would need are still there, without reading the large ones.
//!
//! The status must not advance for a backup that cannot be restored. So a base is checked before it is stored, the log's
//! last piece and its base around each new piece, and everything in rounds for as long as a follower runs.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_graph::Epoch;
use tokio::time::{Instant, sleep};

use crate::chain::{Chain, Named};
use crate::objects::{Base, Checkpoint, Folder, KEYS, LogPiece, PARTS, Stretch};
use crate::session::{Anchor, Gap, Session};
use crate::store::{Broken, Names, Store};

const CHECKS_AT_ONCE: usize = 16;
/// A round looks for the bundles of this many pieces of the log, and the next goes on from there.
const PIECES_A_ROUND: usize = 32;
/// Stores charge for each request. So a round is followed by a rest for each of those, and by a multiple of its own time.
const REST_A_REQUEST: Duration = Duration::from_millis(200);
const NAMES_A_REQUEST: usize = 1000;
const RESTING_SHARE: u32 = 4;
const LEAST_REST: Duration = Duration::from_secs(5);

/// Each fails with [`Broken`] for the first object that is missing. Those that return a number return about how many
/// requests they have made.
impl Store {
    /// Looks for the keys and the files of a base that was begun at this `revision`.
    pub(crate) async fn require_base(&self, base: &Base, revision: u64) -> Result<usize> {
        let held = self.list(KEYS, &Stretch::prefix(revision)).await?;
        let held = HashSet::<_>::from_iter(held.into_iter().map(|it| it.name));
        for name in base.graphs.iter().flat_map(|it| &it.keys) {
            ensure!(held.contains(name), Broken(name.clone(), "missing"));
        }
        let checks = stream::iter(base.checkpoints()).map(|(at, it)| self.require_files(at, it));
        checks.buffer_unordered(CHECKS_AT_ONCE).try_fold(1, async |sum, it| Ok(sum + it)).await
    }

    async fn require_files(&self, folder: Folder, checkpoint: &Checkpoint) -> Result<usize> {
        let (files, held) =
            (self.manifest(folder, checkpoint).await?.files, self.held(folder).await?);
        for (name, range) in files.iter().flat_map(|file| folder.pieces(file)) {
            let Some(&bytes) = held.get(&name) else { return Err(Broken(name, "missing").into()) };
            ensure!(bytes == range.end - range.start, Broken(name, "damaged"));
        }
        Ok(2 + held.len() / NAMES_A_REQUEST)
    }

    /// The size of each object in a partition's folder, by its name.
    pub(crate) async fn held(&self, folder: Folder) -> Result<HashMap<String, u64>> {
        Ok(self.list(&folder.name(), "").await?.into_iter().map(|it| (it.name, it.bytes)).collect())
    }

    /// Looks for the pieces of the log that lead from a base up to these epochs, and returns them.
    pub(crate) async fn require_log(
        &self,
        base: &Stretch,
        ends: &[Epoch],
    ) -> Result<Vec<Arc<Named>>> {
        let chain = Chain::after(self, base).await?;
        ensure!(chain.reaches(ends), chain.next_piece());
        Ok(chain.log)
    }

    /// Looks for the bundles that some consecutive pieces of the log name.
    pub(crate) async fn require_bundles(&self, pieces: &[Arc<Named>]) -> Result<usize> {
        let Some((first, last)) = pieces.first().zip(pieces.last()) else { return Ok(0) };
        let (first, end) = (first.stretch.revision, last.stretch.revision + 1);
        let names = Names::after(PARTS, &Stretch::prefix(first)).up_to(Some(Stretch::prefix(end)));
        let held =
            HashSet::<_>::from_iter(self.list_names(names).await?.into_iter().map(|it| it.name));
        let reads = stream::iter(pieces).map(|it| self.get_message::<LogPiece>(&it.object.name));
        let mut reads = reads.buffer_unordered(CHECKS_AT_ONCE);
        while let Some(piece) = reads.try_next().await? {
            for bundle in piece.sections.into_iter().flat_map(|it| it.bundles) {
                ensure!(held.contains(&bundle.name), Broken(bundle.name, "missing"));
            }
        }
        Ok(pieces.len() + 1 + held.len() / NAMES_A_REQUEST)
    }
}

impl Session<'_> {
    /// Fails unless the store has the base and the last piece of the log. Its folder may have been moved or unmounted.
    pub async fn require_ends(&self, store: &Store) -> Result<()> {
        let ends = || {
            let stored = self.stored.borrow();
            [stored.base.as_ref().map(|it| it.name.clone()), stored.last_piece.clone()]
        };
        let before = ends();
        let checks =
            futures::future::try_join_all(before.iter().flatten().map(|it| store.require(it)));
        match checks.await.map_err(anyhow::Error::downcast) {
            // They have expired, since there is a new base.
            Err(Ok(_)) if ends() != before => Ok(()),
            Err(Ok(missing)) => Err(Gap::Store(missing).into()),
            Err(Err(error)) => Err(error),
            Ok(_) => Ok(()),
        }
    }

    /// Checks the newest chain in rounds, until it finds that broken.
    pub async fn audit(&self) -> Result<()> {
        let (mut stored, mut next_piece) = (self.stored.subscribe(), 0);
        loop {
            let anchor = stored.wait_for(|it| it.base.is_some()).await?.base.clone();
            let (anchor, began) = (anchor.expect("it has been waited for"), Instant::now());
            let requests = match self.audit_once(&anchor, &mut next_piece).await {
                Ok(requests) => requests,
                Err(error) => match error.downcast::<Broken>() {
                    Ok(object)
                        if stored
                            .borrow()
                            .base
                            .as_ref()
                            .is_some_and(|it| it.name == anchor.name) =>
                    {
                        // If the base itself is gone, it may come back with its folder.
                        if object.0 != anchor.name {
                            self.spoiled_base.replace(Some(anchor.name));
                        }
                        return Err(Gap::Store(object).into());
                    }
                    Err(error) if error.is::<crate::persist::Refused>() => return Err(error),
                    // The base has expired, or the store is down, which the log reports.
                    _ => 0,
                },
            };
            self.stored.send_if_modified(|it| !std::mem::replace(&mut it.is_audited, true));
            let rest = (REST_A_REQUEST * requests as u32).max(began.elapsed() * RESTING_SHARE);
            sleep(rest.max(LEAST_REST)).await;
        }
    }

    async fn audit_once(&self, anchor: &Anchor, next_piece: &mut usize) -> Result<usize> {
        let (store, (ends, history)) = (self.store, {
            let stored = self.stored.borrow();
            (stored.epochs(), stored.marks[0].history)
        });
        store.require(&anchor.name).await?;
        store.claim(history).await?;
        let of_base = store.require_base(&anchor.base, anchor.stretch.revision).await?;
        let log = store.require_log(&anchor.stretch, &ends).await?;
        let first = if *next_piece < log.len() { *next_piece } else { 0 };
        *next_piece = log.len().min(first + PIECES_A_ROUND);
        let of_bundles = store.require_bundles(&log[first..*next_piece]).await?;
        Ok(3 + of_base + log.len() / NAMES_A_REQUEST + of_bundles)
    }
}
