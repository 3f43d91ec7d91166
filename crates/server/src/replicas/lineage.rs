//! Keeps replicas of a lost history from being used after a restore.
//!
//! A replica's files say which epoch they hold, but not which history that epoch came from. The catalog
//! knows that. It calls the run of epochs that one leader committed a *branch*, and the list of a
//! graph's branches its *lineage*. The server records the lineage in a file before it applies or copies
//! any epoch of a new branch. At the next start it compares that record with the catalog's lineage, and
//! sets aside each replica whose checkpoint holds an epoch that the catalog has lost. Such a replica is
//! copied again from a peer, and its files are deleted only after that has succeeded.
//!
//! A replica whose manifest cannot be read may be of either history. The record is about to be
//! replaced, so the name of its folder is given the last epoch that the two histories share, and it is
//! judged by that once it can be read. If a partition's folder cannot even be listed, or one in it cannot be
//! renamed, that epoch is noted in a file, and the server goes on with its other partitions.
//!
//! Without the record, no replica could be trusted after a restore. So it is kept in two files.

use std::fs::{self};
use std::io::{self};
use std::path::{Path, PathBuf};

use shoal_catalog::State;
use shoal_graph::{Checkpoint, Epoch, StoreError};
use shoal_protocol::history::{BranchId, Lineage};
use shoal_replication::durable::{replace_file, sync_parent};
use tokio::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::generation::Generation;
use super::home::Home;
use super::origin;
use crate::peers::messages::{decode, encode};
use crate::ports::{Disk, Ports};

/// The file that records which lineage a server's replicas follow.
pub(super) struct LineageFile {
    path: PathBuf,
    /// The last branch that the file is known to have.
    recorded: Mutex<Option<BranchId>>,
    /// Files of an earlier process that hold no later epoch than this are of the present history.
    pub shared: Epoch,
}

impl LineageFile {
    /// Sets aside the replicas under `root` that hold epochs which the catalog has lost. If there are any,
    /// it waits until a majority of the catalog's members confirm that.
    pub async fn open(path: PathBuf, root: &Path, ports: &Ports) -> io::Result<Self> {
        let file = path.clone();
        let (before, is_in_both) = ports.disk.run(move || read(&file)).await?;
        loop {
            let state = ports.state();
            let (root, shared) = (root.to_owned(), last_shared_epoch(before.as_ref(), &state));
            let own = state.clone();
            let (suspects, mut unlisted) =
                ports.disk.run(move || suspects(&root, shared, &own)).await?;
            let is_clear = suspects.is_empty() && unlisted.is_empty();
            if is_clear || ports.catalog.is_agreed(&state).await {
                let (now, history) = (&state.layout.lineage, state.layout.lineage.history());
                let judge = move |suspect: &Generation| match suspect.checkpoint {
                    Ok(_) => suspect.set_aside(history),
                    Err(_) => suspect.limit_to(shared),
                };
                let job = move || {
                    let failed = suspects.into_iter().filter(|(_, it)| judge(it).is_err());
                    unlisted.extend(failed.map(|(home, _)| home));
                    unlisted.iter().try_for_each(|home| home.limit_to(shared))
                };
                ports.disk.run(job).await?;
                let recorded = before.as_ref().filter(|before| is_in_both && *before == now);
                let this = Self { path, recorded: Mutex::new(recorded.map(Lineage::last)), shared };
                if before.as_ref() == Some(now) {
                    // This mends a damaged file. If it fails, it is tried again before the next epoch.
                    let _ = this.record(&state, &*ports.disk).await;
                }
                return Ok(this);
            }
            ports.catalog.state_after(state.revision).await;
        }
    }

