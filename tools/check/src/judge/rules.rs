//! Checks the changes to a graph's windows and row step.

use super::{Case, Promise};
use crate::record::{Kind, Record, RuleCall};

/// Checks that the epoch of every acknowledged change has what was asked for.
pub fn check(case: &mut Case) {
    let Record { rule_calls, rules, .. } = case.record;
    for RuleCall { call, outcome } in rule_calls {
        match outcome {
            Ok(asked) => {
                let last = rules.iter().map(|it| it.epoch).rfind(|&epoch| epoch <= asked.epoch);
                let is_kept = rules.iter().filter(|it| Some(it.epoch) == last).any(|it| {
                    it.row_step == asked.row_step
                        && asked
                            .windows
                            .iter()
                            .all(|(name, window)| it.windows.get(name) == Some(window))
                });
                case.verdict.figures.rules_changed += 1;
                if !is_kept {
                    case.report(
                        Promise::Durable,
                        call.ended,
                        format!("the schema lacks {asked:?}"),
                    );
                }
            }
            Err(failure) if matches!(failure.kind, Kind::Unavailable(_) | Kind::WriteInDoubt) => {}
            Err(failure) => {
                let what = format!("a change of rules was wrongly refused: {}", failure.message);
                case.report(Promise::Ordered, call.ended, what);
            }
        }
    }
}
