//! Makes a read pass over the [removed](crate::removed) entries of its lists.
//!
//! A draw is made as if those entries were not there, and its picks are then moved to their stored positions. As in
//! [`spans`](super::spans), each step runs over a whole block, so that its cache misses overlap.
//!
//! An entry's *number* counts from the start of the range that the read may see, with the removed entries.

use std::ops::Range;
use std::rc::Rc;

use foldhash::HashMap;
use shoal_types::Node;

use super::View;
use super::picks::{Pick, Picker};
use super::spans::BLOCK;
use crate::machine::prefetch_all;
use crate::removed::changes::Pending;
use crate::removed::hidden::Hidden;
use crate::removed::holes::Holes;
use crate::removed::holes::NEVER;
use crate::removed::marks::{Mark, Marks};
use crate::removed::{Removed, Table};
use crate::state::ListsState;
use crate::{Damage, EdgeData, Handle, NodeId, ReadError, Time};

/// A block ends before its lists have more marks than this, since a read works on all of a block's at once.
const BLOCK_MARKS: usize = 1 << 14;

/// The holes within the range of one list that a read may see.
pub(super) struct Gap<'a> {
    pub hidden: Hidden<'a>,
    pub holes: Range<usize>,
    /// How many entries are hidden before the range.
    before: u64,
    /// The position at which the range begins, as the holes count.
    pub first: u64,
}

/// A marked entry within such a range.
struct Marked {
    number: u64,
    /// How many entries before it are not hidden.
    rank: u64,
    removed_at: Time,
}

/// What is hidden of one list of a block.
#[derive(Clone, Default)]
struct Lack {
    entries: u64,
    gap: Option<usize>,
    marked: Option<Rc<[Marked]>>,
}

impl Lack {
    #[inline(always)]
    fn marked(&self) -> &[Marked] {
        self.marked.as_deref().unwrap_or_default()
    }
}

/// The marks of a list that the request has met. All subgraphs that reach a hub share them.
#[derive(Default)]
struct Met {
    /// Each with how many entries of the window are before it.
    marks: Vec<(Mark, u64)>,
    /// None hides its entry only after this time.
    latest: Option<Time>,
    /// Those that the last subgraph did not see. The next one shares them if it has the same sight.
    last: Option<(Sight, Rc<[Marked]>)>,
}

/// All that decides which of a list's marks a subgraph heeds, and what their numbers and ranks are.
#[derive(PartialEq)]
struct Sight {
    since: Time,
    until: Time,
    /// The holes within its range, and how many of those hide their entries.
    holes: Option<(Range<usize>, u64)>,
}

/// Finds the hidden entries of one request.
pub(super) struct Gaps<'a> {
    view: &'a View,
    lists: &'a ListsState,
    holes: &'a Table<Holes>,
    /// Only if the read may be late enough for any.
    marks: Option<&'a Table<Marks>>,
    until: &'a [Time],
    window: Option<i64>,
    horizon: Time,
    with_holes: Vec<(usize, &'a Holes)>,
    gaps: Vec<Gap<'a>>,
    has_marked: bool,
    /// For each list of the block.
    lacks: Vec<Lack>,
    met: HashMap<u32, Met>,
}

impl<'a> Gaps<'a> {
    /// The arguments are those of [`Spans::new`](super::spans::Spans::new). It is `None` if nothing can be hidden.
    #[inline]
    pub fn new(
        view: &'a View,
        lists: &'a ListsState,
        until: &'a [Time],
        window: Option<i64>,
    ) -> Option<Self> {
        let removed: &Removed = view.times().removed.get(lists.table())?;
        let (is_timed, clock) = (lists.schema.timed.is_some(), view.when.clock);
        let until = if view.state.schema.timed.is_some() { until } else { &[] };
        let is_by_time = is_timed || !until.is_empty();
        let holes = if is_by_time { &removed.by_time } else { &removed.by_commit };
        let is_late = until.is_empty() || until.iter().any(|&until| until > clock);
        let marks =
            (is_by_time && is_late && removed.reaches_past(clock)).then_some(&removed.marks);
        let (window, horizon) = (window.filter(|_| is_timed), view.horizon_of(lists));
        let (with_holes, gaps, has_marked, lacks, met) = Default::default();
        (marks.is_some() || !holes.is_empty()).then_some(Self {
            view,
            lists,
            holes,
            marks,
            until,
            window,
            horizon,
            with_holes,
            gaps,
            has_marked,
            lacks,
            met,
        })
    }

