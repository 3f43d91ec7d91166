//! Finding the entries that times alone decide on, for a block of nodes at a time.
//!
//! An epoch has every entry that is earlier than its clock. So a read of the past needs to know nothing of epochs, tails or
//! what waits. Its part of a list is a *run* in each of some consecutive segments, and one in the stripe, and only the first and
//! the last of those may need [trimming](crate::lists::trimming). A read whose times reach further gets only its sealed entries
//! here. As in [`spans`](super::spans), each step runs over the whole block, so that its cache misses overlap.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::cuttings::Cuttings;
use super::picks::Pick;
use super::spans::BLOCK;
use crate::lists::Lists;
use crate::lists::array::{EntryArray, NO_ENTRIES};
use crate::lists::cuts::Cut;
use crate::lists::sealed::layout::shelf_of;
use crate::lists::sealed::segment::{Reader, Segment};
use crate::lists::sealed::shelf::{Shelves, Start};
use crate::lists::search::Search;
use crate::lists::starts::Bounds;
use crate::lists::stripe::Stripe;
use crate::lists::trimming::{Run, trim};
use crate::machine::{Subset, fetch_each, prefetch_all};
use crate::nodes::When;
use crate::{Damage, Time};

/// The entries of one list that a read may see here.
#[derive(Clone, Copy)]
pub(super) struct Reach {
    /// Its first piece, and how many it has.
    first: u32,
    pieces: u32,
    pub len: u64,
}

/// What a [`Reach`] has of one run.
#[derive(Clone, Copy)]
pub(super) struct Piece<'a> {
    array: &'a EntryArray,
    /// It is `None` in a stripe.
    pub segment: Option<&'a Segment>,
    /// The number of its first entry among those of the reach, and how much greater each entry's position is than its number.
    number: u64,
    shift: u64,
}

impl<'a> Piece<'a> {
    const NONE: Self = Self { array: &NO_ENTRIES, segment: None, number: 0, shift: 0 };

    /// The array and the position of one of its picks.
    #[inline(always)]
    pub fn locate(&self, pick: Pick) -> (&'a EntryArray, u64) {
        (self.array, self.shift.wrapping_add(pick.entry()))
    }
}

/// The segments that may have some of one list's entries for a read.
struct Shelved<'a> {
    segments: &'a [Segment],
    /// Where its run in each of those begins and ends.
    starts: &'a [Start],
    ends: &'a [Start],
    /// The read's earliest time, and the time before which it ends.
    times: [Time; 2],
    /// Whether it goes on with the entries of that last time, as far as they are not tied to a later epoch.
    has_ties: bool,
    /// The list's index in the block.
    list: u16,
    /// Which of the runs to be trimmed are its first and its last.
    outer: [u16; 2],
    /// What remembers where the window begins in its first run.
    cut: Option<Cut<'a>>,
}

#[inline(always)]
fn number(start: &Start) -> u64 {
    u32::from_le_bytes(*start).into()
}

impl<'a> Shelved<'a> {
    /// Its whole run in one of its segments.
    #[inline(always)]
    fn run(&self, at: usize) -> Run<'a> {
        let (start, end) = (number(&self.starts[at]), number(&self.ends[at]));
        Run { array: &self.segments[at].array, start, end, times: self.times }
    }
}

pub(super) struct Runs<'a> {
    shelves: &'a Shelves,
    /// Without these it finds only sealed entries.
    stripes: Option<&'a Lists>,
    when: &'a When,
    pub reader: Reader,
    /// The start of the window at the newest epoch, if the read begins at that of its own.
    newest_horizon: Option<Time>,
    pub found: Vec<Reach>,
    /// For each list, whether its reach has all the stored entries that the read may see.
    pub is_all: [bool; BLOCK],
    /// Whether any reach has a run on disk.
    pub reach_disk: bool,
    /// The first stands for all that no reach has.
    pieces: Vec<Piece<'a>>,
    /// How often the most pieces that any reach has must be halved to leave one.
    pub halvings: u32,
    slots: Vec<u32>,
    /// Each list that may have a run in its stripe, with where that is.
    links: Vec<(usize, Bounds<'a>)>,
    shelved: Vec<Shelved<'a>>,
    /// The runs to be trimmed: an empty one, those of the `links`, and then the outer ones in segments.
    runs: Vec<Run<'a>>,
    searches: Vec<Search<'a>>,
}

