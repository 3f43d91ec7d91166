//! The entries that were committed *ahead* of the clock.
//!
//! With several feeds, the clock is the least time that all have reached. So a write may have edges that are
//! later than the clock, and another feed may yet write earlier ones to the same lists. A list only grows at
//! its end, so such an entry waits here, and is appended in the epoch in which the clock reaches it.
//!
//! It belongs to every epoch from its commit on all the same. A read therefore takes each list to go on with
//! the entries that were waiting at the read's epoch, in the order in which they are appended later. Such
//! an epoch later reads them [from the disk](crate::time::waited). A graph without feeds has none.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use foldhash::quality::FixedState;
use imbl::Vector;
use parking_lot::Mutex;

use crate::edge_data::EdgeData;
use crate::packed::columns;
use crate::time::moved::{Piece, leaving};
use crate::{Epoch, Handle, Schema, Time};

/// How many epochs keep their [`Waiting`] for further reads. Only two do if those have many entries.
const INDEXED_EPOCHS: usize = 8;
const MANY_ENTRIES: usize = 1 << 17;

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

    /// How many are known by the time `clock`. They must be in that order.
    fn count_by(&self, clock: Time) -> usize {
        self.edges.known().partition_point(|&known| known <= clock)
    }

    /// How many of the first leave memory once the clock has reached a time.
    fn leaving(&self, clock: Time) -> usize {
        leaving(self.lists.len(), self.count_by(clock))
    }

    fn piece(&self, places: Range<usize>, schema: &Schema) -> Self {
        Self::gather(&Vec::from_iter(places.map(|at| (self, at))), schema)
    }

    fn gather(entries: &[(&Self, usize)], schema: &Schema) -> Self {
        let mut all = Self::default();
        for &(from, at) in entries {
            all.lists.push(from.lists[at]);
            all.neighbors.push(from.neighbors[at]);
            all.edges.push_from(&from.edges, at, schema);
        }
        all
    }
}

/// The entries that one epoch committed ahead of its clock, in order of time.
#[derive(Clone)]
struct Run {
    epoch: Epoch,
    entries: Arc<NewEntries>,
    /// The latest time in this run.
    latest: Time,
    /// The latest time in this run or an earlier one.
    reach: Time,
    checksum: u64,
}

impl Run {
    fn digest(&self) -> u64 {
        FixedState::default().hash_one((self.epoch, &self.entries, self.latest, self.reach))
    }

    /// The same without the entries that leave memory by the clock `moved`.
    fn shortened(&self, moved: Time, schema: &Schema) -> Self {
        let gone @ 1.. = self.entries.leaving(moved) else { return self.clone() };
        let entries = self.entries.piece(gone..self.entries.lists.len(), schema).into();
        let rest = Self { entries, ..*self };
        // The checksum is changed and not made afresh, so that any damage still shows in it.
        Self { checksum: self.checksum ^ self.digest() ^ rest.digest(), ..rest }
    }
}

/// A clone is cheap.
#[derive(Clone, Default)]
pub(crate) struct Ahead {
    runs: Vector<Run>,
    bytes: u64,
    indexed: Arc<Mutex<VecDeque<(Epoch, Lazy)>>>,
}

type Lazy = Arc<OnceLock<Arc<Waiting>>>;

impl Ahead {
    /// Takes the `new` entries of an epoch in commit order, and returns those that the epoch appends to the
    /// lists and those that must wait, each in order of time. `clock` runs from the clock before the epoch to
    /// the one after it.
    pub fn sort_out(
        &self,
        new: NewEntries,
        clock: RangeInclusive<Time>,
        schema: &Schema,
    ) -> [NewEntries; 2] {
        let ((before, after), mut all) = (clock.into_inner(), Vec::new());
        for Run { entries, .. } in self.beyond(before).take_while(|_| before < after) {
            all.extend(
                (entries.count_by(before)..entries.count_by(after)).map(|at| (&**entries, at)),
            );
        }
        if all.is_empty() && new.edges.known().iter().chain([&after]).is_sorted() {
            return [new, NewEntries::default()];
        }
        all.extend((0..new.lists.len()).map(|at| (&new, at)));
        all.sort_by_key(|&(from, at)| from.edges.known()[at]);
        let due = all.partition_point(|&(from, at)| from.edges.known()[at] <= after);
        [&all[..due], &all[due..]].map(|entries| NewEntries::gather(entries, schema))
    }

    /// Adds the entries that must wait from `epoch` on.
    pub fn push(&mut self, epoch: Epoch, entries: Arc<NewEntries>) {
        let Some(&latest) = entries.edges.known().last() else { return };
        let reach = self.runs.back().map_or(latest, |last| last.reach.max(latest));
        self.bytes += entries.bytes();
        let run = Run { epoch, entries, latest, reach, checksum: 0 };
        self.runs.push_back(Run { checksum: run.digest(), ..run });
    }

    /// Forgets the entries that wait at no readable epoch. `clock_from` gives the clock of the first readable
    /// epoch at or after the one that it is given. It also forgets those that leave memory by the clock `moved`.
    pub fn forget(&mut self, clock_from: impl Fn(Epoch) -> Time, moved: Time, schema: &Schema) {
        let needed = self.runs.iter().filter(|run| clock_from(run.epoch).max(moved) < run.latest);
        self.runs = needed.map(|run| run.shortened(moved, schema)).collect();
        self.bytes = self.runs.iter().map(|run| run.entries.bytes()).sum();
        self.indexed = Arc::default();
    }

