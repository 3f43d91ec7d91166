//! Sorts a task's records within its buffer. What does not fit, such as the edges of a hub, is written to
//! disk in sorted *runs*, which are then merged.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;

use rayon::prelude::*;
use shoal_spill::{Reader, Writer};

use crate::task::Task;
use crate::{Error, Result};

/// Sorts 128-bit keys.
pub(crate) struct KeySorter<'a> {
    keys: Vec<u128>,
    most: usize,
    runs: Runs<'a>,
}

impl<'a> KeySorter<'a> {
    pub const BATCH: usize = 512;

    pub fn new(task: &'a Task<'a>, expected: u64) -> Self {
        let most = task.buffer_bytes / size_of::<u128>() / 4 * 3;
        let keys = Vec::with_capacity(most.min(2 * expected as usize));
        Self { keys, most, runs: Runs::new(*task, size_of::<u128>()) }
    }

    #[inline]
    pub fn push(&mut self, key: u128) -> Result<()> {
        self.keys.push(key);
        if self.keys.len() < self.most { Ok(()) } else { self.spill() }
    }

    #[cold]
    fn spill(&mut self) -> Result<()> {
        // This is mostly a hub's task, which is still running when the other cores have nothing left to do.
        self.keys.par_sort_unstable();
        self.runs.add(self.keys.drain(..).map(u128::to_be_bytes))
    }

    /// Hands over the keys in ascending order, up to [`KeySorter::BATCH`] at a time.
    pub fn drain(mut self, mut each: impl FnMut(&[u128])) -> Result<()> {
        if self.runs.is_empty() {
            self.keys.sort_unstable();
        } else {
            self.spill()?;
        }
        while let Some(key) = self.runs.next_if(&[])?.and_then(<[u8]>::first_chunk) {
            self.keys.push(u128::from_be_bytes(*key));
            if self.keys.len() == Self::BATCH {
                each(&self.keys);
                self.keys.clear();
            }
        }
        self.keys.chunks(Self::BATCH).for_each(each);
        Ok(())
    }
}

/// Sorts records of one size by their bytes. Each begins with a row number, big-endian.
pub(crate) struct RowSorter<'a> {
    record_bytes: usize,
    /// Whether the records of one row may stay in any order.
    only_groups: bool,
    rows: Range<u32>,
    records: Vec<u8>,
    /// The records' positions in `records`, in sorted order, and how many have been taken.
    order: Vec<u32>,
    taken: usize,
    runs: Runs<'a>,
}

impl<'a> RowSorter<'a> {
    pub const ROW_BYTES: usize = size_of::<u32>();

    pub fn new(task: Task<'a>, record_bytes: usize) -> Self {
        let runs = Runs::new(task, record_bytes);
        let (records, order) = Default::default();
        Self { record_bytes, only_groups: false, rows: 0..0, records, order, taken: 0, runs }
    }

    /// A sorter that sorts by the row number alone.
    pub fn grouping(task: Task<'a>, record_bytes: usize) -> Self {
        Self { only_groups: true, ..Self::new(task, record_bytes) }
    }

    /// Forgets its records, and sorts those that `read` hands over. They must belong to these `rows`.
    pub fn sort(
        &mut self,
        rows: Range<u32>,
        read: impl FnOnce(&mut dyn FnMut(u32, &[u8]) -> Result<()>) -> Result<()>,
    ) -> Result<()> {
        let most_bytes = (self.runs.task.buffer_bytes / 2).min(u32::MAX as usize);
        self.rows = rows;
        self.records.clear();
        read(&mut |_, frame| {
            self.records.extend_from_slice(frame);
            if self.records.len() < most_bytes { Ok(()) } else { self.spill() }
        })?;
        if !self.runs.is_empty() {
            self.spill()?;
        }
        self.find_order();
        Ok(())
    }

    fn spill(&mut self) -> Result<()> {
        self.find_order();
        let record =
            |&at: &u32| &self.records[at as usize * self.record_bytes..][..self.record_bytes];
        self.runs.add(self.order.iter().map(record)).map(|()| self.records.clear())
    }

