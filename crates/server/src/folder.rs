//! The data folder, which holds one server's whole state and is used by one process at a time.
//!
//! The file `identity` says which server and cluster the folder belongs to. It is written when the
//! server learns that, and at a restore. It only guards against an operator giving a server the wrong
//! folder, so a damaged one is treated as missing and made again. The file `version` has the format
//! version and level that the cluster uses, so that a program which lacks them refuses the folder. The
//! file `roster` lists the servers to ask for the catalog, in case those on the command line have all
//! been replaced.

use std::fs::{self, DirBuilder, DirEntry, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;
use shoal_catalog::ClusterId;
use shoal_catalog::histories::Side;
use shoal_protocol::version::{Level, Versions};
use shoal_replication::durable::{is_folder, replace_file};
use xxhash_rust::xxh3::xxh3_64;

use crate::Space;
use crate::StartError;
use crate::graph_folders::GraphFolders;

const IDENTITY: &str = "identity";
const VERSION: &str = "version";
const ROSTER: &str = "roster";
const DISK_RETRY: Duration = Duration::from_secs(1);

/// Which cluster a server belongs to. Only a restore changes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClusterIdentity {
    pub cluster: ClusterId,
    /// The addresses of the servers that founded the cluster.
    pub founders: Vec<String>,
    /// The identities that the cluster had before each restore.
    pub predecessors: Vec<ClusterId>,
}
shoal_wire::message! { ClusterIdentity { 1: cluster, 2: founders, 3: predecessors } }

impl ClusterIdentity {
    /// The identity without its list of founders, which may be as long as the cluster is large.
    pub fn without_founders(&self) -> Self {
        Self {
            cluster: self.cluster,
            founders: Vec::new(),
            predecessors: self.predecessors.clone(),
        }
    }

    /// Whether this cluster came from the other by one restore or more.
    pub fn succeeds(&self, other: &Self) -> bool {
        self.predecessors.contains(&other.cluster)
    }

    /// Whether the two were founded as one cluster, whatever restores either has had since.
    pub fn has_the_origin_of(&self, other: &Self) -> bool {
        let mut own = self.predecessors.iter().chain([&self.cluster]);
        own.any(|id| *id == other.cluster || other.predecessors.contains(id))
    }
}

/// What the next start must do to the files of the catalog, to complete a change of history.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Pending {
    /// Replace them with those of a new Raft group, which lie ready in [`DataFolder::next_catalog`].
    Refound,
    /// Give them up, since they belong to the old history.
    Discard,
}

/// The history that a server is leaving.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Former {
    pub charter: ClusterIdentity,
    /// The name of the folder in which its files are kept.
    pub kept_in: String,
    /// The history that it gives way to, if that is why. The cluster's identity may be the same in both.
    pub rival: Option<Side>,
}

#[derive(Serialize, Deserialize)]
struct Identity {
    address: String,
    charter: ClusterIdentity,
    pending: Option<Pending>,
    /// It comes with `pending`, except in the folders of earlier releases.
    former: Option<Former>,
}

#[derive(Default, Deserialize)]
struct Roster {
    addresses: Vec<String>,
}

#[derive(Deserialize)]
struct Versioned {
    version: Option<u8>,
    within: Option<Leveled>,
}

/// Programs of level 0 read only [`Versioned::version`]. So above that level it is one that none supports, and the true one is here.
#[derive(Deserialize, Serialize)]
struct Leveled {
    level: Level,
    version: u8,
}

/// A folder that this process has locked.
pub(crate) struct DataFolder {
    path: PathBuf,
    roster: Roster,
    /// The folder itself. The lock ends with the process, however that ends.
    _locked: File,
}

impl DataFolder {
    /// Creates the folder if needed, makes it private to its user, and locks it.
    pub fn open(path: &Path) -> Result<Self, StartError> {
        let failed = |cause| StartError::Folder { path: path.to_owned(), cause };
        if !is_folder(path).map_err(failed)? {
            DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(failed)?;
        }
        let path = path.canonicalize().map_err(failed)?;
        let locked = File::open(&path).map_err(failed)?;
        match locked.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(StartError::FolderInUse { path }),
            Err(TryLockError::Error(cause)) => return Err(failed(cause)),
        }
        if locked.metadata().map_err(failed)?.permissions().mode() & 0o077 != 0
            && let Err(error) = locked.set_permissions(fs::Permissions::from_mode(0o700))
        {
            tracing::warn!(%error, folder = %path.display(), "other users can enter the data folder");
        }
        if let Some(parent) = path.parent().and_then(|parent| File::open(parent).ok()) {
            parent.sync_all().map_err(failed)?;
        }
        let roster = read_sealed(&path.join(ROSTER)).map_err(failed)?.unwrap_or_default();
        Ok(Self { path, roster, _locked: locked })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The format version and level of the folder's files, if it says. It fails if this program lacks them.
    pub fn version(&self) -> Result<Option<(u8, Level)>, StartError> {
        let read = |name| match read_sealed(&self.path.join(name)) {
            Ok(found) => Ok(found.and_then(|Versioned { version, within }| match within {
                Some(Leveled { level, version }) => Some((version, level)),
                None => Some((version?, Level(0))),
            })),
            Err(cause) => Err(StartError::Folder { path: self.path.clone(), cause }),
        };
        // Older builds kept the number in `identity`.
        match read(VERSION)?.or(read(IDENTITY)?) {
            Some((found, _)) if !Versions::readable().contains(found) => {
                Err(StartError::FolderVersion {
                    path: self.path.clone(),
                    found,
                    known: Versions::readable(),
                })
            }
            Some((_, found)) if found > Level::own() => {
                Err(StartError::FolderLevel { path: self.path.clone(), found })
            }
            version => Ok(version),
        }
    }

