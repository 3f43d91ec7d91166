//! Converts a file of a replica's log, whose records get a section for each table.

use shoal_graph::{EdgeData, NewEntries, NodeChanges, Record};
use shoal_types::TableId;

use crate::old::changes::{self as old, handles, narrow_numbers, numbers};

/// The new contents of the file, unless the old ones make no sense.
pub fn recode(mut file: &[u8]) -> Option<Vec<u8>> {
    let mut recoded = Vec::new();
    while !file.is_empty() {
        let old: old::Record;
        (old, file) = postcard::take_from_bytes(file).ok()?;
        let old::Record {
            created,
            named,
            active_ids,
            active_slots,
            edges: (times, attrs, ids),
            ..
        } = old;
        let (times, ids) = (numbers(times).collect(), numbers(ids).collect());
        let mut new = Record::new(old.epoch, old.clock);
        new.nodes[TableId::NODES] = NodeChanges {
            created,
            created_at: Vec::new(),
            named,
            active_ids,
            active_slots,
            created_sooner: Vec::new(),
        };
        new.lists[TableId::LISTS].appended = NewEntries {
            lists: narrow_numbers(old.lists).collect(),
            neighbors: handles(old.neighbors)?,
            edges: EdgeData { times, attrs: attrs.to_vec(), ids, known_at: Vec::new() },
        };
        recoded.extend(new.encode());
    }
    Some(recoded)
}
