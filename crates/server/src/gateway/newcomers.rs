//! Remembers the nodes that this gateway's latest writes created.
//!
//! A writer that creates a node often names it again in its very next write, before any replica of
//! the directory has applied the first. Finding it would then take a call to the catalog and a
//! second look-up. But the gateway that saw it committed can work out its handle from the log of
//! epochs.

use std::collections::HashMap;

use shoal_catalog::{Ack, State, Unsettled, WriteId};
use shoal_types::{Handle, Node, Settlement, Time};

use super::locate::Found;

/// There are two tables. When the newer reaches this many nodes, it replaces the older. That takes half
/// a minute of the benchmark's writes, which is ample, since a replica that keeps up is at most two
/// seconds behind.
const GENERATION: usize = 1 << 15;

#[derive(Clone, Copy)]
struct Newcomer {
    /// The placeholder that stood for the node in the write's parts, before the commit gave it a
    /// handle.
    unborn: Handle,
    write: WriteId,
    ack: Ack,
}

#[derive(Default)]
pub(super) struct Newcomers {
    young: HashMap<Node, Newcomer>,
    old: HashMap<Node, Newcomer>,
}

impl Newcomers {
    /// Returns the handle of a recently created node, and a time no later than its latest row or edge.
    /// It works only if the log in `state` has the write that created it.
    pub fn get(&self, id: Node, state: &State) -> Option<Found> {
        let Newcomer { unborn, write, ack } = self.young.get(&id).or_else(|| self.old.get(&id))?;
        // If the write was a repeat of one that had been committed, it was acknowledged but is not in
        // the log under this name.
        let record = state
            .log
            .record(ack.epoch)
            .filter(|it| it.epoch > state.layout.erased())?
            .writes
            .iter()
            .find(|it| it.write == *write)?;
        let handle =
            Settlement::of(&record.nodes, id.table).handle(*unborn, state.schema()?.owners());
        let drops_idle = state.schema()?.drops_idle();
        let active = ack.clock.filter(|_| drops_idle).unwrap_or(Time::MAX);
        Some(Found { handle, active, exact_at: None })
    }

    /// Notes the nodes that an acknowledged write was ready to create, and that it gave a row or an
    /// edge.
    pub fn welcome<'a>(
        &mut self,
        nodes: impl Iterator<Item = &'a Unsettled>,
        write: WriteId,
        ack: Ack,
    ) {
        if self.young.len() >= GENERATION {
            self.old = std::mem::take(&mut self.young);
        }
        let newcomer = |node: &Unsettled| {
            let (home, place) = node.unborn.filter(|_| node.is_refreshed)?;
            Some((node.node(), Newcomer { unborn: Handle::unborn(home, place), write, ack }))
        };
        self.young.extend(nodes.filter_map(newcomer).take(GENERATION));
    }
}
