//! Measures the disk, and deletes the stored parts that are no longer needed.
//!
//! When the disk is [short of space](crate::budget::headroom), that includes the parts that only a lagging peer
//! needs.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::backups::PATIENCE;
use shoal_catalog::{EpochRecord, State, WriteId};
use shoal_graph::Replica;
use shoal_protocol::version::Level;
use shoal_types::{Epoch, PartitionId};
use tokio::time::Instant;

use super::Replicas;
use super::slot::Slot;
use crate::Space;
use crate::budget::headroom::Gauge;
use crate::parts::PartName;

/// The server keeps a *reserve* of disk free. It is this much plus an eighth of the replicas' size, but
/// at most a quarter of the disk.
const LEAST_RESERVE: u64 = 64 << 20;
/// That eighth is at most this. Replicas that are larger consist of sealed files, which are never rewritten.
const MOST_SHARE: u64 = 256 << 30;
const TICK: Duration = Duration::from_millis(500);
/// Parts that are no longer needed are deleted this often while there is room, and at every tick
/// otherwise.
const SWEEP_EVERY: Duration = Duration::from_secs(3);
/// While the disk is short, the parts that a backup lacks are kept for this long. If it is so full that writes are
/// refused, they are kept only for as long as a backup that keeps up needs.
const FOR_BACKUPS_IF_SHORT: Duration = Duration::from_secs(60);
const FOR_BACKUPS_IF_FULL: Duration = Duration::from_secs(10);
const READ_AGAIN_EVERY: Duration = Duration::from_secs(1);

fn reserve(space: Space, replica_bytes: u64) -> u64 {
    (LEAST_RESERVE + (replica_bytes / 8).min(MOST_SHARE)).min(space.capacity / 4)
}

impl Replicas {
    /// Measures the disk and deletes the parts that are no longer needed, for ever.
    pub(super) async fn tend_space(self: Arc<Self>) {
        let (mut commits, mut swept) = (Commits::default(), Instant::now());
        loop {
            self.tick(TICK).await;
            let state = self.ports.state();
            commits.follow(&state);
            self.reserved.expire(state.fence);
            if self.headroom.has_just_put_off() {
                self.end_overdue_promises(&state);
            }
            let is_short = self.headroom.is_disk_short();
            let is_purging =
                state.layout.purged_by(self.ports.me.server) < state.layout.purging().epoch;
            if is_short || is_purging || swept.elapsed() >= SWEEP_EVERY {
                self.sweep_parts(state, commits.0.clone(), is_short).await;
                swept = Instant::now();
            }
            self.measure_disk().await;
            self.parts.limit_files_to(self.headroom.disk_reserve() / 4);
        }
    }

    /// Reads again the stored parts that could not be read, for ever. It is a loop of its own because a
    /// failing read can take seconds.
    pub(super) async fn retry_parts(self: Arc<Self>) {
        loop {
            self.tick(READ_AGAIN_EVERY).await;
            if self.parts.has_unread() {
                // No commit after `start_epoch` relies on what an earlier process stored, and the catalog
                // removes an epoch from its log only once the replicas have it in their checkpoints.
                let are_earlier_needless = self.ports.state().log.base() >= self.start_epoch;
                let parts = self.parts.clone();
                self.ports.disk.run(move || parts.read_again(are_earlier_needless)).await;
            }
        }
    }

    /// Measures the free disk and the reserve for the replicas of all graphs. Whether a write or a new
    /// replica fits is decided from these.
    pub(super) async fn measure_disk(&self) {
        // Read the replicas' sizes before the free space, so that a checkpoint that is written
        // meanwhile is counted at least once.
        let budget = self.budget.clone();
        let job = move || {
            let replicas = budget.replicas();
            let sum = |of: fn(&Replica) -> u64| replicas.iter().map(|it| of(it)).sum();
            let largest = replicas.iter().map(|it| it.largest_merge_disk_bytes()).max();
            (sum(|it| it.stats().disk_bytes), sum(|it| it.owed().disk), largest.unwrap_or(0))
        };
        let (replica_bytes, owed_bytes, largest_merge) = self.ports.disk.run(job).await;
        let space = self.ports.disk.space(&self.root).await;
        let free = space.free.saturating_sub(owed_bytes);
        let reserve = reserve(space, replica_bytes);
        // A stripe is written again before the old one is deleted, and holds at least one whole list.
        let for_merging = largest_merge.saturating_sub(reserve - reserve / 4).min(free);
        let gauge = Gauge::new(space.capacity, replica_bytes, free - for_merging, reserve);
        self.headroom.measure_disk(Gauge { for_merging, ..gauge });
    }

