//! Simulates a power failure, with a copy of what a server's disk would then hold.
//!
//! The preloaded `shim.c` updates this copy whenever the server syncs. Each inode has a file in the
//! copy. For a file that is its synced contents, and for a folder a list of its synced names.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use crate::disk::{MARK_PREFIX, wipe};

const BLOCK_BYTES: usize = 64 << 10;

/// The synced contents of one data folder. Use it only while the server is stopped.
#[derive(Debug)]
pub struct SyncedCopy {
    /// Where the copies are.
    pub dir: PathBuf,
    /// The data folder.
    pub data: PathBuf,
}

impl SyncedCopy {
    /// Where the durable copy of a file or folder is, if it has one.
    pub fn copy_of(&self, path: &Path) -> io::Result<PathBuf> {
        Ok(self.dir.join(key(path)?))
    }

    /// Resets the copy to the data folder's present contents, as if all of it had been synced.
    pub fn settle(&self) -> io::Result<()> {
        wipe(&self.dir)?;
        fs::create_dir_all(&self.dir)?;
        if self.data.exists() { self.save(&self.data) } else { Ok(()) }
    }

    /// Drops from the data folder every byte and every name that was not synced.
    pub fn lose_power(&self) -> io::Result<()> {
        if self.data.exists() {
            let root = key(&self.data)?;
            self.restore(&root, &self.data)?;
        }
        self.settle()
    }

    fn save(&self, path: &Path) -> io::Result<()> {
        if !path.is_dir() {
            return copy_file(path, &self.copy_of(path)?);
        }
        let mut names = String::new();
        for entry in entries(path)? {
            self.save(&entry.path())?;
            names += &format!("{} {}\n", key(&entry.path())?, entry.file_name().display());
        }
        fs::write(self.copy_of(path)?, names)
    }

    /// Recreates the file or folder with this key at `path`, from the copy. If its name was synced but
    /// its contents never were, it comes back empty.
    fn restore(&self, key: &str, path: &Path) -> io::Result<()> {
        let copy = self.dir.join(key);
        if key.starts_with('f') {
            return if copy.exists() { copy_file(&copy, path) } else { fs::write(path, []) };
        }
        let names = if copy.exists() { fs::read_to_string(copy)? } else { String::new() };
        let children = names.lines().filter_map(|line| line.split_once(' '));
        clear(path, |folder| {
            children.clone().any(|(key, name)| key.starts_with('d') && name == folder)
        })?;
        // A real disk would bring a deleted mark back with its inode. One that is made anew would look
        // like a backup's. A server deletes a mark only once the next is synced, so none is needed.
        children
            .filter(|(_, name)| !name.starts_with(MARK_PREFIX) || path.join(name).exists())
            .try_for_each(|(key, name)| self.restore(key, &path.join(name)))
    }
}

/// The name of an inode's copy. It includes the inode's time of creation, because a file system reuses
/// inode numbers.
fn key(path: &Path) -> io::Result<String> {
    let inode = fs::metadata(path)?;
    let born = inode.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let kind = if inode.is_dir() { 'd' } else { 'f' };
    Ok(format!("{kind}{}-{}", inode.ino(), born.unwrap_or_default().as_nanos()))
}

/// A folder's files and folders, sorted by name so that the same random seed picks the same ones.
pub fn entries(dir: &Path) -> io::Result<Vec<fs::DirEntry>> {
    let mut entries = fs::read_dir(dir)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir() || kind.is_file()));
    entries.sort_by_key(fs::DirEntry::file_name);
    Ok(entries)
}

/// Creates or empties `dir`, except for the subfolders that `keep` accepts. Those and `dir` keep their
/// inodes, as they would on a real disk. New inodes would tell the server that its folder had been
/// replaced.
fn clear(dir: &Path, keep: impl Fn(&OsStr) -> bool) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    entries(dir)?.iter().try_for_each(|entry| match entry.path() {
        path if !path.is_dir() => fs::remove_file(path),
        _ if keep(&entry.file_name()) => Ok(()),
        path => wipe(&path),
    })
}

/// Copies a file, leaving holes where it has zeros. A server allocates its log files at full size and
/// fills them later.
fn copy_file(from: &Path, to: &Path) -> io::Result<()> {
    static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];
    let (mut from, mut to) = (File::open(from)?, File::create(to)?);
    to.set_len(from.metadata()?.len())?;
    let mut block = vec![0; BLOCK_BYTES];
    loop {
        match from.read(&mut block)? {
            0 => return Ok(()),
            count if block[..count] == ZEROS[..count] => {
                to.seek(SeekFrom::Current(count as i64))?;
            }
            count => to.write_all(&block[..count])?,
        }
    }
}
