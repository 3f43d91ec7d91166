//! How far the servers have got with taking erased nodes out of their files.
//!
//! An erasure is a write, and hides its nodes at once. Each server then *purges* its folder, and reports up to which
//! erasure it has done so. An erasure is *finished* once all servers that are running have, and those include a majority
//! of every partition. Any other server is *away*, and must purge before it answers. `journal/erasing.md` has the reasons.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_protocol::ServerId;
use shoal_protocol::limits::ERASURE_NOTICE;
use shoal_types::{Epoch, NodeId};

use crate::{Layout, Time};

/// Purging begins this long after an erasure. So the reads that were under way have ended, and the loaders have heard of it.
const GRACE: Duration = ERASURE_NOTICE.saturating_add(Duration::from_secs(1));

/// One erasure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Erasure {
    /// The epoch whose last write it is.
    pub epoch: Epoch,
    /// When it was committed.
    pub at: Time,
}

/// The erasures of one graph.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Erasures {
    /// The last that is finished, if any is.
    pub finished: Erasure,
    /// The later ones, in order.
    pub pending: Vec<Erasure>,
    /// The last erasure that each server has purged.
    pub purged: BTreeMap<ServerId, Epoch>,
    /// The erasures whose string ids have yet to be erased from the table of those, each with its ids, in order.
    pub named: Vec<(Epoch, Arc<Vec<NodeId>>)>,
}
shoal_wire::message! {
    Erasure { 1: epoch, 2: at }
    Erasures { 1: finished, 2: pending, 3: purged, 4: named }
}

impl Erasures {
    /// Those that may be purged by now, from the last finished one on.
    pub fn ripe(&self, now: Time) -> impl DoubleEndedIterator<Item = Erasure> {
        let ripe = self.pending.partition_point(|it| now.since(it.at) >= GRACE);
        [self.finished].into_iter().chain(self.pending[..ripe].iter().copied())
    }

    /// The last erasure that a server has purged.
    pub fn purged_by(&self, server: ServerId) -> Epoch {
        self.purged.get(&server).copied().unwrap_or_default()
    }
}

impl Layout {
    /// The last erasure that is finished, or zero.
    pub fn finished_erasure(&self) -> Epoch {
        self.erasures.as_ref().map(|it| it.finished.epoch).unwrap_or_default()
    }

    /// The servers that may still have files with what was erased by an epoch.
    pub fn unpurged(&self, epoch: Epoch) -> impl Iterator<Item = ServerId> {
        let lacks =
            move |&id: &_| self.erasures.as_ref().is_some_and(|it| it.purged_by(id) < epoch);
        self.roster().filter(|(_, server)| server.versions.is_some()).map(|it| it.0).filter(lacks)
    }

    /// How many of the pending erasures can count as finished now.
    pub(crate) fn count_finished(&self) -> usize {
        let Some(erasures) = &self.erasures else { return 0 };
        erasures.pending.partition_point(|&Erasure { epoch, .. }| {
            self.unpurged(epoch).all(|id| self.servers[&id].silent_since.is_some())
                && self
                    .placements()
                    .iter()
                    .all(|it| it.is_durable(|id| erasures.purged_by(id) >= epoch))
        })
    }
}
