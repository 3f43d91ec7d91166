//! What a part will cost a replica, worked out from its counts before anything is allocated for it.
//!
//! A part's size says little. A new node takes twenty bytes there, and hundreds once it is in every
//! table. The figures here err on the high side. Tables that grow by doubling are charged evenly for each
//! item, and [`Replica::owed`](crate::Replica::owed) says how much of that they have yet to take.

use crate::lists::stripe::{data_bytes, entry_bytes};
use crate::lists::tails::Tails;
use crate::part::{Outline, Part};
use crate::row_times::RowTimes;
use crate::{Repeats, Schema, Time};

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
        let [mut entries, mut rows, mut created, mut named, mut active] = [0; 5];
        for it in Part::outline(part) {
            match it {
                Outline::Lists(n) => entries += n,
                Outline::Rows(n) => rows += n,
                Outline::Nodes { created: a, named: b, active: c } => {
                    (created, named, active) = (a, b, c)
                }
            }
        }
        let items = [
            (entries, Self::of_entry(schema)),
            (entries.min(nodes.saturating_add(created)), Self::of_list(schema)),
            (rows, Self::of_row(schema)),
            (rows.saturating_sub(created), Self::of_replacement(schema)),
            (created, Self::of_node(schema)),
            (named, Self::OF_NAME),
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
