//! Decides whether a replica that is being opened may take memory that only later writes need.
//!
//! A server opens its replicas side by side, and learns the size of each only as it reads it. The free memory of
//! the moment therefore says little. So this adds up what all of them will take once they are open, and assumes
//! the worst of those that have not been read yet.

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_graph::Sizes;

use super::Disk;
use super::memory::{Budget, PROCESS_BYTES};
use crate::monitoring::resident_bytes;

/// One replica's part of [`Budget::opening_bytes`]. Drop it once the budget knows the replica itself.
pub(super) struct Opening {
    budget: Arc<Budget>,
    bytes: Mutex<u64>,
}

impl Opening {
    /// Begins to open a replica that needs at most this much memory.
    pub fn begin(budget: &Arc<Budget>, bytes: u64) -> Self {
        *budget.opening_bytes.lock() += bytes;
        Self { budget: budget.clone(), bytes: bytes.into() }
    }

    /// Whether the replica may have the larger of its sizes. Blocks.
    pub fn may_be_roomy(&self, disk: &dyn Disk, sizes: Sizes) -> bool {
        let memory = disk.memory();
        // Other processes may hold a part of the total.
        let own = resident_bytes().map(|(_, unmapped)| unmapped);
        let within_reach =
            own.zip(memory.available_bytes).map(|(own, free)| free.saturating_add(own));
        let room = memory.total_bytes.min(within_reach.unwrap_or(u64::MAX));

        let opening = &mut *self.budget.opening_bytes.lock();
        let bytes = &mut *self.bytes.lock();
        *opening -= *bytes;
        let open: u64 = self.budget.replicas().iter().map(|it| it.fixed_bytes()).sum();
        let fixed = open + *opening + sizes.roomy_bytes;
        let fits = PROCESS_BYTES + fixed + memory.write_reserve_bytes(fixed) / 2 <= room;
        *bytes = if fits { sizes.roomy_bytes } else { sizes.tight_bytes };
        *opening += *bytes;
        fits
    }
}

impl Drop for Opening {
    fn drop(&mut self) {
        *self.budget.opening_bytes.lock() -= *self.bytes.get_mut();
    }
}