    /// Divides a request's slots into blocks, each with the number of its first node.
    #[inline]
    pub fn blocks<'s>(
        gaps: Option<&Self>,
        mut slots: &'s [u32],
    ) -> impl Iterator<Item = (usize, &'s [u32])> + use<'a, 's> {
        let (marks, all) = (gaps.and_then(|it| Some((it.marks?, it.view.when.clock))), slots.len());
        std::iter::from_fn(move || {
            let (first, mut len) = (all - slots.len(), slots.len().min(BLOCK));
            if let Some((table, clock)) = marks {
                let mut count = 0;
                let is_over = |&slot: &u32| {
                    count += table.get(slot).map_or(0, |it| it.most_after(clock));
                    count > BLOCK_MARKS
                };
                len = slots[..len].iter().position(is_over).map_or(len, |at| at.max(1));
            }
            slots.split_off(..len).filter(|it| !it.is_empty()).map(|block| (first, block))
        })
    }

    /// The earliest and the latest time that the request's node with this number may see.
    #[inline(always)]
    fn times(&self, node: usize) -> (Time, Time) {
        match self.until.get(node) {
            Some(&until) => (self.window.map_or(Time::MIN, |it| until.saturating_sub(it)), until),
            None => (self.horizon, Time::MAX),
        }
    }

    /// Finds what is hidden of a block of slots, which begin at the request's node number `first`.
    #[inline(never)]
    pub fn find(&mut self, first: usize, slots: &[u32]) -> Result<(), Damage> {
        self.lacks.clear();
        self.lacks.resize(slots.len(), Lack::default());
        self.find_holes(first, slots)?;
        self.marks.map_or(Ok(()), |marks| self.find_marks(marks, first, slots))
    }

    fn find_holes(&mut self, first: usize, slots: &[u32]) -> Result<(), Damage> {
        self.with_holes.clear();
        let holes_of = |(at, &slot)| Some((at, self.holes.get(slot)?));
        self.with_holes.extend(slots.iter().enumerate().filter_map(holes_of));
        prefetch_all(&self.with_holes, |it, fetch| fetch.add(Some(it.1)));
        prefetch_all(&self.with_holes, |it, fetch| {
            it.1.first_words().into_iter().for_each(|word| fetch.add(Some(word)));
        });

        self.gaps.clear();
        let (mut anchored, mut leads) = (Vec::new(), Vec::new());
        for &(list, all) in &self.with_holes {
            let (since, until) = self.times(first + list);
            let holes = all.count_before(since)..all.count_before(until.saturating_add(1));
            if holes.is_empty() {
                continue;
            }
            let hidden = Hidden::new(all, self.view.when.epoch, until);
            let before = hidden.before(holes.start);
            let entries = hidden.before(holes.end) - before;
            if entries == 0 {
                continue;
            } else if since > Time::MIN {
                anchored.push(self.gaps.len());
                leads.push((slots[list], since..all.place(holes.start).0));
            }
            self.lacks[list] = Lack { entries, gap: Some(self.gaps.len()), marked: None };
            self.gaps.push(Gap { hidden, holes, before, first: 0 });
        }
        if !leads.is_empty() {
            for (at, lead) in anchored.into_iter().zip(self.view.count_known(self.lists, &leads)?) {
                let Gap { hidden: Hidden { holes: all, .. }, holes, first, .. } =
                    &mut self.gaps[at];
                *first = all.position(holes.start) - all.place(holes.start).1 - lead;
            }
        }
        Ok(())
    }

    fn find_marks(
        &mut self,
        table: &Table<Marks>,
        first: usize,
        slots: &[u32],
    ) -> Result<(), Damage> {
        self.has_marked = false;
        let is_late = |&list: &usize| self.times(first + list).1 > self.view.when.clock;
        let lists = (0..slots.len()).filter(|&it| table.get(slots[it]).is_some()).filter(is_late);
        let mut lists = Vec::from_iter(lists);
        self.meet(table, lists.iter().map(|&list| slots[list]))?;
        lists.retain(|&list| !self.met[&slots[list]].marks.is_empty());
        let skipped = |&list: &usize| (slots[list], self.horizon..self.times(first + list).0);
        let skipped =
            self.view.count_known(self.lists, &Vec::from_iter(lists.iter().map(skipped)))?;
        for (list, skipped) in lists.into_iter().zip(skipped) {
            let ((since, until), lack) = (self.times(first + list), &mut self.lacks[list]);
            let gap = lack.gap.map(|at| &self.gaps[at]);
            let Met { marks, latest, last } =
                self.met.get_mut(&slots[list]).expect("it has been met");
            let (until, holes) =
                (until.min(latest.unwrap_or(until)), gap.map(|it| it.holes.clone()));
            let sight = Sight { since, until, holes: holes.map(|it| (it, lack.entries)) };
            last.take_if(|it| it.0 != sight);
            let (_, marked) = last.get_or_insert_with(|| {
                let heeded =
                    marks.iter().filter(|it| it.0.place.0 >= since && it.0.removed_at <= until);
                let marked = heeded.zip(0..).map(|((mark, before), earlier)| {
                    let number = before - skipped;
                    let rank = number - gap.map_or(0, |it| it.hidden_before(number)) - earlier;
                    Marked { number, rank, removed_at: mark.removed_at }
                });
                (sight, marked.collect())
            });
            lack.entries += marked.len() as u64;
            lack.marked = Some(marked.clone());
            self.has_marked |= !marked.is_empty();
        }
        Ok(())
    }

    /// Adds some slots to those that have been `met`.
    fn meet(
        &mut self,
        table: &Table<Marks>,
        slots: impl Iterator<Item = u32>,
    ) -> Result<(), Damage> {
        let (epoch, clock, mut new) = (self.view.when.epoch, self.view.when.clock, Vec::new());
        for slot in slots {
            if self.met.contains_key(&slot) {
                continue;
            }
            self.met.insert(slot, Met::default());
            let has_hole = |mark: &Mark| {
                let holes = self.holes.get(slot);
                holes.is_some_and(|it| {
                    it.at_place(mark.place)
                        .is_some_and(|at| it.hides_from(at).0.min(it.erased(at)) <= epoch)
                })
            };
            let marks = table.get(slot).into_iter().flat_map(|it| it.at(epoch, clock));
            let marks = marks.filter(|it| it.place.0 >= self.horizon && !has_hole(it));
            new.extend(marks.map(|it| (slot, it)));
        }
        let earlier = new.iter().map(|(slot, it)| (*slot, self.horizon..it.place.0));
        let mut earlier = self.view.count_known(self.lists, &Vec::from_iter(earlier))?.into_iter();
        for new in new.chunk_by(|a, b| a.0 == b.0) {
            let marks = new.iter().zip(earlier.by_ref()).map(|((_, it), n)| (*it, n + it.place.1));
            let latest = new.iter().map(|it| it.1.removed_at).max();
            self.met.insert(new[0].0, Met { marks: marks.collect(), latest, last: None });
        }
        Ok(())
    }

    /// How many entries are hidden in each list of the block.
    #[inline(always)]
    pub fn hidden(&self) -> impl Iterator<Item = u64> {
        self.lacks.iter().map(|it| it.entries)
    }

    /// Whether a list of the block shows all its entries.
    #[inline(always)]
    pub fn hides_none(&self, list: usize) -> bool {
        self.lacks[list].entries == 0
    }

    /// What hides entries of a list of the block: its holes, and the numbers of those that are marked.
    pub fn of(&self, list: usize) -> (Option<&Gap<'a>>, impl Iterator<Item = u64>) {
        let lack = &self.lacks[list];
        (lack.gap.map(|at| &self.gaps[at]), lack.marked().iter().map(|it| it.number))
    }

    /// Gives the numbers of some entries of a list, in place of their ranks among those that are not hidden.
    #[inline(always)]
    pub fn locate(&self, list: usize, entries: &mut [u64]) {
        let (gap, marked) = (self.lacks[list].gap, self.lacks[list].marked());
        for entry in entries.iter_mut().filter(|_| !marked.is_empty()) {
            *entry += marked.partition_point(|it| it.rank <= *entry) as u64;
        }
        if let Some(gap) = gap.map(|at| &self.gaps[at]) {
            entries.iter_mut().for_each(|entry| *entry += gap.first - gap.before);
            gap.hidden.locate(entries);
            entries.iter_mut().for_each(|entry| *entry -= gap.first);
        }
    }

    /// Appends the time from which each of some entries is hidden, or [`Time::MAX`]. They are so many of each
    /// list of the block, from the number `from` on.
    pub fn list(&self, from: u64, counts: &[u32], removed_at: &mut Vec<Time>) {
        for (lack, &count) in self.lacks.iter().zip(counts) {
            let start = removed_at.len();
            removed_at.resize(start + count as usize, Time::MAX);
            let marked = lack.marked().iter();
            let holes = lack.gap.into_iter().flat_map(|at| self.gaps[at].hidden_from(from));
            let holes = holes.take_while(|it| it.0 - from < count.into());
            for (number, time) in holes.chain(marked.map(|it| (it.number, it.removed_at))) {
                let at = number.checked_sub(from).filter(|&at| at < count.into());
                at.inspect(|&at| removed_at[start + at as usize] = time);
            }
        }
    }

    /// Calls `pick` with the lengths of a block's lists without their hidden entries, and passes on what that picks.
    #[inline(never)]
    pub fn skip<L, P: Picker<L>>(
        &self,
        block: &[L],
        picks: &mut P,
        pick: impl FnOnce(&[u64], &mut Skipping<L, P>),
    ) {
        let shown = block.iter().map(P::length).zip(self.hidden());
        let shown = Vec::from_iter(shown.map(|(len, hidden)| len - hidden));
        pick(
            &shown,
            &mut Skipping { block, picks, gaps: self, entries: Vec::new(), stored: Vec::new() },
        );
    }

    /// Whether the block has no hidden entry.
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.gaps.is_empty() && !self.has_marked
    }
}

