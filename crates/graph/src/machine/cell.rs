//! A row's cell that has been found, and not yet read.
//!
//! Whether a cell is in a file or in memory is as good as random, so both kinds are read in one way,
//! with no branch.

use std::marker::PhantomData;

use super::{LINE_BYTES, crc, prefetch, read_ahead};

/// Of a wider cell only this much is prefetched: the processor sees the pattern and fetches the rest.
const PREFETCH_BYTES: usize = 1088;

/// No checksum has this seed, since all are odd.
const TRUSTED: u32 = 0;

/// Its length is a multiple of 16.
#[derive(Clone, Copy)]
pub(crate) struct Cell<'a> {
    address: *const u8,
    bytes: u32,
    seed: u32,
    memory: PhantomData<&'a [u8]>,
}

// SAFETY: it stands for a shared borrow of plain bytes.
unsafe impl Send for Cell<'_> {}
// SAFETY: as above.
unsafe impl Sync for Cell<'_> {}

impl<'a> Cell<'a> {
    /// One that has never been on a disk, and needs no checksum.
    #[inline(always)]
    pub fn trusted(cell: &'a [u8]) -> Self {
        // SAFETY: the borrow lasts for `'a`.
        unsafe { Self::new(cell.as_ptr(), cell.len(), TRUSTED) }
    }

    /// One that fails its check, as zeros always do.
    #[inline(always)]
    pub(super) fn missing() -> Self {
        Self { seed: 1, ..Self::trusted(&[0; 16]) }
    }

    /// # Safety
    /// So many bytes at `address` must stay readable for `'a`.
    #[inline(always)]
    pub(super) unsafe fn new(address: *const u8, bytes: usize, seed: u32) -> Self {
        Self { address, bytes: bytes as u32, seed, memory: PhantomData }
    }

    /// Starts to fetch the first line, and so the page's entry in the TLB.
    #[inline(always)]
    pub fn prefetch_start(self) {
        prefetch(self.address);
    }

    /// Starts to fetch every line, wherever in one the cell starts.
    #[inline(always)]
    pub fn prefetch(self) {
        read_ahead(self.address, self.bytes as usize);
        let (mut offset, last) = (0, (self.bytes as usize).min(PREFETCH_BYTES) - 16);
        while offset < last {
            prefetch(self.address.wrapping_add(offset));
            offset += LINE_BYTES;
        }
        prefetch(self.address.wrapping_add(last));
    }

    /// Appends the cell, and says whether that copy is intact.
    #[inline(always)]
    #[must_use]
    pub fn append(self, out: &mut Vec<u8>) -> bool {
        let (length, bytes) = (out.len(), self.bytes as usize);
        out.reserve(bytes);
        // SAFETY: the source is readable, and the copy fills the room that was just reserved.
        unsafe {
            self.address.copy_to_nonoverlapping(out.as_mut_ptr().add(length), bytes);
            out.set_len(length + bytes);
        }
        let copy = &out[length..];
        let matches = copy.last_chunk() == Some(&crc::cell(self.seed, copy).to_le_bytes());
        std::hint::select_unpredictable(self.seed == TRUSTED, true, matches)
    }
}
