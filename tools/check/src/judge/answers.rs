//! Every answer against the oracle, and every error against what would justify it.

use std::collections::HashMap;
use std::time::Duration;

use shoal_oracle::{History, Oracle, Rules};
use shoal_types::Epoch;

use super::{Case, Promise};
use crate::record::{Answer, At, Contents, Failure, Kind, Question, Read};

/// A wrong batch is compared with so many epochs on either side, to say where it came from.
const NEARBY_EPOCHS: u64 = 100;
/// That is slow, so it is done only for the first few.
const EXPLAINED: usize = 20;

/// The graph that the import and the acknowledged writes make.
pub fn oracle(case: &mut Case) -> anyhow::Result<Oracle> {
    fn borrow<'a>(contents: &'a Contents, x: &'a [u8]) -> shoal_oracle::Write<'a> {
        shoal_oracle::Write { src: &contents.src, dst: &contents.dst, ids: &contents.ids, x }
    }
    let import = &case.record.import;
    let (imported, row_bytes) = (import.contents()?, import.graph.row_bytes());
    let rules = Rules { directed: import.directed, merge: import.merge };
    let mut history = History::imported(&borrow(&imported, &imported.rows(row_bytes)), rules)?;

    let writes = case.record.writes.iter();
    let mut acks: Vec<_> = writes.filter_map(|write| Some((write.ack()?, write))).collect();
    acks.sort_by_key(|((_, ack), _)| (ack.epoch, ack.position));
    for ((call, ack), write) in acks {
        let x = write.contents.rows(row_bytes);
        let epoch = ack.epoch.max(Epoch::IMPORT);
        if let Err(unknown) = history.apply(epoch.0, &borrow(&write.contents, &x)) {
            let what = format!("write {} was acknowledged, but {unknown}", write.key);
            case.report(Promise::Ordered, call.ended, what);
        }
    }
    Ok(Oracle::new(history))
}

pub fn check(case: &mut Case, oracle: &Oracle) {
    // Once a write that was never settled has begun, nobody can say what an epoch should hold.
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
                if known_until.is_none_or(|until| read.call.ended < until) {
                    compare(case, oracle, read, answer);
                }
            }
            Err(failure) => {
                let unavailable = matches!(failure.kind, Kind::Unavailable(_));
                case.verdict.figures.reads_unavailable += u64::from(unavailable);
                if let Some(promise) = unjustified(case, oracle, read, failure) {
                    let what =
                        format!("{} at {:?} failed: {}", name(read), read.at, failure.message);
                    case.report(promise, read.call.ended, what);
                }
            }
        }
    }
}

/// The digests, of the structure and of the whole, that a question has at an epoch.
fn expected(oracle: &Oracle, question: &Question, epoch: u64) -> Option<(u64, u64)> {
    let Question { seeds, fanouts, seed, features } = question;
    let mut batch = oracle.sample(epoch, seeds, fanouts, *seed).ok()?;
    let whole = batch.digest().0;
    batch.rows.clear();
    let structure = batch.digest().0;
    Some((structure, if *features { whole } else { structure }))
}

fn compare(case: &mut Case, oracle: &Oracle, read: &Read, answer: &Answer) {
    case.verdict.figures.reads_checked += 1;
    case.verdict.figures.rows_from_cache += answer.rows_from_cache;
    let (question, epoch) = (&read.question, answer.epoch.0);
    let got = Some((answer.structure, answer.whole));
    let right = expected(oracle, question, epoch);
    if right == got {
        return;
    }
    let reach = if case.verdict.violations.len() < EXPLAINED { NEARBY_EPOCHS } else { 0 };
    let mut nearby = epoch.saturating_sub(reach)..=epoch.saturating_add(reach);
    let (promise, what) = match (right, nearby.rfind(|&e| expected(oracle, question, e) == got)) {
        (_, Some(other)) => (Promise::OneEpoch, format!("is the batch of epoch {other}")),
        (None, _) => (Promise::OneEpoch, "holds a seed that did not exist".into()),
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

/// The promise that an error breaks, if it says something untrue. `Unavailable` says nothing of the
/// graph: whether it was allowed is for `service`.
fn unjustified(case: &Case, oracle: &Oracle, read: &Read, failure: &Failure) -> Option<Promise> {
    match (&failure.kind, read.at) {
        (_, At::End) => Some(Promise::Durable),
        (Kind::Unavailable(_), _) => None,
        (Kind::UnknownNode(ids), at) => {
            let oldest = match at {
                At::Epoch(epoch) | At::Pin(epoch) => epoch,
                At::Newest | At::End => case.timeline.floor(read.call),
            };
            let unknown =
                |id| read.question.seeds.contains(id) && oracle.rows(oldest.0, &[*id]).is_err();
            (ids.is_empty() || !ids.iter().all(unknown)).then_some(Promise::OneEpoch)
        }
        (Kind::EpochExpired, At::Epoch(epoch)) => {
            let age = read.call.ended.saturating_sub(replaced_no_sooner(case, epoch));
            (age < case.record.retention).then_some(Promise::Replayable)
        }
        (Kind::EpochExpired, At::Pin(_)) => Some(Promise::Replayable),
        _ => Some(Promise::WholeOrError),
    }
}

/// When the first write of any later epoch was first sent.
fn replaced_no_sooner(case: &Case, epoch: Epoch) -> Duration {
    let writes = case.record.writes.iter();
    let later =
        writes.filter(|w| w.in_doubt() || w.ack().is_some_and(|(_, ack)| ack.epoch > epoch));
    later.map(|write| write.attempts[0].call.began).min().unwrap_or(Duration::MAX)
}

/// Names a read in a message.
pub fn name(read: &Read) -> String {
    let (Question { seeds, fanouts, .. }, client) = (&read.question, read.call.client);
    format!("client {client}'s read of {} seeds with fanouts {fanouts:?}", seeds.len())
}
