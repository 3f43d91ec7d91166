//! Saves and compacts the replicas, as the log orders.
//!
//! A replica that needs a checkpoint or a piece of compaction [proposes](proposing) it to the catalog. Each of the
//! partition's replicas meets the order as it [follows](super::follow) the log, and takes its [steps] at its own
//! pace. They then have the same files, which they check by [comparing] digests. A full server also goes
//! [reclaiming].

mod comparing;
pub(super) mod due;
mod proposing;
mod reclaiming;
mod steps;

use std::sync::Arc;

use tokio::sync::Notify;
use tokio::task::JoinSet;

use self::steps::Lane;
use super::Replicas;

const BYTES_PER_S: u64 = 128 << 20;

/// Wakes the tasks before their next tick.
#[derive(Default)]
pub(super) struct Wakers {
    /// A replica may need a save.
    pub to_propose: Notify,
    /// One for each [`Lane`].
    lanes: [Notify; 3],
}

impl Wakers {
    /// A replica may have a step to take.
    pub fn wake_lanes(&self) {
        self.lanes.iter().for_each(Notify::notify_one);
    }
}

impl Replicas {
    pub(super) fn start_saving(self: &Arc<Self>, tasks: &mut JoinSet<()>) {
        tasks.spawn(self.clone().propose_saves());
        tasks.spawn(self.clone().take_small_steps());
        for lane in [Lane::Checkpoints, Lane::Work] {
            tasks.spawn(self.clone().take_steps(lane));
        }
        tasks.spawn(self.clone().reclaim());
        tasks.spawn(self.clone().compare_files());
    }
}
