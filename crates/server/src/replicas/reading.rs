//! What is special about a [reader](shoal_catalog::readers), a replica that does not vote.
//!
//! No gateway sends a reader its parts. It fetches them after their commit, a tenth of a second's at a
//! time, from the replica above it in a [tree](shoal_catalog::Layout::sources). All readers stop at
//! the same epochs, so a batch that takes its epoch from one finds it on the others. A read that needs a
//! later epoch does not wait for the next stop.
//!
//! Readers are a use for spare room. So each server tells the catalog how many replicas it can hold with
//! room to spare, its *places*, and lowers that number when anything else is short of memory or disk.

use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Command, State, Time, readers};
use shoal_graph::Replica;
use shoal_types::sizing::{MOST_PLACES, TAKES_WITHIN};
use shoal_types::{Epoch, PartitionId};
use tokio::time::{Instant, sleep_until};

use super::Replicas;
use super::slot::Slot;
use crate::budget::headroom::AFTER_MISFIT;

/// A reader fetches the writes of this much of the catalog's time together.
const STRIDE: Duration = Duration::from_millis(100);
const TICK: Duration = Duration::from_millis(500);
const OFFER_TIMEOUT: Duration = Duration::from_secs(5);
/// A server gives readers up once its replicas no longer fit in one part in this many of its memory and its disk.
const KEEPS_WITHIN: u64 = 2;

fn stride_of(time: Time) -> u128 {
    time.since(Time(0)).as_millis() / STRIDE.as_millis()
}

/// The memory that a replica takes with all its rows.
fn memory_of(replica: &Replica) -> u64 {
    replica.fixed_bytes() + replica.row_memory().wanted_bytes
}

impl Replicas {
    /// Whether this server's replica of a partition is a reader, and is not being made a voter.
    pub(super) fn is_reader(&self, state: &State, partition: PartitionId) -> bool {
        let me = self.ports.me.server;
        state.placement(partition).is_some_and(|it| it.is_read_by(me) && !it.is_held_by(me))
    }

    /// Waits until a reader that is behind should advance, and returns the epoch to stop at. That is the
    /// last of a stride, unless a read waits for a later one or the writes have paused.
    pub(super) async fn next_stop(&self, slot: &Slot, applied: Epoch) -> Epoch {
        let end_of_stride = |state: &State| {
            let earlier = |at| stride_of(at) < stride_of(state.now);
            state.log.after(applied).take_while(|it| earlier(it.at)).last().map(|it| it.epoch)
        };
        tokio::select! {
            biased;
            () = slot.until_wanted_after(applied) => {}
            state = self.ports.state_where(|state| end_of_stride(state).is_some()) => {
                return end_of_stride(&state).unwrap_or(state.newest());
            }
            () = sleep_until(Instant::now() + STRIDE + STRIDE / 2) => {}
        }
        self.ports.state().newest()
    }

    /// Tells the catalog of this server's places, and of which readers can answer, for ever.
    pub(super) async fn offer_places(self: Arc<Self>) {
        let (by, mut rests_until) = (self.ports.me, Instant::now());
        loop {
            self.tick(TICK).await;
            let state = self.ports.state();
            if state.newest() < Epoch::IMPORT || !readers::are_wanted(&state.layout) {
                continue;
            }
            let offered = state.layout.servers.get(&by.server).and_then(|it| it.places);
            let (least, most) = self.places(&state).await;
            let may_rise = Instant::now() >= rests_until;
            let places = offered.unwrap_or(0).max(if may_rise { least } else { 0 }).min(most);
            if Some(places) < offered {
                rests_until = Instant::now() + AFTER_MISFIT;
            }
            let (mut ready, mut has_changed) = (Vec::new(), Some(places) != offered);
            for slot in self.slots() {
                let readers =
                    state.placement(slot.partition).into_iter().flat_map(|it| &it.readers);
                for own in readers.filter(|it| it.server == by.server) {
                    // Clients avoid a reader that falls behind for a moment by themselves.
                    let is_ready =
                        self.is_keeping_up(&slot) || (own.is_ready && slot.serving().is_some());
                    has_changed |= is_ready != own.is_ready;
                    ready.extend(is_ready.then_some(slot.partition));
                }
            }
            if has_changed {
                let offer = Command::Offer { by, places, ready };
                let _ = self.ports.catalog.propose(offer, Instant::now() + OFFER_TIMEOUT).await;
            }
        }
    }

    /// How many replicas of this graph the server would take, and how many it would keep.
    async fn places(&self, state: &State) -> (u32, u32) {
        if !self.budget.takes_readers {
            return (0, 0);
        }
        let (budget, graph) = (self.budget.clone(), state.schema().map(|it| it.graph));
        let job = move || {
            let all = budget.replicas();
            let own = || all.iter().filter(|it| Some(it.schema().graph) == graph);
            let memory: u64 = own().map(|it| memory_of(it)).sum();
            let disk: u64 = own().map(|it| it.stats().disk_bytes).sum();
            let of_others = all.iter().map(|it| memory_of(it)).sum::<u64>().saturating_sub(memory);
            let has_evicted = all.iter().any(|it| it.has_evicted_rows());
            (own().count() as u64, memory, disk, of_others, has_evicted)
        };
        let (count, memory, disk, of_others, has_evicted) = self.ports.disk.run(job).await;
        let (total, free) = (self.ports.disk.memory().total_bytes, self.headroom.free_disk());
        let fitting = |within: u64| {
            let room = [(total / within).saturating_sub(of_others), (free + disk) / within];
            let fits = |room: u64, used: u64| room / used.checked_div(count).unwrap_or(0).max(1);
            fits(room[0], memory).min(fits(room[1], disk)).min(MOST_PLACES.into()) as u32
        };
        let is_short = has_evicted || self.headroom.is_short() || self.headroom.is_pinched();
        let most = if is_short { self.slots().len().saturating_sub(1) as u32 } else { MOST_PLACES };
        (fitting(TAKES_WITHIN), fitting(KEEPS_WITHIN).min(most))
    }
}
