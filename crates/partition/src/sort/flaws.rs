//! What a shard can find wrong with the input, and the error that names its file and row.
//!
//! Each shard reports the first flaw that it has seen, in the input's order. The first flaw of the whole input
//! is among those, so bad input is reported at the same row in every run.

use foldhash::HashMap;

use serde::{Deserialize, Serialize};
use shoal_types::{Time, format_time};

use super::keys::RowKey;
use crate::job::Job;
use crate::source::{EdgeRun, Names, NodeRun, Place, Source, format_id};
use crate::{Error, Result};

/// A node that a slice of some table may not name.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stray {
    /// The table and its slice.
    pub at: (usize, u32),
    pub node_type: usize,
    pub id: i64,
    /// The [`end_mark`], if it is the end of an edge.
    pub mark: u32,
    /// Set if the node exists from this time on, and the slice has an earlier edge.
    pub created: Option<Time>,
}

impl Stray {
    pub fn new(at: (usize, u32), node_type: usize, id: i64) -> Self {
        Self { at, node_type, id, mark: 0, created: None }
    }

    #[cold]
    pub fn note(self, first: &mut Option<Self>) {
        if first.is_none_or(|first| self.at < first.at) {
            *first = Some(self);
        }
    }
}

/// The strays of the first slice that has any.
pub(crate) struct Strays {
    pub table: usize,
    pub slice: u32,
    /// [`Stray::created`] by type, id and mark.
    pub nodes: HashMap<(usize, i64, u32), Option<Time>>,
}

impl Strays {
    pub fn first(all: impl Iterator<Item = Stray> + Clone) -> Option<Self> {
        let (table, slice) = all.clone().map(|it| it.at).min()?;
        let own = all.filter(|it| it.at == (table, slice));
        Some(Self {
            table,
            slice,
            nodes: own.map(|it| ((it.node_type, it.id, it.mark), it.created)).collect(),
        })
    }

    /// The error for a row of further features whose node does not exist.
    pub fn among_rows(self, job: &Job<'_>) -> Error {
        let node_type = job.row_tables[self.table].node_type;
        found(job.read_rows(self.table, self.slice, |run| {
            let stray = run.ids.iter().position(|&id| self.nodes.contains_key(&(node_type, id, 0)));
            stray.map_or(Ok(()), |at| {
                let node = job.outline.input.format_node(
                    node_type,
                    run.ids[at],
                    run.strings.get(at).copied(),
                );
                let (problem, remedy) =
                    ("is not among the nodes", "Give it a row in the type's first table");
                Err(Error::input(run.place.after(at), format!("{node} {problem}"), remedy))
            })
        }))
    }

    /// The error for an edge whose end does not exist, or does not exist yet.
    pub fn among_edges(self, job: &Job<'_>) -> Error {
        let (input, types) = (&job.outline.input, job.outline.routes[self.table].ends);
        let unit = input.relations[self.table].edges.shape().edge_data.time_unit;
        let has_known_at = input.relations[self.table].edges.shape().edge_data.known_at;
        found(job.read_edges(self.table, self.slice, |run| {
            for (at, end) in (0..run.src.len()).flat_map(|at| [(at, 0), (at, 1)]) {
                let id = [run.src, run.dst][end][at];
                let name = run.strings[end].get(at).copied();
                let mark = end_mark(marked_names(job, types[end]), name);
                match (self.nodes.get(&(types[end], id, mark)), run.data.times.get(at)) {
                    (Some(None), _) => return Err(no_such_end(job, self.table, &run, (at, end))),
                    (Some(&Some(first)), Some(&time)) if time < first && !has_known_at => {
                        let node = input.format_node(types[end], id, name);
                        let [time, first] = [time, first].map(|it| format_time(it, unit));
                        let problem = format!(
                            "the edge's time is {time}, and {node} has no row before {first}"
                        );
                        let remedy = "Give the node a row that is as early as its first edge";
                        return Err(Error::input(run.place.after(at), problem, remedy));
                    }
                    _ => {}
                }
            }
            Ok(())
        }))
    }
}

/// The names that the ends of a type's edges must be compared with. Implied nodes have the name of every end.
pub(super) fn marked_names<'a>(job: &Job<'a>, node_type: usize) -> Option<&'a Names> {
    job.names_of(node_type).filter(|_| !job.is_implied(node_type))
}

/// What tells a node's name from a string that only has the same integer. Zero matches every name.
#[inline]
pub(super) fn end_mark(names: Option<&Names>, name: Option<&str>) -> u32 {
    names.zip(name).map_or(0, |(names, name)| names.mark(name) as u32)
}

/// The error for the edge `at` of a relation, whose `end` (0 for `src`) is not a node.
pub(super) fn no_such_end(
    job: &Job<'_>,
    relation: usize,
    run: &EdgeRun<'_>,
    (at, end): (usize, usize),
) -> Error {
    let (input, name) = (&job.outline.input, run.strings[end].get(at).copied());
    let node_type = input.node_types[job.outline.routes[relation].ends[end]].name;
    let titles = if name.is_some() {
        input.relations[relation].edges.columns_of_ends()
    } else {
        ["src", "dst"]
    };
    let (id, of) = (
        format_id([run.src, run.dst][end][at], name),
        if node_type.is_empty() { "" } else { " of type " },
    );
    let problem = format!("{} is {id}, which is not among the nodes{of}{node_type}", titles[end]);
    Error::input(run.place.after(at), problem, "Give that node a row, or drop the edge")
}

pub(super) fn check_ids(run: &NodeRun<'_>) -> Result<()> {
    let negative = run.ids.iter().position(|&id| id < 0);
    negative.map_or(Ok(()), |at| Err(negative_id(run.place.after(at), run.ids[at])))
}

pub(crate) fn negative_id(place: Place<'_>, id: i64) -> Error {
    Error::input(place, format!("the id {id} is negative"), "Use ids from 0 up")
}

/// The error for a key that a table has twice.
pub(super) fn listed_twice(source: &dyn Source, key: RowKey) -> Error {
    let mut first = None;
    let mut look = |run: NodeRun<'_>| {
        for at in (0..run.ids.len()).filter(|&at| RowKey::of(&run, at) == key) {
            let place = run.place.after(at);
            if let Some(first) = first.replace(place.to_string()) {
                let node = format_id(key.id(), run.strings.get(at).copied());
                let problem = format!("node {node} is listed twice, first at {first}");
                let remedy = match run.time {
                    [] => "Keep one row for each node",
                    _ => "Keep one row for each node and time",
                };
                return Err(Error::input(place, problem, remedy));
            }
        }
        Ok(())
    };
    found((0..source.shape().node_chunks).try_for_each(|at| source.read_nodes(at, &mut look)))
}

/// The error with which a search for a flaw ended. If it found none, the input is not what it was.
pub(crate) fn found(search: Result<()>) -> Error {
    search.err().unwrap_or_else(Error::changed)
}
