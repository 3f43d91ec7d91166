//! Finds entries by the running sum of their weights.
//!
//! A list lies in *pieces*: runs in segments, a range of its stripe, its tail, and entries that wait for the clock. The
//! weights of a short piece are simply added up. A long one is searched by [`Probe`]s, which go first to the stored sums and
//! then through one block of entries. Each step runs over many probes, so that their cache misses and disk reads overlap.

use std::hint::select_unpredictable;
use std::ops::Range;

use crate::Damage;
use crate::lists::sealed::cache::{PageCache, Wanted};
use crate::lists::sealed::segment::{Reader, Segment};
use crate::lists::tails::Tail;
use crate::lists::weights::{self, BLOCK_ENTRIES, Column, Sum, Units};
use crate::machine::prefetch;
use crate::state::ListsState;

/// A piece of up to this many entries is short.
const SHORT: u64 = 32;
/// A step of a search looks at this many sums.
const WINDOW: u64 = 8;
/// After this many steps that guess, a search halves its range at each.
const GUESSES: u32 = 5;

#[derive(Clone, Copy)]
pub(super) enum Source<'a> {
    Memory(Column<'a>, &'a [Sum]),
    Disk(&'a Segment),
    Tail(Tail<'a>),
    /// Its positions are those of its running sums, among [`Pieces::added`] or [`Pieces::lasting`].
    Added,
    Lasting,
}

struct Piece<'a> {
    source: Source<'a>,
    positions: Range<u64>,
    /// How many of the list's entries come before it, and their weight.
    first: u64,
    before: Units,
    /// The source's running sum where it begins.
    base: Units,
    /// About how many positions there are to a unit.
    slope: f64,
}

/// What a read may see of one list, with its hidden entries.
#[derive(Clone, Default)]
pub(super) struct List {
    pieces: Range<usize>,
    pub len: u64,
    /// It is zero if the list is small.
    pub weight: Units,
    pub is_small: bool,
    is_on_disk: bool,
}

/// One of a list's entries: its number, the weight before it, and its own.
#[derive(Clone, Copy, Default)]
pub(super) struct Found {
    pub entry: u64,
    pub start: Units,
    pub weight: Units,
}

/// The search for the entry of a piece in which the running sum passes a `point`, or else for the one at the position `last`.
#[derive(Clone, Copy)]
struct Probe {
    /// Its place among the results.
    at: usize,
    piece: usize,
    point: Units,
    last: u64,
    /// The entry is in this block, or a later one up to `high`. The next step looks at the sums from `window` on.
    block: u64,
    high: u64,
    window: u64,
}

/// The pieces of some lists.
pub(super) struct Pieces<'a> {
    cache: &'a PageCache,
    reader: Reader,
    /// Where the weight is among an entry's id and attributes.
    pub offset: usize,
    pub lists: Vec<List>,
    /// The list that is being added.
    open: List,
    pieces: Vec<Piece<'a>>,
    /// Running sums for the present lists, and others that are kept for the whole request.
    added: Vec<Units>,
    lasting: Vec<Units>,
    probes: Vec<Probe>,
    /// Those that have yet to find their blocks.
    searching: Vec<usize>,
    /// A list in memory with up to this many entries is not searched, but read whole.
    small: u64,
    /// The results of the searches, in the order in which they were begun. They are there once they are [settled](Self::settle).
    pub found: Vec<Found>,
}

/// A sum as a float, roughly. The exact conversion is a call.
#[inline(always)]
fn roughly(sum: i128) -> f64 {
    (sum >> 64) as i64 as f64 * (1_u128 << 64) as f64 + (sum as u64 >> 1) as i64 as f64 * 2.0
}

