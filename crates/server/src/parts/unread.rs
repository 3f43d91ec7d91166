//! The files and parts that the store has failed to read.
//!
//! An error from the disk says nothing about what the disk holds, which may be the only copy of an
//! acknowledged write. So these are kept, and read again until that succeeds or the catalog shows that
//! they are no longer needed. The server works on meanwhile, and fetches what it lacks from its peers.

use std::collections::HashMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use super::file::{self, Place};
use super::{PartName, PartStore};
use crate::dirs;

/// No process makes so many files.
const MOST_FILES: u64 = 1 << 32;

#[derive(Default)]
pub(super) struct Unread {
    /// Files of earlier processes, of which it is not known what parts they hold.
    pub files: Vec<PathBuf>,
    parts: HashMap<PartName, Place>,
    /// While the folder has not been listed, the numbers that this process gives its own files.
    unlisted: Option<Range<u64>>,
}

impl Unread {
    /// Notes that the folder cannot be listed, and returns a number for the first new file. It is far from any that
    /// is in use.
    pub fn add_folder(&mut self) -> u64 {
        let first = rand::random_range(1..MOST_FILES / 2) * MOST_FILES;
        self.unlisted = Some(first..first + MOST_FILES);
        first
    }

    pub fn add(&mut self, name: PartName, place: Place) {
        self.parts.insert(name, place);
    }

    pub fn forget_parts_in(&mut self, path: &Path) {
        self.parts.retain(|_, place| !place.is_in(path));
    }
}

impl PartStore {
    /// Whether there is anything for [`PartStore::read_again`] to do.
    pub(crate) fn has_unread(&self) -> bool {
        let unread = self.unread.lock();
        !(unread.files.is_empty() && unread.parts.is_empty() && unread.unlisted.is_none())
    }

    fn list_again(&self) {
        let Some(own) = self.unread.lock().unlisted.clone() else { return };
        let Ok(numbers) = dirs::numbered(&self.dir) else { return };
        let earlier = numbers.iter().filter(|number| !own.contains(number));
        let unread = &mut *self.unread.lock();
        unread.files.extend(earlier.map(|number| self.dir.join(number.to_string())));
        unread.unlisted = None;
    }

    /// Tries once more to read what could not be read. With `are_earlier_needless`, which says that no
    /// part stored by an earlier process is needed, it deletes such files instead. Blocks.
    pub(crate) fn read_again(&self, are_earlier_needless: bool) {
        self.list_again();
        let files = std::mem::take(&mut self.unread.lock().files);
        for path in files {
            if are_earlier_needless {
                let mut index = self.index.lock();
                index.retain(|_, place| !place.is_in(&path));
                self.unread.lock().forget_parts_in(&path);
                drop(index);
                file::delete(&path);
            } else if self.load(&path).is_err() {
                self.unread.lock().files.push(path);
            }
        }
        let parts = self.unread.lock().parts.clone();
        for (name, place) in parts {
            let Ok(part) = place.read() else { continue };
            let (mut index, mut unread) = (self.index.lock(), self.unread.lock());
            // The part is no longer listed if its file has been deleted meanwhile.
            if unread.parts.get(&name) == Some(&place) {
                unread.parts.remove(&name);
                index.extend(part.map(|_| (name, place)));
            }
        }
        self.arrivals.notify_waiters();
    }
}
