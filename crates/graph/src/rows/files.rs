//! The open files of rows, in which a reader finds a version by its *location*.
//!
//! A location numbers a version among those of all the files, so each file has a range of them. The
//! [index](super::index) gives each version's location. Readers take no lock, and only the thread that
//! holds the [writers' lock](super::ledger) adds or removes a file.

use std::sync::Arc;

use arc_swap::ArcSwap;

use super::file::{RowFile, Shape};
use super::version::Location;
use crate::disk::folder::{FileEntry, Folder};
use crate::{Damage, StoreError};

pub(super) struct Files {
    pub folder: Folder,
    /// The files are in order of location.
    published: ArcSwap<Vec<Arc<RowFile>>>,
}

impl Files {
    pub fn new(folder: Folder) -> Self {
        Self { folder, published: ArcSwap::default() }
    }

    /// Opens a file, and gives it the first free range of locations that is long enough. `unpublished`
    /// are the files that have been opened and that readers cannot find yet.
    pub fn open(
        &self,
        entry: &FileEntry,
        shape: Shape,
        unpublished: &[Arc<RowFile>],
    ) -> Result<Arc<RowFile>, StoreError> {
        let (count, mut start) = (entry.bytes / shape.version_bytes(), 0);
        let mut others = [&self.published.load(), unpublished].concat();
        others.sort_by_key(|file| file.locations.start);
        for file in others {
            if u64::from(file.locations.start - start) >= count {
                break;
            }
            start = file.locations.end;
        }
        let end = Location::try_from(u64::from(start) + count)
            .map_err(|_| self.damage("it holds too many row versions"))?;
        Ok(Arc::new(RowFile::open(&self.folder, entry, shape, start..end)?))
    }

    /// Lets readers find a file. This must be done before the index names any location in it.
    pub fn publish(&self, file: Arc<RowFile>) {
        let mut files = Vec::clone(&self.published.load());
        files.push(file);
        files.sort_by_key(|file| file.locations.start);
        self.published.store(Arc::new(files));
    }

    /// Puts a file in place of another that has the same versions at the same locations.
    pub fn replace(&self, old: &Arc<RowFile>, new: &Arc<RowFile>) {
        let files = self.published.load();
        let files = files.iter().map(|it| if Arc::ptr_eq(it, old) { new } else { it }.clone());
        self.published.store(Arc::new(files.collect()));
    }

    /// Removes files that no reader needs any more, and so frees their locations.
    pub fn withdraw(&self, gone: &[Arc<RowFile>]) {
        if !gone.is_empty() {
            let mut files = Vec::clone(&self.published.load());
            files.retain(|file| !gone.iter().any(|gone| Arc::ptr_eq(gone, file)));
            self.published.store(Arc::new(files));
        }
    }

    /// The files as they are now. A reader calls this after it has found its locations in the index.
    pub fn current(&self) -> Arc<Vec<Arc<RowFile>>> {
        self.published.load_full()
    }

    /// The error for a problem with the replica's rows that lies in no single file.
    pub fn damage(&self, problem: &'static str) -> Damage {
        Damage::new(&self.folder.dir, problem)
    }
}

/// The file that holds a location, among those that [`Files::current`] gave.
pub(super) fn file_at(files: &[Arc<RowFile>], location: Location) -> &RowFile {
    &files[files.partition_point(|file| file.locations.end <= location)]
}
