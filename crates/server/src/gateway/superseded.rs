//! Counts the rows of a committed write that were left out, because their nodes had rows with a later `row_time`.
//!
//! Only the replicas know that, once they have applied the write, since another may have come just before it.
//! So they are asked, unless no earlier row can have had a later time than any of this write's. The write is
//! acknowledged whether or not they answer.
//!
//! With feeds, a faster one may have written rows with later times. Those wait for the clock, and a node's rows take effect
//! in the order in which they became known. So they matter only if one of them is known later than its `row_time`, since
//! a row of this write may then supersede it. The catalog says from when on there is none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_catalog::{Ack, WriteId};
use shoal_protocol::proto::WriteRequest;
use shoal_types::{Group, PartitionId, Schema, Time};
use tokio::time::{sleep, timeout};

use super::rounds::Rounds;
use crate::peers::messages::Superseded;
use crate::replicas::Replicas;

const RETRY: Duration = Duration::from_millis(10);
/// How long an acknowledgement waits for its count. A write is stored only by replicas that are less far behind.
pub(super) const PATIENCE: Duration = Duration::from_secs(5);

/// What decides whether, and where, a write may have superseded rows.
pub(super) struct WrittenRows {
    is_empty: bool,
    /// The earliest `row_time`.
    earliest: Option<Time>,
    /// Whether some row has none, and whether some row became known after its own.
    has_undated: bool,
    has_late: bool,
    /// Whether it writes a group that was backfilled, which may have rows that are later than the clock.
    has_backfilled: bool,
    /// The name of the last attempt to commit it, and the partitions to which that gave rows.
    pub attempt: Option<(WriteId, BTreeSet<PartitionId>)>,
}

impl WrittenRows {
    pub fn of(request: &WriteRequest, schema: &Schema) -> Self {
        let is_written = |name: &str| {
            (name == Group::DEFAULT && !request.ids.is_empty())
                || request.nodes.iter().flat_map(|it| &it.features).any(|it| it.name == name)
        };
        let has_backfilled =
            schema.groups().any(|(_, it)| it.shown.is_some() && is_written(&it.name));
        let lists = request.nodes.iter().map(|it| (&it.ids, &it.row_time, &it.row_known_at));
        let mut lists = lists.chain([(&request.ids, &request.row_time, &request.row_known_at)]);
        let given = lists.clone().flat_map(|it| it.1).copied().filter(|&time| time != Time::MIN);
        let rows = lists.clone().map(|it| it.0.len()).sum();
        Self {
            is_empty: rows == 0,
            earliest: given.clone().min(),
            has_undated: given.count() < rows,
            has_late: lists.any(|it| !it.2.is_empty()),
            has_backfilled,
            attempt: None,
        }
    }

    /// See [`Commit::has_punctual_rows`](shoal_catalog::Commit::has_punctual_rows).
    pub fn are_punctual(&self) -> bool {
        !(self.has_undated || self.has_late)
    }

    /// How many were superseded. It goes on asking until a replica of each partition has answered, or all of one's are silent.
    pub async fn superseded(
        self,
        replicas: &Replicas,
        rounds: &Arc<Rounds<Superseded>>,
        schema: &Schema,
        ack: Ack,
    ) -> Option<u64> {
        let Some(rules) = schema.timed.filter(|_| !self.is_empty) else { return Some(0) };
        let earliest =
            self.earliest.into_iter().chain(ack.clock.filter(|_| self.has_undated)).min();
        let is_among_punctual =
            self.are_punctual() && ack.punctual_after.is_some_and(|it| Some(it) < earliest);
        if (is_among_punctual || !ack.has_feeds)
            && !(self.has_backfilled || self.has_late)
            && earliest >= ack.clock.max(rules.last_time).max(rules.last_edge_ahead)
        {
            return Some(0);
        }
        // If another attempt was committed, the nodes may have lived elsewhere then.
        let state = replicas.ports().state_where(|state| state.newest() >= ack.epoch).await;
        let writes = state.log.record(ack.epoch).map_or(&[][..], |record| &record.writes);
        let own = self.attempt.filter(|(name, _)| writes.iter().any(|it| it.write == *name));
        let all = || match writes.iter().find(|it| it.position == ack.position) {
            Some(committed) => committed.partitions.iter().collect(),
            None => (0..schema.partitions).map(PartitionId).collect(),
        };
        let (mut open, mut total) = (own.map_or_else(all, |it| it.1), 0);
        while !open.is_empty() {
            let (state, mut asked) = (replicas.ports().state(), FuturesUnordered::new());
            let mut held = BTreeMap::<_, Vec<_>>::new();
            for &partition in &open {
                for &server in state.placement(partition).into_iter().flat_map(|it| &it.replicas) {
                    held.entry(server).or_default().push(partition);
                }
            }
            for (server, partitions) in held {
                let parts = partitions.iter().map(|&it| (it, (ack.epoch, ack.position))).collect();
                let counts = rounds.ask(schema.graph, server, Superseded { parts });
                asked.push(timeout(4 * Superseded::WAIT, async move {
                    partitions.into_iter().zip(counts.await.unwrap_or_default())
                }));
            }
            while let Some(answer) = asked.next().await {
                for (partition, count) in answer.into_iter().flatten() {
                    total += count.filter(|_| open.remove(&partition)).unwrap_or(0);
                }
                if open.is_empty() {
                    return Some(total);
                }
            }
            let is_heard =
                |id| state.layout.servers.get(id).is_some_and(|it| it.silent_since.is_none());
            let is_up =
                |&it| state.placement(it).is_some_and(|it| it.replicas.iter().any(is_heard));
            if !open.iter().all(is_up) {
                return None;
            }
            sleep(RETRY).await;
        }
        Some(total)
    }
}
