//! Background tasks that keep memory, disks and the log of epochs bounded.
//!
//! Each is a separate loop, which takes the replicas one at a time and at a limited rate, so that
//! reads keep most of the machine. Only small checkpoints are written several at a time. What may be
//! deleted is decided by the catalog, never by this server's clock.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use shoal_catalog::{Command, State};
use shoal_graph::{Checkpoint, Replica, StoreError};
use shoal_types::Epoch;
use tokio::time::{Instant, sleep};

use super::Replicas;
use super::slot::Slot;
use crate::budget::headroom::AFTER_DISK_ERROR;
use crate::budget::small_jobs::{SMALL_JOBS, SmallJobs};

const TICK: Duration = Duration::from_millis(500);
/// The short pause after a step of compaction, since the next may already be due.
const BUSY_TICK: Duration = Duration::from_millis(100);
/// A write is saved in a checkpoint about this long after its commit, which bounds what a restart must
/// replay. If the retention time is shorter, that is used instead.
///
/// Stored parts must be gone within 90 s. They wait for this, then for the minute that an
/// [earlier](super::earlier) checkpoint is kept, for the rest of their file, and for the next sweep.
pub(super) const CHECKPOINT_AGE: Duration = Duration::from_secs(12);
/// A checkpoint is small if it has no more than this to save.
const SMALL_BYTES: u64 = 1 << 20;
const COMPACTION_BYTES_PER_S: u64 = 128 << 20;
const COMPACTION_RETRY: Duration = Duration::from_secs(2);
const SCRUB_BYTES_PER_S: u64 = 8 << 20;
const SCRUB_REST: Duration = Duration::from_secs(30);
/// A replica is checkpointed this soon after a write if the server has no room for the log. So is one that a peer
/// wants to copy, since the peer accepts no checkpoint that is older than its own.
const EARLY_CHECKPOINT_AGE: Duration = Duration::from_secs(2);
/// After a full compaction to free space, the next one waits this many times as long as it took, and at
/// least [`RECLAIM_REST`].
const RECLAIM_PATIENCE: u32 = 4;
const RECLAIM_REST: Duration = Duration::from_secs(5);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

type Step = fn(&Replica, &mut dyn FnMut(u64)) -> Result<(), StoreError>;

impl Replicas {
    /// Writes the checkpoints that are not small, and compacts the files of rows.
    pub(super) async fn compact(self: Arc<Self>) {
        let is_due = |slot: &Slot, replica: &Replica| {
            // A replica that is still at the import's epoch is never compacted. Its manifest is checked
            // against the digest that the catalog has, and so must not change.
            replica.applied() > Epoch::IMPORT
                && (replica.wants_compaction()
                    || (replica.unsaved_bytes() > SMALL_BYTES
                        && self.needs_checkpoint(slot, replica)))
        };
        self.take_steps(is_due, Replica::compact, None).await;
    }

    /// Writes the small checkpoints. Such a one spends its time waiting for the disk to sync. So one after
    /// another, those of a thousand replicas would take longer than stored parts may stay.
    pub(super) async fn write_small_checkpoints(self: Arc<Self>) {
        let is_due = |slot: &Slot, replica: &Replica| {
            replica.unsaved_bytes() <= SMALL_BYTES && self.needs_checkpoint(slot, replica)
        };
        self.take_steps(is_due, Replica::write_checkpoint, Some(&self.budget.small_checkpoints))
            .await;
    }

    /// Merges the tails of the neighbor lists into new stripes. It is a loop of its own so that no
    /// checkpoint waits for it. If memory is short it merges early, so that no write is refused for
    /// room that tails take.
    pub(super) async fn merge(self: Arc<Self>) {
        let is_due = |_: &Slot, replica: &Replica| {
            let is_needed = || self.headroom.is_memory_short() && replica.wants_early_merge();
            replica.applied() > Epoch::IMPORT && (replica.wants_merge() || is_needed())
        };
        self.take_steps(is_due, Replica::merge_early, None).await;
    }

