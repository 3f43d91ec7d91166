//! Finds where a partition has the entries that a step of an erasure hides.
//!
//! Its gateway has traced those of one epoch. The few that were written since are in the replica's log.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::disk::folder::Kind;
use crate::disk::log::LogFile;
use crate::replica::removing::keep_unhidden;
use crate::state::State;
use crate::{Erasure, ReadError, Record, Replica, Spot, StoreError, Time, Trail, View};

impl Replica {
    /// All the spots of a step, ascending. `unsaved` has the records since the last checkpoint.
    pub(in crate::replica) fn spots(
        &self,
        state: &Arc<State>,
        unsaved: &[Arc<Record>],
        erasure: &Erasure,
    ) -> Result<Vec<Spot>, StoreError> {
        let (mut spots, manifest) = (erasure.spots.clone(), self.manifest.load_full());
        if erasure.is_last && erasure.traced < manifest.layout.oldest().epoch {
            // The log has been cut, so all the lists have been written again since the trace. That was as much work as this.
            let (view, mut trail) = (View::for_erasing(state.clone()), Some(Trail::START));
            while let Some(from) = trail {
                let mut more = Vec::new();
                trail = view
                    .trace_in((erasure.table, &erasure.nodes), from, true, &mut more)
                    .and_then(|next| keep_unhidden(state, erasure, &mut more).map(|()| next))
                    .map_err(|error| match error {
                        ReadError::Damaged(damage) => damage.into(),
                        other => StoreError::at(&self.folder.dir)(std::io::Error::other(other)),
                    })?;
                spots.append(&mut more);
            }
        } else if erasure.is_last {
            for file in manifest.files_of(Kind::Log).filter(|it| it.set().epoch > erasure.traced) {
                LogFile::read(&self.folder.dir, file)?.replay(&Mutex::default(), |record| {
                    add_later(state, erasure, record, &mut spots);
                    true
                })?;
            }
            unsaved.iter().for_each(|record| add_later(state, erasure, record, &mut spots));
        }
        if erasure.is_last {
            let untimed = state.lists.iter().filter(|it| it.schema.timed.is_none());
            for lists in untimed.filter(|it| it.schema.relation().target == erasure.table) {
                spots.extend(erasure.nodes.iter().map(|&node| (lists.table(), node, Time::MIN)));
            }
        }
        spots.sort_unstable();
        spots.dedup();
        Ok(spots)
    }
}

/// Adds the spots of a record's entries, if it is later than the trace.
fn add_later(state: &State, erasure: &Erasure, record: &Record, spots: &mut Vec<Spot>) {
    for lists in state.lists.iter().filter(|_| record.epoch > erasure.traced) {
        let (relation, nodes) = (lists.schema.relation(), &state.nodes[lists.of_type]);
        let is_erased = |table, node| table == erasure.table && erasure.has(node);
        for new in
            record.lists.get(lists.table()).into_iter().flat_map(|it| [&it.appended, &it.ahead])
        {
            for (at, (&slot, &neighbor)) in new.lists.iter().zip(&new.neighbors).enumerate() {
                let own = nodes.handle(slot);
                if is_erased(relation.target, own) || is_erased(relation.source, neighbor) {
                    spots.push((
                        lists.table(),
                        own,
                        new.edges.known().get(at).copied().unwrap_or(Time::MIN),
                    ));
                }
            }
        }
    }
}
