//! Keeping replicas of a lost history from being used after a restore.
//!
//! A replica's files say which epoch they hold, but not which history that epoch came from. So the
//! server records the graph's lineage in a file *before* it applies or copies an epoch of a new
//! branch. At the next start it compares that record with the catalog's lineage, and sets aside each
//! replica whose checkpoint holds an epoch that the catalog has lost. Such a replica is copied again
//! from a peer, and its files are deleted only after that has succeeded.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use shoal_catalog::State;
use shoal_graph::{Epoch, Manifest};
use shoal_protocol::history::{BranchId, Lineage};
use tokio::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::Disk;
use super::folder::{Home, sync_parent};
use super::messages::{decode, encode};

/// The file that records which lineage a server's replicas follow.
pub(super) struct LineageFile {
    path: PathBuf,
    /// The last branch that the file is known to have.
    recorded: Mutex<Option<BranchId>>,
}

impl LineageFile {
    /// Sets aside the replicas under `root` that hold epochs which `state` has lost. Blocks.
    pub fn open(path: PathBuf, root: &Path, state: &State) -> io::Result<Self> {
        let (before, now) = (read(&path)?, &state.layout.lineage);
        let is_lost = |epoch| match &before {
            _ if epoch > state.newest() => true,
            Some(before) => {
                let mark = before.mark(epoch);
                now.has_lost(mark) || now.has_passed_by(mark, state.newest())
            }
            None => now.is_restored(),
        };
        for home in Home::all(root)? {
            while let Some(dir) = home.newest()
                && let Ok(Manifest { epoch, .. }) = Manifest::read(&dir)
                && epoch > Epoch::IMPORT
                && is_lost(epoch)
            {
                tracing::warn!(replica = %dir.display(), %epoch, "this replica is of a lost history");
                fs::rename(&dir, dir.with_extension(format!("lost-{}", now.history())))?;
                sync_parent(&dir)?;
            }
        }
        let recorded = before.filter(|before| before == now).map(|before| before.last());
        Ok(Self { path, recorded: Mutex::new(recorded) })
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
    let draft = path.with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(&[contents, &xxh3_64(contents).to_le_bytes()].concat())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_parent(path)
}
