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
use shoal_types::{Owners, PartitionId, Schema, mix};

use crate::adjacency::Adjacency;
use crate::assign::Assignment;
use crate::nodes::Nodes;
use crate::{Error, Result};

/// A community has at least about this many nodes, which is enough for the seeds of a few batches.
const MIN_COMMUNITY_NODES: usize = 4096;

/// Where every node is.
pub(crate) struct Layout {
    /// For each type and partition, the ranks of its nodes in order of row number.
    pub members: Vec<Vec<Vec<u32>>>,
    /// Each rank's handle.
    pub handles: Vec<u32>,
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
        let mut members = Vec::from_iter(nodes.types().map(|ranks| {
            let label = |rank: u32| usize::from(labels[rank as usize]);
            let mut counts = vec![0; partitions as usize];
            ranks.clone().for_each(|rank| counts[label(rank)] += 1);
            let mut members = Vec::from_iter(counts.into_iter().map(Vec::with_capacity));
            ranks.for_each(|rank| members[label(rank)].push(rank));
            members
        }));

        let largest_type = nodes.types().map(|ranks| ranks.len()).max().unwrap_or(0);
        let most =
            (closeness.len().min(largest_type) / partitions as usize / MIN_COMMUNITY_NODES).max(1);
        let communities = (1 << most.ilog2()).min(Schema::MAX_COMMUNITIES);
        members.par_iter_mut().flatten().for_each(|ranks| {
            if communities > 1 {
                ranks
                    .par_sort_unstable_by_key(|&rank| (closeness[rank as usize], mix(rank.into())));
            }
            *ranks = interleave(graph, ranks, communities as usize);
        });

        let (owners, mut handles) = (Owners::new(partitions), vec![0; labels.len()]);
        for (partition, ranks) in
            members.iter().flat_map(|of_type| (0..).map(PartitionId).zip(of_type))
        {
            for (row, &rank) in (0..).zip(ranks) {
                handles[rank as usize] = owners.index_of(partition, row).ok_or_else(|| {
                    let problem = format!(
                        "its {} nodes are more than one of {partitions} can hold",
                        ranks.len()
                    );
                    let remedy = "Spread the nodes more evenly, or use fewer partitions";
                    Error::input(format!("partition {partition}"), problem, remedy)
                })?;
            }
        }
        Ok(Self { members, handles, communities })
    }
}

/// Returns the ranks of a partition's nodes in order of row number. `line` has them in an order that
/// keeps neighbors close. This cuts it into communities, and takes one node from each in turn, the
/// highest degrees first.
fn interleave(graph: &Adjacency, mut line: &mut [u32], communities: usize) -> Vec<u32> {
    let mut rows = vec![0; line.len()];
    for community in 0..communities.min(rows.len()) {
        let places = rows[community..].iter_mut().step_by(communities);
        let ranks;
        (ranks, line) = line.split_at_mut(places.len());
        ranks.par_sort_unstable_by_key(|&rank| (Reverse(graph.degree(rank)), rank));
        places.zip(ranks).for_each(|(place, rank)| *place = *rank);
    }
    rows
}
