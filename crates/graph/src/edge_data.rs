//! The times, attributes and ids that go with the entries of neighbor lists.

use std::ops::Range;

use shoal_types::dating::known_at;
use zerocopy::IntoBytes;

use crate::packed::columns;
use crate::{Schema, Time};

/// The times, attributes and ids of some entries, as columns. A column that the graph lacks is
/// empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct EdgeData {
    /// Each edge's time, as it was written.
    pub times: Vec<Time>,
    /// Each edge's attributes, [`Schema::attr_bytes`] wide, end to end.
    pub attrs: Vec<u8>,
    /// The user's id of each edge.
    pub ids: Vec<i64>,
    /// When each edge became known, which is never before its time. It may be empty if no edge is
    /// *late*, which is to say that each became known at its own time.
    pub known_at: Vec<Time>,
}
columns! { EdgeData { 1: times, 2: attrs, 3: ids, 4: known_at; } }

impl EdgeData {
    /// When each edge became known. That orders the lists, and decides which reads see an edge.
    #[inline]
    pub fn known(&self) -> &[Time] {
        if self.known_at.is_empty() { &self.times } else { &self.known_at }
    }

    /// How much later than its time an edge became known.
    #[inline]
    pub(crate) fn delay(&self, index: usize) -> u64 {
        self.known_at.get(index).map_or(0, |known| known.abs_diff(self.times[index]))
    }

    /// Appends an edge's time, and when it became known.
    #[inline]
    pub fn push_time(&mut self, time: Time, known_at: Time) {
        if known_at != time || !self.known_at.is_empty() {
            self.spell_out_known().push(known_at);
        }
        self.times.push(time);
    }

    /// Makes every edge known no earlier than `clock`.
    pub fn delay_until(&mut self, clock: Time) {
        if self.known().iter().any(|&known| known < clock) {
            self.spell_out_known().iter_mut().for_each(|known| *known = known_at(*known, clock));
        }
    }

    /// The index and the own time of each late edge.
    pub(crate) fn late(&self) -> impl Iterator<Item = (u64, Time)> {
        let edges = (0..).zip(&self.times).zip(&self.known_at);
        edges.filter_map(|((at, &time), &known)| (time != known).then_some((at, time)))
    }

    fn spell_out_known(&mut self) -> &mut Vec<Time> {
        if self.known_at.is_empty() {
            self.known_at.extend_from_slice(&self.times);
        }
        &mut self.known_at
    }

    /// Whether it has just the schema's columns, for this many entries.
    pub(crate) fn fits(&self, entries: usize, schema: &Schema) -> bool {
        self.times.len() == if schema.timed.is_some() { entries } else { 0 }
            && self.known().len() == self.times.len()
            && self.ids.len() == if schema.edge_ids() { entries } else { 0 }
            && Some(self.attrs.len()) == entries.checked_mul(schema.attr_bytes())
    }

    /// Appends the values of one entry of `other`.
    #[inline]
    pub fn push_from(&mut self, other: &Self, entry: usize, schema: &Schema) {
        if let Some(&time) = other.times.get(entry) {
            self.push_time(time, other.known()[entry]);
        }
        self.push_values(other, entry, schema);
    }

    /// Appends the attributes and the id of one entry of `other`.
    #[inline]
    pub(crate) fn push_values(&mut self, other: &Self, entry: usize, schema: &Schema) {
        let width = schema.attr_bytes();
        self.attrs.extend_from_slice(&other.attrs[entry * width..][..width]);
        self.ids.extend(other.ids.get(entry));
    }

