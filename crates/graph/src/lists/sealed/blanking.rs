//! Writes a segment again, with [blank](Blanks) entries in place of erased ones. No entry moves, so the shelf's index stays.

use std::ops::RangeInclusive;

use super::format::Edge;
use super::layout::SegmentLayout;
use super::segment::Scan;
use super::shelf::Shelf;
use super::writer::ShelfWriter;
use crate::erased::blanks::Blanks;
use crate::lists::merge::Merger;
use crate::lists::stripe::data_bytes;
use crate::lists::weights;
use crate::{Epoch, FileEntry, Handle, Schema, StoreError, Time};

pub(crate) struct Blanking<'a> {
    /// The segment's shelf, and its place there.
    pub shelf: &'a Shelf,
    pub at: usize,
    pub schema: &'a Schema,
    pub blanks: Blanks<'a>,
    /// All entries before this time become blank too, unless they are `pinned`. They may be those of an erased id from
    /// before it was dropped as idle, when it had a handle that nobody remembers.
    pub before: Time,
    /// Each pin with its times. It lacks the entries of its last time that later epochs wrote.
    pub pinned: Vec<(Epoch, RangeInclusive<Time>)>,
}

impl Blanking<'_> {
    /// Adds the new segment's files to `files`, unless it would be the same.
    pub fn write(
        &self,
        merger: &mut impl Merger,
        files: &mut Vec<FileEntry>,
    ) -> Result<Option<SegmentLayout>, StoreError> {
        if self.for_each(merger, |_, _, has_changed| Ok(!has_changed))? {
            return Ok(None);
        }
        let set = merger.next_files();
        let new = [(self.shelf.layout.segments[self.at], set.clone())];
        let mut writer = ShelfWriter::new(
            &set,
            Vec::new(),
            new,
            (data_bytes(self.schema), weights::offset(self.schema)),
        )?;
        self.for_each(merger, |edge, own, _| writer.push(edge, own).map(|()| true))?;
        Ok(writer.finish_segments(files)?.pop())
    }

    /// Gives `goes_on` every entry as it is to be, the node whose list has it, and whether it has changed. Returns whether
    /// it went on to the end.
    fn for_each(
        &self,
        merger: &mut impl Merger,
        mut goes_on: impl FnMut(Edge, Handle, bool) -> Result<bool, StoreError>,
    ) -> Result<bool, StoreError> {
        let (shelf, at, zeros) = (self.shelf, self.at, &vec![0; data_bytes(self.schema)][..]);
        let mut scan = Scan::new(&shelf.segments[at]);
        for node in 0..shelf.layout.nodes {
            let own = merger.handle(shelf.first_slot + node);
            for _ in shelf.start(node, at)..shelf.start(node + 1, at) {
                let old = scan.next()?;
                let lacking = if self.blanks.is_lean() { old.tied_until } else { Epoch(0) };
                let is_unread = old.known_at < self.before
                    && !self.pinned.iter().any(|it| it.0 > lacking && it.1.contains(&old.known_at));
                let blank = is_unread
                    .then_some(Handle(0))
                    .or_else(|| self.blanks.neighbor(own, old.neighbor));
                let new =
                    blank.map_or(old, |neighbor| Edge { neighbor, delay: 0, data: zeros, ..old });
                let has_changed =
                    blank.is_some_and(|it| (old.neighbor, old.delay, old.data) != (it, 0, zeros));
                merger.pace(8 + zeros.len());
                if !goes_on(new, own, has_changed)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
