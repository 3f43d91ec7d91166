//! The cluster as `shoal status` shows it to any operator.

use std::collections::BTreeSet;

use shoal_client::admin::{Admin, ClusterStatus};
use shoal_protocol::status::ReplicaState;
use shoal_types::PartitionId;

/// What faults need to know of a healthy cluster, with servers named by id.
#[derive(Debug, Default)]
pub struct Status {
    pub leader: Option<usize>,
    pub members: Vec<usize>,
    /// Where the others reach each server.
    pub addresses: Vec<String>,
    /// The servers of each partition.
    pub placement: Vec<Vec<usize>>,
}

impl Status {
    /// The status if the cluster is healthy and no replica is about to move, or else what is amiss.
    pub fn if_settled(admin: &Admin) -> Result<Self, String> {
        let ClusterStatus {
            healthy,
            problems,
            catalog,
            servers,
            partitions,
            unfinished_readers,
            ..
        } = admin.status().map_err(|error| error.to_string())?;
        let held = || servers.iter().map(|server| server.replicas);
        if !healthy || !problems.is_empty() {
            return Err(problems.join("; "));
        }
        let readers = || partitions.iter().flat_map(|partition| &partition.readers);
        if unfinished_readers > 0 || readers().any(|it| it.state != ReplicaState::Serving) {
            return Err("some readers do not serve yet".to_owned());
        }
        // A large cluster with readers keeps its voters on few servers. So does one whose servers have
        // given their readers up for lack of room, and take none for five minutes.
        let awaits_readers = partitions.len() < servers.len() && held().max() <= Some(3);
        let is_gathered = servers.len() > 8 && (readers().next().is_some() || awaits_readers);
        let is_uneven = servers.iter().any(|one| {
            servers.iter().any(|other| one.zone == other.zone && one.replicas > other.replicas + 1)
        });
        if !is_gathered && is_uneven {
            return Err(format!("servers hold {:?} replicas", held().collect::<Vec<_>>()));
        }
        for (number, partition) in partitions.iter().enumerate() {
            let zones = partition
                .replicas
                .iter()
                .filter_map(|it| servers[it.server.0 as usize].zone.as_ref());
            if BTreeSet::from_iter(zones.clone()).len() < zones.count() {
                return Err(format!("partition {number} has two replicas in one zone"));
            }
        }
        let placement = partitions.iter().map(|partition| {
            partition.replicas.iter().map(|replica| replica.server.0 as usize).collect()
        });
        Ok(Self {
            leader: catalog.leader.map(|server| server.0 as usize),
            members: catalog.members.iter().map(|server| server.0 as usize).collect(),
            addresses: servers.iter().map(|server| server.address.clone()).collect(),
            placement: placement.collect(),
        })
    }

    /// The partitions that have no majority without these servers.
    pub fn lost_without(&self, away: &[usize]) -> Vec<PartitionId> {
        let partitions = (0..).map(PartitionId).zip(&self.placement);
        partitions.filter(|(_, held)| !is_majority_left(held, away)).map(|(id, _)| id).collect()
    }

    pub fn has_catalog_without(&self, away: &[usize]) -> bool {
        is_majority_left(&self.members, away)
    }
}

fn is_majority_left(servers: &[usize], away: &[usize]) -> bool {
    2 * servers.iter().filter(|server| !away.contains(server)).count() > servers.len()
}
