//! Safe wrappers for prefetching, huge pages and direct I/O.
//!
//! A read is a few hundred thousand cache misses, so it is quick only if many are in flight at once
//! (prefetching), and few of them also miss the TLB (huge pages). All of the crate's `unsafe` is
//! here, except one call each in `rows::lease` and `rows::garbage`.
#![allow(unsafe_code)]

#[cfg(target_os = "linux")]
pub(crate) mod direct;
mod frames;
mod mapping;
mod words;

pub(crate) use frames::{Frame, Frames, Vacant};
pub(crate) use mapping::{Mapping, SharedWords};
pub use shoal_memory::Memory;
pub(crate) use shoal_memory::{Prefetcher, Subset, prefetch_all};
pub(crate) use words::Words;

/// The unit in which memory is fetched.
pub(crate) const LINE_BYTES: usize = 64;

/// The size of a huge page.
pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Starts to fetch the line at `address`, which need not be valid.
#[inline(always)]
pub(crate) fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is a hint. It never faults, and every x86-64 has the instruction.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: as above.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    let _ = address;
}
