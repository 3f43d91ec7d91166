//! The memory allocator, and when it gives freed memory back to the kernel.
//!
//! A server frees most of its buffers on another thread than the one that made them. glibc keeps such
//! memory for good, in a heap for each thread. jemalloc gives back what has been unused for ten seconds.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::CString;
use std::ptr::null_mut;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_memory::tally;
use tikv_jemallocator::Jemalloc;

/// The allocator that a program which runs a server should make its global one.
pub struct Allocator;

/// Makes an allocation of so many further `bytes`, unless the process has [limited](tally::limit) itself to less.
#[inline(always)]
fn counted(bytes: usize, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    if !tally::take(bytes) {
        return null_mut();
    }
    let start = allocate();
    if start.is_null() {
        tally::give_back(bytes);
    }
    start
}

// SAFETY: jemalloc does the work, and each caller's promise is passed on to it. Counting allocates nothing.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see above.
        counted(layout.size(), || unsafe { Jemalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see above.
        counted(layout.size(), || unsafe { Jemalloc.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn realloc(&self, start: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let more = size.saturating_sub(layout.size());
        // SAFETY: see above.
        let moved = counted(more, || unsafe { Jemalloc.realloc(start, layout, size) });
        if !moved.is_null() {
            tally::give_back(layout.size().saturating_sub(size));
        }
        moved
    }

    #[inline]
    unsafe fn dealloc(&self, start: *mut u8, layout: Layout) {
        tally::give_back(layout.size());
        // SAFETY: see above.
        unsafe { Jemalloc.dealloc(start, layout) }
    }
}

const SOON_MS: isize = 200;
const LEAST_AT_ONCE: Duration = Duration::from_secs(1);

/// When [`release_freed`] was last called.
static LAST_NEEDED: Mutex<Option<Instant>> = Mutex::new(None);

/// Starts the threads that give unused memory back. Without them, the memory that a thread has freed
/// stays until that thread allocates again.
pub(crate) fn start_background_threads() {
    set("background_thread", true);
}

/// Gives freed memory back at once, now and until [`release_soon`] is called. It is for a process that is about to run
/// out of memory, since nearly every large buffer then interrupts all its cores. Returns false if that was so already.
pub(crate) fn release_freed() -> bool {
    *LAST_NEEDED.lock() = Some(Instant::now());
    set_decay(0)
}

/// Gives freed memory back unless it is used again within a moment. It is for a process that has filled its memory with
/// data that it can drop. It has no effect shortly after [`release_freed`].
pub(crate) fn release_soon() {
    let last = LAST_NEEDED.lock();
    if last.is_none_or(|last| last.elapsed() > LEAST_AT_ONCE) {
        set_decay(SOON_MS);
    }
}

/// Sets for how many milliseconds freed memory is kept, and returns whether that has changed.
fn set_decay(ms: isize) -> bool {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    // This setting applies to the arenas that jemalloc makes from now on. The loop below changes the
    // existing ones.
    if get::<isize>("arenas.dirty_decay_ms") == Some(ms) || !set("arenas.dirty_decay_ms", ms) {
        return false;
    }
    for arena in 0..get::<u32>("arenas.narenas").unwrap_or(0) {
        set(&format!("arena.{arena}.dirty_decay_ms"), ms);
    }
    true
}

/// Reads one of jemalloc's numeric settings.
fn get<T: zerocopy::FromBytes>(name: &str) -> Option<T> {
    let (name, mut value, mut size) = (CString::new(name).ok()?, T::new_zeroed(), size_of::<T>());
    let place = (&raw mut value).cast();
    // SAFETY: jemalloc writes at most `size` bytes, and any bytes are a valid `T`.
    let error =
        unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), place, &raw mut size, null_mut(), 0) };
    (error == 0).then_some(value)
}

/// Changes one of jemalloc's settings, and returns whether it could.
fn set<T: Copy>(name: &str, mut value: T) -> bool {
    let Ok(name) = CString::new(name) else { return false };
    let (place, size) = ((&raw mut value).cast(), size_of::<T>());
    // SAFETY: jemalloc reads `size` bytes, and refuses a size that is not the setting's. None of the
    // settings in this module is a pointer.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), place, size) == 0 }
}

/// What this process has in memory, and how much of that is not mapped files. Only Linux tells.
pub(crate) fn resident_bytes() -> Option<(u64, u64)> {
    resident_bytes_of("self")
}

/// The same for the process that has this name in `/proc`.
pub(crate) fn resident_bytes_of(process: &str) -> Option<(u64, u64)> {
    let counts = std::fs::read_to_string(format!("/proc/{process}/statm")).ok()?;
    let bytes = |pages: &str| Some(pages.parse::<u64>().ok()? * rustix::param::page_size() as u64);
    let mut sizes = counts.split(' ').skip(1).map(bytes);
    let (resident, mapped) = (sizes.next()??, sizes.next()??);
    Some((resident, resident.saturating_sub(mapped)))
}
