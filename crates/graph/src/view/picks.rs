//! Reads the sampled entries, or *picks*, of a block of lists.
//!
//! Whether a sampled entry lies in the stripe or in the list's tail is unpredictable, so a branch on
//! that would often be mispredicted. Instead, every pick first reads some entry of the stripe, and
//! those that really lie in tails are corrected afterwards. The picks in tails all read the stripe's
//! first entry, which therefore stays in the cache.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::ahead::WaitingEntries;
use super::spans::Span;
use crate::lists::entries::Entry;
use crate::lists::stripe::data_bytes;
use crate::lists::tails::Tails;
use crate::machine::{prefetch, prefetch_all};
use crate::state::ListsState;
use crate::{EdgeData, Handle, Schema, Time};

/// The most picks that are collected before they are read. Their cache lines then fit in the core's own
/// cache.
pub(super) const CAPACITY: usize = 2048;
/// How many picks lie between the prefetch of a neighbor and its use.
const AHEAD: usize = 64;

/// One sampled entry: its index among the picks that wait to be read, the index of its list in the
/// block, and its position in that list.
#[derive(Clone, Copy, Default)]
struct Pick {
    place: u16,
    span: u16,
    position: u64,
}

/// Takes the picks from a block of lists, each of which is an `L`.
pub(super) trait Picker<L> {
    /// How many of a list's entries the read may see.
    fn length(list: &L) -> u64;

    /// Picks entries of `block[at]`, for these places among the block's picks. The `i`th is number `entry(i)` of
    /// those that the read may see.
    fn pick(&mut self, block: &[L], at: usize, places: Range<usize>, entry: impl Fn(usize) -> u64);
}

impl<'a> Picker<Span<'a>> for Picks<'a> {
    #[inline(always)]
    fn length(span: &Span<'a>) -> u64 {
        span.len
    }

    #[inline(always)]
    fn pick(
        &mut self,
        block: &[Span<'a>],
        at: usize,
        places: Range<usize>,
        entry: impl Fn(usize) -> u64,
    ) {
        let first = block[at].first;
        self.add(block, at, places.end - places.start, |pick| first + entry(pick));
    }
}

