//! An external merge sort of records by time, for tables that do not fit in memory.
//!
//! A record has a fixed width, and begins with its time. Threads add sorted runs of records to one
//! scratch file. The sorted order is then cut into ranges of about equal size, called shares, and each
//! share can be merged from the runs by a thread of its own. Records come from numbered sources. Those
//! with the same time are ordered by their source's number, and then stay in the order in which the
//! source gave them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use parking_lot::Mutex;
use shoal_types::Time;

/// About how many bytes one thread holds in memory, whether it is sorting a run or merging runs.
pub const BUFFER_BYTES: usize = 32 << 20;
/// The size of a page of sorted records.
const PAGE_BYTES: usize = 1 << 20;
/// One record in this many of each run is kept as a sample. The boundaries between shares are chosen
/// from the samples.
const SAMPLE_EVERY: usize = 256;

/// A record's place in the sorted order: its time, its source, and its number in the scratch file.
type Key = (Time, u32, u64);

/// Some records of one source, in order.
struct Run {
    source: u32,
    /// Their numbers in the scratch file.
    records: Range<u64>,
}

#[derive(Default)]
struct Contents {
    runs: Vec<Run>,
    samples: Vec<Key>,
}

pub struct Sorter {
    file: File,
    width: usize,
    buffer_bytes: usize,
    sample_every: usize,
    contents: Mutex<Contents>,
}

impl Sorter {
    /// Sorts records of `width` bytes. The scratch file in `folder` has no name, so a crash cannot
    /// leave it behind.
    pub fn new(folder: &Path, width: usize, buffer_bytes: usize) -> io::Result<Self> {
        let file = tempfile::tempfile_in(folder)?;
        Ok(Self {
            file,
            width,
            buffer_bytes,
            sample_every: SAMPLE_EVERY,
            contents: Mutex::default(),
        })
    }

    /// Keeps no more samples than a single share needs.
    pub fn for_one_share(self) -> Self {
        Self { sample_every: self.buffer_bytes, ..self }
    }

    /// Adds all the records of one source, from pages that hold them end to end.
    pub fn add<E: From<io::Error>>(
        &self,
        source: u32,
        pages: impl Iterator<Item = Result<Vec<u8>, E>>,
    ) -> Result<(), E> {
        let mut held = Vec::new();
        for page in pages {
            held.extend(page?);
            if held.len() >= self.buffer_bytes {
                self.add_run(source, &held)?;
                held.clear();
            }
        }
        Ok(self.add_run(source, &held)?)
    }

    /// Adds some records of a source, which come after those that it has added so far.
    pub fn add_run(&self, source: u32, records: &[u8]) -> io::Result<()> {
        let keyed = records.chunks_exact(self.width).map(|record| (time_of(record), record));
        let mut sorted = Vec::from_iter(keyed);
        sorted.sort_by_key(|&(time, _)| time);
        let first = {
            let Contents { runs, samples } = &mut *self.contents.lock();
            let first = runs.last().map_or(0, |run| run.records.end);
            runs.push(Run { source, records: first..first + sorted.len() as u64 });
            let numbered = sorted.iter().zip(first..).step_by(self.sample_every);
            samples.extend(numbered.map(|(&(time, _), number)| (time, source, number)));
            first
        };
        let mut bytes = Vec::with_capacity(records.len());
        sorted.iter().for_each(|(_, record)| bytes.extend_from_slice(record));
        self.file.write_all_at(&bytes, first * self.width as u64)
    }

    /// Cuts the sorted order into this many shares, some of which may be empty.
    pub fn finish(self, shares: usize) -> Sorted {
        let Contents { runs, mut samples } = self.contents.into_inner();
        samples.sort_unstable();
        let start = |share| samples.get(samples.len() * share / shares).copied();
        let starts = (0..=shares).map(|share| start(share).unwrap_or((Time::MAX, u32::MAX, 0)));
        let Self { file, width, buffer_bytes, .. } = self;
        Sorted { file, width, buffer_bytes, runs, starts: starts.collect() }
    }
}

pub struct Sorted {
    file: File,
    width: usize,
    buffer_bytes: usize,
    runs: Vec<Run>,
    /// Where each share begins, and then where the last ends.
    starts: Vec<Key>,
}

