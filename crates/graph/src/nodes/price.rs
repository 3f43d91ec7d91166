//! What a table of nodes takes.

use super::imported::ImportedDirectory;
use super::life::Life;
use super::packed::Packed;
use super::slots::LIFE_WORDS;
use super::table::SlotTable;
use crate::Schema;
use crate::former::Former;
use crate::price::{Cost, Counts};

const LIFE_BYTES: u64 = Life::BYTES as u64;
/// An id in the directory's hash tables, which have 33 bytes a place and are 61% full on average.
const RECENT_ID_BYTES: u64 = 55;
/// An id of eight bytes in its packed tables, with a handle of four.
const PACKED_ID_BYTES: u64 = 12 + Packed::BUCKET_BYTES;
/// What a written one takes besides: its epoch, and its share of the hash tables.
const WRITTEN_ID_BYTES: u64 = 3 + 2;
/// What one takes beyond that until the nodes are saved.
pub(crate) const UNPACKED_ID_BYTES: u64 = RECENT_ID_BYTES - PACKED_ID_BYTES - WRITTEN_ID_BYTES;

/// What a slot holds: the node's id, and its life if idle nodes are dropped.
pub(super) fn slot_bytes(drops_idle: bool) -> u64 {
    8 + if drops_idle { 8 * LIFE_WORDS } else { 0 }
}

fn created_bytes(schema: &Schema) -> u64 {
    if schema.timed.is_some() { 8 } else { 0 }
}

/// The memory of the nodes, and of a share of the directory that has as many ids.
pub(crate) fn resting_bytes(schema: &Schema, counts: Counts) -> u64 {
    let slots = counts.nodes() * (slot_bytes(schema.drops_idle()) + created_bytes(schema));
    if schema.drops_idle() {
        let of_written = WRITTEN_ID_BYTES + 8 + SlotTable::NODE_BYTES[0];
        return slots + counts.nodes() * (PACKED_ID_BYTES + 8) + counts.written_nodes * of_written;
    }
    slots
        + counts.imported_nodes * ImportedDirectory::ID_BYTES
        + counts.written_nodes * (PACKED_ID_BYTES + WRITTEN_ID_BYTES)
}

/// What stays in memory of that, if the rest is on the disk.
pub(crate) fn paged_bytes(schema: &Schema, counts: Counts) -> u64 {
    let cold = Packed::BUCKET_BYTES + 1;
    match schema.drops_idle() {
        true => counts.nodes() * cold + counts.written_nodes * SlotTable::NODE_BYTES[0],
        false => counts.imported_nodes * ImportedDirectory::ID_BYTES + counts.written_nodes * cold,
    }
}

/// The cost of `created` nodes, of `named` ids in the directory, and of `active` times of latest activity.
pub(crate) fn cost(schema: &Schema, created: u64, named: u64, active: u64) -> Cost {
    let of_life = if schema.drops_idle() { 8 + SlotTable::NODE_BYTES[1] } else { 0 };
    Cost::new(slot_bytes(schema.drops_idle()) + of_life, 0, LIFE_BYTES) * created
        + (Cost::new(1, 1, 1) + Cost::logged(1)) * (created_bytes(schema) * created)
        + Cost::new(RECENT_ID_BYTES, 0, LIFE_BYTES) * named
        + (Cost::logged(16) + Cost::new(0, 16, 0)) * (created + named + active)
        + Cost::new(Former::ITEM_BYTES, 0, 0) * active
}
