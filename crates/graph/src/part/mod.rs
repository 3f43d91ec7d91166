//! What one write changes in one partition, and how that is stored.
//!
//! A gateway makes the part before its write is committed. So a replica first finishes it, by [`dating`] its records and
//! [`placing`] its new nodes.

mod dating;
mod erasure;
mod placing;
mod removal;

use std::borrow::Cow;

use shoal_types::Position;
use shoal_types::dating::Dating;
use shoal_wire::{Field, Fields, Malformed, Wire};

pub use self::erasure::{Erasure, Hiding, Spot};
pub use self::removal::Removal;
use crate::edge_data::EdgeData;
use crate::envelope::Envelope;
use crate::error::DecodeError;
use crate::packed::{Packed, columns, fields};
use crate::sections::{Sections, TABLE_TAG, sections};
use crate::{Group, Handle, NodeId, Schema, TableId, Time};

const ENVELOPE: Envelope = Envelope { magic: *b"SHpt", version: 4 };
/// The tags by which an encoded part is [outlined](Part::outline). The last is of a [`ListsPart`].
const NODES_TAG: u32 = 1;
const ROWS_TAG: u32 = 2;
const LISTS_TAG: u32 = 3;
const ERASURE_TAG: u32 = 1280;
const REMOVALS_TAG: u32 = 1270;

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
    /// What the write erases. It then has no section.
    pub erasure: Option<Erasure>,
    /// Whether its rows are the past of a group that [nobody can read yet](Group::shown). They keep their times, and
    /// count as activity only through [`NodesPart::active_sources`].
    pub is_backfill: bool,
    /// Whether a node begins with the oldest such row if that is no later than its creation, as from format 15 on.
    pub fills_first_steps: bool,
    /// Whether that holds for a node that is ahead of the clock too, if no write can create it before that row.
    pub fills_steps_ahead: bool,
    /// Whether its edges with neither a time nor a `known_at` are known no earlier than the latest time that the graph has been given.
    pub edges_follow_latest: bool,
    /// Whether it was converted from a format that kept no `row_time`, so that its rows supersede no later ones.
    pub lifts_bars: bool,
    /// Whether a row without a time counts as given the one from which it holds, and so supersedes older ones.
    pub undated_rows_bar: bool,
    /// Whether a waiting row that one of its rows supersedes counts only if no other of the same time hides it.
    pub skips_hidden_rows: bool,
    /// Whether what it has beyond the clock waits for slower feeds, as from format 13 on. [`Part::date`] sets it.
    pub may_wait: bool,
    /// What [`Part::date`] was given.
    pub dating: Option<Dating>,
    /// The time that its feed had reached before the write, if that was idle and is still behind the clock.
    pub floor: Option<Time>,
    /// The write's place in the order of all writes, which is known only after its commit.
    pub position: Position,
}
shoal_wire::message! { Part { 1: nodes, 2: rows, 3: lists, 4: is_backfill, 5: edges_follow_latest, 80: lifts_bars, 200: fills_first_steps, 1201: fills_steps_ahead, 1280: erasure, 1430: undated_rows_bar, 1431: skips_hidden_rows; may_wait, dating, floor, position } }
sections!(NodesPart, RowsPart, ListsPart);

