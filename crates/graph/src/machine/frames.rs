//! Memory for feature rows: equal pieces, called frames, in anonymous huge pages.
//!
//! A frame is filled once, by the thread that took it, and then only read until it is freed. So readers
//! borrow plain slices. This memory, the *arena*, grows by mappings that double in size, and never
//! moves a frame.

use std::collections::BTreeSet;
use std::hint::select_unpredictable;
use std::num::NonZeroU32;
use std::ptr::{NonNull, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Release};

use memmap2::{MmapOptions, MmapRaw, UncheckedAdvice};
use parking_lot::Mutex;

use super::HUGE_PAGE_BYTES;
use super::huge_pages::HugePages;

/// The first mapping is at most this large, since `ulimit -d` and `-v` count all that is mapped.
const FIRST_BYTES: usize = 16 << 10;

/// The number of a frame that has been filled, counted from one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Frame(pub NonZeroU32);

impl Frame {
    /// Every frame's number fits in this many bits.
    pub const BITS: u32 = 29;
    pub const MAX: u32 = (1 << Self::BITS) - 1;

    #[inline(always)]
    pub fn number(self) -> u32 {
        self.0.get()
    }
}

pub(crate) struct Frames {
    pub row_bytes: usize,
    /// How many frames the first mapping holds. It is a power of two.
    first: u64,
    /// The mapping at `k` holds `2^k` frames.
    mappings: [OnceLock<MmapRaw>; 32],
    /// Where each of those starts, which a reader can load without a branch.
    starts: [AtomicPtr<u8>; 32],
    huge_pages: HugePages,
    vacancies: Mutex<Vacancies>,
}

#[derive(Default)]
struct Vacancies {
    /// The greatest number in use.
    last: u32,
    /// The greatest number whose memory has been touched and not given back.
    touched: u32,
    /// The free numbers below `last`.
    free: BTreeSet<u32>,
}

/// A frame that one thread has taken, and must fill.
pub(crate) struct Vacant<'a> {
    frame: Frame,
    frames: &'a Frames,
}

impl Vacant<'_> {
    pub fn fill(self, row: &[u8]) -> Frame {
        assert_eq!(row.len(), self.frames.row_bytes);
        let start = self.frames.address(self.frame.number());
        // SAFETY: the frame is mapped and a row long. It was free, so nobody else has a reference to it.
        unsafe { start.copy_from_nonoverlapping(row.as_ptr(), row.len()) };
        self.frame
    }
}

impl Frames {
    pub fn new(row_bytes: usize) -> Self {
        let first = 1 << (FIRST_BYTES / row_bytes.max(1)).max(1).ilog2();
        let (mappings, starts, huge_pages, vacancies) = Default::default();
        Self { row_bytes, first, mappings, starts, huge_pages, vacancies }
    }