    pub fn remember_version(&self, (version, level): (u8, Level)) -> io::Result<()> {
        let json = match level {
            Level(0) => json!({ "version": version }),
            _ => json!({ "version": u8::MAX, "within": Leveled { level, version } }),
        };
        self.write(VERSION, json)
    }

    /// Forgets the format version, which was that of a cluster that this server leaves.
    pub fn forget_version(&self) -> io::Result<()> {
        match fs::remove_file(self.path.join(VERSION)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    /// The cluster that the folder belongs to, if the folder says. It fails if the folder belongs to
    /// another server than the one at `address`.
    pub fn charter(&self, address: &str) -> Result<Option<ClusterIdentity>, StartError> {
        let path = self.path.clone();
        let contents = match fs::read(path.join(IDENTITY)) {
            Ok(contents) => contents,
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(None),
            Err(cause) => return Err(StartError::Folder { path, cause }),
        };
        let json = unseal(&contents).unwrap_or_default();
        match serde_json::from_str(json) {
            Ok(Identity { address: owner, charter, .. }) if owner == address => Ok(Some(charter)),
            Ok(Identity { address: owner, charter, .. }) => {
                Err(StartError::FolderOfAnotherServer { path, owner, cluster: charter.cluster })
            }
            Err(_) => {
                tracing::warn!(folder = %path.display(), "the folder's identity is damaged, and will be written again");
                Ok(None)
            }
        }
    }

    /// Records on disk that this folder belongs to the server at `address`, in the cluster `charter`.
    pub fn claim(
        &self,
        address: &str,
        charter: &ClusterIdentity,
        change: Option<(Pending, &Former)>,
    ) -> io::Result<()> {
        Self::claim_at(&self.path, address, charter, change)
    }

    /// As [`DataFolder::claim`], for a folder that no process uses.
    pub fn claim_at(
        path: &Path,
        address: &str,
        charter: &ClusterIdentity,
        change: Option<(Pending, &Former)>,
    ) -> io::Result<()> {
        let (pending, former) = change.unzip();
        let identity = json!({
            "address": address, "charter": charter, "pending": pending, "former": former,
        });
        write_sealed(&path.join(IDENTITY), identity)
    }

    /// The change of history that the previous process left for this one to complete, if any. It fails
    /// unless the folder's identity can be read.
    pub fn pending(&self) -> io::Result<Option<(Pending, Option<Former>)>> {
        let contents = fs::read(self.path.join(IDENTITY))?;
        let Identity { pending, former, .. } =
            serde_json::from_str(unseal(&contents).unwrap_or_default())?;
        Ok(pending.map(|pending| (pending, former)))
    }

    /// Where a restore prepares the files that are to replace the catalog's.
    pub fn next_catalog(&self) -> PathBuf {
        self.path.join("next/catalog")
    }

    /// Where the catalog's member keeps its files.
    pub fn catalog(&self) -> PathBuf {
        self.path.join("catalog")
    }

    /// The servers' addresses as they were saved when the folder was opened, or none.
    pub fn roster(&self) -> Vec<String> {
        self.roster.addresses.clone()
    }

    /// Whether this server is known never to have given up its place in `cluster`.
    pub fn has_never_left(&self, cluster: ClusterId) -> bool {
        let kept_in = format!("lost-{cluster}-");
        let is_other = |entry: DirEntry| !entry.file_name().to_string_lossy().starts_with(&kept_in);
        fs::read_dir(&self.path).is_ok_and(|mut all| all.all(|entry| entry.is_ok_and(is_other)))
    }

    /// Whether this server is known to have given up its place in `cluster`.
    pub fn has_left(&self, cluster: ClusterId) -> bool {
        let kept_in = format!("lost-{cluster}-");
        let mut entries = fs::read_dir(&self.path).into_iter().flatten().flatten();
        entries.any(|entry| entry.file_name().to_string_lossy().starts_with(&kept_in))
    }

    pub fn remember_roster(&self, addresses: &[String]) -> io::Result<()> {
        self.write(ROSTER, json!({ "addresses": addresses }))
    }

    fn write(&self, name: &str, json: serde_json::Value) -> io::Result<()> {
        write_sealed(&self.path.join(name), json)
    }

    /// Finds out whether the disk takes a write, and leaves nothing behind. The graphs' folder may be on a
    /// disk of its own, so it is tried too.
    pub fn try_write(&self) -> io::Result<()> {
        let path = self.path.join("trial");
        let mut file = File::create(&path)?;
        let written = file.write_all(&[1; 4096]).and_then(|()| file.sync_data());
        written.and(fs::remove_file(path))?;
        GraphFolders::new(&self.path).try_write()
    }

    /// What is left on the folder's disk, or zero if that cannot be told.
    pub fn free_bytes(&self) -> u64 {
        Space::of(&self.path).map_or(0, |space| space.free)
    }
}

/// Durably replaces a file with a line of JSON and a line with its checksum.
pub(crate) fn write_sealed(path: &Path, json: serde_json::Value) -> io::Result<()> {
    replace_file(path, with_checksum(json).as_bytes())
}

/// The contents of a file that [`read_sealed`] can read.
pub(crate) fn with_checksum(json: serde_json::Value) -> String {
    let json = json.to_string();
    format!("{json}\n{:016x}\n", xxh3_64(json.as_bytes()))
}

/// Reads what [`write_sealed`] wrote. It is `None` if the file is missing or damaged.
pub(crate) fn read_sealed<T: DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    match fs::read(path) {
        Ok(contents) => Ok(unseal(&contents).map(serde_json::from_str).transpose()?),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

/// Returns a file's first line, if its second line is the right checksum of the first.
pub(crate) fn unseal(contents: &[u8]) -> Option<&str> {
    let (json, checksum) = std::str::from_utf8(contents).ok()?.trim_end().split_once('\n')?;
    (u64::from_str_radix(checksum, 16).ok()? == xxh3_64(json.as_bytes())).then_some(json)
}

/// Retries a step of starting for as long as the disk under `path` is full or failing. A running
/// server survives such a fault, so one that restarts during it must too.
pub(crate) async fn once_disk_works<T, F: Future<Output = io::Result<T>>>(
    path: &Path,
    mut step: impl FnMut() -> F,
) -> Result<T, StartError> {
    let passing =
        [Errno::NOSPC, Errno::DQUOT, Errno::IO].map(|errno| io::Error::from(errno).kind());
    loop {
        match step().await {
            Err(cause) if passing.contains(&cause.kind()) => {
                tracing::error!(folder = %path.display(), %cause, "waiting for the disk: free some space, or replace it");
                tokio::time::sleep(DISK_RETRY).await;
            }
            result => {
                return result.map_err(|cause| StartError::Folder { path: path.to_owned(), cause });
            }
        }
    }
}

/// The same, for a step that can also fail for other reasons than the disk.
pub(crate) async fn retry_folder<T>(
    path: &Path,
    step: impl Fn() -> Result<T, StartError>,
) -> Result<T, StartError> {
    let step = || async {
        match step() {
            Err(StartError::Folder { cause, .. }) => Err(cause),
            done => Ok(done),
        }
    };
    once_disk_works(path, step).await?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_of_an_earlier_release_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let folder = DataFolder::open(dir.path()).unwrap();
        folder.write(IDENTITY, json!({ "version": 1 })).unwrap();
        let refusal = folder.version();
        assert!(matches!(refusal, Err(StartError::FolderVersion { found: 1, .. })));
    }

    #[test]
    fn a_folder_with_a_level_is_refused_by_programs_that_know_no_levels() {
        let dir = tempfile::tempdir().unwrap();
        let folder = DataFolder::open(dir.path()).unwrap();
        for level in [Level(0), Level::own()] {
            folder.remember_version((15, level)).unwrap();
            assert_eq!(folder.version().unwrap(), Some((15, level)));
            let Versioned { version, .. } =
                read_sealed(&dir.path().join(VERSION)).unwrap().unwrap();
            assert_eq!(Versions::readable().contains(version.unwrap()), level == Level(0));
        }
    }

    #[test]
    fn a_version_that_cannot_be_read_is_not_taken_for_none() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join(VERSION)).unwrap();
        let version = DataFolder::open(dir.path()).unwrap().version();
        assert!(matches!(version, Err(StartError::Folder { .. })));
    }
}
