//! Orders the clusters so that those that belong to one community are next to each other.
//!
//! This is agglomerative clustering, as in Rabbit Order (Arai and others, 2016). Each cluster starts as
//! a group of its own. Repeatedly, the smallest group joins the neighboring group with which it gains
//! the most modularity, and its clusters are placed after that group's. Clusters that are close in the
//! final order therefore tend to share many edges.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Clusters that have been joined.
#[derive(Default)]
struct Group {
    members: Vec<u32>,
    /// Other clusters, each with the number of edges that lead to it. A cluster may be listed more than
    /// once.
    neighbors: Vec<(u32, u32)>,
    /// The number of edge endpoints in this group, including those of edges that stay inside it.
    volume: u64,
}

/// Returns each cluster's position in the order. Each item of `clusters` gives the `volume` and
/// `neighbors` of one cluster, as a [`Group`] holds them.
pub(super) fn positions(clusters: impl Iterator<Item = (u64, Vec<(u32, u32)>)>) -> Vec<u32> {
    let mut groups: Vec<Group> = (0..)
        .zip(clusters)
        .map(|(cluster, (volume, neighbors))| Group { members: vec![cluster], neighbors, volume })
        .collect();
    let total_volume = groups.iter().map(|group| group.volume).sum::<u64>() as f64;
    let mut group_of: Vec<u32> = (0..groups.len() as u32).collect();
    let mut smallest: BinaryHeap<_> =
        groups.iter().zip(0..).map(|(group, number)| Reverse((group.volume, number))).collect();

    while let Some(Reverse((volume, number))) = smallest.pop() {
        let group = &mut groups[number as usize];
        if group.volume != volume {
            // This queue entry is out of date. The group has grown since, and was queued again with its
            // new volume.
            continue;
        }
        let neighbors = by_group(std::mem::take(&mut group.neighbors), &group_of, number);
        let gain = |&(other, edges): &(u32, u32)| {
            f64::from(edges) - volume as f64 * groups[other as usize].volume as f64 / total_volume
        };
        let Some(&(into, _)) = neighbors.iter().max_by(|a, b| gain(a).total_cmp(&gain(b))) else {
            continue;
        };
        let members = std::mem::take(&mut groups[number as usize]).members;
        members.iter().for_each(|&cluster| group_of[cluster as usize] = into);
        let joined = &mut groups[into as usize];
        joined.members.extend(members);
        joined.neighbors.extend(neighbors);
        joined.volume += volume;
        smallest.push(Reverse((joined.volume, into)));
    }

    let mut positions = vec![0; groups.len()];
    for (position, &cluster) in (0..).zip(groups.iter().flat_map(|group| &group.members)) {
        positions[cluster as usize] = position;
    }
    positions
}

/// Adds up edges by the group that they lead to, and leaves out those that stay in group `own`.
fn by_group(mut neighbors: Vec<(u32, u32)>, group_of: &[u32], own: u32) -> Vec<(u32, u32)> {
    neighbors.iter_mut().for_each(|(cluster, _)| *cluster = group_of[*cluster as usize]);
    neighbors.retain(|&(group, _)| group != own);
    neighbors.sort_unstable();
    let runs = neighbors.chunk_by(|a, b| a.0 == b.0);
    runs.map(|run| (run[0].0, run.iter().map(|&(_, edges)| edges).sum())).collect()
}
