//! Chooses each node's row number in its partition, and so its handle.
//!
//! Each type of node has its own row numbers. A row number says two things about a node, at no cost in storage.
//!
//! **Its community,** which is a closely connected part of its partition. A partition's nodes are
//! ordered so that neighbors are close, and that order is cut into communities of equal size. A node's
//! community is its row number modulo the number of communities.
//!
//! **How often it is read.** Within each community, rows are numbered by descending degree. So the rows
//! that batches read most come first in the partition, and a cache can tell from a handle whether its
//! row is worth keeping.

use std::cmp::Reverse;

use rayon::prelude::*;
use shoal_types::{Handle, Owners, PartitionId, Schema, mix};

use crate::adjacency::Adjacency;
use crate::assign::Assignment;
use crate::nodes::Nodes;
use crate::numbers::{Numbers, Rank, Width};
use crate::{Error, Result};

/// A community has at least about this many nodes, which is enough for the seeds of a few batches.
const MIN_COMMUNITY_NODES: usize = 4096;

/// Where every node is.
pub(crate) struct Layout {
    /// For each type and partition, the ranks of its nodes in order of row number.
    pub members: Vec<Vec<Numbers>>,
    /// Each rank's handle.
    pub handles: Numbers,
    /// How many communities each partition has.
    pub communities: u32,
}

impl Layout {
    pub fn new(
        graph: &Adjacency,
        nodes: &Nodes,
        assignment: &Assignment,
        partitions: u32,
    ) -> Result<Self> {
        let Assignment { labels, closeness } = assignment;
        let width = Width::of(labels.len());
        let mut members = Vec::from_iter(nodes.types().map(|ranks| {
            let label = |rank: Rank| usize::from(labels[rank]);
            let mut counts = vec![0; partitions as usize];
            ranks.clone().for_each(|rank| counts[label(rank)] += 1);
            let mut members = Vec::from_iter(counts.iter().map(|&it| Numbers::zeros(it, width)));
            for rank in ranks.rev() {
                counts[label(rank)] -= 1;
                members[label(rank)].set(counts[label(rank)], rank);
            }
            members
        }));

        let largest_type = nodes.types().map(|ranks| ranks.len()).max().unwrap_or(0);
        let most =
            (closeness.len().min(largest_type) / partitions as usize / MIN_COMMUNITY_NODES).max(1);
        let communities = (1 << most.ilog2()).min(Schema::MAX_COMMUNITIES);
        for rows in members.iter_mut().flatten() {
            let mut line = Vec::from_iter(rows.iter());
            if communities > 1 {
                line.par_sort_unstable_by_key(|&rank| (closeness[rank], mix(rank as u64)));
            }
            interleave(graph, &mut line, communities as usize, rows);
        }

        let all = || members.iter().flat_map(|of_type| (0..).map(PartitionId).zip(of_type));
        let owners = Owners::new(partitions);
        let after_last =
            |(partition, ranks): (_, &Numbers)| owners.handle(partition, ranks.len() as u64);
        let is_full = |it: &(_, &Numbers)| {
            after_last(*it) > Handle::MAX || it.1.len() > Schema::MAX_PARTITION_NODES as usize
        };
        if let Some((partition, ranks)) = all().find(is_full) {
            let problem =
                format!("its {} nodes are more than one of {partitions} can hold", ranks.len());
            let remedy = "Spread the nodes more evenly, or choose another number of partitions";
            return Err(Error::input(format!("partition {partition}"), problem, remedy));
        }
        let most = all().map(after_last).max().map_or(0, |it| it.0 as usize);
        let mut handles = Numbers::zeros(labels.len(), Width::of(most));
        for (partition, ranks) in all() {
            for (row, rank) in (0..).zip(ranks.iter()) {
                handles.set(rank, owners.handle(partition, row).0 as usize);
            }
        }
        Ok(Self { members, handles, communities })
    }

    #[inline]
    pub fn handle(&self, rank: Rank) -> Handle {
        Handle(self.handles.get(rank) as u64)
    }
}

/// Fills `rows` with the ranks of a partition's nodes in order of row number. `line` has them in an order that
/// keeps neighbors close. This cuts it into communities, and takes one node from each in turn, the
/// highest degrees first.
fn interleave(graph: &Adjacency, mut line: &mut [Rank], communities: usize, rows: &mut Numbers) {
    for community in 0..communities.min(rows.len()) {
        let places = (community..rows.len()).step_by(communities);
        let ranks;
        (ranks, line) = line.split_at_mut(places.len());
        ranks.par_sort_unstable_by_key(|&rank| (Reverse(graph.degree(rank)), rank));
        places.zip(ranks).for_each(|(place, rank)| rows.set(place, *rank));
    }
}