/// What a write changes among the nodes of one type.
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
    /// Only earlier releases wrote these two. They are more `active_ids`, each of which counts only if the node with that
    /// handle turns out to be new, or to exist already.
    pub active_if_new: Vec<(Handle, NodeId, Time)>,
    /// See `active_if_new`.
    pub active_if_existing: Vec<(Handle, NodeId, Time)>,
}
// The tag 60 is no longer used.
columns! {
    NodesPart {
        1: created, 2: named, 3: active_ids, 4: active_sources, 7: sources, 8: untimed_sources; 5: active_if_new, 6: active_if_existing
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
    /// Only earlier releases wrote this. For each row, a time of its node's creation at which it is left out, or [`Time::MIN`].
    pub unless_created_at: Vec<Time>,
    /// The new nodes whose first row is left out if they turn out to exist, in the order of `nodes`. Earlier releases
    /// could give a time, which the row then gets instead.
    pub if_existing: Vec<(Handle, Option<Time>)>,
}
columns! { RowsPart { 1: nodes, 2: rows, 3: row_times, 4: given_row_times, 6: traits, 90: unless_created_at; 5: if_existing } }

bitflags::bitflags! {
    /// What a row's write says of it besides its time.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct RowTraits: u8 {
        /// It is known no earlier than the latest time that the graph has been given.
        const FOLLOWS_LATEST = 1;
        /// Before format 15: it has the time of its write's last edge. If it creates its node, it gets that of the node's first.
        const DATED_BY_EDGES = 1 << 1;
        /// It is left out unless its write creates its node.
        const ONLY_IF_NEW = 1 << 2;
        /// An earlier record of its sequence names its node, so it is not that node's first row.
        const FOLLOWS = 1 << 3;
        /// Only earlier releases wrote this. It is the same, unless the row is before the graph's latest time.
        const FOLLOWS_UNDATED = 1 << 4;
        /// It is the zeros of a node that an edge creates, and is left out unless it is that node's first row.
        const ONLY_IF_FIRST = 1 << 5;
        /// It is known no earlier than its node's imported rows, which the graph's latest time leaves out.
        const FOLLOWS_IMPORTED = 1 << 6;
        /// It has no time of its own. If its write creates its node sooner, the node also begins with it.
        const IS_ALSO_FIRST = 1 << 7;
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

/// The entries that a write appends to the lists of one relation, and those that it removes.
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
    /// The id of each entry's neighbor, by which a removal that is ahead of the clock knows it. It is empty in a graph without times.
    pub neighbor_ids: Vec<NodeId>,
    /// They take effect before `entries`.
    pub removals: Vec<Removal>,
    /// Beside those, [`Part::stamp`] keeps here when each of `entries` became known before it raised that to the clock.
    /// One that the writer gave no time is not earlier than the clock here either.
    pub unraised: Vec<Time>,
    /// If the write has a [floor](Part::floor), [`Part::stamp`] keeps the same here, raised to that. An entry is taken by
    /// the earlier writes' removals that were given a later time.
    pub overdue: Vec<Time>,
}
columns! { ListsPart { 1: entries, 3: dates, 60: given_dates, 270: neighbor_ids, 271: unraised, 430: overdue; 2: edges, 1270: removals } }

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
        let times = schema.timed.map_or(0, |_| size_of::<(Time, Time, NodeId)>());
        let id = if schema.edge_ids() { size_of::<i64>() } else { 0 };
        entries * (size_of::<(Handle, Handle)>() + times + id + schema.attr_bytes())
    }
}

/// How many items a section of an encoded part has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outline {
    Nodes {
        created: u64,
        named: u64,
        active: u64,
    },
    /// A row that may be stored twice counts twice.
    Rows(u64),
    Lists(u64),
    Removals(u64),
    Erasure,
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
            && self.erasure.is_none()
    }

    /// Whether its tables and columns are those of the schema, and agree with each other. `only` is [`Schema::only`].
    pub(crate) fn fits<'a>(
        &self,
        schema: &Schema,
        only: impl Fn(TableId) -> Option<Cow<'a, Schema>>,
    ) -> bool {
        let is_type = |table| schema.node_types.iter().any(|it| it.table == table);
        let fits_lists = |(table, it): (_, &ListsPart)| {
            let own = schema.relation_of(table).and_then(|_| only(table));
            own.is_some_and(|own| it.edges.fits(it.entries.len(), &own))
                && [0, it.entries.len()].contains(&it.dates.len())
                && [0, it.entries.len()].contains(&it.neighbor_ids.len())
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
            && self
                .erasure
                .iter()
                .all(|it| is_type(it.table) && it.nodes.is_sorted() && it.spots.is_sorted())
    }

    /// The bytes that are sent and stored, with a version and a checksum.
    pub fn encode(&self) -> Vec<u8> {
        ENVELOPE.seal_with(|out| self.put(out))
    }

    /// The inverse of [`Part::encode`]. It allocates no more than a small multiple of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::take(ENVELOPE.unseal(bytes)?).map_err(|_| DecodeError::Malformed)
    }

    /// Whether an encoded part removes or erases any edge. A few bytes may then take very many.
    pub fn may_remove_many(bytes: &[u8]) -> bool {
        encoded_sections(bytes).any(|section| match section.tag {
            LISTS_TAG => all_fields(section.bytes).any(|it| it.tag == REMOVALS_TAG),
            tag => tag == ERASURE_TAG,
        })
    }

    /// Counts the items of an encoded part, without checking or copying any. A malformed section has none.
    pub(crate) fn outline(bytes: &[u8]) -> Vec<(TableId, Outline)> {
        let mut all = Vec::with_capacity(16);
        encoded_sections(bytes).for_each(|section| drop(Outline::add(section, &mut all)));
        all
    }
}

