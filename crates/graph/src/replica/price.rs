//! Adds up what the tables say of themselves: for a plan, before a replica is opened, for each part, and for
//! what a replica has yet to take.

use std::path::Path;

use super::Replica;
use crate::archive::BLOCK_BYTES;
use crate::disk::folder::Kind;
use crate::part::{Outline, Part};
use crate::price::{Cost, Counts, Owed};
use crate::rows::RowStore;
use crate::{Manifest, Schema, StoreError, lists, nodes, rows};

impl Counts {
    /// The memory that so much takes once it has been compacted, without the feature rows.
    pub fn resting_bytes(self, schema: &Schema) -> u64 {
        nodes::price::resting_bytes(schema, self)
            + rows::price::resting_bytes(schema, self)
            + lists::price::resting_bytes(schema, self)
    }

    /// What an [encoded part](Part::encode) costs a replica that holds so much. A part's size says little,
    /// since a new node takes twenty bytes there, and hundreds once it is in every table.
    pub fn cost_of(self, part: &[u8], schema: &Schema) -> Cost {
        let mut new_nodes = 0;
        let sections = Part::outline(part).map(|section| match section {
            Outline::Nodes { created, named, active } => {
                new_nodes += created;
                nodes::price::cost(schema, created, named, active)
            }
            Outline::Rows(rows) => rows::price::cost(schema, schema.group(), self, rows, new_nodes),
            Outline::Lists(entries) => {
                lists::price::cost(schema, self.nodes() + new_nodes, entries)
            }
        });
        sections.sum::<Cost>() + Cost::new(0, part.len() as u64, 0)
    }
}

impl Manifest {
    /// An estimate of the memory that opening these files takes, without the feature rows. It counts the
    /// least that the pages of row versions can take. [`Manifest::footprint`] may find up to twice that.
    pub fn least_footprint(&self) -> u64 {
        self.list_and_node_bytes() + RowStore::least_index_bytes(self)
    }

    /// The same, once each node's row versions have been counted in the files, which must be in `dir`.
    pub fn footprint(&self, dir: &Path) -> Result<u64, StoreError> {
        Ok(self.list_and_node_bytes() + RowStore::measure_index(dir, self)?)
    }

    fn list_and_node_bytes(&self) -> u64 {
        let layout = &self.lists;
        let (stripes, log) = (self.bytes_of(&Kind::OF_STRIPE), self.bytes_of(&[Kind::Log]));
        let counts = Counts {
            imported_nodes: layout.imported.into(),
            written_nodes: (layout.totals.slots - layout.imported).into(),
            entries: layout.totals.entries.without(layout.expired).entries.min((stripes + log) / 4),
            versions: 0,
        };
        // Of an archive only the index is loaded, which has two numbers for each block.
        let archive = self.bytes_of(&[Kind::Strings, Kind::NewStrings]) / BLOCK_BYTES * 16;
        nodes::price::resting_bytes(&self.schema, counts)
            + lists::price::loaded_bytes(&self.schema, counts, stripes)
            + self.interleaving_bytes()
            + self.bytes_of(&[Kind::Ahead, Kind::RowTimes])
            + archive
            + log
    }

    fn bytes_of(&self, kinds: &[Kind]) -> u64 {
        let is_wanted = |name| Kind::of(name).is_some_and(|kind| kinds.contains(&kind));
        self.files.iter().filter(|file| is_wanted(&file.name)).map(|file| file.bytes).sum()
    }
}

impl Replica {
    /// What an [encoded part](Part::encode) would cost this replica.
    pub fn cost_of(&self, part: &[u8]) -> Cost {
        let written_nodes = self.state.load().totals.slots.into();
        let held = Counts { written_nodes, versions: self.rows.versions(), ..Counts::default() };
        held.cost_of(part, &self.schema)
    }

    /// What it has yet to take for the writes that it has applied, besides its
    /// [largest merge](Replica::largest_merge_bytes).
    pub fn owed(&self) -> Owed {
        let (state, manifest, unsaved) =
            (self.state.load(), self.manifest.load(), self.unsaved_bytes());
        // A restart reads the whole log, and decodes one large record at a time.
        let largest = manifest.files_of(Kind::Log).map(|file| file.bytes).max().unwrap_or(0);
        let log =
            Owed { memory: unsaved + manifest.bytes_of(&[Kind::Log]) + 2 * largest, disk: unsaved };
        // A run of string ids is deleted only once all of it has been merged into the archive's stripes.
        let archive = Owed { memory: 0, disk: manifest.bytes_of(&[Kind::NewStrings]) };
        // Entries that are ahead of the clock have yet to be appended, by an epoch that brings no room for that.
        let ahead = state.nodes.ahead.count_after(state.nodes.timeline.last().clock);
        let ahead = crate::lists::price::cost(&self.schema, state.totals.slots.into(), ahead);
        log + archive
            + Owed { memory: ahead.lasting_memory, disk: ahead.disk }
            + state.nodes.owed(manifest.bytes_of(&[Kind::Slots, Kind::Names]))
            + self.rows.owed()
            + state.lists.owed(&self.schema, &state.filled, state.totals.slots)
    }
}