    /// Counts each row's records to put them in order of row, and then sorts those of each row.
    fn find_order(&mut self) {
        let Self { record_bytes, rows, records, order, .. } = self;
        let row_of = |record: &[u8]| {
            (record.first_chunk().map_or(0, |it| u32::from_be_bytes(*it)) - rows.start) as usize
        };
        let mut ends = vec![0u32; rows.len() + 1];
        records.chunks_exact(*record_bytes).for_each(|it| ends[row_of(it) + 1] += 1);
        (1..ends.len()).for_each(|row| ends[row] += ends[row - 1]);
        order.resize(records.len() / *record_bytes, 0);
        for (at, record) in (0..).zip(records.chunks_exact(*record_bytes)) {
            let end = &mut ends[row_of(record)];
            order[*end as usize] = at;
            *end += 1;
        }
        let rest =
            |at: u32| &records[at as usize * *record_bytes..][Self::ROW_BYTES..*record_bytes];
        let prefix = |at| rest(at).first_chunk().map_or(0, |it| u64::from_be_bytes(*it));
        let (mut start, mut keyed) = (0, Vec::new());
        for end in ends {
            let own = &mut order[std::mem::replace(&mut start, end) as usize..end as usize];
            if own.len() > 1 && !self.only_groups {
                keyed.extend(own.iter().map(|&at| (prefix(at), at)));
                keyed.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| rest(a.1).cmp(rest(b.1))));
                own.iter_mut().zip(keyed.drain(..)).for_each(|(own, (_, at))| *own = at);
            }
        }
        self.taken = 0;
    }

    /// Takes the next record if it belongs to this row, and returns what follows the row number.
    #[inline]
    pub fn next_of(&mut self, row: u32) -> Result<Option<&[u8]>> {
        let row = row.to_be_bytes();
        let Some(&at) = self.order.get(self.taken) else {
            return Ok(self.runs.next_if(&row)?.map(|it| &it[Self::ROW_BYTES..]));
        };
        let record = &self.records[at as usize * self.record_bytes..][..self.record_bytes];
        Ok(record.strip_prefix(&row).inspect(|_| self.taken += 1))
    }
}

/// Sorted runs of records on disk, which are merged as they are read.
struct Runs<'a> {
    task: Task<'a>,
    record_bytes: usize,
    /// Each run's file, its present frame, and how much of that has been read.
    runs: Vec<(Reader, Vec<u8>, usize)>,
    /// The next record of each run that has one.
    heads: BinaryHeap<Reverse<(Vec<u8>, usize)>>,
    last: Vec<u8>,
}

impl<'a> Runs<'a> {
    fn new(task: Task<'a>, record_bytes: usize) -> Self {
        Self { task, record_bytes, runs: Vec::new(), heads: BinaryHeap::new(), last: Vec::new() }
    }

    fn is_empty(&self) -> bool {
        self.heads.is_empty()
    }

    fn add(&mut self, mut sorted: impl Iterator<Item = impl AsRef<[u8]>>) -> Result<()> {
        let Some(first) = sorted.next() else { return Ok(()) };
        let failed = Error::scratch(self.task.folder);
        let path = tempfile::NamedTempFile::new_in(self.task.folder).map_err(&failed)?;
        let mut writer = Writer::create(path.path(), 1, usize::MAX);
        sorted.for_each(|it| writer.room(0, self.record_bytes).extend_from_slice(it.as_ref()));
        let reader = writer.finish().and_then(|()| Reader::open(path.path(), 0));
        if self.is_empty() {
            self.runs.clear();
        }
        self.heads.push(Reverse((first.as_ref().to_vec(), self.runs.len())));
        self.runs.push((reader.map_err(failed)?, Vec::new(), 0));
        Ok(())
    }

    /// Takes the least record, if it begins with `prefix`.
    fn next_if(&mut self, prefix: &[u8]) -> Result<Option<&[u8]>> {
        let Some(mut head) = self.heads.peek_mut().filter(|it| it.0.0.starts_with(prefix)) else {
            return Ok(None);
        };
        self.last.clone_from(&head.0.0);
        let (reader, frame, read) = &mut self.runs[head.0.1];
        if *read == frame.len() && reader.next(frame).map_err(Error::lost(self.task.folder))? {
            *read = 0;
        }
        match frame.get(*read..*read + self.record_bytes) {
            Some(next) => head.0.0.copy_from_slice(next),
            None => drop(PeekMut::pop(head)),
        }
        *read += self.record_bytes;
        Ok(Some(&self.last))
    }
}
