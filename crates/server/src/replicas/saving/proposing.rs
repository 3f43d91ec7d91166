//! Asks the catalog to order the saves that this server's replicas need.
//!
//! A replica proposes only once it has carried out every earlier order. So the quickest of them sets the pace,
//! and one that is short of memory or disk makes all of them save early. A reader only carries out orders.

use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Command, Save, State};
use shoal_graph::{Replica, RowPolicy, Work};
use shoal_types::Epoch;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::due::{Circumstances, due_work, row_policy};
use crate::ports::next_beat;
use crate::replicas::Replicas;
use crate::replicas::slot::Slot;
use crate::replicas::upkeep::CHECKPOINT_AGE;

const TICK: Duration = Duration::from_millis(500);
/// A server makes at most one proposal in this time, for all of a graph's replicas together.
const REST: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_secs(5);
/// A replica is checkpointed this soon after a write if the server has no room for the log. So is one that a peer
/// wants to copy, since the peer accepts no checkpoint that is older than its own.
const EARLY_CHECKPOINT_AGE: Duration = Duration::from_secs(2);
/// Saving less than this is not worth having other files than the peers.
const LEAST_ALONE_BYTES: u64 = 1 << 20;

/// The work in one proposal takes at most this much. The other replicas' follows in the next.
const MOST_PROPOSED_BYTES: usize = shoal_replication::MAX_COMMAND_BYTES / 2;

/// The save that a replica may propose now, unless it has an order to carry out first.
pub(super) fn next_save(
    state: &State,
    slot: &Slot,
    replica: &Replica,
    work: Option<Work>,
) -> Option<Save> {
    let (partition, last) = (slot.partition, replica.last_order());
    // The import's manifest is checked against the digest that the catalog has, and so must not change.
    let is_free = replica.applied() > Epoch::IMPORT
        && state.saves.after(partition, last).is_none()
        && state.log.covers(partition, replica.applied())
        && replica.next_step().is_none();
    let number = last.max(slot.saving.lock().of_peers).saturating_add(1);
    is_free.then(|| Save { partition, number, work: shoal_wire::encode(&work) })
}

impl Replicas {
    pub(super) async fn propose_saves(self: Arc<Self>) {
        loop {
            let (tick, rested) = (next_beat(self.opened, TICK), Instant::now() + REST);
            let _ = timeout_at(tick, self.wakers.to_propose.notified()).await;
            sleep_until(rested).await;
            let state = self.ports.state();
            let (slots, mut bytes) = (self.slots(), 0);
            let due = slots.iter().filter_map(|it| self.due_save(&state, it));
            let saves = Vec::from_iter(due.take_while(|save| {
                bytes += save.work.len();
                bytes <= MOST_PROPOSED_BYTES
            }));
            if !saves.is_empty() && !self.propose(saves).await && self.headroom.wants_rows_gone() {
                for slot in self.slots() {
                    self.save_alone(&slot).await;
                }
            }
        }
    }

    /// Returns whether the catalog has heard the proposal. It may have preferred a peer's.
    pub(super) async fn propose(&self, saves: Vec<Save>) -> bool {
        let command = Command::Save { by: self.ports.me, saves };
        self.ports.catalog.propose(command, Instant::now() + TIMEOUT).await.is_ok()
    }

    fn due_save(&self, state: &State, slot: &Slot) -> Option<Save> {
        let may_propose =
            !slot.saving.lock().is_reclaiming && !self.is_reader(state, slot.partition);
        let replica = slot.compactable().filter(|_| may_propose)?;
        let number = next_save(state, slot, &replica, None)?.number;
        let saving = *slot.saving.lock();
        let saves_anyway = replica.wants_checkpoint()
            || replica.has_freed_slots()
            || replica.unsaved_bytes() >= self.budget.unsaved_bytes()
            || saving.of_peers > replica.last_order()
            || self.holds_wanted_memory(&replica)
            || self.has_old_writes(state, slot, &replica);
        let now = Circumstances {
            level: state.layout.level(),
            is_memory_short: self.headroom.is_memory_short(),
            is_disk_short: self.headroom.is_disk_short(),
            saves_anyway,
            purging: state.layout.purging().epoch,
        };
        let is_resting = saving.rests_until.is_some_and(|until| until > Instant::now());
        let work = due_work(&replica, number, now).filter(|_| !is_resting);
        let is_due = saves_anyway || work.is_some();
        next_save(state, slot, &replica, work).filter(|save| is_due && save.number == number)
    }

    /// Rows that are not saved cannot be evicted, and nor can the memory below them be freed.
    fn holds_wanted_memory(&self, replica: &Replica) -> bool {
        self.headroom.wants_rows_gone() && replica.row_memory().unsaved_bytes > 0
    }

    pub(super) fn row_policy(&self, saves_anyway: bool) -> RowPolicy {
        row_policy(self.headroom.is_disk_short(), saves_anyway)
    }

    fn has_old_writes(&self, state: &State, slot: &Slot, replica: &Replica) -> bool {
        let (applied, checkpointed) = (replica.applied(), replica.checkpointed());
        let is_urgent = self.must_shed_log() || slot.is_lending();
        let age = if is_urgent { EARLY_CHECKPOINT_AGE } else { CHECKPOINT_AGE };
        let is_old = |epoch, at| epoch < state.horizon || state.now.since(at) >= age;
        let mut old = state
            .log
            .after(checkpointed)
            .take_while(|r| r.epoch <= applied && is_old(r.epoch, r.at));
        old.any(|record| record.changes(slot.partition))
            || (applied > checkpointed && !state.log.covers(slot.partition, checkpointed))
            || self.moving_since(state, slot).is_some_and(|e| checkpointed < e && e <= applied)
    }

    /// Frees what it can of a replica's memory and disk without an order, unless one is pending. This is for a
    /// replica that has no room to reach its next order, or whose catalog has no majority.
    pub(in crate::replicas) async fn save_alone(&self, slot: &Slot) {
        let policy = self.row_policy(false);
        let work = move |replica: &Replica| {
            replica.due_rewrite(policy).or_else(|| replica.due_merge(true))
        };
        if let Some(replica) = slot.compactable().filter(|it| it.next_step().is_none())
            && (replica.unsaved_bytes() >= LEAST_ALONE_BYTES
                || replica.wants_checkpoint()
                || work(&replica).is_some())
        {
            self.attempt(slot, &replica, move |it, pace| it.save_alone(work(it), pace)).await;
        }
    }
}
