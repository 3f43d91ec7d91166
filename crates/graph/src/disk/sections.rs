//! The encoding of a manifest: protobuf, with a section for each table.
//!
//! A section has its table's number, its files, and what that kind of table must know to load them. The files
//! of the replica's log belong to no table.

use shoal_types::TableId;
use shoal_wire::{Malformed, Wire};

use super::entry::{FileEntry, FileSetName, Kind};
use super::layout::{ListsLayout, Progress, Totals};
use super::manifest::Manifest;
use crate::Time;
use crate::lists::count::EntryCount;
use crate::lists::stripe::StripeLayout;

struct Section {
    table: u32,
    files: Vec<FileEntry>,
    contents: Contents,
}

enum Contents {
    Nodes { imported: u32, slots: u32, progress: Progress, dropped_before: Time },
    Rows,
    Lists { entries: EntryCount, expired: EntryCount, stripes: Vec<(StripeLayout, Progress)> },
}

shoal_wire::message! {
    Section { 1: table, 2: files, 3: contents }
    Progress { 1: epoch, 2: logged, 3: clock }
    EntryCount { 1: entries, 2: self_loops }
    FileSetName { 1: epoch, 2: serial }
    StripeLayout { 1: files, 2: first, 3: nodes, 4: width, 5: kept, 6: horizon, 7: oldest, 8: held }
}
shoal_wire::oneof! {
    Contents {
        1: Nodes { 1: imported, 2: slots, 3: progress, 4: dropped_before },
        2: Rows,
        3: Lists { 1: entries, 2: expired, 3: stripes },
    }
}

impl FileEntry {
    /// The table that the file belongs to. A manifest has its files in this order.
    pub(crate) fn table(&self) -> Option<TableId> {
        match Kind::of(&self.name)? {
            Kind::Log => None,
            Kind::Rows | Kind::Versions | Kind::Sealed | Kind::SealedSlots | Kind::SealedSteps => {
                Some(TableId::ROWS)
            }
            kind if Kind::OF_STRIPE.contains(&kind) => Some(TableId::LISTS),
            _ => Some(TableId::NODES),
        }
    }
}

impl Wire for Manifest {
    fn put(&self, out: &mut Vec<u8>) {
        let Self { schema, partition, epoch, files, lists, save, serial, uploaded_as } = self;
        let ListsLayout {
            imported,
            totals,
            expired,
            kept,
            stripe_bytes,
            stripes,
            nodes,
            dropped_before,
        } = lists.clone();
        let Totals { slots, entries, logged } = totals;
        let files_of =
            |table| Vec::from_iter(files.iter().filter(|it| it.table() == table).cloned());
        let section = |table: TableId, contents| Section {
            table: table.0,
            files: files_of(Some(table)),
            contents,
        };
        let sections = vec![
            section(
                TableId::NODES,
                Contents::Nodes { imported, slots, progress: nodes, dropped_before },
            ),
            section(TableId::ROWS, Contents::Rows),
            section(TableId::LISTS, Contents::Lists { entries, expired, stripes }),
        ];
        schema.put_field(1, out);
        partition.put_field(2, out);
        epoch.put_field(3, out);
        save.put_field(4, out);
        serial.put_field(5, out);
        kept.put_field(6, out);
        stripe_bytes.put_field(7, out);
        uploaded_as.put_field(8, out);
        logged.put_field(9, out);
        files_of(None).put_field(10, out);
        sections.put_field(11, out);
    }

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        shoal_wire::take_fields!(
            bytes, 1: schema, 2: partition, 3: epoch, 4: save, 5: serial, 6: kept, 7: stripe_bytes,
            8: uploaded_as, 9: logged, 10: log, 11: sections
        );
        let (mut files, sections): (Vec<FileEntry>, Vec<Section>) = (log, sections);
        let mut tables = Vec::new();
        for section in sections {
            files.extend(section.files);
            tables.push((TableId(section.table), section.contents));
        }
        // Any further table is skipped like an unknown field, which `Manifest::decode` notices.
        let [
            (TableId::NODES, Contents::Nodes { imported, slots, progress: nodes, dropped_before }),
            (TableId::ROWS, Contents::Rows),
            (TableId::LISTS, Contents::Lists { entries, expired, ref stripes }),
            ..,
        ] = tables[..]
        else {
            return Err(Malformed::new("a manifest lacks a table"));
        };
        let (totals, stripes) = (Totals { slots, entries, logged }, stripes.clone());
        let lists = ListsLayout {
            imported,
            totals,
            expired,
            kept,
            stripe_bytes,
            stripes,
            nodes,
            dropped_before,
        };
        Ok(Self { schema, partition, epoch, files, lists, save, serial, uploaded_as })
    }
}
