//! Orders the [saves](crate::saves) that replicas propose.

use std::sync::Arc;

use super::Catalog;
use crate::{Outcome, Receipt, Save, SaveRecord, State, Verdict};

impl Catalog {
    pub(super) fn order_saves(&mut self, by: Receipt, saves: &[Save]) -> Verdict {
        self.require_graph()?;
        self.require_current(by)?;
        let state = &mut self.state;
        let is_next = |save: &&Save| {
            state.placement(save.partition).is_some_and(|it| it.is_held_by(by.server))
                && save
                    .number
                    .checked_sub(1)
                    .is_some_and(|last| state.saves.after(save.partition, last).is_none())
        };
        let mut saves = Vec::from_iter(saves.iter().filter(is_next).cloned());
        saves.sort_by_key(|save| save.partition);
        saves.dedup_by_key(|save| save.partition);
        if !saves.is_empty() {
            let (State { revision, now: at, horizon, .. }, epoch) = (state.clone(), state.newest());
            let saves_former = state.layout.uses(14);
            let pins =
                state.pinned().into_iter().filter(|&pin| saves_former || pin < horizon).collect();
            state.saves.push(Arc::new(SaveRecord {
                revision,
                at,
                epoch,
                horizon,
                pins,
                saves_former,
                saves,
            }));
        }
        Ok(Outcome::Done)
    }
}
