//! Waiting for an imported graph to be served, so that the next command finds a healthy cluster.

use std::thread;
use std::time::{Duration, Instant};

use shoal_client::admin::Admin;
use shoal_protocol::Dialer;
use shoal_protocol::status::{ClusterStatus, ReplicaState};

/// How long to wait. It is enough for a replica to open, but not for one that must first copy its
/// partition.
const PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(50);

/// Waits until the graph is served. The import has already succeeded, so an error here only ends
/// the wait.
pub fn wait(cluster: &str, graph: &str) -> anyhow::Result<()> {
    let (admin, began) = (Admin::new(cluster, &Dialer::from_environment()?)?, Instant::now());
    while began.elapsed() < PATIENCE
        && admin.status_of(Some(graph)).is_ok_and(|status| is_opening(&status))
    {
        thread::sleep(POLL);
    }
    Ok(())
}

fn is_opening(status: &ClusterStatus) -> bool {
    let mut replicas = status.partitions.iter().flat_map(|partition| &partition.replicas);
    status.schema.is_none()
        || status.unfinished_readers > 0
        || replicas.any(|one| !matches!(one.state, ReplicaState::Serving | ReplicaState::Down))
}
