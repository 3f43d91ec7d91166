//! Which calls had to succeed, which had to fail, and how soon.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_types::PartitionId;

use super::answers::name;
use super::model::Model;
use super::timeline::acknowledged;
use super::{Case, Promise, raise};
use crate::record::{
    Answer, At, Attempt, Call, Failure, Import, Kind, Phase, Read, Service, Write,
};
use crate::timed::SLOW_WRITER;
use crate::typed::stored_at;

/// With at most one server faulty, a writer may go this long without an answer.
const WRITE_STALL: Duration = Duration::from_secs(3);
/// How long after its deadline a call may return, since its thread needs time to wake.
const OVERRUN: Duration = Duration::from_millis(500);

pub fn check(case: &mut Case, oracle: &Model) {
    for read in &case.record.reads {
        on_time(case, read.call);
        match (case.timeline.throughout(read.call), &read.outcome) {
            (Some(Phase { service: Service::Without { cut: true, .. }, .. }), Ok(_))
                if read.same_host => {}
            (Some(phase), Ok(answer)) => answered(case, oracle, phase, read, answer),
            (Some(phase), Err(failure)) => failed(case, phase, read, failure),
            (None, _) => {}
        }
    }
    for write in &case.record.writes {
        write.attempts.iter().for_each(|attempt| on_time(case, attempt.call));
        // Judge only the first attempt, since a later one may report what an earlier one did before
        // the fault.
        if let Some(first) = write.attempts.first().filter(|_| !write.dangling) {
            written(case, write, first);
        }
    }
    stalls(case);
}

fn on_time(case: &mut Case, call: Call) {
    let took = call.ended.saturating_sub(call.began);
    if took.saturating_sub(call.timeout) > OVERRUN + case.slack {
        let what = format!("a call with a timeout of {:?} took {took:.2?}", call.timeout);
        case.report(Promise::WholeOrError, call.ended, what);
    }
}

fn answered(case: &mut Case, oracle: &Model, phase: &Phase, read: &Read, answer: &Answer) {
    let (import, question, epoch) = (&case.record.import, &read.question, answer.epoch);
    let touched = |partitions: &[PartitionId]| {
        let batch = oracle.sample(question, epoch.0).map(|batch| batch.plain);
        let nodes = batch.map(|batch| batch.n_id).unwrap_or_default();
        let owns = |partition: &_| nodes.iter().any(|&id| import.owner_of(id) == *partition);
        partitions.iter().copied().filter(owns).collect::<Vec<_>>()
    };
    match &phase.service {
        Service::Full => {
            let (figures, call) = (&mut case.verdict.figures, read.call);
            raise(&mut figures.longest_read_s, call.ended.saturating_sub(call.began).as_secs_f64());
            if read.at == At::Newest {
                raise(&mut figures.greatest_lag_s, answer.lag.as_secs_f64());
            }
        }
        Service::Without { lost, .. } => {
            if let Some(lost) = touched(lost).first() {
                let what =
                    format!("{} was answered, with no majority of partition {lost}", name(read));
                case.report(Promise::WholeOrError, read.call.ended, what);
            }
        }
        Service::Forgetful(partitions) if read.at == At::Newest => {
            for partition in touched(partitions) {
                let writes = case.record.writes.iter();
                let owed = acknowledged(writes.filter(|write| stores(import, write, &[partition])));
                if let Some(owed) = owed.before(phase.began).filter(|&owed| owed > epoch) {
                    let what = format!(
                        "{} got epoch {epoch} from partition {partition}, which had acknowledged a \
                         write in {owed}",
                        name(read)
                    );
                    case.report(Promise::NoAmnesia, read.call.ended, what);
                }
            }
        }
        _ => {}
    }
}

fn failed(case: &mut Case, phase: &Phase, read: &Read, failure: &Failure) {
    let Kind::Unavailable(named) = &failure.kind else { return };
    let is_owed = read.is_owed(&phase.service, &case.record.import);
    match &phase.service {
        // A read at a pinned epoch first asks the catalog for that epoch. Without a catalog it may
        // therefore fail before it touches any partition, and its error names none.
        Service::Without { catalog: false, .. }
            if named.is_empty() && matches!(read.at, At::Pin(_)) =>
        {
            return;
        }
        Service::Without { lost, .. } if !is_owed => refused(case, read.call, named, lost, failure),
        _ => {}
    }
    if is_owed && case.leaves_to_next_try(read) {
        case.verdict.figures.calls_excused += 1;
    } else if is_owed {
        let what = format!("{} at {:?} failed: {}", name(read), read.at, failure.message);
        case.report(Promise::Availability, read.call.ended, what);
    }
}

