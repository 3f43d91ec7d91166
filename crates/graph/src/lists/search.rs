//! Finding a time among the ascending times of a list, eight entries in each step.
//!
//! A search says which entries its next step reads, so a caller that takes the steps of many searches in
//! turn can fetch those together. A step guesses the place from the times on either side. The first guess takes
//! the list to span the times of its whole stripe, which needs no read. If the times are spread evenly, a short
//! list then takes one step, and a list of any length three or four. In case they are not, a step that came
//! little closer is followed by one at the list's end, and every second step after the first few halves the
//! range. So no search takes more than O(log degree) steps.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::array::{EntryArray, WINDOW};
use crate::Time;
use crate::machine::{Prefetcher, Subset, prefetch_all};

/// A search interpolates for this many steps. After that, every second step halves the range.
const GUESSES: u32 = 4;

/// A step reads only one entry if its guess is likely to be off by more than the root of this. That tells nearly as
/// much, for fewer cache lines.
const FAR_VARIANCE: f32 = 64.0;

/// The most searches that take their steps in turn.
const TOGETHER: usize = 512;

/// What a search knows, wherever the times are. No step branches on what it reads.
#[derive(Clone, Copy)]
pub(crate) struct Bracket {
    pub time: Time,
    /// The times before `low` are earlier than the one sought, and those from `high` on are not.
    low: u64,
    high: u64,
    /// The first entry that the next step reads, and how many it reads.
    probe: u64,
    count: u8,
    /// How far the time sought is from the times on either side of the range. They are only for guessing.
    gaps: [f32; 2],
    /// A bit for each of those that was read from the list.
    read_sides: u8,
    /// Whether the last step came little closer than the one before it on that side.
    is_stuck: bool,
    steps: u32,
}

/// The distance from one time to a later one.
#[inline(always)]
fn gap(from: Time, to: Time) -> f32 {
    (to.wrapping_sub(from) as f32).abs()
}

impl Bracket {
    /// Begins a search among positions whose times are all from `earliest` to `latest`.
    #[inline(always)]
    pub fn new(
        (earliest, latest): (Time, Time),
        Range { start, end }: Range<u64>,
        time: Time,
    ) -> Self {
        let (low, high) = (
            select_unpredictable(time > latest, end, start),
            select_unpredictable((time <= earliest) & (time <= latest), start, end),
        );
        let gaps = [gap(earliest, time) - 0.5, gap(time, latest) + 0.5];
        Self {
            time,
            low,
            high,
            probe: start,
            count: 0,
            gaps,
            read_sides: 0,
            is_stuck: false,
            steps: 0,
        }
    }

    /// The position of the first time that is not earlier than the one sought, once no step is left.
    #[inline(always)]
    pub fn found(&self) -> u64 {
        self.low
    }

    /// The positions that are still in doubt.
    pub fn open(&self) -> Range<u64> {
        self.low..self.high
    }

    /// Whether a step is left.
    #[inline(always)]
    pub fn is_open(&self) -> bool {
        self.low < self.high
    }

    /// Chooses the entries that the next step reads.
    #[inline(always)]
    pub fn aim(&mut self) {
        let mut share = self.gaps[0] / (self.gaps[0] + self.gaps[1]);
        if self.is_stuck | (self.steps > GUESSES) {
            share = match (self.is_stuck, self.read_sides) {
                (true, 1) => 1.0,
                (true, 2) => 0.0,
                _ if self.steps > GUESSES && self.steps % 2 == 1 => 0.5,
                _ => share,
            };
        }
        self.aim_at(share);
    }

    /// The first of those entries, and how many they are.
    #[inline(always)]
    pub fn window(&self) -> (u64, u64) {
        (self.probe, self.count.into())
    }

    /// Takes a step that has read `count` entries from `first` on, of which so many were `earlier` than the time
    /// sought. `time_of` gives the time of each, counted from that first. Returns whether another step is left.
    #[inline(always)]
    pub fn narrow(
        &mut self,
        first: u64,
        count: u64,
        earlier: u64,
        time_of: impl FnOnce(u64) -> Time,
    ) -> bool {
        self.low = select_unpredictable(earlier > 0, first + earlier, self.low);
        self.high = select_unpredictable(earlier < count, first + earlier, self.high);
        self.steps += 1;
        // If another step is left, all that this one read lie on one side.
        let side = usize::from(earlier == 0);
        let distance =
            (self.time.wrapping_sub(time_of(earlier.saturating_sub(1))) as f32 - 0.5).abs();
        self.is_stuck = (2.0 * distance > self.gaps[side]) & (self.read_sides == 1 << side);
        self.gaps[side] = distance;
        self.read_sides |= 1 << side;
        self.is_open()
    }

