//! Sends a hop's nodes in the order of their lists on disk, and puts the answers back in their own.
//!
//! A server reads its disk for a few hundred nodes at a time. In this order, the nodes that need the same page or
//! neighboring ones are among the same few hundred. So a hop reads each page about once, however little is cached.

use std::ops::Range;

use shoal_protocol::Error;

use super::draws::{Drawn, Draws};
use super::edge_values::EdgeCollector;
use super::pieces::Pieces;
use super::task::Section;
use crate::options::Deadline;

/// For each section and partition, the rank that each node has been sent with.
pub struct DiskOrder(Vec<Vec<Vec<u32>>>);

impl DiskOrder {
    /// Sorts each section's nodes in each piece.
    pub fn sort(
        pieces: &mut Pieces,
        sections: &[Section],
        deadline: &Deadline,
    ) -> Result<Self, Error> {
        let mut sort = |(partition, own): (usize, &Range<usize>)| {
            deadline.check()?;
            let nodes = &mut pieces.nodes[partition][own.clone()];
            let places = &mut pieces.places[partition][own.clone()];
            let mut sorted =
                Vec::from_iter((0..own.len()).map(|at| (nodes[at], places[at], at as u32)));
            sorted.sort_unstable_by_key(|it| it.0);
            let mut ranks = vec![0; own.len()];
            for (rank, (node, place, at)) in sorted.into_iter().enumerate() {
                (nodes[rank], places[rank], ranks[at as usize]) = (node, place, rank as u32);
            }
            Ok(ranks)
        };
        let sorted = sections.iter().map(|it| it.nodes.iter().enumerate().map(&mut sort).collect());
        sorted.collect::<Result<_, Error>>().map(Self)
    }

    /// Makes the sections' answers what they would have been without the sorting.
    pub fn undo(
        self,
        sections: &[Section],
        outputs: &mut [(&mut Draws, &mut EdgeCollector)],
        deadline: &Deadline,
    ) -> Result<(), Error> {
        for ((ranks, section), (draws, values)) in self.0.iter().zip(sections).zip(outputs) {
            for (partition, (ranks, drawn)) in ranks.iter().zip(&mut draws.0).enumerate() {
                deadline.check()?;
                let (Drawn { counts, neighbors }, mut end) = (drawn, 0);
                let sorted = Vec::from_iter(counts.iter().map(|&count| {
                    end += count;
                    end - count..end
                }));
                let lists = Vec::from_iter(ranks.iter().map(|&rank| sorted[rank as usize].clone()));
                counts.iter_mut().zip(&lists).for_each(|(count, list)| *count = list.len() as u32);
                rearrange_end(neighbors, 1, &lists);
                for (column, width) in values.columns(&section.schema, partition) {
                    rearrange_end(column, width, &lists);
                }
            }
        }
        Ok(())
    }
}

/// Puts the last edges of a column in the order of `lists`, which number them from zero.
fn rearrange_end<T: Copy>(column: &mut Vec<T>, width: usize, lists: &[Range<u32>]) {
    let edges: usize = lists.iter().map(Range::len).sum();
    let old = column.split_off(column.len() - edges * width);
    column.reserve(old.len());
    for list in lists {
        column.extend_from_slice(&old[list.start as usize * width..list.end as usize * width]);
    }
}