/// Checks the error of a call that may have needed one of the `lost` partitions. It must name at least
/// one of them.
fn refused(
    case: &mut Case,
    call: Call,
    named: &[PartitionId],
    lost: &[PartitionId],
    why: &Failure,
) {
    if named.iter().any(|partition| lost.contains(partition)) {
        case.verdict.figures.calls_rightly_refused += 1;
    } else {
        let what = format!("with {lost:?} lost, an error named {named:?}: {}", why.message);
        case.report(Promise::WholeOrError, call.ended, what);
    }
}

/// Whether a write has something to store in one of these partitions.
fn stores(import: &Import, write: &Write, partitions: &[PartitionId]) -> bool {
    let contents = &write.contents;
    if import.typed {
        return stored_at(import, contents)
            .iter()
            .any(|&id| partitions.contains(&import.owner_of(id)));
    }
    let src = contents.src.iter().filter(|_| !import.directed);
    src.chain(&contents.dst)
        .chain(&contents.ids)
        .any(|&id| partitions.contains(&import.owner_of(id)))
}

fn written(case: &mut Case, write: &Write, attempt: &Attempt) {
    let Some(phase) = case.timeline.throughout(attempt.call) else { return };
    let (import, contents, key) = (&case.record.import, &write.contents, &write.key);
    let impossible = match &phase.service {
        Service::Without { lost, .. } | Service::Unwritable(lost) => stores(import, write, lost),
        Service::ReadOnly => true,
        _ => false,
    };
    match (&attempt.outcome, &phase.service) {
        (Ok(_), _) if impossible => {
            let what =
                format!("write {key} was acknowledged, when no majority could have saved it");
            case.report(Promise::Durable, attempt.call.ended, what);
        }
        // The checks of order say whether such a refusal was right.
        (Err(failure), _) if failure.kind == Kind::InvalidArgument => {}
        (Err(failure), Service::Without { lost, .. }) => {
            let mut nodes = contents.src.iter().chain(&contents.dst).chain(&contents.ids);
            if nodes.all(|&id| import.spares(id, lost)) {
                if is_only_slow(write, attempt.call, case.slack) {
                    case.verdict.figures.calls_excused += 1;
                    return;
                }
                let what = format!("write {key} touched none of {lost:?}: {}", failure.message);
                case.report(Promise::Availability, attempt.call.ended, what);
            } else if let Kind::Unavailable(named) = &failure.kind {
                refused(case, attempt.call, named, lost, failure);
            }
        }
        _ => {}
    }
}

/// Whether a write's first call timed out, and the write was acknowledged within the slack.
fn is_only_slow(write: &Write, first: Call, slack: Duration) -> bool {
    let deadline = first.began + first.timeout;
    first.has_timed_out()
        && write.ack().is_some_and(|(it, _)| it.ended.saturating_sub(deadline) < slack)
}

/// Whether the load can reach the limit on what is ahead of the clock, at which all but the slowest feed must wait.
/// That takes wide rows, or servers with little memory.
fn may_fill_the_room_ahead(import: &Import) -> bool {
    import.graph.row_bytes() >= 1024 || import.time.is_some_and(|it| it.is_long)
}

/// Checks that no writer stalled for too long while full service was owed. A stall begins with a
/// writer's call, and ends when that call or a later one by the same writer gets an acknowledgement or
/// a definite refusal.
fn stalls(case: &mut Case) {
    let mut by_writer: BTreeMap<usize, Vec<&Attempt>> = BTreeMap::new();
    for write in &case.record.writes {
        by_writer.entry(write.writer).or_default().extend(&write.attempts);
    }
    let settles = |attempt: &&Attempt| {
        let open =
            |failure: &Failure| matches!(failure.kind, Kind::Unavailable(_) | Kind::WriteInDoubt);
        !attempt.outcome.as_ref().is_err_and(open)
    };
    for (writer, mut attempts) in by_writer {
        attempts.sort_by_key(|attempt| attempt.call.began);
        let may_wait = writer != SLOW_WRITER && may_fill_the_room_ahead(&case.record.import);
        for run in attempts.split_inclusive(settles) {
            let (first, ended) = (run[0], run[run.len() - 1].call.ended);
            let stall = case.timeline.longest_full_service(first.call.began, ended, may_wait);
            raise(&mut case.verdict.figures.longest_write_stall_s, stall.as_secs_f64());
            if stall > WRITE_STALL + case.slack {
                let why =
                    first.outcome.as_ref().err().map_or("it was slow", |failure| &failure.message);
                let what = format!("writer {writer} went {stall:.2?} without an answer: {why}");
                case.report(Promise::Availability, ended, what);
            }
        }
    }
}
