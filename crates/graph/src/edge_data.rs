//! The times, attributes and ids that go with the entries of neighbor lists.

use serde::{Deserialize, Serialize};

use crate::{Schema, Time, packed};

/// The times, attributes and ids of some entries, as columns. A column that the graph lacks is
/// empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EdgeData {
    /// Each edge's time.
    #[serde(with = "packed::numbers")]
    pub times: Vec<Time>,
    /// Each edge's attributes, [`Schema::attr_bytes`] wide, end to end.
    #[serde(with = "serde_bytes")]
    pub attrs: Vec<u8>,
    /// The user's id of each edge.
    #[serde(with = "packed::numbers")]
    pub ids: Vec<i64>,
}

impl EdgeData {
    /// Whether it has just the schema's columns, for this many entries.
    pub(crate) fn fits(&self, entries: usize, schema: &Schema) -> bool {
        self.times.len() == if schema.timed.is_some() { entries } else { 0 }
            && self.ids.len() == if schema.edge_ids { entries } else { 0 }
            && Some(self.attrs.len()) == entries.checked_mul(schema.attr_bytes())
    }

    /// Appends the values of one entry of `other`.
    #[inline]
    pub fn push_from(&mut self, other: &Self, entry: usize, schema: &Schema) {
        let width = schema.attr_bytes();
        self.times.extend(other.times.get(entry));
        self.attrs.extend_from_slice(&other.attrs[entry * width..][..width]);
        self.ids.extend(other.ids.get(entry));
    }

    /// Appends all the values of `other`.
    pub(crate) fn append(&mut self, other: &Self) {
        self.times.extend_from_slice(&other.times);
        self.attrs.extend_from_slice(&other.attrs);
        self.ids.extend_from_slice(&other.ids);
    }

    /// Empties every column, and keeps its memory.
    pub fn clear(&mut self) {
        self.times.clear();
        self.attrs.clear();
        self.ids.clear();
    }

    /// The size of all its values.
    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&self.times[..]) + self.attrs.len() + size_of_val(&self.ids[..])
    }
}
