//! Adds up what the tables say of themselves: for a plan, before a replica is opened, for each part, and for
//! what a replica has yet to take.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::path::Path;

use super::Replica;
use super::groups::is_needed;
use super::load::own_schema;
use crate::archive::BLOCK_BYTES;
use crate::disk::by_group::ByGroup;
use crate::disk::folder::Kind;
use crate::part::{Outline, Part};
use crate::price::{Cost, Counts, Owed};
use crate::removed::Removed;
use crate::rows::RowStore;
use crate::time::ahead::Ahead;
use crate::time::dates::Dates;
use crate::time::tables::TimeTables;
use crate::time::waitlist::Waitlist;
use crate::{Manifest, Schema, StoreError, TableId, Time, lists, nodes, rows};

impl Counts {
    /// The memory that so much takes once it has been compacted, without the feature rows.
    pub fn resting_bytes(self, schema: &Schema) -> u64 {
        self.resting_bytes_by_table(schema).iter().sum()
    }

    /// The same for each of a table of nodes, a group of features and a relation.
    pub fn resting_bytes_by_table(self, schema: &Schema) -> [u64; 3] {
        [nodes::price::resting_bytes, rows::price::resting_bytes, lists::price::resting_bytes]
            .map(|of| of(schema, self))
    }

    /// The same while no row is in memory, and each node has one version that is not sealed.
    pub fn quiet_bytes_by_table(self, schema: &Schema) -> [u64; 3] {
        let [nodes, _, lists] = self.resting_bytes_by_table(schema);
        [nodes, self.nodes() * rows::price::QUIET_BYTES, lists]
    }

    /// The same once all that can has [gone to the disk](Replica::page_out_nodes).
    pub fn paged_bytes_by_table(self, schema: &Schema) -> [u64; 3] {
        let [_, rows, lists] = self.quiet_bytes_by_table(schema);
        [nodes::price::paged_bytes(schema, self), rows, lists]
    }

    /// What an [encoded part](Part::encode) costs a replica that holds so much. A part's size says little,
    /// since a new node takes twenty bytes there, and hundreds once it is in every table.
    pub fn cost_of(self, part: &[u8], schema: &Schema) -> Cost {
        let only = |table| schema.only(table).map(Cow::Owned);
        self.cost_of_outline((part, &Part::outline(part)), schema, only)
    }

    /// The same, given the part's outline. `only` is [`Schema::only`].
    fn cost_of_outline<'a>(
        self,
        (part, sections): (&[u8], &[(TableId, Outline)]),
        schema: &Schema,
        only: impl Fn(TableId) -> Option<Cow<'a, Schema>>,
    ) -> Cost {
        let (mut new_nodes, mut cost) = (BTreeMap::new(), Cost::new(0, part.len() as u64, 0));
        for &(table, ref section) in sections {
            let Some(own) = only(table) else { continue };
            let of_type = own.node_type().table;
            let new = new_nodes.get(&of_type).copied().unwrap_or(0);
            cost = cost
                + match *section {
                    Outline::Nodes { created, named, active } => {
                        new_nodes.insert(table, created);
                        nodes::price::cost(&own, created, named, active)
                            + self.zeros_cost(schema, table, created, sections)
                    }
                    Outline::Rows(rows) => match schema.group_of(table) {
                        Some(group) if group.added.is_none() => {
                            rows::price::cost(&own, group, self, rows, new.min(rows))
                        }
                        // Any of them may be its node's first, which may come after one of zeros.
                        Some(group) => {
                            let versions = if own.timed.is_some() { 2 * rows } else { rows };
                            rows::price::cost(&own, group, self, versions, rows)
                        }
                        None => Cost::logged(16) * rows,
                    },
                    Outline::Removals(count) => Removed::COST * count,
                    Outline::Erasure => Cost::default(),
                    Outline::Lists(entries) => {
                        let dates = if own.relation().is_untimed { entries } else { 0 };
                        Dates::COST * dates + lists::price::cost(&own, self.nodes() + new, entries)
                    }
                };
        }
        cost
    }

    /// The cost of the rows of zeros that the `created` nodes of a type may get, in the groups for which a part
    /// with these `sections` gives them no row.
    fn zeros_cost(
        self,
        schema: &Schema,
        nodes: TableId,
        created: u64,
        sections: &[(TableId, Outline)],
    ) -> Cost {
        let Some(nodes) = schema.type_of(nodes) else { return Cost::default() };
        let has_others = |own| {
            let others =
                sections.iter().filter(|it| it.0 != own && matches!(it.1, Outline::Rows(_)));
            others.filter_map(|it| schema.type_of(it.0)).any(|it| it.table == nodes.table)
        };
        let groups = nodes.live_groups().filter(|it| it.added.is_none() && has_others(it.table));
        groups.map(|group| rows::price::cost(schema, group, self, created, created)).sum()
    }
}

