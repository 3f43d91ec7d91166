//! Drawing from neighbor lists by weight: the draw named `weighted-mix-1` in `docs/draw.md`.
//!
//! Each pick is a random *point* within the weight that is left. It is moved past the entries that have been picked or are
//! hidden, and [`Pieces`] then finds the entry that has it. A pick depends on the one before, so all the lists of a block make
//! their first picks together, then their second, and so on. `journal/weights.md` has the reasons.

mod pieces;

use std::hint::select_unpredictable;
use std::ops::Range;

use self::pieces::Pieces;
use super::answer::Answer;
use super::gaps::{Gap, Gaps};
use super::picks::{Picker, Picks};
use super::spans::{BLOCK, Spans};
use super::wholes::Wholes;
use super::{Draw, Subgraphs, View};
use crate::draw::Points;
use crate::lists::holes::NEVER;
use crate::lists::holes::weighed::{HoleWeights, Weighed};
use crate::lists::weights::Units;
use crate::state::ListsState;
use crate::{EdgeData, Fanout, Handle, ReadError, Time};

/// The draw from one list.
struct Drawing<'a> {
    points: Points,
    /// The weight that can still be picked, and the point in that of the pick which is being made.
    left: Units,
    point: Units,
    /// The same point within the weight of all its entries.
    moved: Units,
    /// Its places in [`Drawer::marks`] and [`Drawer::entries`], and the end of its room in the second.
    marks: Range<usize>,
    entries: Range<usize>,
    end: usize,
    /// Its hidden entries, unless they are so few that they have marks.
    hidden: Option<Box<Weighed<'a>>>,
}

/// Makes the draws of one request.
struct Drawer<'a> {
    view: &'a View,
    lists: &'a ListsState,
    draw: Draw<'a>,
    pieces: Pieces<'a>,
    gaps: Option<Gaps<'a>>,
    drawings: Vec<Drawing<'a>>,
    /// For each entry that cannot be picked again, where it began among those that then still could, and its weight.
    marks: Vec<(Units, Units)>,
    entries: Vec<u64>,
}

impl View {
    /// As [`View::draw_with`], but each pick is in proportion to its weight among the entries that are left. It fails if an
    /// erasure after this epoch may have changed the answer, unless it `allows_erased`.
    ///
    /// In a relation without weights nothing is drawn.
    pub fn draw_by_weight(
        &self,
        nodes: &[Handle],
        (draw, allows_erased): (Draw, bool),
        counts: &mut Vec<u32>,
        neighbors: &mut Vec<Handle>,
        mut edges: Option<&mut EdgeData>,
    ) -> Result<(), ReadError> {
        let Some((lists, pieces)) = self.lists().and_then(|it| Some((it, Pieces::new(it)?))) else {
            return self.draw_with(
                nodes,
                Draw { fanout: Fanout(0), ..draw },
                counts,
                neighbors,
                edges,
            );
        };
        let bounds = draw.subgraphs.filter(|_| lists.schema.timed.is_some());
        let (until, window) = bounds.map_or((&[][..], None), |it| (it.until, it.window));
        let (gaps, (drawings, marks, entries)) =
            (Gaps::new(self, lists, until, window), Default::default());
        let (waiting, earlier) = (self.waiting(lists, until), neighbors.len());
        let waiting = waiting.as_deref();
        let mut drawer = Drawer { view: self, lists, draw, pieces, gaps, drawings, marks, entries };
        self.with_slots(nodes, |slots| {
            if !allows_erased && self.may_lack_weights(lists, slots, (until, window)) {
                return Err(ReadError::Erased);
            }
            let blocks = (0..).step_by(BLOCK).zip(slots.chunks(BLOCK));
            if lists.shelves.is_empty() {
                let expected = slots.len().saturating_mul(draw.fanout.0 as usize);
                let mut picks =
                    Picks::new(lists, waiting, expected, neighbors, edges.as_deref_mut());
                let mut spans = Spans::new(self, lists, waiting, until, window)?;
                for (first, slots) in blocks {
                    let block = spans.find(first, slots);
                    drawer.pieces.of_spans(block, waiting)?;
                    drawer.draw((first, slots), block.iter().map(|it| it.id), counts)?;
                    drawer.pick(block, &mut picks);
                    picks.read(block);
                }
                return Ok(());
            }
            let mut wholes = Wholes::new(self, lists, waiting, until, window)?;
            let mut answer = Answer::new(&lists.schema, neighbors, edges.as_deref_mut(), false);
            for (first, slots) in blocks {
                wholes.find(first, slots)?;
                drawer.pieces.of_wholes(&wholes)?;
                let total =
                    drawer.draw((first, slots), wholes.found.iter().map(|it| it.id), counts)?;
                answer.append(&wholes, total, |picks| drawer.pick(&wholes.found, picks))?;
            }
            Ok(())
        })?;
        self.blank_entries((earlier, false), neighbors, edges);
        Ok(())
    }

