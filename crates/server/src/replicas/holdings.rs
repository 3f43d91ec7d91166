//! The replicas and the mirror, as reads see them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use shoal_graph::{Outlook, TableId};
use shoal_graph::{View, ViewError};
use shoal_protocol::ClusterMap;
use shoal_protocol::reads::{Refusal, Witness};
use shoal_types::{Epoch, PartitionId};
use tokio::time::timeout;

use super::Replicas;
use crate::catalog::Mirror;
use crate::reads::{At, Holdings, PastRead};

/// How long a teller waits to hear of a placement that a voter knows already.
const MAP_WAIT: Duration = Duration::from_millis(100);

pub(crate) struct Held {
    pub replicas: Arc<Replicas>,
    pub mirror: Mirror,
}

#[tonic::async_trait]
impl Holdings for Held {
    fn map(&self) -> Arc<ClusterMap> {
        self.mirror.map()
    }

    fn held(&self) -> Vec<(PartitionId, Epoch)> {
        self.replicas.held()
    }

    fn start_epoch(&self) -> Epoch {
        self.replicas.latest_start_epoch()
    }

    async fn call_roll(&self, epoch: Epoch) -> Vec<Witness> {
        let witnesses = self.replicas.call_roll(epoch).await;
        // The client counts a witness only if it is also sent a map that is as new.
        let version = witnesses.iter().map(|it| it.map_version).max().unwrap_or(0);
        timeout(MAP_WAIT, self.mirror.wait_for(|it| it.layout.version >= version)).await.ok();
        witnesses
    }

    async fn view(&self, partition: PartitionId, at: At, until: Instant) -> Result<View, Refusal> {
        let (At::Exactly(wanted) | At::AtLeast(wanted)) = at;
        let slot = self.replicas.slot(partition).ok_or(Refusal::NotServing)?;
        let replica = slot.serving_at(wanted, until.into()).await.ok_or(Refusal::NotServing)?;
        if replica.purged() < self.mirror.state().layout.finished_erasure() {
            return Err(Refusal::NotServing);
        }
        let refusal = |error| match error {
            ViewError::NotYet => Refusal::Behind,
            ViewError::Expired => Refusal::Expired,
            ViewError::Unreadable(damage) => {
                damage.inspect(|damage| self.damaged(partition, damage));
                Refusal::NotServing
            }
        };
        match at {
            // Refuse an expired epoch even if the replica still has it, so that all replicas answer
            // alike.
            At::Exactly(epoch) if self.mirror.state().is_expired(epoch) => Err(Refusal::Expired),
            At::Exactly(epoch) if replica.must_recall(epoch) => {
                self.replicas.ports.disk.run(move || replica.view(epoch)).await.map_err(refusal)
            }
            At::Exactly(epoch) => replica.view(epoch).map_err(refusal),
            At::AtLeast(epoch) => {
                replica.view(replica.applied().max(epoch)).map_err(|_| Refusal::Behind)
            }
        }
    }

    fn confirmed(&self, epoch: Epoch) -> Option<Instant> {
        self.mirror.fresh_until(epoch)
    }

    fn has_old_rows_on_disk(&self) -> bool {
        let slots = self.replicas.slots.read();
        slots.values().any(|slot| slot.serving().is_some_and(|it| it.has_old_rows_on_disk()))
    }

    fn is_loading_rows(&self) -> bool {
        let slots = self.replicas.slots.read();
        slots.values().any(|slot| slot.is_loading_rows.load(Ordering::Relaxed))
    }

    fn is_short_of_memory(&self) -> bool {
        let slots = self.replicas.slots.read();
        slots.values().any(|slot| slot.serving().is_some_and(|replica| replica.has_evicted_rows()))
    }

    fn expect(
        &self,
        partition: PartitionId,
        outlook: &Outlook,
        window: Option<i64>,
        reads: &[(TableId, usize)],
    ) {
        if let Some(replica) = self.replicas.slot(partition).and_then(|it| it.serving()) {
            reads.iter().for_each(|&(table, nodes)| replica.expect(table, outlook, window, nodes));
        }
    }

    fn answered_past(&self, partition: PartitionId, copy: &dyn Fn(usize) -> Vec<PastRead>) {
        self.replicas.slot(partition).inspect(|slot| slot.audience.lock().note(copy));
    }

    fn stands_in(&self) -> Vec<PartitionId> {
        let slots = self.replicas.slots.read();
        slots
            .values()
            .filter(|it| it.audience.lock().holds_clients())
            .map(|it| it.partition)
            .collect()
    }

    fn damaged(&self, partition: PartitionId, damage: &shoal_graph::Damage) {
        self.replicas.condemn_for(partition, damage);
    }
}
