//! The files of one group's rows in an imported partition.

use std::io;

use super::refusal::require;
use crate::carried::WaitlistWriter;
use crate::disk::folder::{FileEntry, FileSet, FileWriter, Kind};
use crate::packed::framed;
use crate::rows::RowsWriter;
use crate::time::row_times::RowTimes;
use crate::{Schema, TableId};

pub(super) struct RowsStream {
    pub table: TableId,
    pub writer: RowsWriter,
    pub count: u32,
    /// The latest of the nodes' [bars](crate::time::row_times), and the file that has the earlier ones.
    pub bars: RowTimes,
    pub bars_file: FileWriter,
    pub waiting: WaitlistWriter,
}

impl RowsStream {
    /// The bars of this many slots are written at a time. It is a whole number of words of their bitmap.
    const BARS: u32 = 1 << 14;

    /// `schema` is as the group's `table` sees it, and `set` is the partition's.
    pub fn new(schema: &Schema, table: TableId, set: &FileSet) -> Self {
        Self {
            table,
            writer: RowsWriter::new(schema, set.of_table(table)),
            count: 0,
            bars: RowTimes::default(),
            bars_file: set.of_table(table).create(Kind::RowTimes),
            waiting: WaitlistWriter::default(),
        }
    }

    pub fn add_node(
        &mut self,
        write: impl FnOnce(&mut RowsWriter) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.count.is_multiple_of(Self::BARS) {
            self.write_bars()?;
        }
        write(&mut self.writer).map(|()| self.count += 1)
    }

    /// Completes the files of a group whose type has this many `nodes`. Returns the last serial number that they used.
    pub fn finish(
        mut self,
        nodes: u32,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
    ) -> io::Result<u64> {
        self.write_bars()?;
        self.bars_file.finish(files)?;
        self.waiting.finish(&set.of_table(self.table), files)?;
        require(nodes == self.count, "there are not as many rows as nodes")?;
        Ok(self.writer.finish(files)?)
    }

    fn write_bars(&mut self) -> io::Result<()> {
        let bars = std::mem::take(&mut self.bars);
        Ok(bars.pieces().try_for_each(|piece| self.bars_file.write(&framed(&piece)))?)
    }
}
