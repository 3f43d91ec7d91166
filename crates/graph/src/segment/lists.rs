//! The files of one relation's neighbor lists in an imported partition.

use std::io;

use super::refusal::require;
use crate::carried::DatesWriter;
use crate::disk::folder::{FileEntry, FileSet, Kind};
use crate::disk::items::save_items;
use crate::disk::layout::{ListsLayout, Progress};
use crate::lists::count::EntryCount;
use crate::lists::merge::width_for;
use crate::lists::sealed::layout::ShelfLayout;
use crate::lists::sealed::rule::Rule;
use crate::lists::sealed::spool::{Importer, Spool};
use crate::lists::writer::{ListsWriter, Plan};
use crate::removed::writer::RemovedWriter;
use crate::retention::Retention;
use crate::time::ahead::{Ahead, NewEntries};
use crate::{EdgeData, Epoch, Handle, PartitionId, Repeats, Schema, Time};

pub(super) struct ListsStream {
    /// The schema as this table sees it.
    pub schema: Schema,
    /// The place of its source among the types.
    pub source: usize,
    pub set: FileSet,
    pub writer: ListsWriter,
    pub entries: EntryCount,
    /// The entries that are later than the clock.
    pub ahead: NewEntries,
    pub dates: DatesWriter,
    pub removed: RemovedWriter,
    pub partition: PartitionId,
    /// If its lists are sealed, the rule for that. The lists of the present shelf then wait in the spool.
    pub rule: Option<Rule>,
    pub spool: Spool,
    pub shelves: Vec<ShelfLayout>,
    /// Whether the writer is in the middle of a list and, if repeats are merged, its neighbors so far.
    pub is_open: bool,
    pub sorted: Vec<Handle>,
}

impl ListsStream {
    pub fn new(
        schema: Schema,
        source: usize,
        partition: PartitionId,
        set: FileSet,
        stripe_bytes: u64,
    ) -> io::Result<Self> {
        let plan = Plan {
            schema: schema.clone(),
            stripe_bytes,
            width: width_for(0),
            kept: Retention::new(Epoch::IMPORT, []),
            horizon: Time::MIN,
        };
        let writer = ListsWriter::new(plan, 0, &set)?;
        let (entries, ahead, rule, spool, shelves, sorted) = Default::default();
        Ok(Self {
            schema,
            source,
            dates: DatesWriter::new(&set),
            removed: RemovedWriter::new(&set),
            set,
            writer,
            entries,
            ahead,
            partition,
            rule,
            spool,
            shelves,
            is_open: false,
            sorted,
        })
    }

    /// How many lists it has been given.
    pub fn count(&self) -> u32 {
        self.writer.slot() + self.spool.lists()
    }

    pub fn end_shelf(&mut self, clock: Time, files: &mut Vec<FileEntry>) -> io::Result<()> {
        let Some(rule) = self.rule else { return Ok(()) };
        let (spool, schema) = (std::mem::take(&mut self.spool), self.schema.clone());
        spool.finish(rule, (&schema, clock), self, files).map(|shelf| self.shelves.extend(shelf))
    }

    /// Completes the files of a relation whose target has this many `nodes`. Also returns the last serial number that they used.
    pub fn finish(
        mut self,
        nodes: u32,
        progress: Progress,
        files: &mut Vec<FileEntry>,
    ) -> io::Result<(ListsLayout, u64)> {
        let Progress { epoch, clock, .. } = progress;
        self.end_shelf(clock, files)?;
        let Self { schema, set, writer, entries, ahead, dates, removed, shelves, .. } = self;
        dates.finish(&set, files)?;
        removed.finish(files)?;
        let mut expired = EntryCount::default();
        shelves.iter().flat_map(|it| &it.segments).for_each(|it| expired += it.count);
        require(nodes == writer.slot(), "there are not as many lists as nodes")?;
        if !ahead.lists.is_empty() {
            let [_, in_order] = Ahead::default().sort_out(ahead, clock..=clock, &schema);
            save_items(
                [(epoch, in_order)].into_iter(),
                set.create(Kind::Ahead),
                files,
                &mut |_| (),
            )?;
        }
        let stripes = writer.finish(files)?.into_iter().map(|it| (it, progress)).collect();
        Ok((ListsLayout { entries, expired, stripes, shelves }, set.serial))
    }
}

impl Importer for ListsStream {
    fn next_files(&mut self) -> FileSet {
        self.set.serial += 1;
        self.set.clone()
    }

    fn next_node(&self) -> (u32, Handle) {
        (self.writer.slot(), self.schema.owners().handle(self.partition, self.writer.slot().into()))
    }

    fn push_unsealed(
        &mut self,
        neighbors: &[Handle],
        edges: &EdgeData,
        is_last: bool,
    ) -> io::Result<()> {
        let Self { schema, set, writer, is_open, sorted, .. } = self;
        if !std::mem::replace(is_open, !is_last) {
            writer.begin_list(|| {
                set.serial += 1;
                set.clone()
            })?;
        }
        writer.push(neighbors.iter().copied(), edges)?;
        edges.known().first().into_iter().for_each(|&time| writer.note_oldest(time));
        if schema.repeats() == Repeats::Merge {
            sorted.extend(neighbors);
        }
        if !is_last {
            return Ok(());
        }
        sorted.sort_unstable();
        writer.push_members(sorted.drain(..))?;
        Ok(writer.end_list(&[], &[])?)
    }
}