    /// Whether any of these lists may have had an entry at this epoch whose weight a later one has erased.
    fn may_lack_weights(
        &self,
        lists: &ListsState,
        slots: &[u32],
        (until, window): (&[Time], Option<i64>),
    ) -> bool {
        let later = self.when.epoch.next()..=self.cutoff;
        if self
            .erased_neighbors()
            .is_none_or(|it| it.count_by(self.cutoff) == it.count_by(self.when.epoch))
        {
            return false;
        }
        // An erasure makes no holes for the entries that have left the window, or that wait for the clock.
        let (ahead, horizon) =
            (self.nodes().ahead.get(lists.table()), self.state.horizon_of(lists));
        ahead.is_some_and(|it| it.hidden().any(|it| later.contains(&it.1)))
            || slots.iter().enumerate().any(|(at, &slot)| {
                let since =
                    until.get(at).zip(window).map(|(until, window)| until.saturating_sub(window));
                let (since, until) =
                    (since.unwrap_or(self.horizon_of(lists)), *until.get(at).unwrap_or(&Time::MAX));
                since < horizon
                    || lists
                        .lists
                        .holes(slot)
                        .is_some_and(|it| it.has_erased(since..=until, &later))
            })
    }

    /// Reads the weights of the entries of all the holes that a list has in this window, some of which hide theirs.
    fn hole_weights(&self, lists: &ListsState, slot: u32) -> Result<HoleWeights, ReadError> {
        let mut wholes = Wholes::new(self, lists, None, &[], None)?.for_listing();
        let both = Pieces::new(lists).zip(Gaps::new(self, lists, &[], None));
        let (mut pieces, mut gaps) = both.expect("it has weights and holes");
        wholes.find(0, &[slot])?;
        pieces.of_wholes(&wholes)?;
        gaps.find(0, &[slot])?;
        let (gap, all) = (&gaps.found[0], gaps.found[0].hidden.holes);
        let holes = gap.holes_within(pieces.lists[0].stored);
        holes.clone().for_each(|at| pieces.seek_entry(0, all.position(at) - gap.first));
        pieces.settle()?;
        let purge = all.iter().any(|it| it.erased != NEVER).then_some(self.state.layout.purge);
        Ok(HoleWeights::new(
            all.len(),
            holes.start,
            pieces.found.iter().map(|it| (it.start, it.weight)),
            purge,
        ))
    }
}

impl Gap<'_> {
    /// Its holes, without those that later epochs have made after the first so many `entries` of its range.
    fn holes_within(&self, entries: u64) -> Range<usize> {
        self.holes.start..self.holes.end.min(self.hidden.holes.count_below(self.first + entries))
    }

    /// The numbers of the hidden entries.
    fn entries(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.holes
            .clone()
            .filter(|&at| self.hidden.hides(at))
            .map(|at| self.hidden.holes.position(at) - self.first)
    }
}

