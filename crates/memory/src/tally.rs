//! Counts the memory that each thread allocates, once a process has [asked for that](start).
//!
//! The process's allocator and whatever maps memory by itself tell it of each change. Tests then [`measure`] a piece
//! of work, and a worker [limits](limit) itself.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};

/// A thread adds its changes to the process's sum once they come to this much.
const BATCH_BYTES: i64 = 64 << 10;

static IS_ON: AtomicBool = AtomicBool::new(false);
/// About what the process has taken since it began to count, and the most that it may.
static ALL_BYTES: AtomicI64 = AtomicI64::new(0);
static MOST_BYTES: AtomicI64 = AtomicI64::new(i64::MAX);

/// What a thread has allocated less what it has freed, the peak of that, and how much of it is in [`ALL_BYTES`].
#[derive(Clone, Copy)]
struct Own {
    held: i64,
    peak: i64,
    added: i64,
}

thread_local! {
    static OWN: Cell<Own> = const { Cell::new(Own { held: 0, peak: 0, added: 0 }) };
}

/// Begins to count.
pub fn start() {
    IS_ON.store(true, Relaxed);
}

/// Has [`take`] refuse whatever would bring the process to so many further `bytes`.
pub fn limit(bytes: u64) {
    MOST_BYTES.store(ALL_BYTES.load(Relaxed).saturating_add_unsigned(bytes), Relaxed);
    start();
}

/// Counts an allocation, unless that would pass the [`limit`]. Returns whether it may be made.
#[inline(always)]
pub fn take(bytes: usize) -> bool {
    !IS_ON.load(Relaxed) || take_counted(bytes as i64)
}

/// Counts memory that has been freed.
#[inline(always)]
pub fn give_back(bytes: usize) {
    if IS_ON.load(Relaxed) {
        count(-(bytes as i64));
    }
}

#[cold]
fn take_counted(bytes: i64) -> bool {
    let fits = ALL_BYTES.load(Relaxed).saturating_add(bytes) <= MOST_BYTES.load(Relaxed);
    fits.then(|| count(bytes)).is_some()
}

#[cold]
fn count(change: i64) {
    let mut own = OWN.get();
    own.held += change;
    own.peak = own.peak.max(own.held);
    if (own.held - own.added).abs() >= BATCH_BYTES {
        ALL_BYTES.fetch_add(own.held - std::mem::replace(&mut own.added, own.held), Relaxed);
    }
    OWN.set(own);
}

/// Does some work, and returns the most that this thread held during it beyond what it did before.
pub fn measure<T>(work: impl FnOnce() -> T) -> (T, u64) {
    let before = OWN.get();
    OWN.set(Own { peak: before.held, ..before });
    let (outcome, after) = (work(), OWN.get());
    OWN.set(Own { peak: after.peak.max(before.peak), ..after });
    (outcome, (after.peak - before.held) as u64)
}

/// Memory that has been mapped without the allocator. It counts until this is dropped.
pub struct Mapped(usize);

impl Mapped {
    /// It is `None` if so many bytes would pass the [`limit`].
    pub fn new(bytes: usize) -> Option<Self> {
        take(bytes).then(|| Self(bytes))
    }
}

impl Drop for Mapped {
    fn drop(&mut self) {
        give_back(self.0);
    }
}
