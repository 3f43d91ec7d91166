//! Tells a round that waits for a *lost* partition from one that is only slow.
//!
//! A partition is lost while most of its replicas refuse, cannot be reached, or answer none of the process's calls.
//! A read may wait for them to return, but must not hold up reads of other partitions meanwhile. An overloaded replica
//! still answers some calls, and so does not count.

use std::time::Duration;

use shoal_protocol::{Error, ServerId, majority};
use shoal_types::PartitionId;

use super::{Cause, Context, Round};

/// A replica is missing once it has answered nothing for this long, or for the read's time divided by this.
const MISSING_AFTER: (Duration, u32) = (Duration::from_millis(500), 4);
/// If the read's other calls have been slow too, it gets this many times as long as the slowest took. It also gets
/// twice the delay of a hedge, which is long while all of the process's calls are slow.
const SLOWER_THAN_OTHERS: u32 = 8;

/// A lost partition that a round needs.
#[derive(Clone, Copy)]
pub struct Lost {
    /// Which it is.
    pub partition: PartitionId,
    /// Whether it is lost to all reads. A replica that refuses this one, as for its epoch, may answer another.
    pub is_gone: bool,
}

impl Round {
    /// A lost partition that the round needs, if there is one. The round must have waited for it, unless it is among
    /// the `suspects`, for which other reads have.
    pub fn lost_partition(&mut self, suspects: &[PartitionId], cx: &Context) -> Option<Lost> {
        let patience = MISSING_AFTER.0.min(self.terms.allowed() / MISSING_AFTER.1);
        let of_others = SLOWER_THAN_OTHERS * self.terms.slowest_call;
        let patience = patience.max(of_others).max(2 * cx.health.hedge_delay());
        let has_waited = self.terms.waited - self.waited_before >= patience;
        if !has_waited && suspects.is_empty() {
            return None;
        }
        let mut lacking = self.lacking(cx.map);
        lacking.retain(|at| has_waited || suspects.contains(at));
        let is_missing = |partition, server: ServerId, counts_refusals| {
            let is_asked = self.call(server).is_some()
                || self.planned.iter().any(|it| it.server == server)
                || cx.health.is_struggling(server, cx.now);
            match self.setbacks.get(&(partition, server)).map(|it| &it.why) {
                Some(Cause::Unreachable(_)) => true,
                Some(Cause::Refused(_)) => counts_refusals,
                None => is_asked && !cx.health.has_answered_within(server, patience, cx.now),
            }
        };
        [true, false].into_iter().find_map(|is_gone| {
            let partition = *lacking.iter().find(|&&at| {
                let replicas = cx.map.replicas(at);
                let present = replicas.iter().filter(|&&it| !is_missing(at, it, !is_gone));
                present.count() < majority(replicas.len())
            })?;
            Some(Lost { partition, is_gone })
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
