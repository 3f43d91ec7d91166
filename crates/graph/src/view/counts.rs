//! Counts the entries of lists between two times, whether or not they have been [removed](crate::removed).
//!
//! A relation without times goes by the [dates](crate::time::dates) of its entries.

use std::ops::Range;

use super::View;
use super::ahead::WaitingEntries;
use super::runs::Runs;
use super::spans::BLOCK;
use crate::lists::sealed::segment::Reader;
use crate::lists::search::take_steps;
use crate::state::ListsState;
use crate::time::dates::{FoundAhead, Known};
use crate::{Damage, Time};

impl View {
    /// The start of a relation's window.
    pub(crate) fn horizon_of(&self, lists: &ListsState) -> Time {
        lists.schema.horizon(self.when.epoch, self.when.clock)
    }

    /// How many entries each slot's list has within some times, which must not begin before the window.
    pub(crate) fn count_known(
        &self,
        lists: &ListsState,
        wanted: &[(u32, Range<Time>)],
    ) -> Result<Vec<u64>, Damage> {
        if lists.schema.timed.is_none() {
            let found = &mut FoundAhead::default();
            let mut before = |slot, time: Time| match time.checked_sub(1) {
                None => 0,
                Some(until) => (self.known_by(lists, slot, until, found).map(|it| it.len()))
                    .unwrap_or_else(|| lists.lists.place(slot).at(self.when.epoch).len),
            };
            let count =
                |(slot, it): &(_, Range<_>)| before(*slot, it.end) - before(*slot, it.start);
            return Ok(wanted.iter().map(count).collect());
        }
        let mut counts = vec![0; wanted.len()];
        let ahead = self.times().ahead.get(lists.table());
        let ahead = ahead.filter(|_| wanted.iter().any(|it| self.is_ahead(&it.1)));
        let waiting = ahead.and_then(|it| WaitingEntries::new(it, &self.when));
        let mut runs = Runs::new((&lists.shelves, None), &self.when, Reader::Past, None);
        let (mut slots, mut unsealed, mut searches) = (Vec::new(), Vec::new(), Vec::new());
        for (wanted, counts) in wanted.chunks(BLOCK).zip(counts.chunks_mut(BLOCK)) {
            slots.clear();
            slots.extend(wanted.iter().map(|it| it.0));
            let times = |at: usize| (wanted[at].1.start, wanted[at].1.end.saturating_sub(1));
            if !lists.shelves.is_empty() {
                runs.find(&slots, times)?;
                counts.iter_mut().zip(&runs.found).for_each(|(count, it)| *count = it.len);
            }
            if let Some(waiting) = &waiting {
                let times = |at| times(at).0..=times(at).1;
                waiting.find(&slots, times, |at, entries| counts[at] += entries.len() as u64);
            }
            searches.clear();
            for (at, (slot, times)) in wanted.iter().enumerate() {
                let since = times.start.max(lists.shelves.through(*slot));
                if since < times.end {
                    let list = lists.lists.place(*slot).at(self.when.epoch);
                    searches.extend([since, times.end].map(|time| list.search_all(time)));
                    unsealed.push((list, at));
                }
            }
            take_steps(&mut searches);
            for ((list, at), [start, end]) in unsealed.drain(..).zip(searches.as_chunks().0) {
                counts[at] += list.finish(end) - list.finish(start);
            }
            wanted.iter().zip(counts).filter(|it| it.0.1.is_empty()).for_each(|it| *it.1 = 0);
        }
        Ok(counts)
    }

    fn is_ahead(&self, times: &Range<Time>) -> bool {
        times.end.saturating_sub(1) > self.when.clock
    }

    /// The list of a relation without times as of a time, unless none of its entries has a date.
    pub(crate) fn known_by(
        &self,
        lists: &ListsState,
        slot: u32,
        until: Time,
        found: &mut FoundAhead,
    ) -> Option<Known<'_>> {
        let (times, at) = (self.times(), (self.when.epoch, self.when.clock));
        times.dates[lists.table()].as_of((&times.waiting[lists.table()], found), slot, at, until)
    }
}
