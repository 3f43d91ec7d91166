//! Asks a partition's other replicas which checkpoints and files they can lend.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_catalog::State;
use shoal_graph::Manifest;
use shoal_types::Epoch;
use tokio::time::{Instant, timeout_at};

use super::Replicas;
use super::messages::Lend;
use super::slot::Slot;
use super::transfer::Source;

/// How long peers have to offer a checkpoint. Once the offers are enough, the other peers get only
/// [`LEND_GRACE`] more.
const LEND_TIMEOUT: Duration = Duration::from_secs(3);
const LEND_GRACE: Duration = Duration::from_millis(200);

impl Replicas {
    /// The checkpoints that the peers offer. Any of them may be old or damaged.
    pub(super) async fn offers(
        &self,
        slot: &Slot,
        are_enough: impl Fn(&[Source]) -> bool,
    ) -> Vec<Source> {
        let (graph, partition) = (slot.graph, slot.partition);
        let ask = |peer| async move {
            let manifest = self.ask(graph, peer, Lend { partition }).await.ok()?;
            Some(Source::new(peer, Manifest::decode(&manifest).ok()?))
        };
        let peers = self.peers_of(&self.ports.state(), partition);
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
        let (partition, epoch) = (manifest.partition, manifest.epoch);
        let mut skipped = state.log.after(epoch).take_while(|record| record.epoch <= self.own);
        // A peer's history is known to match only up to this server's newest epoch.
        (self.at_least..=state.newest()).contains(&epoch)
            && state.log.covers(partition, epoch)
            && !skipped.any(|record| record.changes(partition))
    }
}