impl View {
    /// Takes the hidden entries off the `degrees` of some nodes.
    pub(super) fn leave_out_removed(
        &self,
        lists: &ListsState,
        nodes: &[Handle],
        degrees: &mut [u64],
    ) -> Result<(), ReadError> {
        let Some(mut gaps) = Gaps::new(self, lists, &[], None).filter(|_| !self.has_removed) else {
            return Ok(());
        };
        self.with_slots(nodes, |slots| {
            for (slots, degrees) in slots.chunks(BLOCK).zip(degrees.chunks_mut(BLOCK)) {
                gaps.find(0, slots)?;
                degrees
                    .iter_mut()
                    .zip(gaps.hidden())
                    .for_each(|(degree, hidden)| *degree -= hidden);
            }
            Ok(())
        })
    }

    /// As [`View::list_as_of`], with the removed entries of a graph that has times. It appends to `removed_at` when each
    /// entry was removed, or [`Time::MAX`]. The bounds must be that greatest time, and none if the relation has times.
    pub fn list_with_removed(
        &self,
        (nodes, until): (&[Handle], &[Time]),
        page: (u64, u32),
        room: usize,
        (counts, neighbors, edges): (&mut Vec<u32>, &mut Vec<Handle>, &mut EdgeData),
        removed_at: &mut Vec<Time>,
    ) -> Result<(), ReadError> {
        let (has_removed, first) = (self.state.schema.timed.is_some(), counts.len());
        let (whole, end) =
            (Self { has_removed, ..self.clone() }, removed_at.len().wrapping_sub(neighbors.len()));
        whole.list_as_of((nodes, until), page, room, counts, neighbors, Some(edges))?;
        let gaps =
            self.lists().filter(|_| has_removed).and_then(|it| Gaps::new(self, it, until, None));
        if let Some(mut gaps) = gaps {
            self.with_slots(nodes, |slots| {
                let blocks = slots.chunks(BLOCK).zip(counts[first..].chunks(BLOCK));
                (0..).step_by(BLOCK).zip(blocks).try_for_each(|(first, (slots, counts))| {
                    Ok(gaps.find(first, slots).map(|()| gaps.list(page.0, counts, removed_at))?)
                })
            })?;
        }
        removed_at.resize(end.wrapping_add(neighbors.len()), Time::MAX);
        Ok(())
    }

