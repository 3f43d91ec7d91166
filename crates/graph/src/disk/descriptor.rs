//! Limits how many files of rows stay open.
//!
//! Each replica has several such files, and a server may have thousands of replicas. So together they keep
//! only a share of the process's descriptors. A file that finds the share used up is opened for each read. So are
//! those that lose their place when the limit is lowered.

use std::any::Any;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

/// Files of rows, and the server's files of parts, may keep one in this many of the descriptors.
const SHARE: u64 = 8;

static HELD: AtomicU64 = AtomicU64::new(0);
/// What each [`Kept`] refers to, by its address.
static KEPT: Mutex<BTreeMap<usize, (Permit, AnyFile)>> = Mutex::new(BTreeMap::new());

type AnyFile = Arc<dyn Any + Send + Sync>;

/// Closes files until they are within their share of a `limit` on descriptors.
pub fn fit_descriptors(limit: u64) {
    while HELD.load(Relaxed) > limit / SHARE && KEPT.lock().pop_last().is_some() {}
}

/// An open file that has a permit, unless [`fit_descriptors`] has closed it.
pub(crate) struct Kept<T>(Weak<T>);

impl<T: Any + Send + Sync> Kept<T> {
    /// Keeps what `open` gives, if the share allows.
    pub fn new(open: impl FnOnce() -> Option<T>) -> Self {
        let Some((permit, file)) = Permit::new().and_then(|it| Some((it, Arc::new(open()?))))
        else {
            return Self(Weak::new());
        };
        let kept = Arc::downgrade(&file);
        KEPT.lock().insert(kept.as_ptr().addr(), (permit, file));
        Self(kept)
    }

    pub fn get(&self) -> Option<Arc<T>> {
        self.0.upgrade()
    }
}

impl<T> Drop for Kept<T> {
    fn drop(&mut self) {
        // Closing a deleted file may be slow, so it is done without the lock.
        let _file = KEPT.lock().remove(&self.0.as_ptr().addr());
    }
}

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

/// A file of rows, which is open if it has a permit.
pub(crate) struct Descriptor(Kept<File>);

impl Descriptor {
    /// Keeps the file open if the share allows.
    pub fn new(file: File) -> Self {
        Self(Kept::new(|| Some(for_rows(file))))
    }

    /// The file, if it is being kept open.
    pub fn kept(&self) -> Option<Arc<File>> {
        self.0.get()
    }

    /// Calls `read` with the file, which lies at `path`.
    pub fn with(&self, path: &Path, read: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        match self.kept() {
            Some(file) => read(&file),
            None => read(&for_rows(File::open(path)?)),
        }
    }
}

/// Turns off reading ahead, which would fetch a hundred rows for each one that is wanted.
fn for_rows(file: File) -> File {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
    file
}
