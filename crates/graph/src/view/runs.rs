//! Finding the sealed entries that a read may see, for a block of nodes at a time.
//!
//! Those are a list's runs in some consecutive segments, of which only the first and the last may need a search. As in
//! [`spans`](super::spans), each step runs over the whole block, so that its cache misses overlap. So do its reads of the disk.

use super::spans::BLOCK;
use crate::lists::sealed::cache::Wanted;
use crate::lists::sealed::layout::{shelf_of, slots_of};
use crate::lists::sealed::segment::{Reader, Segment};
use crate::lists::sealed::shelf::{Shelves, Start};
use crate::lists::search::{Bracket, WINDOW};
use crate::machine::{LINE_BYTES, Subset, prefetch_all};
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
    sums: usize,
    /// How many entries of the first run are too early.
    skipped: u64,
    pub len: u64,
}

/// The search for one end of a [`Reach`].
struct Cutting<'a> {
    bracket: Bracket,
    segment: &'a Segment,
    /// The position of the run's entry that is furthest inside the reach.
    inmost: u32,
    /// This many entries from the place that is found are within the reach too. See [ties](crate::lists::sealed::ties).
    tied: u32,
    reach: u16,
    is_end: bool,
}

pub(super) struct Runs<'a> {
    shelves: &'a Shelves,
    when: &'a When,
    reader: Reader,
    pub found: Vec<Reach<'a>>,
    sums: Vec<u64>,
    /// For each reach, its earliest time, the time before which it ends, and how many entries it has with that time.
    bounds: Vec<(Time, Time, u32)>,
    cuttings: Vec<Cutting<'a>>,
    wanted: Vec<Wanted<'a, Option<usize>>>,
}

#[inline(always)]
fn number(start: &Start) -> u64 {
    u32::from_le_bytes(*start).into()
}

impl<'a> Runs<'a> {
    pub fn new(shelves: &'a Shelves, when: &'a When, reader: Reader) -> Self {
        let (found, sums, bounds, cuttings, wanted) = Default::default();
        Self { shelves, when, reader, found, sums, bounds, cuttings, wanted }
    }

    /// Finds the reaches of up to [`BLOCK`] slots. `times` gives the earliest and the latest time for each.
    pub fn find(
        &mut self,
        slots: &[u32],
        times: impl Fn(usize) -> (Time, Time),
    ) -> Result<(), Damage> {
        self.find_segments(slots, times);
        prefetch_all(&self.found, |Reach { starts, ends, .. }, fetch| {
            fetch.add(starts.first());
            fetch.add(starts.get(LINE_BYTES / 8..).and_then(<[_]>::last));
            fetch.add(ends.first().filter(|_| ends.len() > LINE_BYTES / 8));
            fetch.add(ends.last());
        });
        self.add_up();
        self.search()?;
        for &Cutting { ref bracket, tied, reach, is_end, .. } in &self.cuttings {
            let reach = &mut self.found[usize::from(reach)];
            let outside = match is_end {
                true => number(&reach.ends[reach.ends.len() - 1])
                    .saturating_sub(bracket.found() + u64::from(tied)),
                false => bracket.found() - number(&reach.starts[0]),
            };
            reach.skipped += if is_end { 0 } else { outside };
            reach.len = reach.len.saturating_sub(outside);
        }
        Ok(())
    }

    /// Returns a function that gives the segment and the position of each entry of a reach.
    #[inline(always)]
    pub fn locator(&self, at: usize) -> impl Fn(u64) -> (&'a Segment, u32) {
        let Reach { segments, ends, sums, skipped, .. } = self.found[at];
        let sums = &self.sums[sums..][..ends.len()];
        move |entry| {
            let run = sums[..sums.len() - 1].partition_point(|&sum| sum <= entry + skipped);
            (&segments[run], (number(&ends[run]) + entry + skipped - sums[run]) as u32)
        }
    }

    #[inline(never)]
    fn find_segments(&mut self, slots: &[u32], times: impl Fn(usize) -> (Time, Time)) {
        let When { epoch, clock, .. } = *self.when;
        self.found.clear();
        self.bounds.resize(slots.len(), (0, 0, 0));
        self.found.extend(slots.iter().zip(&mut self.bounds).enumerate().map(
            |(at, (&slot, bounds))| {
                let Some(shelf) = self.shelves.get(shelf_of(slot)) else { return Reach::default() };
                let (since, until) = times(at);
                let is_tied = clock < shelf.layout.through && until >= clock;
                let until = until.min(clock);
                *bounds = match is_tied.then(|| shelf.ties.at(slot, epoch, clock)).flatten() {
                    Some(tied) => (since, clock, tied),
                    None => (since, until.saturating_add(1), 0),
                };
                let (node, within) = (
                    slot - slots_of(shelf.layout.number, u32::MAX).start,
                    shelf.between(since, until),
                );
                let [starts, ends] = shelf.runs(node, within.clone());
                Reach { segments: &shelf.segments[within], starts, ends, ..Reach::default() }
            },
        ));
    }

