//! Keeping track of which history the catalog is in. See [`shoal_protocol::history`].

use std::collections::BTreeMap;

use shoal_protocol::history::{HistoryId, Lineage};
use shoal_types::{Epoch, GraphId, mix};

use super::Catalog;
use crate::histories::Point;
use crate::{ClusterId, Verdict};

/// The cluster's catalog remembers this many of its latest leaders. A member or a mirror is known to
/// follow another history if it disagrees about which leader made an entry, so that cannot be told of one
/// that has missed more elections than this.
const MAX_LEADERS: usize = 16_384;
/// A graph's catalog needs fewer, since it is in the same history as the cluster's.
const MAX_LEADERS_OF_A_GRAPH: usize = 64;

impl Catalog {
    /// Notes which leader made the Raft entry that is being applied. `leader` is the random number that
    /// it drew for its term.
    pub(super) fn note_leader(&mut self, leader: u64) {
        if self.state.layout.leader() != leader {
            let revision = self.state.revision;
            let most = self.state.schema().map_or(MAX_LEADERS, |_| MAX_LEADERS_OF_A_GRAPH);
            let leaders = &mut self.edit().leaders;
            leaders.push((revision, leader));
            if leaders.len() > most {
                leaders.remove(0);
            }
        }
    }

    /// Notes that the entry which is being applied has [changed](crate::histories) some graph.
    pub(super) fn note_change(&mut self) {
        let (revision, leader) = (self.state.revision, self.state.layout.leader());
        self.state.last_change = Point { revision, leader };
    }

    /// Begins the history of a graph whose import is being committed.
    pub(super) fn begin_history(&mut self, graph: GraphId) {
        let leader = self.state.layout.leader();
        self.edit().lineage = Lineage::imported(history_id(graph, leader), leader);
    }

    /// Records that the present leader committed this epoch, so that it can later be told from an epoch
    /// of the same number in another history.
    pub(super) fn extend_history(&mut self, epoch: Epoch) {
        let leader = self.state.layout.leader();
        if self.state.layout.lineage.last().nonce != leader {
            let keeps_readable = self.state.layout.uses(14);
            let (horizon, pinned) = (self.state.horizon, self.state.pinned());
            self.edit().lineage.branch_keeping(epoch, leader, |epochs| {
                keeps_readable
                    && (epochs.end > horizon || pinned.iter().any(|pin| epochs.contains(pin)))
            });
        }
    }

    pub(super) fn restore(
        &mut self,
        cluster: ClusterId,
        overruled: &BTreeMap<ClusterId, Vec<String>>,
    ) -> Verdict {
        let graph = self.state.schema().map(|schema| schema.graph);
        let layout = self.edit();
        layout.predecessors.extend(layout.cluster.replace(cluster));
        match graph {
            Some(graph) => layout.lineage.restore(history_id(graph, cluster.0)),
            None => layout.overruled.extend(overruled.clone()),
        }
        self.keep_feeds_until(self.state.now)
    }
}

fn history_id(graph: GraphId, nonce: u64) -> HistoryId {
    HistoryId(mix(graph.0 ^ mix(nonce)))
}
