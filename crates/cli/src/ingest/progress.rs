//! Which records are in the graph, and which come next.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::Receiver;

use anyhow::{Context, Result, ensure};
use shoal_protocol::bookmarks::WHOLE_INGEST;

use super::batch::{Batch, Rules};
use super::names::Registrar;
use super::passing::Passing;
use super::record::{Digests, Record};

/// The version of a progress without `whole_from`. With `rounds_once`, either version is one more.
const VERSION: u8 = 2;
/// The most records whose stand-ins are replaced together.
const MOST_REPLACED: u64 = 16_384;

/// How many records of an input have been written, and their digest. This is what the bookmark
/// holds.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    pub records: u64,
    pub digest: u64,
    /// After how many records the digest is of [whole](Digests::whole) ones. A graph without times needs none such,
    /// and earlier releases cannot read a progress that has this.
    pub whole_from: Option<u64>,
    /// The last page of the [saved order](super::saved) of the input's files, or 0.
    pub last_page: u64,
    /// While a group of files is partly written, the sum of the hashes of its written records, and otherwise 0.
    /// Unlike the digest, it can still be checked when some of those files have been deleted.
    pub sum: u64,
    /// Whether the records are of 16-bit rows, and were rounded to the nearest such value. Earlier
    /// releases could miss it, and the digest covers the rounded values.
    pub rounds_once: bool,
}

impl Progress {
    /// The catalog reads the count too: see [`shoal_protocol::bookmarks::ingested_records`].
    pub fn encode(self) -> Vec<u8> {
        let last_page = (self.last_page != 0).then_some(self.last_page);
        let sum = last_page.and((self.sum != 0).then_some(self.sum));
        let fields = [self.records, self.digest].into_iter().chain(self.whole_from);
        let fields = fields.chain(last_page).chain(sum);
        let version = if self.whole_from.is_some() { WHOLE_INGEST } else { VERSION };
        let bytes = [version + u8::from(self.rounds_once)].into_iter();
        let bytes = bytes.chain(fields.flat_map(u64::to_le_bytes));
        if self.records == 0 { Vec::new() } else { bytes.collect() }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let Some((&version, fields)) = bytes.split_first() else { return Some(Self::default()) };
        let (VERSION | WHOLE_INGEST, (fields, [])) = (version & !1, fields.as_chunks()) else {
            return None;
        };
        let mut fields = fields.iter().copied().map(u64::from_le_bytes);
        let (records, digest) = (fields.next()?, fields.next()?);
        let whole_from = if version >= WHOLE_INGEST { Some(fields.next()?) } else { None };
        let [last_page, sum] = [fields.next(), fields.next()].map(|it| it.unwrap_or(0));
        let rounds_once = version & 1 == 1;
        fields.next().is_none().then_some(Self {
            records,
            digest,
            whole_from,
            last_page,
            sum,
            rounds_once,
        })
    }

    fn add(&mut self, record: &Record, digests: Digests, group_ends: &[u64]) {
        if !group_ends.is_empty() {
            let before = if group_ends.contains(&self.records) { 0 } else { self.sum };
            self.sum = before.wrapping_add(record.hash());
        }
        self.digest = match self.whole_from.is_some_and(|it| it <= self.records) {
            true => digests.whole(record, self.digest),
            false => digests.partial(record, self.digest),
        };
        self.records += 1;
    }
}

/// What is missing from the start of an input, because it is written already.
pub struct Start {
    pub records: u64,
    pub check: Check,
    /// Their share of [`Progress::sum`].
    pub sum: u64,
    /// The number of records at the end of each group of files that follows.
    pub group_ends: Vec<u64>,
}

impl Start {
    /// For lines, of which so many are missing.
    pub fn after(records: u64) -> Self {
        let check = if records == 0 { Check::Digest(0) } else { Check::Nothing };
        Self { records, check, sum: 0, group_ends: Vec::new() }
    }
}

/// How to tell that the written records which an input still has are the right ones.
#[derive(Clone, Copy)]
pub enum Check {
    /// By the digest, which is this for the missing records.
    Digest(u64),
    /// By [`Progress::sum`].
    Sum,
    /// They have been checked file by file, or cannot be.
    Nothing,
}

/// The error for an input that does not begin with the `count` records that are written.
pub fn differs(count: u64) -> String {
    format!(
        "the input's first {count} records differ from those already ingested, so some were changed or removed. \
         Restore them, or give only the records that are new, under a new --name. With the \
         whole input, a new --name would write every edge a second time"
    )
}

/// The records that are not known to be in the graph.
pub struct Backlog {
    arrivals: Receiver<Record>,
    held: VecDeque<Record>,
    /// Set if the graph has string ids.
    registrar: Option<Arc<Registrar>>,
    digests: Digests,
    /// The progress just before the first of these records.
    passed: Progress,
    /// What in `passed` can be compared with the bookmark. Its digest can, once the bookmark's has been adopted.
    check: Check,
    group_ends: Vec<u64>,
    /// It is told of the records that are passed, if the graph is a copy of another in the cluster.
    pub passing: Option<Arc<Passing>>,
}

