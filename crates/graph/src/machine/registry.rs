//! Every file that the process has mapped, for two things that no one mapping can decide.
//!
//! **Surviving a lost page.** Reading a mapped page that the disk cannot deliver, or that was cut off
//! the file, raises SIGBUS, which would end a server and its healthy replicas with it. The handler here
//! puts zeros in place of that one file. Zeros fail every checksum, so the read reports damage.
//!
//! **What a fault fetches.** While all the files fit in memory, a fault should fetch and map a huge page.
//! When they do not, that would read megabytes from disk for one row, and evict as much. Then a fault
//! fetches one small page, and reads ask for the pages that they will need, so that the disk has
//! many to work on at once.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use libc::{c_int, c_void};
use parking_lot::Mutex;

use super::memory_bytes;

/// As many as Linux allows a process by default.
const MAX_MAPPINGS: usize = 1 << 16;

const UNIT_BYTES: usize = 4096;
const LENGTH_BITS: u32 = 28;

/// Each mapping's start and length in units, in one word so that the handler never sees half of a change.
static RANGES: [AtomicU64; MAX_MAPPINGS] = [const { AtomicU64::new(0) }; MAX_MAPPINGS];

/// The length of all mappings. Whoever changes `RANGES` holds it.
static MAPPED_BYTES: Mutex<u64> = Mutex::new(0);

/// Whether all mappings fit in memory. It changes with `MAPPED_BYTES`.
static FITS: AtomicBool = AtomicBool::new(true);

static PREVIOUS_HANDLER: OnceLock<libc::sigaction> = OnceLock::new();

/// A mapping's place in the registry.
pub(super) struct Registration(&'static AtomicU64);

impl Registration {
    /// # Safety
    ///
    /// The range must be a whole read-only mapping that outlives the result, and whose bytes may
    /// become zeros at any moment.
    pub unsafe fn new(start: *const u8, bytes: usize) -> io::Result<Self> {
        PREVIOUS_HANDLER.get_or_init(install_handler);
        let (first, units) =
            ((start as usize / UNIT_BYTES) as u64, bytes.div_ceil(UNIT_BYTES) as u64);
        let packs = first >> (64 - LENGTH_BITS) == 0 && units >> LENGTH_BITS == 0;
        let mut mapped = MAPPED_BYTES.lock();
        let Some(place) = RANGES.iter().find(|place| packs && place.load(Acquire) == 0) else {
            return Err(io::Error::other("too many files are mapped, or this one is over 1 TiB"));
        };
        place.store(first << LENGTH_BITS | units, Release);
        let total = *mapped + range_of(place).len() as u64;
        recount(&mut mapped, total);
        advise(range_of(place), total <= memory_bytes());
        Ok(Self(place))
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut mapped = MAPPED_BYTES.lock();
        let total = *mapped - range_of(self.0).len() as u64;
        self.0.store(0, Release);
        recount(&mut mapped, total);
    }
}

fn range_of(place: &AtomicU64) -> Range<usize> {
    let word = place.load(Acquire) as usize;
    let start = (word >> LENGTH_BITS) * UNIT_BYTES;
    start..start + (word & ((1 << LENGTH_BITS) - 1)) * UNIT_BYTES
}

/// Sets the total, and advises every mapping afresh if it has crossed the size of memory.
fn recount(mapped: &mut u64, total: u64) {
    let fits = total <= memory_bytes();
    *mapped = total;
    if fits != FITS.swap(fits, Relaxed) {
        RANGES
            .iter()
            .map(range_of)
            .filter(|range| !range.is_empty())
            .for_each(|range| advise(range, fits));
    }
}

fn advise(range: Range<usize>, fits: bool) {
    let advice = [
        if fits { libc::MADV_NORMAL } else { libc::MADV_RANDOM },
        #[cfg(target_os = "linux")]
        if fits { libc::MADV_HUGEPAGE } else { libc::MADV_NOHUGEPAGE },
    ];
    for advice in advice {
        // SAFETY: the range is a registered mapping, and the advice changes none of its bytes.
        unsafe { libc::madvise(range.start as *mut c_void, range.len(), advice) };
    }
}

/// Has the disk start on these bytes, unless all files fit in memory. The address need not be valid.
#[inline(always)]
pub(crate) fn read_ahead(address: *const u8, bytes: usize) {
    if !FITS.load(Relaxed) {
        ask_for_pages(
            address as usize / UNIT_BYTES..(address as usize + bytes).div_ceil(UNIT_BYTES),
        );
    }
}

#[cold]
#[inline(never)]
fn ask_for_pages(units: Range<usize>) {
    thread_local! {
        /// A node's entries are mostly in one page.
        static LAST: Cell<Range<usize>> = const { Cell::new(0..0) };
    }
    if LAST.replace(units.clone()) != units {
        let (start, bytes) = (units.start * UNIT_BYTES, units.len() * UNIT_BYTES);
        // SAFETY: this advice changes no byte, and is refused where nothing is mapped.
        unsafe { libc::madvise(start as *mut c_void, bytes, libc::MADV_WILLNEED) };
    }
}

fn install_handler() -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction`, and the handler has the signature that SA_SIGINFO asks for.
    unsafe {
        let (mut action, mut previous): (libc::sigaction, libc::sigaction) = std::mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, &mut previous);
        previous
    }
}

/// Takes no lock and allocates nothing. When it returns, the instruction that faulted runs again.
extern "C" fn on_bus_error(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`. A registered range that holds the address is mapped, as
    // this thread was reading it, and may be replaced by zeros by the terms of `Registration::new`.
    unsafe {
        let address = (*info).si_addr() as usize;
        if let Some(range) = RANGES.iter().map(range_of).find(|range| range.contains(&address)) {
            let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
            let start = range.start as *mut c_void;
            if libc::mmap(start, range.len(), libc::PROT_READ, flags, -1, 0) == start {
                return;
            }
        }
        // Not ours: when the fault comes again, it is handled as it would have been.
        let default = std::mem::zeroed();
        libc::sigaction(signal, PREVIOUS_HANDLER.get().unwrap_or(&default), std::ptr::null_mut());
    }
}
