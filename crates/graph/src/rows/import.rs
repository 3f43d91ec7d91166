//! Writing the rows of an import.
//!
//! Each node's newest row goes into files of `rows`, in the order of the slots, and its older versions into files
//! of `versions`. None of them is large, so any one can be written again within the disk's reserve.
//!
//! Only at the end is it known whether the steps are worth [sealing](super::sealed). If they are, the files of
//! `versions` are read again and divided among the steps, a few dozen steps at a time. Steps that are too short
//! for that are sealed in spans.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

use super::file::{Cell, Key, RowFile, RowFileWriter, Shape};
use super::output::Output;
use super::sealed::{Backlog, Listing, StepWriter, least_span};
use super::store::imported_shape;
use super::version::{Stamp, Step, Version};
use crate::disk::folder::{FileEntry, FileSet, Folder, Kind};
use crate::{Damage, Epoch, NodeId, Schema, StoreError, Time};

/// A file ends at about this size.
const FILE_BYTES: u64 = 256 << 20;
/// It also ends at this many versions, since a rewrite keeps their keys in memory.
const FILE_VERSIONS: u64 = 1 << 21;
/// One pass writes this many steps, each with two open files and their buffers.
const STEPS_A_PASS: usize = 64;
/// A span has twice as many files.
const SPANS_A_PASS: usize = STEPS_A_PASS / 2;
/// Short steps are divided among about this many spans.
const SPANS: u64 = 64;

pub(crate) struct RowsWriter {
    row_bytes: usize,
    step: Option<Step>,
    clock: Time,
    backlog: Backlog,
    /// Whether it may write spans.
    pub has_spans: bool,
    slot: u32,
    newest: RowFileWriter,
    older: RowFileWriter,
    /// The epoch and serial number of the last file that was begun.
    set: FileSet,
    files: Vec<FileEntry>,
}

impl RowsWriter {
    /// The room on disk for a node with one version.
    pub fn node_bytes(schema: &Schema) -> u64 {
        imported_shape(schema).version_bytes()
    }

    pub fn new(schema: &Schema, set: FileSet) -> Self {
        let row_bytes = schema.row_bytes();
        Self {
            row_bytes,
            step: Step::of(schema),
            clock: schema.timed.map_or(Time::MIN, |timed| timed.first_clock),
            backlog: Backlog::default(),
            has_spans: false,
            slot: 0,
            newest: RowFileWriter::new(set.create(Kind::Rows), imported_shape(schema)),
            older: RowFileWriter::new(set.create(Kind::Versions), Shape::new(row_bytes, true)),
            set,
            files: Vec::new(),
        }
    }

    /// Adds the next node with its versions, in order of time. Those that no read could return are left out.
    pub fn push<'a>(
        &mut self,
        id: NodeId,
        versions: impl IntoIterator<Item = (i64, &'a [u8])>,
    ) -> io::Result<()> {
        let invalid = |problem| Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
        let (mut last, mut place): (Option<(Version, &[u8])>, _) = (None, 0);
        for (time, row) in versions {
            if row.len() != self.row_bytes {
                return invalid("a row is not of the schema's width");
            }
            let mut next = Version {
                stamp: Stamp::new(Epoch::IMPORT, place),
                time,
                location: None,
                frame: None,
            };
            if let Some((version, row)) = last {
                if time < version.time || place == Stamp::MAX_PLACE {
                    return invalid("a node's rows are out of order, or more than 16 million");
                }
                if let Some(step) =
                    self.step.as_ref().filter(|step| step.shows(&version, &next, i64::MIN))
                {
                    self.backlog.add(step.ceiling(time));
                    self.write(Kind::Versions, self.key(version), Cell::new(id, row))?;
                    place += 1;
                    next.stamp = Stamp::new(Epoch::IMPORT, place);
                }
            }
            last = Some((next, row));
        }
        let Some((version, row)) = last else { return invalid("a node has no row") };
        self.write(Kind::Rows, self.key(version), Cell::new(id, row))?;
        self.slot += 1;
        Ok(())
    }

    /// Passes over the next node, whose rows all wait for the clock.
    pub fn skip(&mut self) {
        self.slot += 1;
    }

    /// Adds its files to `files`, and returns the greatest serial number in their names.
    pub fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<u64, StoreError> {
        let shape = self.older.shape;
        self.files.extend(self.newest.finish()?.into_iter().chain(self.older.finish()?));
        let due = self.backlog.due(self.clock, self.slot, shape.version_bytes(), 0);
        let are_spans = due.is_empty() && self.has_spans;
        let least = least_span(self.slot.into(), shape.version_bytes(), 0);
        let ends = match are_spans {
            true => self.backlog.spans(self.clock, least, SPANS),
            false => due.iter().map(|step| step.0).collect(),
        };
        if let Some(step) = self.step.filter(|_| !ends.is_empty()) {
            let (older, newest) = self.files.drain(..).partition(|it| it.is(Kind::Versions));
            Division { step, shape, are_spans, older, newest }.seal(
                &ends,
                &mut self.set,
                &mut self.files,
            )?;
        }
        files.append(&mut self.files);
        Ok(self.set.serial)
    }