    /// Takes a step on each replica for which one is due, for ever. Steps that are `small` are taken several
    /// at a time.
    async fn take_steps(
        &self,
        is_due: impl Fn(&Slot, &Replica) -> bool,
        step: Step,
        small: Option<&SmallJobs>,
    ) {
        let at_once = if small.is_some() { SMALL_JOBS } else { 1 };
        let (is_due, wants_merge) = (&is_due, &AtomicBool::new(false));
        loop {
            sleep(if wants_merge.swap(false, Relaxed) { BUSY_TICK } else { TICK }).await;
            let take = |slot: Arc<Slot>| async move {
                let due = || slot.compactable().filter(|it| is_due(&slot, it));
                let place = match small {
                    Some(_) if due().is_none() => return,
                    Some(jobs) => Some(jobs.place().await),
                    None => None,
                };
                let Some(replica) = due() else { return };
                let kept = replica.clone();
                let job = move |pace: &mut dyn FnMut(u64)| step(&kept, pace);
                let outcome = self.ports.disk.paced(Some(COMPACTION_BYTES_PER_S), job).await;
                drop(place);
                match outcome {
                    Ok(()) => {
                        slot.note(None);
                        wants_merge.fetch_or(replica.wants_merge(), Relaxed);
                    }
                    Err(StoreError::Damaged(damage)) => slot.condemn(&replica, &damage),
                    // Unless another merge has the room for a moment, the status says that memory is full.
                    Err(error @ StoreError::NoMemory(_)) => {
                        tracing::warn!(partition = %slot.partition, %error, "cannot compact yet");
                        sleep(COMPACTION_RETRY).await;
                    }
                    Err(error) => {
                        slot.note(Some(format!("cannot compact: {error}")));
                        self.decline_move(&slot);
                        sleep(COMPACTION_RETRY).await;
                    }
                }
            };
            stream::iter(self.slots()).for_each_concurrent(at_once, take).await;
        }
    }

    /// While writes are refused for lack of disk or memory, gives back whatever has expired. Ordinary
    /// compaction would wait for more writes first.
    pub(super) async fn reclaim(self: Arc<Self>) {
        let (mut reclaimed, mut awaited) = (HashMap::new(), HashMap::new());
        loop {
            sleep(RECLAIM_REST).await;
            for slot in self.slots() {
                let state = self.ports.state();
                let retained = (state.horizon, state.pinned());
                // A read or a peer's copying may have kept old files in use, so that they could not be
                // deleted. The compaction is therefore repeated even if nothing more has expired, at
                // growing intervals.
                let last: Option<&(_, Instant, Duration)> = reclaimed.get(&slot.partition);
                let last = last.filter(|(before, ..)| *before == retained);
                let rest = last.map_or(RECLAIM_REST, |(.., rest)| *rest * 2);
                let is_due = self.headroom.shortage().is_some()
                    && state.horizon > Epoch::IMPORT
                    && last.is_none_or(|(_, at, rest)| at.elapsed() >= *rest);
                let follows = |replica: &Arc<Replica>| replica.applied() >= state.horizon;
                let Some(replica) = slot.compactable().filter(|it| is_due && follows(it)) else {
                    continue;
                };
                // Lent files cannot be deleted, so rewriting them would only fill the disk further. This
                // waits for one loan alone, since a peer whose copies keep failing borrows for ever.
                let loan = slot.lent_since().filter(|_| self.headroom.is_disk_short());
                if loan.is_some_and(|loan| *awaited.entry(slot.partition).or_insert(loan) == loan) {
                    continue;
                }
                awaited.remove(&slot.partition);
                // Wait until the replica has been told which epochs have expired.
                sleep(TICK).await;
                let (compacted, began) = (replica.clone(), Instant::now());
                let job = move |pace: &mut dyn FnMut(u64)| compacted.compact_fully(pace);
                match self.ports.disk.paced(Some(COMPACTION_BYTES_PER_S), job).await {
                    Ok(()) => drop(reclaimed.insert(slot.partition, (retained, began, rest))),
                    Err(StoreError::Damaged(damage)) => slot.condemn(&replica, &damage),
                    Err(error) => {
                        tracing::warn!(partition = %slot.partition, %error, "cannot compact")
                    }
                }
                // A repair may be waiting for this replica's memory.
                drop(replica);
                sleep(began.elapsed() * RECLAIM_PATIENCE).await;
            }
        }
    }