    /// Adds up the runs' lengths, and begins the searches.
    #[inline(never)]
    fn add_up(&mut self) {
        self.sums.clear();
        self.cuttings.clear();
        for (at, (reach, &(since, before, tied))) in
            self.found.iter_mut().zip(&self.bounds).enumerate()
        {
            let Reach { segments, starts, ends, .. } = *reach;
            let Some(last) = ends.len().checked_sub(1) else { continue };
            let mut sum = 0;
            reach.sums = self.sums.len();
            self.sums.extend(starts.iter().zip(ends).map(|(start, end)| {
                sum += number(end) - number(start);
                sum
            }));
            reach.len = sum;
            for (run, time, is_end) in [(0, since, false), (last, before, true)] {
                let (segment, positions) =
                    (&segments[run], number(&starts[run])..number(&ends[run]));
                let times @ (first, last) = (segment.format.first, segment.format.last);
                if if is_end { time <= last } else { time > first } {
                    let inmost =
                        if is_end { positions.start } else { positions.end.saturating_sub(1) }
                            as u32;
                    let bracket = Bracket::new(times, positions, time);
                    self.cuttings.push(Cutting {
                        bracket,
                        segment,
                        inmost,
                        tied,
                        reach: at as u16,
                        is_end,
                    });
                }
            }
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
        let window = |&Cutting { ref bracket, segment, .. }: &Cutting<'a>| {
            let (first, count) = bracket.window();
            let (bytes, in_page) = segment.in_memory(first as u32).expect("it is in memory");
            (bytes, first, count.min(in_page.into()) as usize, &segment.format)
        };
        while !open.is_empty() {
            prefetch_all(open.iter(), |at, fetch| {
                let (bytes, _, count, format) = window(&self.cuttings[at]);
                let last = (count - 1) * format.stride() + size_of::<u64>() - 1;
                [0, last / 2, last].into_iter().for_each(|at| fetch.add(bytes.get(at)));
            });
            open.retain(|at| {
                let (bytes, first, count, format) = window(&self.cuttings[at]);
                let bracket = &mut self.cuttings[at].bracket;
                let earlier =
                    format.count_earlier::<{ WINDOW as usize }>(bytes, count, bracket.time);
                bracket.narrow(first, count as u64, earlier, |at| {
                    format.time(&bytes[at as usize * format.stride()..])
                })
            });
        }
        while !on_disk.is_empty() {
            self.step_on_disk(on_disk.iter())?;
            on_disk.retain(|at| self.cuttings[at].bracket.is_open());
        }
        Ok(())
    }

    /// Takes a step of some searches, which looks at a whole page.
    #[inline(never)]
    fn step_on_disk(&mut self, open: impl Iterator<Item = usize>) -> Result<(), Damage> {
        for at in open {
            let Cutting { ref bracket, segment, inmost, .. } = self.cuttings[at];
            let (first, count) = bracket.window();
            let [page, inmost] =
                [(first + count / 2) as u32, inmost].map(|it| segment.format.place(it).0);
            let other = if page.abs_diff(inmost) <= PAGES_AHEAD { inmost } else { page };
            let wanted = |it| Wanted { segment, page: it, purpose: (it == page).then_some(at) };
            self.wanted.extend((page.min(other)..=page.max(other)).map(wanted));
        }
        self.shelves.cache.read(
            &mut self.wanted,
            self.reader,
            |&Wanted { segment, page, purpose }, bytes| {
                let Some(Cutting { bracket, .. }) = purpose.map(|at| &mut self.cuttings[at]) else {
                    return;
                };
                let (format, open) = (&segment.format, bracket.open());
                let start = u64::from(page * format.page_entries);
                let (first, end) =
                    (start.max(open.start), open.end.min(start + u64::from(format.page_entries)));
                let time = |at: u64| {
                    format.time(&bytes[(first + at - start) as usize * format.stride()..])
                };
                let (mut low, mut high) = (0, end - first);
                while low < high {
                    let probe = u64::midpoint(low, high);
                    (low, high) =
                        if time(probe) < bracket.time { (probe + 1, high) } else { (low, probe) };
                }
                bracket.narrow(first, end - first, low, time);
            },
        )
    }
}
