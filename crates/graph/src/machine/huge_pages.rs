//! Decides which mappings of a growing table get huge pages.
//!
//! The first byte that is written to a huge page takes all of it, so each such table holds up to one that no price
//! counts. A server has several tables for every stripe and every group of features, and one small write can touch
//! them all. So a mapping gets huge pages only if the table is large enough for one more not to matter, or if it is
//! among the few that the process can afford.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use memmap2::MmapMut;

use super::HUGE_PAGE_BYTES;

/// A mapping of this size follows as much that is full.
const LARGE_BYTES: usize = 16 * HUGE_PAGE_BYTES;
/// The partly filled pages of smaller tables take at most the process's memory divided by this.
const SHARE: u64 = 64;

/// Every machine's ordinary page size divides this.
pub(super) const LARGEST_PAGE_BYTES: usize = 64 << 10;

static PERMITS: AtomicU64 = AtomicU64::new(0);

/// One table's right to huge pages, which it asks for when it first could fill one.
#[derive(Default)]
pub(super) struct HugePages {
    has_permit: OnceLock<bool>,
}

impl HugePages {
    /// The unit in which one of the table's mappings, of this length, can be given back to the kernel.
    pub fn grain(&self, length: usize) -> usize {
        let is_huge = length >= LARGE_BYTES
            || (length >= HUGE_PAGE_BYTES && self.has_permit.get() == Some(&true));
        if is_huge { HUGE_PAGE_BYTES } else { LARGEST_PAGE_BYTES }
    }

    /// Tells the kernel which pages to use for the table's next mapping.
    pub fn advise(&self, mapping: &MmapMut) {
        let ask = || {
            let most = shoal_memory::memory_bytes() / SHARE / HUGE_PAGE_BYTES as u64;
            PERMITS.fetch_update(Relaxed, Relaxed, |held| (held < most).then_some(held + 1)).is_ok()
        };
        // The kernel joins small mappings that lie side by side, and would give them a huge page together.
        if (HUGE_PAGE_BYTES..LARGE_BYTES).contains(&mapping.len()) {
            self.has_permit.get_or_init(ask);
        }
        // This is only advice, and fails on a kernel that has no huge pages.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise(match self.grain(mapping.len()) == HUGE_PAGE_BYTES {
            true => memmap2::Advice::HugePage,
            false => memmap2::Advice::NoHugePage,
        });
    }
}

impl Drop for HugePages {
    fn drop(&mut self) {
        if self.has_permit.get() == Some(&true) {
            PERMITS.fetch_sub(1, Relaxed);
        }
    }
}
