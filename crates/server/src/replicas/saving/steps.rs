//! Carries out the replicas' orders, at a limited rate so that reads keep most of the machine.
//!
//! All replicas of a partition get an order at the same moment. They take turns at large work, so that a client
//! which finds one of them slow can ask another that is idle.

use std::collections::{BTreeSet, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_graph::{NextStep, Replica, StoreError};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::BYTES_PER_S;
use crate::budget::small_jobs::SMALL_JOBS;
use crate::ports::next_beat;
use crate::replicas::slot::Slot;
use crate::replicas::{Replicas, origin};

const TICK: Duration = Duration::from_millis(500);
/// The least time between two looks at all the replicas.
const REST: Duration = Duration::from_millis(10);
/// A step is small if it writes no more than this.
const SMALL_BYTES: u64 = 1 << 20;
/// A replica's turn lasts this many times as long as its work should take, up to [`LONGEST_TURN`].
const TURN_SLACK: f64 = 3.0;
const LONGEST_TURN: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_secs(1);
/// Work that has failed this often is given up, since later checkpoints wait for it. The replica then proposes
/// no work for [`AFTER_GIVING_UP`].
const MOST_FAILURES: u32 = 4;
/// The same if the last attempt only met a slow read. That will end, and giving up costs a copy of the replica.
const MOST_WAITS: u32 = 20;
const AFTER_GIVING_UP: Duration = Duration::from_secs(5);

/// Each kind of step has a loop of its own, so that one replica's checkpoint does not wait for another's merge.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lane {
    /// These spend their time waiting for the disk to sync, and are taken several at a time. One after
    /// another, those of a thousand replicas would take longer than stored parts may stay.
    Small,
    /// It also tidies.
    Checkpoints,
    Work,
}

impl Lane {
    fn of(step: NextStep) -> Self {
        match step {
            NextStep { bytes: ..=SMALL_BYTES, .. } => Self::Small,
            NextStep { is_work: false, .. } => Self::Checkpoints,
            _ => Self::Work,
        }
    }

    /// A replica's next step, if it is for this lane.
    fn due(self, slot: &Slot) -> Option<NextStep> {
        slot.compactable()?.next_step().filter(|&step| Self::of(step) == self)
    }
}

impl Replicas {
    /// Takes the steps of a lane that has one at a time.
    pub(super) async fn take_steps(self: Arc<Self>, lane: Lane) {
        loop {
            self.await_news(lane).await;
            for slot in self.slots() {
                self.visit(&slot, lane).await;
            }
        }
    }

    /// Takes small steps as they become due, so that one which hangs holds up no other replica.
    pub(super) async fn take_small_steps(self: Arc<Self>) {
        let (mut waiting, mut running) = (VecDeque::<Arc<Slot>>::new(), FuturesUnordered::new());
        let (mut begun, this) = (BTreeSet::new(), &self);
        let mut news = pin!(self.await_news(Lane::Small));
        loop {
            while running.len() < SMALL_JOBS
                && let Some(slot) = waiting.pop_front()
            {
                running.push(async move {
                    this.visit(&slot, Lane::Small).await;
                    slot.partition
                });
            }
            tokio::select! {
                biased;
                Some(partition) = running.next() => drop(begun.remove(&partition)),
                () = &mut news => {
                    let due = self.slots().into_iter().filter(|it| Lane::Small.due(it).is_some());
                    waiting.extend(due.filter(|slot| begun.insert(slot.partition)));
                    news.set(self.await_news(Lane::Small));
                }
            }
        }
    }

    /// Waits until a replica may have a step for this lane.
    async fn await_news(&self, lane: Lane) {
        let turns = self.slots().into_iter().filter_map(|slot| slot.saving.lock().turn);
        let (tick, rested) = (next_beat(self.opened, TICK), Instant::now() + REST);
        let until = turns.filter(|_| lane == Lane::Work).fold(tick, Instant::min);
        let _ = timeout_at(until, self.wakers.lanes[lane as usize].notified()).await;
        sleep_until(rested).await;
    }