    /// Deletes the parts of writes that can no longer commit, and of epochs that the catalog has
    /// removed from its log. It removes an epoch only once the replicas have it in their checkpoints.
    ///
    /// With `early`, it also deletes those that this server has in a checkpoint. They were being kept
    /// for a peer that is behind, which will now copy the checkpoint instead. A backup cannot do that without a gap.
    async fn sweep_parts(
        &self,
        state: Arc<State>,
        recent: VecDeque<Arc<EpochRecord>>,
        early: bool,
    ) {
        let (slots, parts) = (self.slots(), self.parts.clone());
        let ended: Vec<_> = slots.iter().flat_map(|slot| slot.end_loans()).collect();
        // Nor are the parts from before an erasure kept for a server that is away.
        let purging = state.layout.purging();
        let is_away = state.layout.roster().any(|(_, it)| it.silent_since.is_some());
        let unwanted = if early {
            Epoch(u64::MAX)
        } else if is_away {
            purging.epoch
        } else {
            Epoch(0)
        };
        let room = match early {
            true if self.headroom.shortage().is_some() => FOR_BACKUPS_IF_FULL,
            true => FOR_BACKUPS_IF_SHORT,
            false => Duration::MAX,
        };
        // Below the level at which the catalog says what backups need, only the newest backup tells.
        let of_newest = state.backup.filter(|it| {
            !state.layout.has(Level::BACKUP_STORES) && state.now.since(it.at) <= room.min(PATIENCE)
        });
        let for_backups = state.first_for_backups(room).or(of_newest.map(|it| it.epoch.next()));
        let unwanted = for_backups.map_or(unwanted, |first| unwanted.min(Epoch(first.0 - 1)));
        let saved = |slot: &Arc<Slot>| {
            let own = slot.replica().map(|replica| replica.checkpointed().min(unwanted));
            Some((slot.partition, own.max(*slot.given_up.lock())?))
        };
        let checkpoints: HashMap<PartitionId, Epoch> = slots.iter().filter_map(saved).collect();
        let job = move || {
            drop(ended);
            let thinned = state.log.thinned();
            let cut = recent.iter().take_while(|record| record.epoch <= thinned);
            let epochs: HashMap<WriteId, Epoch> = (cut.chain(state.log.after(Epoch(0))))
                .flat_map(|record| record.writes.iter().map(|write| (write.write, record.epoch)))
                .collect();
            parts.sweep_erased(
                Some(purging.at).filter(|_| purging.epoch > Epoch(0)),
                |PartName { write, partition }| match epochs.get(&write) {
                    Some(&epoch) if epoch <= state.log.base() => false,
                    Some(epoch) if !state.log.covers(partition, Epoch(epoch.0 - 1)) => false,
                    Some(epoch) => checkpoints.get(&partition).is_none_or(|saved| saved < epoch),
                    None => write.begun >= state.fence,
                },
            )
        };
        for file in self.ports.disk.run(job).await {
            self.parts.vacate(file, &self.ports.disk).await;
        }
    }
}

/// The epochs of about the last minute, even if the log has dropped them. A write has a minute to
/// commit. So without these, the parts of a write that was committed lately would look like those of
/// one that may yet commit, and be kept.
#[derive(Default)]
struct Commits(VecDeque<Arc<EpochRecord>>);

impl Commits {
    fn follow(&mut self, state: &State) {
        let last = self.0.back().map_or(Epoch(0), |record| record.epoch);
        self.0.extend(state.log.after(last).filter(|record| record.at >= state.fence).cloned());
        while self.0.len() > 1 && self.0[0].at < state.fence {
            self.0.pop_front();
        }
    }
}
