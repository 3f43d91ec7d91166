//! A file in memory, whose bytes are not to be trusted.
//!
//! A disk may rot, or someone may write to the file, while it is mapped. So no reference into it is ever
//! made. Bytes are first copied out and then checked, never the other way round: damage that arrives
//! between the two steps can then only fail a good copy, not pass a bad one.

use std::fs::File;
use std::io;
use std::sync::atomic::{Ordering, fence};

use memmap2::{MmapOptions, MmapRaw};
use zerocopy::FromBytes;

use super::registry::Registration;
use super::{LINE_BYTES, crc, prefetch, read_ahead};

/// The default is an empty file.
#[derive(Default)]
pub(crate) struct Mapping {
    /// Copies of the memory's address and length, or zeros, so that reads need not ask if there is any.
    start: usize,
    bytes: usize,
    /// In this order, so that the registration ends first.
    _file: Option<(Registration, MmapRaw)>,
}

impl Mapping {
    /// Maps the first `bytes` of a file, at least one.
    pub fn new(file: &File, bytes: usize) -> io::Result<Self> {
        let memory = MmapOptions::new().len(bytes).map_raw_read_only(file)?;
        // SAFETY: the memory is a read-only mapping that outlives the registration, and no reference
        // into it is ever made.
        let registration = unsafe { Registration::new(memory.as_ptr(), bytes) }?;
        Ok(Self {
            start: memory.as_ptr().expose_provenance(),
            bytes,
            _file: Some((registration, memory)),
        })
    }

    /// Asks the kernel to gather the file's cached pages into huge ones, as it has already if the file
    /// was written a huge page at a time. Not every kernel can.
    pub fn gather(&self) {
        #[cfg(target_os = "linux")]
        {
            const MADV_COLLAPSE: libc::c_int = 25;
            // SAFETY: the range is this mapping, and the advice changes none of its bytes.
            unsafe { libc::madvise(self.address(0).cast_mut().cast(), self.bytes, MADV_COLLAPSE) };
        }
    }

    /// Tells the kernel that the pages read so far will not be wanted soon, so that they are the first
    /// that it takes back. They can still be read.
    pub fn release(&self) {
        // SAFETY: the range is this mapping, which is shared, so its bytes come back from the file.
        unsafe {
            libc::madvise(self.address(0).cast_mut().cast(), self.bytes, libc::MADV_DONTNEED)
        };
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.bytes
    }

    #[inline(always)]
    pub fn prefetch(&self, offset: usize) {
        read_ahead(self.address(offset), 1);
        prefetch(self.address(offset));
    }

    /// The value at `offset` in a line, if the line is there and ends in its CRC.
    #[inline(always)]
    pub fn checked<T: FromBytes>(&self, line: usize, offset: usize, seed: u32) -> Option<T> {
        if line >= self.bytes / LINE_BYTES || offset > LINE_BYTES - size_of::<T>() {
            return None;
        }
        let start = self.address(line * LINE_BYTES);
        // SAFETY: the value is inside the line, the line is inside the mapping, and any bytes are a `T`.
        let value = unsafe { start.add(offset).cast::<T>().read_unaligned() };
        fence(Ordering::Acquire);
        // SAFETY: the word is inside the line, and so the mapping, which is page-aligned.
        let word = |at: usize| unsafe { start.cast::<u64>().add(at % 8).read_volatile() };
        (crc::line(seed, word) == (word(7) >> 32) as u32).then_some(value)
    }

    #[inline(always)]
    fn address(&self, offset: usize) -> *const u8 {
        std::ptr::with_exposed_provenance(self.start.wrapping_add(offset))
    }
}
