//! Finds entries by the running sum of their weights.
//!
//! A list lies in *pieces*: runs in segments, a range of its stripe, its tail, and entries that wait for the clock. The
//! weights of a short piece are simply added up. A long one is searched by [`Probe`]s, which go first to the stored sums and
//! then through one block of entries. Each step runs over many probes, so that their cache misses and disk reads overlap.

use std::ops::Range;

use crate::Damage;
use crate::ahead::Waiting;
use crate::lists::sealed::cache::{PageCache, Wanted};
use crate::lists::sealed::segment::{Reader, Segment};
use crate::lists::tails::Tail;
use crate::lists::weights::{self, BLOCK_ENTRIES, Column, Sum, Units, units};
use crate::machine::prefetch;
use crate::state::ListsState;
use crate::view::spans::Span;
use crate::view::wholes::Wholes;

/// A piece of up to this many entries is short.
const SHORT: u64 = 2 * BLOCK_ENTRIES;

#[derive(Clone, Copy)]
enum Source<'a> {
    Memory(Column<'a>, &'a [Sum]),
    Disk(&'a Segment),
    Tail(Tail<'a>),
    /// Its running sums are among [`Pieces::ends`], from this index on.
    Added(usize),
}

struct Piece<'a> {
    source: Source<'a>,
    positions: Range<u64>,
    /// How many of the list's entries come before it, and their weight.
    first: u64,
    before: Units,
    /// The source's running sum where it begins, and its own weight.
    base: Units,
    weight: Units,
    /// About how many positions there are to a unit.
    slope: f64,
}

/// What a read may see of one list, with its hidden entries.
#[derive(Clone, Default)]
pub(super) struct List {
    pieces: Range<usize>,
    pub len: u64,
    /// How many of those do not wait for the clock.
    pub stored: u64,
    pub weight: Units,
}

/// One of a list's entries: its number, the weight before it, and its own.
#[derive(Clone, Copy, Default)]
pub(super) struct Found {
    pub entry: u64,
    pub start: Units,
    pub weight: Units,
}

/// The search for the entry of a piece in which the running sum passes a `point`, or else for the one at the position `last`.
struct Probe {
    /// Its place among the results.
    at: usize,
    piece: usize,
    point: Units,
    last: u64,
    block: u64,
}

/// The pieces of some lists.
pub(super) struct Pieces<'a> {
    cache: &'a PageCache,
    pub reader: Reader,
    /// Where the weight is among an entry's id and attributes, and among its attributes alone.
    offset: usize,
    index: usize,
    pub lists: Vec<List>,
    pieces: Vec<Piece<'a>>,
    ends: Vec<Units>,
    probes: Vec<Probe>,
    /// The results of the searches, in the order in which they were begun. They are there once they are [settled](Self::settle).
    pub found: Vec<Found>,
}

/// A sum as a float, roughly. The exact conversion is a call.
#[inline(always)]
fn roughly(sum: Units) -> f64 {
    (sum >> 65) as i64 as f64 * (1_u128 << 65) as f64 + ((sum >> 2) as i64 & i64::MAX) as f64 * 4.0
}

impl<'a> Source<'a> {
    /// Its sums, and how many entries there are from one to the next.
    #[inline(always)]
    fn sums(&self) -> (&'a [Sum], u64) {
        match *self {
            Self::Memory(_, sums) => (sums, BLOCK_ENTRIES),
            Self::Disk(segment) => (segment.stored.page_sums(), segment.format.page_entries.into()),
            Self::Tail(_) | Self::Added(_) => (&[], 1),
        }
    }

    #[inline(always)]
    fn block_of(&self, position: u64) -> u64 {
        match self {
            Self::Disk(segment) => segment.format.place(position as u32).0.into(),
            _ => position / BLOCK_ENTRIES,
        }
    }
}

