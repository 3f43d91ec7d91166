//! What a part will cost a replica, worked out from its counts before anything is allocated for it.
//!
//! A part's size says little. A new node takes twenty bytes there, and hundreds once it is in every
//! table. The figures here err on the high side. Tables that grow by doubling are charged evenly for each
//! item, and [`Replica::owed`](crate::Replica::owed) says how much of that they have yet to take.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::envelope::Envelope;
use crate::lists::stripe::{data_bytes, entry_bytes};
use crate::lists::tails::Tails;
use crate::row_times::RowTimes;
use crate::{Handle, NodeId, Repeats, Schema, Time};

/// The bytes that it takes to apply a part, to save it and to load it again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// The memory that stays in use after the part has been applied.
    pub lasting_memory: u64,
    /// The further memory that is in use while it is being applied.
    pub passing_memory: u64,
    /// The disk for its checkpoint and its first compaction, without the stored part itself.
    pub disk: u64,
}

impl Cost {
    /// The cost of an [encoded part](crate::Part::encode) for a replica that has this many `nodes`. A
    /// part that is malformed costs nothing, since it is never applied.
    pub fn of(part: &[u8], schema: &Schema, nodes: u64) -> Self {
        let outline = Envelope::body(part).and_then(|body| postcard::from_bytes(body).ok());
        let Some(outline): Option<Outline> = outline else { return Self::default() };
        let (entries, rows) =
            (outline.entries.0.len() as u64 / 8, outline.nodes.0.len() as u64 / 4);
        let created = outline.created.len() as u64 / 8;
        let active = outline.active_ids.0 + outline.active_sources.0;
        let items = [
            (entries, Self::of_entry(schema)),
            (entries.min(nodes.saturating_add(created)), Self::of_list(schema)),
            (rows, Self::of_row(schema)),
            (rows.saturating_sub(created), Self::of_replacement(schema)),
            (created, Self::of_node(schema)),
            (outline.named.0, Self::OF_NAME),
            (active + if schema.drops_idle() { rows } else { 0 }, Self::OF_ACTIVITY),
        ];
        let sum =
            |of: fn(Self) -> u64| items.iter().map(|&(count, it)| count * of(it)).sum::<u64>();
        Self {
            lasting_memory: sum(|it| it.lasting_memory),
            passing_memory: sum(|it| it.passing_memory) + part.len() as u64,
            disk: sum(|it| it.disk),
        }
    }

    /// An id in this partition's share of the directory. Its hash table may be less than half full. It
    /// is in the epoch's record, of which a checkpoint or a restart holds two copies.
    const OF_NAME: Self = Self { lasting_memory: 76 + 2 * 16, passing_memory: 16, disk: 20 + 32 };

    /// The time of a node's latest row or edge, in the epoch's record.
    const OF_ACTIVITY: Self = Self { lasting_memory: 2 * 16, passing_memory: 16, disk: 20 };

    /// An entry is in a tail whose last block may be empty, in the epoch's record, and in the stripe that
    /// compaction builds beside the tail.
    fn of_entry(schema: &Schema) -> Self {
        let data = (data_bytes(schema) + schema.timed.map_or(0, |_| size_of::<Time>())) as u64;
        let (record, stripe) = (12 + data, entry_bytes(schema, 4) + 4);
        let seen = if schema.repeats() == Repeats::Merge { 40 + record } else { 0 };
        Self {
            lasting_memory: 2 * Tails::entry_bytes(schema) + 2 * record + stripe + seen,
            passing_memory: 36,
            disk: record + stripe,
        }
    }

    /// A list that gets an entry may begin a tail, whose first block has room for four.
    fn of_list(schema: &Schema) -> Self {
        Self {
            lasting_memory: Tails::RECORD_BYTES
                + Tails::LINE_BYTES / 8
                + 2 * Tails::entry_bytes(schema),
            ..Self::default()
        }
    }

    /// A row cannot leave memory until it has been saved, and is in several queues until then. On disk
    /// it also has a line in its file's table of contents.
    fn of_row(schema: &Schema) -> Self {
        let row = schema.row_bytes() as u64;
        let bar = schema.timed.map_or(0, |_| RowTimes::ITEM_BYTES);
        Self { lasting_memory: row + 96 + bar, passing_memory: 128, disk: row + 40 + 16 }
    }

    /// A row that is not its node's first joins an array of versions, which grows by doubling.
    fn of_replacement(schema: &Schema) -> Self {
        let record = if schema.timed.is_some() { 24 } else { 16 };
        Self { lasting_memory: 4 * record + 24, passing_memory: 32, disk: 0 }
    }

    /// A node has a place in the index of rows and among the ids, and is in the epoch's record. The
    /// record of its tail is there twice during compaction.
    fn of_node(schema: &Schema) -> Self {
        let life = if schema.drops_idle() { 64 } else { 0 };
        let lasting_memory = 32 + 2 * 16 + 32 + life;
        Self { lasting_memory, passing_memory: 16, disk: 16 + 32 + 8 }
    }
}

/// The fields of a [`Part`](crate::Part) in their order, read without copying any of them.
#[derive(Deserialize)]
struct Outline<'a> {
    #[serde(borrow)]
    entries: (&'a [u8], &'a [u8]),
    nodes: (&'a [u8], &'a [u8]),
    _rows: &'a [u8],
    _edges: [&'a [u8]; 4],
    _row_times: &'a [u8],
    created: &'a [u8],
    named: Count<(NodeId, Handle)>,
    active_ids: Count<(NodeId, Time)>,
    active_sources: Count<(Handle, Time)>,
}

/// The length of a sequence of `T`.
struct Count<T>(u64, PhantomData<T>);

impl<'a, T: Deserialize<'a>> Deserialize<'a> for Count<T> {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_seq(Self(0, PhantomData))
    }
}

impl<'a, T: Deserialize<'a>> Visitor<'a> for Count<T> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a sequence")
    }

    fn visit_seq<S: SeqAccess<'a>>(mut self, mut items: S) -> Result<Self, S::Error> {
        while items.next_element::<T>()?.is_some() {
            self.0 += 1;
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Contingent, EdgeData, Part};

    #[test]
    fn an_outline_has_the_counts_of_its_part() {
        let (node, id) = (Handle::MAX, NodeId(1 << 40));
        let part = Part {
            entries: vec![(node, Handle(1)); 2],
            nodes: vec![node; 3],
            rows: vec![7; 12],
            edges: EdgeData {
                times: vec![1; 2],
                attrs: vec![2; 8],
                ids: vec![3; 2],
                known_at: vec![5; 2],
            },
            row_times: vec![4; 3],
            created: vec![id; 4],
            named: vec![(id, node); 5],
            active_ids: vec![(id, -1); 6],
            active_sources: vec![(node, 9); 7],
            contingent: Contingent { rows: vec![(node, None)], ..Contingent::default() },
            ..Part::default()
        };
        let bytes = part.encode();
        let it: Outline = postcard::from_bytes(Envelope::body(&bytes).unwrap()).unwrap();
        assert_eq!([it.entries.0.len() / 8, it.nodes.0.len() / 4, it.created.len() / 8], [2, 3, 4]);
        assert_eq!([it.named.0, it.active_ids.0, it.active_sources.0], [5, 6, 7]);
    }
}