impl<'a> Runs<'a> {
    pub fn new(
        (shelves, stripes): (&'a Shelves, Option<&'a Lists>),
        when: &'a When,
        reader: Reader,
        newest_horizon: Option<Time>,
    ) -> Self {
        let (found, pieces, slots, links, shelved, runs, searches) = Default::default();
        Self {
            shelves,
            stripes,
            when,
            reader,
            newest_horizon,
            found,
            is_all: [false; BLOCK],
            reach_disk: false,
            pieces,
            halvings: 0,
            slots,
            links,
            shelved,
            runs,
            searches,
        }
    }

    /// Finds the reaches of up to [`BLOCK`] slots. `times` gives the earliest and the latest time for each.
    pub fn find(
        &mut self,
        slots: &[u32],
        times: impl Fn(usize) -> (Time, Time),
    ) -> Result<(), Damage> {
        assert!(slots.len() <= BLOCK);
        slots.clone_into(&mut self.slots);
        let (mut throughs, mut sealed) = ([Time::MIN; BLOCK], Subset::default());
        if !self.shelves.is_empty() {
            sealed = Subset::below(slots.len(), |at| {
                throughs[at] = self.shelves.through(slots[at]);
                times(at).0 < throughs[at]
            });
        }
        let unsealed = Subset::below(slots.len(), |at| {
            self.is_all[at] = times(at).1 < throughs[at];
            !self.is_all[at]
        });
        self.find_links(&unsealed, |at| (times(at).0.max(throughs[at]), times(at).1));
        self.find_segments(&sealed, times);
        self.gather();
        trim(&mut self.runs[1..], &mut self.searches);
        self.trim_by_pages()?;
        self.add_up();
        Ok(())
    }

