//! Changes a graph's window and its `--row-step`. Each change is an epoch, which the schema records.

use shoal_types::{Epoch, Group, RuleChange};

use super::Catalog;
use crate::{Outcome, Refusal, Verdict};

impl Catalog {
    /// Changes the rules at the end of `epoch`, whose clock must be final.
    pub(super) fn change_rules(&mut self, change: &RuleChange, epoch: Epoch) -> Verdict {
        let clock = self.require_clock()?;
        let (times, recorded_from) = ([clock.now(), clock.latest_of_all()], clock.backfills_from);
        if self.is_swapped_out {
            return Err(Refusal::SwappedOut);
        }
        let old = self.state.schema().ok_or(Refusal::NoGraph)?;
        let mut new = old.with_rule_change(change, epoch, times).map_err(Refusal::Invalid)?;
        if new == *old {
            return Ok(Outcome::Rules(old.changed().max(self.state.newest())));
        }
        let harmless = RuleChange { may_shorten: false, row_step: None, ..change.clone() };
        let is_harmless = old.with_rule_change(&harmless, epoch, times).as_ref() == Ok(&new);
        if self.state.layout.uses(15) {
            new.shrink_rule_changes(epoch);
        }
        self.check_growth(&new)?;
        // A new step must begin after every row, or earlier epochs would change.
        let is_unrecorded = |it: &&Group| {
            it.shown.is_some() && recorded_from.is_none_or(|from| it.added < Some(from))
        };
        if let Some(Group { name, .. }) = old.groups().map(|it| it.1).find(is_unrecorded)
            && change.row_step.is_some()
        {
            return Err(Refusal::Invalid(format!(
                "the features named {name:?} were imported under format version 11, which did not record how late their \
                 rows are: export the graph, and import it with the new --row-step"
            )));
        }
        if !is_harmless {
            self.lose_origin();
        }
        if self.state.layout.uses(13) {
            new.limit_jumps();
        }
        self.edit().graph.iter_mut().for_each(|graph| graph.schema = new.clone());
        Ok(Outcome::Rules(epoch))
    }
}
