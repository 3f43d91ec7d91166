//! Writes one table of an export, as a file for each partition.
//!
//! In a graph without times, a file holds its partition's nodes or edges. In a graph with times, the
//! records are instead sorted across all the files by when they became known.

use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use arrow_array::RecordBatch;
use indicatif::ProgressBar;
use rayon::prelude::*;
use shoal_client::{EdgePage, Error, NodePage, PartitionId, Schema, Time, Timed};

use super::collisions::Collisions;
use super::strings::Strings;
use crate::sort::{BUFFER_BYTES, Sorter};
use crate::tables;

/// A page of nodes or of edges. In a graph with times, it is turned into fixed-width records for
/// sorting, and then back into a page.
pub trait Page: Sized {
    fn record_bytes(schema: &Schema, has_removed: bool) -> usize;
    fn to_records(&self, schema: &Schema) -> Vec<u8>;
    fn from_records(records: &[u8], schema: &Schema, has_removed: bool) -> Self;
    /// `rules` are the graph's, which has times even if this table has none.
    fn into_batch(self, schema: &Schema, rules: Option<Timed>) -> Result<RecordBatch>;
}

/// What a table of an export is written with.
pub struct Writer<'a> {
    /// The graph as the table sees it.
    pub schema: Schema,
    /// The rules of the whole graph, if it has times.
    pub rules: Option<Timed>,
    /// Whether the table has removed edges.
    pub has_removed: bool,
    pub names: Option<&'a Strings>,
    /// The columns that hold string ids.
    pub named: Vec<&'a str>,
    pub collisions: &'a Collisions,
    pub bar: &'a ProgressBar,
}

impl Writer<'_> {
    /// How far writing one table moves the progress bar.
    pub fn steps(schema: &Schema) -> u64 {
        u64::from(schema.partitions) * if schema.timed.is_some() { 2 } else { 1 }
    }

    /// Writes and syncs the files of a table in `folder`, and returns how many rows they have.
    pub fn write<P: Page, Pages: Iterator<Item = Result<P, Error>>>(
        &self,
        folder: &Path,
        pages_of: impl Fn(PartitionId) -> Pages + Sync,
    ) -> Result<u64> {
        let (schema, rows) = (&self.schema, AtomicU64::new(0));
        tables::create_folder(folder)?;
        let partitions = || (0..schema.partitions).par_bridge();
        if schema.timed.is_none() {
            partitions().try_for_each(|number| {
                let pages = pages_of(PartitionId(number)).map(|page| Ok(page?));
                self.write_file(folder, number, pages, &rows)
            })?;
            return sync(folder).map(|()| rows.into_inner());
        }
        let sorting = || format!("cannot sort the records in {}", folder.display());
        let sorter = Sorter::new(folder, P::record_bytes(schema, self.has_removed), BUFFER_BYTES)
            .with_context(sorting)?;
        let added = partitions().try_for_each(|number| {
            let pages =
                pages_of(PartitionId(number)).map(|page| anyhow::Ok(page?.to_records(schema)));
            sorter.add(number, pages).inspect(|()| self.bar.inc(1))
        });
        added.with_context(|| format!("cannot write {}", folder.display()))?;
        let sorted = sorter.finish(schema.partitions as usize);
        partitions().try_for_each(|number| {
            let pages = sorted.share(number as usize).with_context(sorting)?;
            let pages =
                pages.map(|records| Ok(P::from_records(&records?, schema, self.has_removed)));
            self.write_file(folder, number, pages, &rows)
        })?;
        sync(folder).map(|()| rows.into_inner())
    }

    fn write_file(
        &self,
        folder: &Path,
        number: u32,
        pages: impl Iterator<Item = Result<impl Page>>,
        rows: &AtomicU64,
    ) -> Result<()> {
        let batches = pages.map(|page| {
            let batch = page?.into_batch(&self.schema, self.rules)?;
            rows.fetch_add(batch.num_rows() as u64, Ordering::Relaxed);
            match self.names.filter(|_| !self.named.is_empty()) {
                Some(names) => tables::with_names(&batch, &self.named, |ids| names.of(ids))
                    .inspect(|named| self.collisions.note(&batch, named, names.nameless_prefix())),
                None => Ok(batch),
            }
        });
        sync(&tables::write_file(folder, number.into(), batches)?)?;
        self.bar.inc(1);
        Ok(())
    }
}

