//! Adds types of node and relations. Each addition is an epoch, which the schema records.

use shoal_types::{Added, Addition, Epoch, Time};

use super::Catalog;
use crate::{Outcome, Refusal, Verdict};

impl Catalog {
    /// Makes an addition at the end of `epoch`, whose clock must be final.
    pub(super) fn add_type(&mut self, addition: &Addition, epoch: Epoch) -> Verdict {
        self.require_graph()?;
        if self.is_swapped_out {
            return Err(Refusal::SwappedOut);
        }
        let old = self.state.schema().ok_or(Refusal::NoGraph)?;
        let added = Added { epoch, clock: self.clock_time().unwrap_or(Time::MIN) };
        let latest = self.clock.as_ref().map_or(Time::MIN, |it| it.latest_of_all());
        let (mut new, table) =
            old.with_addition(addition, added, latest).map_err(Refusal::Invalid)?;
        if new.former_rules.len() > old.former_rules.len() {
            new.shrink_rule_changes(epoch);
        }
        self.check_schema(&new)?;
        self.check_growth(&new)?;
        self.register.grow(&new);
        self.edit().graph.iter_mut().for_each(|graph| graph.schema = new.clone());
        Ok(Outcome::Group(table, epoch))
    }
}
