//! Tells a round that waits for a *lost* partition from one that is only slow.
//!
//! A partition is lost while most of its replicas refuse, cannot be reached, or answer none of the process's calls.
//! A read may wait for them to return, but must not hold up reads of other partitions meanwhile. An overloaded replica
//! still answers some calls, and so does not count.

use std::time::Duration;

use shoal_protocol::{Error, ServerId, majority};
use shoal_types::PartitionId;

use super::{Context, Round};

/// A replica is missing once it has answered nothing for this long, or for the read's time divided by this.
const MISSING_AFTER: (Duration, u32) = (Duration::from_millis(500), 4);
/// If the read's other calls have been slow too, it gets this many times as long as the slowest took.
const SLOWER_THAN_OTHERS: u32 = 8;

impl Round {
    /// A lost partition that the round needs, if there is one. The round must have waited for it, unless it is among
    /// the `suspects`, for which other reads have.
    pub fn lost_partition(
        &mut self,
        suspects: &[PartitionId],
        cx: &Context,
    ) -> Option<PartitionId> {
        let patience = MISSING_AFTER.0.min(self.terms.allowed() / MISSING_AFTER.1);
        let patience = patience.max(SLOWER_THAN_OTHERS * self.terms.slowest_call);
        let has_waited = self.terms.waited - self.waited_before >= patience;
        if !has_waited && suspects.is_empty() {
            return None;
        }
        let lacking = self.lacking(cx.map);
        let is_missing = |partition, server: ServerId| {
            let is_asked = self.call(server).is_some()
                || self.planned.iter().any(|it| it.server == server)
                || cx.health.is_struggling(server, cx.now);
            self.setbacks.contains_key(&(partition, server))
                || (is_asked && !cx.health.has_answered_within(server, patience, cx.now))
        };
        lacking.into_iter().filter(|at| has_waited || suspects.contains(at)).find(|&at| {
            let replicas = cx.map.replicas(at);
            replicas.iter().filter(|&&it| !is_missing(at, it)).count() < majority(replicas.len())
        })
    }

    /// Ends the round, since it is not to wait for this lost partition.
    pub fn give_up_on(&mut self, partition: PartitionId, cx: &Context) {
        let message = format!(
            "no majority of partition {partition} answers ({}): run `shoal status` to see what is wrong, \
             then try again",
            self.describe(partition, cx.map),
        );
        self.fail(Error::Unavailable { partitions: vec![partition], message, lack: None });
    }
}
