//! Finding the part of each list that a read may see, for a block of nodes at a time.
//!
//! That is the list as it was at the view's epoch, cut down to the graph's window or to the time between two
//! bounds. Each step runs over the whole block, so that the cache misses of all its nodes overlap.

use std::ops::Range;

use super::View;
use super::ahead::WaitingEntries;
use crate::lists::Lists;
use crate::lists::list::{List, Place};
use crate::lists::sealed::layout::shelf_of;
use crate::lists::sealed::shelf::Shelves;
use crate::lists::search::{Search, take_steps};
use crate::lists::tails::TailRecord;
use crate::lists::trimming::{Run, trim};
use crate::machine::{Subset, prefetch_all};
use crate::nodes::When;
use crate::state::ListsState;
use crate::time::ahead::NewEntries;
use crate::{ReadError, Time};

/// The most nodes in a block.
pub(super) const BLOCK: usize = 256;

/// The part of one node's list that a read may see.
pub(super) struct Span<'a> {
    pub list: List<'a>,
    /// The position in the list at which it begins.
    pub first: u64,
    pub len: u64,
    /// If it reaches past the end of its list, it goes on with the [`WaitingEntries`] from this number.
    pub ahead: u32,
}

impl Span<'_> {
    /// The entry at a position past the end of the list, as its run and its index in that.
    #[inline(always)]
    pub fn waiting<'w>(
        &self,
        position: u64,
        all: Option<&WaitingEntries<'w>>,
    ) -> Option<(&'w NewEntries, usize)> {
        Some(all?.entry(self.ahead + position.checked_sub(self.list.len)? as u32))
    }

    /// When the entry at a position became known.
    pub fn known_at(&self, position: u64, all: Option<&WaitingEntries>) -> Time {
        match self.waiting(position, all) {
            Some((run, at)) => run.edges.known()[at],
            None => self.list.time(position),
        }
    }

    /// Makes it the rest of its list, from a position on.
    #[inline(always)]
    fn begin_at(&mut self, first: u64) {
        (self.first, self.len) = (first, self.list.len - first);
    }
}

/// Finds the spans of one request.
pub(super) struct Spans<'a> {
    view: &'a View,
    lists: &'a Lists,
    shelves: &'a Shelves,
    /// The start of the relation's window.
    pub horizon: Time,
    waiting: Option<&'a WaitingEntries<'a>>,
    /// For each node of the request, the latest time that an entry may have. Empty if there is no bound.
    until: &'a [Time],
    /// How much earlier than that time an entry may be.
    window: Option<i64>,
    /// Where each node's list is.
    places: Vec<Place<'a>>,
    records: Vec<&'a TailRecord>,
    found: Vec<Span<'a>>,
    searches: Vec<Search<'a>>,
    /// Each list's entries in its stripe.
    runs: Vec<Run<'a>>,
}

impl<'a> Spans<'a> {
    /// Fails if the bounds reach below the horizon. A relation without times ignores them.
    pub fn new(
        view: &'a View,
        ListsState { schema, lists, shelves, .. }: &'a ListsState,
        waiting: Option<&'a WaitingEntries<'a>>,
        until: &'a [Time],
        window: Option<i64>,
    ) -> Result<Self, ReadError> {
        let until = if schema.timed.is_some() { until } else { &[] };
        let (places, records, found, searches, runs) = Default::default();
        let horizon = schema.horizon(view.when.epoch, view.when.clock);
        let spans = Self {
            view,
            lists,
            shelves,
            horizon,
            waiting,
            until,
            window,
            places,
            records,
            found,
            searches,
            runs,
        };
        let has_expired =
            horizon > Time::MIN && until.iter().min().is_some_and(|&it| spans.since(it) < horizon);
        if has_expired { Err(ReadError::TimeExpired) } else { Ok(spans) }
    }

    /// The spans of up to [`BLOCK`] slots, which begin at the request's node number `first`.
    pub fn find(&mut self, first: usize, slots: &[u32]) -> &[Span<'a>] {
        self.find_with(slots, self.until.get(first..).unwrap_or_default())
    }

    /// The same for any slots of the request, with their bounds.
    pub fn find_with(&mut self, slots: &[u32], until: &[Time]) -> &[Span<'a>] {
        self.found.clear();
        if slots.is_empty() {
            return &[];
        }
        self.find_lists(slots, until);
        if !until.is_empty() {
            self.cut_to_times(until);
        } else if self.horizon > Time::MIN {
            self.cut_to_window();
        }
        if !self.shelves.is_empty() {
            self.skip_sealed(slots);
        }
        if let Some(waiting) = self.waiting {
            self.add_waiting(waiting, slots, until);
        }
        &self.found
    }

    /// The spans that were found last.
    #[inline(always)]
    pub fn found(&self) -> &[Span<'a>] {
        &self.found
    }