    /// Whether the relation may have removed entries that earlier times still show.
    pub fn has_removed_past(&self) -> bool {
        self.lists().is_some_and(|it| self.times().removed[it.table()].has_past())
    }

    /// The relation's removals that are ahead of the clock, in an order that all replicas share.
    pub fn pending_removals(&self) -> impl Iterator<Item = &Pending> {
        let removed = self.lists().map(|it| &self.times().removed[it.table()]);
        removed.into_iter().flat_map(|it| it.pending_at(self.when.epoch, self.when.clock))
    }

    /// The relation's lists with entries that became known `since` a time and have been removed: for each, its node's id, and
    /// when each such entry became known and was removed. Those of erased edges count as never removed.
    pub fn removed_since(&self, since: Time) -> impl Iterator<Item = (NodeId, Vec<(Time, Time)>)> {
        let removed = self.lists().map(|it| &self.times().removed[it.table()]);
        removed.into_iter().flat_map(move |it| {
            let only_marks =
                it.marks.iter().map(|it| it.0).filter(|&at| it.by_time.get(at).is_none());
            it.by_time.iter().map(|it| it.0).chain(only_marks).filter_map(move |slot| {
                let holes = it.by_time.get(slot).into_iter().flat_map(|it| it.iter());
                let holes =
                    holes.map(|it| (it.place, it.erased.map_or(it.removed_at, |_| Time::MAX)));
                let marks = it.marks.get(slot).into_iter().flat_map(|it| it.after(self.when.clock));
                let all = holes.chain(marks.map(|it| (it.place, it.removed_at)));
                let mut all = Vec::from_iter(all.filter(|(place, _)| place.0 >= since));
                all.sort_unstable_by_key(|&(place, at)| (place, at < Time::MAX, at));
                all.dedup_by_key(|it| it.0);
                let times = Vec::from_iter(all.into_iter().map(|(place, at)| (place.0, at)));
                (!times.is_empty()).then(|| (self.nodes().slots.id(slot), times))
            })
        })
    }

