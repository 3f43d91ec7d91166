//! Finds the lists of a request, whatever kind of relation they are of, and divides them into [`Pieces`].

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::HashMap;
use foldhash::quality::FixedState;

use super::pieces::{Pieces, Source};
use crate::lists::list::List;
use crate::lists::sealed::layout::shelf_of;
use crate::lists::stripe::Stripe;
use crate::lists::weights::{Units, units};
use crate::removed::holes::Holes;
use crate::removed::weighed::HoleWeights;
use crate::state::ListsState;
use crate::time::dates::FoundAhead;
use crate::view::View;
use crate::view::ahead::{FIRST_LONG, WaitingEntries};
use crate::view::dated::DatedList;
use crate::view::gaps::Gaps;
use crate::view::spans::Span;
use crate::view::wholes::Wholes;
use crate::{ReadError, Time};

/// The lists of one request.
pub(super) struct Lists<'a> {
    view: &'a View,
    until: &'a [Time],
    /// Without sealed entries, only its spans are used.
    pub wholes: Wholes<'a>,
    /// The lists as of their times, if the relation has none but the graph has.
    pub dated: Option<Vec<DatedList<'a>>>,
    found: FoundAhead,
    pub pieces: Pieces<'a>,
    /// For each slot that has been met, where its running sums in order of date are among the pieces' lasting ones.
    dated_sums: HashMap<u32, usize>,
}