    #[inline(never)]
    fn find_lists(&mut self, slots: &[u32], until: &[Time]) {
        let (lists, When { epoch, clock, .. }) = (self.lists, self.view.when);
        let Self { places, records, found, .. } = self;
        lists.prefetch_places(slots.iter().copied());
        places.clear();
        places.extend(slots.iter().map(|&it| lists.place(it)));
        prefetch_all(&*places, |place, fetch| place.prefetch(fetch));

        records.clear();
        // Nothing is appended at a time before the clock, so the list may seem shorter to a read that ends there.
        let until = |at| until.get(at).copied().filter(|&it| it < clock).unwrap_or(Time::MAX);
        records.extend(places.iter().enumerate().map(|(at, place)| place.record_until(until(at))));
        prefetch_all(&*records, |&record, fetch| fetch.add(Some(record)));

        // Most lists have not grown since the epoch. The others are set aside, and searched together.
        let (mut grown, mut long) = <(Subset<BLOCK>, Subset<BLOCK>)>::default();
        found.extend(places.iter().zip(&*records).enumerate().map(|(at, (place, record))| {
            let list = place.newest_with(record);
            grown.add_if(list.may_have_grown(epoch), at);
            long.add_if(list.tail.has_spine(), at);
            Span { list, first: 0, len: list.len, ahead: 0 }
        }));
        // A long tail finds its later blocks through a table, its *spine*. Nearly every search or
        // sample of such a tail reads that.
        prefetch_all(long.iter(), |at, fetch| fetch.add(found[at].list.tail.spine_word()));
        prefetch_all(grown.iter(), |at, fetch| places[at].prefetch_growth_index(epoch, fetch));
        prefetch_all(grown.iter(), |at, fetch| places[at].prefetch_growth(epoch, fetch));
        for at in grown.iter() {
            let list = places[at].at(epoch);
            (found[at].list, found[at].len) = (list, list.len);
        }
    }

    /// Cuts each span down to the graph's window. Most lists remember where that begins.
    #[inline(never)]
    fn cut_to_window(&mut self) {
        let (horizon, clock) = (self.horizon, self.view.when.clock);
        let Self { places, found, searches, .. } = self;
        let mut unknown = Subset::<BLOCK>::default();
        for (at, (span, place)) in found.iter_mut().zip(&*places).enumerate() {
            let (expired, is_certain) = place.cut().map_or((0, false), |cut| cut.expired(horizon));
            unknown.add_if(!is_certain, at);
            span.begin_at(expired.min(span.list.len));
        }

        // A remembered start of the window that is out of date is seldom more than an entry or two
        // behind, so the search begins there.
        let doubtful = || unknown.iter().map(|at| &found[at]);
        prefetch_all(doubtful(), |span, fetch| span.list.prefetch_first(span.first, fetch));
        searches.clear();
        searches.extend(doubtful().map(|span| span.list.search(span.first, horizon)));
        take_steps(searches);
        for (at, search) in unknown.iter().zip(&*searches) {
            let span = &mut found[at];
            span.begin_at(span.list.finish(search));
            places[at].cut().inspect(|&cut| span.list.note_expired(cut, span.first, clock));
        }
    }

    /// Cuts each span down to the entries within its bounds on time.
    #[inline(never)]
    fn cut_to_times(&mut self, until: &[Time]) {
        // No entry has the time `Time::MAX`, so it does no harm that adding one saturates.
        let window = self.window;
        let times = |at: usize| [since(until[at], window), until[at].saturating_add(1)];
        let Self { found, searches, runs, .. } = self;
        runs.clear();
        runs.extend(found.iter().enumerate().map(|(at, Span { list, .. })| {
            let Range { start, end } = list.positions();
            Run { array: &list.stripe.entries.array, start, end, times: times(at) }
        }));
        trim(runs, searches);
        let mut in_tails = Subset::<BLOCK>::default();
        for (at, (Span { list, first, len, .. }, run)) in found.iter_mut().zip(&*runs).enumerate() {
            (*first, *len) = (run.start - list.start, run.len());
            in_tails.add_if((*first + *len == list.in_stripe) & (list.len > list.in_stripe), at);
        }
        prefetch_all(in_tails.iter(), |at, fetch| fetch.add(found[at].list.tail.entry_word(0)));
        for at in in_tails.iter() {
            let (Span { list, first, len, .. }, [since, before]) = (&mut found[at], times(at));
            let end = list.count_in_tail_too(list.in_stripe, before);
            *first = list.count_in_tail_too(*first, since).min(end);
            *len = end - *first;
        }
    }

    /// Makes each span begin after the copies that its stripe still has of sealed entries.
    #[inline(never)]
    fn skip_sealed(&mut self, slots: &[u32]) {
        let mut doubtful = Subset::<BLOCK>::default();
        self.searches.clear();
        for (at, (span, &slot)) in self.found.iter().zip(slots).enumerate() {
            if let Some(shelf) = self.shelves.get(shelf_of(slot))
                && shelf.layout.has_copies_in(span.list.stripe.layout.files)
            {
                doubtful.add_if(true, at);
                self.searches.push(span.list.search_all(shelf.layout.through));
            }
        }
        take_steps(&mut self.searches);
        for (at, search) in doubtful.iter().zip(&self.searches) {
            let span = &mut self.found[at];
            let skipped = span.list.finish(search).saturating_sub(span.first).min(span.len);
            (span.first, span.len) = (span.first + skipped, span.len - skipped);
        }
    }

    /// Lengthens each span by its node's entries that are ahead of the clock.
    #[inline(never)]
    fn add_waiting(&mut self, waiting: &WaitingEntries, slots: &[u32], until: &[Time]) {
        let mut found = std::mem::take(&mut self.found);
        let times =
            |at| until.get(at).map_or(Time::MIN..=Time::MAX, |&it: &Time| self.since(it)..=it);
        waiting.find(slots, times, |at, entries| {
            (found[at].ahead, found[at].len) =
                (entries.start, found[at].len + entries.len() as u64);
        });
        self.found = found;
    }

    /// The earliest time that an entry may have, given the latest.
    #[inline(always)]
    pub fn since(&self, until: Time) -> Time {
        since(until, self.window)
    }
}

#[inline(always)]
fn since(until: Time, window: Option<i64>) -> Time {
    window.map_or(Time::MIN, |window| until.saturating_sub(window))
}
