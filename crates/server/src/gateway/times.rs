//! The times of a write's edges and rows. A row that was given none gets one here.

use std::collections::{HashMap, HashSet};
use std::mem::take;

use shoal_catalog::WriteTimes;
use shoal_types::{Node, Schema, Time, Timed};

use super::row_order::RowOrder;
use super::runs::Runs;

/// Stands for the time of an edge whose relation has none. Such an edge is before no row, and keeps its ends from
/// ever being idle.
pub(super) const TIMELESS: Time = Time::MAX;

/// Every column is empty in a graph without times.
pub(crate) struct Times {
    /// When each edge became known, or [`TIMELESS`].
    pub edges: Vec<Time>,
    /// When each row became known. The commit raises that to the graph's clock.
    pub rows: Vec<Time>,
    /// Those of `rows` that the writer chose, with [`Time::MIN`] for the others. It is empty if it chose none.
    pub given: Vec<Time>,
    /// The write's `row_time`, with [`Time::MIN`] for a row that has none. It is empty if no row has one.
    pub row_time: Vec<Time>,
    /// The time for a row that was given none, which is that of the write's latest edge. The row's features
    /// may have been computed from any of those edges, so a batch as of an earlier time must not see it.
    last_edge: Time,
    first_row_after_edge: Option<Time>,
}

impl Times {
    pub(super) fn take(runs: &mut Runs, schema: &Schema) -> Self {
        let mut edges = Vec::new();
        for run in runs.edges.iter().filter(|_| schema.timed.is_some()) {
            edges.extend(run.data.known());
            edges.resize(run.places.end, TIMELESS);
        }
        let last_edge =
            edges.iter().copied().filter(|&it| it != TIMELESS).max().unwrap_or(Time::MIN);
        let rows =
            runs.rows.last().filter(|_| schema.timed.is_some()).map_or(0, |it| it.places.end);
        let (given, row_time) = (take(&mut runs.row_known), take(&mut runs.row_time));
        let mut times = Self {
            edges,
            rows: vec![0; rows],
            given,
            row_time,
            last_edge,
            first_row_after_edge: None,
        };
        times.reset_rows();
        times
    }

    fn reset_rows(&mut self) {
        self.rows = (0..self.rows.len()).filter_map(|place| self.of_existing_row(place)).collect();
    }

    /// Makes sure that no edge is earlier than the first row of a node that the write creates. If the
    /// writer gave no time for the row, it is moved back to the node's first edge. Otherwise its time
    /// is noted for the catalog, which accepts the write only if the graph's clock has reached that
    /// time, so that the row and the edge become known together. `ids` holds the edges' `src`, then
    /// their `dst`, then the ids of the rows.
    pub(super) fn set_created(&mut self, ids: &[Node], created: &[Node], order: &RowOrder) {
        // Start afresh, since an earlier attempt at this write may have found other nodes to be new.
        self.first_row_after_edge = None;
        self.reset_rows();
        if self.edges.is_empty() || created.is_empty() {
            return;
        }
        let (ends, rows) = ids.split_at(2 * self.edges.len());
        let mut first_edges: HashMap<_, _> = created.iter().map(|id| (id, TIMELESS)).collect();
        for (id, &time) in ends.iter().zip(self.edges.iter().cycle()) {
            first_edges.entry(id).and_modify(|first| *first = time.min(*first));
        }
        for (place, id) in rows.iter().enumerate() {
            match first_edges.get(id).filter(|&&first| first < self.rows[place]) {
                Some(_) if order.first_of(*id) != Some(place) => {}
                Some(_) if self.given_at(place).is_some() => {
                    self.first_row_after_edge = self.first_row_after_edge.max(self.given_at(place));
                }
                Some(&first) => self.rows[place] = first,
                None => {}
            }
        }
    }

    fn given_at(&self, place: usize) -> Option<Time> {
        self.given.get(place).copied().filter(|&time| time != Time::MIN)
    }

    /// The time of the row at `place`, if its node is not new.
    pub(super) fn of_existing_row(&self, place: usize) -> Option<Time> {
        self.rows.get(place).map(|_| self.given_at(place).unwrap_or(self.last_edge))
    }

    /// The nodes for which the writer gave only rows that are later than one of their edges. Such a row
    /// cannot create its node. `ids` is as for [`Times::set_created`].
    pub(super) fn late_rows(&self, ids: &[Node]) -> HashSet<Node> {
        let (ends, rows) = ids.split_at(2 * self.edges.len());
        let mut row_times = HashMap::new();
        for (id, time) in rows.iter().zip(&self.given) {
            row_times.entry(id).and_modify(|first| *first = time.min(*first)).or_insert(time);
        }
        let edges = ends.iter().zip(self.edges.iter().cycle());
        let late = edges.filter(|&(id, time)| row_times.get(id).is_some_and(|&row| row > time));
        late.map(|(&id, _)| id).collect()
    }

    /// What the catalog needs to know, if the writer gave any time.
    pub fn summary(&self) -> Option<WriteTimes> {
        let (earliest, latest) = self.all_given().min().zip(self.all_given().max())?;
        Some(WriteTimes { earliest, latest, first_row_after_edge: self.first_row_after_edge })
    }

    /// The earliest and the latest of the times that the writer gave, leaving out the single latest
    /// one.
    pub fn span_before_last(&self) -> Option<(Time, Time)> {
        let mut given = Vec::from_iter(self.all_given());
        given.sort_unstable();
        given.pop();
        given.first().copied().zip(given.last().copied())
    }

    /// Refuses a sequence whose records are not in order of time.
    pub(super) fn check_sequence(&self, edges_before: &[u32]) -> Result<(), String> {
        let (mut in_order, mut next) = (Vec::new(), 0);
        for (&before, &row) in edges_before.iter().zip(&self.given) {
            let end = self.edges.len().min(before as usize).max(next);
            in_order
                .extend(self.edges[std::mem::replace(&mut next, end)..end].iter().chain([&row]));
        }
        in_order.extend(&self.edges[next..]);
        in_order.retain(|&time: &Time| Timed::is_valid(time));
        let are_given = (0..self.rows.len()).all(|place| self.given_at(place).is_some());
        if in_order.is_sorted() && (are_given || self.last_edge == Time::MIN) {
            return Ok(());
        }
        Err("in the order that edges_before gives to the edges and rows, their times must not \
             fall, and rows among edges need row_time"
            .into())
    }

    fn all_given(&self) -> impl Iterator<Item = Time> {
        self.edges.iter().chain(&self.given).copied().filter(|&time| Timed::is_valid(time))
    }
}
