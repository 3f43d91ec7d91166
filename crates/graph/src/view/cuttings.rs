//! Finds the ends of [runs](super::runs) in segments a page at a time. That is how those on disk are searched, and any that
//! have ties. The searches of a block take their steps in turn, so that their reads of the disk overlap.

use std::ops::Range;

use crate::lists::cuts::Cut;
use crate::lists::sealed::cache::Wanted;
use crate::lists::sealed::format::Edge;
use crate::lists::sealed::segment::{Reader, Segment};
use crate::lists::sealed::shelf::Shelves;
use crate::lists::search::Bracket;
use crate::lists::trimming::Run;
use crate::nodes::When;
use crate::{Damage, Time};

/// With the page that it needs, a search reads up to this many more of its run, on the side where picks will be. That
/// takes the disk no longer, and saves those a read of their own.
const PAGES_AHEAD: u32 = 4;

/// The search for one end of a run.
struct Cutting<'a> {
    bracket: Bracket,
    segment: &'a Segment,
    /// The run's index, and the position at its other end.
    run: usize,
    inmost: u64,
    is_end: bool,
}

pub(super) struct Cuttings<'a> {
    shelves: &'a Shelves,
    when: &'a When,
    reader: Reader,
    all: Vec<Cutting<'a>>,
}

impl<'a> Cuttings<'a> {
    pub fn new(shelves: &'a Shelves, when: &'a When, reader: Reader) -> Self {
        Self { shelves, when, reader, all: Vec::new() }
    }

    /// Begins the search for one end of the run with this index. That for its start must be added first.
    pub fn add(&mut self, segment: &'a Segment, (at, run): (usize, &Run), is_end: bool) {
        let time = run.times[usize::from(is_end)];
        let bracket = Bracket::new(run.array.times, run.start..run.end, time);
        let inmost = if is_end { run.start } else { run.end.saturating_sub(1) };
        self.all.push(Cutting { bracket, segment, run: at, inmost, is_end });
    }

    /// Begins to lengthen a run that ends at the clock's time, up to the first entry of the `rest` that the epoch lacks.
    pub fn add_ties(&mut self, segment: &'a Segment, run: usize, rest: Range<u64>) {
        let (clock, inmost) = (self.when.clock, rest.start);
        let bracket = Bracket::new((clock, segment.format.last + 1), rest, clock + 1);
        self.all.push(Cutting { bracket, segment, run, inmost, is_end: true });
    }

    /// Finishes the searches so far, and cuts their runs.
    pub fn finish(&mut self, runs: &mut [Run]) -> Result<(), Damage> {
        let (all, when, mut wanted) = (&mut self.all, self.when, Vec::new());
        while all.iter().any(|it| it.bracket.is_open()) {
            for (at, cutting) in all.iter_mut().enumerate().filter(|it| it.1.bracket.is_open()) {
                cutting.bracket.aim();
                let (segment, (first, count)) = (cutting.segment, cutting.bracket.window());
                let [page, inmost] =
                    [first + count / 2, cutting.inmost].map(|it| segment.format.place(it as u32).0);
                if let Some((bytes, _)) = segment.in_memory(page * segment.format.page_entries) {
                    cutting.step(page, bytes, when);
                    continue;
                }
                let other = if page.abs_diff(inmost) <= PAGES_AHEAD { inmost } else { page };
                let want = |it| Wanted { segment, page: it, purpose: (it == page).then_some(at) };
                wanted.extend((page.min(other)..=page.max(other)).map(want));
            }
            self.shelves.cache.read(&mut wanted, self.reader, |wanted, bytes| {
                wanted.purpose.inspect(|&at| all[at].step(wanted.page, bytes, when));
            })?;
        }
        all.drain(..).for_each(|it| runs[it.run].cut(it.is_end, it.bracket.found()));
        Ok(())
    }

    /// Remembers where the window begins in some whole runs. Their searches have just read the entries on both sides.
    pub fn leave_cuts(&self, found: &[(Cut, &Segment, Range<u64>, u64)]) -> Result<(), Damage> {
        let (mut times, mut wanted) = (Vec::new(), Vec::new());
        for &(_, segment, ref run, found) in found {
            let format = &segment.format;
            for (position, otherwise) in [(found.wrapping_sub(1), Time::MIN), (found, Time::MAX)] {
                let (page, index) = format.place(position as u32);
                let bytes = run.contains(&position).then(|| segment.in_memory(position as u32));
                if bytes.is_some_and(|it| it.is_none()) {
                    wanted.push(Wanted { segment, page, purpose: times.len() });
                }
                times.push((bytes.flatten().map_or(otherwise, |it| format.time(it.0)), index));
            }
        }
        self.shelves.cache.read(&mut wanted, self.reader, |wanted, page| {
            let (time, index) = &mut times[wanted.purpose];
            *time = wanted.segment.format.times(page).get((*index).into());
        })?;
        for ((cut, _, run, found), [before, after]) in found.iter().zip(times.as_chunks().0) {
            cut.set(found - run.start, (*found > run.start).then_some(before.0), after.0);
        }
        Ok(())
    }
}

impl Cutting<'_> {
    /// Takes a step with all that a page has of its range. A reach ends before any entry that the epoch lacks.
    fn step(&mut self, page: u32, bytes: &[u8], when: &When) {
        let (format, open) = (&self.segment.format, self.bracket.open());
        let start = u64::from(page * format.page_entries);
        let (first, end) =
            (start.max(open.start), open.end.min(start + u64::from(format.page_entries)));
        let edge = |at: u64| format.edge(&bytes[(first + at - start) as usize * format.stride()..]);
        // The answer is often at the start, if that is where an earlier search has ended.
        let (mut low, mut high, mut probe) = (0, end - first, 0);
        while low < high {
            let Edge { known_at, tied_until, .. } = edge(probe);
            let is_earlier =
                known_at < self.bracket.time && (tied_until < when.epoch || !self.is_end);
            (low, high) = if is_earlier { (probe + 1, high) } else { (low, probe) };
            probe = u64::midpoint(low, high);
        }
        self.bracket.narrow(first, end - first, low, |at| edge(at).known_at);
    }
}
