//! A set of slots that can say how many of them come before any one. It takes 17 bits for 16 slots.

use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use crate::disk::folder::{FileEntry, FileWriter};
use crate::{Damage, StoreError};

/// The count of earlier members is stored for this many words together.
const GROUP_WORDS: usize = 8;

#[derive(Default)]
pub(in crate::rows) struct Bitmap {
    words: Vec<u64>,
    /// How many members come before each group of words. The last item counts all of them.
    ranks: Vec<u32>,
    /// That of its file.
    checksum: u64,
}

impl Bitmap {
    /// Reads a bitmap whose members are less than `end`.
    pub fn read(dir: &Path, file: &FileEntry, end: u64) -> Result<Self, StoreError> {
        if file.bytes > 8 * end.div_ceil(64) {
            return Err(Damage::new(&dir.join(&file.name), "it is too long").into());
        }
        let mut words = vec![0_u64; file.bytes.div_ceil(8) as usize];
        let mut unread = words.as_mut_bytes();
        file.read(dir, &mut |piece| {
            unread.split_off_mut(..piece.len()).expect("it has room").copy_from_slice(piece);
            Ok(())
        })?;
        Ok(Self { ranks: ranks(&words), words, checksum: file.checksum })
    }

    #[cfg(test)]
    pub fn of(members: &[u32]) -> Self {
        let mut words = vec![0; members.iter().max().map_or(0, |last| last / 64 + 1) as usize];
        members.iter().for_each(|it| words[*it as usize / 64] |= 1 << (it % 64));
        Self { ranks: ranks(&words), words, checksum: 0 }
    }

    pub fn bytes(&self) -> u64 {
        Self::memory_for(8 * self.words.len() as u64)
    }

    /// The memory of a bitmap whose words take this many bytes.
    pub fn memory_for(bytes: u64) -> u64 {
        bytes + bytes / (2 * GROUP_WORDS as u64)
    }

    pub fn words(&self) -> &[u64] {
        &self.words
    }

    pub fn count(&self) -> u32 {
        self.ranks.last().copied().unwrap_or(0)
    }

    /// How many members come before a member.
    #[inline]
    pub fn rank(&self, slot: u32) -> u32 {
        let (word, group) = (slot as usize / 64, slot as usize / 64 / GROUP_WORDS);
        let below = self.words[word] & ((1 << (slot % 64)) - 1);
        self.ranks[group] + ones(&self.words[group * GROUP_WORDS..word]) + below.count_ones()
    }

    /// The member that has this many before it.
    #[inline]
    pub fn select(&self, rank: u32) -> u32 {
        let group = self.ranks.partition_point(|&before| before <= rank) - 1;
        let (mut at, mut left) = (group * GROUP_WORDS, rank - self.ranks[group]);
        while let Some(fewer) = left.checked_sub(self.words[at].count_ones()) {
            (at, left) = (at + 1, fewer);
        }
        let word = (0..left).fold(self.words[at], |word, _| word & (word - 1));
        64 * at as u32 + word.trailing_zeros()
    }

    /// The members in order, after the first `rank`.
    pub fn members_from(&self, rank: u32) -> impl Iterator<Item = u32> {
        let group = self.ranks.partition_point(|&before| before <= rank).saturating_sub(1);
        let words = self.words.iter().enumerate().skip(group * GROUP_WORDS);
        let all = words.flat_map(|(at, &word)| bits(word).map(move |bit| 64 * at as u32 + bit));
        all.skip(self.ranks.get(group).map_or(0, |before| rank - before) as usize)
    }

    /// Whether its words still have the checksum of their file, and its counts are right.
    pub fn is_intact(&self) -> bool {
        xxh3_64(self.words.as_bytes()) == self.checksum && ranks(&self.words) == self.ranks
    }
}

pub(super) struct BitmapWriter {
    file: FileWriter,
    /// The number of the first word that has not been written, and its bits so far.
    word: (u32, u64),
}

impl BitmapWriter {
    pub fn new(file: FileWriter) -> Self {
        Self { file, word: (0, 0) }
    }

    /// Adds a member that is no less than the last, and returns whether it is new.
    pub fn push(&mut self, member: u32) -> Result<bool, StoreError> {
        while self.word.0 < member / 64 {
            self.file.write(&self.word.1.to_le_bytes())?;
            self.word = (self.word.0 + 1, 0);
        }
        let from_here = self.word.1 >> (member % 64);
        assert!(self.word.0 == member / 64 && from_here <= 1);
        self.word.1 |= 1 << (member % 64);
        Ok(from_here == 0)
    }

    pub fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        self.file.write(&self.word.1.to_le_bytes())?;
        self.file.finish(files)
    }
}

fn ones(words: &[u64]) -> u32 {
    words.iter().map(|word| word.count_ones()).sum()
}

fn ranks(words: &[u64]) -> Vec<u32> {
    let after = words.chunks(GROUP_WORDS).scan(0, |count, group| {
        *count += ones(group);
        Some(*count)
    });
    [0].into_iter().chain(after).collect()
}

/// The positions of the bits that are set, from the lowest.
pub(super) fn bits(word: u64) -> impl Iterator<Item = u32> {
    let rest = |word: &u64| Some(word & (word - 1)).filter(|&rest| rest != 0);
    std::iter::successors((word != 0).then_some(word), rest).map(u64::trailing_zeros)
}

/// Exchanges the rows and the columns of a square of bits.
pub(super) fn transpose(square: &mut [u64; 64]) {
    let mut mask = u64::MAX;
    for width in [32, 16, 8, 4, 2, 1] {
        mask ^= mask << width;
        for row in (0..64).filter(|row| row & width == 0) {
            let swapped = (square[row] >> width ^ square[row + width]) & mask;
            square[row] ^= swapped << width;
            square[row + width] ^= swapped;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    #[test]
    fn ranks_members_and_transposition_agree_with_single_bits() {
        let word = |at: u64| if (8..30).contains(&at) { 0 } else { mix(at) & mix(!at) };
        let words: [u64; 64] = std::array::from_fn(|at| word(at as u64));
        let has = |slot: &u32| words[*slot as usize / 64] >> (slot % 64) & 1 == 1;
        let bitmap = Bitmap { ranks: ranks(&words), words: words.into(), checksum: 0 };
        let members = Vec::from_iter((0..4096).filter(has));
        for (rank, &slot) in (0..).zip(&members) {
            assert_eq!((bitmap.rank(slot), bitmap.select(rank)), (rank, slot));
            assert!(bitmap.members_from(rank).eq(members[rank as usize..].iter().copied()));
        }
        assert_eq!(bitmap.members_from(bitmap.count()).next(), None);
        let mut square = words;
        transpose(&mut square);
        assert!((0..4096).all(|at| has(&at) == (square[at as usize % 64] >> (at / 64) & 1 == 1)));
    }
}
