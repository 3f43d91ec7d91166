//! Has a full server's replicas compacted fully.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_graph::{Replica, Round, Work};
use shoal_types::Epoch;
use tokio::time::{Instant, sleep};

use super::BYTES_PER_S;
use super::proposing::next_save;
use crate::replicas::Replicas;
use crate::replicas::slot::Slot;

/// After a full compaction to free space, the next one waits this many times as long as it took, and at
/// least [`RECLAIM_REST`].
const RECLAIM_PATIENCE: u32 = 4;
const RECLAIM_REST: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(20);
/// A replica that has not made a save in this time is passed over, so that the others get their turns.
const SAVE_TIMEOUT: Duration = Duration::from_secs(60);

impl Replicas {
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
                let began = Instant::now();
                if self.compact_fully(&slot, replica).await.is_some() {
                    reclaimed.insert(slot.partition, (retained, began, rest));
                }
                sleep(began.elapsed() * RECLAIM_PATIENCE).await;
            }
        }
    }

    async fn compact_fully(&self, slot: &Slot, replica: Arc<Replica>) -> Option<()> {
        let (mut round, mut work) = (Round::new(self.row_policy(false)), None);
        loop {
            slot.saving.lock().is_reclaiming = true;
            let saved = self.have_saved(slot, &replica, work).await;
            slot.saving.lock().is_reclaiming = false;
            saved?;
            let replica = replica.clone();
            let next = move |pace: &mut dyn FnMut(u64)| (round.next(&replica, pace), round);
            (work, round) = self.ports.disk.compact(BYTES_PER_S, next).await;
            if work.is_none() {
                return Some(());
            }
        }
    }

    /// Proposes a save until the log has it, and waits until the replica has made it.
    async fn have_saved(
        &self,
        slot: &Slot,
        replica: &Arc<Replica>,
        work: Option<Work>,
    ) -> Option<()> {
        let (began, mut proposed) = (Instant::now(), None::<shoal_catalog::Save>);
        while Arc::ptr_eq(&slot.compactable()?, replica) && began.elapsed() < SAVE_TIMEOUT {
            let state = self.ports.state();
            if let Some(next) = next_save(&state, slot, replica, work.clone()) {
                let ordered =
                    proposed.as_ref().and_then(|it| state.saves.after(it.partition, it.number - 1));
                // Any order brings a checkpoint.
                if ordered.is_some_and(|(_, it)| work.is_none() || it.work == next.work) {
                    return Some(());
                }
                if proposed.replace(next.clone()).as_ref() != Some(&next) {
                    self.propose(vec![next]).await.then_some(())?;
                }
            }
            sleep(POLL).await;
        }
        None
    }
}
