//! Makes a draw pass over the hidden entries of lists that have [holes](crate::lists::holes).
//!
//! The draw is made as if those entries were not there, and its picks are then moved to their stored positions. As in
//! [`spans`](super::spans), each step runs over a whole block, so that its cache misses overlap.

use std::ops::Range;

use super::View;
use super::picks::Picker;
use crate::lists::holes::Holes;
use crate::lists::holes::hidden::Hidden;
use crate::machine::prefetch_all;
use crate::state::ListsState;
use crate::{Damage, NodeId, Time};

/// The holes within the range of one list that a read may see.
pub(super) struct Gap<'a> {
    /// The index of the list in its block.
    pub list: usize,
    pub hidden: Hidden<'a>,
    pub holes: Range<usize>,
    /// How many entries are hidden before the range, and within it.
    pub before: u64,
    pub within: u64,
    /// The position at which the range begins, as the holes count.
    pub first: u64,
}

/// Finds the gaps of one request.
pub(super) struct Gaps<'a> {
    view: &'a View,
    lists: &'a ListsState,
    until: &'a [Time],
    window: Option<i64>,
    with_holes: Vec<(usize, &'a Holes)>,
    /// In the block's order, for the lists that hide anything.
    pub found: Vec<Gap<'a>>,
}

impl<'a> Gaps<'a> {
    /// The arguments are those of [`Spans::new`](super::spans::Spans::new). It is `None` if no list has a hole.
    pub fn new(
        view: &'a View,
        lists: &'a ListsState,
        until: &'a [Time],
        window: Option<i64>,
    ) -> Option<Self> {
        let until = if lists.schema.timed.is_some() { until } else { &[] };
        let (with_holes, found) = Default::default();
        lists.lists.has_holes.then_some(Self { view, lists, until, window, with_holes, found })
    }

    /// Finds the gaps of a block of slots, which begin at the request's node number `first`.
    #[inline(never)]
    pub fn find(&mut self, first: usize, slots: &[u32]) -> Result<(), Damage> {
        let Self { view, lists, until, window, ref mut with_holes, ref mut found } = *self;
        with_holes.clear();
        let holes_of = |(at, &slot)| Some((at, lists.lists.holes(slot)?));
        with_holes.extend(slots.iter().enumerate().filter_map(holes_of));
        prefetch_all(&*with_holes, |it, fetch| fetch.add(Some(it.1)));
        prefetch_all(&*with_holes, |it, fetch| {
            it.1.first_words().into_iter().for_each(|word| fetch.add(Some(word)));
        });

        let horizon = view.horizon_of(lists);
        let times = |list: usize| match until.get(first + list) {
            Some(&until) => (window.map_or(Time::MIN, |it| until.saturating_sub(it)), until),
            None => (horizon, Time::MAX),
        };
        found.clear();
        found.extend(with_holes.iter().filter_map(|&(list, all)| {
            let (since, until) = times(list);
            let holes = all.count_before(since)..all.count_before(until.saturating_add(1));
            let hidden = (!holes.is_empty()).then(|| Hidden::new(all, view.when.epoch, until))?;
            let before = hidden.before(holes.start);
            let within = hidden.before(holes.end) - before;
            (within > 0).then_some(Gap { list, hidden, holes, before, within, first: 0 })
        }));

        if found.iter().any(|it| times(it.list).0 > Time::MIN) {
            let anchor = |gap: &Gap| gap.hidden.holes.get(gap.holes.start);
            let leads =
                found.iter().map(|it| (slots[it.list], times(it.list).0..anchor(it).known_at));
            let leads = view.count_stored(lists, &Vec::from_iter(leads))?;
            for (gap, lead) in found.iter_mut().zip(leads) {
                gap.first = gap.hidden.holes.position(gap.holes.start) - anchor(gap).ties - lead;
            }
        }
        Ok(())
    }

    /// How many entries are hidden in each list of the block, without end.
    pub fn hidden(&self) -> impl Iterator<Item = u64> {
        let mut gaps = self.found.iter().peekable();
        (0..).map(move |at| gaps.next_if(|it| it.list == at).map_or(0, |it| it.within))
    }

    /// Appends the time from which each of some stored entries is hidden, or [`Time::MAX`]. They are so many of each
    /// list of the block, from the position `from` on.
    pub fn list(&self, from: u64, counts: &[u32], removed_at: &mut Vec<Time>) {
        let mut gaps = self.found.iter().peekable();
        for (list, &count) in counts.iter().enumerate() {
            let start = removed_at.len();
            removed_at.resize(start + count as usize, Time::MAX);
            let Some(gap) = gaps.next_if(|it| it.list == list) else { continue };
            let (holes, from) = (gap.hidden.holes, gap.first.saturating_add(from));
            for at in holes.count_below(from)..gap.holes.end {
                let entry = (holes.position(at) - from) as usize;
                let Some(time) = removed_at.get_mut(start + entry) else { break };
                *time = holes.get(at).hides_from(self.view.when.epoch).unwrap_or(Time::MAX);
            }
        }
    }
}

/// Takes picks among the entries that are not hidden, and passes them on with their stored positions.
pub(super) struct Skipping<'p, L, P> {
    pub block: &'p [L],
    pub picks: &'p mut P,
    /// Those of the lists that are yet to be picked from.
    pub gaps: &'p [Gap<'p>],
    pub entries: Vec<u64>,
}

impl<L, P: Picker<L>> Picker<(NodeId, u64)> for Skipping<'_, L, P> {
    #[inline(always)]
    fn describe(list: &(NodeId, u64)) -> (NodeId, u64) {
        *list
    }

    #[inline(always)]
    fn pick(
        &mut self,
        _: &[(NodeId, u64)],
        at: usize,
        places: Range<usize>,
        entry: impl Fn(usize) -> u64,
    ) {
        let Some((gap, rest)) = self.gaps.split_first().filter(|it| it.0.list == at) else {
            return self.picks.pick(self.block, at, places, entry);
        };
        self.gaps = rest;
        self.entries.clear();
        self.entries.extend((0..places.len()).map(|pick| gap.first - gap.before + entry(pick)));
        gap.hidden.locate(&mut self.entries);
        self.picks.pick(self.block, at, places, |pick| self.entries[pick] - gap.first);
    }
}
