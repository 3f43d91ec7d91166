//! An array of atomic words that grows without moving, so that nobody waits while it does.
//!
//! It is a few anonymous mappings, each twice the size of the last, made when first written. A word
//! that was never written reads as zero and takes no memory.

use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicPtr, AtomicU64};

use memmap2::{MmapMut, MmapRaw, UncheckedAdvice};
use parking_lot::Mutex;

use super::huge_pages::{HugePages, LARGEST_PAGE_BYTES};
use super::{HUGE_PAGE_BYTES, prefetch};

/// The first mapping holds this many words. It is small, since a server may have many thousands of tables, and
/// `ulimit -d` and `-v` count all that is mapped.
const FIRST_WORDS: u64 = 1 << 11;
const SMALLEST_PAGE_WORDS: usize = 512;

/// One thread writes and any number read. Whoever reads a word also sees all that was written before it.
pub(crate) struct Words {
    /// Element `k` is null, or the start of a mapping of `2^k` words. The word at an index is in the
    /// mapping given by the highest set bit of `index + FIRST_WORDS`.
    starts: [AtomicPtr<AtomicU64>; 64],
    mappings: Mutex<Vec<MmapRaw>>,
    huge_pages: HugePages,
}

impl Default for Words {
    fn default() -> Self {
        Self {
            starts: [const { AtomicPtr::new(std::ptr::null_mut()) }; 64],
            mappings: Mutex::default(),
            huge_pages: HugePages::default(),
        }
    }
}

impl Words {
    /// A *run* has this many words. Each but the first is whole pages of one mapping.
    pub const RUN_WORDS: u64 = LARGEST_PAGE_BYTES as u64 / 8;
    /// The first run lacks this many.
    pub const MISSING_WORDS: u64 = FIRST_WORDS;

    #[inline(always)]
    pub fn run_of(index: u64) -> u64 {
        (index + FIRST_WORDS) / Self::RUN_WORDS
    }

    pub fn words_of(run: u64) -> Range<u64> {
        (run * Self::RUN_WORDS).saturating_sub(FIRST_WORDS)
            ..(run + 1) * Self::RUN_WORDS - FIRST_WORDS
    }

    /// [Gives back](Words::give_back) a run, and keeps the kernel from filling it again to make a huge page.
    pub fn release(&self, run: u64) {
        let words = Self::words_of(run);
        #[cfg(target_os = "linux")]
        if let (size, offset) = Self::place(words.start)
            && let Some(mapping) = self.mappings.lock().iter().find(|it| it.len() == 8 << size)
            && mapping.len() >= HUGE_PAGE_BYTES
        {
            let start = 8 * offset / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
            let _ = mapping.advise_range(memmap2::Advice::NoHugePage, start, HUGE_PAGE_BYTES);
        }
        self.give_back(words);
    }

    #[inline(always)]
    pub fn get(&self, index: u64) -> u64 {
        self.group(index).map_or(0, |[word]| word.load(Acquire))
    }

    #[inline(always)]
    pub fn set(&self, index: u64, value: u64) {
        let [word] = self.group(index).unwrap_or_else(|| self.grow(index));
        word.store(value, Release);
    }

    #[inline(always)]
    pub fn prefetch(&self, index: u64) {
        if let Some([word]) = self.group(index) {
            prefetch(word);
        }
    }

    /// The address of a word, or `None` if its mapping has not been made yet. This does not read it.
    #[inline(always)]
    pub fn word(&self, index: u64) -> Option<&AtomicU64> {
        self.group(index).map(|[word]| word)
    }

    /// Has the kernel supply the memory for the first `count` words now.
    pub fn reserve(&self, count: u64) {
        (0..count).step_by(SMALLEST_PAGE_WORDS).for_each(|index| self.set(index, self.get(index)));
    }

    /// Gives the kernel the memory of these words, which must not be written meanwhile. Afterwards each
    /// of them is zero or unchanged.
    pub fn give_back(&self, words: Range<u64>) {
        for mapping in self.mappings.lock().iter() {
            let count = mapping.len() as u64 / 8;
            let offset = |index: u64| 8 * (index.saturating_sub(count - FIRST_WORDS)).min(count);
            let start = (offset(words.start) as usize).next_multiple_of(LARGEST_PAGE_BYTES);
            let end = offset(words.end) as usize / LARGEST_PAGE_BYTES * LARGEST_PAGE_BYTES;
            if start < end {
                let (start, length) = (start, end - start);
                // SAFETY: the range is whole pages of the mapping, and stays mapped. It is only ever
                // reached through atomics, to which this is like storing zeros.
                let _ = unsafe {
                    mapping.unchecked_advise_range(UncheckedAdvice::DontNeed, start, length)
                };
            }
        }
    }

    /// The words from `group * N` to just before `(group + 1) * N`, unless their mapping has not been
    /// made yet.
    #[inline(always)]
    pub fn group<const N: usize>(&self, group: u64) -> Option<&[AtomicU64; N]> {
        const { assert!(FIRST_WORDS.is_multiple_of(N as u64)) };
        let (size, offset) = Self::place(group.wrapping_mul(N as u64));
        let start = self.starts[size].load(Acquire);
        // SAFETY: the offset is a multiple of `N` below the mapping's size, which is one too. The mapping
        // starts as zeros, lives as long as `self`, and is only ever reached through these atomics.
        (!start.is_null()).then(|| unsafe { &*start.add(offset).cast() })
    }

    /// A run of words, unless their mapping has not been made yet or they lie in more than one.
    #[inline(always)]
    pub fn run(&self, first: u64, count: usize) -> Option<&[AtomicU64]> {
        let (size, offset) = Self::place(first);
        let start = self.starts[size].load(Acquire);
        // SAFETY: as in `group`, and the run ends within the mapping.
        (!start.is_null() && count <= (1 << size) - offset)
            .then(|| unsafe { std::slice::from_raw_parts(start.add(offset), count) })
    }

    #[inline(always)]
    fn place(index: u64) -> (usize, usize) {
        let shifted = index.wrapping_add(FIRST_WORDS);
        let size = (shifted | FIRST_WORDS).ilog2();
        (size as usize, (shifted & ((1 << size) - 1)) as usize)
    }

    #[cold]
    fn grow(&self, index: u64) -> &[AtomicU64; 1] {
        let (size, _) = Self::place(index);
        let memory = MmapMut::map_anon((1_usize << size).saturating_mul(8));
        // The message must include the system's error, by which a server recognizes that it is out of
        // memory and stops at once.
        let memory = memory.unwrap_or_else(|error| panic!("a table cannot grow: {error}"));
        self.huge_pages.advise(&memory);
        let memory = MmapRaw::from(memory);
        self.starts[size].store(memory.as_mut_ptr().cast(), Release);
        self.mappings.lock().push(memory);
        self.group(index).expect("its mapping was just made")
    }
}
