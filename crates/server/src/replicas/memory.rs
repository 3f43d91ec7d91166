//! Keeps each replica's feature rows within its share of the [budget](crate::budget), loads those that fit,
//! and checks what is in memory.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use shoal_graph::{Damage, Epoch, PartitionId, Replica, Size};
use tokio::time::{Instant, sleep, sleep_until};

use super::Replicas;
use super::slot::Slot;
use crate::budget::audit::Cover;

const TICK: Duration = Duration::from_millis(500);
/// How long an old version of a row stays in memory after a newer epoch has replaced it. Few reads are
/// of an older epoch, unless it is pinned.
const IN_USE: Duration = Duration::from_secs(2);
/// A replica that is being opened waits at most this long for its rows to be loaded. After that it
/// answers reads while it loads the rest.
pub(super) const WARM_UP: Duration = Duration::from_secs(6);
/// Loading rows from disk, or *warming*, takes up to this many threads. Each reads [`WARMING_BYTES`]
/// before the free memory is measured again.
const WARMING_THREADS: u64 = 8;
const WARMING_BYTES: u64 = 128 << 20;
/// A thread looks at the time after reading this much, since the disk may be slow.
const WARMING_STEP_BYTES: u64 = 1 << 20;
/// Rows are read in whole blocks, so such a step loads up to about this much.
const LOADED_STEP_BYTES: u64 = 2 << 20;
/// What has waited for the clock at earlier epochs may be cached in the free memory divided by this.
const RECALLED_SHARE: u64 = 8;
/// Each tick spends at most about this long on moving nodes to the disk.
const PAGING_TIME: Duration = Duration::from_millis(300);
const SCRUB_BYTES_PER_S: u64 = 128 << 20;
const SCRUB_REST: Duration = Duration::from_secs(30);

impl Replicas {
    /// Keeps the rows within the memory that there is, and loads those that there is room for.
    pub(super) async fn manage_memory(self: Arc<Self>) {
        self.tick(TICK).await;
        loop {
            let mut evicted = self.evict_now().await;
            self.page_out_nodes().await;
            self.recount().await;
            let lacks_slices = |it: &Arc<Slot>| it.replica().is_some_and(|it| it.lacks_slices());
            let (urgent, others): (Vec<_>, Vec<_>) =
                self.slots().into_iter().partition(lacks_slices);
            for slot in urgent.iter().chain(&others) {
                if evicted.elapsed() >= TICK {
                    evicted = self.evict_now().await;
                }
                if let Some(replica) = slot.replica()
                    && let Err(damage) =
                        self.warm(&replica, Instant::now() + TICK, Replica::is_cold).await
                {
                    slot.condemn(&replica, &damage);
                }
                if slot.replica().is_some_and(|it| !it.is_too_cold_to_serve()) {
                    slot.is_loading_rows.store(false, Ordering::Relaxed);
                }
            }
            if urgent.is_empty() {
                self.tick(TICK).await
            } else {
                sleep_until(evicted + TICK).await
            }
        }
    }

    /// Measures memory whenever nothing else has lately. Evicting or loading rows can take many seconds, in which
    /// writes must not be taken or refused by what was free before.
    pub(super) async fn keep_measuring(self: Arc<Self>) {
        loop {
            self.tick(TICK).await;
            if self.headroom.age_of_measurement() > TICK + TICK / 2 {
                self.budget.measure(&self.ports.disk).await;
            }
        }
    }

    /// Returns the time at which it has finished.
    async fn evict_now(self: &Arc<Self>) -> Instant {
        let replicas = self.clone();
        self.ports.disk.run(move || replicas.evict()).await;
        Instant::now()
    }

    /// Moves some tables of quiet nodes to the disk, if the budget asks for that.
    async fn page_out_nodes(&self) {
        if !self.budget.are_nodes_in_the_way() {
            return;
        }
        let replicas = Vec::from_iter(self.slots().into_iter().filter_map(|it| it.replica()));
        let until = std::time::Instant::now() + PAGING_TIME;
        let goes_on = move || std::time::Instant::now() < until;
        let job = move || {
            replicas.iter().take_while(|_| goes_on()).try_for_each(|it| it.page_out_nodes(&goes_on))
        };
        if let Err(error) = self.ports.disk.run(job).await {
            tracing::debug!(%error, "quiet nodes stay in memory");
        }
    }

