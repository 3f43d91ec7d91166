//! Reads the sampled entries, or *picks*, of a block of lists.
//!
//! A block's picks are one flat list, so no loop here runs for a number of turns that depends on a list's length. Most
//! lists give a different few, and the processor would mispredict the end of each.
//!
//! Whether a sampled entry lies in the stripe or in the list's tail is unpredictable too. So every pick first reads
//! some entry of the stripe, and those that really lie in tails are corrected afterwards. The picks in tails all read
//! the stripe's first entry, which therefore stays in the cache.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::ahead::WaitingEntries;
use super::spans::Span;
use crate::lists::array::{Entry, EntryArray, are_inline};
use crate::lists::stripe::{Stripe, data_bytes};
use crate::lists::tails::Tails;
use crate::machine::{Subset, prefetch, prefetch_all};
use crate::state::ListsState;
use crate::{EdgeData, Handle, Schema, Time};

/// The most picks that are collected before they are read. Their cache lines then fit in the core's own
/// cache.
pub(super) const CAPACITY: usize = 1024;
/// How many picks lie between the prefetch of a neighbor and its use.
const AHEAD: usize = 48;

/// One sampled entry: the index of its list in the block, and its number in that list.
#[derive(Clone, Copy, Default)]
pub(super) struct Pick(u64);

impl Pick {
    const ENTRY_BITS: u32 = 48;

    #[inline(always)]
    pub fn new(list: usize, entry: u64) -> Self {
        Self((list as u64) << Self::ENTRY_BITS | entry)
    }

    #[inline(always)]
    pub fn list(self) -> usize {
        (self.0 >> Self::ENTRY_BITS) as usize
    }

    #[inline(always)]
    pub fn entry(self) -> u64 {
        self.0 % (1 << Self::ENTRY_BITS)
    }
}

/// Takes the picks from a block of lists, each of which is an `L`. They must come in the order of the answer.
pub(super) trait Picker<L> {
    /// How many of a list's entries the read may see.
    fn length(list: &L) -> u64;

    /// Takes the next picks. Each counts among the entries that the read may see.
    fn take(&mut self, block: &[L], picks: &[Pick]);

    /// Takes picks from `block[at]`, for these places among the block's. The `i`th is its entry number `entry(i)`.
    #[inline(always)]
    fn pick(&mut self, block: &[L], at: usize, places: Range<usize>, entry: impl Fn(usize) -> u64) {
        const TOGETHER: usize = 32;
        for first in (0..places.len()).step_by(TOGETHER) {
            let some = &mut [Pick::default(); TOGETHER][..TOGETHER.min(places.len() - first)];
            some.iter_mut().zip(first..).for_each(|(it, pick)| *it = Pick::new(at, entry(pick)));
            self.take(block, some);
        }
    }
}

impl<'a> Picker<Span<'a>> for Picks<'a> {
    #[inline(always)]
    fn length(span: &Span<'a>) -> u64 {
        span.len
    }

    fn take(&mut self, block: &[Span<'a>], mut picks: &[Pick]) {
        while let Some(fitting) = picks.split_off(..CAPACITY - self.picks.len()) {
            self.picks.extend_from_slice(fitting);
            self.read(block);
        }
        self.picks.extend_from_slice(picks);
    }
}

/// Where the entries of some picks are in memory.
#[derive(Default)]
pub(super) struct Located<'a> {
    pub entries: Vec<Entry<'a>>,
    /// If attributes or edge ids are wanted and are not inline, the bytes from those of each on.
    values: Vec<&'a [u8]>,
}

impl<'a> Located<'a> {
    /// Forgets its picks, and gives room for the entries of so many others.
    #[inline(always)]
    pub fn room(&mut self, count: usize) -> &mut [Entry<'a>] {
        self.values.clear();
        self.entries.resize(count, Entry::NONE);
        &mut self.entries
    }

