//! Decides which fields of a record say what it removes, for files and for lines alike.
//!
//! A removal without an id or a time takes every edge between its ends, so leaving a field out destroys data.
//! An id or a time is therefore used or refused, and never ignored.

use anyhow::{Result, bail, ensure};
use shoal_import::source::{Columns, KNOWN_AT};
use shoal_types::{Time, is_same_name};

use super::target::Target;
use crate::tables::{EDGE_ATTR, EDGE_ID};

/// What the graph makes of the fields of a removal.
#[derive(Clone)]
pub struct RemovalFields {
    /// The names that an edge's time may have, best first.
    times: Vec<String>,
    /// Whether the user has named that field, so that every record has it.
    pub is_time_named: bool,
    graph_has_times: bool,
    edges_have_times: bool,
    edges_have_ids: bool,
    /// The fields that hold the edges' attributes, by which no edge is chosen.
    attributes: Vec<String>,
}

/// A field of a removal that is not being read.
pub struct Unread<'a> {
    pub name: &'a str,
    /// Whether it has a digit, as an id or a time does.
    pub may_name_an_edge: bool,
}

impl RemovalFields {
    /// For the edges of a `target`, whose times have one of these names in an ingest that adds them.
    pub fn of(target: &Target, usual_times: &[String], columns: &Columns) -> Self {
        let attributes = target.relation().attributes.names().chain([EDGE_ATTR]);
        Self {
            times: columns.time.clone().map_or_else(|| usual_times.to_vec(), |it| vec![it]),
            is_time_named: columns.time.is_some(),
            graph_has_times: target.graph_times.is_some(),
            edges_have_times: target.timed.is_some(),
            edges_have_ids: target.edge_ids(),
            attributes: attributes.map(str::to_owned).collect(),
        }
    }

    /// The field that says when the edge was made, if the record `has` one.
    pub fn time(&self, has: impl Fn(&str) -> bool) -> Option<&String> {
        let names = self.times.iter().filter(|it| !is_same_name(it, KNOWN_AT));
        names.filter(|_| self.edges_have_times).find(|it| has(it))
    }

    /// Refuses files whose ids or times are only in the names of their folders, as `is_there` says.
    pub fn check_folders(&self, is_there: impl Fn(&str) -> bool) -> Result<()> {
        match self.times.iter().map(String::as_str).chain([EDGE_ID]).find(|it| is_there(it)) {
            Some(name) => bail!(
                "{name} is only in the name of a folder, which is not read. Write it as a column of the files"
            ),
            None => Ok(()),
        }
    }

    /// Refuses a time that nobody has named, if an id names the edge already or the time is no earlier than its
    /// removal. It may then be the removal's own, and would match no edge.
    pub fn check_time(&self, time: Option<Time>, known_at: Option<Time>) -> Result<()> {
        let Some(time) = time.filter(|_| !self.is_time_named) else { return Ok(()) };
        ensure!(
            !self.edges_have_ids,
            "nothing was removed by a record that has a time beside its edge's id, since that may be the time of the \
             removal. If it says when the edge was made, name it with --time. If not, leave it out. \
             If this ingest has written records before, give only the new ones, under a new --name"
        );
        ensure!(
            known_at.is_none_or(|known_at| time < known_at),
            "nothing was removed by a record whose time is no earlier than its {KNOWN_AT}, and so may be that of the \
             removal. Leave that out. If it says when the edge was made, name it with --time"
        );
        Ok(())
    }

    /// Refuses a removal that might take other edges than it names, or at another time. `time` is the field from
    /// which the edge's time is read.
    pub fn check(&self, time: Option<&str>, has_known_at: bool, unread: &[Unread]) -> Result<()> {
        let is_among = |name, all: &[String]| all.iter().any(|it| is_same_name(it, name));
        let others = || unread.iter().filter(|it| !is_among(it.name, &self.attributes));
        for &Unread { name, .. } in others() {
            let lack = if is_same_name(name, EDGE_ID) && !self.edges_have_ids {
                "these edges were imported without --edge-id"
            } else if is_same_name(name, KNOWN_AT) && !self.graph_has_times {
                "this graph was imported without --time"
            } else if is_among(name, &self.times) && !self.edges_have_times {
                "these edges have no times"
            } else {
                continue;
            };
            bail!(
                "{lack}, so a removal cannot have {name:?}. Without it, every edge between its ends goes"
            );
        }
        if self.graph_has_times && !has_known_at {
            ensure!(
                !self.is_time_named,
                "with --remove, --time says when an edge was made. Give the time of its removal in {KNOWN_AT:?}"
            );
            if let Some(name) = time.or(unread.first().map(|it| it.name)) {
                bail!(
                    "these removals have {name:?} but no {KNOWN_AT:?}. Give the time at which each became known under \
                     that name. To date them by the graph's latest time, give only their ends and ids"
                );
            }
        }
        match others().find(|it| it.may_name_an_edge && time.is_none() && !self.edges_have_ids) {
            Some(Unread { name, .. }) => bail!(
                "{name:?} may be an edge's id or its time, but is not read, so every edge between the ends would \
                 go. If you mean that, leave it out. If it says when the edge was made, name it with --time"
            ),
            None => Ok(()),
        }
    }
}