impl Piece<'_> {
    /// The block in which the running sum probably passes a `point`, if it is `sum` at a `position`.
    #[inline(always)]
    fn guess(&self, point: Units, (position, sum): (u64, Units)) -> u64 {
        let distance = (roughly(point.abs_diff(sum)) * self.slope) as i64;
        let guess = position.saturating_add_signed(if point < sum { -distance } else { distance });
        self.source.block_of(guess.clamp(self.positions.start, self.positions.end - 1))
    }

    /// The block in which it does so, searching outwards from a guess.
    #[inline(always)]
    fn search(&self, point: Units, guess: u64) -> u64 {
        let sums = self.source.sums().0;
        let [mut low, mut high] =
            [self.positions.start, self.positions.end - 1].map(|it| self.source.block_of(it));
        let (mut next, mut step) = (guess, 1);
        while low < high {
            let block = next.clamp(low + 1, high);
            if Units::from_le_bytes(sums[block as usize]) <= point {
                (low, next) = (block, (block + step).min(u64::midpoint(block, high + 1)));
            } else {
                (high, next) =
                    (block - 1, block.saturating_sub(step).max(u64::midpoint(low, block)));
            }
            step *= 2;
        }
        low
    }

    /// Ends a probe within its block, given the weight at each position.
    #[inline(always)]
    fn scan(&self, probe: &Probe, weight_at: impl Fn(u64) -> f32) -> Found {
        let (sums, step) = self.source.sums();
        let (mut position, mut start) =
            (probe.block * step, Units::from_le_bytes(sums[probe.block as usize]));
        loop {
            let weight = units(weight_at(position));
            if (start + weight > probe.point) | (position >= probe.last) {
                return self.found(position, start, weight);
            }
            (position, start) = (position + 1, start + weight);
        }
    }

    #[inline(always)]
    fn found(&self, position: u64, start: Units, weight: Units) -> Found {
        Found {
            entry: self.first + position - self.positions.start,
            start: start - self.base + self.before,
            weight,
        }
    }
}

impl<'a> Pieces<'a> {
    /// It is `None` if the relation has no weights.
    pub fn new(ListsState { schema, shelves, .. }: &'a ListsState) -> Option<Self> {
        let (offset, index) =
            (weights::offset(schema)?, schema.relation().weight.as_ref()?.index as usize);
        let (lists, pieces, ends, probes, found) = Default::default();
        Some(Self {
            cache: &shelves.cache,
            reader: Reader::Past,
            offset,
            index,
            lists,
            pieces,
            ends,
            probes,
            found,
        })
    }

