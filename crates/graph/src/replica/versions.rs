//! Dropping the row versions that no readable epoch needs.
//!
//! A file that is at least half alive stays as it is. The living versions of the others move to one
//! new file, which costs less than the dead ones did to write. Either way the numbers close up.

use super::compact::{Pacer, SMALL_FILE_BYTES};
use crate::disk::folder::{FileSet, Kind};
use crate::disk::rows::{RowWriter, Version};
use crate::state::State;
use crate::{FileEntry, StoreError};

/// A file is also moved if it holds less than one in this many of the versions, which bounds their count.
const MOST_FILES: u64 = 256;

/// The number that each version has after a fold.
pub(super) struct Renumbering {
    /// By old number. Zero for the dead, and for version zero.
    numbers: Vec<Version>,
    pub last: Version,
}

impl Renumbering {
    /// Adds to `files` those that hold the versions marked `alive`, which is indexed by old number.
    pub fn new(
        state: &State,
        alive: &[bool],
        set: &FileSet,
        files: &mut Vec<FileEntry>,
        pacer: &mut Pacer,
    ) -> Result<Self, StoreError> {
        let mut new = Self { numbers: vec![0; alive.len()], last: 0 };
        let all_bytes: u64 = state.saved.files.iter().map(|(entry, _)| entry.bytes).sum();
        let small = SMALL_FILE_BYTES.max(all_bytes / MOST_FILES);
        let (mut first, mut moving) = (1, Vec::new());
        for (entry, file) in &state.saved.files {
            let versions = first..first + file.count() as usize;
            first = versions.end;
            let living = alive[versions.clone()].iter().filter(|&&alive| alive).count();
            if 2 * living >= versions.len() && entry.bytes >= small {
                files.push(entry.clone());
                versions.for_each(|version| new.add(version));
            } else {
                moving.push(versions);
            }
        }
        let mut file = RowWriter::new(set.create(Kind::Versions));
        for version in moving.into_iter().flatten().filter(|&version| alive[version]) {
            file.push(|cell| state.place_of_written(version as Version).append(cell))?;
            new.add(version);
            pacer.add(state.base.cells.bytes);
        }
        file.finish(files)?;
        Ok(new)
    }

    pub fn of(&self, old: Version) -> Version {
        self.numbers[old as usize]
    }

    fn add(&mut self, old: usize) {
        self.last += 1;
        self.numbers[old] = self.last;
    }
}
