//! Scrubs the replicas' files, and tells the catalog how far they have been saved.

use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Command, State};
use shoal_graph::{Checkpoint, StoreError};
use shoal_types::Epoch;
use tokio::time::{Instant, sleep};

use super::Replicas;
use super::slot::Slot;
use crate::budget::headroom::AFTER_DISK_ERROR;

const TICK: Duration = Duration::from_millis(500);
/// A write is saved in a checkpoint about this long after its commit, which bounds what a restart must
/// replay. If the retention time is shorter, that is used instead.
///
/// Stored parts must be gone within 90 s. They wait for this, then for the minute that an
/// [earlier](super::earlier) checkpoint is kept, for the rest of their file, and for the next sweep.
pub(super) const CHECKPOINT_AGE: Duration = Duration::from_secs(12);
/// The scrub reads within these rates, and as fast as it must to get through the server's files in a day.
const SCRUB_BYTES_PER_S: (u64, u64) = (8 << 20, 1 << 30);
const SCRUB_PASS: Duration = Duration::from_secs(86_400);
const SCRUB_REST: Duration = Duration::from_secs(30);
/// Changes of the layout make the servers repeat their reports, but at most one server in this time. Those that
/// have only readers report no more often than that.
const REPORT_AGAIN: Duration = Duration::from_millis(20);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

impl Replicas {
    /// If this replica is being moved here, returns the epoch that it must have on disk before the move
    /// can finish.
    pub(super) fn moving_since(&self, state: &State, slot: &Slot) -> Option<Epoch> {
        let moving = state.placement(slot.partition)?.moving?;
        (moving.to == self.ports.me.server).then_some(moving.since)
    }

    /// Runs a job on a slot's replica. Nobody waits for a reader that has yet to catch up, or for a replica that is
    /// being moved here from a server that is well and stays. So their jobs run behind the reads.
    pub(super) async fn prepare<T: Send + 'static>(
        &self,
        slot: &Slot,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let can_wait = |state: Arc<State>| {
            let moving = state.placement(slot.partition).and_then(|it| it.moving);
            let from = moving.filter(|it| it.to == self.ports.me.server).and_then(|it| it.from);
            from.and_then(|it| state.layout.servers.get(&it)).is_some_and(|it| it.is_available())
                || self.is_reader(&state, slot.partition)
        };
        match slot.serving().is_none() && can_wait(self.ports.state()) {
            true => self.ports.disk.behind_reads(u32::MAX.into(), job).await,
            false => self.ports.disk.run(job).await,
        }
    }

    /// If this replica is being moved here, or is a reader, has the catalog move it elsewhere. Call it when the replica
    /// meets an error of this server's disk, since the move might otherwise never end.
    pub(super) fn decline_move(&self, slot: &Slot) {
        let state = self.ports.state();
        if self.moving_since(&state, slot).is_some() || self.is_reader(&state, slot.partition) {
            self.headroom.note_misfit(AFTER_DISK_ERROR);
        }
    }

    /// Reads the files and checks their checksums. That finds damage which no read has come upon, so
    /// that it is repaired before a second replica is damaged too.
    pub(super) async fn scrub(self: Arc<Self>) {
        loop {
            sleep(SCRUB_REST).await;
            let replicas = self.slots().into_iter().filter_map(|slot| slot.replica());
            let bytes: u64 = replicas.map(|replica| replica.checkpoint().manifest().bytes()).sum();
            let rate =
                (bytes / SCRUB_PASS.as_secs()).clamp(SCRUB_BYTES_PER_S.0, SCRUB_BYTES_PER_S.1);
            let mut slots = self.slots();
            let first = (self.ports.me.incarnation.0 as usize).checked_rem(slots.len());
            slots.rotate_left(first.unwrap_or(0));
            for slot in slots {
                // A replica that is dropped or moved away meanwhile must not stay in memory for the scrub.
                let Some(replica) = slot.replica().map(|it| Arc::downgrade(&it)) else { continue };
                let scrubbed = replica.clone();
                let current = move || Some(scrubbed.upgrade()?.checkpoint());
                let headroom = self.headroom.clone();
                let job = move |pace: &mut dyn FnMut(u64)| {
                    Checkpoint::scrub(&current, pace)?;
                    // No room is reserved for these files.
                    let with_room = || current().filter(|_| !headroom.is_disk_short());
                    Checkpoint::renew_companions(&with_room, pace)
                };
                match self.ports.disk.paced(Some(rate), job).await {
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
        let (mut version, mut next_look) = (0, Instant::now());
        let propose =
            |command| self.ports.catalog.propose(command, Instant::now() + REPORT_TIMEOUT);
        loop {
            self.tick(TICK).await;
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
            if Instant::now() >= next_look {
                let rest = REPORT_AGAIN * state.layout.servers.len() as u32;
                (version, next_look) = (state.layout.version, self.next_turn(rest));
            } else if state.layout.held_by(by.server).next().is_none() {
                continue;
            }
            let report = Some((version, checkpoints.clone()));
            if report != reported
                && !checkpoints.is_empty()
                && propose(Command::Checkpointed { by, checkpoints }).await.is_ok()
            {
                reported = report;
            }
        }
    }
}
