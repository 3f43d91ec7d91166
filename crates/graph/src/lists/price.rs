//! What a table of neighbor lists takes.

use super::sealed::format::bytes_for;
use super::sealed::rule::Rule;
use super::sealed::shelf::Start;
use super::stripe::{NARROW_BYTES, data_bytes, entry_bytes};
use super::tails::Tails;
use super::weights;
use crate::price::{Cost, Counts, Owed};
use crate::{Repeats, Schema, SegmentWriter, Time};

/// A list that has entries takes a link. With a window it also has a cut, and the time of its oldest entry.
fn list_bytes(schema: &Schema) -> u64 {
    if schema.timed.is_some_and(|timed| timed.window.is_some()) { 3 * 8 } else { 8 }
}

/// The memory of compacted lists, if as few of them as possible are empty. Times may take less, since a
/// stripe keeps only the bytes in which its times differ.
pub(crate) fn resting_bytes(schema: &Schema, counts: Counts) -> u64 {
    let listed = if counts.entries > counts.nodes() / 2 { counts.nodes() } else { counts.entries };
    listed * list_bytes(schema)
        + (counts.nodes() - listed)
        + counts.entries * (entry_bytes(schema, NARROW_BYTES) + weights::entry_bytes(schema))
}

/// The memory of stripes whose files take `file_bytes`.
pub(crate) fn loaded_bytes(schema: &Schema, counts: Counts, file_bytes: u64) -> u64 {
    // What the files have besides each node's start and the narrowest entries is loaded as it is.
    let plain = counts.nodes() * 8 + counts.entries * entry_bytes(schema, NARROW_BYTES);
    resting_bytes(schema, counts) + file_bytes.saturating_sub(plain)
}

/// The cost of some `entries`, for a table of this many `nodes`.
pub(crate) fn cost(schema: &Schema, nodes: u64, entries: u64) -> Cost {
    let times = if schema.timed.is_some() { 2 * 8 } else { 0 };
    let (logged, stripe) =
        (12 + times + data_bytes(schema) as u64, entry_bytes(schema, NARROW_BYTES) + 4);
    let seen = if schema.repeats() == Repeats::Merge { 40 + logged } else { 0 };
    // An entry is in a tail whose last block may be empty, and in the stripe that compaction builds beside it.
    // Only the commit shows whether it is late, and so has its own time in both.
    let own = times / 2;
    let entry =
        Cost::new(2 * (Tails::entry_bytes(schema) + own) + stripe + own + seen, 36, stripe + own);
    // A list that gets an entry may begin a tail, whose first block has room for four.
    let tail = Tails::RECORD_BYTES + 2 * Tails::entry_bytes(schema) + list_bytes(schema);
    let lines = entries.min(nodes.div_ceil(8));
    (entry + Cost::new(weights::entry_bytes(schema), 0, 0) + Cost::logged(logged)) * entries
        + Cost::new(tail, 0, 8) * entries.min(nodes)
        + Cost::new(Tails::LINE_BYTES, 0, 0) * lines
}

/// What compaction will take for the `entries` in tails, whose blocks take `block_bytes`, and for `new_nodes`
/// that no stripe has yet.
pub(crate) fn owed(schema: &Schema, entries: u64, block_bytes: u64, new_nodes: u64) -> Owed {
    // Compaction copies the tails into a new stripe before it frees them. And the next block of a tail is as
    // large as all before it. Either takes no more than the blocks do.
    let seen = if schema.repeats() == Repeats::Merge { 20 * entries } else { 0 };
    let memory = block_bytes + seen + new_nodes * (8 + list_bytes(schema));
    Owed { memory, disk: entries * entry_bytes(schema, NARROW_BYTES) + new_nodes * 8 }
}

/// The entries with times of one partition, for a plan.
#[derive(Clone, Copy, Debug)]
pub struct ListHistory {
    /// The partition's lists.
    pub lists: u32,
    /// The entries of all of them.
    pub entries: u64,
    /// The nodes of the whole graph, among which an entry names one.
    pub neighbors: u64,
    /// The range of their times.
    pub span: u64,
    /// The width of an edge's id and attributes.
    pub data_bytes: usize,
}

impl ListHistory {
    /// About what an entry takes in its segment's tally.
    const TALLY_BYTES: u64 = 2;

    /// How many segments each shelf has.
    pub fn segments(self) -> u64 {
        self.rule().usual_segments(self.lists, self.entries)
    }

    /// The memory that the segments take if all are loaded.
    pub fn loaded_bytes(self) -> u64 {
        let widths = bytes_for(self.neighbors).max(4) + bytes_for(self.span / self.segments());
        self.entries * (u64::from(widths).max(8) + self.data_bytes as u64)
    }

    /// The size of their files.
    pub fn disk_bytes(self) -> u64 {
        self.loaded_bytes() + self.entries * Self::TALLY_BYTES + self.resting_bytes()
    }

    /// The memory that they take if no segment is loaded: the index, and the entries that are yet to be sealed.
    pub fn resting_bytes(self) -> u64 {
        let unsealed = self.rule().least(self.lists).min(self.entries);
        u64::from(self.lists) * self.segments() * size_of::<Start>() as u64
            + unsealed * (usize::from(NARROW_BYTES) + size_of::<Time>() + self.data_bytes) as u64
    }

    fn rule(self) -> Rule {
        Rule {
            stripe_bytes: SegmentWriter::STRIPE_BYTES,
            data_bytes: self.data_bytes,
            weight: None,
            window: None,
        }
    }
}
