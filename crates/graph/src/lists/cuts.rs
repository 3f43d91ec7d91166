//! Remembers where the time window begins in each neighbor list, so that few reads have to search for
//! it.
//!
//! That place moves only when one of the list's entries leaves the window, which for most lists happens
//! far less often than they are read. So a reader that has searched leaves a *cut* for the others. A
//! cut says how many entries had expired, and gives the times of the last expired entry and of the next
//! one.
//!
//! Another reader can use the cut if the start of its own window lies between those two times. To fit
//! in one word the times are coarse, and they are rounded so that the test never passes wrongly.
//! Entries never change, so what a cut says stays true. Any cut is therefore safe to test at any epoch,
//! and readers may overwrite each other's without a lock.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::Time;

/// A cut is one word: the count of expired entries, and below it the two times, of this many bits each.
const TIME_BITS: u32 = 20;
const LAST_TICK: u64 = (1 << TIME_BITS) - 1;
const MOST_EXPIRED: u64 = u64::MAX >> (2 * TIME_BITS);

/// The coarse unit in which the cuts of one stripe keep times. A *tick* is `1 << shift` of the graph's
/// units, counted from `origin`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ticks {
    origin: Time,
    shift: u32,
}

/// A reference to one list's cut.
#[derive(Clone, Copy)]
pub(crate) struct Cut<'a> {
    pub word: &'a AtomicU64,
    pub ticks: Ticks,
}

impl Ticks {
    /// Chooses ticks that cover the times within two window lengths of `latest`, the time of the
    /// stripe's newest entry. If the window's start moves beyond those, cuts are of no use and every
    /// read searches.
    pub fn new(window: i64, latest: Time) -> Self {
        let reach = window.max(1).saturating_mul(2);
        let shift = ((reach.unsigned_abs() * 2).ilog2() + 1).saturating_sub(TIME_BITS);
        Self { origin: latest.saturating_sub(reach), shift }
    }

    /// The tick of a time, which is never zero. If one time has a lower tick than another, it is earlier.
    #[inline(always)]
    fn of(self, time: Time) -> u64 {
        (time.max(self.origin).abs_diff(self.origin) >> self.shift).min(LAST_TICK - 1) + 1
    }
}

impl Cut<'_> {
    /// How many of the list's stored entries are known to be before `horizon`, and whether it is certain that no more are.
    #[inline(always)]
    pub fn expired(self, horizon: Time) -> (u64, bool) {
        let (word, tick) = (self.word.load(Relaxed), self.ticks.of(horizon));
        let (before, after) = (word >> TIME_BITS & LAST_TICK, word & LAST_TICK);
        let is_behind = before < tick;
        ((word >> (2 * TIME_BITS)) * u64::from(is_behind), is_behind & (tick < after))
    }

    /// Records that `expired` entries have left the window, the last of them at the time `before`, and that
    /// the next entry's time is at least `after`.
    pub fn set(self, expired: u64, before: Option<Time>, after: Time) {
        let before = before.map_or(0, |time| self.ticks.of(time));
        let word =
            (expired << TIME_BITS | before) << TIME_BITS | self.ticks.of(after.saturating_add(1));
        // A cut is only ever moved forward, so that a reader of an old epoch does not undo the work of
        // a reader of a newer one.
        if expired <= MOST_EXPIRED && word > self.word.load(Relaxed) {
            self.word.store(word, Relaxed);
        }
    }

    /// Clears the cut unless what it says is true. `time` gives the time of the list's entry at a
    /// position, if there is one.
    pub fn forget_if_wrong(self, time: impl Fn(u64) -> Option<Time>) {
        let word = self.word.load(Relaxed);
        let (before, after) = (word >> TIME_BITS & LAST_TICK, word & LAST_TICK);
        let expired = word >> (2 * TIME_BITS);
        let is_true = word == 0
            || (expired == 0 || time(expired - 1).is_some_and(|it| self.ticks.of(it) <= before))
                && time(expired).is_none_or(|it| after <= self.ticks.of(it.saturating_add(1)));
        if !is_true {
            self.word.store(0, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_cut_is_certain_only_between_its_two_times(
            numbers: [i64; 5],
            shift in 0..64,
            step in -2..3_i64,
        ) {
            let [window, latest, before, after, any] = numbers.map(|it| -> i64 { it >> shift });
            let ticks = Ticks::new(window.saturating_abs(), latest);
            let cut = Cut { word: &AtomicU64::new(0), ticks };
            prop_assert!(!cut.expired(any).1);
            cut.set(7, Some(before), after);
            for horizon in [any, before.saturating_add(step), after.saturating_add(step)] {
                let (expired, is_certain) = cut.expired(horizon);
                prop_assert!(expired == 0 || before < horizon);
                prop_assert!(!is_certain || (expired == 7 && before < horizon && horizon <= after));
            }
        }
    }

    #[test]
    fn a_cut_with_a_flipped_bit_is_forgotten_unless_it_is_still_true() {
        let times = [10, 20, 30, 40];
        let cut = Cut { word: &AtomicU64::new(0), ticks: Ticks::new(50, 40) };
        let scrub = || cut.forget_if_wrong(|at| times.get(at as usize).copied());
        cut.set(2, Some(20), 30);
        scrub();
        assert_eq!(cut.expired(25), (2, true));
        let sound = cut.word.load(Relaxed);
        for bit in 0..64 {
            cut.word.store(sound ^ 1 << bit, Relaxed);
            scrub();
            for horizon in 0..50 {
                let (known, is_certain) = cut.expired(horizon);
                let expired = times.partition_point(|&time| time < horizon) as u64;
                assert!(known == expired || (known < expired && !is_certain), "bit {bit}");
            }
        }
    }

    #[test]
    fn a_cut_serves_until_the_next_entry_expires_whatever_the_unit_of_time() {
        for day in [1, 86_400, 86_400_000_000_000] {
            let ticks = Ticks::new(30 * day, 20_000 * day);
            let cut = Cut { word: &AtomicU64::new(0), ticks };
            cut.set(3, Some(19_970 * day), 19_975 * day);
            cut.set(2, Some(19_960 * day), 19_970 * day);
            assert_eq!([19_971, 19_974].map(|it| cut.expired(it * day)), [(3, true); 2]);
        }
    }
}
