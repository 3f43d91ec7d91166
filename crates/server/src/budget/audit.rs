//! Stops a server under test as soon as a piece of work allocates more than was reserved.
//!
//! Each path works out its own price, and in service a wrong one shows only when memory happens to be full. With
//! [`SWITCH`] set, every job on the disk's threads, and every task that takes a write or answers a read, is
//! [measured](tally::measure). It may take what was promised when it
//! began, what it is granted while it runs, and [`UNRESERVED_BYTES`]. It is not known whose promise is whose, so
//! the audit is exact while a server does one large thing at a time, and lenient otherwise.
//!
//! It counts the heap and whole mappings. Tables that grow page by page are held to their prices by `graph/tests/prices.rs`.

use std::cell::Cell;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use shoal_memory::tally;

// This finds wrong prices, and gains nothing else. It is off because it slows every allocation, and stops a server
// that may well have had the memory. Set it only in tests. See journal/auditing-memory.md.
/// An environment variable.
const SWITCH: &str = "SHOAL_AUDIT_MEMORY";
/// What any job may take for its buffers. The least reserve has as much.
const UNRESERVED_BYTES: u64 = 32 << 20;
/// Arrays may also have this share of its reservation as capacity that they never use.
const UNUSED_SHARE: u64 = 4;

static IS_ON: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os(SWITCH).inspect(|_| tally::start()).is_some());
/// The sum of all [`Cover`]s.
static COVERED_BYTES: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// What this thread has ever been granted.
    static GRANTED_BYTES: Cell<u64> = const { Cell::new(0) };
}

/// Lets this thread's job take so many more `bytes`, for which the budget has room.
pub(crate) fn grant(bytes: u64) {
    GRANTED_BYTES.set(GRANTED_BYTES.get().wrapping_add(bytes.min(1 << 50)));
}

/// Lets any job that begins before this is dropped take some memory, as well as this thread's.
pub(crate) struct Cover(u64);

impl Cover {
    pub fn new(bytes: u64) -> Self {
        let bytes = if *IS_ON { bytes } else { 0 };
        if bytes > 0 {
            COVERED_BYTES.fetch_add(bytes, SeqCst);
            grant(bytes);
        }
        Self(bytes)
    }
}

impl Drop for Cover {
    fn drop(&mut self) {
        if self.0 > 0 {
            COVERED_BYTES.fetch_sub(self.0, SeqCst);
        }
    }
}

/// Does the job that has this `name`.
pub(crate) fn run<T>(name: &str, job: impl FnOnce() -> T) -> T {
    if !*IS_ON {
        return job();
    }
    let (covered, granted) = (COVERED_BYTES.load(SeqCst), GRANTED_BYTES.get());
    let (outcome, taken) = tally::measure(job);
    let reserved = covered + GRANTED_BYTES.get().wrapping_sub(granted);
    if taken > reserved + reserved / UNUSED_SHARE + UNRESERVED_BYTES {
        eprintln!(
            "the audit of memory failed: {name} took {taken} bytes, and {reserved} were reserved"
        );
        std::process::abort();
    }
    outcome
}

/// The same for a task. Each stretch between two of its waits counts as a job.
pub(crate) async fn task<F: Future>(name: &str, task: F) -> F::Output {
    let mut task = std::pin::pin!(task);
    std::future::poll_fn(|context| run(name, || task.as_mut().poll(context))).await
}
