//! Checks two parts of promise 9 (one history): a history's name changes with a restore and only then,
//! and a client that saw epochs which the restore lost gets no more answers.
//!
//! The `answers` module catches lost data that reaches a new client, since after a restore the oracle
//! knows only the writes that the restore kept.

use super::{Case, Promise};

pub fn check(case: &mut Case) {
    let record = case.record;
    let began = record.phases.first().map(|phase| phase.began).unwrap_or_default();
    if record.histories.len() > 1 {
        let what = format!("the history changed without a restore: {:?}", record.histories);
        case.report(Promise::OneHistory, began, what);
    }
    let Some(restore) = &record.restore else { return };
    if let Some(old) = restore.old_history.as_ref().filter(|old| record.histories.contains(*old)) {
        case.report(
            Promise::OneHistory,
            began,
            format!("the history is still {old} after a restore"),
        );
    }
    for &(call, answered) in &restore.old_calls {
        if answered {
            let what =
                format!("client {} was answered, though it had seen lost epochs", call.client);
            case.report(Promise::OneHistory, call.ended, what);
        } else {
            case.verdict.figures.old_calls_refused += 1;
        }
    }
}
