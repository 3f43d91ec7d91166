//! The entries that were committed *ahead* of the clock.
//!
//! With several feeds, the clock is the least time that all have reached. So a write may have edges that are
//! later than the clock, and another feed may yet write earlier ones to the same lists. A list only grows at
//! its end, so such an entry waits here, and is appended in the epoch in which the clock reaches it.
//!
//! It belongs to every epoch from its commit on all the same. A read therefore takes each list to go on with
//! the entries that were waiting at the read's epoch, in the order in which they are appended later. Such
//! an epoch later reads them [from the disk](crate::time::waited). A graph without feeds has none.

use std::ops::{Range, RangeInclusive};

use super::level::Level;
use super::runs::{Items, Runs};
use crate::edge_data::EdgeData;
use crate::packed::columns;
use crate::price::Cost;
use crate::{Handle, Schema, Time};

/// Some entries, each with the slot of its list.
#[derive(Clone, Default, Hash)]
pub struct NewEntries {
    /// The slot of each entry's list.
    pub lists: Vec<u32>,
    /// The neighbor in each entry.
    pub neighbors: Vec<Handle>,
    /// The time, attributes and id of each.
    pub edges: EdgeData,
}
columns! { NewEntries { 1: lists, 2: neighbors; 3: edges } }

impl NewEntries {
    /// The memory that they take.
    pub fn bytes(&self) -> u64 {
        (size_of::<Self>() + self.lists.len() * 12 + self.edges.bytes()) as u64
    }

    /// Whether they can be entries of a partition that has this many slots.
    pub fn fits(&self, slots: u32, schema: &Schema) -> bool {
        self.lists.len() == self.neighbors.len()
            && self.edges.fits(self.lists.len(), schema)
            && self.lists.iter().all(|&slot| slot < slots)
    }

    /// Adds those entries of a list that are later than `clock`. If there are any, it returns the rest of the list.
    pub(crate) fn take_later<'a>(
        &mut self,
        clock: Time,
        (slot, neighbors, edges): (u32, &'a [Handle], &EdgeData),
        schema: &Schema,
    ) -> Option<(&'a [Handle], EdgeData)> {
        edges.known().last().filter(|&&last| last > clock)?;
        let (due, mut rest) =
            (edges.known().partition_point(|&it| it <= clock), EdgeData::default());
        (0..due).for_each(|at| rest.push_from(edges, at, schema));
        (due..neighbors.len()).for_each(|at| self.edges.push_from(edges, at, schema));
        self.neighbors.extend(&neighbors[due..]);
        self.lists.resize(self.neighbors.len(), slot);
        Some((&neighbors[..due], rest))
    }

    /// Makes room for exactly so many more, if none of them is late.
    pub(crate) fn reserve(&mut self, entries: usize, schema: &Schema) {
        self.lists.reserve_exact(entries);
        self.neighbors.reserve_exact(entries);
        self.edges.reserve(entries, schema);
    }

    fn gather(entries: &[(&Self, usize)], schema: &Schema) -> Self {
        let mut all = Self::default();
        all.reserve(entries.len(), schema);
        for &(from, at) in entries {
            all.lists.push(from.lists[at]);
            all.neighbors.push(from.neighbors[at]);
            all.edges.push_from(&from.edges, at, schema);
        }
        all
    }
}

impl Items for NewEntries {
    fn len(&self) -> usize {
        self.lists.len()
    }

    #[inline]
    fn item(&self, at: usize) -> (u32, Time) {
        (self.lists[at], self.edges.known()[at])
    }

    fn count_by(&self, clock: Time) -> usize {
        self.edges.known().partition_point(|&known| known <= clock)
    }

    fn latest(&self) -> Option<Time> {
        self.edges.known().last().copied()
    }

    fn piece(&self, places: Range<usize>, _: bool) -> Self {
        let (lists, neighbors) =
            (self.lists[places.clone()].into(), self.neighbors[places.clone()].into());
        Self { lists, neighbors, edges: self.edges.piece(places) }
    }

    fn waiting_bytes(&self) -> u64 {
        Ahead::RUN_BYTES + self.bytes() + self.len() as u64 * Level::POINTER_BYTES
    }
}

/// The entries of one relation that wait at some readable epoch.
pub(crate) type Ahead = Runs<NewEntries>;

impl Ahead {
    /// The memory that a run takes besides its entries, with what the allocator adds to its columns.
    const RUN_BYTES: u64 = 128;

    /// What an entry costs besides its place in its list, if it has to wait. That is its copy here, and its pointer
    /// both before and after a merge of the index.
    pub fn cost(schema: &Schema) -> Cost {
        let saved = 36 + schema.attr_bytes() as u64;
        Cost::new(saved + 2 * Level::POINTER_BYTES, 0, saved)
    }

    /// Takes the `new` entries of an epoch in commit order, and returns those that the epoch appends to the
    /// lists and those that must wait, each in order of time. `clock` runs from the clock before the epoch to
    /// the one after it.
    pub fn sort_out(
        &self,
        new: NewEntries,
        clock: RangeInclusive<Time>,
        schema: &Schema,
    ) -> [NewEntries; 2] {
        let after = *clock.end();
        let mut all = Vec::from_iter(self.due(clock).map(|(run, at)| (&*run.items, at)));
        if all.is_empty() && new.edges.known().iter().chain([&after]).is_sorted() {
            return [new, NewEntries::default()];
        }
        all.extend((0..new.lists.len()).map(|at| (&new, at)));
        all.sort_by_key(|&(from, at)| from.edges.known()[at]);
        let due = all.partition_point(|&(from, at)| from.edges.known()[at] <= after);
        [&all[..due], &all[due..]].map(|entries| NewEntries::gather(entries, schema))
    }

    /// How many entries are later than `clock`, and not later than `until`.
    pub fn count_between(&self, clock: Time, until: Time) -> u64 {
        self.reached(clock, until).iter().map(|run| run.between(clock, until).len() as u64).sum()
    }

    /// The slot and the neighbor of every entry that is later than `clock`.
    pub fn later_than(&self, clock: Time) -> impl Iterator<Item = (u32, Handle)> {
        self.due(clock..=Time::MAX).map(|(run, at)| (run.items.lists[at], run.items.neighbors[at]))
    }
}
