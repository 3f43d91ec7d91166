//! What one epoch changed in a partition's tables, as the replica's own [log](crate::disk::log) keeps it.
//!
//! Unlike a part, it has been checked, names nodes by their slots, and has no repeated edge that the graph
//! merges. The rows themselves are not in it, since a checkpoint writes them straight to their files.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::FixedState;

use crate::erased;
use crate::packed::{columns, framed};
use crate::removed;
use crate::sections::{Sections, sections};
use crate::time::ahead::NewEntries;
use crate::time::dates::{Date, Dates, NewDates};
use crate::time::{row_times, waitlist};
use crate::{Epoch, Handle, NodeId, NodeType, Schema, TableId, Time};

/// What one epoch changed, with a section for each table that it touched.
#[derive(Default)]
pub struct Record {
    /// The epoch.
    pub epoch: Epoch,
    /// The clock at that epoch.
    pub clock: Time,
    /// For each type of node.
    pub nodes: Sections<NodeChanges>,
    pub(crate) rows: Sections<row_times::Changes>,
    /// For each relation.
    pub lists: Sections<ListChanges>,
    /// For tables of any kind.
    pub(crate) waiting: Sections<Arc<waitlist::Changes>>,
    /// The nodes that it erased.
    pub(crate) erased: Option<erased::Changes>,
    /// The checksum of the other fields, once it has been [sealed](Record::seal).
    checksum: u64,
}
shoal_wire::message! { Record { 1: epoch, 2: clock, 3: nodes, 4: rows, 5: lists, 6: waiting, 1280: erased; checksum } }
sections!(NodeChanges, row_times::Changes, ListChanges, Arc<waitlist::Changes>);

/// What an epoch changed among the nodes of one type.
#[derive(Default, Hash)]
pub struct NodeChanges {
    /// The slot and the id of each node that was created here, in order of row.
    pub created: Vec<(u32, NodeId)>,
    /// The time at which each was created. It is empty without times, or if the files of nodes have these.
    pub created_at: Vec<Time>,
    /// The slots of earlier nodes whose creation was brought forward, and to when.
    pub created_sooner: Vec<(u32, Time)>,
    /// The new nodes whose ids are in this partition's share of the directory. The nodes themselves may
    /// be in any partition.
    pub named: Vec<(NodeId, Handle)>,
    /// In a graph that drops idle nodes, the ids in this share of the directory whose nodes got a row
    /// or an edge, each with its time.
    pub active_ids: Vec<(NodeId, Time)>,
    /// In such a graph, the slots that got a row or were an edge's source, and when.
    pub active_slots: Vec<(u32, Time)>,
}
columns! { NodeChanges { 1: created, 2: named, 3: active_ids, 4: active_slots, 5: created_at, 6: created_sooner; } }

/// What an epoch changed in the lists of one relation.
#[derive(Default, Hash)]
pub struct ListChanges {
    /// The entries that were appended, including any that have ended their wait for the clock.
    pub appended: NewEntries,
    /// The entries that must [wait](crate::time::ahead) for the clock.
    pub(crate) ahead: Arc<NewEntries>,
    /// In a relation without times, the [dates](crate::time::dates) that the clock has reached.
    pub(crate) dates: NewDates,
    /// What was [removed].
    pub(crate) removed: Option<removed::changes::Changes>,
}
shoal_wire::message! { ListChanges { 1: appended, 2: ahead, 3: dates, 1270: removed } }

/// The bytes of each item in a table's [waitlist].
pub(crate) fn item_width(table: TableId, schema: &Schema) -> usize {
    let other = schema.relation_of(table).map_or(0, |_| Dates::ITEM_WIDTH);
    schema.group_of(table).map_or(other, |group| group.row_bytes())
}

impl Record {
    /// An epoch that has changed nothing so far.
    pub fn new(epoch: Epoch, clock: Time) -> Self {
        Self { epoch, clock, ..Self::default() }
    }

    /// What it adds to a file of the log.
    pub fn encode(&self) -> Vec<u8> {
        framed(self)
    }

    /// Notes its checksum. It is then kept in memory, unchanged, until a checkpoint has saved it.
    pub(crate) fn seal(&mut self) {
        self.checksum = self.digest();
    }

