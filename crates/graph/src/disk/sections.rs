//! The encoding of a manifest: protobuf, with a section for each table.
//!
//! A section has its table's number, its files, and what that kind of table must know to load them. The files
//! of the replica's log belong to no table.

use std::collections::{BTreeMap, BTreeSet};

use shoal_types::TableId;
use shoal_wire::{Malformed, Wire};

use super::entry::{FileEntry, FileSetName};
use super::layout::{Layout, ListsLayout, NodesLayout, Progress};
use super::manifest::Manifest;
use crate::lists::count::EntryCount;
use crate::lists::sealed::layout::ShelfLayout;
use crate::lists::stripe::StripeLayout;
use crate::sections::Sections;
use crate::{Schema, Time};

struct Section {
    table: u32,
    files: Vec<FileEntry>,
    contents: Contents,
}

enum Contents {
    Nodes {
        imported: u32,
        slots: u32,
        progress: Progress,
        dropped_before: Time,
    },
    Rows,
    Lists {
        entries: EntryCount,
        expired: EntryCount,
        stripes: Vec<(StripeLayout, Progress)>,
        shelves: Vec<ShelfLayout>,
    },
}

shoal_wire::message! {
    Section { 1: table, 2: files, 3: contents }
    Progress { 1: epoch, 2: logged, 3: clock }
    EntryCount { 1: entries, 2: self_loops }
    FileSetName { 1: epoch, 2: serial, 3: table }
    StripeLayout { 1: files, 2: first, 3: nodes, 4: width, 5: kept, 6: horizon, 7: oldest, 8: held }
}
shoal_wire::oneof! {
    Contents {
        1: Nodes { 1: imported, 2: slots, 3: progress, 4: dropped_before },
        2: Rows,
        3: Lists { 1: entries, 2: expired, 3: stripes, 4: shelves },
    }
}

impl Wire for Manifest {
    fn put(&self, out: &mut Vec<u8>) {
        let Self { schema, partition, epoch, files, layout, save, serial, uploaded_as } = self;
        let Layout { logged, kept, stripe_bytes, nodes_saved, dropped_before, .. } = layout;
        let mut by_table = BTreeMap::<_, Vec<_>>::new();
        files.iter().for_each(|file| by_table.entry(file.table()).or_default().push(file.clone()));
        let mut files_of = |table| by_table.remove(&table).unwrap_or_default();
        let contents = |table| match (schema.group_of(table), schema.relation_of(table)) {
            (Some(_), _) => Contents::Rows,
            (_, Some(_)) => {
                let ListsLayout { entries, expired, stripes, shelves } =
                    layout.lists[table].clone();
                Contents::Lists { entries, expired, stripes, shelves }
            }
            _ => {
                let NodesLayout { imported, slots } = layout.nodes[table];
                let (progress, dropped_before) = (*nodes_saved, *dropped_before);
                Contents::Nodes { imported, slots, progress, dropped_before }
            }
        };
        let section = |table: TableId| Section {
            table: table.0,
            files: files_of(Some(table)),
            contents: contents(table),
        };
        let sections =
            Vec::from_iter(BTreeSet::from_iter(schema.tables()).into_iter().map(section));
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
        layout.saves_former_since.put_field(70, out);
        layout.waited.put_field(80, out);
        layout.purge.put_field(1280, out);
        layout.node_ranges.put_field(1310, out);
    }

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        shoal_wire::take_fields!(
            bytes, 1: schema, 2: partition, 3: epoch, 4: save, 5: serial, 6: kept, 7: stripe_bytes,
            8: uploaded_as, 9: logged, 10: log, 11: sections, 70: saves_former_since, 80: waited, 1280: purge,
            1310: node_ranges
        );
        let (mut files, sections): (Vec<FileEntry>, Vec<Section>) = (log, sections);
        let schema: Schema = schema;
        let (mut nodes, mut lists, mut saved) = (Sections::default(), Sections::default(), None);
        let (mut missing, unfit) =
            (BTreeSet::from_iter(schema.tables()), "a manifest lacks a table");
        // Any further table is skipped like an unknown field, which `Manifest::decode` notices.
        for section in sections {
            let table = TableId(section.table);
            if !missing.remove(&table) {
                continue;
            }
            files.extend(section.files);
            match (section.contents, schema.group_of(table), schema.relation_of(table)) {
                (Contents::Nodes { imported, slots, progress, dropped_before }, None, None) => {
                    nodes[table] = NodesLayout { imported, slots };
                    saved = Some((progress, dropped_before));
                }
                (Contents::Rows, Some(_), _) => {}
                (Contents::Lists { entries, expired, stripes, shelves }, _, Some(_)) => {
                    lists[table] = ListsLayout { entries, expired, stripes, shelves };
                }
                _ => return Err(Malformed::new(unfit)),
            }
        }
        let (nodes_saved, dropped_before) =
            saved.filter(|_| missing.is_empty()).ok_or_else(|| Malformed::new(unfit))?;
        let layout = Layout {
            logged,
            kept,
            stripe_bytes,
            nodes,
            lists,
            nodes_saved,
            node_ranges,
            dropped_before,
            saves_former_since,
            waited,
            purge,
        };
        Ok(Self { schema, partition, epoch, files, layout, save, serial, uploaded_as })
    }
}
