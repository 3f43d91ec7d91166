//! Tells the catalog about a write's *unsettled* nodes: those that it may create, and those that may
//! have been dropped as idle by the time of its commit. The catalog decides which of them exist.
//!
//! A command has room for some thousands of nodes, so a large write sends them in several.

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::try_join_all;
use shoal_catalog::{Command, Commit, Digest, Homes, Listing, Outcome};
use shoal_protocol::Error;
use shoal_types::PartitionId;
use tokio::time::Instant;

use super::Gateway;
use super::resolved::Resolved;
use super::split::Split;

impl Gateway {
    /// Reserves in the catalog the partitions (`homes`) that were chosen for a write's new nodes. Where
    /// another write has chosen first, `homes` is changed to agree with it.
    pub(super) async fn claim(
        &self,
        key: Digest,
        Resolved { created, looked, .. }: &Resolved,
        homes: &mut [PartitionId],
        deadline: Instant,
    ) -> Result<(), Error> {
        let mut wanted: Homes = created.iter().copied().zip(homes.iter().copied()).collect();
        wanted.sort_unstable();
        let claim =
            |homes: &[_]| Command::Claim { key, homes: Arc::new(homes.into()), looked: *looked };
        let claims = wanted.chunks(Listing::COMMAND_NODES).map(claim).collect();
        let mut changed = HashMap::new();
        for outcome in self.propose_all(claims, deadline).await? {
            let Outcome::Homes(homes) = outcome else {
                unreachable!("a claim was answered with {outcome:?}")
            };
            changed.extend(homes);
        }
        for (id, home) in created.iter().zip(homes) {
            *home = changed.get(id).copied().unwrap_or(*home);
        }
        Ok(())
    }

    /// Builds the command that commits a write. If the write has more unsettled nodes than fit in one
    /// command, the others are sent to the catalog first.
    pub(super) async fn list(
        &self,
        commit: Commit,
        Split { unsettled, looked, .. }: &Split,
        deadline: Instant,
    ) -> Result<Command, Error> {
        if unsettled.is_empty() {
            return Ok(Command::Commit(commit));
        }
        let (pieces, rest) = unsettled.as_chunks::<{ Listing::COMMAND_NODES }>();
        let list = |(piece, nodes): (u32, &[_; _])| Command::List {
            write: commit.write,
            piece,
            nodes: Arc::new(nodes.to_vec()),
        };
        self.propose_all((0..).zip(pieces).map(list).collect(), deadline).await?;
        let (nodes, count) = (Arc::new(rest.to_vec()), unsettled.len() as u64);
        Ok(Command::Settle(commit, Listing { nodes, count, looked: *looked }))
    }

    async fn propose_all(
        &self,
        commands: Vec<Command>,
        deadline: Instant,
    ) -> Result<Vec<Outcome>, Error> {
        let outcomes = commands.into_iter().map(|it| self.ports().catalog.propose(it, deadline));
        let outcomes = try_join_all(outcomes).await;
        outcomes.map_err(|error| Error::unavailable(format!("nothing was written: {error}")))
    }
}
