//! Records [erasures](crate::Erasures), and decides when they are purged.

use std::sync::Arc;
use std::time::Duration;

use shoal_protocol::limits::ERASURE_NOTICE;
use shoal_types::Epoch;

use super::{Catalog, invalid};
use crate::{
    Commit, EpochRecord, ErasedIds, ErasingStep, Erasure, ErasureOrder, Erasures, Lease, Notice,
    Outcome, OwedStrings, Receipt, Refusal, Revival, Unsettled, Verdict,
};

/// By this long after an erasure, loaders have heard of it and small writes that began before it have ended.
const GRACE: Duration = ERASURE_NOTICE.saturating_add(Duration::from_secs(1));
/// If nobody waits for an erasure, its purge begins after this long. That leaves as long again to end it within a day.
const UNHURRIED: Duration = Duration::from_secs(12 * 3600);

impl Catalog {
    fn erasures(&mut self) -> &mut Erasures {
        self.edit().erasures.get_or_insert_default()
    }

    /// Refuses a write that may name an erased node, or would share its epoch with a step of an erasure.
    pub(super) fn require_erasures_known(
        &self,
        commit: &Commit,
        record: &EpochRecord,
    ) -> Result<(), Refusal> {
        if record.writes.first().is_some_and(|it| it.erased.is_some()) {
            Err(Refusal::Erased(record.epoch))
        } else if commit.erased < self.state.layout.erased() {
            Err(Refusal::Erased(self.state.layout.erased()))
        } else {
            Ok(())
        }
    }

    /// Records that an `epoch` is a step of an erasure.
    pub(super) fn erase(
        &mut self,
        step: &ErasingStep,
        nodes: &[Unsettled],
        epoch: Epoch,
    ) -> ErasedIds {
        let (before, at) = (self.state.layout.erased(), self.state.now);
        let ids = Arc::new(Vec::from_iter(nodes.iter().map(|it| it.id)));
        self.edit().has_removals = true;
        if step.is_last {
            self.state.nodes = self.state.nodes.saturating_sub(step.nodes);
            let erasures = self.erasures();
            erasures.last = Erasure { epoch, at };
            erasures.due.get_or_insert(at.after(UNHURRIED));
            erasures.owed.extend(step.are_named.then(|| (epoch, ids.clone())));
            // A write may now create these ids anew, and no earlier order may erase that node.
            for order in &mut erasures.unfinished {
                if nodes.first().is_some_and(|it| it.table == order.table) {
                    Arc::make_mut(&mut order.ids).retain(|id| ids.binary_search(id).is_err());
                }
            }
            erasures.unfinished.retain(|it| !it.ids.is_empty());
        } else if let Some(order) = &step.order {
            let is_new = !self.state.layout.is_erasing(order);
            let erasures = self.erasures();
            erasures.unfinished.extend(is_new.then(|| (**order).clone()));
            erasures.stepped = at;
        }
        ErasedIds { before, ids, found: step.found }
    }

    pub(super) fn take_notice(&mut self, notice: &Notice) -> Verdict {
        self.require_graph()?;
        let (layout, now) = (self.state.layout.clone(), self.state.now);
        match *notice {
            Notice::Own(contents, owner) => {
                self.require_current(owner.run)?;
                if layout.owner_of(contents, now).is_some_and(|it| it != owner) {
                    return invalid("another call is erasing these nodes");
                }
                let leases = &mut self.erasures().leases;
                leases.retain(|it| it.0 != contents && now.since(it.1.renewed) < Lease::TERM);
                leases.push((contents, Lease { owner, renewed: now }));
            }
            Notice::Release(contents, owner) => {
                let is_meant = |it: &(_, Lease)| (it.0, it.1.owner) == (contents, owner);
                if layout.erasures.iter().flat_map(|it| &it.leases).any(is_meant) {
                    self.erasures().leases.retain(|it| !is_meant(it));
                }
            }
            Notice::Revive(_, ref ids) if ids.is_empty() => {}
            Notice::Revive(table, ref ids) => {
                let revivals = &mut self.erasures().revivals;
                revivals.retain(|it| (it.table, &it.ids) != (table, ids));
                revivals.push(Revival { at: now, table, ids: ids.clone() });
            }
            Notice::Settled(through) => self.erasures().revivals.retain(|it| it.at > through),
            Notice::Redo(ref order) if layout.is_erasing(order) => {}
            Notice::Redo(ref order) => {
                let erasures = self.erasures();
                erasures.unfinished.push(order.clone());
                erasures.stepped = now;
            }
        }
        Ok(Outcome::Done)
    }

