//! What a server does with a replica's folder that does not show its [origin](crate::replicas::origin), after a restore.
//!
//! Such a folder may be of the history that the restore gave up. So it is neither opened nor offered until a peer has the
//! same manifest. If the peers have others, the server copies one, which fetches only the files that differ.
//!
//! No peer can help if all that run are in doubt or in repair too, as after a full stop of a release that wrote no notes.
//! A folder without a note is then opened with a warning. One whose note cannot be read waits for the disk, since the
//! note would tell, unless this server has no peer at all.

use std::time::Duration;

use futures::future::join_all;
use shoal_graph::Checkpoint;
use tokio::time::timeout;

use super::transfer::Offer;
use crate::peers::messages::IsTroubled;
use crate::replicas::Replicas;
use crate::replicas::origin::Doubt;
use crate::replicas::slot::Slot;

/// The peers are asked this often.
pub(super) const ROUND: Duration = Duration::from_millis(250);
const ANSWER: Duration = Duration::from_secs(3);

/// What the peers say of a checkpoint that is in doubt.
pub(super) enum Advice {
    /// One has the same manifest.
    Confirmed,
    /// One has another checkpoint, or may have one soon.
    Copy,
    /// None will ever tell.
    Unknowable,
    /// Only the note can tell.
    Wait,
}

impl Replicas {
    pub(super) async fn advice(&self, slot: &Slot, own: &Checkpoint, doubt: &Doubt) -> Advice {
        let has_same = |offers: &[Offer]| offers.iter().any(|it| it.manifest == *own.manifest());
        if has_same(&self.offers(slot, has_same).await) {
            return Advice::Confirmed;
        }
        let state = self.ports.state();
        let peers = self.peers_of(&state, slot.partition);
        let running = peers.iter().filter(|&it| state.layout.servers[it].silent_since.is_none());
        let ask = |&peer| timeout(ANSWER, self.ask(slot.graph, peer, IsTroubled(slot.partition)));
        let answers = join_all(running.map(ask)).await;
        match doubt {
            _ if !answers.iter().all(|it| matches!(it, Ok(Ok(true)))) => Advice::Copy,
            Doubt::Unreadable(_) if !peers.is_empty() => Advice::Wait,
            _ => Advice::Unknowable,
        }
    }
}
