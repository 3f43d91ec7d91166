//! Shows whether a removal that tied with its edge went the same way in a graph and in its heir.
//!
//! With feeds, a removal takes the same edges whichever feed is faster, except those whose time is its own `known_at`. It takes
//! such an edge only if that was committed first. The catalog sees no edges, so it cannot prove that. Before a swap or a drop, the
//! replicas of both graphs therefore name the nodes that have lost an edge by a tie, and then count what each of those has lost:
//!
//! - The heir has had every record of the graph, so it must have lost at least as many edges, in all and before the graph's floor.
//! - It may have had more records, but none from before the graph's floor. So it must have lost no more before that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use shoal_catalog::{Command, Outcome};
use shoal_protocol::Error;
use shoal_protocol::status::ClockStatus;
use shoal_types::{Epoch, NodeId, PartitionId, Schema, TableId, Time};
use tokio::time::Instant;

use super::erasing::TOGETHER;
use super::{Gateway, out_of_touch};
use crate::peers::messages::{Entries, Losses, Question, Tied};

/// At most about this many nodes of each graph are compared in one relation, and at least the second number of each partition.
/// Where there are more ties, feeds in another order change many of them.
const MOST_NODES: (u32, u32) = (1 << 15, 64);

/// One of the two graphs.
struct Side<'a> {
    gateway: &'a Gateway,
    schema: Schema,
    clock: ClockStatus,
    newest: Epoch,
    deadline: Instant,
}

impl Gateway {
    /// Whether no tie is found that went another way in an `heir`.
    pub(crate) async fn ties_agree_with(
        &self,
        heir: &Self,
        deadline: Instant,
    ) -> Result<bool, Error> {
        let (own, heir) = tokio::try_join!(Side::of(self, deadline), Side::of(heir, deadline))?;
        if own.clock.feeds.is_empty() && heir.clock.feeds.is_empty() {
            return Ok(true);
        }
        let floor = own.clock.floor.or(own.clock.time).unwrap_or(Time::MIN);
        for relation in own.schema.relations.iter() {
            let Ok(heirs) = heir.schema.relation_named(own.schema.triple(relation)) else {
                continue;
            };
            let since = own.start_of(relation.table).max(heir.start_of(heirs.table));
            let (here, there) = ((relation.table, since), (heirs.table, since));
            let (a, b) = tokio::try_join!(own.tied(here), heir.tied(there))?;
            let ids = Arc::new(Vec::from_iter(BTreeSet::from_iter(a.into_iter().chain(b))));
            if ids.is_empty() {
                continue;
            }
            // Either may have erased edges that the other has not, or never had. So those count only on the greater side.
            let is_within = |some: &BTreeMap<_, u64>, others: &BTreeMap<_, u64>| {
                some.iter().all(|(id, &count)| count <= others.get(id).copied().unwrap_or(0))
            };
            // The heir is asked last, since both may be taking writes.
            let (early, all, most) = tokio::try_join!(
                own.losses(here, &ids, (floor, false)),
                own.losses(here, &ids, (Time::MAX, false)),
                own.losses(here, &ids, (floor, true))
            )?;
            let (heirs_early, heirs_all, heirs_least) = tokio::try_join!(
                heir.losses(there, &ids, (floor, true)),
                heir.losses(there, &ids, (Time::MAX, true)),
                heir.losses(there, &ids, (floor, false))
            )?;
            if !(is_within(&early, &heirs_early)
                && is_within(&all, &heirs_all)
                && is_within(&heirs_least, &most))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl<'a> Side<'a> {
    async fn of(gateway: &'a Gateway, deadline: Instant) -> Result<Self, Error> {
        let asked = gateway.ports().catalog.propose(Command::ReadClock, deadline).await?;
        let Outcome::ClockStatus(clock) = asked else { return Err(out_of_touch()) };
        let schema = gateway.schema(true, deadline).await?;
        Ok(Self { gateway, schema, clock, newest: gateway.ports().state().newest(), deadline })
    }

    /// The time from which a relation's entries are compared. Earlier ones came with the export, or have left the window.
    fn start_of(&self, table: TableId) -> Time {
        let (first, clock) = (self.schema.timed.map(|it| it.first_clock), self.clock.time);
        let horizon = self.schema.only(table).zip(clock).map(|(it, clock)| it.next_horizon(clock));
        first.max(horizon).unwrap_or(Time::MIN)
    }

    async fn tied(&self, entries: (TableId, Time)) -> Result<Vec<NodeId>, Error> {
        let most = (MOST_NODES.0 / self.schema.partitions).max(MOST_NODES.1);
        self.ask_all(entries, |among| Tied { among, most }).await
    }

    async fn losses(
        &self,
        entries: (TableId, Time),
        ids: &Arc<Vec<NodeId>>,
        (before, with_erased): (Time, bool),
    ) -> Result<BTreeMap<NodeId, u64>, Error> {
        let mut all = self
            .ask_all(entries, |among| Losses { among, ids: ids.clone(), before, with_erased })
            .await?;
        // Each partition names an erased node, and the greatest count wins.
        all.sort_unstable();
        Ok(BTreeMap::from_iter(all))
    }

    async fn ask_all<T, Q: Question<Answer = Option<Vec<T>>> + Clone>(
        &self,
        (table, since): (TableId, Time),
        question: impl Fn(Entries) -> Q,
    ) -> Result<Vec<T>, Error> {
        let ask = |partition| {
            let question = question(Entries { partition, table, since, at_least: self.newest });
            self.gateway.ask_any(&self.schema, partition, question, self.deadline)
        };
        let partitions = stream::iter((0..self.schema.partitions).map(PartitionId));
        partitions.map(ask).buffer_unordered(4 * TOGETHER).try_concat().await
    }
}
