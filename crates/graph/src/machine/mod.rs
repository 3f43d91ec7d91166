//! Safe wrappers for prefetching, huge pages and direct I/O.
//!
//! A read is a few hundred thousand cache misses, so it is quick only if many are in flight at once
//! (prefetching), and few of them also miss the TLB (huge pages). All of the crate's `unsafe` is
//! here, except one call each in `rows::lease` and `rows::garbage`.
#![allow(unsafe_code)]

#[cfg(target_os = "linux")]
pub(crate) mod direct;
mod frames;
mod huge_pages;
mod mapping;
mod words;
mod zeros;

pub(crate) use frames::{Frame, Frames, Vacant};
pub(crate) use mapping::{Mapping, SharedWords};
pub use shoal_memory::Memory;
pub(crate) use shoal_memory::{
    HUGE_PAGE_BYTES, LaterRow, Prefetcher, Subset, fetch_each, prefetch, prefetch_all,
};
pub(crate) use words::Words;
pub(crate) use zeros::Zeros;

/// The unit in which memory is fetched.
pub(crate) const LINE_BYTES: usize = 64;