    /// Notes that a committed write has given these ids nodes, if it could, so that their strings are to stay.
    pub(super) fn keep_strings_of(&mut self, nodes: &[Unsettled]) {
        let is_created = |table, id: &_| {
            let at = nodes.binary_search_by_key(&(table, *id), |it| (it.table, it.id));
            at.is_ok_and(|at| nodes[at].unborn.is_some())
        };
        let has_any = |it: &Revival| it.ids.iter().any(|id| is_created(it.table, id));
        if !nodes.is_empty() && self.state.layout.revivals().iter().any(has_any) {
            self.erasures().revivals.retain_mut(|Revival { table, ids, .. }| {
                Arc::make_mut(ids).retain(|id| !is_created(*table, id));
                !ids.is_empty()
            });
        }
    }

    /// Gives a restored graph its original's erasures. A backup's files may be from before their purge.
    pub(super) fn resume_erasures(&mut self, (epoch, owed): (Epoch, OwedStrings)) {
        let at = self.state.now;
        *self.erasures() =
            Erasures { last: Erasure { epoch, at }, due: Some(at), owed, ..Erasures::default() };
    }

    /// The same for those that were between two steps. Call it afterwards.
    pub(super) fn resume_unfinished(&mut self, orders: Vec<ErasureOrder>) {
        if !orders.is_empty() {
            let now = self.state.now;
            let erasures = self.erasures();
            (erasures.unfinished, erasures.stepped) = (orders, now);
        }
    }

    pub(super) fn hurry_purge(&mut self, through: Epoch) -> Outcome {
        let now = self.state.now;
        if self
            .state
            .layout
            .erasures
            .as_ref()
            .is_some_and(|it| it.purging.epoch < through && it.due > Some(now))
        {
            self.erasures().due = Some(now);
        }
        Outcome::Done
    }

    pub(super) fn purged(&mut self, by: Receipt, epoch: Epoch) -> Verdict {
        self.require_current(by)?;
        if self.state.layout.erasures.is_some() && self.state.layout.purged_by(by.server) != epoch {
            self.erasures().purged.insert(by.server, (by.incarnation, epoch));
        }
        Ok(Outcome::Done)
    }

    pub(super) fn unnamed(&mut self, epoch: Epoch) -> Outcome {
        if self.state.layout.owed_strings().iter().any(|it| it.0 == epoch) {
            self.erasures().owed.retain(|it| it.0 != epoch);
        }
        Outcome::Done
    }

    /// Finishes a purge or begins the next, if that is due. Call it for each entry, before its commands.
    pub(super) fn tend_erasures(&mut self, fence: crate::Time) {
        let (layout, now) = (&self.state.layout, self.state.now);
        let Some(&Erasures { last, purging, finished, due, .. }) = layout.erasures.as_ref() else {
            return;
        };
        self.state.fence = self.state.fence.max(fence);
        if finished == purging.epoch {
            if due.is_some_and(|it| it <= now) {
                let erasures = self.erasures();
                (erasures.purging, erasures.due) = (last, None);
            }
        } else if now.since(purging.at) >= GRACE {
            // A stored write that began before the erasure may have the nodes' rows, and is kept for as long as it can commit.
            self.state.fence = self.state.fence.max(purging.at.after(Duration::from_millis(1)));
            let has_purged = |id| layout.purged_by(id) >= purging.epoch;
            if layout.unpurged(purging.epoch).all(|id| layout.servers[&id].silent_since.is_some())
                && layout.placements().iter().all(|it| it.is_durable(has_purged))
            {
                self.erasures().finished = purging.epoch;
            }
        }
    }
}
