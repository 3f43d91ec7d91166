//! Deletes the replicas that the catalog does not place on this server, once that is proved safe.
//!
//! Usually such a replica has moved away, and its successors hold all that it held. But a catalog that
//! was restored from an old log may place the partition on servers that have lost it. The *stray* is
//! then perhaps the last copy, and another `shoal restore` can put it to use. So it stays until a majority
//! of the partition's servers say that they have a replica.

use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use shoal_catalog::State;
use shoal_protocol::majority;
use shoal_types::Epoch;
use tokio::time::timeout;

use super::Replicas;
use super::home::Home;
use crate::peers::messages::Fetch;

const PATIENCE: Duration = Duration::from_millis(500);

impl Replicas {
    /// Deletes those of the folders that it may, and returns whether none is left.
    pub(super) async fn delete_strays(&self, state: &State, strays: Vec<Home>) -> bool {
        let verdicts = join_all(strays.iter().map(|home| self.is_replaced(state, home))).await;
        let replaced = strays.iter().zip(verdicts).filter(|(_, is_replaced)| *is_replaced);
        let replaced = Vec::from_iter(replaced.map(|(home, _)| home.clone()));
        let is_all = replaced.len() == strays.len();
        let may_delete = replaced.is_empty()
            || (self.ports.catalog.is_agreed(state).await
                && self.ports.state().layout.version == state.layout.version);
        if may_delete {
            self.ports.disk.run(move || replaced.iter().for_each(Home::remove)).await;
        }
        may_delete && is_all
    }

    async fn is_replaced(&self, state: &State, home: &Home) -> bool {
        let (Some(schema), Some(partition)) = (state.schema(), home.partition()) else {
            return true;
        };
        // Before the import is committed there are only uploads, which the importer can send again.
        let placed = state.placement(partition).filter(|_| state.newest() >= Epoch::IMPORT);
        let Some(placed) = placed.filter(|_| *home == self.home(schema.graph, partition)) else {
            return true;
        };
        let ask = |&peer| {
            self.ask(
                schema.graph,
                peer,
                Fetch { partition, writes: Vec::new(), after: Epoch(0), enough: None },
            )
        };
        let answers = FuturesUnordered::from_iter(placed.replicas.iter().map(ask));
        let holders = answers.filter_map(|answer| ready(answer.ok().and_then(|it| it.checkpoint)));
        let needed = majority(placed.replicas.len());
        timeout(PATIENCE, holders.take(needed).count()).await == Ok(needed)
    }
}