    /// Whether it is as it was when it was sealed.
    pub(crate) fn is_intact(&self) -> bool {
        self.checksum == self.digest()
    }

    fn digest(&self) -> u64 {
        let Self { epoch, clock, nodes, rows, lists, waiting, erased, .. } = self;
        FixedState::default().hash_one((epoch, clock, nodes, rows, lists, waiting, erased))
    }

    /// What it costs to replay, in units of one entry.
    pub(crate) fn weight(&self) -> u64 {
        let of_nodes = self.nodes.values().map(|it| {
            4 * (it.created.len() + it.named.len()) + it.active_ids.len() + it.active_slots.len()
        });
        let of_rows = self.rows.values().map(row_times::Changes::count);
        let of_lists = self.lists.values().map(|it| {
            it.appended.lists.len()
                + it.ahead.lists.len()
                + it.dates.len()
                + it.removed.as_ref().map_or(0, |it| 4 * it.len())
        });
        let waiting = self.waiting.values().map(|it| it.bytes() as usize / 16);
        let erased = self.erased.iter().map(|it| 1 + it.nodes.len() + it.ids.len());
        16 + of_nodes.chain(of_rows).chain(of_lists).chain(waiting).chain(erased).sum::<usize>()
            as u64
    }

    /// Whether it changes no table.
    pub(crate) fn is_empty(&self) -> bool {
        self.weight() == Self::default().weight()
    }

    /// The memory that it takes.
    pub(crate) fn bytes(&self) -> u64 {
        let of_nodes = self.nodes.values().map(|it| {
            let pairs =
                it.created.len() + it.named.len() + it.active_ids.len() + it.active_slots.len();
            (size_of_val(it) + 16 * pairs + 8 * it.created_at.len()) as u64
        });
        let of_rows = self.rows.values().map(|it| (size_of_val(it) + 24 * it.count()) as u64);
        let of_lists = self.lists.values().map(|it| {
            it.appended.bytes()
                + it.ahead.bytes()
                + it.removed.as_ref().map_or(0, |it| it.bytes())
                + (it.dates.len() * size_of::<(u32, Date)>()) as u64
        });
        let waiting = self.waiting.values().map(|it| it.bytes());
        let erased = self.erased.iter().map(|it| 8 * (it.nodes.len() + it.ids.len()) as u64);
        size_of::<Self>() as u64
            + of_nodes.chain(of_rows).chain(of_lists).chain(waiting).chain(erased).sum::<u64>()
    }

    /// Whether it can be replayed in a partition that has this many slots for each type.
    pub(crate) fn fits(&self, slots_of: impl Fn(TableId) -> u32, schema: &Schema) -> bool {
        let has_slots = |(table, it): (_, &NodeChanges)| {
            let (created, slots) = (it.created.iter().map(|&(slot, _)| slot), slots_of(table));
            schema.node_types.iter().any(|it| it.table == table)
                && created
                    .chain(it.active_slots.iter().chain(&it.created_sooner).map(|it| it.0))
                    .all(|slot| slot < slots)
        };
        let fits = |(table, it): (_, &ListChanges)| {
            schema.relation_of(table).zip(schema.only(table)).is_some_and(|(relation, own)| {
                let slots = slots_of(relation.target);
                it.appended.fits(slots, &own)
                    && it.ahead.fits(slots, &own)
                    && it.removed.as_ref().is_none_or(|it| it.fits(slots))
            })
        };
        self.nodes.iter().all(has_slots)
            && self.rows.iter().all(|(table, _)| schema.group_of(table).is_some())
            && self.lists.iter().all(fits)
            && self.waiting.iter().all(|(table, it)| {
                let fits = |own: &NodeType| it.fits(slots_of(own.table), item_width(table, schema));
                schema.type_of(table).is_some_and(fits)
            })
    }

    /// What it changed in the lists that the nodes of one type have.
    pub(crate) fn lists_at<'a>(
        &'a self,
        nodes: TableId,
        schema: &'a Schema,
    ) -> impl Iterator<Item = (TableId, &'a ListChanges)> {
        let ends_there =
            move |table| schema.relation_of(table).is_some_and(|it| it.target == nodes);
        self.lists.iter().filter(move |&(table, _)| ends_there(table))
    }
}
