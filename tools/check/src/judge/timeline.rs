//! What clients had seen, and what service was expected, at any moment of a record.

use std::collections::HashMap;
use std::time::Duration;

use shoal_types::Epoch;

use crate::Record;
use crate::record::{Ack, At, Call, Phase, Service, Write};

/// A running maximum of timed values, which gives the greatest value before any moment.
pub struct HighWater<T>(Vec<(Duration, T)>);

impl<T: Copy + Ord> HighWater<T> {
    pub fn new(marks: impl IntoIterator<Item = (Duration, T)>) -> Self {
        let mut marks: Vec<_> = marks.into_iter().collect();
        marks.sort();
        for next in 1..marks.len() {
            marks[next].1 = marks[next].1.max(marks[next - 1].1);
        }
        Self(marks)
    }

    pub fn before(&self, moment: Duration) -> Option<T> {
        self.0[..self.0.partition_point(|&(at, _)| at < moment)].last().map(|&(_, value)| value)
    }
}

pub struct Timeline<'a> {
    phases: &'a [Phase],
    /// For each client, the newest epoch that it had read or had a write acknowledged in, at any
    /// moment.
    seen: HashMap<usize, HighWater<Epoch>>,
}

/// When each of these writes was first acknowledged, and in which epoch.
pub fn acknowledged<'a>(writes: impl IntoIterator<Item = &'a Write>) -> HighWater<Epoch> {
    HighWater::new(
        writes.into_iter().filter_map(Write::ack).map(|(call, ack)| (call.ended, ack.epoch)),
    )
}

/// The acknowledged writes, in the order in which they were committed, each with its first
/// acknowledgement.
pub fn in_commit_order(record: &Record) -> Vec<((Call, Ack), &Write)> {
    let mut acks: Vec<_> =
        record.writes.iter().filter_map(|write| Some((write.ack()?, write))).collect();
    acks.sort_by_key(|((_, ack), _)| (ack.epoch, ack.position));
    acks
}

impl<'a> Timeline<'a> {
    pub fn new(record: &'a Record) -> Self {
        let reads = record.reads.iter().filter(|read| matches!(read.at, At::Newest | At::End));
        let read = reads.filter_map(|read| Some((read.call, read.outcome.as_ref().ok()?.epoch)));
        let attempts = record.writes.iter().flat_map(|write| &write.attempts);
        let wrote =
            attempts.filter_map(|sent| Some((sent.call, sent.outcome.as_ref().ok()?.epoch)));
        let mut seen: HashMap<_, Vec<_>> = HashMap::new();
        for (call, epoch) in read.chain(wrote) {
            seen.entry(call.client).or_default().push((call.ended, epoch));
        }
        let seen =
            seen.into_iter().map(|(client, marks)| (client, HighWater::new(marks))).collect();
        Self { phases: &record.phases, seen }
    }

    /// The newest epoch that a call's client had seen when the call began.
    pub fn min_epoch(&self, call: Call) -> Epoch {
        self.seen
            .get(&call.client)
            .and_then(|seen| seen.before(call.began))
            .unwrap_or(Epoch::IMPORT)
    }

    pub fn name_at(&self, moment: Duration) -> &str {
        self.spanning(moment, moment).first().map_or("no fault", |phase| &phase.name)
    }

    /// The phase in which a call began, if the same service was expected until it ended.
    pub fn throughout(&self, call: Call) -> Option<&'a Phase> {
        let (first, later) = self.spanning(call.began, call.ended).split_first()?;
        later.iter().all(|phase| phase.service == first.service).then_some(first)
    }

    /// The longest stretch between two moments in which full service was owed, to a writer that `may_wait` for a slow
    /// feed or to another.
    pub fn longest_full_service(&self, from: Duration, to: Duration, may_wait: bool) -> Duration {
        let phases = self.spanning(from, to);
        let ends = phases.iter().skip(1).map(|phase| phase.began).chain([to]);
        let (mut longest, mut stretch) = (Duration::ZERO, Duration::ZERO);
        for (phase, end) in phases.iter().zip(ends) {
            stretch = match phase.service {
                Service::Full if !(may_wait && phase.has_slow_feed) => {
                    stretch + end.saturating_sub(phase.began.max(from))
                }
                _ => Duration::ZERO,
            };
            longest = longest.max(stretch);
        }
        longest
    }

    fn spanning(&self, from: Duration, to: Duration) -> &'a [Phase] {
        let begun_by = |moment| self.phases.partition_point(|phase| phase.began <= moment);
        self.phases.get(begun_by(from).saturating_sub(1)..begun_by(to)).unwrap_or_default()
    }
}