/// The records of one run that a merge has yet to take.
struct Cursor {
    source: u32,
    left: Range<u64>,
    /// The bytes from `at` on are the next few of those records, already read from the file.
    buffer: Vec<u8>,
    at: usize,
}

impl Sorted {
    /// The records of one share, in order, as pages. An empty share gives one empty page.
    pub fn share(&self, share: usize) -> io::Result<impl Iterator<Item = io::Result<Vec<u8>>>> {
        let (mut cursors, mut heap) = (Vec::new(), BinaryHeap::new());
        for run in &self.runs {
            let left =
                self.find(run, self.starts[share])?..self.find(run, self.starts[share + 1])?;
            let mut cursor = Cursor { source: run.source, left, buffer: Vec::new(), at: 0 };
            heap.extend(self.peek(&mut cursor)?.map(|key| Reverse((key, cursors.len()))));
            cursors.push(cursor);
        }
        let mut is_first = true;
        let mut next_page = move || {
            let mut page = Vec::new();
            while page.len() < PAGE_BYTES
                && let Some(mut least) = heap.peek_mut()
            {
                let cursor = &mut cursors[least.0.1];
                page.extend_from_slice(&cursor.buffer[cursor.at..][..self.width]);
                cursor.at += self.width;
                cursor.left.start += 1;
                match self.peek(cursor)? {
                    Some(key) => least.0.0 = key,
                    None => drop(PeekMut::pop(least)),
                }
            }
            Ok((std::mem::take(&mut is_first) || !page.is_empty()).then_some(page))
        };
        Ok(std::iter::from_fn(move || next_page().transpose()))
    }

    /// Returns the key of a cursor's next record, first reading that record into the buffer if need be.
    fn peek(&self, cursor: &mut Cursor) -> io::Result<Option<Key>> {
        let Cursor { source, left, buffer, at } = cursor;
        if left.is_empty() {
            return Ok(None);
        }
        if *at == buffer.len() {
            let most = (self.buffer_bytes / self.runs.len()).div_ceil(self.width).max(1);
            buffer.resize(most.min((left.end - left.start) as usize) * self.width, 0);
            self.file.read_exact_at(buffer, left.start * self.width as u64)?;
            *at = 0;
        }
        Ok(Some((time_of(&buffer[*at..]), *source, left.start)))
    }

    /// The number of a run's first record that is not before `key`.
    fn find(&self, run: &Run, key: Key) -> io::Result<u64> {
        let (Range { start: mut low, end: mut high }, mut time) = (run.records.clone(), [0; 8]);
        while low < high {
            let middle = low.midpoint(high);
            self.file.read_exact_at(&mut time, middle * self.width as u64)?;
            let is_before = (time_of(&time), run.source, middle) < key;
            (low, high) = if is_before { (middle + 1, high) } else { (low, middle) };
        }
        Ok(low)
    }
}

fn time_of(record: &[u8]) -> Time {
    Time::from_le_bytes(*record.first_chunk().expect("a record begins with its time"))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn the_shares_together_are_a_stable_sort() -> io::Result<()> {
        for seed in 0..40 {
            let mut rng = StdRng::seed_from_u64(seed);
            let sorter = Sorter::new(&std::env::temp_dir(), 16, rng.random_range(1..20_000))?;
            let (times, mut all) = (rng.random_range(1..500), Vec::new());
            let sources = Vec::from_iter((0..rng.random_range(0..5)).map(|_| {
                let first = all.len();
                for number in first..first + rng.random_range(0..3000) {
                    let time = Time::MIN + rng.random_range(0..times);
                    all.push([time.to_le_bytes(), number.to_le_bytes()].concat());
                }
                all[first..].concat()
            }));
            for (source, records) in sources.iter().enumerate().rev() {
                sorter.add(
                    source as u32,
                    records.chunks(160).map(|it| io::Result::Ok(it.to_vec())),
                )?;
            }
            let (shares, mut merged) = (rng.random_range(1..9), Vec::new());
            let sorted = sorter.finish(shares);
            for share in 0..shares {
                let pages = sorted.share(share)?.collect::<io::Result<Vec<_>>>()?;
                assert!(!pages.is_empty());
                merged.extend(pages.concat());
            }
            all.sort_by_key(|record| time_of(record));
            assert!(merged == all.concat(), "seed {seed}");
        }
        Ok(())
    }
}
