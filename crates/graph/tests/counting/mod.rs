//! An allocator that counts what each thread takes.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

#[derive(Clone, Copy, Default)]
pub struct Bytes {
    pub allocated: i64,
    pub held: i64,
    pub peak: i64,
}

thread_local! {
    static BYTES: Cell<Bytes> = const { Cell::new(Bytes { allocated: 0, held: 0, peak: 0 }) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn count(change: i64) {
    let Bytes { allocated, held, peak } = BYTES.get();
    let (allocated, held) = (allocated + change.max(0), held + change);
    BYTES.set(Bytes { allocated, held, peak: peak.max(held) });
}

// SAFETY: the system's allocator does the work.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as i64);
        // SAFETY: the caller's promise.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        count(-(layout.size() as i64));
        // SAFETY: the caller's promise.
        unsafe { System.dealloc(start, layout) }
    }

    unsafe fn realloc(&self, start: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as i64 - layout.size() as i64);
        // SAFETY: the caller's promise.
        unsafe { System.realloc(start, layout, size) }
    }
}

/// What this thread's memory did during some work.
pub fn measure(work: impl FnOnce()) -> Bytes {
    BYTES.take();
    work();
    BYTES.get()
}
