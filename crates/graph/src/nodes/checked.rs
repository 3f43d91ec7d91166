//! An array of words with a checksum that every write keeps up to date.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;

use super::paged::PagedWords;
use crate::disk::scratch::Scratch;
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
    pub words: PagedWords,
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

/// Each block lies within one [run](Words::RUN_WORDS).
#[inline(always)]
fn block_of(index: u64) -> u64 {
    (index + Words::MISSING_WORDS) / BLOCK_WORDS
}

impl CheckedWords {
    #[inline(always)]
    pub fn get(&self, index: u64) -> u64 {
        self.words.get(index)
    }

    #[inline(always)]
    pub fn prefetch(&self, index: u64) {
        self.words.resident().prefetch(index);
    }

    #[inline(always)]
    pub fn set(&self, index: u64, word: u64) {
        let (old, block) = (self.words.replace(index, word), block_of(index));
        let change = digest(index, word).wrapping_sub(digest(index, old));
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

    /// The memory that it takes at most, with none of it on the disk.
    pub fn bytes(&self) -> u64 {
        let Range { start, end } = self.written();
        (end - start) * 8
    }

    /// The blocks that have some of these words, and may have been written to.
    pub fn blocks(&self, words: Range<u64>) -> Range<u64> {
        let Range { start, end } = self.written();
        let (start, end) = (start.max(words.start), end.min(words.end));
        if start < end { block_of(start)..block_of(end - 1) + 1 } else { 0..0 }
    }

    /// Whether a block holds what was written to it, or is on the disk. While it is being written to or moved there,
    /// it may seem not to.
    pub fn is_intact(&self, block: u64) -> bool {
        let [first, end] =
            [block, block + 1].map(|it| (it * BLOCK_WORDS).saturating_sub(Words::MISSING_WORDS));
        let digests = (first..end).map(|it| digest(it, self.words.resident().get(it)));
        self.words.is_out(first) || digests.fold(0, u64::wrapping_add) == self.checksums.get(block)
    }

    /// The runs that may be [moved out](PagedWords::move_out), and whose last words have been written.
    pub fn leaving_runs(&self) -> impl Iterator<Item = u64> {
        let Range { start, end } = self.written();
        (Words::run_of(start) + 1..Words::run_of(end)).filter(|&run| self.words.may_leave(run))
    }

    /// Moves one of those out, unless it is damaged. All who write hold the lock `writer`.
    pub fn move_out<T>(&self, run: u64, to: &Arc<Scratch>, writer: &Mutex<T>) -> u64 {
        self.words.move_out(run, to, |leave| {
            let _writer = writer.lock();
            if self.blocks(Words::words_of(run)).all(|block| self.is_intact(block)) {
                leave();
            }
        })
    }
}
