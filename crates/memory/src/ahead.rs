//! Prefetching for loops over arrays that are not in the CPU cache.
//!
//! A batch's rows evict everything else from that cache, and with every core busy the processor
//! does little prefetching of its own. A plain loop over an array then waits 50 ns for each line.

use prefetch_index::prefetch_index;

use crate::copy::{LINE_BYTES, prefetch_far};

/// How far ahead to prefetch. It is enough for a loop that does almost nothing with each item.
const AHEAD_BYTES: usize = 1024;

/// Starts to fetch what comes some way after `items[at]`. It need not be within the slice.
#[inline(always)]
pub fn fetch_ahead<T>(items: &[T], at: usize) {
    prefetch_index(items, at + AHEAD_BYTES / size_of::<T>());
}

/// Starts to fetch a short slice, or the beginning of a long one.
#[inline(always)]
pub fn fetch_all<T>(items: &[T]) {
    let count = items.len().min(4 * AHEAD_BYTES / size_of::<T>());
    (0..count)
        .step_by(LINE_BYTES.div_ceil(size_of::<T>()))
        .for_each(|at| prefetch_index(items, at));
}

/// Starts to fetch as much again as a short slice has, from some way after it. It is for one of several loops that take
/// turns, each of which goes on where it left off.
#[inline(always)]
pub fn fetch_following<T>(items: &[T]) {
    let (bytes, start) = (size_of_val(items).min(4 * AHEAD_BYTES), items.as_ptr().cast::<u8>());
    for at in (0..bytes).step_by(LINE_BYTES) {
        crate::copy::prefetch(start.wrapping_add(bytes.max(AHEAD_BYTES / 2) + at));
    }
}

/// The items, each fetched before it is wanted.
#[inline(always)]
pub fn fetched_ahead<T: Copy>(items: &[T]) -> impl ExactSizeIterator<Item = T> {
    items.iter().enumerate().map(|(at, &item)| {
        fetch_ahead(items, at);
        item
    })
}

/// How far a row that will be read soon lies from the one being read.
///
/// A core can wait for only a few cache lines at a time. If a loop prefetches a whole row at once it stalls, and memory then
/// idles while the loop works. So each line of the later row is fetched as the same line of the present one is read.
#[derive(Clone, Copy, Default)]
pub struct LaterRow(usize);

impl LaterRow {
    /// The distance from `row` to `later`. By default there is none.
    #[inline(always)]
    pub fn new(row: &[u8], later: &[u8]) -> Self {
        Self(later.as_ptr().addr().wrapping_sub(row.as_ptr().addr()))
    }

    /// Starts to fetch the later row's line that matches this byte of the present row.
    #[inline(always)]
    pub fn fetch(self, present: &u8) {
        prefetch_far(std::ptr::from_ref(present).wrapping_add(self.0));
    }

    /// The same for a part of the present row.
    #[inline(always)]
    pub fn fetch_all(self, present: &[u8]) {
        present.iter().step_by(LINE_BYTES).for_each(|byte| self.fetch(byte));
    }

    /// Appends the present row to `out`, and fetches the later one meanwhile.
    #[inline(always)]
    pub fn append(self, row: &[u8], out: &mut Vec<u8>) {
        out.reserve(row.len());
        let (lines, rest) = row.as_chunks::<LINE_BYTES>();
        let (room, _) = out.spare_capacity_mut().as_chunks_mut::<LINE_BYTES>();
        for (line, room) in lines.iter().zip(room) {
            self.fetch(&line[0]);
            // SAFETY: `room` is as long as a line.
            unsafe { room.as_mut_ptr().cast::<[u8; LINE_BYTES]>().write(*line) };
        }
        // SAFETY: There was room for every line, so each has been written.
        unsafe { out.set_len(out.len() + size_of_val(lines)) };
        if !rest.is_empty() {
            self.fetch_all(rest);
            out.extend_from_slice(rest);
        }
    }
}