    /// The piece that has a pick. If that lies beyond its reach, the piece has no segment and reads as zeros.
    #[inline(always)]
    pub fn piece(&self, pick: Pick) -> &Piece<'a> {
        self.piece_among(pick, self.halvings)
    }

    /// The same, for a caller that knows how often the pieces must be halved.
    #[inline(always)]
    pub fn piece_among(&self, pick: Pick, halvings: u32) -> &Piece<'a> {
        let (Reach { first, pieces, len }, entry) = (self.found[pick.list()], pick.entry());
        let (mut at, mut left) = (first as usize, pieces as usize);
        // Every pick of the block takes the same number of steps, which the processor can predict.
        for _ in 0..halvings {
            let later = at + left / 2;
            at = select_unpredictable(self.pieces[later].number <= entry, later, at);
            left -= left / 2;
        }
        &self.pieces[select_unpredictable(entry < len, at, 0)]
    }

    /// The stripe that has a pick and its position there, if it is in such a run.
    #[inline(always)]
    pub fn in_stripe(&self, pick: Pick) -> Option<(&'a Stripe, u64)> {
        let piece = self.piece(pick);
        let is_there = piece.segment.is_none() && piece.array.is_in_memory();
        is_there.then(|| (self.stripe(pick.list()), piece.locate(pick).1))
    }

    /// The stripe of a list that has a run in one.
    #[inline(always)]
    pub fn stripe(&self, list: usize) -> &'a Stripe {
        &self.stripes.expect("it looks in stripes").find(self.slots[list]).0.stripe
    }

    /// The runs of a reach: each one's segment, unless it is in the stripe, and its positions. None is empty.
    #[inline(always)]
    pub fn ranges(&self, at: usize) -> impl Iterator<Item = (Option<&'a Segment>, Range<u64>)> {
        let Reach { first, pieces, len } = self.found[at];
        let own = &self.pieces[first as usize..][..if len > 0 { pieces as usize } else { 0 }];
        let ends = own.iter().skip(1).map(|it| it.number).chain([len]);
        own.iter().zip(ends).map(|(it, end)| {
            (it.segment, it.shift.wrapping_add(it.number)..it.shift.wrapping_add(end))
        })
    }

    /// Finds where `some` lists are in their stripes, if their times end before their tails may begin.
    #[inline(never)]
    fn find_links(&mut self, some: &Subset<BLOCK>, times: impl Fn(usize) -> (Time, Time)) {
        let (clock, Self { stripes, slots, links, runs, is_all, .. }) = (self.when.clock, self);
        let most = stripes.map_or(0, |_| some.members().len());
        links.resize(most, (0, Bounds::none()));
        runs.resize(1 + most, Run::NONE);
        let Some(lists) = stripes else { return };
        lists.prefetch_places(some.iter().map(|at| slots[at]));
        let mut unsettled = false;
        for ((link, run), at) in links.iter_mut().zip(&mut runs[1..]).zip(some.iter()) {
            let ((live, node), (since, until)) = (lists.find(slots[at]), times(at));
            let Stripe { starts, entries, .. } = &*live.stripe;
            *link = (at, starts.bounds(starts.rank(node)).unwrap_or(Bounds::none()));
            (run.array, run.times) = (&entries.array, [since, until.wrapping_add(1)]);
            let is_settled = until < clock.min(live.tails.earliest());
            (is_all[at % BLOCK], unsettled) = (is_settled, unsettled | !is_settled);
        }
        if unsettled {
            links.iter_mut().filter(|it| !is_all[it.0]).for_each(|it| it.1 = Bounds::none());
        }
    }

    #[inline(never)]
    fn find_segments(&mut self, some: &Subset<BLOCK>, times: impl Fn(usize) -> (Time, Time)) {
        let When { epoch, clock, .. } = *self.when;
        self.shelved.clear();
        for at in some.iter() {
            let (slot, (since, until)) = (self.slots[at], times(at));
            let shelf = self.shelves.get(shelf_of(slot)).expect("it is sealed up to some time");
            let (node, until) = (slot - shelf.first_slot, until.min(clock));
            let shelf =
                if self.newest_horizon.is_some() { shelf } else { shelf.as_of(since, until) };
            let within = shelf.between(since, until);
            let ([starts, ends], segments) =
                (shelf.runs(node, within.clone()), &shelf.segments[within]);
            let ([first, ..], [.., last], [_, ..]) = (segments, segments, ends) else { continue };
            let has_horizon = |it: &Time| (first.format.first..=first.format.last).contains(it);
            let cut = self.newest_horizon.filter(has_horizon);
            let cut = cut.and_then(|_| first.cut(node, shelf.layout.nodes));
            let has_ties =
                until == clock && epoch <= last.format.ties[1] && clock <= last.format.last;
            let (times, list) = ([since, until.saturating_add((!has_ties).into())], at as u16);
            let outer = [0; 2];
            self.shelved.push(Shelved {
                segments,
                starts,
                ends,
                times,
                has_ties,
                list,
                outer,
                cut,
            });
        }
    }

    /// Reads where the runs are that may need trimming.
    #[inline(never)]
    fn gather(&mut self) {
        let Self { links, shelved, runs, .. } = self;
        fetch_each(links, |it| [it.1.link, it.1.next]);
        for (run, (_, bounds)) in runs[1..].iter_mut().zip(&*links) {
            Range { start: run.start, end: run.end } = bounds.positions();
        }
        prefetch_all(&*shelved, |it, fetch| {
            fetch.add(it.starts.first());
            fetch.add(it.ends.last());
            fetch.add(it.cut.map(|it| it.word));
        });
        let mut count = runs.len();
        runs.resize(count + 2 * shelved.len(), Run::NONE);
        for list in shelved {
            let last = list.ends.len() - 1;
            (runs[count], runs[count + 1]) = (list.run(0), list.run(last));
            if let Some(cut) = list.cut
                && let (expired, true) = cut.expired(list.times[0])
            {
                let run = &mut runs[count];
                (run.start, run.times[0]) = (run.end.min(run.start + expired), Time::MIN);
                list.cut = None;
            }
            list.outer = [count as u16, count as u16 + u16::from(last > 0)];
            count += 1 + usize::from(last > 0);
        }
        runs.truncate(count);
    }

    /// Does what is left of the trimming: that of the runs on disk, that of ties, and leaving cuts.
    #[inline(never)]
    fn trim_by_pages(&mut self) -> Result<(), Damage> {
        let Self { shelved, runs, .. } = self;
        let mut cuttings = Cuttings::new(self.shelves, self.when, self.reader);
        let is_on_disk = |run: &Run| !run.array.is_in_memory();
        if runs[1 + self.links.len()..].iter().any(is_on_disk) {
            for is_end in [false, true] {
                for Shelved { segments, outer, .. } in &*shelved {
                    let (at, segment) = match is_end {
                        true => (usize::from(outer[1]), &segments[segments.len() - 1]),
                        false => (usize::from(outer[0]), &segments[0]),
                    };
                    if is_on_disk(&runs[at]) && runs[at].may_exceed(is_end) {
                        cuttings.add(segment, (at, &runs[at]), is_end);
                    }
                }
            }
            cuttings.finish(runs)?;
        }
        for list in shelved.iter().filter(|it| it.has_ties) {
            let (at, last) = (usize::from(list.outer[1]), list.ends.len() - 1);
            cuttings.add_ties(&list.segments[last], at, runs[at].end..list.run(last).end);
        }
        cuttings.finish(runs)?;
        let unknown = shelved.iter().filter(|it| it.run(0).may_exceed(false) && it.cut.is_some());
        let found = unknown.filter_map(|it| {
            let Run { start, end, .. } = it.run(0);
            Some((it.cut?, &it.segments[0], start..end, runs[usize::from(it.outer[0])].start))
        });
        match self.newest_horizon {
            Some(_) => cuttings.leave_cuts(&Vec::from_iter(found)),
            None => Ok(()),
        }
    }

    /// Makes the reaches from the trimmed runs.
    #[inline(never)]
    fn add_up(&mut self) {
        let Self { found, pieces, runs, .. } = self;
        let piece = |Run { array, start, .. }, segment, number| Piece {
            array,
            segment,
            number,
            shift: start.wrapping_sub(number),
        };
        found.clear();
        found.resize(self.slots.len(), Reach { first: 0, pieces: 1, len: 0 });
        pieces.clear();
        pieces.push(Piece::NONE);
        let in_stripes = &runs[1..][..self.links.len()];
        pieces.extend(in_stripes.iter().map(|&run| piece(run, None, 0)));
        for (first, (link, run)) in (1..).zip(self.links.iter().zip(in_stripes)) {
            found[link.0] = Reach { first, pieces: 1, len: run.len() };
        }

        let (mut count, mut most, mut reach_disk) = (pieces.len(), 1, false);
        let room = self.shelved.iter().map(|it| it.ends.len() + 1).sum::<usize>();
        pieces.resize(count + room, Piece::NONE);
        for list in &self.shelved {
            let (reach, first, mut len) = (&mut found[usize::from(list.list)], count, 0);
            // Each piece is written, and kept only if it has entries.
            let mut add = |run: Run<'a>, segment| {
                pieces[count] = piece(run, segment, len);
                (count, len) = (count + usize::from(run.len() > 0), len + run.len());
                reach_disk |= !run.array.is_in_memory() & (run.len() > 0);
            };
            let (last, [head, tail]) =
                (list.ends.len() - 1, list.outer.map(|it| runs[usize::from(it)]));
            add(head, Some(&list.segments[0]));
            (1..last).for_each(|at| add(list.run(at), Some(&list.segments[at])));
            let end = select_unpredictable(last > 0, tail.end, tail.start);
            add(Run { end, ..tail }, Some(&list.segments[last]));
            add(runs[reach.first as usize], None);
            *reach = Reach { first: first as u32, pieces: (count - first) as u32, len };
            most = most.max(count - first);
        }
        (self.halvings, self.reach_disk) = (most.next_power_of_two().ilog2(), reach_disk);
    }
}
