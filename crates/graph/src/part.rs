//! What one write changes in one partition.

use std::iter::repeat;

use shoal_types::dating::Dating;
use shoal_types::{Position, Settlement};
use shoal_wire::{Fields, Malformed, Wire};

use crate::edge_data::EdgeData;
use crate::envelope::Envelope;
use crate::error::DecodeError;
use crate::packed::{Packed, columns, count};
use crate::sections::{Sections, sections, table_of};
use crate::{Group, Handle, NodeId, PartitionId, Schema, TableId, Time};

const ENVELOPE: Envelope = Envelope { magic: *b"SHpt", version: 4 };

/// What one write changes in one partition, with a section for each table that it touches. Its nodes take
/// effect first, then its rows, and then its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Part {
    /// For each type of node.
    pub nodes: Sections<NodesPart>,
    /// For each group of features. A type may have a section too, whose rows are empty. Like any others, they
    /// give a node its time of creation, and keep it from being idle.
    pub rows: Sections<RowsPart>,
    /// For each relation.
    pub lists: Sections<ListsPart>,
    /// Whether its rows are the past of a group that [nobody can read yet](Group::shown). They keep their times, and
    /// count as activity only through [`NodesPart::active_sources`].
    pub is_backfill: bool,
    /// Whether its edges with neither a time nor a `known_at` are known no earlier than the latest time that the graph has been given.
    pub edges_follow_latest: bool,
    /// Whether it was converted from a format that kept no `row_time`, so that its rows supersede no later ones.
    pub lifts_bars: bool,
    /// Whether what it has beyond the clock waits for slower feeds, as from format 13 on. [`Part::date`] sets it.
    pub may_wait: bool,
    /// What [`Part::date`] was given.
    pub dating: Option<Dating>,
    /// The write's place in the order of all writes, which is known only after its commit.
    pub position: Position,
}
shoal_wire::message! { Part { 1: nodes, 2: rows, 3: lists, 4: is_backfill, 5: edges_follow_latest, 80: lifts_bars; may_wait, dating, position } }
sections!(NodesPart, RowsPart, ListsPart);

/// What a write changes among the nodes of one type.
///
/// At its commit it may find that another write has created one of its new nodes first. The last two fields
/// say what depends on that, until [`Part::place`] has settled it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodesPart {
    /// The ids of the nodes that the write creates in this partition. They get its next row numbers, in
    /// this order.
    pub created: Vec<NodeId>,
    /// The new nodes whose ids are in this partition's share of the directory. The nodes themselves may
    /// be in any partition.
    pub named: Vec<(NodeId, Handle)>,
    /// If the graph drops idle nodes: the ids in this share of the directory whose nodes get a row or
    /// an edge, each with the time of that row or edge. [`Time::MIN`] stands for the graph's latest time.
    pub active_ids: Vec<(NodeId, Time)>,
    /// In such a graph: this partition's nodes that are an end of an edge whose time their lists do not get, each
    /// with that time. The source of a directed edge is one.
    pub active_sources: Vec<(Handle, Time)>,
    /// This partition's nodes that are the source of an edge which is in none of their lists, each with the time
    /// at which that became known. A node exists from then on.
    pub sources: Vec<(Handle, Time)>,
    /// The same for the edges that have neither a time nor one of [`ListsPart::given_dates`].
    pub untimed_sources: Vec<(Handle, Time)>,
    /// In a sequence, if the graph drops idle nodes: this partition's nodes, each with the latest time before its first record.
    pub reached: Vec<(Handle, Time)>,
    /// More `active_ids`, each of which counts only if the node with that handle is new.
    pub active_if_new: Vec<(Handle, NodeId, Time)>,
    /// More `active_ids`, each of which counts only if the node turns out to exist already.
    pub active_if_existing: Vec<(Handle, NodeId, Time)>,
}
columns! {
    NodesPart {
        1: created, 2: named, 3: active_ids, 4: active_sources, 7: sources, 8: untimed_sources, 60: reached;
        5: active_if_new, 6: active_if_existing
    }
}

