//! Dates a write's edges and rows, as far as the write itself can.
//!
//! [`shoal_types::dating`] has the rules, and [`Part::date`](shoal_graph::Part::date) does the rest after the commit.

use std::collections::{HashMap, HashSet};
use std::mem::take;

use shoal_catalog::WriteTimes;
use shoal_graph::RowTraits;
use shoal_protocol::proto::Sequence;
use shoal_types::dating::{TIMELESS, Undated, date_records, in_order};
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
    /// Whether what has no time is known no earlier than the graph's latest time.
    follows_latest: bool,
    /// See [`Sequence::known_at_dates_rows`].
    known_at_dates_rows: bool,
    /// See [`Sequence::undated_rows_are_oldest`].
    pub undated_rows_are_oldest: bool,
    first_row_after_edge: Option<Time>,
    /// The earliest and the latest `known_at` of its removals, if any has one.
    removals: Option<[Time; 2]>,
    /// What dates the others.
    pub undated: Undated,
}

impl Times {
    /// `removals` are the `known_at` of those that have one.
    pub(super) fn take(
        runs: &mut Runs,
        removals: impl Iterator<Item = Time> + Clone,
        sequence: Option<&Sequence>,
        schema: &Schema,
    ) -> Self {
        let (mut edges, mut known) = (Vec::new(), Vec::new());
        for run in runs.edges.iter().filter(|_| schema.timed.is_some()) {
            edges.extend(run.data.known().iter().filter(|_| run.schema.timed.is_some()));
            known.extend(run.data.known());
            edges.resize(run.places.end, TIMELESS);
            known.resize(run.places.end, TIMELESS);
        }
        let count =
            runs.rows.last().filter(|_| schema.timed.is_some()).map_or(0, |it| it.places.end);
        let (given, row_time) = (take(&mut runs.row_known), take(&mut runs.row_time));
        let (mut dates, mut rows) = (known.clone(), given.clone());
        rows.resize(count, Time::MIN);
        let removals: Option<[Time; 2]> =
            removals.clone().min().zip(removals.max()).map(Into::into);
        // A removal dates the other records as a row of its time does.
        rows.extend(removals.filter(|_| sequence.is_none()).map(|it| it[1]));
        let undated = Undated::beside(&dates, &rows);
        let follows_latest =
            date_records(&mut dates, &mut rows, sequence.map(|it| &it.edges_before[..]));
        rows.truncate(count);
        let known = (known != edges).then_some(known);
        Self {
            edges,
            dates,
            rows,
            given,
            row_time,
            follows_latest,
            known,
            known_at_dates_rows: sequence.is_some_and(|it| it.known_at_dates_rows),
            undated_rows_are_oldest: sequence.is_some_and(|it| it.undated_rows_are_oldest),
            first_row_after_edge: None,
            removals,
            undated,
        }
    }

    /// Notes the latest first row among these new nodes that comes after one of its node's edges. The catalog
    /// accepts that only if the clock has reached it, so that the row and the edge become known together.
    pub(super) fn set_created(&mut self, ids: &[Node], created: &[Node], order: &RowOrder) {
        self.first_row_after_edge = self.late_rows(ids, created, order).into_values().max();
    }

    /// Those of the `nodes` whose first row was given a later time than one of their edges, each with that time. `ids`
    /// holds the edges' `src`, then their `dst`, then the ids of the rows.
    pub(super) fn late_rows(
        &self,
        ids: &[Node],
        nodes: &[Node],
        order: &RowOrder,
    ) -> HashMap<Node, Time> {
        let first_row = |&node: &Node| Some((node, *self.given.get(order.first_of(node)?)?));
        let first_rows: HashMap<_, _> = nodes.iter().filter_map(first_row).collect();
        let ends = ids.iter().zip(self.edges.iter().chain(&self.edges));
        ends.filter_map(|(id, edge)| Some((*id, *first_rows.get(id).filter(|&row| row > edge)?)))
            .collect()
    }

