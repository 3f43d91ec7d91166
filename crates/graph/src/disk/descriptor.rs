//! Limits how many files of rows stay open.
//!
//! Each replica has several such files, and a server may have thousands of replicas. So together they keep
//! only a share of the process's descriptors. A file that finds the share used up is opened for each read.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::{Resource, getrlimit};

/// Files of rows, and the server's files of parts, may keep one in this many of the descriptors.
const SHARE: u64 = 8;

static HELD: AtomicU64 = AtomicU64::new(0);

/// The right to keep one file descriptor open, out of a share that the whole process has.
pub struct Permit(());

impl Permit {
    /// Returns `None` if the share is used up.
    pub fn new() -> Option<Self> {
        let most = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / SHARE;
        let taken = HELD.fetch_update(Relaxed, Relaxed, |held| (held < most).then_some(held + 1));
        taken.ok().map(|_| Self(()))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        HELD.fetch_sub(1, Relaxed);
    }
}

/// A file of rows, which is open if it has a permit or is about to lose its name.
pub(crate) struct Descriptor {
    file: OnceLock<File>,
    _permit: Option<Permit>,
}

impl Descriptor {
    /// Keeps the file open if the share allows.
    pub fn new(file: File) -> Self {
        let permit = Permit::new();
        let file = if permit.is_some() { for_rows(file).into() } else { OnceLock::new() };
        Self { file, _permit: permit }
    }

    /// The file, if it is being kept open.
    pub fn kept(&self) -> Option<&File> {
        self.file.get()
    }

    /// Calls `read` with the file, which lies at `path` unless it is being kept open.
    pub fn with(&self, path: &Path, read: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        if let Some(file) = self.kept() {
            return read(file);
        }
        match File::open(path) {
            Ok(file) => read(&for_rows(file)),
            // It may have been given a descriptor and been deleted just now.
            Err(error) => read(self.kept().ok_or(error)?),
        }
    }

    /// Opens the file for good, so that its readers can go on after it has been deleted.
    pub fn keep_open(&self, path: &Path) -> io::Result<()> {
        if self.kept().is_none() {
            let _ = self.file.set(for_rows(File::open(path)?));
        }
        Ok(())
    }
}

/// Turns off reading ahead, which would fetch a hundred rows for each one that is wanted.
fn for_rows(file: File) -> File {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
    file
}
