//! Chooses the servers for each partition of a new graph.
//!
//! A *copyset* is three servers that hold the same partition. Losing two servers stops reads only if
//! they share a copyset, so there are few copysets: no more than servers, however many partitions there
//! are. Consecutive partitions share a copyset, so that a host keeps a contiguous part of the graph.
//!
//! The copysets are first taken from a ring of the servers, which puts every server in the same number
//! of them. Servers are then swapped between copysets at random, with two aims. A copyset's servers
//! should be in different *zones*, which are groups of machines that may fail together. And any two
//! servers should be linked by a short chain of shared partitions, so that clients can shift a busy
//! server's load to the whole cluster. The first server of each copyset is never swapped: with as many
//! partitions as servers, server `p` holds partition `p`.
//!
//! A large cluster with more servers than partitions leaves most of them to [readers](crate::readers).
//! Each band of partitions then gets three servers of its own, so that a write, and the confirmation of a
//! batch's epoch, call few servers.

use std::collections::BTreeMap;

use shoal_protocol::ServerId;
use shoal_types::PartitionId;
use shoal_types::mix;
use shoal_types::sizing::MOST_PLACES;

use crate::placement::REPLICAS;
use crate::spread::{Spread, gathers_voters, pair};
use crate::{Layout, Placement, Standing};

/// On a ring of up to this many servers, each already shares a partition with almost all the others, so
/// a swap is kept only if it lowers the penalty.
const SMALL_RING: usize = 8;

/// The number of swaps that are tried for each copyset.
const SWAPS: usize = 100;

/// The servers that a new graph may use. One that is down is used only if a replica would otherwise be
/// missing, so a graph never begins with fewer replicas than the cluster could give it.
pub(crate) fn servers(layout: &Layout) -> Vec<ServerId> {
    let usable = layout.roster().filter(|(_, server)| server.standing != Standing::Draining);
    let (mut up, down): (Vec<_>, Vec<_>) =
        usable.map(|(id, _)| id).partition(|&id| is_up(layout, id));
    let missing = REPLICAS.saturating_sub(up.len());
    up.extend(down.into_iter().take(missing));
    up.sort_unstable();
    up
}

/// Places every partition on `servers`, of which there must be at least one.
pub(crate) fn place(
    layout: &Layout,
    partitions: u32,
    width: u32,
    servers: &[ServerId],
) -> Vec<Placement> {
    let partitions = partitions as usize;
    let width = width.min(MOST_PLACES) as usize;
    if width > 0
        && gathers_voters(layout, partitions)
        && REPLICAS * partitions.div_ceil(width) <= servers.len()
    {
        return in_bands(layout, partitions, width, servers);
    }
    let mut copysets = Copysets::ring(layout, partitions.min(servers.len()), servers);
    copysets.shuffle(servers.len() > SMALL_RING);
    let placement = |partition: usize| {
        let replicas = copysets.sets[partition * copysets.sets.len() / partitions].clone();
        Placement::new(replicas, layout.version)
    };
    // If the copysets have unequal numbers of partitions, or the zones differ in size, the result is
    // still a little uneven. Correct that by moving single replicas.
    let mut spread = Spread::new(layout, (0..partitions).map(placement).collect()).evenly();
    while let Some(step) = spread.improve(servers) {
        spread.make(step);
    }
    spread.into_placements()
}

/// Gives each run of `width` partitions three servers of its own.
fn in_bands(
    layout: &Layout,
    partitions: usize,
    width: usize,
    servers: &[ServerId],
) -> Vec<Placement> {
    let bands = partitions.div_ceil(width);
    let mut spread = Spread::new(layout, vec![Placement::new(Vec::new(), layout.version); bands]);
    for band in (0..bands as u32).map(PartitionId).flat_map(|band| [band; REPLICAS]) {
        spread.replace(band, None, servers).into_iter().for_each(|step| spread.make(step));
    }
    let bands = spread.into_placements();
    let placement = |partition: usize| {
        let mut placement = bands[partition / width].clone();
        placement.replicas.rotate_left(partition % REPLICAS);
        placement
    };
    (0..partitions).map(placement).collect()
}

