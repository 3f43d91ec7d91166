//! Each node's row in its partition, and so its handle.
//!
//! Rows are numbered by descending degree, and by id among equals. The rows that batches read most
//! are then next to each other, which is what keeps a partition fast when it does not fit in memory.

use std::cmp::Reverse;

use rayon::prelude::*;
use shoal_types::{Owners, PartitionId};

use crate::adjacency::Adjacency;
use crate::assign::Label;
use crate::{Error, Result};

/// Where every node is.
pub(crate) struct Layout {
    /// Each partition's ranks, by row.
    pub members: Vec<Vec<u32>>,
    /// Each rank's handle.
    pub handles: Vec<u32>,
}

impl Layout {
    pub fn new(graph: &Adjacency, labels: &[Label], partitions: u32) -> Result<Self> {
        let mut counts = vec![0; partitions as usize];
        labels.iter().for_each(|&label| counts[usize::from(label)] += 1);
        let mut members: Vec<Vec<u32>> = counts.into_iter().map(Vec::with_capacity).collect();
        (0..).zip(labels).for_each(|(rank, &label)| members[usize::from(label)].push(rank));
        members.par_iter_mut().for_each(|ranks| {
            ranks.par_sort_unstable_by_key(|&rank| (Reverse(graph.degree(rank)), rank));
        });

        let (owners, mut handles) = (Owners::new(partitions), vec![0; labels.len()]);
        for (partition, ranks) in (0..).map(PartitionId).zip(&members) {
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
        Ok(Self { members, handles })
    }
}
