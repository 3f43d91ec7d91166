//! What a replica needs in memory for the writes that its files hold in a compact form: those in its log, and those
//! that wait for the clock. A waiting node takes under 20 bytes in its file and about 200 in memory, so the sizes of
//! the files do not tell. An import has no such writes, but a backup and a peer's checkpoint do.

use std::path::Path;

use parking_lot::Mutex;

use super::load::own_schema;
use crate::disk::folder::Kind;
use crate::disk::items::items;
use crate::disk::loaded::Loaded;
use crate::disk::log::LogFile;
use crate::record::Record;
use crate::time::ahead::NewEntries;
use crate::time::runs::Items;
use crate::time::waitlist::Changes;
use crate::{Damage, Epoch, Manifest, StoreError, TableId, Time, lists, nodes};

impl Manifest {
    /// The memory that a server must have for these files, which must be in `dir`. That is their
    /// [footprint](Manifest::footprint), and what the replica holds or [owes](super::Replica::owed) for recent writes.
    pub fn needed_memory(&self, dir: &Path) -> Result<u64, StoreError> {
        let mut sum = Unmerged { manifest: self, held: 0, owed: Vec::new(), clock: Time::MIN };
        let nonsense = || Damage::new(dir, "its files of nodes do not agree");
        for file in self.files_of(Kind::Waiting) {
            for run in items::<(Epoch, Changes)>(Loaded::read(dir, Some(file))?.bytes()) {
                sum.add_items(&run.ok_or_else(nonsense)?.1);
            }
            // The footprint has counted the file itself.
            sum.held = sum.held.saturating_sub(file.bytes);
        }
        for table in self.schema.relations.iter().map(|it| it.table) {
            let file = Loaded::read(dir, self.file_in(table, Kind::Ahead))?;
            for run in items::<(Epoch, NewEntries)>(file.bytes()) {
                sum.owe_entries(table, &run.ok_or_else(nonsense)?.1);
            }
        }
        for file in self.files_of(Kind::Log) {
            LogFile::read(dir, file)?.replay(&Mutex::default(), |record| sum.add_record(record))?;
        }
        let owed = sum.owed.iter().filter(|(until, _)| *until > sum.clock).map(|it| it.1);
        Ok(self.footprint(dir)? + self.replaying_bytes() + sum.held + owed.sum::<u64>())
    }
}

struct Unmerged<'a> {
    manifest: &'a Manifest,
    held: u64,
    /// The room that each run of waiting items will take in its table, with the time at which the last of them does.
    owed: Vec<(Time, u64)>,
    /// That of the last record.
    clock: Time,
}

impl Unmerged<'_> {
    fn add_items(&mut self, changes: &Changes) {
        self.held += changes.bytes();
        self.owed.extend(changes.latest().map(|until| (until, changes.bytes())));
    }

    fn owe_entries(&mut self, table: TableId, entries: &NewEntries) {
        let Manifest { schema, .. } = self.manifest;
        let (own, nodes) = (own_schema(schema, table).0, self.manifest.slots().into());
        let cost = lists::price::cost(&own, nodes, entries.len() as u64).lasting_memory;
        self.owed.extend(entries.latest().map(|until| (until, cost)));
    }

    /// Returns whether the record can be this replica's.
    fn add_record(&mut self, record: &Record) -> bool {
        let Manifest { schema, layout, .. } = self.manifest;
        self.clock = record.clock;
        // The files of the nodes have the rest.
        if record.epoch <= layout.nodes_saved.epoch {
            return true;
        } else if !record.fits(|table| layout.nodes[table].slots, schema) {
            return false;
        }
        record.waiting.values().for_each(|it| self.add_items(it));
        for (table, changes) in record.lists.iter().filter(|(_, it)| it.ahead.len() > 0) {
            self.held += changes.ahead.waiting_bytes();
            self.owe_entries(table, &changes.ahead);
        }
        let named: usize = record.nodes.values().map(|it| it.named.len()).sum();
        self.held += named as u64 * nodes::price::UNPACKED_ID_BYTES;
        true
    }
}
