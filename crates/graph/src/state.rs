//! A replica's tables as a reader finds them.
//!
//! A state never changes. Each epoch and each step of compaction publishes another, which shares nearly
//! all of the last, and a reader keeps the one that it began with.

use std::borrow::Cow;
use std::sync::Arc;

use crate::archive::Archive;
use crate::disk::layout::Layout;
use crate::lists::Lists;
use crate::lists::count::EntryCount;
use crate::lists::sealed::rule::Backlog;
use crate::lists::sealed::shelf::Shelves;
use crate::lists::tails::Filled;
use crate::machine::Zeros;
use crate::nodes::Nodes;
use crate::nodes::life::Readable;
use crate::nodes::timeline::Timeline;
use crate::pile::Pile;
use crate::rows::RowStore;
use crate::time::tables::TimeTables;
use crate::time::waited;
use crate::{Epoch, Handle, Schema, TableId, Time};

#[derive(Clone)]
pub(crate) struct State {
    /// It may have groups that later epochs add or drop.
    pub schema: Schema,
    pub applied: Epoch,
    /// [`Layout::logged`] at the epoch `applied`.
    pub logged: u64,
    /// For each type, in the schema's order.
    pub nodes: Vec<Nodes>,
    /// For each type too.
    pub times: Vec<TimeTables>,
    /// What only earlier epochs need of that which has waited for the clock.
    pub waited: Arc<waited::Files>,
    /// The clock up to which that has left memory. What has been moved since is in both places.
    pub forgotten: Time,
    /// For each relation, in the schema's order.
    pub lists: Vec<ListsState>,
    /// For each group that some readable epoch has, or a later one will.
    pub rows: Vec<RowsState>,
    /// The nodes that have no slots. Only a table of string ids has any.
    pub archive: Archive,
    /// The epochs that views of this state may be for.
    pub readable: Arc<Readable>,
    /// The description of the stripes in `lists`, as the last step of compaction wrote it.
    pub layout: Arc<Layout>,
    /// How many slots hold no node.
    pub vacant: u64,
    /// The memory taken by the records of what has changed since the last checkpoint.
    pub unsaved_bytes: u64,
}

/// The neighbor lists of one relation.
#[derive(Clone)]
pub(crate) struct ListsState {
    /// The schema [as it sees it](Schema::only).
    pub schema: Schema,
    /// The place of its target among the types.
    pub of_type: usize,
    /// Their tails are shared with later states, and may already hold later epochs.
    pub lists: Arc<Lists>,
    pub shelves: Shelves,
    pub backlog: Arc<Backlog>,
    /// The entries that it has been given, up to the epoch `applied`.
    pub entries: EntryCount,
    /// Those that the epoch holds, without the ones that have left the window or are sealed.
    pub held: EntryCount,
    /// How far each stripe's tails are filled.
    pub filled: Arc<[Filled]>,
    /// The memory that the tails' entries take.
    pub tail_bytes: u64,
    /// The memory that counting the entries in the window takes.
    pub expiry_bytes: u64,
}

/// The rows of one group.
#[derive(Clone)]
pub(crate) struct RowsState {
    /// The schema [as it sees it](Schema::only).
    pub schema: Schema,
    /// The place of its type among the types.
    pub of_type: usize,
    pub store: Arc<RowStore>,
    /// A row of zeros.
    pub zeros: Zeros,
    /// The node and the epoch of each row that was written after `recent_since`, oldest first.
    pub recent: Pile<(Handle, Epoch)>,
    pub recent_since: Epoch,
}

impl State {
    /// A timeline for its clocks, which are the same in every type's.
    pub fn timeline(&self) -> &Timeline {
        &self.nodes[0].timeline
    }

    /// About how much a save of the nodes writes, with their tables of times.
    pub fn saved_node_bytes(&self) -> u64 {
        self.nodes
            .iter()
            .map(Nodes::saved_bytes)
            .chain(self.times.iter().map(TimeTables::bytes))
            .sum()
    }

    /// The memory of what has waited for the clock, and no longer does.
    pub fn reached_bytes(&self) -> u64 {
        self.times.iter().map(|it| it.reached_bytes(self.timeline().last().clock)).sum()
    }