    async fn visit(&self, slot: &Slot, lane: Lane) {
        let due = || lane.due(slot);
        let place = match (lane, due()) {
            (Lane::Small, None) => return,
            (Lane::Small, Some(_)) => {
                Some(self.budget.small_checkpoints.place(&self.own_place).await)
            }
            (Lane::Work, step) if !self.is_its_turn(slot, step) => return,
            _ => None,
        };
        let Some(replica) = slot.compactable() else { return };
        let Some(step) = due() else {
            if lane == Lane::Checkpoints && replica.next_step().is_none() && replica.wants_tidying()
            {
                self.attempt(slot, &replica, Replica::tidy).await;
            }
            return;
        };
        let state = self.ports.state();
        let most = Arc::new(AtomicU32::new(MOST_FAILURES));
        let own_most = most.clone();
        let job = move |replica: &Replica, pace: &mut dyn FnMut(u64)| {
            let taken = replica.take_step(pace);
            if let Err(StoreError::InUse) = taken {
                own_most.store(MOST_WAITS, Relaxed);
            }
            taken?;
            origin::note(&replica.checkpoint(), &state);
            if replica.wants_tidying() { replica.tidy(pace) } else { Ok(()) }
        };
        let has_failed = !self.attempt(slot, &replica, job).await;
        drop(place);
        let failures = if has_failed { slot.saving.lock().failures + 1 } else { 0 };
        slot.saving.lock().failures = failures;
        if step.is_work && failures >= most.load(Relaxed) {
            slot.saving.lock().rests_until = Some(Instant::now() + AFTER_GIVING_UP);
            self.ports.disk.run(move || replica.forgo_work()).await;
        }
        if has_failed {
            sleep(RETRY).await;
        } else {
            self.wakers.wake_lanes();
            self.wakers.to_propose.notify_one();
        }
    }

    /// Whether a replica may begin this work. It first leaves a turn to each peer before it in the placement,
    /// unless it is in a hurry.
    fn is_its_turn(&self, slot: &Slot, step: Option<NextStep>) -> bool {
        let (state, now, mut saving) = (self.ports.state(), Instant::now(), slot.saving.lock());
        let is_hurried = |step: &NextStep| step.is_awaited || self.headroom.is_memory_short();
        let turn = step.filter(|step| !is_hurried(step)).map(|step| {
            let holders = Vec::from_iter(
                state.placement(slot.partition).into_iter().flat_map(|it| it.holders()),
            );
            // Readers share the voters' turns.
            let mut keepers =
                state.placement(slot.partition).into_iter().flat_map(|it| it.keepers());
            let place = keepers.position(|server| server == self.ports.me.server);
            // Each partition begins with another of its servers.
            let place = place.map_or(0, |place| (place + slot.partition.index()) % holders.len());
            let length =
                Duration::from_secs_f64(step.bytes as f64 / BYTES_PER_S as f64 * TURN_SLACK);
            saving.turn.unwrap_or(now + length.min(LONGEST_TURN) * place as u32)
        });
        saving.turn = turn.filter(|&turn| turn > now);
        saving.turn.is_none()
    }

    /// Runs a job on a replica, deals with its error, and returns whether there was none. The job has a limited rate
    /// and a limited share of the cores, unless writes or their applying have to wait for it.
    pub(super) async fn attempt(
        &self,
        slot: &Slot,
        replica: &Arc<Replica>,
        job: impl FnOnce(&Replica, &mut dyn FnMut(u64)) -> Result<(), StoreError> + Send + 'static,
    ) -> bool {
        let (own, budget) = (replica.clone(), self.budget.clone());
        let job = move |pace: &mut dyn FnMut(u64)| {
            let is_awaited = || own.next_step().is_some_and(|step| step.is_awaited);
            let is_hurried = || {
                budget.headroom.is_compaction_awaited()
                    || own.is_step_awaited()
                    || (is_awaited() && own.unsaved_bytes() >= budget.unsaved_bytes())
            };
            // A checkpoint copies that twice, for which rows leave room.
            crate::budget::audit::grant(2 * own.unsaved_bytes());
            job(&own, &mut |bytes| pace(if is_hurried() { 0 } else { bytes }))
        };
        let outcome = self.ports.disk.compact(BYTES_PER_S, job).await;
        match &outcome {
            Ok(()) => slot.note(None),
            Err(StoreError::Damaged(damage)) => slot.condemn(replica, damage),
            // Unless another merge has the room for a moment, the status says that memory is full.
            Err(error @ (StoreError::NoMemory(_) | StoreError::InUse)) => {
                tracing::warn!(partition = %slot.partition, %error, "cannot compact yet");
            }
            Err(error) => {
                slot.note(Some(format!("cannot compact: {error}")));
                self.decline_move(slot);
            }
        }
        outcome.is_ok()
    }
}
