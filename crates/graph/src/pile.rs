//! A queue that is cheap to copy, so that each immutable state of a replica can have its own copy and
//! readers need no lock.
//!
//! It is made of a few shared, immutable runs. A push merges runs of similar size until they are a
//! quarter of a mebibyte long. Items that were pushed together stay in one run.

use std::sync::Arc;

const RUN_BYTES: usize = 256 << 10;

#[derive(Clone, Default)]
pub(crate) struct Pile<T> {
    /// Each run, with the number of items that were pushed before it.
    runs: Vec<(usize, Arc<Vec<T>>)>,
    skipped: usize,
    pushed: usize,
}

impl<T: Copy> Pile<T> {
    pub fn len(&self) -> usize {
        self.pushed - self.skipped
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(|(_, run)| size_of_val(&run[..]) as u64).sum()
    }

    pub fn push(&mut self, items: &[T]) {
        if items.is_empty() {
            return;
        }
        let (mut kept, mut length) = (self.runs.len(), items.len());
        while let Some((_, run)) = self.runs[..kept].last()
            && run.len() < 2 * length
            && size_of_val(&run[..]) < RUN_BYTES
        {
            (kept, length) = (kept - 1, length + run.len());
        }
        let pieces: Vec<&[T]> =
            self.runs[kept..].iter().map(|(_, run)| &run[..]).chain([items]).collect();
        let run = Arc::new(pieces.concat());
        self.pushed += items.len();
        self.runs.truncate(kept);
        self.runs.push((self.pushed - length, run));
    }

    /// Drops the oldest items.
    pub fn skip(&mut self, count: usize) {
        self.skipped += count;
        self.runs.retain(|(before, run)| before + run.len() > self.skipped);
    }

    /// The items from the `index`th to the end of its run.
    #[inline]
    pub fn from(&self, index: usize) -> &[T] {
        let index = index + self.skipped;
        let (before, run) =
            &self.runs[self.runs.partition_point(|(before, _)| *before <= index) - 1];
        &run[index - before..]
    }

    /// All the items, oldest first, in pieces.
    pub fn pieces(&self) -> impl Iterator<Item = &[T]> + Clone {
        self.runs.iter().map(|(before, run)| &run[self.skipped.saturating_sub(*before)..])
    }
}
