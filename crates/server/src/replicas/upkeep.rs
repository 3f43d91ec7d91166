//! The chores that keep memory, disks and the log of epochs bounded.
//!
//! Each is a loop of its own, which takes the replicas one at a time and at a limited rate, so that
//! reads keep most of the machine. None of them decides by this server's clock what may be forgotten.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Command, State, WriteId};
use shoal_graph::{Replica, StoreError};
use shoal_types::Epoch;
use tokio::time::{Instant, sleep};

use super::Replicas;
use super::slot::Slot;

const TICK: Duration = Duration::from_millis(500);
/// A write is in a checkpoint about this long after its commit, so a restart replays no more. With a
/// shorter retention time, it is there when its epoch has expired.
const CHECKPOINT_AGE: Duration = Duration::from_secs(60);
const COMPACTION_BYTES_PER_S: u64 = 128 << 20;
const COMPACTION_RETRY: Duration = Duration::from_secs(2);
/// Few reads are of an epoch that was replaced longer ago, unless it is pinned.
const IN_USE: Duration = Duration::from_secs(2);
const SCRUB_BYTES_PER_S: u64 = 8 << 20;
const SCRUB_REST: Duration = Duration::from_secs(30);
const SWEEP_REST: Duration = Duration::from_secs(10);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

impl Replicas {
    pub(super) async fn compact(self: Arc<Self>) {
        loop {
            sleep(TICK).await;
            for slot in self.slots() {
                let Some(replica) = slot.replica() else { continue };
                let (state, memory) = (self.ports.state(), self.ports.disk.memory());
                let compacts = self.needs_compaction(&state, &slot, &replica);
                let settles = replica.wants_settling(memory).then(|| oldest_in_use(&state));
                if !compacts && settles.is_none() {
                    continue;
                }
                let (kept, disk) = (replica.clone(), self.ports.disk.clone());
                let job = move |pace: &mut dyn FnMut(u64)| {
                    settles.map_or(Ok(()), |epoch| kept.settle(epoch, &|| disk.memory(), pace))?;
                    if compacts { kept.compact(pace) } else { Ok(()) }
                };
                match self.ports.disk.paced(Some(COMPACTION_BYTES_PER_S), job).await {
                    Ok(()) if !compacts => {}
                    Ok(()) => slot.note(None),
                    Err(StoreError::Damaged(damage)) => slot.condemn(&replica, &damage),
                    Err(error) => {
                        slot.note(Some(format!("cannot compact: {error}")));
                        sleep(COMPACTION_RETRY).await;
                    }
                }
            }
        }
    }

    fn needs_compaction(&self, state: &State, slot: &Slot, replica: &Replica) -> bool {
        let (applied, checkpointed) = (replica.applied(), replica.checkpointed());
        let is_old = |epoch, at| epoch < state.horizon || state.now.since(at) >= CHECKPOINT_AGE;
        let mut old = state
            .log
            .after(checkpointed)
            .take_while(|r| r.epoch <= applied && is_old(r.epoch, r.at));
        // The catalog knows the imported manifest by its digest, so that one is never rewritten.
        applied > Epoch::IMPORT
            && (replica.wants_compaction()
                || old.any(|record| record.changes(slot.partition))
                || (applied > checkpointed && !state.log.covers(slot.partition, checkpointed))
                || self.moving_since(state, slot).is_some_and(|e| checkpointed < e && e <= applied))
    }

    /// If the replica is being built by a move, the epoch that it must have on disk to finish it.
    fn moving_since(&self, state: &State, slot: &Slot) -> Option<Epoch> {
        let moving = state.placement(slot.partition)?.moving?;
        (moving.to == self.ports.me.server).then_some(moving.since)
    }

    /// Finds damage that no read has come upon, before a second replica has some too.
    pub(super) async fn scrub(self: Arc<Self>) {
        loop {
            sleep(SCRUB_REST).await;
            for slot in self.slots() {
                let Some(replica) = slot.replica() else { continue };
                let scrubbed = replica.clone();
                let job = move |pace: &mut dyn FnMut(u64)| scrubbed.scrub(pace);
                match self.ports.disk.paced(Some(SCRUB_BYTES_PER_S), job).await {
                    Ok(()) => {}
                    Err(StoreError::Damaged(damage)) => slot.condemn(&replica, &damage),
                    Err(error) => {
                        tracing::warn!(partition = %slot.partition, %error, "cannot scrub")
                    }
                }
            }
        }
    }

    /// Drops the parts that were abandoned, or whose epochs the catalog has cut from the log.
    pub(super) async fn sweep_parts(self: Arc<Self>) {
        loop {
            sleep(SWEEP_REST).await;
            let (state, parts) = (self.ports.state(), self.parts.clone());
            let ended: Vec<_> = self.slots().iter().flat_map(|slot| slot.end_loans()).collect();
            let job = move || {
                drop(ended);
                let writes = state.log.after(Epoch(0)).flat_map(|record| &record.writes);
                let logged: HashSet<WriteId> = writes.map(|record| record.write).collect();
                parts.sweep(|write| write.begun >= state.fence || logged.contains(&write));
            };
            self.ports.disk.run(job).await;
        }
    }

    /// Tells the catalog of new checkpoints, and of moves that this server can finish.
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
                checkpoints.push((partition, durable));
                if self.moving_since(&state, &slot).is_some_and(|since| since <= durable)
                    && self.is_keeping_up(&slot)
                {
                    // If this fails, the move is still there at the next tick.
                    let _ = propose(Command::FinishMove { by, partition, durable }).await;
                }
            }
            // The catalog forgets a report when a replica moves away, and it may have moved back.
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

fn oldest_in_use(state: &State) -> Epoch {
    let old = state.log.after(Epoch(0)).take_while(|record| state.now.since(record.at) >= IN_USE);
    old.last().map_or(state.log.base(), |record| record.epoch)
}
