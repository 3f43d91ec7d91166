//! Begins a new history by itself when every member of the catalog runs on a copy of its folder.
//!
//! The cluster has then been moved, or taken back to a backup. But "every member" is only what the copies
//! say. The cluster may have grown since they were made, so that they are a minority of its members, and
//! the others hold acknowledged writes. So the new history is begun by a restore, which gives the cluster
//! and its Raft group new identities. It is not made while any server is seen to have a longer log or a later write. With servers that return later, there is a `meeting`.

use std::sync::Arc;
use std::time::Duration;

use shoal_protocol::Error;
use shoal_replication::{Role, Waiting};
use tokio::time::{Instant, sleep};

use super::conduct::Wish;
use crate::server::Server;

/// The pause before each attempt. It lets servers that the copies do not know of make themselves known.
const PAUSE: Duration = Duration::from_secs(1);
/// For this many attempts, only the first of the members tries.
const FIRSTS_ROUNDS: u64 = 5;
/// No automatic restore begins for this long after a call of `shoal restore`, which it would cut off.
const OPERATORS_TURN: Duration = Duration::from_secs(10);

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
            if !has_turn {
                continue;
            }
            match self.try_to_restore(Wish::Copies { log_end }).await {
                // This process is about to restart.
                Ok(()) => std::future::pending().await,
                Err(why) => tracing::warn!(
                    "every member's folder is a copy, but no new history begins yet: {why}"
                ),
            }
        }
    }

    async fn try_to_restore(&self, wish: Wish) -> Result<(), Error> {
        // The restore would find a longer log too, but only after it had stopped that log's members.
        self.make_plan(Vec::new(), wish.clone()).await?;
        self.make_restore(Vec::new(), wish).await?;
        tracing::warn!("every member's folder is a copy, so a new history begins");
        Ok(())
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
}