impl<'a> Source<'a> {
    /// Its sums, and how many entries there are from one to the next.
    #[inline(always)]
    fn sums(&self) -> (&'a [Sum], u64) {
        match *self {
            Self::Memory(_, sums) => (sums, BLOCK_ENTRIES),
            Self::Disk(segment) => {
                let sums = segment.stored.sums.as_ref().map_or(&[][..], |it| it.numbers());
                (sums, segment.format.page_entries.into())
            }
            _ => (&[], 1),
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
    /// Aims a probe at the block in which the running sum probably passes its point, if that is `sum` at a `position`.
    #[inline(always)]
    fn aim(&self, probe: &mut Probe, (position, sum): (u64, Units), guesses: bool) {
        let distance = (roughly(probe.point.wrapping_sub(sum) as i128) * self.slope) as i64;
        let guess =
            self.source.block_of(position.saturating_add_signed(distance).min(self.positions.end));
        let middle = if guesses { guess } else { u64::midpoint(probe.block, probe.high) };
        probe.window = middle.min(probe.high).saturating_sub(WINDOW / 2 - 1).max(probe.block);
        let first = self.source.sums().0.as_ptr().wrapping_add(probe.window as usize);
        [0, WINDOW / 2, WINDOW - 1]
            .into_iter()
            .for_each(|at| prefetch(first.wrapping_add(at as usize)));
    }

    /// Narrows a probe's range by the sums in its window, without a branch on any. Returns whether it needs another step.
    #[inline(always)]
    fn narrow(&self, probe: &mut Probe) -> bool {
        let (sums, Probe { point, window, high, .. }) = (self.source.sums().0, *probe);
        let is_before = |block: u64| Units::from_le_bytes(sums[block as usize]) <= point;
        let (mut found, is_late) = (window, !is_before(window));
        for step in [WINDOW / 2, WINDOW / 4, WINDOW / 8] {
            let further = high.min(found + step);
            found = select_unpredictable(is_before(further), further, found);
        }
        probe.block = select_unpredictable(is_late, probe.block, found);
        let high = select_unpredictable(found < window + WINDOW - 1, found, high);
        probe.high = select_unpredictable(is_late, window.wrapping_sub(1), high);
        probe.window = found;
        probe.block < probe.high
    }

    /// Ends a probe within its block, given the weight at each position.
    #[inline(always)]
    fn scan(&self, probe: &Probe, weight_at: impl Fn(u64) -> Units) -> Found {
        let (sums, step) = self.source.sums();
        let (mut position, mut start) =
            (probe.block * step, Units::from_le_bytes(sums[probe.block as usize]));
        loop {
            let weight = weight_at(position);
            if (start + weight > probe.point) | (position >= probe.last) {
                return self.found(position, start, weight);
            }
            (position, start) = (position + 1, start + weight);
        }
    }

    /// Finds the entry that has a `point`, or else that at the position `last`, given the sum before each position.
    #[inline(always)]
    fn bisect(&self, (point, last): (Units, u64), sum_before: impl Fn(u64) -> Units) -> Found {
        let mut low = if point == Units::MAX { last } else { self.positions.start };
        let mut left = last + 1 - low;
        while left > 1 {
            low = select_unpredictable(sum_before(low + left / 2) <= point, low + left / 2, low);
            left -= left / 2;
        }
        self.found(low, sum_before(low), sum_before(low + 1) - sum_before(low))
    }

    #[inline(always)]
    fn found(&self, position: u64, start: Units, weight: Units) -> Found {
        let entry = self.first + position - self.positions.start;
        Found { entry, start: start - self.base + self.before, weight }
    }
}

impl<'a> Pieces<'a> {
    pub fn new(
        ListsState { schema, shelves, .. }: &'a ListsState,
        reader: Reader,
        small: u64,
    ) -> Self {
        let (cache, offset) = (&*shelves.cache, weights::offset(schema).unwrap_or(0));
        let (lists, open, pieces, added, probes, searching, found) = Default::default();
        Self {
            cache,
            reader,
            offset,
            lists,
            open,
            pieces,
            added,
            lasting: vec![0],
            probes,
            searching,
            small,
            found,
        }
    }

    /// Forgets its lists.
    pub fn clear(&mut self) {
        self.lists.clear();
        self.pieces.clear();
        self.added.clear();
        self.found.clear();
        self.open = List::default();
    }

    /// Lengthens the list that is being added.
    #[inline(always)]
    pub fn add(&mut self, source: Source<'a>, positions: Range<u64>) {
        let Some(last) = positions.clone().next_back() else { return };
        match source {
            Source::Memory(column, _) if last - positions.start < SHORT.max(self.small) => {
                let step = (64 / column.stride as usize).max(1);
                positions.clone().step_by(step).for_each(|at| column.prefetch(at));
                column.prefetch(last);
            }
            Source::Tail(tail) => tail.sum_word(last).into_iter().for_each(|it| prefetch(it)),
            Source::Disk(_) => self.open.is_on_disk = true,
            _ => {}
        }
        let first = self.open.len;
        (self.open.len, self.open.pieces.end) =
            (first + last + 1 - positions.start, self.open.pieces.end + 1);
        self.pieces.push(Piece { source, positions, first, before: 0, base: 0, slope: 0.0 });
    }

    /// The same, by a run of a segment.
    #[inline(always)]
    pub fn add_run(&mut self, segment: &'a Segment, positions: Range<u64>) {
        let source = segment.memory().map_or(Source::Disk(segment), |it| {
            Source::Memory(segment.format.weights(it.padded(), self.offset), it.sums())
        });
        self.add(source, positions);
    }

    /// The same, by entries with these weights.
    pub fn add_weights(&mut self, weights: impl Iterator<Item = Units>) {
        let positions = add_up(weights, &mut self.added);
        self.add(Source::Added, positions);
    }

    /// Keeps the running sums of some weights, and returns the position of the first.
    pub fn add_lasting(&mut self, weights: impl Iterator<Item = Units>) -> usize {
        add_up(weights, &mut self.lasting).start as usize
    }

    /// Keeps the running sums of the first `count` weights of one series. No others may have been kept.
    pub fn extend_lasting(&mut self, count: usize, weight_at: impl Fn(usize) -> Units) {
        for at in self.lasting.len() - 1..count {
            self.lasting.push(self.lasting[at] + weight_at(at));
        }
    }

    #[inline(always)]
    pub fn end_list(&mut self) {
        self.open.is_small = self.open.len <= self.small && !self.open.is_on_disk;
        let next = List { pieces: self.pieces.len()..self.pieces.len(), ..List::default() };
        self.lists.push(std::mem::replace(&mut self.open, next));
    }

    /// Finds the weight of every piece and list.
    #[inline(never)]
    pub fn weigh(&mut self) -> Result<(), Damage> {
        let mut on_disk = Vec::new();
        let searched = self.lists.iter().filter(|it| !it.is_small).flat_map(|it| it.pieces.clone());
        for at in Vec::from_iter(searched) {
            let piece = &mut self.pieces[at];
            let Range { start, end } = piece.positions;
            match piece.source {
                Source::Memory(column, _) if end - start <= SHORT => {
                    piece.positions =
                        add_up((start..end).map(|at| column.get(at)), &mut self.added);
                    piece.source = Source::Added;
                }
                Source::Disk(segment) if end - start <= SHORT => {
                    piece.positions = add_up((start..end).map(|_| 0), &mut self.added);
                    on_disk.push((segment, start..end, piece.positions.start as usize + 1));
                    piece.source = Source::Added;
                }
                Source::Memory(..) | Source::Disk(_) => {
                    [start, end - 1].into_iter().for_each(|last| self.begin(at, Units::MAX, last));
                }
                _ => {}
            }
        }
        self.settle()?;
        if !on_disk.is_empty() {
            let mut added = std::mem::take(&mut self.added);
            self.read_runs(&on_disk, &mut added)?;
            for (_, run, first) in on_disk {
                (first..first + run.count()).for_each(|at| added[at] += added[at - 1]);
            }
            self.added = added;
        }
        let mut found = self.found.as_chunks().0.iter();
        for list in self.lists.iter_mut().filter(|it| !it.is_small) {
            for piece in &mut self.pieces[list.pieces.clone()] {
                let Range { start, end } = piece.positions;
                let [base, sum] = match piece.source {
                    Source::Tail(tail) => [start, end].map(|it| tail.sum_before(it)),
                    Source::Added => [0, self.added[end as usize]],
                    Source::Lasting => [start, end].map(|it| self.lasting[it as usize]),
                    Source::Memory(..) | Source::Disk(_) => {
                        let [first, last]: &[Found; 2] = found.next().expect("both were sought");
                        let sum = last.start + last.weight;
                        piece.slope =
                            (end - start) as f64 / (1.0 + roughly((sum - first.start) as i128));
                        [first.start, sum]
                    }
                };
                (piece.before, piece.base) = (list.weight, base);
                list.weight += sum - base;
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
        self.found.push(match piece.source {
            Source::Added => piece.bisect((point, last), |at| self.added[at as usize]),
            Source::Lasting => piece.bisect((point, last), |at| self.lasting[at as usize]),
            Source::Tail(tail) => piece.bisect((point, last), |at| tail.sum_before(at)),
            source => {
                let [block, high] = [piece.positions.start, last].map(|it| source.block_of(it));
                let mut probe =
                    Probe { at: self.found.len(), piece: at, point, last, block, high, window: 0 };
                if point == Units::MAX {
                    probe.block = high;
                    prefetch(&source.sums().0[high as usize]);
                } else {
                    piece.aim(&mut probe, (piece.positions.start, piece.base), true);
                    self.searching.push(self.probes.len());
                }
                self.probes.push(probe);
                Found::default()
            }
        });
    }

    /// Ends the searches.
    #[inline(never)]
    pub fn settle(&mut self) -> Result<(), Damage> {
        let Self { pieces, probes, searching, found, offset, .. } = self;
        for steps in 1.. {
            let mut left = 0;
            for at in 0..searching.len() {
                let probe = &mut probes[searching[at]];
                searching[left] = searching[at];
                left += usize::from(pieces[probe.piece].narrow(probe));
            }
            searching.truncate(left);
            if left == 0 {
                break;
            }
            for &at in &*searching {
                let probe @ &mut Probe { piece, window, .. } = &mut probes[at];
                let (sums, step) = pieces[piece].source.sums();
                let seen = (window * step, Units::from_le_bytes(sums[window as usize]));
                pieces[piece].aim(probe, seen, steps < GUESSES);
            }
        }
        let mut wanted = Vec::new();
        for (at, probe) in probes.iter().enumerate() {
            let piece = &pieces[probe.piece];
            if let Source::Memory(column, _) = piece.source {
                let first = probe.block * BLOCK_ENTRIES;
                [0, BLOCK_ENTRIES / 2, BLOCK_ENTRIES - 1]
                    .into_iter()
                    .for_each(|at| column.prefetch(first + at));
            } else if let Source::Disk(segment) = piece.source {
                wanted.push(Wanted { segment, page: probe.block as u32, purpose: at });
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
                let first = u64::from(wanted.page) * u64::from(format.page_entries);
                let column = format.weights(page, *offset);
                found[probe.at] = pieces[probe.piece].scan(probe, |at| column.get(at - first));
            })?;
        }
        probes.clear();
        Ok(())
    }

    /// Stores the bits of a small list's weights and counts them, unless some are kept only as sums.
    #[inline(always)]
    pub fn floats_of(&self, list: usize, all: &mut [u32]) -> Option<usize> {
        let mut pieces = self.pieces[self.lists[list].pieces.clone()].iter();
        pieces.try_fold(0, |first, Piece { source, positions, .. }| {
            let Source::Memory(column, _) = source else { return None };
            let own = &mut all[first..][..(positions.end - positions.start) as usize];
            own.iter_mut().zip(positions.start..).for_each(|(it, at)| *it = column.bits(at));
            Some(first + own.len())
        })
    }

    /// Makes `all` the weight of each of a list's entries.
    #[inline]
    pub fn weights_of(&self, list: usize, all: &mut Vec<Units>) -> Result<(), Damage> {
        let mut on_disk = Vec::new();
        all.clear();
        all.reserve(self.lists[list].len as usize);
        for Piece { source, positions, .. } in &self.pieces[self.lists[list].pieces.clone()] {
            let own = positions.clone();
            let step = |sums: &[Units], at: u64| sums[at as usize + 1] - sums[at as usize];
            match *source {
                Source::Memory(column, _) => all.extend(own.map(|at| column.get(at))),
                Source::Tail(tail) => {
                    all.extend(own.map(|at| tail.sum_before(at + 1) - tail.sum_before(at)))
                }
                Source::Added => all.extend(own.map(|at| step(&self.added, at))),
                Source::Lasting => all.extend(own.map(|at| step(&self.lasting, at))),
                Source::Disk(segment) => {
                    on_disk.push((segment, own.clone(), all.len()));
                    all.extend(own.map(|_| 0));
                }
            }
        }
        if on_disk.is_empty() { Ok(()) } else { self.read_runs(&on_disk, all) }
    }

    /// Reads the weights at some positions of segments on disk. Each run comes with the place in `out` of its first.
    fn read_runs(
        &self,
        runs: &[(&'a Segment, Range<u64>, usize)],
        out: &mut [Units],
    ) -> Result<(), Damage> {
        let pages = runs.iter().flat_map(|run @ &(segment, ref positions, _)| {
            let [first, last] =
                [positions.start, positions.end - 1].map(|it| segment.format.place(it as u32).0);
            (first..=last).map(move |page| Wanted { segment, page, purpose: run })
        });
        self.cache.read(&mut pages.collect(), self.reader, |wanted, page| {
            let (Segment { format, .. }, positions, place) = wanted.purpose;
            let (column, entries) =
                (format.weights(page, self.offset), u64::from(format.page_entries));
            let first = u64::from(wanted.page) * entries;
            for at in positions.start.max(first)..positions.end.min(first + entries) {
                out[place + (at - positions.start) as usize] = column.get(at - first);
            }
        })
    }
}

/// Appends a zero and then the running sums of some weights. It returns where the sum before each of those is.
#[inline(always)]
fn add_up(weights: impl Iterator<Item = Units>, sums: &mut Vec<Units>) -> Range<u64> {
    let (first, mut sum) = (sums.len() as u64, 0);
    sums.push(sum);
    sums.extend(weights.map(|weight| {
        sum += weight;
        sum
    }));
    first..sums.len() as u64 - 1
}
