//! Records [erasures](crate::Erasures), and their progress.

use std::sync::Arc;

use shoal_types::{Epoch, Node};

use super::Catalog;
use crate::{Erasure, Erasures, Outcome, Receipt, Unsettled, Verdict};

impl Catalog {
    fn erasures(&mut self) -> &mut Erasures {
        self.edit().erasures.get_or_insert_default()
    }

    /// Records that the last write of an `epoch` erases some nodes, which may have string ids in another graph. Returns them.
    pub(super) fn erase(
        &mut self,
        nodes: &[Unsettled],
        are_named: bool,
        epoch: Epoch,
    ) -> Arc<Vec<Node>> {
        let (at, erasures) = (self.state.now, self.erasures());
        erasures.pending.push(Erasure { epoch, at });
        erasures
            .named
            .extend(are_named.then(|| (epoch, Arc::new(nodes.iter().map(|it| it.id).collect()))));
        self.edit().graph.iter_mut().for_each(|graph| graph.schema.erased = epoch);
        Arc::new(nodes.iter().map(Unsettled::node).collect())
    }

    pub(super) fn purged(&mut self, by: Receipt, epoch: Epoch) -> Verdict {
        self.require_current(by)?;
        if self.state.layout.erasures.as_ref().is_some_and(|it| it.purged_by(by.server) != epoch) {
            self.erasures().purged.insert(by.server, epoch);
        }
        Ok(Outcome::Done)
    }

    pub(super) fn unnamed(&mut self, epoch: Epoch) -> Outcome {
        if self.state.layout.erasures.iter().flat_map(|it| &it.named).any(|it| it.0 == epoch) {
            self.erasures().named.retain(|it| it.0 != epoch);
        }
        Outcome::Done
    }

    pub(super) fn finish_erasures(&mut self) {
        if let count @ 1.. = self.state.layout.count_finished() {
            let erasures = self.erasures();
            erasures.finished = erasures.pending[count - 1];
            erasures.pending.drain(..count);
        }
    }
}
