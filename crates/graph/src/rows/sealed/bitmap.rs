//! A set of slots that can say how many of them come before any one. It takes 17 bits for 16 slots.

use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

/// The count of earlier members is stored for this many words together.
const GROUP_WORDS: usize = 8;

#[derive(Default)]
pub(in crate::rows) struct Bitmap {
    words: Vec<u64>,
    /// How many members come before each group of words. The last item counts all of them.
    ranks: Vec<u32>,
}

impl Bitmap {
    /// There must be fewer than 2^26 words.
    pub fn new(words: Vec<u64>) -> Self {
        Self { ranks: ranks(&words), words }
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

    /// The members in order, after the first `rank`.
    pub fn members_from(&self, rank: u32) -> impl Iterator<Item = u32> {
        let group = self.ranks.partition_point(|&before| before <= rank).saturating_sub(1);
        let words = self.words.iter().enumerate().skip(group * GROUP_WORDS);
        let all = words.flat_map(|(at, &word)| bits(word).map(move |bit| 64 * at as u32 + bit));
        all.skip(self.ranks.get(group).map_or(0, |before| rank - before) as usize)
    }

    /// Whether its words still have the checksum of their file, and its counts are right.
    pub fn is_intact(&self, checksum: u64) -> bool {
        xxh3_64(self.words.as_bytes()) == checksum && ranks(&self.words) == self.ranks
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
        let (bitmap, members) = (Bitmap::new(words.into()), Vec::from_iter((0..4096).filter(has)));
        for (rank, &slot) in (0..).zip(&members) {
            assert_eq!(bitmap.rank(slot), rank);
            assert!(bitmap.members_from(rank).eq(members[rank as usize..].iter().copied()));
        }
        assert_eq!(bitmap.members_from(bitmap.count()).next(), None);
        let mut square = words;
        transpose(&mut square);
        assert!((0..4096).all(|at| has(&at) == (square[at as usize % 64] >> (at / 64) & 1 == 1)));
    }
}
