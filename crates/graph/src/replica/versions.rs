//! Dropping the row versions that no readable epoch needs, and keeping the current ones together.
//!
//! A file of versions ages in two steps. First its rows are replaced. Once under half are current, those
//! move to a new file, so that the rest, which only reads of old epochs touch, can leave memory. Then
//! they expire, and once under half are needed at all, those move too and the file goes. Each move costs
//! less than the rows left behind did to write. Either way the numbers close up.

use std::ops::Range;

use super::compact::{Pacer, SMALL_FILE_BYTES};
use crate::disk::folder::{FileSet, Kind};
use crate::disk::rows::{RowFile, RowWriter, Version};
use crate::state::{Place, State};
use crate::{FileEntry, StoreError};

/// A file also goes if it holds less than one in this many of the versions, which bounds their count.
const MOST_FILES: u64 = 256;

/// Who needs a version.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    None,
    /// Only epochs before the fold's, or a restart, as it is settled.
    Past,
    Current,
}

/// The number that each version has after a fold.
pub(super) struct Renumbering {
    /// By old number. Version zero stays zero.
    numbers: Vec<Version>,
    pub last: Version,
}

impl Renumbering {
    /// Adds to `files` those that hold the versions in need. `needs` is indexed by old number, and
    /// `sets` are for the past versions that move and the current ones.
    pub fn new(
        state: &State,
        needs: &[Need],
        sets: [&FileSet; 2],
        files: &mut Vec<FileEntry>,
        pacer: &mut Pacer,
    ) -> Result<Self, StoreError> {
        let mut new = Self { numbers: vec![0; needs.len()], last: 0 };
        let all_bytes: u64 = state.saved.files.iter().map(|(entry, _)| entry.bytes).sum();
        let small = SMALL_FILE_BYTES.max(all_bytes / MOST_FILES);
        let (mut first, mut moving): (_, Vec<(Need, &RowFile, Range<usize>)>) = (1, Vec::new());
        for (entry, file) in &state.saved.files {
            let versions = first..first + file.count() as usize;
            first = versions.end;
            let is_mostly = |need: &Need| {
                let count = needs[versions.clone()].iter().filter(|&it| it == need).count();
                entry.bytes >= small && 2 * count >= versions.len()
            };
            let leaving: &[Need] = match [Need::Current, Need::Past].into_iter().find(is_mostly) {
                Some(Need::Current) => &[],
                Some(_) => &[Need::Current],
                None => &[Need::Current, Need::Past],
            };
            if !leaving.contains(&Need::Past) {
                files.push(entry.clone());
                versions.clone().for_each(|version| new.add(version));
            }
            moving.extend(leaving.iter().map(|&need| (need, &**file, versions.clone())));
        }
        for (need, set) in [Need::Past, Need::Current].into_iter().zip(sets) {
            let mut file = RowWriter::new(set.create(Kind::Versions));
            for (_, source, versions) in moving.iter().filter(|it| it.0 == need) {
                for version in versions.clone().filter(|&version| needs[version] == need) {
                    file.push(|cell| {
                        Place::File(source, (version - versions.start) as u32).append(cell)
                    })?;
                    new.add(version);
                    pacer.add(state.base.cells.bytes);
                }
                if versions.start <= state.base.layout.tally.versions as usize && need == Need::Past
                {
                    source.release();
                }
            }
            file.finish(files)?;
        }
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
