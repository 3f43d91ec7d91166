//! Finding the entries that are [ahead](crate::time::ahead) of the clock, with which each list goes on.
//!
//! A list's entries may lie in several levels of the index, between those of later epochs. For most lists they are a
//! few, and their pointers are copied and sorted. A hub may have a million, so a list is *long* if any level has more than a few of its entries. It is described by
//! the stretches of the levels that make it up. A read does that once, however many of its subgraphs reach the hub.

use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};

use foldhash::HashMap;

use super::spans::BLOCK;
use crate::Time;
use crate::nodes::When;
use crate::time::ahead::{Ahead, NewEntries};
use crate::time::level::{FEW_POINTERS, Level, Pointer, key_of};

/// The entries of long lists are numbered from here on, and the others from 0.
pub(super) const FIRST_LONG: u32 = 1 << 31;

/// The entries that wait at one epoch, as one read finds them.
pub(super) struct WaitingEntries<'a> {
    all: &'a Ahead,
    /// The levels that may have any, oldest first.
    levels: Vec<&'a Level>,
    /// The epoch has this many of the runs.
    runs: u32,
    /// They are all later than this.
    pub clock: Time,
    found: RefCell<Found>,
    /// The entries of the epoch's last runs, if the read is large. Finding any other run takes a walk through a tree.
    last_runs: Vec<&'a NewEntries>,
}

#[derive(Default)]
struct Found {
    /// The entries of the present block's short lists, level by level. Each has its list's place in the block as its key.
    met: Vec<Pointer>,
    /// The same in order.
    short: Vec<Pointer>,
    /// The stretches of all long lists so far, in order of their entries' numbers.
    stretches: Vec<Stretch>,
    /// The numbers of each long list's entries, by key.
    long: HashMap<u32, Range<u32>>,
}

impl Found {
    /// Puts the first `total` pointers that were met in order, given how many each list has. Returns where each ends.
    #[inline(always)]
    fn sort_out(&mut self, total: usize, counts: &[u32]) -> [u32; BLOCK] {
        let (mut ends, mut start) = ([0; BLOCK], 0);
        for (end, count) in ends.iter_mut().zip(counts) {
            (*end, start) = (start, start + count);
        }
        self.short.resize(total, Pointer::default());
        for &pointer in &self.met[..total] {
            let end = &mut ends[pointer.key as usize % BLOCK];
            self.short[*end as usize] = pointer;
            *end += 1;
        }
        // Later levels mostly have later times, so few lists need sorting.
        for at in 1..total {
            let [before, it] = [self.short[at - 1], self.short[at]];
            if (before.key == it.key) & (before.time >= it.time) && before > it {
                let list = it.key as usize;
                self.short[(ends[list] - counts[list]) as usize..ends[list] as usize]
                    .sort_unstable();
            }
        }
        ends
    }
}

/// Consecutive pointers of one level, which end at the place `end` there and at the entry numbered `next`.
struct Stretch {
    level: u32,
    end: u32,
    next: u32,
}

impl<'a> WaitingEntries<'a> {
    /// It is `None` if no entry waits at that epoch.
    pub fn new(all: &'a Ahead, &When { epoch, clock, .. }: &When) -> Option<Self> {
        let runs = all.reaches_past(clock).then(|| all.count_at(epoch))?;
        let mut levels =
            Vec::from_iter(all.index().levels_after(clock).filter(|it| it.runs[0] < runs));
        levels.reverse();
        let (found, last_runs) = Default::default();
        (!levels.is_empty()).then_some(Self { all, levels, runs, clock, found, last_runs })
    }

    /// The same, for a read that picks from so many lists.
    pub fn for_picks(self, lists: usize) -> Self {
        let first = self.all.count_by(self.clock).max(self.runs.saturating_sub(lists as u32));
        let runs = self.all.from(first as usize).take(self.runs.saturating_sub(first) as usize);
        Self { last_runs: runs.map(|run| &*run.items).collect(), ..self }
    }