/// In an unfinished import, replaces the servers that are down in each partition that has no majority
/// up. Returns whether anything changed. The other partitions stay as they are, since what has been
/// uploaded for them is still of use.
pub(crate) fn replace_stranded(layout: &Layout, placements: &mut Vec<Placement>) -> bool {
    let up: Vec<ServerId> = servers(layout).into_iter().filter(|&id| is_up(layout, id)).collect();
    let mut spread = Spread::new(layout, placements.clone());
    for (partition, placement) in (0..).map(PartitionId).zip(placements.iter()) {
        if !placement.is_durable(|id| up.contains(&id)) {
            for &from in placement.replicas.iter().filter(|id| !up.contains(id)) {
                if let Some(step) = spread.replace(partition, Some(from), &up) {
                    spread.make(step);
                }
            }
        }
    }
    let before = std::mem::replace(placements, spread.into_placements());
    before != *placements
}

fn is_up(layout: &Layout, id: ServerId) -> bool {
    layout.is_available(id) && layout.servers[&id].incarnation.0 > 0
}

struct Copysets<'a> {
    layout: &'a Layout,
    sets: Vec<Vec<ServerId>>,
    /// For each pair of servers, the number of copysets that contain both.
    meetings: BTreeMap<(ServerId, ServerId), usize>,
}

impl<'a> Copysets<'a> {
    /// Puts the servers on a ring, and makes each copyset of the servers at offsets 0, 1 and 3 from one
    /// place. Those offsets are all different distances apart, so on a ring of seven or more no two
    /// servers share two copysets.
    fn ring(layout: &'a Layout, count: usize, servers: &[ServerId]) -> Self {
        let length = servers.len();
        let steps = if length > REPLICAS { &[0, 1, 3] } else { &[0, 1, 2][..length] };
        let around = |first: usize| steps.iter().map(move |step| servers[(first + step) % length]);
        let sets = (0..count).map(|index| around(index * length / count).collect()).collect();
        let mut copysets = Self { layout, sets, meetings: BTreeMap::new() };
        (0..count).for_each(|index| _ = copysets.enter(index));
        copysets
    }

    /// Tries random swaps and keeps those that lower the [penalty](Self::faults). With `freely`, it
    /// also keeps those that leave it unchanged.
    fn shuffle(&mut self, freely: bool) {
        let (count, width) = (self.sets.len(), self.sets[0].len());
        if width < REPLICAS {
            return;
        }
        for attempt in 0..(SWAPS * count) as u64 {
            let [one, other] = [0, 1].map(|side| {
                let random = mix(2 * attempt + side);
                ((random >> 1) as usize % count, 1 + (random & 1) as usize)
            });
            let holds = |set: usize, (from, at): (usize, usize)| {
                self.sets[set].contains(&self.sets[from][at])
            };
            if holds(one.0, other) || holds(other.0, one) {
                continue;
            }
            let (before, after) = self.swap(one, other);
            if after > before || (after == before && !freely) {
                self.swap(one, other);
            }
        }
    }

    /// Swaps two servers, each given by its copyset and its place there. Returns the penalty of the
    /// two copysets before and after.
    fn swap(&mut self, one: (usize, usize), other: (usize, usize)) -> (usize, usize) {
        let before = self.leave(one.0) + self.leave(other.0);
        let taken = self.sets[one.0][one.1];
        self.sets[one.0][one.1] = std::mem::replace(&mut self.sets[other.0][other.1], taken);
        (before, self.enter(one.0) + self.enter(other.0))
    }

    /// Adds a copyset's pairs to `meetings`, and returns its penalty.
    fn enter(&mut self, set: usize) -> usize {
        let faults = self.faults(set);
        pairs(&self.sets[set]).for_each(|pair| *self.meetings.entry(pair).or_default() += 1);
        faults
    }

    /// Undoes [`Copysets::enter`], and returns the copyset's penalty.
    fn leave(&mut self, set: usize) -> usize {
        pairs(&self.sets[set]).for_each(|pair| *self.meetings.entry(pair).or_default() -= 1);
        self.faults(set)
    }

    /// A copyset's penalty. Two servers in one zone cost far more than two that also share another
    /// copyset.
    fn faults(&self, set: usize) -> usize {
        let fault = |pair: (ServerId, ServerId)| {
            let meetings = self.meetings.get(&pair).copied().unwrap_or(0);
            100 * usize::from(self.layout.share_a_zone(pair.0, pair.1)) + meetings
        };
        pairs(&self.sets[set]).map(fault).sum()
    }
}

fn pairs(servers: &[ServerId]) -> impl Iterator<Item = (ServerId, ServerId)> + '_ {
    let with_earlier = |(index, &one)| servers[..index].iter().map(move |&other| pair(one, other));
    servers.iter().enumerate().flat_map(with_earlier)
}
