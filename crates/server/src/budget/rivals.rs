//! Reacts at once when memory runs out between two measurements.
//!
//! A trainer that starts takes gigabytes a second, and so may work of this server whose price was wrong. The kernel
//! cannot take a server's rows back, and kills it instead. So the less is free, the more often one thread looks at how much.
//! It measures afresh and evicts, after which nothing more is loaded, writes are refused and reads [wait](Budget::room_for_reads)
//! until there is room again.

use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use shoal_graph::{Epoch, Memory, Replica};

use super::{Budget, LEAST_EVICTION_BYTES};
use crate::allocator::resident_bytes;
use crate::ports::live::Threads;

/// Other programs are assumed to take no more than this many bytes in a microsecond.
const FASTEST_BYTES_PER_US: u64 = 16_000;
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// The least pause of a server that has nothing to evict.
const IDLE_PAUSE: Duration = Duration::from_millis(50);

/// Starts the thread, which ends when the budget is dropped.
pub(crate) fn watch(budget: &Arc<Budget>) -> io::Result<()> {
    let budget = Arc::downgrade(budget);
    let run = move || {
        let mut seen = Seen::default();
        while let Some(pause) = Weak::upgrade(&budget).map(|budget| look(&budget, &mut seen)) {
            thread::sleep(pause.unwrap_or(LONGEST_PAUSE));
        }
    };
    thread::Builder::new().name("shoal-memory".into()).spawn(run).map(drop)
}

/// How long it takes at least until so much `available` memory can be gone.
pub(crate) fn pause_for(available: u64) -> Duration {
    Duration::from_micros(available / FASTEST_BYTES_PER_US).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
}

/// What the earlier looks have found.
#[derive(Default)]
struct Seen {
    /// The least that other programs have held since memory was last plentiful, or rows last gave way.
    theirs: Option<u64>,
    /// The most that has been available since the last alarm.
    most_available: u64,
}

#[derive(Debug, PartialEq, Eq)]
enum Alarm {
    /// Other programs are growing into the reserve.
    Rivals,
    /// Half of the reserve has gone, whoever has it, and it is still falling.
    NearlyGone,
}

impl Seen {
    /// Takes the next measurement, at which other programs held no less than `surely_held`, and about `held`.
    fn judge(
        &mut self,
        available: u64,
        reserve: u64,
        [surely_held, held]: [u64; 2],
    ) -> Option<Alarm> {
        let theirs =
            self.theirs.filter(|_| available < 2 * reserve).map_or(held, |it| it.min(held));
        let alarm = if available < reserve && surely_held > theirs + reserve / 8 {
            Some(Alarm::Rivals)
        } else {
            let has_fallen = available + reserve / 8 < self.most_available;
            (available < reserve / 2 && has_fallen).then_some(Alarm::NearlyGone)
        };
        (self.theirs, self.most_available) = match alarm {
            Some(_) => (Some(held), available),
            None => (Some(theirs), available.max(self.most_available)),
        };
        alarm
    }
}

/// Evicts if memory is running out, and says how soon to look again.
fn look(budget: &Budget, seen: &mut Seen) -> Option<Duration> {
    let ((_, before), memory, (_, after)) = (resident_bytes()?, Memory::now(), resident_bytes()?);
    let (available, reserve) = (memory.available_bytes?, memory.row_reserve_bytes());
    // What this server loads or frees meanwhile must not look like a change of theirs.
    let held = [before.max(after), before.min(after)]
        .map(|own| memory.total_bytes.saturating_sub(available + own));
    let is_large = |it: &Arc<Replica>| {
        it.row_memory().used_bytes + it.list_memory().used_bytes > LEAST_EVICTION_BYTES
    };
    let can_evict = || budget.replicas().iter().any(is_large);
    match seen.judge(available, reserve, held) {
        Some(alarm) if can_evict() => {
            if alarm == Alarm::Rivals {
                // Eviction takes time, in which the others go on growing.
                budget.headroom.note_wanted(2 * reserve);
            }
            budget.divide(&Threads).iter().for_each(|replica| replica.evict(Epoch(0)));
            Some(Duration::ZERO)
        }
        Some(Alarm::NearlyGone) => {
            budget.divide(&Threads);
            Some(SHORTEST_PAUSE)
        }
        _ if available < 2 * reserve && !can_evict() => Some(IDLE_PAUSE),
        _ => Some(pause_for(available)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_servers_own_growth_raises_an_alarm_once_half_of_the_reserve_has_gone() {
        let mut seen = Seen::default();
        let mut judge = |available, theirs| seen.judge(available, 160, [theirs; 2]);
        assert_eq!([500, 160, 90].map(|it| judge(it, 0)), [None, None, None]);
        let [first, same, lower] = [70, 60, 40].map(|it| judge(it, 0));
        assert_eq!([first, same, lower], [Some(Alarm::NearlyGone), None, Some(Alarm::NearlyGone)]);
        assert_eq!([judge(160, 0), judge(130, 30)], [None, Some(Alarm::Rivals)]);
    }
}
