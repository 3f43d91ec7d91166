//! Finding the entries that are [ahead](crate::time::ahead) of the clock, with which each list goes on.
//!
//! A list's entries may lie in several levels of the index, between those of later epochs. For most lists they are a
//! few, and their pointers are copied and sorted. A hub may have a million, so a *long* list is instead described by
//! the stretches of the levels that make it up. A read does that once, however many of its subgraphs reach the hub.

use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};

use foldhash::HashMap;

use super::spans::BLOCK;
use crate::Time;
use crate::machine::{Subset, prefetch_all};
use crate::nodes::When;
use crate::time::ahead::{Ahead, NewEntries};
use crate::time::level::{Level, Pointer, key_of};

/// A list is long if one level has more of its entries than this.
const SHORT: usize = 32;
/// The entries of long lists are numbered from here on, and the others from 0.
const FIRST_LONG: u32 = 1 << 31;

/// The entries that wait at one epoch, as one read finds them.
pub(super) struct WaitingEntries<'a> {
    all: &'a Ahead,
    /// The levels that may have any.
    levels: Vec<&'a Level>,
    /// The epoch has this many of the runs.
    runs: u32,
    clock: Time,
    found: RefCell<Found>,
}

#[derive(Default)]
struct Found {
    /// The entries of the present block's short lists.
    short: Vec<Pointer>,
    /// The stretches of all long lists so far, in order of their entries' numbers.
    stretches: Vec<Stretch>,
    /// The numbers of each long list's entries, by key.
    long: HashMap<u32, Range<u32>>,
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
        let levels = Vec::from_iter(all.index().levels_after(clock).filter(|it| it.runs[0] < runs));
        (!levels.is_empty()).then(|| Self { all, levels, runs, clock, found: Default::default() })
    }

    /// Finds the entries of up to [`BLOCK`] slots that have one of `times(at)`, and calls `each(at, numbers)` for
    /// the slots that may have any. Those numbers hold until the next call.
    pub fn find(
        &self,
        slots: &[u32],
        times: impl Fn(usize) -> RangeInclusive<Time>,
        mut each: impl FnMut(usize, Range<u32>),
    ) {
        let (found, key) = (&mut *self.found.borrow_mut(), |at: usize| key_of(slots[at]));
        let mut may_have = [false; BLOCK];
        for level in &self.levels {
            prefetch_all(0..slots.len(), |at, fetch| fetch.add(Some(level.bucket(key(at)))));
            let mut here = Subset::<BLOCK>::default();
            (0..slots.len()).for_each(|at| here.add_if(level.may_have(key(at)), at));
            prefetch_all(here.iter(), |at, fetch| {
                let near = level.near(key(at));
                may_have[at] = true;
                fetch.add(level.pointers.get(near.start));
                fetch.add(level.pointers.get(near.end - 1));
            });
        }
        let mut doubtful = Subset::<BLOCK>::default();
        (0..slots.len()).for_each(|at| doubtful.add_if(may_have[at], at));
        found.short.clear();
        for at in doubtful.iter() {
            let (since, until) = times(at).into_inner();
            let bounds = (self.clock.max(since.saturating_sub(1)), until);
            let short = self.find_short(key(at), bounds, &mut found.short);
            each(at, short.unwrap_or_else(|| self.find_long(key(at), bounds, found)));
        }
    }

    /// Appends a list's entries that are later than `after` and not later than `until`, unless it is long.
    #[inline(always)]
    fn find_short(
        &self,
        key: u32,
        (after, until): (Time, Time),
        short: &mut Vec<Pointer>,
    ) -> Option<Range<u32>> {
        let first = short.len();
        for level in self.levels.iter().filter(|level| level.may_have(key)) {
            let mut places = level.near(key);
            if places.len() > SHORT {
                places = level.find(key, after, until);
            }
            if places.len() > SHORT {
                short.truncate(first);
                return None;
            }
            for &it in &level.pointers[places] {
                let Pointer { time, run, .. } = it;
                let is_wanted =
                    (it.key == key) & (after < time) & (time <= until) & (run < self.runs);
                short.push(it);
                short.truncate(short.len() - usize::from(!is_wanted));
            }
        }
        short[first..].sort_unstable();
        Some(first as u32..short.len() as u32)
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
        (&self.all.run_of(pointer).items, pointer.at as usize)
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
