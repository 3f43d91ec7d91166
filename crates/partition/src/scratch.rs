//! An import's temporary folder. It holds the results of finished steps (*checkpoints*), from which a
//! killed import resumes.
//!
//! The folder is named after the input and the options, so the same command finds it again. Nothing is
//! synced. Instead, each checkpoint has a checksum that also covers its format's version, and a step
//! whose checkpoint does not match is run again.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{Error, Result};

/// Seeds the checksums. Change it with the format or the meaning of any checkpoint.
const VERSION: u64 = 3;
/// How many imports of the same input may run at once on one machine.
const MAX_TWINS: usize = 256;
/// The subfolder for files that are of no use to a later run.
const PASSING: &str = "passing";
/// The folder's mode. It holds the user's ids and features, so no other user may enter it.
const PRIVATE: u32 = 0o700;

/// A locked folder. It is deleted on drop, unless it is to be kept.
pub(crate) struct Scratch {
    dir: PathBuf,
    keep: bool,
    _lock: File,
}

impl Scratch {
    /// Opens the folder for `key`, a fingerprint of the input and the options. Without a key, this
    /// makes a new folder that no later run will find.
    pub fn open(parent: &Path, key: Option<u64>) -> Result<Self> {
        Self::try_open(parent, key).map_err(Error::scratch(parent))
    }

    fn try_open(parent: &Path, key: Option<u64>) -> io::Result<Self> {
        fs::create_dir_all(parent)?;
        let Some(key) = key else {
            let dir = tempfile::Builder::new()
                .prefix("shoal-import-")
                .permissions(Permissions::from_mode(PRIVATE))
                .tempdir_in(parent)?
                .keep();
            return Self::claim(dir)?.ok_or_else(|| io::Error::other("a new folder is in use"));
        };
        for twin in 0..MAX_TWINS {
            if let Some(scratch) =
                Self::claim(parent.join(format!("shoal-import-{key:016x}-{twin}")))?
            {
                return Ok(scratch);
            }
        }
        Err(io::Error::other("too many imports of this input are running"))
    }

    /// Takes a folder for this import. Returns `None` if it belongs to another user or to a running
    /// import.
    fn claim(dir: PathBuf) -> io::Result<Option<Self>> {
        DirBuilder::new().mode(PRIVATE).recursive(true).create(&dir)?;
        let Ok(lock) = File::open(&dir) else { return Ok(None) };
        if lock.try_lock().is_err() {
            return Ok(None);
        }
        // Check only now, under the lock, that the path still leads to the folder that was opened. The
        // import that last held the lock may have deleted the folder in between.
        let Ok(named) = fs::symlink_metadata(&dir) else { return Ok(None) };
        if named.ino() != lock.metadata()?.ino()
            || named.uid() != rustix::process::geteuid().as_raw()
        {
            return Ok(None);
        }
        // A folder that was there already keeps its mode otherwise.
        lock.set_permissions(Permissions::from_mode(PRIVATE))?;
        let passing = dir.join(PASSING);
        if passing.exists() {
            fs::remove_dir_all(&passing)?;
        }
        fs::create_dir(passing)?;
        Ok(Some(Self { dir, keep: false, _lock: lock }))
    }

    /// Leaves the checkpoints for the next run.
    pub fn keep(mut self) -> PathBuf {
        self.keep = true;
        self.dir.clone()
    }

    /// The path of a file that a later run may use.
    pub fn lasting(&self, name: &str) -> PathBuf {
        self.dir.join(name)
    }

    /// The path of a file or folder that only this run uses.
    pub fn passing(&self, name: &str) -> PathBuf {
        self.dir.join(PASSING).join(name)
    }

    pub fn free_bytes(&self) -> Result<u64> {
        let disk = rustix::fs::statvfs(&self.dir).map_err(io::Error::from);
        disk.map(|disk| disk.f_bavail * disk.f_frsize).map_err(Error::scratch(&self.dir))
    }

    pub fn save<T: IntoBytes + Immutable>(&self, name: &str, table: &[T]) -> Result<()> {
        let (path, bytes) = (self.lasting(name), table.as_bytes());
        let write = || {
            let mut file = File::create(&path)?;
            file.write_all(&xxh3_64_with_seed(bytes, VERSION).to_le_bytes())?;
            file.write_all(bytes)
        };
        write().map_err(Error::scratch(&path))
    }

    /// What was saved under this name, if it is there and whole.
    pub fn load<T: FromBytes + IntoBytes + Immutable>(&self, name: &str) -> Option<Vec<T>> {
        let mut file = File::open(self.lasting(name)).ok()?;
        let mut checksum = [0; 8];
        file.read_exact(&mut checksum).ok()?;
        let bytes = file.metadata().ok()?.len().checked_sub(8)? as usize;
        let mut table = T::new_vec_zeroed(bytes / size_of::<T>()).ok()?;
        file.read_exact(table.as_mut_bytes()).ok()?;
        (xxh3_64_with_seed(table.as_bytes(), VERSION).to_le_bytes() == checksum).then_some(table)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Files left in a temporary folder are not worth failing a finished import for.
        let _ =
            fs::remove_dir_all(if self.keep { self.dir.join(PASSING) } else { self.dir.clone() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_other_user_can_enter_the_folder() -> io::Result<()> {
        let parent = tempfile::tempdir()?;
        let left_open = parent.path().join(format!("shoal-import-{:016x}-0", 2));
        fs::create_dir(&left_open)?;
        fs::set_permissions(&left_open, Permissions::from_mode(0o755))?;
        for key in [None, Some(1), Some(2)] {
            let scratch = Scratch::try_open(parent.path(), key)?;
            assert_eq!(scratch.dir.metadata()?.mode() & 0o777, 0o700, "{key:?}");
        }
        Ok(())
    }
}
