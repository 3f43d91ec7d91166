//! Decides whether a replica that is being opened may take memory that only later writes need.
//!
//! A server opens its replicas side by side, and learns the size of each only as it reads it. The free memory of
//! the moment therefore says little. So this adds up what all of them will take once they are open. It assumes
//! the worst of those that have not been read yet, and waits for those that are being read before it says no.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use shoal_graph::{Memory, Sizes};

use super::{Budget, PROCESS_BYTES};
use crate::allocator::resident_bytes;

/// A replica waits at most this long for the sizes of the others, one of which may have a disk that hangs.
const PATIENCE: Duration = Duration::from_secs(20);

/// All the replicas that a server is opening.
#[derive(Default)]
pub(crate) struct Openings {
    sum: Mutex<Share>,
    changed: Condvar,
}

#[derive(Clone, Copy, Default)]
struct Share {
    /// The memory that will be taken in the end, at most.
    bytes: u64,
    /// How many replicas are being read, and do not know their sizes yet.
    counting: u32,
}

/// One replica's part of the [`Openings`]. Drop it once the budget knows the replica itself.
pub(crate) struct Opening {
    budget: Arc<Budget>,
    share: Mutex<Share>,
}

impl Opening {
    /// Announces a replica that needs at most this much memory.
    pub fn announce(budget: &Arc<Budget>, bytes: u64) -> Self {
        let opening = Self { budget: budget.clone(), share: Mutex::default() };
        opening.change(&mut budget.openings.sum.lock(), Share { bytes, counting: 0 });
        opening
    }

    /// Notes that the replica's turn has come, so that its sizes will soon be known.
    pub fn begin(&self) {
        let bytes = self.share.lock().bytes;
        self.change(&mut self.budget.openings.sum.lock(), Share { bytes, counting: 1 });
    }

    /// Whether the replica may have the larger of its sizes. Blocks.
    pub fn may_be_roomy(&self, sizes: Sizes, measure: impl FnOnce() -> Memory) -> bool {
        let Openings { sum, changed } = &self.budget.openings;
        self.change(&mut sum.lock(), Share { bytes: sizes.tight_bytes, counting: 0 });
        if sizes.roomy_bytes == sizes.tight_bytes {
            return true;
        }
        let memory = measure();
        // Other processes may hold a part of the total.
        let own = resident_bytes().map(|(_, unmapped)| unmapped);
        let within_reach =
            own.zip(memory.available_bytes).map(|(own, free)| free.saturating_add(own));
        let room = memory.total_bytes.min(within_reach.unwrap_or(u64::MAX));
        let fits = |sum: &Share| {
            let open: u64 = self.budget.replicas().iter().map(|it| it.fixed_bytes()).sum();
            let fixed = open + sum.bytes - sizes.tight_bytes + sizes.roomy_bytes;
            // These estimates err on the high side, so little is set aside besides.
            2 * PROCESS_BYTES + fixed <= room
        };

        let mut sum = sum.lock();
        changed.wait_while_for(&mut sum, |sum| sum.counting > 0 && !fits(sum), PATIENCE);
        let is_roomy = fits(&sum);
        if is_roomy {
            self.change(&mut sum, Share { bytes: sizes.roomy_bytes, counting: 0 });
        }
        is_roomy
    }

    fn change(&self, sum: &mut Share, new: Share) {
        let old = std::mem::replace(&mut *self.share.lock(), new);
        sum.bytes = sum.bytes - old.bytes + new.bytes;
        sum.counting = sum.counting - old.counting + new.counting;
        self.budget.openings.changed.notify_all();
    }
}

impl Drop for Opening {
    fn drop(&mut self) {
        self.change(&mut self.budget.openings.sum.lock(), Share::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_is_judged_by_what_the_others_turn_out_to_take() {
        let memory = || Memory { total_bytes: 1000 << 20, available_bytes: None };
        let sizes =
            |tight: u64, roomy: u64| Sizes { tight_bytes: tight << 20, roomy_bytes: roomy << 20 };
        for (other_mib, has_room) in [(400, true), (600, false)] {
            let budget = Arc::default();
            let [own, other] = [400, 800].map(|mib| Opening::announce(&budget, mib << 20));
            [&own, &other].into_iter().for_each(Opening::begin);
            std::thread::scope(|threads| {
                let asking = threads.spawn(|| own.may_be_roomy(sizes(200, 400), memory));
                std::thread::sleep(Duration::from_millis(100));
                other.may_be_roomy(sizes(other_mib, other_mib), memory);
                assert_eq!(asking.join().unwrap(), has_room);
            });
        }
    }
}
