//! Drawing from neighbor lists by weight: the draw named `weighted-mix-1` in `docs/draw.md`.
//!
//! Each pick is a random *point* within the weight that is left. It is moved past the entries that have been picked or are
//! hidden, and [`Pieces`](pieces::Pieces) then finds the entry that has it. A pick depends on the one before, so all the lists
//! of a block make their first picks together, then their second, and so on. `journal/weights.md` has the reasons.

mod lists;
mod pieces;
mod points;

use std::hint::select_unpredictable;
use std::ops::Range;

use self::lists::Lists;
use self::points::{FEW, Few, Points};
use super::answer::Answer;
use super::dated::DatedPicks;
use super::gaps::Gaps;
use super::picks::{Pick, Picker, Picks};
use super::{Draw, View};
use crate::lists::weights::Units;
use crate::machine::prefetch_all;
use crate::removed::weighed::Weighed;
use crate::{EdgeData, Fanout, Handle, ReadError};

/// The weights of about this many entries take the memory that a request is given for each that it may return.
const WEIGHTS_PER_ENTRY: u64 = 2;

/// Reading this many entries of a list takes about as long as one search of it.
const READ_PER_PICK: u64 = 16;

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
    /// The entries that its holes hide, unless those are so few that they have marks.
    hidden: Option<Box<Weighed<'a>>>,
}

/// Makes the draws of one request.
struct Drawer<'a> {
    view: &'a View,
    draw: Draw<'a>,
    lists: Lists<'a>,
    gaps: Option<Gaps<'a>>,
    drawings: Vec<Drawing<'a>>,
    /// For each entry that cannot be picked again, where it began among those that then still could, and its weight.
    marks: Vec<(Units, Units)>,
    entries: Vec<u64>,
}

impl View {
    /// As [`View::draw_with`], but each pick is in proportion to its weight among the entries that are left.
    ///
    /// In a relation without weights nothing is drawn.
    pub fn draw_by_weight(
        &self,
        nodes: &[Handle],
        draw: Draw,
        counts: &mut Vec<u32>,
        neighbors: &mut Vec<Handle>,
        mut edges: Option<&mut EdgeData>,
    ) -> Result<(), ReadError> {
        let first = neighbors.len();
        self.draw_stored_by_weight(nodes, draw, counts, neighbors, edges.as_deref_mut())?;
        self.blank_entries(first, neighbors, edges);
        Ok(())
    }

    fn draw_stored_by_weight(
        &self,
        nodes: &[Handle],
        draw: Draw,
        counts: &mut Vec<u32>,
        neighbors: &mut Vec<Handle>,
        edges: Option<&mut EdgeData>,
    ) -> Result<(), ReadError> {
        let has_weights = |it: &&crate::state::ListsState| it.schema.relation().weight.is_some();
        let Some(state) = self.lists().filter(has_weights).filter(|_| draw.fanout.0 > 0) else {
            return self.draw_with(
                nodes,
                Draw { fanout: Fanout(0), ..draw },
                counts,
                neighbors,
                edges,
            );
        };
        let (until, window) = draw.subgraphs.map_or((&[][..], None), |it| (it.until, it.window));
        let waiting = self.waiting(state, until).map(|it| it.for_picks(nodes.len()));
        let small = (READ_PER_PICK * u64::from(draw.fanout.0)).min(FEW as u64);
        let lists = Lists::new(self, state, waiting.as_ref(), (until, window), small)?;
        let (gaps, (drawings, marks, entries)) =
            (Gaps::new(self, state, until, window), Default::default());
        let mut drawer = Drawer { view: self, draw, lists, gaps, drawings, marks, entries };
        self.with_slots(nodes, |slots| {
            let blocks = Gaps::blocks(drawer.gaps.as_ref(), slots);
            if drawer.lists.are_sealed() {
                let mut answer = Answer::new(&state.schema, neighbors, edges, false);
                for (first, slots) in blocks {
                    let total = drawer.draw(first, slots, counts)?;
                    let wholes = &drawer.lists.wholes;
                    answer.append(wholes, total, |picks| drawer.pick(&wholes.found, picks))?;
                }
                return Ok(());
            }
            let expected = slots.len().saturating_mul(draw.fanout.0 as usize);
            let mut picks = Picks::new(state, waiting.as_ref(), expected, neighbors, edges);
            for (first, slots) in blocks {
                drawer.draw(first, slots, counts)?;
                let spans = drawer.lists.wholes.spans.found();
                match &drawer.lists.dated {
                    Some(dated) => drawer.pick(dated, &mut DatedPicks(&mut picks, spans)),
                    None => drawer.pick(spans, &mut picks),
                }
                picks.read(spans);
            }
            Ok(())
        })
    }
}

