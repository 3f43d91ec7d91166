//! Counts the versions that wait to be sealed, and says when that is worth doing.
//!
//! A step costs files, and two bits for every node. So steps that are very short, as with a `--row-step` of one
//! millisecond, wait until there are enough versions for a [span](super::span).

use std::collections::BTreeMap;

use crate::Time;

/// A table has at most this many sealed steps, which is a year of hours.
const MOST_STEPS: usize = 9000;
/// On average, the steps must have a version for one in this many slots, and this many bytes.
const LEAST_SHARE: u64 = 64;
const LEAST_BYTES: u64 = 1 << 20;

/// A span has a version for at least one in this many slots. So that a table has few spans, it also has one in the
/// second number of the versions that are sealed already, and one in the third of those that could be.
const SPAN_SHARES: [u64; 3] = [8, 256, 16];
/// This many versions are always enough for a span. They are a sixteenth of what the index can hold.
const FULL_SPAN: u64 = 1 << 26;
/// If there are too many steps to count, they are counted in about this many runs.
const RUNS: u64 = 1024;

/// The fewest versions that are worth a span, in a table of this many `slots` that has `sealed` so many.
pub(in crate::rows) fn least_span(slots: u64, version_bytes: u64, sealed: u64) -> u64 {
    let shares = (slots / SPAN_SHARES[0]).max(sealed / SPAN_SHARES[1]);
    shares.max(LEAST_BYTES.div_ceil(version_bytes)).min(FULL_SPAN)
}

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
    /// For the end of each step, how many versions end there. A run of steps is counted under its last.
    counts: BTreeMap<Time, u64>,
    /// The steps up to this end have been joined into runs.
    joined: Option<Time>,
}

impl Backlog {
    pub fn add(&mut self, end: Time) {
        match self.counts.range_mut(end..).next() {
            _ if end == Time::MIN => {}
            Some((&last, count)) if last == end || Some(end) <= self.joined => *count += 1,
            _ => drop(self.counts.insert(end, 1)),
        }
        if self.counts.len() > MOST_STEPS {
            let (full, mut run) = (self.versions_through(Time::MAX) / RUNS, 0);
            self.joined = self.last_end();
            self.counts.retain(|&end, count| {
                *count += std::mem::take(&mut run);
                let stays = *count >= full || Some(end) == self.joined;
                run = if stays { 0 } else { *count };
                stays
            });
        }
    }

    pub fn last_end(&self) -> Option<Time> {
        self.counts.keys().next_back().copied()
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
            && sealed + closed.len() <= MOST_STEPS
            && closed.first().map(|step| step.0) > self.joined;
        if is_worth { closed } else { Vec::new() }
    }

    /// The end of the next span, if the steps that the `clock` has passed have at `least` so many versions.
    pub fn due_span(&self, clock: Time, least: u64) -> Option<Time> {
        let share = self.versions_through(clock) / SPAN_SHARES[2];
        let mut wanted = least.max(share.min(FULL_SPAN));
        let last = self.counts.range(..clock).find(|&(_, &count)| {
            wanted = wanted.saturating_sub(count);
            wanted == 0
        });
        last.map(|(&end, _)| end)
    }

    /// The ends of about `count` like spans for the steps that the `clock` has passed, each with at `least` so many
    /// versions. Fewer than one span's worth are left over.
    pub fn spans(&self, clock: Time, least: u64, count: u64) -> Vec<Time> {
        let (full, mut taken) = (least.max(self.versions_through(clock) / count).min(FULL_SPAN), 0);
        let ends = self.counts.range(..clock).filter(|&(_, &versions)| {
            taken = if taken + versions >= full { 0 } else { taken + versions };
            taken == 0
        });
        ends.map(|(&end, _)| end).collect()
    }
}
