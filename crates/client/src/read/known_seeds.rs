//! The handles of the seeds that a process is about to use.
//!
//! Looking up a batch's seeds takes a call for every few partitions, however few seeds each has. So where partitions
//! are many, one look-up also finds the seeds that are *expected* for the next batches.

use foldhash::HashMap;
use shoal_types::{Epoch, Handle, NodeId, TableId};
use std::ops::RangeInclusive;

/// The most seeds that one look-up finds ahead, and the most that are kept.
const MOST: (usize, usize) = (1 << 16, 1 << 20);

#[derive(Default)]
pub struct KnownSeeds {
    pub expected: Option<(TableId, Vec<i64>)>,
    /// Each with an epoch from which on the node has that handle.
    handles: HashMap<(TableId, NodeId), (Handle, Epoch)>,
}

impl KnownSeeds {
    pub fn expect(&mut self, nodes: TableId, ids: impl Iterator<Item = i64>) {
        self.expected = Some((nodes, ids.filter(|&id| id >= 0).take(MOST.0).collect()));
    }

    /// Keeps the handles of those `ids` that were found, as of `epoch`.
    pub fn keep(&mut self, nodes: TableId, ids: &[i64], handles: &[Handle], epoch: Epoch) {
        if self.handles.len() > MOST.1 {
            self.handles.clear();
        }
        let found = ids
            .iter()
            .zip(handles)
            .filter(|(_, node)| node.unlocated_id().is_none() && !node.is_blank());
        self.handles.extend(found.map(|(&id, &node)| ((nodes, NodeId(id)), (node, epoch))));
    }

    /// A seed's handle, if it was found within these epochs. It is then forgotten.
    pub fn take(
        &mut self,
        nodes: TableId,
        id: NodeId,
        epochs: RangeInclusive<Epoch>,
    ) -> Option<Handle> {
        self.handles.remove(&(nodes, id)).filter(|it| epochs.contains(&it.1)).map(|it| it.0)
    }
}