    fn needs_checkpoint(&self, slot: &Slot, replica: &Replica) -> bool {
        let state = &self.ports.state();
        let (applied, checkpointed) = (replica.applied(), replica.checkpointed());
        let is_urgent = self.must_shed_log() || slot.is_lending();
        let age = if is_urgent { EARLY_CHECKPOINT_AGE } else { CHECKPOINT_AGE };
        let is_old = |epoch, at| epoch < state.horizon || state.now.since(at) >= age;
        let mut old = state
            .log
            .after(checkpointed)
            .take_while(|r| r.epoch <= applied && is_old(r.epoch, r.at));
        applied > Epoch::IMPORT
            && (old.any(|record| record.changes(slot.partition))
                // Rows that are not saved cannot be evicted, and nor can the memory below them be freed.
                || (self.headroom.wants_rows_gone() && replica.row_memory().unsaved_bytes > 0)
                || (applied > checkpointed && !state.log.covers(slot.partition, checkpointed))
                || self.moving_since(state, slot).is_some_and(|e| checkpointed < e && e <= applied))
    }

    /// If this replica is being moved here, returns the epoch that it must have on disk before the move
    /// can finish.
    fn moving_since(&self, state: &State, slot: &Slot) -> Option<Epoch> {
        let moving = state.placement(slot.partition)?.moving?;
        (moving.to == self.ports.me.server).then_some(moving.since)
    }

    /// If this replica is being moved here, has the catalog move it elsewhere. Call it when the replica
    /// meets an error of this server's disk, since the move might otherwise never end.
    pub(super) fn decline_move(&self, slot: &Slot) {
        if self.moving_since(&self.ports.state(), slot).is_some() {
            self.headroom.note_misfit(AFTER_DISK_ERROR);
        }
    }

    /// Reads the files and checks their checksums. That finds damage which no read has come upon, so
    /// that it is repaired before a second replica is damaged too.
    pub(super) async fn scrub(self: Arc<Self>) {
        loop {
            sleep(SCRUB_REST).await;
            for slot in self.slots() {
                // A replica that is dropped or moved away meanwhile must not stay in memory for the scrub.
                let Some(replica) = slot.replica().map(|it| Arc::downgrade(&it)) else { continue };
                let scrubbed = replica.clone();
                let current = move || Some(scrubbed.upgrade()?.checkpoint());
                let headroom = self.headroom.clone();
                let job = move |pace: &mut dyn FnMut(u64)| {
                    Checkpoint::scrub(&current, pace)?;
                    // No room is reserved for these files, which a folder of an earlier release lacks altogether.
                    let with_room = || current().filter(|_| !headroom.is_disk_short());
                    Checkpoint::renew_companions(&with_room, pace)
                };
                match self.ports.disk.paced(Some(SCRUB_BYTES_PER_S), job).await {
                    Ok(()) => {}
                    Err(StoreError::Damaged(damage)) => {
                        replica.upgrade().iter().for_each(|it| slot.condemn(it, &damage));
                    }
                    Err(error) => {
                        tracing::warn!(partition = %slot.partition, %error, "cannot scrub")
                    }
                }
            }
        }
    }

    /// Tells the catalog of new checkpoints, of moves that this server can finish, and of a lack of space.
    pub(super) async fn report(self: Arc<Self>) {
        let (by, mut reported) = (self.ports.me, None);
        let propose =
            |command| self.ports.catalog.propose(command, Instant::now() + REPORT_TIMEOUT);
        loop {
            sleep(TICK).await;
            let (state, mut checkpoints) = (self.ports.state(), Vec::new());
            for slot in self.slots() {
                let Some(durable) = slot.replica().map(|r| r.checkpointed()) else { continue };
                let partition = slot.partition;
                let oldest = self.earlier.oldest(partition).map_or(durable, |it| it.min(durable));
                checkpoints.extend((!slot.holds_log()).then_some((partition, oldest)));
                if self.moving_since(&state, &slot).is_some_and(|since| since <= durable)
                    && self.is_keeping_up(&slot)
                {
                    // If this fails, the move is still there at the next tick.
                    let _ = propose(Command::FinishMove { by, partition, durable }).await;
                }
            }
            let short = self.headroom.is_short();
            if state.layout.servers.get(&by.server).is_some_and(|me| me.short_of_space != short) {
                let _ = propose(Command::SetShortOfSpace { by, short }).await;
            }
            // Report again whenever the placement may have changed. The catalog forgets a report when a
            // replica moves away, and the replica may have moved back.
            let report = Some((state.layout.version, checkpoints.clone()));
            if report != reported
                && !checkpoints.is_empty()
                && propose(Command::Checkpointed { by, checkpoints }).await.is_ok()
            {
                reported = report;
            }
        }
    }
}
