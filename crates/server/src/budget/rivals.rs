//! Has feature rows give way at once to another program that shares this server's memory.
//!
//! A trainer that starts takes gigabytes a second. The kernel cannot take a server's rows back, and kills it
//! instead. So the less is free, the more often one thread looks at how much.

use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use shoal_graph::{Epoch, Memory};

use super::{Budget, LEAST_EVICTION_BYTES};
use crate::allocator::resident_bytes;
use crate::ports::live::Threads;

/// Other programs are assumed to take no more than this many bytes in a microsecond.
const FASTEST_BYTES_PER_US: u64 = 16_000;
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// Starts the thread, which ends when the budget is dropped.
pub(crate) fn watch(budget: &Arc<Budget>) -> io::Result<()> {
    let budget = Arc::downgrade(budget);
    let run = move || {
        let mut theirs = u64::MAX;
        while let Some(pause) = Weak::upgrade(&budget).map(|budget| look(&budget, &mut theirs)) {
            thread::sleep(pause.unwrap_or(LONGEST_PAUSE));
        }
    };
    thread::Builder::new().name("shoal-memory".into()).spawn(run).map(drop)
}

/// Evicts rows if other programs are growing into the reserve, and says how soon to look again. `theirs` is
/// the least that those have held since memory was last plentiful, or rows last gave way.
fn look(budget: &Budget, theirs: &mut u64) -> Option<Duration> {
    let ((_, before), memory, (_, after)) = (resident_bytes()?, Memory::now(), resident_bytes()?);
    let (available, reserve) = (memory.available_bytes?, memory.row_reserve_bytes());
    let pause = Duration::from_micros(available / FASTEST_BYTES_PER_US);
    // What this server loads or frees meanwhile must not look like a change of theirs.
    let [surely_held, held] = [before.max(after), before.min(after)]
        .map(|own| memory.total_bytes.saturating_sub(available + own));
    *theirs = held.min(*theirs);
    let mut rows = budget.replicas().into_iter().map(|it| it.row_memory().used_bytes);
    if available < 2 * reserve && !rows.any(|bytes| bytes > LEAST_EVICTION_BYTES) {
        return None;
    }
    if available >= 2 * reserve {
        *theirs = held;
    } else if available < reserve && surely_held > *theirs + reserve / 8 {
        *theirs = held;
        // Eviction takes time, in which the others go on growing.
        budget.headroom.note_wanted(2 * reserve);
        budget.divide(&Threads).iter().for_each(|replica| replica.evict(Epoch(0)));
        return Some(Duration::ZERO);
    }
    Some(pause.clamp(SHORTEST_PAUSE, LONGEST_PAUSE))
}
