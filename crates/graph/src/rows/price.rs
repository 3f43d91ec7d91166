//! What a table of rows takes.

use super::file::Shape;
use super::history::records_for;
use super::index::Index;
use super::places::Places;
use super::resting::Resting;
use super::sealed::{FrameTable, Sealed, Span, is_worth_sealing, least_span};
use crate::price::{Cost, Counts};
use crate::time::row_times::RowTimes;
use crate::{Group, Schema};

/// Each row in memory has a checksum.
pub(super) const CHECKSUM_BYTES: u64 = 8;

/// What a group's store takes without any row, and what the first pages of its tables add to that.
pub(super) const STORE_BYTES: u64 = 16 << 10;
pub(super) const FIRST_PAGES_BYTES: u64 = 40 << 10;
/// However few rows a checkpoint saves, their file and its two companions take a block each.
pub(super) const LEAST_FILE_BYTES: u64 = 12 << 10;

/// A further version is charged this many records. It takes little more than one on average, but nodes that are
/// rewritten together all begin a page in the same write. If they all begin a page of branches too, what that
/// takes beyond this is under an eighth of their histories, which a server keeps in reserve.
const CHARGED_RECORDS: u64 = 12;

/// The memory of the index if all nodes have about as many versions, and each has one row in memory. The
/// rows themselves are not counted, since they can be read from disk.
pub(crate) fn resting_bytes(schema: &Schema, counts: Counts) -> u64 {
    let (nodes, is_timed) = (counts.nodes(), schema.timed.is_some());
    let (length, longer) = (counts.versions / nodes.max(1), counts.versions % nodes.max(1));
    let [short, long] = [length, length + 1].map(|length| records_for(length as u32));
    let without_pages = if is_timed || length > 1 { 0 } else { counts.imported_nodes };
    let records = (nodes - longer).saturating_sub(without_pages) * short + longer * long;
    index_bytes(is_timed, nodes, records) + nodes * CHECKSUM_BYTES
}

/// What the index takes for a node whose one version is only on disk, with the count of its reads.
pub(crate) const QUIET_BYTES: u64 = Resting::NODE_BYTES + 1;

/// The memory of an index whose pages have this many records.
fn index_bytes(is_timed: bool, nodes: u64, records: u64) -> u64 {
    nodes * Index::NODE_BYTES + records * Index::record_bytes_if(is_timed)
}

/// The same for any group, in which `nodes` of this many `slots` have rows.
pub(super) fn group_index_bytes(
    schema: &Schema,
    group: &Group,
    (nodes, slots): (u64, u64),
    records: u64,
) -> u64 {
    match group.added {
        None => index_bytes(schema.timed.is_some(), nodes, records),
        Some(_) => {
            index_bytes(schema.timed.is_some(), 0, records) + Places::most_bytes(nodes, slots)
        }
    }
}

/// The cost of some `rows`, among which are the first of `created` nodes, for a table that has `held`.
pub(crate) fn cost(schema: &Schema, group: &Group, held: Counts, rows: u64, created: u64) -> Cost {
    let (row_bytes, is_timed) = (group.row_bytes() as u64, schema.timed.is_some());
    // A row cannot leave memory until it has been saved, and is in several queues until then.
    let bar_bytes = if is_timed { RowTimes::ROW_BYTES } else { 0 };
    let judging_bytes = if is_timed { 128 } else { 0 };
    let row = Cost::new(row_bytes + 96 + bar_bytes, 128 + judging_bytes, row_bytes + 56);
    let further = rows.saturating_sub(created);
    // A short history grows by no more than it has.
    let records = (CHARGED_RECORDS * further).min(2 * (held.versions + further));
    let activity = Cost::logged(if schema.drops_idle() { 16 } else { 0 });
    let index =
        group_index_bytes(schema, group, (created, held.nodes() + created), created + records);
    (row + activity) * rows + Cost::new(24, 32, 0) * further + Cost::new(index, 0, 0)
}

/// The old versions of one partition's rows, for a plan.
#[derive(Clone, Copy, Debug)]
pub struct History {
    /// The partition's nodes.
    pub nodes: u64,
    /// The versions besides each node's newest.
    pub versions: u64,
    /// The steps of `--row-step` that those are spread over.
    pub steps: u64,
    /// The length of a step, in the unit of the times.
    pub step_length: u64,
    /// The width of a row.
    pub row_bytes: u64,
}

impl History {
    /// A partition takes no more rows once it has this many versions that are not sealed.
    pub const MOST_UNSEALED: u64 = 1 << 30;

    /// Whether the steps are sealed one by one, and not in spans.
    fn has_long_steps(self) -> bool {
        is_worth_sealing(self.steps, self.versions, self.nodes, self.version_bytes())
    }

    /// The size of their files.
    pub fn disk_bytes(self) -> u64 {
        self.versions * self.version_bytes()
    }

    /// The memory that they take when none of their rows is in memory. One step or span is yet to be sealed.
    pub fn index_bytes(self) -> u64 {
        let unsealed = |versions: u64| versions * Index::record_bytes_if(true) * 7 / 6;
        match self.has_long_steps() {
            true => {
                Sealed::resting_bytes(self.steps, self.nodes) + unsealed(self.versions / self.steps)
            }
            false => {
                let span = least_span(self.nodes, self.version_bytes(), self.versions / 2);
                let Some(spans) = std::num::NonZero::new(self.versions / span) else {
                    return unsealed(self.versions);
                };
                let width = Span::width(self.steps.saturating_mul(self.step_length) / spans) as u64;
                Sealed::resting_bytes(spans.get(), self.nodes)
                    + self.versions * (8 * width + 1) / 8
                    + spans.get() * Span::shortcut_bytes(self.nodes, span.min(self.nodes))
                    + unsealed(span)
            }
        }
    }

    /// The memory that a sealed row takes while it is in memory.
    pub fn cached_row_bytes(self) -> u64 {
        self.row_bytes + CHECKSUM_BYTES + FrameTable::ROW_BYTES
    }

    fn version_bytes(self) -> u64 {
        Shape::new(self.row_bytes as usize, true).version_bytes()
    }
}
