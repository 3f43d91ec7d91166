//! Finding a time among the ascending times of a list, one cache line at a step.
//!
//! A search says which line its next step reads, so a caller that takes the steps of many searches in turn
//! can fetch those lines together. A step guesses the place from the times on either side, which takes
//! three or four steps at any degree if the times are spread evenly. In case they are not, every second
//! step after the first few halves the range, so no search takes more than O(log degree) steps.

use crate::Time;
use crate::machine::LINE_BYTES;

const LINE_TIMES: usize = LINE_BYTES / size_of::<Time>();

/// A search interpolates for this many steps, and then falls back on binary search.
const GUESSES: u32 = 4;

#[derive(Clone, Copy)]
pub(crate) struct Search<'a> {
    times: &'a [[u8; 8]],
    pub time: Time,
    /// The times before `low` are earlier than the one sought, and those from `high` on are not.
    low: usize,
    high: usize,
    probe: usize,
    steps: u32,
}

impl<'a> Search<'a> {
    /// Reads the line of the first time. Unless that has the answer, the first step reads the last.
    #[inline(always)]
    pub fn new(times: &'a [[u8; 8]], time: Time) -> Self {
        let mut search = Self { times, time, low: 0, high: times.len(), probe: 0, steps: 0 };
        if !times.is_empty() {
            search.read_line(0);
        }
        if search.low < search.high {
            search.probe = search.high - 1;
        }
        search
    }

    /// How many of the times are earlier than the one sought, once no step is left.
    #[inline(always)]
    pub fn found(&self) -> u64 {
        self.low as u64
    }

    /// Whether a step is left.
    #[inline(always)]
    pub fn is_open(&self) -> bool {
        self.low < self.high
    }

    /// The time whose line the next step reads.
    #[inline(always)]
    pub fn next_probe(&self) -> Option<&'a [u8; 8]> {
        self.times.get(self.probe)
    }

    /// Takes a step, if there is one, and says whether another is left.
    #[inline(always)]
    pub fn step(&mut self) -> bool {
        if self.low < self.high {
            self.read_line(self.probe);
        }
        if self.low >= self.high {
            return false;
        }
        // Both ends have been read by now, so there is a time on each side of the range.
        self.steps += 1;
        let (before, after) = (self.at(self.low - 1), self.at(self.high));
        let share = if self.steps > GUESSES && self.steps % 2 == 1 {
            0.5
        } else {
            self.time.abs_diff(before) as f64 / after.abs_diff(before) as f64
        };
        let guess = ((self.high - self.low) as f64 * share) as usize;
        self.probe = self.low.saturating_add(guess).min(self.high - 1);
        true
    }

    /// Narrows the range by all the times that share a cache line with the one at `probe`.
    #[inline(always)]
    fn read_line(&mut self, probe: usize) {
        let in_line = (&raw const self.times[probe]).addr() % LINE_BYTES / size_of::<Time>();
        let first = probe.saturating_sub(in_line).max(self.low);
        let end = (probe + LINE_TIMES - in_line).min(self.high);
        let line = self.times[first..end].iter();
        let earlier = line.filter(|time| Time::from_le_bytes(**time) < self.time).count();
        if earlier > 0 {
            self.low = first + earlier;
        }
        if first + earlier < end {
            self.high = first + earlier;
        }
    }

    #[inline(always)]
    fn at(&self, position: usize) -> Time {
        Time::from_le_bytes(self.times[position])
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The answer, and how many steps it took.
    fn search(times: &[Time], time: Time) -> (u64, u32) {
        let times: Vec<_> = times.iter().map(|time| time.to_le_bytes()).collect();
        let mut search = Search::new(&times, time);
        while search.step() {}
        (search.found(), search.steps)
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