    /// The part of that which no checkpoint has moved to the disk.
    pub fn unmoved_bytes(&self) -> u64 {
        let moved = self.times.iter().map(|it| it.reached_bytes(self.waited.clock));
        self.reached_bytes().saturating_sub(moved.sum())
    }

    /// Forgets what has been moved to the disk up to a clock, and what none of its epochs needs.
    pub fn forget_waited(&mut self, moved: Time) {
        self.forgotten = self.forgotten.max(moved);
        for (times, nodes) in self.times.iter_mut().zip(&self.nodes) {
            times.forget_waited(&self.readable.epochs, &nodes.timeline, self.forgotten);
            times.forget_removed(&self.readable.epochs, &nodes.timeline, &self.schema, false);
        }
    }

    /// How many nodes it is keeping, for any epoch.
    pub fn stored_nodes(&self) -> u64 {
        let slots: u64 = self.nodes.iter().map(|nodes| u64::from(nodes.slot_count)).sum();
        slots - self.vacant + self.archive.nodes
    }

    /// How many nodes of each type exist at the epoch `applied`.
    pub fn existing_nodes(&self) -> impl Iterator<Item = u64> {
        let both = self.nodes.iter().zip(self.erased_nodes(self.applied));
        both.map(|(nodes, erased)| nodes.count + self.archive.nodes - erased)
    }

    /// For each type, how many of the nodes that it counted at a readable epoch had been erased by then.
    pub fn erased_nodes(&self, epoch: Epoch) -> impl Iterator<Item = u64> {
        self.nodes.iter().zip(&self.times).map(move |(nodes, times)| {
            let (erased, mut slots) = (&times.erased, Vec::new());
            let may_be_idle = nodes.drops_idle && !erased.own().is_empty();
            let when = may_be_idle.then(|| nodes.when(epoch, &self.schema));
            let counts = |&&node: &&Handle| {
                erased.had(node, epoch)
                    && when.as_ref().is_none_or(|it| nodes.find(&[node], it, &mut slots).is_ok())
            };
            match nodes.drops_idle || epoch < erased.last {
                true => erased.own().iter().filter(counts).count() as u64,
                false => erased.own().len() as u64,
            }
        })
    }

    /// The start of a relation's window at the epoch `applied`.
    pub fn horizon_of(&self, lists: &ListsState) -> Time {
        lists.schema.horizon(self.applied, self.timeline().last().clock)
    }

    /// The entries of a relation that the epoch `applied` holds.
    pub fn held(&self, lists: &ListsState) -> EntryCount {
        let mut held = lists.held;
        held += lists.shelves.count_since(self.horizon_of(lists));
        held
    }

    /// Those of them that have been removed.
    pub fn removed(&self, lists: &ListsState) -> EntryCount {
        self.times[lists.of_type].removed[lists.table()].count
    }

    /// As [`Schema::only`], but without a copy if the table is a relation or a group that has a store.
    pub fn only(&self, table: TableId) -> Option<Cow<'_, Schema>> {
        let of_lists = self.lists_index(table).map(|at| &self.lists[at].schema);
        let kept = of_lists.or_else(|| Some(&self.rows[self.rows_index(table)?].schema));
        kept.map(Cow::Borrowed).or_else(|| self.schema.only(table).map(Cow::Owned))
    }

    /// The place of a relation in `lists`.
    pub fn lists_index(&self, table: TableId) -> Option<usize> {
        self.lists.iter().position(|lists| lists.table() == table)
    }

    /// The place of a group in `rows`.
    pub fn rows_index(&self, table: TableId) -> Option<usize> {
        self.rows.iter().position(|rows| rows.table() == table)
    }
}

impl ListsState {
    pub fn table(&self) -> TableId {
        self.schema.relation().table
    }
}

impl RowsState {
    pub fn table(&self) -> TableId {
        self.schema.group().table
    }

    /// Whether a node may have no row here, and reads as zeros. That is so in a group that was added to a live
    /// graph. In any other, every node has a row from its creation on.
    pub fn is_sparse(&self) -> bool {
        self.schema.group().added.is_some()
    }
}
