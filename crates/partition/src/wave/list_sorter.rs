//! Sorts the entries of one neighbor list at a time. A long list is sorted in runs, which are merged from disk.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::path::PathBuf;

use crate::Result;
use crate::edge_data::EntryFormat;
use crate::spill::{Frames, Spill};

/// About the most memory that sorting a run takes.
const RUN_BYTES: usize = 8 << 20;
/// What sorting takes for each entry, besides the entry itself.
const KEY_BYTES: usize = 80;
/// What a merge holds of each run.
const FRAME_BYTES: usize = 16 << 10;

pub(super) struct ListSorter {
    format: EntryFormat,
    /// The folder of each run is named after this.
    path: PathBuf,
    runs: Vec<Spill>,
    unsorted: Vec<u8>,
}

impl ListSorter {
    pub fn new(format: EntryFormat, path: PathBuf) -> Self {
        Self { format, path, runs: Vec::new(), unsorted: Vec::new() }
    }

    /// Adds entries to the present list.
    pub fn add(&mut self, mut entries: &[u8]) -> Result<()> {
        let most = RUN_BYTES.div_ceil(self.format.bytes() + KEY_BYTES) * self.format.bytes();
        while let Some(some) = entries.split_off(..most - self.unsorted.len()) {
            self.unsorted.extend_from_slice(some);
            self.end_run()?;
        }
        self.unsorted.extend_from_slice(entries);
        Ok(())
    }

    /// Hands over the entries of the present list in order, and begins another.
    pub fn finish(&mut self, mut each: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        if self.runs.is_empty() {
            return self.sort(each);
        }
        self.end_run()?;
        let (runs, mut heads) = (std::mem::take(&mut self.runs), BinaryHeap::new());
        for mut frames in runs.iter().map(|run| run.frames(0)) {
            if frames.next()?.is_some() {
                heads.push(Head { format: self.format, frames, start: 0 });
            }
        }
        while let Some(mut head) = heads.peek_mut() {
            each(head.entry())?;
            head.start = (head.start + self.format.bytes()) % head.frames.records.len();
            if head.start == 0 && head.frames.next()?.is_none() {
                PeekMut::pop(head);
            }
        }
        Ok(())
    }

    fn end_run(&mut self) -> Result<()> {
        let run = Spill::create(self.path.with_extension(self.runs.len().to_string()), 1)?;
        let mut writer = run.writer(FRAME_BYTES);
        self.sort(|entry| writer.room(0, entry.len()).map(|it| it.extend_from_slice(entry)))?;
        writer.finish().map(|()| self.runs.push(run))
    }

    fn sort(&mut self, mut each: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let entries = self.unsorted.chunks_exact(self.format.bytes());
        let mut sorted = Vec::from_iter(entries.map(|it| (self.format.take(it), it)));
        sorted.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        sorted.into_iter().try_for_each(|(_, entry)| each(entry))?;
        self.unsorted.clear();
        Ok(())
    }
}

/// The next entry of a run. The earliest is the greatest, so that a heap gives it first.
struct Head {
    format: EntryFormat,
    frames: Frames,
    start: usize,
}

impl Head {
    fn entry(&self) -> &[u8] {
        &self.frames.records[self.start..][..self.format.bytes()]
    }
}

impl Ord for Head {
    fn cmp(&self, other: &Self) -> Ordering {
        self.format.take(other.entry()).cmp(&self.format.take(self.entry()))
    }
}

impl PartialOrd for Head {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head {
    fn eq(&self, other: &Self) -> bool {
        self.entry() == other.entry()
    }
}

impl Eq for Head {}