impl Manifest {
    /// An estimate of the memory that opening these files takes, without the feature rows. It counts the
    /// least that the pages of row versions can take. [`Manifest::footprint`] may find up to twice that.
    pub fn least_footprint(&self) -> u64 {
        let of_rows = self.groups().map(|own| RowStore::least_index_bytes(&own));
        self.list_and_node_bytes() + of_rows.sum::<u64>()
    }

    /// The same, once each node's row versions have been counted in the files, which must be in `dir`.
    pub fn footprint(&self, dir: &Path) -> Result<u64, StoreError> {
        let of_rows = self.groups().map(|own| RowStore::measure_index(dir, &own));
        Ok(self.list_and_node_bytes() + of_rows.sum::<Result<u64, _>>()?)
    }

    /// The manifest as each of its stores of rows sees it.
    fn groups(&self) -> impl Iterator<Item = Self> {
        let needed = self.schema.groups().filter(|(_, it)| is_needed(it, &self.layout.kept));
        let groups = ByGroup::new(self.clone());
        needed.map(move |(_, group)| groups.of(&own_schema(&self.schema, group.table).0))
    }

    fn list_and_node_bytes(&self) -> u64 {
        let (Self { schema, layout, .. }, log) = (self, self.bytes_of(&[Kind::Log]));
        let counts_of = |table: TableId| Counts {
            imported_nodes: layout.nodes[table].imported.into(),
            written_nodes: (layout.nodes[table].slots - layout.nodes[table].imported).into(),
            ..Counts::default()
        };
        let of_nodes = schema
            .node_types
            .iter()
            .map(|it| nodes::price::resting_bytes(schema, counts_of(it.table)));
        let of_lists = schema.relations.iter().map(|relation| {
            let own = &layout.lists[relation.table];
            let stripes = self.bytes_in(Some(relation.table), &Kind::OF_STRIPE);
            let entries = own.entries.without(own.expired).entries.min((stripes + log) / 4);
            let counts = Counts { entries, ..counts_of(relation.target) };
            lists::price::loaded_bytes(&own_schema(schema, relation.table).0, counts, stripes)
        });
        // Of an archive only the index is loaded, which has two numbers for each block.
        let archive = self.bytes_of(&[Kind::Strings, Kind::NewStrings]) / BLOCK_BYTES * 16;
        of_nodes.chain(of_lists).sum::<u64>()
            + self.interleaving_bytes()
            + 3 * self.bytes_of(&[Kind::Ahead])
            + self.bytes_of(&[Kind::Former, Kind::RowTimes, Kind::Runs, Kind::Sums, Kind::Waiting])
            + 2 * self.bytes_of(&[Kind::Dates, Kind::Erased, Kind::Holes])
            + archive
            + log
    }

    /// A restart reads the whole log, and decodes one large record at a time.
    pub(super) fn replaying_bytes(&self) -> u64 {
        let largest = self.files_of(Kind::Log).map(|file| file.bytes).max().unwrap_or(0);
        self.bytes_of(&[Kind::Log]) + 2 * largest
    }

    fn bytes_of(&self, kinds: &[Kind]) -> u64 {
        self.bytes_in(None, kinds)
    }

    /// The size of one table's files of these kinds, or of every table's.
    fn bytes_in(&self, table: Option<TableId>, kinds: &[Kind]) -> u64 {
        let is_wanted = |name| Kind::of(name).is_some_and(|kind| kinds.contains(&kind));
        let files = self.files.iter().filter(|file| is_wanted(&file.name));
        files.filter(|file| table.is_none() || file.table() == table).map(|file| file.bytes).sum()
    }
}

