//! Limits how many readers are connected, and chooses whose connection is closed for a newcomer.
//!
//! Only a connection that is between calls is closed. Each read earns its connection some *credit*, and the one whose
//! credit ran out first is the first to go. So a crowd that reads little or nothing displaces only itself, and
//! connections that have long been unused.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::gauge::{Counted, Gauge};
use crate::rooms::max_descriptors;

/// A connection needs some tens of kilobytes that no budget counts. So a server takes one for each
/// `MEMORY_PER_CONNECTION` of its memory, and at least `MIN_CONNECTIONS`.
const MEMORY_PER_CONNECTION: u64 = 512 << 10;
const MIN_CONNECTIONS: u64 = 1024;
/// The credit for each read that a connection has made, and the most that it can have.
const CREDIT: Duration = Duration::from_secs(5);
const MAX_CREDIT: Duration = Duration::from_secs(60);
/// How often a newcomer looks again for a connection to close.
const RECHECK: Duration = Duration::from_millis(1);

/// The connections of a server's readers.
pub struct Connections {
    all: Gauge,
    /// Those that come from this host. Each may hold a second descriptor, of an array.
    local: Gauge,
    most: u64,
    /// The newcomers that wait for room, and the connections that have been told to close for them.
    waiting: Gauge,
    closing: Gauge,
    closed: Notify,
    idle: Mutex<Line>,
}

/// When a connection's credit runs out, and a number that breaks ties.
type Rank = (Instant, u64);

/// The connections that are between calls, each with the means to tell it to close.
#[derive(Default)]
struct Line {
    by_rank: BTreeMap<Rank, oneshot::Sender<Counted>>,
    entered: u64,
}

/// Counts as a connection until it is dropped.
pub struct Admitted {
    connections: Arc<Connections>,
    counted: Option<(Counted, Option<Counted>)>,
}

/// Marks a connection as being between calls, until it is dropped.
pub struct Idle {
    connections: Arc<Connections>,
    rank: Rank,
    order: oneshot::Receiver<Counted>,
}

impl Connections {
    /// For a server that has this much memory in all.
    pub fn new(memory_bytes: u64) -> Arc<Self> {
        let most = (memory_bytes / MEMORY_PER_CONNECTION).max(MIN_CONNECTIONS);
        let (all, local, waiting, closing, closed, idle) = Default::default();
        Arc::new(Self { all, local, most, waiting, closing, closed, idle })
    }

    /// Waits until one more reader may be connected, and closes an idle connection to make room.
    pub async fn admit(self: &Arc<Self>, is_local: bool) -> Admitted {
        let _waiting = self.waiting.enter();
        while self.is_crowded() {
            if self.closing.count() < self.waiting.count()
                && let Some((_, order)) = self.idle.lock().by_rank.pop_first()
            {
                order.send(self.closing.enter()).ok();
            }
            tokio::time::timeout(RECHECK, self.closed.notified()).await.ok();
        }
        let counted = Some((self.all.enter(), is_local.then(|| self.local.enter())));
        Admitted { connections: self.clone(), counted }
    }

    /// Notes that a connection which has made this many reads is waiting for its next call.
    pub fn idle(self: &Arc<Self>, reads: u32) -> Idle {
        let credit = CREDIT.saturating_mul(reads).min(MAX_CREDIT);
        let ((sender, order), mut line) = (oneshot::channel(), self.idle.lock());
        line.entered += 1;
        let rank = (Instant::now() + credit, line.entered);
        line.by_rank.insert(rank, sender);
        Idle { connections: self.clone(), rank, order }
    }

    /// Whether readers have used up their [share](crate::rooms) of the descriptors, or of the memory.
    pub fn is_crowded(&self) -> bool {
        let connections = u64::from(self.all.count());
        let descriptors = connections + u64::from(self.local.count());
        descriptors >= max_descriptors() / 16 * 7 || connections >= self.most
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        self.counted = None;
        self.connections.closed.notify_one();
    }
}

impl Idle {
    /// Returns when the connection should close, to give its descriptor to another. While the result is kept, no
    /// other is closed in its place.
    pub async fn eviction(mut self) -> Option<Counted> {
        (&mut self.order).await.ok()
    }
}

impl Drop for Idle {
    fn drop(&mut self) {
        self.connections.idle.lock().by_rank.remove(&self.rank);
    }
}
