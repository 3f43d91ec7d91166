//! Dates a write's edges and rows, as far as the write itself can.
//!
//! What has no time gets that of the write's last edge. If no edge has a time, it gets the latest among the write's
//! rows, and in a sequence the latest among the records before it. In those two cases the commit raises that to the
//! latest time that the graph has been given ([`Part::date`](shoal_graph::Part::date)).

use std::collections::{HashMap, HashSet};
use std::iter::repeat;
use std::mem::take;

use shoal_catalog::WriteTimes;
use shoal_graph::RowTraits;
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
    /// The same, with a time for the edges that have none.
    pub dates: Vec<Time>,
    /// When each row became known. The commit raises that to the graph's clock.
    pub rows: Vec<Time>,
    /// Those of `rows` that the writer chose, with [`Time::MIN`] for the others. It is empty if it chose none.
    pub given: Vec<Time>,
    /// The write's `row_time`, with [`Time::MIN`] for a row that has none. It is empty if no row has one.
    pub row_time: Vec<Time>,
    /// The time of each row, if its node is not new. A row without a time may have been computed from any of
    /// the write's edges, so a batch as of an earlier time must not see it.
    ordinary: Vec<Time>,
    /// Whether what has no time is known no earlier than the graph's latest time.
    pub follows_latest: bool,
    first_row_after_edge: Option<Time>,
}

impl Times {
    /// `edges_before` is set for a sequence.
    pub(super) fn take(runs: &mut Runs, edges_before: Option<&[u32]>, schema: &Schema) -> Self {
        let mut edges = Vec::new();
        for run in runs.edges.iter().filter(|_| schema.timed.is_some()) {
            edges.extend(run.data.known());
            edges.resize(run.places.end, TIMELESS);
        }
        let rows =
            runs.rows.last().filter(|_| schema.timed.is_some()).map_or(0, |it| it.places.end);
        let (given, row_time) = (take(&mut runs.row_known), take(&mut runs.row_time));
        let (mut dates, mut ordinary) = (edges.clone(), given.clone());
        ordinary.resize(rows, Time::MIN);

        let latest = |times: &[Time]| times.iter().copied().filter(|&it| Timed::is_valid(it)).max();
        let last_edge = latest(&edges).filter(|_| edges_before.is_none());
        let whole = last_edge.or_else(|| latest(&given)).filter(|_| edges_before.is_none());
        let mut so_far = whole.unwrap_or(Time::MIN);
        for time in in_order(&mut dates, &mut ordinary, edges_before.unwrap_or_default()) {
            match Timed::is_valid(*time) {
                true => so_far = whole.unwrap_or(so_far.max(*time)),
                false => *time = so_far,
            }
        }
        Self {
            edges,
            dates,
            rows: ordinary.clone(),
            given,
            row_time,
            ordinary,
            follows_latest: last_edge.is_none(),
            first_row_after_edge: None,
        }
    }

    /// Makes sure that no edge is earlier than the first row of a node that the write creates. If the
    /// writer gave no time for the row, it is moved back to the node's first edge. Otherwise its time
    /// is noted for the catalog, which accepts the write only if the graph's clock has reached that
    /// time, so that the row and the edge become known together. `ids` holds the edges' `src`, then
    /// their `dst`, then the ids of the rows.
    pub(super) fn set_created(&mut self, ids: &[Node], created: &[Node], order: &RowOrder) {
        // Start afresh, since an earlier attempt at this write may have found other nodes to be new.
        self.first_row_after_edge = None;
        self.rows.clone_from(&self.ordinary);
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
        self.ordinary.get(place).copied()
    }

    /// What the replicas must know of each row to settle its time. `ids` is as for [`Times::set_created`].
    pub(super) fn traits(&self, ids: &[Node], order: &RowOrder) -> Vec<RowTraits> {
        let has_time = |place| self.row_time.get(place).is_some_and(|&it| it != Time::MIN);
        let undated =
            if self.follows_latest { RowTraits::FOLLOWS_LATEST } else { RowTraits::DATED_BY_EDGES };
        let places = 0..self.rows.len();
        let mut all = Vec::from_iter(
            places.map(|it| if has_time(it) { RowTraits::empty() } else { undated }),
        );
        let Some(edges_before) = order.edges_before.as_ref().filter(|_| !all.is_empty()) else {
            return all;
        };
        // For each node so far, whether a record with a time has named it.
        let (mut named, count) = (HashMap::<_, bool>::new(), self.edges.len());
        for record in in_order((0..count).map(Err), (0..all.len()).map(Ok), edges_before) {
            let (nodes, is_dated) = match record {
                Ok(place) => ([ids[2 * count + place]; 2], has_time(place)),
                Err(edge) => ([ids[edge], ids[count + edge]], self.edges[edge] != TIMELESS),
            };
            if let (Ok(place), Some(&follows_dated)) = (record, named.get(&nodes[0])) {
                all[place] |= match is_dated && !follows_dated {
                    true => RowTraits::FOLLOWS_UNDATED,
                    false => RowTraits::FOLLOWS,
                };
            }
            nodes.into_iter().for_each(|node| *named.entry(node).or_default() |= is_dated);
        }
        all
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
        let all = in_order(&self.edges, &self.given, edges_before);
        if all.filter(|&&time| Timed::is_valid(time)).is_sorted() {
            return Ok(());
        }
        Err("in the order that edges_before gives to the edges and rows, their times must not fall"
            .into())
    }

    fn all_given(&self) -> impl Iterator<Item = Time> {
        self.edges.iter().chain(&self.given).copied().filter(|&time| Timed::is_valid(time))
    }
}

/// A write's edges and rows in the order that `edges_before` gives them. Rows that it lacks come before any further edge.
fn in_order<T>(
    edges: impl IntoIterator<Item = T>,
    rows: impl IntoIterator<Item = T>,
    edges_before: &[u32],
) -> impl Iterator<Item = T> {
    let mut edges = (0..).zip(edges).peekable();
    let mut rows = edges_before.iter().copied().chain(repeat(0)).zip(rows).peekable();
    std::iter::from_fn(move || {
        let next_edge = edges.peek().map_or(u32::MAX, |it| it.0);
        rows.next_if(|row| row.0 <= next_edge).or_else(|| edges.next()).map(|it| it.1)
    })
}
