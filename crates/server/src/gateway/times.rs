//! Checks that a write's times and edge data fit the graph, and gives a time to rows that have
//! none.

use std::collections::{HashMap, HashSet};
use std::mem::take;

use shoal_catalog::WriteTimes;
use shoal_graph::EdgeData;
use shoal_protocol::Error;
use shoal_protocol::proto::WriteRequest;
use shoal_types::{NodeId, Schema, Time, Timed};
use xxhash_rust::xxh3::Xxh3;
use zerocopy::IntoBytes;

use super::row_order::{RowOrder, known_or_own};

/// The columns of a write that only some graphs have.
pub(crate) struct Times {
    pub edges: EdgeData,
    /// When each row became known, if the graph has times. The commit raises that to the graph's clock.
    pub rows: Vec<Time>,
    /// Whether the writer chose `rows`.
    rows_are_given: bool,
    /// The write's `row_time`, with [`Time::MIN`] for a row that has none. It is empty if no row has one.
    pub row_time: Vec<Time>,
    first_row_after_edge: Option<Time>,
}

impl Times {
    /// Takes the columns out of a request. It fails unless they are exactly those that the graph
    /// has.
    pub fn take(request: &mut WriteRequest, schema: &Schema) -> Result<Self, Error> {
        let (edges, rows, is_timed) =
            (request.src.len(), request.ids.len(), schema.timed.is_some());
        let edge_count = |has_column: bool| has_column.then_some(edges);
        check_column("time", "--time", request.time.len(), edge_count(is_timed))?;
        check_column("e_id", "--edge-id", request.e_id.len(), edge_count(schema.edge_ids()))?;
        let floats =
            (schema.attr_dim() > 0).then(|| edges.saturating_mul(schema.attr_dim() as usize));
        if !request.edge_attr.len().is_multiple_of(size_of::<f32>()) {
            return Err(Error::InvalidArgument("edge_attr must hold whole float32 values".into()));
        }
        check_column(
            "edge_attr",
            "--edge-attr",
            request.edge_attr.len() / size_of::<f32>(),
            floats,
        )?;
        let rows_are_given = !request.row_time.is_empty();
        if rows_are_given {
            check_column("row_time", "--time", request.row_time.len(), is_timed.then_some(rows))?;
        }
        check_known("known_at", &request.known_at, "time", &request.time)?;
        check_known("row_known_at", &request.row_known_at, "row_time", &request.row_time)?;
        let mut row_times = known_or_own(&request.row_known_at, &request.row_time).to_vec();
        let mut all = request.time.iter().chain(&request.known_at).chain(&row_times);
        if let Some(time) = all.find(|&&time| !Timed::is_valid(time)) {
            return Err(Error::InvalidArgument(format!(
                "{time} is not a valid time, and often stands for a missing one: give a real one"
            )));
        }

        let edges = EdgeData {
            times: take(&mut request.time),
            attrs: take(&mut request.edge_attr).into(),
            ids: take(&mut request.e_id),
            known_at: take(&mut request.known_at),
        };
        if is_timed && !rows_are_given {
            row_times = vec![last_of(edges.known()); rows];
        }
        let row_time = take(&mut request.row_time);
        Ok(Self { edges, rows: row_times, rows_are_given, row_time, first_row_after_edge: None })
    }

    /// Makes sure that no edge is earlier than the first row of a node that the write creates. If the
    /// writer gave no time for the row, it is moved back to the node's first edge. Otherwise its time
    /// is noted for the catalog, which accepts the write only if the graph's clock has reached that
    /// time, so that the row and the edge become known together. `ids` holds the edges' `src`, then
    /// their `dst`, then the ids of the rows.
    pub(super) fn set_created(&mut self, ids: &[NodeId], created: &[NodeId], order: &RowOrder) {
        // Start afresh, since an earlier attempt at this write may have found other nodes to be new.
        self.first_row_after_edge = None;
        if !self.rows_are_given {
            self.rows.fill(last_of(self.edges.known()));
        }
        if self.edges.times.is_empty() || created.is_empty() {
            return;
        }
        let (ends, rows) = ids.split_at(2 * self.edges.times.len());
        let mut first_edges: HashMap<_, _> = created.iter().map(|id| (id, Time::MAX)).collect();
        for (id, &time) in ends.iter().zip(self.edges.known().iter().cycle()) {
            first_edges.entry(id).and_modify(|first| *first = time.min(*first));
        }
        for (place, (id, row_time)) in rows.iter().zip(&mut self.rows).enumerate() {
            match first_edges.get(id).filter(|&first| first < row_time) {
                Some(_) if order.first_of(*id) != Some(place) => {}
                Some(_) if self.rows_are_given => {
                    self.first_row_after_edge = self.first_row_after_edge.max(Some(*row_time));
                }
                Some(&first) => *row_time = first,
                None => {}
            }
        }
    }

