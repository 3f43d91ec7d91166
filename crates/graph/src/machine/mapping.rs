//! A file in memory, whose bytes are not to be trusted.
//!
//! A disk may rot, or someone may write to the file, while it is mapped. So bytes are only ever copied
//! out, and it is the copy that callers check and use.

use std::fs::File;
use std::io;

use memmap2::{MmapOptions, MmapRaw};

use super::registry::Registration;
use super::{LINE_BYTES, prefetch};

pub(crate) struct Mapping {
    /// First, so that it ends before the memory is unmapped.
    _registration: Registration,
    memory: MmapRaw,
}

impl Mapping {
    /// Maps the first `bytes` of a file, at least one.
    pub fn new(file: &File, bytes: usize) -> io::Result<Self> {
        let memory = MmapOptions::new().len(bytes).map_raw_read_only(file)?;
        // SAFETY: the memory is a read-only mapping that outlives the registration, and no reference
        // into it is ever made.
        let _registration = unsafe { Registration::new(memory.as_ptr(), bytes) }?;
        Ok(Self { _registration, memory })
    }

    /// Asks the kernel to gather the file's cached pages into huge ones, as it has already if the file
    /// was written a huge page at a time. Not every kernel can.
    pub fn gather(&self) {
        #[cfg(target_os = "linux")]
        {
            const MADV_COLLAPSE: libc::c_int = 25;
            // SAFETY: the range is this mapping, and the advice changes none of its bytes.
            unsafe { libc::madvise(self.memory.as_mut_ptr().cast(), self.len(), MADV_COLLAPSE) };
        }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.memory.len()
    }

    #[inline(always)]
    pub fn prefetch(&self, offset: usize) {
        prefetch(self.memory.as_ptr().wrapping_add(offset));
    }

    /// A copy of one line, unless it is past the end.
    #[inline(always)]
    pub fn line(&self, index: usize) -> Option<[u64; 8]> {
        (index < self.len() / LINE_BYTES).then(|| {
            let words = self.memory.as_ptr().cast::<u64>();
            // SAFETY: the line is inside the mapping, which is page-aligned. The reads are volatile so
            // that each word is read once: what is checked is what is used.
            std::array::from_fn(|word| unsafe { words.add(index * 8 + word).read_volatile() })
        })
    }

    /// Fills `copy` from `offset`, unless that passes the end.
    #[inline(always)]
    pub fn copy(&self, offset: usize, copy: &mut [u8]) -> Option<()> {
        (offset.checked_add(copy.len())? <= self.len()).then(|| {
            // SAFETY: the range is inside the mapping, which `copy` cannot overlap: it is read-only.
            unsafe {
                self.memory
                    .as_ptr()
                    .add(offset)
                    .copy_to_nonoverlapping(copy.as_mut_ptr(), copy.len())
            }
        })
    }
}
