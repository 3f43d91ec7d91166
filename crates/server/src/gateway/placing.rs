//! Chooses the partition, or *home*, of each node that a write creates.
//!
//! The writer may give a *hint*, which names an existing node whose partition the new one should share.
//! Without one, a node goes where most of its first edges lead, so that sampling from it mostly stays
//! in one partition. One that has neither goes where its id hashes. A partition that has far more nodes
//! than the others takes no new ones, so that a node with very many new neighbors cannot make it grow
//! without bound.
//!
//! Writes that create the same node can all be committed only if they chose the same partition for it.
//! So a node that is created again only in case it has been dropped as idle keeps its partition, and a
//! gateway's writes follow each other's [`Choices`].

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Command, Digest, Homes, Listing, Outcome};
use shoal_protocol::Error;
use shoal_types::{Node, PartitionId, Schema};
use tokio::time::Instant;

use super::request::Write;
use super::resolved::Resolved;
use super::room::Reservation;
use super::{Gateway, INLINE_BYTES, Job};

/// A write, and where all its nodes are to live.
pub(super) struct Placed {
    pub write: Write,
    pub resolved: Resolved,
    /// The partition of each node that it may create.
    pub homes: Vec<PartitionId>,
}

impl Gateway {
    pub(super) async fn place(
        &self,
        job: &mut Job,
        room: &Reservation,
        mut write: Write,
        resolved: Resolved,
    ) -> Result<Placed, Error> {
        let (schema, deadline) = (job.schema.clone(), job.call.deadline);
        let sizes = self.directory.sizes.lock().estimate(schema.partitions);
        let work = move || {
            write.set_created(&resolved.created[..resolved.created.len() - resolved.zero_rows]);
            let homes = place(&schema, &write, &resolved, sizes);
            (write.name(), Placed { write, resolved, homes })
        };
        let mut placed;
        (job.name, placed) = self.compute(room, job.bytes, deadline, work).await?;
        let Placed { resolved, homes, .. } = &mut placed;
        // Reserving the new nodes' partitions takes a call to the catalog, so it is done only for a
        // write that is likely to meet another.
        if !job.losses.is_empty() || (job.bytes > INLINE_BYTES && !resolved.fading.is_empty()) {
            self.claim(job.name.key_digest(), resolved, homes, deadline).await?;
        } else if !homes.is_empty() {
            self.choices.lock().agree(resolved, homes);
        }
        Ok(placed)
    }

    /// Reserves in the catalog the partitions (`homes`) that were chosen for a write's new nodes. Where
    /// another write has chosen first, `homes` is changed to agree with it.
    async fn claim(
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
}

/// A partition is full when it has more nodes than the mean by one part in this many, plus
/// [`SLACK_NODES`].
const SLACK_SHARE: u64 = 5;
/// The extra nodes that any partition may have, so that a small graph is not forced to be even.
const SLACK_NODES: u64 = 64;

/// [`Choices`] keeps two tables. The newer replaces the older after this time, or sooner if it reaches
/// [`GENERATION_NODES`].
const GENERATION_TIME: Duration = Duration::from_secs(2);
const GENERATION_NODES: usize = 1 << 17;

/// The partitions that this gateway's latest writes chose for their new nodes.
#[derive(Default)]
pub(super) struct Choices {
    young: HashMap<Node, PartitionId>,
    old: HashMap<Node, PartitionId>,
    young_since: Option<Instant>,
}

impl Choices {
    /// Changes the `homes` of a write's new nodes to any that were chosen earlier, and remembers the rest.
    pub fn agree(&mut self, resolved: &Resolved, homes: &mut [PartitionId]) {
        let age = self.young_since.get_or_insert_with(Instant::now).elapsed();
        if age > GENERATION_TIME || self.young.len() >= GENERATION_NODES {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
            self.young_since = Some(Instant::now());
            if age > 2 * GENERATION_TIME {
                self.old.clear();
            }
        }
        for (&id, home) in resolved.created.iter().zip(homes).take(GENERATION_NODES) {
            if resolved.fading.contains_key(&id) || resolved.with_removals.contains(&id) {
                self.young.insert(id, *home);
            } else {
                let earlier = || self.old.get(&id).copied().unwrap_or(*home);
                *home = *self.young.entry(id).or_insert_with(earlier);
            }
        }
    }
}

/// The partition of each node that a write creates, given how many nodes each partition has.
pub(super) fn place(
    schema: &Schema,
    write: &Write,
    Resolved { found, created, hints, fading, with_removals, .. }: &Resolved,
    mut sizes: Vec<u64>,
) -> Vec<PartitionId> {
    if created.is_empty() {
        return Vec::new();
    }
    let (owners, ids) = (schema.owners(), write.ids());
    let index: HashMap<Node, usize> = created.iter().copied().zip(0..).collect();
    // For each new node, list its neighbors in the order of the edges, each as an index into the
    // write's ids.
    let mut neighbors = vec![Vec::new(); created.len()];
    for (src, dst) in write.src().zip(write.dst()) {
        for (end, other) in [(src, dst), (dst, src)] {
            if found[end].is_none() {
                neighbors[index[&ids[end]]].push(other);
            }
        }
    }
    let total = sizes.iter().sum::<u64>() + created.len() as u64;
    let mean = total / sizes.len() as u64;
    let most = mean + mean / SLACK_SHARE + SLACK_NODES;

    let hint = |node: usize| hints.get(&created[node]).copied();
    // Nodes that have a hint or an existing neighbor are placed first. A node whose neighbors are all
    // new can then go where those went.
    let mut order = Vec::from_iter(0..created.len());
    order.sort_by_key(|&node| {
        hint(node).is_none() && neighbors[node].iter().all(|&other| found[other].is_none())
    });
    let present_home = |id| fading.get(id).map(|node| owners.of(node.handle));
    let of_removals = |id: &Node| with_removals.contains(id).then(|| owners.shard_of(id.id));
    let mut chosen = Vec::from_iter(created.iter().map(|id| present_home(id).or(of_removals(id))));
    order.retain(|&node| chosen[node].is_none());
    for node in order {
        let partition_of = |&other: &usize| match found[other] {
            Some(handle) => Some(owners.of(handle)),
            None => chosen[index[&ids[other]]],
        };
        let has_room = |partition: &PartitionId| sizes[partition.index()] < most;
        let votes = neighbors[node].iter().filter_map(partition_of).filter(has_room);
        let partition = hint(node)
            .filter(has_room)
            .or_else(|| commonest(votes))
            .or(Some(owners.shard_of(created[node].id)).filter(has_room))
            .unwrap_or_else(|| smallest(&sizes));
        sizes[partition.index()] += 1;
        chosen[node] = Some(partition);
    }
    chosen.into_iter().flatten().collect()
}

/// The partition with the most votes. A tie goes to the one that was voted for first.
fn commonest(votes: impl Iterator<Item = PartitionId>) -> Option<PartitionId> {
    let mut votes: Vec<(PartitionId, usize)> = votes.zip(0..).collect();
    votes.sort_unstable();
    let runs = votes.chunk_by(|a, b| a.0 == b.0);
    runs.max_by_key(|run| (run.len(), Reverse(run[0].1))).map(|run| run[0].0)
}

fn smallest(sizes: &[u64]) -> PartitionId {
    let smallest = (0..).zip(sizes).min_by_key(|&(_, size)| size);
    PartitionId(smallest.map_or(0, |(partition, _)| partition))
}
