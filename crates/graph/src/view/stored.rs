//! Reads the lists as they are stored, with their hidden entries and without those that wait for the clock.
//!
//! A *position* here counts from the start of the view's window.

use std::ops::Range;

use super::View;
use super::runs::Runs;
use super::spans::{BLOCK, take_steps};
use crate::lists::sealed::segment::Reader;
use crate::sieve::Sieve;
use crate::state::ListsState;
use crate::{Damage, EdgeData, Handle, ReadError, Time};

/// Sealed entries are read this many at a time.
const PAGE_ENTRIES: u64 = 1 << 16;

impl View {
    /// The start of a relation's window.
    pub(crate) fn horizon_of(&self, lists: &ListsState) -> Time {
        lists.schema.horizon(self.when.epoch, self.when.clock)
    }

    /// How many entries each slot's list has within some times.
    pub(crate) fn count_stored(
        &self,
        lists: &ListsState,
        wanted: &[(u32, Range<Time>)],
    ) -> Result<Vec<u64>, Damage> {
        let mut counts = self.count_sealed(lists, wanted, Reader::Newest)?;
        for (wanted, counts) in wanted.chunks(BLOCK).zip(counts.chunks_mut(BLOCK)) {
            let (mut unsealed, mut searches) = (Vec::new(), Vec::new());
            for ((slot, times), count) in wanted.iter().zip(counts) {
                let since = times.start.max(lists.shelves.through(*slot));
                if since < times.end {
                    let list = lists.lists.place(*slot).at(self.when.epoch);
                    searches.extend([since, times.end].map(|time| list.search_all(time)));
                    unsealed.push((list, count));
                }
            }
            take_steps(&mut searches);
            for ((list, count), [start, end]) in unsealed.into_iter().zip(searches.as_chunks().0) {
                *count += list.finish(end) - list.finish(start);
            }
        }
        Ok(counts)
    }

    fn count_sealed(
        &self,
        lists: &ListsState,
        wanted: &[(u32, Range<Time>)],
        reader: Reader,
    ) -> Result<Vec<u64>, Damage> {
        let (mut runs, mut counts) = (Runs::new(&lists.shelves, &self.when, reader, None), vec![]);
        for wanted in wanted.chunks(BLOCK).filter(|_| !lists.shelves.is_empty()) {
            let slots = Vec::from_iter(wanted.iter().map(|it| it.0));
            runs.find(&slots, |at| (wanted[at].1.start, wanted[at].1.end - 1))?;
            counts.extend(runs.found.iter().map(|it| it.len));
        }
        counts.resize(wanted.len(), 0);
        Ok(counts)
    }

    /// Goes through the lists of some slots. It appends the slot, the position and the neighbor of each entry whose
    /// neighbor passes the list's sieve, if that has one, and `is_wanted`. Returns the lists' lengths.
    pub(crate) fn sift<'s>(
        &self,
        lists: &ListsState,
        slots: &[u32],
        (sieve_of, is_wanted): (impl Fn(u32) -> Option<&'s Sieve>, impl Fn(u32, Handle) -> bool),
        found: &mut Vec<(u32, u64, Handle)>,
    ) -> Result<Vec<u64>, ReadError> {
        let horizon = self.horizon_of(lists);
        let whole = Vec::from_iter(slots.iter().map(|&slot| (slot, horizon..Time::MAX)));
        let mut lengths = self.count_sealed(lists, &whole, Reader::Past)?;
        let mut check = |sieve: Option<&Sieve>, slot, position, neighbor| {
            if sieve.is_none_or(|it| it.passes(neighbor) && is_wanted(slot, neighbor)) {
                found.push((slot, position, neighbor));
            }
        };

        let pages = slots.iter().zip(&lengths).flat_map(|(&slot, &len)| {
            let starts = (0..len).step_by(PAGE_ENTRIES as usize);
            starts.map(move |start| (slot, start..len.min(start + PAGE_ENTRIES)))
        });
        let (mut pages, mut neighbors) = (pages.peekable(), Vec::new());
        while pages.peek().is_some() {
            let mut entries = 0;
            let mut fits = |(_, it): &(_, Range<u64>)| {
                entries += it.end - it.start;
                entries <= PAGE_ENTRIES
            };
            let ranges = Vec::from_iter(std::iter::from_fn(|| pages.next_if(&mut fits)));
            self.read_stored(&ranges, &mut neighbors, None)?;
            let places = ranges.into_iter().flat_map(|(slot, all)| all.map(move |it| (slot, it)));
            let mut last = None;
            for ((slot, position), neighbor) in places.zip(neighbors.drain(..)) {
                last.take_if(|it: &mut (u32, _)| it.0 != slot);
                let sieve = last.get_or_insert_with(|| (slot, sieve_of(slot))).1;
                check(sieve, slot, position, neighbor);
            }
        }

        for (&slot, len) in slots.iter().zip(&mut lengths) {
            let (list, sieve) = (lists.lists.place(slot).at(self.when.epoch), sieve_of(slot));
            let first = list.count_before(horizon.max(lists.shelves.through(slot)));
            let entry_at = list.stripe.entries.finder();
            for at in first..list.in_stripe {
                check(sieve, slot, *len + at - first, entry_at(list.start + at).neighbor());
            }
            for at in first.max(list.in_stripe)..list.len {
                check(sieve, slot, *len + at - first, list.neighbor(at));
            }
            *len += list.len - first;
        }
        Ok(lengths)
    }

    /// The times and ids of the entries that [`View::sift`] has found.
    pub(crate) fn describe_stored(
        &self,
        found: &[(u32, u64, Handle)],
    ) -> Result<EdgeData, ReadError> {
        let mut edges = EdgeData::default();
        for found in found.chunks(BLOCK) {
            let ranges = Vec::from_iter(found.iter().map(|&(slot, at, _)| (slot, at..at + 1)));
            self.read_stored(&ranges, &mut Vec::new(), Some(&mut edges))?;
            edges.attrs.clear();
        }
        Ok(edges)
    }
}
