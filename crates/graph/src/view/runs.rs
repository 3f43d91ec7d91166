//! Finding the sealed entries that a read may see, for a block of nodes at a time.
//!
//! Those are a list's runs in some consecutive segments, of which only the first and the last may need a search. As in
//! [`spans`](super::spans), each step runs over the whole block, so that its cache misses overlap. So do its reads of the disk.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::spans::BLOCK;
use crate::lists::cuts::Cut;
use crate::lists::sealed::cache::Wanted;
use crate::lists::sealed::format::Edge;
use crate::lists::sealed::layout::shelf_of;
use crate::lists::sealed::segment::{Reader, Segment};
use crate::lists::sealed::shelf::{Shelves, Start};
use crate::lists::search::Bracket;
use crate::machine::{Subset, prefetch_all};
use crate::nodes::When;
use crate::{Damage, Time};

/// With the page that it needs, a search reads up to this many more of its run, on the side where picks will be. That
/// takes the disk no longer, and saves those a read of their own.
const PAGES_AHEAD: u32 = 4;

/// The sealed entries of one list that a read may see.
#[derive(Clone, Copy, Default)]
pub(super) struct Reach<'a> {
    segments: &'a [Segment],
    /// Where its run in each of those begins and ends.
    starts: &'a [Start],
    ends: &'a [Start],
    /// Where in [`Runs::sums`] the runs' lengths are, added up.
    sums: u32,
    /// Its earliest time, and the time before which it ends.
    since: Time,
    before: Time,
    /// Whether it goes on with the entries of that last time, as far as they are not tied to a later epoch.
    has_ties: bool,
    /// How many entries of the first run are too early.
    skipped: u64,
    pub len: u64,
    /// Whether the read's times end before the unsealed entries begin.
    pub is_all: bool,
}

/// The search for one end of a [`Reach`].
struct Cutting<'a> {
    bracket: Bracket,
    segment: &'a Segment,
    /// What its next step reads, if the segment is in memory, and how many entries that is.
    bytes: &'a [u8],
    count: u8,
    is_end: bool,
    reach: u16,
}

pub(super) struct Runs<'a> {
    shelves: &'a Shelves,
    when: &'a When,
    pub reader: Reader,
    /// The start of the window at the newest epoch, if the read begins at that of its own.
    newest_horizon: Option<Time>,
    pub found: Vec<Reach<'a>>,
    sums: Vec<u64>,
    /// How often the most runs that any reach has must be halved to leave one.
    halvings: u32,
    cuts: Vec<Option<Cut<'a>>>,
    cuttings: Vec<Cutting<'a>>,
    wanted: Vec<Wanted<'a, Option<usize>>>,
}

#[inline(always)]
fn number(start: &Start) -> u64 {
    u32::from_le_bytes(*start).into()
}

impl Reach<'_> {
    /// The positions of its first run or its last.
    #[inline(always)]
    fn run(&self, is_last: bool) -> Range<u64> {
        let run = if is_last { self.ends.len() - 1 } else { 0 };
        number(&self.starts[run])..number(&self.ends[run])
    }
}

impl<'a> Runs<'a> {
    pub fn new(
        shelves: &'a Shelves,
        when: &'a When,
        reader: Reader,
        newest_horizon: Option<Time>,
    ) -> Self {
        let (found, sums, halvings, cuts, cuttings, wanted) = Default::default();
        Self {
            shelves,
            when,
            reader,
            newest_horizon,
            found,
            sums,
            halvings,
            cuts,
            cuttings,
            wanted,
        }
    }

    /// Finds the reaches of up to [`BLOCK`] slots. `times` gives the earliest and the latest time for each.
    pub fn find(
        &mut self,
        slots: &[u32],
        times: impl Fn(usize) -> (Time, Time),
    ) -> Result<(), Damage> {
        self.find_segments(slots, times);
        self.add_up();
        self.search()?;
        for &Cutting { ref bracket, reach, is_end, .. } in &self.cuttings {
            let reach = &mut self.found[usize::from(reach)];
            let outside = match is_end {
                true => reach.run(true).end - bracket.found(),
                false => bracket.found() - reach.run(false).start,
            };
            reach.skipped += if is_end { 0 } else { outside };
            reach.len = reach.len.saturating_sub(outside);
        }
        if self.cuts.is_empty() { Ok(()) } else { self.leave_cuts() }
    }

    /// The segment of an entry of a reach, and its position there.
    #[inline(always)]
    pub fn locate(&self, at: usize, entry: u64) -> (&'a Segment, u32) {
        let Reach { segments, ends, sums, skipped, .. } = self.found[at];
        let (sums, entry) = (&self.sums[sums as usize..][..ends.len()], entry + skipped);
        let (mut run, mut left) = (0, sums.len());
        // Every entry of the block takes the same number of steps, which the processor can predict.
        for _ in 0..self.halvings {
            let later = run + left / 2;
            run = select_unpredictable(sums[later.saturating_sub(1)] <= entry, later, run);
            left -= left / 2;
        }
        (&segments[run], (number(&ends[run]) + entry - sums[run]) as u32)
    }