    /// Finds the ids and attributes of those picks, unless they are inline. Each comes as its array and its position.
    #[inline(always)]
    pub fn find_values(
        &mut self,
        schema: &Schema,
        all: impl Iterator<Item = (&'a EntryArray, u64)>,
    ) {
        if data_bytes(schema) > 0 && !are_inline(schema) {
            self.values.extend(all.map(|(array, position)| array.values(position)));
        }
    }

    /// Appends their neighbors, and their own times, ids and attributes as far as the graph has them.
    #[inline(never)]
    pub fn read(&self, neighbors: &mut Vec<Handle>, edges: Option<&mut EdgeData>, schema: &Schema) {
        let (Self { entries, values }, is_timed) = (self, schema.timed.is_some());
        let (first, later) = entries.split_at(entries.len().min(AHEAD));
        first.iter().for_each(|entry| prefetch(entry.first_byte()));
        if is_timed {
            first.iter().for_each(|entry| prefetch(entry.last_byte()));
            neighbors.extend(entries.iter().zip(later).map(|(entry, later)| {
                prefetch(later.first_byte());
                prefetch(later.last_byte());
                entry.neighbor()
            }));
        } else {
            neighbors.extend(entries.iter().zip(later).map(|(entry, later)| {
                prefetch(later.first_byte());
                entry.neighbor()
            }));
        }
        neighbors.extend(entries[later.len()..].iter().map(Entry::neighbor));
        let Some(edges) = edges else { return };
        if is_timed {
            edges.times.extend(entries.iter().map(Entry::own_time));
        }
        if are_inline(schema) {
            edges.extend_values(entries.iter().map(|it| &it.values()[..]), schema);
        } else {
            prefetch_all(values, |values, fetch| {
                fetch.add_lines::<2>(values.get(..data_bytes(schema)).unwrap_or_default())
            });
            edges.extend_values(values.iter().copied(), schema);
        }
    }
}

pub(super) struct Picks<'a> {
    schema: &'a Schema,
    waiting: Option<&'a WaitingEntries<'a>>,
    neighbors: &'a mut Vec<Handle>,
    edges: Option<&'a mut EdgeData>,
    /// Those that wait to be read. A pick's *place* is its index here.
    picks: Vec<Pick>,
    /// Where each one's entry is, unless that is in a tail.
    located: Located<'a>,
    wants_values: bool,
    /// Whether times are wanted, and some stripe has late entries.
    may_be_late: bool,
    /// For each pick in a tail, its place and where its entry is.
    in_tails: Vec<(u16, &'a Tails, u64)>,
    /// The same for each pick that is ahead of the clock.
    in_runs: Vec<(u16, &'a Handle, &'a Time)>,
}

/// A pick's span, and its position in the whole list.
#[inline(always)]
fn locate<'b, 'a>(block: &'b [Span<'a>], pick: Pick) -> (&'b Span<'a>, u64) {
    let span = &block[pick.list()];
    (span, span.first + pick.entry())
}

/// A pick's stripe, its position there or else 0, and whether it is there.
#[inline(always)]
fn in_stripe<'a>(block: &[Span<'a>], pick: Pick) -> (&'a Stripe, u64, bool) {
    let (Span { list, .. }, position) = locate(block, pick);
    let is_there = position < list.in_stripe;
    (list.stripe, select_unpredictable(is_there, list.start + position, 0), is_there)
}

impl<'a> Picks<'a> {
    /// `expected` is about how many entries will be picked in all.
    pub fn new(
        ListsState { schema, lists, .. }: &'a ListsState,
        waiting: Option<&'a WaitingEntries<'a>>,
        expected: usize,
        neighbors: &'a mut Vec<Handle>,
        edges: Option<&'a mut EdgeData>,
    ) -> Self {
        let (edges, room) = (edges.filter(|_| schema.has_edge_data()), expected.min(CAPACITY));
        let wants_values = edges.is_some() && data_bytes(schema) > 0;
        let may_be_late = edges.is_some() && lists.has_late;
        Self {
            schema,
            waiting,
            neighbors,
            edges,
            picks: Vec::with_capacity(room),
            located: Located::default(),
            wants_values,
            may_be_late,
            in_tails: Vec::new(),
            in_runs: Vec::new(),
        }
    }