impl Drawer<'_> {
    /// Draws from the lists of a block of slots, which begin at the request's node number `first`. It appends how many
    /// entries each gives to `counts`, and returns the sum.
    #[inline(never)]
    fn draw(
        &mut self,
        first: usize,
        slots: &[u32],
        counts: &mut Vec<u32>,
    ) -> Result<usize, ReadError> {
        let (Draw { seed, fanout, subgraphs, limit }, table) =
            (self.draw, &*self.view.nodes().slots);
        prefetch_all(slots, |&slot, fetch| fetch.add(Some(table.id_word(slot))));
        self.lists.find(first, slots)?;
        self.gaps.iter_mut().try_for_each(|gaps| gaps.find(first, slots))?;
        self.drawings.clear();
        self.entries.clear();
        let (mut entries, mut weights, few) = (0, Vec::new(), &mut Few::default());
        for (at, (list, &slot)) in self.lists.pieces.lists.iter().zip(slots).enumerate() {
            let mut points =
                Points::new(subgraphs.map_or(seed, |it| it.seeds[first + at]), table.id(slot));
            let count = list.len.min(fanout.0.into());
            let (start, mut end) = (entries, entries + count as usize);
            let is_whole = self.gaps.as_ref().is_none_or(|it| it.hides_none(at));
            if list.is_small
                && fanout != Fanout::ALL
                && is_whole
                && few.take_floats(|floats| self.lists.pieces.floats_of(at, floats))
            {
                self.entries.resize(start, 0);
                points.draw_among_few(few, count, &mut self.entries);
                (entries, end) = (self.entries.len(), self.entries.len());
            // Passing the marks takes time in the square of their number.
            } else if list.is_small || fanout == Fanout::ALL || count * count > 64 * list.len {
                if !list.is_small && list.len / WEIGHTS_PER_ENTRY > limit as u64 {
                    return Err(ReadError::TooLarge);
                }
                self.lists.pieces.weights_of(at, &mut weights)?;
                if let Some((gap, marked)) = self.gaps.as_ref().map(|it| it.of(at)) {
                    let holes = gap.into_iter().flat_map(|it| it.hidden_from(0)).map(|it| it.0);
                    holes.chain(marked).for_each(|entry| weights[entry as usize] = 0);
                }
                self.entries.resize(start, 0);
                match fanout {
                    Fanout::ALL => self
                        .entries
                        .extend((0..).zip(&weights).filter(|it| *it.1 > 0).map(|it| it.0)),
                    _ => points.draw_among((&mut weights, few), count, &mut self.entries),
                }
                (entries, end) = (self.entries.len(), self.entries.len());
            }
            let (left, marks, own) = (list.weight, 0..0, start..entries);
            let drawing = Drawing {
                points,
                left,
                point: 0,
                moved: 0,
                marks,
                entries: own,
                end,
                hidden: None,
            };
            self.drawings.push(drawing);
            entries = Some(end).filter(|&end| end <= limit).ok_or(ReadError::TooLarge)?;
        }
        self.entries.resize(entries, 0);
        self.set_hidden_aside(slots)?;
        self.take_turns()?;
        counts.extend(self.drawings.iter().map(|it| it.entries.len() as u32));
        let total = self.drawings.iter().map(|it| it.entries.len()).sum();
        self.draw.limit -= total;
        Ok(total)
    }

    /// Gives each drawing room for its marks, and takes its hidden entries out of the weight that is left.
    fn set_hidden_aside(&mut self, slots: &[u32]) -> Result<(), ReadError> {
        let Self { lists, gaps, drawings, marks, .. } = self;
        let gaps = gaps.as_ref().filter(|it| !it.is_empty());
        let (mut room, mut numbers, mut lacking) = (0, Vec::new(), Vec::new());
        for (at, drawing) in drawings.iter_mut().enumerate() {
            let picks = drawing.end - drawing.entries.end;
            (drawing.marks, room) = (room..room, room + picks);
            let Some((gap, marked)) = gaps.filter(|_| picks > 0).map(|it| it.of(at)) else {
                continue;
            };
            let many = gap.filter(|it| it.hidden.can_be_weighed());
            let few = gap.filter(|_| many.is_none()).into_iter().flat_map(|it| it.hidden_from(0));
            numbers.clear();
            numbers.extend(few.map(|it| it.0).chain(marked));
            numbers.sort_unstable();
            let first = many.map(|it| it.hidden.holes.position(it.holes.start) - it.first);
            // From the last on, so that setting one aside does not move the others.
            first
                .iter()
                .chain(numbers.iter().rev())
                .for_each(|&it| lists.pieces.seek_entry(at, it));
            lacking.extend((many.is_some() || !numbers.is_empty()).then_some((
                at,
                many,
                numbers.len(),
            )));
            room += numbers.len();
        }
        marks.resize(room.max(marks.len()), (0, 0));
        lists.pieces.settle()?;
        let mut found = lists.pieces.found.iter();
        for (at, many, count) in lacking {
            let (drawing, slot) = (&mut drawings[at], slots[at]);
            if let Some(gap) = many {
                let (start, read) = (found.next().expect("it was sought").start, || {
                    lists.hole_weights(slot, gap.hidden.holes)
                });
                let hidden = gap.hidden.weigh((&gap.holes, start), lists.files_of(slot), read)?;
                drawing.left -= hidden.before(gap.holes.end);
                drawing.hidden = Some(Box::new(hidden));
            }
            for entry in found.by_ref().take(count) {
                let passed = many.zip(drawing.hidden.as_ref()).map_or(0, |(gap, hidden)| {
                    let end = gap.hidden.holes.count_below(gap.first + entry.entry);
                    hidden.before(end.clamp(gap.holes.start, gap.holes.end))
                });
                marks[drawing.marks.end] = (entry.start - passed, entry.weight);
                (drawing.marks.end, drawing.left) =
                    (drawing.marks.end + 1, drawing.left - entry.weight);
            }
        }
        lists.pieces.found.clear();
        Ok(())
    }

    /// Makes one pick from each list in turn, until all have enough or have no weight left.
    #[inline(never)]
    fn take_turns(&mut self) -> Result<(), ReadError> {
        let Self { lists: Lists { pieces, .. }, drawings, marks, entries, .. } = self;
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
        let mut all = Vec::with_capacity(self.entries.len());
        for (at, drawing) in self.drawings.iter().enumerate() {
            all.extend(self.entries[drawing.entries.clone()].iter().map(|&it| Pick::new(at, it)));
        }
        picks.take(block, &all);
    }
}