    /// Takes up to `count` frames, the lowest first, and none with a number over `limit`.
    pub fn take(&self, count: usize, limit: u32) -> Vec<Vacant<'_>> {
        let (mut vacancies, mut taken) = (self.vacancies.lock(), Vec::with_capacity(count));
        while taken.len() < count {
            let number = vacancies.free.first().copied().unwrap_or(vacancies.last + 1);
            if number > limit.min(Frame::MAX) {
                break;
            }
            if vacancies.free.pop_first().is_none() {
                (vacancies.last, vacancies.touched) = (number, vacancies.touched.max(number));
                let (size, _) = self.place(number);
                self.mappings[size].get_or_init(|| self.map(size));
            }
            let frame = Frame(NonZeroU32::new(number).expect("numbers start at one"));
            taken.push(Vacant { frame, frames: self });
        }
        taken
    }

    /// The row in a frame.
    ///
    /// # Safety
    /// The frame must be one of this arena's, and must not be freed while the slice is in use.
    #[inline(always)]
    pub unsafe fn get(&self, frame: Frame) -> &[u8] {
        // SAFETY: the frame is mapped, and is not written again until it has been freed.
        unsafe { std::slice::from_raw_parts(self.address(frame.number()), self.row_bytes) }
    }

    /// The row in a frame, if there is a frame. This does not branch on that.
    ///
    /// # Safety
    /// As for [`Frames::get`].
    #[inline(always)]
    pub unsafe fn get_if(&self, frame: Option<Frame>) -> Option<&[u8]> {
        let number = frame.map_or(0, Frame::number);
        let (size, offset) = self.place(number.max(1));
        let start = self.starts[size].load(Acquire);
        let is_there = (number > 0) & !start.is_null();
        let start = select_unpredictable(is_there, start.wrapping_add(offset), null_mut());
        let row = NonNull::new(std::ptr::slice_from_raw_parts_mut(start, self.row_bytes));
        // SAFETY: as in `get`.
        row.map(|row| unsafe { row.as_ref() })
    }

    /// Makes frames available again. Whole pages above the last one in use go back to the kernel.
    ///
    /// # Safety
    /// Each frame must be in use in this arena, and nobody may read it any more.
    pub unsafe fn free(&self, frames: &[Frame]) {
        let vacancies = &mut *self.vacancies.lock();
        vacancies.free.extend(frames.iter().map(|frame| frame.number()));
        while vacancies.free.last() == Some(&vacancies.last) {
            vacancies.free.pop_last();
            vacancies.last -= 1;
        }
        // No budget counts what is kept here, and a server has two arenas for each group of each replica.
        let (first_size, offset) = self.place(vacancies.last + 1);
        let grain = self.huge_pages.grain(self.mappings[first_size].get().map_or(0, MmapRaw::len));
        if (vacancies.touched - vacancies.last) as usize * self.row_bytes < 2 * grain {
            return;
        }
        for (size, mapping) in self.mappings.iter().enumerate().skip(first_size) {
            let start = if size == first_size { offset.next_multiple_of(grain) } else { 0 };
            if let Some(mapping) = mapping.get().filter(|mapping| start < mapping.len()) {
                let (advice, length) = (UncheckedAdvice::DontNeed, mapping.len() - start);
                // SAFETY: every frame in this range is free, and none can be taken while we hold the lock.
                let _ = unsafe { mapping.unchecked_advise_range(advice, start, length) };
            }
        }
        vacancies.touched = vacancies.last;
    }

    /// How many frames are in use.
    pub fn used(&self) -> u32 {
        let vacancies = self.vacancies.lock();
        vacancies.last - vacancies.free.len() as u32
    }

    /// The greatest number in use. The arena takes the memory of this many frames.
    pub fn last(&self) -> u32 {
        self.vacancies.lock().last
    }

    /// Which mapping holds a frame, and at what offset.
    #[inline(always)]
    fn place(&self, number: u32) -> (usize, usize) {
        let shifted = u64::from(number) - 1 + self.first;
        let size = (shifted | 1).ilog2();
        (size as usize % 32, (shifted - (1 << size)) as usize * self.row_bytes)
    }

    #[inline(always)]
    fn address(&self, number: u32) -> *mut u8 {
        let (size, offset) = self.place(number);
        let start = self.starts[size].load(Acquire);
        assert!(!start.is_null(), "the frame was taken");
        start.wrapping_add(offset)
    }

    #[cold]
    fn map(&self, size: usize) -> MmapRaw {
        let (mut bytes, mut options) = (self.row_bytes.max(1) << size, MmapOptions::new());
        // Small mappings have the flags of all other tables, so that the kernel can count neighboring ones as one.
        if bytes > HUGE_PAGE_BYTES / 2 {
            options.no_reserve_swap();
            // Linux aligns a mapping to huge pages only if its length is a multiple of them.
            bytes = bytes.next_multiple_of(HUGE_PAGE_BYTES);
        }
        let memory = options.len(bytes).map_anon();
        // The message must include the system's error, by which a server recognizes that it is out of
        // memory and stops at once.
        let memory = memory.unwrap_or_else(|error| panic!("cannot map memory for rows: {error}"));
        self.huge_pages.advise(&memory);
        let memory = MmapRaw::from(memory);
        self.starts[size].store(memory.as_mut_ptr(), Release);
        memory
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_small_arena_gives_its_free_frames_back() {
        let (frames, row) = (Frames::new(1024), [7; 1024]);
        let filled =
            Vec::from_iter(frames.take(3000, u32::MAX).into_iter().map(|it| it.fill(&row)));
        // SAFETY: they are in use, and no slice of them exists.
        unsafe { frames.free(&filled[100..]) };
        // SAFETY: a free frame stays mapped, and nothing writes to it. A page that was given back reads as zeros.
        let is_held = |frame: &Frame| unsafe { frames.get(*frame) } == row;
        assert!(filled[..100].iter().all(is_held));
        assert!(!filled[200..].iter().any(is_held));
    }
}
