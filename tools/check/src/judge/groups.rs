//! Checks the changes to the groups of a graph with types, and says when a call may be refused for lack of a group.

use super::{Case, Promise};
use crate::record::{Call, Change, Kind, Life, Record};

/// Checks that every acknowledged change was made in the epoch that it was told, and that no other was made.
pub fn check(case: &mut Case) {
    let Record { changes, lives, .. } = case.record;
    for (at, Change { call, adds, outcome }) in changes.iter().enumerate() {
        let is_kept = |epoch| {
            lives
                .iter()
                .any(|life| Some(epoch) == if *adds { Some(life.added) } else { life.dropped })
        };
        match outcome {
            Ok(epoch) if is_kept(*epoch) => case.verdict.figures.groups_changed += 1,
            Ok(epoch) => {
                let what =
                    format!("a group was changed in epoch {epoch}, and the schema does not say so");
                case.report(Promise::Durable, call.ended, what);
            }
            Err(failure) if matches!(failure.kind, Kind::Unavailable(_) | Kind::WriteInDoubt) => {}
            // The previous change may have been made late.
            Err(_) if changes[..at].last().is_some_and(|it| it.outcome.is_err()) => {}
            Err(failure) => {
                let what = format!("a change to a group was wrongly refused: {}", failure.message);
                case.report(Promise::Ordered, call.ended, what);
            }
        }
    }
    let made: usize = lives.iter().map(|life| 1 + usize::from(life.dropped.is_some())).sum();
    if let Some(last) = changes.last().filter(|_| made > changes.len()) {
        let what = format!("{made} changes were made to a group, and {} asked for", changes.len());
        case.report(Promise::Ordered, last.call.ended, what);
    }
}

/// The life in which the group is sure to have been throughout a call, if there is one.
pub fn life_throughout(record: &Record, call: Call) -> Option<&Life> {
    let last = record.changes.iter().rfind(|change| change.call.began < call.ended)?;
    let added = last.outcome.as_ref().ok().filter(|_| last.adds && last.call.ended < call.began)?;
    record.lives.iter().find(|life| life.added == *added)
}