/// The rows that a write gives to one group of features.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowsPart {
    /// The nodes that get a row.
    pub nodes: Vec<Handle>,
    /// A row for each of `nodes`, end to end.
    pub rows: Vec<u8>,
    /// When each row became known, if the graph has times.
    pub row_times: Vec<Time>,
    /// The `row_time` that the writer gave each row, or [`Time::MIN`] if it gave none. It may be empty if
    /// no row was given one. A converted part has [`Time::MAX`]: such a row replaces any other, and counts as
    /// given the time that it is stored with, just as it does in a converted checkpoint.
    pub given_row_times: Vec<Time>,
    /// What else decides each row's time. It may be empty if nothing does.
    pub traits: Vec<RowTraits>,
    /// For each row, a time of its node's creation at which it is left out, or [`Time::MIN`]. It may be empty.
    pub unless_created_at: Vec<Time>,
    /// For each new node that may turn out to exist, the time that its row then gets instead, or `None` if
    /// the row is then left out. They are in the order of `nodes`, and each concerns its node's first row.
    pub if_existing: Vec<(Handle, Option<Time>)>,
}
columns! { RowsPart { 1: nodes, 2: rows, 3: row_times, 4: given_row_times, 6: traits, 90: unless_created_at; 5: if_existing } }

bitflags::bitflags! {
    /// What a row's write says of it besides its time.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct RowTraits: u8 {
        /// It is known no earlier than the latest time that the graph has been given.
        const FOLLOWS_LATEST = 1;
        /// It has the time of its write's last edge. If it creates its node, it gets that of the node's first.
        const DATED_BY_EDGES = 1 << 1;
        /// It is left out unless its write creates its node.
        const ONLY_IF_NEW = 1 << 2;
        /// An earlier record of its sequence names its node, so it is not that node's first row.
        const FOLLOWS = 1 << 3;
        /// The same, unless it is before the graph's latest time, since it has a time and those records have none.
        const FOLLOWS_UNDATED = 1 << 4;
        /// It is the zeros of a node that an edge creates, and is left out unless it is that node's first row.
        const ONLY_IF_FIRST = 1 << 5;
        /// It is known no earlier than its node's imported rows, which the graph's latest time leaves out.
        const FOLLOWS_IMPORTED = 1 << 6;
    }
}

impl Packed for Vec<RowTraits> {
    fn pack(&self, out: &mut Vec<u8>) {
        out.extend(self.iter().map(RowTraits::bits));
    }

    fn unpack(bytes: &[u8]) -> Result<Self, Malformed> {
        Ok(bytes.iter().copied().map(RowTraits::from_bits_retain).collect())
    }

    fn count(bytes: &[u8]) -> u64 {
        bytes.len() as u64
    }
}

/// The entries that a write appends to the lists of one relation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ListsPart {
    /// The new entries, in the order of the write's edges. Each is a node of this partition, and the
    /// neighbor to append to its list.
    pub entries: Vec<(Handle, Handle)>,
    /// The time, attributes and id of each of `entries`. One whose time is [`Time::MIN`] has none of its
    /// own, and gets its `known_at`.
    pub edges: EdgeData,
    /// When each of `entries` became known, if the graph has times and the relation has none.
    pub dates: Vec<Time>,
    /// Those of `dates` that the writer gave, with [`Time::MIN`] for the others. Such an edge counts as one with a time.
    /// It is empty if the writer gave none, and before format 14.
    pub given_dates: Vec<Time>,
}
columns! { ListsPart { 1: entries, 3: dates, 60: given_dates; 2: edges } }

impl NodesPart {
    /// The bytes that a write's parts have for its `new` nodes, and for naming `mentioned` ones.
    pub fn bytes_for(schema: &Schema, new: usize, mentioned: usize) -> usize {
        // Half of the mentions may be those of a source, which its owner is told of too.
        let active = if schema.drops_idle() { mentioned + mentioned / 2 } else { 0 };
        new * size_of::<(NodeId, NodeId, Handle)>() + active * size_of::<(NodeId, Time)>()
    }
}

