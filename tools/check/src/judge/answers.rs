//! Checks every answer against the oracle, and checks that every error was justified.

use std::collections::HashMap;
use std::time::Duration;

use shoal_oracle::timed::Refused;
use shoal_types::Epoch;

use super::groups::life_throughout;
use super::model::Model;
use super::{Case, Promise};
use crate::record::{Answer, At, Failure, Kind, Life, Question, Read};

/// A wrong batch is compared with the oracle's batches for this many epochs on either side, so that the
/// report can say if it belongs to another epoch.
const NEARBY_EPOCHS: u64 = 100;
/// That comparison is slow, so it stops once this many violations have been found.
const EXPLAINED: usize = 20;

pub fn check(case: &mut Case, model: &Model) {
    // If a write's outcome is still unknown at the end, the oracle cannot know which epochs hold it. So
    // only reads that ended before the first such write began are compared with the oracle.
    let unsettled = case.record.writes.iter().filter(|write| write.in_doubt());
    let known_until = unsettled.map(|write| write.attempts[0].call.began).min();
    for call in &case.record.overwritten {
        case.report(
            Promise::OneEpoch,
            call.ended,
            "rows changed after they were handed over".into(),
        );
    }
    let mut first_answers = HashMap::new();
    for read in &case.record.reads {
        match &read.outcome {
            Ok(answer) => {
                let first =
                    first_answers.entry((&read.question, answer.epoch)).or_insert(answer.whole);
                if *first != answer.whole {
                    let what = format!("{} gave two batches at {}", name(read), answer.epoch);
                    case.report(Promise::Layout, read.call.ended, what);
                }
                if let Some(ticks) = answer.too_late_by {
                    let what = format!("{} holds an edge that is {ticks} too late", name(read));
                    case.report(Promise::NothingFromTheFuture, read.call.ended, what);
                }
                if known_until.is_none_or(|until| read.call.ended < until) {
                    compare(case, model, read, answer);
                }
            }
            Err(failure) => {
                let unavailable = matches!(failure.kind, Kind::Unavailable(_));
                case.verdict.figures.reads_unavailable += u64::from(unavailable);
                if let Some(promise) = unjustified(case, model, read, failure) {
                    let what =
                        format!("{} at {:?} failed: {}", name(read), read.at, failure.message);
                    case.report(promise, read.call.ended, what);
                }
            }
        }
    }
}

fn compare(case: &mut Case, model: &Model, read: &Read, answer: &Answer) {
    case.verdict.figures.reads_checked += 1;
    case.verdict.figures.rows_from_cache += answer.rows_from_cache;
    case.verdict.figures.disk_reads += answer.disk_reads;
    let (question, epoch) = (&read.question, answer.epoch.0);
    let got = Some((answer.structure, answer.whole));
    let right = model.digests(question, epoch).ok();
    if right == got {
        return;
    }
    let reach = if case.verdict.violations.len() < EXPLAINED { NEARBY_EPOCHS } else { 0 };
    let mut nearby = epoch.saturating_sub(reach)..=epoch.saturating_add(reach);
    let (promise, what) = match (right, nearby.rfind(|&e| model.digests(question, e).ok() == got)) {
        (_, Some(other)) => (Promise::OneEpoch, format!("is the batch of epoch {other}")),
        (None, _) => (Promise::OneEpoch, "should have been refused".into()),
        (Some((structure, _)), _) if structure == answer.structure && question.past.is_some() => {
            (Promise::NothingFromTheFuture, "has a row that is not the one at its time".into())
        }
        (Some((structure, _)), _) if structure == answer.structure => {
            (Promise::OneEpoch, "has the right neighbors and a wrong row".into())
        }
        _ if question.fanouts.iter().all(|&fanout| fanout < 0) => {
            (Promise::OneEpoch, "has lists that are not that epoch's".into())
        }
        _ => (Promise::Replayable, "is not the documented draw from that epoch's lists".into()),
    };
    let promise = if read.at == At::End { Promise::Durable } else { promise };
    case.report(promise, read.call.ended, format!("{} at epoch {epoch} {what}", name(read)));
}

