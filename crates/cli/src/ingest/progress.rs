//! Which records are in the graph, and which come next.

use std::collections::VecDeque;
use std::collections::hash_map::{Entry, HashMap};
use std::sync::mpsc::Receiver;

use anyhow::{Context, Result, ensure};
use shoal_client::{Time, Write};

use super::input::Record;

/// No further record joins a write of this size.
const WRITE_BYTES: usize = 1 << 20;
const VERSION: u8 = 2;

/// How many records of an input have been written, and their digest. This is what the bookmark
/// holds.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    pub records: u64,
    digest: u64,
}

impl Progress {
    pub fn encode(self) -> Vec<u8> {
        let fields = [&[VERSION][..], &self.records.to_le_bytes(), &self.digest.to_le_bytes()];
        if self.records == 0 { Vec::new() } else { fields.concat() }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let Some((&version, fields)) = bytes.split_first() else { return Some(Self::default()) };
        let (VERSION, (&[records, digest], [])) = (version, fields.as_chunks()) else {
            return None;
        };
        Some(Self { records: u64::from_le_bytes(records), digest: u64::from_le_bytes(digest) })
    }

    fn add(&mut self, record: &Record) {
        *self = Self { records: self.records + 1, digest: record.chain(self.digest) };
    }
}

/// The records that are not known to be in the graph.
pub struct Backlog {
    arrivals: Receiver<Record>,
    held: VecDeque<Record>,
    /// The progress just before the first of these records.
    passed: Progress,
    /// False while `passed` counts records that were missing from the input, so that its digest is
    /// wrong.
    is_checked: bool,
    /// The latest time among them.
    latest: Option<Time>,
}

/// The next records, as one write.
#[derive(Default)]
pub struct Batch {
    src: Vec<i64>,
    dst: Vec<i64>,
    ids: Vec<i64>,
    x: Vec<u8>,
    time: Vec<Time>,
    edge_attr: Vec<u8>,
    e_id: Vec<i64>,
    row_time: Vec<Time>,
    /// The progress once this batch is committed.
    pub progress: Progress,
}

impl Batch {
    pub fn write(&self) -> Write<'_> {
        let Self { src, dst, ids, x, time, edge_attr, e_id, row_time, .. } = self;
        Write { src, dst, ids, x, time, edge_attr, e_id, row_time, ..Write::default() }
    }

    /// How many of its records are earlier than `clock`.
    pub fn count_late(&self, clock: Time) -> usize {
        self.time.iter().chain(&self.row_time).filter(|&&time| time < clock).count()
    }
}

impl Backlog {
    pub fn new(arrivals: Receiver<Record>, left_out: u64) -> Self {
        let passed = Progress { records: left_out, digest: 0 };
        Self { arrivals, held: VecDeque::new(), passed, is_checked: left_out == 0, latest: None }
    }

    /// Drops the records that are in the graph, and checks that they are the ones that were written.
    pub fn pass_over(&mut self, written: Progress) -> Result<()> {
        let (count, passed) = (written.records, self.passed.records);
        ensure!(
            passed <= count,
            "{count} records are in the graph, but the input goes on from {passed}"
        );
        while self.passed.records < count {
            let record = self.held.pop_front().or_else(|| self.arrivals.recv().ok());
            let short =
                || format!("the input ends before the {count} records that are in the graph");
            let record = record.with_context(short)?;
            self.passed.add(&record);
            self.latest = self.latest.max(record.time());
        }
        ensure!(
            !self.is_checked || self.passed == written,
            "its first {count} records differ from those already ingested, so some were changed or removed. \
             Restore them, or give only the records that are new, under a new --name. With the \
             whole input, a new --name would write every edge a second time"
        );
        (self.passed, self.is_checked) = (written, true);
        Ok(())
    }

    /// Waits for a record, and takes those that are at hand. `None` at the end of the input.
    ///
    /// A batch ends early rather than move the clock by more than `max_jump`, or lose a row's version.
    pub fn next_batch(&mut self, progress: Progress, max_jump: Option<i64>) -> Option<Batch> {
        if self.held.is_empty() {
            self.held.push_back(self.arrivals.recv().ok()?);
        }
        let (mut batch, mut rows) = (Batch { progress, ..Batch::default() }, HashMap::new());
        let mut latest = self.latest;
        let reach = self.latest.zip(max_jump).map(|(latest, jump)| latest.saturating_add(jump));
        for place in 0.. {
            if place == self.held.len() {
                self.held.extend(self.arrivals.try_recv());
            }
            let bytes = size_of::<i64>() * (2 * batch.src.len() + batch.ids.len())
                + batch.x.len()
                + batch.edge_attr.len();
            let Some(record) = self.held.get(place).filter(|_| bytes < WRITE_BYTES) else { break };
            // The first record with a time is written alone, so that later batches know the graph's
            // clock.
            let is_too_far = max_jump.is_some() && record.time() > reach;
            // Either all of a write's rows have times or none do.
            let is_first_time = latest.is_none() && record.time().is_some();
            if place > 0 && (is_too_far || is_first_time) {
                break;
            }
            match record {
                Record::Edge { src, dst, time, attr, e_id } => {
                    batch.src.push(*src);
                    batch.dst.push(*dst);
                    batch.time.extend(time);
                    batch.edge_attr.extend_from_slice(attr);
                    batch.e_id.extend(e_id);
                }
                // A row without a time of its own gets the time of the records before it.
                Record::Row { id, x, time } => match (rows.entry(*id), time.or(latest)) {
                    (Entry::Vacant(at), time) => {
                        at.insert(batch.x.len());
                        batch.ids.push(*id);
                        batch.x.extend_from_slice(x);
                        batch.row_time.extend(time);
                    }
                    // A write may hold only one row for a node. Keep the later one, since no epoch
                    // could show the earlier.
                    (Entry::Occupied(at), None) => {
                        batch.x[*at.get()..][..x.len()].copy_from_slice(x)
                    }
                    (Entry::Occupied(_), Some(_)) => break,
                },
            }
            latest = latest.max(record.time());
            batch.progress.add(record);
        }
        Some(batch)
    }
}
