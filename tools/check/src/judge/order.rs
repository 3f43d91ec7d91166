//! The checks that need no oracle, only each call's times and the epoch and position that it returned:
//! that reads go forward and are fresh (promise 3), and that writes have one order (promise 6).

use std::time::Duration;

use super::groups::life_throughout;
use super::timeline::{HighWater, acknowledged};
use super::{Case, Promise};
use crate::record::{Ack, At, Call, Kind, Service, Write};
use crate::typed::names_added_group;

/// A gateway waits at least this long for a count, unless the call has less time.
const LEAST_PATIENCE: Duration = Duration::from_secs(4);

pub fn check(case: &mut Case) {
    for write in &case.record.writes {
        one_outcome(case, write);
    }
    one_order(case);
    forward_and_fresh(case);
}

/// Checks that every attempt of a write got the same outcome.
fn one_outcome(case: &mut Case, write: &Write) {
    let (key, first) = (&write.key, write.ack().map(|(_, ack)| ack));
    // After a restore, a record begins with the earlier writes that survived. The previous record has
    // counted those already.
    let began = case.record.phases.first().map(|phase| phase.began).unwrap_or_default();
    let is_new = write.ack().is_some_and(|(call, _)| call.ended >= began);
    case.verdict.figures.writes_acknowledged += u64::from(is_new);
    case.verdict.figures.writes_sent_again += u64::from(write.attempts.len() > 1);
    let record = case.record;
    let may_lack_group = |call| {
        record.import.typed
            && names_added_group(&record.import, &write.contents)
            && life_throughout(record, call).is_none()
    };
    // An acknowledgement may lack its count of superseded rows, but only if no replica could tell in time.
    let count = write.attempts.iter().find_map(|it| it.outcome.as_ref().ok()?.superseded);
    let whole = |ack: Ack| Ack { superseded: ack.superseded.or(count), ..ack };
    for attempt in &write.attempts {
        let Call { began, ended, timeout, .. } = attempt.call;
        let could_count = ended - began < LEAST_PATIENCE.min(timeout / 3)
            && case.timeline.throughout(attempt.call).is_some_and(|it| it.service == Service::Full);
        let what = match &attempt.outcome {
            Ok(_) if write.dangling => "was acknowledged, though an edge leads to no node".into(),
            Ok(_) if attempt.altered => "was acknowledged again with other contents".into(),
            Ok(ack) if Some(whole(*ack)) != first.map(whole) => {
                format!("got {ack:?} after it got {first:?}")
            }
            Ok(Ack { superseded: None, .. }) if could_count => {
                "got no count of superseded rows".into()
            }
            Ok(_) => continue,
            Err(failure) => match failure.kind {
                Kind::Unavailable(_) | Kind::WriteInDoubt => continue,
                Kind::UnknownNode(_) if write.dangling => continue,
                Kind::InvalidArgument if attempt.altered => continue,
                Kind::InvalidArgument if first.is_none() && may_lack_group(attempt.call) => {
                    continue;
                }
                _ => format!("was wrongly refused: {}", failure.message),
            },
        };
        case.report(Promise::Ordered, attempt.call.ended, format!("write {key} {what}"));
    }
    if let (true, Some(last)) = (write.in_doubt(), write.attempts.last()) {
        let what = format!("write {key} is still in doubt at the end");
        case.report(Promise::Healing, last.call.ended, what);
    }
}

/// Checks that no two writes have the same position, that a later position never has an earlier epoch,
/// and that a write comes after every write that was acknowledged before it began.
fn one_order(case: &mut Case) {
    let writes = case.record.writes.iter();
    let mut acks: Vec<_> = writes.filter_map(|write| Some((write.ack()?, write))).collect();
    acks.sort_by_key(|((_, ack), _)| ack.position);
    for pair in acks.windows(2) {
        let [((call, ack), write), ((next_call, next_ack), next)] = pair else { continue };
        if ack.position == next_ack.position || ack.epoch > next_ack.epoch {
            let what =
                format!("write {} got {ack:?}, but {} got {next_ack:?}", write.key, next.key);
            case.report(Promise::Ordered, call.ended.max(next_call.ended), what);
        }
    }
    let reached = HighWater::new(acks.iter().map(|((call, ack), _)| (call.ended, ack.position)));
    for ((call, ack), write) in acks {
        let earlier = write.attempts.first().and_then(|first| reached.before(first.call.began));
        if let Some(earlier) = earlier.filter(|&earlier| earlier >= ack.position) {
            let (key, position) = (&write.key, ack.position);
            let what =
                format!("write {key} got position {position}, yet began after {earlier} was given");
            case.report(Promise::Ordered, call.ended, what);
        }
    }
}

fn forward_and_fresh(case: &mut Case) {
    let acknowledged = acknowledged(&case.record.writes);
    for read in &case.record.reads {
        let Ok(answer) = &read.outcome else { continue };
        let (call, epoch, lag) = (read.call, answer.epoch, answer.lag);
        if let At::Epoch(asked) | At::Pin(asked) = read.at {
            if asked != epoch {
                let what = format!("a snapshot of epoch {asked} answered at {epoch}");
                case.report(Promise::Replayable, call.ended, what);
            }
            continue;
        }
        let min_epoch = case.timeline.min_epoch(call);
        if epoch < min_epoch {
            let what = format!("client {} read epoch {epoch} after {min_epoch}", call.client);
            case.report(Promise::Forward, call.ended, what);
        }
        let owed = acknowledged.before(call.ended.saturating_sub(lag));
        if let Some(owed) = owed.filter(|&owed| owed > epoch) {
            let what = format!(
                "epoch {epoch} came with a lag of {lag:.1?}, but a write was acknowledged in epoch \
                 {owed} longer ago than that"
            );
            case.report(Promise::Forward, call.ended, what);
        }
    }
}