/// The promise that a read's error breaks, if the error was not justified. `Unavailable` says nothing
/// about the graph's contents, so the `service` module judges whether it was allowed.
fn unjustified(case: &Case, model: &Model, read: &Read, failure: &Failure) -> Option<Promise> {
    match (&failure.kind, read.at) {
        (Kind::Unavailable(_), _) if case.leaves_to_next_try(read) => None,
        (_, At::End) => Some(Promise::Durable),
        (Kind::Unavailable(_), _) => None,
        (Kind::UnknownNode(ids), at) => {
            let oldest = match at {
                At::Epoch(epoch) | At::Pin(epoch) => epoch,
                At::Newest | At::End => case.timeline.min_epoch(read.call),
            };
            let unknown = |id: &i64| model.lacks(&read.question, *id, oldest.0);
            (ids.is_empty() || !ids.iter().all(unknown)).then_some(Promise::OneEpoch)
        }
        (Kind::TimeExpired, at) => {
            let newest = match at {
                At::Epoch(epoch) | At::Pin(epoch) => epoch,
                At::Newest | At::End => newest_possible(case, read.call.ended),
            };
            let is_due = model.digests(&read.question, newest.0) == Err(Refused::TimeExpired);
            (!is_due).then_some(Promise::WholeOrError)
        }
        (Kind::EpochExpired, At::Epoch(epoch)) => {
            let age = read.call.ended.saturating_sub(replaced_no_sooner(case, epoch));
            (age < case.record.retention).then_some(Promise::Replayable)
        }
        (Kind::EpochExpired, At::Pin(_)) => Some(Promise::Replayable),
        (Kind::InvalidArgument, at) if read.question.added.is_some() => {
            let is_asked = |life: &&Life| Some(life.table) == read.question.added;
            let (life, epoch) = match at {
                At::Epoch(epoch) | At::Pin(epoch) => {
                    (case.record.lives.iter().find(is_asked), epoch)
                }
                _ => (
                    life_throughout(case.record, read.call).filter(is_asked),
                    case.timeline.min_epoch(read.call),
                ),
            };
            life.is_some_and(|life| life.epochs().contains(&epoch.0))
                .then_some(Promise::WholeOrError)
        }
        _ => Some(Promise::WholeOrError),
    }
}

/// The newest epoch that can have existed at the time `by`: the newest with a write or a change of rules
/// that had been sent by then.
fn newest_possible(case: &Case, by: Duration) -> Epoch {
    let sent = case.record.writes.iter().filter(|write| write.attempts[0].call.began < by);
    let changes = case.record.rule_calls.iter().filter(|it| it.call.began < by);
    let changed = changes.clone().filter_map(|it| Some(it.outcome.as_ref().ok()?.epoch));
    let written = sent.filter_map(|write| Some(write.ack()?.1.epoch));
    let in_doubt = changes.filter(|it| it.outcome.is_err()).count() as u64;
    Epoch(written.chain(changed).fold(Epoch::IMPORT, Epoch::max).0 + in_doubt)
}

/// The earliest moment at which `epoch` can have been replaced, and its retention time begun: when the
/// first write that may be in a later epoch was first sent.
fn replaced_no_sooner(case: &Case, epoch: Epoch) -> Duration {
    let writes = case.record.writes.iter();
    let later =
        writes.filter(|w| w.in_doubt() || w.ack().is_some_and(|(_, ack)| ack.epoch > epoch));
    let changes = case
        .record
        .changes
        .iter()
        .filter(|it| !it.outcome.as_ref().is_ok_and(|&made| made <= epoch));
    let sent = later.map(|write| write.attempts[0].call).chain(changes.map(|it| it.call));
    let rules = case.record.rule_calls.iter();
    let rules = rules.filter(|it| !it.outcome.as_ref().is_ok_and(|made| made.epoch <= epoch));
    sent.chain(rules.map(|it| it.call)).map(|call| call.began).min().unwrap_or(Duration::MAX)
}

/// Names a read in a message.
pub fn name(read: &Read) -> String {
    let (Question { seeds, fanouts, .. }, client) = (&read.question, read.call.client);
    format!("client {client}'s read of {} seeds with fanouts {fanouts:?}", seeds.len())
}
