//! The order of a write's rows, among themselves and among its edges.
//!
//! A write may hold several rows of one node. Usually their times put them in order, and all rows take
//! effect before the edges. But a write may be a *sequence*, which stands for several records written
//! one by one. It then says itself how its rows and edges are interleaved.

use std::collections::HashSet;

use shoal_protocol::Error;
use shoal_protocol::proto::Sequence;
use shoal_types::{Node, Time};

use super::runs::{RowRun, run_of};

pub(crate) struct RowOrder {
    /// Each row's node, and its *place*: its index among the write's rows. A node's rows are together,
    /// oldest first.
    sorted: Vec<(Node, usize)>,
    /// For each row, how many edges come before it, if the write is a sequence.
    pub edges_before: Option<Vec<u32>>,
    /// The nodes of a sequence that have an edge before all of their rows.
    edge_is_first: HashSet<Node>,
}

impl RowOrder {
    /// `ids` holds the source of each edge, then the target of each edge, then the ids of the rows.
    /// `times` has a time for each row, or is empty if the graph has no times.
    pub fn new(
        ids: &[Node],
        (edges, runs): (usize, &[RowRun]),
        times: &[Time],
        sequence: Option<Sequence>,
    ) -> Result<Self, Error> {
        let (ends, ids) = ids.split_at(2 * edges);
        let mut sorted = Vec::from_iter(ids.iter().copied().zip(0..));
        if let Some(Sequence { edges_before, .. }) = sequence {
            let fits = edges_before.len() == ids.len()
                && edges_before.iter().map(|&count| count as usize).chain([edges]).is_sorted();
            if !fits {
                return Err(Error::InvalidArgument(format!(
                    "edges_before needs a number for each of ids, in rising order and at most {edges}"
                )));
            }
            sorted.sort_unstable();
            let edge_is_first = ends.iter().zip((0..edges).cycle()).filter_map(|(&id, edge)| {
                (edge < edges_before[oldest(&sorted, id)?] as usize).then_some(id)
            });
            let edge_is_first = edge_is_first.collect();
            return Ok(Self { sorted, edges_before: Some(edges_before), edge_is_first });
        }
        let key = |&(id, place): &(Node, usize)| (id, times.get(place));
        sorted.sort_unstable_by_key(|row| (key(row), row.1));
        // Rows of one node and one time must be of different groups.
        let tables_of = |&(node, place): &(Node, usize)| {
            let tables = run_of(runs, place).tables.iter().map(|it| it.0);
            tables.filter(move |&table| table != node.table)
        };
        for rows in sorted.chunk_by(|a, b| key(a) == key(b)).filter(|rows| rows.len() > 1) {
            let mut tables = Vec::from_iter(rows.iter().flat_map(tables_of));
            tables.sort_unstable();
            if !tables.is_sorted_by(|a, b| a < b) {
                let when = if times.is_empty() { "" } else { " with the same time" };
                return Err(Error::InvalidArgument(format!(
                    "node {} has two rows{when} in one write: keep the later",
                    rows[0].0.id
                )));
            }
        }
        Ok(Self { sorted, edges_before: None, edge_is_first: HashSet::new() })
    }

    /// The places of all the rows, in an order in which they can take effect.
    pub fn places(&self) -> impl Iterator<Item = usize> {
        self.sorted.iter().map(|&(_, place)| place)
    }

    /// For a node that did not exist before the write: whether it is still missing when the row at
    /// `place` is applied. In a sequence, an earlier record may have created it.
    pub fn finds_no_node(&self, id: Node, place: usize) -> bool {
        self.edges_before.is_none() || self.first_of(id) == Some(place)
    }

    /// The place of the row that can create a node: its oldest, unless one of its edges comes before that.
    pub fn first_of(&self, id: Node) -> Option<usize> {
        oldest(&self.sorted, id).filter(|_| !self.edge_is_first.contains(&id))
    }
}

fn oldest(sorted: &[(Node, usize)], id: Node) -> Option<usize> {
    let &(found, place) = sorted.get(sorted.partition_point(|&(other, _)| other < id))?;
    (found == id).then_some(place)
}
