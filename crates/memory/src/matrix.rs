//! Copying rows in memory that other processes may be touching.

use std::marker::PhantomData;
use std::ops::Range;

use crate::LaterRow;
use crate::copy::{self, CAN_STREAM, LINE_BYTES};

/// Only this much of a row is prefetched. The processor prefetches the rest by itself.
const PREFETCHED_BYTES: usize = 1024;
/// This much goes to the first level of cache. Prefetches to the second are more often dropped.
const NEAR_BYTES: usize = 256;
/// Streaming only the inner lines pays for rows of this width, in a matrix too large for a core's cache.
const LEAST_INNER_BYTES: usize = 256;
const LARGE_BYTES: usize = 1 << 20;

/// Which lines of a row are written past the processor's caches.
#[derive(Clone, Copy, PartialEq)]
enum Streamed {
    None,
    /// Those that it does not share with another row.
    Inner,
    All,
}

/// Rows of one width, end to end.
///
/// Another thread or process may write the same rows at the same time, so they are only ever copied, in
/// a way that allows for that. A row read during such a write may be torn, and the reader must check.
///
/// Rows are written past the processor's caches where their shape allows: a batch is far larger than
/// those, and this saves reading each line before it is overwritten. Others are sure to see them
/// only after [`Matrix::publish`], which dropping the matrix calls.
pub struct Matrix<'a> {
    start: *mut u8,
    rows: usize,
    row_bytes: usize,
    streamed: Streamed,
    memory: PhantomData<&'a [u8]>,
}

// SAFETY: rows are only ever copied, in a way that allows for other threads.
unsafe impl Sync for Matrix<'_> {}

impl<'a> Matrix<'a> {
    /// A matrix over memory that nothing else can touch.
    pub fn new(bytes: &'a mut [u8], row_bytes: usize) -> Self {
        // SAFETY: the borrow lasts as long as the matrix.
        unsafe { Self::from_raw(bytes.as_mut_ptr(), bytes.len(), row_bytes) }
    }

    /// # Safety
    /// The bytes must stay mapped for `'a`, and no reference may point into them meanwhile.
    pub(crate) unsafe fn from_raw(start: *mut u8, bytes: usize, row_bytes: usize) -> Self {
        let rows = bytes.checked_div(row_bytes).unwrap_or(usize::MAX);
        let streamed = match CAN_STREAM {
            true if (start.addr() | row_bytes).is_multiple_of(LINE_BYTES) => Streamed::All,
            true if row_bytes >= LEAST_INNER_BYTES && bytes >= LARGE_BYTES => Streamed::Inner,
            _ => Streamed::None,
        };
        Self { start, rows, row_bytes, streamed, memory: PhantomData }
    }

    /// How many rows fit.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Overwrites a row.
    #[inline(always)]
    pub fn put(&self, at: usize, row: &[u8]) {
        assert_eq!(row.len(), self.row_bytes);
        // SAFETY: `row` is a row long, and as a reference it lies outside this matrix.
        unsafe { self.copy(at, row.as_ptr()) }
    }

    /// Overwrites a row, and fetches a `later` one of the source meanwhile.
    #[inline(always)]
    pub fn put_before(&self, at: usize, row: &[u8], later: LaterRow) {
        if self.streamed != Streamed::All {
            later.fetch_all(row);
            return self.put(at, row);
        }
        assert_eq!(row.len(), self.row_bytes);
        let target = self.row(at);
        for (number, line) in row.as_chunks::<LINE_BYTES>().0.iter().enumerate() {
            later.fetch(&line[0]);
            // SAFETY: as in `copy`, for one line of the row.
            unsafe { copy::stream(line.as_ptr(), target.add(number * LINE_BYTES), LINE_BYTES) };
        }
    }

    /// Overwrites a row with one of another matrix.
    #[inline]
    pub fn put_from(&self, at: usize, source: &Matrix, from: usize) {
        assert_eq!(source.row_bytes, self.row_bytes);
        // SAFETY: `row` checks that a whole row is there.
        unsafe { self.copy(at, source.row(from)) }
    }

    /// Starts to bring a row into the processor's cache.
    #[inline]
    pub fn prefetch(&self, at: usize) {
        let lines = |bytes: Range<usize>| {
            let offsets = (bytes.start..bytes.end.min(self.row_bytes)).step_by(LINE_BYTES);
            offsets.map(|offset| self.row(at).wrapping_add(offset))
        };
        lines(0..NEAR_BYTES).for_each(|line| copy::prefetch(line));
        lines(NEAR_BYTES..PREFETCHED_BYTES).for_each(|line| copy::prefetch_far(line));
    }

    /// Starts to bring in what [`Matrix::put`] must read before it can write a row.
    #[inline(always)]
    pub fn prefetch_for_put(&self, at: usize) {
        match self.streamed {
            Streamed::None => self.prefetch(at),
            Streamed::Inner => {
                let ends = [self.row(at), self.row(at).wrapping_add(self.row_bytes)];
                let shared = ends.into_iter().filter(|it| !it.addr().is_multiple_of(LINE_BYTES));
                shared.for_each(|line| copy::prefetch(line));
            }
            Streamed::All => {}
        }
    }

    /// Makes every row that this thread has written visible before whatever it does next.
    #[inline]
    pub fn publish(&self) {
        copy::fence();
    }

    #[inline]
    fn row(&self, at: usize) -> *mut u8 {
        assert!(at < self.rows, "row {at} is outside a matrix of {}", self.rows);
        self.start.wrapping_add(at * self.row_bytes)
    }

    /// # Safety
    /// A row's worth of bytes must be readable at `source`.
    #[inline(always)]
    unsafe fn copy(&self, at: usize, source: *const u8) {
        let target = self.row(at);
        // SAFETY: source and target are each a row long, and `streamed` says which shape the target has.
        unsafe {
            match self.streamed {
                Streamed::All => copy::stream(source, target, self.row_bytes),
                Streamed::None => copy::copy(source, target, self.row_bytes),
                Streamed::Inner => stream_inner_lines(source, target, self.row_bytes),
            }
        }
    }
}

/// # Safety
/// As for [`copy::copy`], with at least a cache line of `bytes`.
#[inline(never)]
unsafe fn stream_inner_lines(source: *const u8, target: *mut u8, bytes: usize) {
    let head = target.addr().wrapping_neg() % LINE_BYTES;
    let end = bytes - (bytes - head) % LINE_BYTES;
    // SAFETY: the caller's promise. The target has whole cache lines from `head` to `end`, as `stream` requires.
    unsafe {
        copy::copy(source, target, head);
        copy::stream(source.add(head), target.add(head), end - head);
        copy::copy(source.add(end), target.add(end), bytes - end);
    }
}

impl Drop for Matrix<'_> {
    fn drop(&mut self) {
        self.publish();
    }
}
