//! Keeps the writes to a partition that is down from taking every place at a gateway.
//!
//! A write waits for its partitions until its deadline, so that it outlasts a restart. But once the
//! gateway is busy, it refuses those that the catalog says cannot find a majority.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_catalog::State;
use shoal_protocol::{Error, ServerId, majority};
use shoal_types::PartitionId;
use tokio::time::sleep;

use super::{Gateway, no_majority};

/// Why a write gave up its place.
pub(super) const CROWDED: &str = ", and too many writes are waiting";
/// How often a waiting write looks whether it must give up its place.
pub(super) const CHECK_EVERY: Duration = Duration::from_millis(100);

impl Gateway {
    /// The outcome of a `step` that needs these `partitions`, unless it must give up its place. The step
    /// must come before the commit, since the error says that nothing was written.
    pub(super) async fn unless_hopeless<T, P: Iterator<Item = PartitionId>>(
        &self,
        partitions: impl Fn() -> P,
        step: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let hopeless = async {
            loop {
                let down = if self.queue.is_crowded() {
                    down(&self.ports().state())
                } else {
                    BTreeSet::new()
                };
                if !down.is_empty() {
                    let needed = BTreeSet::from_iter(partitions().filter(|it| down.contains(it)));
                    if !needed.is_empty() {
                        let cause = format!("most are silent{CROWDED}");
                        return no_majority(needed.into_iter().collect(), None, &cause);
                    }
                }
                sleep(CHECK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            outcome = step => outcome,
            error = hopeless => Err(error),
        }
    }
}

/// The partitions for which the catalog's leader does not hear from a majority of the replicas.
fn down(state: &State) -> BTreeSet<PartitionId> {
    let servers = &state.layout.servers;
    let is_heard = |id: &&ServerId| servers.get(*id).is_some_and(|it| it.silent_since.is_none());
    let is_down = |&partition: &PartitionId| {
        let replicas = state.placement(partition).map(|placement| &placement.replicas);
        replicas.is_some_and(|it| it.iter().filter(is_heard).count() < majority(it.len()))
    };
    let partitions = state.schema().map_or(0, |schema| schema.partitions);
    (0..partitions).map(PartitionId).filter(is_down).collect()
}