fn all_fields(message: &[u8]) -> impl Iterator<Item = Field<'_>> {
    let mut fields = Fields(message);
    std::iter::from_fn(move || fields.read().ok()?)
}

fn encoded_sections(part: &[u8]) -> impl Iterator<Item = Field<'_>> {
    let body = Envelope::body(part).and_then(<[u8]>::split_last_chunk::<8>);
    all_fields(body.map_or(&[], |(body, _checksum)| body))
}

impl Outline {
    /// Goes through a field of a part once, and appends what it has.
    fn add(section: Field, all: &mut Vec<(TableId, Self)>) -> Result<(), Malformed> {
        let (mut table, mut removals) = (None, 0);
        let other = |field: Field| match field.tag {
            TABLE_TAG => TableId::merge_field(&mut table, field),
            tag => {
                removals += u64::from(tag == REMOVALS_TAG && section.tag == LISTS_TAG);
                Ok(())
            }
        };
        let outline = match section.tag {
            NODES_TAG => {
                let [created, named, ids, sources] = fields(section.bytes, [1, 2, 3, 4], other)?;
                Self::Nodes {
                    created: Vec::<NodeId>::count(created),
                    named: Vec::<(NodeId, Handle)>::count(named),
                    active: Vec::<(NodeId, Time)>::count(ids)
                        + Vec::<(Handle, Time)>::count(sources),
                }
            }
            ROWS_TAG => {
                let [nodes, traits] = fields(section.bytes, [1, 6], other)?;
                let twice = traits.iter().filter(|&it| it & RowTraits::IS_ALSO_FIRST.bits() != 0);
                Self::Rows(Vec::<Handle>::count(nodes) + twice.count() as u64)
            }
            LISTS_TAG => {
                let [entries] = fields(section.bytes, [1], other)?;
                Self::Lists(Vec::<(Handle, Handle)>::count(entries))
            }
            tag => {
                all.extend((tag == ERASURE_TAG).then_some((TableId::LISTS, Self::Erasure)));
                return Ok(());
            }
        };
        let table = table.map_or_else(TableId::absent, Ok)?;
        all.push((table, outline));
        all.extend((removals > 0).then_some((table, Self::Removals(removals))));
        Ok(())
    }

    /// See [`Part::may_remove_many`].
    pub(crate) fn may_remove_many(&self) -> bool {
        matches!(self, Self::Removals(_) | Self::Erasure)
    }
}

impl NodesPart {
    fn is_sound(&self) -> bool {
        self.created.iter().all(|id| id.0 >= 0)
            && self.named.iter().all(|&(id, handle)| id.0 >= 0 && handle <= Handle::MAX)
    }

    fn all_sources(&mut self) -> impl Iterator<Item = &mut (Handle, Time)> {
        self.active_sources.iter_mut().chain(&mut self.sources).chain(&mut self.untimed_sources)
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
        let (tables, outlines): (Vec<_>, Vec<_>) = Part::outline(&bytes).into_iter().unzip();
        assert_eq!(tables, [0, 7].map(TableId).repeat(3));
        assert_eq!(outlines, expected.as_flattened());
    }
}