    /// The segments of a reach, each with the positions that it has there. Some of those may be empty.
    #[inline(always)]
    pub fn ranges(&self, at: usize) -> impl Iterator<Item = (&'a Segment, Range<u64>)> {
        let Reach { segments, starts, ends, mut skipped, mut len, .. } = self.found[at];
        segments.iter().zip(starts.iter().zip(ends)).map(move |(segment, (start, end))| {
            let first = number(end).min(number(start) + skipped);
            let count = len.min(number(end) - first);
            (skipped, len) = (skipped - (first - number(start)), len - count);
            (segment, first..first + count)
        })
    }

    #[inline(never)]
    fn find_segments(&mut self, slots: &[u32], times: impl Fn(usize) -> (Time, Time)) {
        let When { epoch, clock, .. } = *self.when;
        self.found.clear();
        self.cuts.clear();
        self.cuts.resize(self.newest_horizon.map_or(0, |_| slots.len()), None);
        self.found.extend(slots.iter().enumerate().map(
            #[inline(always)]
            |(at, &slot)| {
                let (since, until) = times(at);
                let Some(shelf) = self.shelves.get(shelf_of(slot)) else { return Reach::default() };
                let is_all = until < shelf.layout.through;
                let (node, until) = (slot - shelf.first_slot, until.min(clock));
                let shelf =
                    if self.newest_horizon.is_some() { shelf } else { shelf.as_of(since, until) };
                let within = shelf.between(since, until);
                let ([starts, ends], segments) =
                    (shelf.runs(node, within.clone()), &shelf.segments[within]);
                if let Some((horizon, first)) = self.newest_horizon.zip(segments.first())
                    && (first.format.first..=first.format.last).contains(&horizon)
                {
                    self.cuts[at] = first.cut(node, shelf.layout.nodes);
                }
                let has_ties = until == clock
                    && segments
                        .last()
                        .is_some_and(|it| epoch <= it.format.ties[1] && clock <= it.format.last);
                let before = until.saturating_add((!has_ties).into());
                Reach {
                    segments,
                    starts,
                    ends,
                    since,
                    before,
                    has_ties,
                    is_all,
                    ..Reach::default()
                }
            },
        ));
    }

    /// Adds up the runs' lengths, and begins the searches.
    #[inline(never)]
    fn add_up(&mut self) {
        prefetch_all(&self.found, |reach, fetch| {
            fetch.add_ends(reach.starts);
            fetch.add(reach.ends.last());
        });
        prefetch_all(&self.cuts, |cut, fetch| fetch.add(cut.map(|it| it.word)));
        let mut searched = [(); 2].map(|()| Subset::<BLOCK>::default());
        self.sums.clear();
        for (at, reach) in self.found.iter_mut().enumerate() {
            let Reach { segments, starts, ends, since, before, .. } = *reach;
            let Some(last) = ends.len().checked_sub(1) else { continue };
            let mut sum = 0;
            reach.sums = self.sums.len() as u32;
            self.sums.extend(starts.iter().zip(ends).map(|(start, end)| {
                sum += number(end) - number(start);
                sum
            }));
            let (expired, is_known) =
                self.cuts.get(at).copied().flatten().map_or((0, false), |it| it.expired(since));
            reach.skipped = sum.min(expired * u64::from(is_known));
            reach.len = sum - reach.skipped;
            searched[0].add_if((since > segments[0].format.first) & !is_known, at);
            searched[1].add_if(before <= segments[last].format.last, at);
        }
        let most = self.found.iter().map(|it| it.ends.len()).max().unwrap_or(0);
        self.halvings = most.next_power_of_two().ilog2();
        self.cuttings.clear();
        for (searched, is_end) in searched.iter().zip([false, true]) {
            self.cuttings.extend(searched.iter().map(|at| {
                let reach = &self.found[at];
                let (run, time) =
                    if is_end { (reach.ends.len() - 1, reach.before) } else { (0, reach.since) };
                let segment = &reach.segments[run];
                let bracket = Bracket::new(
                    (segment.format.first, segment.format.last),
                    reach.run(is_end),
                    time,
                );
                Cutting { bracket, segment, bytes: &[], count: 0, is_end, reach: at as u16 }
            }));
        }
    }

