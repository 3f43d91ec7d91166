//! The error of a round that ran out of time. It says which of three things happened, since each has a
//! different cure: a partition had no majority, servers were slow, or the time went by in the client.

use std::collections::BTreeSet;

use shoal_protocol::{ClusterMap, Error, ServerId, majority};
use shoal_types::PartitionId;

use super::{Cause, ColdStart, Context, Goal, Round};
use crate::call::Call;
use crate::health::Health;

/// A message names at most this many partitions.
const PARTITIONS_NAMED: usize = 16;

impl Round {
    pub(super) fn timeout_error(&mut self, cx: &Context) -> Error {
        let map = cx.map;
        let lacking = self.lacking(map);
        let has_fault = |at| map.replicas(at).iter().any(|&it| self.is_at_fault(at, it));
        let has_no_majority = |at| {
            let replicas = map.replicas(at);
            let present = replicas.iter().filter(|&&it| !self.is_missing(at, it, cx));
            present.count() < majority(replicas.len())
        };
        let among = |is: &dyn Fn(PartitionId) -> bool| -> Vec<_> {
            lacking.iter().copied().filter(|&at| is(at)).collect()
        };
        let (timeout, waited) = (self.terms.limits.timeout, self.terms.waited);

        let (partitions, faulty) = (among(&has_no_majority), among(&has_fault));
        let is_first = partitions.is_empty() && self.terms.is_batch && cx.health.pace().is_none();
        let mut needed = lacking.iter().flat_map(|&at| map.answerers(at));
        self.terms.cold_start = match needed.any(|it| self.is_loading(it, cx)) {
            true => Some(ColdStart::OfServers),
            false => is_first.then_some(ColdStart::OfClient),
        };
        if !partitions.is_empty() {
            let message = format!(
                "no majority of partition {} answered for epoch {} within {timeout:?} ({}): run \
                 `shoal status` to see what is wrong, then try again",
                names(&partitions),
                self.terms.epoch,
                self.describe(partitions[0], map),
            );
            return Error::Unavailable { partitions, message, lack: None };
        }
        let partitions = faulty;
        if !partitions.is_empty() {
            let message = format!(
                "the read did not end within {timeout:?}, of which it waited {waited:.1?} for servers. \
                 Partition {} had a replica that was overloaded, slow or had failed, and no time was \
                 left to use the others ({}): try again, allow longer, or run `shoal status`",
                names(&partitions),
                self.describe(partitions[0], map),
            );
            return Error::Unavailable { partitions, message, lack: None };
        }
        let cause = match 2 * waited > timeout {
            true => "so they, their disks or the network are overloaded",
            false => "and the rest went by in this process",
        };
        let message = format!(
            "the read did not end within {timeout:?}, though no server that it still needed had failed. \
             It waited {waited:.1?} for servers, {cause}: try again, allow longer, or ask for less at \
             a time"
        );
        Error::Unavailable { partitions: lacking, message, lack: None }
    }

    /// The partitions from which the round still needs something, in ascending order.
    pub(super) fn lacking(&mut self, map: &ClusterMap) -> Vec<PartitionId> {
        self.unconfirmed.clear();
        self.update_unconfirmed(map);
        let is_lacking = |at: &PartitionId| {
            self.goal == Goal::AnyReplica
                || !self.left(*at).is_empty()
                || self.unconfirmed.binary_search(at).is_ok()
        };
        (0..self.done.len() as u32).map(PartitionId).filter(is_lacking).collect()
    }

    /// Whether a replica has failed or refused, or is silent now. One that is still sending is only
    /// slow, and is not at fault.
    fn is_at_fault(&self, partition: PartitionId, server: ServerId) -> bool {
        let has_setback = self.setbacks.contains_key(&(partition, server));
        let Some(call) = self.call(server) else { return has_setback };
        let silence = call.silence(self.terms.waited);
        (has_setback && call.received_bytes == 0)
            || (call.late && 2 * silence > call.age(self.terms.waited))
            || 2 * silence > self.terms.limits.timeout
    }

    /// Whether a replica is at fault, and not merely overloaded. A silent one may have a long queue of
    /// calls if it has answered earlier in this read, or if it was asked only late and has not been silent
    /// before.
    fn is_missing(&self, partition: PartitionId, server: ServerId, cx: &Context) -> bool {
        let was_never_heard = |call: &Call| {
            call.received_bytes == 0
                && !self.terms.evidence.has_heard(server)
                && (2 * call.silence(self.terms.waited) > self.terms.allowed()
                    || cx.health.opinion(server, cx.now).seems_down)
        };
        self.is_at_fault(partition, server)
            && (self.setbacks.contains_key(&(partition, server))
                || (self.call(server).is_some_and(was_never_heard) && !self.is_loading(server, cx)))
    }

    /// Whether a server has said that it is loading its rows, during this read or about the one before. It may then
    /// be silent for as long as its disk takes.
    fn is_loading(&self, server: ServerId, cx: &Context) -> bool {
        cx.health
            .loading_at(server)
            .is_some_and(|at| at + self.terms.limits.timeout >= self.terms.began)
    }

    /// What has become of each replica of a partition.
    pub(super) fn describe(&self, partition: PartitionId, map: &ClusterMap) -> String {
        let replicas = map.replicas(partition).iter().map(|&server| {
            let address = map.servers.get(&server).map_or("no address", String::as_str);
            let cause = self.setbacks.get(&(partition, server)).map(|setback| &setback.why);
            let state = match (cause, self.call(server)) {
                (_, Some(_)) if !self.is_at_fault(partition, server) => {
                    "was still answering".to_owned()
                }
                (Some(Cause::Refused(why)), _) => why.to_string(),
                (Some(Cause::Unreachable(why)), _) => format!("cannot be reached: {why}"),
                (None, Some(call)) => {
                    format!("has been silent for {:.1?}", call.silence(self.terms.waited))
                }
                (None, None) if self.is_witness(partition, server) => "is well".to_owned(),
                (None, None) => "was not asked".to_owned(),
            };
            format!("server {server} at {address} {state}")
        });
        format!("of partition {partition}: {}", replicas.collect::<Vec<_>>().join("; "))
    }
}

/// Adds to the error of a timeout which of the servers that it is about have said that they read rows
/// from disk, since that may be why they were slow.
pub(super) fn with_slow_disks(mut error: Error, cx: &Context) -> Error {
    if let Error::Unavailable { partitions, message, .. } = &mut error {
        let servers = BTreeSet::from_iter(partitions.iter().flat_map(|&at| cx.map.replicas(at)));
        let mut add = |applies: fn(&Health, ServerId) -> bool, words| {
            let named = servers.iter().filter(|&&&server| applies(cx.health, server));
            let names = Vec::from_iter(named.map(ToString::to_string)).join(", ");
            if !names.is_empty() {
                *message += &format!(". Server {names} {words}");
            }
        };
        add(Health::is_short_of_memory, "has run short of memory, and reads rows from disk");
        add(Health::is_loading_rows, "is still loading its rows from disk");
    }
    error
}

fn names(partitions: &[PartitionId]) -> String {
    let named = partitions.iter().take(PARTITIONS_NAMED).map(PartitionId::to_string);
    named.collect::<Vec<_>>().join(", ")
}