impl RowsPart {
    /// The bytes that a write's parts have for this many rows, whose features take so many together.
    pub fn bytes_for(schema: &Schema, rows: usize, feature_bytes: usize) -> usize {
        let times = schema.timed.map_or(0, |_| 2 * size_of::<Time>());
        rows * (size_of::<Handle>() + times) + feature_bytes
    }
}

impl ListsPart {
    /// The bytes that a write's parts have for this many edges.
    pub fn bytes_for(schema: &Schema, edges: usize) -> usize {
        let entries = if schema.directed() { edges } else { 2 * edges };
        let times = schema.timed.map_or(0, |_| 2 * size_of::<Time>());
        let id = if schema.edge_ids() { size_of::<i64>() } else { 0 };
        entries * (size_of::<(Handle, Handle)>() + times + id + schema.attr_bytes())
    }
}

/// How many items a section of an encoded part has.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Outline {
    Nodes { created: u64, named: u64, active: u64 },
    Rows(u64),
    Lists(u64),
}

macro_rules! plain_parts {
    ($($section:ident: $field:ident[$table:ident]),*) => {$(
        /// The part for a graph without types that has only this section.
        impl From<$section> for Part {
            fn from(section: $section) -> Self {
                let mut part = Self::default();
                part.$field[TableId::$table] = section;
                part
            }
        }
    )*};
}
plain_parts!(NodesPart: nodes[NODES], RowsPart: rows[ROWS], ListsPart: lists[LISTS]);

impl Part {
    /// Whether it has no section.
    pub fn is_empty(&self) -> bool {
        self.nodes.iter().count() + self.rows.iter().count() + self.lists.iter().count() == 0
    }

    /// Whether its tables and columns are those of the schema, and agree with each other.
    pub(crate) fn fits(&self, schema: &Schema) -> bool {
        let is_type = |table| schema.node_types.iter().any(|it| it.table == table);
        let fits_lists = |(table, it): (_, &ListsPart)| {
            let own = schema.relation_of(table).and_then(|_| schema.only(table));
            own.is_some_and(|own| it.edges.fits(it.entries.len(), &own))
                && [0, it.entries.len()].contains(&it.dates.len())
                && [0, it.dates.len()].contains(&it.given_dates.len())
        };
        let fits_rows = |(table, it): (_, &RowsPart)| {
            let width =
                schema.group_of(table).map(Group::row_bytes).or(is_type(table).then_some(0));
            width.is_some_and(|width| it.fits(width, schema.timed.is_some()))
        };
        self.nodes.iter().all(|(table, it)| is_type(table) && it.is_sound())
            && self.rows.iter().all(fits_rows)
            && self.lists.iter().all(fits_lists)
    }

    /// Gives what was written without a time the `latest` that the graph had been given before this write. Call it
    /// first, for a write that was committed in format 13 or later.
    ///
    /// If the graph `has_feeds`, a slower one may yet turn the row that creates a node into an ordinary one. So the
    /// node counts as active at the time that the row would then have.
    pub fn date(&mut self, dating: Dating, schema: &Schema) {
        let Dating { latest, has_feeds, .. } = dating;
        (self.may_wait, self.dating) = (true, Some(dating));
        if self.is_backfill {
            return;
        }
        let least = if self.edges_follow_latest { latest } else { Time::MIN };
        for (_, nodes) in self.nodes.iter_mut() {
            nodes.active_if_new.extend(nodes.active_if_existing.iter().filter(|_| has_feeds));
            let active = nodes.active_ids.iter_mut().map(|it| &mut it.1);
            let active = active.chain(nodes.active_if_new.iter_mut().map(|it| &mut it.2));
            active.filter(|time| **time == Time::MIN).for_each(|time| *time = latest);
            nodes.untimed_sources.iter_mut().for_each(|(_, time)| *time = least.max(*time));
        }
        for (_, rows) in self.rows.iter_mut() {
            rows.date(dating);
        }
        for (table, lists) in self.lists.iter_mut() {
            if schema.relation_of(table).is_some_and(|it| it.is_untimed) {
                lists.dates.resize(lists.entries.len(), latest);
                let given = lists.given_dates.iter().chain(repeat(&Time::MIN));
                let undated = lists.dates.iter_mut().zip(given).filter(|it| *it.1 == Time::MIN);
                undated.for_each(|(time, _)| *time = least.max(*time));
            }
        }
    }