    /// What each replica holds at an epoch, as far as they can tell.
    pub(crate) async fn sizes_at(&self, epoch: Epoch) -> Vec<(PartitionId, Size)> {
        let replicas = Vec::from_iter(self.slots().into_iter().filter_map(|it| it.replica()));
        let count = move || {
            replicas.iter().filter_map(|it| Some((it.partition(), it.size_at(epoch)?))).collect()
        };
        self.ports.disk.run(count).await
    }

    /// Brings the replicas' counts of edges up to date.
    pub(crate) async fn recount(&self) {
        for slot in self.slots() {
            let Some(replica) = slot.replica().filter(|it| it.list_memory().all_bytes > 0) else {
                continue;
            };
            let counted = replica.clone();
            if let Err(damage) = self.ports.disk.run(move || counted.recount()).await {
                slot.condemn(&replica, &damage);
            }
        }
    }

    /// Works out each replica's share of memory again, and frees the rows that exceed it and the old
    /// versions that are no longer read. Blocks.
    fn evict(&self) {
        let state = self.ports.state();
        for slot in self.slots().iter().filter(|it| it.has_history_on_disk()) {
            slot.replica().inspect(|it| self.budget.note_duty(it, self.is_on_duty(slot)));
        }
        let in_use = state.log.last_as_old_as(IN_USE, state.now);
        // The budget also has the replicas of other graphs. Skip those, since `in_use` is an epoch of
        // this graph.
        let replicas = self.budget.divide(&*self.ports.disk);
        self.budget.adjust_brake();
        let spare = self.budget.loadable_bytes() / RECALLED_SHARE / replicas.len().max(1) as u64;
        let is_contested = replicas.iter().any(|it| it.has_old_rows_on_disk());
        for replica in replicas {
            if state.schema().is_some_and(|own| own.graph == replica.schema().graph) {
                replica.limit_recalled_memory(spare.max(self.budget.unsaved_bytes()));
                replica.count_tick(is_contested);
                replica.evict(in_use);
                if is_contested && tracing::enabled!(tracing::Level::TRACE) {
                    let (rows, lists) = (replica.row_memory(), replica.list_memory());
                    tracing::trace!(partition = %replica.partition(), fixed = replica.fixed_bytes(), ?rows, ?lists);
                }
            }
        }
    }

    /// Loads a replica's rows for as long as it `is_cold`, or until the time is up.
    pub(super) async fn warm(
        &self,
        replica: &Arc<Replica>,
        until: Instant,
        is_cold: fn(&Replica) -> bool,
    ) -> Result<(), Damage> {
        while is_cold(replica) && Instant::now() < until {
            self.budget.measure(&self.ports.disk).await;
            let rows = replica.row_memory();
            let bytes =
                rows.wanted_bytes + rows.wanted_past_bytes + replica.list_memory().all_bytes;
            let all_steps @ 1.. = self.budget.loadable_bytes() / LOADED_STEP_BYTES else { break };
            let threads = (bytes / WARMING_BYTES).clamp(1, WARMING_THREADS.min(all_steps));
            let _cover = Cover::new(all_steps.min(u32::MAX.into()) * LOADED_STEP_BYTES);
            let load = |_| {
                let replica = replica.clone();
                self.ports.disk.run(move || {
                    let steps = 0..(WARMING_BYTES / WARMING_STEP_BYTES).min(all_steps / threads);
                    let mut steps = steps.take_while(|_| Instant::now() < until);
                    steps.try_for_each(|_| replica.warm(WARMING_STEP_BYTES))
                })
            };
            try_join_all((0..threads).map(load)).await?;
        }
        Ok(())
    }

    /// Looks for rows, nodes and lists that have been corrupted in memory, and has their replicas repaired.
    pub(super) async fn scrub_memory(self: Arc<Self>) {
        loop {
            sleep(SCRUB_REST).await;
            for slot in self.slots() {
                let Some(replica) = slot.replica() else { continue };
                let scrubbed = replica.clone();
                let job = move |pace: &mut dyn FnMut(u64)| scrubbed.scrub_memory(pace);
                if let Err(damage) = self.ports.disk.paced(Some(SCRUB_BYTES_PER_S), job).await {
                    slot.condemn(&replica, &damage);
                }
            }
        }
    }
}
