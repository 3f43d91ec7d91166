//! Anonymous memory of a fixed size, on huge pages as far as it fills them.

use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::AtomicU64;

use memmap2::{MmapMut, MmapRaw};
use shoal_memory::tally::Mapped;

use super::HUGE_PAGE_BYTES;

/// A mapping wastes at most the process's memory divided by this. No price counts that, and a server has hundreds.
const SPARE_SHARE: u64 = 8192;

/// Bytes that begin as zeros.
pub(crate) struct Mapping {
    memory: MmapMut,
    len: usize,
    _counted: Mapped,
}

impl Mapping {
    /// Maps `len` bytes. The end gets a huge page too if it would fill at least half of one, and the process
    /// can spare the rest.
    pub fn new(len: usize) -> io::Result<Self> {
        let spare = (shoal_memory::memory_bytes() / SPARE_SHARE).min(HUGE_PAGE_BYTES as u64 / 2);
        Self::with_huge_pages(len, len + spare as usize)
    }

    /// Maps `len` bytes, with as many huge pages as fit in the first `filled`. The rest takes memory only as it is used.
    pub fn with_huge_pages(len: usize, filled: usize) -> io::Result<Self> {
        let _counted = Mapped::new(len.min(filled)).ok_or(io::ErrorKind::OutOfMemory)?;
        let huge_bytes = filled / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        if huge_bytes == 0 {
            return Ok(Self { memory: MmapMut::map_anon(len)?, len, _counted });
        }
        // Linux aligns a mapping to huge pages only if its length is a multiple of them.
        let memory = MmapMut::map_anon(len.next_multiple_of(HUGE_PAGE_BYTES))?;
        // This is only advice. If it fails, small pages still work but are slower.
        #[cfg(target_os = "linux")]
        let _ = memory.advise_range(memmap2::Advice::HugePage, 0, huge_bytes);
        Ok(Self { memory, len, _counted })
    }

    /// Keeps only the first `len` bytes.
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
    }
}

impl Deref for Mapping {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        &self.memory[..self.len]
    }
}

impl DerefMut for Mapping {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[..self.len]
    }
}

/// Words that any thread may change.
pub(crate) struct SharedWords {
    memory: MmapRaw,
    len: usize,
}

impl SharedWords {
    /// They begin as zeros.
    pub fn new(len: usize) -> io::Result<Self> {
        Ok(Self { memory: Mapping::new(len * size_of::<u64>())?.memory.into(), len })
    }
}

impl Deref for SharedWords {
    type Target = [AtomicU64];

    #[inline(always)]
    fn deref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is aligned to a page, has room for the words, lives as long as `self`, and is
        // only ever reached through these atomics.
        unsafe { std::slice::from_raw_parts(self.memory.as_ptr().cast(), self.len) }
    }
}
