//! Keeps room for each stored part, so that a write which is acknowledged can be applied, saved and
//! loaded again.
//!
//! A server gives a receipt only for parts whose [cost](Cost) it can promise. It keeps the promise until
//! they have been applied, until their gateway says that they will not be, or until they are too old to
//! be committed. A gateway may be paused, or its word may be lost, so while other writes need the room a promise ends
//! much sooner. The follower asks for the memory again when it applies a part. So a promise that was
//! lost in a restart, or never made because the part was fetched, can delay a replica but not kill it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_catalog::{State, Time, WriteId};
use shoal_graph::{Cost, Counts, Part};
use shoal_protocol::Resource;
use shoal_protocol::version::Level;
use shoal_types::PartitionId;
use tokio::time::Instant;

use super::Replicas;
use crate::budget::headroom::{Need, Promise, Purpose, Shortage};
use crate::parts::{PartName, SealedPart};
use crate::peers::messages::{Release, Reserve};
use crate::shortage::MOST_REMOVED;

/// Counting the items of more bytes of parts than this would hold up the other tasks of the thread.
const INLINE_BYTES: usize = 1 << 20;
/// A write is *overdue* after this much catalog time, and the second for each MiB that it was promised.
const OVERDUE_AFTER: Duration = Duration::from_millis(1500);
const TIME_PER_MIB: Duration = Duration::from_millis(200);

/// The promises for the parts of each write. The parts that came in one call share one.
#[derive(Default)]
pub(super) struct Reserved(Mutex<BTreeMap<WriteId, Parts>>);

#[derive(Default)]
struct Parts {
    promises: BTreeMap<PartitionId, Arc<Promise>>,
    /// What this server's member of the catalog needs for the write's nodes, beyond those promises.
    settling: Option<Promise>,
    /// Whether the gateway is done with the write. A part that arrives after that keeps no room.
    is_released: bool,
}

impl Reserved {
    /// Ends the promise for a part that has been applied, or could not be stored.
    pub fn end(&self, PartName { write, partition }: PartName) {
        let mut writes = self.0.lock();
        let Some(parts) = writes.get_mut(&write) else { return };
        parts.promises.remove(&partition);
        if parts.promises.is_empty() && !parts.is_released {
            writes.remove(&write);
        }
    }

    /// Ends the promises for the writes that began before the `fence`, and can no longer be committed.
    pub fn expire(&self, fence: Time) {
        let mut writes = self.0.lock();
        *writes = writes.split_off(&WriteId { begun: fence, nonce: 0 });
    }
}

impl Release {
    /// Whether `state` shows that these very parts were committed.
    pub fn is_committed(self, state: &State) -> bool {
        let record = state.log.record(self.decided);
        record.is_some_and(|record| record.writes.iter().any(|it| it.write == self.write))
    }
}

impl Replicas {
    /// Promises room to the parts of new writes, unless they would cut into a reserve.
    pub(super) async fn reserve(&self, parts: &[(PartName, SealedPart)]) -> Result<(), Shortage> {
        let (mut by_write, mut need) = (BTreeMap::<_, Vec<_>>::new(), Need::default());
        // A part that is here already has its promise, or was fetched and may have been applied.
        let new = Vec::from_iter(parts.iter().filter(|it| !self.parts.contains(it.0)).cloned());
        let removing = new.iter().filter(|it| Part::may_remove_many(it.1.bytes()));
        let (removing, mut passing) = (Vec::from_iter(removing.cloned()), 0);
        for (cost, (name, _)) in
            self.costs(new.clone(), !removing.is_empty()).await.into_iter().zip(&new)
        {
            need.disk += cost.disk;
            need.memory += cost.lasting_memory;
            // If memory is short, the parts are applied one after another.
            passing = passing.max(cost.passing_memory);
            by_write.entry(name.write).or_default().push(name.partition);
        }
        let bytes: u64 = parts.iter().map(|(_, part)| part.bytes().len() as u64).sum();
        self.budget.await_pace(need.memory).await;
        let need = Need { disk: need.disk + bytes, memory: need.memory + passing };
        let promise = Arc::new(self.room_to_store(need).await?);
        self.limit_removals(removing).await?;
        for (write, partitions) in by_write {
            // A replica that is being opened or copied will not apply the part soon.
            let served = partitions.into_iter().filter(|&it| self.serving(it).is_some());
            let served = Vec::from_iter(served.map(|partition| (partition, promise.clone())));
            let mut writes = self.reserved.0.lock();
            let parts = writes.entry(write).or_default();
            if !parts.is_released {
                parts.promises.extend(served);
            }
        }
        Ok(())
    }