    /// What leaves memory as the clock moves on from `before` to `after`. A piece is `None` if it has changed in memory.
    pub fn leaving(
        &self,
        [before, after]: [Time; 2],
        schema: Schema,
    ) -> impl Iterator<Item = Option<Piece<NewEntries>>> {
        self.beyond(before).filter_map(move |run @ Run { entries, .. }| {
            let piece = entries.piece(entries.leaving(before)..entries.leaving(after), &schema);
            let latest = *piece.edges.known().last()?;
            Some((run.digest() == run.checksum).then_some((run.epoch, latest, piece)))
        })
    }

    /// The entries of each epoch up to this one that has any later than its clock.
    pub fn runs_at(
        &self,
        epoch: Epoch,
        clock: Time,
    ) -> impl Iterator<Item = (Epoch, Arc<NewEntries>)> {
        let runs = self.beyond(clock).take_while(move |run| run.epoch <= epoch);
        runs.map(|run| (run.epoch, run.entries.clone()))
    }

    /// The entries that were waiting at a readable epoch, which has this clock.
    pub fn at(&self, epoch: Epoch, clock: Time) -> Option<Arc<Waiting>> {
        self.beyond(clock).next().filter(|run| run.epoch <= epoch)?;
        let mut indexed = self.indexed.lock();
        let found = indexed.iter().position(|it| it.0 == epoch).and_then(|at| indexed.remove(at));
        let lazy = found.unwrap_or_default().1;
        indexed.push_front((epoch, lazy.clone()));
        let is_large =
            |(_, it): &(_, Lazy)| it.get().is_some_and(|it| it.entries.len() > MANY_ENTRIES);
        let kept = if indexed.iter().any(is_large) { 2 } else { INDEXED_EPOCHS };
        let _oldest = Vec::from_iter(indexed.iter().skip(kept).cloned());
        indexed.truncate(kept);
        drop(indexed);
        let runs = || self.runs_at(epoch, clock).map(|(_, entries)| entries).collect();
        Some(lazy.get_or_init(|| Arc::new(Waiting::new(runs(), clock))).clone())
    }

    /// How many entries are later than `clock`.
    pub fn count_after(&self, clock: Time) -> u64 {
        self.beyond(clock)
            .map(|run| (run.entries.lists.len() - run.entries.count_by(clock)) as u64)
            .sum()
    }

    /// The slot and the neighbor of every entry that is later than `clock`.
    pub fn later_than(&self, clock: Time) -> impl Iterator<Item = (u32, Handle)> {
        self.beyond(clock).flat_map(move |Run { entries, .. }| {
            let all = entries.lists.iter().copied().zip(entries.neighbors.iter().copied());
            all.skip(entries.count_by(clock))
        })
    }

    /// Each epoch's entries, as [`Ahead::push`] took them.
    pub fn runs(&self) -> impl Iterator<Item = (Epoch, Arc<NewEntries>)> {
        self.runs.iter().map(|run| (run.epoch, run.entries.clone()))
    }

    /// Whether the entries are unchanged in memory. What was built from them is built anew.
    pub fn is_intact(&self) -> bool {
        self.indexed.lock().clear();
        self.runs.iter().all(|run| run.digest() == run.checksum)
    }

    /// The memory of the epochs that have no entry later than `clock`.
    pub fn bytes_by(&self, clock: Time) -> u64 {
        self.bytes - self.beyond(clock).map(|run| run.entries.bytes()).sum::<u64>()
    }

    /// The memory that the entries take.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The runs that have an entry later than `clock`.
    fn beyond(&self, clock: Time) -> impl Iterator<Item = &Run> {
        let first = self.runs.binary_search_by(|run| (run.reach, 0).cmp(&(clock, 1)));
        let places = first.unwrap_or_else(|first| first)..self.runs.len();
        places.map(|at| &self.runs[at]).filter(move |run| run.latest > clock)
    }
}

/// The entries that wait at one epoch, by slot and then in the order of their list.
pub(crate) struct Waiting {
    runs: Vec<Arc<NewEntries>>,
    /// Each entry's slot, its time, its run and its index in that run.
    entries: Vec<(u32, Time, u32, u32)>,
    of_slot: HashMap<u32, Range<u32>>,
}

impl Waiting {
    fn new(runs: Vec<Arc<NewEntries>>, clock: Time) -> Self {
        let mut entries = Vec::new();
        for (number, run) in (0..).zip(&runs) {
            let entry = |at: usize| (run.lists[at], run.edges.known()[at], number, at as u32);
            entries.extend((run.count_by(clock)..run.lists.len()).map(entry));
        }
        entries.sort_unstable();
        let mut end = 0;
        let of_slot = entries.chunk_by(|a, b| a.0 == b.0).map(|list| {
            end += list.len() as u32;
            (list[0].0, end - list.len() as u32..end)
        });
        Self { of_slot: of_slot.collect(), runs, entries }
    }

    /// The indices of a slot's entries that have one of these times.
    #[inline]
    pub fn find(&self, slot: u32, times: RangeInclusive<Time>) -> Range<u32> {
        let Some(&Range { start, end }) = self.of_slot.get(&slot) else { return 0..0 };
        let list = &self.entries[start as usize..end as usize];
        let end = list.partition_point(|entry| entry.1 <= *times.end());
        let first = list[..end].partition_point(|entry| entry.1 < *times.start());
        start + first as u32..start + end as u32
    }

    /// The run that has an entry, and the entry's index in it.
    #[inline]
    pub fn entry(&self, index: u32) -> (&NewEntries, usize) {
        let (.., run, at) = self.entries[index as usize];
        (&self.runs[run as usize], at as usize)
    }
}