    /// See [`Dating::reached`].
    pub(crate) fn reached(&self) -> Option<Time> {
        self.dating?.reached
    }

    /// Until the commit, the write's new nodes have placeholders for handles. This replaces those by
    /// the handles that the catalog chose, which `settlements` give for each type. A node that turned out to
    /// exist already is not created again.
    pub fn place(&mut self, settlements: &[Settlement], partition: PartitionId, schema: &Schema) {
        if settlements.iter().all(Settlement::is_empty) {
            return;
        }
        let (owners, may_recreate) = (schema.owners(), self.reached().is_some());
        let of =
            |table| Settlement::of(settlements, schema.type_of(table).map_or(table, |it| it.table));
        let settle = |by: &Settlement, node: &mut Handle| *node = by.handle(*node, owners);
        for (table, nodes) in self.nodes.iter_mut() {
            let own = of(table);
            nodes.leave_out(partition, |node| own.existed(node, owners));
            nodes.named.iter_mut().for_each(|(_, node)| settle(own, node));
            nodes.all_sources().for_each(|(node, _)| settle(own, node));
        }
        for (table, rows) in self.rows.iter_mut() {
            let (own, width) = (of(table), schema.group_of(table).map_or(0, Group::row_bytes));
            rows.change_first_rows(width, may_recreate, |node| own.existed(node, owners));
            rows.nodes.iter_mut().for_each(|node| settle(own, node));
        }
        for (table, lists) in self.lists.iter_mut() {
            let (target, source) =
                (of(table), of(schema.relation_of(table).map_or(table, |it| it.source)));
            for (list, neighbor) in &mut lists.entries {
                settle(target, list);
                settle(source, neighbor);
            }
        }
    }

    /// Makes every edge and row known no earlier than `clock`, the clock just before this write. Then
    /// sorts the entries by when they became known, with ties in the write's order.
    pub fn stamp(&mut self, clock: Time, schema: &Schema) {
        if self.is_backfill {
            return;
        }
        let delay = |time: &mut Time| *time = clock.max(*time);
        for (_, nodes) in self.nodes.iter_mut() {
            nodes.active_ids.iter_mut().for_each(|(_, time)| delay(time));
            nodes.all_sources().for_each(|(_, time)| delay(time));
        }
        self.rows.iter_mut().flat_map(|(_, rows)| &mut rows.row_times).for_each(delay);
        self.rows.iter_mut().filter(|_| !self.may_wait).for_each(|(_, rows)| rows.traits.clear());
        for (table, lists) in self.lists.iter_mut() {
            lists.dates.iter_mut().for_each(delay);
            schema.only(table).inspect(|own| lists.stamp(clock, own));
        }
    }

    /// The bytes that are sent and stored, with a version and a checksum.
    pub fn encode(&self) -> Vec<u8> {
        ENVELOPE.seal_with(|out| self.put(out))
    }

