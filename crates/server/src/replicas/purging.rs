//! Tells the catalog how far this server's files have been [purged](shoal_catalog::Erasures), and the status what holds that up.
//!
//! The replicas purge their own files, as one more kind of [saving](super::saving). But erased data may also be in the
//! stored parts, in [earlier](super::earlier) checkpoints, in lent ones, in unfinished copies and in replicas that have moved away.
//! A folder that has been set aside may be a graph's only copy, so it is only named.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use shoal_catalog::{Command, State};
use shoal_graph::{Checkpoint, StoreError};
use shoal_types::Epoch;
use tokio::time::Instant;

use super::Replicas;
use super::home::Home;
use super::slot::Slot;
use super::staging::Staging;
use crate::dirs;

const TICK: Duration = Duration::from_millis(250);
/// A server that has purged everything looks again only this often. It may have copied a peer that had not.
const REST: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(5);
/// Once a purge has been due for this long, the status says why, and no checkpoint from before it is lent any more.
const PATIENCE: Duration = Duration::from_secs(15);

/// What a server says of one graph's purge.
#[derive(Clone, Debug, Default)]
pub(crate) struct PurgeReport {
    /// What has long kept it from ending, as a sentence for an operator.
    pub obstacle: Option<String>,
    /// The folders that it leaves as they are.
    pub set_aside: Vec<String>,
}
shoal_wire::message! { PurgeReport { 1: obstacle, 2: set_aside } }

/// One look at the server's files.
struct Look {
    /// The last erasure of which no file is left.
    purged: Epoch,
    report: PurgeReport,
    /// The same epoch for the folder of each open replica. What a purge has replaced never comes back there, whatever later
    /// compactions replace.
    open: HashMap<PathBuf, Epoch>,
}

impl Look {
    /// Notes something that has been purged only up to an epoch.
    fn note(&mut self, purged: Epoch, obstacle: impl FnOnce() -> String) {
        if purged < self.purged {
            (self.purged, self.report.obstacle) = (purged, Some(obstacle()));
        }
    }
}

/// The last erasure of which a folder that is not in use has nothing. It fails if the disk does not tell. Blocks.
fn purged_in(dir: &Path) -> io::Result<Epoch> {
    match Checkpoint::read(dir) {
        Ok(checkpoint) => return checkpoint.purged_folder(),
        Err(StoreError::Io { source, .. }) => return Err(source),
        Err(_) => {}
    }
    let staged = Staging::resume(dir.to_owned()).ok().flatten().map(|it| it.manifest.purged());
    let is_empty = folder(dir)?.next().is_none();
    Ok(staged.unwrap_or(Epoch(if is_empty { u64::MAX } else { 0 })))
}

/// What a folder has, which is nothing if it has just been deleted. Blocks.
fn folder(dir: &Path) -> io::Result<impl Iterator<Item = io::Result<fs::DirEntry>>> {
    match fs::read_dir(dir) {
        Err(error) if dirs::is_absence(&error) => Ok(None.into_iter().flatten()),
        entries => Ok(Some(entries.map_err(dirs::error_in(dir))?).into_iter().flatten()),
    }
}

/// The folders in a folder. Shoal keeps no data in the files beside them. Blocks.
fn folders_in(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = folder(dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter(|it| !it.is_file()).collect())
}

fn is_set_aside(dir: &Path) -> bool {
    let name = dir.file_name().unwrap_or_default().to_string_lossy();
    name.starts_with("lost-") || name.contains(".lost-")
}

impl Replicas {
    pub(super) async fn report_purges(self: Arc<Self>) {
        let (by, mut rests_until) = (self.ports.me, Instant::now());
        let (mut open, mut due) = (HashMap::new(), None::<(Epoch, Instant)>);
        loop {
            let state =
                self.ports.state_where(|state| state.layout.purging().epoch > Epoch(0)).await;
            let (reported, wanted) =
                (state.layout.purged_by(by.server), state.layout.purging().epoch);
            due = (reported < wanted)
                .then(|| due.filter(|it| it.0 == wanted).unwrap_or((wanted, Instant::now())));
            if due.is_some() || Instant::now() >= rests_until {
                rests_until = Instant::now() + REST;
                let is_overdue = due.is_some_and(|it| it.1.elapsed() >= PATIENCE);
                let (this, known) = (self.clone(), open.clone());
                let look = self.ports.disk.run(move || this.look(&state, &known, is_overdue)).await;
                let (mut report, purged) = match look {
                    Ok(look) => {
                        open = look.open;
                        (look.report, look.purged)
                    }
                    Err(error) => {
                        let obstacle = Some(format!("it cannot read its files: {error}"));
                        (PurgeReport { obstacle, ..self.purge.lock().clone() }, reported)
                    }
                };
                report.obstacle.take_if(|_| !is_overdue);
                *self.purge.lock() = report;
                if purged != reported {
                    let command = Command::Purged { by, epoch: purged };
                    let _ = self.ports.catalog.propose(command, Instant::now() + TIMEOUT).await;
                }
            }
            self.tick(TICK).await;
        }
    }