    /// Appends the ids and attributes with which some slices begin. One that is too short gives zeros.
    #[inline(always)]
    pub(crate) fn extend_values<'a>(
        &mut self,
        data: impl ExactSizeIterator<Item = &'a [u8]> + Clone,
        schema: &Schema,
    ) {
        let [ids, attrs] = [self.ids.len(), self.attrs.len()];
        self.add_blank_values(data.len(), schema);
        self.put_values([ids, attrs], data.enumerate(), schema);
    }

    /// Appends zeros for the ids and attributes of so many edges.
    pub(crate) fn add_blank_values(&mut self, count: usize, schema: &Schema) {
        self.ids.resize(self.ids.len() + count * usize::from(schema.edge_ids()), 0);
        self.attrs.resize(self.attrs.len() + count * schema.attr_bytes(), 0);
    }

    /// Overwrites ids and attributes with those that some slices begin with. Each slice has a place, which counts from
    /// these offsets in the two columns.
    #[inline(always)]
    pub(crate) fn put_values<'a>(
        &mut self,
        [ids, attrs]: [usize; 2],
        data: impl Iterator<Item = (usize, &'a [u8])> + Clone,
        schema: &Schema,
    ) {
        let skipped = usize::from(schema.edge_ids()) * size_of::<i64>();
        if skipped > 0 {
            copy_each(self.ids[ids..].as_mut_bytes(), skipped, data.clone());
        }
        let data = data.map(|(place, bytes)| (place, bytes.get(skipped..).unwrap_or_default()));
        copy_each(&mut self.attrs[attrs..], schema.attr_bytes(), data);
    }

    /// Makes room for exactly so many more entries, if none of them is late.
    pub(crate) fn reserve(&mut self, entries: usize, schema: &Schema) {
        self.times.reserve_exact(if schema.timed.is_some() { entries } else { 0 });
        self.attrs.reserve_exact(entries * schema.attr_bytes());
        self.ids.reserve_exact(if schema.edge_ids() { entries } else { 0 });
    }

    /// The values of some consecutive entries, which must have times. It has `known_at` only if one of them is late.
    pub(crate) fn piece(&self, places: Range<usize>) -> Self {
        let width = self.attrs.len().checked_div(self.times.len()).unwrap_or(0);
        let (times, known) = (&self.times[places.clone()], &self.known()[places.clone()]);
        Self {
            times: times.into(),
            attrs: self.attrs[places.start * width..places.end * width].into(),
            ids: self.ids.get(places).unwrap_or_default().into(),
            known_at: if known == times { Vec::new() } else { known.into() },
        }
    }

    /// Appends all the values of `other`.
    pub(crate) fn append(&mut self, other: &Self) {
        if !(self.known_at.is_empty() && other.known_at.is_empty()) {
            self.spell_out_known().extend_from_slice(other.known());
        }
        self.times.extend_from_slice(&other.times);
        self.attrs.extend_from_slice(&other.attrs);
        self.ids.extend_from_slice(&other.ids);
    }

    /// Empties every column, and keeps its memory.
    pub fn clear(&mut self) {
        self.times.clear();
        self.attrs.clear();
        self.ids.clear();
        self.known_at.clear();
    }

    /// The size of all its values.
    pub(crate) fn bytes(&self) -> usize {
        (self.times.len() + self.known_at.len() + self.ids.len()) * size_of::<i64>()
            + self.attrs.len()
    }
}

/// Copies the first `width` bytes of each slice to its place in a column of that width, if it has that many.
#[inline(always)]
pub(crate) fn copy_each<'a>(
    column: &mut [u8],
    width: usize,
    from: impl Iterator<Item = (usize, &'a [u8])>,
) {
    #[inline(always)]
    fn copy<'a>(column: &mut [u8], width: usize, from: impl Iterator<Item = (usize, &'a [u8])>) {
        for (place, bytes) in from {
            if let Some(bytes) = bytes.get(..width) {
                column[place * width..][..width].copy_from_slice(bytes);
            }
        }
    }
    // For a few floats, a call to copy them would cost more than the copy.
    match width {
        0 => {}
        4 => copy(column, 4, from),
        8 => copy(column, 8, from),
        12 => copy(column, 12, from),
        16 => copy(column, 16, from),
        width => copy(column, width, from),
    }
}
