//! The nodes that this gateway's last writes created.
//!
//! A writer that creates a node often names it again in its very next write, before any replica of the
//! directory has applied the first. Finding it then takes a word with the catalog and a second look-up.
//! But nodes are never removed, so the gateway that saw it committed can simply remember.

use std::collections::HashSet;

use shoal_types::NodeId;

/// Half a minute of the reference load, where replicas may be two seconds behind.
const GENERATION: usize = 1 << 15;

#[derive(Default)]
pub(super) struct Newcomers {
    young: HashSet<NodeId>,
    old: HashSet<NodeId>,
}

impl Newcomers {
    pub fn contains(&self, id: NodeId) -> bool {
        self.young.contains(&id) || self.old.contains(&id)
    }

    /// These were not imported, and a committed write gave them rows.
    pub fn welcome(&mut self, ids: &[NodeId]) {
        if self.young.len() >= GENERATION {
            self.old = std::mem::take(&mut self.young);
        }
        self.young.extend(ids.iter().take(GENERATION));
    }
}