    /// Deletes the needless folders that have erased data, and looks at the rest. `known` is [`Look::open`] of the last look. Blocks.
    fn look(
        &self,
        state: &State,
        known: &HashMap<PathBuf, Epoch>,
        is_overdue: bool,
    ) -> io::Result<Look> {
        let purging = state.layout.purging();
        let mut look =
            Look { purged: purging.epoch, report: PurgeReport::default(), open: HashMap::new() };
        for slot in self.slots() {
            self.look_at_replica(&slot, known, is_overdue, &mut look)?;
        }
        let mut folders = self.earlier.all_folders()?;
        for home in Home::all(&self.root)?.iter().filter(|it| it.partition().is_some()) {
            folders.extend(if home.path().is_file() {
                Vec::new()
            } else {
                folders_in(home.path())?
            });
        }
        // The replicas are in `graphs/GRAPH/replicas` of the data folder.
        let data = self.root.ancestors().nth(3).map(folders_in).transpose()?.unwrap_or_default();
        for dir in folders.iter().chain(data.iter().filter(|it| is_set_aside(it))) {
            if is_set_aside(dir) {
                look.report.set_aside.push(dir.display().to_string());
            } else if !look.open.contains_key(dir) {
                let purged = purged_in(dir).map_err(dirs::error_in(dir))?;
                look.note(purged, || {
                    format!("the folder {} is from before, and not in use", dir.display())
                });
            }
        }

        // A write that was committed after an erasure names none of its nodes.
        let later = state.log.after(purging.epoch).flat_map(|record| &record.writes);
        let later = HashSet::<_>::from_iter(later.map(|it| it.write));
        let oldest = self.parts.oldest(|name| !later.contains(&name.write))?;
        if oldest.is_some_and(|begun| begun <= purging.at) {
            look.note(state.layout.finished_erasure().min(Epoch(purging.epoch.0 - 1)), || {
                "it keeps writes from before, for a backup, a replica that is behind or an earlier checkpoint".into()
            });
        }
        Ok(look)
    }

    fn look_at_replica(
        &self,
        slot: &Slot,
        known: &HashMap<PathBuf, Epoch>,
        is_overdue: bool,
        look: &mut Look,
    ) -> io::Result<()> {
        let Some(checkpoint) = slot.replica().map(|it| it.checkpoint()) else { return Ok(()) };
        let (partition, dir, purged) =
            (slot.partition, checkpoint.dir(), checkpoint.manifest().purged());
        look.note(purged, || {
            format!("its replica of partition {partition} has yet to write its files again")
        });
        if is_overdue {
            drop(slot.end_loans_before(purged));
        }
        let of_folder = checkpoint.purged_folder().map_err(dirs::error_in(dir))?;
        let of_folder = of_folder.max(known.get(dir).copied().unwrap_or_default());
        look.open.insert(dir.to_owned(), of_folder);
        look.note(of_folder, || {
            format!("a backup, a peer or a slow read still uses earlier files in {}", dir.display())
        });

        // A folder that cannot be read just now may well be a later one.
        let is_older = |dir: &Path| purged_in(dir).is_ok_and(|it| it < purged);
        if self.earlier.folders(partition).iter().any(|dir| is_older(dir)) {
            self.earlier.give_up(partition);
        }
        let is_copying = slot.copied.lock().is_some() || slot.saving.lock().model.is_some();
        if !is_copying && is_older(&slot.home.copy()) {
            dirs::remove(&slot.home.copy());
        }
        Ok(())
    }
}
