//! Finding a time among the ascending times of a list, one cache line in each step.
//!
//! A search says which line its next step reads, so a caller that takes the steps of many searches in
//! turn can fetch those lines together. A step guesses the place from the times on either side, which
//! takes three or four steps at any degree if the times are spread evenly. In case they are not, every
//! second step after the first few halves the range, so no search takes more than O(log degree) steps.

use std::ops::Range;

use super::entries::Entries;
use crate::Time;
use crate::machine::LINE_BYTES;

/// A search interpolates for this many steps. After that, every second step halves the range.
const GUESSES: u32 = 4;

/// For each size of an entry, how many entries fit into 256 bytes. It is a table because a division
/// would cost more than a step of the search.
const IN_256_BYTES: [u64; 17] =
    [0, 256, 128, 85, 64, 51, 42, 36, 32, 28, 25, 23, 21, 19, 18, 17, 16];

#[derive(Clone, Copy)]
pub(crate) struct Search<'a> {
    entries: &'a Entries,
    pub time: Time,
    /// The times before `low` are earlier than the one sought, and those from `high` on are not.
    low: u64,
    high: u64,
    probe: u64,
    steps: u32,
}

impl<'a> Search<'a> {
    /// Begins a search, by reading the cache line of the first time. If the answer is not in that line,
    /// the first step reads the line of the last time.
    #[inline(always)]
    pub fn new(entries: &'a Entries, Range { start, end }: Range<u64>, time: Time) -> Self {
        let mut search = Self { entries, time, low: start, high: end, probe: start, steps: 0 };
        if start < end {
            search.read_line(start);
        }
        if search.low < search.high {
            search.probe = search.high - 1;
        }
        search
    }

    /// The position of the first time that is not earlier than the one sought, once no step is left.
    #[inline(always)]
    pub fn found(&self) -> u64 {
        self.low
    }

    /// Whether a step is left.
    #[inline(always)]
    pub fn is_open(&self) -> bool {
        self.low < self.high
    }

    /// A byte of the line that the next step reads.
    #[inline(always)]
    pub fn next_probe(&self) -> &'a u8 {
        self.entries.at(self.probe).last_byte()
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
        let guess = ((self.high - self.low) as f64 * share) as u64;
        self.probe = self.low.saturating_add(guess).min(self.high - 1);
        true
    }

    /// Narrows the range by all the times that share a cache line with the one at `probe`.
    #[inline(always)]
    fn read_line(&mut self, probe: u64) {
        let (entry_at, stride) = (self.entries.finder(), self.entries.stride());
        let fitting = |bytes: usize| (bytes as u64 * IN_256_BYTES[stride]) >> 8;
        let before = std::ptr::from_ref(entry_at(probe).last_byte()).addr() % LINE_BYTES + 1;
        let first = (probe + 1).saturating_sub(fitting(before).max(1)).max(self.low);
        let end = (probe + 1 + fitting(LINE_BYTES - before)).min(self.high);
        let earlier = (first..end).filter(|&at| entry_at(at).time() < self.time).count() as u64;
        if earlier > 0 {
            self.low = first + earlier;
        }
        if first + earlier < end {
            self.high = first + earlier;
        }
    }

    #[inline(always)]
    fn at(&self, position: u64) -> Time {
        self.entries.at(position).time()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The answer, and how many steps it took.
    fn search(times: &[Time], time: Time) -> (u64, u32) {
        let entries = Entries::of(&Vec::from_iter(times.iter().map(|&time| (0, time))), 4);
        let mut search = Search::new(&entries, 0..times.len() as u64, time);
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