    /// Promises the memory in which this server's member of the catalog will settle a write's nodes. That
    /// ends before the write's parts are applied, so the room that is kept for those counts towards it.
    pub(super) async fn reserve_to_settle(
        &self,
        Reserve { write, bytes }: Reserve,
    ) -> Result<(), Shortage> {
        let most = self.headroom.most_memory();
        if bytes > most {
            return Err(Shortage::Never { resource: Resource::Memory, needed: bytes, most });
        }
        let (state, me) = (self.ports.state(), self.ports.me.server);
        let holds_graph = state.layout.placements().iter().any(|it| it.replicas.contains(&me));
        self.budget
            .check_member(holds_graph)
            .inspect_err(|shortage| self.headroom.note_refusal(shortage))?;
        let kept = |parts: &Parts| parts.promises.values().map(|it| it.memory()).max();
        let kept = self.reserved.0.lock().get(&write).and_then(kept).unwrap_or(0);
        if bytes <= kept {
            return Ok(());
        }
        let promise = self.room_to_store(Need { disk: 0, memory: bytes - kept }).await?;
        let mut writes = self.reserved.0.lock();
        let parts = writes.entry(write).or_default();
        parts.settling = Some(promise).filter(|_| !parts.is_released);
        Ok(())
    }

    /// Refuses a part whose removals would hold up other writes for long.
    async fn limit_removals(&self, parts: Vec<(PartName, SealedPart)>) -> Result<(), Shortage> {
        // An earlier gateway could not read the refusal.
        if parts.is_empty() || !self.ports.state().layout.has(Level::OWNED_ERASURES) {
            return Ok(());
        }
        let served = parts.into_iter().filter_map(|it| Some((self.serving(it.0.partition)?, it.1)));
        let served = Vec::from_iter(served);
        let job = move || served.iter().map(|(it, part)| it.further_removed(part.bytes())).max();
        let most = self.ports.disk.run(job).await.filter(|&it| it > MOST_REMOVED);
        most.map_or(Ok(()), |it| Err(Shortage::TooManyRemoved(it)))
    }

    async fn room_to_store(&self, need: Need) -> Result<Promise, Shortage> {
        let promise =
            self.budget.promise_for(Purpose::Stored, &self.ports.disk, need, Instant::now());
        promise.await.inspect_err(|shortage| self.headroom.note_refusal(shortage))
    }

    async fn costs(&self, parts: Vec<(PartName, SealedPart)>, may_remove_many: bool) -> Vec<Cost> {
        let Some(schema) = self.ports.state().schema().cloned() else { return Vec::new() };
        let bytes: usize = parts.iter().map(|(_, part)| part.bytes().len()).sum();
        let is_quick = bytes <= INLINE_BYTES && !may_remove_many;
        let replicas = Vec::from_iter(parts.iter().map(|(name, _)| self.serving(name.partition)));
        let job = move || {
            let costs = parts.iter().zip(replicas).map(|((_, part), replica)| match replica {
                Some(replica) => replica.cost_of(part.bytes()),
                None => Counts::UNKNOWN.cost_of(part.bytes(), &schema),
            });
            costs.collect()
        };
        if is_quick { job() } else { self.ports.disk.run(job).await }
    }

    /// Ends the promises for the writes that should have been committed by now, but for those that wait to be applied.
    pub(super) fn end_overdue_promises(&self, state: &State) {
        let applied = self.held().into_iter().map(|it| it.1).min().unwrap_or(state.newest());
        let unapplied = state.log.after(applied).flat_map(|record| &record.writes);
        let unapplied = BTreeSet::from_iter(unapplied.map(|it| it.write));
        for (write, parts) in self.reserved.0.lock().iter_mut() {
            let promises = parts.promises.values().map(|it| &**it).chain(&parts.settling);
            let mebibytes = promises.map(Promise::memory).max().unwrap_or(0) >> 20;
            if state.now.since(write.begun) > OVERDUE_AFTER + TIME_PER_MIB * mebibytes as u32
                && !unapplied.contains(write)
            {
                (parts.promises, parts.settling) = Default::default();
            }
        }
    }

    /// Ends the promises for a write, but for those of its parts that are committed and not yet applied.
    pub(super) fn release(&self, release: Release) {
        let (state, Release { write, decided }) = (self.ports.state(), release);
        if state.newest() < decided {
            return;
        }
        let is_committed = release.is_committed(&state);
        let is_due = |&partition: &PartitionId| {
            is_committed && self.serving(partition).is_some_and(|it| it.applied() < decided)
        };
        let mut writes = self.reserved.0.lock();
        let parts = writes.entry(write).or_default();
        (parts.is_released, parts.settling) = (true, None);
        parts.promises.retain(|partition, _| is_due(partition));
    }
}
