//! Changes a graph's window and its `--row-step`. Each change is an epoch, which the schema records.

use shoal_types::{Epoch, RuleChange};

use super::Catalog;
use crate::{Outcome, Refusal, Verdict};

impl Catalog {
    /// Changes the rules at the end of `epoch`, whose clock must be final.
    pub(super) fn change_rules(&mut self, change: &RuleChange, epoch: Epoch) -> Verdict {
        let clock = self.require_clock()?;
        let times = [clock.now(), clock.latest_of_all()];
        if self.is_swapped_out {
            return Err(Refusal::SwappedOut);
        }
        let old = self.state.schema().ok_or(Refusal::NoGraph)?;
        let new = old.with_rule_change(change, epoch, times).map_err(Refusal::Invalid)?;
        if new == *old {
            return Ok(Outcome::Rules(old.changed().max(self.state.newest())));
        }
        self.edit().graph.iter_mut().for_each(|graph| graph.schema = new.clone());
        Ok(Outcome::Rules(epoch))
    }
}