    /// The inverse of [`Part::encode`]. It allocates no more than a small multiple of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::take(ENVELOPE.unseal(bytes)?).map_err(|_| DecodeError::Malformed)
    }

    /// Counts the items of an encoded part, without checking or copying any.
    pub(crate) fn outline(bytes: &[u8]) -> impl Iterator<Item = (TableId, Outline)> {
        let body = Envelope::body(bytes).and_then(<[u8]>::split_last_chunk::<8>);
        let mut fields = Fields(body.map_or(&[], |(body, _checksum)| body));
        std::iter::from_fn(move || fields.read().ok()?).filter_map(|section| {
            let outline = match section.tag {
                1 => Outline::Nodes {
                    created: count::<Vec<NodeId>>(section.bytes, 1),
                    named: count::<Vec<(NodeId, Handle)>>(section.bytes, 2),
                    active: count::<Vec<(NodeId, Time)>>(section.bytes, 3)
                        + count::<Vec<(Handle, Time)>>(section.bytes, 4),
                },
                2 => Outline::Rows(count::<Vec<Handle>>(section.bytes, 1)),
                3 => Outline::Lists(count::<Vec<(Handle, Handle)>>(section.bytes, 1)),
                _ => return None,
            };
            Some((table_of(section.bytes).ok()?, outline))
        })
    }
}

impl NodesPart {
    fn is_sound(&self) -> bool {
        self.created.iter().all(|id| id.0 >= 0)
            && self.named.iter().all(|&(id, handle)| id.0 >= 0 && handle <= Handle::MAX)
    }

    fn all_sources(&mut self) -> impl Iterator<Item = &mut (Handle, Time)> {
        self.active_sources
            .iter_mut()
            .chain(&mut self.sources)
            .chain(&mut self.untimed_sources)
            .chain(&mut self.reached)
    }

    /// Leaves out the new nodes that `existed`.
    fn leave_out(&mut self, partition: PartitionId, existed: impl Fn(Handle) -> bool) {
        let if_new = self.active_if_new.drain(..).filter(|it| !existed(it.0));
        let active = if_new.chain(self.active_if_existing.drain(..).filter(|it| existed(it.0)));
        self.active_ids.extend(active.map(|(_, id, time)| (id, time)));
        let mut places = 0..;
        self.created
            .retain(|_| places.next().is_some_and(|it| !existed(Handle::unborn(partition, it))));
        self.named.retain(|&(_, node)| !existed(node));
    }
}

impl RowsPart {
    fn fits(&self, width: usize, is_timed: bool) -> bool {
        Some(self.rows.len()) == self.nodes.len().checked_mul(width)
            && self.row_times.len() == if is_timed { self.nodes.len() } else { 0 }
            && [0, self.row_times.len()].contains(&self.given_row_times.len())
            && [0, self.row_times.len()].contains(&self.traits.len())
            && [0, self.row_times.len()].contains(&self.unless_created_at.len())
    }

    /// When a row became known.
    pub(crate) fn time(&self, at: usize) -> Time {
        self.row_times.get(at).copied().unwrap_or(Time::MIN)
    }

    pub(crate) fn given_time(&self, at: usize) -> Option<Time> {
        self.given_row_times.get(at).copied().filter(|&time| time != Time::MIN)
    }

    pub(crate) fn traits(&self, at: usize) -> RowTraits {
        self.traits.get(at).copied().unwrap_or_default()
    }

    fn date(&mut self, Dating { clock, latest, has_feeds, reached }: Dating) {
        self.traits.resize(self.row_times.len(), RowTraits::empty());
        let mut ordinary = self.if_existing.iter().filter(|_| has_feeds).peekable();
        let rows = self.nodes.iter().zip(&mut self.row_times).zip(&mut self.traits);
        for ((&node, time), traits) in rows {
            *time = ordinary.next_if(|it| it.0 == node).and_then(|it| it.1).unwrap_or(*time);
            if traits.contains(RowTraits::FOLLOWS_LATEST) || *time == Time::MIN {
                *time = latest.max(*time);
            }
            if reached.is_some() {
                *time = clock.max(*time);
                traits.set(RowTraits::FOLLOWS_IMPORTED, traits.contains(RowTraits::FOLLOWS_LATEST));
            }
            if traits.contains(RowTraits::FOLLOWS_UNDATED) && *time >= latest {
                traits.insert(RowTraits::FOLLOWS);
            }
        }
    }