    /// Takes the steps of all the searches in turn.
    #[inline(never)]
    fn search(&mut self) -> Result<(), Damage> {
        let (mut open, mut on_disk) = <(Subset<{ 2 * BLOCK }>, Subset<{ 2 * BLOCK }>)>::default();
        for (at, Cutting { bracket, segment, .. }) in self.cuttings.iter().enumerate() {
            open.add_if(bracket.is_open() & segment.memory.is_some(), at);
            on_disk.add_if(bracket.is_open() & segment.memory.is_none(), at);
        }
        while !open.is_empty() {
            prefetch_all(open.iter(), |at, fetch| {
                let Cutting { bracket, segment, bytes, count, .. } = &mut self.cuttings[at];
                bracket.aim();
                let (first, wanted) = bracket.window();
                let (found, in_page) = segment.in_memory(first as u32).expect("it is in memory");
                (*bytes, *count) = (found, wanted.min(in_page.into()) as u8);
                let last =
                    (usize::from(*count) - 1) * segment.format.stride() + size_of::<u64>() - 1;
                [0, last / 2, last].into_iter().for_each(|at| fetch.add(found.get(at)));
            });
            open.retain(
                #[inline(always)]
                |at| {
                    let Cutting { ref mut bracket, segment, bytes, count, .. } = self.cuttings[at];
                    let (times, count) = (segment.format.times(bytes), count.into());
                    bracket.narrow(
                        bracket.window().0,
                        count,
                        times.count_earlier(count, bracket.time),
                        |at| times.get(at),
                    )
                },
            );
        }
        self.search_pages(on_disk)?;
        if self.found.iter().any(|it| it.has_ties) { self.settle_ties() } else { Ok(()) }
    }

    /// Goes on from the first entries with the clock's time, to the first that the epoch lacks.
    #[inline(never)]
    fn settle_ties(&mut self) -> Result<(), Damage> {
        let (mut open, clock) = (Subset::default(), self.when.clock);
        for (at, Cutting { bracket, segment, reach, is_end, .. }) in
            self.cuttings.iter_mut().enumerate()
        {
            let reach = &self.found[usize::from(*reach)];
            if *is_end && reach.has_ties {
                *bracket = Bracket::new(
                    (clock, segment.format.last + 1),
                    bracket.found()..reach.run(true).end,
                    clock + 1,
                );
                open.add_if(bracket.is_open(), at);
            }
        }
        self.search_pages(open)
    }

    /// Remembers where the searches found the window to begin. They have just read the entries on both sides.
    #[inline(never)]
    fn leave_cuts(&mut self) -> Result<(), Damage> {
        let cut_of = |it: &Cutting| self.cuts[usize::from(it.reach)].filter(|_| !it.is_end);
        let found = self.cuttings.iter().filter_map(|it| {
            Some((
                cut_of(it)?,
                it.segment,
                self.found[usize::from(it.reach)].run(false),
                it.bracket.found(),
            ))
        });
        let mut times = Vec::new();
        for (_, segment, run, found) in found.clone() {
            let format = &segment.format;
            for (position, otherwise) in [(found.wrapping_sub(1), Time::MIN), (found, Time::MAX)] {
                let (page, index) = format.place(position as u32);
                let bytes = run.contains(&position).then(|| segment.in_memory(position as u32));
                if bytes.is_some_and(|it| it.is_none()) {
                    self.wanted.push(Wanted { segment, page, purpose: Some(times.len()) });
                }
                times.push((bytes.flatten().map_or(otherwise, |it| format.time(it.0)), index));
            }
        }
        self.shelves.cache.read(&mut self.wanted, self.reader, |wanted, page| {
            let Some((time, index)) = wanted.purpose.map(|at| &mut times[at]) else { return };
            *time = wanted.segment.format.times(page).get((*index).into());
        })?;
        for ((cut, _, run, found), [before, after]) in found.zip(times.as_chunks().0) {
            cut.set(found - run.start, (found > run.start).then_some(before.0), after.0);
        }
        Ok(())
    }

    /// Finishes some searches, with steps that look at a whole page.
    #[inline(never)]
    fn search_pages(&mut self, mut open: Subset<{ 2 * BLOCK }>) -> Result<(), Damage> {
        while !open.is_empty() {
            for at in open.iter() {
                let cutting @ &mut Cutting { segment, reach, is_end, .. } = &mut self.cuttings[at];
                let run = self.found[usize::from(reach)].run(is_end);
                cutting.bracket.aim();
                let (first, count) = cutting.bracket.window();
                let inmost = if is_end { run.start } else { run.end - 1 };
                let [page, inmost] =
                    [first + count / 2, inmost].map(|it| segment.format.place(it as u32).0);
                if let Some((bytes, _)) = segment.in_memory(page * segment.format.page_entries) {
                    cutting.step(page, bytes, self.when);
                    continue;
                }
                let other = if page.abs_diff(inmost) <= PAGES_AHEAD { inmost } else { page };
                let wanted = |it| Wanted { segment, page: it, purpose: (it == page).then_some(at) };
                self.wanted.extend((page.min(other)..=page.max(other)).map(wanted));
            }
            self.shelves.cache.read(&mut self.wanted, self.reader, |wanted, bytes| {
                wanted.purpose.inspect(|&at| self.cuttings[at].step(wanted.page, bytes, self.when));
            })?;
            open.retain(|at| self.cuttings[at].bracket.is_open());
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
