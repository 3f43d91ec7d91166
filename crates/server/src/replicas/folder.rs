//! Where replicas lie on disk.
//!
//! ```text
//! replicas/GRAPH-PARTITION/0/         the replica as it was uploaded
//!                          N/         a later copy of it: the highest number is the one in use
//!                          upload/    an upload under way
//!                          copy/      a copy under way
//! ```
//!
//! A replica is never repaired in place. Its successor is built beside it and renamed to a number that
//! was never used, so a compaction that is still running in the old folder can do no harm.

use std::fs::{self};
use std::io;
use std::path::{Path, PathBuf};

use shoal_replication::durable::sync_parent;
use shoal_types::{GraphId, PartitionId};

/// The folder of one partition. All its methods that touch the disk block.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Home(PathBuf);

impl Home {
    pub fn new(root: &Path, graph: GraphId, partition: PartitionId) -> Self {
        Self(root.join(format!("{:016x}-{partition}", graph.0)))
    }

    /// Every folder under `root`, whatever its graph.
    pub fn all(root: &Path) -> io::Result<Vec<Self>> {
        fs::read_dir(root)?.map(|entry| Ok(Self(entry?.path()))).collect()
    }

    pub fn upload(&self) -> PathBuf {
        self.0.join("upload")
    }

    pub fn copy(&self) -> PathBuf {
        self.0.join("copy")
    }

    pub fn uploaded(&self) -> PathBuf {
        self.generation(0)
    }

    pub fn generation(&self, number: u64) -> PathBuf {
        self.0.join(number.to_string())
    }

    /// The replica in use, if there is any.
    pub fn newest(&self) -> Option<PathBuf> {
        self.newest_first().next()
    }

    /// The replica in use, and then the earlier ones that have not been deleted yet.
    pub fn newest_first(&self) -> impl Iterator<Item = PathBuf> {
        numbered(&self.0).unwrap_or_default().into_iter().rev().map(|it| self.generation(it))
    }

    /// Deletes everything but `kept`.
    pub fn keep_only(&self, kept: &Path) {
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        entries
            .map(|entry| entry.path())
            .filter(|path| path != kept)
            .for_each(|path| remove(&path));
    }

    pub fn remove(&self) {
        remove(&self.0);
    }
}

/// Deletes a folder with all that it holds, if it exists.
pub(crate) fn remove(dir: &Path) {
    if let Err(error) = fs::remove_dir_all(dir)
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(path = %dir.display(), %error, "cannot delete what is no longer needed");
    }
}

/// The names in `dir` that are numbers, ascending.
pub(super) fn numbered(dir: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(dir)? {
        numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// Makes a folder in one that exists, so that it survives a loss of power.
pub(crate) fn create(dir: &Path) -> io::Result<()> {
    match fs::create_dir(dir) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => sync_parent(dir),
    }
}
