//! Counts the versions that wait to be sealed, and says when that is worth doing.
//!
//! A step costs files, and two bits for every node. So steps that are very short, as with a `--row-step` of one
//! millisecond, are never sealed, and their versions stay in the index.

use std::collections::BTreeMap;

use crate::Time;

/// A table has at most this many sealed steps, which is a year of hours.
const MOST_STEPS: usize = 9000;
/// On average, the steps must have a version for one in this many slots, and this many bytes.
const LEAST_SHARE: u64 = 64;
const LEAST_BYTES: u64 = 1 << 20;

/// Whether to seal this many `steps`, which have this many `versions` together.
pub(in crate::rows) fn is_worth_sealing(
    steps: u64,
    versions: u64,
    slots: u64,
    version_bytes: u64,
) -> bool {
    let mean = versions.checked_div(steps).unwrap_or(0);
    mean * LEAST_SHARE >= slots && mean * version_bytes >= LEAST_BYTES && steps <= MOST_STEPS as u64
}

#[derive(Default)]
pub(in crate::rows) struct Backlog {
    /// For the end of each step, how many versions end there.
    counts: BTreeMap<Time, u64>,
    /// Whether there have been too many steps to count.
    has_overflowed: bool,
}

impl Backlog {
    pub fn add(&mut self, end: Time) {
        if self.counts.len() > MOST_STEPS {
            *self = Self { has_overflowed: true, ..Self::default() };
        } else if !self.has_overflowed && end > Time::MIN {
            *self.counts.entry(end).or_default() += 1;
        }
    }

    /// Forgets the steps that end at or before a time.
    pub fn forget_through(&mut self, time: Time) {
        self.counts.retain(|&end, _| end > time);
    }

    /// How many versions end at or before a time.
    pub fn versions_through(&self, time: Time) -> u64 {
        self.counts.range(..=time).map(|(_, count)| count).sum()
    }

    /// The ends of the steps that the `clock` has passed, with their numbers of versions, if they are worth
    /// sealing in a table that has this many `slots` and has already `sealed` this many steps.
    pub fn due(
        &self,
        clock: Time,
        slots: u32,
        version_bytes: u64,
        sealed: usize,
    ) -> Vec<(Time, u64)> {
        let closed = Vec::from_iter(self.counts.range(..clock).map(|(&end, &count)| (end, count)));
        let versions = closed.iter().map(|it| it.1).sum();
        let is_worth = is_worth_sealing(closed.len() as u64, versions, slots.into(), version_bytes)
            && sealed + closed.len() <= MOST_STEPS;
        if is_worth { closed } else { Vec::new() }
    }
}
