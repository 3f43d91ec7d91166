//! Dropping the row versions that no readable epoch needs, and keeping the current ones together.
//!
//! A file of versions ages in two steps. First its rows are replaced. Once under half are current, those
//! move to a new file, so that the rest, which only reads of old epochs touch, can leave memory. Then
//! they expire, and once under a quarter are needed at all, those move too and the file goes. Each move costs
//! less than the rows left behind did to write. Either way the numbers close up.

use std::ops::Range;

use super::compact::{Pacer, SMALL_FILE_BYTES};
use super::needs::{Need, Needs};
use crate::disk::folder::{FileSet, Kind};
use crate::disk::rows::{RowFile, RowWriter, Version};
use crate::state::{Place, State};
use crate::{FileEntry, StoreError};

/// A file also goes if it holds less than one in this many of the versions, which bounds their count.
const MOST_FILES: u64 = 256;

/// The number that each version has after a fold.
pub(super) struct Renumbering {
    /// By old number. Version zero stays zero.
    numbers: Vec<Version>,
    /// The slots whose version 0 was displaced, ascending, and the number before those that they get.
    displaced: (Vec<u32>, Version),
    pub last: Version,
}

impl Renumbering {
    /// Adds to `files` those that hold the versions in need. The
    /// `sets` are for the past versions that move and the current ones.
    pub fn new(
        state: &State,
        Needs { of_version: needs, displaced, .. }: &Needs,
        sets: [&FileSet; 2],
        files: &mut Vec<FileEntry>,
        pacer: &mut Pacer,
    ) -> Result<Self, StoreError> {
        let mut new =
            Self { numbers: vec![0; needs.len()], displaced: (displaced.clone(), 0), last: 0 };
        let all_bytes: u64 = state.saved.files.iter().map(|(entry, _)| entry.bytes).sum();
        let small = SMALL_FILE_BYTES.max(all_bytes / MOST_FILES);
        let (mut first, mut moving): (_, Vec<(Need, &RowFile, Range<usize>)>) = (1, Vec::new());
        for (entry, file) in &state.saved.files {
            let versions = first..first + file.count() as usize;
            first = versions.end;
            let is_kept_for = |need: &Need| {
                let count = needs[versions.clone()].iter().filter(|&it| it == need).count();
                entry.bytes >= small
                    && count * if *need == Need::Current { 2 } else { 4 } >= versions.len()
            };
            let leaving: &[Need] = match [Need::Current, Need::Past].into_iter().find(is_kept_for) {
                Some(Need::Current) => &[],
                Some(_) => &[Need::Current],
                None => &[Need::Current, Need::Past],
            };
            if !leaving.contains(&Need::Past) {
                files.push(entry.clone());
                versions.clone().for_each(|version| new.add(version, needs));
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
                    new.add(version, needs);
                    pacer.add(state.base.cells.bytes);
                }
                if versions.start <= state.base.layout.tally.versions as usize && need == Need::Past
                {
                    source.release();
                }
            }
            if need == Need::Past {
                for &slot in displaced {
                    file.push(|cell| state.place_of(slot, 0).append(cell))?;
                    pacer.add(state.base.cells.bytes);
                }
                new.displaced.1 = new.last;
                new.last += displaced.len() as Version;
            }
            file.finish(files)?;
        }
        Ok(new)
    }

    /// The number of a current version: zero if it has been settled.
    pub fn of(&self, old: Version) -> Version {
        self.numbers[old as usize]
    }

    /// The number of a version that a node once had.
    pub fn of_past(&self, slot: u32, old: Version) -> Version {
        let (slots, before) = &self.displaced;
        match old {
            0 => slots.binary_search(&slot).map_or(0, |at| before + at as Version + 1),
            _ => self.of(old),
        }
    }

    fn add(&mut self, old: usize, needs: &[Need]) {
        self.last += 1;
        self.numbers[old] = if needs[old] == Need::None { 0 } else { self.last };
    }
}
