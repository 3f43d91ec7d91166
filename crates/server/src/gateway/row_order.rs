//! The order of a write's rows, among themselves and among its edges.
//!
//! A write may hold several rows of one node. Usually their times put them in order, and all rows take
//! effect before the edges. But a write may be a *sequence*, which stands for several records written
//! one by one. It then says itself how its rows and edges are interleaved.

use std::collections::HashSet;

use shoal_protocol::Error;
use shoal_protocol::proto::{Sequence, WriteRequest};
use shoal_types::{NodeId, Time};

pub(crate) struct RowOrder {
    /// Each row's node, and its *place*: its index among the write's rows. A node's rows are together,
    /// oldest first.
    sorted: Vec<(NodeId, usize)>,
    /// For each row, how many edges come before it, if the write is a sequence.
    pub edges_before: Option<Vec<u32>>,
    /// The nodes of a sequence that have an edge before all of their rows.
    edge_is_first: HashSet<NodeId>,
}

impl RowOrder {
    /// `ids` holds the source of each edge, then the target of each edge, then the ids of the rows.
    /// `times` has a time for each row, or is empty if the graph has no times.
    pub fn new(
        ids: &[NodeId],
        edges: usize,
        times: &[Time],
        sequence: Option<Sequence>,
    ) -> Result<Self, Error> {
        let (ends, ids) = ids.split_at(2 * edges);
        let mut sorted = Vec::from_iter(ids.iter().copied().zip(0..));
        if let Some(Sequence { edges_before }) = sequence {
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
        let key = |&(id, place): &(NodeId, usize)| (id, times.get(place));
        sorted.sort_unstable_by_key(key);
        if let Some(pair) = sorted.windows(2).find(|pair| key(&pair[0]) == key(&pair[1])) {
            let when = if times.is_empty() { "" } else { " with the same time" };
            return Err(Error::InvalidArgument(format!(
                "node {} has two rows{when} in one write: keep the later",
                pair[0].0
            )));
        }
        Ok(Self { sorted, edges_before: None, edge_is_first: HashSet::new() })
    }

    /// The places of all the rows, in an order in which they can take effect.
    pub fn places(&self) -> impl Iterator<Item = usize> {
        self.sorted.iter().map(|&(_, place)| place)
    }

    /// For a node that did not exist before the write: whether it is still missing when the row at
    /// `place` is applied. In a sequence, an earlier record may have created it.
    pub fn finds_no_node(&self, id: NodeId, place: usize) -> bool {
        self.edges_before.is_none() || self.first_of(id) == Some(place)
    }

    /// The place of the row that can create a node: its oldest, unless one of its edges comes before that.
    pub fn first_of(&self, id: NodeId) -> Option<usize> {
        oldest(&self.sorted, id).filter(|_| !self.edge_is_first.contains(&id))
    }
}

/// On a graph with times, refuses a sequence whose records are not in order of time.
pub fn check_sequence_times(request: &WriteRequest) -> Result<(), Error> {
    let WriteRequest { ids, time, row_time, known_at, row_known_at, sequence, .. } = request;
    let Some(sequence) = sequence else {
        let problem = || Error::InvalidArgument("only a sequence can have row_known_at".into());
        return row_known_at.is_empty().then_some(()).ok_or_else(problem);
    };
    let (time, row_time) = (known_or_own(known_at, time), known_or_own(row_known_at, row_time));
    let fits_among_edges = |(&before, row): (&u32, &Time)| {
        let (earlier, later) = time.split_at(time.len().min(before as usize));
        earlier.last().is_none_or(|edge| edge <= row) && later.first().is_none_or(|it| row <= it)
    };
    let is_in_order = time.is_sorted()
        && row_time.is_sorted()
        && sequence.edges_before.iter().zip(row_time).all(fits_among_edges);
    if (row_time.len() == ids.len() || time.is_empty()) && is_in_order {
        return Ok(());
    }
    let problem = "in the order that edges_before gives to the edges and rows, their times must not \
                   fall, and rows among edges need row_time";
    Err(Error::InvalidArgument(problem.into()))
}

/// When some edges or rows became known: at their `own` times, unless the writer has said otherwise.
pub fn known_or_own<'a>(known: &'a [Time], own: &'a [Time]) -> &'a [Time] {
    if known.is_empty() { own } else { known }
}

fn oldest(sorted: &[(NodeId, usize)], id: NodeId) -> Option<usize> {
    let &(found, place) = sorted.get(sorted.partition_point(|&(other, _)| other < id))?;
    (found == id).then_some(place)
}
