//! Checks a [`Record`] of every call and fault against each promise.
//!
//! Each acknowledgement gives the write's *position* in the order of all writes. The acknowledged
//! writes, in that order, determine what every epoch must hold. From that the oracle, which shares no
//! code with the service, computes what every batch must be. A write that was refused is left out, so
//! it is caught if it ever appears. The other checks are about time: which call had ended before which
//! began, and which faults were active meanwhile.

mod answers;
mod groups;
mod history;
mod model;
mod order;
mod rules;
mod service;
mod timeline;
mod typed_model;

use std::time::Duration;

use serde::Serialize;

use crate::Record;
use timeline::Timeline;

/// What a violation breaks.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each has its name beside it")]
pub enum Promise {
    #[strum(to_string = "1. Durable")]
    Durable,
    #[strum(to_string = "2. One epoch")]
    OneEpoch,
    #[strum(to_string = "3. Forward only, and fresh")]
    Forward,
    #[strum(to_string = "4. Uniform and replayable")]
    Replayable,
    #[strum(to_string = "5. Whole or an error")]
    WholeOrError,
    #[strum(to_string = "6. Atomic, ordered writes")]
    Ordered,
    #[strum(to_string = "7. The layout never shows")]
    Layout,
    #[strum(to_string = "8. No amnesia")]
    NoAmnesia,
    #[strum(to_string = "9. One history")]
    OneHistory,
    #[strum(to_string = "10. Nothing from the future")]
    NothingFromTheFuture,
    #[strum(to_string = "Service goes on where it can")]
    Availability,
    #[strum(to_string = "Servers do not crash, and heal unaided")]
    Healing,
}

/// One broken promise.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// The promise that was broken.
    pub promise: Promise,
    /// When, in seconds since the recording began.
    pub at_s: f64,
    /// What was being done to the servers.
    pub during: String,
    /// What was seen.
    pub what: String,
}

/// How much was checked, and how near the cluster came to its time limits.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    /// Reads that were answered, and compared with the oracle.
    pub reads_checked: u64,
    /// Rows among them that came from a cache.
    pub rows_from_cache: u64,
    /// Reads that failed with `Unavailable`, rightly or not.
    pub reads_unavailable: u64,
    /// Calls that had to fail for want of a majority, and did.
    pub calls_rightly_refused: u64,
    /// Calls of clients that had seen epochs which a restore lost, and that were refused.
    pub old_calls_refused: u64,
    /// Calls that were owed an answer and timed out, which only the slack excused.
    pub calls_excused: u64,
    /// Writes that were acknowledged.
    pub writes_acknowledged: u64,
    /// Writes that were sent more than once.
    pub writes_sent_again: u64,
    /// Times that a group of features was added or dropped.
    pub groups_changed: u64,
    /// Times that a window and the row step were changed.
    pub rules_changed: u64,
    /// The reads of the servers' disks that the checked reads took.
    pub disk_reads: u64,
    /// With at most one server faulty, the longest that a read took.
    pub longest_read_s: f64,
    /// With at most one server faulty, the longest that a writer went without an answer.
    pub longest_write_stall_s: f64,
    /// With at most one server faulty, the greatest lag.
    pub greatest_lag_s: f64,
    /// The longest that the checker itself had to wait for a core. It shows whether the machine was
    /// overloaded, but no time limit is extended by it.
    pub own_delay_s: f64,
}

/// What [`judge`] found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// The violations in order of time. Empty if every promise was kept.
    pub violations: Vec<Violation>,
    /// What was checked.
    pub figures: Figures,
}

/// A record, and what has been found in it so far.
struct Case<'a> {
    record: &'a Record,
    timeline: Timeline<'a>,
    slack: Duration,
    verdict: Verdict,
}

impl Case<'_> {
    /// Whether a read that timed out is judged by its next try.
    fn leaves_to_next_try(&self, read: &crate::record::Read) -> bool {
        read.is_tried_again && !self.slack.is_zero()
    }

    fn report(&mut self, promise: Promise, at: Duration, what: String) {
        let during = self.timeline.name_at(at).to_owned();
        self.verdict.violations.push(Violation { promise, at_s: at.as_secs_f64(), during, what });
    }
}

/// Checks a record. `slack` is added to every limit on time, for machines too busy to keep them.
pub fn judge(record: &Record, slack: Duration) -> anyhow::Result<Verdict> {
    let timeline = Timeline::new(record);
    let mut case = Case { record, timeline, slack, verdict: Verdict::default() };
    for incident in &record.incidents {
        case.report(Promise::Healing, incident.at, incident.what.clone());
    }
    case.verdict.figures.own_delay_s = record.own_delay.as_secs_f64();
    history::check(&mut case);
    groups::check(&mut case);
    rules::check(&mut case);
    order::check(&mut case);
    let oracle = model::build(&mut case)?;
    answers::check(&mut case, &oracle);
    service::check(&mut case, &oracle);
    case.verdict.violations.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    Ok(case.verdict)
}

impl Figures {
    /// Adds another run's counts to these, and keeps the greater of each maximum.
    pub fn add(&mut self, other: &Self) {
        self.reads_checked += other.reads_checked;
        self.rows_from_cache += other.rows_from_cache;
        self.reads_unavailable += other.reads_unavailable;
        self.calls_rightly_refused += other.calls_rightly_refused;
        self.calls_excused += other.calls_excused;
        self.old_calls_refused += other.old_calls_refused;
        self.writes_acknowledged += other.writes_acknowledged;
        self.writes_sent_again += other.writes_sent_again;
        self.groups_changed += other.groups_changed;
        self.rules_changed += other.rules_changed;
        self.disk_reads += other.disk_reads;
        raise(&mut self.longest_read_s, other.longest_read_s);
        raise(&mut self.longest_write_stall_s, other.longest_write_stall_s);
        raise(&mut self.greatest_lag_s, other.greatest_lag_s);
        raise(&mut self.own_delay_s, other.own_delay_s);
    }
}

fn raise(greatest: &mut f64, value: f64) {
    *greatest = greatest.max(value);
}
