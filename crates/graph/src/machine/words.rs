//! An array of atomic words that grows without moving, so that nobody waits while it does.
//!
//! It is a few anonymous mappings, each twice the size of the last, made when first written. A word
//! that was never written reads as zero and takes no memory.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use memmap2::{MmapMut, MmapRaw};

use super::{HUGE_PAGE_BYTES, prefetch};

/// The first mapping holds this many words: 1 MiB, on small pages, for small graphs.
const FIRST_WORDS: u64 = 1 << 17;

/// Enough for 2^37 words.
const MAPPINGS: usize = 20;

/// One thread writes and any number read. Whoever reads a word also sees all that was written before it.
#[derive(Default)]
pub(crate) struct Words {
    mappings: [OnceLock<MmapRaw>; MAPPINGS],
}

impl Words {
    #[inline(always)]
    pub fn get(&self, index: u64) -> u64 {
        self.find(index).map_or(0, |word| word.load(Acquire))
    }

    #[inline(always)]
    pub fn set(&self, index: u64, value: u64) {
        self.find(index).unwrap_or_else(|| self.grow(index)).store(value, Release);
    }

    #[inline(always)]
    pub fn prefetch(&self, index: u64) {
        if let Some(word) = self.find(index) {
            prefetch(word);
        }
    }

    /// `N` words that follow each other, from a multiple of `N`, which is a power of two up to 8.
    #[inline(always)]
    pub fn group<const N: usize>(&self, group: u64) -> Option<&[AtomicU64; N]> {
        let (mapping, offset) = Self::place(group * N as u64);
        self.words(mapping)?.get(offset..)?.first_chunk()
    }

    #[inline(always)]
    pub fn find(&self, index: u64) -> Option<&AtomicU64> {
        let (mapping, offset) = Self::place(index);
        self.words(mapping)?.get(offset)
    }

    #[inline(always)]
    fn place(index: u64) -> (usize, usize) {
        let shifted = index + FIRST_WORDS;
        let top = shifted.ilog2();
        ((top - FIRST_WORDS.ilog2()) as usize, (shifted ^ (1 << top)) as usize)
    }

    #[inline(always)]
    fn words(&self, mapping: usize) -> Option<&[AtomicU64]> {
        let mapping = self.mappings.get(mapping)?.get()?;
        // SAFETY: the mapping is page-aligned, starts as zeros, lives as long as `self`, and is only
        // ever reached through these atomics.
        Some(unsafe { std::slice::from_raw_parts(mapping.as_ptr().cast(), mapping.len() / 8) })
    }

    #[cold]
    fn grow(&self, index: u64) -> &AtomicU64 {
        let (mapping, _) = Self::place(index);
        self.mappings[mapping].get_or_init(|| {
            let bytes = (FIRST_WORDS as usize * 8) << mapping;
            let memory = MmapMut::map_anon(bytes).expect("out of memory");
            #[cfg(target_os = "linux")]
            if bytes >= HUGE_PAGE_BYTES {
                // Only advice: small pages are slower, and as right.
                let _ = memory.advise(memmap2::Advice::HugePage);
            }
            memory.into()
        });
        self.find(index).expect("its mapping was just made")
    }
}
