//! Writes a shelf's new segments, and its index.

use super::format::{Edge, Format, close_page};
use super::layout::SegmentLayout;
use super::shelf::Shelf;
pub(crate) use super::tally::Times;
use crate::disk::folder::{FileEntry, FileSet, FileWriter, Kind, drop_from_cache};
use crate::lists::count::EntryCount;
use crate::{Handle, StoreError, Time};

/// A segment that is being written.
struct Open {
    layout: SegmentLayout,
    format: Format,
    set: FileSet,
    file: FileWriter,
    page: Vec<u8>,
    entries: u32,
    self_loops: Vec<Time>,
}

impl Open {
    fn end_page(&mut self) -> Result<(), StoreError> {
        close_page(&mut self.page, self.file.salt.0, self.format.place(self.entries - 1).0);
        self.file.write(&self.page).map(|()| self.page.fill(0))
    }

    /// The times are read back from the file, so that only one segment's are in memory at once.
    fn finish(
        mut self,
        files: &mut Vec<FileEntry>,
        times: &mut Times,
    ) -> Result<SegmentLayout, StoreError> {
        let (format, entries) = (self.format, self.entries as usize);
        if format.place(self.entries).1 > 0 {
            self.end_page()?;
        }
        self.file.finish(files)?;
        let (entry, dir) = (files.last().expect("a segment has entries"), &self.set.folder.dir);
        *times = Times { all: Vec::new(), self_loops: self.self_loops };
        times.all.reserve_exact(entries);
        entry.read(dir, &mut {
            let (all, mut page) = (&mut times.all, Vec::new());
            move |mut piece| {
                while let Some(rest) = piece.split_off(..format.page_bytes() - page.len()) {
                    page.extend_from_slice(rest);
                    let count = (entries - all.len()).min(format.page_entries as usize);
                    all.extend((0..count).map(|at| format.time(&page[at * format.stride()..])));
                    page.clear();
                }
                page.extend_from_slice(piece);
                Ok(())
            }
        })?;
        if self.set.durable {
            drop_from_cache(&entry.open(dir)?);
        }
        let mut tally = self.set.create(Kind::Tally);
        times.write(&mut tally)?;
        tally.finish(files)?;
        let count =
            EntryCount { entries: entries as u64, self_loops: times.self_loops.len() as u64 };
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
        data_bytes: usize,
    ) -> Result<Self, StoreError> {
        let open = Vec::from_iter(new.into_iter().map(|(layout, set)| {
            let (format, file) = (Format::new(&layout, data_bytes), set.create(Kind::Segment));
            let page = vec![0; format.page_bytes()];
            Open { layout, format, set, file, page, entries: 0, self_loops: Vec::new() }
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
        open.entries += 1;
        open.self_loops.extend((edge.neighbor == own).then_some(edge.known_at));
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

    /// Completes the files and adds them to `files`. Returns all the shelf's segments, and the times in the last new one.
    pub fn finish(
        self,
        files: &mut Vec<FileEntry>,
    ) -> Result<(Vec<SegmentLayout>, Times), StoreError> {
        self.index.finish(files)?;
        let mut times = Times::default();
        let kept = self.kept.iter().map(|&(shelf, at)| Ok(shelf.layout.segments[at]));
        let new = self.open.into_iter().map(|open| open.finish(files, &mut times));
        Ok((kept.chain(new).collect::<Result<_, _>>()?, times))
    }
}
