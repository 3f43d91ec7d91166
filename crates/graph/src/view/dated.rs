//! Drawing from a relation without times as of a time, which sees only the entries that were [known](crate::time::dates).

use super::View;
use super::picks::{Pick, Picker, Picks};
use super::spans::Span;
use crate::time::dates::{FoundAhead, Known};
use crate::{TableId, Time};

/// A list as of a time.
pub(super) struct DatedList<'a> {
    pub len: u64,
    /// It is `None` if no entry has a date, so that the read sees them all.
    known: Option<Known<'a>>,
}

impl DatedList<'_> {
    /// How many of its first entries have their positions as their numbers.
    pub fn undated(&self) -> u64 {
        self.known.as_ref().map_or(self.len, |it| it.undated)
    }

    /// The position of the entry with this number, and its date or else [`Time::MIN`].
    pub fn entry(&self, number: u64) -> (u64, Time) {
        self.known.as_ref().map_or((number, Time::MIN), |it| it.entry(number))
    }
}

impl View {
    pub(super) fn dated(
        &self,
        table: TableId,
        slot: u32,
        whole: &Span,
        until: Time,
        found: &mut FoundAhead,
    ) -> DatedList<'_> {
        let (times, at) = (self.times(), (self.when.epoch, self.when.clock));
        let known = times.dates[table].as_of((&times.waiting[table], found), slot, at, until);
        DatedList { len: known.as_ref().map_or(whole.len, Known::len), known }
    }
}

/// Passes on the picks from such lists, given the whole lists that they are of.
pub(super) struct DatedPicks<'a, 'p>(pub &'p mut Picks<'a>, pub &'p [Span<'a>]);

impl Picker<DatedList<'_>> for DatedPicks<'_, '_> {
    fn length(list: &DatedList) -> u64 {
        list.len
    }

    fn take(&mut self, block: &[DatedList], picks: &[Pick]) {
        let stored = |it: &Pick| Pick::new(it.list(), block[it.list()].entry(it.entry()).0);
        self.0.take(self.1, &Vec::from_iter(picks.iter().map(stored)));
    }
}
