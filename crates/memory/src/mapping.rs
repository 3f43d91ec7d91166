//! A memory mapping that is aligned to huge pages.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

/// Mappings start on a multiple of this, and are a multiple of it long.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The advice that moves a range to huge pages at once. Linux has it from 6.1 on, but not every libc
/// names it.
const MADV_COLLAPSE: libc::c_int = 25;
/// Memory is moved to huge pages in pieces of this size. They are large, since each call waits for every
/// core and for other processes' calls.
const COLLAPSED_BYTES: usize = 16 * HUGE_PAGE_BYTES;
const READ_WRITE: libc::c_int = libc::PROT_READ | libc::PROT_WRITE;

/// Always readable and writable, and unmapped on drop.
pub struct Mapping {
    start: *mut u8,
    len: usize,
}

// SAFETY: a mapping belongs to no thread, and gives out only raw pointers.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// At least `bytes` of private zeros, which cost nothing until they are touched.
    pub fn anonymous(bytes: usize) -> io::Result<Self> {
        let len = bytes.max(1).checked_next_multiple_of(HUGE_PAGE_BYTES);
        let len = len.filter(|&len| len < 1 << 46).ok_or(io::ErrorKind::OutOfMemory)?;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: the system chooses addresses that nothing uses. What is trimmed from either end
        // lies within them, and advice changes no contents.
        unsafe {
            let wide =
                libc::mmap(std::ptr::null_mut(), len + HUGE_PAGE_BYTES, READ_WRITE, flags, -1, 0);
            if wide == libc::MAP_FAILED {
                return Err(io::Error::last_os_error());
            }
            let skipped = wide.addr().next_multiple_of(HUGE_PAGE_BYTES) - wide.addr();
            let start = wide.byte_add(skipped);
            if skipped > 0 {
                libc::munmap(wide, skipped);
            }
            libc::munmap(start.byte_add(len), HUGE_PAGE_BYTES - skipped);
            libc::madvise(start, len, libc::MADV_HUGEPAGE);
            Ok(Self { start: start.cast(), len })
        }
    }

    /// Puts a file in place of what was mapped, in one step. `flags` says shared or private.
    ///
    /// # Safety
    /// The file must be as long as the mapping for ever, and hold the same bytes wherever a
    /// reference points.
    pub unsafe fn replace(&self, file: BorrowedFd, flags: libc::c_int) -> io::Result<()> {
        let flags = flags | libc::MAP_FIXED | libc::MAP_NORESERVE;
        // SAFETY: the range is this mapping's own; the rest is the caller's promise.
        match unsafe {
            libc::mmap(self.start.cast(), self.len, READ_WRITE, flags, file.as_raw_fd(), 0)
        } {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }

    /// Asks the kernel to move shared memory to huge pages, which it does not get by default. Every
    /// process that maps it benefits. If the kernel declines, the memory still works but is slower.
    /// That takes about half a second for each gigabyte, so it goes on only while `has_time`.
    pub fn collapse(&self, mut has_time: impl FnMut() -> bool) {
        for first in (0..self.len).step_by(COLLAPSED_BYTES).take_while(|_| has_time()) {
            let bytes = COLLAPSED_BYTES.min(self.len - first);
            // SAFETY: the pages are within the mapping, and neither call changes their contents.
            unsafe {
                // Each huge page's range must have at least one small page in memory before it can be
                // collapsed.
                for at in (first..first + bytes).step_by(HUGE_PAGE_BYTES) {
                    libc::madvise(self.start.add(at).cast(), 1, libc::MADV_POPULATE_READ);
                }
                libc::madvise(self.start.add(first).cast(), bytes, MADV_COLLAPSE);
            }
        }
    }

    pub fn start(&self) -> *mut u8 {
        self.start
    }

    pub fn len(&self) -> usize {
        self.len
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the range is this mapping's own, and every borrow of it has ended.
        unsafe { libc::munmap(self.start.cast(), self.len) };
    }
}
