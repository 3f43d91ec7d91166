//! Writes a relation's neighbor lists in parts, so that a hub's is never decoded whole.

use std::io;

use shoal_graph::{EdgeData, SegmentWriter};
use shoal_types::{Handle, TableId, Time};

/// A part has at most about this size.
const PART_BYTES: usize = 1 << 20;

pub(super) struct ListWriter<'a> {
    segment: &'a mut SegmentWriter,
    table: TableId,
    most_entries: usize,
    neighbors: Vec<Handle>,
    /// The data of the entries that have been added since the last part. Append an entry's before adding it.
    pub data: EdgeData,
    /// The same for when each was removed, if the input says.
    pub removed_at: Vec<Time>,
}

impl<'a> ListWriter<'a> {
    /// `data_bytes` is about the size of one entry's data.
    pub fn new(segment: &'a mut SegmentWriter, table: TableId, data_bytes: usize) -> Self {
        let most_entries = PART_BYTES.div_ceil(data_bytes + size_of::<Handle>());
        Self {
            segment,
            table,
            most_entries,
            neighbors: Vec::new(),
            data: EdgeData::default(),
            removed_at: Vec::new(),
        }
    }

    /// Adds an entry to the present list.
    #[inline]
    pub fn add(&mut self, neighbor: Handle) -> io::Result<()> {
        self.neighbors.push(neighbor);
        if self.neighbors.len() < self.most_entries { Ok(()) } else { self.write(false) }
    }

    /// Ends the present list, and begins the next node's.
    pub fn end_list(&mut self) -> io::Result<()> {
        self.write(true)
    }

    fn write(&mut self, is_last: bool) -> io::Result<()> {
        if !self.removed_at.is_empty() {
            self.segment
                .note_removed(self.table, (&self.neighbors, &self.data, &self.removed_at))?;
            self.removed_at.clear();
        }
        self.segment.push_part_of_list(self.table, &self.neighbors, &self.data, is_last)?;
        self.neighbors.clear();
        self.data.clear();
        Ok(())
    }
}
