//! Answers an erasure's questions.

use std::time::Duration;

use shoal_graph::{ReadError, Spot, StoreError, Trail, View};
use shoal_types::{Epoch, Handle, NodeId, PartitionId};
use tokio::time::Instant;

use super::Replicas;
use crate::peers::messages::{Ageless, CreatedBy, ErasedSince, Later, Lives, Trace, TraceLater};
use crate::shortage::Shortage;

/// A question waits this long for its replica to reach the epoch.
const EPOCH_WAIT: Duration = Duration::from_millis(250);
/// About the memory that one answer to a [`Trace`] takes.
const TRACE_BYTES: usize = 4 << 20;

impl Replicas {
    pub(super) async fn lives(
        &self,
        Lives { shard, table, ids, at_least }: Lives,
    ) -> Option<Vec<(NodeId, Handle)>> {
        let read = move |view: View| {
            let mut lives = Vec::new();
            view.of(table).ok().flatten().map_or(Ok(()), |it| it.lives(&ids, &mut lives))?;
            Ok(lives)
        };
        self.read_newest(shard, at_least, read).await
    }

    pub(super) async fn trace(
        &self,
        question: Trace,
    ) -> Result<Option<(Vec<Spot>, Option<Trail>)>, Shortage> {
        let Trace { partition, table, nodes, from, at_least } = question;
        let read = move |view: View| {
            let mut spots = Vec::new();
            view.trace((table, &nodes), from, &mut spots).map(|next| (spots, next))
        };
        let _room = self.room(TRACE_BYTES).await?;
        Ok(self.read_newest(partition, at_least, read).await)
    }

    pub(super) async fn trace_later(
        &self,
        question: TraceLater,
    ) -> Result<Option<Later>, Shortage> {
        let TraceLater { partition, table, nodes, since, at_least } = question;
        let _room = self.room(TRACE_BYTES).await?;
        let Some(slot) = self.slot(partition) else { return Ok(None) };
        let replica = slot.serving_at(at_least, Instant::now() + EPOCH_WAIT).await;
        let Some(replica) = replica.filter(|it| it.applied() >= at_least) else { return Ok(None) };
        let outcome =
            self.ports.disk.run(move || replica.spots_after((table, &nodes), since)).await;
        if let Err(StoreError::Damaged(damage)) = &outcome {
            self.condemn_for(partition, damage);
        }
        let later = |found: Option<(_, _)>| {
            let (spots, through) = found.unzip();
            Later { spots: spots.unwrap_or_default(), through }
        };
        Ok(outcome.ok().map(later))
    }

    pub(super) async fn erased_since(&self, question: ErasedSince) -> Option<Vec<(NodeId, Epoch)>> {
        let ErasedSince { partition, table, ids, since, at_least } = question;
        let read = move |view: View| {
            let view = view.of(table).ok().flatten();
            let erased = |&id: &NodeId| Some((id, view.as_ref()?.erasure_after(id, since)?));
            Ok(ids.iter().filter_map(erased).collect())
        };
        self.read_newest(partition, at_least, read).await
    }

    pub(super) async fn ageless(&self, question: Ageless) -> Option<Vec<Handle>> {
        let Ageless { partition, table, nodes, at_least } = question;
        let are_dated = self.ports.state().layout.dated_from <= Epoch::IMPORT;
        self.read_newest(partition, at_least, move |it| it.ageless((table, &nodes), are_dated))
            .await
    }

    pub(super) async fn created_by(&self, question: CreatedBy) -> Option<Vec<Handle>> {
        let CreatedBy { partition, table, mut nodes, latest, at_least } = question;
        let read = move |view: View| {
            let view = view.of(table).ok().flatten();
            // One that has been dropped as idle has no time any more.
            nodes.retain(|&node| {
                let mut times = Vec::new();
                view.as_ref().is_some_and(|it| it.created(&[node], &mut times).is_ok())
                    && times[0] <= latest
            });
            Ok(nodes)
        };
        self.read_newest(partition, at_least, read).await
    }

    pub(super) async fn read_newest<T: Send + 'static>(
        &self,
        partition: PartitionId,
        at_least: Epoch,
        read: impl FnOnce(View) -> Result<T, ReadError> + Send + 'static,
    ) -> Option<T> {
        let replica =
            self.slot(partition)?.serving_at(at_least, Instant::now() + EPOCH_WAIT).await?;
        let job = move || replica.view(replica.applied().max(at_least)).ok().map(read);
        let outcome = self.ports.disk.run(job).await?;
        if let Err(ReadError::Damaged(damage)) = &outcome {
            self.condemn_for(partition, damage);
        }
        outcome.ok()
    }
}