    /// Takes lists that have no sealed entries, in place of those that it had.
    pub fn of_spans(
        &mut self,
        spans: &[Span<'a>],
        waiting: Option<&Waiting>,
    ) -> Result<(), Damage> {
        self.clear();
        spans.iter().for_each(|span| self.add_list(std::iter::empty(), Some(span), waiting));
        self.weigh()
    }

    /// The same for any lists.
    pub fn of_wholes(&mut self, wholes: &Wholes<'a>) -> Result<(), Damage> {
        self.clear();
        self.reader = wholes.runs.reader;
        for (at, whole) in wholes.found.iter().enumerate() {
            self.add_list(
                wholes.runs.ranges(at),
                wholes.spans.found().get(whole.span),
                wholes.waiting,
            );
        }
        self.weigh()
    }

    fn clear(&mut self) {
        self.lists.clear();
        self.pieces.clear();
        self.ends.clear();
        self.found.clear();
    }

    #[inline(always)]
    fn add_list(
        &mut self,
        runs: impl Iterator<Item = (&'a Segment, Range<u64>)>,
        span: Option<&Span<'a>>,
        waiting: Option<&Waiting>,
    ) {
        let mut list = List { pieces: self.pieces.len()..self.pieces.len(), ..List::default() };
        for (segment, positions) in runs {
            let in_memory =
                segment.weights(self.offset).map(|(column, sums)| Source::Memory(column, sums));
            self.add(&mut list, in_memory.unwrap_or(Source::Disk(segment)), positions);
        }
        list.stored = list.len;
        if let Some(span @ Span { list: own, first, len, .. }) = span {
            let within =
                |from: u64, to: u64| [*first, first + len].map(|it| it.clamp(from, to) - from);
            let ([start, end], (column, sums)) =
                (within(0, own.in_stripe), own.stripe.weights(self.offset));
            self.add(&mut list, Source::Memory(column, sums), own.start + start..own.start + end);
            let [start, end] = within(own.in_stripe, own.len);
            self.add(&mut list, Source::Tail(own.tail), start..end);
            list.stored = list.len;
            if first + len > own.len {
                let (positions, index) = (own.len.max(*first)..first + len, self.index);
                let weights = positions.clone().filter_map(|it| span.waiting(it, waiting)).map(
                    |(run, at)| {
                        let values = run.edges.attrs.as_chunks().0;
                        f32::from_le_bytes(values[at * (values.len() / run.lists.len()) + index])
                    },
                );
                let source = Source::Added(add_up(weights, &mut self.ends));
                self.add(&mut list, source, positions);
            }
        }
        self.lists.push(list);
    }

    #[inline(always)]
    fn add(&mut self, list: &mut List, source: Source<'a>, positions: Range<u64>) {
        let Some(last) = positions.clone().next_back() else { return };
        match source {
            Source::Memory(column, _) if last - positions.start < SHORT => {
                let step = (64 / column.stride as usize).max(1);
                positions.clone().step_by(step).chain([last]).for_each(|at| column.prefetch(at));
            }
            Source::Tail(tail) => tail.prefetch_sum(last),
            _ => {}
        }
        let first = list.len;
        (list.len, list.pieces.end) = (first + last + 1 - positions.start, list.pieces.end + 1);
        self.pieces.push(Piece {
            source,
            positions,
            first,
            before: 0,
            base: 0,
            weight: 0,
            slope: 0.0,
        });
    }

    /// Finds the weight of every piece and list.
    #[inline(never)]
    fn weigh(&mut self) -> Result<(), Damage> {
        for at in 0..self.pieces.len() {
            let Piece { source, positions: Range { start, end }, .. } = self.pieces[at];
            match source {
                Source::Memory(column, _) if end - start <= SHORT => {
                    self.pieces[at].source = Source::Added(add_up(
                        (start..end).map(|at| column.get(at)),
                        &mut self.ends,
                    ));
                }
                Source::Memory(..) | Source::Disk(_) => {
                    [start, end - 1].into_iter().for_each(|last| self.begin(at, Units::MAX, last));
                }
                Source::Tail(_) | Source::Added(_) => {}
            }
        }
        self.settle()?;
        let mut found = self.found.as_chunks().0.iter();
        for list in &mut self.lists {
            for piece in &mut self.pieces[list.pieces.clone()] {
                let Range { start, end } = piece.positions;
                let [base, sum] = match piece.source {
                    Source::Tail(tail) => [start, end].map(|it| tail.sum_before(it)),
                    Source::Added(first) => [0, self.ends[first + (end - start) as usize]],
                    _ => found
                        .next()
                        .map(|[first, last]| [first.start, last.start + last.weight])
                        .expect("both were sought"),
                };
                (piece.before, piece.base, piece.weight) = (list.weight, base, sum - base);
                piece.slope = (end - start) as i64 as f64 / (1.0 + roughly(piece.weight));
                list.weight += piece.weight;
            }
        }
        self.found.clear();
        Ok(())
    }

    /// Begins to search for the entry in which a list's running sum passes a `point`.
    #[inline(always)]
    pub fn seek(&mut self, list: usize, point: Units) {
        let Range { start, end } = self.lists[list].pieces;
        let at = start + self.pieces[start + 1..end].partition_point(|it| it.before <= point);
        let piece = &self.pieces[at];
        self.begin(at, point - piece.before + piece.base, piece.positions.end - 1);
    }

    /// Begins to search for the entry that has a number.
    pub fn seek_entry(&mut self, list: usize, entry: u64) {
        let Range { start, end } = self.lists[list].pieces;
        let at = start + self.pieces[start + 1..end].partition_point(|it| it.first <= entry);
        let piece = &self.pieces[at];
        self.begin(at, Units::MAX, piece.positions.start + entry - piece.first);
    }

    #[inline(always)]
    fn begin(&mut self, at: usize, point: Units, last: u64) {
        let piece = &self.pieces[at];
        let (start, mut found) = (piece.positions.start, Found::default());
        match piece.source {
            Source::Added(first) => {
                let ends = &self.ends[first..=first + 1 + (last - start) as usize];
                let passed = ends[1..ends.len() - 1].partition_point(|&end| end <= point);
                found = piece.found(
                    start + passed as u64,
                    ends[passed],
                    ends[passed + 1] - ends[passed],
                );
            }
            Source::Tail(tail) => {
                let (mut low, mut high) = (if point == Units::MAX { last } else { start }, last);
                while low < high {
                    let middle = u64::midpoint(low, high + 1);
                    (low, high) = if tail.sum_before(middle) <= point {
                        (middle, high)
                    } else {
                        (low, middle - 1)
                    };
                }
                found = piece.found(
                    low,
                    tail.sum_before(low),
                    tail.sum_before(low + 1) - tail.sum_before(low),
                );
            }
            source => {
                let block = match point {
                    Units::MAX => source.block_of(last),
                    _ => piece.guess(point, (start, piece.base)),
                };
                prefetch(&source.sums().0[block as usize]);
                self.probes.push(Probe { at: self.found.len(), piece: at, point, last, block });
            }
        }
        self.found.push(found);
    }

    /// Ends the searches.
    #[inline(never)]
    pub fn settle(&mut self) -> Result<(), Damage> {
        let Self { pieces, probes, found, offset, .. } = self;
        for probe in probes.iter_mut().filter(|it| it.point < Units::MAX) {
            let (piece, (sums, step)) = (&pieces[probe.piece], pieces[probe.piece].source.sums());
            probe.block = piece.guess(
                probe.point,
                (probe.block * step, Units::from_le_bytes(sums[probe.block as usize])),
            );
            prefetch(&sums[probe.block as usize]);
        }
        let mut wanted = Vec::new();
        for (at, probe) in probes.iter_mut().enumerate() {
            let piece = &pieces[probe.piece];
            if probe.point < Units::MAX {
                probe.block = piece.search(probe.point, probe.block);
            }
            match piece.source {
                Source::Memory(column, _) => {
                    [0, 5, 10, 15]
                        .into_iter()
                        .for_each(|at| column.prefetch(probe.block * BLOCK_ENTRIES + at));
                }
                Source::Disk(segment) => {
                    wanted.push(Wanted { segment, page: probe.block as u32, purpose: at })
                }
                Source::Tail(_) | Source::Added(_) => {}
            }
        }
        for probe in &*probes {
            if let piece @ &Piece { source: Source::Memory(column, _), .. } = &pieces[probe.piece] {
                found[probe.at] = piece.scan(probe, |at| column.get(at));
            }
        }
        if !wanted.is_empty() {
            self.cache.read(&mut wanted, self.reader, |wanted, page| {
                let (probe, format) = (&probes[wanted.purpose], &wanted.segment.format);
                let (column, first) =
                    (format.weights(page, *offset), u64::from(wanted.page * format.page_entries));
                found[probe.at] = pieces[probe.piece].scan(probe, |at| column.get(at - first));
            })?;
        }
        probes.clear();
        Ok(())
    }

    /// The weight of each of a list's entries.
    pub fn weights_of(&self, list: usize) -> Result<Vec<Units>, Damage> {
        let mut all = Vec::with_capacity(self.lists[list].len as usize);
        for Piece { source, positions, .. } in &self.pieces[self.lists[list].pieces.clone()] {
            let (own, first) = (positions.clone(), all.len());
            match *source {
                Source::Memory(column, _) => all.extend(own.map(|at| units(column.get(at)))),
                Source::Tail(tail) => {
                    all.extend(own.map(|at| tail.sum_before(at + 1) - tail.sum_before(at)))
                }
                Source::Added(first) => {
                    all.extend(self.ends[first..].windows(2).zip(own).map(|(it, _)| it[1] - it[0]))
                }
                Source::Disk(segment) => {
                    all.resize(first + own.count(), 0);
                    let pages =
                        source.block_of(positions.start)..=source.block_of(positions.end - 1);
                    let wanted = &mut Vec::from_iter(pages.map(|page| Wanted {
                        segment,
                        page: page as u32,
                        purpose: (),
                    }));
                    self.cache.read(wanted, self.reader, |wanted, page| {
                        let (column, entries) =
                            (segment.format.weights(page, self.offset), source.sums().1);
                        let start = u64::from(wanted.page) * entries;
                        for at in positions.start.max(start)..positions.end.min(start + entries) {
                            all[first + (at - positions.start) as usize] =
                                units(column.get(at - start));
                        }
                    })?;
                }
            }
        }
        Ok(all)
    }
}

/// Appends a zero and then the running sums of some weights, and returns where that zero is.
#[inline(always)]
fn add_up(weights: impl Iterator<Item = f32>, ends: &mut Vec<Units>) -> usize {
    let (first, mut sum) = (ends.len(), 0);
    ends.push(sum);
    ends.extend(weights.map(|weight| {
        sum += units(weight);
        sum
    }));
    first
}
