//! What a table of rows takes.

use super::history::records_for;
use super::index::Index;
use crate::price::{Cost, Counts};
use crate::row_times::RowTimes;
use crate::{Group, Schema};

/// Each row in memory has a checksum.
pub(super) const CHECKSUM_BYTES: u64 = 8;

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

/// The memory of an index whose pages have this many records.
pub(super) fn index_bytes(is_timed: bool, nodes: u64, records: u64) -> u64 {
    nodes * Index::NODE_BYTES + records * Index::record_bytes_if(is_timed)
}

/// The cost of some `rows`, among which are the first of `created` nodes, for a table that has `held`.
pub(crate) fn cost(schema: &Schema, group: &Group, held: Counts, rows: u64, created: u64) -> Cost {
    let (row_bytes, is_timed) = (group.row_bytes() as u64, schema.timed.is_some());
    // A row cannot leave memory until it has been saved, and is in several queues until then.
    let bar_bytes = if is_timed { RowTimes::ITEM_BYTES } else { 0 };
    let judging_bytes = if is_timed { 128 } else { 0 };
    let row = Cost::new(row_bytes + 96 + bar_bytes, 128 + judging_bytes, row_bytes + 56);
    let further = rows.saturating_sub(created);
    // A short history grows by no more than it has.
    let records = (CHARGED_RECORDS * further).min(2 * (held.versions + further));
    let activity = Cost::logged(if schema.drops_idle() { 16 } else { 0 });
    (row + activity) * rows
        + Cost::new(24, 32, 0) * further
        + Cost::new(index_bytes(is_timed, created, created + records), 0, 0)
}
