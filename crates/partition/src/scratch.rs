//! The importer's temporary folder. It holds the results of finished stages (*checkpoints*), from which a
//! killed import resumes, and the files of the tasks that run on this machine.
//!
//! The folder is named after the input and the options, so the same command finds it again. Nothing is
//! synced. Instead, each checkpoint has a checksum, and a stage whose checkpoint does not match is run again.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use shoal_spill::{Reader, Writer};

use crate::{Error, Result};

/// How many imports of the same input may run at once on one machine.
const MAX_TWINS: usize = 256;
/// The folder's mode. It holds the user's ids and features, so no other user may enter it.
const PRIVATE: u32 = 0o700;

/// A locked folder. It is deleted on drop, unless it is to be kept.
pub struct Scratch {
    dir: PathBuf,
    keep: AtomicBool,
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
        Ok(Some(Self { dir, keep: false.into(), _lock: lock }))
    }

    /// Leaves the checkpoints for the next run.
    pub(crate) fn keep(&self) -> PathBuf {
        self.keep.store(true, Ordering::Relaxed);
        self.dir.clone()
    }

    pub(crate) fn path(&self) -> &Path {
        &self.dir
    }

    /// Deletes every checkpoint and file, so that the import starts over.
    pub fn clear(&self) -> Result<()> {
        let clear = || {
            fs::read_dir(&self.dir)?.try_for_each(|it| match it?.path() {
                folder if folder.is_dir() => fs::remove_dir_all(folder),
                file => fs::remove_file(file),
            })
        };
        clear().map_err(Error::scratch(&self.dir))
    }

    /// What is free on its disk.
    pub fn free_bytes(&self) -> Result<u64> {
        let disk = rustix::fs::statvfs(&self.dir).map_err(io::Error::from);
        disk.map(|disk| disk.f_bavail * disk.f_frsize).map_err(Error::scratch(&self.dir))
    }

    /// Saves a checkpoint.
    pub fn save(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let (path, draft) = (self.dir.join(name), self.dir.join("draft"));
        let mut file = Writer::create(&draft, 1, 0);
        file.put(0, bytes);
        file.finish().and_then(|()| fs::rename(draft, &path)).map_err(Error::scratch(&path))
    }

    /// What was saved under this name, if it is there and whole.
    pub fn load(&self, name: &str) -> Option<Vec<u8>> {
        let mut file = Reader::open(&self.dir.join(name), 0).ok()?;
        let (mut frame, mut all) = (Vec::new(), Vec::new());
        while file.next(&mut frame).ok()? {
            all.extend_from_slice(&frame);
        }
        Some(all)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Files left in a temporary folder are not worth failing a finished import for.
        if !*self.keep.get_mut() {
            let _ = fs::remove_dir_all(&self.dir);
        }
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