pub(super) struct Picks<'a> {
    schema: &'a Schema,
    waiting: Option<&'a WaitingEntries<'a>>,
    neighbors: &'a mut Vec<Handle>,
    edges: Option<&'a mut EdgeData>,
    /// The first `count` say where each pick's entry is, unless that is in a tail.
    entries: Vec<Entry<'a>>,
    count: usize,
    /// The first `noted_count` of these are the picks that need a second look: those in tails, or all
    /// of them if they `may_be_late`.
    noted: Vec<Pick>,
    noted_count: usize,
    wants_values: bool,
    /// Whether times are wanted, and some stripe has late entries.
    may_be_late: bool,
    /// If attributes or edge ids are wanted, the stripe's bytes from those of each pick on.
    values: Vec<&'a [u8]>,
    /// For each pick in a tail, its index among the waiting picks, and where its entry is.
    in_tails: Vec<(u16, &'a Tails, u64)>,
    /// The same for each pick that is ahead of the clock.
    in_runs: Vec<(u16, &'a Handle, &'a Time)>,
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
        let (edges, room) = (edges.filter(|_| schema.has_edge_data()), expected.clamp(1, CAPACITY));
        let (entries, noted) = (vec![Entry::NONE; room], vec![Pick::default(); room]);
        let (wants_values, in_tails) = (edges.is_some() && data_bytes(schema) > 0, Vec::new());
        let may_be_late = edges.is_some() && lists.has_late;
        Self {
            schema,
            waiting,
            neighbors,
            edges,
            entries,
            count: 0,
            noted,
            noted_count: 0,
            wants_values,
            may_be_late,
            values: Vec::new(),
            in_tails,
            in_runs: Vec::new(),
        }
    }

    /// Picks `count` entries of the list of `block[span]`. The `i`th is at `position(i)`.
    #[inline(always)]
    pub fn add(
        &mut self,
        block: &[Span<'a>],
        span: usize,
        count: usize,
        position: impl Fn(usize) -> u64,
    ) {
        let mut done = 0;
        while self.count + count - done > self.entries.len() {
            let fit = self.entries.len() - self.count;
            self.add_fitting(&block[span], span, fit, |at| position(done + at));
            self.read(block);
            done += fit;
        }
        self.add_fitting(&block[span], span, count - done, |at| position(done + at));
    }

    #[inline(always)]
    fn add_fitting(
        &mut self,
        Span { list, .. }: &Span<'a>,
        span: usize,
        count: usize,
        position: impl Fn(usize) -> u64,
    ) {
        let (entry_at, start, in_stripe) =
            (list.stripe.entries.finder(), list.start, list.in_stripe);
        let noted_from = if self.may_be_late { 0 } else { in_stripe };
        let (noted, mut more) = (&mut self.noted[self.noted_count..][..count], 0);
        for (at, entry) in self.entries[self.count..][..count].iter_mut().enumerate() {
            let position = position(at);
            *entry = entry_at(select_unpredictable(position < in_stripe, start + position, 0));
            noted[more] = Pick { place: (self.count + at) as u16, span: span as u16, position };
            more += usize::from(position >= noted_from);
        }
        if self.wants_values {
            let values = |at| {
                list.stripe.values_from(select_unpredictable(
                    position(at) < in_stripe,
                    start + position(at),
                    0,
                ))
            };
            self.values.extend((0..count).map(values));
        }
        self.count += count;
        self.noted_count += more;
    }

    /// Appends the entries that have been picked from this block.
    #[inline(never)]
    pub fn read(&mut self, block: &[Span<'a>]) {
        let entries = &self.entries[..std::mem::take(&mut self.count)];
        let noted = &self.noted[..std::mem::take(&mut self.noted_count)];
        let list_of = |pick: &Pick| &block[usize::from(pick.span)].list;
        let waiting =
            |pick: &Pick| block[usize::from(pick.span)].waiting(pick.position, self.waiting);
        let (start, (first, later)) =
            (self.neighbors.len(), entries.split_at(entries.len().min(AHEAD)));
        first.iter().for_each(|entry| prefetch(entry.first_byte()));
        self.neighbors.extend(entries.iter().zip(later).map(|(entry, later)| {
            prefetch(later.first_byte());
            entry.neighbor()
        }));
        self.neighbors.extend(entries[later.len()..].iter().map(Entry::neighbor));
        let neighbors = &mut self.neighbors[start..];
        // The times are read in a loop of their own, since more misses overlap in a shorter one.
        let times = self.edges.as_mut().filter(|_| self.schema.timed.is_some());
        let times = times.map_or(&mut [][..], |edges| {
            let start = edges.times.len();
            edges.times.extend(entries.iter().map(Entry::time));
            &mut edges.times[start..]
        });

        if self.may_be_late {
            read_own_times(block, noted, times);
        }

        self.in_tails.clear();
        self.in_runs.clear();
        for pick in noted {
            let list = list_of(pick);
            if let Some((run, at)) = waiting(pick) {
                self.in_runs.push((pick.place, &run.neighbors[at], &run.edges.times[at]));
            } else if let Some(position) = pick.position.checked_sub(list.in_stripe) {
                self.in_tails.push((pick.place, list.tail.tails, list.tail.address(position)));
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

        let Some(edges) = self.edges.as_mut().filter(|_| self.wants_values) else { return };
        let (first_id, first_attr, width) =
            (edges.ids.len(), edges.attrs.len(), self.schema.attr_bytes());
        for group in self.values.chunks(CAPACITY / 4) {
            prefetch_all(group, |bytes, fetch| fetch.add(bytes.first()));
            edges.extend_values(group.iter().copied(), self.schema);
        }
        self.values.clear();
        let mut one = EdgeData::default();
        for pick in noted.iter().filter(|pick| pick.position >= list_of(pick).in_stripe) {
            let (list, place) = (list_of(pick), usize::from(pick.place));
            match waiting(pick) {
                Some((run, at)) => one.push_values(&run.edges, at, self.schema),
                None => list.tail.tails.values(
                    list.tail.address(pick.position - list.in_stripe),
                    self.schema,
                    &mut one,
                ),
            }
            one.ids.pop().inspect(|&id| edges.ids[first_id + place] = id);
            edges.attrs[first_attr + place * width..][..width].copy_from_slice(&one.attrs);
            one.attrs.clear();
        }
    }
}

/// Gives the picks that are late entries of stripes their own times.
#[inline(never)]
fn read_own_times(block: &[Span], picks: &[Pick], times: &mut [Time]) {
    let (mut marks, mut late) = (Vec::with_capacity(CAPACITY / 4), Vec::new());
    for group in picks.chunks(CAPACITY / 4) {
        for pick in group {
            let list = &block[usize::from(pick.span)].list;
            if pick.position < list.in_stripe
                && let Some(mark) = list.stripe.late.mark(list.start + pick.position)
            {
                marks.push((pick.place, mark));
            }
        }
        prefetch_all(&marks, |(_, mark), fetch| fetch.add(Some(mark.block)));
        late.extend(marks.drain(..).filter_map(|(place, mark)| Some((place, mark.time()?))));
        prefetch_all(&late, |&(_, time), fetch| fetch.add(Some(time)));
        late.drain(..).for_each(|(at, &time)| times[usize::from(at)] = Time::from_le_bytes(time));
    }
}
