//! Where the window was last found to begin in each list, so that few reads have to search for it.
//!
//! The place moves only when one of the list's entries leaves the window, which for most lists happens far
//! less often than they are read. So a reader that has searched leaves a *cut* for the others: how many entries
//! had expired, and the times on either side of that place. The times are coarse, and rounded so that a cut is
//! used only for a horizon that is certainly between them. A cut thus proves itself, at any epoch, and readers
//! may overwrite each other's without a lock.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::list::List;
use crate::Time;
use crate::machine::Words;

/// A cut is one word: the count of expired entries, and below it the two times, of this many bits each.
const TIME_BITS: u32 = 20;
const LAST_TICK: u64 = (1 << TIME_BITS) - 1;
const MOST_EXPIRED: u64 = u64::MAX >> (2 * TIME_BITS);

/// The cuts of one stripe's lists.
pub(crate) struct Cuts {
    words: Words,
    nodes: u32,
    /// Coarse times are *ticks* of `1 << shift` since `origin`.
    origin: Time,
    shift: u32,
}

/// Where one list's cut is.
#[derive(Clone, Copy)]
pub(crate) struct Cut<'a> {
    cuts: &'a Cuts,
    pub word: &'a AtomicU64,
}

impl Cuts {
    /// Cuts for the horizons that lie within two windows of `latest`. At others, every read searches.
    pub fn new(nodes: u32, window: i64, latest: Time) -> Self {
        let (words, reach) = (Words::default(), window.max(1).saturating_mul(2));
        words.reserve(nodes.into());
        let shift = ((reach.unsigned_abs() * 2).ilog2() + 1).saturating_sub(TIME_BITS);
        Self { words, nodes, origin: latest.saturating_sub(reach), shift }
    }

    /// The memory that they take.
    pub fn bytes(&self) -> u64 {
        u64::from(self.nodes) * size_of::<u64>() as u64
    }

    /// The cut of the stripe's `node`th slot. A node that was created later has none.
    #[inline(always)]
    pub fn of(&self, node: u32) -> Option<Cut<'_>> {
        let word = self.words.word(node.into()).filter(|_| node < self.nodes)?;
        Some(Cut { cuts: self, word })
    }

    /// It is never zero. If one time has a lower tick than another, it is earlier.
    #[inline(always)]
    fn tick(&self, time: Time) -> u64 {
        (time.max(self.origin).abs_diff(self.origin) >> self.shift).min(LAST_TICK - 1) + 1
    }
}

impl Cut<'_> {
    /// How many of the list's stored entries are before `horizon`, and whether that is certain.
    #[inline(always)]
    pub fn expired(self, horizon: Time) -> (u64, bool) {
        let (word, tick) = (self.word.load(Relaxed), self.cuts.tick(horizon));
        let (before, after) = (word >> TIME_BITS & LAST_TICK, word & LAST_TICK);
        (word >> (2 * TIME_BITS), (before < tick) & (tick < after))
    }

    /// Notes that a search found this many expired entries in a list, at an epoch with this clock.
    pub fn note(self, list: &List, expired: u64, clock: Time) {
        let before = expired.checked_sub(1).map(|last| list.time(last));
        // Whatever is written to the list later has at least the clock's time.
        self.set(expired, before, if expired < list.len { list.time(expired) } else { clock });
    }

    fn set(self, expired: u64, before: Option<Time>, after: Time) {
        let before = before.map_or(0, |time| self.cuts.tick(time));
        let word =
            (expired << TIME_BITS | before) << TIME_BITS | self.cuts.tick(after.saturating_add(1));
        // Cuts only advance, so that readers of an old epoch do not undo those of the newest.
        if expired <= MOST_EXPIRED && word > self.word.load(Relaxed) {
            self.word.store(word, Relaxed);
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
            let cuts = Cuts::new(1, window.saturating_abs(), latest);
            let cut = cuts.of(0).unwrap();
            prop_assert!(!cut.expired(any).1);
            cut.set(7, Some(before), after);
            for horizon in [any, before.saturating_add(step), after.saturating_add(step)] {
                let (expired, is_certain) = cut.expired(horizon);
                prop_assert!(!is_certain || (expired == 7 && before < horizon && horizon <= after));
            }
        }
    }

    #[test]
    fn a_cut_serves_until_the_next_entry_expires_whatever_the_unit_of_time() {
        for day in [1, 86_400, 86_400_000_000_000] {
            let cuts = Cuts::new(1, 30 * day, 20_000 * day);
            let cut = cuts.of(0).unwrap();
            cut.set(3, Some(19_970 * day), 19_975 * day);
            cut.set(2, Some(19_960 * day), 19_970 * day);
            assert_eq!([19_971, 19_974].map(|it| cut.expired(it * day)), [(3, true); 2]);
        }
    }
}