pub fn sync(path: &Path) -> Result<()> {
    let synced = File::open(path).and_then(|file| file.sync_all());
    synced.with_context(|| format!("cannot sync {}", path.display()))
}

/// A record holds a time, a node's id, its latest `row_time` and its last activity, the row's [wait](NodePage::waits) or else
/// [`Time::MAX`], a flag that says whether this is the node's first row, and the row.
impl Page for NodePage {
    fn record_bytes(schema: &Schema, _: bool) -> usize {
        4 * size_of::<Time>() + size_of::<i64>() + size_of::<bool>() + schema.row_bytes()
    }

    fn to_records(&self, schema: &Schema) -> Vec<u8> {
        let mut records = Vec::with_capacity(self.ids.len() * Self::record_bytes(schema, false));
        for (at, id) in self.ids.iter().enumerate() {
            records.extend(self.time[at].to_le_bytes());
            records.extend(id.to_le_bytes());
            // A cluster of an earlier format does not tell these, so the row's own time must do.
            for times in [&self.row_time, &self.last_active] {
                records.extend(times.get(at).unwrap_or(&self.time[at]).to_le_bytes());
            }
            records
                .extend(self.waits.get(at).copied().flatten().unwrap_or(Time::MAX).to_le_bytes());
            records.push(self.is_first[at].into());
            records.extend_from_slice(&self.x[at * schema.row_bytes()..][..schema.row_bytes()]);
        }
        records
    }

    fn from_records(records: &[u8], schema: &Schema, _: bool) -> Self {
        let mut page = Self::default();
        for mut record in records.chunks_exact(Self::record_bytes(schema, false)) {
            page.time.push(take_number(&mut record));
            page.ids.push(take_number(&mut record));
            page.row_time.push(take_number(&mut record));
            page.last_active.push(take_number(&mut record));
            page.waits.push(Some(take_number(&mut record)).filter(|&it| it != Time::MAX));
            page.is_first.push(record[0] != 0);
            page.x.extend_from_slice(&record[1..]);
        }
        page
    }

    fn into_batch(self, schema: &Schema, _: Option<Timed>) -> Result<RecordBatch> {
        tables::version_page(self, schema)
    }
}

/// A record is an edge's `known_at`, its time, both ends, its id and the time of its removal if the table has those, and its attributes.
impl Page for EdgePage {
    fn record_bytes(schema: &Schema, has_removed: bool) -> usize {
        (4 + usize::from(schema.edge_ids()) + usize::from(has_removed)) * size_of::<i64>()
            + schema.attr_bytes()
    }

    fn to_records(&self, schema: &Schema) -> Vec<u8> {
        let mut records = Vec::with_capacity(
            self.src.len() * Self::record_bytes(schema, self.removed_at.is_some()),
        );
        for (at, &time) in self.time.iter().enumerate() {
            let numbers = [self.known_at[at], time, self.src[at], self.dst[at]];
            for number in numbers
                .iter()
                .chain(self.e_id.get(at))
                .chain(self.removed_at.as_ref().map(|it| &it[at]))
            {
                records.extend(number.to_le_bytes());
            }
            let attr_bytes = schema.attr_bytes();
            records.extend_from_slice(&self.edge_attr[at * attr_bytes..][..attr_bytes]);
        }
        records
    }

    fn from_records(records: &[u8], schema: &Schema, has_removed: bool) -> Self {
        let mut page = Self { removed_at: has_removed.then(Vec::new), ..Self::default() };
        for mut record in records.chunks_exact(Self::record_bytes(schema, has_removed)) {
            page.known_at.push(take_number(&mut record));
            page.time.push(take_number(&mut record));
            page.src.push(take_number(&mut record));
            page.dst.push(take_number(&mut record));
            page.e_id.extend(schema.edge_ids().then(|| take_number(&mut record)));
            page.removed_at.iter_mut().for_each(|all| all.push(take_number(&mut record)));
            page.edge_attr.extend_from_slice(record);
        }
        page
    }

    fn into_batch(self, schema: &Schema, rules: Option<Timed>) -> Result<RecordBatch> {
        tables::known_edge_page(self, schema, rules)
    }
}

fn take_number(record: &mut &[u8]) -> i64 {
    let (number, rest) = record.split_first_chunk().expect("a record has all of its fields");
    *record = rest;
    i64::from_le_bytes(*number)
}