impl Replica {
    /// What an [encoded part](Part::encode) would cost this replica. It blocks if the part [may remove many](Part::may_remove_many) edges.
    pub fn cost_of(&self, part: &[u8]) -> Cost {
        let state = self.state.load_full();
        let written_nodes = state.nodes.iter().map(|it| it.slot_count).max().unwrap_or(0).into();
        let held = Counts { written_nodes, versions: self.row_versions(), ..Counts::default() };
        // While feeds keep something ahead of the clock, any of its rows and entries may have to wait too.
        let may_wait =
            !state.waited.all.is_empty() || state.times.iter().any(TimeTables::has_had_to_wait);
        let sections = Part::outline(part);
        let waiting = sections.iter().filter_map(|&(table, section)| match section {
            Outline::Rows(rows) if may_wait => {
                Some(Waitlist::cost(state.schema.group_of(table)?.row_bytes()) * rows)
            }
            Outline::Lists(entries) if may_wait => {
                let own = state.only(table)?;
                Some(
                    if own.timed.is_some() {
                        Ahead::cost(&own)
                    } else {
                        Waitlist::cost(Dates::ITEM_WIDTH)
                    } * entries,
                )
            }
            _ => None,
        });
        let least = sections.iter().filter(|it| matches!(it.1, Outline::Rows(1..)));
        let least =
            least.filter_map(|&(table, section)| match (state.rows_index(table), section) {
                (Some(at), Outline::Rows(rows)) => Some(state.rows[at].store.own_cost(rows)),
                _ => state
                    .schema
                    .node_types
                    .iter()
                    .all(|it| it.table != table)
                    .then_some(RowStore::FIRST_COST),
            });
        let removes = sections.iter().any(|it| it.1.may_remove_many());
        held.cost_of_outline((part, &sections), &state.schema, |it| state.only(it))
            + waiting.sum()
            + least.sum()
            + if removes { self.counted.cost_of_matches(&state, part) } else { Cost::default() }
    }

    /// About how much of the memory that it holds or [owes](Replica::owed) the compaction that is due will free.
    pub fn passing_bytes(&self) -> u64 {
        let state = self.state.load_full();
        let of_rows: u64 = state.rows.iter().map(|it| it.store.passing_bytes()).sum();
        let of_tails = state.lists.iter().map(|it| {
            it.lists.owed(&it.schema, &it.filled, state.nodes[it.of_type].slot_count).memory
        });
        let of_lists = self.due_merge(true).map_or(0, |_| {
            of_tails.sum::<u64>() + state.unsaved_bytes + self.manifest.load().replaying_bytes()
        });
        self.unsaved_bytes() + self.leaving_bytes() + of_rows + of_lists
    }

    /// What it has yet to take for the writes that it has applied, besides its
    /// [largest merge](Replica::largest_merge_bytes).
    pub fn owed(&self) -> Owed {
        let (state, manifest, unsaved) =
            (self.state.load(), self.manifest.load(), self.unsaved_bytes());
        let log = Owed { memory: unsaved + manifest.replaying_bytes(), disk: unsaved };
        // A run of string ids is deleted only once all of it has been merged into the archive's stripes.
        let archive = Owed { memory: 0, disk: manifest.bytes_of(&[Kind::NewStrings]) };
        let of_nodes = state.nodes.iter().zip(&state.times).map(|(nodes, times)| {
            nodes.owed(
                manifest.bytes_in(Some(nodes.of_type), &[Kind::Slots, Kind::Names]),
                times.bytes(),
            )
        });
        let of_lists = state.lists.iter().map(|it| {
            let nodes = &state.nodes[it.of_type];
            let index = state.times[it.of_type].ahead[it.table()].index().live_bytes();
            Owed { memory: index, disk: 0 }
                + it.lists.owed(&it.schema, &it.filled, nodes.slot_count)
        });
        let of_rows = state.rows.iter().map(|it| it.store.owed());
        // What is ahead of the clock has yet to be stored, by an epoch that brings no room for that.
        let ahead = self.cost_of_clock(Time::MAX);
        let ahead = Owed { memory: ahead.lasting_memory + ahead.passing_memory, disk: ahead.disk };
        of_nodes.chain(of_lists).chain(of_rows).fold(log + archive + ahead, |sum, it| sum + it)
    }

    /// What it costs to store the entries, removals and rows that fall due if the clock moves on to `until`. All of
    /// that is [owed](Replica::owed) already.
    pub fn cost_of_clock(&self, until: Time) -> Cost {
        let state = self.state.load();
        let clock = state.timeline().last().clock;
        if until <= clock {
            return Cost::default();
        }
        let of_lists = state.lists.iter().map(|it| {
            let (times, nodes) = (&state.times[it.of_type], state.nodes[it.of_type].slot_count);
            let due = times.ahead[it.table()].count_between(clock, until);
            // They are not decoded again, and sorting them takes less than saving them will.
            Cost { passing_memory: 0, ..lists::price::cost(&it.schema, nodes.into(), due) }
                + times.removed[it.table()].cost_of_clock(clock, until)
        });
        let waiting = state.times.iter().flat_map(|it| it.waiting.values());
        of_lists.chain(waiting.map(|it| it.cost_of_clock(clock, until))).sum()
    }
}