impl Backlog {
    pub fn new(
        arrivals: Receiver<Record>,
        Start { records, check, sum, group_ends }: Start,
        registrar: Option<Arc<Registrar>>,
        digests: Digests,
    ) -> Self {
        let digest = if let Check::Digest(digest) = check { digest } else { 0 };
        let passed = Progress { records, digest, sum, ..Progress::default() };
        Self {
            arrivals,
            held: VecDeque::new(),
            registrar,
            digests,
            passed,
            check,
            group_ends,
            passing: None,
        }
    }

    /// Waits until the next record is held, unless the input has ended. If it has stand-ins, they are
    /// replaced, and with them those of the records behind it, up to `most` records in all, which either
    /// all `are_written` already or all are not.
    fn wait_for_next(&mut self, most: u64, are_written: bool) -> Result<()> {
        if self.held.is_empty() {
            self.held.extend(self.arrivals.recv());
        }
        if let (Some(registrar), Some(next)) = (&self.registrar, self.held.front_mut())
            && registrar.has_stand_ins(next)
        {
            let most = most.min(MOST_REPLACED);
            let more = (most as usize).saturating_sub(self.held.len());
            self.held.extend(self.arrivals.try_iter().take(more));
            registrar.replace_stand_ins(self.held.iter_mut().take(most as usize), are_written)?;
        }
        Ok(())
    }

    /// Drops the records that `written` says are already in the graph, and checks by their digest that
    /// they are the ones that were written.
    pub fn pass_over(&mut self, written: Progress) -> Result<()> {
        let (count, passed) = (written.records, self.passed.records);
        ensure!(
            passed <= count,
            "{count} records are in the graph, but the input goes on from {passed}"
        );
        self.passed.whole_from = written.whole_from;
        let mut trail = self
            .passing
            .as_ref()
            .filter(|_| matches!(self.check, Check::Digest(_)))
            .map(|it| it.trail());
        while self.passed.records < count {
            trail.iter_mut().for_each(|it| it.push(self.passed.records, self.passed.digest));
            self.wait_for_next(count - self.passed.records, true)?;
            let short =
                || format!("the input ends before the {count} records that are in the graph");
            let record = self.held.pop_front().with_context(short)?;
            self.passed.add(&record, self.digests, &self.group_ends);
        }
        let are_the_same = match self.check {
            Check::Digest(_) => self.passed.digest == written.digest,
            Check::Sum => self.passed.sum == written.sum && written.sum != 0,
            Check::Nothing => true,
        };
        ensure!(are_the_same, differs(count));
        self.passed = Progress { sum: self.passed.sum, ..written };
        self.check = Check::Digest(written.digest);
        if let Some(passing) = &self.passing {
            let mut trail = trail.unwrap_or_default();
            trail.push(count, written.digest);
            passing.add(&trail);
        }
        Ok(())
    }

    /// Waits for one record, and adds as many of those that have already arrived as one write can hold.
    /// Returns them with what the progress will be once they are written, or `None` at the end of the
    /// input.
    pub fn next_batch(&mut self, rules: Rules) -> Result<Option<(Batch, Progress)>> {
        self.registrar.iter().for_each(|registrar| registrar.begin_writing());
        self.wait_for_next(u64::MAX, false)?;
        if self.held.is_empty() {
            return Ok(None);
        }
        let (mut batch, mut progress) = (Batch::new(rules), self.passed);
        progress.whole_from = progress.whole_from.or(rules.digests_all.then_some(progress.records));
        for place in 0.. {
            if place == self.held.len() {
                self.held.extend(self.arrivals.try_recv());
            }
            let Some(record) = self.held.get_mut(place).filter(|it| batch.takes(it)) else { break };
            if self.registrar.as_ref().is_some_and(|it| it.has_stand_ins(record)) {
                break;
            }
            batch.push(record);
            progress.add(record, self.digests, &self.group_ends);
        }
        Ok(Some((batch, self.as_saved(progress))))
    }

    /// Stores the strings of the next record again, which have been erased since it was read.
    pub fn revive_next(&mut self) -> Result<()> {
        let next = self.registrar.as_ref().zip(self.held.front_mut());
        next.map_or(Ok(()), |(registrar, record)| registrar.revive(record))
    }

    /// The same for so many records, and the strings that were erased before those were read. Returns whether there were any.
    pub fn revive_known(&mut self, records: usize) -> Result<bool> {
        let next = self.held.iter_mut().take(records);
        self.registrar.as_ref().map_or(Ok(false), |it| it.revive_known(next))
    }

    /// The progress of a write without records.
    pub fn unmoved(&self) -> Progress {
        self.as_saved(self.passed)
    }

    fn as_saved(&self, progress: Progress) -> Progress {
        let is_at_end = self.group_ends.is_empty() || self.group_ends.contains(&progress.records);
        if is_at_end { Progress { sum: 0, ..progress } } else { progress }
    }
}