    /// Whether the graph drops idle nodes, and a removal from one of this node's lists is kept for an idle feed.
    pub fn keeps_removal_of(&self, node: Node) -> bool {
        let own = self.state.lists.iter().filter(|it| it.schema.relation().target == node.table);
        let mut removed = own.filter_map(|it| self.state.times[it.of_type].removed.get(it.table()));
        self.state.schema.drops_idle() && removed.any(|it| it.is_kept_for(node.id, self.when.epoch))
    }
}

impl Gap<'_> {
    /// How many entries it hides before the one with this number.
    fn hidden_before(&self, number: u64) -> u64 {
        let end = self.hidden.holes.count_below(self.first + number);
        self.hidden.before(end.clamp(self.holes.start, self.holes.end)) - self.before
    }

    /// The number of each entry that it hides, from one on, and the time from which it does.
    pub fn hidden_from(&self, number: u64) -> impl Iterator<Item = (u64, Time)> {
        let all = self.hidden.holes;
        let rest = all.count_below(self.first.saturating_add(number)).max(self.holes.start);
        let hiding = (rest..self.holes.end).filter(|&at| self.hidden.hides(at));
        let time = |at| if all.erased(at) < NEVER { all.place(at).0 } else { all.hides_from(at).1 };
        hiding.map(move |at| (all.position(at) - self.first, time(at)))
    }
}

/// Takes picks among the entries that are not hidden, and passes them on with their numbers.
pub(super) struct Skipping<'p, L, P> {
    block: &'p [L],
    picks: &'p mut P,
    gaps: &'p Gaps<'p>,
    entries: Vec<u64>,
    stored: Vec<Pick>,
}

impl<L, P: Picker<L>> Picker<u64> for Skipping<'_, L, P> {
    #[inline(always)]
    fn length(list: &u64) -> u64 {
        *list
    }

    fn take(&mut self, _: &[u64], picks: &[Pick]) {
        self.stored.clear();
        self.stored.extend_from_slice(picks);
        for own in self.stored.chunk_by_mut(|a, b| a.list() == b.list()) {
            let at = own[0].list();
            if self.gaps.lacks[at].entries > 0 {
                self.entries.clear();
                self.entries.extend(own.iter().map(|it| it.entry()));
                self.gaps.locate(at, &mut self.entries);
                own.iter_mut()
                    .zip(&self.entries)
                    .for_each(|(it, &entry)| *it = Pick::new(at, entry));
            }
        }
        self.picks.take(self.block, &self.stored);
    }
}
