//! Finds out up to which [erasure](shoal_catalog::Erasures) this server's files have been purged, and tells the catalog.
//!
//! The replicas purge their own files, as one more kind of [saving](super::saving). But erased data may also be in the
//! stored parts, in [earlier](super::earlier) checkpoints, in unfinished copies and in replicas that have moved away.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use shoal_catalog::{Command, Erasure, State};
use shoal_graph::{Manifest, Replica};
use shoal_types::Epoch;
use tokio::time::Instant;

use super::Replicas;
use super::home::Home;
use super::staging::Staging;
use crate::dirs;

const TICK: Duration = Duration::from_millis(250);
/// A server that has purged everything looks again only this often. It may have copied a peer that had not.
const REST: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(5);

/// The last erasure that may be purged by now.
pub(super) fn ripe(state: &State) -> Erasure {
    state.layout.erasures.as_ref().and_then(|it| it.ripe(state.now).next_back()).unwrap_or_default()
}

/// The last erasure of which a folder that is not in use has nothing. Blocks.
fn purged_in(dir: &Path) -> Epoch {
    let staged = || Some(Staging::resume(dir.to_owned()).ok()??.manifest);
    match Manifest::read(dir).ok().or_else(staged) {
        Some(manifest) => manifest.purged(),
        None if fs::read_dir(dir).is_ok_and(|mut it| it.next().is_none()) => Epoch(u64::MAX),
        None => Epoch(0),
    }
}

impl Replicas {
    /// Whether a replica may answer reads, as far as erasures go.
    pub(super) fn has_purged(&self, state: &State, replica: &Replica) -> bool {
        state.layout.erasures.as_ref().is_none_or(|it| {
            it.purged_by(self.ports.me.server).min(replica.purged()) >= it.finished.epoch
        })
    }

    pub(super) async fn report_purges(self: Arc<Self>) {
        let by = self.ports.me;
        let propose = |command| self.ports.catalog.propose(command, Instant::now() + TIMEOUT);
        let mut rests_until = Instant::now();
        loop {
            let state = self.ports.state_where(|state| ripe(state).epoch > Epoch(0)).await;
            let (last, erasures) = (ripe(&state).epoch, state.layout.erasures.as_ref());
            let reported = erasures.map(|it| it.purged_by(by.server)).unwrap_or_default();
            if reported.min(state.layout.finished_erasure()) < last || Instant::now() >= rests_until
            {
                rests_until = Instant::now() + REST;
                if let Ok(epoch) = self.purged(&state).await
                    && epoch != reported
                {
                    let _ = propose(Command::Purged { by, epoch }).await;
                }
                // The log would keep the parts of earlier writes for a server that is away.
                let first = state.layout.roster().find(|(_, it)| it.silent_since.is_none());
                if state.log.base() < last
                    && first.is_some_and(|it| it.0 == by.server)
                    && state.layout.roster().any(|(_, it)| it.silent_since.is_some())
                {
                    let _ = propose(Command::CutLog { through: last }).await;
                }
            }
            self.tick(TICK).await;
        }
    }

    /// Deletes the needless folders that have erased data, and returns the last erasure of which no file is left.
    async fn purged(&self, state: &Arc<State>) -> io::Result<Epoch> {
        let (state, slots, root) = (state.clone(), self.slots(), self.root.clone());
        let (earlier, parts, last) = (self.earlier.clone(), self.parts.clone(), ripe(&state).epoch);
        let job = move || {
            let mut open = HashMap::<PathBuf, Epoch>::new();
            for (slot, replica) in slots.iter().filter_map(|slot| Some((slot, slot.replica()?))) {
                open.insert(replica.checkpoint().dir().to_owned(), replica.purged());
                if earlier.folders(slot.partition).iter().any(|dir| purged_in(dir) < last) {
                    earlier.give_up(slot.partition);
                }
                let is_copying = slot.copied.lock().is_some() || slot.saving.lock().model.is_some();
                if !is_copying && purged_in(&slot.home.copy()) < replica.purged() {
                    dirs::remove(&slot.home.copy());
                }
            }
            let mut folders = earlier.all_folders()?;
            for home in Home::all(&root)? {
                for entry in fs::read_dir(home.path())? {
                    folders.push(entry?.path());
                }
            }
            let levels =
                folders.iter().map(|dir| open.get(dir).copied().unwrap_or_else(|| purged_in(dir)));
            let of_folders = levels.fold(last, Epoch::min);

            let ripe = state.layout.erasures.iter().flat_map(|it| it.ripe(state.now));
            let later = state.log.after(of_folders).flat_map(|record| &record.writes);
            let later = HashSet::<_>::from_iter(later.map(|it| it.write));
            let oldest = parts.oldest(|name| !later.contains(&name.write))?;
            let purged = ripe
                .filter(|it| it.epoch <= of_folders && oldest.is_none_or(|begun| begun > it.at));
            Ok(purged.map(|it| it.epoch).max().unwrap_or_default())
        };
        self.ports.disk.run(job).await
    }
}
