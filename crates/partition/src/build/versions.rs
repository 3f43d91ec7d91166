//! Turns the rows that a table has for one node into the versions that its partition gets.

use shoal_graph::Wait;
use shoal_types::{RowSteps, Time};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::source::NodeRun;

/// What precedes each row in a temporary file, if rows have times.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub(crate) struct Head {
    time: Time,
    tie_break: u8,
    row_time: Time,
    /// See [`NodeRun::waits`]. It is [`Time::MAX`] for a row that does not wait.
    wait: Time,
}

impl Head {
    pub fn of(run: &NodeRun<'_>, at: usize) -> Self {
        Self {
            time: run.time_of(at),
            tie_break: run.tie_break(at),
            row_time: run.row_time_of(at),
            wait: run.wait_of(at).unwrap_or(Time::MAX),
        }
    }
}

/// One node's rows, oldest first.
#[derive(Default)]
pub(super) struct Versions<'a> {
    pub stored: Vec<(Time, &'a [u8])>,
    /// The latest `row_time` of those, or [`Time::MIN`], if the table has times.
    pub row_time: Option<Time>,
    pub waiting: Vec<(Time, &'a [u8], Wait)>,
    /// Whether an export marks the oldest of them as the node's first.
    has_first: bool,
}

impl<'a> Versions<'a> {
    /// Decodes a node's records. Only rows that are later than `clock` may wait.
    pub fn decode(records: &'a [u8], row_bytes: usize, clock: Time) -> Self {
        let records = records.chunks_exact(size_of::<Head>() + row_bytes);
        let mut rows = Vec::from_iter(records.flat_map(Head::read_from_prefix));
        rows.sort_unstable_by_key(|&(head, _)| (head.time, head.tie_break));
        let is_stored = |&(head, _): &(Head, _)| head.time <= clock || head.wait == Time::MAX;
        let (stored, waiting) =
            rows.split_at(rows.iter().rposition(is_stored).map_or(0, |at| at + 1));
        let waiting = waiting.iter().map(|&(head, row)| {
            let [given, if_older] =
                [head.row_time, head.wait].map(|it| (it > Time::MIN).then_some(it));
            (head.time, row, Wait { given, if_older })
        });
        Self {
            stored: stored.iter().map(|&(head, row)| (head.time, row)).collect(),
            row_time: stored.iter().map(|it| it.0.row_time).max(),
            waiting: waiting.collect(),
            has_first: stored.first().is_some_and(|it| it.0.tie_break == 0),
        }
    }

    /// The time of the first row, and whether that waits.
    pub fn first(&self) -> Option<(Time, bool)> {
        self.stored.first().map(|it| (it.0, false)).or(self.waiting.first().map(|it| (it.0, true)))
    }

    /// Whether these are an exported node's rows of a group that was added later, and the node was `created` after
    /// the `clock`. A write can still give it rows there from before that time, so its first row is made timeless.
    fn open_past(&mut self, created: Time, clock: Time) -> bool {
        if !self.has_first || created <= clock {
            return false;
        }
        if let ([(time, row)], Some(Time::MIN)) = (&mut self.stored[..], self.row_time)
            && row.iter().all(|&it| it == 0)
        {
            *time = Time::MIN;
        }
        self.stored[0].0 < created
    }

    /// Makes them begin when the node is `created`, with `zeros` if need be. If it `is_unborn`, a slower feed may yet create
    /// it sooner, so its earlier rows are kept.
    pub fn begin_at(
        &mut self,
        (created, is_unborn): (Time, bool),
        (clock, steps): (Time, &RowSteps),
        zeros: &'a [u8],
    ) {
        if is_unborn && self.stored.is_empty() {
            if self.first() != Some((created, true)) {
                self.waiting.insert(0, (created, zeros, Wait { given: None, if_older: None }));
            }
            return;
        }
        // So are those of a node that was imported with a later time than that of a row which waits.
        let keeps_times = is_unborn
            || self.waiting.first().is_some_and(|it| it.0 < created)
            || self.open_past(created, clock);
        let (start, rows) = (if keeps_times { Time::MIN } else { created }, &mut self.stored);
        // Of the rows from before the node's first step, a read can see only the last.
        let early = |row: &(Time, _)| row.0 < start && row.0 <= steps.floor(start);
        rows.drain(..rows.partition_point(early).saturating_sub(1));
        rows.iter_mut().for_each(|(time, _)| *time = start.max(*time));
        if rows.first().is_none_or(|first| first.0 > start) {
            // An export does not say when a node was created before its horizon. Its first row holds from then on.
            rows.insert(0, (start, if self.has_first { rows[0].1 } else { zeros }));
        }
    }
}