    /// Has the next step read the entries around this share of the range.
    #[inline(always)]
    fn aim_at(&mut self, share: f32) {
        let length = (self.high - self.low) as i64;
        let guess = length as f32 * share;
        let count = select_unpredictable(
            guess * (1.0 - share) > FAR_VARIANCE,
            1,
            length.min(WINDOW as i64),
        );
        let first = (guess as i64).wrapping_sub(count / 2).min(length - count).max(0);
        (self.probe, self.count) = (self.low + first as u64, count as u8);
    }
}

/// A search among entries that are in memory.
#[derive(Clone, Copy)]
pub(crate) struct Search<'a> {
    array: &'a EntryArray,
    pub bracket: Bracket,
    /// Where in the array its next step reads.
    offset: usize,
}

impl<'a> Search<'a> {
    /// Begins a search for a time that may be anywhere. It reads no entry.
    #[inline(always)]
    pub fn new(array: &'a EntryArray, positions: Range<u64>, time: Time) -> Self {
        Self { array, bracket: Bracket::new(array.times, positions, time), offset: 0 }
    }

    /// Begins a search for a time that is probably near the start, and takes its first step there.
    #[inline(always)]
    pub fn near_start(array: &'a EntryArray, positions: Range<u64>, time: Time) -> Self {
        let mut search = Self::new(array, positions, time);
        if search.bracket.is_open() {
            search.bracket.aim_at(0.0);
            search.locate();
            search.read();
        }
        search
    }

    /// See [`Bracket::found`].
    #[inline(always)]
    pub fn found(&self) -> u64 {
        self.bracket.found()
    }

    /// The first half of a step, which must be left. It chooses some entries, and prefetches them.
    #[inline(always)]
    pub fn aim(&mut self, fetch: &mut Prefetcher<'_, 'a>) {
        self.bracket.aim();
        self.locate();
        let bytes = self.array.bytes_of(self.offset, self.bracket.count.into());
        fetch.add_ends(bytes);
        fetch.add(bytes.get(bytes.len() / 2));
    }

    /// Finds the entries that the bracket has chosen, as far as they lie in one page.
    #[inline(always)]
    fn locate(&mut self) {
        let (first, count) = self.bracket.window();
        let (offset, in_page) = self.array.place(first);
        (self.offset, self.bracket.count) = (offset, count.min(in_page) as u8);
    }

    /// The second half, which says whether another step is left.
    #[inline(always)]
    pub fn read(&mut self) -> bool {
        let Self { array, bracket, offset } = self;
        let (first, count) = bracket.window();
        let (times, time) = (array.times_from(*offset), bracket.time);
        bracket.narrow(first, count, times.count_earlier(count, time), |at| times.get(at))
    }

    /// Takes a whole step, if there is one, and says whether another is left.
    #[inline(always)]
    pub fn step(&mut self) -> bool {
        self.bracket.is_open() && {
            self.bracket.aim();
            self.locate();
            self.read()
        }
    }
}

/// Takes the steps of some searches in turn, until none has any left.
#[inline(never)]
pub(crate) fn take_steps(searches: &mut [Search]) {
    for searches in searches.chunks_mut(TOGETHER) {
        let mut open = Subset::<TOGETHER>::select(searches, |it| it.bracket.is_open());
        while !open.is_empty() {
            prefetch_all(open.iter(), |at, fetch| searches[at].aim(fetch));
            open.retain(
                #[inline(always)]
                |at| searches[at].read(),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::lists::entries::Entries;

    /// The answer, and how many steps it took.
    fn search(times: &[Time], time: Time) -> (u64, u32) {
        let entries = Entries::of(&Vec::from_iter(times.iter().map(|&time| (0, time))), 4, 0);
        let mut search = Search::new(&entries.array, 0..times.len() as u64, time);
        let mut other = Search::near_start(&entries.array, 0..times.len() as u64, time);
        while search.step() | other.step() {}
        assert_eq!(search.found(), other.found());
        (search.found(), search.bracket.steps)
    }

    proptest! {
        #[test]
        fn it_agrees_with_a_binary_search(
            mut times in prop::collection::vec(any::<Time>(), 0..300),
            time: Time,
            shift in 0..64,
        ) {
            times.iter_mut().for_each(|time| *time >>= shift);
            times.sort_unstable();
            let expected = times.partition_point(|&it| it < time >> shift) as u64;
            prop_assert_eq!(search(&times, time >> shift).0, expected);
        }
    }

    #[test]
    fn even_times_take_few_steps_and_no_times_take_many() {
        let count = 1 << 18;
        let mut even: Vec<_> = (0..count).map(|at| (crate::mix(at) >> 20) as Time).collect();
        even.sort_unstable();
        let mut skewed: Vec<_> = (0..count as Time).collect();
        skewed.push(Time::MAX);
        let steps = |times: &[Time]| {
            Vec::from_iter(times.iter().step_by(9973).map(|&time| search(times, time).1))
        };
        assert!(steps(&even).iter().sum::<u32>() as usize <= 4 * steps(&even).len());
        assert!(steps(&skewed).iter().all(|&steps| steps <= GUESSES + 2 * count.ilog2()));
    }
}
