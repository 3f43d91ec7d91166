//! Makes the log of epochs wait for a copy that would otherwise never catch up.
//!
//! The log may be [cut](super::backlog) while a replica is being copied, checked and opened. The copy is
//! then of no use, and under steady writes the next one would fare no better. So from the second copy on,
//! the server asks its peers to *hold* the log. They do that by reporting no newer checkpoint to the
//! catalog, which never cuts what a majority has not saved. They also go on lending their files.
//!
//! A log that is held may fill the servers' memory, and writes are then refused. So a hold ends as soon as
//! the replica keeps up, the copy fails, the server falls silent, or the copy has had its time.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, timeout};

use super::Replicas;
use crate::peers::messages::HoldLog;

const TICK: Duration = Duration::from_secs(1);
/// A peer holds the log for this long after it was last asked to.
pub(super) const LEASE: Duration = Duration::from_secs(10);
/// The log is held for this many times as long as the useless copy took, up to [`LONGEST_HOLD`].
const PATIENCE: u32 = 4;
const LONGEST_HOLD: Duration = Duration::from_secs(20 * 60);

/// The copies that a server has made of a replica since that last kept up.
#[derive(Clone, Copy, Default)]
pub(super) struct Chase {
    last_began: Option<Instant>,
    hold_until: Option<Instant>,
}

impl Chase {
    /// Notes that a copy begins. `is_behind` says that the log no longer reaches back to the open replica.
    pub fn begin_copy(&mut self, is_behind: bool) {
        let now = Instant::now();
        let useless = self.last_began.replace(now).filter(|_| is_behind);
        self.hold_until = useless.map(|began| now + ((now - began) * PATIENCE).min(LONGEST_HOLD));
    }

    pub fn end(&mut self) {
        *self = Self::default();
    }
}

impl Replicas {
    /// Asks the peers to hold the log for the replicas that need it, for ever.
    pub(super) async fn chase_log(self: Arc<Self>) {
        loop {
            self.tick(TICK).await;
            let (state, mut asked) = (self.ports.state(), Vec::new());
            for slot in self.slots() {
                if self.is_keeping_up(&slot) {
                    slot.chase.lock().end();
                }
                if slot.chase.lock().hold_until.is_some_and(|until| until > Instant::now()) {
                    let (graph, partition) = (slot.graph, slot.partition);
                    let ask = |peer| timeout(TICK, self.ask(graph, peer, HoldLog { partition }));
                    asked.extend(self.peers_of(&state, partition).into_iter().map(ask));
                }
            }
            join_all(asked).await;
        }
    }
}