    /// The time of the row at `place`, if its node is not new.
    pub(super) fn of_existing_row(&self, place: usize, last_edge: Time) -> Option<Time> {
        self.rows.get(place).map(|&time| if self.rows_are_given { time } else { last_edge })
    }

    /// The nodes for which the writer gave only rows that are later than one of their edges. Such a row
    /// cannot create its node. `ids` is as for [`Times::set_created`].
    pub(super) fn late_rows(&self, ids: &[NodeId]) -> HashSet<NodeId> {
        if !self.rows_are_given {
            return HashSet::new();
        }
        let (ends, rows) = ids.split_at(2 * self.edges.times.len());
        let mut row_times = HashMap::new();
        for (id, time) in rows.iter().zip(&self.rows) {
            row_times.entry(id).and_modify(|first| *first = time.min(*first)).or_insert(time);
        }
        let edges = ends.iter().zip(self.edges.known().iter().cycle());
        let late = edges.filter(|&(id, time)| row_times.get(id).is_some_and(|&row| row > time));
        late.map(|(&id, _)| id).collect()
    }

    /// What the catalog needs to know, if the writer gave any time.
    pub fn summary(&self) -> Option<WriteTimes> {
        let given = || self.edges.known().iter().chain(self.given_rows()).copied();
        let (earliest, latest) = given().min().zip(given().max())?;
        Some(WriteTimes { earliest, latest, first_row_after_edge: self.first_row_after_edge })
    }

    /// The earliest and the latest of the times that the writer gave, leaving out the single latest
    /// one.
    pub fn span_before_last(&self) -> Option<(Time, Time)> {
        let mut given = Vec::from_iter(self.edges.known().iter().chain(self.given_rows()).copied());
        given.sort_unstable();
        given.pop();
        given.first().copied().zip(given.last().copied())
    }

    /// Adds what the writer sent to the digest of a write's contents.
    pub fn hash(&self, hasher: &mut Xxh3) {
        let EdgeData { times, attrs, ids, known_at } = &self.edges;
        let rows = if self.given_rows() == self.row_time { &[] } else { self.given_rows() };
        hasher.update(times.as_bytes());
        hasher.update(attrs);
        for column in [ids, &self.row_time, known_at, rows] {
            hasher.update(column.as_bytes());
        }
    }

    fn given_rows(&self) -> &[Time] {
        if self.rows_are_given { &self.rows } else { &[] }
    }
}

/// The time for a row that was given none, which is that of the write's latest edge. The row's features
/// may have been computed from any of those edges, so a batch as of an earlier time must not see it.
pub(super) fn last_of(edge_times: &[Time]) -> Time {
    edge_times.iter().copied().max().unwrap_or(Time::MIN)
}

/// Checks an optional column that says when the write's edges or rows became known.
fn check_known(name: &str, known: &[Time], own_name: &str, own: &[Time]) -> Result<(), Error> {
    let follows =
        known.len() == own.len() && known.iter().zip(own).all(|(known, own)| own <= known);
    if known.is_empty() || follows {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!(
        "{name} needs a value for each {own_name}, and none before it"
    )))
}

/// Checks that a write's column has the `wanted` number of values. `wanted` is `None` if the graph was
/// imported without that column.
fn check_column(name: &str, flag: &str, given: usize, wanted: Option<usize>) -> Result<(), Error> {
    Err(Error::InvalidArgument(match wanted {
        _ if given == wanted.unwrap_or(0) => return Ok(()),
        None => format!("this graph was imported without {flag}, so a write cannot have {name}"),
        Some(_) if given == 0 => {
            format!("this graph was imported with {flag}: give each edge its {name}")
        }
        Some(wanted) => format!("{name} has {given} values, and this write needs {wanted}"),
    }))
}
