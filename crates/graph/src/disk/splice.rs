//! Puts a file together from two copies that are damaged in different places.
//!
//! Two copies cannot outvote each other, but they show where they differ. In each such place one of them is
//! right, and the file's checksum tells when every choice has been made correctly. Where there are too many
//! places to try every choice, one guess is left: that the damage is zeros, as it is where a disk cannot be read.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::folder::FileEntry;

/// The differences are grouped into at most this many places, so a search tries at most 256 files.
const MOST_PLACES: usize = 8;

impl FileEntry {
    /// What there is of the file in `dir`, at its right length. What cannot be read is given as zeros.
    pub fn read_damaged(&self, dir: &Path) -> Vec<u8> {
        let (file, mut bytes) =
            (File::open(dir.join(&self.name)), Vec::with_capacity(self.bytes as usize));
        let _ = file.and_then(|it| it.take(self.bytes).read_to_end(&mut bytes));
        bytes.resize(self.bytes as usize, 0);
        bytes
    }

    /// The file's contents, if parts of two copies add up to its checksum. The copies must have its length.
    pub fn splice(&self, mut one: Vec<u8>, other: &[u8]) -> Option<Vec<u8>> {
        // The copies are cut in the longest stretches in which they agree between two differences.
        let (mut longest, mut last) = (BinaryHeap::new(), None);
        for at in (0..one.len()).filter(|&at| one[at] != other[at]) {
            longest.extend(last.replace(at).map(|last| Reverse((at - last, at))));
            if longest.len() == MOST_PLACES {
                longest.pop();
            }
        }
        let cuts = longest.into_iter().map(|Reverse((_, at))| at);
        let mut cuts = Vec::from_iter(cuts.chain([0, one.len()]));
        cuts.sort_unstable();
        let parts = Vec::from_iter(cuts.windows(2).map(|cut| cut[0]..cut[1]));

        let is_taken = |choice: usize, part: usize| choice >> part & 1 == 1;
        let choice = (0..1 << parts.len()).find(|&choice| {
            let mut hasher = Xxh3Default::new();
            for (at, part) in parts.iter().cloned().enumerate() {
                hasher.update(if is_taken(choice, at) { &other[part] } else { &one[part] });
            }
            hasher.digest() == self.checksum
        });
        let Some(choice) = choice else {
            one.iter_mut()
                .zip(other)
                .filter(|(one, _)| **one == 0)
                .for_each(|(one, other)| *one = *other);
            return (xxh3_64(&one) == self.checksum).then_some(one);
        };
        for (_, part) in parts.into_iter().enumerate().filter(|&(at, _)| is_taken(choice, at)) {
            one[part.clone()].copy_from_slice(&other[part]);
        }
        Some(one)
    }
}