    /// When each edge became known, or [`TIMELESS`] if the writer did not say. It is empty unless an edge without a time has a `known_at`.
    pub(super) fn given_dates(&self) -> &[Time] {
        self.known.as_deref().unwrap_or_default()
    }

    /// When each edge became known, if the writer said so.
    pub(super) fn known(&self) -> &[Time] {
        self.known.as_ref().unwrap_or(&self.edges)
    }

    /// Whether the edges without times are known no earlier than the graph's latest time. They are not if each has a `known_at`.
    pub(super) fn edges_follow_latest(&self) -> bool {
        let is_any_undated =
            self.known.as_ref().map_or(!self.edges.is_empty(), |it| it.contains(&TIMELESS));
        self.follows_latest && is_any_undated
    }

    pub(super) fn has_undated_rows(&self) -> bool {
        !(0..self.rows.len()).all(|place| self.has_time(place))
    }

    fn has_time(&self, place: usize) -> bool {
        let times = if self.known_at_dates_rows { &self.given } else { &self.row_time };
        times.get(place).is_some_and(|&it| it != Time::MIN)
    }

    /// What the replicas must know of each row to settle its time. `ids` is as for [`Times::late_rows`], and `is_new`
    /// says whether the write may create the node of the row at a place.
    pub(super) fn traits(
        &self,
        (ids, order): (&[Node], &RowOrder),
        is_new: impl Fn(usize) -> bool,
        uses_15: bool,
    ) -> Vec<RowTraits> {
        let (mut all, count) = (vec![RowTraits::empty(); self.rows.len()], self.edges.len());
        let earliest = self.all_given().min().filter(|_| order.edges_before.is_none());
        for (place, traits) in all.iter_mut().enumerate().filter(|it| !self.has_time(it.0)) {
            let may_follow_creation =
                is_new(place) && earliest.is_some_and(|it| it < self.rows[place]);
            traits.set(RowTraits::FOLLOWS_LATEST, self.follows_latest);
            traits.set(RowTraits::IS_ALSO_FIRST, may_follow_creation && uses_15);
            traits.set(RowTraits::DATED_BY_EDGES, !self.follows_latest && !uses_15);
        }
        if let Some(edges_before) = order.edges_before.as_ref().filter(|_| !all.is_empty()) {
            let mut named = HashSet::new();
            for record in in_order((0..count).map(Err), (0..all.len()).map(Ok), edges_before) {
                match record {
                    Ok(row) => {
                        all[row].set(RowTraits::FOLLOWS, !named.insert(ids[2 * count + row]))
                    }
                    Err(edge) => named.extend([ids[edge], ids[count + edge]]),
                }
            }
        }
        all
    }

    /// What the catalog needs to know, if the writer gave any time.
    pub fn summary(&self) -> Option<WriteTimes> {
        let all = || self.all_given().chain(self.removals.into_iter().flatten());
        let (earliest, latest) = all().min().zip(all().max())?;
        Some(WriteTimes { earliest, latest, first_row_after_edge: self.first_row_after_edge })
    }

    /// The earliest and the latest time among the records of a sequence, leaving out its last edge or row.
    pub fn span_before_last(&self, edges_before: &[u32]) -> Option<(Time, Time)> {
        let count = (self.dates.len() + self.rows.len()).checked_sub(1)?;
        let all = in_order(&self.dates, &self.rows, edges_before).take(count).copied();
        let mut valid = all.filter(|&it| Timed::is_valid(it));
        let span = valid.next().map(|first| [first, valid.last().unwrap_or(first)]);
        let ends = || span.into_iter().chain(self.removals).flatten();
        ends().min().zip(ends().max())
    }

    /// Refuses a sequence whose records are not in order of time.
    pub(super) fn check_sequence(&self, edges_before: &[u32]) -> Result<(), String> {
        if self.removals.is_some() && (self.has_undated_rows() || self.known().contains(&TIMELESS))
        {
            return Err("a sequence that removes edges needs a time for each of its records".into());
        }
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
