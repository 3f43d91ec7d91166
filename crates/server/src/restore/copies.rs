//! Begins a new history by itself when every member of the catalog runs on a copy of its folder.
//!
//! The cluster has then been moved, or taken back to a backup. But "every member" is only what the copies
//! say. The cluster may have grown since they were made, so that they are a minority of its members, and
//! the others hold acknowledged writes. So the new history is begun by a restore, which gives the cluster
//! and its Raft group new identities. It is not made while any server is seen to have a longer log, and
//! servers that return later decide in `succession` whether they follow it.
//!
//! The backup may be older than some restore. The new history is then a *sibling* of the one that that
//! restore began, and neither follows the other. Only a server that has been left behind changes over.

use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::repair::SEATS;
use shoal_replication::{Role, Waiting};
use tokio::time::{Instant, sleep};

use super::succession::Stance;
use crate::folder::ClusterIdentity;
use crate::server::Server;

/// The pause before each attempt. It lets servers that the copies do not know of make themselves known.
const PAUSE: Duration = Duration::from_secs(1);
/// For this many attempts, only the first of the members tries.
const FIRSTS_ROUNDS: u64 = 5;
/// No automatic restore begins for this long after a call of `shoal restore`, which it would cut off.
const OPERATORS_TURN: Duration = Duration::from_secs(10);

/// What an automatic restore goes on from.
pub(super) struct Copies {
    /// The term and index at which the longest of the copied logs ends.
    log_end: (u64, u64),
}

impl Copies {
    /// Fails unless the log that a restore has chosen, at `address`, is the longest of the copies.
    pub fn check_chosen(&self, address: &str, log_end: (u64, u64)) -> Result<(), String> {
        if log_end < self.log_end {
            return Err("the members with the longest log do not answer".to_owned());
        }
        self.check(address, log_end)
    }

    /// Fails if the log of the server at `address` goes further than the copies.
    fn check(&self, address: &str, log_end: (u64, u64)) -> Result<(), String> {
        match log_end > self.log_end {
            true => Err(format!(
                "{address} has a longer log of the catalog than they have; if the cluster does not \
                 go on from that, see \"Going back to a backup\" in docs/restoring.md"
            )),
            false => Ok(()),
        }
    }
}

impl Server {
    /// Makes a restore whenever this server's member finds that all run on copies.
    pub(crate) async fn restore_from_copies(self: Arc<Self>) {
        let mut statuses = self.member.group().watch();
        for round in 0.. {
            let on_copies = |role: &Role| matches!(role, Role::Waiting(Waiting::Copies { .. }));
            drop(statuses.wait_for(|status| on_copies(&status.role)).await);
            sleep(PAUSE).await;
            let role = self.member.group().status().role;
            let Role::Waiting(Waiting::Copies { log_end, is_first }) = role else { continue };
            // The first member's disk may be full. Chance keeps the others from all trying at once.
            let has_turn = is_first || (round >= FIRSTS_ROUNDS && rand::random_ratio(1, 4));
            match self.try_to_restore(Copies { log_end }, has_turn).await {
                // This process is about to restart.
                Ok(true) => std::future::pending().await,
                Ok(false) => {}
                Err(why) => tracing::warn!(
                    "every member's folder is a copy, but no new history begins yet: {why}"
                ),
            }
        }
    }

    /// Returns whether this server has made the restore. Only one that `has_turn` does.
    async fn try_to_restore(&self, copies: Copies, has_turn: bool) -> Result<bool, String> {
        let stances = self.stances(&self.address).await;
        // An earlier release takes no part in a restore. It begins the new history within the old group.
        if stances.iter().any(|(_, stance)| stance.is_earlier_release) {
            self.member.group().go_on_from_copies();
            return Ok(false);
        }
        if !has_turn || self.is_attended() || stances.iter().any(|(_, it)| it.is_attended) {
            return Ok(false);
        }
        // The restore would find a longer log too, but only after it had stopped that log's members.
        let own = self.peers.charter().map(|charter| charter.cluster);
        for (address, stance) in &stances {
            match stance.log_end {
                Some(end) if stance.cluster == own => copies.check(address, end)?,
                Some(_) if own.is_some_and(|own| stance.is_restored_from(own)) => {
                    return Err(format!("{address} has the log of a later history"));
                }
                _ => {}
            }
        }
        self.make_restore(Vec::new(), Some(copies)).await.map_err(|error| error.to_string())?;
        tracing::warn!("every member's folder is a copy, so a new history begins");
        Ok(true)
    }

    /// Carries out a call of `shoal restore`, which goes before an automatic restore.
    pub(super) async fn attend<T>(&self, call: impl Future<Output = T>) -> T {
        *self.attended.lock() = Some(Instant::now());
        let answer = call.await;
        *self.attended.lock() = Some(Instant::now());
        answer
    }

    pub(super) fn is_attended(&self) -> bool {
        self.attended.lock().is_some_and(|at| at.elapsed() < OPERATORS_TURN)
    }

    /// The servers of this one's cluster, from its mirror or else from its folder.
    pub(super) fn last_roster(&self) -> Vec<String> {
        let mirrored = Vec::from_iter(self.mirror.map().servers.values().cloned());
        if mirrored.is_empty() { self.folder.roster() } else { mirrored }
    }

    /// Whether this server is to change over to `sibling`, which the server at `source` is in. It does if
    /// that history works, and has so many of the servers of this one that the rest can have no majority.
    /// A server with a log of the catalog leaves the choice to the operator.
    pub(super) async fn is_left_behind(&self, source: &str, sibling: &ClusterIdentity) -> bool {
        if self.proposer.has_majority() {
            return false;
        }
        let stances = self.stances(source).await;
        let has_moved = |stance: &Stance| stance.cluster == Some(sibling.cluster);
        if !stances.iter().any(|(_, stance)| has_moved(stance) && stance.working.is_some()) {
            return false;
        }
        let mut others = self.last_roster();
        let seats = others.len().min(SEATS);
        others.retain(|address| *address != self.address);
        let stance_of =
            |address: &String| stances.iter().find(|it| it.0 == *address).map(|it| &it.1);
        let moved = others.iter().filter_map(stance_of).filter(|it| has_moved(it)).count();
        let may_vote = |stance: &Stance| !has_moved(stance) && stance.log_end.is_some();
        let voters = others.iter().filter(|it| stance_of(it).is_none_or(may_vote)).count();
        if 2 * moved > seats && 2 * voters < seats && matches!(self.own_log().await, Ok(None)) {
            return true;
        }
        tracing::error!(
            "{source} has gone back to a backup from before this server's history began; if this \
             message lasts, see \"Going back to a backup\" in docs/restoring.md"
        );
        false
    }
}