    /// Does what `if_existing` says for the new nodes that `existed`. With `may_recreate` it keeps the writer's rows,
    /// since a faster feed may have created their nodes for a later time.
    fn change_first_rows(
        &mut self,
        width: usize,
        may_recreate: bool,
        existed: impl Fn(Handle) -> bool,
    ) {
        let changes = std::mem::take(&mut self.if_existing).into_iter();
        let mut changes = changes.filter(|it| existed(it.0)).peekable();
        if changes.peek().is_none() {
            return;
        }
        let Self { nodes, rows, row_times, given_row_times, traits, unless_created_at, .. } =
            std::mem::take(self);
        for (at, node) in nodes.into_iter().enumerate() {
            let is_kept = may_recreate
                && traits.get(at).is_some_and(|it| !it.contains(RowTraits::ONLY_IF_FIRST));
            let time = match changes.next_if(|change| change.0 == node) {
                Some((_, None)) if is_kept => row_times.get(at).copied(),
                Some((_, None)) => continue,
                Some((_, time)) => time,
                None => row_times.get(at).copied(),
            };
            self.nodes.push(node);
            self.row_times.extend(time);
            self.given_row_times.extend(given_row_times.get(at));
            self.traits.extend(traits.get(at));
            self.unless_created_at.extend(unless_created_at.get(at));
            // A part that does not fit the schema is left for the replica to refuse.
            self.rows.extend_from_slice(rows.get(at * width..(at + 1) * width).unwrap_or_default());
        }
    }
}

impl ListsPart {
    fn stamp(&mut self, clock: Time, schema: &Schema) {
        self.edges.delay_until(clock);
        let edges = self.edges.times.iter_mut().zip(&self.edges.known_at);
        edges
            .filter(|(time, _)| **time == Time::MIN)
            .for_each(|(time, known_at)| *time = *known_at);
        // A part that does not fit the schema is left for the replica to refuse.
        if self.edges.known().is_sorted() || !self.edges.fits(self.entries.len(), schema) {
            return;
        }
        let mut order: Vec<usize> = (0..self.entries.len()).collect();
        order.sort_by_key(|&entry| self.edges.known()[entry]);
        let unsorted = std::mem::take(&mut self.edges);
        order.iter().for_each(|&entry| self.edges.push_from(&unsorted, entry, schema));
        self.entries = order.iter().map(|&entry| self.entries[entry]).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sections_of_several_tables_come_back_and_are_counted_without_decoding() {
        let (node, id, mut part) = (Handle::MAX, NodeId(1 << 40), Part::default());
        for (table, count) in [(TableId(7), 3), (TableId(0), 2)] {
            part.nodes[table] = NodesPart {
                created: vec![id; count],
                named: vec![(id, node); 5],
                active_ids: vec![(id, -1); 6],
                active_sources: vec![(node, 9); 7],
                sources: vec![(node, 8)],
                untimed_sources: vec![(node, 7)],
                reached: vec![(node, 6)],
                active_if_new: vec![(node, id, 3)],
                active_if_existing: vec![(node, id, -3)],
            };
            part.rows[table] = RowsPart {
                nodes: vec![node; count],
                rows: vec![7; 400],
                row_times: vec![4; count],
                given_row_times: vec![Time::MIN; count],
                unless_created_at: vec![5; count],
                traits: vec![RowTraits::FOLLOWS; count],
                if_existing: vec![(node, None), (node, Some(0))],
            };
            part.lists[table].entries = vec![(node, Handle(1)); count];
            part.lists[table].edges =
                EdgeData { times: vec![1], attrs: vec![2; 8], ids: vec![3], known_at: vec![5] };
        }
        let bytes = part.encode();
        assert_eq!(Part::decode(&bytes), Ok(part));
        let nodes = [2, 3].map(|created| Outline::Nodes { created, named: 5, active: 13 });
        let expected = [nodes, [2, 3].map(Outline::Rows), [2, 3].map(Outline::Lists)];
        let (tables, outlines): (Vec<_>, Vec<_>) = Part::outline(&bytes).unzip();
        assert_eq!(tables, [0, 7].map(TableId).repeat(3));
        assert_eq!(outlines, expected.as_flattened());
    }
}
