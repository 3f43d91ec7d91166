//! An array of words with a checksum that every write keeps up to date.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::machine::Words;
use crate::mix;

/// One checksum covers this many words, so that checking them is quick.
pub(super) const BLOCK_WORDS: u64 = 1 << 12;

/// One thread at a time writes, and any number read.
///
/// A write takes the word that it finds out of the checksum, and puts the new one in. If the word that
/// it finds is damaged, the checksum therefore stays wrong, and no write can hide damage.
#[derive(Default)]
pub(super) struct CheckedWords {
    words: Words,
    checksums: Words,
    /// No word at this index or later has been written.
    end: AtomicU64,
    /// Nor has any before this one, with its bits inverted.
    start: AtomicU64,
}

/// What a word adds to its block's checksum. It is zero for a word that was never written.
#[inline(always)]
pub(super) fn digest(index: u64, word: u64) -> u64 {
    mix(word).wrapping_mul(2 * index + 1)
}

impl CheckedWords {
    /// The words, for reading only.
    #[inline(always)]
    pub fn read(&self) -> &Words {
        &self.words
    }

    #[inline(always)]
    pub fn set(&self, index: u64, word: u64) {
        let (old, block) = (self.words.get(index), index / BLOCK_WORDS);
        let change = digest(index, word).wrapping_sub(digest(index, old));
        self.words.set(index, word);
        self.checksums.set(block, self.checksums.get(block).wrapping_add(change));
        if index >= self.end.load(Relaxed) {
            self.end.store(index + 1, Relaxed);
        }
        if !index > self.start.load(Relaxed) {
            self.start.store(!index, Relaxed);
        }
    }

    fn written(&self) -> Range<u64> {
        let end = self.end.load(Relaxed);
        end.min(!self.start.load(Relaxed))..end
    }

    /// The memory that it takes, at most.
    pub fn bytes(&self) -> u64 {
        let Range { start, end } = self.written();
        (end - start) * 8
    }

    /// The blocks that have some of these words, and may have been written to.
    pub fn blocks(&self, words: Range<u64>) -> Range<u64> {
        let Range { start, end } = self.written();
        start.max(words.start) / BLOCK_WORDS..end.min(words.end).div_ceil(BLOCK_WORDS)
    }

    /// Whether a block holds what was written to it. While it is being written to, it may seem not to.
    pub fn is_intact(&self, block: u64) -> bool {
        let first = block * BLOCK_WORDS;
        let digests = (first..first + BLOCK_WORDS).map(|it| digest(it, self.words.get(it)));
        digests.fold(0, u64::wrapping_add) == self.checksums.get(block)
    }
}
