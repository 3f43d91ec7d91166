//! Writes a shelf's new segments, and its index.

use super::format::{Edge, Format, close_page};
use super::layout::SegmentLayout;
use super::shelf::Shelf;
use super::tally::TallyWriter;
use crate::disk::folder::{FileEntry, FileSet, FileWriter, Kind, drop_from_cache};
use crate::lists::count::EntryCount;
use crate::lists::weights::Units;
use crate::{Handle, StoreError, Time};

/// A segment that is being written.
struct Open {
    layout: SegmentLayout,
    format: Format,
    set: FileSet,
    file: FileWriter,
    page: Vec<u8>,
    entries: u32,
    self_loops: Vec<(u32, Time)>,
    /// With weights: where an entry has its own, the sum so far, and the file that has that sum for the start of each page.
    weights: Option<(usize, Units, FileWriter)>,
}

impl Open {
    fn end_page(&mut self) -> Result<(), StoreError> {
        close_page(&mut self.page, self.file.salt.0, self.format.place(self.entries - 1).0);
        self.file.write(&self.page).map(|()| self.page.fill(0))
    }

    /// The times are read back from the file, so that only one segment's tally takes memory at once.
    fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<SegmentLayout, StoreError> {
        let (format, mut left, mut page) = (self.format, self.entries, Vec::new());
        let count = EntryCount { entries: left.into(), self_loops: self.self_loops.len() as u64 };
        if format.place(self.entries).1 > 0 {
            self.end_page()?;
        }
        self.file.finish(files)?;
        let (entry, dir) = (files.last().expect("a segment has entries"), &self.set.folder.dir);
        let mut tally = TallyWriter::new(self.set.create(Kind::Tally), self.self_loops);
        entry.read(dir, &mut |mut piece| {
            while let Some(rest) = piece.split_off(..format.page_bytes() - page.len()) {
                page.extend_from_slice(rest);
                let (times, count) = (format.times(&page), left.min(format.page_entries));
                (0..count.into()).try_for_each(|at| tally.push(times.get(at)))?;
                left -= count;
                page.clear();
            }
            page.extend_from_slice(piece);
            Ok(())
        })?;
        if self.set.durable {
            drop_from_cache(&entry.open(dir)?);
        }
        tally.finish(files)?;
        self.weights.map_or(Ok(()), |(.., sums)| sums.finish(files))?;
        Ok(SegmentLayout { files: self.set.name(), count, ..self.layout })
    }
}

/// Takes a shelf's lists in order of slot.
pub(crate) struct ShelfWriter<'a> {
    /// The segments that stay as they are, each as its shelf and its place there.
    kept: Vec<(&'a Shelf, usize)>,
    open: Vec<Open>,
    /// The segment that got the present list's last entry.
    at: usize,
    index: FileWriter,
    lists: u32,
}

impl<'a> ShelfWriter<'a> {
    /// The index goes into `set`. Each of the `new` segments must get an entry, and be later than those that are `kept`.
    pub fn new(
        set: &FileSet,
        kept: Vec<(&'a Shelf, usize)>,
        new: impl IntoIterator<Item = (SegmentLayout, FileSet)>,
        (data_bytes, weight): (usize, Option<usize>),
    ) -> Result<Self, StoreError> {
        let open = Vec::from_iter(new.into_iter().map(|(layout, set)| {
            let (format, file) = (Format::new(&layout, data_bytes), set.create(Kind::Segment));
            let page = vec![0; format.page_bytes()];
            let weights = weight.map(|offset| (offset, 0, set.create(Kind::Sums)));
            Open { layout, format, set, file, page, weights, entries: 0, self_loops: Vec::new() }
        }));
        let mut index = set.create(Kind::Runs);
        index.write(&vec![0; (kept.len() + open.len()) * size_of::<u32>()])?;
        Ok(Self { kept, open, at: 0, index, lists: 0 })
    }

    /// Adds the next entry to the list of the node `own`.
    #[inline]
    pub fn push(&mut self, edge: Edge, own: Handle) -> Result<(), StoreError> {
        while edge.known_at > self.open[self.at].format.last {
            self.at += 1;
        }
        let open = &mut self.open[self.at];
        let index = open.format.place(open.entries).1;
        open.format.put(&mut open.page, index, edge);
        if let Some((offset, sum, sums)) = &mut open.weights {
            if index == 0 {
                sums.write(&sum.to_le_bytes())?;
            }
            *sum += open.format.weights(&open.page, *offset).get(index.into());
        }
        if edge.neighbor == own {
            open.self_loops.push((open.entries, edge.known_at));
        }
        open.entries += 1;
        if index + 1 == open.format.page_entries { open.end_page() } else { Ok(()) }
    }

    pub fn end_list(&mut self) -> Result<(), StoreError> {
        for &(shelf, at) in &self.kept {
            let all = (shelf.layout.segments[at].count.entries as u32).to_le_bytes();
            self.index.write(shelf.runs(self.lists, at..at + 1)[1].first().unwrap_or(&all))?;
        }
        (self.at, self.lists) = (0, self.lists + 1);
        self.open.iter().try_for_each(|open| self.index.write(&open.entries.to_le_bytes()))
    }

    /// The memory that it takes to finish a segment of so many entries.
    pub fn bytes(entries: u64) -> u64 {
        TallyWriter::bytes(entries)
    }

    /// Completes only the new segments, for a shelf that keeps its index. No list may have been ended.
    pub fn finish_segments(
        self,
        files: &mut Vec<FileEntry>,
    ) -> Result<Vec<SegmentLayout>, StoreError> {
        self.open.into_iter().map(|open| open.finish(files)).collect()
    }

    /// Completes the files, adds them to `files`, and returns all the shelf's segments.
    pub fn finish(self, files: &mut Vec<FileEntry>) -> Result<Vec<SegmentLayout>, StoreError> {
        self.index.finish(files)?;
        let kept = self.kept.iter().map(|&(shelf, at)| Ok(shelf.layout.segments[at]));
        kept.chain(self.open.into_iter().map(|open| open.finish(files))).collect()
    }
}
