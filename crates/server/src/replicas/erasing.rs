//! Answers an erasure's questions, and tells the catalog how far this server's files have been [purged](shoal_catalog::Erasures).
//!
//! The replicas purge their own files, as one more kind of [saving](super::saving). But erased data may also be in the
//! stored parts, in [earlier](super::earlier) checkpoints, in unfinished copies and in replicas that have moved away.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use shoal_catalog::{Command, State};
use shoal_graph::{Checkpoint, Manifest, ReadError, Spot, Trail, View};
use shoal_types::{Epoch, Handle, NodeId, PartitionId};
use tokio::time::Instant;

use super::Replicas;
use super::home::Home;
use super::staging::Staging;
use crate::dirs;
use crate::peers::messages::{Lives, Trace};
use crate::shortage::Shortage;

const TICK: Duration = Duration::from_millis(250);
/// A server that has purged everything looks again only this often. It may have copied a peer that had not.
const REST: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(5);
/// A question waits this long for its replica to reach the epoch.
const EPOCH_WAIT: Duration = Duration::from_millis(250);
/// About the memory that one answer to a [`Trace`] takes.
const TRACE_BYTES: usize = 4 << 20;

/// The last erasure of which a folder that is not in use has nothing. Blocks.
fn purged_in(dir: &Path) -> Epoch {
    let staged = || Some(Staging::resume(dir.to_owned()).ok()??.manifest.purged());
    let whole = Checkpoint::read(dir).ok().map(|it| it.purged_folder().unwrap_or_default());
    let is_empty = || fs::read_dir(dir).is_ok_and(|mut it| it.next().is_none());
    whole.or_else(staged).unwrap_or_else(|| Epoch(if is_empty() { u64::MAX } else { 0 }))
}

impl Replicas {
    pub(super) async fn lives(
        &self,
        Lives { shard, table, ids, at_least }: Lives,
    ) -> Option<Vec<(NodeId, Handle)>> {
        let read = move |view: View| {
            let mut lives = Vec::new();
            view.of(table).ok().flatten().map_or(Ok(()), |it| it.lives(&ids, &mut lives))?;
            Ok(lives)
        };
        self.read_newest(shard, at_least, read).await
    }

    pub(super) async fn trace(
        &self,
        question: Trace,
    ) -> Result<Option<(Vec<Spot>, Option<Trail>)>, Shortage> {
        let Trace { partition, table, nodes, from, at_least } = question;
        let read = move |view: View| {
            let mut spots = Vec::new();
            view.trace((table, &nodes), from, &mut spots).map(|next| (spots, next))
        };
        let _room = self.room(TRACE_BYTES).await?;
        Ok(self.read_newest(partition, at_least, read).await)
    }

    async fn read_newest<T: Send + 'static>(
        &self,
        partition: PartitionId,
        at_least: Epoch,
        read: impl FnOnce(View) -> Result<T, ReadError> + Send + 'static,
    ) -> Option<T> {
        let replica =
            self.slot(partition)?.serving_at(at_least, Instant::now() + EPOCH_WAIT).await?;
        let job = move || replica.view(replica.applied().max(at_least)).ok().map(read);
        let outcome = self.ports.disk.run(job).await?;
        if let Err(ReadError::Damaged(damage)) = &outcome {
            self.condemn_for(partition, damage);
        }
        outcome.ok()
    }

    pub(super) async fn report_purges(self: Arc<Self>) {
        let (by, mut rests_until) = (self.ports.me, Instant::now());
        loop {
            let state =
                self.ports.state_where(|state| state.layout.purging().epoch > Epoch(0)).await;
            let reported = state.layout.purged_by(by.server);
            if reported < state.layout.purging().epoch || Instant::now() >= rests_until {
                rests_until = Instant::now() + REST;
                if let Some(epoch) = self.purged(&state).await.ok().filter(|&it| it != reported) {
                    let _ = self
                        .ports
                        .catalog
                        .propose(Command::Purged { by, epoch }, Instant::now() + TIMEOUT)
                        .await;
                }
            }
            self.tick(TICK).await;
        }
    }

    /// Deletes the needless folders that have erased data, and returns the last erasure of which no file is left.
    async fn purged(&self, state: &Arc<State>) -> io::Result<Epoch> {
        let (state, slots, root) = (state.clone(), self.slots(), self.root.clone());
        let (earlier, parts, purging) =
            (self.earlier.clone(), self.parts.clone(), state.layout.purging());
        let job = move || {
            let mut open = HashMap::new();
            for (slot, checkpoint) in
                slots.iter().filter_map(|slot| Some((slot, slot.replica()?.checkpoint())))
            {
                let purged = checkpoint.manifest().purged();
                open.insert(checkpoint.dir().to_owned(), checkpoint.purged_folder()?);
                let is_older = |dir: &Path| {
                    Manifest::read(dir).map(|it| it.purged()).unwrap_or_default() < purged
                };
                if earlier.folders(slot.partition).iter().any(|dir| is_older(dir)) {
                    earlier.give_up(slot.partition);
                }
                let is_copying = slot.copied.lock().is_some() || slot.saving.lock().model.is_some();
                if !is_copying && purged_in(&slot.home.copy()) < purged {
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
            let of_folders = levels.fold(purging.epoch, Epoch::min);

            // A write that was committed after an erasure names none of its nodes.
            let later = state.log.after(purging.epoch).flat_map(|record| &record.writes);
            let later = HashSet::<_>::from_iter(later.map(|it| it.write));
            let is_clean = parts
                .oldest(|name| !later.contains(&name.write))?
                .is_none_or(|begun| begun > purging.at);
            let before = state.layout.finished_erasure().min(Epoch(purging.epoch.0 - 1));
            Ok(if is_clean { of_folders } else { of_folders.min(before) })
        };
        self.ports.disk.run(job).await
    }
}
