//! Writes a segment again, with [blank](Blanks) entries in place of erased ones. No entry moves, so the shelf's index stays.

use std::ops::RangeInclusive;

use super::format::Edge;
use super::layout::SegmentLayout;
use super::segment::Scan;
use super::shelf::Shelf;
use super::writer::ShelfWriter;
use crate::lists::merge::Merger;
use crate::nodes::erased::Blanks;
use crate::{FileEntry, Handle, Schema, StoreError, Time};

pub(crate) struct Blanking<'a> {
    /// The segment's shelf, and its place there.
    pub shelf: &'a Shelf,
    pub at: usize,
    pub data_bytes: usize,
    pub schema: &'a Schema,
    pub blanks: Blanks<'a>,
    /// All entries before this time become blank too, unless they are `pinned`. They may be those of an erased id from
    /// before it was dropped as idle, when it had a handle that nobody remembers.
    pub before: Time,
    pub pinned: Vec<RangeInclusive<Time>>,
}

impl Blanking<'_> {
    /// Adds the new segment's files to `files`, unless it would be the same.
    pub fn write(
        &self,
        merger: &mut impl Merger,
        files: &mut Vec<FileEntry>,
    ) -> Result<Option<SegmentLayout>, StoreError> {
        if !self.for_each(merger, |_, _| Ok(()))? {
            return Ok(None);
        }
        let set = merger.next_files();
        let new = [(self.shelf.layout.segments[self.at], set.clone())];
        let mut writer = ShelfWriter::new(&set, Vec::new(), new, self.schema)?;
        self.for_each(merger, |edge, own| writer.push(edge, own))?;
        Ok(writer.finish_segments(files)?.pop())
    }

    /// Calls `each` with every entry as it is to be, and the node whose list has it. Returns whether any has changed.
    fn for_each(
        &self,
        merger: &mut impl Merger,
        mut each: impl FnMut(Edge, Handle) -> Result<(), StoreError>,
    ) -> Result<bool, StoreError> {
        let (shelf, at, zeros) = (self.shelf, self.at, &vec![0; self.data_bytes][..]);
        let (mut scan, mut has_changed) = (Scan::new(&shelf.segments[at]), false);
        for node in 0..shelf.layout.nodes {
            let (own, run) = (merger.handle(shelf.first_slot + node), shelf.runs(node, at..at + 1));
            let [start, end] = run.map(|it| it.first().copied().map_or(0, u32::from_le_bytes));
            for _ in start..end {
                let mut edge = scan.next()?;
                let is_unread = edge.known_at < self.before
                    && !self.pinned.iter().any(|it| it.contains(&edge.known_at));
                let neighbor = is_unread.then_some(Handle(0));
                if let Some(neighbor) =
                    neighbor.or_else(|| self.blanks.neighbor(own, edge.neighbor))
                {
                    has_changed |= (edge.neighbor, edge.delay, edge.data) != (neighbor, 0, zeros);
                    edge = Edge { neighbor, delay: 0, data: zeros, ..edge };
                }
                merger.pace(8 + self.data_bytes);
                each(edge, own)?;
            }
        }
        Ok(has_changed)
    }
}
