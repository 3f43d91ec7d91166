//! What a table of nodes takes.

use super::imported::ImportedDirectory;
use super::life::Life;
use super::slots::SlotTable;
use crate::Schema;
use crate::former::Former;
use crate::price::{Cost, Counts};

const LIFE_BYTES: u64 = Life::BYTES as u64;
/// An id in the directory's hash tables, which have 33 bytes a place and are 61% full on average.
const WRITTEN_ID_BYTES: u64 = 55;

/// What a slot holds: the node's id, and its life if idle nodes are dropped.
pub(super) fn slot_bytes(drops_idle: bool) -> u64 {
    8 + if drops_idle { LIFE_BYTES } else { 0 }
}

fn created_bytes(schema: &Schema) -> u64 {
    if schema.timed.is_some() { 8 } else { 0 }
}

/// The memory of the nodes, and of a share of the directory that has as many ids.
pub(crate) fn resting_bytes(schema: &Schema, counts: Counts) -> u64 {
    let slots = counts.nodes() * (slot_bytes(schema.drops_idle()) + created_bytes(schema));
    if schema.drops_idle() {
        let found_by_hash = if counts.written_nodes > 0 { SlotTable::NODE_BYTES } else { 0 };
        return slots + counts.nodes() * (WRITTEN_ID_BYTES + found_by_hash);
    }
    slots
        + counts.imported_nodes * ImportedDirectory::ID_BYTES
        + counts.written_nodes * WRITTEN_ID_BYTES
}

/// The cost of `created` nodes, of `named` ids in the directory, and of `active` times of latest activity.
pub(crate) fn cost(schema: &Schema, created: u64, named: u64, active: u64) -> Cost {
    // The table from handles to slots is there twice while it is made afresh.
    let found_by_hash = if schema.drops_idle() { 2 * SlotTable::NODE_BYTES } else { 0 };
    Cost::new(slot_bytes(schema.drops_idle()) + found_by_hash, 0, LIFE_BYTES) * created
        + (Cost::new(1, 1, 1) + Cost::logged(1)) * (created_bytes(schema) * created)
        + Cost::new(WRITTEN_ID_BYTES * 9 / 8, 0, LIFE_BYTES) * named
        + (Cost::logged(16) + Cost::new(0, 16, 0)) * (created + named + active)
        + Cost::new(Former::ITEM_BYTES, 0, 0) * active
}