impl<'a> Lists<'a> {
    /// The arguments are those of [`Wholes::new`]. The relation must have weights. A list is `small` up to so many entries.
    pub fn new(
        view: &'a View,
        lists: &'a ListsState,
        waiting: Option<&'a WaitingEntries<'a>>,
        (until, window): (&'a [Time], Option<i64>),
        small: u64,
    ) -> Result<Self, ReadError> {
        let wholes = Wholes::new(view, lists, waiting, until, window)?;
        let is_dated = !until.is_empty() && view.times().dates.get(lists.table()).is_some();
        let (pieces, (found, dated_sums)) =
            (Pieces::new(lists, wholes.runs.reader, small), Default::default());
        Ok(Self { view, until, wholes, dated: is_dated.then(Vec::new), found, pieces, dated_sums })
    }

    pub fn are_sealed(&self) -> bool {
        !self.wholes.lists.shelves.is_empty()
    }

    /// Finds the lists of a block of slots, which begin at the request's node number `first`.
    #[inline(never)]
    pub fn find(&mut self, first: usize, slots: &[u32]) -> Result<(), ReadError> {
        let (are_sealed, table) = (self.are_sealed(), self.wholes.lists.table());
        let Self { view, until, wholes, dated, found, pieces, dated_sums } = self;
        pieces.clear();
        if are_sealed {
            wholes.find(first, slots)?;
            for (at, whole) in wholes.found.iter().enumerate() {
                for (segment, run) in wholes.runs.ranges(at) {
                    match segment {
                        Some(segment) => pieces.add_run(segment, run),
                        None => add_in_stripe(pieces, wholes.runs.stripe(at), run),
                    }
                }
                wholes.spans.found().get(whole.span).inspect(|span| add_span(pieces, span, wholes));
                pieces.end_list();
            }
        } else if let Some(dated) = dated {
            dated.clear();
            for (at, (span, &slot)) in wholes.spans.find(first, slots).iter().zip(slots).enumerate()
            {
                let list = view.dated(table, slot, span, until[first + at], found);
                let undated = list.undated();
                add_stored(pieces, &span.list, 0..undated);
                if list.len > undated {
                    let sums = *dated_sums.entry(slot).or_insert_with(|| {
                        let (all, offset) =
                            (view.dated(table, slot, span, Time::MAX, found), pieces.offset);
                        let weight = |at| weight_at(&span.list, all.entry(at).0, offset);
                        pieces.add_lasting((undated..all.len).map(weight))
                    });
                    pieces.add(Source::Lasting, sums as u64..sums as u64 + list.len - undated);
                }
                pieces.end_list();
                dated.push(list);
            }
        } else {
            wholes.spans.find(first, slots);
            for span in wholes.spans.found() {
                add_span(pieces, span, wholes);
                pieces.end_list();
            }
        }
        Ok(pieces.weigh()?)
    }

    /// Stands for the files that have a slot's list.
    pub fn files_of(&self, slot: u32) -> u64 {
        let ListsState { lists, shelves, .. } = self.wholes.lists;
        let shelf = shelves.get(shelf_of(slot)).map(|it| &it.layout);
        // A purge replaces one segment, and leaves the rest of its shelf.
        let segment = shelf
            .iter()
            .flat_map(|it| &it.segments)
            .map(|it| it.files)
            .max_by_key(|it| (it.epoch, it.serial));
        let names =
            [Some(lists.find(slot).0.stripe.layout.files), shelf.map(|it| it.files), segment];
        FixedState::default().hash_one(names.map(|it| it.map(|it| (it.epoch, it.serial))))
    }

    /// Reads the weights of the `holes` that a slot's list has in the window, some of which hide their entries.
    pub fn hole_weights(&self, slot: u32, holes: &Holes) -> Result<HoleWeights, ReadError> {
        let (view, lists) = (self.view, self.wholes.lists);
        // A relation without times has other holes as of a time.
        let is_as_of = lists.schema.relation().is_untimed && !self.until.is_empty();
        let until = if is_as_of { &[Time::MAX][..] } else { &[] };
        let mut whole = Lists::new(view, lists, None, (until, None), 0)?;
        let mut gaps = Gaps::new(view, lists, until, None).expect("it has holes");
        whole.find(0, &[slot])?;
        gaps.find(0, &[slot])?;
        let gap = gaps.of(0).0.expect("some hide their entries");
        // The holes after the last of this epoch may be of later entries, or count their positions from another start.
        let last = gap.holes.clone().rfind(|&at| gap.hidden.hides(at)).unwrap_or(gap.holes.start);
        (gap.holes.start..=last)
            .for_each(|at| whole.pieces.seek_entry(0, holes.position(at) - gap.first));
        whole.pieces.settle()?;
        let known = whole.pieces.found.iter().map(|it| (it.start, it.weight));
        let used = &view.times().removed[lists.table()].weighed_bytes;
        Ok(HoleWeights::new((holes.len(), gap.holes.start), known, self.files_of(slot), used))
    }
}

#[inline(always)]
fn add_span<'a>(pieces: &mut Pieces<'a>, span: &Span<'a>, wholes: &Wholes) {
    let (first, end, stored) = (span.first, span.first + span.len, span.list.len);
    add_stored(pieces, &span.list, first..end);
    let Some(waiting) = wholes.waiting.filter(|_| end > stored.max(first)) else { return };
    let [start, end] = [stored.max(first), end].map(|it| span.ahead + (it - stored) as u32);
    let schema = &wholes.lists.schema;
    let weight = |number| {
        let ((run, at), weight) = (waiting.entry(number), schema.relation().weight.as_ref());
        weight.map_or(0, |it| units(it.of(&run.edges.attrs[at * schema.attr_bytes()..])))
    };
    if start < FIRST_LONG {
        return pieces.add_weights((start..end).map(weight));
    }
    // The entries of long lists keep their numbers for the whole request, so all subgraphs share their sums.
    pieces.extend_lasting((end - FIRST_LONG) as usize, |at| weight(FIRST_LONG + at as u32));
    pieces.add(Source::Lasting, (start - FIRST_LONG).into()..(end - FIRST_LONG).into());
}

/// Adds those of some positions that are in a list's stripe or tail.
#[inline(always)]
fn add_stored<'a>(pieces: &mut Pieces<'a>, list: &List<'a>, Range { start, end }: Range<u64>) {
    let within = |from: u64, to: u64| [start, end].map(|it| it.max(from).min(to) - from);
    let [start, end] = within(0, list.in_stripe);
    add_in_stripe(pieces, list.stripe, list.start + start..list.start + end);
    let [start, end] = within(list.in_stripe, list.len);
    pieces.add(Source::Tail(list.tail), start..end);
}

#[inline(always)]
fn add_in_stripe<'a>(pieces: &mut Pieces<'a>, stripe: &'a Stripe, positions: Range<u64>) {
    let (column, sums) = stripe.entries.weights(pieces.offset);
    pieces.add(Source::Memory(column, sums), positions);
}

fn weight_at(list: &List, position: u64, offset: usize) -> Units {
    match position.checked_sub(list.in_stripe) {
        None => list.stripe.entries.weights(offset).0.get(list.start + position),
        Some(at) => list.tail.sum_before(at + 1) - list.tail.sum_before(at),
    }
}