    /// Finds the entries of up to [`BLOCK`] slots that have one of `times(at)`, and calls `each(at, numbers)` for
    /// each slot that may have any. Those numbers hold until the next call.
    pub fn find(
        &self,
        slots: &[u32],
        times: impl Fn(usize) -> RangeInclusive<Time>,
        mut each: impl FnMut(usize, Range<u32>),
    ) {
        // A subgraph's lists come together, and most subgraphs are of the past.
        if (0..slots.len()).all(|at| *times(at).end() <= self.clock) {
            return;
        }
        let found = &mut *self.found.borrow_mut();
        let (mut keys, mut bounds) = ([0; BLOCK], [(0, 0); BLOCK]);
        let (mut origins, mut count) = ([0; BLOCK], 0);
        for (at, &slot) in slots.iter().enumerate() {
            let (since, until) = times(at).into_inner();
            (origins[count], keys[count], bounds[count]) =
                (at as u16, key_of(slot), (self.clock.max(since.saturating_sub(1)), until));
            count += usize::from(until > self.clock);
        }
        let (keys, mut counts, mut is_long) = (&keys[..count], [0; BLOCK], [false; BLOCK]);
        let mut total = 0;
        for level in &self.levels {
            for at in level.fetch::<BLOCK>(keys).iter() {
                let (key, (after, until), before) = (keys[at], bounds[at], total);
                let mut places = level.near(key);
                if places.len() > FEW_POINTERS {
                    places = level.find(key, after, until);
                }
                if places.len() > FEW_POINTERS {
                    is_long[at] = true;
                    continue;
                }
                if found.met.len() < total + FEW_POINTERS {
                    found.met.resize(2 * (total + FEW_POINTERS), Pointer::default());
                }
                // Each pointer is written, and kept only if it is wanted, since a branch would often be mispredicted.
                for &it @ Pointer { time, run, .. } in &level.pointers[places] {
                    found.met[total] = Pointer { key: at as u32, ..it };
                    total += usize::from(
                        (it.key == key) & (after < time) & (time <= until) & (run < self.runs),
                    );
                }
                counts[at] += (total - before) as u32;
            }
        }
        let ends = found.sort_out(total, &counts[..keys.len()]);
        for (at, &key) in keys.iter().enumerate() {
            let short = ends[at] - counts[at]..ends[at];
            let numbers = if is_long[at] { self.find_long(key, bounds[at], found) } else { short };
            each(origins[at].into(), numbers);
        }
    }

    #[inline(never)]
    fn find_long(&self, key: u32, (after, until): (Time, Time), found: &mut Found) -> Range<u32> {
        let Found { stretches, long, .. } = found;
        let all = long.entry(key).or_insert_with(|| self.add_stretches(key, stretches)).clone();
        let end_of = |time| {
            let Range { mut start, mut end } = all.clone();
            while start < end {
                let middle = start.midpoint(end);
                match self.in_stretches(stretches, middle).time <= time {
                    true => start = middle + 1,
                    false => end = middle,
                }
            }
            start
        };
        end_of(after)..end_of(until.max(after))
    }

    /// Appends the stretches of a list, and returns the numbers of its entries.
    fn add_stretches(&self, key: u32, stretches: &mut Vec<Stretch>) -> Range<u32> {
        let first = stretches.last().map_or(FIRST_LONG, |last| last.next);
        let rest = self.levels.iter().map(|level| level.find(key, self.clock, Time::MAX));
        let (mut rest, mut next) = (Vec::from_iter((0..).zip(rest)), first);
        loop {
            rest.retain(|(_, places)| !places.is_empty());
            let head = |(level, places): &(u32, Range<usize>)| {
                self.levels[*level as usize].pointers[places.start]
            };
            rest.sort_unstable_by_key(head);
            let bound = rest.get(1).map(head);
            let Some(&mut (level, ref mut places)) = rest.first_mut() else { return first..next };
            let own = self.levels[level as usize];
            let count =
                bound.map_or(places.len(), |it| count_before(&own.pointers[places.clone()], it));
            own.select(places.start..places.start + count, self.runs, |some| {
                stretches.pop_if(|last| (last.level, last.end as usize) == (level, some.start));
                next += some.len() as u32;
                stretches.push(Stretch { level, end: some.end as u32, next });
            });
            places.start += count;
        }
    }

    fn in_stretches(&self, stretches: &[Stretch], number: u32) -> Pointer {
        let Stretch { level, end, next } =
            stretches[stretches.partition_point(|it| it.next <= number)];
        self.levels[level as usize].pointers[(end - (next - number)) as usize]
    }

    /// The run that has an entry, and the entry's index in it.
    #[inline]
    pub fn entry(&self, number: u32) -> (&'a NewEntries, usize) {
        let found = self.found.borrow();
        let pointer = match number < FIRST_LONG {
            true => found.short[number as usize],
            false => self.in_stretches(&found.stretches, number),
        };
        let at = (pointer.run as usize + self.last_runs.len()).wrapping_sub(self.runs as usize);
        let run = self.last_runs.get(at).copied();
        (run.unwrap_or_else(|| &self.all.run_of(pointer).items), pointer.at as usize)
    }
}

/// How many of some pointers are before `bound`, if the first one is. It is quick if they are few.
fn count_before(pointers: &[Pointer], bound: Pointer) -> usize {
    let mut known = 1;
    while pointers.get(2 * known).is_some_and(|&it| it < bound) {
        known *= 2;
    }
    known + pointers[known..pointers.len().min(2 * known)].partition_point(|&it| it < bound)
}
