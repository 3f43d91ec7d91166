//! Counts the nodes and edges of a recent epoch, so that all partitions can be counted at the same one.

use std::collections::VecDeque;

use super::Replica;
use crate::lists::count::EntryCount;
use crate::lists::sealed::shelf::Edition;
use crate::state::State;
use crate::{Epoch, TableId, Time};

/// A replica remembers the sizes of this many of the epochs that it has applied.
const EPOCHS: usize = 1024;

/// What a partition holds at one epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Size {
    /// Its nodes of all types.
    pub nodes: u64,
    /// See [`Stats::edge_ends`](super::Stats::edge_ends).
    pub edge_ends: u64,
    /// The nodes of each type, and the entries of each relation.
    pub by_table: Vec<(TableId, u64)>,
}

/// What can be counted of an epoch without the disk.
#[derive(Clone)]
struct Unsealed {
    epoch: Epoch,
    clock: Time,
    archived: u64,
    nodes: Vec<u64>,
    /// For each relation, the entries that are not sealed, which shelves have the others, and those of both that were removed.
    lists: Vec<(EntryCount, Edition, EntryCount)>,
}

impl Unsealed {
    fn of(state: &State) -> Self {
        Self {
            epoch: state.applied,
            clock: state.timeline().last().clock,
            archived: state.archive.nodes,
            nodes: state.nodes.iter().map(|it| it.count).collect(),
            lists: state
                .lists
                .iter()
                .map(|it| (it.held, it.shelves.edition(), state.removed(it)))
                .collect(),
        }
    }
}

/// The epochs before the last that was applied, oldest first.
#[derive(Default)]
pub(super) struct FormerSizes(VecDeque<Unsealed>);

impl FormerSizes {
    /// Notes the state that an epoch is about to replace.
    pub fn push(&mut self, state: &State) {
        self.0.drain(..self.0.len().saturating_sub(EPOCHS - 1));
        self.0.push_back(Unsealed::of(state));
    }
}

impl Replica {
    /// What it holds at an epoch. This may read a few pages. It is `None` if the epoch has not been applied, if it
    /// is long past or lists have been sealed since, or if a page cannot be read.
    pub fn size_at(&self, epoch: Epoch) -> Option<Size> {
        let state = self.state.load_full();
        let then = match epoch.cmp(&state.applied) {
            std::cmp::Ordering::Greater => return None,
            std::cmp::Ordering::Equal => Unsealed::of(&state),
            std::cmp::Ordering::Less => {
                self.former_sizes.lock().0.iter().rfind(|it| it.epoch <= epoch)?.clone()
            }
        };
        // Which of the erased nodes had gone idle is known only while the epoch can be read.
        let has_erased = state.times.iter().any(|it| !it.erased.own().is_empty());
        if has_erased && state.schema.drops_idle() && self.view(epoch).is_err() {
            return None;
        }
        let types = state.schema.node_types.iter().map(|it| it.table);
        let erased = Vec::from_iter(state.erased_nodes(epoch));
        let living =
            then.nodes.iter().zip(&erased).map(|(all, erased)| all.saturating_sub(*erased));
        let mut size = Size {
            nodes: (then.nodes.iter().sum::<u64>() + then.archived)
                .saturating_sub(erased.iter().sum()),
            edge_ends: 0,
            by_table: types.zip(living).collect(),
        };
        for (lists, (mut count, edition, removed)) in state.lists.iter().zip(then.lists) {
            if edition != lists.shelves.edition() {
                return None;
            }
            count +=
                lists.shelves.count_exactly_since(lists.schema.horizon(epoch, then.clock)).ok()?;
            count = count.without(removed);
            size.edge_ends += count.edge_ends(lists.schema.relation());
            size.by_table.push((lists.table(), count.entries));
        }
        Some(size)
    }
}