    /// Returns once the file covers every epoch of `state`.
    pub async fn record(&self, state: &State, disk: &(dyn Disk + 'static)) -> Result<(), String> {
        let (mut recorded, lineage) = (self.recorded.lock().await, &state.layout.lineage);
        if recorded.is_none_or(|recorded| recorded.number < lineage.last().number) {
            let (path, contents) = (self.path.clone(), encode(lineage));
            let written = disk.run(move || write(&path, &contents)).await;
            written.map_err(|error| format!("cannot write {}: {error}", self.path.display()))?;
            *recorded = Some(lineage.last());
        }
        Ok(())
    }
}

/// The last epoch that the history of `state` has in common with `before`, which is the lineage that
/// this server's replicas followed. A server that has applied no epoch since the import has recorded none.
pub(crate) fn last_shared_epoch(before: Option<&Lineage>, state: &State) -> Epoch {
    let now = &state.layout.lineage;
    let is_lost = |epoch| match before {
        Some(before) => {
            let mark = before.mark(epoch);
            now.has_lost(mark) || now.has_passed_by(mark, state.newest())
        }
        None => now.is_restored(),
    };
    // Every epoch after a lost one is lost too, so the last shared one can be found by bisection.
    let (mut shared, mut lost) = (state.layout.imported_epoch().0, state.newest().0 + 1);
    while shared + 1 < lost {
        let middle = shared.midpoint(lost);
        if is_lost(Epoch(middle)) { lost = middle } else { shared = middle }
    }
    Epoch(shared)
}

/// Gives a partition back the files that it was restored from a backup with, if those have been set aside. Earlier releases
/// took them for a lost history's. The graph's id and the epoch prove that they are not, since an id is restored only once.
/// Like any old replica, it applies the later writes and erasures before it answers. Blocks.
pub(super) fn bring_back_restored(home: &Home, state: &State) -> io::Result<()> {
    let Some((epoch, schema)) = state.layout.restored_epoch.zip(state.schema()) else {
        return Ok(());
    };
    for dir in home.set_aside()? {
        let checkpoint = match Checkpoint::read(&dir) {
            Err(error @ StoreError::Io { .. }) => return Err(error.into()),
            Err(_) => continue,
            Ok(checkpoint) => checkpoint,
        };
        let own = checkpoint.manifest();
        if (own.schema.graph, Some(own.partition), own.epoch)
            == (schema.graph, home.partition(), epoch)
            && !origin::is_lost(&checkpoint, state)
        {
            tracing::warn!(replica = %dir.display(), "this replica is of the present history after all");
            fs::rename(&dir, dir.with_extension(""))?;
            return sync_parent(&dir);
        }
    }
    Ok(())
}

/// A replica that may be of a lost history, and the folder of its partition.
type Suspect = (Home, Generation);

/// Finds the replicas under `root` that hold an epoch after `shared`, or that may do so, or whose
/// [origin] is lost, and the partitions' folders that cannot be listed.
fn suspects(root: &Path, shared: Epoch, state: &State) -> io::Result<(Vec<Suspect>, Vec<Home>)> {
    let is_suspect = |generation: &Generation| match &generation.checkpoint {
        Ok(checkpoint) => generation.epoch > shared || origin::is_lost(checkpoint, state),
        // A folder of another release is never opened, and must stay as that release left it.
        Err(StoreError::Incompatible { .. }) => false,
        Err(_) => true,
    };
    let (mut suspects, mut unlisted) = (Vec::new(), Vec::new());
    for home in Home::all(root)? {
        match home.generations() {
            Ok(generations) => suspects
                .extend(generations.into_iter().filter(is_suspect).map(|it| (home.clone(), it))),
            Err(_) => unlisted.push(home),
        }
    }
    Ok((suspects, unlisted))
}

fn spare_of(path: &Path) -> PathBuf {
    path.with_extension("spare")
}

/// The record, unless both files are missing or damaged, and whether both hold it.
pub(super) fn read(path: &Path) -> io::Result<(Option<Lineage>, bool)> {
    Ok(match (read_one(path), read_one(&spare_of(path))) {
        (Ok(Some(first)), spare) => {
            let is_in_both = spare.is_ok_and(|spare| spare.as_ref() == Some(&first));
            (Some(first), is_in_both)
        }
        (_, Ok(Some(spare))) => (Some(spare), false),
        (first, spare) => (first?.or(spare?), false),
    })
}

/// What a file holds, unless it is missing or damaged.
fn read_one(path: &Path) -> io::Result<Option<Lineage>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let intact =
        bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum);
    intact.map(|(body, _)| decode(body).map_err(io::Error::other)).transpose()
}

fn write(path: &Path, contents: &[u8]) -> io::Result<()> {
    let sealed = [contents, &xxh3_64(contents).to_le_bytes()].concat();
    replace_file(&spare_of(path), &sealed)?;
    replace_file(path, &sealed)
}