    fn key(&self, Version { stamp, time, .. }: Version) -> Key {
        Key { slot: self.slot, stamp, time }
    }

    fn write(&mut self, kind: Kind, key: Key, cell: Cell) -> Result<(), StoreError> {
        let writer = if kind == Kind::Rows { &mut self.newest } else { &mut self.older };
        if writer.bytes() >= FILE_BYTES.min(FILE_VERSIONS * writer.shape.version_bytes()) {
            self.set.serial += 1;
            let next = RowFileWriter::new(self.set.create(kind), writer.shape);
            self.files.extend(std::mem::replace(writer, next).finish()?);
        }
        writer.push(key, cell)
    }
}

/// The files of an import whose older versions are to be divided among their steps.
struct Division {
    step: Step,
    shape: Shape,
    /// Whether each of the ends is that of a span, which has all the steps since the end before.
    are_spans: bool,
    older: Vec<FileEntry>,
    newest: Vec<FileEntry>,
}

impl Division {
    /// Seals the steps with these ends, deletes the files of older versions, and adds all others to `files`.
    fn seal(
        self,
        ends: &[Time],
        set: &mut FileSet,
        files: &mut Vec<FileEntry>,
    ) -> Result<(), StoreError> {
        let (folder, through) = (set.folder.clone(), ends[ends.len() - 1]);
        let mut next_set = || {
            set.serial += 1;
            set.clone()
        };
        let mut listing = Listing { through, ..Listing::default() };
        let mut passed = Time::MIN;
        for ends in ends.chunks(if self.are_spans { SPANS_A_PASS } else { STEPS_A_PASS }) {
            let mut writers = BTreeMap::new();
            let first_after = std::mem::replace(&mut passed, ends[ends.len() - 1]);
            self.for_each(&folder, first_after + 1..=passed, &mut |end, key, cell| {
                let at = ends.partition_point(|&it| it < end);
                let begin = || {
                    let (set, after) = (next_set(), *ends[..at].last().unwrap_or(&first_after));
                    let writer = StepWriter::new(ends[at], self.shape, FILE_BYTES, &set);
                    if self.are_spans { writer.spanning(after, &set) } else { writer }
                };
                let writer = writers.entry(at).or_insert_with(begin);
                writer.push((key, cell), (end, Epoch::IMPORT), &mut next_set)
            })?;
            for writer in writers.into_values() {
                listing.steps.push(writer.finish(files)?);
            }
        }
        listing.write(&next_set(), files)?;
        let file_bytes = FILE_BYTES.min(FILE_VERSIONS * self.shape.version_bytes());
        let mut rest = Output::new(self.shape, file_bytes, next_set);
        self.for_each(&folder, through + 1..=Time::MAX, &mut |_, key, cell| rest.push(key, cell))?;
        files.extend(self.newest.into_iter().chain(rest.finish()?));
        let paths = self.older.iter().map(|file| folder.dir.join(&file.name));
        paths.into_iter().try_for_each(|it| std::fs::remove_file(&it).map_err(StoreError::at(&it)))
    }

    /// Calls `each` with the end, the key and the cell of every older version whose end is among `ends`.
    fn for_each(
        &self,
        folder: &Folder,
        ends: RangeInclusive<Time>,
        each: &mut dyn FnMut(Time, Key, Cell) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let open = |entry: &FileEntry| {
            let count = entry.bytes / self.shape.version_bytes();
            RowFile::open(folder, entry, self.shape, 0..count as u32)
        };
        let [older, newest] = [&self.older, &self.newest].map(|it| it.iter().map(open).collect());
        let (older, newest): (Result<Vec<_>, _>, Result<Vec<_>, _>) = (older, newest);
        let (older, newest, mut buffer) = (older?, newest?, Vec::new());
        // A version's successor is the next of the older ones if that is of the same node, or else the newest.
        let (mut successors, mut newest) = (keys(&older).skip(1), keys(&newest));
        for (file, block) in older.iter().flat_map(|it| it.blocks().map(move |block| (it, block))) {
            let mut wanted = Vec::new();
            for (at, key) in file.keys(block.clone())?.into_iter().enumerate() {
                let is_of_node =
                    |it: &Result<Key, _>| !it.as_ref().is_ok_and(|it| it.slot != key.slot);
                let next = successors.next().filter(is_of_node).or_else(|| newest.find(is_of_node));
                let end = self.step.ceiling(next.expect("each node has a newest row")?.time);
                wanted.extend(ends.contains(&end).then_some((at, end, key)));
            }
            if !wanted.is_empty() {
                let cells = file.cells(block, &mut buffer)?;
                wanted.into_iter().try_for_each(|(at, end, key)| each(end, key, cells[at]))?;
            }
        }
        Ok(())
    }
}

/// All the keys of some files.
fn keys(files: &[RowFile]) -> impl Iterator<Item = Result<Key, Damage>> {
    let blocks = files.iter().flat_map(|file| file.blocks().map(|block| file.keys(block)));
    blocks.flat_map(|keys| match keys {
        Ok(keys) => keys.into_iter().map(Ok).collect(),
        Err(damage) => vec![Err(damage)],
    })
}
