//! Asks a partition's other replicas which checkpoints and files they can lend, and tells them when those
//! are no longer needed.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use shoal_catalog::{EpochRecord, State};
use shoal_graph::Manifest;
use shoal_protocol::ServerId;
use shoal_types::Epoch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::transfer::Offer;
use crate::parts::{PartName, PartStore};
use crate::peers::messages::{EndLoans, Lend};
use crate::replicas::Replicas;
use crate::replicas::slot::Slot;

/// How long peers have to offer a checkpoint. Once the offers are enough, the other peers get only
/// [`LEND_GRACE`] more.
const LEND_TIMEOUT: Duration = Duration::from_secs(3);
const LEND_GRACE: Duration = Duration::from_millis(200);
const TICK: Duration = Duration::from_secs(1);

impl Replicas {
    /// The checkpoints that the peers offer. Any of them may be old or damaged.
    pub(super) async fn offers(
        &self,
        slot: &Slot,
        are_enough: impl Fn(&[Offer]) -> bool,
    ) -> Vec<Offer> {
        let ask = |peer| self.offer_of(slot, peer);
        let peers = self.peers_of(&self.ports.state(), slot.partition);
        let mut answers: FuturesUnordered<_> = peers.into_iter().map(ask).collect();
        let (mut offers, mut deadline) = (Vec::new(), Instant::now() + LEND_TIMEOUT);
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            offers.extend(answer);
            if are_enough(&offers) {
                deadline = deadline.min(Instant::now() + LEND_GRACE);
            }
        }
        offers
    }

    async fn offer_of(&self, slot: &Slot, server: ServerId) -> Option<Offer> {
        let asked = self.ask(slot.graph, server, Lend { partition: slot.partition });
        let manifest = timeout(LEND_TIMEOUT, asked).await.ok()?.ok()?;
        Some(Offer { server, manifest: Manifest::decode(&manifest).ok()? })
    }

    /// Tells the peers of each repair that has finished, for ever. A lent file takes room on a peer's disk
    /// even after compaction has replaced it. A peer that is not reached waits for its loan to run out.
    pub(in crate::replicas) async fn return_loans(self: Arc<Self>) {
        loop {
            sleep(TICK).await;
            let (state, mut told) = (self.ports.state(), Vec::new());
            for slot in self.slots() {
                if slot.has_finished_copy.swap(false, Relaxed) {
                    let (graph, partition) = (slot.graph, slot.partition);
                    let tell = |peer| timeout(TICK, self.ask(graph, peer, EndLoans { partition }));
                    told.extend(self.peers_of(&state, partition).into_iter().map(tell));
                }
            }
            join_all(told).await;
        }
    }
}

/// What a checkpoint must hold to become this server's replica.
#[derive(Clone, Copy)]
pub(super) struct Wanted {
    /// The earliest epoch that is of any use.
    pub at_least: Epoch,
    /// The latest epoch in this server's own folders. They are deleted once they are replaced, and may
    /// hold the only copy of any write up to this epoch.
    pub own: Epoch,
}

impl Wanted {
    pub fn is_met_by(self, manifest: &Manifest, state: &State) -> bool {
        self.can_follow_from(manifest, state)
            && !self.skipped(manifest, state).any(|record| record.changes(manifest.partition))
    }

    /// Whether every write that the checkpoint lacks can be applied again from `parts`. Blocks.
    pub fn is_met_with(self, parts: &PartStore, manifest: &Manifest, state: &State) -> bool {
        let partition = manifest.partition;
        let mut writes = self.skipped(manifest, state).flat_map(|it| it.writes_to(partition));
        self.can_follow_from(manifest, state)
            && writes.all(|write| parts.get(PartName { write, partition }).is_some())
    }

    fn can_follow_from(self, manifest: &Manifest, state: &State) -> bool {
        // A peer's history is known to match only up to this server's newest epoch.
        (self.at_least..=state.newest()).contains(&manifest.epoch)
            && state.log.covers(manifest.partition, manifest.epoch)
    }

    /// The epochs that this server's own folders hold, and the checkpoint does not.
    fn skipped<'a>(
        self,
        manifest: &Manifest,
        state: &'a State,
    ) -> impl Iterator<Item = &'a Arc<EpochRecord>> + use<'a> {
        state.log.after(manifest.epoch).take_while(move |record| record.epoch <= self.own)
    }
}
