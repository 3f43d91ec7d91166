//! Finds the lists of a relation that has [sealed](crate::lists::sealed) entries, or of any for a read of the past.
//!
//! Each list then has two parts. [`Runs`] finds the one that times alone decide, and [`Spans`] the rest, which it looks at
//! only if the read's times reach that far.

use super::View;
use super::ahead::WaitingEntries;
use super::runs::Runs;
use super::spans::{BLOCK, Spans};
use crate::lists::sealed::segment::Reader;
use crate::machine::Subset;
use crate::state::ListsState;
use crate::{Damage, ReadError, Time};

/// A read is of the newest graph unless it is as of a time that lies this share of the sealed history back.
const NEWEST_SHARE: u64 = 128;

/// What a read may see of one list.
pub(super) struct Whole {
    pub len: u64,
    /// The index of its span, if it has one.
    pub span: usize,
}

/// Finds the lists of one request.
pub(super) struct Wholes<'a> {
    pub lists: &'a ListsState,
    pub waiting: Option<&'a WaitingEntries<'a>>,
    until: &'a [Time],
    pub runs: Runs<'a>,
    pub spans: Spans<'a>,
    /// The slots that need a span, and their bounds.
    unsealed: (Vec<u32>, Vec<Time>),
    pub found: Vec<Whole>,
}

impl<'a> Wholes<'a> {
    /// The arguments are those of [`Spans::new`].
    pub fn new(
        view: &'a View,
        lists: &'a ListsState,
        waiting: Option<&'a WaitingEntries<'a>>,
        until: &'a [Time],
        window: Option<i64>,
    ) -> Result<Self, ReadError> {
        let (spans, clock) = (Spans::new(view, lists, waiting, until, window)?, view.when.clock);
        let lately =
            clock.saturating_sub_unsigned(clock.abs_diff(lists.shelves.earliest) / NEWEST_SHARE);
        let reader =
            if until.iter().all(|&it| it >= lately) { Reader::Newest } else { Reader::Past };
        let newest_horizon = until.is_empty().then(|| view.state.horizon_of(lists));
        let stripes = Some(&*lists.lists).filter(|_| !until.is_empty());
        let runs = Runs::new((&lists.shelves, stripes), &view.when, reader, newest_horizon);
        let (unsealed, found) = Default::default();
        Ok(Self { lists, waiting, until, runs, spans, unsealed, found })
    }

    /// The same, for a reader that goes through whole lists as an export does. It has no claim on memory.
    pub fn for_listing(mut self) -> Self {
        self.runs.reader = Reader::Past;
        self
    }

    /// Finds the lists of up to [`BLOCK`] slots, which begin at the request's node number `first`.
    pub fn find(&mut self, first: usize, slots: &[u32]) -> Result<(), Damage> {
        let Self { runs, spans, found, unsealed: (unsealed, bounds), .. } = self;
        let until = self.until.get(first..).unwrap_or_default();
        match until.get(..slots.len()) {
            Some(until) => runs.find(slots, |at| (spans.since(until[at]), until[at]))?,
            None => runs.find(slots, |_| (spans.horizon, Time::MAX))?,
        }

        found.clear();
        found.extend(runs.found.iter().map(|it| Whole { len: it.len, span: usize::MAX }));
        let waits_after = self.waiting.map_or(Time::MAX, |it| it.clock);
        let further = Subset::<BLOCK>::below(slots.len(), |at| {
            !runs.is_all[at] | (until.get(at).copied().unwrap_or(Time::MAX) > waits_after)
        });
        unsealed.clear();
        unsealed.extend(further.iter().map(|at| slots[at]));
        bounds.clear();
        bounds.extend(further.iter().filter_map(|at| until.get(at)));
        for (number, (at, span)) in
            further.iter().zip(spans.find_with(unsealed, bounds)).enumerate()
        {
            found[at] = Whole { len: found[at].len + span.len, span: number };
        }
        Ok(())
    }
}
