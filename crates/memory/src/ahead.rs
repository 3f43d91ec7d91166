//! Prefetching for loops over arrays that are not in the CPU cache.
//!
//! A batch's rows evict everything else from that cache, and with every core busy the processor
//! does little prefetching of its own. A plain loop over an array then waits 50 ns for each line.

use prefetch_index::prefetch_index;

/// How far ahead to prefetch. It is enough for a loop that does almost nothing with each item.
const AHEAD_BYTES: usize = 1024;

/// Starts to fetch what comes some way after `items[at]`. It need not be within the slice.
#[inline(always)]
pub fn fetch_ahead<T>(items: &[T], at: usize) {
    prefetch_index(items, at + AHEAD_BYTES / size_of::<T>());
}

/// The items, each fetched before it is wanted.
#[inline(always)]
pub fn fetched_ahead<T: Copy>(items: &[T]) -> impl ExactSizeIterator<Item = T> {
    items.iter().enumerate().map(|(at, &item)| {
        fetch_ahead(items, at);
        item
    })
}
