//! Which records are in the graph, and which come next.

use std::collections::VecDeque;
use std::collections::hash_map::{Entry, HashMap};
use std::sync::mpsc::Receiver;

use anyhow::{Context, Result, ensure};
use shoal_client::Write;

use super::input::Record;

/// No further record joins a write of this size.
const WRITE_BYTES: usize = 1 << 20;
const VERSION: u8 = 1;

/// The first so many records of an input. This is what the bookmark holds.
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
    /// All that came before them.
    passed: Progress,
    /// False while `passed` has records that were left out of the input, and so a wrong digest.
    is_checked: bool,
}

/// The next records, as one write.
#[derive(Default)]
pub struct Batch {
    src: Vec<i64>,
    dst: Vec<i64>,
    ids: Vec<i64>,
    x: Vec<u8>,
    /// Once it is committed.
    pub progress: Progress,
}

impl Batch {
    pub fn write(&self) -> Write<'_> {
        Write { src: &self.src, dst: &self.dst, ids: &self.ids, x: &self.x, ..Write::default() }
    }
}

impl Backlog {
    pub fn new(arrivals: Receiver<Record>, left_out: u64) -> Self {
        let passed = Progress { records: left_out, digest: 0 };
        Self { arrivals, held: VecDeque::new(), passed, is_checked: left_out == 0 }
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
            self.passed.add(&record.with_context(short)?);
        }
        ensure!(
            !self.is_checked || self.passed == written,
            "its first {count} records were others than these, so some were changed or removed. \
             Restore them, or give only the records that are new, under a new --name. With the \
             whole input, a new --name would write every edge a second time"
        );
        (self.passed, self.is_checked) = (written, true);
        Ok(())
    }

    /// Waits for a record, and takes those that are at hand. `None` at the end of the input.
    pub fn next_batch(&mut self, progress: Progress) -> Option<Batch> {
        if self.held.is_empty() {
            self.held.push_back(self.arrivals.recv().ok()?);
        }
        let (mut batch, mut rows) = (Batch { progress, ..Batch::default() }, HashMap::new());
        for place in 0.. {
            if place == self.held.len() {
                self.held.extend(self.arrivals.try_recv());
            }
            let bytes = size_of::<i64>() * (2 * batch.src.len() + batch.ids.len()) + batch.x.len();
            let Some(record) = self.held.get(place).filter(|_| bytes < WRITE_BYTES) else { break };
            match record {
                Record::Edge { src, dst } => {
                    batch.src.push(*src);
                    batch.dst.push(*dst);
                }
                // A write has one row for a node, and no epoch could have shown the earlier one.
                Record::Row { id, x } => match rows.entry(*id) {
                    Entry::Occupied(at) => batch.x[*at.get()..][..x.len()].copy_from_slice(x),
                    Entry::Vacant(at) => {
                        at.insert(batch.x.len());
                        batch.ids.push(*id);
                        batch.x.extend_from_slice(x);
                    }
                },
            }
            batch.progress.add(record);
        }
        Some(batch)
    }
}
