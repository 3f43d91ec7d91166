//! Finding the nodes that a write names, and which of them it creates.
//!
//! The first look is at whichever replicas of the directory answer, however far behind. That is safe,
//! because the catalog refuses the write if one of its new ids has been created since, or if one of its
//! nodes may have been dropped as idle. The gateway then looks again, at the newest epoch.

use shoal_protocol::Error;
use shoal_types::{Epoch, Handle, NodeId, PartitionId, Schema, Time};
use tokio::time::Instant;

use super::request::Write;
use super::split::Split;
use super::{Gateway, store};

/// Looking up a write's hints may take one part in this many of the time that it has left.
const HINT_SHARE: u32 = 4;

/// What the directory said of a write's ids.
pub(super) struct Resolved {
    /// For each of the write's ids, its handle, unless the write creates it.
    pub found: Vec<Option<Handle>>,
    /// The nodes that the write creates: first those that it gives a row, in its order, and then
    /// those that get zeros, ascending.
    pub created: Vec<NodeId>,
    /// How many of those get zeros.
    pub zero_rows: usize,
    /// An epoch at which none of those existed.
    pub looked: Epoch,
    /// Every node that was found has had a row or an edge at this time or later.
    pub active_since: Time,
    /// The partition that the writer's hint names, for each of the first nodes in `created`. It may
    /// be empty.
    pub hints: Vec<Option<PartitionId>>,
}

impl Gateway {
    /// With `is_retry`, nothing that may be out of date is used.
    pub(super) async fn resolve(
        &self,
        schema: &Schema,
        write: &Write,
        is_retry: bool,
        deadline: Instant,
    ) -> Result<Resolved, Error> {
        let newest = || self.ports().catalog.newest_epoch(deadline);
        let (ids, mut looked) = (write.ids(), if is_retry { newest().await? } else { Epoch(0) });
        let mut answers = self.directory.locate(schema, ids, looked, deadline).await?;
        let state = self.ports().state();
        let mut absent = Vec::new();
        for (place, (answer, &id)) in answers.iter_mut().zip(ids).enumerate() {
            if answer.is_err() {
                match self.newcomers.lock().get(id, &state).filter(|_| !is_retry) {
                    Some(newcomer) => *answer = Ok(newcomer),
                    None => absent.extend((!write.has_row(id)).then_some(place)),
                }
            }
        }
        let mut missing = Vec::new();
        if write.creates_missing {
            missing.extend(absent.drain(..).map(|place| ids[place]));
            missing.sort_unstable();
            missing.dedup();
        }
        // An acknowledged write may have made the nodes that a replica did not know.
        if !absent.is_empty() && !is_retry {
            let again = Vec::from_iter(absent.iter().map(|&place| ids[place]));
            let again = self.directory.locate(schema, &again, newest().await?, deadline).await?;
            absent.iter().zip(again).for_each(|(&place, answer)| answers[place] = answer);
            absent.retain(|&place| answers[place].is_err());
        }
        if !absent.is_empty() {
            return Err(self
                .unknown(schema, absent.iter().map(|&at| ids[at]).collect(), deadline)
                .await);
        }
        looked = answers.iter().filter_map(|answer| answer.err()).min().unwrap_or(looked);
        let created = write.rows().filter(|&place| answers[place].is_err());
        let near = created.clone().filter_map(|place| write.near.get(place - write.rows().start));
        let near: Vec<NodeId> = near.copied().collect();
        Ok(Resolved {
            hints: self.partitions_of(schema, &near, deadline).await,
            zero_rows: missing.len(),
            created: created.map(|place| ids[place]).chain(missing).collect(),
            looked,
            active_since: answers
                .iter()
                .flatten()
                .map(|&(_, active)| active)
                .fold(Time::MAX, Time::min),
            found: answers.iter().map(|answer| answer.ok().map(|(handle, _)| handle)).collect(),
        })
    }

    /// The partition of each node, as far as the directory says soon. No write fails for the sake of a hint.
    async fn partitions_of(
        &self,
        schema: &Schema,
        ids: &[NodeId],
        deadline: Instant,
    ) -> Vec<Option<PartitionId>> {
        let soon = Instant::now() + deadline.saturating_duration_since(Instant::now()) / HINT_SHARE;
        let answers = self.directory.locate(schema, ids, Epoch(0), soon).await.unwrap_or_default();
        answers.into_iter().map(|answer| Some(schema.owners().of(answer.ok()?.0))).collect()
    }

    /// The error for ids that the newest epoch does not hold.
    async fn unknown(&self, schema: &Schema, mut ids: Vec<NodeId>, deadline: Instant) -> Error {
        // Even this error is given only if the partitions that were asked have a majority.
        let asked = Split::touching(ids.iter().map(|&id| schema.shard_of(id)));
        let state = self.ports().state();
        let name = self.name(&state);
        if let Err(error) =
            store::store(&self.stores, &self.full, &state, schema.graph, name, &asked, deadline)
                .await
        {
            return error;
        }
        ids.sort_unstable();
        ids.dedup();
        Error::UnknownNode { ids: ids.into_iter().map(|id| id.0).collect() }
    }
}