    /// Appends the entries that have been picked from this block.
    #[inline(never)]
    pub fn read(&mut self, block: &[Span<'a>]) {
        let (picks, start) = (&self.picks, self.neighbors.len());
        let entries = &mut self.located.room(picks.len())[..picks.len()];
        let beyond = Subset::<CAPACITY>::below(picks.len(), |place| {
            let (stripe, position, is_there) = in_stripe(block, picks[place]);
            entries[place] = stripe.entries.at(position);
            !is_there
        });
        if self.wants_values {
            let all = picks.iter().map(|&pick| in_stripe(block, pick));
            self.located.find_values(self.schema, all.map(|it| (&it.0.entries.array, it.1)));
        }
        self.located.read(self.neighbors, self.edges.as_deref_mut(), self.schema);
        let neighbors = &mut self.neighbors[start..];
        let times = self.edges.as_mut().filter(|_| self.schema.timed.is_some());
        let times = times.map_or(&mut [][..], |edges| last(&mut edges.times, picks.len()));
        if self.may_be_late {
            read_late_times(times, |place| {
                let (stripe, position, is_there) = in_stripe(block, picks[place]);
                is_there.then_some((stripe, position))
            });
        }

        self.in_tails.clear();
        self.in_runs.clear();
        for place in beyond.iter() {
            let (span @ Span { list, .. }, position) = locate(block, picks[place]);
            match span.waiting(position, self.waiting) {
                Some((run, at)) => {
                    self.in_runs.push((place as u16, &run.neighbors[at], &run.edges.times[at]));
                }
                None => {
                    let address = list.tail.address(position - list.in_stripe);
                    self.in_tails.push((place as u16, list.tail.tails, address));
                }
            }
        }
        for group in self.in_tails.chunks(CAPACITY / 4) {
            prefetch_all(group, |&(_, tails, address), fetch| fetch.add(tails.word(address)));
            for &(place, tails, address) in group {
                neighbors[usize::from(place)] = tails.neighbor(address);
                if let Some(time) = times.get_mut(usize::from(place)) {
                    *time = tails.own_time(address);
                }
            }
        }
        for group in self.in_runs.chunks(CAPACITY / 8) {
            prefetch_all(group, |&(_, neighbor, time), fetch| {
                fetch.add(Some(neighbor));
                fetch.add((!times.is_empty()).then_some(time));
            });
            for &(place, neighbor, time) in group {
                neighbors[usize::from(place)] = *neighbor;
                if let Some(own) = times.get_mut(usize::from(place)) {
                    *own = *time;
                }
            }
        }

        self.read_values(block, &beyond);
        self.picks.clear();
    }

    /// Corrects the ids and attributes of the picks that are `beyond` their stripes.
    #[inline(always)]
    fn read_values(&mut self, block: &[Span<'a>], beyond: &Subset<CAPACITY>) {
        let Some(edges) = self.edges.as_mut().filter(|_| self.wants_values) else { return };
        let (count, width) = (self.picks.len(), self.schema.attr_bytes());
        let (first_id, first_attr) =
            (edges.ids.len().saturating_sub(count), edges.attrs.len() - count * width);
        let mut one = EdgeData::default();
        for place in beyond.iter() {
            let (span @ Span { list, .. }, position) = locate(block, self.picks[place]);
            match span.waiting(position, self.waiting) {
                Some((run, at)) => one.push_values(&run.edges, at, self.schema),
                None => {
                    let address = list.tail.address(position - list.in_stripe);
                    list.tail.tails.values(address, self.schema, &mut one);
                }
            }
            one.ids.pop().inspect(|&id| edges.ids[first_id + place] = id);
            edges.attrs[first_attr + place * width..][..width].copy_from_slice(&one.attrs);
            one.attrs.clear();
        }
    }
}

/// The last `count` values of a column.
pub(super) fn last<T>(column: &mut [T], count: usize) -> &mut [T] {
    let start = column.len() - count;
    &mut column[start..]
}

/// Gives the picks that are late entries of stripes their own times. `in_stripe` gives the stripe and the position of the pick
/// at a place, if it is in one.
#[inline(never)]
pub(super) fn read_late_times<'a>(
    times: &mut [Time],
    in_stripe: impl Fn(usize) -> Option<(&'a Stripe, u64)>,
) {
    let (mut marks, mut late) = (Vec::with_capacity(CAPACITY / 4), Vec::new());
    for first in (0..times.len()).step_by(CAPACITY / 4) {
        for place in first..times.len().min(first + CAPACITY / 4) {
            if let Some((stripe, position)) = in_stripe(place)
                && let Some(mark) = stripe.late.mark(position)
            {
                marks.push((place, mark));
            }
        }
        prefetch_all(&marks, |(_, mark), fetch| fetch.add(Some(mark.block)));
        late.extend(marks.drain(..).filter_map(|(place, mark)| Some((place, mark.time()?))));
        prefetch_all(&late, |&(_, time), fetch| fetch.add(Some(time)));
        late.drain(..).for_each(|(at, &time)| times[at] = Time::from_le_bytes(time));
    }
}
