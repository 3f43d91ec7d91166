//! Dates a write's edges and rows, as far as the write itself can.
//!
//! [`shoal_types::dating`] has the rules, and [`Part::date`](shoal_graph::Part::date) does the rest after the commit.

use std::collections::{HashMap, HashSet};
use std::mem::take;

use shoal_catalog::WriteTimes;
use shoal_graph::RowTraits;
use shoal_protocol::proto::Sequence;
use shoal_types::dating::{TIMELESS, date_records, in_order};
use shoal_types::{Node, Schema, Time, Timed};

use super::row_order::RowOrder;
use super::runs::Runs;

/// Every column is empty in a graph without times.
pub(crate) struct Times {
    /// When each edge became known, or [`TIMELESS`].
    pub edges: Vec<Time>,
    /// The same with the `known_at` of edges without times, if the writer gave any.
    known: Option<Vec<Time>>,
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
    follows_latest: bool,
    /// See [`Sequence::known_at_dates_rows`].
    known_at_dates_rows: bool,
    first_row_after_edge: Option<Time>,
}

impl Times {
    pub(super) fn take(runs: &mut Runs, sequence: Option<&Sequence>, schema: &Schema) -> Self {
        let (mut edges, mut known) = (Vec::new(), Vec::new());
        for run in runs.edges.iter().filter(|_| schema.timed.is_some()) {
            edges.extend(run.data.known().iter().filter(|_| run.schema.timed.is_some()));
            known.extend(run.data.known());
            edges.resize(run.places.end, TIMELESS);
            known.resize(run.places.end, TIMELESS);
        }
        let rows =
            runs.rows.last().filter(|_| schema.timed.is_some()).map_or(0, |it| it.places.end);
        let (given, row_time) = (take(&mut runs.row_known), take(&mut runs.row_time));
        let (mut dates, mut ordinary) = (known.clone(), given.clone());
        ordinary.resize(rows, Time::MIN);
        let follows_latest =
            date_records(&mut dates, &mut ordinary, sequence.map(|it| &it.edges_before[..]));
        let known = (known != edges).then_some(known);
        Self {
            edges,
            dates,
            rows: ordinary.clone(),
            given,
            row_time,
            ordinary,
            follows_latest,
            known,
            known_at_dates_rows: sequence.is_some_and(|it| it.known_at_dates_rows),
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

    /// When each edge became known, or [`TIMELESS`] if the writer did not say. It is empty unless an edge without a time has a `known_at`.
    pub(super) fn given_dates(&self) -> &[Time] {
        self.known.as_deref().unwrap_or_default()
    }

    /// When each edge became known, if the writer said so.
    fn known(&self) -> &[Time] {
        self.known.as_ref().unwrap_or(&self.edges)
    }

    /// Whether the edges without times are known no earlier than the graph's latest time. They are not if each has a `known_at`.
    pub(super) fn edges_follow_latest(&self) -> bool {
        let is_any_undated =
            self.known.as_ref().map_or(!self.edges.is_empty(), |it| it.contains(&TIMELESS));
        self.follows_latest && is_any_undated
    }

    /// For each edge and then each row of a sequence, the latest time among the records before it.
    pub(super) fn reached(&self, edges_before: &[u32]) -> Vec<Time> {
        let (mut all, mut so_far) = ([self.known(), &self.given].concat(), Time::MIN);
        all.resize(self.edges.len() + self.rows.len(), Time::MIN);
        let (edges, rows) = all.split_at_mut(self.edges.len());
        for time in in_order(edges, rows, edges_before) {
            let own = std::mem::replace(time, so_far);
            so_far = if Timed::is_valid(own) { own } else { so_far };
        }
        all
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
        let times = if self.known_at_dates_rows { &self.given } else { &self.row_time };
        let has_time = |place| times.get(place).is_some_and(|&it| it != Time::MIN);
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
                Err(edge) => ([ids[edge], ids[count + edge]], self.known()[edge] != TIMELESS),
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
        let all = in_order(self.known(), &self.given, edges_before);
        if all.filter(|&&time| Timed::is_valid(time)).is_sorted() {
            return Ok(());
        }
        Err("in the order that edges_before gives to the edges and rows, their times must not fall"
            .into())
    }

    fn all_given(&self) -> impl Iterator<Item = Time> {
        self.known().iter().chain(&self.given).copied().filter(|&time| Timed::is_valid(time))
    }
}