impl Drawer<'_> {
    /// Draws from the lists that `pieces` has, whose nodes have these `slots` and `ids` and begin at the request's node number
    /// `first`. It appends how many entries each gives to `counts`, and returns the sum.
    #[inline(never)]
    fn draw(
        &mut self,
        (first, slots): (usize, &[u32]),
        ids: impl Iterator<Item = crate::NodeId>,
        counts: &mut Vec<u32>,
    ) -> Result<usize, ReadError> {
        self.gaps.iter_mut().try_for_each(|gaps| gaps.find(first, slots))?;
        let Draw { seed, fanout, subgraphs, limit } = self.draw;
        let (mut gaps, mut marks, mut entries) =
            (self.gaps.iter().flat_map(|it| &it.found).peekable(), 0, 0);
        self.drawings.clear();
        self.entries.clear();
        for (at, (list, id)) in self.pieces.lists.iter().zip(ids).enumerate() {
            let mut points = Points::new(
                subgraphs.map_or(seed, |Subgraphs { seeds, .. }| seeds[first + at]),
                id,
            );
            let (gap, count) = (gaps.next_if(|it| it.list == at), list.len.min(fanout.0.into()));
            let (start, mut end) = (entries, entries + count as usize);
            // Passing the marks takes time in the square of their number.
            if fanout == Fanout::ALL || count * count > 64 * list.len {
                let mut weights = self.pieces.weights_of(at)?;
                gap.into_iter()
                    .flat_map(Gap::entries)
                    .for_each(|entry| weights[entry as usize] = 0);
                self.entries.resize(start, 0);
                points.draw_among(weights, fanout, &mut self.entries);
                (entries, end) = (self.entries.len(), self.entries.len());
            }
            let (left, own) = (list.weight, marks..marks);
            self.drawings.push(Drawing {
                points,
                left,
                point: 0,
                moved: 0,
                marks: own,
                entries: start..entries,
                end,
                hidden: None,
            });
            marks += end - entries
                + gap.filter(|it| !it.hidden.are_many()).map_or(0, |it| it.within as usize);
            entries = Some(end).filter(|&end| end <= limit).ok_or(ReadError::TooLarge)?;
        }
        self.marks.resize(marks.max(self.marks.len()), (0, 0));
        self.entries.resize(entries, 0);
        self.set_hidden_aside(slots)?;
        self.take_turns()?;
        counts.extend(self.drawings.iter().map(|it| it.entries.len() as u32));
        let total = self.drawings.iter().map(|it| it.entries.len()).sum();
        self.draw.limit -= total;
        Ok(total)
    }

    fn set_hidden_aside(&mut self, slots: &[u32]) -> Result<(), ReadError> {
        let Self { view, lists, pieces, gaps: Some(gaps), drawings, marks, .. } = self else {
            return Ok(());
        };
        for gap in &gaps.found {
            match gap.hidden.are_many() {
                true => pieces
                    .seek_entry(gap.list, gap.hidden.holes.position(gap.holes.start) - gap.first),
                false => gap.entries().rev().for_each(|entry| pieces.seek_entry(gap.list, entry)),
            }
        }
        pieces.settle()?;
        let mut found = pieces.found.drain(..);
        for gap in &gaps.found {
            let drawing = &mut drawings[gap.list];
            if gap.hidden.are_many() {
                let holes = (
                    gap.holes_within(pieces.lists[gap.list].stored),
                    found.next().expect("it was sought").start,
                );
                let hidden = gap.hidden.weigh(holes, view.state.layout.purge, || {
                    view.hole_weights(lists, slots[gap.list])
                })?;
                drawing.left -= hidden.total;
                drawing.hidden = Some(Box::new(hidden));
                continue;
            }
            for entry in found.by_ref().take(gap.within as usize) {
                marks[drawing.marks.end] = (entry.start, entry.weight);
                (drawing.marks.end, drawing.left) =
                    (drawing.marks.end + 1, drawing.left - entry.weight);
            }
        }
        Ok(())
    }

    /// Makes one pick from each list in turn, until all have enough or have no weight left.
    #[inline(never)]
    fn take_turns(&mut self) -> Result<(), ReadError> {
        let Self { pieces, drawings, marks, entries, .. } = self;
        let mut open = Vec::from_iter(0..drawings.len());
        loop {
            open.retain(|&at| {
                (drawings[at].entries.end < drawings[at].end) & (drawings[at].left > 0)
            });
            if open.is_empty() {
                return Ok(());
            }
            for &at in &open {
                let drawing = &mut drawings[at];
                drawing.point = drawing.points.below(drawing.left);
                let pass = |point, &(start, weight): &(Units, Units)| {
                    point + select_unpredictable(start <= point, weight, 0)
                };
                let point = marks[drawing.marks.clone()].iter().rfold(drawing.point, pass);
                drawing.moved = drawing.hidden.as_ref().map_or(point, |hidden| hidden.skip(point));
                pieces.seek(at, drawing.moved);
            }
            pieces.settle()?;
            for (&at, found) in open.iter().zip(pieces.found.drain(..)) {
                let drawing = &mut drawings[at];
                marks[drawing.marks.end] =
                    (drawing.point - (drawing.moved - found.start), found.weight);
                entries[drawing.entries.end] = found.entry;
                (drawing.marks.end, drawing.entries.end) =
                    (drawing.marks.end + 1, drawing.entries.end + 1);
                drawing.left -= found.weight;
            }
        }
    }

    /// Passes on the picks from the block that was drawn from last.
    #[inline(always)]
    fn pick<L>(&self, block: &[L], picks: &mut impl Picker<L>) {
        let mut places = 0..0;
        for (at, entries) in
            self.drawings.iter().map(|it| &self.entries[it.entries.clone()]).enumerate()
        {
            places = places.end..places.end + entries.len();
            picks.pick(block, at, places.clone(), |pick| entries[pick]);
        }
    }
}
