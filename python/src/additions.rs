//! The tables that are added to a live graph, as Python passes them.

use pyo3::prelude::*;
use shoal_types::{Column, ColumnSet, NewRelation, Repeats};

use crate::fields::from_dictionary;

/// How many values there are, and a name for each or for none.
pub type Columns = (u32, Vec<String>);

pub fn column_set((dim, names): Columns) -> ColumnSet {
    match names.is_empty() {
        true => ColumnSet::unnamed(dim),
        false => ColumnSet::of(names.into_iter().map(|name| Column { name, width: 1 })),
    }
}

from_dictionary! {
    /// A relation that is to be added.
    pub struct Relation {
        key: (String, String, String),
        attributes: Columns,
        edge_ids: bool,
        window: Option<i64>,
        directed: bool,
        merges_repeats: bool,
        weight: Option<String>,
    }
}

impl From<Relation> for NewRelation {
    fn from(
        Relation { key, attributes, edge_ids, window, directed, merges_repeats, weight }: Relation,
    ) -> Self {
        let repeats = if merges_repeats { Repeats::Merge } else { Repeats::Keep };
        Self {
            key,
            attributes: column_set(attributes),
            edge_ids,
            window,
            directed,
            repeats,
            weight,
        }
    }
}
