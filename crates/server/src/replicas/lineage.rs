//! Keeps replicas of a lost history from being used after a restore.
//!
//! A replica's files say which epoch they hold, but not which history that epoch came from. The catalog
//! knows that. It calls the run of epochs that one leader committed a *branch*, and the list of a
//! graph's branches its *lineage*. The server records the lineage in a file before it applies or copies
//! any epoch of a new branch. At the next start it compares that record with the catalog's lineage, and
//! sets aside each replica whose checkpoint holds an epoch that the catalog has lost. Such a replica is
//! copied again from a peer, and its files are deleted only after that has succeeded.

use std::fs::{self};
use std::io::{self};
use std::path::{Path, PathBuf};

use shoal_catalog::State;
use shoal_graph::{Epoch, Manifest};
use shoal_protocol::history::{BranchId, Lineage};
use shoal_replication::durable::{replace_file, sync_parent};
use tokio::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::folder::Home;
use super::messages::{decode, encode};
use super::{Disk, Ports};

/// The file that records which lineage a server's replicas follow.
pub(super) struct LineageFile {
    path: PathBuf,
    /// The last branch that the file is known to have.
    recorded: Mutex<Option<BranchId>>,
}

impl LineageFile {
    /// Sets aside the replicas under `root` that hold epochs which the catalog has lost. If there are any,
    /// it waits until a majority of the catalog's members confirm that.
    pub async fn open(path: PathBuf, root: &Path, ports: &Ports) -> io::Result<Self> {
        let file = path.clone();
        let before = ports.disk.run(move || read(&file)).await?;
        loop {
            let state = ports.state();
            let (root, recorded, judge) = (root.to_owned(), before.clone(), state.clone());
            let lost = ports.disk.run(move || lost_replicas(&root, recorded, &judge)).await?;
            if lost.is_empty() || ports.catalog.is_agreed(&state).await {
                let (now, history) = (&state.layout.lineage, state.layout.lineage.history());
                let set_aside = move |dir: &PathBuf| {
                    tracing::warn!(replica = %dir.display(), "this replica is of a lost history");
                    fs::rename(dir, dir.with_extension(format!("lost-{history}")))?;
                    sync_parent(dir)
                };
                ports.disk.run(move || lost.iter().try_for_each(set_aside)).await?;
                let recorded = before.filter(|before| before == now).map(|before| before.last());
                return Ok(Self { path, recorded: Mutex::new(recorded) });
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

/// Finds the replicas under `root` that hold epochs which are not in the history of `state`. `before`
/// is the lineage that those replicas followed.
fn lost_replicas(root: &Path, before: Option<Lineage>, state: &State) -> io::Result<Vec<PathBuf>> {
    let now = &state.layout.lineage;
    let is_lost = |epoch| match &before {
        _ if epoch > state.newest() => true,
        Some(before) => {
            let mark = before.mark(epoch);
            now.has_lost(mark) || now.has_passed_by(mark, state.newest())
        }
        None => now.is_restored(),
    };
    let holds_lost = |dir: &PathBuf| {
        Manifest::read(dir).is_ok_and(|it| it.epoch > Epoch::IMPORT && is_lost(it.epoch))
    };
    let homes = Home::all(root)?;
    Ok(homes.iter().flat_map(|home| home.newest_first().take_while(holds_lost)).collect())
}

/// What the file holds, unless it is missing or damaged.
fn read(path: &Path) -> io::Result<Option<Lineage>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let intact =
        bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum);
    Ok(intact.and_then(|(body, _)| decode(body).ok()))
}

fn write(path: &Path, contents: &[u8]) -> io::Result<()> {
    replace_file(path, &[contents, &xxh3_64(contents).to_le_bytes()].concat())
}
